//! The retry policy of all crates.

use std::{fmt::Display, io, time::Duration};

use tokio::time::{Instant, sleep};

/// The delays between the attempts of one operation.
///
/// Each delay is a quarter of the time since the first failure, within the bounds of the preset.
/// Delays therefore grow exponentially, yet prolong an outage by at most a quarter, or by the
/// minimum delay. They depend only on `tokio::time`, so they are deterministic in simulation.
#[derive(Clone, Debug)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    timeout: Duration,
    first_failure_time: Option<Instant>,
}

impl Backoff {
    /// Delays of 1 to 100 ms, for a cheap attempt that a client or a failover waits for.
    pub const fn for_foreground() -> Self {
        Self::new(Duration::from_millis(1), Duration::from_millis(100))
    }

    /// Delays of 100 ms to 1 s, for a cheap attempt of a background task.
    pub const fn for_background() -> Self {
        Self::new(Duration::from_millis(100), Duration::from_secs(1))
    }

    /// Delays of 200 ms to 10 s, for an attempt that reads, writes or sends whole files.
    pub const fn for_bulk_io() -> Self {
        Self::new(Duration::from_millis(200), Duration::from_secs(10))
    }

    /// Prefer a preset. Panics if `min_delay` is zero or exceeds `max_delay`.
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        assert!(!min_delay.is_zero() && min_delay.as_nanos() <= max_delay.as_nanos());
        Self {
            min_delay,
            max_delay,
            timeout: Duration::MAX,
            first_failure_time: None,
        }
    }

    /// Expires `timeout` after the first failure. By default, a backoff never expires.
    pub const fn with_timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout;
        self
    }

    /// Records a success, so that the next failure counts as the first.
    pub fn record_success(&mut self) {
        self.first_failure_time = None;
    }

    /// Records a failure, and returns the delay before the next attempt.
    pub fn record_failure(&mut self) -> Duration {
        self.first_failure_time.get_or_insert_with(Instant::now);
        (self.get_outage_duration() / 4).clamp(self.min_delay, self.max_delay)
    }

    /// Returns the time since the first failure, or zero before it.
    pub fn get_outage_duration(&self) -> Duration {
        self.first_failure_time
            .map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn is_expired(&self) -> bool {
        self.get_outage_duration() >= self.timeout
    }

    /// Records a failure, and sleeps until the next attempt is due.
    pub async fn wait_for_retry(&mut self) {
        sleep(self.record_failure()).await;
    }

    /// Calls `attempt` until it succeeds, `is_transient` rejects its error, or the backoff expires.
    pub async fn retry_operation<T, E, F: Future<Output = Result<T, E>>>(
        mut self,
        mut attempt: impl FnMut() -> F,
        mut is_transient: impl FnMut(&E) -> bool,
    ) -> Result<T, E> {
        loop {
            match attempt().await {
                Err(error) if !self.is_expired() && is_transient(&error) => {}
                result => return result,
            }
            self.wait_for_retry().await;
        }
    }
}

pub trait DiskError: Display {
    fn is_disk_full(&self) -> bool;
}

impl DiskError for io::Error {
    fn is_disk_full(&self) -> bool {
        self.kind() == io::ErrorKind::StorageFull
    }
}

impl DiskError for liveshard_model::Error {
    fn is_disk_full(&self) -> bool {
        matches!(self, Self::DiskFull(_))
    }
}

/// Calls `attempt` until it does not fail for lack of disk space. `purpose` completes the log message.
pub async fn retry_on_full_disk<T, E: DiskError, F: Future<Output = Result<T, E>>>(
    purpose: &str,
    attempt: impl FnMut() -> F,
) -> Result<T, E> {
    let is_disk_full = |error: &E| {
        let is_full = error.is_disk_full();
        if is_full {
            tracing::warn!(%error, "waiting for free disk space to {purpose}");
        }
        is_full
    };
    (Backoff::for_background().retry_operation(attempt, is_disk_full)).await
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delays_grow_to_the_maximum_and_restart_after_a_success() {
        let mut backoff = Backoff::for_background();
        assert_eq!(backoff.record_failure(), Duration::from_millis(100));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(backoff.record_failure(), Duration::from_millis(500));
        sleep(Duration::from_secs(60)).await;
        assert_eq!(backoff.record_failure(), Duration::from_secs(1));
        backoff.record_success();
        assert_eq!(backoff.record_failure(), Duration::from_millis(100));
    }

    #[tokio::test(start_paused = true)]
    async fn retries_prolong_an_outage_by_at_most_a_quarter() {
        for outage_duration in [1, 7, 30].map(Duration::from_secs) {
            let start_time = Instant::now();
            let attempt = || {
                ready(
                    (start_time.elapsed() >= outage_duration)
                        .then_some(())
                        .ok_or(()),
                )
            };
            let result = Backoff::for_bulk_io().retry_operation(attempt, |()| true);
            assert_eq!(result.await, Ok(()));
            assert!(start_time.elapsed() <= outage_duration * 5 / 4);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retries_end_at_a_permanent_error_or_the_timeout() {
        for (is_transient, expected_seconds) in [(false, 0), (true, 5)] {
            let start_time = Instant::now();
            let result = Backoff::for_foreground()
                .with_timeout(Duration::from_secs(5))
                .retry_operation(|| ready(Err::<(), _>("refused")), |_| is_transient);
            assert_eq!(result.await, Err("refused"));
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }
}
