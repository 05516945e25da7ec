//! Divides the reads of a collection among replica sets that overlap: in a ring, after a rebuild, and
//! between the cutovers of one node's shards. See `journal/decisions/interleaved-placement.md`.
//!
//! Each replica has a share of its shard's reads. A read visits the groups of shards so that neighbors
//! have common nodes, and stays on a node as often as the shares allow.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use liveshard_model::{NodeId, ShardId};

/// Each round passes an excess of load on by about one group.
const BALANCING_ROUND_COUNT: usize = 16;
/// A smaller difference of shares is a rounding error.
const SHARE_TOLERANCE: f64 = 1e-6;

pub(crate) struct CoverPlan {
    /// In the order in which a read visits them.
    groups: Vec<Vec<GroupNode>>,
    /// Indexed by `ShardId`.
    group_indexes: Vec<usize>,
}

/// A replica node of the shards of one group.
struct GroupNode {
    node_id: NodeId,
    /// The probability that the node serves this group if it serves an earlier one.
    keep_probability: f64,
    /// Its weight if the read keeps no node: the part of its share that the kept reads leave.
    entry_weight: f64,
}

/// The shards that one node serves for a read.
pub struct Assignment {
    pub node_id: NodeId,
    pub shard_ids: Vec<ShardId>,
}

impl CoverPlan {
    /// `shard_nodes` has the live replica nodes of each shard. With `balances_scans`, all nodes scan
    /// about as many shards. Otherwise the replicas of a shard have equal shares, which balances the visits.
    pub fn new(shard_nodes: &[Vec<NodeId>], own_id: NodeId, balances_scans: bool) -> Self {
        let (mut node_sets, mut indexes_by_set) = (Vec::new(), BTreeMap::new());
        let set_indexes = Vec::from_iter(shard_nodes.iter().map(|node_ids| {
            let node_ids = node_ids.iter().copied().sorted().collect_vec();
            *indexes_by_set.entry(node_ids.clone()).or_insert_with(|| {
                node_sets.push(node_ids);
                node_sets.len() - 1
            })
        }));
        let round_count = usize::from(balances_scans) * BALANCING_ROUND_COUNT;
        let weights = compute_node_weights(shard_nodes, round_count);
        let mut positions = vec![0; node_sets.len()];
        let mut previous_shares = BTreeMap::new();
        let order = order_sets(&node_sets, own_id).into_iter().enumerate();
        let groups = Vec::from_iter(order.map(|(group_index, set_index)| {
            positions[set_index] = group_index;
            let shares = iterate_shares(&node_sets[set_index], &weights);
            Vec::from_iter(shares.map(|(node_id, share)| {
                let previous_share = previous_shares.insert(node_id, share).unwrap_or(0.0);
                let excess = share - previous_share;
                GroupNode {
                    node_id,
                    keep_probability: match balances_scans && excess < -SHARE_TOLERANCE {
                        true => share / previous_share,
                        false => 1.0,
                    },
                    entry_weight: if excess > SHARE_TOLERANCE {
                        excess
                    } else {
                        0.0
                    },
                }
            }))
        }));
        Self {
            groups,
            group_indexes: set_indexes.iter().map(|&index| positions[index]).collect(),
        }
    }

