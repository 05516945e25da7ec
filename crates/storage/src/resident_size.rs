//! Estimates the memory of a replica's points, without its memtables. See
//! `journal/decisions/memory-account.md`.

use crate::{VectorColumn, View};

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
