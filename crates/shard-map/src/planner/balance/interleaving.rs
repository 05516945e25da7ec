//! Joins identical replica sets into short rings, so that more nodes share the searches of a failed
//! one. See `journal/decisions/interleaved-placement.md`.
//!
//! In a ring, one node of each set is its donor. It hands half of its shards to the donor of the
//! previous set, so every node keeps its replica count.

use std::{cmp::Reverse, collections::BTreeMap};

use itertools::Itertools;
use liveshard_model::NodeId;

use super::{Balancer, Layout, MAX_MOVE_COUNT};

/// A longer ring spreads a failure little further, but gives more triples of nodes a common shard.
const MAX_RING_SET_COUNT: usize = 5;
/// Bounds the search for the donors of a ring.
const MAX_DONOR_CANDIDATE_COUNT: usize = 3;

/// Shards with the same nodes, which hold no other shard of the collection.
struct ClosedSet {
    /// In the order of their racks.
    node_ids: Vec<NodeId>,
    shard_indexes: Vec<usize>,
}

impl ClosedSet {
    fn has_one_shard(&self) -> bool {
        self.shard_indexes.len() == 1
    }
}

/// The sets of a ring in their order, each with its donor.
type Ring<'a> = Vec<(&'a ClosedSet, NodeId)>;

/// A shard index, a source and a target.
type Move = (usize, NodeId, NodeId);

impl Balancer<'_> {
    pub(super) fn interleave_layout(&mut self, layout: &mut Layout) {
        for sets in divide_into_rings(self.list_closed_sets(layout)) {
            let moves = (self.list_rings(&sets).iter())
                .sorted_by_cached_key(|ring| self.compute_rack_dependence(ring))
                .map(list_moves)
                .find(|moves| self.are_moves_allowed(layout, moves));
            for (shard_index, from_id, to_id) in moves.unwrap_or_default() {
                self.record_move(layout, shard_index, from_id, to_id);
            }
        }
    }

    /// The sets with the most shards are first.
    fn list_closed_sets(&self, layout: &Layout) -> Vec<ClosedSet> {
        let get_position = |&node_id: &NodeId| (self.planner.find_rack(node_id), node_id);
        let get_nodes = |&shard_index: &usize| {
            let node_ids = layout.shards[shard_index].node_ids.iter().copied();
            node_ids.sorted_by_key(get_position).collect_vec()
        };
        ((0..layout.shards.len()).into_group_map_by(get_nodes))
            .into_iter()
            .filter(|(node_ids, shard_indexes)| {
                let is_closed = |&id| layout.counts.get_count(id) == shard_indexes.len() as isize;
                node_ids.len() > 1 && node_ids.iter().all(is_closed)
            })
            .map(|(node_ids, shard_indexes)| ClosedSet {
                node_ids,
                shard_indexes,
            })
            .sorted_by_cached_key(|set| {
                let positions = set.node_ids.iter().map(get_position).collect_vec();
                (Reverse(set.shard_indexes.len()), positions)
            })
            .collect()
    }

    /// Returns each order of `sets` with each choice of donors.
    fn list_rings<'a>(&self, sets: &'a [ClosedSet]) -> Vec<Ring<'a>> {
        let Some((first, others)) = sets.split_first().filter(|_| sets.len() > 1) else {
            return Vec::new();
        };
        let list_donors = |set: &'a ClosedSet| {
            (set.node_ids.iter())
                .filter(|&&node_id| self.planner.is_eligible_for_balancing(node_id))
                .take(MAX_DONOR_CANDIDATE_COUNT)
                .map(|&node_id| (set, node_id))
                .collect_vec()
        };
        (others.iter().permutations(others.len()))
            .map(|others| [vec![first], others].concat())
            // The donor of a set with one shard keeps none, so it links no sets.
            .filter(|order| {
                (order.iter().circular_tuple_windows())
                    .all(|(left, right)| !(left.has_one_shard() && right.has_one_shard()))
            })
            .flat_map(|order| order.into_iter().map(list_donors).multi_cartesian_product())
            .collect()
    }

    /// The lower the result is, the further the failure of a rack spreads.
    fn compute_rack_dependence(&self, ring: &Ring) -> (usize, usize, Reverse<usize>) {
        let get_rack = |&node_id: &NodeId| self.planner.find_rack(node_id);
        let (mut isolated_shard_count, mut shared_rack_count) = (0, 0);
        for ((previous, previous_id), (set, donor_id)) in ring.iter().circular_tuple_windows() {
            // Without that rack, the set has no link to its neighbors.
            if get_rack(previous_id) == get_rack(donor_id) {
                isolated_shard_count += set.shard_indexes.len();
            }
            let mut racks = set.node_ids.iter().map(get_rack).collect_vec();
            racks.retain(|rack| previous.node_ids.iter().map(get_rack).contains(rack));
            shared_rack_count += racks.len();
        }
        let donor_racks = ring.iter().map(|(_, donor_id)| get_rack(donor_id)).unique();
        (
            isolated_shard_count,
            shared_rack_count,
            Reverse(donor_racks.count()),
        )
    }

    /// Whether `moves` respect the racks, the pins, the free space and memory, and the size of a plan.
    fn are_moves_allowed(&self, layout: &Layout, moves: &[Move]) -> bool {
        // A donor may receive all its new shards before it hands over one.
        let mut reservations = BTreeMap::new();
        let is_allowed = |&(shard_index, from_id, to_id): &Move| {
            let (planner, shard) = (self.planner, &layout.shards[shard_index]);
            let reserved = (reservations.entry(to_id))
                .or_insert_with(|| self.reservations.get(&to_id).copied().unwrap_or_default());
            let has_space = planner.check_capacity(shard.key, to_id, *reserved).is_ok()
                && !planner.exceeds_point_limit(shard.key, to_id, *reserved);
            *reserved += planner.estimate_reservation(shard.key, to_id);
            has_space
                && shard.pinned_node_ids.is_disjoint(&[from_id, to_id].into())
                && planner.compute_rack_gain(&shard.node_ids, from_id, to_id) >= 0
        };
        self.requests.len() + moves.len() <= MAX_MOVE_COUNT && moves.iter().all(is_allowed)
    }
}

fn list_moves(ring: &Ring) -> Vec<Move> {
    let shard_counts = ring.iter().map(|(set, _)| set.shard_indexes.len());
    let moved_count = shard_counts.min().map_or(0, |count| (count / 2).max(1));
    (ring.iter().circular_tuple_windows())
        .flat_map(|(&(_, to_id), &(set, from_id))| {
            (set.shard_indexes[..moved_count].iter()).map(move |&index| (index, from_id, to_id))
        })
        .collect()
}

/// Deals the sets to rings in turn, so that all rings have about the same shards per node. At most
/// half of a ring's sets have one shard.
fn divide_into_rings(mut sets: Vec<ClosedSet>) -> Vec<Vec<ClosedSet>> {
    sets.truncate(2 * sets.iter().filter(|set| !set.has_one_shard()).count());
    let ring_count = sets.len().div_ceil(MAX_RING_SET_COUNT);
    let mut rings = Vec::from_iter((0..ring_count).map(|_| Vec::new()));
    for (index, set) in sets.into_iter().enumerate() {
        rings[index % ring_count].push(set);
    }
    for ring in &mut rings {
        ring.truncate(2 * ring.iter().filter(|set| !set.has_one_shard()).count());
    }
    rings
}
