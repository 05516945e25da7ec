//! Evaluation of a filter on one shard: per row, as an estimate, or as the set of all matches.

use liveshard_rows::{Bitset, Row, RowSet};

use crate::{
    bound_expression::{SMALL_SUPERSET_LEN, WORD_COST_NS, find_smallest_superset},
    expression::{Expression, Threshold, Truth},
    pair_tree::prefetch_lookups,
    possible_rows::PossibleRows,
    row_test::{ROW_TEST_COST_NS, RowTest},
};

/// A bitset costs time in proportion to the shard's size. Fewer matches than one row in this many
/// are sorted instead.
const SPARSE_ROW_RATIO: usize = 2048;

/// So are this many, which take a microsecond to sort, if they are fewer than a quarter of the bitset's words.
const SHORT_LIST_LEN: usize = 256;

/// A `CompiledFilter` bound to the indexes of one shard.
pub struct BoundFilter<'a> {
    pub(crate) expression: Expression<RowTest<'a>>,
    is_exact: bool,
    live_rows: &'a RowSet,
}

/// An estimate that treats conditions as statistically independent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// The size of `Matches::possible_rows`.
    pub possible_count: f64,
    /// The size of `Matches::unverified_rows`.
    pub unverified_count: f64,
    /// The duration of `BoundFilter::find_matches`.
    pub materialization_cost_ns: f64,
    /// The number of rows that up-to-date `EntryColumns` leave to an exact test.
    pub undecided_count: f64,
}

#[derive(Clone, Debug)]
pub struct Matches {
    /// The live rows that the indexes do not rule out.
    pub possible_rows: RowSet,
    /// The possible rows that only their payloads decide.
    pub unverified_rows: RowSet,
}

impl<'a> BoundFilter<'a> {
    pub(crate) fn new(expression: Expression<RowTest<'a>>, live_rows: &'a RowSet) -> Self {
        Self {
            is_exact: expression.is_exact(),
            expression,
            live_rows,
        }
    }

    /// Whether the indexes do not rule out `row`, which must be live.
    pub fn is_possible_match(&self, row: Row) -> bool {
        self.expression.matches_row(Threshold::Possible, row)
    }

    /// Prefetches what `is_possible_match` reads.
    pub fn prefetch_row(&self, row: Row) {
        self.expression.prefetch_row(row);
    }

    /// Prefetches the postings of the first required condition, which is the most selective, for the
    /// `find_matches` or `find_possible_rows` of each of `filters`.
    pub fn prefetch_postings(filters: &[Self]) {
        let mut lookups = Vec::with_capacity(filters.len());
        for filter in filters {
            if let [Expression::Leaf(RowTest::Keys { index, ranges, .. }), ..] =
                filter.expression.list_required_conditions()
            {
                lookups.extend(ranges.first().map(|range| (&index.postings, range.clone())));
            }
        }
        prefetch_lookups(lookups);
    }

    /// Whether the indexes decide every row.
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// Whether only the payload decides `row`, which must be a possible match.
    pub fn is_unverified(&self, row: Row) -> bool {
        !self.is_exact && !self.expression.matches_row(Threshold::Certain, row)
    }

    /// Takes time logarithmic in the size of the shard.
    pub fn estimate_matches(&self) -> Estimate {
        let row_count = self.live_rows.len();
        let [possible_count, certain_count] =
            [Threshold::Possible, Threshold::Certain].map(|threshold| {
                self.expression.estimate_selectivity(threshold, row_count) * row_count as f64
            });
        let (_, cost_ns) = self.plan_materialization();
        let bounds = (self.expression).estimate_bounds(Threshold::Possible, row_count);
        Estimate {
            undecided_count: (bounds.0 - bounds.1) * row_count as f64,
            possible_count,
            unverified_count: possible_count - certain_count,
            materialization_cost_ns: cost_ns as f64,
        }
    }

    pub fn find_matches(&self) -> Matches {
        let (possible_rows, unverified_rows) = match &self.expression {
            Expression::Constant(Truth::True) => (self.live_rows.clone(), RowSet::default()),
            Expression::Constant(Truth::Unknown) => {
                (self.live_rows.clone(), self.live_rows.clone())
            }
            _ => match self.plan_materialization() {
                (Some(superset_len), _) => self.find_superset_matches(superset_len),
                (None, _) => self.find_dense_matches(),
            },
        };
        Matches {
            possible_rows,
            unverified_rows,
        }
    }

