//! A copy-on-write bitset of rows.

use std::sync::Arc;

use crate::{Row, SharedArray, run_vectorized};

/// A set of rows. Clones share unchanged 1 KiB leaves.
#[derive(Clone, Debug, Default)]
pub struct RowSet {
    words: SharedArray<u64, 128>,
    row_count: usize,
}

impl RowSet {
    /// Takes (index, word) pairs in the layout of `as_words`. Indexes may repeat. With ascending
    /// indexes this descends the tree once per leaf, whereas `insert` does so once per row.
    pub fn from_words(words: impl IntoIterator<Item = (usize, u64)>) -> Self {
        let mut row_set = Self::default();
        let mut words = words.into_iter().filter(|(_, word)| *word != 0).peekable();
        while let Some(leaf_index) = words.peek().map(|(index, _)| index / 128) {
            let leaf = row_set.words.get_leaf_mut(leaf_index);
            while let Some((index, word)) = words.next_if(|(index, _)| index / 128 == leaf_index) {
                row_set.row_count += (word & !leaf[index % 128]).count_ones() as usize;
                leaf[index % 128] |= word;
            }
        }
        row_set
    }

    /// Takes consecutive leaves in the layout of `as_words`.
    pub fn from_leaves(leaves: &[[u64; 128]]) -> Self {
        let mut row_set = Self::default();
        for (leaf_index, leaf) in leaves.iter().enumerate() {
            let row_count: u32 = run_vectorized(
                #[inline(always)]
                || leaf.iter().map(|word| word.count_ones()).sum(),
            );
            if row_count > 0 {
                row_set.words.set_leaf(leaf_index, Arc::new(*leaf));
                row_set.row_count += row_count as usize;
            }
        }
        row_set
    }

    pub fn len(&self) -> usize {
        self.row_count
    }

    pub fn is_empty(&self) -> bool {
        self.row_count == 0
    }

    #[inline]
    pub fn contains(&self, row: Row) -> bool {
        self.words
            .get(row / 64)
            .is_some_and(|word| word >> (row % 64) & 1 == 1)
    }

    /// Returns whether `row` was absent.
    pub fn insert(&mut self, row: Row) -> bool {
        let is_absent = !self.contains(row);
        if is_absent {
            *self.words.get_mut(row / 64) |= 1 << (row % 64);
            self.row_count += 1;
        }
        is_absent
    }

    /// Unlike `remove`, it also allocates or unshares the leaf of an absent row.
    pub fn remove_rows(&mut self, rows: impl IntoIterator<Item = Row>) {
        self.words
            .update_values(rows.into_iter().map(locate_bit), |word, bit| {
                self.row_count -= usize::from(*word & bit != 0);
                *word &= !bit;
            });
    }

    /// Returns whether `row` was present.
    pub fn remove(&mut self, row: Row) -> bool {
        let is_present = self.contains(row);
        if is_present {
            *self.words.get_mut(row / 64) &= !(1 << (row % 64));
            self.row_count -= 1;
        }
        is_present
    }

    /// Bit `row % 64` of word `row / 64` is set for each row of the set.
    pub fn as_words(&self) -> &SharedArray<u64, 128> {
        &self.words
    }

    /// The rows in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Row> {
        self.words
            .iterate_leaves()
            .flat_map(|(first_index, leaf)| (first_index..).zip(leaf.iter().copied()))
            .flat_map(|(word_index, mut word)| {
                (0..word.count_ones()).map(move |_| {
                    let row = word_index * 64 + word.trailing_zeros();
                    word &= word - 1;
                    row
                })
            })
            // Emptied leaves stay allocated. This skips those after the last row.
            .take(self.row_count)
    }
}

/// Returns the index of the word of `row`, and its bit in that word.
fn locate_bit(row: Row) -> (u32, u64) {
    (row / 64, 1 << (row % 64))
}

impl Extend<Row> for RowSet {
    fn extend<I: IntoIterator<Item = Row>>(&mut self, rows: I) {
        self.words
            .update_values(rows.into_iter().map(locate_bit), |word, bit| {
                self.row_count += usize::from(*word & bit == 0);
                *word |= bit;
            });
    }
}

impl FromIterator<Row> for RowSet {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        let mut row_set = Self::default();
        row_set.extend(rows);
        row_set
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn clones_match_reference_after_later_changes(
            changes in prop::collection::vec(
                (prop_oneof![0..200u32, 0..3_000_000u32, any::<u32>()], any::<bool>()),
                0..60,
            )
        ) {
            let mut row_set = RowSet::default();
            let mut expected = BTreeSet::new();
            let mut snapshots = Vec::new();
            for (row, is_insertion) in changes {
                if is_insertion {
                    prop_assert_eq!(row_set.insert(row), expected.insert(row));
                } else {
                    prop_assert_eq!(row_set.remove(row), expected.remove(&row));
                }
                snapshots.push((row_set.clone(), expected.clone()));
            }
            for (row_set, expected) in snapshots {
                prop_assert_eq!(row_set.len(), expected.len());
                prop_assert!(row_set.iter().eq(expected));
            }
        }
    }
}
