//! Estimates the memory of a field index. `row_count` is always the number of live rows.

use std::sync::Arc;

use liveshard_rows::{Row, estimate_selected_bytes};

use super::{FieldIndex, Key};

const LEAF_KEY_BYTES: usize = size_of::<Key>() + size_of::<u16>();
const KEY_LIST_OVERHEAD_BYTES: usize = 2 * size_of::<Arc<[Key]>>();

impl FieldIndex {
    /// The approximate number of leaves of the postings and the fingerprints.
    pub fn estimate_leaf_count(&self) -> usize {
        self.postings.estimate_leaf_count() + self.fingerprints.estimate_leaf_count()
    }

    pub fn estimate_resident_bytes(&self, row_count: usize) -> usize {
        row_count * size_of::<Key>()
            + self.estimate_posting_bytes()
            + self.estimate_fingerprint_bytes()
            + self.estimate_key_list_bytes(row_count)
    }

    /// The memory that `newer`, a later state of this index, does not share.
    pub fn estimate_unshared_bytes(&self, newer: &Self, row_count: usize) -> usize {
        let (postings, fingerprints) = (&self.postings, &self.fingerprints);
        let is_key_list_replaced = |rank| {
            let (_, &row) = (postings.find_pair_at(rank)).expect("`rank` is below `pair_count`");
            !std::ptr::eq(self.get_keys(row), newer.get_keys(row))
        };
        let key_list_bytes = match self.estimate_key_list_bytes(row_count) {
            0 => 0,
            total_bytes => estimate_selected_bytes(
                total_bytes,
                postings.get_pair_count(),
                is_key_list_replaced,
            ),
        };
        key_list_bytes
            + self.column.estimate_unshared_bytes(&newer.column)
            + self.key_lists.estimate_unshared_bytes(&newer.key_lists)
            + postings.estimate_unshared_bytes(&newer.postings, self.estimate_posting_bytes())
            + fingerprints
                .estimate_unshared_bytes(&newer.fingerprints, self.estimate_fingerprint_bytes())
    }

    /// Keys without a fingerprint count as distinct.
    fn estimate_posting_bytes(&self) -> usize {
        let pair_count = self.postings.get_pair_count();
        let key_count = match self.fingerprints.get_pair_count() {
            0 => pair_count,
            key_count => key_count,
        };
        pair_count * size_of::<Row>() + key_count * LEAF_KEY_BYTES
    }

    fn estimate_fingerprint_bytes(&self) -> usize {
        self.fingerprints.get_pair_count() * (LEAF_KEY_BYTES + size_of::<u64>())
    }

    fn estimate_key_list_bytes(&self, row_count: usize) -> usize {
        let further_key_count =
            (self.postings.get_pair_count()).saturating_sub(self.populated_rows.len());
        further_key_count * size_of::<Key>()
            + further_key_count.min(row_count) * KEY_LIST_OVERHEAD_BYTES
    }
}
