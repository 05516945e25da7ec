//! The vectors of one name.

use std::{iter, ops::Deref, sync::Arc};

use bytes::Bytes;
use liveshard_model::{ContentHash, Datatype, Result, Vector, VectorParams};
use liveshard_rows::{Row, RowSet};
use rand::{Rng, SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;

use crate::{
    PostingGroup, StorageContext, StoredCodebook,
    records::{ReadPriority, RecordLog},
    sparse_postings::SparsePostings,
};

/// The words of a [`Vector`] in its scoring form. For `float32`, they are in the memory of the
/// memtable or of a read.
#[derive(Clone, Debug)]
pub struct StoredVector(Bytes);

impl StoredVector {
    #[inline]
    fn from_record(record: Bytes, params: &VectorParams) -> Self {
        match params.datatype == Datatype::Float32 && record.as_ptr().cast::<f32>().is_aligned() {
            true => Self(record),
            false => Self::decode_record(&record, params),
        }
    }

    fn decode_record(record: &[u8], params: &VectorParams) -> Self {
        struct AlignedRecord(Vec<f32>);
        impl AsRef<[u8]> for AlignedRecord {
            fn as_ref(&self) -> &[u8] {
                bytemuck::cast_slice(&self.0)
            }
        }
        let mut components = params.datatype.decode_components(record);
        params.normalize_for_scoring(&mut components);
        Self(Bytes::from_owner(AlignedRecord(components)))
    }
}

impl Deref for StoredVector {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        bytemuck::cast_slice(&self.0)
    }
}

/// Each row of a column is unindexed, in exactly one posting group, or in the sparse index.
#[derive(Clone)]
pub struct VectorColumn {
    name: Arc<str>,
    params: VectorParams,
    /// See `schema_changes.rs`.
    pub(crate) is_removed: bool,
    pub(crate) rows: RowSet,
    pub(crate) unindexed_rows: RowSet,
    pub(crate) log: RecordLog,
    /// No group is empty.
    pub(crate) groups: Vec<PostingGroup>,
    pub(crate) sparse_postings: SparsePostings,
}

impl VectorColumn {
    pub(crate) fn new(name: &str, params: VectorParams) -> Self {
        Self {
            name: name.into(),
            params,
            is_removed: false,
            rows: RowSet::default(),
            unindexed_rows: RowSet::default(),
            log: RecordLog::default(),
            groups: Vec::new(),
            sparse_postings: SparsePostings::default(),
        }
    }

