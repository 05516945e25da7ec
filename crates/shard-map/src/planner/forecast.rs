//! What the controller will do, and why it cannot place a replica. Operators read these results;
//! the controller does not.

use itertools::Itertools;
use liveshard_model::{ReplicaCondition, Result};

use super::{capacity::Reservation, scheduler::plan_starts};
use crate::{
    Command, ControllerPolicy, Node, NodeState, Observations, Planner, Shard, ShardMap,
    TransferEvent, TransferRequest, apply_command,
};

/// The most peer ids that a placement problem lists per reason.
const MAX_LISTED_NODE_COUNT: usize = 8;

/// The state after all pending transfers have succeeded.
pub struct Forecast {
    pub requests: Vec<TransferRequest>,
    pub map: ShardMap,
    pub observations: Observations,
}

impl Planner<'_> {
    /// Runs the scheduler on a copy of the map until it is idle. The real targets may differ,
    /// because they depend on the order in which transfers end.
    pub fn forecast_transfers(&self) -> Result<Forecast> {
        let (mut map, mut observations) = (self.map.clone(), self.observations.clone());
        let mut requests = Vec::new();
        // Each scheduler pass visits all shards, so the limit would multiply the cost.
        let policy = ControllerPolicy {
            max_transfers_per_node: usize::MAX,
            ..self.policy
        };
        loop {
            let mut commands = Vec::new();
            for transfer in map.iter_transfers() {
                commands.push(Command::AdvanceTransfer {
                    global_shard_id: transfer.global_shard_id,
                    transfer_id: transfer.id,
                    event: if transfer.is_running() {
                        TransferEvent::Complete
                    } else {
                        TransferEvent::Retire
                    },
                });
                if transfer.is_running() {
                    requests.push(transfer.to_request());
                    if let Some(added) = transfer.added
                        && let Some(conditions) =
                            observations.replica_conditions.get_mut(&added.node_id)
                    {
                        conditions.insert(transfer.global_shard_id, ReplicaCondition::Healthy);
                    }
                    if let Some(added) = transfer.added
                        && let Some(free) = observations.free_byte_counts.get_mut(&added.node_id)
                    {
                        *free = free
                            .saturating_sub(self.estimate_required_bytes(transfer.global_shard_id));
                    }
                    if let Some(added) = transfer.added
                        && let Some(memory) = observations.node_memories.get_mut(&added.node_id)
                        && memory.charged_shards.insert(transfer.global_shard_id)
                    {
                        memory.point_bytes +=
                            self.estimate_uncharged_memory(transfer.global_shard_id, added.node_id);
                    }
                }
            }
            if commands.is_empty() {
                commands = plan_starts(Planner {
                    map: &map,
                    observations: &observations,
                    policy,
                });
            }
            if commands.is_empty() {
                return Ok(Forecast {
                    requests,
                    map,
                    observations,
                });
            }
            for command in &commands {
                map = apply_command(&map, command)?;
            }
        }
    }

    /// Counts the copies that rebuilds, drains and the replication factor still require once the
    /// running transfer of `shard` completes.
    pub fn count_required_copies(&self, shard: &Shard) -> usize {
        let replicas = match &shard.transfer {
            Some(transfer) if transfer.is_running() => transfer.compute_new_replicas(),
            _ => shard.replicas.clone(),
        };
        let kept_count = (replicas.iter().map(|replica| replica.node_id))
            .filter(|&id| !self.requires_rebuild(id) && !self.has_state(id, NodeState::Draining))
            .count();
        self.get_expected_replica_count(shard)
            .saturating_sub(kept_count)
    }

    /// Returns the reason if `shard` requires a copy that cannot start.
    pub fn find_placement_problem(&self, shard: &Shard) -> Option<String> {
        if shard.transfer.is_some() || self.count_required_copies(shard) == 0 {
            return None;
        }
        let node_ids = shard.list_node_ids();
        if !self.has_live_majority(&node_ids) {
            return Some(format!(
                "its replicas on peers [{}] have no live majority; restart them, or see `liveshard recover`",
                node_ids.iter().join(", ")
            ));
        }
        let exclusions: Option<Vec<_>> = (self.map.nodes.values())
            .map(|node| Some((self.find_exclusion_reason(shard, node)?, node.id)))
            .collect();
        let groups = exclusions?
            .into_iter()
            .into_group_map()
            .into_iter()
            .sorted();
        let mut reasons = groups.map(|(reason, ids)| {
            let ellipsis = if ids.len() > MAX_LISTED_NODE_COUNT {
                ", ..."
            } else {
                ""
            };
            format!(
                "peers [{}{ellipsis}] {reason}",
                ids.iter().take(MAX_LISTED_NODE_COUNT).join(", ")
            )
        });
        Some(reasons.join("; "))
    }

    fn find_exclusion_reason(&self, shard: &Shard, node: &Node) -> Option<&'static str> {
        if shard.find_replica(node.id).is_some() {
            Some("already have a replica")
        } else if node.state != NodeState::Active {
            Some("are draining")
        } else if !self.is_reachable(node.id) {
            Some("are unreachable")
        } else if self.check_disk_space(shard.key, node.id, 0).is_err() {
            Some("have too little free disk space")
        } else if (self.check_capacity(shard.key, node.id, Reservation::default())).is_err() {
            Some("have too little free memory")
        } else {
            None
        }
    }
}
