//! The files of a predecessor whose disk was found to be outdated (G8).
//!
//! They are never served again. They may be the only copy of a shard that cannot be rebuilt, so
//! they are kept until the predecessor's replicas are rebuilt, or until a rebuild needs their space.
//! Those without a proof of redundancy move to `orphaned/` instead.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::BoxFuture;
use itertools::Itertools;
use liveshard_model::{GlobalShardId, NodeId, ReplicaId};
use liveshard_runtime::{Backoff, Runtime};
use liveshard_shard_map::{Planner, Replica, ShardMap};
use tokio::time::{Instant, timeout};

use crate::{
    Cluster, ORIGINS_DIRECTORY, ORPHAN_DIRECTORY, OriginFiles,
    last_peers::LAST_PEERS_PATH,
    map_store::{MapStore, read_cached_map},
    move_durably,
};

const DIRECTORY: &str = "outdated";
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The entries of the data directory that belong to one incarnation.
const INCARNATION_PATHS: [&str; 12] = [
    "deletion-version",
    LAST_PEERS_PATH,
    "metadata",
    ORIGINS_DIRECTORY,
    "replicas",
    "shard-map",
    "staging",
    "wal",
    "wal-salvage",
    "wal-stamps",
    "wal-summary",
    "wal-truncated",
];

/// Durably moves the predecessor's files to `outdated/<predecessor_id>/`. Idempotent.
pub(crate) async fn quarantine_files(runtime: &Runtime, predecessor_id: NodeId) -> io::Result<()> {
    let disk = runtime.get_disk();
    let directory = Path::new(DIRECTORY).join(predecessor_id.to_string());
    disk.create_directory(&directory).await?;
    for path in INCARNATION_PATHS.map(Path::new) {
        if disk.has_path(path).await? {
            disk.rename_path(path, &directory.join(path)).await?;
        }
    }
    disk.sync_directory(&directory).await?;
    disk.sync_directory(Path::new("")).await
}

impl Cluster {
    /// Releases the quarantined files once no shard has a replica on a removed node. Deletes the
    /// redundant ones earlier if they block a rebuild.
    pub(crate) async fn reclaim_outdated_files(self) {
        let (membership, node_id) = (&self.membership, self.get_node_id());
        let start_time = OnceLock::new();
        let files = OutdatedFiles {
            runtime: &membership.runtime,
            store: &membership.store,
            join_map: &membership.join_map,
            list_verified_shards: &|map, global_shard_ids| {
                let (cluster, start_time) = (self.clone(), *start_time.get_or_init(Instant::now));
                Box::pin(async move {
                    (cluster.list_verified_shards(&map, global_shard_ids, start_time)).await
                })
            },
        };
        let is_rebuilt = |map: &ShardMap| {
            (map.iter_shards().flat_map(|shard| shard.iter_members()))
                .all(|member| !map.is_node_removed(member.node_id))
        };
        let disk = membership.runtime.get_disk();
        while disk.has_path(Path::new(DIRECTORY)).await.unwrap_or(true) {
            if timeout(SPACE_CHECK_INTERVAL, self.wait_for_map(is_rebuilt))
                .await
                .is_ok()
            {
                return files.release_files().await;
            }
            let check_rebuilds = move |planner: Planner| is_deletion_required(planner, node_id);
            if self.observe_and_plan(self.load_map(), check_rebuilds).await {
                tracing::warn!("a rebuild does not fit beside {DIRECTORY}/");
                match files.delete_redundant_replicas().await {
                    Ok(kept_paths) if kept_paths.is_empty() => return,
                    Ok(kept_paths) => tracing::warn!(
                        ?kept_paths,
                        "these replicas may hold the last copy of writes; export, move or delete them"
                    ),
                    Err(error) => tracing::warn!(%error, "cannot delete {DIRECTORY}/"),
                }
            }
        }
    }
}

type ShardIds = BTreeSet<GlobalShardId>;

struct OutdatedFiles<'a> {
    runtime: &'a Runtime,
    store: &'a MapStore,
    join_map: &'a ShardMap,
    list_verified_shards:
        &'a (dyn Fn(Arc<ShardMap>, ShardIds) -> BoxFuture<'static, ShardIds> + Sync),
}

