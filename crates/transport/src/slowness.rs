//! Measures which machines are slow. See `journal/decisions/slow-machines.md`.
//!
//! A node cannot measure its own pauses, because it sends heartbeats only while it runs. So each peer
//! tells it the round trip that it measures, and the node publishes the median of those.

use std::{collections::BTreeSet, time::Duration};

use liveshard_model::NodeId;
use tokio::time::Instant;

use crate::{HEARTBEAT_INTERVAL, Transport, transport::Shared};

/// The mean covers about `WINDOW_DURATION`, so rare heartbeats find a slow peer no later.
const WINDOW_DURATION: Duration = Duration::from_secs(5);
const MIN_WINDOW_SAMPLE_COUNT: u32 = 4;
const MAX_WINDOW_SAMPLE_COUNT: u32 = 8;
/// Bound a sample relative to the mean, so that one stall has little effect.
const MAX_SAMPLE_FACTOR: u32 = 4;
const MAX_SAMPLE_MARGIN: Duration = Duration::from_millis(8);
/// A starved node answers promptly once its work has moved away, which must not return at once.
const PEAK_HALF_LIFE: Duration = Duration::from_secs(5);
/// A node is clearly slower than another from this multiple of its round trip, plus the margin.
const SLOW_FACTOR: u32 = 3;
const SLOW_MARGIN: Duration = Duration::from_millis(10);

/// The heartbeat round trips to one peer. Zero before the first sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoundTripTimes {
    pub mean: Duration,
    /// The largest recent `mean`.
    pub peak: Duration,
}

impl RoundTripTimes {
    /// `interval` is the time since the previous sample.
    pub(crate) fn add_sample(&mut self, sample: Duration, interval: Duration) {
        let sample = sample.min(self.mean * MAX_SAMPLE_FACTOR + MAX_SAMPLE_MARGIN);
        let sample_count = (WINDOW_DURATION.div_duration_f32(interval) as u32)
            .clamp(MIN_WINDOW_SAMPLE_COUNT, MAX_WINDOW_SAMPLE_COUNT);
        self.mean = (self.mean * (sample_count - 1) + sample) / sample_count;
        let decay = 0.5_f64.powf(interval.div_duration_f64(PEAK_HALF_LIFE));
        self.peak = self.mean.max(self.peak.mul_f64(decay));
    }
}

/// This node's `PeerStatus::typical_round_trip_time`.
#[derive(Default)]
pub(crate) struct OwnRoundTripTime {
    pub value: Option<Duration>,
    update_time: Option<Instant>,
}

impl Shared {
    /// Recomputes the value at most once per `HEARTBEAT_INTERVAL`.
    pub(crate) fn refresh_own_round_trip_time(&self) -> Option<Duration> {
        let mut own = self.own_round_trip_time.lock();
        if (own.update_time).is_none_or(|time| time.elapsed() >= HEARTBEAT_INTERVAL) {
            let peers = self.select_peers(|peer| peer.get_status().is_connected());
            let reports = (peers.iter()).map(|peer| peer.state.lock().reported_round_trip_time);
            own.value = find_lower_median(reports.flatten().collect());
            own.update_time = Some(Instant::now());
        }
        own.value
    }
}

/// Of two reports, one may come from the slow node.
fn find_lower_median(mut durations: Vec<Duration>) -> Option<Duration> {
    let index = durations.len().checked_sub(1)? / 2;
    Some(*durations.select_nth_unstable(index).1)
}

fn is_clearly_longer(duration: Option<Duration>, other: Option<Duration>) -> bool {
    (duration.zip(other)).is_some_and(|(time, other)| time >= other * SLOW_FACTOR + SLOW_MARGIN)
}

impl crate::PeerStatus {
    /// See `Transport::is_clearly_slower`.
    pub fn is_clearly_slower(&self, other: &Self) -> bool {
        is_clearly_longer(self.typical_round_trip_time, other.typical_round_trip_time)
    }
}

impl Transport {
    /// Whether most peers need several times as long for a heartbeat to `node_id` as to `other_id`.
    /// False below cluster version 5.
    pub fn is_clearly_slower(&self, node_id: NodeId, other_id: NodeId) -> bool {
        (self.get_peer_status(node_id)).is_clearly_slower(&self.get_peer_status(other_id))
    }

    /// Returns the nodes that are clearly slower than the median node, which may include this one.
    pub fn list_slow_nodes(&self) -> BTreeSet<NodeId> {
        let node_ids = self.list_peers().into_iter().chain([self.get_node_id()]);
        let times = node_ids.map(|id| (id, self.get_peer_status(id).typical_round_trip_time));
        let times = Vec::from_iter(times);
        let median = find_lower_median(times.iter().filter_map(|(_, time)| *time).collect());
        (times.into_iter())
            .filter_map(|(node_id, time)| is_clearly_longer(time, median).then_some(node_id))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_makes_no_node_slow_and_lasting_delays_are_forgotten_slowly() {
        let mut times = RoundTripTimes::default();
        let mut is_slow_after = |sample_count, sample_ms| {
            for _ in 0..sample_count {
                times.add_sample(Duration::from_millis(sample_ms), HEARTBEAT_INTERVAL);
            }
            is_clearly_longer(Some(times.peak), Some(Duration::from_millis(1)))
        };
        assert!(!is_slow_after(20, 1));
        assert!(!is_slow_after(1, 2000));
        assert!(is_slow_after(10, 60));
        assert!(is_slow_after(50, 1));
        assert!(!is_slow_after(50, 1));
    }
}
