//! Deletes the directories and the WAL groups of retired replicas, or quarantines them.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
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
/// Holds the replicas that a recovered map lacks. Only an operator deletes them.
const QUARANTINE_DIRECTORY: &str = "orphaned";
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
        if let Err(error) = delete_retired_replicas(&context, &supervision).await {
            tracing::warn!(%error, "cannot delete the retired replicas");
            supervisions.mark_changed();
            backoff.wait_for_retry().await;
        } else {
            backoff.record_success();
        }
        sleep(MIN_SCAN_INTERVAL).await;
    }
}

async fn delete_retired_replicas(context: &Context, supervision: &Supervision) -> Result<()> {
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
    // Only the lost metadata group may have known these replicas, and they may be the only copies.
    let deletion_version = match map.has_recovery_after(MapVersion::default()) {
        true => read_deletion_version(context).await.unwrap_or_default(),
        false => MapVersion::default(),
    };
    let is_quarantine_required = map.has_recovery_after(deletion_version);
    if is_quarantine_required {
        // The end of each supervisor starts another scan.
        if replica_ids.iter().any(|id| map.is_replica_retired(*id)) {
            return Ok(());
        }
    } else if retired_ids.is_empty() {
        return Ok(());
    }
    // A full disk cannot store the map until the directories are gone. Until its WAL group is
    // destroyed, a replica is not mistaken for a new one.
    let cache_result = context.cluster.wait_for_durable_map(map.version).await;
    runtime.pass_failpoint("transfer.delete_files").await;
    let earlier_map = (context.cluster.load_map_before_skip(map))
        .filter(|earlier_map| !earlier_map.has_recovery_after(deletion_version));
    for &replica_id in &retired_ids {
        let staging = Staging::new(runtime.clone(), replica_id);
        if !requeued_ids.contains(&replica_id) {
            staging.discard_files().await?;
        }
        let directory = staging.get_replica_directory();
        let is_redundant = (earlier_map.as_ref()).is_some_and(|earlier_map| {
            earlier_map.is_replica_retired(replica_id)
                || map.is_replica_redundant(earlier_map, replica_id)
        });
        if is_quarantine_required && !is_redundant {
            quarantine_directory(context, directory, replica_id).await?;
        } else {
            tracing::info!(%replica_id, "deleting a retired replica");
            runtime.get_reclaimer().move_to_trash(directory).await?;
        }
    }
    cache_result?;
    if is_quarantine_required {
        for &replica_id in &retired_ids {
            let directory = format_quarantine_path(replica_id);
            if runtime.get_disk().has_path(&directory).await? {
                replication.export_log(replica_id, &directory).await?;
            }
        }
    }
    // The stored version must not decrease when `map` is a cached one.
    let current_map = wait_for_deletion_version(context).await?;
    if current_map.has_recovery_after(map.version) {
        // The scan of that map needs the earlier deletion version.
        return Ok(());
    }
    let path = Path::new(DELETION_VERSION_PATH);
    DELETION_VERSION_FORMAT
        .write_file(runtime, path, &current_map.version)
        .await?;
    runtime.pass_failpoint("transfer.delete_log").await;
    join_all(retired_ids.iter().map(|&id| replication.destroy_group(id))).await;
    Ok(())
}

fn format_quarantine_path(replica_id: ReplicaId) -> PathBuf {
    Path::new(QUARANTINE_DIRECTORY).join(replica_id.to_string())
}

async fn quarantine_directory(
    context: &Context,
    directory: &Path,
    replica_id: ReplicaId,
) -> io::Result<()> {
    let (disk, target) = (
        context.runtime.get_disk(),
        format_quarantine_path(replica_id),
    );
    if !disk.has_path(directory).await? {
        return Ok(());
    }
    tracing::warn!(%replica_id, "the shard map lacks a replica after a recovery or a version skip; moving it to {}", target.display());
    disk.create_directory(Path::new(QUARANTINE_DIRECTORY))
        .await?;
    disk.rename_path(directory, &target).await?;
    disk.sync_parent_directory(&target).await?;
    disk.sync_parent_directory(directory).await
}
