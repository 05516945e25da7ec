//! Commits the hashes of snapshots to the logs of their shards. See `journal/decisions/snapshot-hashes.md`.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use liveshard_model::{
    ClusterVersion, ContentHash, Error, GlobalShardId, Result, SnapshotId, Tagged,
};
use liveshard_replica::{ShardCommand, ShardReplica, SnapshotHashChange};
use liveshard_routing::{CollectionError, ResolvedCollection};
use liveshard_write::propose_to_shard;
use tokio::time::timeout;

use crate::server::{SnapshotServer, wait_for_current_replica};

const MAP_TIMEOUT: Duration = Duration::from_secs(10);

/// Commits `manifest_hash`, which is that of a checkpoint of `source`, to the log of its shard.
pub(crate) async fn record_snapshot_hash(
    server: &SnapshotServer,
    global_shard_id: GlobalShardId,
    source: Weak<ShardReplica>,
    snapshot_id: SnapshotId,
    manifest_hash: ContentHash,
) -> Result<()> {
    let _ = timeout(MAP_TIMEOUT, server.cluster.wait_for_version(snapshot_id)).await;
    let name = (server.cluster.load_map().snapshots.get(&snapshot_id))
        .map(|snapshot| snapshot.name.clone())
        .ok_or_else(|| Error::Unavailable(format!("the map lacks snapshot {snapshot_id}")))?;
    if server.runtime.get_cluster_version() < ClusterVersion::V4 {
        return Ok(());
    }
    let change = SnapshotHashChange::Insert {
        name,
        manifest_hash,
    };
    commit_change(server, global_shard_id, change).await?;
    // After a concurrent recovery, the entry is in a log that may lack writes of the checkpoint.
    let replica = wait_for_current_replica(server, global_shard_id).await?;
    match source.ptr_eq(&Arc::downgrade(&replica)) && replica.has_snapshot_hash(manifest_hash) {
        true => Ok(()),
        false => Err(Error::Unavailable(
            "the replica was replaced during the capture".into(),
        )),
    }
}

pub(crate) async fn commit_change(
    server: &SnapshotServer,
    key: GlobalShardId,
    change: SnapshotHashChange,
) -> Result<()> {
    let create_error = || Error::NotFound("The collection has been deleted".into());
    let collection = (server
        .cluster
        .load_map()
        .collections
        .get(&key.collection_id))
    .cloned();
    let resolved = ResolvedCollection::from_collection(collection.ok_or_else(create_error)?);
    let command = ShardCommand::ChangeSnapshotHashes(Tagged(change));
    match propose_to_shard(&server.proposer, &resolved, key.shard_id, command).await {
        Ok(_) => Ok(()),
        Err(CollectionError::StaleMap { .. }) => Err(create_error()),
        Err(CollectionError::Failed(error)) => Err(error),
    }
}
