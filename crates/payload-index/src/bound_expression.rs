//! The recursive operations on an expression whose leaves are bound to the indexes of one shard.

use liveshard_rows::{Bitset, Row};

use crate::{
    expression::{Expression, Threshold, Truth},
    row_test::{ROW_TEST_COST_NS, RowTest},
};

/// Testing this many rows is cheaper than the tree lookups that might find a smaller superset.
pub(crate) const SMALL_SUPERSET_LEN: usize = 256;

/// The approximate cost of the bitset operations of one condition, per 64 rows.
pub(crate) const WORD_COST_NS: usize = 2;

/// Returns the index and the superset length of the condition that a conjunction enumerates.
pub(crate) fn find_smallest_superset(conditions: &[Expression<RowTest>]) -> Option<(usize, usize)> {
    let mut best = None;
    for (index, condition) in conditions.iter().enumerate() {
        if let Some(len) = condition.get_superset_len()
            && best.is_none_or(|(_, best_len)| len < best_len)
        {
            best = Some((index, len));
            if len <= SMALL_SUPERSET_LEN {
                break;
            }
        }
    }
    best
}

impl Expression<RowTest<'_>> {
    /// The operands of a conjunction, or else the expression itself.
    pub(crate) fn list_required_conditions(&self) -> &[Self] {
        match self {
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => operands,
            _ => std::slice::from_ref(self),
        }
    }

    pub(crate) fn retain_listed_matches(&self, threshold: Threshold, rows: &mut Vec<Row>) {
        match self {
            Self::Leaf(test) => test.retain_listed_matches(rows),
            _ => {
                rows.iter().for_each(|&row| self.prefetch_row(row));
                rows.retain(|&row| self.matches_row(threshold, row));
            }
        }
    }

    pub(crate) fn matches_row(&self, threshold: Threshold, row: Row) -> bool {
        self.meets_threshold(threshold, &|test| test.matches_row(row))
    }

    pub(crate) fn prefetch_row(&self, row: Row) {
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

    pub(crate) fn estimate_selectivity(&self, threshold: Threshold, row_count: usize) -> f64 {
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
    pub(crate) fn estimate_cost_ns(&self, max_row_count: usize, word_count: usize) -> usize {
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
    pub(crate) fn get_superset_len(&self) -> Option<usize> {
        match self {
            Self::Constant(Truth::False) => Some(0),
            Self::Constant(_) | Self::Not(_) => None,
            Self::Leaf(test) => Some(test.get_max_row_count()),
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => {
                find_smallest_superset(operands).map(|(_, len)| len)
            }
            Self::AtLeast { operands, .. } => operands.iter().map(Self::get_superset_len).sum(),
        }
    }

    /// Orders the operands of a conjunction, most selective first.
    pub(crate) fn get_sort_key(&self) -> usize {
        self.get_superset_len().unwrap_or(usize::MAX)
    }

    pub(crate) fn collect_superset(&self, rows: &mut Vec<Row>) {
        match self {
            Self::Constant(Truth::False) => {}
            Self::Constant(_) | Self::Not(_) => unreachable!("get_superset_len is None"),
            Self::Leaf(test) => test.visit_rows(&mut |slice| rows.extend_from_slice(slice)),
            Self::AtLeast {
                min_count,
                operands,
            } if *min_count == operands.len() => {
                let (index, _) =
                    find_smallest_superset(operands).expect("get_superset_len is not None");
                operands[index].collect_superset(rows);
            }
            Self::AtLeast { operands, .. } => operands
                .iter()
                .for_each(|operand| operand.collect_superset(rows)),
        }
    }

    pub(crate) fn retain_matches(&self, threshold: Threshold, rows: &mut Bitset) {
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
            Self::AtLeast { .. } => {
                rows.retain_rows(|rows| self.retain_listed_matches(threshold, rows))
            }
        }
    }

    pub(crate) fn remove_matches(&self, threshold: Threshold, rows: &mut Bitset) {
        let mut matches = rows.clone();
        self.retain_matches(threshold, &mut matches);
        rows.remove_rows(&matches);
    }
}
