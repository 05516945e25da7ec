//! Finds the replicas that stay slow. See `journal/decisions/replica-lag.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use itertools::Itertools;
use liveshard_model::{GlobalShardId, NodeId, ReplicaId, ReplicaLag};
use liveshard_shard_map::ShardMap;
use tokio::time::Instant;

/// The length of a window in rebuild delays. A slow replica still votes, so it is less urgent than a
/// dead one, and a burst of writes must end within a window.
const WINDOW_REBUILD_DELAY_COUNT: u32 = 5;
const MIN_WINDOW_DURATION: Duration = Duration::from_secs(20);

/// A period in which one replica has been the only lagging one of its shard.
struct Window {
    start_time: Instant,
    start_lag: Duration,
    /// The result of the previous window.
    is_slow: bool,
}

pub(crate) struct SlowReplicaDetector {
    window_duration: Duration,
    windows: BTreeMap<ReplicaId, Window>,
}

impl SlowReplicaDetector {
    pub fn new(rebuild_delay: Duration) -> Self {
        Self {
            window_duration: MIN_WINDOW_DURATION
                .max(rebuild_delay.saturating_mul(WINDOW_REBUILD_DELAY_COUNT)),
            windows: BTreeMap::new(),
        }
    }

    /// Returns `Observations::slow_replicas`. In a write flood, the fastest majority sets the commit
    /// rate, and any other replica falls behind. Only the rate at which it does so shows a fault.
    pub fn list_slow_replicas(
        &mut self,
        map: &ShardMap,
        get_lag: impl Fn(ReplicaId) -> ReplicaLag,
    ) -> BTreeSet<(GlobalShardId, NodeId)> {
        let mut previous_windows = std::mem::take(&mut self.windows);
        let mut slow_replicas = BTreeSet::new();
        for shard in map.iter_shards() {
            let Ok((replica, ReplicaLag(lag))) = (shard.replicas.iter())
                .map(|replica| (replica, get_lag(replica.replica_id)))
                .filter(|(_, lag)| *lag >= ReplicaLag::UNHEALTHY)
                .exactly_one()
            else {
                continue;
            };
            let start_window = |is_slow| Window {
                start_time: Instant::now(),
                start_lag: lag,
                is_slow,
            };
            let window = match previous_windows.remove(&replica.replica_id) {
                Some(window) if window.start_time.elapsed() < self.window_duration => window,
                Some(window) => start_window(lag >= window.start_lag + self.window_duration / 2),
                None => start_window(false),
            };
            slow_replicas.extend(window.is_slow.then_some((shard.key, replica.node_id)));
            self.windows.insert(replica.replica_id, window);
        }
        slow_replicas
    }
}
