//! Plans the moves that fill new nodes, separate racks and rebalance the cluster. A plan is queued
//! whole, because its moves keep replica sets aligned only together. See `journal/decisions/rebalancing.md`.

mod interleaving;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use itertools::Itertools;
use liveshard_model::{GlobalShardId, NodeId};

use super::capacity::Reservation;
use crate::{
    Collection, Command, NodeState, OperationCommand, Planner, TransferCause, TransferRequest,
};

/// Half of the transfer queue. The other half remains for operators' requests.
const MAX_MOVE_COUNT: usize = 2048;

/// A rack repair gives no node more than this multiple of a collection's mean replica count.
const MAX_REPAIR_LOAD_FACTOR: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Goal {
    RackSeparation,
    CollectionBalance,
    TotalBalance,
}

/// Totals come last, because only then is it known which nodes have too many remainders.
const BALANCE_GOALS: &[Goal] = &[Goal::CollectionBalance, Goal::TotalBalance];

impl Planner<'_> {
    /// Plans moves to all nodes, and interleaves the replica sets of large shards. With `ignores_pins`, they may revert operators' moves.
    pub fn plan_rebalance(&self, ignores_pins: bool) -> Vec<TransferRequest> {
        let (mut balancer, mut layouts) =
            self.run_balancer(self.map.nodes.keys().copied(), ignores_pins, BALANCE_GOALS);
        for layout in layouts.iter_mut().filter(|layout| layout.has_large_shards) {
            balancer.interleave_layout(layout);
        }
        balancer.requests
    }

    /// Waits until no node has joined for the rebuild delay, so that nodes which are added together
    /// are planned together, and a drain that follows their start moves each replica once.
    pub(super) fn plan_fill(&self) -> Option<Command> {
        let node_ids = (self.map.nodes.values())
            .filter(|node| node.is_fill_pending && self.is_eligible_for_balancing(node.id))
            .map(|node| node.id)
            .collect_vec();
        if node_ids.is_empty()
            || self.observations.time_since_last_join < self.policy.rebuild_delay
            || self.has_pending_transfers()
        {
            return None;
        }
        let requests = self.plan_moves(node_ids.iter().copied(), false, BALANCE_GOALS);
        Some(Command::Operation(if requests.is_empty() {
            OperationCommand::EndFill(node_ids)
        } else {
            OperationCommand::QueueRebalance {
                requests,
                clears_pins: false,
            }
        }))
    }

    /// Plans the moves that separate replicas which share a rack, except in shards that an
    /// operator has placed.
    pub fn plan_rack_repair(&self) -> Option<Command> {
        if self.has_pending_transfers() {
            return None;
        }
        let requests = self.plan_moves(
            self.map.nodes.keys().copied(),
            false,
            &[Goal::RackSeparation],
        );
        (!requests.is_empty()).then_some(Command::Operation(OperationCommand::QueueRebalance {
            requests,
            clears_pins: false,
        }))
    }

    fn has_pending_transfers(&self) -> bool {
        !self.observations.backoff_failure_counts.is_empty()
            || !self.map.queued_transfers.is_empty()
            || !self.map.restores.is_empty()
            || !self.map.splits.is_empty()
            || self.map.iter_transfers().next().is_some()
    }

    /// Whether the shard has changed so that its queued move would revert an operator's move or
    /// reduce rack separation.
    pub(super) fn is_move_obsolete(&self, request: &TransferRequest) -> bool {
        let shard = (self.map.get_shard(request.global_shard_id)).expect("a queued shard exists");
        request.get_endpoints().is_none_or(|(from_id, to_id)| {
            shard.pinned_node_ids.contains(&from_id)
                || shard.pinned_node_ids.contains(&to_id)
                || self.compute_rack_gain(&shard.list_node_ids(), from_id, to_id) < 0
        })
    }

    fn plan_moves(
        &self,
        target_ids: impl Iterator<Item = NodeId>,
        ignores_pins: bool,
        goals: &[Goal],
    ) -> Vec<TransferRequest> {
        self.run_balancer(target_ids, ignores_pins, goals)
            .0
            .requests
    }

    fn run_balancer(
        &self,
        target_ids: impl Iterator<Item = NodeId>,
        ignores_pins: bool,
        goals: &[Goal],
    ) -> (Balancer<'_>, Vec<Layout>) {
        let target_ids = target_ids
            .filter(|&id| self.is_eligible_for_rack_repair(id))
            .collect_vec();
        let mut layouts = (self.map.collections.values())
            .map(|collection| Layout::new(collection, ignores_pins))
            .collect_vec();
        let mut reservations = BTreeMap::<_, Reservation>::new();
        for shard in self.map.iter_shards() {
            for replica in &shard.replicas {
                // The replica is loading, or is newer than the node's report.
                (reservations.entry(replica.node_id).or_default()).memory_bytes +=
                    self.estimate_uncharged_memory(shard.key, replica.node_id);
            }
        }
        let mut balancer = Balancer {
            planner: *self,
            total_counts: self
                .map
                .iter_shards()
                .flat_map(|shard| shard.list_node_ids())
                .collect(),
            reservations,
            requests: Vec::new(),
        };
        for &goal in goals {
            for layout in &mut layouts {
                balancer.balance_layout(layout, &target_ids, goal);
            }
        }
        (balancer, layouts)
    }

    /// Whether the node may give and receive replicas for balance.
    fn is_eligible_for_balancing(&self, node_id: NodeId) -> bool {
        self.is_eligible_for_rack_repair(node_id) && !self.is_in_maintenance(node_id)
    }

    /// Includes the nodes in maintenance, because the reboot of a rack stops the shards that depend on it.
    fn is_eligible_for_rack_repair(&self, node_id: NodeId) -> bool {
        self.has_state(node_id, NodeState::Active) && self.is_reachable(node_id)
    }

    /// Returns by how much a move reduces the pairs of `node_ids` that share a rack.
    fn compute_rack_gain(&self, node_ids: &[NodeId], from_id: NodeId, to_id: NodeId) -> isize {
        let get_rack = |id| self.find_rack(id);
        let (from_rack, to_rack) = (get_rack(from_id), get_rack(to_id));
        (node_ids.iter().filter(|&&id| id != from_id))
            .map(|&id| get_rack(id))
            .map(|rack| isize::from(rack == from_rack) - isize::from(rack == to_rack))
            .sum()
    }
}

