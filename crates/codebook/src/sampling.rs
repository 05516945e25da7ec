//! Draws vectors from the shards of a collection.

use std::{ops::Range, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use liveshard_model::{Result, ShardId, Vector, VectorName};
use liveshard_query::GroupedViews;
use liveshard_read::{ReadOperation, read_shards};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::{Pool, Runtime};
use liveshard_shard_map::Collection;
use liveshard_transport::TrafficClass;
use serde::{Deserialize, Serialize};

use crate::manager::CodebookManager;

const BATCH_BYTES: usize = 8 << 20;
const CONCURRENT_BATCH_COUNT: usize = 4;

/// Reads the positions `range` of one shard's sample of `vector_count` vectors.
#[derive(Serialize, Deserialize)]
pub(crate) struct SampleVectors {
    vector_name: VectorName,
    vector_count: usize,
    seed: u64,
    range: Range<usize>,
}

impl ReadOperation for SampleVectors {
    const NAME: &'static str = "node.sample_vectors";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    /// The concatenated vectors.
    type Output = Vector;

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Vector> {
        let column = views[0]
            .get_vector_column(&self.vector_name)
            .expect("the name comes from the schema");
        let (sampled_column, vector_count, seed) = (column.clone(), self.vector_count, self.seed);
        let rows = runtime
            .run_blocking(Pool::Background, move || {
                sampled_column.sample_rows(vector_count, seed)
            })
            .await;
        let rows: Vec<_> = rows
            .into_iter()
            .take(self.range.end)
            .skip(self.range.start)
            .collect();
        let vectors = column.read_vectors_in_bulk(&rows).await?;
        Ok(vectors
            .iter()
            .map(|vector| &**vector)
            .collect::<Vec<_>>()
            .concat()
            .into())
    }
}

/// Yields about `vector_count` vectors as concatenated batches. Ids are hashed to shards, so equal
/// parts from all shards form a uniform sample.
pub(crate) fn sample_vectors<'a>(
    manager: &'a CodebookManager,
    collection: &'a Arc<Collection>,
    vector_name: &str,
    vector_count: usize,
) -> impl Stream<Item = CollectionResult<Vector>> + Send + use<'a> {
    let vector_count = vector_count.div_ceil(collection.shards.len());
    let batch_size =
        BATCH_BYTES / (collection.config.vectors[vector_name].dimension * size_of::<f32>());
    let mut reads = Vec::new();
    for shard_id in (0..collection.config.shard_count).map(ShardId) {
        let seed = manager.runtime.generate_random_u64();
        for start in (0..vector_count).step_by(batch_size) {
            let operation = SampleVectors {
                vector_name: vector_name.to_owned(),
                vector_count,
                seed,
                range: start..start + batch_size,
            };
            reads.push(async move {
                let resolved = ResolvedCollection::from_collection(collection.clone());
                Ok(
                    read_shards(&manager.reader, &resolved, &[shard_id], operation)
                        .await?
                        .remove(0),
                )
            });
        }
    }
    stream::iter(reads).buffered(CONCURRENT_BATCH_COUNT)
}

/// Concatenates the batches of `sample_vectors`, for a small `vector_count`.
pub(crate) async fn collect_sample(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &str,
    vector_count: usize,
) -> CollectionResult<Vec<f32>> {
    let batches = sample_vectors(manager, collection, vector_name, vector_count);
    batches.map_ok(|batch| batch.to_vec()).try_concat().await
}
