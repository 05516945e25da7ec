//! Proves that a live shard has applied every write of a snapshot. See `journal/decisions/snapshot-hashes.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_backup::{Repository, SnapshotIndex};
use liveshard_model::{ClusterVersion, Error, GlobalShardId, Result, ShardId};
use liveshard_replica::{ShardReplica, SnapshotHashChange};
use liveshard_shard_map::{Collection, FileLocation, Shard, SnapshotContents};
use liveshard_storage::CheckpointReader;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    capture::capture_shards,
    failover::Failover,
    restore_coordinator::RestoreCoordinator,
    server::{SnapshotServer, wait_for_current_replica},
    snapshot_hashes::commit_change,
};

const MANIFEST_TIMEOUT: Duration = Duration::from_secs(120);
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

/// Whether `shard` is proven to have applied the writes of `contents`.
pub(crate) async fn is_history_proven(
    restores: &RestoreCoordinator,
    collection: &Collection,
    shard: &Shard,
    contents: &SnapshotContents,
) -> Result<bool> {
    if is_proven_by_replica(restores, shard, contents).await {
        return Ok(true);
    }
    let shard_id = shard.key.shard_id;
    let earlier = open_checkpoint(&restores.repository, contents, shard_id).await?;
    // Each attempt captures `collection` as it was read, so a restore since then fails the proof.
    let mut failover = Failover::new(&restores.snapshots, Arc::new(collection.clone()), false);
    loop {
        match compare_with_capture(restores, &failover, collection, shard_id, &earlier).await {
            Err(error) if failover.prepare_retry(&restores.snapshots, &error) => {}
            result => return result,
        }
    }
}

/// Sends only requests that release 0.3.0 serves.
async fn compare_with_capture(
    restores: &RestoreCoordinator,
    failover: &Failover,
    collection: &Collection,
    shard_id: ShardId,
    earlier: &CheckpointReader,
) -> Result<bool> {
    let preferred_ids = BTreeMap::from([(shard_id, restores.cluster.get_node_id())]);
    let capture = capture_shards(
        &restores.snapshots,
        failover,
        collection,
        Some(shard_id),
        &preferred_ids,
        false,
    )
    .await?;
    let current = capture.reader.open_checkpoint(shard_id).await?;
    Ok(
        ShardReplica::is_continuation(&current.manifest, &earlier.manifest)?
            || current.has_writes_of(earlier).await?,
    )
}

async fn open_checkpoint(
    repository: &Repository,
    contents: &SnapshotContents,
    shard_id: ShardId,
) -> Result<CheckpointReader> {
    let opening = async {
        let reader = repository.open_contents(contents).await?;
        reader.open_checkpoint(shard_id).await
    };
    timeout(MANIFEST_TIMEOUT, opening).await.map_err(|_| {
        Error::Unavailable(format!(
            "Cannot read the snapshot of shard {shard_id} within {MANIFEST_TIMEOUT:?}"
        ))
    })?
}

/// A replica that fails to answer, such as one of release 0.3.0, proves nothing.
async fn is_proven_by_replica(
    restores: &RestoreCoordinator,
    shard: &Shard,
    contents: &SnapshotContents,
) -> bool {
    let request = ProveHistory {
        global_shard_id: shard.key,
        contents: contents.clone(),
    };
    let mut calls = FuturesUnordered::new();
    for node_id in shard.list_node_ids() {
        let version = restores.transport.get_peer_status(node_id).protocol_version;
        if version.unwrap_or(restores.runtime.get_cluster_version()) >= ClusterVersion::V4 {
            calls.push(restores.repository.call_healthy_holder(node_id, &request));
        }
    }
    while let Some(result) = calls.next().await {
        if result == Ok(Ok(true)) {
            return true;
        }
    }
    false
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
    let manifest = (open_checkpoint(&server.repository, &contents, shard_id).await?).manifest;
    let replica = wait_for_current_replica(&server, global_shard_id).await?;
    // The manifest was read from the disk of the replica that wrote it, so that disk is not older.
    Ok(
        (is_captured_locally(&server, &contents, shard_id) && replica.is_voter_in(&manifest)?)
            || replica.is_descendant_of(&manifest).await?,
    )
}

/// Whether this node holds `shard_id` of a published snapshot, which is never an upload.
fn is_captured_locally(
    server: &SnapshotServer,
    contents: &SnapshotContents,
    shard_id: ShardId,
) -> bool {
    let FileLocation::Snapshot { id, holder_ids } = &contents.location else {
        return false;
    };
    holder_ids.get(&shard_id) == Some(&server.cluster.get_node_id())
        && (server.cluster.load_map().snapshots.get(id))
            .is_some_and(|snapshot| snapshot.publication.is_some())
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