impl OutdatedFiles<'_> {
    /// Deletes the redundant replicas, and moves any others to `orphaned/outdated-<map version>/`, with
    /// the WAL. Retries after an error.
    async fn release_files(&self) {
        let attempt_release = || async {
            let kept_paths = self.delete_redundant_replicas().await?;
            if kept_paths.is_empty() {
                return Ok(());
            }
            let name = format!("{DIRECTORY}-{}", self.store.load_map().version);
            let target = Path::new(ORPHAN_DIRECTORY).join(name);
            tracing::warn!(
                ?kept_paths,
                "these replicas may hold the last copy of writes; moving {DIRECTORY}/ to {}",
                target.display()
            );
            move_durably(self.runtime, Path::new(DIRECTORY), &target).await
        };
        let log_error = |error: &io::Error| {
            tracing::warn!(%error, "cannot release {DIRECTORY}/");
            true
        };
        let _ = (Backoff::for_background().retry_operation(attempt_release, log_error)).await;
    }

    /// Returns the directories of the replicas without a proof of redundancy. If there are none,
    /// deletes all quarantined files. Fails while the shard of a redundant replica is unverified.
    async fn delete_redundant_replicas(&self) -> io::Result<Vec<PathBuf>> {
        let (runtime, map) = (self.runtime, self.store.load_map());
        let (mut kept_paths, mut redundant_replicas) = (Vec::new(), Vec::new());
        for (node_id, directory) in self.list_entries(Path::new(DIRECTORY)).await? {
            let old_map = read_cached_map(runtime, &directory).await.ok().flatten();
            for (replica_id, path) in self.list_entries(&directory.join("replicas")).await? {
                let member = Replica {
                    replica_id: ReplicaId(replica_id),
                    node_id: NodeId(node_id),
                };
                let files = OriginFiles::new(runtime, &directory, member.replica_id);
                let recorded_origin = files.read_origin().await;
                // Under release 0.3.0, it may have been the only voter without a marker.
                let is_only_voter = files.is_only_voter().await?
                    || (recorded_origin.is_none() && !files.is_tracked().await?);
                // A replica that last ran below cluster version 4 has no origin file.
                let origin = recorded_origin.or_else(|| {
                    [self.join_map]
                        .into_iter()
                        .chain(old_map.as_deref())
                        .find_map(|map| {
                            (map.iter_shards())
                                .find_map(|shard| map.describe_origin(shard.key, member))
                        })
                });
                match origin.filter(|origin| map.proves_redundancy(origin, is_only_voter)) {
                    None => kept_paths.push(path),
                    Some(origin) => {
                        redundant_replicas.push((path, map.list_successor_shards(&origin)));
                    }
                }
            }
        }
        let required_ids =
            ShardIds::from_iter(redundant_replicas.iter().flat_map(|(_, ids)| ids.clone()));
        let verified_ids = (self.list_verified_shards)(map, required_ids.clone()).await;
        for (path, global_shard_ids) in redundant_replicas {
            if global_shard_ids.iter().all(|id| verified_ids.contains(id)) {
                runtime.get_reclaimer().move_to_trash(&path).await?;
            }
        }
        if let Some(id) = required_ids.difference(&verified_ids).next() {
            let message = format!("shard {id} has no intact majority with a verified replica yet");
            return Err(io::Error::other(message));
        }
        if kept_paths.is_empty() {
            runtime.get_reclaimer().enqueue_removal(DIRECTORY.into());
        }
        Ok(kept_paths)
    }

    /// Returns the entries of `directory` that are named after an id.
    async fn list_entries(&self, directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
        let entries = match self.runtime.get_disk().list_directory(directory).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?,
        };
        let entries = (entries.iter())
            .filter_map(|entry| Some((entry.name.parse().ok()?, directory.join(&entry.name))));
        Ok(entries.collect())
    }
}

/// Whether a replica of a removed node does not fit on `node_id` and has no other target, while the
/// shards of all such replicas have an intact majority, which holds all acknowledged writes.
fn is_deletion_required(planner: Planner, node_id: NodeId) -> bool {
    let map = planner.map;
    let mut removed_ids = (map.iter_shards().flat_map(|shard| shard.list_node_ids()))
        .filter(|&id| map.is_node_removed(id))
        .sorted()
        .dedup();
    let is_blocked =
        (removed_ids.clone().flat_map(|id| map.iter_node_members(id))).any(|(_, shard, _)| {
            planner.check_disk_space(shard.key, node_id, 0).is_err()
                && (shard.find_member(node_id).is_some()
                    || planner.find_placement_problem(shard).is_some())
        });
    let is_intact = |id, key| planner.observations.is_reported_intact(id, key);
    is_blocked && removed_ids.all(|id| map.find_dependent_shard(id, is_intact).is_none())
}

#[cfg(test)]
mod tests {
    use liveshard_model::{ClusterId, ClusterVersion, CollectionConfig};
    use liveshard_shard_map::{Command, JoinToken, NodeLocation, apply_command};
    use liveshard_simulator::{DiskOperation, run_simulation, wait_until};

    use super::*;

    fn create_map() -> ShardMap {
        let location = NodeLocation {
            peer_address: "host:7000".into(),
            rack: "rack".into(),
        };
        ShardMap::new(ClusterId(1), JoinToken(1), location)
    }

