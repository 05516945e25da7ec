//! Chooses the size and the rate of bulk requests from measured latencies. It performs no I/O.
//!
//! Two mechanisms cover two kinds of disk (see `journal/decisions/bulk-io-pacing.md`):
//!
//! - A device that serves requests in order delays a foreground request by one bulk request, so
//!   [`RequestSizer`] keeps bulk requests short.
//! - A disk with a byte budget (a cloud volume, a cgroup limit) is fast until the budget is spent,
//!   and then stalls every request, so [`RateController`] keeps the rate below the point at which
//!   foreground latency rises.

mod budget_estimator;
mod rate_controller;
mod request_sizer;
#[cfg(test)]
mod tests;

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use self::{rate_controller::RateController, request_sizer::RequestSizer};

/// After this time without foreground I/O, bulk I/O runs at full speed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The target duration of a bulk request, if most foreground requests are reads. A search has
/// several rounds of reads, and each waits for one bulk request.
const READ_REQUEST_SECONDS: f64 = 0.001;
/// The same if most are commits. Fewer requests cost less CPU time.
const COMMIT_REQUEST_SECONDS: f64 = 0.0025;
/// The same without foreground I/O.
const IDLE_REQUEST_SECONDS: f64 = 0.02;

/// Requests are this much longer while CPU time limits them, because most of it is a cost per request.
const CPU_LIMITED_DURATION_FACTOR: f64 = 2.0;

/// The weight of one foreground request in the choice between the first two durations.
const FOREGROUND_REQUEST_WEIGHT: f64 = 0.01;

/// A request holds at most this much time at the current rate, so that a low rate is also smooth.
const MAX_BURST_SECONDS: f64 = 0.004;

/// How far bulk I/O may catch up after a late wakeup or a slow request.
const MAX_CREDIT: Duration = Duration::from_millis(4);

#[derive(Clone, Copy)]
pub(super) enum ForegroundOperation {
    Read,
    Commit,
}

#[derive(Clone, Copy)]
pub(super) enum BulkOperation {
    DirectRead,
    BufferedRead,
    Write,
    Truncate,
}

pub(super) struct Pacer {
    /// Indexed by [`BulkOperation`].
    sizers: [RequestSizer; 4],
    controller: RateController,
    foreground_active_until: Instant,
    next_request_time: Instant,
    busy_request_seconds: f64,
    /// From 1 to `CPU_LIMITED_DURATION_FACTOR`.
    duration_factor: f64,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            sizers: Default::default(),
            controller: RateController::new(now),
            foreground_active_until: now,
            next_request_time: now,
            busy_request_seconds: READ_REQUEST_SECONDS,
            duration_factor: 1.0,
        }
    }

    pub fn record_foreground(&mut self, operation: ForegroundOperation, interval: Range<Instant>) {
        self.foreground_active_until = interval.end + IDLE_TIMEOUT;
        let request_seconds = match operation {
            ForegroundOperation::Read => READ_REQUEST_SECONDS,
            ForegroundOperation::Commit => COMMIT_REQUEST_SECONDS,
        };
        update_geometric_mean(
            &mut self.busy_request_seconds,
            request_seconds,
            FOREGROUND_REQUEST_WEIGHT,
        );
        self.controller.record_foreground(operation, interval);
    }

    pub fn choose_request_bytes(&mut self, operation: BulkOperation, now: Instant) -> usize {
        let sizer = &mut self.sizers[operation as usize];
        if now < self.foreground_active_until {
            let burst_seconds = sizer.get_request_seconds(MAX_BURST_SECONDS);
            sizer.choose_bytes(
                self.busy_request_seconds * self.duration_factor,
                self.controller.get_bytes_per_second() * burst_seconds,
            )
        } else {
            sizer.choose_bytes(IDLE_REQUEST_SECONDS, f64::INFINITY)
        }
    }

    /// Records whether a bulk request has waited for an idle CPU.
    pub fn record_cpu_limit(&mut self, is_limited: bool) {
        let (factor, weight) = match is_limited {
            true => (CPU_LIMITED_DURATION_FACTOR, 0.2),
            false => (1.0, 0.002),
        };
        update_geometric_mean(&mut self.duration_factor, factor, weight);
    }

    /// Returns the size of recent bulk requests divided by their latency.
    pub fn get_request_bytes_per_second(&self, operation: BulkOperation) -> f64 {
        self.sizers[operation as usize].get_bytes_per_second()
    }

    /// Records that the pause after a bulk request exceeded the delay from `record_bulk`.
    pub fn record_extra_delay(&mut self, delay: Duration) {
        self.controller.record_extra_delay(delay);
    }

    /// Records a completed bulk request, and returns the delay before the next one.
    pub fn record_bulk(
        &mut self,
        operation: BulkOperation,
        byte_count: usize,
        interval: Range<Instant>,
    ) -> Duration {
        let sizer = &mut self.sizers[operation as usize];
        sizer.record_request(byte_count, (interval.end - interval.start).as_secs_f64());
        if interval.end < self.foreground_active_until {
            let budget =
                Duration::from_secs_f64(byte_count as f64 / self.controller.get_bytes_per_second());
            self.next_request_time =
                self.next_request_time.max(interval.start - MAX_CREDIT) + budget;
        }
        let delay = self
            .next_request_time
            .saturating_duration_since(interval.end);
        self.controller.record_bulk(
            byte_count,
            interval,
            delay,
            sizer.get_request_seconds(self.busy_request_seconds * self.duration_factor),
        );
        delay
    }
}

/// Moves `average` towards `sample` on a logarithmic scale, where an outlier has little effect.
fn update_geometric_mean(average: &mut f64, sample: f64, weight: f64) {
    *average *= (sample.max(1e-9) / *average).powf(weight);
}
