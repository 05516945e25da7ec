//! Tells shard leaders which of their followers lack memory or disk space for further writes, because a follower
//! must apply whatever its leader commits. See `journal/decisions/write-queue.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{ClusterVersion, GlobalShardId, NodeId};
use liveshard_runtime::{Runtime, SpacePurpose};
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::{Message, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::ProposalServer;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A report outlasts no failed follower by more than this, except for `is_memory_full`.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer with full memory counts as full while it is unreachable, and for this time after its last
/// report or its return, unless it reports otherwise.
const FULL_MEMORY_TIMEOUT: Duration = Duration::from_secs(10);
/// A node with more space for writes does not report it.
const MAX_REPORTED_SPACE_BYTES: u64 = 4 << 30;

/// Replaces the sender's previous report. Needs cluster version 4.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PressureReport {
    /// The shards for which `ReplicaStore::has_flush_backlog` holds.
    flush_backlogs: BTreeSet<GlobalShardId>,
    /// The result of `MemoryAccount::is_full`.
    is_memory_full: bool,
    /// Whether `MemoryAccount::has_shortage` or `MemoryAccount::is_exhausted` holds.
    has_memory_shortage: bool,
    /// The disk space for writes, if it is at most `MAX_REPORTED_SPACE_BYTES`.
    available_space_bytes: Option<u64>,
}

impl Message for PressureReport {
    const NAME: &'static str = "write.pressure_report";
    const CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Default)]
pub(crate) struct PeerPressures {
    /// The latest report of each peer, and the time of its arrival.
    reports: Mutex<BTreeMap<NodeId, (PressureReport, Instant)>>,
    /// The peers whose latest report has `is_memory_full`, and when each last sent one or was unreachable.
    full_times: Mutex<BTreeMap<NodeId, Instant>>,
}

impl PeerPressures {
    pub fn record_report(&self, node_id: NodeId, report: PressureReport) {
        match report.is_memory_full {
            true => self.full_times.lock().insert(node_id, Instant::now()),
            false => self.full_times.lock().remove(&node_id),
        };
        self.reports
            .lock()
            .insert(node_id, (report, Instant::now()));
    }

    /// A full voter that is away must apply all points that are inserted meanwhile.
    fn renew_full_peers(&self, transport: &Transport) {
        self.full_times.lock().retain(|&node_id, time| {
            if !transport.get_peer_status(node_id).is_reachable {
                *time = Instant::now();
            }
            time.elapsed() < FULL_MEMORY_TIMEOUT
        });
    }

    pub fn has_flush_backlog(&self, node_id: NodeId, global_shard_id: GlobalShardId) -> bool {
        self.matches_report(node_id, |report| {
            report.flush_backlogs.contains(&global_shard_id)
        })
    }

    pub fn is_memory_full(&self, node_id: NodeId) -> bool {
        self.full_times.lock().contains_key(&node_id)
    }

    pub fn has_memory_shortage(&self, node_id: NodeId) -> bool {
        self.matches_report(node_id, |report| report.has_memory_shortage)
    }

    pub fn lacks_space(&self, node_id: NodeId, byte_count: u64) -> bool {
        self.matches_report(node_id, |report| {
            (report.available_space_bytes)
                .is_some_and(|available_bytes| available_bytes < byte_count)
        })
    }

    fn matches_report(&self, node_id: NodeId, predicate: impl Fn(&PressureReport) -> bool) -> bool {
        (self.reports.lock().get(&node_id))
            .is_some_and(|(report, time)| time.elapsed() < REPORT_TIMEOUT && predicate(report))
    }
}

/// Sends nothing while this node has no pressure.
pub(crate) async fn send_pressure_reports(server: Arc<ProposalServer>) {
    let ProposalServer {
        runtime,
        transport,
        cluster,
        storage,
        reconciler,
        ..
    } = &*server;
    let mut recipient_ids = Vec::new();
    loop {
        sleep(REPORT_INTERVAL).await;
        server.peer_pressures.renew_full_peers(transport);
        let mut reports = create_reports(runtime, cluster.get_node_id(), storage, reconciler);
        let previous_ids = std::mem::replace(&mut recipient_ids, reports.keys().copied().collect());
        for node_id in previous_ids {
            reports.entry(node_id).or_default();
        }
        for (node_id, report) in reports {
            transport.send_message(node_id, &report);
        }
    }
}

/// Addresses all voters, so that a new leader already has the reports.
fn create_reports(
    runtime: &Runtime,
    own_id: NodeId,
    storage: &StorageContext,
    reconciler: &Reconciler,
) -> BTreeMap<NodeId, PressureReport> {
    let mut reports = BTreeMap::<_, PressureReport>::new();
    let account = runtime.get_memory_account();
    let is_memory_full = account.is_full();
    let has_memory_shortage = account.has_shortage() || account.is_exhausted();
    let space_bytes = (runtime.get_space_budget()).get_available_bytes(SpacePurpose::Write);
    let available_space_bytes = (space_bytes <= MAX_REPORTED_SPACE_BYTES).then_some(space_bytes);
    let affects_all_shards =
        is_memory_full || has_memory_shortage || available_space_bytes.is_some();
    let has_flush_backlog = storage.has_flush_backlog();
    if runtime.get_cluster_version() < ClusterVersion::V4
        || !(affects_all_shards || has_flush_backlog)
    {
        return reports;
    }
    for (&global_shard_id, replica) in reconciler.load_table().iter() {
        let is_lagging = has_flush_backlog && replica.get_store().has_flush_backlog();
        if affects_all_shards || is_lagging {
            let configuration = replica.get_group().get_status().effective_configuration;
            for voter in configuration.list_voters() {
                let report = reports.entry(voter.node_id).or_default();
                report.is_memory_full = is_memory_full;
                report.has_memory_shortage = has_memory_shortage;
                report.available_space_bytes = available_space_bytes;
                (report.flush_backlogs).extend(is_lagging.then_some(global_shard_id));
            }
        }
    }
    reports.remove(&own_id);
    reports
}
