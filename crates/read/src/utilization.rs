//! Tells the peers how busy this node is.

use std::time::Duration;

use liveshard_transport::Transport;
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Keeps the utilization in this node's heartbeats current. Never returns.
pub(crate) async fn report_utilization(transport: Transport) {
    let read_times = || {
        (
            Instant::now(),
            transport.get_runtime().get_foreground_busy_time(),
        )
    };
    loop {
        let (start_time, start_busy_time) = read_times();
        sleep(SAMPLE_INTERVAL).await;
        let (end_time, end_busy_time) = read_times();
        let utilization = (end_busy_time - start_busy_time).div_duration_f64(end_time - start_time);
        transport.set_cpu_permille((1000.0 * utilization.min(1.0)) as u16);
    }
}
