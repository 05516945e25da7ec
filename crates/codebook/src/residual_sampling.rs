//! Collects the sample of a second level from all nodes that store the collection. Since cluster version 5.
//!
//! Ids are hashed to shards, so any replica supplies a uniform sample. Each node computes one batch after
//! the other until the trainer has enough, so a slow or dead node only contributes fewer.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream};
use liveshard_index::{SerializedEncoder, SplitTraining};
use liveshard_model::{Error, GlobalShardId, NodeId, Result, VectorName};
use liveshard_routing::{get_local_replica, register_handler};
use liveshard_runtime::{MemoryCharge, Pool};
use liveshard_shard_map::Collection;
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    manager::CodebookManager,
    sampling::{LARGE_SAMPLE_BACKOFF, READ_ROW_COUNT, create_removal_error, resolve_vector},
};

/// Each request carries the encoder, and asks for records of this many times its size.
const BATCH_TO_ENCODER_RATIO: usize = 3;
/// A shortage of memory reduces the concurrent batches to no fewer.
const MIN_CONCURRENT_BATCH_COUNT: usize = 3;
/// Ends a batch on a stalled disk. Other nodes continue meanwhile.
const BATCH_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the records of `VectorColumn::sample_strata` on one replica.
#[derive(Serialize, Deserialize)]
struct SampleResiduals {
    shard_key: GlobalShardId,
    vector_name: VectorName,
    encoder: SerializedEncoder,
    vector_count: usize,
    seed: u64,
    batch_index: usize,
}

impl Rpc for SampleResiduals {
    const NAME: &'static str = "node.sample_residuals";
    const CLASS: TrafficClass = TrafficClass::Bulk;
    const WAITS_FOR_SUSPECT_PEER: bool = true;
    type Response = Result<Bytes>;
}

pub(crate) fn register_residual_handler(manager: &Arc<CodebookManager>) {
    register_handler(&manager.transport, manager, compute_records);
}

async fn compute_records(manager: Arc<CodebookManager>, request: SampleResiduals) -> Result<Bytes> {
    let (runtime, shard_key) = (&manager.runtime, request.shard_key);
    runtime.pass_failpoint("node.sample_residuals").await;
    let column = get_local_replica(&manager.reconciler, shard_key)
        .ok_or_else(|| Error::Unavailable(format!("shard {shard_key} has no replica here")))?
        .get_store()
        .load_view()
        .get_vector_column(&request.vector_name)
        .cloned()
        .ok_or_else(|| create_removal_error(&request.vector_name))?;
    let (job_column, encoder_bytes) = (column.clone(), request.encoder.get_byte_count());
    let prepare_batch = move || {
        let rows =
            job_column.sample_strata(request.vector_count, request.seed, request.batch_index);
        request.encoder.to_encoder().map(|encoder| (encoder, rows))
    };
    let (encoder, rows) = (runtime.run_blocking(Pool::Background, prepare_batch).await)
        .map_err(|error| Error::Internal(error.to_string()))?;
    if encoder.get_coarse_codebook().get_params() != column.get_params() {
        return Err(create_removal_error(column.get_name()));
    }
    let record_bytes = rows.len() * encoder.get_record_bytes();
    // The encoder and the records are held decoded and in a frame.
    let byte_count = 2 * (encoder_bytes + record_bytes) as u64;
    let _memory = (runtime.get_memory_account()).borrow_bytes(byte_count, byte_count);
    let encode_rows = |rows| {
        let (encoder, column, storage) = (encoder.clone(), &column, &manager.storage);
        async move {
            let (vectors, _memory) = column.read_sample(storage, rows).await?;
            let job = move || encoder.encode_vectors(vectors.iter().map(|vector| &**vector));
            Ok::<_, Error>(runtime.run_blocking(Pool::Background, job).await)
        }
    };
    let mut parts = stream::iter(Vec::from_iter(rows.chunks(READ_ROW_COUNT).map(encode_rows)))
        .buffered(runtime.get_thread_count(Pool::Background) + 1);
    let mut records = Vec::with_capacity(record_bytes);
    while let Some(part) = parts.try_next().await? {
        records.extend(part);
    }
    Ok(records.into())
}

pub(crate) struct ResidualSampler<'a> {
    manager: &'a CodebookManager,
    collection: &'a Collection,
    vector_name: &'a str,
    encoder: SerializedEncoder,
    batch_vector_count: usize,
    batch_bytes: usize,
    seed: u64,
    /// The batches that have been requested from each shard.
    batch_counts: Mutex<BTreeMap<GlobalShardId, usize>>,
}

