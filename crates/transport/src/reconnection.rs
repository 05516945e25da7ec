//! The backoff between attempts to reach a peer. See `journal/bugs/network/failed-links.md`.

use std::time::Duration;

use liveshard_runtime::Backoff;

use crate::transport::Shared;

pub(crate) const RECONNECTION_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(200), Duration::from_secs(10));
/// The longest interval grows with the number of down peers, so that a node makes about four
/// attempts per second in total. The first that succeeds ends the intervals of all peers.
const MAX_INTERVAL_PER_DOWN_PEER: Duration = Duration::from_millis(250);
const MIN_COUNTED_PEERS: usize = 4;

/// Records a failed attempt, and returns the time from its start to that of the next one.
pub(crate) fn compute_attempt_interval(shared: &Shared, backoff: &mut Backoff) -> Duration {
    let peer_count = shared.list_down_peers().len().max(MIN_COUNTED_PEERS);
    let interval = backoff
        .record_failure()
        .min(MAX_INTERVAL_PER_DOWN_PEER * peer_count as u32);
    let jitter_percent = (shared.runtime.generate_random_u64() % 25) as u32;
    interval * (100 - jitter_percent) / 100
}
