//! Combines the payload indexes and the metadata of a snapshot with those of an existing target.

use std::sync::Arc;

use liveshard_backup::SnapshotIndex;
use liveshard_model::{
    CollectionId, Error, JsonPath, Payload, PayloadSchema, RestoreId, Result, SnapshotScope,
};
use liveshard_read::read_statistics;
use liveshard_shard_map::{Collection, Restore, ShardMap, SnapshotCommand, get_metadata};

use crate::restore_coordinator::RestoreCoordinator;

/// Returns the command that completes `restore`, and adds the configuration of `index` with it.
pub(crate) fn build_completion(
    map: &ShardMap,
    restore: &Restore,
    index: SnapshotIndex,
) -> SnapshotCommand {
    let (id, is_shard_restore) = (restore.id, restore.scope.shard_id.is_some());
    // A collection that the restore created has had the metadata from its creation.
    let is_new_collection = (map.collections.get(&restore.collection_id))
        .is_some_and(|collection| collection.created_version == id);
    SnapshotCommand::CompleteRestoreWithConfig {
        id,
        metadata: match is_shard_restore || is_new_collection {
            true => Payload::default(),
            false => Payload::from_object(&get_metadata(&index.config)),
        },
        codebooks: index.codebooks.clone(),
        payload_schema: select_restored_indexes(map, restore.collection_id, &restore.scope, &index),
    }
}

/// A shard snapshot of the target itself changes no index.
pub(crate) fn select_restored_indexes(
    map: &ShardMap,
    target_id: CollectionId,
    scope: &SnapshotScope,
    index: &SnapshotIndex,
) -> PayloadSchema {
    let is_own_snapshot = (index.cluster_id, index.collection_id) == (map.cluster_id, target_id);
    match is_own_snapshot && scope.shard_id.is_some() {
        true => PayloadSchema::new(),
        false => index.config.payload_schema.clone(),
    }
}

/// Returns the running restore whose completion adds an index of `key` if there is none.
pub fn find_restore_of_index(
    map: &ShardMap,
    collection_id: CollectionId,
    key: &JsonPath,
) -> Option<RestoreId> {
    let restore = (map.restores.values()).find(|restore| {
        restore.collection_id == collection_id
            && SnapshotIndex::from_bytes(&restore.contents.index).is_ok_and(|index| {
                select_restored_indexes(map, collection_id, &restore.scope, &index)
                    .contains_key(key)
            })
    })?;
    Some(restore.id)
}

/// Fails if `collection` has an index that conflicts with `snapshot_schema`, or if a new one would
/// change the matches among the points of its other shards.
pub(crate) async fn check_indexes(
    restores: &RestoreCoordinator,
    scope: &SnapshotScope,
    collection: &Arc<Collection>,
    snapshot_schema: &PayloadSchema,
) -> Result<()> {
    let (mut config, mut missing_indexes) = (collection.config.clone(), PayloadSchema::new());
    for (key, schema) in snapshot_schema {
        config.validate_payload_index(key, schema)?;
        match config.payload_schema.insert(key.clone(), schema.clone()) {
            None => drop(missing_indexes.insert(key.clone(), schema.clone())),
            Some(existing) if existing.field_type.is_equivalent(&schema.field_type) => {}
            Some(existing) => {
                return Err(Error::InvalidInput(format!(
                    "Cannot restore into {scope}: its payload index of `{key}` is {:?}, and that of \
                     the snapshot is {:?}. Delete that index, or restore into a new collection",
                    existing.field_type, schema.field_type
                )));
            }
        }
    }
    if scope.shard_id.is_some()
        && let Some((key, schema)) =
            (missing_indexes.iter()).find(|(_, schema)| schema.field_type.changes_matches())
    {
        let statistics = (read_statistics(&restores.reader, collection).await)
            .map_err(|error| Error::Unavailable(format!("Cannot restore into {scope}: {error}")))?;
        // A concurrent restore of another shard adds the index together with its points.
        let map = restores.cluster.read_linearizable_map().await?;
        if statistics.point_count > 0
            && (map.collections.get(&collection.id))
                .is_some_and(|current| !current.config.payload_schema.contains_key(key))
        {
            return Err(Error::InvalidInput(format!(
                "Cannot restore into {scope}: the snapshot's payload index of `{key}`, {:?}, would \
                 change what filters match in the other shards. Create that index first",
                schema.field_type
            )));
        }
    }
    Ok(())
}
