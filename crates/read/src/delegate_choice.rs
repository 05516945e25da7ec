//! Chooses the node that coordinates a wide search. See `journal/decisions/search-delegation.md`.
//!
//! The delegates are the first nodes of [`DelegateWeights`](crate::delegate_weights::DelegateWeights),
//! and share all searches by their weights. Each node derives their number from its own search rate.
//! Nodes that disagree on that number still share most delegates, and otherwise only get smaller frames.

use std::{
    collections::{BTreeMap, VecDeque},
    f64::consts::GOLDEN_RATIO,
    time::Duration,
};

use liveshard_model::NodeId;
use tokio::time::Instant;

/// The scans of a frame run one after another. At twice this rate, they take so long that the
/// latency doubles, for a sixth less CPU time.
const MAX_DELEGATE_RATE: f64 = 500.0;
/// Keeps a delegate within about a quarter of its CPU time.
const MAX_DELEGATE_RATE_PER_CORE: f64 = 250.0;
/// Bounds the first-round parts per second of a delegate. With the later round, those of 40 nodes and
/// 1536 dimensions are about 35 MB/s.
const MAX_DELEGATE_PART_RATE: f64 = 12_000.0;
/// From this mean latency on, the nodes of the delegates' covers may be saturated.
const SATURATED_LATENCY: Duration = Duration::from_millis(50);
/// The rate is that of the last searches within these bounds.
const MIN_WINDOW_SEARCH_COUNT: usize = 8;
const WINDOW_SEARCH_COUNT: u32 = 64;
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(2);
/// The window restarts once this many searches have arrived at this multiple of its rate. Random
/// arrivals do so after one search in a thousand.
const STEP_SEARCH_COUNT: usize = 16;
const STEP_FACTOR: f64 = 2.5;
/// A delegate that has declined a search or lost to a hedge gets none for this long.
const PENALTY_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(crate) struct SearchLoad {
    /// Searches per second.
    search_rate: f64,
    mean_latency: Duration,
}

/// What the choice of a delegate depends on, other than the load.
#[derive(Clone, Copy)]
pub(crate) struct Topology<'a> {
    /// All nodes with their weights, in the order in which they become delegates.
    pub nodes: &'a [(NodeId, f64)],
    pub own_id: NodeId,
    pub core_count: usize,
    /// The number of nodes that one search reads.
    pub cover_node_count: usize,
    pub replication_factor: usize,
    /// See [`ReadOptions::min_delegated_search_rate`](crate::ReadOptions::min_delegated_search_rate).
    pub min_total_rate: f64,
}

impl Topology<'_> {
    /// Returns the delegate for a search and then its substitutes, or `None` if this node's own share
    /// includes the search. `sample` is uniform in `0.0..1.0`.
    ///
    /// Shares are in multiples of one node's search rate. The searches that exceed the shares of their
    /// nodes fill the other shares in the order of `nodes`, so each node uses few delegates.
    pub fn iterate_delegates(
        self,
        load: SearchLoad,
        sample: f64,
    ) -> Option<impl Iterator<Item = NodeId>> {
        let own_index = self.nodes.iter().position(|node| node.0 == self.own_id)?;
        if self.get_total_rate(load) < self.min_total_rate && sample < self.nodes[own_index].1 {
            return None;
        }
        let delegates = &self.nodes[..self.count_delegates(load)];
        let total_weight: f64 = delegates.iter().map(|node| node.1).sum();
        let get_share = |index: usize| {
            (delegates.get(index))
                .map_or(0.0, |node| node.1 * self.nodes.len() as f64 / total_weight)
        };
        let count_forwarded = |index| (1.0 - get_share(index)).max(0.0);
        if sample >= count_forwarded(own_index) {
            return None;
        }
        let mut offset = sample + (0..own_index).map(count_forwarded).sum::<f64>();
        let index = (0..delegates.len()).find(|&index| {
            offset -= (get_share(index) - 1.0).max(0.0);
            offset < 0.0
        })?;
        let nodes = self.nodes[index..].iter().chain(&self.nodes[..index]);
        Some(nodes.filter(|node| node.1 > 0.0).map(|node| node.0))
    }

    /// Assumes that each node has `load`.
    fn get_total_rate(self, load: SearchLoad) -> f64 {
        load.search_rate * self.nodes.len() as f64
    }

    fn count_delegates(self, load: SearchLoad) -> usize {
        let max_rate = MAX_DELEGATE_RATE
            .min(MAX_DELEGATE_RATE_PER_CORE * self.core_count as f64)
            .min(MAX_DELEGATE_PART_RATE / self.cover_node_count as f64);
        // A delegate reads one replica of each shard, so fewer delegates leave nodes idle.
        let min_count = match load.mean_latency < SATURATED_LATENCY {
            true => 1,
            false => self.replication_factor,
        };
        let mut missing_weight = (self.get_total_rate(load) / max_rate).max(min_count as f64);
        let last_index = self.nodes.iter().position(|node| {
            missing_weight -= node.1;
            missing_weight < 0.5
        });
        last_index.map_or(self.nodes.len(), |index| index + 1)
    }
}

