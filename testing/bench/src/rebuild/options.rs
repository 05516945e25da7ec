//! The options of the `rebuild` scenario.

use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::options::{CommonOptions, System};

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Fault {
    /// SIGKILL: the node's connections are reset
    Kill,
    /// SIGSTOP: the node's connections stay open and silent
    Pause,
    /// Drop all packets from and to the node, which keeps running (requires root and nft)
    DropPackets,
    /// Move all replicas off the node
    Drain,
    /// Add a replica of shard 0 from a snapshot that was taken before the load
    RestoreSnapshot,
    /// Restore a backup of the collection into a second collection
    RestoreBackup,
    /// Restart each node with SIGTERM, as soon as the previous one is ready
    RollingRestart,
    /// Add points until the codebook is outgrown, and measure until the collection is reindexed
    Retrain,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum TransferFault {
    KillSource,
    KillTarget,
    KillMetadataLeader,
    /// Make the disk of a transfer's source 10 times slower
    SlowSource,
    /// Make the disk of a transfer's target 10 times slower
    SlowTarget,
}

#[derive(Clone, clap::Parser, Serialize)]
#[command(args_override_self = true)]
pub struct RebuildOptions {
    /// Searches per second, in equal shares without a filter and with each of --filters
    #[arg(long, default_value = "200")]
    pub(super) search_rate: NonZeroU32,
    /// Instead of --search-rate, measure the capacity and then send this percentage of it
    #[arg(long, overrides_with = "search_rate", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub(super) load_percent: Option<u32>,
    /// Duration of the window after redundancy is restored; 10s by default with restore-backup
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    #[arg(default_value_if("fault", "restore-backup", "10s"))]
    pub(super) recovered_duration: Duration,
    /// Pause all transfers for 3 s of every 6 s, and compare the latencies of both states
    #[arg(long = "alternate-transfers")]
    pub(super) has_alternation: bool,
    /// Keep one write to all shards in flight, to measure the pause of writes at a cutover
    #[arg(long = "probe-writes")]
    pub(super) has_write_probe: bool,
    /// Also search a second collection of this size, which has no replica on a failed node
    #[arg(long = "unmoved-points", conflicts_with = "transfer_fault")]
    pub(super) unmoved_point_count: Option<NonZeroUsize>,
    /// Take a backup before the load, from which the nodes copy the files that it has
    #[arg(long = "rebuild-from-backup")]
    pub(super) rebuilds_from_backup: bool,
    /// Duration of the window before the fault
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub(super) steady_duration: Duration,
    /// The failure or operation that starts the second window
    #[arg(long, value_enum, default_value = "kill")]
    pub(super) fault: Fault,
    /// Index of the node to kill, pause or drain [default: the first node with the most replicas]
    #[arg(long = "failed-node")]
    pub(super) failed_node_index: Option<usize>,
    /// Kill, pause or drain all nodes in the rack of --failed-node
    #[arg(long = "whole-rack")]
    pub(super) is_whole_rack: bool,
    /// A second fault, during the transfers
    #[arg(long, value_enum)]
    pub(super) transfer_fault: Option<TransferFault>,
    /// Time from the first transfer until --transfer-fault
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    pub(super) transfer_fault_delay: Duration,
    /// Time from a node's failure until the rebuild may start
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub(super) rebuild_delay: Duration,
    /// Time from the fault after which the run fails if redundancy is not restored
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    pub(super) rebuild_timeout: Duration,
    #[command(flatten)]
    #[serde(flatten)]
    pub common: CommonOptions,
}

impl RebuildOptions {
    pub(super) fn validate_options(&self) -> Result<()> {
        let deployment = &self.common.deployment;
        let node_count = deployment.node_count.get();
        let replication_factor = self.common.collection.replication_factor.get();
        ensure!(
            deployment.binary_path.is_some(),
            "this scenario stops a process, so it requires --binary"
        );
        ensure!(
            (2..node_count).contains(&replication_factor),
            "--replication-factor is {replication_factor}, expected at least 2 and less than --nodes {node_count}"
        );
        if let Some(index) = self.failed_node_index {
            ensure!(
                index < node_count,
                "--failed-node is {index}, expected less than --nodes {node_count}"
            );
        }
        ensure!(
            !self.is_whole_rack || deployment.rack_count >= 2,
            "--racks is {}, expected at least 2 with --whole-rack",
            deployment.rack_count
        );
        ensure!(
            self.fault != Fault::RestoreBackup || !self.recovered_duration.is_zero(),
            "--recovered-duration is 0s, but the baseline of --fault restore-backup needs that window"
        );
        let is_node_failure = self.is_node_failure();
        ensure!(
            deployment.system == System::Liveshard
                || (is_node_failure && self.transfer_fault.is_none() && !self.has_alternation),
            "--system qdrant supports only --fault kill, pause or drop-packets, without --transfer-fault and --alternate-transfers"
        );
        ensure!(
            deployment.system == System::Liveshard || self.unmoved_point_count.is_none(),
            "--system qdrant does not support --unmoved-points"
        );
        ensure!(
            deployment.system == System::Liveshard || !self.rebuilds_from_backup,
            "--system qdrant does not support --rebuild-from-backup"
        );
        if let Some(fault) = self.transfer_fault {
            ensure!(
                is_node_failure || self.fault == Fault::Drain,
                "--transfer-fault requires --fault kill, pause, drop-packets or drain"
            );
            ensure!(
                deployment.disk_mib_per_second.is_some()
                    || !matches!(fault, TransferFault::SlowSource | TransferFault::SlowTarget),
                "a slow disk requires --disk-mib-per-second"
            );
        }
        Ok(())
    }

    /// Returns the number of seconds after the fault in which clients may not have noticed it yet.
    pub(super) fn get_failover_seconds(&self) -> usize {
        usize::from(self.is_node_failure())
    }

    fn is_node_failure(&self) -> bool {
        matches!(self.fault, Fault::Kill | Fault::Pause | Fault::DropPackets)
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn restore_of_a_backup_always_has_a_recovered_window() {
        let arguments = ["rebuild", "--binary=liveshard", "--fault=restore-backup"];
        let options = RebuildOptions::parse_from(arguments);
        assert_eq!(options.recovered_duration, Duration::from_secs(10));
        let options =
            RebuildOptions::parse_from([&arguments[..], &["--recovered-duration=0s"]].concat());
        let message = options.validate_options().unwrap_err().to_string();
        assert!(message.contains("--recovered-duration is 0s"), "{message}");
    }
}
