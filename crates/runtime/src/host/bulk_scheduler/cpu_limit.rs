//! Limits the CPU time of bulk requests to a share of what the foreground executor leaves idle.
//!
//! A low thread priority cannot do this: the kernel's workers do much of the work, and the disk
//! would be idle while the submitting thread waits for a CPU. See `journal/rebuild-latency.md`.

use std::time::{Duration, Instant};

/// Applies to the submitting thread. The kernel's workers use about as much again.
const IDLE_CPU_SHARE: f64 = 0.25;
/// The limit stays above this share of the node's CPUs, so that repairs always end.
const FLOOR_CPU_SHARE: f64 = 0.01;
/// Queues grow quickly above this utilization, so the rest does not count as idle.
const MAX_UTILIZATION: f64 = 0.9;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// How far requests may catch up after a pause.
const MAX_CREDIT: Duration = Duration::from_millis(10);

pub(super) struct CpuLimit {
    core_count: f64,
    allowed_cpus: f64,
    sample_time: Instant,
    foreground_busy_time: Duration,
    next_request_time: Instant,
}

impl CpuLimit {
    pub fn new(core_count: usize, now: Instant) -> Self {
        Self {
            core_count: core_count as f64,
            allowed_cpus: IDLE_CPU_SHARE * core_count as f64,
            sample_time: now,
            foreground_busy_time: Duration::ZERO,
            next_request_time: now,
        }
    }

    pub fn get_next_request_time(&self) -> Instant {
        self.next_request_time
    }

    /// `foreground_busy_time` is the sum over the foreground executor's threads, since their start.
    pub fn record_request(
        &mut self,
        cpu_time: Duration,
        foreground_busy_time: Duration,
        now: Instant,
    ) {
        let elapsed = now - self.sample_time;
        if elapsed >= SAMPLE_INTERVAL {
            let busy_cpus =
                (foreground_busy_time - self.foreground_busy_time).div_duration_f64(elapsed);
            self.allowed_cpus = (IDLE_CPU_SHARE * (MAX_UTILIZATION * self.core_count - busy_cpus))
                .max(FLOOR_CPU_SHARE * self.core_count);
            (self.sample_time, self.foreground_busy_time) = (now, foreground_busy_time);
        }
        self.next_request_time =
            self.next_request_time.max(now - MAX_CREDIT) + cpu_time.div_f64(self.allowed_cpus);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the CPUs that an endless sequence of CPU-bound requests uses.
    fn run_requests(core_count: usize, busy_cpus: f64) -> f64 {
        let (origin, request_time) = (Instant::now(), Duration::from_micros(200));
        let (mut limit, mut now) = (CpuLimit::new(core_count, origin), origin);
        let mut cpu_time = Duration::ZERO;
        while now - origin < Duration::from_secs(60) {
            now = now.max(limit.get_next_request_time()) + request_time;
            cpu_time += request_time;
            limit.record_request(request_time, (now - origin).mul_f64(busy_cpus), now);
        }
        cpu_time.div_duration_f64(now - origin)
    }

    #[test]
    fn limit_follows_the_idle_cpus_and_has_a_floor() {
        for (core_count, busy_cpus, expected_cpus) in
            [(1, 0.5, 0.1), (1, 1.0, 0.01), (16, 9.0, 1.0)]
        {
            let used_cpus = run_requests(core_count, busy_cpus);
            assert!(
                (used_cpus / expected_cpus - 1.0).abs() < 0.1,
                "{used_cpus}, expected {expected_cpus}"
            );
        }
    }
}
