//! Finds the byte limit of a disk that has no configured one.
//!
//! Such a disk is fast until its budget is spent, and then stalls every request. The budget is empty at
//! each stall, so the throughput from one to the next is the limit. Stalls with another cause are
//! irregular, or continue below that throughput.

use std::{mem, time::Duration};

use super::disk_budget::LIMIT_SHARE;

/// The throughputs of consecutive intervals between stalls that make an estimate.
const INTERVAL_COUNT: usize = 2;
const MAX_THROUGHPUT_RATIO: f64 = 1.15;
/// A request can overdraw the budget by its size, so it has at most this share of its interval's bytes.
const MAX_REQUEST_SHARE: f64 = 0.06;
const MIN_BYTES_PER_SECOND: f64 = 2e6;

/// The rate rises from `LIMIT_SHARE` to the whole estimate in this much bulk I/O time, and then on
/// until a short stall confirms the estimate.
const FIRST_RAMP_DURATION: Duration = Duration::from_secs(1);
const CONFIRMED_RAMP_DURATION: Duration = Duration::from_secs(10);
/// Keeps the time above the limit short.
const RAMP_EXPONENT: i32 = 4;
/// A stall before this many ramp durations has another cause, or the limit has fallen.
const MIN_RAMP_COUNT: f64 = 0.8;
/// After this many ramp durations without a stall, the estimate is too low.
const MAX_RAMP_COUNT: f64 = 2.0;

#[derive(Default)]
pub(super) struct LimitEstimator {
    estimate: Option<Estimate>,
    /// The bytes of all I/O, and the bulk I/O time, since the latest stall or estimate.
    byte_count: usize,
    elapsed: Duration,
    throughputs: Vec<f64>,
}

struct Estimate {
    bytes_per_second: f64,
    ramp_duration: Duration,
    /// The overdraft from before the estimate can cause one stall.
    may_have_overdraft: bool,
}

impl LimitEstimator {
    /// Returns the bytes per second that all I/O together may use.
    pub fn get_rate(&self) -> f64 {
        self.estimate.as_ref().map_or(f64::INFINITY, |estimate| {
            let ramp_count = self.elapsed.div_duration_f64(estimate.ramp_duration);
            estimate.bytes_per_second
                * (LIMIT_SHARE + (1.0 - LIMIT_SHARE) * ramp_count.powi(RAMP_EXPONENT))
        })
    }

    pub fn get_max_request_bytes(&self) -> f64 {
        match self.throughputs.is_empty() {
            true => f64::INFINITY,
            false => MAX_REQUEST_SHARE * self.byte_count as f64,
        }
    }

    pub fn record_bytes(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_add(byte_count);
    }

    /// `duration` is that of a bulk request and of the pause before it.
    pub fn record_bulk_time(&mut self, duration: Duration, has_stalled: bool) {
        self.elapsed += duration;
        if let Some(estimate) = &mut self.estimate {
            let ramp_count = self.elapsed.div_duration_f64(estimate.ramp_duration);
            let has_stalled = has_stalled && !mem::take(&mut estimate.may_have_overdraft);
            if ramp_count > MAX_RAMP_COUNT || has_stalled && ramp_count < MIN_RAMP_COUNT {
                *self = Self::default();
            } else if has_stalled {
                estimate.ramp_duration = CONFIRMED_RAMP_DURATION;
                self.elapsed = Duration::ZERO;
            }
        } else if has_stalled {
            let seconds = mem::take(&mut self.elapsed).as_secs_f64();
            let throughput = mem::take(&mut self.byte_count) as f64 / seconds;
            self.record_throughput(throughput);
        }
    }

    fn record_throughput(&mut self, throughput: f64) {
        let is_similar =
            |other: &f64| other.max(throughput) <= MAX_THROUGHPUT_RATIO * other.min(throughput);
        if !self.throughputs.iter().all(is_similar) {
            self.throughputs.clear();
        }
        self.throughputs.push(throughput);
        if self.throughputs.len() == INTERVAL_COUNT {
            let mean = self.throughputs.drain(..).sum::<f64>() / INTERVAL_COUNT as f64;
            self.estimate = Some(Estimate {
                bytes_per_second: mean.max(MIN_BYTES_PER_SECOND),
                ramp_duration: FIRST_RAMP_DURATION,
                may_have_overdraft: true,
            });
        }
    }
}
