//! The leaves of a bound filter: exact tests that need no payload.

use std::{borrow::Cow, cell::OnceCell, collections::BTreeSet};

use liveshard_model::{JsonPath, PointId};
use liveshard_rows::{Bitset, Row, RowSet, prefetch_address, prefetch_ahead, retain_branchless};

use crate::{FieldIndex, field_values::Key, pair_tree::KeyRange};

/// Approximate costs: of enumerating one posting, and of one tree lookup.
const POSTING_COST_NS: usize = 2;
const LOOKUP_COST_NS: usize = 100;

/// The approximate cost of one condition for one of a sequence of ascending rows.
pub const ROW_TEST_COST_NS: usize = 16;

/// One immutable state of a shard.
pub trait RowSource {
    fn get_live_rows(&self) -> &RowSet;
    /// An index holds the current values of all live rows, and no other row.
    fn get_field_index(&self, path: &JsonPath) -> Option<&FieldIndex>;
    /// The live rows that have the vector called `name`.
    fn get_vector_rows(&self, name: &str) -> Option<&RowSet>;
    /// `row` must be live.
    fn get_id(&self, row: Row) -> PointId;
    fn find_row(&self, id: PointId) -> Option<Row>;
}

#[derive(Clone, Copy)]
pub(crate) enum FieldFlag {
    Populated,
    Partial,
}

pub(crate) enum RowTest<'a> {
    /// The row has a key in one of `ranges`, which are sorted, disjoint and not empty.
    Keys {
        index: &'a FieldIndex,
        ranges: Cow<'a, [KeyRange]>,
        posting_count: OnceCell<usize>,
    },
    /// The second element identifies a set that the codes of a field describe.
    Rows(&'a RowSet, Option<(&'a FieldIndex, FieldFlag)>),
    Ids {
        ids: &'a BTreeSet<PointId>,
        source: &'a dyn RowSource,
    },
}

impl RowTest<'_> {
    #[inline(always)]
    pub fn matches_row(&self, row: Row) -> bool {
        match self {
            Self::Keys { index, ranges, .. } => has_key_in_ranges(index.get_keys(row), ranges),
            Self::Rows(rows, _) => rows.contains(row),
            Self::Ids { ids, source } => ids.contains(&source.get_id(row)),
        }
    }

    /// Prefetches the column entry that `matches_row` reads.
    #[inline]
    pub fn prefetch_row(&self, row: Row) {
        if let Self::Keys { index, .. } = self {
            prefetch_address(index.get_cell(row));
        }
    }

    /// An upper bound of the number of rows that `visit_rows` passes.
    pub fn get_max_row_count(&self) -> usize {
        match self {
            Self::Keys {
                index,
                ranges,
                posting_count,
            } => *posting_count.get_or_init(|| {
                ranges
                    .iter()
                    .map(|range| index.postings.count_pairs(range))
                    .sum()
            }),
            Self::Rows(rows, _) => rows.len(),
            Self::Ids { ids, .. } => ids.len(),
        }
    }

    /// Passes every matching row at least once, in any order.
    pub fn visit_rows(&self, visit_slice: &mut impl FnMut(&[Row])) {
        match self {
            Self::Keys { index, ranges, .. } if index.has_stale_postings() => {
                let is_stale = |&row: &Row| {
                    index.stale_rows.contains(row)
                        && !has_key_in_ranges(index.get_keys(row), ranges)
                };
                for range in ranges.iter() {
                    index.postings.visit_values(range, &mut |rows| {
                        let slices = rows.split(is_stale).filter(|slice| !slice.is_empty());
                        slices.for_each(&mut *visit_slice);
                    });
                }
            }
            Self::Keys { index, ranges, .. } => {
                ranges
                    .iter()
                    .for_each(|range| index.postings.visit_values(range, visit_slice));
            }
            Self::Rows(rows, _) => rows.iter().for_each(|row| visit_slice(&[row])),
            Self::Ids { ids, source } => {
                ids.iter()
                    .filter_map(|&id| source.find_row(id))
                    .for_each(|row| visit_slice(&[row]));
            }
        }
    }

    /// The cost of finding all matching rows.
    pub fn estimate_cost_ns(&self) -> usize {
        match self {
            Self::Keys { ranges, .. } => {
                self.get_max_row_count() * POSTING_COST_NS + ranges.len() * LOOKUP_COST_NS
            }
            Self::Rows(rows, _) => rows.len() / 64,
            Self::Ids { ids, .. } => ids.len() * LOOKUP_COST_NS,
        }
    }

    /// Removes the rows that do not match, by testing each of them.
    pub fn retain_listed_matches(&self, rows: &mut Vec<Row>) {
        let Self::Keys { index, ranges, .. } = self else {
            return retain_branchless(rows, |row| self.matches_row(row));
        };
        const BATCH_LEN: usize = 2048;
        let (mut cells, mut match_count) = (Vec::with_capacity(BATCH_LEN.min(rows.len())), 0);
        let (slots, ranges) = (&mut rows[..], &ranges[..]);
        for start in (0..slots.len()).step_by(BATCH_LEN) {
            cells.clear();
            let batch = &slots[start..slots.len().min(start + BATCH_LEN)];
            cells.extend(batch.iter().map(|&row| index.get_cell(row)));
            for (position, cell) in cells.iter().enumerate() {
                prefetch_ahead(&cells, position, |&cell| std::ptr::from_ref(cell));
                let row = slots[start + position];
                slots[match_count] = row;
                match_count += usize::from(has_key_in_ranges(index.decode_cell(row, cell), ranges));
            }
        }
        rows.truncate(match_count);
    }

    /// Removes the rows that do not match, by intersection or by testing each of them.
    pub fn retain_matches(&self, rows: &mut Bitset) {
        if let Self::Rows(matches, _) = self {
            rows.intersect_with_row_set(matches);
        } else if self.estimate_cost_ns() < rows.count_rows() * ROW_TEST_COST_NS {
            let mut matches = rows.to_empty();
            self.visit_rows(&mut |slice| matches.insert_rows(slice));
            rows.intersect_with(&matches);
        } else {
            rows.retain_rows(|rows| self.retain_listed_matches(rows));
        }
    }
}

#[inline(always)]
fn has_key_in_ranges(keys: &[Key], ranges: &[KeyRange]) -> bool {
    if let ([key], [range]) = (keys, ranges) {
        // The common case has no branch on the result.
        return (range.start() <= key) & (key <= range.end());
    }
    keys.iter().any(|key| {
        let range_index = ranges.partition_point(|range| range.end() < key);
        ranges
            .get(range_index)
            .is_some_and(|range| range.start() <= key)
    })
}
