//! The conditions of replicas, and what follows from them for their shard.

use itertools::Itertools;
use liveshard_model::{Error, GlobalShardId, NodeId, ReplicaCondition, Result, ShardHealth};

use super::{has_majority, transfers::list_new_node_ids};
use crate::{Observations, Planner, Shard, ShardMap, TransferRequest};

impl Observations {
    /// Returns `None` for a node that was not asked.
    pub fn find_condition(
        &self,
        node_id: NodeId,
        global_shard_id: GlobalShardId,
    ) -> Option<ReplicaCondition> {
        let condition = self.replica_conditions.get(&node_id)?.get(&global_shard_id);
        Some(condition.copied().unwrap_or(ReplicaCondition::Unreported))
    }

    /// False for a node that has not reported.
    pub fn is_reported_operational(&self, node_id: NodeId, global_shard_id: GlobalShardId) -> bool {
        (self.find_condition(node_id, global_shard_id))
            .is_some_and(ReplicaCondition::is_operational)
    }

    /// Whether the replica is reported as operational and has no known corrupt file.
    pub fn is_reported_intact(&self, node_id: NodeId, global_shard_id: GlobalShardId) -> bool {
        self.is_reported_operational(node_id, global_shard_id)
            && self.find_condition(node_id, global_shard_id) != Some(ReplicaCondition::Corrupt)
    }

    /// Whether the node has an authoritative replica that it has not reported.
    pub fn is_node_loading(&self, map: &ShardMap, node_id: NodeId) -> bool {
        map.iter_shards().any(|shard| {
            shard.find_replica(node_id).is_some()
                && self.find_condition(node_id, shard.key) == Some(ReplicaCondition::Unreported)
        })
    }

    /// The nodes on which an authoritative replica is unreported or catching up.
    pub fn list_starting_nodes(&self, map: &ShardMap) -> Vec<NodeId> {
        let node_ids = map.iter_shards().flat_map(|shard| {
            (shard.replicas.iter().map(|replica| replica.node_id)).filter(|&node_id| {
                (self.find_condition(node_id, shard.key)).is_some_and(ReplicaCondition::is_starting)
            })
        });
        node_ids.unique().collect()
    }
}

impl Planner<'_> {
    pub fn get_replica_condition(
        &self,
        node_id: NodeId,
        global_shard_id: GlobalShardId,
    ) -> ReplicaCondition {
        if !self.is_reachable(node_id) {
            return ReplicaCondition::Unreachable;
        }
        (self.observations.find_condition(node_id, global_shard_id))
            .unwrap_or(ReplicaCondition::Healthy)
    }

    pub fn get_shard_health(&self, shard: &Shard) -> ShardHealth {
        let node_ids = shard.list_node_ids();
        let get_condition = |node_id| self.get_replica_condition(node_id, shard.key);
        let healthy_count = (node_ids.iter())
            .filter(|&&id| get_condition(id) == ReplicaCondition::Healthy)
            .count();
        let can_vote = |node_id| match get_condition(node_id) {
            // Reports share a connection with log entries, so a timeout is no evidence of an outage.
            ReplicaCondition::Unreported => self.observations.timed_out_node_ids.contains(&node_id),
            condition => condition.is_operational(),
        };
        if !has_majority(&node_ids, can_vote) {
            ShardHealth::Unavailable
        } else if healthy_count < self.get_expected_replica_count(shard)
            || shard.pinned_node_ids.is_empty()
                && self.find_avoidable_critical_rack(shard).is_some()
        {
            ShardHealth::Degraded
        } else {
            ShardHealth::Healthy
        }
    }

    /// Fails if `request` drops a replica, and no majority of the remaining ones is working.
    pub fn check_working_majority(&self, shard: &Shard, request: &TransferRequest) -> Result<()> {
        self.check_remaining_majority(shard, request, ReplicaCondition::is_working)
    }

    /// A move replaces a replica with a verified copy that has caught up, and the replica of a removed
    /// node has no files to lose. Neither can fail this check.
    pub(super) fn check_remaining_majority(
        &self,
        shard: &Shard,
        request: &TransferRequest,
        is_accepted: fn(ReplicaCondition) -> bool,
    ) -> Result<()> {
        let (None, Some(removed_id)) = (request.added_node_id, request.removed_node_id) else {
            return Ok(());
        };
        let node_ids = list_new_node_ids(shard, request);
        let get_condition = |node_id| self.get_replica_condition(node_id, shard.key);
        // A drop frees space. It replaces no better replica with a full one, and the shard enters
        // the joint configuration only after a majority of the remaining replicas has caught up.
        let accepts_full_disk = matches!(
            get_condition(removed_id),
            ReplicaCondition::DiskFull
                | ReplicaCondition::Corrupt
                | ReplicaCondition::Recovering
                | ReplicaCondition::RecoveringCorrupt
        );
        let is_accepted = |condition| {
            is_accepted(condition) || accepts_full_disk && condition == ReplicaCondition::DiskFull
        };
        if self.map.is_node_removed(removed_id)
            || has_majority(&node_ids, |id| is_accepted(get_condition(id)))
        {
            return Ok(());
        }
        Err(Error::InvalidInput(format!(
            "Shard {} has no majority of working replicas without peer {removed_id} ({}). Drop an \
             impaired replica instead, or wait for its repair",
            shard.key.shard_id,
            (node_ids.iter())
                .map(|&id| format!("peer {id}: {}", get_condition(id).get_name()))
                .join(", ")
        )))
    }
}
