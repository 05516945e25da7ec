//! Brings the archives of all shards of a collection up to date.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_backup::{ArchiveBase, ChainLink, SnapshotIndex};
use liveshard_model::{ArchiveCursor, Error, Result, Tagged};
use liveshard_runtime::Backoff;
use liveshard_shard_map::Collection;

use super::archiver::SyncShard;
use crate::SnapshotCoordinator;

const PARALLEL_SHARD_COUNT: usize = 64;
/// Outlasts an election.
const SYNC_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(10));

/// Returns the cursor of each shard, once it has reached `min_time`.
pub(crate) async fn sync_collection(
    snapshots: &SnapshotCoordinator,
    collection: &Collection,
    min_time: Duration,
) -> Result<Vec<ArchiveCursor>> {
    sync_shards(snapshots, collection, min_time, None).await
}

/// Links the capture `index` to the chains, whose cursors were `start_cursors` before it began.
pub(crate) async fn create_base(
    snapshots: &SnapshotCoordinator,
    collection: &Collection,
    index: &SnapshotIndex,
    start_cursors: Vec<ArchiveCursor>,
) -> Result<ArchiveBase> {
    let archive_id = collection.require_backup_schedule()?.archive_id;
    let time = snapshots.read_time().await?;
    let cursors = sync_shards(snapshots, collection, time, Some(index)).await?;
    // The leaders have read their clocks after the capture too, and this node's may be behind.
    let end_times = cursors.iter().map(|cursor| cursor.end_time);
    let time = end_times.min().unwrap_or(time);
    let links = start_cursors.iter().zip(cursors).map(|(start, anchor)| {
        if (anchor.archive_id, anchor.chain_id) != (archive_id, start.chain_id) {
            return Err(Error::Unavailable(format!(
                "The log archive of collection `{}` restarted during the backup",
                collection.name
            )));
        }
        Ok(ChainLink {
            chain_id: start.chain_id,
            start_id: start.segment_id,
            start_time: start.end_time,
            anchor_id: anchor.segment_id,
        })
    });
    Ok(ArchiveBase {
        archive_id,
        time,
        links: links.collect::<Result<_>>()?,
    })
}

async fn sync_shards(
    snapshots: &SnapshotCoordinator,
    collection: &Collection,
    min_time: Duration,
    index: Option<&SnapshotIndex>,
) -> Result<Vec<ArchiveCursor>> {
    let requests = Vec::from_iter(collection.shards.iter().map(|shard| SyncShard {
        key: shard.key,
        min_time,
        manifest_hash: index.map(|index| index.manifests[&shard.key.shard_id].hash),
    }));
    let calls = stream::iter(requests).map(|request| async move {
        let is_transient = |error: &Error| matches!(error, Error::Unavailable(_));
        let call = SYNC_BACKOFF.retry_operation(|| call_leader(snapshots, request), is_transient);
        call.await.map_err(|error| {
            Error::Unavailable(format!(
                "Cannot archive the log of shard {} of collection `{}`: {error}",
                request.key.shard_id, collection.name
            ))
        })
    });
    calls.buffered(PARALLEL_SHARD_COUNT).try_collect().await
}

async fn call_leader(snapshots: &SnapshotCoordinator, request: SyncShard) -> Result<ArchiveCursor> {
    let node_ids = (snapshots.cluster.load_map().require_shard(request.key)?).list_node_ids();
    let mut last_error = Error::Unavailable("it has no reachable leader".into());
    for node_id in node_ids {
        if snapshots.transport.get_peer_status(node_id).is_down {
            continue;
        }
        match (snapshots.repository.call_healthy_holder(node_id, &request))
            .await
            .flatten()
        {
            Ok(Some(Tagged(cursor))) => return Ok(cursor),
            Ok(None) => {}
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}
