//! Proves that a live shard has applied every write of a snapshot. See `journal/decisions/snapshot-hashes.md`.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_backup::SnapshotIndex;
use liveshard_model::{
    ClusterVersion, ContentHash, Error, GlobalShardId, Result, SnapshotId, Tagged,
};
use liveshard_replica::{ShardCommand, ShardReplica, SnapshotHashChange};
use liveshard_routing::{CollectionError, ResolvedCollection};
use liveshard_shard_map::{Shard, SnapshotContents};
use liveshard_transport::{Rpc, TrafficClass};
use liveshard_write::propose_to_shard;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    restore_coordinator::RestoreCoordinator,
    server::{SnapshotServer, wait_for_current_replica},
};

const MANIFEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAP_TIMEOUT: Duration = Duration::from_secs(10);
const PRUNING_INTERVAL: Duration = Duration::from_secs(300);
/// A deleted snapshot may still exist as a downloaded archive, so the latest ones keep their hashes.
const RETAINED_DELETED_COUNT: usize = 256;

/// Returns whether a current replica can prove that it has applied the writes of `contents`.
/// Requires a peer that supports cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProveHistory {
    global_shard_id: GlobalShardId,
    contents: SnapshotContents,
}

impl Rpc for ProveHistory {
    const NAME: &'static str = "snapshot.prove_history";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<bool>;
}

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

async fn commit_change(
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

/// Whether some replica of `shard` proves that it has applied the writes of `contents`. Fails if
/// every request fails.
pub(crate) async fn is_history_proven(
    restores: &RestoreCoordinator,
    shard: &Shard,
    contents: &SnapshotContents,
) -> Result<bool> {
    let request = ProveHistory {
        global_shard_id: shard.key,
        contents: contents.clone(),
    };
    let mut calls = FuturesUnordered::new();
    for node_id in shard.list_node_ids() {
        let version = restores.transport.get_peer_status(node_id).protocol_version;
        if version.is_none_or(|version| version >= ClusterVersion::V4) {
            calls.push(restores.repository.call_healthy_holder(node_id, &request));
        }
    }
    let mut outcome = None;
    while let Some(result) = calls.next().await {
        match result.flatten() {
            Ok(true) => return Ok(true),
            Ok(false) => outcome = Some(Ok(false)),
            Err(error) => outcome = outcome.or(Some(Err(error))),
        }
    }
    outcome.unwrap_or(Ok(false))
}

pub(crate) async fn prove_history(
    server: Arc<SnapshotServer>,
    request: ProveHistory,
) -> Result<bool> {
    let ProveHistory {
        global_shard_id,
        contents,
    } = request;
    let (index, shard_id) = (
        SnapshotIndex::from_bytes(&contents.index)?,
        global_shard_id.shard_id,
    );
    let replica = wait_for_current_replica(&server, global_shard_id).await?;
    if (index.manifests.get(&shard_id)).is_some_and(|file| replica.has_snapshot_hash(file.hash)) {
        return Ok(true);
    }
    drop(replica);
    let read_manifest = async {
        let reader = server.repository.open_contents(&contents).await?;
        reader.read_manifest(shard_id).await
    };
    let manifest = timeout(MANIFEST_TIMEOUT, read_manifest)
        .await
        .map_err(|_| {
            Error::Unavailable(format!(
                "Cannot read the snapshot of shard {shard_id} within {MANIFEST_TIMEOUT:?}"
            ))
        })??;
    let replica = wait_for_current_replica(&server, global_shard_id).await?;
    replica.is_descendant_of(&manifest).await
}

pub(crate) async fn run_hash_pruning(server: Arc<SnapshotServer>) {
    loop {
        sleep(PRUNING_INTERVAL).await;
        if let Err(error) = prune_hashes(&server).await {
            tracing::debug!(%error, "cannot remove the hashes of deleted snapshots");
        }
    }
}

/// Limits the hashes of deleted snapshots and backups in the shards that this node leads.
async fn prune_hashes(server: &SnapshotServer) -> Result<()> {
    let shards = Vec::from_iter(
        (server.reconciler.load_table().iter())
            .filter(|(_, replica)| replica.get_group().get_status().is_leader)
            .map(|(&key, replica)| (key, replica.list_snapshot_names()))
            .filter(|(_, names)| names.len() > RETAINED_DELETED_COUNT),
    );
    if shards.is_empty() {
        return Ok(());
    }
    // A name enters the map before the shard, and a backup enters the store before it leaves the
    // map. So reads in this order miss no existing name.
    let map = server.cluster.read_linearizable_map().await?;
    let mut existing_names =
        BTreeSet::from_iter(map.snapshots.values().map(|snapshot| snapshot.name.clone()));
    drop(map);
    if let Ok(store) = server.repository.require_store() {
        existing_names.extend(store.list_backup_names().await?);
    }
    for (key, names) in shards {
        let deleted_names = (&names - &existing_names).into_iter();
        let names = BTreeSet::from_iter(deleted_names.rev().skip(RETAINED_DELETED_COUNT));
        if !names.is_empty() {
            commit_change(server, key, SnapshotHashChange::Remove { names }).await?;
        }
    }
    Ok(())
}