struct ReplicaCounts(BTreeMap<NodeId, isize>);

impl FromIterator<NodeId> for ReplicaCounts {
    fn from_iter<T: IntoIterator<Item = NodeId>>(node_ids: T) -> Self {
        let counts = node_ids.into_iter().counts().into_iter();
        Self(counts.map(|(id, count)| (id, count as isize)).collect())
    }
}

impl ReplicaCounts {
    fn get_count(&self, node_id: NodeId) -> isize {
        self.0.get(&node_id).copied().unwrap_or(0)
    }

    fn record_move(&mut self, from_id: NodeId, to_id: NodeId) {
        *self.0.entry(from_id).or_default() -= 1;
        *self.0.entry(to_id).or_default() += 1;
    }
}

/// The placement of one collection after the moves planned so far.
struct Layout {
    shards: Vec<ShardLayout>,
    counts: ReplicaCounts,
    has_large_shards: bool,
}

struct ShardLayout {
    key: GlobalShardId,
    node_ids: Vec<NodeId>,
    /// Includes both ends of each planned move, so that no replica moves twice.
    pinned_node_ids: BTreeSet<NodeId>,
    has_operator_pins: bool,
}

impl Layout {
    fn new(collection: &Collection, ignores_pins: bool) -> Self {
        let shards = collection.shards.iter().map(|shard| ShardLayout {
            key: shard.key,
            node_ids: shard.list_node_ids(),
            has_operator_pins: !shard.pinned_node_ids.is_empty(),
            pinned_node_ids: if ignores_pins {
                BTreeSet::new()
            } else {
                shard.pinned_node_ids.clone()
            },
        });
        Self {
            counts: shards.clone().flat_map(|shard| shard.node_ids).collect(),
            shards: shards.collect(),
            has_large_shards: collection.has_large_shards(),
        }
    }
}

/// The greatest candidate is the best. Ordering ties by `shard_index` makes successive targets take
/// the replicas of one shard, which keeps replica sets aligned.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct CandidateMove {
    rack_gain: isize,
    /// How many more replicas of the collection the node `from_id` has than the target.
    collection_surplus: isize,
    total_surplus: isize,
    shard_index: usize,
    from_id: NodeId,
}

