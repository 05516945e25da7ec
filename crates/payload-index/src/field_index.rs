//! The index of one payload field over all rows of a replica.

mod builder;
mod resident_size;

use std::sync::Arc;

use liveshard_model::FieldType;
use liveshard_rows::{Row, RowSet, SharedArray};

use crate::{
    ValueRules,
    field_values::{FieldValues, Key, MIN_KEY, RowFlags, Term},
    keyword_prefixes::MIN_VALUE_KEY,
    pair_tree::{LeafUpdate, PairTree, ReplacedLeaves},
};
pub use builder::FieldIndexBuilder;

/// Markers in `FieldIndex::column`.
const NO_KEY: Key = 0;
const MULTIPLE_KEYS: Key = 1;

/// The work that an update leaves for later. The default leaves none.
#[derive(Clone, Copy, Debug, Default)]
pub struct UpdateMode {
    /// Whether an unscored text index keeps the former postings until `FieldIndex::purge_postings`.
    /// Filters ignore them, and nothing else reads the postings of such an index.
    pub defers_removals: bool,
    /// Patches remain until `FieldIndex::merge_patches`.
    pub leaf_update: LeafUpdate,
}

/// A column, which tests one row, and posting lists, which count and enumerate the rows of a key
/// range. `clone` is O(1), and clones share unchanged memory.
#[derive(Clone, Debug)]
pub struct FieldIndex {
    field_type: FieldType,
    /// Shared by all states of this index, and by no other index.
    pub(crate) identity: Arc<()>,
    column: SharedArray<Key, 254>,
    /// The sorted keys of the rows marked `MULTIPLE_KEYS`, which include those whose only key
    /// equals a marker.
    key_lists: SharedArray<Option<Arc<[Key]>>, 64>,
    pub(crate) postings: PairTree<Row>,
    /// The one fingerprint of each key in `postings`, for string types. A term whose key is held
    /// by another string is not indexed, so keys alone identify the indexed strings.
    pub(crate) fingerprints: PairTree<u64>,
    /// The `RowFlags` of all rows.
    pub(crate) populated_rows: RowSet,
    pub(crate) null_rows: RowSet,
    pub(crate) partial_rows: RowSet,
    v1_rows: RowSet,
    v2_rows: RowSet,
    /// The rows that have postings of former keys, and those keys, sorted.
    pub(crate) stale_rows: RowSet,
    stale_key_lists: SharedArray<Option<Arc<[Key]>>, 64>,
}

impl FieldIndex {
    pub fn new(field_type: FieldType) -> Self {
        Self {
            field_type,
            identity: Arc::default(),
            column: SharedArray::default(),
            key_lists: SharedArray::default(),
            postings: PairTree::default(),
            fingerprints: PairTree::default(),
            populated_rows: RowSet::default(),
            null_rows: RowSet::default(),
            partial_rows: RowSet::default(),
            v1_rows: RowSet::default(),
            v2_rows: RowSet::default(),
            stale_rows: RowSet::default(),
            stale_key_lists: SharedArray::default(),
        }
    }

    pub fn get_field_type(&self) -> FieldType {
        self.field_type.clone()
    }

    /// The rows that have a value that their terms do not represent.
    pub fn get_partial_rows(&self) -> &RowSet {
        &self.partial_rows
    }

    /// The lowest key of a whole value.
    pub(crate) fn get_min_value_key(&self) -> Key {
        match self.field_type {
            FieldType::PrefixKeyword => MIN_VALUE_KEY,
            _ => Key::MIN,
        }
    }

    /// The number of rows that have a value in the field.
    pub fn get_row_count(&self) -> usize {
        self.populated_rows.len()
    }

    /// The number of postings of `row`.
    pub fn get_key_count(&self, row: Row) -> usize {
        self.get_keys(row).len()
    }

    /// The rows whose terms may differ from those that `rules` give.
    pub(crate) fn get_incompatible_rows(&self, rules: ValueRules) -> &RowSet {
        match rules {
            ValueRules::V1 => &self.v2_rows,
            ValueRules::V2 => &self.v1_rows,
        }
    }

    /// The rows from `FieldValues::from_v1` or `defer_terms`, whose values must be extracted again.
    pub fn get_outdated_rows(&self) -> &RowSet {
        &self.v1_rows
    }

    /// Returns values that reproduce the row through `set_row_values`.
    pub fn get_row_values(&self, row: Row) -> FieldValues {
        let terms = self.get_keys(row).iter().map(|&key| self.get_term(key));
        FieldValues {
            terms: terms.collect(),
            flags: self.get_flags(row),
        }
    }