    pub(crate) fn from_removed(params: VectorParams) -> Self {
        Self {
            is_removed: true,
            ..Self::new("", params)
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_params(&self) -> VectorParams {
        self.params
    }

    /// The live rows that have this vector.
    pub fn get_rows(&self) -> &RowSet {
        &self.rows
    }

    /// The size of the decoded vector of `row`, or 0 if it has none. It is found without I/O.
    pub fn get_vector_bytes(&self, row: Row) -> usize {
        let word_count = match self.params.is_single_dense() {
            _ if !self.rows.contains(row) => 0,
            true => self.params.dimension,
            false => {
                self.log.get_record_len(self.log.get_sequence(row))
                    / self.params.datatype.get_component_bytes()
            }
        };
        word_count * size_of::<f32>()
    }

    /// A counter that each written vector increments. Only its differences are meaningful.
    pub fn get_written_count(&self) -> u64 {
        self.log.active_buffer.sequences.end
    }

    /// The rows that a search must score exactly, because they are in no postings.
    pub fn get_unindexed_rows(&self) -> &RowSet {
        &self.unindexed_rows
    }

    /// There are several only during a change of codebook. The postings of two groups can then
    /// contain the same row, so a search must remove duplicate candidates.
    pub fn get_posting_groups(&self) -> &[PostingGroup] {
        &self.groups
    }

    /// Returns the verified vector of each of `rows`, which must be in [`Self::get_rows`].
    /// Cache misses are read in parallel.
    pub async fn read_vectors(&self, rows: &[Row]) -> Result<Vec<StoredVector>> {
        Self::read_scattered_vectors(rows.iter().map(|&row| (self, row)).collect()).await
    }

    /// Like [`Self::read_vectors`], for rows of any columns.
    pub async fn read_scattered_vectors(rows: Vec<(&Self, Row)>) -> Result<Vec<StoredVector>> {
        Self::read_with_priority(rows, ReadPriority::Foreground).await
    }

    /// Like [`Self::read_scattered_vectors`], but returns the stored form, which clients see.
    pub async fn copy_vectors(rows: Vec<(&Self, Row)>) -> Result<Vec<Vector>> {
        let records = Self::read_records(&rows, ReadPriority::Foreground).await?;
        let vectors = rows.iter().zip(records).map(|((column, _), record)| {
            let words = match column.params.datatype {
                Datatype::Float32 => StoredVector::from_record(record, &column.params)[..].into(),
                datatype => datatype.decode_components(&record).into(),
            };
            Vector::from_words(words, column.params)
        });
        Ok(vectors.collect())
    }

    /// Like [`Self::read_vectors`], through `BulkIo`.
    pub async fn read_vectors_in_bulk(&self, rows: &[Row]) -> Result<Vec<StoredVector>> {
        let rows = rows.iter().map(|&row| (self, row)).collect();
        Self::read_with_priority(rows, ReadPriority::Bulk).await
    }

    /// Like `read_vectors_in_bulk`, for `rows` in disk order. It waits for indexing memory, and returns
    /// the reservation.
    pub async fn read_sample<'a>(
        &self,
        context: &'a StorageContext,
        rows: &[Row],
    ) -> Result<(Vec<StoredVector>, impl Send + use<'a>)> {
        let byte_count = self.log.estimate_bulk_read_bytes(rows);
        let memory = context.indexing_memory.reserve_bytes(byte_count).await;
        Ok((self.read_vectors_in_bulk(rows).await?, memory))
    }

    /// Draws up to `row_count` distinct rows uniformly and returns them in disk order. The cost
    /// includes a pass over the words of the column's row set, so call it on the background pool.
    pub fn sample_rows(&self, row_count: usize, seed: u64) -> Vec<Row> {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let total_count = self.rows.len();
        let mut ranks =
            index::sample(&mut generator, total_count, row_count.min(total_count)).into_vec();
        ranks.sort_unstable();
        self.select_rows(ranks)
    }

    /// Like `sample_rows`, but draws one row from each of `row_count` equal ranges. With the same `seed`,
    /// each `batch_index` has other rows, until those of the ranges are exhausted.
    pub fn sample_strata(&self, row_count: usize, seed: u64, batch_index: usize) -> Vec<Row> {
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        let total_count = self.rows.len();
        let row_count = row_count.min(total_count);
        let draw_rank = |stratum: usize| {
            let [start, end] = [stratum, stratum + 1].map(|index| index * total_count / row_count);
            start + (generator.random::<u32>() as usize + batch_index) % (end - start)
        };
        self.select_rows((0..row_count).map(draw_rank).collect())
    }

    /// Returns the rows with the ascending `ranks` in disk order.
    fn select_rows(&self, ranks: Vec<usize>) -> Vec<Row> {
        let mut rows = Vec::with_capacity(ranks.len());
        let (mut ranks, mut first_rank) = (ranks.into_iter().peekable(), 0);
        for (first_index, leaf) in self.rows.as_words().iterate_leaves() {
            for (word_index, &word) in (first_index..).zip(leaf) {
                let end_rank = first_rank + word.count_ones() as usize;
                while let Some(rank) = ranks.next_if(|&rank| rank < end_rank) {
                    let bits = (first_rank..rank).fold(word, |bits, _| bits & (bits - 1));
                    rows.push(word_index * 64 + bits.trailing_zeros());
                }
                first_rank = end_rank;
            }
        }
        self.log.sort_rows(rows)
    }

    async fn read_with_priority(
        rows: Vec<(&Self, Row)>,
        priority: ReadPriority,
    ) -> Result<Vec<StoredVector>> {
        let records = Self::read_records(&rows, priority).await?;
        let vectors = (records.into_iter().zip(&rows))
            .map(|(record, (column, _))| StoredVector::from_record(record, &column.params));
        Ok(vectors.collect())
    }

    async fn read_records(rows: &[(&Self, Row)], priority: ReadPriority) -> Result<Vec<Bytes>> {
        let mut log_rows = Vec::with_capacity(rows.len());
        for &(column, row) in rows {
            assert!(
                column.rows.contains(row),
                "row {row} has no vector {:?}",
                column.name
            );
            log_rows.push((&column.log, row));
        }
        RecordLog::read_scattered_rows(&log_rows, priority).await
    }

    /// The rows that are not indexed under the codebook `hash`.
    pub(crate) fn iterate_stale_row_sets(
        &self,
        hash: ContentHash,
    ) -> impl Iterator<Item = &RowSet> {
        let stale_groups = self
            .groups
            .iter()
            .filter(move |group| group.get_codebook().get_hash() != hash);
        iter::once(&self.unindexed_rows).chain(stale_groups.map(|group| &group.rows))
    }

    /// Finds or adds the group that accepts rows of `codebook`. The caller must add a row.
    pub(crate) fn open_group(&mut self, codebook: &Arc<StoredCodebook>) -> &mut PostingGroup {
        let is_match = |group: &PostingGroup| {
            !group.is_draining && group.get_codebook().get_hash() == codebook.get_hash()
        };
        let position = self.groups.iter().position(is_match).unwrap_or_else(|| {
            self.groups.push(PostingGroup::new(codebook.clone()));
            self.groups.len() - 1
        });
        &mut self.groups[position]
    }

    /// Removes `row` from the unindexed rows, its group or the sparse index.
    pub(crate) fn detach_row(&mut self, row: Row) {
        if !self.unindexed_rows.remove(row) {
            self.sparse_postings.index.remove_row(row);
        }
        self.groups.retain_mut(|group| {
            if group.rows.remove(row) {
                group.is_draining |= self.rows.contains(row);
                group.mark_row_changed(row);
            }
            !group.rows.is_empty()
        });
    }
}
