//! Brings the current codebooks to every node, since every node coordinates writes and searches.

use std::sync::Arc;

use liveshard_model::NodeId;
use liveshard_runtime::Backoff;
use liveshard_shard_map::{CodebookInfo, Collection};
use tokio::time::timeout;

use crate::context::Context;

pub(super) async fn fetch_missing_codebooks(context: Arc<Context>) {
    let mut maps = context.cluster.subscribe_map();
    let mut backoff = Backoff::for_background();
    loop {
        let map = maps.borrow_and_update().clone();
        for collection in map.collections.values() {
            for (vector_name, codebook) in &collection.codebooks {
                if context.get_codebook(collection, vector_name).is_none() {
                    fetch_codebook(&context, collection, codebook).await;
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
async fn fetch_codebook(context: &Context, collection: &Collection, codebook: &CodebookInfo) {
    let node_ids: Vec<NodeId> = collection
        .shards
        .iter()
        .flat_map(|shard| shard.list_node_ids())
        .collect();
    let random_id = node_ids[context.runtime.generate_random_u64() as usize % node_ids.len()];
    for source_id in [random_id, codebook.source_node_id] {
        match context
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
