//! Refuses reads and writes by filter whose queue wait would exceed a target.
//!
//! Such a request waits in the executors, disks and links of several nodes, and only its coordinator
//! sees the sum. So the wait is the latency above that at the start of the backlog, and Little's law
//! converts its target to a number of pending requests. See `journal/decisions/read-queue-wait.md`.

use std::time::Duration;

use liveshard_model::{Error, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

/// An interval lasts this long, and until a request has succeeded or been cancelled.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// The target of the queue wait, unless half of `Backlog::service_time` is longer.
const TARGET_WAIT: Duration = Duration::from_millis(50);
/// A backlog that grows for a shorter time is a burst, of which no request is refused.
const BURST_DURATION: Duration = Duration::from_millis(1400);
/// A backlog is no overload before its latency has reached this. When one machine slows down, its
/// queue grows for a few seconds, until the coordinators have moved its work to others.
const MIN_OVERLOAD_LATENCY: Duration = Duration::from_millis(400);
/// A stall is one long interval, so it counts as at most this much growth.
const MAX_GROWTH_PER_INTERVAL: Duration = Duration::from_millis(500);
/// A backlog is forgotten after this time without growth or refusal.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
const RATE_PERIOD: Duration = Duration::from_millis(300);
/// The rate that shows a slowdown is averaged for longer: one of many coordinators has few samples.
const SUSTAINED_RATE_PERIOD: Duration = Duration::from_secs(2);
/// Added to each limit, so that coordinators with different service times all keep a share.
const EXTRA_PENDING_COUNT: usize = 8;
/// The standard deviations of the pending count that each limit allows for.
const DEVIATION_COUNT: usize = 3;
const MIN_PENDING_LIMIT: usize = 4 * EXTRA_PENDING_COUNT;

/// Admits one class of requests.
#[derive(Default)]
pub(crate) struct QueueWaitLimit(Mutex<State>);

#[derive(Default)]
struct State {
    pending_count: usize,
    /// The moving average of the successes per second.
    success_rate: f64,
    interval: Interval,
    backlog: Option<Backlog>,
}

#[derive(Default)]
struct Interval {
    start_time: Option<Instant>,
    success_count: usize,
    /// The successes that took longer than `TARGET_WAIT`.
    slow_count: usize,
    total_latency: Duration,
    cancelled_count: usize,
}

/// Starts with an interval in which most requests were slow.
struct Backlog {
    /// The lowest mean latency of its intervals, which stands for that without a queue.
    service_time: Duration,
    max_pending_count: usize,
    /// The moving average of the success rate over `SUSTAINED_RATE_PERIOD`, and its maximum.
    sustained_rate: f64,
    max_sustained_rate: f64,
    growth_duration: Duration,
    /// Whether an interval has reached `MIN_OVERLOAD_LATENCY`, or the timeout of most clients.
    has_high_latency: bool,
    last_growth_or_refusal_time: Instant,
    pending_limit: usize,
}

impl QueueWaitLimit {
    /// Runs `request`, or fails with `Error::Overloaded` without starting it.
    pub(crate) async fn run_request<T, E: From<Error>>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let start_time = Instant::now();
        self.0.lock().admit_request(start_time)?;
        let cancellation = scopeguard::guard((), |()| {
            let mut state = self.0.lock();
            state.pending_count -= 1;
            state.interval.cancelled_count += 1;
        });
        let result = request.await;
        scopeguard::ScopeGuard::into_inner(cancellation);
        let (latency, mut state) = (start_time.elapsed(), self.0.lock());
        state.pending_count -= 1;
        if result.is_ok() {
            state.interval.success_count += 1;
            state.interval.total_latency += latency;
            state.interval.slow_count += usize::from(latency > TARGET_WAIT);
        }
        result
    }
}

impl State {
    fn admit_request(&mut self, now: Instant) -> Result<()> {
        let duration = now - *self.interval.start_time.get_or_insert(now);
        if duration >= MIN_INTERVAL
            && self.interval.success_count + self.interval.cancelled_count > 0
        {
            self.finish_interval(now, duration);
        }
        if let Some(backlog) = &mut self.backlog
            && backlog.is_overload()
            && !backlog.is_expired(now)
            && self.pending_count >= backlog.pending_limit
        {
            backlog.last_growth_or_refusal_time = now;
            return Err(Error::Overloaded(format!(
                "Requests arrive faster than the cluster completes them, so the peer admits only {} at a time",
                backlog.pending_limit
            )));
        }
        self.pending_count += 1;
        Ok(())
    }

