//! Combines the payload indexes and the metadata of a snapshot with those of an existing target.

use std::sync::Arc;

use liveshard_backup::SnapshotIndex;
use liveshard_model::{
    ClusterVersion, CollectionConfig, CollectionId, Error, FieldType, JsonObject, JsonPath,
    Payload, PayloadSchema, RestoreId, Result, SnapshotScope, UpdateCollection,
};
use liveshard_shard_map::{Collection, Command, Restore, ShardMap};

use crate::{catalog::commit_index_command, context::Context, status::read_statistics};

/// The key of `CollectionConfig::tuning` that has the client's own data.
const METADATA_KEY: &str = "metadata";

fn get_metadata(config: &CollectionConfig) -> JsonObject {
    let tuning = config.tuning.to_object();
    let metadata = tuning.get(METADATA_KEY).and_then(|value| value.as_object());
    metadata.cloned().unwrap_or_default()
}

/// Commits what `CompleteRestore` does not: the indexes of a shard restore, or the metadata of a
/// collection restore. Call it only once `restore` is sealed and installed, as an abort reverts neither.
pub(super) async fn add_snapshot_config(context: &Context, restore: &Restore) -> Result<()> {
    let index = SnapshotIndex::from_bytes(&restore.contents.index)?;
    if restore.scope.shard_id.is_none() {
        return add_missing_metadata(context, restore, &index.config).await;
    }
    let schema = select_restored_indexes(&context.cluster.load_map(), restore, index);
    if schema.is_empty() {
        return Ok(());
    }
    let (scope, collection_id) = (&restore.scope, restore.collection_id);
    prepare_indexes(context, scope, collection_id, &schema, Some(restore.id)).await
}

/// A shard snapshot of the target itself changes no index.
fn select_restored_indexes(
    map: &ShardMap,
    restore: &Restore,
    index: SnapshotIndex,
) -> PayloadSchema {
    let is_own_snapshot =
        (index.cluster_id, index.collection_id) == (map.cluster_id, restore.collection_id);
    match is_own_snapshot && restore.scope.shard_id.is_some() {
        true => PayloadSchema::new(),
        false => index.config.payload_schema,
    }
}

async fn add_missing_metadata(
    context: &Context,
    restore: &Restore,
    snapshot_config: &CollectionConfig,
) -> Result<()> {
    let (mut metadata, collection_id) = (get_metadata(snapshot_config), restore.collection_id);
    if metadata.is_empty() {
        return Ok(());
    }
    let map = context.cluster.read_linearizable_map().await?;
    // A collection that the restore created has had the metadata from its creation.
    let Some(collection) = (map.collections.get(&collection_id))
        .filter(|collection| collection.created_version != restore.id)
    else {
        return Ok(());
    };
    let existing_metadata = get_metadata(&collection.config);
    metadata.retain(|key, _| !existing_metadata.contains_key(key));
    if metadata.is_empty() || !map.restores.contains_key(&restore.id) {
        return Ok(());
    }
    let patch = JsonObject::from_iter([(METADATA_KEY.into(), metadata.into())]);
    let update = UpdateCollection {
        replication_factor: None,
        tuning_patch: Payload::from_object(&patch),
    };
    let command = Command::UpdateCollection {
        collection_id,
        update,
    };
    context.cluster.submit_command(command).await.map(drop)
}

/// Returns the running restore whose completion adds an index of `key` if there is none.
pub(crate) fn find_restore_of_index(
    map: &ShardMap,
    collection_id: CollectionId,
    key: &JsonPath,
) -> Option<RestoreId> {
    let restore = (map.restores.values()).find(|restore| {
        restore.collection_id == collection_id
            && SnapshotIndex::from_bytes(&restore.contents.index)
                .is_ok_and(|index| select_restored_indexes(map, restore, index).contains_key(key))
    })?;
    Some(restore.id)
}

/// Repeats the checks of `list_missing_indexes`, because an upload or an install can take long. While
/// the restore `shard_restore_id` runs, it also adds the indexes, because `CompleteRestore` fences
/// only the groups that it replaces.
pub(super) async fn prepare_indexes(
    context: &Context,
    scope: &SnapshotScope,
    collection_id: CollectionId,
    snapshot_schema: &PayloadSchema,
    shard_restore_id: Option<RestoreId>,
) -> Result<()> {
    // Each round adds one index, and the last one only checks.
    for _ in 0..=snapshot_schema.len() {
        let Some(collection) = context
            .read_current_map()
            .await?
            .collections
            .get(&collection_id)
            .cloned()
        else {
            break;
        };
        let mut indexes =
            list_missing_indexes(context, scope, &collection, snapshot_schema).await?;
        let is_running = shard_restore_id
            .is_some_and(|id| context.cluster.load_map().restores.contains_key(&id));
        let Some((key, schema)) = indexes.pop_first().filter(|_| is_running) else {
            break;
        };
        let command = match context.runtime.get_cluster_version() >= ClusterVersion::V3 {
            true => Command::AddPayloadIndex {
                collection_id,
                key,
                schema,
            },
            false => Command::SetPayloadIndex {
                collection_id,
                key,
                schema: Some(schema),
            },
        };
        commit_index_command(context, collection, command).await?;
    }
    Ok(())
}

/// Returns the indexes of `snapshot_schema` that `collection` lacks. Fails if it has a conflicting
/// one, or if a new one would change the matches among the points of its other shards.
pub(super) async fn list_missing_indexes(
    context: &Context,
    scope: &SnapshotScope,
    collection: &Arc<Collection>,
    snapshot_schema: &PayloadSchema,
) -> Result<PayloadSchema> {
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
        let statistics = (read_statistics(context, collection).await)
            .map_err(|error| Error::Unavailable(format!("Cannot restore into {scope}: {error}")))?;
        // A concurrent restore of another shard adds the index before its points.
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
    Ok(missing_indexes)
}