impl CandidateMove {
    /// A move reduces a surplus by 2, so a surplus of 1 is neutral.
    fn is_improvement(&self, goal: Goal) -> bool {
        match goal {
            Goal::RackSeparation => self.rack_gain > 0,
            Goal::CollectionBalance => (self.rack_gain, self.collection_surplus) > (0, 1),
            Goal::TotalBalance => {
                (self.rack_gain, self.collection_surplus, self.total_surplus) > (0, 1, 1)
            }
        }
    }
}

struct Balancer<'a> {
    planner: Planner<'a>,
    total_counts: ReplicaCounts,
    reservations: BTreeMap<NodeId, Reservation>,
    requests: Vec<TransferRequest>,
}

impl Balancer<'_> {
    /// Gives the emptiest target its best move, until no target has one.
    fn balance_layout(&mut self, layout: &mut Layout, target_ids: &[NodeId], goal: Goal) {
        let replica_count: usize = layout.shards.iter().map(|shard| shard.node_ids.len()).sum();
        let max_repair_count =
            MAX_REPAIR_LOAD_FACTOR * replica_count.div_ceil(target_ids.len().max(1));
        let get_priority = |balancer: &Self, layout: &Layout, id| {
            Reverse((
                layout.counts.get_count(id),
                balancer.total_counts.get_count(id),
                id,
            ))
        };
        let mut targets: BinaryHeap<_> = target_ids
            .iter()
            .map(|&id| get_priority(self, layout, id))
            .collect();
        while self.requests.len() < MAX_MOVE_COUNT
            && let Some(Reverse((count, _, to_id))) = targets.pop()
        {
            if (goal != Goal::RackSeparation || count < max_repair_count as isize)
                && let Some(best) = self.find_best_move(layout, to_id, goal)
                && best.is_improvement(goal)
            {
                self.record_move(layout, best.shard_index, best.from_id, to_id);
                targets.push(get_priority(self, layout, to_id));
            }
        }
    }

    fn find_best_move(&self, layout: &Layout, to_id: NodeId, goal: Goal) -> Option<CandidateMove> {
        let planner = self.planner;
        let reserved = self.reservations.get(&to_id).copied().unwrap_or_default();
        (layout.shards.iter().enumerate())
            .filter(|(_, shard)| {
                !shard.node_ids.contains(&to_id)
                    && !shard.pinned_node_ids.contains(&to_id)
                    && (goal != Goal::RackSeparation || !shard.has_operator_pins)
                    && planner.check_capacity(shard.key, to_id, reserved).is_ok()
            })
            .flat_map(|(shard_index, shard)| {
                let accepts_balancing = planner.is_eligible_for_balancing(to_id)
                    && !planner.exceeds_point_limit(shard.key, to_id, reserved);
                (shard.node_ids.iter().copied())
                    .filter(move |&id| {
                        !shard.pinned_node_ids.contains(&id)
                            && planner.is_eligible_for_rack_repair(id)
                    })
                    .map(move |from_id| CandidateMove {
                        rack_gain: planner.compute_rack_gain(&shard.node_ids, from_id, to_id),
                        collection_surplus: layout.counts.get_count(from_id)
                            - layout.counts.get_count(to_id),
                        total_surplus: self.total_counts.get_count(from_id)
                            - self.total_counts.get_count(to_id),
                        shard_index,
                        from_id,
                    })
                    .filter(move |candidate| {
                        candidate.rack_gain > 0
                            || accepts_balancing && !planner.is_in_maintenance(candidate.from_id)
                    })
            })
            .max()
    }

    fn record_move(
        &mut self,
        layout: &mut Layout,
        shard_index: usize,
        from_id: NodeId,
        to_id: NodeId,
    ) {
        let shard = &mut layout.shards[shard_index];
        shard.node_ids.retain(|&id| id != from_id);
        shard.node_ids.push(to_id);
        shard.pinned_node_ids.extend([from_id, to_id]);
        layout.counts.record_move(from_id, to_id);
        self.total_counts.record_move(from_id, to_id);
        *self.reservations.entry(to_id).or_default() +=
            self.planner.estimate_reservation(shard.key, to_id);
        self.requests.push(TransferRequest {
            global_shard_id: shard.key,
            added_node_id: Some(to_id),
            removed_node_id: Some(from_id),
            source_node_id: Some(from_id),
            cause: TransferCause::Rebalance,
        });
    }
}
