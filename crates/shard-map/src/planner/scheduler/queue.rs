//! Starts or aborts the requests of `ShardMap::queued_transfers`.

use std::cmp::Reverse;

use itertools::Itertools;
use liveshard_model::TransferId;

use super::{Scheduler, find_node};
use crate::{Command, Shard, TransferCause, TransferRequest};

type QueuedMove = (TransferId, TransferRequest);

impl Scheduler<'_> {
    pub(super) fn schedule_operator_request(
        &mut self,
        transfer_id: TransferId,
        request: TransferRequest,
    ) {
        let map = self.planner.map;
        let shard = map
            .get_shard(request.global_shard_id)
            .expect("a queued shard exists");
        if self.busy_shards.contains(&shard.key) {
            return;
        }
        if let Err(reason) = self.start_queued_request(shard, transfer_id, request) {
            self.commands
                .push(Command::abort_transfer(shard.key, transfer_id, reason));
        } else {
            // Even if this request has to wait, the later ones for its shard stay behind it.
            self.busy_shards.insert(shard.key);
        }
    }

    /// A move waits while a replica of its shard is unreachable. It may pass the earlier moves of its
    /// shard, because a plan lists the same targets in the same order for many shards.
    pub(super) fn schedule_balancing_moves(&mut self, moves: Vec<QueuedMove>) {
        let planner = self.planner;
        let get_shard = |moves: &[QueuedMove]| {
            (planner.map.get_shard(moves[0].1.global_shard_id)).expect("a queued shard exists")
        };
        let mut groups = self.group_by_shard(moves);
        groups.retain(|moves| {
            let shard = get_shard(moves);
            !self.busy_shards.contains(&shard.key)
                && find_node(shard, |id| !planner.is_reachable(id)).is_none()
        });
        let mut candidate_counts = groups
            .iter()
            .flatten()
            .counts_by(|(_, request)| request.added_node_id);
        for mut moves in groups {
            let (shard, first_id) = (get_shard(&moves), moves[0].0);
            // The shard goes to the target that can fill the fewest of its slots.
            moves.sort_by_key(|(_, request)| {
                let load = request.added_node_id.map(|id| self.get_load(id));
                candidate_counts[&request.added_node_id]
                    + load.unwrap_or_default().incoming.other_count
            });
            for (transfer_id, request) in moves {
                *candidate_counts.entry(request.added_node_id).or_default() -= 1;
                if !self.busy_shards.contains(&shard.key)
                    && let Err(reason) = self.start_queued_request(shard, transfer_id, request)
                    // An earlier move can make a later one valid.
                    && transfer_id == first_id
                {
                    self.commands
                        .push(Command::abort_transfer(shard.key, transfer_id, reason));
                }
            }
        }
    }

    /// The moves of a shard are sequential, so a shard comes first once they would outlast those of
    /// the busiest target. Until then, the order of the plan keeps most replica sets aligned.
    fn group_by_shard(&self, moves: Vec<QueuedMove>) -> Vec<Vec<QueuedMove>> {
        let target_counts = moves.iter().counts_by(|(_, request)| request.added_node_id);
        let max_target_count = target_counts.into_values().max().unwrap_or(0);
        let round_count = max_target_count.div_ceil(self.planner.policy.max_transfers_per_node);
        let groups = moves
            .into_iter()
            .into_group_map_by(|(_, request)| request.global_shard_id);
        (groups.into_values())
            .sorted_by_key(|moves| (Reverse(moves.len().checked_sub(round_count)), moves[0].0))
            .collect()
    }

    /// Does nothing if the request has to wait. An error is the reason for aborting it.
    fn start_queued_request(
        &mut self,
        shard: &Shard,
        transfer_id: TransferId,
        mut request: TransferRequest,
    ) -> Result<(), String> {
        let (planner, is_balancing) = (self.planner, request.cause == TransferCause::Rebalance);
        if is_balancing && planner.is_move_obsolete(&request) {
            return Err("The shard has changed since the move was planned".into());
        }
        if let Some(source_id) = request.source_node_id
            && (!planner.is_reachable(source_id)
                || shard.find_replica(source_id).is_none()
                || is_balancing && !self.can_send(source_id, request.cause))
        {
            request.source_node_id = self.select_source(shard);
        }
        planner
            .check_feasibility(&request)
            .map_err(|error| error.to_string())?;
        let awaits_rebuild = planner.map.find_requeued_transfer(shard.key).is_some()
            && planner.requires_replacement(shard);
        if !awaits_rebuild {
            self.start_transfer(shard, request, Some(transfer_id));
        }
        Ok(())
    }
}
