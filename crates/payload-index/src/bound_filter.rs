//! Evaluation of a filter on one shard: per row, as an estimate, or as the set of all matches.

use liveshard_rows::{Row, RowSet};

use crate::{
    bitset::Bitset,
    expression::{Expression, Threshold, Truth},
    row_test::{ROW_TEST_COST_NS, RowTest},
};

/// Bitset operations cost time in proportion to the shard's size. They are not used if the indexes
/// narrow the filter to fewer than one row in this many.
const SPARSE_ROW_RATIO: usize = 512;
/// The same for a single condition, whose rows need no further tests.
const SPARSE_LEAF_ROW_RATIO: usize = 64;

/// The approximate cost of the bitset operations of one condition, per 64 rows.
const WORD_COST_NS: usize = 2;

/// A `CompiledFilter` bound to the indexes of one shard.
pub struct BoundFilter<'a> {
    expression: Expression<RowTest<'a>>,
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
        let max_row_count = self
            .expression
            .get_superset_len()
            .unwrap_or(row_count)
            .min(row_count);
        let word_count = if self.is_sparse(max_row_count) {
            0
        } else {
            row_count / 64
        };
        let cost_ns =
            word_count * WORD_COST_NS + self.expression.estimate_cost_ns(max_row_count, word_count);
        Estimate {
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
            expression => match expression.get_superset_len() {
                Some(row_count) if self.is_sparse(row_count) => self.find_sparse_matches(row_count),
                _ => self.find_dense_matches(),
            },
        };
        Matches {
            possible_rows,
            unverified_rows,
        }
    }

    fn is_sparse(&self, superset_len: usize) -> bool {
        let ratio = match self.expression {
            Expression::Leaf(_) => SPARSE_LEAF_ROW_RATIO,
            _ => SPARSE_ROW_RATIO,
        };
        superset_len <= self.live_rows.len() / ratio
    }

    fn find_sparse_matches(&self, superset_len: usize) -> (RowSet, RowSet) {
        let to_row_set = |rows: &[Row]| {
            RowSet::from_words(rows.iter().map(|row| (*row as usize / 64, 1 << (row % 64))))
        };
        let mut rows = Vec::with_capacity(superset_len);
        self.expression.collect_superset(&mut rows);
        rows.sort_unstable();
        if !matches!(self.expression, Expression::Leaf(_)) {
            rows.retain(|&row| self.is_possible_match(row));
        }
        let possible_rows = to_row_set(&rows);
        rows.retain(|&row| self.is_unverified(row));
        (possible_rows, to_row_set(&rows))
    }

    fn find_dense_matches(&self) -> (RowSet, RowSet) {
        let mut rows = Bitset::from_row_set(self.live_rows);
        self.expression
            .retain_matches(Threshold::Possible, &mut rows);
        let possible_rows = rows.to_row_set();
        if self.is_exact {
            return (possible_rows, RowSet::default());
        }
        self.expression
            .remove_matches(Threshold::Certain, &mut rows);
        (possible_rows, rows.to_row_set())
    }
}

