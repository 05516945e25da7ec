//! Decides when a restarted replica may continue without a voter's report (G8). See
//! `journal/old-disks.md`.

use std::{collections::BTreeSet, sync::atomic::Ordering};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_runtime::Runtime;
use liveshard_wal::WalSequence;
use serde::{Deserialize, Serialize};

use super::{Stamps, save_file};

/// Left by a process that stopped in order while exactly one peer was dead.
///
/// A process that starts from this mark waives no other peer, so one of them hears from it before
/// it votes. The disk is therefore current if all of them have heard from no process since.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ShutdownMark {
    process_id: u64,
    /// No vote or acknowledgement relies on a later WAL record.
    final_sequence: WalSequence,
    dead_node_id: NodeId,
    intact_replica_ids: BTreeSet<ReplicaId>,
}

impl Stamps {
    /// Returns whether enough peers have accepted the stamp for a replica to continue without the
    /// voter on `node_id`. If so, a later rejection of the stamp makes this node rejoin.
    pub fn request_waiver(&self, node_id: NodeId) -> bool {
        let peers = self.transport.list_peers();
        let mut verification = self.verification.lock();
        let mut silent_peers = peers.clone();
        silent_peers.retain(|peer| !verification.witnesses.contains_key(peer));
        let is_accepted = if node_id == self.transport.get_node_id() {
            // To an isolated node all peers are down, so their silence alone proves nothing.
            2 * silent_peers.len() <= peers.len() + 1
                && (silent_peers.iter()).all(|&peer| self.transport.get_peer_status(peer).is_down)
        } else {
            2 * silent_peers.len() <= peers.len()
        };
        let is_waived = is_accepted && !self.found_behind.is_cancelled() && !self.is_catching_up();
        verification.has_waived_node |= is_waived;
        is_waived
    }

    /// Whether `node_id` has accepted the stamp of this process.
    pub fn has_verdict(&self, node_id: NodeId) -> bool {
        self.verification.lock().witnesses.contains_key(&node_id)
    }

    fn has_matching_mark(&self, replica_id: ReplicaId) -> bool {
        self.boot_record.iter().any(|record| record.has_matched)
            && (self.shutdown_mark.iter()).any(|mark| mark.intact_replica_ids.contains(&replica_id))
    }

    pub fn has_confirmed_mark(&self, replica_id: ReplicaId, node_id: NodeId) -> bool {
        let verification = self.verification.lock();
        let Some(mark) = &self.shutdown_mark else {
            return false;
        };
        let has_confirmed = |peer: &NodeId| {
            (verification.witnesses.get(peer))
                .is_some_and(|verdict| verdict.last_other_process_id == Some(mark.process_id))
        };
        mark.dead_node_id == node_id
            && mark.final_sequence <= self.start_sequence
            && mark.intact_replica_ids.contains(&replica_id)
            && (self.has_matching_mark(replica_id)
                || (self.transport.list_peers().iter())
                    .all(|peer| *peer == node_id || has_confirmed(peer)))
    }

    /// Writes a `ShutdownMark` if exactly one peer is dead. The process must end afterwards.
    pub async fn write_shutdown_mark(&self, runtime: &Runtime) {
        let mut down_peers = self.transport.list_peers();
        down_peers.retain(|&peer| self.transport.get_peer_status(peer).is_down);
        let [dead_node_id] = down_peers[..] else {
            return;
        };
        // A peer that is only restarting may be the one with which the next process must continue.
        let last_heard = self.transport.get_peer_status(dead_node_id).last_heard;
        if last_heard.unwrap_or(self.start_time).elapsed() < self.options.rebuild_delay {
            return;
        }
        let mut replica_ids = self.wal.list_groups();
        replica_ids.retain(|&replica_id| self.is_replica_intact(replica_id));
        self.is_sealed.store(true, Ordering::SeqCst);
        self.file.lock().shutdown_mark = Some(ShutdownMark {
            process_id: self.process_id,
            final_sequence: self.wal.get_durable_sequence(),
            dead_node_id,
            intact_replica_ids: replica_ids.into_iter().collect(),
        });
        let _permit = self.save_permit.acquire().await;
        let file = self.file.lock().clone();
        save_file(runtime, &file).await;
    }

    pub fn is_replica_intact(&self, replica_id: ReplicaId) -> bool {
        self.options.assumes_current_disk
            || (self.boot_record.as_ref())
                .is_some_and(|record| record.is_replica_intact(replica_id))
    }
}
