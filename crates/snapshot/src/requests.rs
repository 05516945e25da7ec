//! Executes clients' requests for snapshots and stored backups.

use std::sync::Arc;

use futures::{StreamExt, TryFutureExt, TryStreamExt};
use liveshard_backup::stream_archive;
use liveshard_model::{BackupInfo, ByteStream, Result, SnapshotInfo, SnapshotScope};
use liveshard_runtime::Executor;
use liveshard_shard_map::SnapshotCommand;

use crate::{
    capture::check_restores,
    catalog::{create_snapshot_with_failover, find_snapshot, resolve_scope},
    coordinator::SnapshotCoordinator,
    log_archive::{release_archive, start_passes},
};

pub async fn create_snapshot(
    snapshots: Arc<SnapshotCoordinator>,
    scope: SnapshotScope,
    is_asynchronous: bool,
) -> Result<Option<SnapshotInfo>> {
    let map = snapshots.cluster.read_linearizable_map().await?;
    let collection = resolve_scope(&map, &scope)?;
    // An asynchronous request could not report this later.
    check_restores(&map, &collection, scope.shard_id)?;
    map.check_snapshot_count(&collection.name)?;
    drop(map);
    let creation = create_snapshot_with_failover(snapshots.clone(), collection, scope.shard_id);
    if !is_asynchronous {
        return creation.await.map(Some);
    }
    let creation =
        creation.inspect_err(move |error| tracing::warn!(%scope, %error, "the snapshot failed"));
    snapshots
        .runtime
        .spawn_task_on(Executor::Bulk, creation)
        .detach();
    Ok(None)
}

pub async fn download_snapshot(
    snapshots: Arc<SnapshotCoordinator>,
    scope: SnapshotScope,
    name: String,
) -> Result<(SnapshotInfo, ByteStream)> {
    let (_, snapshot) = find_snapshot(&snapshots, scope, &name).await?;
    let reader = snapshots
        .repository
        .open_contents(&snapshot.contents)
        .await?;
    // The client has the status by then, and sees only a truncated body.
    let archive = stream_archive(reader).await?.inspect_err(move |error| {
        tracing::error!(name, %error, "the snapshot download failed");
    });
    Ok((snapshot.info, archive.boxed()))
}

pub async fn list_backups(snapshots: Arc<SnapshotCoordinator>) -> Result<Vec<BackupInfo>> {
    snapshots.repository.require_store()?.list_backups().await
}

pub async fn verify_backup(
    snapshots: Arc<SnapshotCoordinator>,
    name: String,
) -> Result<Vec<String>> {
    let messages = snapshots.repository.verify_backup(&name).await?;
    if !messages.is_empty() {
        // A scheduled backup may share the damaged files.
        start_passes(&snapshots, |_| true);
    }
    Ok(messages)
}

pub async fn delete_backup(snapshots: Arc<SnapshotCoordinator>, name: String) -> Result<()> {
    let store = snapshots.repository.require_store()?;
    let archive_id = store.find_archive_id(&name).await;
    store.delete_backup(&name).await?;
    match archive_id {
        Some(archive_id) => release_archive(snapshots, archive_id).await,
        None => Ok(()),
    }
}

pub async fn delete_snapshot(
    snapshots: &SnapshotCoordinator,
    scope: SnapshotScope,
    name: &str,
) -> Result<()> {
    let (id, _) = find_snapshot(snapshots, scope, name).await?;
    let command = SnapshotCommand::DeleteSnapshot {
        id,
        is_published: true,
    };
    snapshots
        .cluster
        .submit_command(command.into())
        .await
        .map(drop)
}
