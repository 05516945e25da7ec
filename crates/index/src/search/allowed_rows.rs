//! The forms in which a search receives the rows that it may return.

use std::cell::OnceCell;

use liveshard_payload_index::{BoundFilter, PossibleRows};
use liveshard_rows::{Bitset, Row, RowSet};

/// The rows of one shard that a search may return.
#[derive(Clone, Copy, Debug)]
pub enum AllowedRows<'a> {
    /// The rows of the postings that are not deleted. Their columns are encoded from this set.
    Live(&'a RowSet),
    Filtered(&'a FilteredRows<'a>),
    Shared(&'a RowSet),
    Flat(&'a Bitset),
    /// Ascending and distinct. A scan of these takes no time for the other rows.
    Listed(&'a [Row]),
}

/// The live rows that a filter does not rule out. Probing a list takes no time for other lists, and
/// only a scan of all matches computes them.
pub struct FilteredRows<'a> {
    /// As in `AllowedRows::Live`. It has every row of the postings that is live in the shard.
    pub(super) live_rows: &'a RowSet,
    pub(super) filter: &'a BoundFilter<'a>,
    selectivity: f64,
    pub(super) materialization_cost_ns: f64,
    /// The mean cost per entry of the tests that the columns leave to the field indexes.
    pub(super) entry_test_cost_ns: f64,
    matches: OnceCell<PossibleRows>,
}

impl<'a> FilteredRows<'a> {
    /// `selectivity` and the costs are estimates, which all replicas must share.
    pub fn new(
        live_rows: &'a RowSet,
        filter: &'a BoundFilter<'a>,
        selectivity: f64,
        materialization_cost_ns: f64,
        entry_test_cost_ns: f64,
    ) -> Self {
        Self {
            live_rows,
            filter,
            selectivity,
            materialization_cost_ns,
            entry_test_cost_ns,
            matches: OnceCell::new(),
        }
    }
}

impl std::fmt::Debug for FilteredRows<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "FilteredRows({})", self.selectivity)
    }
}

impl<'a> From<&'a PossibleRows> for AllowedRows<'a> {
    fn from(rows: &'a PossibleRows) -> Self {
        match rows {
            PossibleRows::Flat(rows) => Self::Flat(rows),
            PossibleRows::Listed(rows) => Self::Listed(rows),
        }
    }
}

impl AllowedRows<'_> {
    /// For `Filtered`, this is an estimate.
    pub(super) fn count_rows(self) -> usize {
        match self {
            Self::Live(rows) | Self::Shared(rows) => rows.len(),
            Self::Filtered(rows) => (rows.selectivity * rows.live_rows.len() as f64) as usize,
            Self::Flat(rows) => rows.count_rows(),
            Self::Listed(rows) => rows.len(),
        }
    }

    /// Returns the same rows in a form other than `Filtered`.
    pub(super) fn materialize_rows(self) -> Self {
        match self {
            Self::Filtered(rows) => (rows.matches)
                .get_or_init(|| rows.filter.find_possible_rows())
                .into(),
            _ => self,
        }
    }

    /// Whether one of `entry_rows` is allowed.
    pub(super) fn contains_any(self, entry_rows: &[Row]) -> bool {
        let mut entry_rows = entry_rows.iter();
        match self {
            Self::Live(rows) | Self::Shared(rows) => entry_rows.any(|&row| rows.contains(row)),
            Self::Flat(rows) => entry_rows.any(|&row| rows.contains(row)),
            Self::Listed(rows) => entry_rows.any(|row| rows.binary_search(row).is_ok()),
            Self::Filtered(_) => unreachable!("a filter tests entries through their columns"),
        }
    }

    /// The bits of the 64 rows from `64 * word_index`.
    #[inline(always)]
    pub(super) fn get_word(self, word_index: u32) -> u64 {
        let word = match self {
            Self::Live(rows) | Self::Shared(rows) => rows.as_words().get(word_index),
            Self::Flat(rows) => rows.as_words().get(word_index as usize),
            Self::Filtered(_) | Self::Listed(_) => unreachable!("only a bitset has words"),
        };
        word.copied().unwrap_or(0)
    }
}
