//! Detects a node that returns with an old disk (G8).
//!
//! Each message has a watermark, the durable WAL sequence of its sender. Every peer stores the highest.
//! A process that starts below that sequence has lost durable writes. Its peers drop its messages
//! and reject its watermark. The watermark of a current disk is never rejected.
//!
//! If that peer was unreachable, a group may need the node for its quorum by the time it is told.
//! The node then continues, and waives no voter until all its replicas have caught up. A node
//! with an only replica continues too, once an operator has accepted the loss (see `truncation`
//! and `late_rejection`).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use liveshard_model::{ClusterVersion, NodeId, ReplicaId};
use liveshard_runtime::{FileFormat, Runtime};
use liveshard_transport::{Message, TrafficClass, Transport};
use liveshard_wal::{Wal, WalSequence};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    ReplicationOptions,
    boot_record::{BootRecord, StartIds},
    late_rejection::is_rejection_recorded,
    truncation::Truncation,
};

const FILE_NAME: &str = "wal-stamps";
const FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"LVSSTAMP",
    version: 1,
};
/// A peer that restarts forgets the watermarks of at most this period.
const SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a replica with other evidence of a current disk also waits for the responses of all live
/// peers. A peer that is still reading its WAL sends none.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct WalWatermark {
    /// Increases with each start of the node.
    pub process_id: u64,
    start_sequence: WalSequence,
    durable_sequence: WalSequence,
    rollback: Option<Rollback>,
}

/// The progress of a process that continues although it knows that its disk was old.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Rollback {
    /// Peers keep the watermarks of earlier processes, so that they reject the next process.
    CatchingUp,
    /// Every replica has recovered its rolled-back entries, so earlier watermarks are obsolete.
    Repaired,
}

/// Carries a watermark to peers that share no group with the sender.
#[derive(Serialize, Deserialize)]
struct Announcement {
    watermark: WalWatermark,
    /// Always empty. Release 0.3.0 decodes the field.
    unused_node_ids: BTreeSet<NodeId>,
}

impl Message for Announcement {
    const NAME: &'static str = "replication.stamp";
    const CLASS: TrafficClass = TrafficClass::Control;
}

/// Replaces `Announcement` for a peer that has accepted an earlier watermark of the same process. It
/// has no response, and shares the packet of a heartbeat. Cluster version 5.
#[derive(Serialize, Deserialize)]
struct WatermarkUpdate(WalWatermark);

