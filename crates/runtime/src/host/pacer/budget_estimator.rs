//! Remembers the rate that a disk with a byte budget sustains.
//!
//! Such a disk accumulates unused budget, so a growing rate passes the limit unnoticed and then
//! causes a long stall. The budget is empty at every stall, so the mean throughput between two
//! stalls is at most the limit. Keeping below that mean makes the stalls rare.

use std::{mem, time::Duration};

/// A ceiling expires after this much bulk I/O time, so that a higher limit is discovered.
const CEILING_LIFETIME: Duration = Duration::from_secs(20);

/// The mean underestimates the limit, so the ceiling rises, slowly enough to overshoot it by little.
const CEILING_GROWTH_PER_SECOND: f64 = 0.01;

/// Stalls that are closer than this belong to one event.
const MIN_STALL_INTERVAL: Duration = Duration::from_millis(500);

/// Leaves part of the budget for bursts of foreground I/O.
const MEAN_SHARE: f64 = 0.9;

/// A mean below this share of the best window sets no ceiling: the rate started far below the limit.
const MIN_PEAK_SHARE: f64 = 0.6;

#[derive(Default)]
pub(super) struct BudgetEstimator {
    bytes_since_stall: usize,
    time_since_stall: Duration,
    peak_bytes_per_second: f64,
    ceiling_bytes_per_second: Option<f64>,
}

impl BudgetEstimator {
    pub fn get_ceiling(&self) -> f64 {
        let growth = 1.0 + CEILING_GROWTH_PER_SECOND * self.time_since_stall.as_secs_f64();
        growth * self.ceiling_bytes_per_second.unwrap_or(f64::INFINITY)
    }

    /// Records a window in which bulk I/O moved `byte_count` bytes in `demand_time`.
    pub fn record_window(&mut self, byte_count: usize, demand_time: Duration, has_stall: bool) {
        if self.time_since_stall > CEILING_LIFETIME {
            *self = Self::default();
        }
        self.bytes_since_stall += byte_count;
        self.time_since_stall += demand_time;
        self.peak_bytes_per_second = self
            .peak_bytes_per_second
            .max(byte_count as f64 / demand_time.as_secs_f64());
        if !has_stall {
            return;
        }
        let interval = mem::take(&mut self.time_since_stall);
        let throughput = mem::take(&mut self.bytes_since_stall) as f64 / interval.as_secs_f64();
        let peak = mem::take(&mut self.peak_bytes_per_second);
        if interval >= MIN_STALL_INTERVAL {
            // An early stall below the ceiling may have another cause. Lowering it each time would
            // drive the rate to its floor on a disk that stalls at random.
            let is_early =
                self.ceiling_bytes_per_second.is_some() && interval < CEILING_LIFETIME / 2;
            let is_usable = !is_early && throughput >= MIN_PEAK_SHARE * peak;
            self.ceiling_bytes_per_second = is_usable.then_some(MEAN_SHARE * throughput);
        }
    }
}
