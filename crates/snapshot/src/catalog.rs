//! Creates and finds published snapshots.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_backup::{compute_checksum, stream_archive};
use liveshard_model::{Error, Result, ShardId, SnapshotId, SnapshotInfo, SnapshotScope};
use liveshard_routing::{find_in_recent_map, read_current_map, require_collection};
use liveshard_shard_map::{Collection, ShardMap, SnapshotCommand, SnapshotPublication};

use crate::{
    capture::{Capture, capture_shards},
    coordinator::SnapshotCoordinator,
    failover::Failover,
};

pub(crate) const ARCHIVE_EXTENSION: &str = ".snapshot";

pub(crate) fn resolve_scope(map: &ShardMap, scope: &SnapshotScope) -> Result<Arc<Collection>> {
    let collection = require_collection(map, &scope.collection_name)?;
    if scope
        .shard_id
        .is_some_and(|shard_id| collection.get_shard(shard_id).is_none())
    {
        let shard_count = collection.config.shard_count;
        return Err(Error::NotFound(format!(
            "There is no {scope}, which has {shard_count} shards"
        )));
    }
    Ok(collection.clone())
}

pub(crate) async fn create_snapshot_with_failover(
    snapshots: Arc<SnapshotCoordinator>,
    collection: Arc<Collection>,
    shard_id: Option<ShardId>,
) -> Result<SnapshotInfo> {
    let mut failover = Failover::new(&snapshots, collection, shard_id.is_none());
    loop {
        match try_create_snapshot(&snapshots, &failover, shard_id).await {
            Err(error) if failover.prepare_retry(&snapshots, &error) => {}
            result => return result,
        }
    }
}

async fn try_create_snapshot(
    snapshots: &Arc<SnapshotCoordinator>,
    failover: &Failover,
    shard_id: Option<ShardId>,
) -> Result<SnapshotInfo> {
    let collection = &failover.collection;
    let local_id = snapshots.cluster.get_node_id();
    let preferred_ids = BTreeMap::from_iter(shard_id.map(|shard_id| (shard_id, local_id)));
    let Capture {
        lease,
        contents,
        reader,
        ..
    } = capture_shards(
        snapshots,
        failover,
        collection,
        shard_id,
        &preferred_ids,
        true,
    )
    .await?;
    let creation_time = reader.index.creation_time;
    let (size_bytes, checksum) = compute_checksum(stream_archive(reader).await?).await?;
    let info = SnapshotInfo {
        name: lease.name.clone() + ARCHIVE_EXTENSION,
        creation_time,
        size_bytes,
        checksum,
    };
    let scope = SnapshotScope {
        collection_name: collection.name.clone(),
        shard_id,
    };
    let publication = SnapshotPublication {
        scope,
        info: info.clone(),
        contents,
    };
    publish_snapshot(snapshots, lease.id, publication).await?;
    Ok(info)
}

/// The map prevents the removal of a holder only from the publication on.
async fn publish_snapshot(
    snapshots: &SnapshotCoordinator,
    id: SnapshotId,
    publication: SnapshotPublication,
) -> Result<()> {
    snapshots.runtime.pass_failpoint("snapshot.publish").await;
    let (cluster, contents) = (&snapshots.cluster, publication.contents.clone());
    let command = SnapshotCommand::PublishSnapshot { id, publication };
    cluster.submit_command(command.into()).await?;
    let removed_holder = contents
        .iter_holders()
        .find(|&(_, node_id)| !cluster.load_map().is_staying(node_id));
    let Some((shard_id, node_id)) = removed_holder else {
        return Ok(());
    };
    let command = SnapshotCommand::DeleteSnapshot {
        id,
        is_published: true,
    };
    cluster.submit_command(command.into()).await?;
    Err(Error::Unavailable(format!(
        "Peer {node_id} had the snapshot's files of shard {shard_id}, and was removed. Create the snapshot again"
    )))
}

pub async fn list_snapshots(
    snapshots: &SnapshotCoordinator,
    scope: SnapshotScope,
) -> Result<Vec<(SnapshotId, SnapshotPublication)>> {
    select_snapshots(&*read_current_map(&snapshots.cluster).await?, &scope)
}

/// The snapshots of a deleted collection remain under its name, even if that becomes an alias.
fn select_snapshots(
    map: &ShardMap,
    scope: &SnapshotScope,
) -> Result<Vec<(SnapshotId, SnapshotPublication)>> {
    let mut resolved_scope = scope.clone();
    if let Some(collection) = map.resolve_name(&scope.collection_name) {
        resolved_scope.collection_name.clone_from(&collection.name);
    }
    let snapshots = map.snapshots.iter().filter_map(|(&id, snapshot)| {
        let publication = snapshot.publication.as_ref()?;
        [scope, &resolved_scope]
            .contains(&&publication.scope)
            .then(|| (id, publication.clone()))
    });
    let snapshots: Vec<_> = snapshots.collect();
    if snapshots.is_empty() {
        resolve_scope(map, scope)?;
    }
    Ok(snapshots)
}

/// `name` is only compared with the catalog, and never becomes part of a path (F24).
pub(crate) async fn find_snapshot(
    snapshots: &SnapshotCoordinator,
    scope: SnapshotScope,
    name: &str,
) -> Result<(SnapshotId, SnapshotPublication)> {
    find_in_recent_map(&snapshots.cluster, |map| {
        let mut snapshots = select_snapshots(map, &scope)?.into_iter();
        let snapshot = snapshots.find(|(_, publication)| publication.info.name == name);
        snapshot
            .ok_or_else(|| Error::NotFound(format!("Snapshot `{name}` of {scope} does not exist")))
    })
    .await
}
