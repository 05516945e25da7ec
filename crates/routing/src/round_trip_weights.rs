//! Moves wide reads away from machines with long round trips. See `journal/decisions/slow-machines.md`.
//!
//! A wide read ends with its slowest part, so even a small share of a slow machine delays most reads.
//! Heartbeats measure every peer, whether or not this coordinator reads from it.

use std::time::Duration;

use liveshard_transport::PeerStatus;

/// Added to each round trip, so that the differences within a fast network have no effect.
const MIN_PART_DURATION: Duration = Duration::from_millis(1);
/// A lower ratio to the shortest round trip is noise.
const MAX_TYPICAL_RATIO: f64 = 1.25;
const MAX_EXPONENT: f64 = 10.0;
/// The exponent falls to zero over this range of the nearest node's CPU permille. Beyond it, the
/// cluster needs the capacity of its slow machines.
const SPARE_CPU_PERMILLE: f64 = 120.0;
const BUSY_CPU_PERMILLE: f64 = 300.0;

/// The weights of the replicas of one shard, relative to the one with the shortest round trip.
pub(crate) struct RoundTripWeights {
    max_typical_duration: Duration,
    exponent: f64,
}

impl RoundTripWeights {
    /// Ignores nodes without a measurement, which includes the coordinator itself.
    pub fn from_statuses<'a>(statuses: impl Iterator<Item = &'a PeerStatus>) -> Self {
        let nearest = statuses
            .filter(|status| !status.recent_round_trip_times.mean.is_zero())
            .min_by_key(|status| status.recent_round_trip_times.mean);
        let nearest = nearest.copied().unwrap_or_default();
        let spare_share = (BUSY_CPU_PERMILLE - f64::from(nearest.gauges.cpu_permille))
            / (BUSY_CPU_PERMILLE - SPARE_CPU_PERMILLE);
        Self {
            max_typical_duration: estimate_part_duration(&nearest).mul_f64(MAX_TYPICAL_RATIO),
            exponent: MAX_EXPONENT * spare_share.clamp(0.0, 1.0),
        }
    }

    /// Returns a value in `0.0..=1.0`.
    pub fn compute_weight(&self, status: &PeerStatus) -> f64 {
        let duration = estimate_part_duration(status);
        if duration <= self.max_typical_duration {
            return 1.0;
        }
        (self.max_typical_duration.div_duration_f64(duration)).powf(self.exponent)
    }
}

fn estimate_part_duration(status: &PeerStatus) -> Duration {
    MIN_PART_DURATION + status.recent_round_trip_times.mean
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the weights in percent.
    fn compute_weights(round_trips_us: [u64; 3], cpu_permille: u16) -> [u32; 3] {
        let statuses = round_trips_us.map(|round_trip_us| {
            let mut status = PeerStatus::default();
            status.recent_round_trip_times.mean = Duration::from_micros(round_trip_us);
            status.gauges.cpu_permille = cpu_permille;
            status
        });
        let weights = RoundTripWeights::from_statuses(statuses.iter());
        statuses.map(|status| (100.0 * weights.compute_weight(&status)).round() as u32)
    }

    #[test]
    fn slow_machine_gets_reads_only_as_the_nearest_one_becomes_busy() {
        let round_trips_us = [3_000, 9_000, 4_000];
        assert_eq!(compute_weights(round_trips_us, 120), [100, 0, 100]);
        assert_eq!(compute_weights(round_trips_us, 210), [100, 3, 100]);
        assert_eq!(compute_weights(round_trips_us, 300), [100; 3]);
    }

    #[test]
    fn fast_network_and_unmeasured_node_change_no_weight() {
        assert_eq!(compute_weights([100, 350, 200], 0), [100; 3]);
        assert_eq!(compute_weights([0, 9_000, 9_000], 0), [100; 3]);
    }
}
