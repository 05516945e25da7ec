//! Adds and removes the vector names of a collection.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use liveshard_model::{CollectionId, Error, MapVersion, NodeId, Result, Tagged, VectorNameChange};
use liveshard_routing::{resolve_current_collection, wait_for_stored_map};
use liveshard_shard_map::{Collection, Command, VectorAction, VectorCommand};
use liveshard_write::commit_shard_schema;
use tokio::time::timeout;

use crate::catalog::{Catalog, fence_change};

/// Bounds the wait for a minority of a shard's replicas, whose disks may hang.
const REPLICA_TIMEOUT: Duration = Duration::from_millis(500);

/// A request that changes nothing takes the same steps, because it may be the retry of one that failed.
pub(crate) async fn change_vector_name(
    catalog: &Catalog,
    name: &str,
    change: VectorNameChange,
) -> Result<()> {
    let VectorNameChange {
        vector_name,
        params,
        tuning_patch,
    } = change;
    params.map_or(Ok(()), |params| params.validate_for_name(&vector_name))?;
    let collection_id = resolve_current_collection(&catalog.cluster, name)
        .await?
        .collection
        .id;
    catalog.cluster.load_map().check_vector_name_support()?;
    let submit_action = async |action| {
        let vector_name = vector_name.clone();
        let command = Command::Vector(
            collection_id,
            Tagged(VectorCommand {
                vector_name,
                action,
            }),
        );
        catalog.cluster.submit_command(command).await?;
        load_collection(catalog, collection_id)
    };
    let Some(params) = params else {
        let (collection, _) = submit_action(VectorAction::Remove { tuning_patch }).await?;
        return match commit_shard_schema(&catalog.proposer, collection)
            .await
            .first()
        {
            None => Ok(()),
            Some((_, error)) => Err(Error::UnknownOutcome(format!(
                "Vector `{vector_name}` was removed, but some peers may still use it, so repeat the request. {error}"
            ))),
        };
    };
    let (mut collection, mut minimum_version) =
        submit_action(VectorAction::Prepare(params)).await?;
    if collection.get_shard_vectors().get(&vector_name) != Some(&params) {
        return Err(Error::from_superseded_vector(&vector_name));
    }
    if let Some(schema) = collection.get_shard_schema()
        && !collection.config.vectors.contains_key(&vector_name)
    {
        let added_version = schema.get_added_version(&vector_name);
        if let Some((_, error)) = commit_shard_schema(&catalog.proposer, collection.clone())
            .await
            .first()
        {
            return Err(Error::Unavailable(format!(
                "Vector `{vector_name}` was not added, because a shard could not record it. Retry once it has a quorum. {error}"
            )));
        }
        if !wait_until_stored_by_replicas(catalog, &collection, added_version).await {
            return Err(Error::Unavailable(format!(
                "Vector `{vector_name}` was not added, because the peers of a shard have not stored map version {added_version}. Retry once it has a quorum"
            )));
        }
        (collection, minimum_version) = submit_action(VectorAction::Publish {
            added_version,
            tuning_patch,
        })
        .await?;
    }
    fence_change(
        catalog,
        collection.clone(),
        minimum_version,
        "list of vector names",
    )
    .await?;
    match wait_until_stored_by_replicas(catalog, &collection, minimum_version).await {
        true => Ok(()),
        false => Err(Error::UnknownOutcome(format!(
            "Vector `{vector_name}` was added, but the peers of a shard have not stored map version {minimum_version}, so repeat the request"
        ))),
    }
}

/// Replicas delete the columns that the map lacks. So a metadata recovery must find an addition on the nodes
/// that have its vectors: a majority of each shard, and those others that answer within `REPLICA_TIMEOUT`.
async fn wait_until_stored_by_replicas(
    catalog: &Catalog,
    collection: &Collection,
    version: MapVersion,
) -> bool {
    let (transport, map) = (&catalog.transport, catalog.cluster.load_map());
    let has_reachable_replicas = |ids: &BTreeSet<NodeId>| {
        (collection.shards.iter().flat_map(|shard| &shard.replicas)).all(|replica| {
            ids.contains(&replica.node_id) || !catalog.cluster.is_node_reachable(replica.node_id)
        })
    };
    let has_majorities = |ids: &BTreeSet<NodeId>| {
        collection.shards.iter().all(|shard| {
            let replicas = (shard.replicas.iter()).filter(|replica| ids.contains(&replica.node_id));
            2 * replicas.count() > shard.replicas.len()
        })
    };
    let (_, is_stored) = tokio::join!(
        timeout(
            REPLICA_TIMEOUT,
            wait_for_stored_map(transport, &map, version, has_reachable_replicas)
        ),
        wait_for_stored_map(transport, &map, version, has_majorities),
    );
    is_stored
}

/// Also returns the collection's minimum map version.
fn load_collection(catalog: &Catalog, id: CollectionId) -> Result<(Arc<Collection>, MapVersion)> {
    let map = catalog.cluster.load_map();
    Ok((
        map.require_collection(id)?.clone(),
        map.get_minimum_map_version(id),
    ))
}
