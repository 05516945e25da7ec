//! Spaces the requests to one peer under continuous reads on a slow network. Its packets are costly,
//! and a read already waits for milliseconds. See `journal/decisions/control-packets.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Requests to a nearer peer never wait, because timers have a resolution of 1 ms.
const MIN_ROUND_TRIP_TIME: Duration = Duration::from_millis(1);
const INTERVAL_ROUND_TRIP_COUNT: u32 = 3;
const MAX_INTERVAL: Duration = Duration::from_millis(8);
/// After an idle period, this many requests are sent without a wait.
const BURST_REQUEST_COUNT: u32 = 8;

/// A token bucket with one request per interval.
#[derive(Default)]
pub(super) struct RequestPacer {
    /// When the bucket is full again.
    refill_time: Option<Instant>,
}

impl RequestPacer {
    /// Charges the request that was sent at `send_time`, and returns the earliest time of the next.
    pub fn charge_request(&mut self, send_time: Instant, round_trip_time: Duration) -> Instant {
        if round_trip_time < MIN_ROUND_TRIP_TIME {
            return send_time;
        }
        let interval = MAX_INTERVAL.min(round_trip_time * INTERVAL_ROUND_TRIP_COUNT);
        let burst_duration = interval * BURST_REQUEST_COUNT;
        let debt =
            (self.refill_time.unwrap_or(send_time) - send_time).min(burst_duration) + interval;
        self.refill_time = Some(send_time + debt);
        send_time + debt.saturating_sub(burst_duration)
    }
}