impl Expression<RowTest<'_>> {
    fn matches_row(&self, threshold: Threshold, row: Row) -> bool {
        self.meets_threshold(threshold, &|test| test.matches_row(row))
    }

    fn prefetch_row(&self, row: Row) {
        match self {
            Self::Constant(_) => {}
            Self::Leaf(test) => test.prefetch_row(row),
            Self::Not(operand) => operand.prefetch_row(row),
            Self::AtLeast { operands, .. } => {
                for operand in operands {
                    operand.prefetch_row(row);
                }
            }
        }
    }

    fn estimate_selectivity(&self, threshold: Threshold, row_count: usize) -> f64 {
        match self {
            Self::Constant(truth) => threshold.is_met_by(*truth).into(),
            Self::Leaf(test) => {
                test.get_max_row_count().min(row_count) as f64 / row_count.max(1) as f64
            }
            Self::Not(operand) => 1.0 - operand.estimate_selectivity(!threshold, row_count),
            Self::AtLeast {
                min_count,
                operands,
            } => {
                let selectivities = operands
                    .iter()
                    .map(|operand| operand.estimate_selectivity(threshold, row_count));
                if *min_count == operands.len() {
                    selectivities.product()
                } else {
                    // Markov's inequality. It is exact for a disjunction of disjoint conditions.
                    (selectivities.sum::<f64>() / *min_count as f64).min(1.0)
                }
            }
        }
    }

    /// Each leaf is enumerated or tested on `max_row_count` rows, whichever is cheaper.
    fn estimate_cost_ns(&self, max_row_count: usize, word_count: usize) -> usize {
        match self {
            Self::Constant(_) => 0,
            Self::Leaf(test) => {
                test.estimate_cost_ns()
                    .min(max_row_count * ROW_TEST_COST_NS)
                    + word_count * WORD_COST_NS
            }
            Self::Not(operand) => operand.estimate_cost_ns(max_row_count, word_count),
            Self::AtLeast { operands, .. } => operands
                .iter()
                .map(|operand| operand.estimate_cost_ns(max_row_count, word_count))
                .sum(),
        }
    }

    /// An upper bound of the number of rows that `collect_superset` appends, or `None` if the
    /// indexes cannot enumerate a superset of the possible matches.
    fn get_superset_len(&self) -> Option<usize> {
        match self {
            Self::Constant(Truth::False) => Some(0),
            Self::Constant(_) | Self::Not(_) => None,
            Self::Leaf(test) => Some(test.get_max_row_count()),
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => {
                operands.iter().filter_map(Self::get_superset_len).min()
            }
            Self::AtLeast { operands, .. } => operands.iter().map(Self::get_superset_len).sum(),
        }
    }

    /// Orders the operands of a conjunction, most selective first.
    fn get_sort_key(&self) -> usize {
        self.get_superset_len().unwrap_or(usize::MAX)
    }

    fn collect_superset(&self, rows: &mut Vec<Row>) {
        match self {
            Self::Constant(Truth::False) => {}
            Self::Constant(_) | Self::Not(_) => unreachable!("get_superset_len is None"),
            Self::Leaf(test) => test.visit_rows(&mut |slice| rows.extend_from_slice(slice)),
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => operands
                .iter()
                .min_by_key(|operand| operand.get_sort_key())
                .expect("a conjunction has operands")
                .collect_superset(rows),
            Self::AtLeast { operands, .. } => operands
                .iter()
                .for_each(|operand| operand.collect_superset(rows)),
        }
    }

    fn retain_matches(&self, threshold: Threshold, rows: &mut Bitset) {
        match self {
            Self::Constant(truth) if threshold.is_met_by(*truth) => {}
            Self::Constant(_) => *rows = rows.to_empty(),
            Self::Leaf(test) => test.retain_matches(rows),
            Self::Not(operand) => operand.remove_matches(!threshold, rows),
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => {
                let mut operands: Vec<_> = operands.iter().collect();
                operands.sort_by_cached_key(|operand| operand.get_sort_key());
                operands
                    .iter()
                    .for_each(|operand| operand.retain_matches(threshold, rows));
            }
            Self::AtLeast {
                min_count: 1,
                operands,
            } => {
                let mut unmatched_rows = rows.clone();
                operands
                    .iter()
                    .for_each(|operand| operand.remove_matches(threshold, &mut unmatched_rows));
                rows.remove_rows(&unmatched_rows);
            }
            Self::AtLeast { .. } => rows.retain_rows(
                |row| self.prefetch_row(row),
                |row| self.matches_row(threshold, row),
            ),
        }
    }

    fn remove_matches(&self, threshold: Threshold, rows: &mut Bitset) {
        let mut matches = rows.clone();
        self.retain_matches(threshold, &mut matches);
        rows.remove_rows(&matches);
    }
}
