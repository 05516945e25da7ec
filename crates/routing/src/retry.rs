//! The policy by which the coordinator hides failovers from clients.

use std::time::Duration;

use liveshard_runtime::Backoff;
use liveshard_shard_map::Shard;
use liveshard_transport::Transport;

/// Measured from a request's first failed attempt.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// A peer that misses heartbeats for less than this may only be busy, so requests wait for it.
const QUORUM_LOSS_DELAY: Duration = Duration::from_secs(1);

pub struct ShardBackoff(Backoff);

impl Default for ShardBackoff {
    fn default() -> Self {
        Self::with_extra_time(Duration::ZERO)
    }
}

impl ShardBackoff {
    /// For a request whose attempts can take `extra_time` although nothing has failed.
    pub fn with_extra_time(extra_time: Duration) -> Self {
        Self(Backoff::for_foreground().with_timeout(RETRY_TIMEOUT + extra_time))
    }

    /// Waits before the next attempt on `shard`, or returns false if there must be none.
    pub async fn wait_for_retry(&mut self, transport: &Transport, shard: &Shard) -> bool {
        let elapsed = self.0.get_outage_duration();
        let is_recent = |node_id| {
            let status = transport.get_peer_status(node_id);
            status.is_reachable
                || (status.outage_start_time.or(status.last_heard))
                    .map_or(elapsed, |time| time.elapsed())
                    < QUORUM_LOSS_DELAY
        };
        let recent_count = shard
            .replicas
            .iter()
            .filter(|replica| is_recent(replica.node_id))
            .count();
        if self.0.is_expired() || 2 * recent_count <= shard.replicas.len() {
            return false;
        }
        self.0.wait_for_retry().await;
        true
    }
}
