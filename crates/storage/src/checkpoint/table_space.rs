//! Reserves the disk space of the point and index files that the next checkpoint will write. See
//! `journal/decisions/disk-account.md`.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// The approximate ratio of the memory of a row to its size in those files.
const RESIDENT_SIZE_FACTOR: u64 = 2;

/// The part of one replica in the node's total. Dropping it releases the space.
pub(crate) struct TableSpace {
    total_bytes: Arc<AtomicU64>,
    byte_count: u64,
    written_row_count: u64,
    /// The part of `written_row_count` that a checkpoint has.
    saved_row_count: u64,
}

impl TableSpace {
    pub fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self {
            total_bytes,
            byte_count: 0,
            written_row_count: 0,
            saved_row_count: 0,
        }
    }

    pub fn record_row_write(&mut self) {
        self.written_row_count += 1;
    }

    pub fn get_written_row_count(&self) -> u64 {
        self.written_row_count
    }

    /// Records that a checkpoint has the first `written_row_count` writes.
    pub fn release_rows(&mut self, written_row_count: u64) {
        self.saved_row_count = written_row_count;
    }

    /// The replica has `row_count` rows, which take `resident_bytes` of memory.
    pub fn update_reservation(&mut self, row_count: u64, resident_bytes: u64) {
        let row_bytes = resident_bytes / RESIDENT_SIZE_FACTOR / row_count.max(1);
        let byte_count = row_bytes * row_count.min(self.written_row_count - self.saved_row_count);
        let old_byte_count = std::mem::replace(&mut self.byte_count, byte_count);
        (self.total_bytes).fetch_add(byte_count.wrapping_sub(old_byte_count), Relaxed);
    }
}

impl Drop for TableSpace {
    fn drop(&mut self) {
        self.update_reservation(0, 0);
    }
}
