//! The postings of a large shard, which exist only in memory. Entries are partitioned by list and
//! the other data by row, so a list is one run, and a merge copies one range at a time.
//! See `journal/decisions/partitioned-postings.md`.

mod entry_part;
mod row_part;

use std::ops::Range;

use liveshard_payload_index::{ColumnEncoder, EntryBlock};
use liveshard_rows::{Row, prefetch_address, prefetch_slice};

use crate::{
    Codebook, PostingSegment,
    centroids::ListId,
    codes::CodeLayout,
    encoding::RowCodes,
    segment::{SegmentBuilder, search_ordinal},
};
use entry_part::{EntryPart, PartInput};
use row_part::RowPart;
use row_part::RowRecord;

/// Each range costs every search a few loads.
const MAX_LIST_RANGE_COUNT: usize = 32;
/// The number of rows whose cache misses overlap.
pub const ROW_BATCH_LEN: usize = 256;
/// A binary search reads most cache lines of the rows of a run this short.
const MAX_PREFETCHED_RUN_LEN: u32 = 64;

/// A stack of *levels*, the oldest first. Each has distinct rows, and one part per range.
///
/// During a merge, some ranges already have one part for the merged levels. The ranges of lists are
/// merged before those of rows, so a row has a record for as long as it has an entry.
#[derive(Clone)]
pub struct PartitionedPostings {
    layout: CodeLayout,
    /// The index of a list's range is `list >> list_shift`.
    list_shift: u32,
    row_shift: u32,
    /// By range and level.
    entry_parts: Vec<Vec<EntryPart>>,
    row_parts: Vec<Vec<RowPart>>,
    row_count: usize,
}

impl PartitionedPostings {
    /// Has no level. A range of rows spans `range_row_count` of them, rounded up to a power of two.
    pub fn new(codebook: &Codebook, range_row_count: usize) -> Self {
        let list_count = codebook.get_list_count();
        let range_list_count = (list_count.div_ceil(MAX_LIST_RANGE_COUNT)).next_power_of_two();
        Self {
            layout: codebook.get_layout(),
            list_shift: range_list_count.ilog2(),
            row_shift: range_row_count.next_power_of_two().ilog2(),
            entry_parts: vec![Vec::new(); list_count.div_ceil(range_list_count)],
            row_parts: vec![Vec::new()],
            row_count: 0,
        }
    }

    /// Copies the rows of `segments` for which `is_retained` is true. No merge may be in progress.
    pub fn add_level(
        &mut self,
        segments: &[&PostingSegment],
        is_retained: impl Fn(Row) -> bool,
        encoder: &ColumnEncoder,
    ) {
        let sections = Vec::from_iter(segments.iter().map(|segment| segment.get_sections()));
        for range_index in 0..self.entry_parts.len() {
            let lists = self.get_range_lists(range_index);
            let inputs = Vec::from_iter(sections.iter().map(|sections| PartInput {
                block: sections.to_block(),
                entries: sections.entries,
                runs: sections.iterate_runs(lists.clone()),
            }));
            let entry_bytes = self.layout.get_entry_bytes();
            let part = EntryPart::from_inputs(lists, entry_bytes, &inputs, &is_retained, encoder);
            self.entry_parts[range_index].push(part);
        }
        let row_lists = Vec::from_iter(sections.iter().map(|sections| sections.list_row_lists()));
        let mut records = vec![Vec::new(); self.row_parts.len()];
        for ((segment, sections), row_lists) in segments.iter().zip(&sections).zip(&row_lists) {
            for (ordinal, row) in segment.iterate_rows().enumerate() {
                let range_index = (row >> self.row_shift) as usize;
                records.resize(records.len().max(range_index + 1), Vec::new());
                records[range_index].extend(is_retained(row).then(|| RowRecord {
                    row,
                    lists: &row_lists[ordinal],
                    refinement: sections.get_refinement(ordinal),
                }));
            }
        }
        let empty_parts = vec![RowPart::default(); self.row_parts[0].len()];
        self.row_parts.resize(records.len(), empty_parts);
        for (parts, records) in self.row_parts.iter_mut().zip(records) {
            self.row_count += records.len();
            parts.push(RowPart::from_records(records.into_iter()));
        }
    }

