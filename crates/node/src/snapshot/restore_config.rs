//! Combines the payload indexes and the metadata of a snapshot with those of an existing target.

use std::{sync::Arc, time::Duration};

use liveshard_backup::SnapshotIndex;
use liveshard_model::{
    ClusterVersion, CollectionId, Error, FieldType, JsonObject, JsonPath, Payload, PayloadSchema,
    RestoreId, Result, SnapshotScope,
};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{
    Collection, Command, Restore, ShardMap, SnapshotCommand, get_metadata, plan_metadata_addition,
};

use super::restore_progress::wait_for_decision;
use crate::{catalog::commit_index_command, context::Context, status::read_statistics};

const CONFIG_BACKOFF: Backoff = Backoff::for_background().with_timeout(Duration::from_secs(60));

/// Returns the command that completes `restore`, and adds the configuration of `index` with it.
pub(super) fn build_completion(
    map: &ShardMap,
    restore: &Restore,
    index: SnapshotIndex,
) -> SnapshotCommand {
    let (id, is_shard_restore) = (restore.id, restore.scope.shard_id.is_some());
    if !has_atomic_config(map, id) {
        return SnapshotCommand::CompleteRestore {
            id,
            // This command fences only the groups that it replaces.
            payload_schema: match is_shard_restore {
                true => PayloadSchema::new(),
                false => index.config.payload_schema,
            },
            codebooks: index.codebooks,
        };
    }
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

/// Whether restore `id` began in cluster version 3 or later, so that every driver completes it with
/// `CompleteRestoreWithConfig`.
pub(super) fn has_atomic_config(map: &ShardMap, id: RestoreId) -> bool {
    map.continues_point_versions(id)
}

/// A shard snapshot of the target itself changes no index.
pub(super) fn select_restored_indexes(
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

/// Without `has_atomic_config`, the request adds the missing entries of `payload_schema` and
/// `metadata` once restore `id` is complete. Its driver may run an earlier release.
pub(super) async fn add_config_after_completion(
    context: Arc<Context>,
    id: RestoreId,
    collection_id: CollectionId,
    payload_schema: PayloadSchema,
    metadata: JsonObject,
) -> Result<()> {
    wait_for_decision(&context, id).await?;
    let find_collection = || {
        context
            .cluster
            .load_map()
            .collections
            .get(&collection_id)
            .cloned()
    };
    let add_config = || async {
        for (key, schema) in &payload_schema {
            if let Some(collection) = find_collection()
                && !collection.config.payload_schema.contains_key(key)
            {
                let command = Command::SetPayloadIndex {
                    collection_id,
                    key: key.clone(),
                    schema: Some(schema.clone()),
                };
                commit_index_command(&context, collection, command).await?;
            }
        }
        if let Some(collection) = find_collection()
            && let Some(update) = plan_metadata_addition(&collection.config, metadata.clone())
        {
            let command = Command::UpdateCollection {
                collection_id,
                update,
            };
            context.cluster.submit_command(command).await?;
        }
        Ok::<_, Error>(())
    };
    let result = CONFIG_BACKOFF.retry_operation(add_config, |_| true).await;
    result.map_err(|error| {
        tracing::warn!(restore_id = %id, %error, "cannot add the configuration of a snapshot");
        Error::UnknownOutcome(format!(
            "Restore {id} is complete, but its target may lack payload indexes or metadata of the snapshot. {error}"
        ))
    })
}

/// Returns the running restore whose completion adds an index of `key` if there is none.
pub(crate) fn find_restore_of_index(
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
pub(super) async fn check_indexes(
    context: &Context,
    scope: &SnapshotScope,
    collection: &Arc<Collection>,
    snapshot_schema: &PayloadSchema,
) -> Result<()> {
    let (mut config, mut missing_indexes) = (collection.config.clone(), PayloadSchema::new());
    for (key, schema) in snapshot_schema {
        config.validate_payload_index(key, schema)?;
        match config.payload_schema.insert(key.clone(), schema.clone()) {
            None => drop(missing_indexes.insert(key.clone(), schema.clone())),
            Some(existing) if existing.field_type == schema.field_type => {}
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
        && let Some((key, schema)) = (missing_indexes.iter())
            .find(|(_, schema)| matches!(schema.field_type, FieldType::Text(_) | FieldType::Uuid))
    {
        if context.runtime.get_cluster_version() < ClusterVersion::V3 {
            return Err(Error::InvalidInput(format!(
                "Cannot restore into {scope}: below cluster version 3, a shard cannot gain the \
                 snapshot's payload index of `{key}`, {:?}, together with its points. Create that \
                 index first, or finish the upgrade",
                schema.field_type
            )));
        }
        let statistics = (read_statistics(context, collection).await)
            .map_err(|error| Error::Unavailable(format!("Cannot restore into {scope}: {error}")))?;
        // A concurrent restore of another shard adds the index together with its points.
        let map = context.cluster.read_linearizable_map().await?;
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
