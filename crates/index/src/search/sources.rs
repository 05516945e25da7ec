//! The segments and allowed rows of one request, flattened for the inner loops.

use std::ops::Range;

use liveshard_model::PointId;
use liveshard_payload_index::EntryBlock;
use liveshard_rows::{Row, prefetch_address, run_vectorized};

use super::{AllowedRows, Candidate, PointIdLookup, Postings, ShardPostings};
use crate::PartitionedPostings;
use crate::segment::{RowWord, Sections, search_ordinal};

/// `RowVisitor` passes the rows of this many words at a time.
const BATCH_WORD_COUNT: usize = 1024;
/// A bound on the mean number of entries of a list in one shard.
const MAX_SHORT_RUN_LEN: usize = 8;
/// Below this mean number, the live rows test those entries faster than their columns do.
const MIN_COLUMN_RUN_LEN: usize = 2;

#[derive(Clone, Copy)]
pub enum SourcePostings<'a> {
    Segment(Sections<'a>),
    Partitioned(&'a PartitionedPostings),
}

/// Holds both entries of each of its rows.
pub struct Source<'a> {
    pub postings: SourcePostings<'a>,
    pub shard_index: usize,
    /// A segment has one block, and partitioned postings have one per part.
    pub first_block_index: usize,
}

pub struct ShardSources<'a> {
    pub allowed_rows: AllowedRows<'a>,
    pub has_deleted_rows: bool,
    /// Whether a list has so few entries that testing each is cheaper than a mask per run.
    pub has_short_runs: bool,
    /// Whether a search without a filter finds the deleted entries through the columns.
    pub uses_live_columns: bool,
    pub source_indexes: Range<usize>,
    pub block_indexes: Range<usize>,
}

/// The entries of one block.
#[derive(Clone, Copy)]
pub struct BlockEntries<'a> {
    pub source_index: u32,
    pub entries: &'a [u8],
}

pub struct Sources<'a> {
    pub shards: &'a [ShardPostings<'a>],
    pub shard_sources: Vec<ShardSources<'a>>,
    get_point_id: PointIdLookup<'a>,
    /// The non-empty postings, ordered by shard.
    pub segments: Vec<Source<'a>>,
    pub blocks: Vec<EntryBlock<'a>>,
    pub block_entries: Vec<BlockEntries<'a>>,
    /// Excludes deleted rows, which replicas remove at different times.
    pub row_count: usize,
    /// An upper bound on the number of allowed rows in `segments`, or with `AllowedRows::Filtered`
    /// an estimate.
    pub match_count: usize,
    /// The estimated cost of enumerating the allowed rows, apart from the cost per row.
    pub materialization_cost_ns: f32,
}

