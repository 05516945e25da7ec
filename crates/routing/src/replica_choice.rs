//! Chooses one of a shard's replicas. See `journal/decisions/read-routing.md`.

use std::{
    f64::consts::{GOLDEN_RATIO, SQRT_2},
    ops::Range,
    time::Duration,
};

use liveshard_model::NodeId;

/// A coordinator avoids a replica whose cost exceeds the lowest one by a factor in this range. Each
/// has its own factor, so that they leave a busy node one by one.
const MAX_COST_RATIOS: Range<f64> = 1.4..2.0;
/// Replaces a lower share, so that the load decides among nodes without one.
const MIN_SHARE: f64 = 1e-3;
/// A local read needs no round trip, so it is chosen unless it has this many more pending reads.
const REMOTE_COST: u32 = 8;
/// A node without a share already gets its part of the reads through earlier shards.
const SURPLUS_COST: u32 = 4;
/// Turns the samples of the coordinators that have drawn one node into evenly spread ones.
const SAMPLE_SPREAD_FACTOR: f64 = 6.0;

/// How a read chooses among the replicas of a shard that have about the lowest cost.
#[derive(Clone, Copy)]
pub(crate) enum Policy {
    LeastPending,
    /// By weights that include the pending reads, since long reads update no cost.
    Random,
    /// Each coordinator draws with a constant sample, so that its parts share frames. The samples of
    /// all coordinators are spread evenly. See `journal/decisions/read-frames.md`. While its node is
    /// saturated, it divides its reads among the replicas.
    Kept,
}

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub node_id: NodeId,
    /// The weight that the `CoverPlan` gives the node.
    pub share: f64,
    pub cost: Duration,
    pub pending_read_count: u32,
    /// The node reports that its CPUs have no idle time.
    pub is_saturated: bool,
    /// Its heartbeats are clearly slower than those of another candidate.
    pub is_slow: bool,
}

/// `sample` is uniform in `0.0..1.0`.
pub(crate) fn choose_replica(
    mut candidates: Vec<Candidate>,
    policy: Policy,
    own_id: NodeId,
    sample: f64,
) -> Option<NodeId> {
    let Range { start, end } = MAX_COST_RATIOS;
    let max_ratio = start + (end - start) * (own_id.0 as f64 * SQRT_2).fract();
    let max_cost = (candidates.iter().map(|node| node.cost).min()?).mul_f64(max_ratio);
    if let Policy::Kept = policy {
        let kept_node = choose_kept_node(&candidates, own_id, max_cost)?;
        if !kept_node.is_saturated {
            return Some(kept_node.node_id);
        }
        // The costs of the other replicas are outdated, so coordinators that followed them would move
        // together, and overload one replica after another.
        candidates.retain(|node| !node.is_slow);
        let get_weight = |node: &Candidate| get_pending_weight(node) / node.cost.as_secs_f64();
        return Some(candidates[draw_index(&candidates, get_weight, sample)?].node_id);
    }
    candidates.retain(|node| node.cost <= max_cost);
    if let Policy::Random = policy {
        return Some(candidates[draw_index(&candidates, get_pending_weight, sample)?].node_id);
    }
    let first_index = draw_index(&candidates, get_share, sample)?;
    candidates.rotate_left(first_index);
    let node = candidates.iter().min_by_key(|node| {
        node.pending_read_count
            + u32::from(node.node_id != own_id) * REMOTE_COST
            + u32::from(node.share == 0.0) * SURPLUS_COST
    });
    node.map(|node| node.node_id)
}

fn choose_kept_node(
    candidates: &[Candidate],
    own_id: NodeId,
    max_cost: Duration,
) -> Option<Candidate> {
    // The offset keeps one coordinator from being near a threshold for all shards.
    let offset = candidates[0].node_id.0 as f64 * SQRT_2;
    let sample = (own_id.0 as f64 * GOLDEN_RATIO + offset).fract();
    let local_node = candidates.iter().find(|node| node.node_id == own_id);
    let usual_node = &candidates[draw_index(candidates, get_share, sample)?];
    let kept_node = (local_node.filter(|node| node.cost <= max_cost)).unwrap_or(usual_node);
    if kept_node.cost <= max_cost {
        return Some(*kept_node);
    }
    let mut candidates = candidates.to_vec();
    candidates.retain(|node| node.cost <= max_cost);
    let sample = (sample * SAMPLE_SPREAD_FACTOR).fract();
    Some(candidates[draw_index(&candidates, get_share, sample)?])
}

