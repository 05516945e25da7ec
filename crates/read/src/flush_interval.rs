//! Chooses how long the parts of wide reads wait for a frame. See `journal/decisions/read-frames.md`.

use std::time::Duration;

use parking_lot::Mutex;

/// Each frame costs two packets, so the shortest interval grows with the peers of a read.
const BASE_INTERVAL: Duration = Duration::from_millis(4);
const INTERVAL_PER_PEER: Duration = Duration::from_micros(200);
const MAX_INTERVAL: Duration = Duration::from_millis(25);
/// The interval as a multiple of a read's mean duration. A read ends with its slowest part, so frames
/// grow as soon as one replica set saturates.
const DURATION_FACTOR: f64 = 0.25;
const WINDOW_READ_COUNT: u32 = 128;
/// Bounds a sample, so that a few stalled reads have little effect.
const MAX_SAMPLE: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct FlushInterval {
    mean_read_duration: Mutex<Duration>,
}

impl FlushInterval {
    pub fn get_interval(&self, peer_count: u32) -> Duration {
        let interval = self.mean_read_duration.lock().mul_f64(DURATION_FACTOR);
        let min_interval = BASE_INTERVAL + INTERVAL_PER_PEER * peer_count;
        interval.max(min_interval).min(MAX_INTERVAL)
    }

    /// `duration` is that of a short read that has chosen its replicas, such as a first round.
    pub fn record_read(&self, duration: Duration) {
        let mean = &mut *self.mean_read_duration.lock();
        *mean = (*mean * (WINDOW_READ_COUNT - 1) + duration.min(MAX_SAMPLE)) / WINDOW_READ_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_follows_the_peer_count_and_lasting_delays() {
        let interval = FlushInterval::default();
        // The intervals in ms for 10, 40 and 400 peers.
        for (read_count, duration_ms, expected) in [
            (6, 10_000, [6, 12, 25]),
            (1_000, 62, [15, 15, 25]),
            (1_000, 500, [25, 25, 25]),
            (1_000, 5, [6, 12, 25]),
        ] {
            (0..read_count).for_each(|_| interval.record_read(Duration::from_millis(duration_ms)));
            let intervals = [10, 40, 400].map(|count| interval.get_interval(count).as_millis());
            assert_eq!(intervals, expected);
        }
    }
}
