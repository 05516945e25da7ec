//! Starts the background tasks of the codebook lifecycle.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    calibration::register_sample_handler, distribution::fetch_missing_codebooks,
    manager::CodebookManager, pending_budgets::register_offer_handler,
    recall::register_recall_handler, residual_sampling::register_residual_handler,
    sampling::SampleVectors, training::run_trainer,
};

pub fn start_codebook_tasks(manager: &Arc<CodebookManager>) {
    manager.reader.register_operation::<SampleVectors>();
    register_recall_handler(manager);
    register_sample_handler(manager);
    register_offer_handler(manager);
    register_residual_handler(manager);
    manager
        .runtime
        .spawn_task(fetch_missing_codebooks(manager.clone()))
        .detach();
    manager
        .runtime
        .spawn_task(supervise_trainers(manager.clone()))
        .detach();
}

/// Keeps one trainer task for each collection whose first shard has a replica on this node.
async fn supervise_trainers(manager: Arc<CodebookManager>) {
    let mut trainers = BTreeMap::new();
    let mut maps = manager.cluster.subscribe_map();
    maps.mark_changed();
    while maps.changed().await.is_ok() {
        let map = maps.borrow_and_update().clone();
        let collections = map.collections.values().filter(|collection| {
            collection.shards[0]
                .find_replica(manager.cluster.get_node_id())
                .is_some()
                && !map.is_collection_hidden(collection.id)
        });
        trainers = collections
            .map(|collection| {
                let start_trainer = || {
                    manager
                        .runtime
                        .spawn_task(run_trainer(manager.clone(), collection.id))
                };
                (
                    collection.id,
                    trainers
                        .remove(&collection.id)
                        .unwrap_or_else(start_trainer),
                )
            })
            .collect();
        manager
            .measured_recalls
            .lock()
            .retain(|collection_id, _| trainers.contains_key(collection_id));
        manager
            .offered_budgets
            .lock()
            .retain(|(collection_id, _), offer| {
                (map.collections.get(collection_id))
                    .is_some_and(|collection| offer.is_valid_for(collection))
            });
        (manager.executor.query_samples).retain_vectors(|collection_id, vector_name| {
            (map.collections.get(&collection_id))
                .is_some_and(|collection| collection.probe_budgets.contains_key(vector_name))
        });
    }
}
