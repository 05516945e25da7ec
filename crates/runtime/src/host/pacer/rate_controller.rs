//! Adapts the bulk rate to foreground tail latency, once per window.

use std::{
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use super::{ForegroundOperation, budget_estimator::BudgetEstimator, update_geometric_mean};

const WINDOW: Duration = Duration::from_millis(100);

/// A window is congested if a tail latency exceeds this multiple of its baseline plus one bulk request.
const CONGESTION_RATIO: f64 = 2.0;
const DECREASE_FACTOR: f64 = 0.85;

/// A smaller excess latency is often CPU scheduling delay, which a lower rate does not reduce. It
/// counts as congestion only if a bulk request stalls too.
const SEVERE_EXCESS_SECONDS: f64 = 0.015;

/// A constant, because the first latencies may be measured during a stall that bulk I/O caused.
const INITIAL_BASELINE_SECONDS: f64 = 0.0005;

/// The rate grows by this fraction times the number of consecutive uncongested windows: slowly near
/// the limit that it has just found, and quickly once that limit is gone.
const INCREASE_STEP: f64 = 0.005;

/// A bulk request has stalled if it takes this multiple of its intended duration.
const STALL_RATIO: f64 = 10.0;

/// The rate stays above this share of the capacity, so that repairs always end.
const FLOOR_SHARE: f64 = 0.25;
const MIN_BYTES_PER_SECOND: f64 = 2e6;

pub(super) struct RateController {
    /// Infinite until the first congestion.
    bytes_per_second: f64,
    /// The throughput of the windows in which the disk, not the rate, was the limit.
    capacity_bytes_per_second: f64,
    budget: BudgetEstimator,
    uncongested_window_count: u32,
    window_start_time: Instant,
    bulk: BulkWindow,
    /// Indexed by [`ForegroundOperation`].
    foreground: [LatencyTracker; 2],
}

#[derive(Default)]
struct BulkWindow {
    byte_count: usize,
    busy_time: Duration,
    delay_time: Duration,
    request_seconds: f64,
    has_stall: bool,
}

#[derive(Default)]
struct LatencyTracker {
    window_latencies: Vec<Duration>,
    /// The usual tail latency without bulk I/O.
    baseline_seconds: Option<f64>,
}

impl LatencyTracker {
    /// Returns the seconds by which the tail latency exceeded the congestion threshold. The baseline
    /// rises only if `is_baseline_sample`.
    fn close_window(&mut self, request_seconds: f64, is_baseline_sample: bool) -> f64 {
        let latencies = &mut self.window_latencies;
        if latencies.is_empty() {
            return 0.0;
        }
        let baseline_seconds = self
            .baseline_seconds
            .get_or_insert(INITIAL_BASELINE_SECONDS);
        let tail_index = latencies.len() * 99 / 100;
        let tail_seconds = latencies.select_nth_unstable(tail_index).1.as_secs_f64();
        latencies.clear();
        let excess_seconds =
            tail_seconds - CONGESTION_RATIO * (*baseline_seconds + request_seconds);
        if is_baseline_sample {
            update_geometric_mean(baseline_seconds, tail_seconds, 0.2);
        } else if tail_seconds < *baseline_seconds {
            update_geometric_mean(baseline_seconds, tail_seconds, 0.02);
        }
        excess_seconds
    }
}

impl RateController {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: f64::INFINITY,
            capacity_bytes_per_second: MIN_BYTES_PER_SECOND,
            budget: BudgetEstimator::default(),
            uncongested_window_count: 0,
            window_start_time: now,
            bulk: BulkWindow::default(),
            foreground: Default::default(),
        }
    }

    pub fn get_bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    pub fn record_foreground(&mut self, operation: ForegroundOperation, interval: Range<Instant>) {
        self.advance_window(interval.start);
        self.foreground[operation as usize]
            .window_latencies
            .push(interval.end - interval.start);
    }

    /// `delay` is the pause after the request, and `request_seconds` its intended duration.
    pub fn record_bulk(
        &mut self,
        byte_count: usize,
        interval: Range<Instant>,
        delay: Duration,
        request_seconds: f64,
    ) {
        self.advance_window(interval.start);
        self.bulk.byte_count += byte_count;
        self.bulk.busy_time += interval.end - interval.start;
        self.bulk.delay_time += delay;
        self.bulk.has_stall |=
            (interval.end - interval.start).as_secs_f64() > STALL_RATIO * request_seconds;
        self.bulk.request_seconds = self.bulk.request_seconds.max(request_seconds);
    }

    pub fn record_extra_delay(&mut self, delay: Duration) {
        self.bulk.delay_time += delay;
    }

    /// Windows advance by start times, so that all requests of one stall fall into the same window.
    fn advance_window(&mut self, start_time: Instant) {
        if start_time >= self.window_start_time + WINDOW {
            self.window_start_time = start_time;
            self.close_window();
        }
    }

    fn get_floor(&self) -> f64 {
        MIN_BYTES_PER_SECOND.max(FLOOR_SHARE * self.capacity_bytes_per_second)
    }

    fn close_window(&mut self) {
        let bulk = mem::take(&mut self.bulk);
        let demand_time = bulk.busy_time + bulk.delay_time;
        let throughput = bulk.byte_count as f64 / demand_time.as_secs_f64();
        let is_disk_limited = throughput < 0.9 * self.bytes_per_second;
        // Latency that persists near the floor has another cause, and becomes the new baseline.
        let is_near_floor = self.bytes_per_second <= 1.25 * self.get_floor() && !is_disk_limited;
        let is_baseline_sample = demand_time < WINDOW / 10 || is_near_floor;
        let excess_seconds = self
            .foreground
            .iter_mut()
            .map(|tracker| tracker.close_window(bulk.request_seconds, is_baseline_sample))
            .fold(0.0, f64::max);
        if demand_time < WINDOW / 2 {
            return;
        }

        if throughput > self.capacity_bytes_per_second {
            self.capacity_bytes_per_second = throughput;
        } else if is_disk_limited {
            update_geometric_mean(&mut self.capacity_bytes_per_second, throughput, 0.1);
        }
        let is_severe = excess_seconds > SEVERE_EXCESS_SECONDS;
        let is_congested = is_severe || (excess_seconds > 0.0 && bulk.has_stall);
        self.budget
            .record_window(bulk.byte_count, demand_time, is_congested && bulk.has_stall);
        let mut rate = self.bytes_per_second;
        if is_congested {
            // One window says little about the capacity, so it lowers the rate by at most half.
            rate = rate.min(self.capacity_bytes_per_second);
            rate = DECREASE_FACTOR * throughput.clamp(0.6 * rate, rate);
        } else if !is_disk_limited {
            self.uncongested_window_count += 1;
            rate *= 1.0 + INCREASE_STEP * f64::from(self.uncongested_window_count);
        }
        if is_congested || rate >= self.budget.get_ceiling() {
            self.uncongested_window_count = 0;
        }
        self.bytes_per_second = rate.min(self.budget.get_ceiling()).max(self.get_floor());
    }
}
