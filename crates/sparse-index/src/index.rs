//! The segments of one column, and the vectors that have been removed from them.

use std::{cell::LazyCell, ops::Range, sync::Arc};

use liveshard_rows::{Bitset, Row, RowSet};

use crate::{Segment, iterate_common_positions};

/// A segment without its removed vectors.
#[derive(Clone, Debug)]
pub struct Part {
    pub(crate) segment: Arc<Segment>,
    pub(crate) removed_ordinals: RowSet,
    /// The number of live vectors without an element.
    empty_count: usize,
}

impl Part {
    pub fn new(segment: Segment) -> Self {
        Self {
            empty_count: segment.empty_ordinals.len(),
            segment: Arc::new(segment),
            removed_ordinals: RowSet::default(),
        }
    }

    pub fn get_segment(&self) -> &Segment {
        &self.segment
    }

    pub fn get_removed_count(&self) -> usize {
        self.removed_ordinals.len()
    }

    /// In the order of the segment.
    pub fn iterate_live_rows(&self) -> impl Iterator<Item = Row> {
        let rows = (0..).zip(self.segment.get_rows());
        rows.filter_map(|(ordinal, &row)| (!self.removed_ordinals.contains(ordinal)).then_some(row))
    }

    /// Returns whether `row` was live.
    pub fn remove_row(&mut self, row: Row) -> bool {
        let Some(ordinal) = self.segment.find_ordinal(row) else {
            return false;
        };
        let was_live = self.removed_ordinals.insert(ordinal);
        if was_live && self.segment.empty_ordinals.binary_search(&ordinal).is_ok() {
            self.empty_count -= 1;
        }
        was_live
    }

    /// Copies the live vectors of the selected rows of `parts`, in their order.
    pub fn merge_parts(parts: &[Self], is_selected: impl Fn(Row) -> bool) -> Segment {
        let segments = Vec::from_iter(parts.iter().map(Self::get_segment));
        Segment::merge_segments(&segments, |position, ordinal| {
            !parts[position].removed_ordinals.contains(ordinal)
                && is_selected(segments[position].get_rows()[ordinal as usize])
        })
    }

    fn count_empty_vectors(&self, corpus: Option<&Bitset>) -> usize {
        let Some(corpus) = corpus else {
            return self.empty_count;
        };
        let is_counted = |&&ordinal: &&u32| {
            corpus.contains(self.segment.get_rows()[ordinal as usize])
                && !self.removed_ordinals.contains(ordinal)
        };
        self.segment
            .empty_ordinals
            .iter()
            .filter(is_counted)
            .count()
    }

    fn count_frequencies(&self, indexes: &[u32], corpus: Option<&Bitset>, frequencies: &mut [u64]) {
        let postings = &self.segment.postings;
        let removed_ordinals = LazyCell::new(|| Bitset::from_row_set(&self.removed_ordinals));
        let removed_list = LazyCell::new(|| Vec::from_iter(self.removed_ordinals.iter()));
        for (list, frequency) in self.segment.find_lists(indexes).zip(frequencies) {
            let list = &postings.ordinals[list];
            let live_ordinals =
                (list.iter()).filter(|&&ordinal| !removed_ordinals.contains(ordinal));
            *frequency += match corpus {
                Some(corpus) => live_ordinals
                    .filter(|&&ordinal| corpus.contains(postings.rows[ordinal as usize]))
                    .count(),
                None if self.removed_ordinals.is_empty() => list.len(),
                // A lookup costs about as much as 16 tests of a bit.
                None if 16 * self.removed_ordinals.len() > list.len() => live_ordinals.count(),
                None => list.len() - iterate_common_positions(&removed_list, list).count(),
            } as u64;
        }
    }
}

/// Each row is live in at most one part, so a removed row can be reused at once. `clone` copies no
/// postings.
#[derive(Clone, Debug, Default)]
pub struct SparseIndex {
    pub(crate) parts: Vec<Part>,
}

impl SparseIndex {
    /// In ascending order of `Segment::get_size`.
    pub fn get_parts(&self) -> &[Part] {
        &self.parts
    }

    /// Replaces the parts at `positions` with `part`.
    pub fn replace_parts(&mut self, positions: Range<usize>, part: Part) {
        self.parts.drain(positions);
        let size = part.segment.get_size();
        if size > 0 {
            let position = (self.parts).partition_point(|other| other.segment.get_size() < size);
            self.parts.insert(position, part);
        }
    }

    /// Keeps the position of every part. Returns whether `row` was live.
    pub fn remove_row(&mut self, row: Row) -> bool {
        self.parts.iter_mut().rev().any(|part| part.remove_row(row))
    }

    /// Returns the total length of the lists of `indexes`, which bounds the work of a search.
    pub fn count_postings(&self, indexes: &[u32]) -> usize {
        let lists = (self.parts.iter()).flat_map(|part| part.segment.find_lists(indexes));
        lists.map(|list| list.len()).sum()
    }

    /// Counts the live vectors without an element, among the rows of `corpus` if there is one.
    pub fn count_empty_vectors(&self, corpus: Option<&Bitset>) -> usize {
        (self
            .parts
            .iter()
            .map(|part| part.count_empty_vectors(corpus)))
        .sum()
    }

    /// Adds to each of `frequencies` the number of live vectors that have its element of `indexes`,
    /// among the rows of `corpus` if there is one.
    pub fn count_frequencies(
        &self,
        indexes: &[u32],
        corpus: Option<&Bitset>,
        frequencies: &mut [u64],
    ) {
        for part in &self.parts {
            part.count_frequencies(indexes, corpus, frequencies);
        }
    }
}
