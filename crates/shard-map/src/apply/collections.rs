//! Commands that create and configure collections.

use std::sync::Arc;

use itertools::Itertools;
use liveshard_model::{
    ClusterVersion, CollectionConfig, CollectionId, ContentHash, Error, FieldSchema, GlobalShardId,
    JsonPath, MapVersion, NodeId, Payload, Result, ShardId, UpdateCollection, VectorName,
};
use serde_json::Value;

use super::edit_collection;
use crate::{
    CodebookInfo, Collection, MAX_REPLICATION_FACTOR, MAX_SHARD_COUNT, Shard, ShardMap,
    map::allocate_id,
};

fn check_count(parameter: &str, count: u32, max_count: u32) -> Result<()> {
    if (1..=max_count).contains(&count) {
        return Ok(());
    }
    Err(Error::OutOfRange(format!(
        "`{parameter}` must be from 1 to {max_count}, got {count}"
    )))
}

pub fn check_config(config: &CollectionConfig) -> Result<()> {
    check_count("shard_number", config.shard_count, MAX_SHARD_COUNT)?;
    check_count(
        "replication_factor",
        config.replication_factor,
        MAX_REPLICATION_FACTOR,
    )
}

pub fn create_collection(
    map: &mut ShardMap,
    name: &str,
    config: &CollectionConfig,
    placement: &[Vec<NodeId>],
) -> Result<()> {
    if map.resolve_name(name).is_some() {
        let kind = if map.aliases.contains_key(name) {
            "Alias"
        } else {
            "Collection"
        };
        return Err(Error::AlreadyExists(format!(
            "{kind} `{name}` already exists!"
        )));
    }
    check_config(config)?;
    if placement.len() != config.shard_count as usize
        || (placement.iter()).any(|node_ids| node_ids.is_empty() || !node_ids.iter().all_unique())
    {
        return Err(Error::InvalidInput(format!(
            "Expected a placement of {} shards, each on one or more distinct peers",
            config.shard_count
        )));
    }
    if let Some(node_id) = placement
        .iter()
        .flatten()
        .find(|id| !map.nodes.contains_key(*id))
    {
        return Err(Error::Unavailable(format!(
            "Peer {node_id} was removed while collection `{name}` was being created"
        )));
    }

    let id = CollectionId(allocate_id(&mut map.last_ids.collection));
    let shards = placement.iter().zip(0u32..).map(|(node_ids, index)| {
        let replicas = node_ids
            .iter()
            .map(|&node_id| map.allocate_replica(node_id))
            .collect_vec();
        Arc::new(Shard {
            key: GlobalShardId {
                collection_id: id,
                shard_id: ShardId(index),
            },
            first_hash: *Shard::compute_hash_range(ShardId(index), config.shard_count).start(),
            founding_replicas: replicas.clone(),
            restored_version: None,
            replicas,
            replica_count_override: None,
            pinned_node_ids: Default::default(),
            transfer: None,
        })
    });
    let collection = Collection {
        id,
        name: name.to_owned(),
        shards: shards.collect(),
        created_version: map.version,
        config: config.clone(),
        codebooks: Default::default(),
        vector_changes: None,
        probe_budgets: Default::default(),
        backup_schedule: None,
        split_origin: None,
    };
    map.collections.insert(id, Arc::new(collection));
    map.collection_names.insert(name.to_owned(), id);
    Ok(())
}

pub fn update_collection(collection: &mut Collection, update: &UpdateCollection) -> Result<()> {
    let config = &mut collection.config;
    if let Some(replication_factor) = update.replication_factor {
        config.replication_factor = replication_factor;
        for shard in &mut collection.shards {
            if shard.replica_count_override.is_some() {
                Arc::make_mut(shard).replica_count_override = None;
            }
        }
    }
    let mut tuning = Value::Object(config.tuning.to_object());
    json_patch::merge(&mut tuning, &Value::Object(update.tuning_patch.to_object()));
    config.tuning = Payload::from_object(tuning.as_object().expect("the patch is an object"));
    check_config(config)
}

pub fn set_payload_index(
    map: &mut ShardMap,
    collection_id: CollectionId,
    key: &JsonPath,
    schema: Option<&FieldSchema>,
) -> Result<()> {
    let payload_schema = &mut edit_collection(map, collection_id)?.config.payload_schema;
    let previous_schema = match schema {
        Some(schema) => payload_schema.insert(key.clone(), schema.clone()),
        None => payload_schema.remove(key),
    };
    // Without a recorded version, the latest change is from an earlier cluster version.
    if previous_schema.as_ref() != schema
        || map.get_minimum_map_version(collection_id) == MapVersion::default()
    {
        raise_minimum_map_version(map, collection_id, map.version);
    }
    Ok(())
}

pub fn add_payload_index(
    map: &mut ShardMap,
    collection_id: CollectionId,
    key: &JsonPath,
    schema: &FieldSchema,
) -> Result<()> {
    let payload_schema = &map.require_collection(collection_id)?.config.payload_schema;
    let schema = payload_schema.get(key).unwrap_or(schema).clone();
    set_payload_index(map, collection_id, key, Some(&schema))
}

pub fn raise_minimum_map_version(map: &mut ShardMap, id: CollectionId, version: MapVersion) {
    if map.cluster_version >= ClusterVersion::V3 && map.get_minimum_map_version(id) < version {
        map.minimum_map_versions.insert(id, version);
    }
}

pub fn set_codebook(
    collection: &mut Collection,
    vector_name: &VectorName,
    added_version: MapVersion,
    expected_hash: Option<ContentHash>,
    codebook: CodebookInfo,
) -> Result<()> {
    if collection.vector_changes.is_some()
        && collection.find_added_version(vector_name) != Some(added_version)
    {
        return Err(Error::NotFound(format!(
            "Vector `{vector_name}` of collection `{}` was removed during its training",
            collection.name
        )));
    }
    let previous = collection.codebooks.insert(vector_name.clone(), codebook);
    let actual_hash = previous.map(|codebook| codebook.hash);
    if actual_hash != expected_hash {
        return Err(Error::AlreadyExists(format!(
            "Vector `{vector_name}` of collection `{}` has codebook {actual_hash:?}, \
             expected {expected_hash:?}",
            collection.name
        )));
    }
    Ok(())
}