    /// Replaces the values of `row`. `FieldValues::default()` removes the row. Setting the
    /// current values copies no shared memory.
    pub fn set_row_values(&mut self, row: Row, values: &FieldValues) {
        self.update_row(row, values, UpdateMode::default());
    }

    /// Like `set_row_values`. No read result depends on `mode`.
    pub fn update_row(&mut self, row: Row, values: &FieldValues, mode: UpdateMode) {
        let update = mode.leaf_update;
        let stale_keys = self.replace_values(row, values, update);
        if mode.defers_removals
            && matches!(&self.field_type, FieldType::Text(params) if !params.is_scored())
            && !stale_keys.is_empty()
        {
            self.stale_rows.insert(row);
            *self.stale_key_lists.get_mut(row) = Some(stale_keys.into());
        } else {
            self.remove_postings(row, &stale_keys, update);
        }
    }

    pub fn has_stale_postings(&self) -> bool {
        !self.stale_rows.is_empty()
    }

    pub fn may_have_patches(&self) -> bool {
        self.postings.may_have_patches() || self.fingerprints.may_have_patches()
    }

    /// Merges the patches of a small part of the leaves, which the random `seed` selects.
    pub fn merge_patches(&mut self, seed: u64, replaced: &mut ReplacedLeaves) {
        self.postings.merge_patches(seed, replaced);
        self.fingerprints.merge_patches(seed, replaced);
    }

    /// Removes the stale postings of whole rows, until `posting_count` is reached.
    pub fn purge_postings(&mut self, posting_count: usize, update: LeafUpdate) {
        let mut purged_count = 0;
        for row in self.stale_rows.clone().iter() {
            purged_count += self.purge_row(row, update);
            if purged_count >= posting_count {
                break;
            }
        }
    }

    /// Returns the number of removed postings.
    fn purge_row(&mut self, row: Row, update: LeafUpdate) -> usize {
        if !self.stale_rows.contains(row) {
            return 0;
        }
        self.stale_rows.remove(row);
        let keys = self
            .stale_key_lists
            .get_mut(row)
            .take()
            .expect("a stale row has stale keys");
        self.remove_postings(row, &keys, update);
        keys.len()
    }

    /// Returns the former keys of `row`, whose postings remain.
    fn replace_values(&mut self, row: Row, values: &FieldValues, update: LeafUpdate) -> Vec<Key> {
        self.purge_row(row, update);
        let mut old_keys = self.get_keys(row).to_vec();
        let keys = self.store_values(row, values, update);
        for &key in keys
            .iter()
            .filter(|key| old_keys.binary_search(key).is_err())
        {
            self.postings.insert_pair(key, row, update);
        }
        old_keys.retain(|key| keys.binary_search(key).is_err());
        old_keys
    }

    fn remove_postings(&mut self, row: Row, keys: &[Key], update: LeafUpdate) {
        for &key in keys {
            self.postings.remove_pair(key, row, update);
            if let Some(fingerprint) = self.fingerprints.find_value(key)
                && self.postings.find_value(key).is_none()
            {
                self.fingerprints.remove_pair(key, fingerprint, update);
            }
        }
    }

    /// The element of the column that `decode_cell` needs. It is not loaded yet.
    #[inline(always)]
    pub(crate) fn get_cell(&self, row: Row) -> &Key {
        self.column.get(row).unwrap_or(&NO_KEY)
    }

    /// Returns the sorted keys of `row`.
    #[inline(always)]
    pub(crate) fn get_keys(&self, row: Row) -> &[Key] {
        self.decode_cell(row, self.get_cell(row))
    }

    /// Like `get_keys`, with the result of `get_cell`.
    #[inline(always)]
    pub(crate) fn decode_cell<'a>(&'a self, row: Row, cell: &'a Key) -> &'a [Key] {
        match *cell {
            NO_KEY => &[],
            MULTIPLE_KEYS => self
                .key_lists
                .get(row)
                .and_then(Option::as_deref)
                .expect("a row marked MULTIPLE_KEYS has a key list"),
            _ => std::slice::from_ref(cell),
        }
    }

    /// `key` must be in `postings`.
    pub(crate) fn get_term(&self, key: Key) -> Term {
        Term {
            key,
            fingerprint: self.fingerprints.find_value(key).unwrap_or_default(),
        }
    }

