//! Changes of collections and aliases.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_model::{
    AliasOperation, ClusterVersion, Error, FieldSchema, JsonPath, MapVersion, MigrationToken,
    Result, UpdateCollection, check_strict_mode_support,
};
use liveshard_routing::{resolve_current_collection, wait_for_stored_update};
use liveshard_shard_map::{Collection, Command, MigrationCommand, ShardMap};
use liveshard_snapshot::find_restore_of_index;
use liveshard_transport::Transport;
use liveshard_write::{Proposer, fence_collection, rebind_names};

/// Commits a change to the map, and makes it effective on all nodes.
pub(crate) struct Catalog {
    pub transport: Transport,
    pub cluster: Cluster,
    pub proposer: Arc<Proposer>,
}

pub(crate) async fn update_collection(
    catalog: &Catalog,
    name: &str,
    update: UpdateCollection,
) -> Result<()> {
    update.validate()?;
    check_strict_mode_support(
        &update.tuning_patch,
        catalog.cluster.load_map().cluster_version,
    )?;
    let collection = resolve_current_collection(&catalog.cluster, name)
        .await?
        .collection;
    let has_factor = update.replication_factor.is_some();
    let command = Command::UpdateCollection {
        collection_id: collection.id,
        update,
    };
    let version = catalog.cluster.submit_command(command).await?;
    if has_factor {
        check_replica_counts_of_split(&catalog.cluster.load_map(), &collection)?;
    }
    wait_for_stored_update(&catalog.transport, &catalog.cluster, version).await?;
    // The fence puts the parameters into the log archive.
    let map = catalog.cluster.load_map();
    let is_archived = (collection.backup_schedule.as_ref())
        .or(map.find_backup_schedule(collection.id))
        .is_some();
    drop(map);
    match is_archived {
        true => fence_change(catalog, collection, version, "configuration").await,
        false => Ok(()),
    }
}

/// Below cluster version 5, the new shards of a starting split keep their own replica counts.
fn check_replica_counts_of_split(map: &ShardMap, parent: &Collection) -> Result<()> {
    let split = (map.find_split(parent.id))
        .filter(|split| map.cluster_version < ClusterVersion::V5 && split.parent_id == parent.id);
    let child = split.and_then(|split| map.collections.get(&split.child_id));
    match child.is_some_and(|child| {
        child
            .shards
            .iter()
            .any(|shard| shard.replica_count_override.is_some())
    }) {
        false => Ok(()),
        true => Err(Error::UnknownOutcome(format!(
            "The new shards of the split of `{}` have kept their replica counts. Repeat the request after the split",
            parent.name
        ))),
    }
}

pub(crate) async fn set_payload_index(
    catalog: &Catalog,
    name: &str,
    key: JsonPath,
    mut schema: Option<FieldSchema>,
    token: Option<MigrationToken>,
) -> Result<()> {
    let collection = resolve_current_collection(&catalog.cluster, name)
        .await?
        .collection;
    if let Some(schema) = &mut schema {
        schema.adapt_to_version(catalog.cluster.load_map().cluster_version);
        collection.config.validate_payload_index(&key, schema)?;
    }
    let (collection_id, is_deletion) = (collection.id, schema.is_none());
    let find_conflict = || {
        let id = find_restore_of_index(&catalog.cluster.load_map(), collection_id, &key)?;
        is_deletion.then(|| {
            format!(
                "Restore {id} would add the index of `{key}` again. Delete it after that restore"
            )
        })
    };
    if let Some(message) = find_conflict() {
        return Err(Error::Unavailable(message));
    }
    let key = key.clone();
    let command = match token {
        None => Command::SetPayloadIndex {
            collection_id,
            key,
            schema,
        },
        Some(token) => {
            catalog.cluster.load_map().check_migration_support()?;
            let command = MigrationCommand::SetPayloadIndex { token, key, schema };
            Command::Migration(collection_id, command)
        }
    };
    commit_index_command(catalog, collection, command).await?;
    // A restore may have begun meanwhile.
    find_conflict().map_or(Ok(()), |message| Err(Error::UnknownOutcome(message)))
}

/// Returns once no new request can use the previous payload schema.
async fn commit_index_command(
    catalog: &Catalog,
    collection: Arc<Collection>,
    command: Command,
) -> Result<()> {
    let command_version = catalog.cluster.submit_command(command).await?;
    // The recorded version is that of the latest real change, so repetitions refuse no request.
    let version = match catalog
        .cluster
        .load_map()
        .get_minimum_map_version(collection.id)
    {
        MapVersion(0) => command_version,
        version => version,
    };
    // Coordinators copy the schema into requests, so none may keep using an older map. A request
    // that changes nothing fences too, because it may be the retry of one that could not.
    fence_change(catalog, collection, version, "index").await
}

/// Returns once no shard accepts a map below `version`, in which `subject` has changed.
pub(crate) async fn fence_change(
    catalog: &Catalog,
    collection: Arc<Collection>,
    version: MapVersion,
    subject: &str,
) -> Result<()> {
    match fence_collection(&catalog.proposer, collection, version)
        .await
        .first()
    {
        None => Ok(()),
        Some((_, error)) => Err(Error::UnknownOutcome(format!(
            "The {subject} changed, but some peers may not use it yet, so repeat the request. {error}"
        ))),
    }
}

pub(crate) async fn delete_collection(catalog: &Catalog, name: &str, force: bool) -> Result<bool> {
    let map = catalog.cluster.read_linearizable_map().await?;
    let Some(&collection_id) = map.collection_names.get(name) else {
        return Ok(false);
    };
    let lineage_id = map.collections[&collection_id].get_lineage_id();
    drop(map);
    let create_command = |rebind_version| Command::DeleteCollection {
        collection_id,
        rebind_version,
    };
    match rebind_names(
        &catalog.proposer,
        vec![name.to_owned()],
        force,
        create_command,
    )
    .await
    {
        Ok(()) => Ok(true),
        Err(error @ Error::UnknownOutcome(_)) => Err(error),
        // A concurrent request deleted it.
        Err(_)
            if (catalog.cluster.load_map().resolve_name(name))
                .is_none_or(|collection| collection.get_lineage_id() != lineage_id) =>
        {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}

pub(crate) async fn update_aliases(
    catalog: &Catalog,
    operations: Vec<AliasOperation>,
    force: bool,
) -> Result<()> {
    operations.iter().try_for_each(AliasOperation::validate)?;
    let names = catalog
        .cluster
        .read_linearizable_map()
        .await?
        .list_rebound_aliases(&operations)?;
    let create_command = |rebind_version| Command::UpdateAliases {
        operations,
        rebind_version,
    };
    if names.is_empty() {
        return catalog
            .cluster
            .submit_command(create_command(None))
            .await
            .map(drop);
    }
    rebind_names(&catalog.proposer, names, force, |version| {
        create_command(Some(version))
    })
    .await
}