    /// The number of ranges of lists and of rows together.
    pub fn get_range_count(&self) -> usize {
        self.entry_parts.len() + self.row_parts.len()
    }

    /// One step of the merge of the levels from `first_level`. A merge calls it for each
    /// `range_index` in ascending order, with an `is_retained` that does not change. Returns the rows
    /// whose last data this step removed.
    pub fn merge_range(
        &mut self,
        range_index: usize,
        first_level: usize,
        is_retained: impl Fn(Row) -> bool,
        encoder: &ColumnEncoder,
    ) -> Vec<Row> {
        let Some(row_range_index) = range_index.checked_sub(self.entry_parts.len()) else {
            let parts = self.entry_parts[range_index].split_off(first_level);
            let inputs = Vec::from_iter(parts.iter().map(EntryPart::to_input));
            let (lists, entry_bytes) = (
                self.get_range_lists(range_index),
                self.layout.get_entry_bytes(),
            );
            let part = EntryPart::from_inputs(lists, entry_bytes, &inputs, is_retained, encoder);
            self.entry_parts[range_index].push(part);
            return Vec::new();
        };
        let inputs = self.row_parts[row_range_index].split_off(first_level);
        let mut removed_rows = Vec::new();
        let records = (inputs.iter().flat_map(RowPart::iterate_records)).filter(|record| {
            let is_removed = !is_retained(record.row);
            removed_rows.extend(is_removed.then_some(record.row));
            !is_removed
        });
        self.row_parts[row_range_index].push(RowPart::from_records(records));
        self.row_count -= removed_rows.len();
        removed_rows
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    /// Requires that no merge is in progress.
    pub fn list_level_row_counts(&self) -> Vec<usize> {
        let count_rows = |level: usize| {
            let parts = self.row_parts.iter().map(|parts| &parts[level]);
            parts.map(RowPart::get_row_count).sum()
        };
        (0..self.row_parts[0].len()).map(count_rows).collect()
    }

    pub fn get_resident_bytes(&self) -> usize {
        let entry_sizes = (self.entry_parts.iter().flatten()).map(EntryPart::get_resident_bytes);
        let row_sizes = (self.row_parts.iter().flatten()).map(RowPart::get_resident_bytes);
        entry_sizes.chain(row_sizes).sum()
    }

    /// The parts with entries, by range and level.
    pub fn iterate_blocks(&self) -> impl Iterator<Item = EntryBlock<'_>> {
        self.entry_parts.iter().flatten().map(EntryPart::to_block)
    }

    /// Updates the columns of each block for which `is_due` is true.
    pub fn encode_columns(&mut self, encoder: &ColumnEncoder, is_due: impl Fn(EntryBlock) -> bool) {
        for part in self.entry_parts.iter_mut().flatten() {
            if is_due(part.to_block()) {
                part.encode_columns(encoder);
            }
        }
    }

    /// Applies `EntryColumns::mark_entry_changed` to the entries of `row`, if there are any.
    pub fn mark_row_changed(&self, row: Row) {
        let Some((level, record)) = self.find_record(row) else {
            return;
        };
        for &list in record.lists {
            let part = self.get_entry_part(list, level);
            let [start, end] = part.get_run_bounds(list).map(|bound| bound as usize);
            let rows = &part.get_rows()[..end];
            let first_index = start + rows[start..].partition_point(|&other| other < row);
            for entry_index in (first_index..end).take_while(|&index| rows[index] == row) {
                part.columns.mark_entry_changed(entry_index);
            }
        }
    }

    /// Copies `rows`, which are present, and which no merge has been told to remove.
    pub fn to_segment(&self, rows: &[Row]) -> PostingSegment {
        let mut builder = SegmentBuilder::with_capacity(rows.len());
        for rows in rows.chunks(ROW_BATCH_LEN) {
            let records = self.list_records(rows.iter().copied());
            let entries = [0, 1].map(|slot| self.locate_entries(&records, slot));
            for (index, (_, record)) in records.into_iter().enumerate() {
                builder.add_codes(RowCodes {
                    row: record.row,
                    layout: self.layout,
                    lists: *record.lists,
                    entries: entries.each_ref().map(|entries| entries[index]),
                    refinement: record.refinement,
                });
            }
        }
        builder.into_segment()
    }

