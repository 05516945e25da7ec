//! Makes one replica of each shard link a current checkpoint into a snapshot directory.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use liveshard_backup::{SnapshotIndex, SnapshotReader};
use liveshard_model::{
    ConfigRecord, Error, GlobalShardId, NodeId, Result, ShardId, SnapshotId, SpaceLevel,
};
use liveshard_replica::{ShardReplica, is_schema_outdated};
use liveshard_routing::ShardBackoff;
use liveshard_shard_map::{Collection, FileLocation, ShardMap, SnapshotContents};
use liveshard_storage::{FileDescriptor, Manifest};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    coordinator::SnapshotCoordinator,
    failover::Failover,
    lease::SnapshotLease,
    server::{SnapshotServer, create_replica_error, wait_for_current_replica},
    snapshot_hashes::record_snapshot_hash,
};

/// How long a request waits for a checkpoint that may not fit on the disk.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(5);
const PARALLEL_SHARD_COUNT: usize = 16;

/// Returns the manifest file of a checkpoint that has every write acknowledged before the request.
#[derive(Serialize, Deserialize)]
pub(crate) struct LinkCheckpoint {
    snapshot_id: SnapshotId,
    global_shard_id: GlobalShardId,
}

impl Rpc for LinkCheckpoint {
    const NAME: &'static str = "snapshot.link_checkpoint";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    type Response = Result<FileDescriptor>;
}

/// An unpublished snapshot whose files are durable.
pub(crate) struct Capture {
    pub lease: SnapshotLease,
    pub holder_ids: BTreeMap<ShardId, NodeId>,
    pub contents: SnapshotContents,
    pub reader: SnapshotReader,
    pub manifests: BTreeMap<ShardId, Manifest>,
    /// The collection after the capture, unless it has been deleted.
    pub config_record: Option<ConfigRecord>,
}

/// Fails if `shard_id`, or else any shard, is being restored in `map`, or was restored after
/// `collection` was read. The former group of such a shard is empty.
pub(crate) fn check_restores(
    map: &ShardMap,
    collection: &Collection,
    shard_id: Option<ShardId>,
) -> Result<()> {
    let is_captured = |id: &ShardId| shard_id.is_none_or(|shard_id| shard_id == *id);
    let is_running = (map.restores.values()).any(|restore| {
        restore.collection_id == collection.id && restore.replicas.keys().any(is_captured)
    });
    let is_replaced = collection.shards.iter().any(|shard| {
        is_captured(&shard.key.shard_id)
            && (map.get_shard(shard.key))
                .is_some_and(|current| current.restored_version > shard.restored_version)
    });
    match is_running || is_replaced {
        true => Err(Error::Unavailable(format!(
            "Collection `{}` cannot be captured while it is being restored. Retry after the end of the restore",
            collection.name
        ))),
        false => Ok(()),
    }
}

/// Captures `shard_id`, or else all shards, each on its node of `preferred_ids` if possible.
/// `is_published` is whether the caller will publish the snapshot.
pub(crate) async fn capture_shards(
    snapshots: &Arc<SnapshotCoordinator>,
    failover: &Failover,
    collection: &Collection,
    shard_id: Option<ShardId>,
    preferred_ids: &BTreeMap<ShardId, NodeId>,
    is_published: bool,
) -> Result<Capture> {
    let collection_name = is_published.then_some(collection.name.as_str());
    let lease = SnapshotLease::begin_snapshot(snapshots, collection_name).await?;
    let mut index = SnapshotIndex {
        cluster_id: snapshots.cluster.load_map().cluster_id,
        collection_id: collection.id,
        collection_name: collection.name.clone(),
        creation_time: lease.start_time,
        config: collection.config.clone(),
        codebooks: collection.codebooks.clone(),
        manifests: BTreeMap::new(),
        replay: None,
    };
    check_restores(&snapshots.cluster.load_map(), collection, shard_id)?;
    // The map now has every switch that precedes the request. A former parent lacks the later writes.
    if (snapshots.cluster.load_map()).is_collection_hidden(collection.id) {
        return Err(Error::Unavailable(format!(
            "Collection `{}` has just been split. Repeat the request",
            collection.name
        )));
    }
    let snapshot_id = lease.id;
    let mut global_shard_ids: Vec<_> = collection.shards.iter().map(|shard| shard.key).collect();
    global_shard_ids.retain(|key| shard_id.is_none_or(|shard_id| key.shard_id == shard_id));
    let captures = stream::iter(global_shard_ids).map(|global_shard_id| async move {
        let preferred_id = preferred_ids.get(&global_shard_id.shard_id).copied();
        let result = capture_shard(
            snapshots,
            failover,
            LinkCheckpoint {
                snapshot_id,
                global_shard_id,
            },
            preferred_id,
        )
        .await;
        result.map(|(holder_id, file)| (global_shard_id.shard_id, holder_id, file))
    });
    let (mut captures, mut holder_ids) = (
        captures.buffer_unordered(PARALLEL_SHARD_COUNT),
        BTreeMap::new(),
    );
    while let Some((shard_id, holder_id, file)) = captures.try_next().await? {
        holder_ids.insert(shard_id, holder_id);
        index.manifests.insert(shard_id, file);
    }
    let map = snapshots.cluster.read_linearizable_map().await?;
    check_restores(&map, collection, shard_id)?;
    let has_same_vectors = |current: &Arc<Collection>| {
        current.get_schema_version() == collection.get_schema_version()
            && current.config.vectors == collection.config.vectors
    };
    if !map
        .collections
        .get(&collection.id)
        .is_none_or(has_same_vectors)
    {
        return Err(Error::Unavailable(format!(
            "The vector names of collection `{}` changed during its capture. Repeat the request",
            collection.name
        )));
    }
    let config_record = (map.collections.get(&collection.id))
        .map(|current| current.to_config_record(map.version, lease.start_time));
    drop(map);

    let location = FileLocation::Snapshot {
        id: snapshot_id,
        holder_ids: holder_ids.clone(),
    };
    let mut contents = SnapshotContents {
        index: index.to_bytes(),
        location,
    };
    let mut reader = failover.repository.open_contents(&contents).await?;
    let manifests = reader.read_manifests().await?;
    reader.index.codebooks.retain(|_, codebook| {
        (manifests.values().flat_map(Manifest::get_codebooks))
            .any(|file| file.hash == codebook.hash)
    });
    contents.index = reader.index.to_bytes();
    Ok(Capture {
        lease,
        holder_ids,
        contents,
        reader,
        manifests,
        config_record,
    })
}

