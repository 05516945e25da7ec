//! Measures the CPU utilization by which other nodes weight their choice of replicas.
//!
//! It includes the time that the host of a virtual machine has taken, which no read can use either.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use liveshard_node::Node;
use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The mean must change more slowly than heartbeats spread it, or the load would oscillate.
const WINDOW_SAMPLE_COUNT: f32 = 12.0;

pub async fn monitor_cpu(node: Arc<Node>, core_count: usize) {
    let (mut sample_time, mut cpu_time, mut mean) = (Instant::now(), read_cpu_time(), 0.0);
    let mut stolen_time = read_stolen_time();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let available_time = sample_time.elapsed() * core_count as u32;
        let previous_cpu_time = std::mem::replace(&mut cpu_time, read_cpu_time());
        let previous_stolen_time = std::mem::replace(&mut stolen_time, read_stolen_time());
        let added_stolen_time = (stolen_time.zip(previous_stolen_time))
            .map_or(Duration::ZERO, |(new, old)| new.saturating_sub(old));
        sample_time = Instant::now();
        let used_time = cpu_time - previous_cpu_time + added_stolen_time * core_count as u32;
        let utilization = used_time.div_duration_f32(available_time).min(1.0);
        mean += (utilization - mean) / WINDOW_SAMPLE_COUNT;
        node.report_cpu_utilization(mean);
    }
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is not negative")
}

/// Returns the mean over the machine's CPUs, or `None` if `/proc/stat` is unreadable.
fn read_stolen_time() -> Option<Duration> {
    let statistics = KernelStats::current().ok()?;
    (statistics.total.steal_duration()?).checked_div(statistics.cpu_time.len() as u32)
}
