//! A flat bitset of rows for the intermediate results of one filter evaluation.

use liveshard_rows::{Row, RowSet};

/// The operands of an operation have the same capacity.
#[derive(Clone)]
pub(crate) struct Bitset(Vec<u64>);

impl Bitset {
    pub fn from_row_set(rows: &RowSet) -> Self {
        let mut words = Vec::with_capacity(rows.len().div_ceil(64).next_multiple_of(128));
        for (first_index, leaf) in rows.as_words().iterate_leaves() {
            words.resize(first_index as usize, 0);
            words.extend_from_slice(leaf);
        }
        Self(words)
    }

    pub fn to_row_set(&self) -> RowSet {
        RowSet::from_words(self.0.iter().copied().enumerate())
    }

    /// Returns an empty set of the same capacity.
    pub fn to_empty(&self) -> Self {
        Self(vec![0; self.0.len()])
    }

    pub fn count_rows(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn insert_rows(&mut self, rows: &[Row]) {
        for &row in rows {
            self.0[row as usize / 64] |= 1 << (row % 64);
        }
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

    pub fn remove_rows(&mut self, other: &Self) {
        self.0
            .iter_mut()
            .zip(&other.0)
            .for_each(|(word, other)| *word &= !other);
    }

    /// Calls `prefetch_row` on a batch of rows before it calls `is_retained` on them.
    pub fn retain_rows(&mut self, prefetch_row: impl Fn(Row), is_retained: impl Fn(Row) -> bool) {
        const MIN_BATCH_LEN: usize = 64;
        let mut rows = Vec::with_capacity(MIN_BATCH_LEN + 64);
        for word_index in 0..self.0.len() {
            let mut bits = self.0[word_index];
            while bits != 0 {
                let row = word_index as Row * 64 + bits.trailing_zeros();
                bits &= bits - 1;
                prefetch_row(row);
                rows.push(row);
            }
            if rows.len() >= MIN_BATCH_LEN || word_index + 1 == self.0.len() {
                for row in rows.drain(..) {
                    self.0[row as usize / 64] ^= u64::from(!is_retained(row)) << (row % 64);
                }
            }
        }
    }
}
