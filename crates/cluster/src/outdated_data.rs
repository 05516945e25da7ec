//! The files of a predecessor whose disk was found to be outdated (G8).
//!
//! They are never served again. They may be the only copy of a shard that cannot be rebuilt, so
//! they are kept until the predecessor's replicas are rebuilt, or until a rebuild needs their space.
//! If one of its shards may have been recovered instead, they move to `orphaned/`, which only an operator deletes.

use std::{collections::BTreeSet, io, path::Path, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_model::{NodeId, ReplicaId};
use liveshard_runtime::{Backoff, Runtime};
use liveshard_shard_map::{Planner, Replica, Shard, ShardMap};
use tokio::time::sleep;

use crate::{
    Cluster,
    map_store::{MapStore, read_cached_map, wait_for_map},
};

const DIRECTORY: &str = "outdated";
const ORPHAN_DIRECTORY: &str = "orphaned";
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The entries of the data directory that belong to one incarnation.
const INCARNATION_PATHS: [&str; 9] = [
    "metadata",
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

/// Deletes the quarantined files once no shard has a replica on a removed node, unless they may be
/// the last copy of a shard.
pub(crate) async fn reclaim_files(runtime: &Runtime, store: &MapStore, join_map: Arc<ShardMap>) {
    let directory = Path::new(DIRECTORY);
    // `release_files` retries after a disk error, and ignores a missing path.
    if runtime.get_disk().has_path(directory).await.unwrap_or(true) {
        wait_for_map(&mut store.subscribe_map(), |map| {
            (map.iter_shards().flat_map(|shard| shard.iter_members()))
                .all(|member| !map.is_node_removed(member.node_id))
        })
        .await;
        (runtime.spawn_task(release_files(runtime.clone(), join_map, store.load_map()))).detach();
    }
}

/// Deletes or preserves the quarantined files, and retries after a disk error.
async fn release_files(runtime: Runtime, join_map: Arc<ShardMap>, map: Arc<ShardMap>) {
    let attempt_release = || async {
        if may_hold_last_copy(&runtime, &join_map, &map).await? {
            return preserve_files(&runtime, &map).await;
        }
        runtime.get_reclaimer().enqueue_removal(DIRECTORY.into());
        Ok(())
    };
    let log_error = |error: &io::Error| {
        tracing::warn!(%error, "cannot inspect or move {DIRECTORY}/");
        true
    };
    let _ = (Backoff::for_background().retry_operation(attempt_release, log_error)).await;
}

/// Whether `map` may lack a shard, or one of its shards a write, that the files of a predecessor hold.
async fn may_hold_last_copy(
    runtime: &Runtime,
    join_map: &ShardMap,
    map: &ShardMap,
) -> io::Result<bool> {
    let (disk, directory) = (runtime.get_disk(), Path::new(DIRECTORY));
    if !disk.has_path(directory).await? {
        return Ok(false);
    }
    for entry in disk.list_directory(directory).await? {
        let predecessor_id = entry.name.parse().ok().map(NodeId);
        let old_map =
            read_complete_map(runtime, &directory.join(&entry.name), predecessor_id).await?;
        let may_lack_writes = |shard: &Arc<Shard>| {
            let joined_shard = (join_map.get_shard(shard.key))
                .and_then(|shard| Some((shard, shard.find_replica(predecessor_id?)?)));
            let earlier_shard = match (predecessor_id, &old_map) {
                (Some(id), Some(old_map)) => {
                    let Some((old_shard, member)) = (old_map.get_shard(shard.key))
                        .and_then(|shard| Some((shard, shard.find_member(id)?)))
                    else {
                        return false;
                    };
                    // No recovery before the join has excluded a replica that still voted then.
                    match joined_shard {
                        Some((joined_shard, voter)) if voter == member => Some(joined_shard),
                        _ => Some(old_shard),
                    }
                }
                _ => joined_shard.map(|(joined_shard, _)| joined_shard),
            };
            !retains_all_majorities(shard, earlier_shard.map(Arc::as_ref))
        };
        let may_lack_shard = match (predecessor_id, &old_map) {
            (Some(id), Some(old_map)) => {
                map.is_recovered_from(old_map)
                    && (old_map.iter_node_members(id))
                        .any(|(_, shard, _)| map.get_shard(shard.key).is_none())
            }
            _ => map.is_recovered(),
        };
        if may_lack_shard || map.iter_shards().any(may_lack_writes) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the map in `directory` if it is readable and assigns all replicas there to `node_id`. A start
/// with a corrupt WAL can store a map from before their creation, or from after their exclusion.
async fn read_complete_map(
    runtime: &Runtime,
    directory: &Path,
    node_id: Option<NodeId>,
) -> io::Result<Option<Arc<ShardMap>>> {
    let (disk, replica_directory) = (runtime.get_disk(), directory.join("replicas"));
    let entries = match disk.has_path(&replica_directory).await? {
        true => disk.list_directory(&replica_directory).await?,
        false => Vec::new(),
    };
    let mut replica_ids = entries.iter().filter_map(|entry| entry.name.parse().ok());
    let map = read_cached_map(runtime, directory).await.ok().flatten();
    Ok(map.filter(|map| {
        let members = node_id.into_iter().flat_map(|id| map.iter_node_members(id));
        let member_ids = BTreeSet::from_iter(members.map(|(_, _, member)| member.replica_id));
        replica_ids.all(|id| member_ids.contains(&ReplicaId(id)))
    }))
}

/// Whether `shard` still has a majority of each voter set of `earlier_shard`, or else of its founders.
/// The map does not record recoveries, but each one keeps at most half of the voters.
fn retains_all_majorities(shard: &Shard, earlier_shard: Option<&Shard>) -> bool {
    let retains_majority = |voters: &[Replica]| {
        let retained_voters = voters.iter().filter(|voter| shard.replicas.contains(voter));
        2 * retained_voters.count() > voters.len()
    };
    match earlier_shard {
        Some(earlier_shard) => {
            retains_majority(&earlier_shard.replicas)
                && (earlier_shard.transfer.iter())
                    .filter(|transfer| transfer.is_running())
                    .all(|transfer| retains_majority(&transfer.compute_new_replicas()))
        }
        // A recreated shard has one founder.
        None => shard.founding_replicas.len() > 1 && retains_majority(&shard.founding_replicas),
    }
}

/// Moves the quarantined files to `orphaned/outdated-<map version>/`.
async fn preserve_files(runtime: &Runtime, map: &ShardMap) -> io::Result<()> {
    let (disk, source) = (runtime.get_disk(), Path::new(DIRECTORY));
    let target = Path::new(ORPHAN_DIRECTORY).join(format!("{DIRECTORY}-{}", map.version));
    tracing::warn!(
        "{DIRECTORY}/ may hold the last copy of writes, if a shard was recovered or restored; moving it to {}",
        target.display()
    );
    disk.create_directory(Path::new(ORPHAN_DIRECTORY)).await?;
    disk.rename_path(source, &target).await?;
    disk.sync_parent_directory(&target).await?;
    disk.sync_parent_directory(source).await
}

impl Cluster {
    /// Deletes the quarantined files before `reclaim_files` does, if they block a rebuild.
    pub(crate) async fn free_space_for_rebuilds(self) {
        let (runtime, node_id) = (&self.membership.runtime, self.get_node_id());
        let directory = Path::new(DIRECTORY);
        while runtime.get_disk().has_path(directory).await.unwrap_or(true) {
            sleep(SPACE_CHECK_INTERVAL).await;
            let check_rebuilds = move |planner: Planner| is_deletion_required(planner, node_id);
            if !self.observe_and_plan(self.load_map(), check_rebuilds).await {
                continue;
            }
            match may_hold_last_copy(runtime, &self.membership.join_map, &self.load_map()).await {
                Ok(false) => {
                    tracing::warn!(
                        "deleting {DIRECTORY}/, because a rebuild does not fit beside it"
                    );
                    return runtime.get_reclaimer().enqueue_removal(directory.into());
                }
                Ok(true) => tracing::warn!(
                    "a rebuild does not fit beside {DIRECTORY}/, which may hold the last copy of \
                     writes; check the collections, then move or delete that directory"
                ),
                Err(_) => {}
            }
        }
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
    use std::{sync::Arc, time::Duration};

    use liveshard_model::ClusterId;
    use liveshard_shard_map::{JoinToken, NodeLocation};
    use liveshard_simulator::{DiskOperation, run_simulation, wait_until};

    use super::*;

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
            let location = NodeLocation {
                peer_address: "host:7000".into(),
                rack: "rack".into(),
            };
            let map = Arc::new(ShardMap::new(ClusterId(1), JoinToken(1), location));
            let store = MapStore::open_store(&runtime, map.clone()).await;

            disk.set_failure_probability(DiskOperation::Metadata, 1.0);
            reclaim_files(&runtime, &store, map).await;
            disk.set_failure_probability(DiskOperation::Metadata, 0.0);
            wait_until(Duration::from_secs(60), || {
                disk.list_files(DIRECTORY).is_empty()
            })
            .await;
        });
    }
}
