//! Makes filters match the same points in a restore's target as in its source.

use std::sync::Arc;

use liveshard_model::{Error, FieldType, PayloadSchema, Result, SnapshotScope};
use liveshard_shard_map::Collection;

use crate::{context::Context, status::read_statistics};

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
