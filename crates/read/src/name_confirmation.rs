//! Name resolution that needs a read: without a metadata quorum, a shard confirms the local map.

use std::time::Duration;

use futures::{FutureExt, future::select_ok};
use liveshard_model::{Error, Result};
use liveshard_routing::{
    CollectionError, CollectionResult, MAP_READ_TIMEOUT, ResolvedCollection, confirm_parameters,
    find_local_collection, require_recent_membership, resolve_collection,
};
use tokio::time::timeout;

use crate::{requests::check_map_version, shard_reader::ShardReader};

const MAP_DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the read `operation` on the collection that `name` is bound to, again after each rebind.
pub async fn run_on_collection<T, F>(
    reader: &ShardReader,
    name: &str,
    operation: impl Fn(ResolvedCollection) -> F,
) -> Result<T>
where
    F: Future<Output = CollectionResult<T>>,
{
    if !reader.cluster.has_node_majority() {
        // Boxed, so that this rare path does not enlarge the future of every read.
        Box::pin(require_recent_membership(&reader.cluster)).await?;
    }
    let mut resolved = resolve_collection(&reader.cluster, name).await?;
    loop {
        match operation(resolved.clone()).await {
            Ok(output) => return Ok(output),
            Err(error) => resolved = refresh_collection(reader, name, &resolved, error).await?,
        }
    }
}

/// Returns the target on which to repeat a request that failed on `resolved`, or its final error.
pub async fn refresh_collection(
    reader: &ShardReader,
    name: &str,
    resolved: &ResolvedCollection,
    error: CollectionError,
) -> Result<ResolvedCollection> {
    match error {
        CollectionError::StaleMap { minimum_version } => {
            timeout(MAP_DELIVERY_TIMEOUT, reader.cluster.wait_for_version(minimum_version)).await.map_err(|_| {
                Error::Unavailable(format!("The peer did not receive map version {minimum_version} within {MAP_DELIVERY_TIMEOUT:?}"))
            })?;
            resolve_collection(&reader.cluster, name).await
        }
        // Validation reaches no shard, so it may have used a former binding or schema.
        CollectionError::Failed(error @ Error::InvalidInput(_)) => {
            let current = resolve_confirmed_collection(reader, name).await?;
            if current.collection.id == resolved.collection.id
                && current.collection.config.vectors == resolved.collection.config.vectors
                && current.collection.config.payload_schema
                    == resolved.collection.config.payload_schema
            {
                return Err(error);
            }
            resolve_collection(&reader.cluster, name).await
        }
        CollectionError::Failed(error) => Err(error),
    }
}

/// Like `resolve_current_collection`, but without a metadata quorum any shard can confirm the local
/// map. Clients read a collection's description before they search it, and the data path must
/// outlive that group.
pub async fn resolve_confirmed_collection(
    reader: &ShardReader,
    name: &str,
) -> Result<ResolvedCollection> {
    let mut current_map = Box::pin(reader.cluster.read_linearizable_map());
    let early_result = timeout(MAP_READ_TIMEOUT, &mut current_map).await;
    if let Ok(Ok(map)) = &early_result {
        return ResolvedCollection::from_name(map, name);
    }
    if let Some(resolved) = Box::pin(confirm_local_collection(reader, name)).await {
        return Ok(resolved);
    }
    let map = match early_result {
        Ok(result) => result?,
        Err(_) => current_map.await?,
    };
    ResolvedCollection::from_name(&map, name)
}

/// An acknowledged change of a name or an index has fenced all shards, so one that accepts the
/// local map proves that there has been none, unless this node may have been removed.
async fn confirm_local_collection(reader: &ShardReader, name: &str) -> Option<ResolvedCollection> {
    let resolved = (find_local_collection(&reader.cluster, name)).filter(|_| {
        reader.cluster.has_node_majority() && !reader.cluster.may_have_rolled_back_map()
    })?;
    let reads = (resolved.collection.shards.iter())
        .map(|shard| check_map_version(reader, &resolved, shard.key.shard_id).boxed());
    select_ok(reads).await.ok()?;
    confirm_parameters(&reader.transport, &reader.cluster, &resolved)
        .await
        .then_some(resolved)
}
