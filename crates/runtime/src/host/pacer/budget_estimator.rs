//! Remembers the rate that a disk with a byte budget sustains.
//!
//! Such a disk accumulates unused budget, so a growing rate passes the limit unnoticed and then
//! causes a long stall. The budget is empty at every stall, so the mean throughput between two
//! stalls is at most the limit. Keeping below that mean makes the stalls rare.

use std::{mem, time::Duration};

/// A ceiling expires after this much bulk I/O time, so that a higher limit is discovered.
const CEILING_LIFETIME: Duration = Duration::from_secs(20);

/// Stalls that are closer than this belong to one event.
const MIN_STALL_INTERVAL: Duration = Duration::from_millis(500);

const CEILING_SHARE: f64 = 0.95;

#[derive(Default)]
pub(super) struct BudgetEstimator {
    bytes_since_stall: usize,
    time_since_stall: Duration,
    ceiling_bytes_per_second: Option<f64>,
}

impl BudgetEstimator {
    pub fn get_ceiling(&self) -> f64 {
        self.ceiling_bytes_per_second.unwrap_or(f64::INFINITY)
    }

    /// Records a window in which bulk I/O moved `byte_count` bytes in `demand_time`.
    pub fn record_window(&mut self, byte_count: usize, demand_time: Duration, has_stall: bool) {
        self.bytes_since_stall += byte_count;
        self.time_since_stall += demand_time;
        if self.time_since_stall > CEILING_LIFETIME {
            self.ceiling_bytes_per_second = None;
        }
        if !has_stall {
            return;
        }
        let interval = mem::take(&mut self.time_since_stall);
        let throughput = mem::take(&mut self.bytes_since_stall) as f64 / interval.as_secs_f64();
        if interval >= MIN_STALL_INTERVAL {
            // A stall below the ceiling may have another cause. Lowering the ceiling each time would
            // drive the rate to its floor on a disk that stalls at random.
            self.ceiling_bytes_per_second = self
                .ceiling_bytes_per_second
                .is_none()
                .then_some(CEILING_SHARE * throughput);
        }
    }
}
