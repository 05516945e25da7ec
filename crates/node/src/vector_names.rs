//! Adds and removes the vector names of a collection.

use std::sync::Arc;

use liveshard_model::{CollectionId, Error, MapVersion, Result, Tagged, VectorNameChange};
use liveshard_routing::resolve_current_collection;
use liveshard_shard_map::{Collection, Command, VectorAction, VectorCommand};
use liveshard_write::commit_shard_schema;

use crate::catalog::{Catalog, fence_change};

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
        if let Some((_, error)) = commit_shard_schema(&catalog.proposer, collection)
            .await
            .first()
        {
            return Err(Error::Unavailable(format!(
                "Vector `{vector_name}` was not added, because a shard could not record it. Retry once it has a quorum. {error}"
            )));
        }
        (collection, minimum_version) = submit_action(VectorAction::Publish {
            added_version,
            tuning_patch,
        })
        .await?;
    }
    fence_change(catalog, collection, minimum_version, "list of vector names").await
}

/// Also returns the collection's minimum map version.
fn load_collection(catalog: &Catalog, id: CollectionId) -> Result<(Arc<Collection>, MapVersion)> {
    let map = catalog.cluster.load_map();
    Ok((
        map.require_collection(id)?.clone(),
        map.get_minimum_map_version(id),
    ))
}
