//! Traversal of an integer, float or datetime field in ascending or descending order.

use std::ops::RangeInclusive;

use liveshard_model::OrderValue;
use liveshard_rows::Row;

use crate::{
    FieldIndex, FieldValues, Term,
    field_values::{Key, decode_float, decode_integer},
    pair_tree::KeyRange,
};

/// The position of a value in a `FieldOrder`. Lower ranks come first in both directions.
pub type Rank = u64;

#[derive(Clone, Copy)]
pub struct FieldOrder {
    /// Otherwise the index is of integers or datetimes.
    pub is_float: bool,
    pub is_descending: bool,
}

impl FieldOrder {
    /// Returns the rank of the first value that does not precede `start_value`, or `None` if all
    /// values of the field's type do.
    pub fn find_start_rank(self, start_value: OrderValue) -> Option<Rank> {
        let term = match (self.is_float, start_value) {
            (true, OrderValue::Float(float)) => Term::from_float(float),
            (true, OrderValue::Integer(integer)) => Term::from_float(integer as f64),
            (_, OrderValue::Integer(integer)) => Term::from_integer(integer),
            (_, OrderValue::Float(float)) => {
                let integer = match self.is_descending {
                    true => (float.floor() as i128).min(i64::MAX.into()),
                    false => (float.ceil() as i128).max(i64::MIN.into()),
                };
                Term::from_integer(integer.try_into().ok()?)
            }
        };
        Some(self.apply_direction(term.key))
    }

    pub fn decode_rank(self, rank: Rank) -> OrderValue {
        let key = self.apply_direction(rank);
        match self.is_float {
            true => OrderValue::Float(decode_float(key)),
            false => OrderValue::Integer(decode_integer(key)),
        }
    }

    pub fn iterate_value_ranks(self, values: FieldValues) -> impl Iterator<Item = Rank> {
        values
            .terms
            .into_iter()
            .map(move |term| self.apply_direction(term.key))
    }

    pub fn iterate_row_ranks(self, index: &FieldIndex, row: Row) -> impl Iterator<Item = Rank> {
        index
            .get_keys(row)
            .iter()
            .map(move |&key| self.apply_direction(key))
    }

    /// Returns the lowest rank up to which `index` has `value_count` values from `start_rank`, or
    /// `Rank::MAX` if it has fewer.
    pub fn find_end_rank(self, index: &FieldIndex, start_rank: Rank, value_count: usize) -> Rank {
        let (mut low, mut high) = (start_rank, Rank::MAX);
        while low < high {
            let middle = low.midpoint(high);
            if self.count_values(index, &(start_rank..=middle)) < value_count {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    /// Returns the number of values in `ranks`, which must not be empty.
    pub fn count_values(self, index: &FieldIndex, ranks: &RangeInclusive<Rank>) -> usize {
        index.postings.count_pairs(&self.to_keys(ranks))
    }

    /// Returns the distinct rows that have a value in `ranks`, which must not be empty.
    pub fn find_rows(self, index: &FieldIndex, ranks: &RangeInclusive<Rank>) -> Vec<Row> {
        let mut rows = Vec::new();
        (index.postings).visit_values(&self.to_keys(ranks), &mut |slice| {
            rows.extend_from_slice(slice)
        });
        rows.sort_unstable();
        rows.dedup();
        rows
    }

    /// Converts a key to its rank, or a rank to its key.
    fn apply_direction(self, key: Key) -> Rank {
        if self.is_descending { !key } else { key }
    }

    fn to_keys(self, ranks: &RangeInclusive<Rank>) -> KeyRange {
        let [start, end] = [ranks.start(), ranks.end()].map(|&rank| self.apply_direction(rank));
        start.min(end)..=start.max(end)
    }
}
