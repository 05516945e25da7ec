//! The figures of the `rebuild` scenario. `docs/benchmarks.md` defines them.

use std::fmt;

use anyhow::{Result, ensure};
use liveshard_load_generator::reports::{
    RunReport, WindowReport, write_slowest_change, write_worst_moments,
};
use liveshard_load_generator::requests::SearchEffort;
use liveshard_load_generator::statistics::{TrafficSummary, WindowSummary};
use liveshard_testkit::DiskTraffic;
use serde::Serialize;

use super::baseline::Baseline;
use super::monitor::{DISK_SLOWDOWN_FACTOR, TargetHistory};
use super::options::RebuildOptions;
use super::unmoved_collection::UnmovedReport;
use crate::benchmark::Report;
use crate::deployment::Deployment;
use crate::write_probe::WriteProbeReport;

const MIB: f64 = (1 << 20) as f64;

/// The traffic of one node's throttled disk during a window.
#[derive(Serialize)]
pub(super) struct DiskReport {
    read_bytes: u64,
    written_bytes: u64,
}

impl DiskReport {
    pub fn list_traffic_since(earlier: &[DiskTraffic], deployment: &Deployment) -> Vec<Self> {
        std::iter::zip(earlier, deployment.list_disk_traffic())
            .map(|(before, after)| Self {
                read_bytes: after.read_bytes - before.read_bytes,
                written_bytes: after.written_bytes - before.written_bytes,
            })
            .collect()
    }
}

/// The replicas that one node received. Qdrant reports no sizes, so its `replica_mib` is 0.
#[derive(Serialize)]
pub(super) struct TargetReport {
    node_index: usize,
    replica_count: usize,
    replica_mib: f64,
    /// From the start of a transfer to its end, so it includes catch-up and cutover.
    mib_per_second: f64,
    /// `mib_per_second` divided by the bandwidth that the disk had left in the steady window.
    spare_bandwidth_share: Option<f64>,
    /// The bytes written beyond the rate of the steady window, divided by the replicas' size.
    write_amplification: Option<f64>,
    /// The peak growth of the resident set while the first replicas were staged.
    staging_memory_mib: f64,
}

impl TargetReport {
    /// `disk` and `windows` are for the steady window and for the window after the fault.
    pub fn new(
        options: &RebuildOptions,
        node_index: usize,
        history: &TargetHistory,
        disk: Option<(&DiskReport, &DiskReport)>,
        windows: [&WindowSummary; 2],
    ) -> Self {
        let [steady_seconds, rebuild_seconds] = windows.map(|window| window.duration_seconds);
        let replica_mib = history.replica_bytes_by_shard.values().sum::<u64>() as f64 / MIB;
        let mib_per_second = replica_mib / history.transfer_duration.as_secs_f64();
        let slowdown_factor = if history.has_slowed_disk {
            DISK_SLOWDOWN_FACTOR
        } else {
            1
        };
        let bandwidth = (options.common.deployment.disk_mib_per_second)
            .map(|bandwidth| f64::from(bandwidth.get()) / f64::from(slowdown_factor));
        let resident_bytes = &history.resident_bytes;
        Self {
            node_index,
            replica_count: history.replica_bytes_by_shard.len(),
            replica_mib,
            mib_per_second,
            spare_bandwidth_share: disk.zip(bandwidth).map(|((steady, _), bandwidth)| {
                let used_mib = (steady.read_bytes + steady.written_bytes) as f64 / MIB;
                mib_per_second / (bandwidth - used_mib / steady_seconds)
            }),
            write_amplification: disk.map(|(steady, rebuild)| {
                let usual_bytes = steady.written_bytes as f64 / steady_seconds * rebuild_seconds;
                (rebuild.written_bytes as f64 - usual_bytes) / MIB / replica_mib
            }),
            staging_memory_mib: resident_bytes
                .iter()
                .max()
                .map_or(0, |peak| peak - resident_bytes[0]) as f64
                / MIB,
        }
    }
}

impl fmt::Display for TargetReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} replicas, {:.0} MiB at {:.1} MiB/s",
            self.replica_count, self.replica_mib, self.mib_per_second
        )?;
        if let Some((share, amplification)) =
            self.spare_bandwidth_share.zip(self.write_amplification)
        {
            let percentage = 100.0 * share;
            write!(
                formatter,
                " ({percentage:.0}% of spare bandwidth), {amplification:.2}x written"
            )?;
        }
        Ok(())
    }
}

