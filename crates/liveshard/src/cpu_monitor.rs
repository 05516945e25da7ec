//! Measures the CPU utilization by which other nodes weight their choice of replicas.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use liveshard_node::Node;
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The mean must change more slowly than heartbeats spread it, or the load would oscillate.
const WINDOW_SAMPLE_COUNT: f32 = 12.0;

pub async fn monitor_cpu(node: Arc<Node>, core_count: usize) {
    let (mut sample_time, mut cpu_time, mut mean) = (Instant::now(), read_cpu_time(), 0.0);
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let available_time = sample_time.elapsed() * core_count as u32;
        let previous_cpu_time = std::mem::replace(&mut cpu_time, read_cpu_time());
        sample_time = Instant::now();
        let utilization = (cpu_time - previous_cpu_time).div_duration_f32(available_time);
        mean += (utilization - mean) / WINDOW_SAMPLE_COUNT;
        node.report_cpu_utilization(mean);
    }
}

fn read_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is not negative")
}
