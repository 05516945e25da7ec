//! Initial placement of a collection's replicas. `journal/decisions/replica-placement.md` has the reasons.
//!
//! The replicas form one sequence: shards 0 to S-1, repeated once per copy. The nodes, ordered by
//! rack, take consecutive intervals of it. An interval of at most S replicas holds no shard twice,
//! which separates copies by node and by rack, and any consecutive nodes that hold S replicas
//! together cover every shard, which minimizes the nodes that a search contacts.

use std::collections::BTreeMap;

use itertools::Itertools;
use liveshard_model::NodeId;

/// A node that can receive replicas, and its load from other collections.
pub(crate) struct Candidate<'a> {
    pub node_id: NodeId,
    pub rack: &'a str,
    pub replica_count: usize,
    pub leader_count: usize,
}

/// Returns the nodes of each shard, preferred leader first.
pub(crate) fn place_replicas(
    mut candidates: Vec<Candidate>,
    shard_count: usize,
    replication_factor: usize,
) -> Vec<Vec<NodeId>> {
    candidates.sort_by_key(|candidate| (candidate.rack, candidate.node_id));
    let copy_count = replication_factor.min(candidates.len());
    let quotas = compute_quotas(&candidates, shard_count, copy_count);

    let mut shards = vec![Vec::new(); shard_count];
    let sequence = (quotas.into_iter().enumerate())
        .flat_map(|(candidate_index, quota)| std::iter::repeat_n(candidate_index, quota));
    for (position, candidate_index) in sequence.enumerate() {
        shards[position % shard_count].push(candidate_index);
    }
    spread_leaders(&candidates, &mut shards);

    let get_node_id = |index: usize| candidates[index].node_id;
    (shards.into_iter())
        .map(|shard| shard.into_iter().map(get_node_id).collect())
        .collect()
}

/// Returns the number of replicas for each candidate. Rack separation has priority over balance:
/// no rack starts another copy of the collection while one with free nodes has fewer copies.
fn compute_quotas(candidates: &[Candidate], shard_count: usize, copy_count: usize) -> Vec<usize> {
    let rack_indexes: BTreeMap<&str, usize> = (candidates.iter().enumerate())
        .map(|(index, candidate)| (candidate.rack, index))
        .collect();
    let racks = (candidates.iter())
        .map(|candidate| rack_indexes[candidate.rack])
        .collect_vec();
    let mut rack_quotas = vec![0; candidates.len()];
    let mut quotas = vec![0; candidates.len()];
    for _ in 0..shard_count * copy_count {
        let selected = (0..candidates.len())
            .filter(|&index| quotas[index] < shard_count)
            .min_by_key(|&index| {
                let rack_quota = rack_quotas[racks[index]];
                let other_load = candidates[index].replica_count;
                (
                    rack_quota / shard_count,
                    quotas[index],
                    other_load,
                    rack_quota,
                )
            })
            .expect("copy_count does not exceed the number of candidates");
        quotas[selected] += 1;
        rack_quotas[racks[selected]] += 1;
    }
    quotas
}

/// Reorders the candidate indexes of each shard so that the first positions are spread evenly.
fn spread_leaders(candidates: &[Candidate], shards: &mut [Vec<usize>]) {
    let mut leader_counts = vec![0; candidates.len()];
    for (shard_index, shard) in shards.iter_mut().enumerate() {
        let offset = shard_index % shard.len();
        shard.rotate_left(offset);
        leader_counts[shard[0]] += 1;
    }
    // Each swap reduces the sum of the squared counts, or keeps it and moves a leader to a node
    // with fewer leaders of other collections, so the loop terminates.
    let mut is_improved = true;
    while std::mem::take(&mut is_improved) {
        for shard in shards.iter_mut() {
            for position in 1..shard.len() {
                let (leader, follower) = (shard[0], shard[position]);
                if (
                    leader_counts[follower] + 1,
                    candidates[follower].leader_count,
                ) < (leader_counts[leader], candidates[leader].leader_count)
                {
                    leader_counts[leader] -= 1;
                    leader_counts[follower] += 1;
                    shard.swap(0, position);
                    is_improved = true;
                }
            }
        }
    }
}