impl<'a> ResidualSampler<'a> {
    /// `vector_count` is the size of the collection.
    pub async fn new(
        manager: &'a CodebookManager,
        collection: &'a Collection,
        vector_name: &'a str,
        vector_count: u64,
        training: &SplitTraining,
    ) -> Self {
        let encoder = training.get_encoder().clone();
        let record_bytes = encoder.get_record_bytes();
        let serialize_encoder = move || encoder.to_serialized();
        let encoder = (manager.runtime)
            .run_blocking(Pool::Background, serialize_encoder)
            .await;
        let replica_count: usize = (collection.shards.iter())
            .map(|shard| shard.replicas.len())
            .sum();
        // The first batches of the replicas of a shard must not overlap.
        let batch_vector_count = (BATCH_TO_ENCODER_RATIO * encoder.get_byte_count() / record_bytes)
            .min((vector_count as usize).div_ceil(replica_count));
        Self {
            manager,
            collection,
            vector_name,
            batch_bytes: encoder.get_byte_count() + batch_vector_count * record_bytes,
            encoder,
            batch_vector_count,
            seed: manager.runtime.generate_random_u64(),
            batch_counts: Mutex::default(),
        }
    }

    /// Yields batches of records without end. It fails once every node has failed.
    pub fn stream_batches(&self) -> impl Stream<Item = Result<Bytes>> + Send {
        let mut node_ids =
            Vec::from_iter((self.collection.shards.iter()).flat_map(|shard| shard.list_node_ids()));
        node_ids.sort_unstable();
        node_ids.dedup();
        let (memory, concurrent_count) = self.borrow_batch_memory(node_ids.len());
        let mut remaining_node_count = node_ids.len();
        let node_streams = Vec::from_iter(node_ids.into_iter().map(|node_id| {
            let request_batch = move |has_failed: bool| async move {
                if has_failed {
                    return None;
                }
                let result = self.request_batch(node_id).await;
                let has_failed = result.is_err();
                Some((result, has_failed))
            };
            stream::unfold(false, request_batch).boxed()
        }));
        (stream::iter(node_streams).flatten_unordered(concurrent_count)).filter(move |result| {
            let _memory = &memory;
            remaining_node_count -= usize::from(result.is_err());
            ready(result.is_ok() || remaining_node_count == 0)
        })
    }

    /// Also returns how many concurrent batches the memory holds.
    fn borrow_batch_memory(&self, node_count: usize) -> (MemoryCharge, usize) {
        let memory = self.manager.runtime.get_memory_account().borrow_bytes(
            (node_count.min(MIN_CONCURRENT_BATCH_COUNT) * self.batch_bytes) as u64,
            (node_count * self.batch_bytes) as u64,
        );
        let batch_count = memory.get_byte_count() as usize / self.batch_bytes;
        (memory, batch_count)
    }

    /// Retries unless the vector has been removed, or `node_id` no longer stores the collection.
    async fn request_batch(&self, node_id: NodeId) -> Result<Bytes> {
        let mut backoff = LARGE_SAMPLE_BACKOFF;
        loop {
            let request = self.create_request(node_id)?;
            let call = self.manager.transport.call(node_id, &request);
            let cause = match timeout(BATCH_TIMEOUT, call).await {
                Ok(Ok(Ok(records))) if !records.is_empty() => return Ok(records),
                Ok(Ok(Ok(_))) => "its replica has no vectors".into(),
                Ok(Ok(Err(error))) => error.to_string(),
                Ok(Err(error)) => error.to_string(),
                Err(_) => format!("no response within {BATCH_TIMEOUT:?}"),
            };
            if backoff.is_expired() {
                let message = format!("cannot sample the vectors of peer {node_id}: {cause}");
                return Err(Error::Unavailable(message));
            }
            backoff.wait_for_retry().await;
        }
    }

    /// Asks for the next batch of the node's shard with the fewest batches.
    fn create_request(&self, node_id: NodeId) -> Result<SampleResiduals> {
        let resolved = resolve_vector(self.manager, self.collection, self.vector_name)?;
        let mut batch_counts = self.batch_counts.lock();
        let shard_key = (resolved.collection.shards.iter())
            .filter(|shard| shard.find_replica(node_id).is_some())
            .map(|shard| shard.key)
            .min_by_key(|key| batch_counts.get(key).copied())
            .ok_or_else(|| Error::Unavailable(format!("peer {node_id} has lost its replicas")))?;
        let batch_count = batch_counts.entry(shard_key).or_default();
        Ok(SampleResiduals {
            shard_key,
            vector_name: self.vector_name.to_owned(),
            encoder: self.encoder.clone(),
            vector_count: self.batch_vector_count,
            seed: self.seed,
            batch_index: std::mem::replace(batch_count, *batch_count + 1),
        })
    }
}
