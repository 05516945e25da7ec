//! Limits the CPU time of transfers to a share of the idle time.
//!
//! A low thread priority is not enough, because the kernel's disk and network workers have a normal
//! one. See `journal/decisions/transfer-cpu-and-network.md`.

use std::{
    cell::Cell,
    io,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

use super::cpu_load::{CpuLoad, CpuLoadMonitor};

/// The limit stays above this share of the node's CPUs, so that repairs always end.
const FLOOR_SHARE: f64 = 0.01;
/// Queues grow quickly above this load, so the rest does not count as idle.
const MAX_TOTAL_SHARE: f64 = 0.95;
/// How far the work may catch up after a pause.
const MAX_CREDIT: Duration = Duration::from_millis(50);

pub(super) struct CpuLimit {
    core_count: usize,
    idle_factor: f64,
    load_monitor: CpuLoadMonitor,
    resume_time: Instant,
}

impl CpuLimit {
    /// The limit is the idle CPUs times `idle_factor`, divided by the share of the foreground
    /// executor, which is the calling tokio runtime.
    pub fn new(core_count: usize, idle_factor: f64) -> io::Result<Self> {
        Ok(Self {
            core_count,
            idle_factor,
            load_monitor: CpuLoadMonitor::new()?,
            resume_time: Instant::now(),
        })
    }

    /// The limited work must pause until this time.
    pub fn get_resume_time(&self) -> Instant {
        self.resume_time
    }

    pub fn charge_cpu_time(&mut self, cpu_time: Duration) {
        let load = self.load_monitor.measure_load(cpu_time);
        let allowed_cpus = compute_allowed_share(load, self.idle_factor) * self.core_count as f64;
        self.resume_time =
            self.resume_time.max(Instant::now() - MAX_CREDIT) + cpu_time.div_f64(allowed_cpus);
    }
}

fn compute_allowed_share(load: CpuLoad, idle_factor: f64) -> f64 {
    // Under a cgroup quota, the CPUs are idle while the executor is throttled.
    let busy_share = load.total_share.max(load.foreground_share);
    // The kernel's workers take CPUs from the executor, so their time is subtracted twice.
    let competing_share = (busy_share - load.foreground_share - load.own_share).max(0.0);
    let idle_share = MAX_TOTAL_SHARE - busy_share - competing_share;
    FLOOR_SHARE.max(idle_factor * idle_share / load.foreground_share.max(0.01))
}

/// Returns the CPU time that the calling thread has used since its previous call.
pub(super) fn take_thread_cpu_time() -> Duration {
    thread_local!(static TOTAL_TIME: Cell<Duration> = Cell::default());
    let total_time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime))
        .expect("CPU time is not negative");
    total_time - TOTAL_TIME.replace(total_time)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_with_the_load_and_has_a_floor() {
        let compute_share = |foreground_share, total_share| {
            compute_allowed_share(
                CpuLoad {
                    own_share: 0.1,
                    foreground_share,
                    total_share,
                },
                0.2,
            )
        };
        assert!(compute_share(0.0, 0.3) > 1.0);
        assert!((0.1..0.2).contains(&compute_share(0.5, 0.6)));
        assert!(compute_share(0.5, 0.7) < 0.5 * compute_share(0.5, 0.6));
        assert_eq!(compute_share(0.5, 1.0), FLOOR_SHARE);
        assert_eq!(compute_share(1.0, 0.1), FLOOR_SHARE);
    }

    #[tokio::test]
    async fn charged_time_postpones_the_work() {
        let (mut limit, start_time) = (CpuLimit::new(1, 0.2).unwrap(), Instant::now());
        limit.charge_cpu_time(Duration::from_secs(60));
        assert!(limit.get_resume_time() > start_time + Duration::from_secs(1));
    }
}