/// The recent wide searches of this node's own clients.
#[derive(Default)]
pub(crate) struct SearchHistory {
    arrival_times: VecDeque<Instant>,
    mean_latency: Option<Duration>,
    penalty_end_times: BTreeMap<NodeId, Instant>,
    last_sample: f64,
}

impl SearchHistory {
    /// Returns `None` if too few searches have arrived recently.
    pub fn record_arrival(&mut self, now: Instant) -> Option<SearchLoad> {
        self.penalty_end_times.retain(|_, end_time| now < *end_time);
        let times = &mut self.arrival_times;
        let expired_count = times.partition_point(|&time| now - time > MAX_WINDOW_DURATION);
        times.drain(..expired_count.max(times.len().saturating_sub(WINDOW_SEARCH_COUNT as usize)));
        let get_rate =
            |count: usize| count as f64 / (now - times[times.len() - count]).as_secs_f64();
        let mut search_count = times.len();
        if search_count > STEP_SEARCH_COUNT
            && get_rate(STEP_SEARCH_COUNT) > STEP_FACTOR * get_rate(search_count)
        {
            search_count = MIN_WINDOW_SEARCH_COUNT;
        }
        let search_rate = (search_count >= MIN_WINDOW_SEARCH_COUNT).then(|| get_rate(search_count));
        times.drain(..times.len() - search_count);
        times.push_back(now);
        search_rate.map(|search_rate| SearchLoad {
            search_rate,
            mean_latency: self.get_mean_latency(),
        })
    }

    /// Returns the next value of an evenly spread sequence in `0.0..1.0`.
    pub fn draw_sample(&mut self) -> f64 {
        self.last_sample = (self.last_sample + GOLDEN_RATIO).fract();
        self.last_sample
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let mean = self.mean_latency.get_or_insert(latency);
        *mean = (*mean * (WINDOW_SEARCH_COUNT - 1) + latency) / WINDOW_SEARCH_COUNT;
    }

    pub fn get_mean_latency(&self) -> Duration {
        self.mean_latency.unwrap_or_default()
    }

    pub fn penalize_delegate(&mut self, node_id: NodeId) {
        (self.penalty_end_times).insert(node_id, Instant::now() + PENALTY_DURATION);
    }

    pub fn is_penalized(&self, node_id: NodeId) -> bool {
        self.penalty_end_times.contains_key(&node_id)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn create_nodes(get_weight: impl Fn(u64) -> f64) -> Vec<(NodeId, f64)> {
        Vec::from_iter((0..120).map(|index| (NodeId(index), get_weight(index))))
    }

    fn create_topology(nodes: &[(NodeId, f64)], own_id: NodeId) -> Topology<'_> {
        Topology {
            nodes,
            own_id,
            core_count: 4,
            cover_node_count: 40,
            replication_factor: 3,
            min_total_rate: crate::ReadOptions::default().min_delegated_search_rate,
        }
    }

    fn create_load(search_rate: f64, latency_ms: u64) -> SearchLoad {
        SearchLoad {
            search_rate,
            mean_latency: Duration::from_millis(latency_ms),
        }
    }

