//! The `steady` scenario: latency, recall and CPU cost without faults.

use std::fmt;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use liveshard_load_generator::catalog::FilterKind;
use liveshard_load_generator::ingest::{upload_points, wait_until_green};
use liveshard_load_generator::queries::LARGE_LIMIT;
use liveshard_load_generator::reports::{RunReport, WindowReport};
use liveshard_load_generator::requests::SearchEffort;
use liveshard_load_generator::workload::TrafficMix;
use serde::Serialize;

use crate::benchmark::{Benchmark, Report};
use crate::operations::{OperationReport, measure_operations};
use crate::options::CommonOptions;
use crate::tuning::iterate_effort_levels;

const HIGH_RECALL: f64 = 0.99;
/// `--server-cpus` adjusts the rate in steps of this duration, until it is within the tolerance.
const PILOT_DURATION: Duration = Duration::from_millis(600);
const PILOT_TOLERANCE: f64 = 0.3;
const MAX_PILOT_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Mix {
    Unfiltered,
    Filtered,
    /// Each of --filters in windows of its own
    EachFilter,
    /// Unfiltered, with limit 100
    LargeLimit,
    /// Unfiltered, with the lowest effort that reaches recall 0.99
    HighRecall,
    /// Unfiltered, with one window for every second effort level
    EffortSweep,
    /// Unfiltered, after every point was upserted again; must precede the mixes with writes
    Rewritten,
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
    /// Adjust the rate of each mix, starting from --search-rate, until the servers use this many CPUs
    #[arg(long = "server-cpus", requires = "binary_path")]
    server_cpu_count: Option<NonZeroU32>,
    /// Finally measure other operations over gRPC and REST, which changes the collection
    #[arg(long = "operations", requires = "binary_path")]
    has_operations: bool,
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
    filters: Vec<FilterKind>,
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
    operations: Vec<OperationReport>,
}

pub async fn measure_steady_state(options: &SteadyOptions) -> Result<SteadyReport> {
    let mut benchmark = Benchmark::from_options(options.common.clone()).await?;
    let mut windows = Vec::new();
    for &mix in &options.mixes {
        if mix == Mix::Rewritten {
            rewrite_points(&benchmark).await?;
        }
        let repetition_count = match mix {
            Mix::EffortSweep => 1,
            _ => options.repetition_count.get(),
        };
        for (filter_kinds, effort) in list_searches(&mut benchmark, mix, &options.common).await? {
            for search_rate in &options.search_rates {
                let mut traffic = TrafficMix {
                    searches_per_second: search_rate.get(),
                    filter_kinds: filter_kinds.clone(),
                    has_writes: matches!(mix, Mix::UnfilteredWithWrites | Mix::FilteredWithWrites),
                    effort,
                };
                if let Some(cpu_count) = options.server_cpu_count {
                    adjust_rate(&mut benchmark, mix, &mut traffic, cpu_count.get()).await?;
                }
                for _ in 0..repetition_count {
                    let (warmup, traffic) = (options.common.traffic.warmup, traffic.clone());
                    let window =
                        measure_window(&mut benchmark, mix, traffic, warmup, options.duration)
                            .await?;
                    eprintln!("{window}");
                    windows.push(window);
                }
            }
        }
    }
    benchmark.verify_points().await?;
    let mut operations = Vec::new();
    if options.has_operations {
        let effort = benchmark.select_effort(&[FilterKind::None]).await?;
        operations = measure_operations(&benchmark, effort, options.duration).await?;
    }
    Ok(SteadyReport {
        options: options.clone(),
        run: benchmark.stop_cluster()?,
        windows,
        operations,
    })
}

async fn rewrite_points(benchmark: &Benchmark) -> Result<()> {
    let write_count = benchmark.workload.ledger.read().count_acknowledged_writes();
    ensure!(
        write_count == 0,
        "the mix `rewritten` must precede all mixes with writes"
    );
    upload_points(&benchmark.workload).await?;
    wait_until_green(&benchmark.deployment.admins)
        .await
        .map(drop)
}

