//! The rows that a filter allows, in the forms that a vector search tests.

use liveshard_rows::{Bitset, Row, RowSet};

/// `Matches::possible_rows` of one shard.
pub enum PossibleRows {
    Flat(Bitset),
    /// Ascending and distinct. Unlike a bitset, this takes no time in proportion to the shard.
    Listed(Vec<Row>),
}

impl PossibleRows {
    pub fn to_row_set(&self) -> RowSet {
        match self {
            Self::Flat(rows) => rows.to_row_set(),
            Self::Listed(rows) => collect_rows(rows.iter()),
        }
    }

    /// Returns the members of `row_set` that are among these rows.
    pub fn select_members(&self, row_set: &RowSet) -> RowSet {
        match self {
            Self::Flat(rows) => rows.select_members(row_set),
            Self::Listed(rows) => collect_rows(rows.iter().filter(|&&row| row_set.contains(row))),
        }
    }

    /// Returns `count` minus the number of rows, or `None` as soon as that is negative.
    pub fn subtract_from(&self, count: usize) -> Option<usize> {
        match self {
            Self::Flat(rows) => (rows.as_words().iter().filter(|&&word| word != 0))
                .try_fold(count, |count, word| {
                    count.checked_sub(word.count_ones() as usize)
                }),
            Self::Listed(rows) => count.checked_sub(rows.len()),
        }
    }
}

fn collect_rows<'a>(rows: impl Iterator<Item = &'a Row>) -> RowSet {
    RowSet::from_words(rows.map(|row| (*row as usize / 64, 1 << (row % 64))))
}
