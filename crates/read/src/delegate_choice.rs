//! Chooses the node that coordinates a wide search. See `journal/decisions/search-delegation.md`.
//!
//! The delegates are the first few nodes of the map, counted from an index that rotates with the wall
//! clock. Each node derives their number from its own search rate. Nodes that disagree on that number
//! or on the time still share most delegates, and otherwise only get smaller frames.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use liveshard_model::NodeId;
use tokio::time::Instant;

/// A cluster with fewer searches per second is nearly idle, and would only answer later.
const MIN_TOTAL_RATE: f64 = 400.0;
/// The scans of a frame run one after another. At twice this rate, they take so long that the
/// latency doubles, for a sixth less CPU time.
const MAX_DELEGATE_RATE: f64 = 500.0;
/// Keeps a delegate within about a quarter of its CPU time.
const MAX_DELEGATE_RATE_PER_CORE: f64 = 250.0;
/// With fewer nodes per delegate, the additional call costs as much as the larger frames save.
const MIN_NODES_PER_DELEGATE: usize = 3;
/// A delegate of wider searches sends over 10,000 parts per second, which saturates its link. On 120
/// machines that halved the throughput. See `journal/decisions/slow-machines.md`.
const MAX_COVER_NODE_COUNT: usize = 20;
/// Much longer than the skew of synchronized clocks.
const ROTATION_INTERVAL: Duration = Duration::from_millis(500);
/// From this mean latency on, the nodes of the delegates' covers may be saturated.
const SATURATED_LATENCY: Duration = Duration::from_millis(50);
/// The rate is that of the last searches within these bounds.
const MIN_WINDOW_SEARCH_COUNT: usize = 8;
const WINDOW_SEARCH_COUNT: u32 = 64;
const MAX_WINDOW_DURATION: Duration = Duration::from_secs(2);
/// A delegate that has declined a search or lost to a hedge gets none for this long.
const PENALTY_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(crate) struct SearchLoad {
    /// Searches per second.
    search_rate: f64,
    mean_latency: Duration,
}

/// What the choice of a delegate depends on, other than the load.
#[derive(Clone, Copy)]
pub(crate) struct Topology {
    pub node_count: usize,
    pub own_index: usize,
    pub core_count: usize,
    /// The number of nodes that one search reads.
    pub cover_node_count: usize,
    pub replication_factor: usize,
}

impl Topology {
    /// Returns the indexes of the delegates in the order of preference, and then that of the next
    /// delegate of the rotation. Returns none if delegation saves nothing.
    pub fn iterate_delegate_indexes(
        self,
        load: SearchLoad,
        unix_time: Duration,
    ) -> impl Iterator<Item = usize> {
        let (node_count, delegate_count) = (self.node_count, self.count_delegates(load));
        let rotation_count = unix_time.as_millis() / ROTATION_INTERVAL.as_millis();
        let first_index = (rotation_count % node_count as u128) as usize;
        let own_offset = (self.own_index + node_count - first_index) % node_count;
        (own_offset..own_offset + delegate_count)
            .map(move |offset| offset % delegate_count)
            .chain((delegate_count > 0).then_some(delegate_count))
            .map(move |offset| (first_index + offset) % node_count)
    }

    /// Assumes that each node has `load`.
    fn count_delegates(self, load: SearchLoad) -> usize {
        let total_rate = load.search_rate * self.node_count as f64;
        let max_rate = MAX_DELEGATE_RATE.min(MAX_DELEGATE_RATE_PER_CORE * self.core_count as f64);
        // A delegate reads one replica of each shard, so fewer delegates leave nodes idle.
        let min_count = match load.mean_latency < SATURATED_LATENCY {
            true => 1,
            false => self.replication_factor,
        };
        let count = ((total_rate / max_rate).round() as usize).max(min_count);
        let saves_messages =
            total_rate >= MIN_TOTAL_RATE && count <= self.node_count / MIN_NODES_PER_DELEGATE;
        if saves_messages && self.cover_node_count <= MAX_COVER_NODE_COUNT {
            count
        } else {
            0
        }
    }
}

/// The recent wide searches of this node's own clients.
#[derive(Default)]
pub(crate) struct SearchHistory {
    arrival_times: VecDeque<Instant>,
    mean_latency: Option<Duration>,
    penalty_end_times: BTreeMap<NodeId, Instant>,
}

impl SearchHistory {
    /// Returns `None` if too few searches have arrived recently.
    pub fn record_arrival(&mut self, now: Instant) -> Option<SearchLoad> {
        self.penalty_end_times.retain(|_, end_time| now < *end_time);
        let times = &mut self.arrival_times;
        let expired_count = times.partition_point(|&time| now - time > MAX_WINDOW_DURATION);
        times.drain(..expired_count.max(times.len().saturating_sub(WINDOW_SEARCH_COUNT as usize)));
        let search_count = times.len();
        times.push_back(now);
        (search_count >= MIN_WINDOW_SEARCH_COUNT).then(|| SearchLoad {
            search_rate: search_count as f64 / (now - self.arrival_times[0]).as_secs_f64(),
            mean_latency: self.get_mean_latency(),
        })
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

    fn create_topology(own_index: usize, core_count: usize) -> Topology {
        Topology {
            node_count: 120,
            own_index,
            core_count,
            cover_node_count: MAX_COVER_NODE_COUNT,
            replication_factor: 3,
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
            (64, 2, Some(500)),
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
    fn nodes_delegate_only_between_idle_and_full_frames() {
        let search_rates = [1.0, 6.0, 80.0, 165.0, 667.0, f64::INFINITY];
        for (core_count, latency_ms, expected) in [
            (8, 20, [0, 1, 19, 40, 0, 0]),
            (8, 50, [0, 3, 19, 40, 0, 0]),
            (1, 20, [0, 3, 38, 0, 0, 0]),
        ] {
            let topology = create_topology(0, core_count);
            let counts =
                search_rates.map(|rate| topology.count_delegates(create_load(rate, latency_ms)));
            assert_eq!(counts, expected);
        }
    }

    #[test]
    fn searches_of_too_many_nodes_are_not_concentrated() {
        let mut topology = create_topology(0, 8);
        topology.cover_node_count += 1;
        assert_eq!(topology.count_delegates(create_load(80.0, 20)), 0);
    }

    #[test]
    fn delegates_get_equal_shares_and_keep_their_own_searches() {
        for rotation_count in [0, 1, 115, 1_000] {
            let choices = Vec::from_iter((0..120).map(|own_index| {
                let mut indexes = create_topology(own_index, 8).iterate_delegate_indexes(
                    create_load(40.0, 20),
                    ROTATION_INTERVAL * rotation_count,
                );
                indexes.next().unwrap()
            }));
            let counts = choices.iter().counts();
            assert!(counts.contains_key(&(rotation_count as usize % 120)));
            for (&index, count) in counts {
                assert_eq!((choices[index], count), (index, 12));
            }
        }
    }
}
