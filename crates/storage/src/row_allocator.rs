//! Assigns rows to new points.

use std::mem;

use liveshard_rows::{Row, RowSet};
use roaring::RoaringBitmap;

/// An upsert always takes a new row, so the postings of a row never change their meaning.
pub(crate) struct RowAllocator {
    /// Removed rows that postings may still contain.
    pub retired_rows: RoaringBitmap,
    /// The number of rows retired since the last attempt to free some.
    pub newly_retired_count: usize,
    free_rows: RoaringBitmap,
    next_row: Row,
}

impl RowAllocator {
    /// The postings must contain only `live_rows`.
    pub fn new(live_rows: &RowSet) -> Self {
        let next_row = live_rows.iter().last().map_or(0, |row| row + 1);
        let mut free_rows = RoaringBitmap::new();
        free_rows.insert_range(0..next_row);
        free_rows -= RoaringBitmap::from_iter(live_rows.iter());
        Self {
            retired_rows: RoaringBitmap::new(),
            newly_retired_count: 0,
            free_rows,
            next_row,
        }
    }

    /// Returns the number of live, retired and free rows.
    pub fn get_row_capacity(&self) -> u64 {
        self.next_row.into()
    }

    pub fn allocate_row(&mut self) -> Row {
        if let Some(row) = self.free_rows.min() {
            self.free_rows.remove(row);
            return row;
        }
        let next_row = self
            .next_row
            .checked_add(1)
            .expect("a replica has fewer than 2^32 rows");
        mem::replace(&mut self.next_row, next_row)
    }

    pub fn retire_row(&mut self, row: Row) {
        self.retired_rows.insert(row);
        self.newly_retired_count += 1;
    }

    /// `rows` must be retired and in no postings.
    pub fn release_rows(&mut self, rows: &RoaringBitmap) {
        self.retired_rows -= rows;
        self.free_rows |= rows;
    }
}
