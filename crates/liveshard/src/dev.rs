//! `liveshard dev`: a cluster of `serve` processes on loopback addresses.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use liveshard_local_cluster::{ClusterOptions, LiveshardLauncher, LocalCluster, run_until_signal};

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct DevOptions {
    /// Number of server processes
    #[arg(long = "nodes", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    node_count: u16,
    /// Directory for the data and logs of all nodes; a later run continues with its contents
    #[arg(long = "data-dir")]
    data_directory: PathBuf,
    /// Node i listens on BASE_PORT + 10i (REST), + 1 (gRPC) and + 2 (peers)
    #[arg(long, default_value_t = 6333)]
    base_port: u16,
    /// Arguments added to each `liveshard serve` command
    #[arg(last = true)]
    serve_arguments: Vec<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_dev_cluster(options: DevOptions) -> Result<()> {
    let launcher = Arc::new(LiveshardLauncher {
        binary_path: std::env::current_exe()?,
        extra_arguments: options.serve_arguments,
    });
    let cluster_options = ClusterOptions {
        base_port: Some(options.base_port),
        ..ClusterOptions::new(options.data_directory, options.node_count.into())
    };
    let mut running_cluster = None;
    run_until_signal(async {
        let cluster = LocalCluster::start_nodes(launcher, cluster_options).await?;
        print_nodes(&cluster);
        report_node_exits(running_cluster.insert(cluster)).await
    })
    .await?;
    if let Some(cluster) = &mut running_cluster {
        cluster.terminate_processes().await?;
    }
    Ok(())
}

fn print_nodes(cluster: &LocalCluster) {
    for node in cluster.get_nodes() {
        println!(
            "node {}  REST {}  gRPC {}  pid {}  log {}",
            node.get_config().index,
            node.get_http_url(),
            node.get_grpc_url(),
            node.get_process()
                .expect("a ready node is running")
                .get_pid(),
            node.get_config().log_path.display()
        );
    }
    println!("The cluster is ready. Press Ctrl-C to stop it.");
}

/// The other nodes keep running when one exits, so that a user can try a failure.
async fn report_node_exits(cluster: &mut LocalCluster) -> Result<()> {
    while cluster
        .get_nodes()
        .iter()
        .any(|node| node.get_process().is_some())
    {
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        if let Err(error) = cluster.check_processes() {
            eprintln!("{error:#}");
        }
    }
    bail!("all {} nodes have exited", cluster.get_nodes().len())
}
