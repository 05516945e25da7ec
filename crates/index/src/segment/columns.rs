//! The filter columns of a segment. They are derived data, and no part of its stored form.

use std::sync::Arc;

use liveshard_payload_index::{ColumnEncoder, EntryBlock, EntryColumns};
use liveshard_rows::Row;

use super::{PostingSegment, search_ordinal};

pub struct SegmentColumns {
    pub entry_columns: EntryColumns,
    /// By ordinal.
    secondary_entries: Arc<[u32]>,
}

impl PostingSegment {
    /// Returns a segment with the same postings, and with new or updated columns.
    pub fn encode_columns(&self, encoder: &ColumnEncoder) -> Self {
        let (sections, previous) = (self.get_sections(), self.columns.as_deref());
        let list_secondary_entries = || {
            let mut entries = vec![0; self.get_row_count()];
            for (&row, entry_index) in sections.entry_rows.iter().zip(0_u32..) {
                // The sum of both indexes, minus the primary one.
                let sum: &mut u32 = &mut entries[sections.find_ordinal(row)];
                *sum = sum.wrapping_add(entry_index);
            }
            let sums = entries.into_iter().zip(sections.primary_entries);
            (sums.map(|(sum, &primary)| sum.wrapping_sub(primary))).collect()
        };
        let columns = SegmentColumns {
            entry_columns: encoder.encode_columns(sections.entry_rows, sections.columns),
            secondary_entries: previous.map_or_else(list_secondary_entries, |columns| {
                columns.secondary_entries.clone()
            }),
        };
        Self {
            header: self.header,
            bytes: self.bytes.clone(),
            columns: Some(Box::new(columns)),
        }
    }

    pub fn to_block(&self) -> EntryBlock<'_> {
        self.get_sections().to_block()
    }

    /// Applies `EntryColumns::mark_entry_changed` to the entries of `row`, if there are any.
    pub fn mark_row_changed(&self, row: Row) {
        if let Some(columns) = &self.columns
            && let sections = self.get_sections()
            && let Some(ordinal) = search_ordinal(sections.row_words, row)
        {
            for entries in [sections.primary_entries, &columns.secondary_entries] {
                (columns.entry_columns).mark_entry_changed(entries[ordinal] as usize);
            }
        }
    }

    /// The size of the postings and the columns.
    pub fn get_resident_bytes(&self) -> usize {
        let column_bytes = self.columns.as_deref().map_or(0, |columns| {
            columns.entry_columns.get_resident_bytes() + size_of_val(&*columns.secondary_entries)
        });
        self.bytes.len() + column_bytes
    }
}
