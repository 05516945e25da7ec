//! The `steady` scenario: latency, recall and CPU cost without faults.

use std::fmt;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;

use crate::benchmark::{Benchmark, Report, RunReport, WindowReport};
use crate::catalog::FilterKind;
use crate::load::TrafficMix;
use crate::options::CommonOptions;
use crate::requests::SearchEffort;

#[derive(Clone, Copy, Debug, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Mix {
    Unfiltered,
    Filtered,
    UnfilteredWithWrites,
    FilteredWithWrites,
}

#[derive(Clone, clap::Args, Serialize)]
pub struct SteadyOptions {
    /// Traffic mixes to measure, in this order
    #[arg(long, value_enum, value_delimiter = ',')]
    #[arg(default_value = "unfiltered,filtered,unfiltered-with-writes,filtered-with-writes")]
    mixes: Vec<Mix>,
    /// Searches per second; each mix is measured at each rate of a comma-separated list
    #[arg(long = "search-rate", value_delimiter = ',', default_value = "200")]
    search_rates: Vec<NonZeroU32>,
    /// Duration of each window
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Number of windows per mix and rate
    #[arg(long = "repetitions", default_value = "1")]
    repetition_count: NonZeroUsize,
    #[command(flatten)]
    #[serde(flatten)]
    pub common: CommonOptions,
}

/// Sums over all server processes.
#[derive(Serialize)]
struct ServerCost {
    cpu_seconds: f64,
    /// Counts successful searches only. The CPU time includes writes and background work.
    searches_per_cpu_second: f64,
    resident_bytes: u64,
}

#[derive(Serialize)]
struct SteadyWindow {
    mix: Mix,
    search_rate: u32,
    effort: SearchEffort,
    /// `None` for a cluster that the benchmark did not start.
    server_cost: Option<ServerCost>,
    #[serde(flatten)]
    window: WindowReport,
}

#[derive(Serialize)]
pub struct SteadyReport {
    options: SteadyOptions,
    #[serde(flatten)]
    run: RunReport,
    windows: Vec<SteadyWindow>,
}

pub async fn measure_steady_state(options: &SteadyOptions) -> Result<SteadyReport> {
    let mut benchmark = Benchmark::from_options(options.common.clone()).await?;
    let mut windows = Vec::new();
    for &mix in &options.mixes {
        let filter_kinds = match mix {
            Mix::Unfiltered | Mix::UnfilteredWithWrites => &[FilterKind::None][..],
            Mix::Filtered | Mix::FilteredWithWrites => &options.common.traffic.filters,
        };
        let effort = benchmark.select_effort(filter_kinds).await?;
        for search_rate in &options.search_rates {
            for _ in 0..options.repetition_count.get() {
                let traffic = TrafficMix {
                    searches_per_second: search_rate.get(),
                    filter_kinds: filter_kinds.to_vec(),
                    has_writes: matches!(mix, Mix::UnfilteredWithWrites | Mix::FilteredWithWrites),
                    effort,
                };
                windows.push(measure_window(&mut benchmark, mix, traffic, options.duration).await?);
            }
        }
    }
    Ok(SteadyReport {
        options: options.clone(),
        run: benchmark.finish_run().await?,
        windows,
    })
}

async fn measure_window(
    benchmark: &mut Benchmark,
    mix: Mix,
    traffic: TrafficMix,
    duration: Duration,
) -> Result<SteadyWindow> {
    let (search_rate, effort) = (traffic.searches_per_second, traffic.effort);
    let mut load = benchmark.start_load(traffic).await?;
    let (started_at, usage_before) = (Instant::now(), benchmark.deployment.read_resource_usage()?);
    load.report_progress_for(&format!("{mix:?}"), duration)
        .await;
    let (ended_at, usage_after) = (Instant::now(), benchmark.deployment.read_resource_usage()?);
    // Searches that are answered after the window use CPU time that is not measured.
    let answer_count = load.count_answers(&(started_at..ended_at));
    let [window] = benchmark
        .evaluate_load(load, [started_at..ended_at])
        .await?;
    let server_cost = usage_before.zip(usage_after).map(|(before, after)| {
        let cpu_seconds = (after.cpu_time - before.cpu_time).as_secs_f64();
        ServerCost {
            cpu_seconds,
            searches_per_cpu_second: answer_count as f64 / cpu_seconds,
            resident_bytes: after.resident_bytes,
        }
    });
    Ok(SteadyWindow {
        mix,
        search_rate,
        effort,
        server_cost,
        window,
    })
}

impl Report for SteadyReport {
    fn check_success(&self) -> Result<()> {
        self.run.check_violations()
    }
}

impl fmt::Display for SteadyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for SteadyWindow {
            mix,
            search_rate,
            server_cost,
            window,
            ..
        } in &self.windows
        {
            write!(formatter, "{mix:?} at {search_rate} searches/s")?;
            if let Some(cost) = server_cost {
                write!(
                    formatter,
                    ": {:.1} searches per server CPU-second, {} MiB resident",
                    cost.searches_per_cpu_second,
                    cost.resident_bytes >> 20
                )?;
            }
            writeln!(formatter, "\n  {window}")?;
        }
        write!(formatter, "{}", self.run)
    }
}