    /// `Matches::possible_rows` in the form that a vector search tests.
    pub fn find_possible_rows(&self) -> PossibleRows {
        match self.plan_materialization() {
            (Some(superset_len), _) => self.convert_rows(self.list_possible_rows(superset_len)),
            (None, _) => PossibleRows::Flat(self.combine_bitsets()),
        }
    }

    /// Returns the length of the superset if testing its rows is cheaper than combining bitsets,
    /// and the cost of the cheaper method.
    fn plan_materialization(&self) -> (Option<usize>, usize) {
        let (row_count, superset_len) = (self.live_rows.len(), self.expression.get_superset_len());
        let word_count = row_count / 64;
        if let Some(len) = superset_len
            && len
                <= SMALL_SUPERSET_LEN
                    .min(row_count / 16)
                    .max(row_count / SPARSE_ROW_RATIO)
        {
            return (superset_len, len * ROW_TEST_COST_NS);
        }
        let max_row_count = superset_len.unwrap_or(row_count).min(row_count);
        let dense_cost_ns = self.expression.estimate_cost_ns(max_row_count, word_count);
        let (superset_len, cost_ns) = match superset_len {
            // Overlapping conditions repeat rows, so the length can be any multiple of `row_count`.
            Some(len) if len <= row_count && len * ROW_TEST_COST_NS < dense_cost_ns => {
                (superset_len, len * ROW_TEST_COST_NS)
            }
            _ => (None, dense_cost_ns),
        };
        (superset_len, cost_ns + word_count * WORD_COST_NS)
    }

    /// `rows` may be unordered and have duplicates.
    fn convert_rows(&self, mut rows: Vec<Row>) -> PossibleRows {
        let row_count = self.live_rows.len();
        if rows.len() > (row_count / SPARSE_ROW_RATIO).max(SHORT_LIST_LEN.min(row_count / 256)) {
            let mut bitset = Bitset::with_capacity_for(self.live_rows);
            bitset.insert_rows(&rows);
            return PossibleRows::Flat(bitset);
        }
        rows.sort_unstable();
        rows.dedup();
        PossibleRows::Listed(rows)
    }

    /// Tests the rows of the superset. The result is unordered and may have duplicates.
    fn list_possible_rows(&self, superset_len: usize) -> Vec<Row> {
        let mut rows = Vec::with_capacity(superset_len);
        self.expression.collect_superset(&mut rows);
        let conditions = self.expression.list_required_conditions();
        let superset_index = find_smallest_superset(conditions).map(|(index, _)| index);
        for (index, condition) in conditions.iter().enumerate() {
            // The superset of a leaf is exactly its matches.
            if Some(index) != superset_index || !matches!(condition, Expression::Leaf(_)) {
                condition.retain_listed_matches(Threshold::Possible, &mut rows);
            }
        }
        rows
    }

    fn find_superset_matches(&self, superset_len: usize) -> (RowSet, RowSet) {
        let rows = self.list_possible_rows(superset_len);
        let mut unverified_rows = Vec::new();
        if !self.is_exact {
            unverified_rows.extend(rows.iter().filter(|&&row| self.is_unverified(row)));
        }
        [rows, unverified_rows]
            .map(|rows| self.convert_rows(rows).to_row_set())
            .into()
    }

    fn combine_bitsets(&self) -> Bitset {
        if let Expression::Leaf(test @ RowTest::Keys { .. }) = &self.expression {
            let mut rows = Bitset::with_capacity_for(self.live_rows);
            test.visit_rows(&mut |slice| rows.insert_rows(slice));
            return rows;
        }
        let mut rows = Bitset::from_row_set(self.live_rows);
        self.expression
            .retain_matches(Threshold::Possible, &mut rows);
        rows
    }

    fn find_dense_matches(&self) -> (RowSet, RowSet) {
        let mut rows = self.combine_bitsets();
        let possible_rows = rows.to_row_set();
        if self.is_exact {
            return (possible_rows, RowSet::default());
        }
        self.expression
            .remove_matches(Threshold::Certain, &mut rows);
        (possible_rows, rows.to_row_set())
    }
}
