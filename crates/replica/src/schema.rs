//! Compares the vector columns of a replica with the shard map. They differ while a name is being added
//! or removed, and after a recovery has lost such a change in a shard or in the map.

use liveshard_model::{MapVersion, ShardSchema, Tagged};
use liveshard_shard_map::Collection;
use liveshard_storage::View;

use crate::{ShardCommand, ShardReplica};

/// Whether `view` lacks a vector that clients see in the map `map_version`, or has a removed one in its place.
pub fn is_schema_outdated(view: &View, collection: &Collection, map_version: MapVersion) -> bool {
    let version = view.get_schema_version();
    version != collection.get_schema_version()
        && version < map_version
        && collection.config.vectors.iter().any(|(name, params)| {
            collection.find_added_version(name) > Some(version)
                || (view.get_vector_column(name))
                    .is_none_or(|column| column.get_params() != *params)
        })
}

impl ShardReplica {
    /// Returns the command that gives the shard the columns of the map `map_version`, if it lacks them.
    pub fn plan_schema_change(
        &self,
        collection: &Collection,
        map_version: MapVersion,
    ) -> Option<ShardCommand> {
        let view = self.get_store().load_view();
        let version = match collection.get_schema_version() {
            version if version > view.get_schema_version() => version,
            _ if map_version <= view.get_schema_version()
                || view.has_vectors(collection.get_shard_vectors()) =>
            {
                return None;
            }
            _ => map_version,
        };
        let schema = collection.get_shard_schema();
        Some(ShardCommand::SetSchema(Tagged(ShardSchema {
            version,
            vectors: collection.get_shard_vectors().clone(),
            added_versions: schema
                .map(|schema| schema.added_versions.clone())
                .unwrap_or_default(),
        })))
    }
}