    /// In no particular order.
    pub fn iterate_rows(&self) -> impl Iterator<Item = Row> {
        (self.row_parts.iter().flatten())
            .flat_map(RowPart::iterate_records)
            .map(|record| record.row)
    }

    /// Each part with rows, with its level.
    pub(crate) fn iterate_row_parts(&self) -> impl Iterator<Item = (usize, &RowPart)> {
        (self.row_parts.iter())
            .flat_map(|parts| parts.iter().enumerate())
            .filter(|(_, part)| part.get_row_count() > 0)
    }

    /// By range and level.
    pub(crate) fn get_entry_parts(&self) -> &[Vec<EntryPart>] {
        &self.entry_parts
    }

    #[inline(always)]
    pub(crate) fn get_range_index(&self, list: ListId) -> usize {
        (list >> self.list_shift) as usize
    }

    /// Returns the level and the record of each of `rows`, which are present.
    pub(crate) fn list_records(
        &self,
        rows: impl Iterator<Item = Row>,
    ) -> Vec<(usize, RowRecord<'_>)> {
        let find_record = |row| self.find_record(row).expect("the postings have the row");
        rows.map(find_record).collect()
    }

    /// Returns the entry of each record in its list number `slot`. The binary searches of all
    /// records advance together, so that their cache misses overlap.
    pub(crate) fn locate_entries(&self, records: &[(usize, RowRecord)], slot: usize) -> Vec<&[u8]> {
        (records.iter()).for_each(|(_, record)| prefetch_address(record.lists));
        let runs = Vec::from_iter(records.iter().map(|&(level, record)| {
            let part = self.get_entry_part(record.lists[slot], level);
            let bounds = part.get_run_bounds(record.lists[slot]);
            prefetch_address(bounds);
            (part, bounds)
        }));
        // Each element has the rows of a part, the range that holds a row, and that row.
        let mut searches = Vec::from_iter(runs.iter().zip(records).map(
            |(&(part, &[start, end]), (_, record))| {
                (part.get_rows(), start, end - start, record.row)
            },
        ));
        for &(rows, start, len, _) in &searches {
            if len <= MAX_PREFETCHED_RUN_LEN {
                prefetch_slice(&rows[start as usize..][..len as usize]);
            }
        }
        while searches.iter().any(|&(_, _, len, _)| len > 1) {
            for (rows, start, len, row) in &mut searches {
                let half = *len / 2;
                *start += half * u32::from(rows[(*start + half) as usize] <= *row);
                *len -= half;
            }
        }
        let entries = runs.iter().zip(searches);
        (entries.map(|((part, _), (_, index, ..))| part.get_entry(index as usize))).collect()
    }

    #[inline]
    fn find_record(&self, row: Row) -> Option<(usize, RowRecord<'_>)> {
        let parts = self.row_parts.get((row >> self.row_shift) as usize)?;
        parts.iter().enumerate().find_map(|(level, part)| {
            let ordinal = search_ordinal(part.get_row_words(), row)?;
            Some((level, part.get_record(row, ordinal)))
        })
    }

    /// `level` is that of a record, whose range a merge reaches later than that of `list`.
    #[inline(always)]
    fn get_entry_part(&self, list: ListId, level: usize) -> &EntryPart {
        let parts = &self.entry_parts[self.get_range_index(list)];
        &parts[level.min(parts.len() - 1)]
    }

    fn get_range_lists(&self, range_index: usize) -> Range<ListId> {
        let first_list = (range_index as ListId) << self.list_shift;
        first_list..first_list + (1 << self.list_shift)
    }
}

impl std::fmt::Debug for PartitionedPostings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "PartitionedPostings({} rows)", self.row_count)
    }
}
