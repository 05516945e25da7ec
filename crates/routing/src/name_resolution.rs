//! Resolves collection names so that a stale map cannot break G2.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_model::Result;
use liveshard_shard_map::Collection;

use crate::resolved_collection::{CollectionError, CollectionResult, ResolvedCollection};

/// Uses the local map where shards can detect that it is stale, and the metadata group
/// otherwise: for an unknown name, and during a rebind.
pub async fn resolve_collection(cluster: &Cluster, name: &str) -> Result<ResolvedCollection> {
    match find_local_collection(cluster, name) {
        Some(resolved) => Ok(resolved),
        None => resolve_current_collection(cluster, name).await,
    }
}

pub fn find_local_collection(cluster: &Cluster, name: &str) -> Option<ResolvedCollection> {
    let map = cluster.load_map();
    (ResolvedCollection::from_name(&map, name).ok())
        .filter(|resolved| !map.is_rebind_pending(resolved.collection.id))
}

pub async fn resolve_current_collection(
    cluster: &Cluster,
    name: &str,
) -> Result<ResolvedCollection> {
    ResolvedCollection::from_name(&*cluster.read_linearizable_map().await?, name)
}

/// Returns the collection of `resolved` with its latest known replica sets.
pub fn get_placement(
    cluster: &Cluster,
    resolved: &ResolvedCollection,
) -> CollectionResult<Arc<Collection>> {
    let map = cluster.load_map();
    let collection = map.collections.get(&resolved.collection.id).cloned();
    collection.ok_or(CollectionError::StaleMap {
        minimum_version: map.version,
    })
}
