//! Batched reads of the vectors and payloads of rows of several shards.

use liveshard_index::Candidate;
use liveshard_model::{Payload, Result, estimate_json_tree_bytes};
use liveshard_rows::RowSet;
use liveshard_runtime::request_scope::{TemporaryMemory, reserve_temporary_memory};
use liveshard_storage::{StoredVector, VectorColumn, View};

use crate::Views;

/// Cached data is read on the executor thread. These limits keep one batch under about 300 µs.
const MAX_BATCH_BYTE_COUNT: usize = 1 << 20;
const MAX_BATCH_ROW_COUNT: usize = 192;

/// Each thread parses one payload at a time, so the tree of a smaller one needs no reservation.
const MIN_RESERVED_PAYLOAD_BYTES: usize = 16 << 10;

/// Splits a sequence of rows into batches, and yields to other tasks between them.
pub(crate) struct Batches<'a> {
    rows: Box<dyn Iterator<Item = Candidate> + Send + 'a>,
    is_first: bool,
    parsing_memory: TemporaryMemory,
}

impl<'a> Batches<'a> {
    pub fn new(rows: impl Iterator<Item = Candidate> + Send + 'a) -> Self {
        Self {
            rows: Box::new(rows.fuse()),
            is_first: true,
            parsing_memory: TemporaryMemory::default(),
        }
    }

    /// `get_byte_count` returns the size of the data that the caller reads for a row.
    pub async fn take_batch(
        &mut self,
        get_byte_count: impl Fn(Candidate) -> usize,
    ) -> Option<Vec<Candidate>> {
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
        if !std::mem::take(&mut self.is_first) {
            tokio::task::yield_now().await;
        }
        Some(batch)
    }

    /// Returns the rows of the next batch with their payloads, which the caller may parse.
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
        let payloads = read_payloads(views, &batch).await?;
        self.parsing_memory = TemporaryMemory::default();
        self.parsing_memory = reserve_parsing_memory(&payloads).await?;
        Ok(Some(batch.into_iter().zip(payloads).collect()))
    }
}

/// Reserves the memory for parsing `payloads` one at a time.
pub fn reserve_parsing_memory<'a, I: IntoIterator<Item = &'a Payload>>(
    payloads: I,
) -> impl Future<Output = Result<TemporaryMemory>> + Send + use<I> {
    let texts = payloads.into_iter().map(Payload::as_bytes);
    let large_texts = texts.filter(|text| text.len() >= MIN_RESERVED_PAYLOAD_BYTES);
    reserve_temporary_memory(large_texts.map(estimate_json_tree_bytes).max().unwrap_or(0))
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
