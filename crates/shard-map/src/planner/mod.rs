//! Decisions that depend on the map and on observed liveness, disk usage and memory. Their results are
//! commands; the planner itself keeps no state.

mod balance;
mod capacity;
mod collections;
mod counted_nodes;
mod forecast;
mod members;
mod racks;
mod replica_health;
mod scheduler;
mod transfers;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use liveshard_model::{GlobalShardId, MapVersion, NodeId, ReplicaCondition, TransferId};

pub use self::{capacity::NodeMemory, forecast::Forecast};
use crate::{Command, NodeState, Shard, ShardMap};

#[derive(Clone, Copy, Debug)]
pub struct ControllerPolicy {
    /// How long a node stays unreachable before its replicas and its metadata vote are replaced.
    pub rebuild_delay: Duration,
    /// The limit on running transfers to one node, and separately on those from one node.
    pub max_transfers_per_node: usize,
}

impl Default for ControllerPolicy {
    fn default() -> Self {
        Self {
            rebuild_delay: Duration::from_secs(60),
            max_transfers_per_node: 4,
        }
    }
}

/// What the planning node knows beyond the map.
#[derive(Clone, Debug, Default)]
pub struct Observations {
    /// Members that are absent here are reachable.
    pub unreachable_durations: BTreeMap<NodeId, Duration>,
    /// A node that is absent here has not reported, and is assumed to have space.
    pub free_byte_counts: BTreeMap<NodeId, u64>,
    pub shard_byte_counts: BTreeMap<GlobalShardId, u64>,
    /// A node that is absent here is assumed to have memory. Empty below cluster version 5.
    pub node_memories: BTreeMap<NodeId, NodeMemory>,
    /// The memory that a node reserves before it copies each shard.
    pub shard_memory_bytes: BTreeMap<GlobalShardId, u64>,
    /// The replicas that each node has reported. A node that is absent here was not asked, and its
    /// replicas are assumed to be healthy. One that did not answer has an empty entry.
    pub replica_conditions: BTreeMap<NodeId, BTreeMap<GlobalShardId, ReplicaCondition>>,
    /// The nodes that answer heartbeats, but whose report timed out, as on a saturated network.
    pub timed_out_node_ids: BTreeSet<NodeId>,
    /// The nodes whose heartbeats take several times as long as those of the median node.
    pub slow_node_ids: BTreeSet<NodeId>,
    /// The running copies that have taken several times as long as earlier ones of their size.
    pub overdue_transfer_ids: BTreeSet<TransferId>,
    /// The shards and target nodes that are in retry backoff, with their consecutive failures.
    pub backoff_failure_counts: BTreeMap<(GlobalShardId, NodeId), u32>,
    /// The same for the shards and target nodes whose backoff has expired.
    pub expired_failure_counts: BTreeMap<(GlobalShardId, NodeId), u32>,
    /// The running transfers whose shards have been unavailable for longer than a failover takes.
    pub blocked_transfer_ids: BTreeSet<TransferId>,
    /// The replicas, by shard and node, that have applied entries at less than half of the commit
    /// rate for several rebuild delays.
    pub slow_replicas: BTreeSet<(GlobalShardId, NodeId)>,
    /// A map version that each node has stored durably. A node that is absent here is assumed to have
    /// the current one.
    pub map_versions: BTreeMap<NodeId, MapVersion>,
    /// The node whose removal waits until it no longer counts toward the node majority.
    pub uncounted_node_id: Option<NodeId>,
    /// The time since a node last joined, or since the controller started if that is shorter.
    pub time_since_last_join: Duration,
}

#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub map: &'a ShardMap,
    pub observations: &'a Observations,
    pub policy: ControllerPolicy,
}

impl Planner<'_> {
    /// Returns the controller's next commands. They are valid in any order, and planning again
    /// after they are applied repeats none of them.
    pub fn plan_commands(&self) -> Vec<Command> {
        let mut commands = Vec::from_iter(self.plan_voter_change());
        commands.extend(self.plan_counted_nodes());
        commands.extend(self.plan_aborts());
        commands.extend(self.plan_blocked_transfers());
        commands.extend(scheduler::plan_starts(*self));
        if commands.is_empty() {
            commands.extend(self.plan_fill());
        }
        commands
    }

    pub fn is_reachable(&self, node_id: NodeId) -> bool {
        self.get_downtime(node_id).is_none()
    }

    fn is_slow(&self, node_id: NodeId) -> bool {
        self.observations.slow_node_ids.contains(&node_id)
    }

    fn is_in_maintenance(&self, node_id: NodeId) -> bool {
        (self.map.nodes.get(&node_id)).is_some_and(|node| node.max_maintenance_downtime.is_some())
    }

    /// A removed node never returns, so its downtime is unlimited.
    fn get_downtime(&self, node_id: NodeId) -> Option<Duration> {
        if !self.map.nodes.contains_key(&node_id) {
            return Some(Duration::MAX);
        }
        self.observations
            .unreachable_durations
            .get(&node_id)
            .copied()
    }

    fn is_unreachable_for(&self, node_id: NodeId, duration: Duration) -> bool {
        self.get_downtime(node_id) >= Some(duration)
    }

    /// Whether the node's replicas must be rebuilt.
    fn requires_rebuild(&self, node_id: NodeId) -> bool {
        self.find_remaining_rebuild_delay(node_id) == Some(Duration::ZERO)
    }

    /// Returns the time until `requires_rebuild` holds, or `None` for a reachable node that stays.
    pub fn find_remaining_rebuild_delay(&self, node_id: NodeId) -> Option<Duration> {
        if self.has_state(node_id, NodeState::Leaving) {
            return Some(Duration::ZERO);
        }
        let max_downtime =
            (self.map.nodes.get(&node_id)).and_then(|node| node.max_maintenance_downtime);
        let delay = (self.policy.rebuild_delay).max(max_downtime.unwrap_or_default());
        Some(delay.saturating_sub(self.get_downtime(node_id)?))
    }

    /// Whether the rebuild of `shard` must copy a replica.
    fn requires_replacement(&self, shard: &Shard) -> bool {
        shard.replicas.len() <= self.get_expected_replica_count(shard)
            && (shard.replicas.iter()).any(|replica| self.requires_rebuild(replica.node_id))
    }

    fn get_expected_replica_count(&self, shard: &Shard) -> usize {
        let config = &self.map.collections[&shard.key.collection_id].config;
        shard
            .replica_count_override
            .unwrap_or(config.replication_factor) as usize
    }

    /// Whether no transfer and no metadata vote may wait for the node any longer.
    fn is_lost(&self, node_id: NodeId) -> bool {
        self.is_unreachable_for(node_id, self.policy.rebuild_delay)
            || self.has_state(node_id, NodeState::Leaving)
    }

    fn has_state(&self, node_id: NodeId, state: NodeState) -> bool {
        (self.map.nodes.get(&node_id)).is_some_and(|node| node.state == state)
    }

    fn has_live_majority(&self, node_ids: &[NodeId]) -> bool {
        has_majority(node_ids, |node_id| self.is_reachable(node_id))
    }
}

fn has_majority(node_ids: &[NodeId], is_included: impl Fn(NodeId) -> bool) -> bool {
    2 * node_ids.iter().filter(|&&id| is_included(id)).count() > node_ids.len()
}