    fn finish_interval(&mut self, now: Instant, duration: Duration) {
        let interval = std::mem::take(&mut self.interval);
        self.interval.start_time = Some(now);
        let rate = interval.success_count as f64 / duration.as_secs_f64();
        let weight = duration.div_duration_f64(RATE_PERIOD).min(1.0);
        self.success_rate += weight * (rate - self.success_rate);
        let (success_rate, pending_count) = (self.success_rate, self.pending_count);
        let latency = (interval.total_latency).checked_div(interval.success_count as u32);
        let is_fast = 2 * interval.slow_count <= interval.success_count && latency.is_some();
        let Some(backlog) = &mut self.backlog else {
            self.backlog = latency.filter(|_| !is_fast).map(|service_time| Backlog {
                service_time,
                max_pending_count: pending_count,
                sustained_rate: success_rate,
                max_sustained_rate: 0.0,
                growth_duration: Duration::ZERO,
                has_high_latency: false,
                last_growth_or_refusal_time: now,
                pending_limit: usize::MAX,
            });
            return;
        };
        let was_overload = backlog.is_overload();
        // Client timeouts stop the growth of a backlog, but not its cause.
        let has_timeouts = interval.cancelled_count > interval.success_count;
        backlog.has_high_latency |= has_timeouts || latency >= Some(MIN_OVERLOAD_LATENCY);
        if pending_count > backlog.max_pending_count || has_timeouts {
            backlog.max_pending_count = backlog.max_pending_count.max(pending_count);
            backlog.growth_duration += duration.min(MAX_GROWTH_PER_INTERVAL);
            backlog.last_growth_or_refusal_time = now;
        }
        if backlog.is_expired(now) || is_fast && !was_overload {
            self.backlog = None;
            return;
        }
        // The timeouts of a backlog that drains are no slowdown.
        if !has_timeouts {
            let weight = duration.div_duration_f64(SUSTAINED_RATE_PERIOD).min(1.0);
            backlog.sustained_rate += weight * (rate - backlog.sustained_rate);
        }
        backlog.update_limit(pending_count, success_rate, latency);
        if backlog.is_overload() && !was_overload {
            tracing::warn!(
                success_rate,
                pending_count,
                "overloaded; limiting the queue wait"
            );
        }
    }
}

impl Backlog {
    fn is_overload(&self) -> bool {
        self.growth_duration >= BURST_DURATION && self.has_high_latency
    }

    fn is_expired(&self, now: Instant) -> bool {
        now - self.last_growth_or_refusal_time > BACKLOG_TIMEOUT
    }

    /// `latency` is the mean of the successes in the last interval.
    fn update_limit(&mut self, pending_count: usize, success_rate: f64, latency: Option<Duration>) {
        let count_requests = |time: Duration| (success_rate * time.as_secs_f64()) as usize;
        let mut held_count = 0;
        if let Some(latency) = latency {
            self.service_time = self.service_time.min(latency);
            self.max_sustained_rate = self.max_sustained_rate.max(self.sustained_rate);
            // A queue would have kept the rate, so the requests themselves have become slower.
            if pending_count <= MIN_PENDING_LIMIT && self.has_rate_halved() {
                (self.service_time, self.max_sustained_rate) = (latency, self.sustained_rate);
            }
            // The requests that an unavailable shard holds are in no queue.
            if latency < self.compute_target_latency() {
                held_count = pending_count.saturating_sub(count_requests(latency));
            }
        }
        // Random arrivals vary by the square root. A limit within that range would refuse a few requests
        // in each second below the capacity, and so keep the backlog from expiring.
        let mean_count = count_requests(self.compute_target_latency());
        let queued_count = mean_count + DEVIATION_COUNT * mean_count.isqrt() + EXTRA_PENDING_COUNT;
        self.pending_limit = MIN_PENDING_LIMIT.max(queued_count + held_count);
    }

    /// Allows for two standard deviations of `sustained_rate`, with Poisson arrivals.
    fn has_rate_halved(&self) -> bool {
        let variance = self.sustained_rate / (2.0 * SUSTAINED_RATE_PERIOD.as_secs_f64());
        2.0 * (self.sustained_rate + 2.0 * variance.sqrt()) < self.max_sustained_rate
    }

    fn compute_target_latency(&self) -> Duration {
        self.service_time + TARGET_WAIT.max(self.service_time / 2)
    }
}

#[cfg(test)]
mod tests;
