//! The faults of the random test. Each starts, lasts for a random time, and ends. They overlap.

use std::{ops::RangeInclusive, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, select_all},
};
use itertools::Itertools;
use liveshard_simulator::DiskOperation;
use liveshard_transport::DiskStall;
use strum::VariantArray;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::{Host, LinkFailure};

/// The simulator's default for the network and for syncs.
pub(super) const NORMAL_LATENCY_MS: RangeInclusive<u64> = 0..=2;
/// Above the rebuild delay, so that some faults cause a rebuild.
const MAX_FAULT_DURATION_MS: u64 = 8000;
const MAX_FAULT_GAP_MS: u64 = 3000;
const FAILPOINT_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const DISK_OPERATIONS: [DiskOperation; 4] = [
    DiskOperation::Read,
    DiskOperation::Write,
    DiskOperation::Sync,
    DiskOperation::Metadata,
];
const FAILPOINTS: &[&str] = &[
    "cluster.fetch_checkpoint",
    "cluster.publish_map",
    "restore.begin",
    "restore.decide",
    "snapshot.link_checkpoint",
    "snapshot.read_range",
    "storage.compaction",
    "storage.flush",
    "storage.index_fields",
    "storage.index_vectors",
    "storage.manifest",
    "storage.merge",
    "storage.retry",
    "transfer.add_learner",
    "transfer.commit",
    "transfer.complete",
    "transfer.create_checkpoint",
    "transfer.delete_files",
    "transfer.delete_log",
    "transfer.enter_joint",
    "transfer.fetch_manifest",
    "transfer.publish",
    "transfer.read_chunk",
    "transfer.rename",
    "transfer.replace",
    "transfer.retire",
    "transfer.start_learner",
    "transfer.sync",
    "transfer.write_chunk",
    "wal.prepare_file",
];

#[derive(Clone, Copy, Debug, VariantArray)]
pub(super) enum Fault {
    Crash,
    CrashAllHosts,
    GracefulRestart,
    /// Holds a failpoint on all hosts, and may crash one when it is reached.
    Failpoint,
    Pause,
    ClockJump,
    Split,
    OneWayPartition,
    DroppedLink,
    RefusedLink,
    /// Name lookups are slow or fail.
    NameServerFailure,
    /// Messages overtake those on other connections, and senders repeat the delayed ones.
    DelayedMessages,
    /// A request whose response is lost is sent again, so its receiver gets a duplicate.
    ConnectionResets,
    /// The other traffic classes between the same hosts continue.
    StalledTrafficClass,
    /// The Raft messages of one shard stall, while heartbeats and map versions arrive.
    StalledGroup,
    SlowDisk,
    StalledDisk,
    /// A stall for which the node counts as failed.
    HungDisk,
    FullDisk,
    DiskErrors,
    EmptyDisk,
    OldDisk,
    /// An old disk on a voter that can form a majority with a lagging one.
    OldDiskWithLaggingVoter,
    RebootBesideIsolatedHost,
}

impl Run {
    pub(super) async fn inject_faults(&self) {
        loop {
            self.cluster.sleep_random_duration(MAX_FAULT_GAP_MS).await;
            if !self.is_active() {
                return;
            }
            let (fault, host) = (
                self.choose_element(&self.scenario.faults),
                self.cluster.choose_host(),
            );
            tracing::info!(?fault, host = host.index, "fault starts");
            self.inject_fault(fault, &host).await;
            tracing::info!(?fault, host = host.index, "fault ends");
        }
    }

    pub(super) fn choose_element<T: Clone>(&self, elements: &[T]) -> T {
        elements[self.simulation.generate_in_range(0..elements.len())].clone()
    }

    pub(super) async fn sleep_fault_duration(&self) {
        self.cluster
            .sleep_random_duration(MAX_FAULT_DURATION_MS)
            .await;
    }

