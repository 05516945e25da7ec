//! The policy by which the coordinator hides failovers from clients.

use std::time::Duration;

use liveshard_shard_map::Shard;
use liveshard_transport::Transport;
use tokio::time::{Instant, sleep};

/// Measured from a request's first failed attempt.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A peer that misses heartbeats for less than this may only be busy, so requests wait for it.
const QUORUM_LOSS_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Backoff {
    first_failure_time: Option<Instant>,
}

impl Backoff {
    /// Waits before the next attempt on `shard`, or returns false if there must be none.
    ///
    /// The delay is a quarter of the time spent so far, so it adds at most that much to a stall.
    pub(crate) async fn wait_for_retry(&mut self, transport: &Transport, shard: &Shard) -> bool {
        let elapsed = self
            .first_failure_time
            .get_or_insert_with(Instant::now)
            .elapsed();
        let is_recent = |node_id| {
            let last_heard = transport.get_peer_status(node_id).last_heard;
            last_heard.map_or(elapsed, |time| time.elapsed()) < QUORUM_LOSS_DELAY
        };
        let recent_count = shard
            .replicas
            .iter()
            .filter(|replica| is_recent(replica.node_id))
            .count();
        if elapsed >= RETRY_TIMEOUT || 2 * recent_count <= shard.replicas.len() {
            return false;
        }
        sleep((elapsed / 4).clamp(Duration::from_millis(1), MAX_RETRY_DELAY)).await;
        true
    }
}
