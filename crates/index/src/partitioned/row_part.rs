//! The lists and the refinements of one range of rows in one level.

use bytemuck::cast_slice;
use bytes::Bytes;
use liveshard_rows::Row;

use crate::{
    centroids::ListId,
    segment::{RowWord, build_row_words, concatenate_aligned},
};

/// What a row has apart from its two entries.
#[derive(Clone, Copy)]
pub struct RowRecord<'a> {
    pub row: Row,
    /// The primary list is first.
    pub lists: &'a [ListId; 2],
    pub refinement: &'a [u8],
}

/// `clone` is O(1).
#[derive(Clone, Default)]
pub struct RowPart {
    row_count: usize,
    refinement_bytes: usize,
    /// The end of the row words in `bytes`. The lists and the refinements follow, by ordinal.
    lists_offset: usize,
    bytes: Bytes,
}

impl RowPart {
    pub fn from_records<'a>(records: impl Iterator<Item = RowRecord<'a>>) -> Self {
        let mut records = Vec::from_iter(records);
        records.sort_by_key(|record| record.row);
        let row_words = build_row_words(&records, |record| record.row);
        let lists = Vec::from_iter(records.iter().map(|record| *record.lists));
        let arrays: [&[u8]; 2] = [cast_slice(&row_words), cast_slice(&lists)];
        let refinements = records.iter().map(|record| record.refinement);
        Self {
            row_count: records.len(),
            refinement_bytes: records.first().map_or(0, |record| record.refinement.len()),
            lists_offset: arrays[0].len(),
            bytes: concatenate_aligned(arrays.into_iter().chain(refinements)),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline(always)]
    pub fn get_row_words(&self) -> &[RowWord] {
        match self.row_count {
            // An empty `Bytes` need not be aligned.
            0 => &[],
            _ => cast_slice(&self.bytes[..self.lists_offset]),
        }
    }

    /// Loads nothing. `ordinal` is the index of `row` among the rows of the part.
    #[inline(always)]
    pub fn get_record(&self, row: Row, ordinal: usize) -> RowRecord<'_> {
        let list_bytes = self.row_count * size_of::<[ListId; 2]>();
        let (lists, refinements) = self.bytes[self.lists_offset..].split_at(list_bytes);
        RowRecord {
            row,
            lists: &cast_slice(lists)[ordinal],
            refinement: &refinements[ordinal * self.refinement_bytes..][..self.refinement_bytes],
        }
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = RowRecord<'_>> {
        (self.get_row_words().iter())
            .flat_map(|word| word.iterate_rows(u64::MAX))
            .map(|(row, ordinal)| self.get_record(row, ordinal))
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.bytes.len()
    }
}