/// Tries the replicas in turn, those on working nodes first. Among equals the preferred leader, which
/// has the most foreground work, is last.
async fn capture_shard(
    snapshots: &SnapshotCoordinator,
    failover: &Failover,
    request: LinkCheckpoint,
    preferred_id: Option<NodeId>,
) -> Result<(NodeId, FileDescriptor)> {
    let (shard_id, mut backoff) = (request.global_shard_id.shard_id, ShardBackoff::default());
    loop {
        let shard = snapshots
            .cluster
            .load_map()
            .get_shard(request.global_shard_id)
            .cloned();
        let shard = shard
            .ok_or_else(|| Error::NotFound("The collection has been deleted or split".into()))?;
        let mut node_ids = shard.list_node_ids();
        node_ids.reverse();
        node_ids.sort_by_key(|&node_id| {
            let status = snapshots.transport.get_peer_status(node_id);
            (
                !status.is_healthy(),
                failover.failed_node_ids.contains(&node_id),
                Some(node_id) != preferred_id,
                !status.is_responsive(),
            )
        });
        let mut message =
            format!("No replica of shard {shard_id} can provide a current checkpoint");
        for node_id in node_ids {
            match snapshots
                .repository
                .call_healthy_holder(node_id, &request)
                .await
                .flatten()
            {
                Ok(file) => return Ok((node_id, file)),
                Err(error) => message += &format!("; peer {node_id}: {error}"),
            }
        }
        if !backoff.wait_for_retry(&snapshots.transport, &shard).await {
            return Err(Error::Unavailable(message));
        }
    }
}

/// A recovered shard has removed columns until its leader has committed the schema again.
fn check_schema(map: &ShardMap, replica: &ShardReplica) -> Result<()> {
    let view = replica.get_store().load_view();
    match map.collections.get(&replica.get_key().collection_id) {
        Some(collection) if is_schema_outdated(&view, collection, map.version) => {
            Err(create_replica_error())
        }
        _ => Ok(()),
    }
}

pub(crate) async fn link_checkpoint(
    server: Arc<SnapshotServer>,
    request: LinkCheckpoint,
) -> Result<FileDescriptor> {
    let LinkCheckpoint {
        snapshot_id,
        global_shard_id,
    } = request;
    let replica = wait_for_current_replica(&server, global_shard_id).await?;
    check_schema(&server.cluster.load_map(), &replica)?;
    {
        let _claim = replica.get_store().claim_flushes();
        let mut creation = pin!(replica.get_group().create_checkpoint());
        loop {
            match timeout(FULL_DISK_TIMEOUT, &mut creation).await {
                Ok(Some(_)) => break,
                Ok(None) => return Err(create_replica_error()),
                Err(_) if server.storage.get_space_level() == SpaceLevel::Exhausted => {
                    return Err(Error::DiskFull(
                        "the disk has too little space for a checkpoint".into(),
                    ));
                }
                Err(_) => {}
            }
        }
    }
    let checkpoint = replica.get_store().get_checkpoint();
    let source = Arc::downgrade(&replica);
    drop(replica);
    server
        .runtime
        .pass_failpoint("snapshot.link_checkpoint")
        .await;
    let file = server
        .repository
        .link_checkpoint(snapshot_id, &checkpoint)
        .await?;
    drop(checkpoint);
    record_snapshot_hash(&server, global_shard_id, source, snapshot_id, file.hash).await?;
    Ok(file)
}
