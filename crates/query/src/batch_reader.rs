//! Batched reads of the vectors and payloads of rows of several shards.

use liveshard_index::Candidate;
use liveshard_model::{Payload, Result, estimate_json_string_bytes, estimate_json_tree_bytes};
use liveshard_rows::RowSet;
use liveshard_runtime::{
    Runtime,
    request_scope::{
        BufferMemory, TemporaryMemory, announce_cost, is_request_expensive, reserve_buffer_memory,
        reserve_temporary_memory,
    },
};
use liveshard_storage::{StoredVector, VectorColumn, View};

use crate::Views;

/// Cached data is read on the executor thread. These limits keep one batch under about 300 µs.
const MAX_BATCH_BYTE_COUNT: usize = 1 << 20;
const MAX_BATCH_ROW_COUNT: usize = 192;

/// A yield can wake another thread, which costs a fifth of a batch.
const RARE_YIELD_INTERVAL: usize = 16;

/// Each thread parses one payload at a time, so the tree of a smaller one needs no reservation.
const MIN_RESERVED_PAYLOAD_BYTES: usize = 16 << 10;

/// A smaller tree fits the lowest budget of a request.
const MIN_OPTIONAL_TREE_BYTES: usize = 4 << 20;
/// An optional tree takes at most the available memory divided by this. A request may take 28%.
const OPTIONAL_TREE_DIVISOR: u64 = 8;

/// The approximate cost of parsing one byte of a payload.
const PARSING_COST_NS: f64 = 5.0;

/// Splits a sequence of rows into batches, and yields to other tasks between them. The memory of a
/// batch stays reserved until the next one is taken.
pub(crate) struct Batches<'a> {
    rows: Box<dyn Iterator<Item = Candidate> + Send + 'a>,
    taken_count: usize,
    /// An expensive request yields once per this many batches.
    yield_interval: usize,
    parsing_memory: TemporaryMemory,
    buffer_memory: BufferMemory,
}

impl<'a> Batches<'a> {
    pub fn new(rows: impl Iterator<Item = Candidate> + Send + 'a) -> Self {
        Self {
            rows: Box::new(rows.fuse()),
            taken_count: 0,
            yield_interval: 1,
            parsing_memory: TemporaryMemory::default(),
            buffer_memory: BufferMemory::default(),
        }
    }

    /// For a caller whose work per batch costs about as much as the read.
    pub fn with_rare_yields(mut self) -> Self {
        self.yield_interval = RARE_YIELD_INTERVAL;
        self
    }

    /// `get_byte_count` returns the size of the data that the caller reads for a row.
    pub async fn take_batch(
        &mut self,
        get_byte_count: impl Fn(Candidate) -> usize,
    ) -> Option<Vec<Candidate>> {
        (self.parsing_memory, self.buffer_memory) = Default::default();
        let mut batch = Vec::with_capacity(self.rows.size_hint().0.min(MAX_BATCH_ROW_COUNT));
        let mut byte_count = 0;
        while batch.len() < MAX_BATCH_ROW_COUNT
            && byte_count < MAX_BATCH_BYTE_COUNT
            && let Some(candidate) = self.rows.next()
        {
            byte_count += get_byte_count(candidate);
            batch.push(candidate);
        }
        if batch.is_empty() {
            return None;
        }
        if self.taken_count > 0
            && (self.taken_count.is_multiple_of(self.yield_interval) || !is_request_expensive())
        {
            tokio::task::yield_now().await;
        }
        self.taken_count += 1;
        Some(batch)
    }

    /// Returns the rows of the next batch with their payloads, which the caller may parse one
    /// element at a time.
    pub async fn read_next_payloads(
        &mut self,
        views: &Views,
    ) -> Result<Option<Vec<(Candidate, Payload)>>> {
        let Some(batch) = self
            .take_batch(|candidate| get_payload_len(views, candidate))
            .await
        else {
            return Ok(None);
        };
        let payloads = self.read_buffered_payloads(views, &batch).await?;
        let byte_count = estimate_parsing_bytes(&payloads, estimate_json_string_bytes);
        self.parsing_memory.resize_to(byte_count).await?;
        Ok(Some(batch.into_iter().zip(payloads).collect()))
    }

    /// Reserves the memory for the trees of `batch`, the last result of `read_next_payloads`.
    /// Returns false instead if a tree would take too much of the available memory.
    pub async fn try_reserve_trees(
        &mut self,
        runtime: &Runtime,
        batch: &[(Candidate, Payload)],
    ) -> Result<bool> {
        let payloads = batch.iter().map(|(_, payload)| payload);
        let byte_count = estimate_parsing_bytes(payloads, estimate_json_tree_bytes);
        if byte_count >= MIN_OPTIONAL_TREE_BYTES
            && byte_count as u64 > runtime.get_available_memory_bytes() / OPTIONAL_TREE_DIVISOR
        {
            return Ok(false);
        }
        self.parsing_memory.resize_to(byte_count).await?;
        Ok(true)
    }

