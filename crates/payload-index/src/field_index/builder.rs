//! Builds the index of a field from the values of all its rows.

use liveshard_model::FieldType;
use liveshard_rows::Row;

use super::{FieldIndex, MULTIPLE_KEYS, NO_KEY, encode_cell, list_memberships};
use crate::{
    LeafUpdate,
    field_values::{FieldValues, Key, RowFlags},
};

const MAX_PENDING_ROW_COUNT: usize = 1 << 12;
const MIN_PENDING_PAIR_COUNT: usize = 1 << 16;
/// The postings are rebuilt whenever the pending pairs reach their count divided by this. Each pair
/// is then copied about 5 times, and the pending ones take 4 bytes per indexed pair.
const PENDING_PAIR_DIVISOR: usize = 4;

/// Gives the same index as `FieldIndex::set_row_values`, but updates its leaves in batches.
pub struct FieldIndexBuilder {
    index: FieldIndex,
    /// Each row with its element of the column.
    pending_rows: Vec<(Row, Key, RowFlags)>,
    pending_pairs: Vec<(Key, Row)>,
    max_pending_pair_count: usize,
    /// The keys of the latest row.
    keys: Vec<Key>,
}

impl FieldIndexBuilder {
    pub fn new(field_type: FieldType) -> Self {
        Self {
            index: FieldIndex::new(field_type),
            pending_rows: Vec::new(),
            pending_pairs: Vec::new(),
            max_pending_pair_count: MIN_PENDING_PAIR_COUNT,
            keys: Vec::new(),
        }
    }

    pub fn get_field_type(&self) -> FieldType {
        self.index.get_field_type()
    }

    /// Each row may be added once. Ascending rows are the fastest.
    pub fn add_row(&mut self, row: Row, values: &FieldValues) {
        let flags = self
            .index
            .register_terms(values, &mut self.keys, LeafUpdate::Copy);
        let cell = encode_cell(&self.keys);
        if cell == MULTIPLE_KEYS {
            *self.index.key_lists.get_mut(row) = Some(self.keys[..].into());
        }
        self.pending_rows.push((row, cell, flags));
        if self.pending_rows.len() >= MAX_PENDING_ROW_COUNT {
            self.flush_rows();
        }
        (self.pending_pairs).extend(self.keys.iter().map(|&key| (key, row)));
        if self.pending_pairs.len() >= self.max_pending_pair_count {
            self.flush_pairs();
        }
    }

    pub fn into_index(mut self) -> FieldIndex {
        self.flush_rows();
        self.flush_pairs();
        self.index
    }

    fn flush_rows(&mut self) {
        let cells = self.pending_rows.iter().map(|&(row, cell, _)| (row, cell));
        (self.index.column).set_values(cells.filter(|&(_, cell)| cell != NO_KEY));
        for (set_index, row_set) in self.index.list_flag_sets().into_iter().enumerate() {
            let members = (self.pending_rows.iter())
                .filter(|&&(_, _, flags)| list_memberships(flags)[set_index]);
            row_set.extend(members.map(|&(row, ..)| row));
        }
        self.pending_rows.clear();
    }

    fn flush_pairs(&mut self) {
        self.pending_pairs.sort_unstable();
        self.index.postings.insert_sorted_pairs(&self.pending_pairs);
        self.pending_pairs.clear();
        let pair_count = self.index.postings.count_pairs(&(Key::MIN..=Key::MAX));
        self.max_pending_pair_count = MIN_PENDING_PAIR_COUNT.max(pair_count / PENDING_PAIR_DIVISOR);
    }
}
