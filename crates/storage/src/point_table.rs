//! The id and the version of each row, and the index from id to row.

use std::{ops::Bound, sync::Arc};

use imbl::OrdMap;
use liveshard_model::PointId;
use liveshard_rows::{Row, RowSet, SharedArray};

const MAX_LEAF_ROWS: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct PointTable {
    pub live_rows: RowSet,
    ids: SharedArray<Option<PointId>, 64>,
    versions: SharedArray<u64, 128>,
    /// The live rows in id order, at 4 to 8 bytes each: ids are compared through `ids`. No leaf
    /// is empty. A key is at most every id of its leaf and exceeds every id of earlier leaves.
    leaves: OrdMap<PointId, Arc<[Row]>>,
}

impl PointTable {
    pub fn get_id(&self, row: Row) -> PointId {
        self.ids.get(row).copied().flatten().expect("row is live")
    }

    pub fn get_version(&self, row: Row) -> u64 {
        *self.versions.get(row).expect("row is live")
    }

    pub fn set_version(&mut self, row: Row, version: u64) {
        *self.versions.get_mut(row) = version;
    }

    pub fn find_row(&self, id: PointId) -> Option<Row> {
        let (_, leaf) = self.find_leaf(id);
        Some(leaf[self.search_leaf(leaf, id).ok()?])
    }

    /// The rows whose id is at least `start_id`, in id order.
    pub fn iterate_rows(&self, start_id: PointId) -> impl Iterator<Item = Row> {
        let (key, leaf) = self.find_leaf(start_id);
        let (Ok(position) | Err(position)) = self.search_leaf(leaf, start_id);
        let later_leaves = self.leaves.range((Bound::Excluded(key), Bound::Unbounded));
        leaf[position..]
            .iter()
            .chain(later_leaves.flat_map(|(_, leaf)| leaf.iter()))
            .copied()
    }

    pub fn insert_point(&mut self, row: Row, id: PointId, version: u64) {
        self.load_point(row, id, version);
        let (key, leaf) = self.find_leaf(id);
        let position = self.search_leaf(leaf, id).expect_err("id is absent");
        let rows = [&leaf[..position], &[row], &leaf[position..]].concat();
        if id < key {
            self.leaves.remove(&key);
        }
        let split_position = if rows.len() > MAX_LEAF_ROWS {
            rows.len() / 2
        } else {
            rows.len()
        };
        let (lower_rows, upper_rows) = rows.split_at(split_position);
        self.leaves.insert(key.min(id), lower_rows.into());
        if let Some(&first_row) = upper_rows.first() {
            self.leaves
                .insert(self.get_id(first_row), upper_rows.into());
        }
    }

    pub fn remove_point(&mut self, id: PointId) -> Option<Row> {
        let (key, leaf) = self.find_leaf(id);
        let position = self.search_leaf(leaf, id).ok()?;
        let row = leaf[position];
        let rows = [&leaf[..position], &leaf[position + 1..]].concat();
        if rows.is_empty() {
            self.leaves.remove(&key);
        } else {
            self.leaves.insert(key, rows.into());
        }
        self.live_rows.remove(row);
        Some(row)
    }

    /// Adds a point that lookups by id find only after `sort_loaded_points`.
    pub fn load_point(&mut self, row: Row, id: PointId, version: u64) {
        assert!(self.live_rows.insert(row), "row {row} is already live");
        *self.ids.get_mut(row) = Some(id);
        self.set_version(row, version);
    }

    pub fn sort_loaded_points(&mut self) {
        let mut points: Vec<_> = self
            .live_rows
            .iter()
            .map(|row| (self.get_id(row), row))
            .collect();
        points.sort_unstable();
        self.leaves = points
            .chunks(MAX_LEAF_ROWS)
            .map(|leaf| {
                (
                    leaf[0].0,
                    leaf.iter().map(|&(_, row)| row).collect::<Arc<[Row]>>(),
                )
            })
            .collect();
    }

    pub fn has_distinct_ids(&self) -> bool {
        let rows = self.leaves.values().flat_map(|leaf| leaf.iter());
        rows.map(|&row| self.get_id(row))
            .is_sorted_by(|left, right| left < right)
    }

    /// The leaf in which `id` belongs, with its key. It is empty only if the table is.
    fn find_leaf(&self, id: PointId) -> (PointId, &[Row]) {
        let entry = self
            .leaves
            .get_prev(&id)
            .or_else(|| self.leaves.iter().next());
        entry.map_or((id, &[]), |(key, leaf)| (*key, leaf))
    }

    fn search_leaf(&self, leaf: &[Row], id: PointId) -> Result<usize, usize> {
        leaf.binary_search_by_key(&id, |&row| self.get_id(row))
    }
}
