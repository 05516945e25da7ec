//! Finds the backup and the archived commands that restore a collection to a time.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_backup::{BackupStore, ScheduledBackup, compute_windows, merge_windows};
use liveshard_model::{
    ArchiveSource, Error, RestoreOptions, RestoreWindow, Result, SnapshotScope, TimeRestore,
    TimeRestoreInfo, format_unix_time, truncate_to_micros,
};
use liveshard_shard_map::{Collection, ShardMap, SnapshotContents};
use tokio::time::timeout;

use super::{SPLIT_BACKOFF, cursors::sync_collection, is_split_finishing};
use crate::{
    RestoreCoordinator, SnapshotCoordinator,
    location::ResolvedInput,
    restore::{check_destination, restore_input},
};

/// A restore waits for a time that is at most this far ahead of the node's clock.
const MAX_FUTURE_TIME: Duration = Duration::from_secs(5);
const SYNC_TIMEOUT: Duration = Duration::from_secs(60);

/// The complete scheduled backups of one collection name in one cluster, sorted by time.
struct History {
    backups: Vec<ScheduledBackup>,
    /// The collection of this cluster that still writes the archive of the last backup.
    collection: Option<Arc<Collection>>,
    /// If `backups` are those of an alias, the windows of the deleted collection that had its name.
    earlier_windows: Vec<RestoreWindow>,
}

pub async fn list_restore_windows(
    snapshots: Arc<SnapshotCoordinator>,
    source: ArchiveSource,
) -> Result<Vec<RestoreWindow>> {
    let history = load_history(&snapshots, &source, None).await?;
    let store = snapshots.repository.require_store()?;
    let base_windows = compute_base_windows(store, &history.backups).await?;
    let mut windows = history.earlier_windows;
    let min_time = windows.last().map_or(Duration::ZERO, |last| last.end_time);
    for mut window in merge_windows(&base_windows) {
        window.start_time = window.start_time.max(min_time);
        windows.extend((window.start_time <= window.end_time).then_some(window));
    }
    Ok(windows)
}

pub async fn restore_to_time(
    restores: Arc<RestoreCoordinator>,
    request: TimeRestore,
    options: RestoreOptions,
) -> Result<TimeRestoreInfo> {
    restores.cluster.load_map().check_schedule_support()?;
    let is_splitting = || {
        is_split_finishing(
            &restores.cluster.load_map(),
            &request.source.collection_name,
        )
    };
    let plan = SPLIT_BACKOFF.retry_operation(
        || plan_restore(&restores.snapshots, &request),
        |error| matches!(error, Error::Unavailable(_)) && is_splitting(),
    );
    let (mut info, contents) = plan.await?;
    let scope = SnapshotScope::from_collection(&request.target_name);
    if request.is_dry_run {
        check_destination(&restores, &scope, &contents, &options).await?;
    } else {
        let checksum = None;
        let input = ResolvedInput::Stored { contents, checksum };
        info.id = restore_input(restores, scope, input, options).await?;
    }
    Ok(info)
}

async fn plan_restore(
    snapshots: &SnapshotCoordinator,
    request: &TimeRestore,
) -> Result<(TimeRestoreInfo, SnapshotContents)> {
    let store = snapshots.repository.require_store()?;
    let now = truncate_to_micros(snapshots.runtime.get_unix_time());
    let History {
        backups,
        collection,
        ..
    } = load_history(snapshots, &request.source, request.time).await?;
    let name = &backups[0].collection_name;
    let mut time = request.time.unwrap_or(now);
    let create_error = |time, cause: &str| {
        let time = format_unix_time(time);
        format!("Cannot restore collection `{name}` to {time}: {cause}")
    };
    if time > now + MAX_FUTURE_TIME {
        let cause = format!("the time is now {}", format_unix_time(now));
        return Err(Error::InvalidInput(create_error(time, &cause)));
    }
    let mut sync_error = None;
    if let Some(collection) = &collection {
        sync_error = match timeout(SYNC_TIMEOUT, sync_collection(snapshots, collection, time)).await
        {
            Ok(result) => result.err().map(|error| error.to_string()),
            Err(_) => Some(format!(
                "The archive did not catch up within {SYNC_TIMEOUT:?}"
            )),
        };
    }
    let is_splitting =
        collection.is_some() && is_split_finishing(&snapshots.cluster.load_map(), name);
    let mut backup = backups.iter().rfind(|backup| backup.base.time <= time);
    if request.time.is_none() {
        let max_time = now + MAX_FUTURE_TIME;
        backup = backups.iter().rfind(|backup| backup.base.time <= max_time);
        let windows = compute_base_windows(store, backup).await?;
        let end_time = (windows.into_iter().flatten().last()).map(|window| window.end_time);
        // While a collection accepts writes, the caller expects the present.
        time =
            (end_time.filter(|&end_time| end_time >= now || collection.is_none())).unwrap_or(time);
    }
    if let Some(backup) = backup
        && let Some(plan) = plan_from_backup(store, backup, time).await?
    {
        return Ok(plan);
    }

    // An earlier backup may be on another fork. The listing of a directory can also miss an idle segment.
    let base_windows = compute_base_windows(store, &backups).await?;
    let has_time = |window: RestoreWindow| (window.start_time..=window.end_time).contains(&time);
    if let Some(index) = (base_windows.iter()).rposition(|window| window.is_some_and(has_time))
        && let Some(plan) = plan_from_backup(store, &backups[index], time).await?
    {
        return Ok(plan);
    }
    let windows = merge_windows(&base_windows);
    let cause = match windows.is_empty() {
        true => "the store has no intact log archive of it".to_owned(),
        false => format!("the store covers only {}", windows.iter().join(", and ")),
    };
    let is_after_windows = windows.last().is_some_and(|window| window.end_time < time);
    let sync_error = sync_error.or(is_splitting.then(|| "Its split is finishing".into()));
    Err(match sync_error.filter(|_| is_after_windows) {
        Some(error) => Error::Unavailable(create_error(time, &format!("{cause}. {error}"))),
        None => Error::InvalidInput(create_error(time, &cause)),
    })
}

