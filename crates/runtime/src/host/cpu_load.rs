//! Measures how busy the node's CPUs are.

use std::{
    io,
    time::{Duration, Instant},
};

use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity};
use tokio::runtime::{Handle, RuntimeMetrics};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// One sample has an error of 10 ms per CPU, and a limit that followed it would oscillate.
const SAMPLE_WEIGHT: f64 = 0.2;
/// A mean over a longer time says little about the present load.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Assumed until the load is known, so that a transfer does not start with a burst.
const INITIAL_LOAD: CpuLoad = CpuLoad {
    foreground_share: 0.8,
    total_share: 0.8,
    own_share: 0.0,
};

/// Shares of the node's CPUs, from 0 to 1.
#[derive(Clone, Copy)]
pub(super) struct CpuLoad {
    /// The foreground executor, including its waits for a CPU.
    pub foreground_share: f64,
    /// All processes and the kernel, except for the user time of low-priority threads.
    pub total_share: f64,
    /// The work whose time is passed to [`CpuLoadMonitor::measure_load`].
    pub own_share: f64,
}

impl CpuLoad {
    fn add_sample(&mut self, sample: Self) {
        self.foreground_share += SAMPLE_WEIGHT * (sample.foreground_share - self.foreground_share);
        self.total_share += SAMPLE_WEIGHT * (sample.total_share - self.total_share);
        self.own_share += SAMPLE_WEIGHT * (sample.own_share - self.own_share);
    }
}

pub(super) struct CpuLoadMonitor {
    foreground_metrics: RuntimeMetrics,
    counters: Counters,
    /// Since `counters` were read.
    own_cpu_time: Duration,
    load: CpuLoad,
}

struct Counters {
    time: Instant,
    foreground_busy_time: Duration,
    busy_tick_count: u64,
    tick_count: u64,
}

impl CpuLoadMonitor {
    /// The calling tokio runtime is the foreground executor.
    pub fn new() -> io::Result<Self> {
        let foreground_metrics = Handle::current().metrics();
        Ok(Self {
            counters: read_counters(&foreground_metrics)?,
            foreground_metrics,
            own_cpu_time: Duration::ZERO,
            load: INITIAL_LOAD,
        })
    }

    /// Returns the mean of recent samples, and takes a sample if one is due.
    pub fn measure_load(&mut self, own_cpu_time: Duration) -> CpuLoad {
        self.own_cpu_time += own_cpu_time;
        // A read fails while the process has no free file descriptor.
        if self.counters.time.elapsed() >= SAMPLE_INTERVAL
            && let Ok(new) = read_counters(&self.foreground_metrics)
        {
            let old = &self.counters;
            // The kernel's iowait count can decrease.
            let tick_count = new.tick_count.saturating_sub(old.tick_count).max(1);
            let available_time =
                (new.time - old.time) * self.foreground_metrics.num_workers() as u32;
            let sample = CpuLoad {
                own_share: std::mem::take(&mut self.own_cpu_time).div_duration_f64(available_time),
                foreground_share: (new.foreground_busy_time - old.foreground_busy_time)
                    .div_duration_f64(available_time),
                total_share: new.busy_tick_count.saturating_sub(old.busy_tick_count) as f64
                    / tick_count as f64,
            };
            if new.time - old.time > MAX_SAMPLE_INTERVAL {
                self.load = INITIAL_LOAD;
            } else {
                self.load.add_sample(sample);
            }
            self.counters = new;
        }
        self.load
    }
}

fn read_counters(foreground_metrics: &RuntimeMetrics) -> io::Result<Counters> {
    let worker_count = foreground_metrics.num_workers();
    let busy_times =
        (0..worker_count).map(|index| foreground_metrics.worker_total_busy_duration(index));
    let mut counters = Counters {
        time: Instant::now(),
        foreground_busy_time: busy_times.sum(),
        busy_tick_count: 0,
        tick_count: 0,
    };
    let allowed_cpus = sched_getaffinity(None)?;
    let statistics = KernelStats::current().map_err(io::Error::other)?;
    for (cpu_index, ticks) in (0..CpuSet::MAX_CPU).zip(statistics.cpu_time) {
        if allowed_cpus.is_set(cpu_index) {
            let busy_count =
                ticks.user + ticks.system + ticks.irq.unwrap_or(0) + ticks.softirq.unwrap_or(0);
            counters.busy_tick_count += busy_count;
            counters.tick_count += busy_count + ticks.nice + ticks.idle + ticks.iowait.unwrap_or(0);
        }
    }
    Ok(counters)
}