    /// Like [`read_payloads`], with the memory for the payloads and for parsing them. `batch` must
    /// be the last one taken, and not yet read.
    pub async fn read_payloads_for_parsing(
        &mut self,
        views: &Views,
        batch: &[Candidate],
    ) -> Result<Vec<Payload>> {
        let payloads = self.read_buffered_payloads(views, batch).await?;
        self.parsing_memory = reserve_parsing_memory(&payloads).await?;
        Ok(payloads)
    }

    async fn read_buffered_payloads(
        &mut self,
        views: &Views,
        batch: &[Candidate],
    ) -> Result<Vec<Payload>> {
        let byte_count = batch.iter().map(|&row| get_payload_len(views, row)).sum();
        announce_cost(byte_count as f64 * PARSING_COST_NS).await;
        self.buffer_memory = reserve_buffer_memory(byte_count).await?;
        read_payloads(views, batch).await
    }

    /// Like [`read_vectors`], with the memory for the vectors of a scan. `batch` must be the last
    /// one taken, and not yet read.
    pub async fn read_vectors_for_scoring(
        &mut self,
        views: &Views,
        name: &str,
        batch: &[Candidate],
    ) -> Result<Vec<StoredVector>> {
        // An ordinary search holds its vectors only for one disk read, and must not queue for them.
        if is_request_expensive() {
            let column = views[batch[0].shard_index].get_vector_column(name);
            let byte_count = match column.filter(|column| column.get_params().is_single_dense()) {
                Some(column) => batch.len() * column.get_vector_bytes(batch[0].row),
                None => (batch.iter().map(|&row| get_vector_bytes(views, name, row))).sum(),
            };
            self.buffer_memory = reserve_buffer_memory(byte_count).await?;
        }
        read_vectors(views, name, batch).await
    }
}

/// Reserves the memory for parsing `payloads` one at a time.
pub fn reserve_parsing_memory<'a, I: IntoIterator<Item = &'a Payload>>(
    payloads: I,
) -> impl Future<Output = Result<TemporaryMemory>> + Send + use<I> {
    reserve_temporary_memory(estimate_parsing_bytes(payloads, estimate_json_tree_bytes))
}

fn estimate_parsing_bytes<'a>(
    payloads: impl IntoIterator<Item = &'a Payload>,
    estimate_bytes: fn(&[u8]) -> usize,
) -> usize {
    let texts = payloads.into_iter().map(Payload::as_bytes);
    let large_texts = texts.filter(|text| text.len() >= MIN_RESERVED_PAYLOAD_BYTES);
    large_texts.map(estimate_bytes).max().unwrap_or(0)
}

pub(crate) fn iterate_shard_rows(
    shard_index: usize,
    rows: &RowSet,
) -> impl Iterator<Item = Candidate> {
    rows.iter().map(move |row| Candidate { shard_index, row })
}

/// `shard_rows` has one set per shard index.
pub(crate) fn iterate_all_rows(shard_rows: &[RowSet]) -> impl Iterator<Item = Candidate> + Send {
    (shard_rows.iter().enumerate())
        .flat_map(|(shard_index, rows)| iterate_shard_rows(shard_index, rows))
}

pub(crate) fn get_payload_len(views: &Views, candidate: Candidate) -> usize {
    views[candidate.shard_index].get_payload_len(candidate.row)
}

pub(crate) fn get_vector_bytes(views: &Views, name: &str, candidate: Candidate) -> usize {
    let column = views[candidate.shard_index].get_vector_column(name);
    column.map_or(0, |column| column.get_vector_bytes(candidate.row))
}

/// Returns the payloads in the order of `batch`.
pub(crate) async fn read_payloads(views: &Views, batch: &[Candidate]) -> Result<Vec<Payload>> {
    let rows = batch
        .iter()
        .map(|candidate| (&*views[candidate.shard_index], candidate.row));
    View::read_scattered_payloads(rows.collect()).await
}

/// Returns the vectors in the order of `batch`. Every row must have the vector called `name`.
pub(crate) async fn read_vectors(
    views: &Views,
    name: &str,
    batch: &[Candidate],
) -> Result<Vec<StoredVector>> {
    let rows = batch.iter().map(|candidate| {
        let column = views[candidate.shard_index].get_vector_column(name);
        (column.expect("the rows have this vector"), candidate.row)
    });
    VectorColumn::read_scattered_vectors(rows.collect()).await
}
