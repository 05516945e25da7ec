//! Keeps a transfer or a split from taking away the only entries that a log archive lacks. A new replica
//! has no entry before its checkpoint, and may replace all replicas that do.

use std::{future::ready, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_model::{GlobalShardId, NodeId};
use liveshard_shard_map::{ShardMap, Split, SplitStage};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{CursorReports, context::Context, peer::call_peer};

/// An unreachable store delays each install by this time, and can then leave a gap in the archive.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Whether the node's replica has applied the entry `log_index`, and retains it for no archive.
#[derive(Serialize, Deserialize)]
struct IsEntryArchived {
    global_shard_id: GlobalShardId,
    log_index: u64,
}

impl Rpc for IsEntryArchived {
    const NAME: &'static str = "transfer.is_entry_archived";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = bool;
}

pub(crate) fn register_handler(context: &Arc<Context>) {
    crate::archive_cursors::register_handler(context);
    let handler = context.clone();
    (context.transport).register_handler(move |_, request: IsEntryArchived| {
        let replica = handler.find_replica(request.global_shard_id);
        ready(replica.is_some_and(|replica| {
            replica.get_group().get_applied_index() >= request.log_index
                && (replica.get_archive_cursor())
                    .is_none_or(|cursor| cursor.log_index >= request.log_index)
        }))
    });
}

/// Returns the reports of the cursors if the retirement of the parents of `split` would leave a gap in their
/// log archive. A parent whose log exceeds its budget ends its chain, and so does the removal of the schedule.
pub(crate) async fn find_unarchived_parents(
    context: &Context,
    map: &ShardMap,
    split: &Split,
) -> Option<CursorReports> {
    let SplitStage::Finishing { .. } = split.stage else {
        return None;
    };
    (map.find_backup_schedule(split.parent_id)).and(map.find_backup_schedule(split.child_id))?;
    let reports = CursorReports::collect(&context.transport, map).await;
    (!reports.has_ended_chains(&map.collections[&split.parent_id])).then_some(reports)
}

/// Precedes the install of the checkpoint at `log_index` from the replicas on `node_ids`.
pub(crate) async fn wait_for_archive(
    context: &Context,
    node_ids: &[NodeId],
    global_shard_id: GlobalShardId,
    log_index: u64,
) {
    let request = IsEntryArchived {
        global_shard_id,
        log_index,
    };
    let (id, deadline) = (
        global_shard_id.collection_id,
        Instant::now() + ARCHIVE_TIMEOUT,
    );
    while context
        .cluster
        .load_map()
        .find_backup_schedule(id)
        .is_some()
        && Instant::now() < deadline
    {
        let calls = (node_ids.iter())
            .map(|&node_id| call_peer(&context.transport, node_id, &request, CALL_TIMEOUT));
        if join_all(calls).await.contains(&Ok(true)) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}
