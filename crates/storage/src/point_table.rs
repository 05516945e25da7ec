//! The id and the version of each row, and the index from id to row.

use std::{ops::Bound, sync::Arc};

use imbl::OrdMap;
use liveshard_model::PointId;
use liveshard_rows::{Row, RowSet, SharedArray, estimate_selected_bytes, prefetch_address};
use uuid::Uuid;

const MAX_LEAF_LEN: usize = if cfg!(test) { 4 } else { 128 };

/// The id of each row, at 8 bytes for an integer and 16 for a UUID.
#[derive(Clone, Default)]
struct IdColumn {
    low_words: SharedArray<u64, 126>,
    /// Meaningful only for `uuid_rows`.
    high_words: SharedArray<u64, 126>,
    uuid_rows: RowSet,
}

impl IdColumn {
    fn get_id(&self, row: Row) -> PointId {
        let get_word = |words: &SharedArray<u64, 126>| *words.get(row).expect("row has an id");
        let low_word = get_word(&self.low_words);
        match self.uuid_rows.contains(row) {
            true => PointId::Uuid(Uuid::from_u64_pair(get_word(&self.high_words), low_word)),
            false => PointId::Integer(low_word),
        }
    }

    fn set_id(&mut self, row: Row, id: PointId) {
        let low_word = self.low_words.get_mut(row);
        match id {
            PointId::Integer(value) => {
                self.uuid_rows.remove(row);
                *low_word = value;
            }
            PointId::Uuid(uuid) => {
                self.uuid_rows.insert(row);
                (*self.high_words.get_mut(row), *low_word) = uuid.as_u64_pair();
            }
        }
    }

    /// The rows of `ids` have never had an id.
    fn load_ids(&mut self, ids: impl Iterator<Item = (Row, PointId)> + Clone) {
        self.low_words
            .set_values(ids.clone().map(|(row, id)| match id {
                PointId::Integer(value) => (row, value),
                PointId::Uuid(uuid) => (row, uuid.as_u64_pair().1),
            }));
        let high_words = ids.filter_map(|(row, id)| match id {
            PointId::Integer(_) => None,
            PointId::Uuid(uuid) => Some((row, uuid.as_u64_pair().0)),
        });
        self.uuid_rows
            .extend(high_words.clone().map(|(row, _)| row));
        self.high_words.set_values(high_words);
    }
}

/// A search reads the id of `row`, which is a cache miss, only if `id_prefix` matches.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct LeafEntry {
    id_prefix: u64,
    row: Row,
}

impl LeafEntry {
    fn new(id: PointId, row: Row) -> Self {
        let id_prefix = compute_id_prefix(id);
        Self { id_prefix, row }
    }
}

/// A greater id has an equal or greater prefix.
fn compute_id_prefix(id: PointId) -> u64 {
    const UUID_BIT: u64 = 1 << 63;
    match id {
        PointId::Integer(value) => value >> 1,
        PointId::Uuid(uuid) => UUID_BIT | uuid.as_u64_pair().0 >> 1,
    }
}

#[derive(Clone, Default)]
pub(crate) struct PointTable {
    pub live_rows: RowSet,
    ids: IdColumn,
    versions: SharedArray<u64, 126>,
    /// The live rows in id order. No leaf is empty. A key is at most every id of its leaf and
    /// exceeds every id of earlier leaves.
    leaves: OrdMap<PointId, Arc<[LeafEntry]>>,
    /// Inclusive bounds on the hashes of all ids. Shards own disjoint hash ranges, so a lookup
    /// rejects the id of another shard without a search.
    hash_bounds: Option<(u64, u64)>,
}

impl PointTable {
    pub fn get_id(&self, row: Row) -> PointId {
        self.ids.get_id(row)
    }

    pub fn get_version(&self, row: Row) -> u64 {
        *self.versions.get(row).expect("row is live")
    }

    pub fn prefetch_point(&self, row: Row) {
        for words in [&self.ids.low_words, &self.versions] {
            words.get(row).inspect(|&word| prefetch_address(word));
        }
    }

    /// The memory that `newer`, a later state of this table, does not share.
    pub fn estimate_unshared_bytes(&self, newer: &Self) -> usize {
        let (ids, row_count) = (&self.ids, self.live_rows.len());
        // The last id of a vacant row selects a leaf as well as a live one.
        let is_leaf_replaced = |row| {
            let row = row as Row;
            let id = (ids.low_words.get(row)).map_or(PointId::Integer(0), |_| ids.get_id(row));
            !std::ptr::eq(self.find_leaf(id).1, newer.find_leaf(id).1)
        };
        estimate_selected_bytes(
            row_count * size_of::<LeafEntry>(),
            row_count,
            is_leaf_replaced,
        ) + ids.low_words.estimate_unshared_bytes(&newer.ids.low_words)
            + ids
                .high_words
                .estimate_unshared_bytes(&newer.ids.high_words)
            + self.versions.estimate_unshared_bytes(&newer.versions)
    }

    pub fn set_version(&mut self, row: Row, version: u64) {
        *self.versions.get_mut(row) = version;
    }

    pub fn find_row(&self, id: PointId) -> Option<Row> {
        self.hash_bounds
            .filter(|&(min, max)| (min..=max).contains(&id.compute_hash()))?;
        let (_, leaf) = self.find_leaf(id);
        Some(leaf[self.search_leaf(leaf, id).ok()?].row)
    }

    /// The rows whose id is at least `start_id`, in id order.
    pub fn iterate_rows(&self, start_id: PointId) -> impl Iterator<Item = Row> {
        let (key, leaf) = self.find_leaf(start_id);
        let (Ok(position) | Err(position)) = self.search_leaf(leaf, start_id);
        let later_leaves = self.leaves.range((Bound::Excluded(key), Bound::Unbounded));
        leaf[position..]
            .iter()
            .chain(later_leaves.flat_map(|(_, leaf)| leaf.iter()))
            .map(|entry| entry.row)
    }