    /// Whether the key of `term` stands for another string in this index.
    pub(crate) fn has_collision(&self, term: Term) -> bool {
        self.fingerprints
            .find_value(term.key)
            .is_some_and(|fingerprint| fingerprint != term.fingerprint)
    }

    /// Returns whether `term` can be indexed under its key.
    fn register_term(&mut self, term: Term, update: LeafUpdate) -> bool {
        if !matches!(
            self.field_type,
            FieldType::Keyword | FieldType::PrefixKeyword | FieldType::Uuid | FieldType::Text(_)
        ) {
            return true;
        }
        let registered = self.fingerprints.find_value(term.key);
        if registered.is_none() {
            self.fingerprints
                .insert_pair(term.key, term.fingerprint, update);
        }
        registered.is_none_or(|fingerprint| fingerprint == term.fingerprint)
    }

    fn get_flags(&self, row: Row) -> RowFlags {
        RowFlags {
            is_populated: self.populated_rows.contains(row),
            is_null: self.null_rows.contains(row),
            is_partial: self.partial_rows.contains(row),
            rules: (self.v1_rows.contains(row).then_some(ValueRules::V1))
                .or(self.v2_rows.contains(row).then_some(ValueRules::V2)),
        }
    }

    /// Updates everything except `postings`, and returns the new keys of `row`.
    fn store_values(&mut self, row: Row, values: &FieldValues, update: LeafUpdate) -> Vec<Key> {
        let mut keys = Vec::new();
        let flags = self.register_terms(values, &mut keys, update);
        self.set_columns(row, &keys, flags);
        keys
    }

    /// Replaces `keys` with those of the terms that can be indexed, and returns the flags of the row.
    fn register_terms(
        &mut self,
        values: &FieldValues,
        keys: &mut Vec<Key>,
        update: LeafUpdate,
    ) -> RowFlags {
        let terms = values
            .terms
            .iter()
            .filter(|term| self.register_term(**term, update));
        keys.clear();
        keys.extend(terms.map(|term| term.key));
        let mut flags = values.flags;
        flags.is_partial |= keys.len() < values.terms.len();
        flags
    }

    fn set_columns(&mut self, row: Row, keys: &[Key], flags: RowFlags) {
        if self.get_keys(row) != keys {
            let cell = encode_cell(keys);
            let old_cell = std::mem::replace(self.column.get_mut(row), cell);
            if old_cell == MULTIPLE_KEYS || cell == MULTIPLE_KEYS {
                *self.key_lists.get_mut(row) = (cell == MULTIPLE_KEYS).then(|| keys.into());
            }
        }
        for (rows, is_member) in self
            .list_flag_sets()
            .into_iter()
            .zip(list_memberships(flags))
        {
            if is_member {
                rows.insert(row);
            } else {
                rows.remove(row);
            }
        }
    }

    fn list_flag_sets(&mut self) -> [&mut RowSet; 5] {
        [
            &mut self.populated_rows,
            &mut self.null_rows,
            &mut self.partial_rows,
            &mut self.v1_rows,
            &mut self.v2_rows,
        ]
    }
}

/// Returns whether a row with `flags` belongs to each set of `FieldIndex::list_flag_sets`.
fn list_memberships(flags: RowFlags) -> [bool; 5] {
    [
        flags.is_populated,
        flags.is_null,
        flags.is_partial,
        flags.rules == Some(ValueRules::V1),
        flags.rules == Some(ValueRules::V2),
    ]
}

/// Returns the element of `FieldIndex::column` for a row with `keys`.
fn encode_cell(keys: &[Key]) -> Key {
    match keys {
        [] => NO_KEY,
        [key] if *key >= MIN_KEY => *key,
        _ => MULTIPLE_KEYS,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_string_is_not_indexed_until_its_key_is_released() {
        let [first, second] = [1, 2].map(|fingerprint| FieldValues {
            terms: vec![Term {
                key: 7,
                fingerprint,
            }],
            flags: RowFlags {
                is_populated: true,
                ..RowFlags::default()
            },
        });
        let mut index = FieldIndex::new(FieldType::Keyword);
        index.set_row_values(0, &first);
        index.set_row_values(1, &second);
        assert!(index.has_collision(second.terms[0]));
        assert!(index.get_keys(1).is_empty());
        assert!(index.partial_rows.iter().eq([1]));

        index.set_row_values(0, &FieldValues::default());
        index.set_row_values(1, &second);
        assert_eq!(index.get_row_values(1), second);
        assert!(index.has_collision(first.terms[0]));
    }
}
