//! Reports the state of each schedule without a request to the store.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::{ArchiveCursor, GlobalShardId, ScheduleOverview, Tagged};
use liveshard_routing::collect_reports;
use liveshard_shard_map::{Collection, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{SnapshotCoordinator, SnapshotServer};

/// Returns the cursor of each local replica of a collection with a schedule, and whether it leads.
#[derive(Serialize, Deserialize)]
pub(super) struct ReportCursors;

type CursorReport = (bool, Option<ArchiveCursor>);

impl Rpc for ReportCursors {
    const NAME: &'static str = "archive.report_cursors";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Tagged<Vec<(GlobalShardId, CursorReport)>>;
}

pub(super) async fn report_cursors(
    server: Arc<SnapshotServer>,
    _: ReportCursors,
) -> Tagged<Vec<(GlobalShardId, CursorReport)>> {
    let (map, table) = (server.cluster.load_map(), server.reconciler.load_table());
    let replicas =
        (table.iter()).filter(|(key, _)| map.find_backup_schedule(key.collection_id).is_some());
    let reports = replicas.map(|(&key, replica)| {
        let is_leader = replica.get_group().get_status().is_leader;
        (key, (is_leader, replica.get_archive_cursor()))
    });
    Tagged(reports.collect())
}

/// The best report of each shard that has a reachable replica.
pub(super) struct CursorReports(BTreeMap<GlobalShardId, CursorReport>);

impl CursorReports {
    pub async fn collect(snapshots: &SnapshotCoordinator, map: &ShardMap) -> Self {
        let shards = iterate_scheduled(map).flat_map(|collection| &collection.shards);
        let node_ids = (shards.flat_map(|shard| shard.list_node_ids()))
            .filter(|&id| !snapshots.transport.get_peer_status(id).is_down)
            .collect();
        let responses = collect_reports(&snapshots.transport, node_ids, ReportCursors).await;
        let mut reports = Vec::from_iter(responses.into_iter().flat_map(|Tagged(report)| report));
        reports.sort_by_key(|(_, (is_leader, cursor))| {
            (*is_leader, cursor.map(|cursor| cursor.end_time))
        });
        Self(reports.into_iter().collect())
    }

    /// Returns `None` unless every shard has reported a chain.
    fn list_cursors(&self, collection: &Collection) -> Option<Vec<ArchiveCursor>> {
        let shards = collection.shards.iter();
        shards.map(|shard| self.0.get(&shard.key)?.1).collect()
    }

    /// Whether each shard of the split's `parent` has no chain, or has archived its cutover.
    pub fn has_ended_chains(&self, parent: &Collection) -> bool {
        let has_ended = |cursor: ArchiveCursor| {
            (cursor.cutover).is_some_and(|cutover| cursor.log_index >= cutover.log_index)
        };
        parent.shards.iter().all(|shard| {
            (self.0.get(&shard.key)).is_some_and(|(_, cursor)| cursor.is_none_or(has_ended))
        })
    }

    /// Whether the chains of all shards are known, and are not those of the last backup.
    pub fn has_new_chain(&self, collection: &Collection) -> bool {
        let schedule = collection.backup_schedule.as_ref();
        let digest = schedule.and_then(|schedule| schedule.record.as_ref()?.chain_digest);
        (self.list_cursors(collection))
            .is_some_and(|cursors| digest != Some(compute_chain_digest(&cursors)))
    }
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
    let reports = CursorReports::collect(snapshots, &map).await;
    let now = snapshots.runtime.get_unix_time();
    let count_seconds = |time: Duration| now.saturating_sub(time).as_secs();
    let describe_schedule = |collection: &Arc<Collection>| {
        let schedule = collection.backup_schedule.as_ref()?;
        let record = schedule.record.as_ref();
        let mut windows = record.map_or_else(Vec::new, |record| record.windows.clone());
        let cursors = reports.list_cursors(collection).into_iter().flatten();
        let end_time = cursors.map(|cursor| cursor.end_time).min();
        let needs_backup = record.is_none() || reports.has_new_chain(collection);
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
            windows: windows.into_iter().map(Into::into).collect(),
        })
    };
    iterate_scheduled(&map)
        .filter_map(describe_schedule)
        .collect()
}