    fn add_collection(map: &ShardMap) -> ShardMap {
        let creation = Command::CreateCollection {
            name: "products".into(),
            config: CollectionConfig {
                vectors: Default::default(),
                shard_count: 1,
                replication_factor: 1,
                payload_schema: Default::default(),
                tuning: Default::default(),
            },
            placement: vec![vec![NodeId(1)]],
        };
        apply_command(map, &creation).unwrap()
    }

    /// A recovery by release 0.2.0 leaves only a gap of 10^9, as does a skip in cluster version 3.
    #[test]
    fn replica_of_a_missing_collection_is_kept_after_an_unrecorded_gap() {
        for is_map_overwritten in [false, true] {
            run_simulation(1, async |simulation| {
                let machine = simulation.add_node("host");
                let (runtime, mut base_map) = (machine.get_runtime(), create_map());
                base_map.cluster_version = ClusterVersion::V3;
                let lost_map = add_collection(&base_map);
                let map = apply_command(&base_map, &Command::SkipVersions(base_map.version));
                let upgrade = Command::RaiseClusterVersion {
                    version: ClusterVersion::V4,
                    last_node_id: map.as_ref().unwrap().get_last_node_id(),
                };
                let map = Arc::new(apply_command(&map.unwrap(), &upgrade).unwrap());
                let cached_map = match is_map_overwritten {
                    true => map.clone(),
                    false => Arc::new(lost_map),
                };
                let store = MapStore::open_store(&runtime, cached_map).await;
                tokio::select! {
                    () = store.persist_maps(&runtime) => {}
                    () = store.wait_until_cached() => {}
                }
                let (disk, path) = (runtime.get_disk(), Path::new("replicas/2/manifest"));
                disk.create_directory(path.parent().unwrap()).await.unwrap();
                disk.write_atomically(path, "content".into()).await.unwrap();
                let origin_files = OriginFiles::new(&runtime, Path::new(""), ReplicaId(2));
                origin_files.mark_as_tracked().await.unwrap();
                quarantine_files(&runtime, NodeId(1)).await.unwrap();

                let files = OutdatedFiles {
                    runtime: &runtime,
                    store: &MapStore::open_store(&runtime, map.clone()).await,
                    join_map: &map,
                    list_verified_shards: &|_, ids| Box::pin(async { ids }),
                };
                files.release_files().await;
                let kept_paths = machine.get_disk().list_files(ORPHAN_DIRECTORY);
                assert!(kept_paths.iter().any(|kept_path| kept_path.ends_with(path)));
            });
        }
    }

    /// Release 0.3.0 writes no marker, even if the replica is the only voter of its log.
    #[test]
    fn replica_without_an_origin_is_deleted_only_if_its_voters_were_tracked() {
        for is_tracked in [false, true] {
            run_simulation(1, async |simulation| {
                let machine = simulation.add_node("host");
                let (runtime, map) = (
                    machine.get_runtime(),
                    Arc::new(add_collection(&create_map())),
                );
                let (disk, path) = (runtime.get_disk(), Path::new("replicas/2/manifest"));
                disk.create_directory(path.parent().unwrap()).await.unwrap();
                disk.write_atomically(path, "content".into()).await.unwrap();
                if is_tracked {
                    let files = OriginFiles::new(&runtime, Path::new(""), ReplicaId(2));
                    files.mark_as_tracked().await.unwrap();
                }
                quarantine_files(&runtime, NodeId(1)).await.unwrap();

                let files = OutdatedFiles {
                    runtime: &runtime,
                    store: &MapStore::open_store(&runtime, map.clone()).await,
                    join_map: &map,
                    list_verified_shards: &|_, ids| Box::pin(async { ids }),
                };
                files.release_files().await;
                let kept_paths = machine.get_disk().list_files(ORPHAN_DIRECTORY);
                assert_eq!(kept_paths.is_empty(), is_tracked);
            });
        }
    }

    #[test]
    fn quarantined_files_are_deleted_after_a_disk_error_at_startup() {
        run_simulation(1, async |simulation| {
            let machine = simulation.add_node("host");
            let (runtime, disk) = (machine.get_runtime(), machine.get_disk());
            let path = Path::new("wal-stamps");
            runtime
                .get_disk()
                .write_atomically(path, "content".into())
                .await
                .unwrap();
            quarantine_files(&runtime, NodeId(7)).await.unwrap();
            assert_eq!(disk.list_files(DIRECTORY).len(), 1);
            let map = Arc::new(create_map());
            let store = MapStore::open_store(&runtime, map.clone()).await;

            disk.set_failure_probability(DiskOperation::Metadata, 1.0);
            let files = OutdatedFiles {
                runtime: &runtime,
                store: &store,
                join_map: &map,
                list_verified_shards: &|_, ids| Box::pin(async { ids }),
            };
            tokio::join!(files.release_files(), async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                disk.set_failure_probability(DiskOperation::Metadata, 0.0);
            });
            wait_until(Duration::from_secs(60), || {
                disk.list_files(DIRECTORY).is_empty()
            })
            .await;
        });
    }
}
