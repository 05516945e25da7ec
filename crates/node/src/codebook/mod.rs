//! The lifecycle of shared codebooks. See `journal/decisions/codebook-lifecycle.md`.
//!
//! A codebook is derived data. Wherever it is missing, vectors are scanned exactly, so no step
//! here affects the correctness of a result.

mod distribution;
mod encoding;
mod recall;
mod sampling;
mod schedule;
mod training;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use encoding::encode_points;
pub(crate) use recall::{MeasuredRecalls, collect_estimated_recalls};
pub(crate) use training::is_codebook_outgrown;

use crate::{context::Context, read::register_operation};

pub(crate) fn start_tasks(context: &Arc<Context>) {
    register_operation::<sampling::SampleVectors>(context);
    recall::register_handler(context);
    context
        .runtime
        .spawn_task(distribution::fetch_missing_codebooks(context.clone()))
        .detach();
    context
        .runtime
        .spawn_task(supervise_trainers(context.clone()))
        .detach();
}

/// Keeps one trainer task for each collection whose first shard has a replica on this node.
async fn supervise_trainers(context: Arc<Context>) {
    let mut trainers = BTreeMap::new();
    let mut maps = context.cluster.subscribe_map();
    maps.mark_changed();
    while maps.changed().await.is_ok() {
        let map = maps.borrow_and_update().clone();
        let collections = map.collections.values().filter(|collection| {
            collection.shards[0]
                .find_replica(context.cluster.get_node_id())
                .is_some()
        });
        trainers = collections
            .map(|collection| {
                let start_trainer = || {
                    context
                        .runtime
                        .spawn_task(training::run_trainer(context.clone(), collection.id))
                };
                (
                    collection.id,
                    trainers
                        .remove(&collection.id)
                        .unwrap_or_else(start_trainer),
                )
            })
            .collect();
        context
            .measured_recalls
            .lock()
            .retain(|collection_id, _| trainers.contains_key(collection_id));
    }
}
