//! A node's copy of the shard map: the newest known version, its publication and its cache file.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use arc_swap::ArcSwap;
use liveshard_model::{MapVersion, NodeId};
use liveshard_runtime::{FileFormat, Runtime};
use liveshard_shard_map::{Command, ShardMap, apply_command, count_serialized_bytes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::{Cluster, inapplicable_commands::has_reused_id, map_forks::read_ignored_peers};

/// A node that is further behind receives the whole map.
const HISTORY_LENGTH: usize = 256;
/// A larger command replaces the earlier ones in the history, which must fit in one peer message.
const LARGE_COMMAND_BYTES: usize = 256 << 10;
const CACHE_PATH: &str = "shard-map";
const CACHE_FORMAT: FileFormat = FileFormat {
    magic: *b"LSHDSMAP",
    version: 1,
};
/// Bounds the rate of the cache's fsyncs, which compete with those of the WAL, unless a task waits.
const CACHE_WRITE_INTERVAL: Duration = Duration::from_millis(200);

/// Committed versions in transit between nodes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum MapUpdate {
    /// The commands that produce the versions after `base_version`.
    Commands {
        base_version: MapVersion,
        commands: Vec<Arc<Command>>,
    },
    Snapshot(Arc<ShardMap>),
}

pub(crate) struct MapStore {
    runtime: Runtime,
    /// The commands that led to `received`, oldest first. The lock serializes updates.
    history: Mutex<VecDeque<Arc<Command>>>,
    /// Changes only under the lock of `history`.
    is_frozen: AtomicBool,
    received: watch::Sender<Arc<ShardMap>>,
    published: ArcSwap<ShardMap>,
    publications: watch::Sender<Arc<ShardMap>>,
    cache_progress: watch::Sender<CacheProgress>,
    cache_write_requested: Notify,
    /// The peers from which no map may be fetched, each with the version that this process had when it
    /// began to ignore them; see `map_forks`.
    pub ignored_peers: Mutex<BTreeMap<NodeId, MapVersion>>,
    /// Makes the metadata replica rewrite its checkpoint.
    pub is_checkpoint_corrupt: AtomicBool,
    /// The last received version on which the commands of an update have failed.
    pub failed_base_version: watch::Sender<MapVersion>,
    /// Notified by `detect_fork`.
    pub fork_detected: Notify,
}

#[derive(Clone, Copy, Default)]
struct CacheProgress {
    durable_version: MapVersion,
    /// The newest version whose write has failed on a full disk.
    rejected_version: MapVersion,
}