impl<'a> Sources<'a> {
    pub fn new(
        shards: &'a [ShardPostings<'a>],
        list_count: usize,
        get_point_id: PointIdLookup<'a>,
    ) -> Self {
        let capacity = shards.iter().map(|shard| shard.postings.len() + 3).sum();
        let mut sources = Self {
            shards,
            shard_sources: Vec::with_capacity(shards.len()),
            get_point_id,
            segments: Vec::with_capacity(capacity),
            blocks: Vec::with_capacity(capacity),
            block_entries: Vec::with_capacity(capacity),
            row_count: 0,
            match_count: 0,
            materialization_cost_ns: 0.0,
        };
        shards
            .iter()
            .for_each(|shard| sources.add_shard(shard, list_count));
        sources
    }

    fn add_shard(&mut self, shard: &'a ShardPostings<'a>, list_count: usize) {
        let (first_source_index, first_block_index) = (self.segments.len(), self.blocks.len());
        let mut row_count = 0;
        for postings in &shard.postings {
            match *postings {
                Postings::Segment(segment) => {
                    row_count += self.add_source(SourcePostings::Segment(segment.get_sections()));
                }
                Postings::Buffer(buffer) => {
                    for segment in buffer.iterate_segments() {
                        row_count +=
                            self.add_source(SourcePostings::Segment(segment.get_sections()));
                    }
                }
                Postings::Partitioned(postings) => {
                    row_count += self.add_source(SourcePostings::Partitioned(postings));
                }
            }
        }
        let live_count = row_count.min(shard.live_row_count);
        let allowed_count = live_count.min(shard.allowed_rows.count_rows());
        self.row_count += live_count;
        self.match_count += allowed_count;
        if let AllowedRows::Filtered(rows) = shard.allowed_rows {
            self.materialization_cost_ns += rows.materialization_cost_ns as f32;
        }
        self.shard_sources.push(ShardSources {
            allowed_rows: shard.allowed_rows,
            has_deleted_rows: allowed_count < row_count,
            has_short_runs: 2 * row_count < MAX_SHORT_RUN_LEN * list_count,
            uses_live_columns: 2 * row_count >= MIN_COLUMN_RUN_LEN * list_count,
            source_indexes: first_source_index..self.segments.len(),
            block_indexes: first_block_index..self.blocks.len(),
        });
    }

    /// Returns the number of rows of `postings`.
    fn add_source(&mut self, postings: SourcePostings<'a>) -> usize {
        let row_count = match postings {
            SourcePostings::Segment(sections) => sections.primary_entries.len(),
            SourcePostings::Partitioned(postings) => postings.get_row_count(),
        };
        if row_count == 0 {
            return 0;
        }
        let source_index = self.segments.len() as u32;
        self.segments.push(Source {
            postings,
            shard_index: self.shard_sources.len(),
            first_block_index: self.blocks.len(),
        });
        let mut add_block = |block, entries| {
            self.blocks.push(block);
            self.block_entries.push(BlockEntries {
                source_index,
                entries,
            });
        };
        match postings {
            SourcePostings::Segment(sections) => add_block(sections.to_block(), sections.entries),
            SourcePostings::Partitioned(postings) => (postings.get_entry_parts().iter().flatten())
                .for_each(|part| add_block(part.to_block(), &part.entries)),
        }
        row_count
    }

    pub fn get_point_id(&self, source_index: u32, row: Row) -> PointId {
        (self.get_point_id)(self.segments[source_index as usize].shard_index, row)
    }

    pub fn get_selectivity(&self) -> f32 {
        self.match_count as f32 / self.row_count as f32
    }

    /// Whether a filter restricts the allowed rows.
    pub fn is_filtered(&self) -> bool {
        !(self.shards.iter()).all(|shard| matches!(shard.allowed_rows, AllowedRows::Live(_)))
    }

    /// The approximate cost of testing all lists with a `ListFilter`.
    pub fn estimate_sweep_ns(&self) -> f32 {
        let entry_ns = match self.shards.first().map(|shard| shard.allowed_rows) {
            Some(AllowedRows::Filtered(rows)) => 0.15 + rows.entry_test_cost_ns as f32,
            _ => 1.0,
        };
        2.0 * self.row_count as f32 * entry_ns
    }

    /// The approximate cost of finding the allowed entries of one list. It assumes merged postings,
    /// because replicas must decide alike.
    pub fn estimate_list_ns(&self, entries_per_list: f32, is_released: bool) -> f32 {
        let has_deleted_rows = || (self.shard_sources.iter()).any(|shard| shard.has_deleted_rows);
        let (run_ns, entry_ns) = match self.shards.first().map(|shard| shard.allowed_rows) {
            Some(AllowedRows::Live(_)) if !(is_released && has_deleted_rows()) => (10.0, 0.8),
            Some(AllowedRows::Filtered(_)) => (25.0, 0.3),
            _ => (25.0, 0.8),
        };
        let shard_count = self.shards.len() as f32;
        shard_count + run_ns * shard_count.min(entries_per_list) + entry_ns * entries_per_list
    }

    /// Takes time in proportion to the matches or to the shard.
    pub fn materialize_rows(&self, source: &Source) -> AllowedRows<'a> {
        (self.shard_sources[source.shard_index].allowed_rows).materialize_rows()
    }

    pub fn list_allowed_rows(&self) -> Vec<Candidate> {
        let (mut candidates, mut visitor) = (Vec::new(), RowVisitor::default());
        for source in &self.segments {
            let (allowed_rows, shard_index) = (self.materialize_rows(source), source.shard_index);
            let mut add_rows = |row_words| {
                visitor.visit_rows(row_words, allowed_rows, |rows| {
                    candidates.extend(rows.iter().map(|&(row, _)| Candidate { shard_index, row }))
                })
            };
            match source.postings {
                SourcePostings::Segment(sections) => add_rows(sections.row_words),
                SourcePostings::Partitioned(postings) => (postings.iterate_row_parts())
                    .for_each(|(_, part)| add_rows(part.get_row_words())),
            }
        }
        candidates.sort();
        candidates
    }
}

