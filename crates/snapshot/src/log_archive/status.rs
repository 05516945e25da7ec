//! Reports the state of each schedule without a request to the store.

use std::{sync::Arc, time::Duration};

use liveshard_model::{ArchiveCursor, ScheduleOverview, format_unix_time};
use liveshard_shard_map::{Collection, ShardMap};
use liveshard_transfer::CursorReports;
use tokio::time::timeout;

use crate::SnapshotCoordinator;

/// After it, ages are measured with the local clock.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether the chains of all shards are known, and are not those of the last backup.
pub(super) fn has_new_chain(reports: &CursorReports, collection: &Collection) -> bool {
    let schedule = collection.backup_schedule.as_ref();
    let digest = schedule.and_then(|schedule| schedule.record.as_ref()?.chain_digest);
    (reports.list_cursors(collection))
        .is_some_and(|cursors| digest != Some(compute_chain_digest(&cursors)))
}

pub(super) fn compute_chain_digest(cursors: &[ArchiveCursor]) -> u64 {
    (cursors.iter()).fold(0, |digest, cursor| digest ^ cursor.chain_id.0)
}

pub(super) fn iterate_scheduled(map: &ShardMap) -> impl Iterator<Item = &Arc<Collection>> {
    let collections = (map.collection_names.values()).map(|id| &map.collections[id]);
    collections.filter(|collection| collection.backup_schedule.is_some())
}

/// Contacts no node if no collection has a schedule.
pub async fn describe_schedules(snapshots: &SnapshotCoordinator) -> Vec<ScheduleOverview> {
    let map = snapshots.cluster.load_map();
    if !super::has_schedule(&map) {
        return Vec::new();
    }
    let (reports, now) = tokio::join!(
        biased;
        CursorReports::collect(&snapshots.transport, &map),
        timeout(CLOCK_TIMEOUT, snapshots.read_max_time())
    );
    let now = (now.ok().and_then(Result::ok)).unwrap_or_else(|| snapshots.runtime.get_unix_time());
    let count_seconds = |time: Duration| now.saturating_sub(time).as_secs();
    let describe_schedule = |collection: &Arc<Collection>| {
        let schedule = collection.backup_schedule.as_ref()?;
        let record = schedule.record.as_ref();
        let mut windows = record.map_or_else(Vec::new, |record| record.windows.clone());
        let cursors = reports.list_cursors(collection).into_iter().flatten();
        let end_time = cursors.map(|cursor| cursor.end_time).min();
        let needs_backup = record.is_none_or(|record| record.chain_digest.is_none())
            || reports.has_shard_without_chain(collection)
            || has_new_chain(&reports, collection);
        let end_time = end_time.filter(|_| !needs_backup);
        if let Some((window, end_time)) = windows.last_mut().zip(end_time) {
            window.end_time = window.end_time.max(end_time);
        }
        Some(ScheduleOverview {
            collection_name: collection.name.clone(),
            interval_seconds: schedule.policy.interval.as_secs(),
            retention_seconds: schedule.policy.retention.as_secs(),
            backup_age_seconds: record.map(|record| count_seconds(record.last_backup_time)),
            archive_lag_seconds: end_time.map(count_seconds),
            needs_backup,
            fork_time: record.and_then(|record| record.fork_time.map(format_unix_time)),
            windows: windows.into_iter().map(Into::into).collect(),
        })
    };
    iterate_scheduled(&map)
        .filter_map(describe_schedule)
        .collect()
}
