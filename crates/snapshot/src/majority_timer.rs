//! Measures how long this node has had the node majority. To an isolated or paused node all peers
//! appear down, so only downtime within that time may end an operation.

use std::{ops::Range, sync::Arc, time::Duration};

use liveshard_cluster::Cluster;
use liveshard_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A longer interval between two samples with a majority restarts the timer.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(5);

/// The times of the first and the last of the latest consecutive samples with a majority.
pub(crate) struct MajorityTimer(Mutex<Range<Instant>>);

impl MajorityTimer {
    pub fn start(runtime: &Runtime, cluster: &Cluster) -> Arc<Self> {
        let timer = Arc::new(Self(Mutex::new(Instant::now()..Instant::now())));
        let sampling = timer.clone().sample_majority(cluster.clone());
        runtime.spawn_task(sampling).detach();
        timer
    }

    pub fn has_majority_for(&self, duration: Duration) -> bool {
        let times = self.0.lock();
        times.end.elapsed() <= MAX_SAMPLE_GAP && times.end - times.start >= duration
    }

    async fn sample_majority(self: Arc<Self>, cluster: Cluster) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            if cluster.has_node_majority() {
                let (mut times, now) = (self.0.lock(), Instant::now());
                if now - times.end > MAX_SAMPLE_GAP {
                    times.start = now;
                }
                times.end = now;
            }
        }
    }
}