impl Message for WatermarkUpdate {
    const NAME: &'static str = "replication.watermark_update";
    const CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WatermarkResponse {
    process_id: u64,
    is_behind: bool,
    /// Always empty. Release 0.3.0 decodes these fields.
    unused_fields: (Option<u64>, BTreeSet<NodeId>, BTreeSet<ReplicaId>),
}

impl Message for WatermarkResponse {
    const NAME: &'static str = "replication.stamp_verdict";
    const CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct WatermarkFile {
    /// Names the boot record.
    first_process_id: Option<u64>,
    process_id: u64,
    is_behind: bool,
    peers: BTreeMap<NodeId, PeerRecord>,
    /// Release 0.3.0 decodes this field. Decoding ignores the content of the marks of 0.1.0.
    shutdown_mark: Option<()>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct PeerRecord {
    process_id: u64,
    durable_sequence: WalSequence,
}

struct Delivery {
    durable_sequence: WalSequence,
    /// A later generation means that the announcement was lost, or that the peer has restarted.
    connection_generation: u64,
    is_accepted: bool,
}

#[derive(Default)]
struct Verification {
    /// The peers that have accepted this process's watermark.
    confirming_peers: BTreeSet<NodeId>,
    /// The latest announcement to each peer.
    deliveries: BTreeMap<NodeId, Delivery>,
    /// Whether a replica may have relied on the watermarks instead of a voter's report.
    has_waived_node: bool,
    /// Whether a peer has rejected the watermark, and this process has not begun to catch up.
    is_rejected: bool,
}

pub(crate) struct WatermarkTracker {
    transport: Transport,
    wal: Wal,
    options: ReplicationOptions,
    pub start_time: Instant,
    /// `None` if the machine has no usable shared memory.
    pub boot_record: Option<BootRecord>,
    process_id: u64,
    start_sequence: WalSequence,
    /// The durable WAL sequence that the boot record has.
    pub recorded_sequence: AtomicU64,
    file: Mutex<WatermarkFile>,
    /// Starts the next save of `file` before `SAVE_INTERVAL` has passed.
    save_request: Notify,
    verification: Mutex<Verification>,
    /// Locked after `verification`.
    rollback: Mutex<Option<Rollback>>,
    pub truncation: watch::Sender<Truncation>,
    pub rollback_detection: CancellationToken,
    /// Cancelled if a node with an only replica is rejected after a waiver.
    pub late_rejection: CancellationToken,
}

impl WatermarkTracker {
    pub async fn start(
        runtime: &Runtime,
        transport: &Transport,
        wal: &Wal,
        options: &ReplicationOptions,
        truncation: Truncation,
    ) -> io::Result<Arc<Self>> {
        let file = FILE_FORMAT
            .read_optional_file(runtime, Path::new(FILE_NAME))
            .await;
        let mut file: WatermarkFile = file.unwrap_or_default();
        let process_id = generate_process_id(runtime, file.process_id);
        let ids = StartIds {
            first_process_id: *file.first_process_id.get_or_insert(process_id),
            previous_process_id: file.process_id,
            process_id,
        };
        file.process_id = process_id;
        file.shutdown_mark = None;
        save_file(runtime, &file).await;
        let boot_record = BootRecord::open(runtime, wal, ids).inspect_err(|error| {
            tracing::warn!(%error, "cannot write the boot record in /dev/shm, so the next restart counts as a reboot")
        });
        let watermarks = Arc::new(Self {
            transport: transport.clone(),
            wal: wal.clone(),
            options: options.clone(),
            start_time: Instant::now(),
            boot_record: boot_record.ok(),
            process_id: file.process_id,
            start_sequence: wal.get_durable_sequence(),
            recorded_sequence: AtomicU64::default(),
            file: Mutex::new(file.clone()),
            save_request: Notify::new(),
            verification: Mutex::default(),
            rollback: Mutex::default(),
            truncation: watch::Sender::new(truncation),
            rollback_detection: CancellationToken::new(),
            late_rejection: CancellationToken::new(),
        });
        if truncation.is_pending() && is_rejection_recorded(runtime).await {
            watermarks.verification.lock().is_rejected = true;
            watermarks
                .boot_record
                .iter()
                .for_each(BootRecord::clear_intact_replicas);
        }
        if file.is_behind {
            watermarks.rollback_detection.cancel();
        }
        let receiver = watermarks.clone();
        transport.register_message_handler(move |from, message| {
            receiver.handle_announcement(from, message)
        });
        let receiver = watermarks.clone();
        transport.register_message_handler(move |from, WatermarkUpdate(watermark)| {
            receiver.accept_watermark(from, watermark);
        });
        runtime
            .spawn_task(watermarks.clone().save_changes(runtime.clone(), file))
            .detach();
        Ok(watermarks)
    }

    pub fn get_own_watermark(&self) -> WalWatermark {
        WalWatermark {
            process_id: self.process_id,
            start_sequence: self.start_sequence,
            durable_sequence: self.wal.get_durable_sequence(),
            rollback: *self.rollback.lock(),
        }
    }

    pub fn get_truncation(&self) -> Truncation {
        *self.truncation.borrow()
    }

    /// All evidence of lost records concerns the start of this process, so only the first counts.
    pub fn report_truncation(&self) {
        (self.truncation).send_modify(|state| *state = Truncation::Detected.max(*state));
    }

    pub fn is_catching_up(&self) -> bool {
        *self.rollback.lock() == Some(Rollback::CatchingUp)
    }

    /// `has_repaired_logs` returns whether every stored replica has completed the old-disk check.
    pub fn advance_rollback(&self, has_repaired_logs: impl FnOnce() -> bool) {
        if self.is_catching_up() && has_repaired_logs() {
            *self.rollback.lock() = Some(Rollback::Repaired);
            self.verification.lock().confirming_peers.clear();
        }
    }

    /// Records `watermark`, and returns whether the message that carried it may be handled.
    pub fn accept_watermark(&self, from: NodeId, watermark: WalWatermark) -> bool {
        let mut file = self.file.lock();
        let record = file.peers.entry(from).or_default();
        if watermark.rollback == Some(Rollback::Repaired)
            && record.process_id != watermark.process_id
        {
            *record = PeerRecord::default();
            // After a restart, the obsolete record would reject a current disk.
            self.save_request.notify_one();
        }
        if record.process_id == watermark.process_id
            || record.durable_sequence <= watermark.start_sequence
        {
            record.process_id = watermark.process_id;
            record.durable_sequence = record.durable_sequence.max(watermark.durable_sequence);
            return !file.is_behind;
        }
        if watermark.rollback.is_some() {
            return !file.is_behind;
        }
        drop(file);
        // For a delayed message of an earlier process, the current process ignores this response.
        let response = WatermarkResponse {
            process_id: watermark.process_id,
            is_behind: true,
            ..WatermarkResponse::default()
        };
        self.transport.send_message(from, &response);
        false
    }

    /// Sends the own watermark to each peer that has not accepted one yet. If `is_audit`, also sends it
    /// to each peer that may have news or lack some.
    pub fn announce_watermark(
        &self,
        is_audit: bool,
        has_recovering_replica: impl FnOnce() -> bool,
    ) {
        let watermark = self.get_own_watermark();
        let needs_responses = is_audit && has_recovering_replica();
        let has_updates = self.transport.get_runtime().get_cluster_version() >= ClusterVersion::V5;
        let mut recipients = self.transport.list_peers();
        let mut verification = self.verification.lock();
        recipients.retain(|&node_id| {
            let is_confirmed = verification.confirming_peers.contains(&node_id);
            let is_update = has_updates && is_confirmed && !needs_responses;
            let delivery = Delivery {
                durable_sequence: watermark.durable_sequence,
                connection_generation: self
                    .transport
                    .get_peer_status(node_id)
                    .connection_generation,
                is_accepted: is_update,
            };
            let is_informed = verification.deliveries.get(&node_id).is_some_and(|last| {
                last.is_accepted
                    && last.durable_sequence == delivery.durable_sequence
                    && last.connection_generation == delivery.connection_generation
            });
            let is_due = needs_responses || (is_audit && !is_informed) || !is_confirmed;
            if is_due {
                verification.deliveries.insert(node_id, delivery);
            }
            if is_due && is_update {
                (self.transport).send_with_heartbeat(node_id, &WatermarkUpdate(watermark));
            }
            is_due && !is_update
        });
        drop(verification);
        let announcement = Announcement {
            watermark,
            unused_node_ids: BTreeSet::new(),
        };
        for node_id in recipients {
            self.transport.send_message(node_id, &announcement);
        }
    }

    /// Equals the id in the own watermark, unless `exceed_process_id` has raised it.
    pub fn get_request_process_id(&self) -> u64 {
        self.file.lock().process_id
    }

    pub fn exceed_process_id(&self, runtime: &Runtime, used_id: u64) {
        let mut file = self.file.lock();
        if file.process_id < used_id {
            file.process_id = generate_process_id(runtime, used_id);
        }
    }

    pub fn mark_as_rolled_back(&self) {
        self.file.lock().is_behind = true;
        self.rollback_detection.cancel();
    }

    fn handle_announcement(&self, from: NodeId, announcement: Announcement) {
        if !self.accept_watermark(from, announcement.watermark) {
            return;
        }
        let response = WatermarkResponse {
            process_id: announcement.watermark.process_id,
            is_behind: false,
            ..WatermarkResponse::default()
        };
        self.transport.send_message(from, &response);
    }

    pub fn handle_response(&self, from: NodeId, response: WatermarkResponse) {
        if response.process_id != self.process_id || self.rollback_detection.is_cancelled() {
            return;
        }
        let mut verification = self.verification.lock();
        if !response.is_behind {
            verification.confirming_peers.insert(from);
            (verification.deliveries.entry(from)).and_modify(|last| last.is_accepted = true);
        } else if self.rollback.lock().is_none()
            && !std::mem::replace(&mut verification.is_rejected, true)
        {
            tracing::error!(peer = %from, self.start_sequence, "the WAL is older than one that this node used before");
            if let Some(record) = &self.boot_record {
                record.clear_intact_replicas();
            }
        }
    }

    /// Decides between a rejoin and a catch-up, if a peer has rejected the watermark. The caller repeats
    /// it while this node waits for the operator, so a newer map without an only replica still makes
    /// it rejoin. `has_required_voter` returns whether a rejoin would cost a group its quorum.
    pub fn handle_rejection(
        &self,
        has_required_voter: impl FnOnce() -> bool,
        has_only_replica: impl FnOnce() -> bool,
        has_newest_map: impl FnOnce() -> bool,
    ) {
        if !self.verification.lock().is_rejected
            || self.rollback_detection.is_cancelled()
            || self.late_rejection.is_cancelled()
        {
            return;
        }
        // In the map of an old disk, an only replica may still have peers.
        let has_newest_map = has_newest_map();
        let (has_required_voter, has_only_replica) = (has_required_voter(), has_only_replica());
        let mut verification = self.verification.lock();
        if verification.has_waived_node && has_only_replica {
            return self.late_rejection.cancel();
        }
        if verification.has_waived_node
            || (has_newest_map && !has_required_voter && !has_only_replica)
        {
            drop(verification);
            return self.mark_as_rolled_back();
        }
        if !has_newest_map {
            return;
        }
        if has_only_replica {
            self.report_truncation();
        }
        if verification.is_rejected
            && (has_required_voter || self.get_truncation() == Truncation::Resolved)
        {
            tracing::warn!(
                "catching up under the same node id, because a group needs this node for its quorum"
            );
            *self.rollback.lock() = Some(Rollback::CatchingUp);
            verification.is_rejected = false;
        }
    }

    /// Returns whether enough peers have accepted the watermark for a replica to continue without the
    /// voter on `node_id`. If so, a later rejection of the watermark makes this node rejoin, unless
    /// `is_restricted`: that evidence also holds for an old disk.
    pub fn request_waiver(
        &self,
        node_id: NodeId,
        is_restricted: bool,
        is_removed: impl Fn(NodeId) -> bool,
    ) -> bool {
        let is_sole_voter = node_id == self.transport.get_node_id();
        let is_down = |&peer_id: &NodeId| self.transport.get_peer_status(peer_id).is_down;
        let is_accepted = self.has_enough_confirmations(is_sole_voter, is_removed)
            && (self.list_unconfirmed_peers().iter().all(is_down)
                || (!is_sole_voter && self.start_time.elapsed() >= RESPONSE_TIMEOUT));
        let mut verification = self.verification.lock();
        if !is_accepted || verification.is_rejected || self.rollback_detection.is_cancelled() {
            return false;
        }
        // This waiver relies on the operator's acceptance, which a rejection does not disprove.
        if self.get_truncation() == Truncation::Resolved {
            return true;
        }
        let is_waived = !self.is_catching_up();
        verification.has_waived_node |= is_waived && !is_restricted;
        is_waived
    }

    /// Whether half of the peers have accepted the watermark, or half of the nodes for a sole voter. To an
    /// isolated node all peers are down, so only those that are also removed do not count.
    pub fn has_enough_confirmations(
        &self,
        is_sole_voter: bool,
        is_removed: impl Fn(NodeId) -> bool,
    ) -> bool {
        let (confirming_ids, mut unconfirmed_ids): (Vec<_>, Vec<_>) =
            (self.transport.list_peers().into_iter()).partition(|&id| self.is_confirmed_by(id));
        unconfirmed_ids
            .retain(|&id| !(self.transport.get_peer_status(id).is_down && is_removed(id)));
        unconfirmed_ids.len() <= confirming_ids.len() + usize::from(is_sole_voter)
    }

    pub fn list_unconfirmed_peers(&self) -> Vec<NodeId> {
        let mut peer_ids = self.transport.list_peers();
        peer_ids.retain(|&id| !self.is_confirmed_by(id));
        peer_ids
    }

    /// Whether `node_id` has accepted the watermark of this process.
    pub fn is_confirmed_by(&self, node_id: NodeId) -> bool {
        self.verification.lock().confirming_peers.contains(&node_id)
    }

    pub fn is_replica_intact(&self, replica_id: ReplicaId) -> bool {
        (self.options.assumes_current_disk && self.get_truncation() == Truncation::Undetected)
            || self.is_intact_by_boot_record(replica_id)
    }

    pub fn is_intact_by_boot_record(&self, replica_id: ReplicaId) -> bool {
        (self.boot_record.as_ref()).is_some_and(|record| record.is_replica_intact(replica_id))
    }

    async fn save_changes(self: Arc<Self>, runtime: Runtime, mut saved_file: WatermarkFile) {
        while !saved_file.is_behind {
            let delay = timeout(SAVE_INTERVAL, self.save_request.notified());
            self.rollback_detection.run_until_cancelled(delay).await;
            runtime.pass_failpoint("replication.save_watermarks").await;
            let file = self.file.lock().clone();
            if file == saved_file || save_file(&runtime, &file).await {
                saved_file = file;
            } else {
                sleep(SAVE_INTERVAL).await;
            }
        }
    }
}

/// Returns the ids of the first and the last process that have used this data directory.
pub(crate) async fn read_process_ids(runtime: &Runtime) -> Option<(u64, u64)> {
    let file: WatermarkFile = FILE_FORMAT
        .read_file(runtime, Path::new(FILE_NAME))
        .await
        .ok()??;
    Some((file.first_process_id?, file.process_id))
}

/// The clock covers an old or full disk, and the counter covers a clock that was set back. If both
/// happen, the random bits keep peers from mistaking this process for an earlier one.
fn generate_process_id(runtime: &Runtime, previous_id: u64) -> u64 {
    const RANDOM_BIT_COUNT: u32 = 21;
    let counter =
        ((previous_id >> RANDOM_BIT_COUNT) + 1).max(runtime.get_unix_time().as_millis() as u64);
    counter << RANDOM_BIT_COUNT | runtime.generate_random_u64() >> (u64::BITS - RANDOM_BIT_COUNT)
}

/// Returns whether `file` is durable. A failure, such as a full disk, only weakens the detection.
async fn save_file(runtime: &Runtime, file: &WatermarkFile) -> bool {
    let result = FILE_FORMAT
        .write_file(runtime, Path::new(FILE_NAME), file)
        .await;
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot write {FILE_NAME}"))
        .is_ok()
}
