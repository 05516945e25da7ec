//! Creates and removes backup schedules.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::{ArchiveId, BackupPolicy, CollectionId, Error, Result, Tagged};
use liveshard_routing::resolve_current_collection;
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Command, ScheduleCommand, ShardMap};
use liveshard_transfer::CursorReports;
use tokio::time::{Instant, sleep};

use super::{cursors::sync_collection, scheduler::RunSchedule, status::iterate_scheduled};
use crate::SnapshotCoordinator;

/// The deletion of a collection or of its schedule waits until the archive has made no progress for this time.
const FLUSH_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FLUSH_COUNT: u32 = 3;
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Outlasts the detection of a failed scheduler.
const SCHEDULER_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(15));

/// Returns once the collection can be restored to the present. If the first backup fails, the
/// collection keeps no schedule.
pub async fn set_schedule(
    snapshots: Arc<SnapshotCoordinator>,
    collection_name: String,
    policy: BackupPolicy,
) -> Result<()> {
    policy.validate()?;
    let (store, cluster) = (snapshots.repository.require_store()?, &snapshots.cluster);
    let collection = resolve_current_collection(cluster, &collection_name)
        .await?
        .collection;
    cluster.load_map().check_schedule_support()?;
    store.write_probe().await?;
    let archive_id = ArchiveId(snapshots.runtime.generate_random_u64());
    let command = ScheduleCommand::Set { archive_id, policy };
    submit_command(&snapshots, collection.id, command).await?;
    let Err(error) = call_scheduler(&snapshots, collection.id).await else {
        // This node's `status` then shows the window.
        let _ = cluster.read_linearizable_map().await;
        return Ok(());
    };
    let is_new = (cluster.load_map().find_backup_schedule(collection.id))
        .is_some_and(|schedule| schedule.archive_id == archive_id && schedule.record.is_none());
    let removal = ScheduleCommand::Remove(archive_id);
    if is_new && (submit_command(&snapshots, collection.id, removal).await).is_ok() {
        let snapshots = snapshots.clone();
        let runtime = snapshots.runtime.clone();
        let release = async move { release_archive(snapshots, archive_id).await };
        runtime.spawn_task(release).detach();
        return Err(error);
    }
    Err(Error::UnknownOutcome(format!(
        "The schedule is set, but its backup failed and is retried. See `liveshard status`. {error}"
    )))
}

/// Keeps the backups and the archive.
pub async fn remove_schedule(
    snapshots: Arc<SnapshotCoordinator>,
    collection_name: String,
) -> Result<()> {
    let resolved = resolve_current_collection(&snapshots.cluster, &collection_name).await?;
    let collection = resolved.collection;
    let command = ScheduleCommand::Remove(collection.require_backup_schedule()?.archive_id);
    flush_archive(&snapshots, &collection.name).await?;
    submit_command(&snapshots, collection.id, command).await
}

/// Tries to archive the logs of a collection with a schedule through the present. Fails only if it cannot
/// read the current map or the time.
pub async fn flush_archive(snapshots: &SnapshotCoordinator, collection_name: &str) -> Result<()> {
    let map = snapshots.cluster.read_linearizable_map().await?;
    if iterate_scheduled(&map).all(|collection| collection.name != collection_name) {
        return Ok(());
    }
    drop(map);
    // The collection accepts writes during a flush, so a long one is repeated.
    for _ in 0..MAX_FLUSH_COUNT {
        let (start_instant, time) = (Instant::now(), snapshots.read_time().await?);
        if !flush_until(snapshots, collection_name, time).await {
            tracing::warn!(
                collection_name,
                "the log archive ends before the last writes"
            );
            break;
        }
        if start_instant.elapsed() < PROGRESS_POLL_INTERVAL {
            break;
        }
    }
    Ok(())
}

