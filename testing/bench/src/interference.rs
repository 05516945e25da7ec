//! The `interference` scenario: the latency of ordinary searches beside one extreme request.

use std::cell::RefCell;
use std::fmt;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use liveshard_load_generator::reports::{RunReport, WindowReport};
use liveshard_load_generator::workload::TrafficMix;
use serde::Serialize;

use crate::benchmark::{Benchmark, Report};
use crate::extreme::{ExtremeClient, Outcome, RequestKind};
use crate::options::CommonOptions;

/// Followers apply a write after its response.
const WRITE_TAIL_DURATION: Duration = Duration::from_secs(1);
const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, clap::Args, Serialize)]
pub struct InterferenceOptions {
    /// Extreme requests, each in a window of its own and on another collection than the searches
    #[arg(long = "requests", value_enum, value_delimiter = ',')]
    #[arg(
        default_value = "groups,recommend-batch,scrolls,grpc-scrolls,unread-scrolls,expiring-batch,\
        expiring-grpc-calls,set-unrelated-key,delete-documents,delete-by-values,set-payload"
    )]
    request_kinds: Vec<RequestKind>,
    /// Searches per second, over all nodes
    #[arg(long, default_value = "1000")]
    search_rate: NonZeroU32,
    /// A read is repeated until its window has this duration; a write is sent once
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    pub common: CommonOptions,
}

#[derive(Serialize)]
struct RequestReport {
    kind: RequestKind,
    /// The mean time until all copies of the request had ended.
    request_seconds: f64,
    success_count: usize,
    refusal_count: usize,
    failure_count: usize,
    error_example: Option<Outcome>,
    /// Of the node with the most resident memory.
    peak_memory_mib: u64,
    window: WindowReport,
}

#[derive(Serialize)]
pub struct InterferenceReport {
    options: InterferenceOptions,
    requests: Vec<RequestReport>,
    run: RunReport,
}

impl Report for InterferenceReport {
    fn check_success(&self) -> Result<()> {
        self.run.check_violations()
    }
}

impl fmt::Display for RequestReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let searches = &self.window.traffic.total.searches;
        write!(
            formatter,
            "{:18} {:8} {:8.1} {:8.1} {:7} {:6.3} {:8} {:8.2}  {}/{}/{}",
            format!("{:?}", self.kind),
            searches.request_count,
            searches.p99_ms,
            searches.max_ms,
            searches.error_count,
            self.window.recall.mean,
            self.peak_memory_mib,
            self.request_seconds,
            self.success_count,
            self.refusal_count,
            self.failure_count,
        )
    }
}

impl fmt::Display for InterferenceReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Request            Searches   p99 ms   max ms  Errors Recall Peak MiB  Seconds  Succeeded/refused/failed"
        )?;
        for request in &self.requests {
            writeln!(formatter, "{request}")?;
        }
        self.run.fmt(formatter)
    }
}

pub async fn measure_interference(options: &InterferenceOptions) -> Result<InterferenceReport> {
    (options.common.deployment.binary_path.as_ref()).context("this scenario requires --binary")?;
    let mut benchmark = Benchmark::from_options(options.common.clone()).await?;
    let mut client = ExtremeClient::new(benchmark.deployment.get_cluster())?;
    let filter_kinds = options.common.traffic.filters.clone();
    let mix = TrafficMix {
        searches_per_second: options.search_rate.get(),
        effort: benchmark.select_effort(&filter_kinds).await?,
        filter_kinds,
        has_writes: false,
    };
    let mut requests = Vec::new();
    for &kind in &options.request_kinds {
        let request = kind.build_request(1.0);
        client.load_dataset(&request).await?;
        let mut load = benchmark.start_load(mix.clone()).await?;
        let (start_time, mut outcomes, mut peak_bytes) = (Instant::now(), Vec::new(), 0);
        let send_requests = async {
            while outcomes.is_empty() || !kind.is_write() && start_time.elapsed() < options.duration
            {
                outcomes.extend(client.send_copies(&request, 0).await?);
            }
            let duration = start_time.elapsed() / (outcomes.len() / request.copy_count) as u32;
            if kind.is_write() {
                tokio::time::sleep(WRITE_TAIL_DURATION).await;
            }
            anyhow::Ok(duration)
        };
        let sample_memory = async {
            loop {
                let nodes = benchmark.deployment.get_cluster().get_nodes();
                for process in nodes.iter().filter_map(|node| node.get_process()) {
                    peak_bytes = process
                        .read_resource_usage()?
                        .resident_bytes
                        .max(peak_bytes);
                }
                tokio::time::sleep(MEMORY_SAMPLE_INTERVAL).await;
            }
        };
        let status = RefCell::new(format!("{kind:?}"));
        let request_duration = tokio::select! {
            result = load.report_progress_until(&status, send_requests) => result,
            error = sample_memory => error,
        }?;
        let interval = start_time..Instant::now();
        let [window] = benchmark.evaluate_load(load, [interval]).await?;
        let count_outcomes =
            |is_counted: fn(&&Outcome) -> bool| outcomes.iter().filter(is_counted).count();
        let report = RequestReport {
            kind,
            request_seconds: request_duration.as_secs_f64(),
            success_count: count_outcomes(|outcome| matches!(outcome, Outcome::Success)),
            refusal_count: count_outcomes(|outcome| matches!(outcome, Outcome::Refusal(_))),
            failure_count: count_outcomes(|outcome| matches!(outcome, Outcome::Failure(_))),
            error_example: outcomes
                .into_iter()
                .find(|outcome| *outcome != Outcome::Success),
            peak_memory_mib: peak_bytes >> 20,
            window,
        };
        eprintln!("{report}");
        requests.push(report);
    }
    Ok(InterferenceReport {
        options: options.clone(),
        requests,
        run: benchmark.finish_run().await?,
    })
}