async fn plan_from_backup(
    store: &BackupStore,
    backup: &ScheduledBackup,
    time: Duration,
) -> Result<Option<(TimeRestoreInfo, SnapshotContents)>> {
    let plan = store.read_complete_plan(&backup.name).await?;
    let mut contents = plan.to_contents();
    let Some(index) = store.plan_replay(plan, time).await? else {
        return Ok(None);
    };
    contents.index = index.to_bytes();
    let info = TimeRestoreInfo {
        id: None,
        time,
        backup_name: backup.name.clone(),
    };
    Ok(Some((info, contents)))
}

async fn compute_base_windows(
    store: &BackupStore,
    backups: impl IntoIterator<Item = &ScheduledBackup>,
) -> Result<Vec<Option<RestoreWindow>>> {
    let bases = Vec::from_iter(backups.into_iter().map(|backup| backup.base.clone()));
    compute_windows(store, &bases).await
}

/// The result has a backup. An alias selects a deleted collection of its name until the end of that
/// collection's last window, and its own collection for `None` and for later times.
async fn load_history(
    snapshots: &SnapshotCoordinator,
    source: &ArchiveSource,
    time: Option<Duration>,
) -> Result<History> {
    let store = snapshots.repository.require_store()?;
    let mut backups = store.list_scheduled_backups().await?;
    backups.retain(|backup| backup.is_complete);
    let map = snapshots.cluster.load_map();
    let (mut backups, aliased_backups): (Vec<_>, Vec<_>) = (select_backups(&map, backups, source)?
        .into_iter())
    .partition(|backup| backup.collection_name == source.collection_name);
    let mut earlier_windows = Vec::new();
    if !aliased_backups.is_empty() {
        let windows = merge_windows(&compute_base_windows(store, &backups).await?);
        if (time.zip(windows.last())).is_none_or(|(time, last)| time > last.end_time) {
            (backups, earlier_windows) = (aliased_backups, windows);
        }
    }
    let last = backups.last().expect("the selection has a backup");
    let collection = map
        .resolve_name(&last.collection_name)
        .filter(|collection| {
            (collection.backup_schedule.iter())
                .any(|schedule| schedule.archive_id == last.base.archive_id)
        });
    Ok(History {
        collection: collection.cloned(),
        earlier_windows,
        backups,
    })
}

/// Never mixes clusters, because their collections of one name may be unrelated.
fn select_backups(
    map: &ShardMap,
    mut backups: Vec<ScheduledBackup>,
    source: &ArchiveSource,
) -> Result<Vec<ScheduledBackup>> {
    backups.retain(|backup| (source.cluster_id).is_none_or(|id| backup.cluster_id == id));
    let name = &source.collection_name;
    let current_name = (map.resolve_name(name)).map(|collection| &collection.name);
    // This cluster ranks above the others, and only its names can be aliases.
    let rank_backup = |backup: &ScheduledBackup| match backup.cluster_id == map.cluster_id {
        true if backup.collection_name == *name => Some(1),
        true if Some(&backup.collection_name) == current_name => Some(1),
        is_own => (!is_own && backup.collection_name == *name).then_some(0),
    };
    let best_rank = backups.iter().filter_map(rank_backup).max().ok_or_else(|| {
        Error::NotFound(format!(
            "The store has no complete scheduled backup of collection `{name}`{}. A restore to a time \
             needs an earlier `liveshard backup schedule`",
            source.cluster_id.map_or_else(String::new, |id| format!(" from cluster {id}"))
        ))
    })?;
    backups.retain(|backup| rank_backup(backup) == Some(best_rank));
    let cluster_ids = BTreeSet::from_iter(backups.iter().map(|backup| backup.cluster_id));
    if cluster_ids.len() > 1 {
        return Err(Error::InvalidInput(format!(
            "The clusters {} have each archived a collection `{name}`. Select one with \
             --source-cluster-id (REST: source_cluster_id). GET /backups shows the cluster of each backup",
            cluster_ids.iter().join(", ")
        )));
    }
    Ok(backups)
}
