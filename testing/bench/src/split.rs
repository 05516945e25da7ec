//! The `split` scenario: an online split under load, with the windows before, during and after it.

use std::cell::RefCell;
use std::fmt;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use liveshard_load_generator::admin::AdminClient;
use liveshard_load_generator::catalog::FilterKind;
use liveshard_load_generator::reports::{RunReport, WindowReport};
use liveshard_load_generator::workload::TrafficMix;
use reqwest::Method;
use serde::Serialize;
use serde_json::json;

use crate::benchmark::{Benchmark, Report};
use crate::options::CommonOptions;
use crate::write_probe::{WriteProbe, WriteProbeReport};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, clap::Args, Serialize)]
pub struct SplitOptions {
    #[command(flatten)]
    pub common: CommonOptions,
    /// Number of new shards for each old one
    #[arg(long, default_value = "2")]
    factor: NonZeroU32,
    /// Searches per second; writes are added in the ratio 15 to 80
    #[arg(long, default_value = "500")]
    search_rate: NonZeroU32,
    /// Duration of the windows before and after the split
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    steady_duration: Duration,
}

#[derive(Serialize)]
pub struct SplitReport {
    options: SplitOptions,
    run: RunReport,
    before: WindowReport,
    during: WindowReport,
    after: WindowReport,
    seconds_until_switch: f64,
    write_probe: WriteProbeReport,
}

pub async fn measure_split(options: &SplitOptions) -> Result<SplitReport> {
    let common = &options.common;
    let shard_count = common.collection.shard_count.get() * options.factor.get();
    let filter_kinds = [&[FilterKind::None], &common.traffic.filters[..]].concat();
    let mut benchmark = Benchmark::from_options(common.clone()).await?;
    let mix = TrafficMix {
        searches_per_second: options.search_rate.get(),
        effort: benchmark.select_effort(&filter_kinds).await?,
        filter_kinds,
        has_writes: true,
    };
    let mut load = benchmark.start_load(mix).await?;
    let probe = WriteProbe::start_probes(
        benchmark.workload.clone(),
        shard_count,
        common.traffic.request_timeout,
    );

    let (started_at, status) = (Instant::now(), RefCell::default());
    load.report_progress_for("before", options.steady_duration)
        .await;
    let requested_at = Instant::now();
    let split = run_split(&benchmark.deployment.admins[0], shard_count, &status);
    let switch_interval = load.report_progress_until(&status, split).await?;
    let ended_at = Instant::now();
    load.report_progress_for("after", options.steady_duration)
        .await;
    let windows = [
        started_at..requested_at,
        requested_at..ended_at,
        ended_at..Instant::now(),
    ];

    let seconds_until_switch = (switch_interval.start - requested_at).as_secs_f64();
    let write_probe = probe.stop_probes(&[switch_interval]).await?;
    let [before, during, after] = benchmark.evaluate_load(load, windows).await?;
    Ok(SplitReport {
        options: options.clone(),
        run: benchmark.finish_run().await?,
        before,
        during,
        after,
        seconds_until_switch,
        write_probe,
    })
}

/// Returns once the split has ended, with an interval that contains its switch.
async fn run_split(
    admin: &AdminClient,
    shard_count: u32,
    status: &RefCell<String>,
) -> Result<Range<Instant>> {
    let body = json!({ "shard_number": shard_count });
    admin
        .send_collection_request(Method::POST, "/split", Some(body))
        .await?;
    let (mut start, mut end) = (Instant::now(), None);
    loop {
        let sent_at = Instant::now();
        let split = admin
            .send_collection_request(Method::GET, "/split", None)
            .await?;
        match split["state"].as_str() {
            Some("cancelled") => bail!("the split was cancelled: {}", split["cancellation_reason"]),
            Some("preparing" | "starting") => start = sent_at,
            Some(_) => end = end.or(Some(Instant::now())),
            None => return Ok(start..end.unwrap_or(sent_at) + POLL_INTERVAL),
        }
        status.replace(format!(
            "{}, {} replicas ready",
            split["state"], split["ready_replica_count"]
        ));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl Report for SplitReport {
    fn check_success(&self) -> Result<()> {
        let failure_count = self.run.failed_request_count
            + self.write_probe.at_cutovers.error_count
            + self.write_probe.others.error_count;
        ensure!(failure_count == 0, "{failure_count} requests failed");
        self.run.check_violations()
    }
}

impl fmt::Display for SplitReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let windows = [
            ("Before", &self.before),
            ("During", &self.during),
            ("After", &self.after),
        ];
        for (name, window) in windows {
            writeln!(formatter, "{name:21}{window}")?;
        }
        let [before_ms, during_ms, after_ms] =
            windows.map(|(_, window)| window.traffic.total.searches.p99_ms);
        let WriteProbeReport {
            at_cutovers,
            others,
        } = &self.write_probe;
        writeln!(
            formatter,
            "Search p99           {:.2} times the higher of before and after\n\
             Duration             switched after {:.1} s, ended after {:.1} s\n\
             Slowest write probe  {:.1} ms at the switch (elsewhere: p50 {:.1} ms, p99.9 {:.1} ms, max {:.1} ms)",
            during_ms / before_ms.max(after_ms),
            self.seconds_until_switch,
            self.during.traffic.duration_seconds,
            at_cutovers.max_ms,
            others.p50_ms,
            others.p999_ms,
            others.max_ms
        )?;
        write!(formatter, "{}", self.run)
    }
}