    #[test]
    fn rate_follows_a_step_and_expires_while_idle() {
        let (mut history, mut now) = (SearchHistory::default(), Instant::now());
        for (search_count, interval_ms, expected) in [
            (8, 50, None),
            (1, 50, Some(20)),
            (64, 50, Some(20)),
            (16, 5, Some(200)),
            (64, 4, Some(250)),
            (1, 3_000, None),
        ] {
            let loads = (0..search_count).map(|_| {
                now += Duration::from_millis(interval_ms);
                history.record_arrival(now)
            });
            let load = loads.collect_vec().pop().unwrap();
            assert_eq!(load.map(|load| load.search_rate.round() as u32), expected);
        }
    }

    #[test]
    fn delegate_count_follows_the_rate_the_cores_and_the_parts() {
        let nodes = create_nodes(|_| 1.0);
        let search_rates = [1.0, 6.0, 80.0, 165.0, 667.0, f64::INFINITY];
        for (core_count, cover_node_count, latency_ms, expected) in [
            (8, 20, 20, [1, 1, 19, 40, 120, 120]),
            (8, 20, 50, [3, 3, 19, 40, 120, 120]),
            (1, 20, 20, [1, 3, 38, 79, 120, 120]),
            (8, 40, 20, [1, 2, 32, 66, 120, 120]),
        ] {
            let topology = Topology {
                core_count,
                cover_node_count,
                ..create_topology(&nodes, NodeId(0))
            };
            let loads = search_rates.map(|rate| create_load(rate, latency_ms));
            assert_eq!(loads.map(|load| topology.count_delegates(load)), expected);
        }
    }

    /// Returns the coordinators of 100 searches of each of `nodes`.
    fn list_coordinators(nodes: &[(NodeId, f64)], search_rate: f64) -> Vec<Vec<NodeId>> {
        Vec::from_iter(nodes.iter().map(|&(own_id, _)| {
            Vec::from_iter((0..100).map(|index| {
                let (load, sample) = (
                    create_load(search_rate, 20),
                    (f64::from(index) + 0.5) / 100.0,
                );
                let node_ids = create_topology(nodes, own_id).iterate_delegates(load, sample);
                node_ids.map_or(own_id, |mut node_ids| node_ids.next().unwrap())
            }))
        }))
    }

    #[test]
    fn delegates_get_shares_by_their_weights_and_keep_their_own_searches() {
        let nodes = create_nodes(|index| [1.0, 0.5, 0.0, 1.0][index as usize % 4]);
        // The searches of a delegate with a weight of 1, and the number of nodes that have any.
        for (search_rate, full_count, expected) in [(25.0, 1200, 12), (667.0, 160, 90)] {
            let coordinators = list_coordinators(&nodes, search_rate);
            let counts = coordinators.iter().flatten().counts();
            assert_eq!(counts.len(), expected);
            for (&node_id, count) in counts {
                let index = node_id.0 as usize;
                assert_eq!(count as f64, nodes[index].1 * f64::from(full_count));
                let kept_count = coordinators[index]
                    .iter()
                    .filter(|&&id| id == node_id)
                    .count();
                assert_eq!(kept_count, count.min(100));
            }
            assert!(
                coordinators
                    .iter()
                    .all(|ids| ids.iter().unique().count() <= 3)
            );
        }
    }

    #[test]
    fn only_nodes_with_low_weights_forward_searches_while_idle() {
        let nodes = create_nodes(|index| [1.0, 0.5, 0.0][index as usize % 3]);
        for (node_ids, (own_id, weight)) in list_coordinators(&nodes, 1.0).iter().zip(nodes) {
            let kept_count = (100.0 * weight) as usize;
            let expected = [vec![own_id; kept_count], vec![NodeId(0); 100 - kept_count]];
            assert_eq!(*node_ids, expected.concat());
        }
    }

    #[test]
    fn equal_nodes_keep_their_searches_while_idle_and_with_full_frames() {
        let nodes = create_nodes(|_| 1.0);
        for search_rate in [1.0, 667.0] {
            let expected = Vec::from_iter(nodes.iter().map(|node| vec![node.0; 100]));
            assert_eq!(list_coordinators(&nodes, search_rate), expected);
        }
    }
}
