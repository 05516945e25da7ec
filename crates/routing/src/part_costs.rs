//! Estimates how long each node needs for a part of a read. See `journal/decisions/read-routing.md`.
//!
//! The estimate omits the read barrier. A healthy replica's barrier waits for its slow partner, and
//! would make it look as slow as that one.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::NodeId;
use liveshard_transport::RoundTripTimes;
use tokio::time::Instant;

/// Added to each cost, so that the differences between idle nodes have no effect.
const MIN_COST: Duration = Duration::from_millis(1);
/// The numbers of parts over which one node and all nodes are averaged.
const NODE_WINDOW_PART_COUNT: u32 = 16;
const TOTAL_WINDOW_PART_COUNT: u32 = 256;
/// Bounds a sample relative to the node's mean plus `MIN_COST`, so that one stall has little effect.
const MAX_SAMPLE_FACTOR: u32 = 4;
/// An unused node yields no samples, so its mean returns to that of all nodes with this half-life.
const SERVICE_TIME_HALF_LIFE: Duration = Duration::from_secs(2);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);

/// A service time is that of a call without its round trip and its barrier: the queues and the scan.
#[derive(Default)]
pub(crate) struct PartCosts {
    /// The mean service time of each node, and the time of its last sample.
    service_times: BTreeMap<NodeId, (Duration, Instant)>,
    mean_service_time: Duration,
}

impl PartCosts {
    /// `duration` is that of a call without its barrier.
    pub fn record_part(
        &mut self,
        node_id: NodeId,
        duration: Duration,
        round_trip_times: RoundTripTimes,
        now: Instant,
    ) {
        let mean = self.estimate_service_time(node_id, now);
        let sample = (duration.saturating_sub(round_trip_times.mean)).min(compute_max_sample(mean));
        self.mean_service_time =
            add_sample(self.mean_service_time, sample, TOTAL_WINDOW_PART_COUNT);
        self.store_service_time(
            node_id,
            add_sample(mean, sample, NODE_WINDOW_PART_COUNT),
            now,
        );
    }

    /// Counts as a slow part, but no number of failures raises the cost beyond that of one.
    pub fn record_failure(&mut self, node_id: NodeId, now: Instant) {
        let mean = self.estimate_service_time(node_id, now);
        let sample = mean.max(compute_max_sample(self.mean_service_time));
        self.store_service_time(
            node_id,
            add_sample(mean, sample, NODE_WINDOW_PART_COUNT),
            now,
        );
    }

    fn store_service_time(&mut self, node_id: NodeId, mean: Duration, now: Instant) {
        if self.service_times.insert(node_id, (mean, now)).is_none() {
            (self.service_times).retain(|_, (_, time)| now - *time < MAX_SAMPLE_AGE);
        }
    }

    pub fn estimate_cost(
        &self,
        node_id: NodeId,
        round_trip_times: RoundTripTimes,
        now: Instant,
    ) -> Duration {
        MIN_COST + round_trip_times.peak + self.estimate_service_time(node_id, now)
    }

    fn estimate_service_time(&self, node_id: NodeId, now: Instant) -> Duration {
        let Some(&(mean, sample_time)) = self.service_times.get(&node_id) else {
            return self.mean_service_time;
        };
        let weight = (-(now - sample_time).div_duration_f64(SERVICE_TIME_HALF_LIFE)).exp2();
        mean.mul_f64(weight) + self.mean_service_time.mul_f64(1.0 - weight)
    }
}

fn compute_max_sample(mean: Duration) -> Duration {
    (mean + MIN_COST) * MAX_SAMPLE_FACTOR
}

fn add_sample(mean: Duration, sample: Duration, window_count: u32) -> Duration {
    (mean * (window_count - 1) + sample) / window_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cost_follows_lasting_delays_and_returns_to_the_mean_without_samples() {
        let (mut costs, now) = (PartCosts::default(), Instant::now());
        let mut record_parts = |node_id, part_count, duration_ms| {
            let (node_id, times) = (NodeId(node_id), RoundTripTimes::default());
            for _ in 0..part_count {
                costs.record_part(node_id, Duration::from_millis(duration_ms), times, now);
            }
            [now, now + 5 * SERVICE_TIME_HALF_LIFE]
                .map(|time| costs.estimate_cost(node_id, times, time).as_millis())
        };
        assert_eq!(record_parts(1, 2000, 4), [4, 4]);
        assert_eq!(record_parts(2, 1, 1000), [5, 5]);
        assert_eq!(record_parts(3, 16, 20), [15, 6]);
    }

    #[test]
    fn round_trips_of_a_fast_network_give_similar_costs() {
        let (costs, now) = (PartCosts::default(), Instant::now());
        let [low_cost, high_cost] = [100, 350].map(|round_trip_us| {
            let mean = Duration::from_micros(round_trip_us);
            costs.estimate_cost(NodeId(1), RoundTripTimes { mean, peak: mean }, now)
        });
        let ratio = high_cost.div_duration_f64(low_cost);
        assert!((1.0..1.4).contains(&ratio), "the cost ratio is {ratio}");
    }
}