    /// Assigns each of `shard_ids` to one of its `list_usable_nodes`, or returns a shard for which
    /// `choose_node` returns `None`. That function receives nodes with their weights.
    ///
    /// Reads with the same `seed` keep the same nodes. Consecutive seeds give each node its share.
    pub fn assign_shards<I: Iterator<Item = NodeId> + Clone>(
        &self,
        shard_ids: &[ShardId],
        seed: u32,
        list_usable_nodes: impl Fn(ShardId) -> I,
        mut choose_node: impl FnMut(&mut dyn Iterator<Item = (NodeId, f64)>) -> Option<NodeId>,
    ) -> Result<Vec<Assignment>, ShardId> {
        let get_group_index = |shard_id: &ShardId| self.group_indexes[shard_id.0 as usize];
        let shard_ids = Vec::from_iter(shard_ids.iter().copied().sorted_by_key(get_group_index));
        let (mut assignments, mut serving_indexes) = (Vec::<Assignment>::new(), Vec::new());
        for shard_ids in shard_ids.chunk_by(|a, b| get_group_index(a) == get_group_index(b)) {
            let group = &self.groups[get_group_index(&shard_ids[0])];
            let find_node = |node_id| group.iter().find(|node| node.node_id == node_id);
            serving_indexes.clear();
            serving_indexes.extend((0..assignments.len()).rev().filter(|&index| {
                find_node(assignments[index].node_id).is_some_and(|node| node.is_kept(seed))
            }));
            for &shard_id in shard_ids {
                let node_ids = list_usable_nodes(shard_id);
                let is_usable =
                    |&index: &usize| node_ids.clone().contains(&assignments[index].node_id);
                let index = match serving_indexes.iter().copied().find(is_usable) {
                    Some(index) => index,
                    None => {
                        let get_weight = |id| find_node(id).map_or(0.0, |node| node.entry_weight);
                        let mut candidates = node_ids.map(|id| (id, get_weight(id)));
                        let node_id = choose_node(&mut candidates).ok_or(shard_id)?;
                        let index = find_or_add_assignment(&mut assignments, node_id);
                        serving_indexes.push(index);
                        index
                    }
                };
                assignments[index].shard_ids.push(shard_id);
            }
        }
        for assignment in &mut assignments {
            assignment.shard_ids.sort_unstable();
        }
        Ok(assignments)
    }
}

impl GroupNode {
    fn is_kept(&self, seed: u32) -> bool {
        // The step is irrational, and differs between nodes.
        let draw_sample = || (f64::from(seed) * (self.node_id.0 as f64 + 0.5).sqrt()).fract();
        self.keep_probability >= 1.0 || draw_sample() < self.keep_probability
    }
}

fn find_or_add_assignment(assignments: &mut Vec<Assignment>, node_id: NodeId) -> usize {
    let index = (assignments.iter()).position(|assignment| assignment.node_id == node_id);
    index.unwrap_or_else(|| {
        let shard_ids = Vec::new();
        assignments.push(Assignment { node_id, shard_ids });
        assignments.len() - 1
    })
}

fn iterate_shares(
    node_ids: &[NodeId],
    weights: &BTreeMap<NodeId, f64>,
) -> impl Iterator<Item = (NodeId, f64)> {
    let total_weight: f64 = node_ids.iter().map(|node_id| weights[node_id]).sum();
    (node_ids.iter()).map(move |&node_id| (node_id, weights[&node_id] / total_weight))
}

/// Iterative proportional fitting: each round divides a node's weight by its load.
fn compute_node_weights(shard_nodes: &[Vec<NodeId>], round_count: usize) -> BTreeMap<NodeId, f64> {
    let mut weights = BTreeMap::from_iter(shard_nodes.iter().flatten().map(|&id| (id, 1.0)));
    for _ in 0..round_count {
        let shares = (shard_nodes.iter()).flat_map(|node_ids| iterate_shares(node_ids, &weights));
        for (node_id, load) in shares.into_grouping_map().sum() {
            weights.entry(node_id).and_modify(|weight| *weight /= load);
        }
    }
    weights
}

