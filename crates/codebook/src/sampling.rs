//! Draws vectors from the shards of a collection.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use liveshard_model::{Error, Result, ShardId, Vector, VectorName};
use liveshard_query::GroupedViews;
use liveshard_read::{ReadOperation, read_shards};
use liveshard_routing::{CollectionError, CollectionResult, ResolvedCollection};
use liveshard_runtime::{Backoff, MemoryShare, Pool, Runtime};
use liveshard_shard_map::Collection;
use liveshard_transport::TrafficClass;
use serde::{Deserialize, Serialize};

use crate::manager::CodebookManager;

const MIN_BATCH_BYTES: usize = 512 << 10;
const MAX_BATCH_BYTES: usize = 8 << 20;
/// A bulk read also holds the unsampled records between its rows, up to 32 KiB for each.
pub(crate) const READ_ROW_COUNT: usize = 64;
/// A batch is held while it is read, sent and received.
const BATCH_COPY_COUNT: usize = 3;
const CONCURRENT_BATCH_COUNT: usize = 4;

/// A large sample takes many minutes, which the failover of one shard must not waste.
pub(crate) const LARGE_SAMPLE_BACKOFF: Backoff =
    Backoff::for_background().with_timeout(Duration::from_secs(60));

/// Reads the positions `range` of one shard's sample of `vector_count` vectors.
#[derive(Clone, Serialize, Deserialize)]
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
            .ok_or_else(|| create_removal_error(&self.vector_name))?;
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
        let mut components = Vec::with_capacity(rows.len() * column.get_params().dimension);
        for rows in rows.chunks(READ_ROW_COUNT) {
            for vector in column.read_vectors_in_bulk(rows).await? {
                components.extend_from_slice(&vector);
            }
        }
        Ok(components.into())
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
    let batch_size = compute_batch_size(manager, collection, vector_name);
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
            reads.push(read_batch(manager, collection, shard_id, operation));
        }
    }
    stream::iter(reads).buffered(CONCURRENT_BATCH_COUNT)
}

/// Like `sample_vectors`, for millions of vectors, below cluster version 5. Each batch is a sample of its own, so its cost does
/// not grow with `vector_count`, but a vector can be in several batches.
pub(crate) fn stream_large_sample<'a>(
    manager: &'a CodebookManager,
    collection: &'a Arc<Collection>,
    vector_name: &'a str,
    vector_count: usize,
) -> impl Stream<Item = CollectionResult<Vector>> + Send + use<'a> {
    let shard_count = collection.shards.len();
    let shard_vector_count = vector_count.div_ceil(shard_count);
    let round_count =
        shard_vector_count.div_ceil(compute_batch_size(manager, collection, vector_name));
    let read_with_retries = move |batch_index: usize| {
        let batch_size = shard_vector_count.div_ceil(round_count);
        let shard_id = ShardId((batch_index % shard_count) as _);
        let seed = manager.runtime.generate_random_u64();
        let read = move || {
            let operation = SampleVectors {
                vector_name: vector_name.to_owned(),
                vector_count: batch_size,
                seed,
                range: 0..batch_size,
            };
            async move {
                manager
                    .runtime
                    .pass_failpoint("node.read_large_sample")
                    .await;
                read_batch(manager, collection, shard_id, operation).await
            }
        };
        LARGE_SAMPLE_BACKOFF.retry_operation(read, |_| true)
    };
    stream::iter(0..round_count * shard_count)
        .map(read_with_retries)
        .buffered(CONCURRENT_BATCH_COUNT)
}

/// Returns the memory of the concurrent batches of one sample.
pub(crate) fn compute_sampling_bytes(runtime: &Runtime) -> usize {
    let share_bytes = (runtime.get_memory_account()).get_share_bytes(MemoryShare::Indexing);
    let copy_count = CONCURRENT_BATCH_COUNT * BATCH_COPY_COUNT;
    (share_bytes as usize / 2).clamp(copy_count * MIN_BATCH_BYTES, copy_count * MAX_BATCH_BYTES)
}

fn compute_batch_size(
    manager: &CodebookManager,
    collection: &Collection,
    vector_name: &str,
) -> usize {
    let batch_bytes =
        compute_sampling_bytes(&manager.runtime) / (CONCURRENT_BATCH_COUNT * BATCH_COPY_COUNT);
    batch_bytes / (collection.config.vectors[vector_name].dimension * size_of::<f32>())
}

async fn read_batch(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    shard_id: ShardId,
    operation: SampleVectors,
) -> CollectionResult<Vector> {
    let operation = &operation;
    let read = |resolved| async move {
        read_shards(&manager.reader, &resolved, &[shard_id], operation.clone()).await
    };
    Ok(
        run_on_vector(manager, collection, &operation.vector_name, read)
            .await?
            .remove(0),
    )
}

pub(crate) fn create_removal_error(vector_name: &str) -> Error {
    Error::NotFound(format!("vector {vector_name:?} has been removed"))
}

/// Returns the current form of `collection`. Fails once its vector `vector_name` has been removed.
pub(crate) fn resolve_vector(
    manager: &CodebookManager,
    collection: &Collection,
    vector_name: &str,
) -> Result<ResolvedCollection> {
    let map = manager.cluster.load_map();
    let added_version = collection.find_added_version(vector_name);
    let collection = (map.collections.get(&collection.id).cloned())
        .filter(|current| current.find_added_version(vector_name) == added_version)
        .ok_or_else(|| create_removal_error(vector_name))?;
    Ok(ResolvedCollection {
        collection,
        map_version: map.version,
    })
}

/// Runs `read` with a map that the shards accept, so that it cannot reach a later vector of the
/// same name. Fails once the vector of `collection` has been removed.
pub(crate) async fn run_on_vector<T, F: Future<Output = CollectionResult<T>>>(
    manager: &CodebookManager,
    collection: &Collection,
    vector_name: &str,
    read: impl Fn(ResolvedCollection) -> F,
) -> CollectionResult<T> {
    loop {
        match read(resolve_vector(manager, collection, vector_name)?).await {
            Err(CollectionError::StaleMap { minimum_version }) => {
                manager.cluster.wait_for_version(minimum_version).await;
            }
            result => return result,
        }
    }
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
