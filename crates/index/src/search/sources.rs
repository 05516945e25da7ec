//! The segments and allowed rows of one request, flattened for the inner loops.

use liveshard_rows::{Row, RowSet};

use super::{Candidate, Postings, ShardPostings};
use crate::PostingSegment;
use crate::segment::Sections;

pub struct Source<'a> {
    pub sections: Sections<'a>,
    pub shard_index: usize,
    pub allowed_rows: &'a RowSet,
}

impl Source<'_> {
    /// Calls `visit_row` with each allowed row of the segment and its ordinal.
    #[inline]
    pub fn visit_allowed_rows(&self, mut visit_row: impl FnMut(Row, usize)) {
        let allowed_words = self.allowed_rows.as_words();
        for word in self.sections.row_words {
            let mask = allowed_words.get(word.word_index).copied().unwrap_or(0);
            for (row, ordinal) in word.iterate_rows(mask) {
                visit_row(row, ordinal);
            }
        }
    }
}

pub struct Sources<'a> {
    pub shards: &'a [ShardPostings<'a>],
    /// The non-empty segments, ordered by shard.
    pub segments: Vec<Source<'a>>,
    pub row_count: usize,
    /// An upper bound on the number of allowed rows in `segments`.
    pub match_count: usize,
}

impl<'a> Sources<'a> {
    pub fn new(shards: &'a [ShardPostings<'a>]) -> Self {
        let mut segments =
            Vec::with_capacity(shards.iter().map(|shard| shard.postings.len() + 3).sum());
        let (mut row_count, mut match_count) = (0, 0);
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
            row_count += shard_row_count;
            match_count += shard_row_count.min(shard.allowed_rows.len());
        }
        Self {
            shards,
            segments,
            row_count,
            match_count,
        }
    }

    pub fn list_allowed_rows(&self) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for source in &self.segments {
            let shard_index = source.shard_index;
            source.visit_allowed_rows(|row, _| candidates.push(Candidate { shard_index, row }));
        }
        candidates.sort();
        candidates
    }
}

/// The leaves of a `RowSet` in one array, for membership tests without branches.
pub struct FlatRowSet<'a> {
    /// Ends with an empty leaf, which stands for all later rows.
    leaves: Vec<&'a [u64; LEAF_WORD_COUNT]>,
}

const LEAF_WORD_COUNT: usize = 128;

impl<'a> FlatRowSet<'a> {
    pub fn new(rows: &'a RowSet) -> Self {
        let mut leaves = Vec::new();
        for (first_word_index, leaf) in rows.as_words().iterate_leaves() {
            leaves.resize(
                first_word_index as usize / LEAF_WORD_COUNT,
                &[0; LEAF_WORD_COUNT],
            );
            leaves.push(leaf);
        }
        leaves.push(&[0; LEAF_WORD_COUNT]);
        Self { leaves }
    }

    #[inline]
    pub fn contains(&self, row: Row) -> bool {
        let word_index = row as usize / 64;
        let leaf = self.leaves[(word_index / LEAF_WORD_COUNT).min(self.leaves.len() - 1)];
        leaf[word_index % LEAF_WORD_COUNT] >> (row % 64) & 1 == 1
    }
}
