//! Replaces the replicas that stay slow. See `journal/decisions/replica-lag.md`.

use liveshard_model::{NodeId, ReplicaCondition};

use super::Scheduler;
use crate::{
    NodeState, Shard, TransferCause, TransferRequest, planner::transfers::list_new_node_ids,
};

impl Scheduler<'_> {
    /// Starts one replacement, and none while the cluster has another rebuild.
    pub(super) fn schedule_slow_replica_replacement(&mut self) {
        let (planner, is_rebuild) = (self.planner, |cause| cause == TransferCause::Rebuild);
        if planner.observations.slow_replicas.is_empty()
            || (planner.map.iter_transfers()).any(|transfer| is_rebuild(transfer.cause))
            || (self.running_requests.values()).any(|request| is_rebuild(request.cause))
        {
            return;
        }
        for &(global_shard_id, node_id) in &planner.observations.slow_replicas {
            if let Some(shard) = planner.map.get_shard(global_shard_id)
                && let Some(request) = self.plan_slow_replica_replacement(shard, node_id)
            {
                return self.start_transfer(shard, request, None);
            }
        }
    }

    fn plan_slow_replica_replacement(
        &mut self,
        shard: &Shard,
        slow_id: NodeId,
    ) -> Option<TransferRequest> {
        let (planner, node_ids) = (self.planner, shard.list_node_ids());
        let has_expected_condition = |&node_id: &NodeId| {
            match planner.get_replica_condition(node_id, shard.key) {
                condition if node_id != slow_id => condition == ReplicaCondition::Healthy,
                // A slow link also delays the reports.
                ReplicaCondition::Unreported => {
                    planner.observations.timed_out_node_ids.contains(&node_id)
                }
                condition => condition == ReplicaCondition::Lagging,
            }
        };
        let slow_node = planner.map.nodes.get(&slow_id)?;
        if self.busy_shards.contains(&shard.key)
            || node_ids.len() < 2
            || !node_ids.contains(&slow_id)
            || !node_ids.iter().all(has_expected_condition)
            || slow_node.state != NodeState::Active
            || slow_node.max_maintenance_downtime.is_some()
        {
            return None;
        }
        let request = self.plan_addition(shard, Some(slow_id), TransferCause::Rebuild)?;
        let target_conditions =
            (planner.observations.replica_conditions).get(&request.added_node_id?);
        let is_target_lagging = (target_conditions.into_iter().flatten())
            .any(|(_, &condition)| condition == ReplicaCondition::Lagging);
        let adds_critical_rack = planner.find_critical_rack(&node_ids).is_none()
            && (planner.find_critical_rack(&list_new_node_ids(shard, &request))).is_some();
        (!is_target_lagging && !adds_critical_rack && self.can_start(shard, &request))
            .then_some(request)
    }
}
