//! Commands that catalog snapshots, and that begin and decide restores.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{
    ClusterVersion, CollectionId, Error, GlobalShardId, NodeId, RestoreId, Result, ShardId,
    SnapshotId, SnapshotScope, VectorName,
};

use super::{
    collections::{add_payload_index, create_collection, update_collection},
    edit_collection, edit_shard, remove_entries,
    vector_names::cancel_pending_names,
};
use crate::{
    CodebookInfo, FileLocation, FinishedRestore, Restore, ShardMap, Snapshot, SnapshotCommand,
    SnapshotContents, plan_metadata_addition, snapshot_quota::MAX_SNAPSHOT_COUNT,
};

const MAX_FINISHED_RESTORE_COUNT: usize = 256;

pub fn apply_snapshot_command(map: &mut ShardMap, command: &SnapshotCommand) -> Result<()> {
    match command.clone() {
        SnapshotCommand::BeginSnapshot {
            name,
            owner_node_id,
        } => begin_snapshot(map, name, owner_node_id, None)?,
        SnapshotCommand::BeginCollectionSnapshot {
            name,
            owner_node_id,
            collection_name,
        } => {
            if map.cluster_version < ClusterVersion::V5 {
                return Err(Error::InvalidInput(format!(
                    "A snapshot quota needs cluster version {}, but the cluster has version {}",
                    ClusterVersion::V5,
                    map.cluster_version
                )));
            }
            map.check_snapshot_count(&collection_name)?;
            begin_snapshot(map, name, owner_node_id, Some(collection_name))?;
        }
        SnapshotCommand::PublishSnapshot { id, publication } => {
            let snapshot = Arc::make_mut(require_snapshot(map, id)?);
            (snapshot.publication, snapshot.pending_collection_name) = (Some(publication), None);
        }
        SnapshotCommand::DeleteSnapshot { id, is_published } => {
            if require_snapshot(map, id)?.publication.is_some() != is_published {
                return Err(Error::NotFound(format!(
                    "The snapshot with id {id} does not have is_published={is_published}"
                )));
            }
            if let Some(restore_id) = map.find_snapshot_reader(id) {
                return Err(Error::InvalidInput(format!(
                    "Restore {restore_id} is reading the snapshot"
                )));
            }
            map.snapshots.remove(&id);
        }
        SnapshotCommand::BeginRestore {
            collection_id,
            shard_id,
            contents,
        } => {
            begin_restore(map, collection_id, shard_id, contents)?;
        }
        SnapshotCommand::BeginRestoreIntoNewCollection {
            name,
            config,
            placement,
            contents,
        } => {
            create_collection(map, &name, &config, &placement)?;
            begin_restore(map, map.collection_names[&name], None, contents)?;
        }
        SnapshotCommand::CompleteRestore {
            id,
            payload_schema,
            codebooks,
        } => {
            let collection_id = complete_restore(map, id, codebooks)?;
            let collection = edit_collection(map, collection_id)?;
            for (key, schema) in payload_schema {
                collection
                    .config
                    .payload_schema
                    .entry(key)
                    .or_insert(schema);
            }
        }
        SnapshotCommand::CompleteRestoreWithConfig {
            id,
            payload_schema,
            metadata,
            codebooks,
        } => {
            let collection_id = complete_restore(map, id, codebooks)?;
            let current_schema = &map.require_collection(collection_id)?.config.payload_schema;
            let preserves_matches = (payload_schema.iter()).all(|(key, schema)| {
                current_schema.contains_key(key) || !schema.field_type.changes_matches()
            });
            let restore = &mut map.finished_restores[&id];
            restore.preserves_matches = preserves_matches
                && restore.scope.shard_id.is_some()
                && map.cluster_version >= ClusterVersion::V5;
            for (key, schema) in &payload_schema {
                add_payload_index(map, collection_id, key, schema)?;
            }
            let collection = edit_collection(map, collection_id)?;
            if let Some(update) = plan_metadata_addition(&collection.config, metadata.to_object()) {
                update_collection(collection, &update)?;
            }
        }
        SnapshotCommand::AbortRestore { id, error } => {
            finish_restore(map, id, Err(error))?;
        }
    }
    Ok(())
}

pub fn abort_restores(
    map: &mut ShardMap,
    is_aborted: impl Fn(&Restore) -> bool,
    error: Error,
) -> Result<()> {
    for restore in map
        .restores
        .clone()
        .values()
        .filter(|restore| is_aborted(restore))
    {
        finish_restore(map, restore.id, Err(error.clone()))?;
    }
    Ok(())
}

