//! The conditions under which a transfer may start and must be aborted.

use std::time::Duration;

use itertools::Itertools;
use liveshard_model::{
    ClusterVersion, Error, GlobalShardId, NodeId, ReplicaCondition, Result, ShardOperation,
};

use super::{capacity::Reservation, has_majority};
use crate::{
    Command, OperationCommand, Planner, Shard, Transfer, TransferCause, TransferRequest,
    apply::check_request, transfer::replace_replica,
};

/// How long the new replica set of a transfer may lack a live majority. In the joint
/// configuration that blocks the shard, so the transfer cannot wait for the rebuild delay.
const JOINT_QUORUM_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn list_new_node_ids(shard: &Shard, request: &TransferRequest) -> Vec<NodeId> {
    replace_replica(
        &shard.list_node_ids(),
        request.removed_node_id,
        request.added_node_id,
    )
}

impl Planner<'_> {
    /// Validates an operator's request and returns its command.
    pub fn plan_operation(
        &self,
        global_shard_id: GlobalShardId,
        operation: ShardOperation,
    ) -> Result<Command> {
        let shard = self.map.require_shard(global_shard_id)?;
        let (source_node_id, added_node_id, removed_node_id) = match operation {
            ShardOperation::Move {
                from_node_id,
                to_node_id,
            } => (Some(from_node_id), Some(to_node_id), Some(from_node_id)),
            ShardOperation::Replicate {
                from_node_id,
                to_node_id,
            } => (Some(from_node_id), Some(to_node_id), None),
            ShardOperation::DropReplica { node_id }
            | ShardOperation::DropSurplusReplica { node_id, .. } => (None, None, Some(node_id)),
            ShardOperation::AbortTransfer {
                from_node_id,
                to_node_id,
            } => {
                return self.plan_operator_abort(global_shard_id, from_node_id, to_node_id);
            }
        };
        let request = TransferRequest {
            global_shard_id,
            added_node_id,
            removed_node_id,
            source_node_id,
            cause: TransferCause::Operator,
        };
        let command = self.plan_queued_request(shard, request)?;
        if let ShardOperation::DropSurplusReplica {
            min_active_count, ..
        } = operation
        {
            self.check_active_count(shard, &request, min_active_count as usize)?;
            if self.map.cluster_version >= ClusterVersion::V4 {
                return Ok(Command::Operation(
                    OperationCommand::QueueExclusiveTransfer {
                        request,
                        expected_replicas: shard.replicas.clone(),
                    },
                ));
            }
            // Concurrent drops would count the same replicas. No drop takes the last one.
            if min_active_count > 1 {
                return Err(Error::InvalidInput(format!(
                    "A `min_active` of {min_active_count} needs cluster version 4, got {}. Finish \
                     the upgrade, or omit `min_active`",
                    self.map.cluster_version.0
                )));
            }
        }
        Ok(command)
    }

    /// Fails unless `request` leaves `min_active_count` working replicas. The error is `Unavailable`
    /// if the replicas that are starting would suffice.
    fn check_active_count(
        &self,
        shard: &Shard,
        request: &TransferRequest,
        min_active_count: usize,
    ) -> Result<()> {
        let (mut active_count, mut starting_count) = (0, 0);
        for node_id in list_new_node_ids(shard, request) {
            match self.get_replica_condition(node_id, shard.key) {
                condition if condition.is_starting() => starting_count += 1,
                condition => active_count += usize::from(condition.is_working()),
            }
        }
        if active_count >= min_active_count {
            return Ok(());
        }
        let message = format!(
            "`min_active` is {min_active_count}, but shard {} has {active_count} other active replicas",
            shard.key.shard_id
        );
        Err(match active_count + starting_count >= min_active_count {
            true => Error::Unavailable(message),
            false => Error::InvalidInput(message),
        })
    }

    /// Plans a replica on `node_id`, for the restore of a snapshot into its live shard. It replaces
    /// another replica if the shard would otherwise begin to depend on one rack, or if one is unreachable.
    /// The request is queued, so it is planned for the replica set after the undecided transfers.
    pub fn plan_seeded_replica(
        &self,
        global_shard_id: GlobalShardId,
        node_id: NodeId,
    ) -> Result<Command> {
        let shard = self.map.require_shard(global_shard_id)?;
        let mut node_ids = (self.map.iter_undecided_transfers(global_shard_id)).fold(
            shard.list_node_ids(),
            |node_ids, (_, request)| {
                replace_replica(&node_ids, request.removed_node_id, request.added_node_id)
            },
        );
        node_ids.sort_by_key(|&id| {
            (
                self.get_replica_condition(id, global_shard_id),
                self.get_downtime(id),
            )
        });
        let is_complete = node_ids.len() >= self.get_expected_replica_count(shard);
        let critical_rack = (self.find_critical_rack(&[&node_ids[..], &[node_id]].concat()))
            .filter(|_| self.find_critical_rack(&node_ids).is_none());
        let is_replaceable = |&id: &NodeId| match critical_rack {
            Some(_) => self.find_rack(id) == critical_rack,
            None => !self.is_reachable(id),
        };
        let (retained_ids, target_ids): (Vec<_>, Vec<_>) =
            (node_ids.into_iter()).partition(|&id| shard.find_replica(id).is_some());
        let removed_node_id =
            (retained_ids.iter().copied().rfind(is_replaceable)).filter(|_| is_complete);
        if is_complete
            && removed_node_id.is_none()
            && let Some(rack) = critical_rack
            && let Some(target_id) = target_ids.into_iter().find(is_replaceable)
        {
            return Err(Error::InvalidInput(format!(
                "Shard {} is being transferred to peer {target_id}, and would depend on rack \
                 `{rack}` with another replica on peer {node_id}. Send the request to peer \
                 {target_id}, or repeat it after that transfer",
                global_shard_id.shard_id
            )));
        }
        let request = TransferRequest {
            global_shard_id,
            added_node_id: Some(node_id),
            removed_node_id,
            // The scheduler replaces a source that has lost its replica.
            source_node_id: Some(*retained_ids.first().unwrap_or(&shard.replicas[0].node_id)),
            // Only an operator's transfer raises the replica count, and pins the shard.
            cause: match removed_node_id {
                Some(_) => TransferCause::ReplicationFactor,
                None => TransferCause::Operator,
            },
        };
        self.check_racks_after_aborts(shard, &request)?;
        self.plan_queued_request(shard, request)
    }

    /// Fails if `request` would make `shard` depend on a rack after the abort of undecided transfers.
    /// The controller repeats an aborted rebuild, so those count as successful.
    fn check_racks_after_aborts(&self, shard: &Shard, request: &TransferRequest) -> Result<()> {
        const MAX_SUBSET_COUNT: usize = 256;
        let apply_request = |node_ids: &[NodeId], request: &TransferRequest| {
            replace_replica(node_ids, request.removed_node_id, request.added_node_id)
        };
        let abortable_ids = (self.map.iter_undecided_transfers(shard.key))
            .filter(|(_, other)| other.removed_node_id.is_none_or(|id| self.is_reachable(id)))
            .map(|(id, _)| id);
        for aborted_ids in abortable_ids.powerset().skip(1).take(MAX_SUBSET_COUNT) {
            let node_ids = (self.map.iter_undecided_transfers(shard.key))
                .filter(|(id, _)| !aborted_ids.contains(id))
                .fold(shard.list_node_ids(), |node_ids, (_, other)| {
                    apply_request(&node_ids, &other)
                });
            if node_ids.len() >= self.get_expected_replica_count(shard)
                && self.find_critical_rack(&node_ids).is_none()
                && let Some(rack) = self.find_critical_rack(&apply_request(&node_ids, request))
            {
                return Err(Error::InvalidInput(format!(
                    "With this replica, shard {} would depend on rack `{rack}` if transfer {} were \
                     aborted. Repeat the request after that transfer",
                    shard.key.shard_id, aborted_ids[0]
                )));
            }
        }
        Ok(())
    }

    fn plan_queued_request(&self, shard: &Shard, request: TransferRequest) -> Result<Command> {
        self.check_feasibility(&request)?;
        self.check_liveness(shard, &request)?;
        Ok(Command::QueueTransfer(request))
    }

    fn plan_operator_abort(
        &self,
        global_shard_id: GlobalShardId,
        from_node_id: NodeId,
        to_node_id: NodeId,
    ) -> Result<Command> {
        let (transfer_id, _) = (self.map.iter_undecided_transfers(global_shard_id))
            .find(|(_, request)| request.get_endpoints() == Some((from_node_id, to_node_id)))
            .ok_or_else(|| {
                Error::NotFound(format!(
                    "Shard {} has no transfer from peer {from_node_id} to peer {to_node_id} that \
                     can be aborted",
                    global_shard_id.shard_id
                ))
            })?;
        Ok(Command::Operation(
            OperationCommand::CancelUndecidedTransfers([transfer_id].into()),
        ))
    }

    /// Checks the conditions that a queued request does not wait for.
    pub(super) fn check_feasibility(&self, request: &TransferRequest) -> Result<()> {
        check_request(self.map, request)?;
        match request.added_node_id {
            Some(node_id) if self.is_lost(node_id) => Err(create_unreachable_error(node_id)),
            Some(node_id) => {
                self.check_capacity(request.global_shard_id, node_id, Reservation::default())
            }
            // The other conditions also occur briefly, in a report that precedes a replica's start.
            None => {
                let shard = self.map.require_shard(request.global_shard_id)?;
                self.check_remaining_majority(shard, request, |condition| {
                    !matches!(
                        condition,
                        ReplicaCondition::DiskFull | ReplicaCondition::Corrupt
                    )
                })
            }
        }
    }

    /// Requires a reachable target, and a live majority before and after the change (F20).
    pub(super) fn check_liveness(&self, shard: &Shard, request: &TransferRequest) -> Result<()> {
        if let Some(node_id) = request.added_node_id.filter(|&id| !self.is_reachable(id)) {
            return Err(create_unreachable_error(node_id));
        }
        for node_ids in [shard.list_node_ids(), list_new_node_ids(shard, request)] {
            if !self.has_live_majority(&node_ids) {
                return Err(Error::InvalidInput(format!(
                    "The change needs a live majority of shard {} on peers [{}], but peers [{}] \
                     are unreachable",
                    shard.key.shard_id,
                    node_ids.iter().join(", "),
                    node_ids
                        .iter()
                        .filter(|&&id| !self.is_reachable(id))
                        .join(", "),
                )));
            }
        }
        Ok(())
    }

    pub(super) fn plan_aborts(&self) -> impl Iterator<Item = Command> {
        self.map.iter_shards().filter_map(|shard| {
            let transfer = (shard.transfer.as_ref()).filter(|transfer| transfer.is_running())?;
            let (global_shard_id, transfer_id) = (shard.key, transfer.id);
            match self.find_abort_reason(shard, &transfer.to_request()) {
                Some(reason) => Some(Command::abort_transfer(
                    global_shard_id,
                    transfer_id,
                    reason,
                )),
                None => self
                    .blocks_rebuild(shard, transfer)
                    .then_some(Command::Operation(OperationCommand::RequeueTransfer {
                        global_shard_id,
                        transfer_id,
                    })),
            }
        })
    }

    pub(super) fn plan_blocked_transfers(&self) -> Option<Command> {
        let transfer_ids = &self.observations.blocked_transfer_ids;
        (*transfer_ids != self.map.blocked_transfer_ids).then(|| {
            Command::Operation(OperationCommand::SetBlockedTransfers(transfer_ids.clone()))
        })
    }

    /// Whether the shard's rebuild would have to wait for the copy of `transfer`. A target that
    /// already accepts entries is about to finish.
    fn blocks_rebuild(&self, shard: &Shard, transfer: &Transfer) -> bool {
        transfer.cause != TransferCause::Rebuild
            && self.requires_replacement(shard)
            && self.has_live_majority(&shard.list_node_ids())
            && transfer.added.is_some_and(|added| {
                !(self.observations).is_reported_operational(added.node_id, shard.key)
            })
    }

    pub(super) fn find_abort_reason(
        &self,
        shard: &Shard,
        request: &TransferRequest,
    ) -> Option<String> {
        if let Some(node_id) = request.added_node_id.filter(|&id| self.is_lost(id)) {
            return Some(create_unreachable_error(node_id).to_string());
        }
        let node_ids = list_new_node_ids(shard, request);
        let is_live = |node_id| !self.is_unreachable_for(node_id, JOINT_QUORUM_TIMEOUT);
        if !has_majority(&node_ids, is_live) {
            return Some(format!(
                "The new replica set on peers [{}] has no live majority",
                node_ids.iter().join(", ")
            ));
        }
        let error = self.check_working_majority(shard, request).err()?;
        self.has_live_majority(&node_ids).then(|| error.to_string())
    }
}

fn create_unreachable_error(node_id: NodeId) -> Error {
    Error::InvalidInput(format!("The target peer {node_id} is unreachable"))
}
