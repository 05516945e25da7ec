//! Deletes the directories and the WAL groups of retired replicas, or moves them to `orphaned/`.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_cluster::{ORPHAN_DIRECTORY, OriginFiles, move_durably};
use liveshard_model::{MapVersion, ReplicaId, Result};
use liveshard_runtime::{Backoff, FileFormat};
use liveshard_shard_map::ShardMap;
use tokio::{sync::watch, time::sleep};

use crate::{
    context::Context,
    staging::{Staging, list_stored_replicas},
};

/// Holds the version of the newest map by which this node deleted a log and a vote. If the cached
/// map is damaged, an older one would show such a replica as one that is yet to be created.
const DELETION_VERSION_PATH: &str = "deletion-version";
const DELETION_VERSION_FORMAT: FileFormat = FileFormat {
    magic: *b"LSDELVER",
    version: 1,
};
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(200);

/// The reconciler starts no supervisor by a map older than `map`.
pub(crate) struct Supervision {
    pub map: Arc<ShardMap>,
    pub replica_ids: BTreeSet<ReplicaId>,
}

async fn read_deletion_version(context: &Context) -> io::Result<MapVersion> {
    let path = Path::new(DELETION_VERSION_PATH);
    let version = DELETION_VERSION_FORMAT.read_file(&context.runtime, path);
    Ok(version.await?.unwrap_or_default())
}

/// Returns a map in which every replica that this node has deleted is retired (F18).
pub(crate) async fn wait_for_deletion_version(context: &Context) -> Result<Arc<ShardMap>> {
    match read_deletion_version(context).await {
        Ok(version) => Ok(context.cluster.wait_for_version(version).await),
        Err(error) => {
            tracing::warn!(%error, "cannot read the deletion version; reading the latest map");
            context.cluster.read_linearizable_map().await
        }
    }
}

pub(crate) async fn collect_garbage(
    context: Arc<Context>,
    mut supervisions: watch::Receiver<Arc<Supervision>>,
) {
    let mut backoff = Backoff::for_background();
    while supervisions.changed().await.is_ok() {
        let supervision = supervisions.borrow_and_update().clone();
        match delete_retired_replicas(&context, &supervision).await {
            Ok(true) => backoff.record_success(),
            Ok(false) => supervisions.mark_changed(),
            Err(error) => {
                tracing::warn!(%error, "cannot delete the retired replicas");
                supervisions.mark_changed();
                backoff.wait_for_retry().await;
            }
        }
        sleep(MIN_SCAN_INTERVAL).await;
    }
}

/// Returns false if a deletion awaits the majority of its shard.
async fn delete_retired_replicas(context: &Context, supervision: &Supervision) -> Result<bool> {
    let Context {
        runtime,
        replication,
        ..
    } = context;
    let Supervision { map, replica_ids } = supervision;
    let requeued_ids: BTreeSet<_> = (map.iter_requeued_transfers())
        .map(|requeued| requeued.staged_replica.replica_id)
        .collect();
    let mut retired_ids = list_stored_replicas(runtime, &requeued_ids).await?;
    retired_ids.extend(replication.list_stored_groups());
    retired_ids.retain(|id| !replica_ids.contains(id) && map.is_replica_retired(*id));
    let is_continuous = map.is_continuous_since(MapVersion::default())
        || map.is_continuous_since(read_deletion_version(context).await.unwrap_or_default());
    // The end of each supervisor starts another scan.
    if (is_continuous && retired_ids.is_empty())
        || (!is_continuous && replica_ids.iter().any(|id| map.is_replica_retired(*id)))
    {
        return Ok(true);
    }
    // A full disk cannot store the map until the directories are gone. Until its WAL group is
    // destroyed, a replica is not mistaken for a new one.
    let cache_result = context.cluster.wait_for_durable_map(map.version).await;
    runtime.pass_failpoint("transfer.delete_files").await;
    let mut removed_ids = Vec::new();
    for &replica_id in &retired_ids {
        if !requeued_ids.contains(&replica_id) {
            (Staging::new(runtime.clone(), replica_id).discard_files()).await?;
        }
        if remove_directory(context, map, replica_id, is_continuous).await? {
            removed_ids.push(replica_id);
        }
    }
    cache_result?;
    if is_continuous && removed_ids.is_empty() {
        return Ok(false);
    }
    for &replica_id in &removed_ids {
        let files = OriginFiles::new(runtime, Path::new(""), replica_id);
        let directory = format_orphan_path(replica_id);
        if runtime.get_disk().has_path(&directory).await? {
            replication.export_log(replica_id, &directory).await?;
            (files.move_origin(&OriginFiles::new(runtime, &directory, replica_id))).await?;
        }
        files.remove_files().await?;
    }
    // The stored version must not decrease when `map` is a cached one.
    let current_map = wait_for_deletion_version(context).await?;
    if !current_map.is_continuous_since(map.version) {
        // The scan of that map needs the earlier deletion version.
        return Ok(true);
    }
    let path = Path::new(DELETION_VERSION_PATH);
    DELETION_VERSION_FORMAT
        .write_file(runtime, path, &current_map.version)
        .await?;
    runtime.pass_failpoint("transfer.delete_log").await;
    join_all(removed_ids.iter().map(|&id| replication.destroy_group(id))).await;
    Ok(removed_ids.len() == retired_ids.len())
}

/// Deletes the directory of `replica_id` if it is redundant, and else moves it to `orphaned/`. Returns
/// false, and keeps a redundant one, while its shard has no reachable majority.
///
/// `is_continuous` says that no recovery or gap separates `map` from the last completed scan, so that
/// a committed command has retired the replica. That proof needs no origin.
async fn remove_directory(
    context: &Context,
    map: &ShardMap,
    replica_id: ReplicaId,
    is_continuous: bool,
) -> io::Result<bool> {
    let runtime = &context.runtime;
    let staging = Staging::new(runtime.clone(), replica_id);
    let directory = staging.get_replica_directory();
    if !runtime.get_disk().has_path(directory).await? {
        return Ok(true);
    }
    let files = OriginFiles::new(runtime, Path::new(""), replica_id);
    let (origin, is_only_voter) = (files.read_origin().await, files.is_only_voter().await?);
    let is_redundant = origin.as_ref().map_or(is_continuous, |origin| {
        (is_continuous && !is_only_voter) || map.proves_redundancy(origin, is_only_voter)
    });
    let is_reachable = |node_id| context.cluster.is_node_reachable(node_id);
    if !is_redundant {
        let target = format_orphan_path(replica_id);
        tracing::warn!(%replica_id, "a retired replica may hold the last copy of writes; moving it to {}", target.display());
        move_durably(runtime, directory, &target).await?;
    } else if origin.is_some_and(|origin| map.lacks_majority(origin.global_shard_id, is_reachable))
    {
        return Ok(false);
    } else {
        tracing::info!(%replica_id, "deleting a retired replica");
        runtime.get_reclaimer().move_to_trash(directory).await?;
    }
    Ok(true)
}

fn format_orphan_path(replica_id: ReplicaId) -> PathBuf {
    Path::new(ORPHAN_DIRECTORY).join(replica_id.to_string())
}