/// Enumerates allowed rows, and keeps its memory between calls.
#[derive(Default)]
pub struct RowVisitor {
    words: Vec<(usize, u64)>,
    rows: Vec<(Row, u32)>,
}

impl RowVisitor {
    /// Calls `visit_batch` with the rows of `row_words` that are in the materialized `allowed_rows`,
    /// each with its ordinal, in no particular order.
    pub fn visit_rows(
        &mut self,
        row_words: &[RowWord],
        allowed_rows: AllowedRows,
        mut visit_batch: impl FnMut(&mut [(Row, u32)]),
    ) {
        let Self { words, rows } = self;
        if let AllowedRows::Listed(listed_rows) = allowed_rows {
            rows.clear();
            rows.extend(find_listed_rows(row_words, listed_rows));
            return visit_batch(rows);
        }
        let batch_len = row_words.len().min(BATCH_WORD_COUNT);
        words.resize(words.len().max(batch_len), (0, 0));
        for batch in row_words.chunks(BATCH_WORD_COUNT) {
            rows.clear();
            run_vectorized(
                #[inline(always)]
                || {
                    let word_count = match allowed_rows {
                        // With few matches this loop dominates, so it gets a copy of its own.
                        AllowedRows::Flat(rows) => {
                            let allowed_words = rows.as_words();
                            let get_word = |index| allowed_words.get(index).copied().unwrap_or(0);
                            find_allowed_words(batch, get_word, words)
                        }
                        rows => {
                            find_allowed_words(batch, |index| rows.get_word(index as u32), words)
                        }
                    };
                    append_rows(batch, &mut words[..word_count], rows);
                },
            );
            visit_batch(rows);
        }
    }
}

/// Yields those of the ascending `rows` that are in `row_words`, each with its ordinal.
fn find_listed_rows(row_words: &[RowWord], rows: &[Row]) -> impl Iterator<Item = (Row, u32)> {
    let start = rows.partition_point(|row| row / 64 < row_words[0].word_index);
    let end = rows.partition_point(|row| row / 64 <= row_words[row_words.len() - 1].word_index);
    (rows[start..end].iter()).filter_map(|&row| Some((row, search_ordinal(row_words, row)? as u32)))
}

/// Stores the indexes of the words of `batch` that have allowed rows, with the bits of those rows.
/// Returns their number.
#[inline(always)]
fn find_allowed_words(
    batch: &[RowWord],
    get_allowed_word: impl Fn(usize) -> u64,
    words: &mut [(usize, u64)],
) -> usize {
    let first_index = batch[0].word_index as usize;
    let is_contiguous = batch[batch.len() - 1].word_index as usize == first_index + batch.len() - 1;
    let mut count = 0;
    for (index, word) in batch.iter().enumerate() {
        // With few matches, most words of a contiguous batch are never loaded.
        let word_index = if is_contiguous {
            first_index + index
        } else {
            word.word_index as usize
        };
        let bits = get_allowed_word(word_index);
        words[count] = (index, bits);
        count += usize::from(bits != 0);
    }
    (words[..count].iter()).for_each(|&(index, _)| prefetch_address(&batch[index]));
    for position in 0..std::mem::take(&mut count) {
        let (index, mut bits) = words[position];
        bits &= batch[index].bits;
        words[count] = (index, bits);
        count += usize::from(bits != 0);
    }
    count
}

/// Each pass takes one row of each of `words`, so that no branch depends on a word.
#[inline(always)]
fn append_rows(batch: &[RowWord], mut words: &mut [(usize, u64)], rows: &mut Vec<(Row, u32)>) {
    while !words.is_empty() {
        rows.extend(words.iter().map(|&(index, bits)| {
            let row = 64 * batch[index].word_index + bits.trailing_zeros();
            (row, batch[index].get_ordinal(row) as u32)
        }));
        let mut count = 0;
        for position in 0..words.len() {
            let (index, mut bits) = words[position];
            bits &= bits - 1;
            words[count] = (index, bits);
            count += usize::from(bits != 0);
        }
        words = &mut words[..count];
    }
}
