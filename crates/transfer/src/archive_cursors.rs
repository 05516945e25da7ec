//! Collects the cursors of the log archives from all replicas, without a quorum or a request to the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use liveshard_model::{ArchiveCursor, GlobalShardId, Tagged};
use liveshard_shard_map::{Collection, ShardMap};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};

use crate::{context::Context, peer::call_peer};

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the cursor of each local replica of a collection with a schedule, and whether it leads.
#[derive(Serialize, Deserialize)]
struct ReportCursors;

type CursorReport = (bool, Option<ArchiveCursor>);

impl Rpc for ReportCursors {
    const NAME: &'static str = "archive.report_cursors";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Tagged<Vec<(GlobalShardId, CursorReport)>>;
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    let handler = context.clone();
    (context.transport).register_handler(move |_, ReportCursors| {
        let (map, table) = (handler.cluster.load_map(), handler.table.load());
        let replicas =
            (table.iter()).filter(|(key, _)| map.find_backup_schedule(key.collection_id).is_some());
        let reports = replicas.map(|(&key, replica)| {
            let is_leader = replica.get_group().get_status().is_leader;
            (key, (is_leader, replica.get_archive_cursor()))
        });
        ready(Tagged(reports.collect()))
    });
}

/// The best report of each shard that has a reachable replica.
pub struct CursorReports(BTreeMap<GlobalShardId, CursorReport>);

impl CursorReports {
    pub async fn collect(transport: &Transport, map: &ShardMap) -> Self {
        let collections =
            (map.collections.values()).filter(|collection| collection.backup_schedule.is_some());
        let node_ids: BTreeSet<_> = (collections.flat_map(|collection| &collection.shards))
            .flat_map(|shard| shard.list_node_ids())
            .filter(|&id| !transport.get_peer_status(id).is_down)
            .collect();
        let calls = (node_ids.into_iter())
            .map(|id| call_peer(transport, id, &ReportCursors, REPORT_TIMEOUT));
        let responses = join_all(calls).await.into_iter().flatten();
        let mut reports = Vec::from_iter(responses.flat_map(|Tagged(report)| report));
        reports.sort_by_key(|(_, (is_leader, cursor))| {
            (*is_leader, cursor.map(|cursor| cursor.end_time))
        });
        Self(reports.into_iter().collect())
    }

    /// Returns one item per shard, which is `None` unless the shard has reported a chain.
    pub fn iterate_cursors(
        &self,
        collection: &Collection,
    ) -> impl Iterator<Item = Option<ArchiveCursor>> {
        (collection.shards.iter()).map(|shard| self.0.get(&shard.key)?.1)
    }

    /// Returns `None` unless every shard has reported a chain.
    pub fn list_cursors(&self, collection: &Collection) -> Option<Vec<ArchiveCursor>> {
        self.iterate_cursors(collection).collect()
    }

    /// Whether a leader reports that its chain has ended, and no other has started yet.
    pub fn has_shard_without_chain(&self, collection: &Collection) -> bool {
        (collection.shards.iter()).any(|shard| self.0.get(&shard.key) == Some(&(true, None)))
    }

    /// Whether each shard of `collection` has reported a leader.
    pub(crate) fn has_leaders(&self, collection: &Collection) -> bool {
        (collection.shards.iter())
            .all(|shard| self.0.get(&shard.key).is_some_and(|report| report.0))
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
}