/// Returns whether the archive has reached `time`.
async fn flush_until(
    snapshots: &SnapshotCoordinator,
    collection_name: &str,
    time: Duration,
) -> bool {
    let cluster = &snapshots.cluster;
    let find_collection = |map: &ShardMap| {
        (iterate_scheduled(map).find(|collection| collection.name == collection_name)).cloned()
    };
    let flush = async {
        while let Some(collection) = find_collection(&cluster.load_map()) {
            let is_replaced =
                |map: &ShardMap| find_collection(map).is_none_or(|other| other.id != collection.id);
            tokio::select! {
                biased;
                _ = cluster.wait_for_map(is_replaced) => {}
                result = sync_collection(snapshots, &collection, time) => {
                    result?;
                    wait_for_parents(snapshots, collection.id).await;
                    break;
                }
            }
        }
        Ok::<_, Error>(())
    };
    tokio::select! {
        biased;
        result = flush => result.is_ok(),
        () = wait_for_stall(snapshots, collection_name, time) => false,
    }
}

/// Returns once no shard of the collection has advanced toward `time` for `FLUSH_IDLE_TIMEOUT`.
async fn wait_for_stall(snapshots: &SnapshotCoordinator, collection_name: &str, time: Duration) {
    let (mut positions, mut progress_instant) = (BTreeMap::new(), Instant::now());
    while progress_instant.elapsed() < FLUSH_IDLE_TIMEOUT {
        sleep(PROGRESS_POLL_INTERVAL).await;
        let map = snapshots.cluster.load_map();
        let reports = CursorReports::collect(&snapshots.transport, &map).await;
        // A split's parent has the name too.
        let collections = (map.collections.values()).filter(|other| other.name == collection_name);
        for cursor in
            collections.flat_map(|collection| reports.iterate_cursors(collection).flatten())
        {
            let position = if cursor.end_time < time {
                cursor.log_index
            } else {
                u64::MAX
            };
            let last_position = positions.entry(cursor.chain_id).or_insert(position);
            if position > *last_position {
                (*last_position, progress_instant) = (position, Instant::now());
            }
        }
    }
}

/// Returns once the parents of the collection's finishing split have uploaded their last segments.
async fn wait_for_parents(snapshots: &SnapshotCoordinator, child_id: CollectionId) {
    let mut backoff = Backoff::for_background();
    loop {
        let map = snapshots.cluster.load_map();
        let Some(split) = (map.find_split(child_id)).filter(|split| split.child_id == child_id)
        else {
            return;
        };
        let reports = CursorReports::collect(&snapshots.transport, &map).await;
        if reports.has_ended_chains(&map.collections[&split.parent_id]) {
            return;
        }
        backoff.wait_for_retry().await;
    }
}

/// Deletes the segments that no backup needs any more. A schedule that still writes the archive then
/// updates its windows, and takes a backup if it has lost its last one.
pub(crate) async fn release_archive(
    snapshots: Arc<SnapshotCoordinator>,
    archive_id: ArchiveId,
) -> Result<()> {
    let store = snapshots.repository.require_store()?;
    let result = store.expire_archive(archive_id).await;
    start_passes(&snapshots, |id| id == archive_id);
    result
}

/// Starts a pass of each schedule whose archive `is_selected`, without waiting for it.
pub(crate) fn start_passes(
    snapshots: &Arc<SnapshotCoordinator>,
    is_selected: impl Fn(ArchiveId) -> bool,
) {
    for collection in iterate_scheduled(&snapshots.cluster.load_map()) {
        if (collection.backup_schedule.iter()).any(|schedule| is_selected(schedule.archive_id)) {
            let (caller, id) = (snapshots.clone(), collection.id);
            let call = async move { call_scheduler(&caller, id).await };
            snapshots.runtime.spawn_task(call).detach();
        }
    }
}

async fn call_scheduler(snapshots: &SnapshotCoordinator, id: CollectionId) -> Result<()> {
    let call_once = || async {
        let cluster = &snapshots.cluster;
        let node_id = cluster.find_first_reachable_node(&cluster.load_map());
        (snapshots
            .repository
            .call_without_timeout(node_id, &RunSchedule(id)))
        .await
    };
    SCHEDULER_BACKOFF
        .retry_operation(call_once, |_| true)
        .await?
}

async fn submit_command(
    snapshots: &SnapshotCoordinator,
    collection_id: CollectionId,
    command: ScheduleCommand,
) -> Result<()> {
    let command = Command::Schedule(collection_id, Tagged(command));
    snapshots.cluster.submit_command(command).await.map(drop)
}
