//! The entries of one range of lists in one level.

use std::{ops::Range, sync::Arc};

use bytemuck::cast_slice;
use bytes::Bytes;
use liveshard_payload_index::{ColumnEncoder, EntryBlock, EntryColumns};
use liveshard_rows::{CACHE_LINE_BYTES, Row};

use crate::{centroids::ListId, segment::concatenate_aligned};

/// One input of a merge.
pub struct PartInput<'a, Runs> {
    pub block: EntryBlock<'a>,
    pub entries: &'a [u8],
    /// Yields ascending lists, each with the indexes of its entries.
    pub runs: Runs,
}

/// Sorted by list and row. `clone` is O(1).
#[derive(Clone)]
pub struct EntryPart {
    first_list: ListId,
    entry_bytes: usize,
    pub entries: Bytes,
    rows: Bytes,
    /// The first entry index of each list, then the entry count.
    run_starts: Bytes,
    pub columns: Arc<EntryColumns>,
}

impl EntryPart {
    /// The runs of `inputs` belong to `lists`.
    pub fn from_inputs(
        lists: Range<ListId>,
        entry_bytes: usize,
        inputs: &[PartInput<impl Iterator<Item = (ListId, Range<usize>)> + Clone>],
        is_retained: impl Fn(Row) -> bool,
        encoder: &ColumnEncoder,
    ) -> Self {
        let runs = inputs.iter().flat_map(|input| input.runs.clone());
        // Each element has a list and a row, then an input index and an entry index.
        let mut origins = Vec::with_capacity(runs.map(|(_, indexes)| indexes.len()).sum());
        let mut run_starts = vec![0_u32; lists.len() + 1];
        for (input, input_index) in inputs.iter().zip(0_u32..) {
            for (list, entry_indexes) in input.runs.clone() {
                let previous_count = origins.len();
                let entries = input.block.rows[entry_indexes.clone()]
                    .iter()
                    .zip(entry_indexes);
                origins.extend(entries.filter(|&(&row, _)| is_retained(row)).map(
                    |(&row, index)| {
                        (
                            u64::from(list) << 32 | u64::from(row),
                            input_index,
                            index as u32,
                        )
                    },
                ));
                run_starts[(list - lists.start) as usize + 1] +=
                    (origins.len() - previous_count) as u32;
            }
        }
        // The stable sort merges the sorted sequences of the inputs.
        origins.sort_by_key(|&(key, ..)| key);
        for offset in 0..lists.len() {
            run_starts[offset + 1] += run_starts[offset];
        }
        let rows = Vec::from_iter(origins.iter().map(|&(key, ..)| key as Row));
        let origins = (origins.iter()).map(|&(_, input, index)| (input as usize, index as usize));
        let blocks = Vec::from_iter(inputs.iter().map(|input| input.block));
        let columns = encoder.merge_columns(&rows, &blocks, origins.clone());
        let entries = origins.map(|(input_index, entry_index)| {
            &inputs[input_index].entries[entry_index * entry_bytes..][..entry_bytes]
        });
        // The end of the allocation has small pages, so the most often read arrays are first.
        let (start_bytes, row_bytes) = (size_of_val(&run_starts[..]), size_of_val(&rows[..]));
        let padding_bytes = (start_bytes + row_bytes).wrapping_neg() % CACHE_LINE_BYTES;
        let padding = &[0; CACHE_LINE_BYTES][..padding_bytes];
        let arrays = [cast_slice(&run_starts), cast_slice(&rows), padding];
        let mut bytes = concatenate_aligned(arrays.into_iter().chain(entries));
        Self {
            first_list: lists.start,
            entry_bytes,
            run_starts: bytes.split_to(start_bytes),
            rows: bytes.split_to(row_bytes),
            entries: bytes.slice(padding_bytes..),
            columns: Arc::new(columns),
        }
    }

    pub fn encode_columns(&mut self, encoder: &ColumnEncoder) {
        self.columns = Arc::new(encoder.encode_columns(self.get_rows(), Some(&self.columns)));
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
            columns: Some(&self.columns),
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

    /// Returns the entry indexes of those of `lists` that the part has, and yields the run of each.
    pub fn select_runs(
        &self,
        lists: Range<ListId>,
    ) -> (
        Range<usize>,
        impl Iterator<Item = (ListId, Range<usize>)> + Clone,
    ) {
        let starts: &[u32] = cast_slice(&self.run_starts);
        let [first, end] = [lists.start, lists.end]
            .map(|list| (list.saturating_sub(self.first_list) as usize).min(starts.len() - 1));
        let runs =
            (starts[first..=end].windows(2)).map(|bounds| bounds[0] as usize..bounds[1] as usize);
        (
            starts[first] as usize..starts[end] as usize,
            (self.first_list + first as ListId..).zip(runs),
        )
    }

    pub fn to_input(&self) -> PartInput<'_, impl Iterator<Item = (ListId, Range<usize>)> + Clone> {
        PartInput {
            block: self.to_block(),
            entries: &self.entries,
            runs: self.select_runs(0..ListId::MAX).1,
        }
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.entries.len()
            + self.rows.len()
            + self.run_starts.len()
            + self.columns.get_resident_bytes()
    }
}