    /// Returns the previous row of `id`, which is no longer live.
    pub fn insert_point(&mut self, row: Row, id: PointId, version: u64) -> Option<Row> {
        assert!(self.live_rows.insert(row), "row {row} is already live");
        self.ids.set_id(row, id);
        self.set_version(row, version);
        self.extend_hash_bounds(id);
        self.replace_entry(id, Some(row))
    }

    pub fn remove_point(&mut self, id: PointId) -> Option<Row> {
        self.replace_entry(id, None)
    }

    /// Adds rows, each with its id and version, to a table from which none has been removed. Lookups by
    /// id find them only after `sort_loaded_points`. Returns whether all rows were distinct and new.
    pub fn load_points(
        &mut self,
        points: impl ExactSizeIterator<Item = (Row, PointId, u64)> + Clone,
    ) -> bool {
        let expected_row_count = self.live_rows.len() + points.len();
        self.live_rows.extend(points.clone().map(|(row, ..)| row));
        self.ids
            .load_ids(points.clone().map(|(row, id, _)| (row, id)));
        self.versions
            .set_values(points.clone().map(|(row, _, version)| (row, version)));
        points.for_each(|(_, id, _)| self.extend_hash_bounds(id));
        self.live_rows.len() == expected_row_count
    }

    fn extend_hash_bounds(&mut self, id: PointId) {
        let hash = id.compute_hash();
        let (min, max) = self.hash_bounds.unwrap_or((hash, hash));
        self.hash_bounds = Some((min.min(hash), max.max(hash)));
    }

    /// Returns whether their ids are distinct.
    pub fn sort_loaded_points(&mut self) -> bool {
        let mut entries = Vec::with_capacity(self.live_rows.len());
        entries.extend((self.live_rows.iter()).map(|row| LeafEntry::new(self.get_id(row), row)));
        let compare_ids = |&left: &LeafEntry, &right: &LeafEntry| {
            ({ left.id_prefix }.cmp(&{ right.id_prefix }))
                .then_with(|| self.get_id(left.row).cmp(&self.get_id(right.row)))
        };
        entries.sort_unstable_by(compare_ids);
        let is_distinct = entries.is_sorted_by(|left, right| compare_ids(left, right).is_lt());
        let create_leaf = |leaf: &[LeafEntry]| (self.get_id(leaf[0].row), Arc::<[_]>::from(leaf));
        self.leaves = entries.chunks(MAX_LEAF_LEN).map(create_leaf).collect();
        is_distinct
    }

    /// Maps `id` to `row`, or to nothing, and returns its previous row.
    fn replace_entry(&mut self, id: PointId, row: Option<Row>) -> Option<Row> {
        let (key, leaf) = self.find_leaf(id);
        let (positions, previous_row) = match self.search_leaf(leaf, id) {
            Ok(position) => (position..position + 1, Some(leaf[position].row)),
            Err(_) if row.is_none() => return None,
            Err(position) => (position..position, None),
        };
        let entries: Arc<[LeafEntry]> = (leaf[..positions.start].iter().copied())
            .chain(row.map(|row| LeafEntry::new(id, row)))
            .chain(leaf[positions.end..].iter().copied())
            .collect();
        if id < key || entries.is_empty() {
            self.leaves.remove(&key);
        }
        if entries.len() > MAX_LEAF_LEN {
            let (lower_entries, upper_entries) = entries.split_at(entries.len() / 2);
            self.leaves.insert(key.min(id), lower_entries.into());
            self.leaves
                .insert(self.get_id(upper_entries[0].row), upper_entries.into());
        } else if !entries.is_empty() {
            self.leaves.insert(key.min(id), entries);
        }
        self.live_rows.remove(previous_row?);
        previous_row
    }

    /// The leaf in which `id` belongs, with its key. It is empty only if the table is.
    fn find_leaf(&self, id: PointId) -> (PointId, &[LeafEntry]) {
        let entry = self
            .leaves
            .get_prev(&id)
            .or_else(|| self.leaves.iter().next());
        entry.map_or((id, &[]), |(key, leaf)| (*key, leaf))
    }

    fn search_leaf(&self, leaf: &[LeafEntry], id: PointId) -> Result<usize, usize> {
        let prefix = compute_id_prefix(id);
        leaf.binary_search_by(|&LeafEntry { id_prefix, row }| {
            (id_prefix.cmp(&prefix)).then_with(|| self.get_id(row).cmp(&id))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn table_matches_a_map_when_ids_share_prefixes_and_rows_are_reused() {
        let mut generator = ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (PointTable::default(), BTreeMap::new());
        for _ in 0..5_000 {
            let number = generator.random_range(0..20);
            let id = match generator.random_range(0..4) {
                0 => PointId::Integer(number),
                1 => PointId::Integer(u64::MAX - number),
                2 => PointId::Uuid(Uuid::from_u64_pair(0, number)),
                _ => PointId::Uuid(Uuid::from_u64_pair(u64::MAX - number, 7)),
            };
            assert_eq!(table.find_row(id), expected.get(&id).copied());
            if generator.random_bool(0.5) {
                let row = (0..).find(|&row| !table.live_rows.contains(row)).unwrap();
                assert_eq!(table.insert_point(row, id, 0), expected.insert(id, row));
            } else {
                assert_eq!(table.remove_point(id), expected.remove(&id));
            }
            let points = table.iterate_rows(id).map(|row| (table.get_id(row), row));
            assert!(points.eq(expected.range(id..).map(|(&id, &row)| (id, row))));
            assert_eq!(table.live_rows.len(), expected.len());
        }
    }
}