fn get_share(node: &Candidate) -> f64 {
    node.share.max(MIN_SHARE)
}

fn get_pending_weight(node: &Candidate) -> f64 {
    get_share(node) / f64::from(1 + node.pending_read_count).powi(2)
}

/// Returns an index into `candidates` with a probability in proportion to its weight.
fn draw_index(
    candidates: &[Candidate],
    get_weight: impl Fn(&Candidate) -> f64 + Clone,
    sample: f64,
) -> Option<usize> {
    let mut weights = candidates.iter().map(get_weight);
    let (threshold, mut cumulative_weight) = (sample * weights.clone().sum::<f64>(), 0.0);
    weights.position(|weight| {
        cumulative_weight += weight;
        cumulative_weight >= threshold
    })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    const REPLICA_IDS: [NodeId; 3] = [NodeId(7), NodeId(47), NodeId(87)];

    /// Returns the choice of each of 120 coordinators. Only the second replica has the given load.
    fn list_choices(policy: Policy, cost_ms: u64, pending_read_count: u32) -> Vec<NodeId> {
        let mut candidates = REPLICA_IDS.map(|node_id| Candidate {
            node_id,
            share: 1.0,
            cost: Duration::from_millis(10),
            pending_read_count: 0,
            is_saturated: false,
            is_slow: false,
        });
        candidates[1].cost = Duration::from_millis(cost_ms);
        candidates[1].pending_read_count = pending_read_count;
        let choose = |own_id| {
            let sample = (own_id as f64 - 0.5) / 120.0;
            choose_replica(candidates.to_vec(), policy, NodeId(own_id), sample).unwrap()
        };
        (1..=120).map(choose).collect()
    }

    fn count_choices(choices: &[NodeId]) -> [usize; 3] {
        let counts = choices.iter().counts();
        REPLICA_IDS.map(|node_id| counts.get(&node_id).copied().unwrap_or(0))
    }

    #[test]
    fn coordinators_are_divided_evenly_and_leave_a_costly_node_one_by_one() {
        let even_choices = list_choices(Policy::Kept, 10, 0);
        for (cost_ms, expected_counts) in [(10, 38..=42), (14, 38..=42), (17, 17..=23), (20, 0..=0)]
        {
            let choices = list_choices(Policy::Kept, cost_ms, 0);
            let counts = count_choices(&choices);
            assert!(expected_counts.contains(&counts[1]), "{counts:?}");
            assert!(counts[0].abs_diff(counts[2]) <= 6, "{counts:?}");
            for (&old_id, new_id) in even_choices.iter().zip(choices) {
                assert!(old_id == new_id || old_id == REPLICA_IDS[1]);
            }
        }
    }

    #[test]
    fn reads_of_a_saturated_node_are_divided_among_the_replicas_that_are_not_slow() {
        // The first replica has the lowest cost, and all pending reads.
        let count_reads = |saturated_index, slow_index| {
            let candidates =
                [(0, 10, 3), (1, 40, 0), (2, 40, 0)].map(|(index, cost_ms, count)| Candidate {
                    node_id: REPLICA_IDS[index],
                    share: 1.0,
                    cost: Duration::from_millis(cost_ms),
                    pending_read_count: count,
                    is_saturated: index == saturated_index,
                    is_slow: Some(index) == slow_index,
                });
            let samples = (0..90).map(|index| (f64::from(index) + 0.5) / 90.0);
            let choose =
                |sample| choose_replica(candidates.to_vec(), Policy::Kept, NodeId(1), sample);
            count_choices(&Vec::from_iter(samples.filter_map(choose)))
        };
        assert_eq!(count_reads(1, None), [90, 0, 0]);
        assert_eq!(count_reads(0, None), [10, 40, 40]);
        assert_eq!(count_reads(0, Some(2)), [18, 72, 0]);
    }

    #[test]
    fn other_reads_avoid_a_costly_node_and_one_with_pending_reads() {
        for (policy, expected_count) in [(Policy::Random, 14), (Policy::LeastPending, 1)] {
            assert_eq!(count_choices(&list_choices(policy, 20, 0))[1], 0);
            assert_eq!(
                count_choices(&list_choices(policy, 10, 1))[1],
                expected_count
            );
        }
    }
}
