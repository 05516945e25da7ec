//! A flat bitset of rows for the results of one filter evaluation.

use crate::{Row, RowSet, run_vectorized};

/// Holds whole leaves of a `RowSet`. The operands of an operation have the same capacity.
#[derive(Clone, Debug)]
pub struct Bitset(Vec<u64>);

impl Bitset {
    pub fn from_row_set(rows: &RowSet) -> Self {
        let mut words = Vec::with_capacity(rows.len().div_ceil(64).next_multiple_of(128));
        for (first_index, leaf) in rows.as_words().iterate_leaves() {
            words.resize(first_index as usize, 0);
            words.extend_from_slice(leaf);
        }
        Self(words)
    }

    /// Returns an empty set with the capacity for `rows`.
    pub fn with_capacity_for(rows: &RowSet) -> Self {
        let last_leaf = rows.as_words().iterate_leaves().last();
        Self(vec![
            0;
            last_leaf.map_or(0, |(first_index, leaf)| first_index
                as usize
                + leaf.len())
        ])
    }

    pub fn to_row_set(&self) -> RowSet {
        RowSet::from_leaves(self.0.as_chunks().0)
    }

    /// Returns an empty set of the same capacity.
    pub fn to_empty(&self) -> Self {
        Self(vec![0; self.0.len()])
    }

    /// Bit `row % 64` of word `row / 64` is set for each row of the set.
    pub fn as_words(&self) -> &[u64] {
        &self.0
    }

    #[inline(always)]
    pub fn contains(&self, row: Row) -> bool {
        (self.0.get(row as usize / 64)).is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    pub fn count_rows(&self) -> usize {
        run_vectorized(
            #[inline(always)]
            || self.0.iter().map(|word| word.count_ones() as usize).sum(),
        )
    }

    pub fn insert_rows(&mut self, rows: &[Row]) {
        run_vectorized(
            #[inline(always)]
            || {
                let words = &mut self.0[..];
                let mut insert_row = |row: Row| words[row as usize / 64] |= 1 << (row % 64);
                // Consecutive rows often share a word. Alternating between distant ones avoids waiting
                // for the previous store.
                let part_len = rows.len() / 4;
                for index in 0..part_len {
                    (0..4).for_each(|part| insert_row(rows[part * part_len + index]));
                }
                rows[4 * part_len..].iter().copied().for_each(insert_row);
            },
        );
    }

    pub fn intersect_with(&mut self, other: &Self) {
        self.0
            .iter_mut()
            .zip(&other.0)
            .for_each(|(word, other)| *word &= other);
    }

    pub fn intersect_with_row_set(&mut self, rows: &RowSet) {
        let mut other = Self::from_row_set(rows);
        other.0.resize(self.0.len(), 0);
        self.intersect_with(&other);
    }

    /// Returns the members of `rows` that are in this set, in time proportional to its leaves.
    pub fn select_members(&self, rows: &RowSet) -> RowSet {
        RowSet::from_words(
            rows.as_words()
                .iterate_leaves()
                .flat_map(|(first_index, leaf)| {
                    let words = self
                        .0
                        .iter()
                        .enumerate()
                        .skip(first_index as usize)
                        .zip(leaf);
                    words.map(|((index, word), other)| (index, word & other))
                }),
        )
    }

    pub fn remove_rows(&mut self, other: &Self) {
        self.0
            .iter_mut()
            .zip(&other.0)
            .for_each(|(word, other)| *word &= !other);
    }

    /// Passes the rows in batches to `retain_batch`, and keeps those that remain.
    pub fn retain_rows(&mut self, retain_batch: impl Fn(&mut Vec<Row>)) {
        const MIN_BATCH_LEN: usize = 1024;
        let mut rows = Vec::with_capacity(MIN_BATCH_LEN + 64);
        for word_index in 0..self.0.len() {
            let mut bits = std::mem::take(&mut self.0[word_index]);
            while bits != 0 {
                rows.push(word_index as Row * 64 + bits.trailing_zeros());
                bits &= bits - 1;
            }
            if rows.len() >= MIN_BATCH_LEN || word_index + 1 == self.0.len() {
                retain_batch(&mut rows);
                self.insert_rows(&rows);
                rows.clear();
            }
        }
    }
}
