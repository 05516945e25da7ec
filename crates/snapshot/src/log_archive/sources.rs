//! Selects the scheduled backups that a collection name means, by the current map.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_backup::{Coverage, HistoryScope, ScheduledBackup, merge_windows};
use liveshard_model::{ArchiveCursor, ArchiveSource, Error, MAX_CLOCK_LEAD, RestoreWindow, Result};
use liveshard_shard_map::{Collection, ShardMap};
use liveshard_transfer::CursorReports;

use crate::SnapshotCoordinator;

/// The complete scheduled backups of one collection name in one cluster, sorted by time.
pub(super) struct History {
    pub map: Arc<ShardMap>,
    pub now: Duration,
    pub backups: Vec<ScheduledBackup>,
    /// The time of the latest incomplete backup of that name and cluster.
    pub incomplete_time: Option<Duration>,
    /// The collection of this cluster that still writes the archive of a backup.
    pub collection: Option<Arc<Collection>>,
    /// If `backups` are those of an alias, the windows of the deleted collection that had its name.
    earlier_windows: Vec<RestoreWindow>,
}

pub async fn list_restore_windows(
    snapshots: Arc<SnapshotCoordinator>,
    source: ArchiveSource,
) -> Result<Vec<RestoreWindow>> {
    let history = load_history(&snapshots, &source, None).await?;
    let cursors = history.collect_cursors(&snapshots).await;
    let coverages = read_coverages(&snapshots, &history.backups, &cursors, None).await?;
    let mut windows = history.earlier_windows;
    let min_time = windows.last().map_or(Duration::ZERO, |last| last.end_time);
    for mut window in list_windows(&coverages, history.now) {
        window.start_time = window.start_time.max(min_time);
        windows.extend((window.start_time <= window.end_time).then_some(window));
    }
    Ok(windows)
}

/// Omits the windows that begin in the future, because a wrong clock has dated them.
pub(super) fn list_windows(coverages: &[Coverage], now: Duration) -> Vec<RestoreWindow> {
    let windows = (coverages.iter()).flat_map(|coverage| coverage.list_windows(HistoryScope::All));
    merge_windows(windows.filter(|window| window.start_time <= now + MAX_CLOCK_LEAD))
}

pub(super) async fn read_coverages(
    snapshots: &SnapshotCoordinator,
    backups: &[ScheduledBackup],
    cursors: &[ArchiveCursor],
    time: Option<Duration>,
) -> Result<Vec<Coverage>> {
    let bases = Vec::from_iter(backups.iter().map(|backup| &backup.base));
    (snapshots.repository.read_coverages(&bases, cursors, time)).await
}

impl History {
    /// Returns the cursors that the replicas of `collection` report, which needs no quorum.
    pub async fn collect_cursors(&self, snapshots: &SnapshotCoordinator) -> Vec<ArchiveCursor> {
        match &self.collection {
            Some(collection) => (CursorReports::collect(&snapshots.transport, &self.map).await)
                .iterate_cursors(collection)
                .flatten()
                .collect(),
            None => Vec::new(),
        }
    }
}

/// The result has a backup. An alias selects a deleted collection of its name until the end of that
/// collection's last window, and its own collection for `None` and for later times.
pub(super) async fn load_history(
    snapshots: &SnapshotCoordinator,
    source: &ArchiveSource,
    time: Option<Duration>,
) -> Result<History> {
    let store = snapshots.repository.require_store()?;
    let map = snapshots.cluster.read_linearizable_map().await?;
    let now = snapshots.read_max_time().await?;
    let (backups, incomplete_backups): (Vec<_>, Vec<_>) = (store.list_scheduled_backups().await?)
        .into_iter()
        .partition(|backup| backup.is_complete);
    let (mut backups, aliased_backups): (Vec<_>, Vec<_>) = (select_backups(&map, backups, source)?
        .into_iter())
    .partition(|backup| backup.collection_name == source.collection_name);
    let mut earlier_windows = Vec::new();
    if !aliased_backups.is_empty() {
        let windows = list_windows(&read_coverages(snapshots, &backups, &[], None).await?, now);
        if (time.zip(windows.last())).is_none_or(|(time, last)| time > last.end_time) {
            (backups, earlier_windows) = (aliased_backups, windows);
        }
    }
    let last = backups.last().expect("the selection has a backup");
    let collection = map
        .resolve_name(&last.collection_name)
        .filter(|collection| {
            (collection.backup_schedule.iter()).any(|schedule| {
                (backups.iter()).any(|backup| backup.base.archive_id == schedule.archive_id)
            })
        });
    let incomplete_backups = incomplete_backups.iter().filter(|backup| {
        (backup.cluster_id, &backup.collection_name) == (last.cluster_id, &last.collection_name)
            && source.backup_name.is_none()
    });
    Ok(History {
        collection: collection.filter(|_| source.backup_name.is_none()).cloned(),
        incomplete_time: incomplete_backups.map(|backup| backup.base.time).max(),
        earlier_windows,
        backups,
        map,
        now,
    })
}

/// Never mixes clusters, because their collections of one name may be unrelated.
fn select_backups(
    map: &ShardMap,
    mut backups: Vec<ScheduledBackup>,
    source: &ArchiveSource,
) -> Result<Vec<ScheduledBackup>> {
    backups.retain(|backup| (source.cluster_id).is_none_or(|id| backup.cluster_id == id));
    if let Some(name) = &source.backup_name {
        backups.retain(|backup| backup.name == *name);
        if backups.is_empty() {
            return Err(Error::NotFound(format!(
                "The store has no complete scheduled backup `{name}`"
            )));
        }
    }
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
