//! A FIFO limit on bytes per second, in which a cancelled request consumes none of the rate.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// Shorter delays accumulate, because a timer would round each up.
const MIN_DELAY: Duration = Duration::from_millis(2);
/// A request is part of a backlog once it has waited for this long, and for as long after its start.
const BACKLOG_DURATION: Duration = Duration::from_secs(10);

/// A request holds no lock while it waits, so one that is not polled delays no other.
#[derive(Default)]
pub struct RateLimiter {
    state: Mutex<State>,
    schedule_changed: Notify,
}

#[derive(Default)]
struct State {
    bytes_per_second: Option<f64>,
    /// The time until which earlier requests have used up the rate.
    end_time: Option<Instant>,
    /// The waiting requests, in the order of their arrival.
    reservations: BTreeMap<u64, Reservation>,
    last_reservation_id: u64,
    backlog_end_time: Option<Instant>,
}

struct Reservation {
    arrival_time: Instant,
    start_time: Instant,
    duration: Duration,
}

impl RateLimiter {
    /// Applies to later requests. `None` is unlimited, and any other value must be positive.
    pub fn set_rate(&self, bytes_per_second: Option<f64>) {
        self.state.lock().bytes_per_second = bytes_per_second;
    }

    /// Like [`Self::set_rate`], and releases the waiting requests.
    pub fn reset_rate(&self, bytes_per_second: Option<f64>) {
        let mut state = self.state.lock();
        (state.bytes_per_second, state.end_time) = (bytes_per_second, None);
        state.reservations.clear();
        self.schedule_changed.notify_waiters();
    }

    /// Whether the limit may be the reason why a request has not completed within 20 s or more.
    pub fn has_backlog(&self) -> bool {
        let (state, now) = (self.state.lock(), Instant::now());
        state.backlog_end_time > Some(now)
            || state.reservations.values().any(|reservation| {
                reservation.arrival_time + BACKLOG_DURATION <= now.min(reservation.start_time)
                    && now < reservation.start_time + BACKLOG_DURATION
            })
    }

    /// Waits until the earlier requests have had their share of the rate. Cancel safe.
    pub async fn acquire_bytes(&self, byte_count: usize) {
        let Some(id) = self.reserve_bytes(byte_count) else {
            return;
        };
        scopeguard::defer! { self.end_reservation(id); }
        let find_start_time = || Some(self.state.lock().reservations.get(&id)?.start_time);
        loop {
            let change = self.schedule_changed.notified();
            let Some(start_time) = find_start_time() else {
                return;
            };
            if timeout_at(start_time - MIN_DELAY, change).await.is_err() {
                return;
            }
        }
    }

    /// Returns `None` if the request need not wait.
    fn reserve_bytes(&self, byte_count: usize) -> Option<u64> {
        let mut state = self.state.lock();
        let duration = Duration::from_secs_f64(byte_count as f64 / state.bytes_per_second?);
        let arrival_time = Instant::now();
        let start_time = state
            .end_time
            .map_or(arrival_time, |time| time.max(arrival_time));
        state.end_time = Some(start_time + duration);
        (start_time > arrival_time + MIN_DELAY).then(|| {
            state.last_reservation_id += 1;
            let id = state.last_reservation_id;
            let reservation = Reservation {
                arrival_time,
                start_time,
                duration,
            };
            state.reservations.insert(id, reservation);
            id
        })
    }

    fn end_reservation(&self, id: u64) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let Some(ended) = state.reservations.remove(&id) else {
            return;
        };
        if now + MIN_DELAY < ended.start_time {
            for (_, later) in state.reservations.range_mut(id..) {
                later.start_time -= ended.duration;
            }
            state.end_time = state.end_time.map(|time| time - ended.duration);
            self.schedule_changed.notify_waiters();
        } else if ended.arrival_time + BACKLOG_DURATION <= ended.start_time {
            state.backlog_end_time = Some(now + BACKLOG_DURATION);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn cancelled_requests_do_not_delay_later_ones() {
        let (limiter, start_time) = (RateLimiter::default(), Instant::now());
        limiter.set_rate(Some(1.0));
        let cancelled_requests =
            (0..10).map(|_| timeout(Duration::from_secs(1), limiter.acquire_bytes(30)));
        join(join_all(cancelled_requests), limiter.acquire_bytes(30)).await;
        assert_eq!(start_time.elapsed().as_secs_f64().round(), 30.0);
        limiter.acquire_bytes(30).await;
        assert_eq!(start_time.elapsed().as_secs_f64().round(), 60.0);
        assert!(limiter.has_backlog());
        sleep(BACKLOG_DURATION).await;
        assert!(!limiter.has_backlog());
    }
}
