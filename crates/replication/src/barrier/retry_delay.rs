//! How long a read waits for a peer before it asks every voter.

use std::time::Duration;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
/// Bounds how long a silent peer delays a read.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A read usually needs up to two latencies: that of the request in flight, and that of its own.
const RETRY_LATENCY_COUNT: u32 = 3;
const WINDOW_RESPONSE_COUNT: u32 = 32;

/// Follows the responses of all peers, most of which come from the fast ones.
#[derive(Default)]
pub(super) struct RetryDelay {
    mean_latency: Duration,
    /// How long the `RequestPacer` delays the request after the last response.
    pacing_delay: Duration,
}

impl RetryDelay {
    pub fn record_latency(&mut self, latency: Duration, pacing_delay: Duration) {
        self.pacing_delay = pacing_delay;
        let sum = self.mean_latency * (WINDOW_RESPONSE_COUNT - 1) + latency.min(self.get_delay());
        self.mean_latency = sum / WINDOW_RESPONSE_COUNT;
    }

    /// A read's queries may also wait for the `RequestPacer`.
    pub fn get_read_delay(&self) -> Duration {
        self.get_delay() + self.pacing_delay
    }

    /// The time after which a request is overdue.
    pub fn get_delay(&self) -> Duration {
        (self.mean_latency * RETRY_LATENCY_COUNT).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
    }
}