/// Returns the indexes of `node_sets` in a depth-first order, in which each set shares the most nodes
/// with the one that it follows. It starts at a set with `own_id`, which a read prefers.
fn order_sets(node_sets: &[Vec<NodeId>], own_id: NodeId) -> Vec<usize> {
    let mut indexes_by_node = BTreeMap::<_, BTreeSet<_>>::new();
    for (index, node_ids) in node_sets.iter().enumerate() {
        for &node_id in node_ids {
            indexes_by_node.entry(node_id).or_default().insert(index);
        }
    }
    let mut stack = Vec::from_iter((0..node_sets.len()).rev());
    stack.extend(indexes_by_node.get(&own_id).and_then(BTreeSet::first));
    let (mut order, mut is_visited) = (Vec::new(), vec![false; node_sets.len()]);
    while let Some(index) = stack.pop() {
        if std::mem::replace(&mut is_visited[index], true) {
            continue;
        }
        order.push(index);
        let neighbors = (node_sets[index].iter()).flat_map(|node_id| &indexes_by_node[node_id]);
        let shared_counts = neighbors.filter(|&&other| !is_visited[other]).counts();
        let ranks = (shared_counts.into_iter()).map(|(&other, count)| (count, other));
        stack.extend(ranks.sorted().map(|(_, other)| other));
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_COUNT: u32 = 3_000;

    /// Returns the shards that the busiest node scans per read, and the nodes that a read visits.
    fn simulate_reads(shard_nodes: &[Vec<u64>], balances_scans: bool) -> (f64, f64) {
        let to_ids = |ids: &Vec<u64>| ids.iter().copied().map(NodeId).collect_vec();
        let shard_nodes = shard_nodes.iter().map(to_ids).collect_vec();
        let shard_ids = (0..shard_nodes.len() as u32).map(ShardId).collect_vec();
        let plan = CoverPlan::new(&shard_nodes, NodeId(1_000), balances_scans);
        let (mut scan_counts, mut visit_count) = (BTreeMap::<_, usize>::new(), 0);
        let mut random_state = 1_u64;
        for seed in 0..READ_COUNT {
            let choose_node = |nodes: &mut dyn Iterator<Item = (NodeId, f64)>| {
                let nodes = nodes
                    .map(|(id, weight)| (id, weight.max(1e-9)))
                    .collect_vec();
                random_state = random_state
                    .wrapping_mul(6_364_136_223_846_793_005)
                    .wrapping_add(1);
                let total_weight: f64 = nodes.iter().map(|node| node.1).sum();
                let mut rest = total_weight * random_state as f64 / u64::MAX as f64;
                let node = nodes.iter().find(|node| {
                    rest -= node.1;
                    rest <= 0.0
                });
                Some(node?.0)
            };
            let list_nodes = |id: ShardId| shard_nodes[id.0 as usize].iter().copied();
            let assignments = plan.assign_shards(&shard_ids, seed, list_nodes, choose_node);
            let (assignments, mut covered_ids) = (assignments.unwrap(), Vec::new());
            visit_count += assignments.len();
            for Assignment { node_id, shard_ids } in assignments {
                assert!(
                    shard_ids
                        .iter()
                        .all(|&id| list_nodes(id).contains(&node_id))
                );
                *scan_counts.entry(node_id).or_default() += shard_ids.len();
                covered_ids.extend(shard_ids);
            }
            assert_eq!(covered_ids.into_iter().sorted().collect_vec(), shard_ids);
        }
        let to_mean = |count: usize| count as f64 / f64::from(READ_COUNT);
        (
            to_mean(scan_counts.into_values().max().unwrap()),
            to_mean(visit_count),
        )
    }

    /// Four sets of two shards on nodes 0 to 11, in an order that differs from that of the ring.
    fn create_ring(failed_id: Option<u64>) -> Vec<Vec<u64>> {
        ([0, 2, 1, 3].into_iter().cartesian_product([3, 0]))
            .map(|(set, shift)| vec![3 * set, 3 * set + 1, 3 * ((set + shift) % 4) + 2])
            .update(|ids| ids.retain(|&id| Some(id) != failed_id))
            .collect()
    }

    #[test]
    fn read_of_an_intact_ring_visits_a_third_of_the_nodes() {
        for balances_scans in [false, true] {
            let (scan_count, visit_count) = simulate_reads(&create_ring(None), balances_scans);
            assert!(
                scan_count < 0.7 && visit_count == 4.0,
                "{scan_count}, {visit_count}"
            );
        }
    }

    #[test]
    fn ring_spreads_the_scans_of_a_failed_node() {
        // Two nodes with the same shards as the failed one would scan 1.0 shards per read.
        for failed_id in 0..12 {
            let (scan_count, visit_count) = simulate_reads(&create_ring(Some(failed_id)), true);
            assert!(
                scan_count < 0.82 && visit_count < 5.3,
                "{failed_id}: {scan_count}, {visit_count}"
            );
        }
    }

    #[test]
    fn cutover_of_some_shards_of_a_node_adds_no_scans_to_the_other_replicas() {
        let shard_nodes = [[0, 1, 2], [0, 1, 3], [0, 1, 2], [0, 1, 3]].map(Vec::from);
        let (scan_count, _) = simulate_reads(&shard_nodes, false);
        assert!(scan_count < 4.0 * 0.35, "{scan_count}");
    }
}