    async fn inject_fault(&self, fault: Fault, host: &Host) {
        let (simulation, machine, disk) =
            (&self.simulation, &host.machine, host.machine.get_disk());
        match fault {
            Fault::Crash => self.crash_host(host).await,
            Fault::CrashAllHosts => drop(
                join_all(
                    self.cluster
                        .list_hosts()
                        .iter()
                        .map(|host| self.crash_host(host)),
                )
                .await,
            ),
            Fault::GracefulRestart => {
                let _ = host.shut_down_node().await;
                self.crash_host(host).await;
            }
            Fault::Failpoint => self.hold_failpoint().await,
            Fault::Pause => {
                machine.pause_process();
                self.sleep_fault_duration().await;
                machine.resume_process();
            }
            // A restore to a time is only as exact as the majority of the clocks.
            Fault::ClockJump if self.scenario.restores_to_time => {}
            Fault::ClockJump => {
                machine.set_clock_offset_ms(simulation.generate_in_range(-3_600_000..3_600_000))
            }
            Fault::Split => self.split_network().await,
            Fault::OneWayPartition => {
                self.block_links(self.choose_links(host), self.sleep_fault_duration())
                    .await
            }
            Fault::DroppedLink => {
                let link = (host.index, self.cluster.choose_host().index);
                let links = self.list_links(|source, target| (source, target) == link);
                self.block_links(links, self.sleep_fault_duration()).await
            }
            Fault::RefusedLink => {
                let (target, period) = (self.cluster.choose_host(), self.sleep_fault_duration());
                let failure = self.choose_element(&[
                    LinkFailure::RefusedOneWay,
                    LinkFailure::RefusedBothWays,
                    LinkFailure::NewConnectionsRefused,
                ]);
                if target.index != host.index {
                    self.cluster.fail_link(host, &target, failure, period).await
                }
            }
            Fault::NameServerFailure => {
                let latency = Duration::from_millis(simulation.generate_in_range(0..5000));
                let network = simulation.get_network();
                network.set_lookup_latency(simulation.generate_bool(0.7).then_some(latency));
                self.sleep_fault_duration().await;
                network.set_lookup_latency(Some(Duration::ZERO));
            }
            Fault::DelayedMessages => self.delay_messages(host).await,
            Fault::ConnectionResets => self.reset_connections(host).await,
            Fault::StalledTrafficClass => self.stall_random_class(host).await,
            Fault::StalledGroup => self.stall_group().await,
            Fault::SlowDisk => {
                disk.set_latency_ms(0..=simulation.generate_in_range(0..30));
                disk.set_sync_latency_ms(0..=simulation.generate_in_range(0..500));
                disk.set_bandwidth(Some(simulation.generate_in_range(10_000..200_000)));
                self.sleep_fault_duration().await;
                disk.set_latency_ms(0..=0);
                disk.set_sync_latency_ms(NORMAL_LATENCY_MS);
                disk.set_bandwidth(None);
            }
            Fault::StalledDisk => {
                disk.hold_operation(self.choose_element(&DISK_OPERATIONS));
                self.sleep_fault_duration().await;
                disk.release_operations();
            }
            Fault::HungDisk => {
                disk.hold_all_operations();
                sleep(DiskStall::HANG_TIMEOUT).await;
                self.sleep_fault_duration().await;
                disk.release_operations();
            }
            Fault::FullDisk => {
                disk.set_capacity(Some(
                    disk.get_used_bytes() + simulation.generate_in_range(0..4096),
                ));
                self.sleep_fault_duration().await;
                disk.set_capacity(None);
            }
            Fault::DiskErrors => {
                let operation = self.choose_element(&DISK_OPERATIONS);
                disk.set_failure_probability(operation, self.choose_element(&[0.02, 0.2, 1.0]));
                self.sleep_fault_duration().await;
                disk.set_failure_probability(operation, 0.0);
            }
            Fault::EmptyDisk => self.replace_disk(host, None).await,
            Fault::RebootBesideIsolatedHost => self.reboot_beside_isolated_host().await,
            Fault::OldDisk => self.roll_back_disk(host).await,
            Fault::OldDiskWithLaggingVoter => self.roll_back_disk_with_lagging_voter().await,
        }
    }

    pub(super) async fn crash_host(&self, host: &Host) {
        let is_power_loss = self.simulation.generate_bool(0.7);
        tracing::info!(host = host.index, is_power_loss, "crash");
        if is_power_loss {
            host.machine.cut_power();
        } else {
            host.machine.kill_process();
        }
        self.sleep_fault_duration().await;
        self.start_stopped_process(host);
    }

    async fn hold_failpoint(&self) {
        let (name, hosts) = (self.choose_element(FAILPOINTS), self.cluster.list_hosts());
        if !self.held_failpoints.borrow_mut().insert(name) {
            return;
        }
        let failpoints = hosts
            .iter()
            .map(|host| host.machine.get_failpoints().hold_failpoint(name))
            .collect_vec();
        let first_hit = select_all(
            failpoints
                .iter()
                .map(|failpoint| failpoint.wait_for_hits(1).boxed()),
        );
        if let Ok(((), index, _)) = timeout(FAILPOINT_TIMEOUT, first_hit).await {
            tracing::info!(name, host = index, "failpoint reached");
            match self.simulation.generate_in_range(0..4) {
                0 => self.sleep_fault_duration().await,
                1 => self.crash_host(&self.cluster.choose_host()).await,
                _ => self.crash_host(&hosts[index]).await,
            }
        }
        self.held_failpoints.borrow_mut().remove(name);
    }
}
