//! The segments and allowed rows of one request, flattened for the inner loops.

use liveshard_model::PointId;
use liveshard_rows::{Bitset, Row, RowSet, prefetch_address, run_vectorized};

use super::{Candidate, PointIdLookup, Postings, ShardPostings};
use crate::PostingSegment;
use crate::segment::{RowWord, Sections, find_row_word};

/// `visit_allowed_ordinals` passes the rows of this many words at a time.
const BATCH_WORD_COUNT: usize = 1024;

/// The rows of one shard that a search may return.
#[derive(Clone, Copy, Debug)]
pub enum AllowedRows<'a> {
    Shared(&'a RowSet),
    Flat(&'a Bitset),
    /// Ascending and distinct. A scan of these takes no time for the other rows.
    Listed(&'a [Row]),
}

impl<'a> AllowedRows<'a> {
    fn count_rows(self) -> usize {
        match self {
            Self::Shared(rows) => rows.len(),
            Self::Flat(rows) => rows.count_rows(),
            Self::Listed(rows) => rows.len(),
        }
    }

    /// The bits of the 64 rows from `64 * word_index`.
    #[inline(always)]
    fn get_word(self, word_index: u32) -> u64 {
        let word = match self {
            Self::Shared(rows) => rows.as_words().get(word_index),
            Self::Flat(rows) => rows.as_words().get(word_index as usize),
            Self::Listed(_) => unreachable!("listed rows are looked up one by one"),
        };
        word.copied().unwrap_or(0)
    }

    #[inline(always)]
    pub(crate) fn contains(self, row: Row) -> bool {
        match self {
            Self::Shared(rows) => rows.contains(row),
            Self::Flat(rows) => rows.contains(row),
            Self::Listed(rows) => rows.binary_search(&row).is_ok(),
        }
    }
}

pub struct Source<'a> {
    pub sections: Sections<'a>,
    pub shard_index: usize,
    pub allowed_rows: AllowedRows<'a>,
}

pub struct Sources<'a> {
    pub shards: &'a [ShardPostings<'a>],
    get_point_id: PointIdLookup<'a>,
    /// The non-empty segments, ordered by shard.
    pub segments: Vec<Source<'a>>,
    /// Excludes deleted rows, which replicas remove at different times.
    pub row_count: usize,
    /// An upper bound on the number of allowed rows in `segments`.
    pub match_count: usize,
    /// Whether `segments` may have rows that are deleted or not allowed.
    pub has_excluded_rows: bool,
}

impl<'a> Sources<'a> {
    pub fn new(shards: &'a [ShardPostings<'a>], get_point_id: PointIdLookup<'a>) -> Self {
        let mut segments =
            Vec::with_capacity(shards.iter().map(|shard| shard.postings.len() + 3).sum());
        let (mut row_count, mut match_count, mut has_excluded_rows) = (0, 0, false);
        for (shard_index, shard) in shards.iter().enumerate() {
            let mut shard_row_count = 0;
            let mut add_segment = |segment: &'a PostingSegment| {
                if segment.get_row_count() > 0 {
                    shard_row_count += segment.get_row_count();
                    segments.push(Source {
                        sections: segment.get_sections(),
                        shard_index,
                        allowed_rows: shard.allowed_rows,
                    });
                }
            };
            for postings in &shard.postings {
                match *postings {
                    Postings::Segment(segment) => add_segment(segment),
                    Postings::Buffer(buffer) => {
                        buffer.iterate_segments().for_each(&mut add_segment)
                    }
                }
            }
            let live_count = shard_row_count.min(shard.live_row_count);
            let allowed_count = live_count.min(shard.allowed_rows.count_rows());
            row_count += live_count;
            match_count += allowed_count;
            // The matches of a filter can include rows without a vector, which inflate the count.
            has_excluded_rows |= allowed_count < shard_row_count
                || !matches!(shard.allowed_rows, AllowedRows::Shared(_));
        }
        Self {
            shards,
            get_point_id,
            segments,
            row_count,
            match_count,
            has_excluded_rows,
        }
    }

    pub fn get_point_id(&self, source_index: u32, row: Row) -> PointId {
        (self.get_point_id)(self.segments[source_index as usize].shard_index, row)
    }

    pub fn get_selectivity(&self) -> f32 {
        self.match_count as f32 / self.row_count as f32
    }

    /// Calls `visit_batch` with a source index and ordinals of its allowed rows, in no particular order.
    pub fn visit_allowed_ordinals(&self, mut visit_batch: impl FnMut(usize, &mut [u32])) {
        let (mut words, mut ordinals) = ([(0, 0); BATCH_WORD_COUNT], Vec::new());
        for (source_index, source) in self.segments.iter().enumerate() {
            let row_words = source.sections.row_words;
            if let AllowedRows::Listed(rows) = source.allowed_rows {
                ordinals.clear();
                ordinals
                    .extend(find_listed_rows(row_words, rows).map(|(_, ordinal)| ordinal as u32));
                visit_batch(source_index, &mut ordinals);
                continue;
            }
            for batch in row_words.chunks(BATCH_WORD_COUNT) {
                ordinals.clear();
                run_vectorized(
                    #[inline(always)]
                    || {
                        let word_count = match source.allowed_rows {
                            // With few matches this loop dominates, so it gets a copy of its own.
                            AllowedRows::Flat(rows) => {
                                let allowed_words = rows.as_words();
                                let get_word =
                                    |index| allowed_words.get(index).copied().unwrap_or(0);
                                find_allowed_words(batch, get_word, &mut words)
                            }
                            rows => find_allowed_words(
                                batch,
                                |index| rows.get_word(index as u32),
                                &mut words,
                            ),
                        };
                        append_ordinals(batch, &mut words[..word_count], &mut ordinals);
                    },
                );
                visit_batch(source_index, &mut ordinals);
            }
        }
    }

    pub fn list_allowed_rows(&self) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for source in &self.segments {
            let (row_words, shard_index) = (source.sections.row_words, source.shard_index);
            let to_candidate = |(row, _)| Candidate { shard_index, row };
            match source.allowed_rows {
                AllowedRows::Listed(rows) => {
                    candidates.extend(find_listed_rows(row_words, rows).map(to_candidate))
                }
                rows => candidates.extend(
                    (row_words.iter())
                        .flat_map(|word| word.iterate_rows(rows.get_word(word.word_index)))
                        .map(to_candidate),
                ),
            }
        }
        candidates.sort();
        candidates
    }
}

/// Yields those of the ascending `rows` that are in `row_words`, each with its ordinal.
fn find_listed_rows(row_words: &[RowWord], rows: &[Row]) -> impl Iterator<Item = (Row, usize)> {
    let start = rows.partition_point(|row| row / 64 < row_words[0].word_index);
    let end = rows.partition_point(|row| row / 64 <= row_words[row_words.len() - 1].word_index);
    rows[start..end].iter().filter_map(|&row| {
        let word = find_row_word(row_words, row);
        (word.word_index == row / 64 && word.bits >> (row % 64) & 1 == 1)
            .then(|| (row, word.get_ordinal(row)))
    })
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
fn append_ordinals(batch: &[RowWord], mut words: &mut [(usize, u64)], ordinals: &mut Vec<u32>) {
    while !words.is_empty() {
        let get_ordinal =
            |&(index, bits): &(usize, u64)| batch[index].get_ordinal(bits.trailing_zeros()) as u32;
        ordinals.extend(words.iter().map(get_ordinal));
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