/// Parts of the run. A part that did not occur is `None`.
#[derive(Default, Serialize)]
pub(super) struct PhaseReports {
    /// With `--fault=restore-backup`, a window of `--steady-duration` before the backup is taken.
    pub before_backup: Option<TrafficSummary>,
    /// From the end of the failover until the first transfer: the fault without a rebuild.
    pub control: Option<TrafficSummary>,
    /// From the first transfer until redundancy.
    pub transfers: Option<TrafficSummary>,
    /// The two states of `--alternate-transfers`.
    pub running: Option<TrafficSummary>,
    pub paused: Option<TrafficSummary>,
    /// Within about 200 ms of the end of a transfer.
    pub cutovers: Option<TrafficSummary>,
    /// After redundancy, when the new replicas serve and the old ones are deleted.
    pub recovered: Option<TrafficSummary>,
}

#[derive(Serialize)]
pub struct RebuildReport {
    pub(super) options: RebuildOptions,
    #[serde(flatten)]
    pub(super) run: RunReport,
    pub(super) effort: SearchEffort,
    /// Measured only with `--load-percent`.
    pub(super) capacity_searches_per_second: Option<f64>,
    pub(super) searches_per_second: u32,
    /// From the fault, including the rebuild delay. Infinite after a timeout.
    pub(super) seconds_until_redundancy: f64,
    pub(super) baseline: Baseline,
    pub(super) search_p99_ratio: f64,
    pub(super) write_p99_ratio: f64,
    pub(super) worst_second_after_failover_ms: f64,
    pub(super) phases: PhaseReports,
    pub(super) write_probe: Option<WriteProbeReport>,
    pub(super) unmoved_collection: Option<UnmovedReport>,
    pub(super) max_concurrent_transfer_count: usize,
    /// The mean number of CPUs that the busiest node used after the fault.
    pub(super) busiest_node_cpus: Option<f64>,
    /// For each collection change, the time until all live nodes showed it. Infinite if it failed.
    pub(super) collection_change_ms: Vec<f64>,
    pub(super) targets: Vec<TargetReport>,
    pub(super) steady_disks: Vec<DiskReport>,
    pub(super) disks: Vec<DiskReport>,
    pub(super) steady: WindowReport,
    pub(super) rebuild: WindowReport,
}

impl RebuildReport {
    pub fn get_failed_request_count(&self) -> usize {
        self.run.count_failures(&self.collection_change_ms)
    }
}

impl Report for RebuildReport {
    fn check_success(&self) -> Result<()> {
        self.run.check_violations()?;
        ensure!(
            self.seconds_until_redundancy.is_finite(),
            "redundancy was not restored within {:?}",
            self.options.rebuild_timeout
        );
        Ok(())
    }
}

impl fmt::Display for RebuildReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (steady, rebuild) = (&self.steady.traffic, &self.rebuild.traffic);
        if let Some(phase) = &self.phases.before_backup {
            writeln!(formatter, "Before the backup    {phase}")?;
        }
        writeln!(formatter, "Before the fault     {}", self.steady)?;
        writeln!(formatter, "Fault to redundancy  {}", self.rebuild)?;
        for (label, phase) in [
            ("  before transfers", &self.phases.control),
            ("  during transfers", &self.phases.transfers),
            ("After redundancy", &self.phases.recovered),
        ] {
            if let Some(phase) = phase {
                writeln!(formatter, "{label:20} {phase}")?;
            }
        }
        writeln!(
            formatter,
            "Search p99 ratio     {:.2}x of {:.1} ms",
            self.search_p99_ratio, self.baseline.search_p99_ms
        )?;
        if let Some(report) = &self.unmoved_collection {
            let ratio = report.search_p99_ratio;
            writeln!(
                formatter,
                "Unmoved collection   {ratio:.2}x of its search p99"
            )?;
        }
        write_worst_moments(formatter, steady, rebuild)?;
        writeln!(
            formatter,
            "Time to redundancy   {:.1} s, with up to {} concurrent transfers",
            self.seconds_until_redundancy, self.max_concurrent_transfer_count
        )?;
        for target in self
            .targets
            .iter()
            .filter(|target| target.replica_mib > 0.0)
        {
            writeln!(
                formatter,
                "Received by node {:<3} {target}",
                target.node_index
            )?;
        }
        write_slowest_change(formatter, &self.collection_change_ms)?;
        write!(formatter, "{}", self.run)
    }
}
