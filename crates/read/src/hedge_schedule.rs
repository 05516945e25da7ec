//! When a pending part may be hedged. See `journal/decisions/slow-machines.md`.
//!
//! Any part may be hedged after the router's hedge delay. A part of a wide read is also checked at
//! earlier times, because that read ends with the slowest of many.

use std::time::Duration;

use tokio::time::Instant;

/// The first early check and the interval of the later ones, as shares of the hedge delay.
const FIRST_CHECK_SHARE: f64 = 0.375;
const CHECK_INTERVAL_SHARE: f64 = 0.125;
/// An earlier hedge would cost CPU time for a gain that no client notices.
const MIN_FIRST_CHECK_DELAY: Duration = Duration::from_millis(8);

pub(crate) struct HedgeSchedule {
    check_time: Instant,
    check_interval: Duration,
    regular_time: Instant,
}

impl HedgeSchedule {
    /// `flush_interval` is `None` unless the part is the first attempt of a wide read.
    pub fn new(hedge_delay: Duration, flush_interval: Option<Duration>) -> Self {
        let now = Instant::now();
        let regular_time = now + hedge_delay + flush_interval.unwrap_or_default();
        let first_delay = MIN_FIRST_CHECK_DELAY.max(hedge_delay.mul_f64(FIRST_CHECK_SHARE));
        Self {
            check_time: flush_interval.map_or(regular_time, |_| now + first_delay),
            check_interval: hedge_delay.mul_f64(CHECK_INTERVAL_SHARE),
            regular_time,
        }
    }

    pub fn get_check_time(&self) -> Instant {
        self.check_time.min(self.regular_time)
    }

    pub fn get_regular_time(&self) -> Instant {
        self.regular_time
    }

    pub fn is_early(&self) -> bool {
        self.check_time < self.regular_time
    }

    pub fn advance_check_time(&mut self) {
        self.check_time = Instant::now() + self.check_interval;
    }
}
