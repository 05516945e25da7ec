//! Brings the current codebooks to every node, since every node coordinates writes and searches.
//!
//! A node asks random replicas until one has the codebook, so the number of sources about doubles in
//! each round. See `journal/decisions/training-time.md`.

use std::{sync::Arc, time::Duration};

use liveshard_model::NodeId;
use liveshard_routing::get_codebook;
use liveshard_runtime::Backoff;
use liveshard_shard_map::{CodebookInfo, Collection};
use tokio::time::timeout;

use crate::manager::CodebookManager;

/// The nodes that ask the trainer in one round, after a random replica, request about this much in all.
const TRAINER_ROUND_BYTES: u64 = 32 << 20;
/// A round lasts as long as one copy at this rate. More frequent rounds would queue at the first sources.
const COPY_BYTES_PER_SECOND: f64 = 100e6;

pub(crate) async fn fetch_missing_codebooks(manager: Arc<CodebookManager>) {
    let mut maps = manager.cluster.subscribe_map();
    let mut backoff = Backoff::for_background();
    loop {
        let map = maps.borrow_and_update().clone();
        let mut missing_bytes = 0;
        for collection in map.collections.values() {
            for (vector_name, codebook) in &collection.codebooks {
                if get_codebook(&manager.storage, collection, vector_name).is_none()
                    && !fetch_codebook(&manager, map.nodes.len(), collection, codebook).await
                {
                    missing_bytes = codebook.byte_count.max(missing_bytes);
                }
            }
        }
        let copy_duration = Duration::from_secs_f64(missing_bytes as f64 / COPY_BYTES_PER_SECOND);
        if timeout(backoff.record_failure().max(copy_duration), maps.changed())
            .await
            .is_ok()
        {
            backoff.record_success();
        }
    }
}

/// Returns whether it has succeeded.
async fn fetch_codebook(
    manager: &CodebookManager,
    node_count: usize,
    collection: &Collection,
    codebook: &CodebookInfo,
) -> bool {
    let node_ids: Vec<NodeId> = collection
        .shards
        .iter()
        .flat_map(|shard| shard.list_node_ids())
        .collect();
    let random_value = manager.runtime.generate_random_u64();
    for source_id in choose_sources(&node_ids, node_count, codebook, random_value) {
        match manager
            .reconciler
            .fetch_codebook(source_id, codebook.hash)
            .await
        {
            Ok(_) => return true,
            Err(error) => {
                tracing::debug!(hash = %codebook.hash, %source_id, %error, "cannot fetch a codebook")
            }
        }
    }
    false
}

/// Returns the nodes that one of `node_count` nodes asks in one round, in order.
fn choose_sources(
    replica_node_ids: &[NodeId],
    node_count: usize,
    codebook: &CodebookInfo,
    random_value: u64,
) -> Vec<NodeId> {
    let replica_count = replica_node_ids.len() as u64;
    let mut source_ids = vec![replica_node_ids[(random_value % replica_count) as usize]];
    let total_bytes = (node_count as u64 * codebook.byte_count).max(1);
    if random_value / replica_count % total_bytes < TRAINER_ROUND_BYTES {
        source_ids.push(codebook.source_node_id);
    }
    source_ids
}

#[cfg(test)]
mod tests {
    use liveshard_model::{ContentHash, PointId};

    use super::*;

    #[test]
    fn all_nodes_ask_the_trainer_for_a_small_codebook_and_few_for_a_large_one() {
        let replica_node_ids = Vec::from_iter((1..120).map(NodeId));
        for (byte_count, expected_counts) in [(250_000, 120..121), (16 << 20, 1..6)] {
            let codebook = CodebookInfo {
                hash: ContentHash([0; 32]),
                byte_count,
                trained_vector_count: 8_000_000,
                source_node_id: NodeId(120),
            };
            let request_count = (0..120)
                .map(|index| PointId::Integer(index).compute_hash())
                .flat_map(|value| choose_sources(&replica_node_ids, 120, &codebook, value))
                .filter(|&node_id| node_id == codebook.source_node_id)
                .count();
            assert!(expected_counts.contains(&request_count), "{request_count}");
        }
    }
}
