//! The entries of one range of lists in one level.

use std::{ops::Range, sync::Arc};

use bytemuck::cast_slice;
use bytes::Bytes;
use liveshard_payload_index::{ColumnEncoder, EntryBlock, EntryColumns};
use liveshard_rows::Row;

use crate::{centroids::ListId, segment::concatenate_aligned};

/// A list, and the rows and the bytes of some of its entries.
pub type Run<'a> = (ListId, &'a [Row], &'a [u8]);

/// Sorted by list and row. `clone` is O(1).
#[derive(Clone)]
pub struct EntryPart {
    first_list: ListId,
    entry_bytes: usize,
    pub entries: Bytes,
    rows: Bytes,
    /// The first entry index of each list, then the entry count.
    run_starts: Bytes,
    pub columns: Option<Arc<EntryColumns>>,
}

impl EntryPart {
    /// `runs` belong to `lists`. Sequences in ascending order are merged instead of sorted.
    pub fn from_runs<'a>(
        lists: Range<ListId>,
        entry_bytes: usize,
        runs: impl Iterator<Item = Run<'a>> + Clone,
        is_retained: impl Fn(Row) -> bool,
    ) -> Self {
        let mut inputs = Vec::with_capacity(runs.clone().map(|(_, rows, _)| rows.len()).sum());
        let mut run_starts = vec![0_u32; lists.len() + 1];
        for (list, rows, entries) in runs {
            let (offset, previous_count) = (list - lists.start, inputs.len());
            let entries = rows.iter().zip(entries.chunks_exact(entry_bytes));
            let entries = entries.filter(|&(&row, _)| is_retained(row));
            inputs.extend(entries.map(|(&row, entry)| (offset, row, entry)));
            run_starts[offset as usize + 1] += (inputs.len() - previous_count) as u32;
        }
        inputs.sort_by_key(|&(offset, row, _)| u64::from(offset) << 32 | u64::from(row));
        for offset in 0..lists.len() {
            run_starts[offset + 1] += run_starts[offset];
        }
        let rows = Vec::from_iter(inputs.iter().map(|&(_, row, _)| row));
        let arrays: [&[u8]; 2] = [cast_slice(&rows), cast_slice(&run_starts)];
        let entries = inputs.iter().map(|&(.., entry)| entry);
        let mut bytes = concatenate_aligned(entries.chain(arrays));
        Self {
            first_list: lists.start,
            entry_bytes,
            entries: bytes.split_to(inputs.len() * entry_bytes),
            rows: bytes.split_to(arrays[0].len()),
            run_starts: bytes,
            columns: None,
        }
    }

    pub fn encode_columns(&mut self, encoder: &ColumnEncoder) {
        let columns = encoder.encode_columns(self.get_rows(), self.columns.as_deref());
        self.columns = Some(Arc::new(columns));
    }

    #[inline(always)]
    pub fn get_rows(&self) -> &[Row] {
        match self.rows.is_empty() {
            // An empty `Bytes` need not be aligned.
            true => &[],
            false => cast_slice(&self.rows),
        }
    }

    #[inline(always)]
    pub fn to_block(&self) -> EntryBlock<'_> {
        EntryBlock {
            rows: self.get_rows(),
            columns: self.columns.as_deref(),
        }
    }

    /// Returns the first entry index of `list` and of the next list, without loading them.
    #[inline(always)]
    pub fn get_run_bounds(&self, list: ListId) -> &[u32; 2] {
        let starts: &[u32] = cast_slice(&self.run_starts);
        let bounds = starts[(list - self.first_list) as usize..].first_chunk();
        bounds.expect("the part has the list")
    }

    #[inline(always)]
    pub fn get_entry(&self, entry_index: usize) -> &[u8] {
        &self.entries[entry_index * self.entry_bytes..][..self.entry_bytes]
    }

    pub fn iterate_runs(&self) -> impl Iterator<Item = Run<'_>> + Clone {
        let starts: &[u32] = cast_slice(&self.run_starts);
        (self.first_list..)
            .zip(starts.windows(2))
            .map(|(list, bounds)| {
                let (start, end) = (bounds[0] as usize, bounds[1] as usize);
                let entries = &self.entries[start * self.entry_bytes..end * self.entry_bytes];
                (list, &self.get_rows()[start..end], entries)
            })
    }

    pub fn get_resident_bytes(&self) -> usize {
        let column_bytes = self
            .columns
            .as_deref()
            .map(EntryColumns::get_resident_bytes);
        self.entries.len() + self.rows.len() + self.run_starts.len() + column_bytes.unwrap_or(0)
    }
}
