//! Brings the current codebooks to every node, since every node coordinates writes and searches.

use std::sync::Arc;

use liveshard_model::NodeId;
use liveshard_routing::get_codebook;
use liveshard_runtime::Backoff;
use liveshard_shard_map::{CodebookInfo, Collection};
use tokio::time::timeout;

use crate::manager::CodebookManager;

pub(crate) async fn fetch_missing_codebooks(manager: Arc<CodebookManager>) {
    let mut maps = manager.cluster.subscribe_map();
    let mut backoff = Backoff::for_background();
    loop {
        let map = maps.borrow_and_update().clone();
        for collection in map.collections.values() {
            for (vector_name, codebook) in &collection.codebooks {
                if get_codebook(&manager.storage, collection, vector_name).is_none() {
                    fetch_codebook(&manager, collection, codebook).await;
                }
            }
        }
        if timeout(backoff.record_failure(), maps.changed())
            .await
            .is_ok()
        {
            backoff.record_success();
        }
    }
}

/// A random replica is asked first, so that the trainer does not serve the whole cluster.
async fn fetch_codebook(
    manager: &CodebookManager,
    collection: &Collection,
    codebook: &CodebookInfo,
) {
    let node_ids: Vec<NodeId> = collection
        .shards
        .iter()
        .flat_map(|shard| shard.list_node_ids())
        .collect();
    let random_id = node_ids[manager.runtime.generate_random_u64() as usize % node_ids.len()];
    for source_id in [random_id, codebook.source_node_id] {
        match manager
            .reconciler
            .fetch_codebook(source_id, codebook.hash)
            .await
        {
            Ok(_) => return,
            Err(error) => {
                tracing::debug!(hash = %codebook.hash, %source_id, %error, "cannot fetch a codebook")
            }
        }
    }
}