impl Cluster {
    /// Waits until every later process of this node starts from the published `version` or a newer
    /// one. Fails only while the disk is full.
    pub async fn wait_for_durable_map(&self, version: MapVersion) -> io::Result<()> {
        let is_decided = |progress: &CacheProgress| {
            progress.durable_version.max(progress.rejected_version) >= version
        };
        let progress = self.membership.store.wait_for_cache(is_decided).await;
        if progress.durable_version < version {
            let message = format!("no disk space to store map version {version}");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}

/// Reads the cache file in `directory`, if it exists.
pub(crate) async fn read_cached_map(
    runtime: &Runtime,
    directory: &Path,
) -> io::Result<Option<Arc<ShardMap>>> {
    CACHE_FORMAT
        .read_file(runtime, &directory.join(CACHE_PATH))
        .await
}

impl MapStore {
    /// Starts from the cached map if it is intact and newer than `initial_map`.
    pub async fn open_store(runtime: &Runtime, initial_map: Arc<ShardMap>) -> Self {
        let cached_map = read_cached_map(runtime, Path::new("")).await;
        let map = cached_map
            .inspect_err(|error| tracing::warn!(%error, "ignoring the cached shard map"))
            .unwrap_or_default()
            .filter(|map: &Arc<ShardMap>| {
                map.cluster_id == initial_map.cluster_id && map.version > initial_map.version
            })
            .unwrap_or(initial_map);
        let ignored_ids = read_ignored_peers(runtime).await;
        let ignored_peers = ignored_ids
            .into_iter()
            .map(|id| (id, map.version))
            .collect();
        runtime.raise_cluster_version(map.cluster_version);
        Self {
            runtime: runtime.clone(),
            history: Mutex::default(),
            is_frozen: AtomicBool::new(false),
            received: watch::Sender::new(map.clone()),
            published: ArcSwap::new(map.clone()),
            publications: watch::Sender::new(map),
            cache_progress: watch::Sender::default(),
            cache_write_requested: Notify::new(),
            ignored_peers: Mutex::new(ignored_peers),
            is_checkpoint_corrupt: AtomicBool::new(false),
            failed_base_version: watch::Sender::default(),
            fork_detected: Notify::new(),
        }
    }

    /// Takes the versions of `update` that directly follow the newest known one. Updates may
    /// arrive repeatedly and in any order. No update undoes a metadata recovery.
    pub fn receive_update(&self, update: MapUpdate) {
        let mut history = self.history.lock();
        if self.is_frozen.load(Ordering::Relaxed) {
            return;
        }
        let mut map = self.received.borrow().clone();
        let known_version = map.version;
        match update {
            MapUpdate::Snapshot(snapshot)
                if snapshot.version > known_version
                    && (snapshot.recovery_history).descends_from(&map.recovery_history) =>
            {
                // A replica would serve its files as those of another collection.
                if has_reused_id(&map, &snapshot) {
                    self.failed_base_version.send_replace(known_version);
                    return;
                }
                history.clear();
                map = snapshot;
            }
            MapUpdate::Commands {
                base_version,
                commands,
            } if base_version <= known_version => {
                let known_count = (known_version.0 - base_version.0) as usize;
                for command in commands.iter().skip(known_count) {
                    match apply_command(&map, command) {
                        Ok(next_map) => map = Arc::new(next_map),
                        Err(error) => {
                            if self.failed_base_version.send_replace(known_version) != known_version
                            {
                                tracing::error!(%error, %map.version, "a committed command fails on this node's shard map");
                            }
                            return;
                        }
                    }
                }
                for command in commands.into_iter().skip(known_count) {
                    if count_serialized_bytes(&command) > LARGE_COMMAND_BYTES {
                        history.clear();
                    } else if history.len() == HISTORY_LENGTH {
                        history.pop_front();
                    }
                    history.push_back(command);
                }
            }
            _ => {}
        }
        if map.version > known_version {
            self.runtime.raise_cluster_version(map.cluster_version);
            self.received.send_replace(map);
        }
    }

    /// Returns whether the newest version satisfies `condition`. If so, later versions are ignored.
    pub fn freeze_map_if(&self, condition: impl FnOnce(&ShardMap) -> bool) -> bool {
        let _history = self.history.lock();
        let is_satisfied = condition(&self.load_received_map());
        self.is_frozen.fetch_or(is_satisfied, Ordering::Relaxed);
        is_satisfied
    }

    /// Returns whether the map that `node_id` has at `version` has forked from this one. The two nodes
    /// must then exchange no update.
    pub fn detect_fork(&self, node_id: NodeId, version: MapVersion) -> bool {
        let is_forked = self.load_received_map().is_forked_from(node_id, version);
        if is_forked {
            self.fork_detected.notify_one();
        }
        is_forked
    }

    pub fn is_peer_ignored(&self, node_id: NodeId) -> bool {
        self.ignored_peers.lock().contains_key(&node_id)
    }

    pub fn receive_snapshot(&self, map: Arc<ShardMap>) {
        self.receive_update(MapUpdate::Snapshot(map));
    }

    /// Returns the versions after `base_version`, if there are any.
    pub fn create_update(&self, base_version: MapVersion) -> Option<MapUpdate> {
        let history = self.history.lock();
        let map = self.received.borrow().clone();
        if map.version <= base_version {
            return None;
        }
        let missing_count = (map.version.0 - base_version.0) as usize;
        Some(match history.len().checked_sub(missing_count) {
            Some(start) => MapUpdate::Commands {
                base_version,
                commands: history.range(start..).cloned().collect(),
            },
            None => MapUpdate::Snapshot(map),
        })
    }

    pub fn get_received_version(&self) -> MapVersion {
        self.received.borrow().version
    }

    /// The metadata group acts on received maps, so it does not depend on their publication.
    pub fn load_received_map(&self) -> Arc<ShardMap> {
        self.received.borrow().clone()
    }

    pub fn subscribe_received_map(&self) -> watch::Receiver<Arc<ShardMap>> {
        self.received.subscribe()
    }

    pub fn load_map(&self) -> Arc<ShardMap> {
        self.published.load_full()
    }

    pub fn subscribe_map(&self) -> watch::Receiver<Arc<ShardMap>> {
        self.publications.subscribe()
    }

    /// Publishes the newest received version, after passing it to `prepare_publication`.
    pub async fn publish_maps(
        &self,
        runtime: &Runtime,
        prepare_publication: impl Fn(&Arc<ShardMap>),
    ) {
        let mut received = self.received.subscribe();
        loop {
            let version = self.load_map().version;
            wait_for_map(&mut received, |map| map.version > version).await;
            runtime.pass_failpoint("cluster.publish_map").await;
            let map = received.borrow().clone();
            prepare_publication(&map);
            self.publish_map(map);
        }
    }

    fn publish_map(&self, map: Arc<ShardMap>) {
        // Under the channel's lock, so that whoever loads `map` cannot then borrow an older one.
        let mut previous_map = map.clone();
        self.publications.send_modify(|latest_map| {
            self.published.store(map);
            std::mem::swap(latest_map, &mut previous_map);
        });
    }

    /// Waits until the cache file has every version that has been received so far.
    pub async fn wait_until_cached(&self) {
        let version = self.get_received_version();
        self.wait_for_cache(|progress| progress.durable_version >= version)
            .await;
    }

    async fn wait_for_cache(&self, is_expected: impl Fn(&CacheProgress) -> bool) -> CacheProgress {
        let mut receiver = self.cache_progress.subscribe();
        if !is_expected(&receiver.borrow()) {
            self.cache_write_requested.notify_one();
        }
        *(receiver.wait_for(is_expected).await).expect("the store owns the sender")
    }

    /// Writes published maps to the cache file. Only the creation and the deletion of a replica
    /// wait for it.
    pub async fn persist_maps(&self, runtime: &Runtime) {
        let mut publications = self.subscribe_map();
        let mut progress = CacheProgress::default();
        loop {
            let map = wait_for_map(&mut publications, |map| {
                map.version > progress.durable_version
            })
            .await;
            runtime.pass_failpoint("cluster.cache_map").await;
            match CACHE_FORMAT
                .write_file(runtime, Path::new(CACHE_PATH), &map)
                .await
            {
                Ok(()) => progress.durable_version = map.version,
                Err(error) => {
                    tracing::warn!(%error, "cannot write the cached shard map");
                    if error.kind() == io::ErrorKind::StorageFull {
                        progress.rejected_version = map.version;
                    }
                }
            }
            self.cache_progress.send_replace(progress);
            let _ = timeout(CACHE_WRITE_INTERVAL, self.cache_write_requested.notified()).await;
        }
    }
}

pub(crate) async fn wait_for_map(
    maps: &mut watch::Receiver<Arc<ShardMap>>,
    is_expected: impl Fn(&ShardMap) -> bool,
) -> Arc<ShardMap> {
    let map = maps.wait_for(|map| is_expected(map)).await;
    map.expect("the caller keeps the map store alive").clone()
}

#[cfg(test)]
mod tests {
    use liveshard_model::{AliasOperation, ClusterId};
    use liveshard_shard_map::{JoinToken, NodeLocation};
    use liveshard_simulator::run_simulation;

    use super::*;

    fn create_map() -> ShardMap {
        let location = NodeLocation {
            peer_address: "a:1".into(),
            rack: "a".into(),
        };
        ShardMap::new(ClusterId::default(), JoinToken(1), location)
    }

    #[test]
    fn update_contains_at_most_one_large_command() {
        run_simulation(1, async |simulation| {
            let runtime = simulation.add_node("a").get_runtime();
            let store = MapStore::open_store(&runtime, Arc::new(create_map())).await;
            let alias_name = "x".repeat(LARGE_COMMAND_BYTES);
            let command = Arc::new(Command::UpdateAliases {
                operations: vec![AliasOperation::Delete { alias_name }],
                rebind_version: None,
            });
            store.receive_update(MapUpdate::Commands {
                base_version: MapVersion(1),
                commands: vec![command; 3],
            });
            let update = store.create_update(MapVersion(1)).unwrap();
            assert!(count_serialized_bytes(&update) < 2 * LARGE_COMMAND_BYTES);
        });
    }

    #[test]
    #[allow(clippy::disallowed_methods, reason = "the race needs two threads")]
    fn subscription_is_never_older_than_a_loaded_map() {
        const LAST_VERSION: MapVersion = MapVersion(100_000);
        run_simulation(1, async |simulation| {
            let mut map = create_map();
            let runtime = simulation.add_node("a").get_runtime();
            let store = MapStore::open_store(&runtime, Arc::new(map.clone())).await;
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    while map.version < LAST_VERSION {
                        map.version.0 += 1;
                        store.publish_map(Arc::new(map.clone()));
                    }
                });
                while let version = store.load_map().version
                    && version < LAST_VERSION
                {
                    assert!(store.subscribe_map().borrow().version >= version);
                }
            });
        });
    }
}
