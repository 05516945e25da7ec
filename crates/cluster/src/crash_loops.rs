//! Measures the downtime of nodes that answer heartbeats after each start, but exit before they serve.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::NodeId;
use liveshard_transport::PeerStatus;
use tokio::time::Instant;

/// The failed starts after the first failure. Missed heartbeats of one process do not count.
const MIN_FAILED_START_COUNT: u64 = 3;

/// The period from a node's failure until it has served for `CrashLoopDetector::recovery_duration`.
struct Outage {
    start_time: Instant,
    /// `PeerStatus::process_count` during the first failure.
    first_process_count: u64,
    failed_start_count: u64,
    /// When the node was last seen unreachable, or with a replica that it had not opened.
    last_inactive_time: Instant,
}

pub(crate) struct CrashLoopDetector {
    recovery_duration: Duration,
    outages: BTreeMap<NodeId, Outage>,
}

impl CrashLoopDetector {
    pub fn new(rebuild_delay: Duration) -> Self {
        Self {
            recovery_duration: rebuild_delay / 4,
            outages: BTreeMap::new(),
        }
    }

    /// `is_loading` is evaluated only for a reachable node during its outage.
    pub fn record_status(
        &mut self,
        node_id: NodeId,
        status: &PeerStatus,
        is_loading: impl FnOnce() -> bool,
    ) {
        let now = Instant::now();
        if let Some(last_heard) = status.last_heard.filter(|_| !status.is_reachable) {
            let outage = self.outages.entry(node_id).or_insert(Outage {
                start_time: last_heard,
                first_process_count: status.process_count,
                failed_start_count: 0,
                last_inactive_time: now,
            });
            // This also counts a process that started and exited between two calls.
            outage.failed_start_count = status.process_count - outage.first_process_count;
            outage.last_inactive_time = now;
        } else if let Some(outage) = self.outages.get_mut(&node_id) {
            if is_loading() {
                outage.last_inactive_time = now;
            } else if now - outage.last_inactive_time >= self.recovery_duration {
                self.outages.remove(&node_id);
            }
        }
    }

    /// Returns the time since the first failure of a node that is in a crash loop.
    pub fn find_downtime(&self, node_id: NodeId) -> Option<Duration> {
        let outage = self.outages.get(&node_id)?;
        (outage.failed_start_count >= MIN_FAILED_START_COUNT).then(|| outage.start_time.elapsed())
    }

    pub fn retain_nodes(&mut self, is_retained: impl Fn(&NodeId) -> bool) {
        self.outages.retain(|node_id, _| is_retained(node_id));
    }
}
