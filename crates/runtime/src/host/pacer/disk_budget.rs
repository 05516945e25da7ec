//! The cost model of a disk: token buckets of bytes and of requests. All I/O is charged to them, and
//! only bulk requests wait.

use std::{
    num::NonZeroU64,
    time::{Duration, Instant},
};

/// Leaves part of a limit for bursts of foreground I/O.
pub(super) const LIMIT_SHARE: f64 = 0.9;
/// Bulk I/O keeps this share of a limit however much foreground I/O uses, so that repairs end.
const MIN_BULK_SHARE: f64 = 0.1;
/// How far bulk I/O may catch up after a late wakeup or a slow request.
const MAX_CREDIT: Duration = Duration::from_millis(4);
/// Foreground I/O beyond a limit delays bulk I/O for at most this long after it has ended.
const MAX_DEBT: Duration = Duration::from_millis(100);
/// Cloud volumes count a larger request as several.
const BYTES_PER_COUNTED_REQUEST: usize = 256 << 10;

/// What a volume or a cgroup allows, for reads and writes together.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskLimits {
    pub bytes_per_second: Option<NonZeroU64>,
    pub requests_per_second: Option<NonZeroU64>,
}

pub(super) struct DiskBudget {
    /// For bytes and for requests, the time until which past I/O has used up the rate.
    end_times: [Instant; 2],
}

impl DiskBudget {
    pub fn new(now: Instant) -> Self {
        Self {
            end_times: [now; 2],
        }
    }

    /// `rates` are bytes and requests per second, and may be infinite. Returns the time from which a
    /// bulk request may follow this one.
    pub fn charge_request(
        &mut self,
        rates: [f64; 2],
        byte_count: usize,
        start_time: Instant,
    ) -> Instant {
        let counts = [byte_count, byte_count.div_ceil(BYTES_PER_COUNTED_REQUEST)];
        let mut resume_time = start_time;
        for ((end_time, count), rate) in self.end_times.iter_mut().zip(counts).zip(rates) {
            let cost = Duration::from_secs_f64(count as f64 / rate);
            *end_time = (*end_time).clamp(start_time - MAX_CREDIT, start_time + MAX_DEBT) + cost;
            let deadline = start_time + cost.mul_f64(LIMIT_SHARE / MIN_BULK_SHARE);
            resume_time = resume_time.max(deadline.min(*end_time));
        }
        resume_time
    }
}
