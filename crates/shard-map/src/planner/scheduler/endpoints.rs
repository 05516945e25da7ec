//! Selects the source and the target node of a transfer.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
    time::Duration,
};

use itertools::Itertools;
use liveshard_model::{CollectionId, NodeId};

use super::Scheduler;
use crate::{
    NodeState, RequeuedTransfer, Shard, TransferCause, planner::transfers::list_new_node_ids,
};

/// A shard waits this long for its best target to become reachable, because a node that has just
/// joined is in the map before it accepts connections.
const TARGET_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// After this many consecutive failures on its best target, a shard accepts a worse one.
const MAX_TARGET_FAILURE_COUNT: u32 = 3;

/// Shards with equal keys have the same aligned target.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct AlignmentKey {
    collection_id: CollectionId,
    replica_node_ids: Vec<NodeId>,
    candidate_ids: Vec<NodeId>,
}

impl Scheduler<'_> {
    /// Prefers working replicas, nodes that are not slow, and the source of already staged files.
    /// Among equally loaded replicas, the preferred leader is the last choice.
    pub(super) fn select_source(&self, shard: &Shard) -> Option<NodeId> {
        let requeued = self.planner.map.find_requeued_transfer(shard.key);
        let staged_id = requeued.and_then(|requeued| requeued.request.source_node_id);
        (shard.replicas.iter().rev().map(|replica| replica.node_id))
            .filter(|&node_id| self.planner.is_reachable(node_id))
            .min_by_key(|&node_id| {
                let slots = self.get_load(node_id).outgoing;
                let condition = self.planner.get_replica_condition(node_id, shard.key);
                (
                    !condition.is_working(),
                    self.planner.is_slow(node_id),
                    slots.rebuild_count,
                    Some(node_id) != staged_id,
                    slots.other_count,
                )
            })
    }

    /// The best targets share a rack with the fewest replicas of the shard, then keep memory for new
    /// points, are not slow and not in maintenance, and then hold the fewest replicas. While they are
    /// all busy the shard waits, because its placement outlasts the delay.
    pub(super) fn select_target(
        &mut self,
        shard: &Shard,
        removed_node_id: Option<NodeId>,
    ) -> Option<NodeId> {
        let planner = self.planner;
        let get_failure_count = |node_id| {
            let failure_counts = &planner.observations.backoff_failure_counts;
            failure_counts
                .get(&(shard.key, node_id))
                .copied()
                .unwrap_or(0)
        };
        // A target that has exhausted its attempts waits until all others have exhausted theirs.
        let count_failed_rounds = |node_id| {
            let expired_counts = &planner.observations.expired_failure_counts;
            let expired_count = expired_counts.get(&(shard.key, node_id));
            expired_count.map_or(0, |count| count / MAX_TARGET_FAILURE_COUNT)
        };
        let mut best_rack_targets = (self.iter_candidates(shard))
            .filter(|&id| self.has_capacity(shard, id))
            .filter(|&id| get_failure_count(id) < MAX_TARGET_FAILURE_COUNT)
            .min_set_by_key(|&id| {
                let rack_replica_count = self.count_rack_replicas(shard, id, removed_node_id);
                (count_failed_rounds(id), rack_replica_count)
            });
        if let Some(RequeuedTransfer {
            request,
            staged_replica,
            ..
        }) = planner.map.find_requeued_transfer(shard.key)
            && let staged_id = staged_replica.node_id
            && planner.has_state(staged_id, NodeState::Active)
            && planner.is_reachable(staged_id)
            && shard.find_replica(staged_id).is_none()
            && self.has_capacity(shard, staged_id)
            && get_failure_count(staged_id) < MAX_TARGET_FAILURE_COUNT
            && count_failed_rounds(staged_id) == 0
        {
            // Reusing the staged files consumes the requeued transfer, so an operator's transfer
            // is reused only if it has the same effect.
            if request.removed_node_id == removed_node_id
                || request.cause != TransferCause::Operator
                    && best_rack_targets.contains(&staged_id)
            {
                return (get_failure_count(staged_id) == 0).then_some(staged_id);
            }
            if best_rack_targets.len() > 1 {
                best_rack_targets.retain(|&id| id != staged_id);
            }
        }
        if removed_node_id.is_some_and(|id| {
            planner.requires_rebuild(id)
                || planner.has_state(id, NodeState::Draining) && planner.is_reachable(id)
        }) && let Some(target_id) = self.select_aligned_target(shard, &best_rack_targets)
            && get_failure_count(target_id) == 0
            && !planner.exceeds_point_limit(shard.key, target_id, self.get_load(target_id).reserved)
        {
            return Some(target_id);
        }
        let best_targets = (best_rack_targets.into_iter())
            .filter(|&id| !planner.is_unreachable_for(id, TARGET_CONNECT_TIMEOUT))
            .min_set_by_key(|&id| {
                let load = self.get_load(id);
                (
                    planner.exceeds_point_limit(shard.key, id, load.reserved),
                    planner.is_slow(id),
                    planner.is_in_maintenance(id),
                    load.replica_count,
                )
            });
        (best_targets.into_iter())
            .filter(|&id| planner.is_reachable(id) && get_failure_count(id) == 0)
            .min_by_key(|&id| self.get_load(id).incoming)
    }

    /// Caches `compute_aligned_target`, which visits all shards of the collection.
    fn select_aligned_target(&mut self, shard: &Shard, candidate_ids: &[NodeId]) -> Option<NodeId> {
        let key = AlignmentKey {
            collection_id: shard.key.collection_id,
            replica_node_ids: shard.list_node_ids().into_iter().sorted().collect(),
            candidate_ids: candidate_ids.to_vec(),
        };
        if let Some(&target_id) = self.aligned_targets.get(&key) {
            return target_id;
        }
        let target_id = self.compute_aligned_target(shard, candidate_ids);
        self.aligned_targets.insert(key, target_id);
        target_id
    }

    /// Returns the new node that shares the most shards with the replicas of `shard` and has less
    /// than its share of the drained and lost replicas. This keeps replica sets aligned when nodes are
    /// replaced. See `journal/decisions/rebalancing.md`.
    fn compute_aligned_target(&self, shard: &Shard, candidate_ids: &[NodeId]) -> Option<NodeId> {
        #[derive(Default)]
        struct Counts {
            replica_count: usize,
            shared_count: usize,
        }

        let planner = self.planner;
        let shards = &planner.map.collections[&shard.key.collection_id].shards;
        let holder_ids =
            (shards.iter().flat_map(|shard| &shard.replicas)).map(|replica| replica.node_id);
        // The successor at a lost node's address needs no fill, and is new until it holds a replica.
        let has_removed_node =
            (shard.replicas.iter()).any(|replica| planner.map.is_node_removed(replica.node_id));
        let old_ids: Option<BTreeSet<_>> = has_removed_node.then(|| holder_ids.clone().collect());
        let is_new = |id| {
            planner.map.nodes[&id].is_fill_pending
                || old_ids.as_ref().is_some_and(|ids| !ids.contains(&id))
        };
        let mut new_ids = self.iter_reused_nodes(shard, candidate_ids).collect_vec();
        if new_ids.is_empty() || new_ids.iter().any(|&id| is_new(id)) {
            new_ids = candidate_ids.to_vec();
            new_ids.retain(|&id| is_new(id) && planner.is_reachable(id));
        }
        let mut new_nodes = BTreeMap::from_iter(new_ids.iter().map(|&id| (id, Counts::default())));
        let new_count = NonZeroUsize::new(new_nodes.len())?;
        let draining_racks: BTreeSet<_> = (planner.map.nodes.values())
            .filter(|node| node.state == NodeState::Draining)
            .map(|node| planner.find_rack(node.id))
            .collect();
        let (mut drained_count, mut lost_count) = (0, 0);
        // The replica counts of the other nodes in those racks.
        let mut neighbor_counts = BTreeMap::new();
        for other in shards {
            let node_ids = match self.running_requests.get(&other.key) {
                Some(request) => list_new_node_ids(other, request),
                None => other.list_node_ids(),
            };
            for node_id in &node_ids {
                if let Some(counts) = new_nodes.get_mut(node_id) {
                    counts.replica_count += 1;
                    counts.shared_count += node_ids
                        .iter()
                        .filter_map(|&id| shard.find_replica(id))
                        .count();
                    drained_count += 1;
                } else if planner.requires_rebuild(*node_id) {
                    lost_count += 1;
                } else if planner.has_state(*node_id, NodeState::Draining) {
                    drained_count += 1;
                } else if draining_racks.contains(&planner.find_rack(*node_id)) {
                    *neighbor_counts.entry(*node_id).or_insert(0) += 1;
                }
            }
        }
        let max_replica_count = if lost_count == 0 {
            // The nodes of a rack may be drained one by one. Spreading the replicas of each over all
            // new nodes would multiply the replica sets, which a search scans separately.
            let rack_share = (drained_count + neighbor_counts.values().sum::<usize>()) / new_count;
            let max_neighbor_count = neighbor_counts.into_values().max().unwrap_or(0);
            (drained_count / new_count).max(rack_share.min(max_neighbor_count))
        } else {
            // A few new nodes must not take all the replicas of many lost ones.
            let mean_count = holder_ids
                .clone()
                .count()
                .div_ceil(holder_ids.unique().count());
            mean_count.min(usize::div_ceil(drained_count + lost_count, new_count.get()))
        };
        (new_nodes.into_iter())
            .filter(|(_, counts)| {
                counts.shared_count > 0 && counts.replica_count < max_replica_count
            })
            .max_by_key(|(_, counts)| counts.shared_count)
            .map(|(node_id, _)| node_id)
    }

    /// In a drain, returns the candidates with fewer replicas than each node that keeps `shard`, as after
    /// an earlier drain. They count as new unless one of them really is.
    fn iter_reused_nodes(
        &self,
        shard: &Shard,
        candidate_ids: &[NodeId],
    ) -> impl Iterator<Item = NodeId> {
        let (planner, count_replicas) = (self.planner, |id| self.get_load(id).replica_count);
        let min_kept_count = (shard.replicas.iter().map(|replica| replica.node_id))
            .filter(|&id| planner.has_state(id, NodeState::Active))
            .map(count_replicas)
            .min()
            .filter(|_| self.find_draining_node(shard).is_some());
        (candidate_ids.iter().copied()).filter(move |&id| {
            Some(count_replicas(id)) < min_kept_count && planner.is_reachable(id)
        })
    }

    pub(super) fn iter_candidates(&self, shard: &Shard) -> impl Iterator<Item = NodeId> {
        (self.planner.map.nodes.values())
            .filter(|node| node.state == NodeState::Active)
            .map(|node| node.id)
            .filter(|&id| shard.find_replica(id).is_none() && !self.planner.is_lost(id))
    }

    /// Counts the surviving replicas of `shard` in the rack of `node_id`.
    pub(super) fn count_rack_replicas(
        &self,
        shard: &Shard,
        node_id: NodeId,
        removed_node_id: Option<NodeId>,
    ) -> usize {
        let get_rack = |id| self.planner.find_rack(id);
        let rack = get_rack(node_id);
        (shard.replicas.iter().map(|replica| replica.node_id))
            .filter(|&id| Some(id) != removed_node_id && get_rack(id) == rack)
            .filter(|&id| !self.planner.requires_rebuild(id))
            .count()
    }
}
