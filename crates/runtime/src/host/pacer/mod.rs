//! Chooses the size and the rate of bulk requests. It performs no I/O.
//!
//! Two mechanisms cover two kinds of disk (see `journal/decisions/disk-cost-model.md`):
//!
//! - A device that serves requests in order delays a foreground request by one bulk request, so
//!   [`RequestSizer`] keeps bulk requests short.
//! - A disk with a budget (a cloud volume, a cgroup limit) is fast until the budget is spent, and then
//!   stalls every request, so [`DiskBudget`] keeps all I/O below its limits.

mod disk_budget;
mod limit_estimator;
mod request_sizer;
#[cfg(test)]
mod tests;

use std::{
    mem,
    num::NonZeroU64,
    ops::Range,
    time::{Duration, Instant},
};

pub use self::disk_budget::DiskLimits;
use self::{
    disk_budget::{DiskBudget, LIMIT_SHARE},
    limit_estimator::LimitEstimator,
    request_sizer::RequestSizer,
};

/// After this time without foreground I/O, only configured limits apply.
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

/// A bulk request has stalled if it takes this long, and `STALL_RATIO` times its intended duration.
const MIN_STALL_SECONDS: f64 = 0.01;
const STALL_RATIO: f64 = 5.0;

/// A longer pause between two bulk requests means that there was no bulk I/O to do.
const MAX_BULK_PAUSE: Duration = Duration::from_millis(20);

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
    limits: DiskLimits,
    estimator: LimitEstimator,
    budget: DiskBudget,
    foreground_active_until: Instant,
    last_bulk_end_time: Instant,
    busy_request_seconds: f64,
    /// From 1 to `CPU_LIMITED_DURATION_FACTOR`.
    duration_factor: f64,
}

impl Pacer {
    pub fn new(limits: DiskLimits, now: Instant) -> Self {
        Self {
            sizers: Default::default(),
            limits,
            estimator: LimitEstimator::default(),
            budget: DiskBudget::new(now),
            foreground_active_until: now,
            last_bulk_end_time: now,
            busy_request_seconds: READ_REQUEST_SECONDS,
            duration_factor: 1.0,
        }
    }

    pub fn record_foreground(
        &mut self,
        operation: ForegroundOperation,
        byte_count: usize,
        interval: Range<Instant>,
    ) {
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
        self.charge_request(byte_count, interval.start);
    }

    pub fn choose_request_bytes(&mut self, operation: BulkOperation, now: Instant) -> usize {
        let ([byte_rate, _], request_seconds) =
            (self.get_rates(now), self.get_request_seconds(now));
        let sizer = &mut self.sizers[operation as usize];
        let burst_seconds = sizer.get_request_seconds(MAX_BURST_SECONDS);
        let max_bytes = (self.estimator.get_max_request_bytes()).min(byte_rate * burst_seconds);
        sizer.choose_bytes(request_seconds, max_bytes)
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

    /// Records a completed bulk request, and returns the delay before the next one.
    pub fn record_bulk(
        &mut self,
        operation: BulkOperation,
        byte_count: usize,
        interval: Range<Instant>,
    ) -> Duration {
        let (latency, request_seconds) = (
            interval.end - interval.start,
            self.get_request_seconds(interval.start),
        );
        let sizer = &mut self.sizers[operation as usize];
        let stall_seconds =
            MIN_STALL_SECONDS.max(STALL_RATIO * sizer.get_request_seconds(request_seconds));
        sizer.record_request(byte_count, latency.as_secs_f64());
        let resume_time = self.charge_request(byte_count, interval.start);
        let pause = interval.start - mem::replace(&mut self.last_bulk_end_time, interval.end);
        if interval.start < self.foreground_active_until {
            let has_stalled = latency.as_secs_f64() > stall_seconds;
            (self.estimator).record_bulk_time(pause.min(MAX_BULK_PAUSE) + latency, has_stalled);
        }
        resume_time.saturating_duration_since(interval.end)
    }

    /// Returns the time from which a bulk request may follow.
    fn charge_request(&mut self, byte_count: usize, start_time: Instant) -> Instant {
        self.estimator.record_bytes(byte_count);
        (self.budget).charge_request(self.get_rates(start_time), byte_count, start_time)
    }

    /// Returns the intended duration of a bulk request.
    fn get_request_seconds(&self, now: Instant) -> f64 {
        match now < self.foreground_active_until {
            true => self.busy_request_seconds * self.duration_factor,
            false => IDLE_REQUEST_SECONDS,
        }
    }

    /// Returns the bytes and the requests per second that all I/O together may use.
    fn get_rates(&self, now: Instant) -> [f64; 2] {
        let to_rate = |limit: NonZeroU64| LIMIT_SHARE * limit.get() as f64;
        let estimated_rate = match now < self.foreground_active_until {
            true => self.estimator.get_rate(),
            false => f64::INFINITY,
        };
        [
            self.limits.bytes_per_second.map_or(estimated_rate, to_rate),
            self.limits
                .requests_per_second
                .map_or(f64::INFINITY, to_rate),
        ]
    }
}

/// Moves `average` towards `sample` on a logarithmic scale, where an outlier has little effect.
fn update_geometric_mean(average: &mut f64, sample: f64, weight: f64) {
    *average *= (sample.max(1e-9) / *average).powf(weight);
}
