//! Estimates the memory of a replica's points, without its memtables. See
//! `journal/decisions/memory-account.md`.

use std::{collections::BTreeSet, ptr, sync::Arc};

use liveshard_runtime::MIN_REPLICA_BYTES;

use crate::{VectorColumn, View};

/// The partly used leaves of a vector column or a field index that has any row.
const MIN_COLUMN_BYTES: u64 = 6 << 10;
/// The id, the version and the entry in the id order.
const POINT_BYTES: u64 = 48;
/// The sequence, the offset and the checksum of a payload or a vector.
const RECORD_BYTES: u64 = 24;
/// The codes of a vector that is in no segment yet take this, and 2 bits per dimension.
const MIN_CODE_BYTES: u64 = 64;
/// What a row without a point keeps in the arrays of ids and versions, of one log, and of one field index.
const VACANT_POINT_BYTES: u64 = 16;
const VACANT_RECORD_BYTES: u64 = 12;
const VACANT_FIELD_BYTES: u64 = 8;

impl View {
    /// The memory that does not grow with the rows.
    pub(crate) fn estimate_overhead_bytes(&self) -> u64 {
        let vector_columns =
            (self.iterate_vector_columns()).filter(|column| !column.rows.is_empty());
        let indexes = (self.field_indexes.iter()).filter(|(_, index)| index.get_row_count() > 0);
        MIN_REPLICA_BYTES + MIN_COLUMN_BYTES * (vector_columns.count() + indexes.count()) as u64
    }

    /// Arrays keep their size for the `row_capacity` rows that have had points, until new points reuse
    /// them. In the child of a split, those are the rows of its whole parent.
    pub(crate) fn estimate_vacant_bytes(&self, row_capacity: u64) -> u64 {
        let row_bytes = VACANT_POINT_BYTES
            + VACANT_RECORD_BYTES * (1 + self.iterate_vector_columns().count() as u64)
            + VACANT_FIELD_BYTES * self.field_indexes.len() as u64;
        row_capacity.saturating_sub(self.get_live_rows().len() as u64) * row_bytes
    }

    /// The memory of the live rows.
    pub(crate) fn estimate_resident_bytes(&self) -> u64 {
        let row_count = self.get_live_rows().len();
        let field_bytes = (self.field_indexes.iter())
            .map(|(_, index)| index.estimate_resident_bytes(row_count) as u64);
        let column_bytes = self.iterate_vector_columns().map(estimate_column_bytes);
        row_count as u64 * (POINT_BYTES + RECORD_BYTES)
            + field_bytes.chain(column_bytes).sum::<u64>()
    }

    /// The memory that `newer`, a later view of the same replica, does not share. It includes memtables.
    pub(crate) fn estimate_unshared_bytes(&self, newer: &Self) -> u64 {
        let row_count = self.get_live_rows().len();
        let field_bytes =
            (self.field_indexes.iter()).map(|(path, index)| match newer.get_field_index(path) {
                Some(newer_index) => index.estimate_unshared_bytes(newer_index, row_count),
                None => index.estimate_resident_bytes(row_count),
            });
        let column_bytes = (self.columns.iter().zip(&newer.columns))
            .filter(|(column, newer)| !Arc::ptr_eq(column, newer))
            .map(|(column, newer)| {
                column.log.estimate_unshared_bytes(&newer.log)
                    + estimate_unshared_posting_bytes(column, newer)
            });
        (self.points.estimate_unshared_bytes(&newer.points) + field_bytes.sum::<usize>()) as u64
            + self.payloads.estimate_unshared_bytes(&newer.payloads)
            + column_bytes.sum::<u64>()
    }
}

/// The size of the postings of `column` that merges have replaced in `newer`.
fn estimate_unshared_posting_bytes(column: &VectorColumn, newer: &VectorColumn) -> u64 {
    let newer_blocks = newer.groups.iter().flat_map(|group| group.iterate_blocks());
    let shared_addresses = BTreeSet::from_iter(newer_blocks.map(|block| block.rows.as_ptr()));
    let dense_bytes = column.groups.iter().map(|group| {
        let (mut entry_count, mut unshared_count) = (0, 0);
        for block in group.iterate_blocks() {
            entry_count += block.rows.len() as u64;
            if !shared_addresses.contains(&block.rows.as_ptr()) {
                unshared_count += block.rows.len() as u64;
            }
        }
        group.measure_merged_postings().1 / entry_count.max(1) * unshared_count
    });
    let newer_parts = newer.get_sparse_index().get_parts();
    let sparse_bytes = (column.get_sparse_index().get_parts().iter())
        .map(|part| part.get_segment())
        .filter(|&segment| !(newer_parts.iter()).any(|part| ptr::eq(part.get_segment(), segment)))
        .map(|segment| segment.estimate_resident_bytes() as u64);
    dense_bytes.chain(sparse_bytes).sum()
}

fn estimate_column_bytes(column: &VectorColumn) -> u64 {
    let (mut segment_row_count, mut segment_bytes) = (0, 0);
    for group in &column.groups {
        let (row_count, byte_count) = group.measure_merged_postings();
        segment_row_count += row_count;
        segment_bytes += byte_count;
    }
    for part in column.get_sparse_index().get_parts() {
        segment_row_count += part.get_segment().get_rows().len() as u64;
        segment_bytes += part.get_segment().estimate_resident_bytes() as u64;
    }
    let row_count = column.rows.len() as u64;
    let code_bytes = match row_count.checked_sub(segment_row_count) {
        Some(_) if column.get_params().is_multi => 0,
        Some(other_row_count) => {
            let dimension = column.get_params().dimension as u64;
            segment_bytes + other_row_count * (MIN_CODE_BYTES + dimension / 4)
        }
        // Until merges free them, the rows that have moved to another codebook are in both groups.
        None if column.groups.len() > 1 => segment_bytes,
        None => segment_bytes / segment_row_count * row_count,
    };
    row_count * RECORD_BYTES + code_bytes
}
