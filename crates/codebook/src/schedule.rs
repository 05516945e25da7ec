//! Repeats a check of a collection's vectors only after writes, and sooner after many.

use std::time::Duration;

use tokio::time::Instant;

/// The interval after a change of at least one of `LARGE_CHANGE_DIVISOR` vectors.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const LARGE_CHANGE_DIVISOR: u64 = 10;
/// The interval after any other change.
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// An interval is at least this multiple of the duration of the last check, up to `MAX_INTERVAL`.
const IDLE_FACTOR: u32 = 20;

/// Counters whose differences estimate how many vectors have changed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct WriteCounters {
    pub vector_count: u64,
    /// Includes overwrites.
    pub written_count: u64,
}

#[derive(Default)]
pub(crate) struct CheckSchedule {
    /// The counters at the start of the last check, its end and its duration.
    last_check: Option<(WriteCounters, Instant, Duration)>,
}

impl CheckSchedule {
    pub fn is_due(&self, counters: WriteCounters) -> bool {
        self.last_check.is_none_or(|(checked, end_time, duration)| {
            let changed_count = (counters.vector_count.abs_diff(checked.vector_count))
                .max(counters.written_count.abs_diff(checked.written_count));
            let interval = if changed_count >= counters.vector_count / LARGE_CHANGE_DIVISOR {
                (IDLE_FACTOR * duration).clamp(MIN_INTERVAL, MAX_INTERVAL)
            } else {
                MAX_INTERVAL
            };
            changed_count > 0 && end_time.elapsed() >= interval
        })
    }

    pub fn record_check(&mut self, counters: WriteCounters, duration: Duration) {
        self.last_check = Some((counters, Instant::now(), duration));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_check_is_due_only_after_writes_and_sooner_after_many() {
        let create_counters = |written_count| WriteCounters {
            vector_count: 1000,
            written_count,
        };
        let mut schedule = CheckSchedule::default();
        assert!(schedule.is_due(create_counters(0)));
        schedule.record_check(create_counters(0), Duration::from_secs(1));
        for (delay, expected) in [
            (MIN_INTERVAL, [false, false, false]),
            (MAX_INTERVAL / 2, [false, false, true]),
            (MAX_INTERVAL / 2, [false, true, true]),
        ] {
            tokio::time::advance(delay).await;
            assert_eq!(
                [0, 1, 100].map(|count| schedule.is_due(create_counters(count))),
                expected
            );
        }
    }
}
