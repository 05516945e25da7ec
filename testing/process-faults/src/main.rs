//! Runs the workload against a cluster whose faults come from elsewhere.

use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use liveshard_process_faults::{Workload, WorkloadOptions};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Creates the collection `process-faults` in a test cluster, records requests while it moves and
/// restores shards, and checks the record. Inject faults meanwhile, and have a node running at
/// every URL by the end.
#[derive(Parser)]
struct Arguments {
    /// REST addresses of all nodes, such as http://127.0.0.1:6333
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    /// How long to send requests
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    workload: WorkloadOptions,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let workload = Workload::create_collection(arguments.urls, arguments.workload).await?;
    let progress = async {
        let _ = tokio::time::timeout(arguments.duration, print_progress(&workload)).await;
        Ok(())
    };
    let report = workload.run_during(progress).await;
    println!("{report}");
    report.check_violations()
}

async fn print_progress(workload: &Workload) {
    for index in 0.. {
        let counts = ["upsert", "search", "move_shard", "restore"]
            .map(|operation| format!("{operation} {}", workload.get_success_count(operation)));
        println!(
            "successes after {:?}: {}",
            index * PROGRESS_INTERVAL,
            counts.join(", ")
        );
        tokio::time::sleep(PROGRESS_INTERVAL).await;
    }
}