/// Returns the filters and the effort of each kind of window in `mix`.
async fn list_searches(
    benchmark: &mut Benchmark,
    mix: Mix,
    CommonOptions { traffic, .. }: &CommonOptions,
) -> Result<Vec<(Vec<FilterKind>, SearchEffort)>> {
    let filter_groups = match mix {
        Mix::Filtered | Mix::FilteredWithWrites => vec![traffic.filters.clone()],
        Mix::EachFilter => traffic.filters.iter().map(|&kind| vec![kind]).collect(),
        _ => vec![vec![FilterKind::None]],
    };
    let (limit, target_recall) = match mix {
        Mix::LargeLimit => (LARGE_LIMIT, traffic.target_recall),
        Mix::HighRecall => (traffic.limit.get(), Some(HIGH_RECALL)),
        _ => (traffic.limit.get(), traffic.target_recall),
    };
    let mut searches = Vec::new();
    for filters in filter_groups {
        if mix == Mix::EffortSweep {
            let efforts = iterate_effort_levels(limit).step_by(2);
            searches.extend(efforts.map(|effort| (filters.clone(), effort)));
        } else {
            let effort = benchmark
                .select_effort_for_target(&filters, limit, target_recall)
                .await?;
            searches.push((filters, effort));
        }
    }
    Ok(searches)
}

/// Scales the rate of `traffic` until the servers use about `cpu_count` CPUs.
async fn adjust_rate(
    benchmark: &mut Benchmark,
    mix: Mix,
    traffic: &mut TrafficMix,
    cpu_count: u32,
) -> Result<()> {
    for _ in 0..MAX_PILOT_COUNT {
        let pilot = measure_window(
            benchmark,
            mix,
            traffic.clone(),
            Duration::ZERO,
            PILOT_DURATION,
        );
        let cost = pilot
            .await?
            .server_cost
            .context("the servers' CPU time is unknown")?;
        let offered_rate = f64::from(traffic.searches_per_second);
        let answered_rate =
            cost.searches_per_cpu_second * cost.cpu_seconds / PILOT_DURATION.as_secs_f64();
        if answered_rate < 0.5 * offered_rate {
            // The servers are saturated below `cpu_count`.
            traffic.searches_per_second = ((0.7 * answered_rate) as u32).max(1);
            break;
        }
        // CPU time has a resolution of 10 ms, so a low reading allows only a bounded step.
        let factor = (cost.searches_per_cpu_second * f64::from(cpu_count) / offered_rate).min(20.0);
        traffic.searches_per_second = (offered_rate * factor).ceil() as u32;
        if (factor - 1.0).abs() < PILOT_TOLERANCE {
            break;
        }
    }
    Ok(())
}

async fn measure_window(
    benchmark: &mut Benchmark,
    mix: Mix,
    traffic: TrafficMix,
    warmup: Duration,
    duration: Duration,
) -> Result<SteadyWindow> {
    let (search_rate, effort) = (traffic.searches_per_second, traffic.effort);
    let filters = traffic.filter_kinds.clone();
    let mut load = benchmark.start_load_with_warmup(traffic, warmup).await?;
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
        filters,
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

impl fmt::Display for SteadyWindow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?} {:?} at {} searches/s",
            self.mix, self.filters, self.search_rate
        )?;
        if let Some(cost) = &self.server_cost {
            write!(
                formatter,
                ": {:.1} searches per server CPU-second, {} MiB resident",
                cost.searches_per_cpu_second,
                cost.resident_bytes >> 20
            )?;
        }
        write!(formatter, "\n  {}", self.window)
    }
}

impl fmt::Display for SteadyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for window in &self.windows {
            writeln!(formatter, "{window}")?;
        }
        for operation in &self.operations {
            writeln!(formatter, "{operation}")?;
        }
        write!(formatter, "{}", self.run)
    }
}
