//! How other transfers yield to rebuilds. See `journal/decisions/transfer-priority.md`.

use liveshard_model::{GlobalShardId, TransferId};
use serde::{Deserialize, Serialize};

use crate::{Replica, ShardMap, Transfer, TransferCause, TransferRequest};

/// A transfer that was aborted and queued again, because its shard needs a rebuild.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequeuedTransfer {
    /// The new id of the transfer.
    pub id: TransferId,
    pub request: TransferRequest,
    /// The former target. Its node keeps its staged files for the next transfer of the shard to it.
    pub staged_replica: Replica,
}

impl ShardMap {
    /// Returns `None` once the transfer has been completed or aborted under its new id.
    pub fn find_requeued_transfer(
        &self,
        global_shard_id: GlobalShardId,
    ) -> Option<RequeuedTransfer> {
        let requeued = *self.requeued_transfers.get(&global_shard_id)?;
        let started = self.get_shard(global_shard_id)?.transfer.as_ref();
        (self.queued_transfers.contains_key(&requeued.id)
            || started.is_some_and(|transfer| transfer.id == requeued.id && transfer.is_running()))
        .then_some(requeued)
    }

    pub fn iter_requeued_transfers(&self) -> impl Iterator<Item = RequeuedTransfer> {
        (self.requeued_transfers.keys()).filter_map(|&key| self.find_requeued_transfer(key))
    }

    /// Whether `transfer` cannot finish, because its shard is unavailable. It keeps its files, but
    /// occupies no transfer slot and suspends no other transfer.
    pub fn is_transfer_blocked(&self, transfer: &Transfer) -> bool {
        transfer.is_running() && self.blocked_transfer_ids.contains(&transfer.id)
    }

    /// Whether `transfer` must copy no files, because a rebuild has the same target or source.
    pub fn is_transfer_suspended(&self, transfer: &Transfer) -> bool {
        let get_endpoints = |transfer: &Transfer| {
            let target_id = transfer.added.filter(|_| transfer.is_running())?.node_id;
            Some((transfer.source_node_id, target_id))
        };
        transfer.cause != TransferCause::Rebuild
            && get_endpoints(transfer).is_some_and(|(source_id, target_id)| {
                (self.iter_transfers())
                    .filter(|other| other.cause == TransferCause::Rebuild)
                    .filter(|other| !self.is_transfer_blocked(other))
                    .filter_map(get_endpoints)
                    .any(|other_ids| other_ids.0 == source_id || other_ids.1 == target_id)
            })
    }

    /// The stage of `transfer` that operators see.
    pub fn get_stage_name(&self, transfer: &Transfer) -> &'static str {
        if self.is_transfer_blocked(transfer) {
            "blocked"
        } else if self.is_transfer_suspended(transfer) {
            "suspended"
        } else {
            transfer.stage.get_name()
        }
    }
}