fn begin_snapshot(
    map: &mut ShardMap,
    name: String,
    owner_node_id: NodeId,
    pending_collection_name: Option<String>,
) -> Result<()> {
    if map.snapshots.len() >= MAX_SNAPSHOT_COUNT {
        return Err(Error::InvalidInput(format!(
            "The cluster is at its limit of {MAX_SNAPSHOT_COUNT} snapshots"
        )));
    }
    let snapshot = Snapshot {
        name,
        owner_node_id,
        publication: None,
        pending_collection_name,
    };
    map.snapshots.insert(map.version, Arc::new(snapshot));
    Ok(())
}

fn require_snapshot(map: &mut ShardMap, id: SnapshotId) -> Result<&mut Arc<Snapshot>> {
    (map.snapshots.get_mut(&id))
        .ok_or_else(|| Error::NotFound(format!("The snapshot with id {id} has been deleted")))
}

fn begin_restore(
    map: &mut ShardMap,
    collection_id: CollectionId,
    shard_id: Option<ShardId>,
    contents: SnapshotContents,
) -> Result<()> {
    if let FileLocation::Snapshot { id, .. } = contents.location {
        require_snapshot(map, id)?;
    }
    cancel_pending_names(map, collection_id)?;
    let (id, collection) = (map.version, map.require_collection(collection_id)?);
    let scope = SnapshotScope {
        collection_name: collection.name.clone(),
        shard_id,
    };
    let shards = match shard_id {
        Some(shard_id) => vec![
            map.require_shard(GlobalShardId {
                collection_id,
                shard_id,
            })?
            .clone(),
        ],
        None => collection.shards.clone(),
    };
    let mut replicas = BTreeMap::new();
    for shard in shards {
        if shard.restored_version.is_some() {
            return Err(Error::from_written_target(&scope));
        }
        let founders = (shard.replicas.iter()).map(|replica| map.allocate_replica(replica.node_id));
        replicas.insert(shard.key.shard_id, founders.collect());
    }
    let is_superseded = |other: &Restore| {
        other.collection_id == collection_id
            && other
                .replicas
                .keys()
                .any(|shard_id| replicas.contains_key(shard_id))
    };
    let error = Error::AlreadyExists(format!(
        "The restore was superseded by restore {id} of {scope}"
    ));
    abort_restores(map, is_superseded, error)?;
    if map.cluster_version >= ClusterVersion::V3 {
        map.first_restore_id.get_or_insert(id);
    }
    map.restores.insert(
        id,
        Arc::new(Restore {
            id,
            collection_id,
            scope,
            contents,
            replicas,
        }),
    );
    Ok(())
}

fn complete_restore(
    map: &mut ShardMap,
    id: RestoreId,
    codebooks: BTreeMap<VectorName, CodebookInfo>,
) -> Result<CollectionId> {
    let restore = finish_restore(map, id, Ok(()))?;
    replace_groups(map, &restore)?;
    let collection = edit_collection(map, restore.collection_id)?;
    for (name, codebook) in codebooks {
        collection.codebooks.entry(name).or_insert(codebook);
    }
    Ok(restore.collection_id)
}

fn finish_restore(map: &mut ShardMap, id: RestoreId, outcome: Result<()>) -> Result<Arc<Restore>> {
    let restore = (map.restores.remove(&id))
        .ok_or_else(|| Error::NotFound(format!("Restore {id} is not running")))?;
    if map.finished_restores.len() >= MAX_FINISHED_RESTORE_COUNT {
        map.finished_restores = map.finished_restores.without_min().1;
    }
    let scope = restore.scope.clone();
    map.finished_restores.insert(
        id,
        FinishedRestore {
            scope,
            outcome,
            preserves_matches: false,
        },
    );
    Ok(restore)
}

/// Retires all members of the old groups, together with their transfers.
fn replace_groups(map: &mut ShardMap, restore: &Restore) -> Result<()> {
    let (version, collection_id) = (map.version, restore.collection_id);
    for (&shard_id, replicas) in &restore.replicas {
        let key = GlobalShardId {
            collection_id,
            shard_id,
        };
        let shard = edit_shard(map, key)?;
        shard.replicas.clone_from(replicas);
        shard.founding_replicas.clone_from(replicas);
        shard.restored_version = Some(version);
        shard.transfer = None;
        remove_entries(&mut map.queued_transfers, |request| {
            request.global_shard_id == key
        });
    }
    Ok(())
}
