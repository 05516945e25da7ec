//! Immutable postings. The in-memory form is also the stored form.
//!
//! Entries are sorted by list. The entries of one list form a *run*. Most lists of a small segment
//! are empty, so only runs take space, and a bitmap with ranks maps a list to its run.

mod builder;
mod columns;
mod run_lists;
mod validation;

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice};
use bytes::Bytes;
use liveshard_payload_index::{EntryBlock, EntryColumns};
use liveshard_rows::{CACHE_LINE_BYTES, Row, prefetch_address, prefetch_slice};
use memmap2::{Advice, MmapMut};

use crate::centroids::ListId;
use crate::codes::CodeLayout;
use crate::kernels::BLOCK_DIMENSION;
use crate::{EncodedVector, FormatError};
pub use builder::{SegmentBuilder, build_row_words};
use columns::SegmentColumns;
use run_lists::RunLists;

const MAGIC: [u8; 4] = *b"LSPS";
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 4],
    format_version: u32,
    layout: CodeLayout,
    refinement_bytes: u32,
    row_count: u32,
    row_word_count: u32,
    list_word_count: u32,
    run_count: u32,
    /// Aligns the entries to a cache line.
    padding: [u32; 8],
}

/// Version 2 has 32-bit `run_lists`, and may omit `list_words`.
fn select_format_version(layout: CodeLayout) -> u32 {
    if layout.is_wide() { 2 } else { 1 }
}

impl Header {
    /// The byte counts of the header and of the fields of `Sections`, in stored order.
    fn get_section_sizes(&self) -> [usize; 9] {
        let (row_count, run_count) = (self.row_count as usize, self.run_count as usize);
        [
            size_of::<Self>(),
            self.layout.get_entry_bytes() * 2 * row_count,
            size_of::<RowWord>() * self.row_word_count as usize,
            size_of::<ListWord>() * self.list_word_count as usize,
            size_of::<u32>() * (run_count + 1),
            size_of::<Row>() * 2 * row_count,
            size_of::<u32>() * row_count,
            RunLists::get_id_bytes(self.layout) * run_count,
            self.refinement_bytes as usize * row_count,
        ]
    }
}

/// The rows of the segment among the 64 from `64 * word_index`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct RowWord {
    pub bits: u64,
    pub word_index: u32,
    /// The number of rows in earlier words.
    rank: u32,
}

impl RowWord {
    /// The rows that are also in `mask`, each with its ordinal.
    #[inline]
    pub fn iterate_rows(self, mask: u64) -> impl Iterator<Item = (Row, usize)> {
        let mut bits = self.bits & mask;
        std::iter::from_fn(move || {
            let row = self.word_index * 64 + std::num::NonZero::new(bits)?.trailing_zeros();
            bits &= bits - 1;
            Some((row, self.get_ordinal(row)))
        })
    }

    #[inline]
    pub fn get_ordinal(self, row: Row) -> usize {
        (self.rank + (self.bits & !(u64::MAX << (row % 64))).count_ones()) as usize
    }
}

/// Which of 32 consecutive lists have a run.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct ListWord {
    bits: u32,
    /// The number of runs in earlier words, if `bits` is not zero.
    rank: u32,
}

/// The arrays of a segment. The *ordinal* of a row is its index among the segment's sorted rows.
#[derive(Clone, Copy)]
pub struct Sections<'a> {
    /// Ascending and non-empty.
    pub row_words: &'a [RowWord],
    /// Ends with an empty word, which stands for all later lists. Empty if the layout is wide and
    /// the runs are few.
    pub list_words: &'a [ListWord],
    /// The first entry index of each run, then the entry count.
    pub run_starts: &'a [u32],
    /// A dense copy of each entry's row, so that a filter need not load the rejected entries.
    pub entry_rows: &'a [Row],
    /// By ordinal.
    pub primary_entries: &'a [u32],
    pub run_lists: RunLists<'a>,
    pub entries: &'a [u8],
    /// By ordinal.
    refinements: &'a [u8],
    columns: Option<&'a EntryColumns>,
    entry_bytes: usize,
    refinement_bytes: usize,
}

impl<'a> Sections<'a> {
    /// Returns whether `list` has a run, and if so its index. With `list_words`, no branch depends on `list`.
    #[inline(always)]
    pub fn find_run(&self, list: ListId) -> (bool, usize) {
        if self.list_words.is_empty() {
            return self.run_lists.search_list(list);
        }
        let word = self.list_words[(list as usize / 32).min(self.list_words.len() - 1)];
        let run_index = word.rank + (word.bits & !(u32::MAX << (list % 32))).count_ones();
        (word.bits >> (list % 32) & 1 == 1, run_index as usize)
    }

    /// The first result of `find_run`, with fewer instructions.
    #[inline(always)]
    pub fn has_run(&self, list: ListId) -> bool {
        match self.list_words.get(list as usize / 32) {
            Some(word) => word.bits >> (list % 32) & 1 == 1,
            None => self.find_run(list).0,
        }
    }

    /// Prefetches what a search reads to find the runs of `lists`.
    #[inline]
    pub fn prefetch_lists(&self, lists: &[ListId]) {
        if self.run_lists.len() <= lists.len() || self.list_words.is_empty() {
            prefetch_slice(self.run_lists.as_bytes());
        } else if size_of_val(self.list_words) <= 64 * lists.len() {
            prefetch_slice(self.list_words);
        } else {
            for list in lists {
                prefetch_address(self.list_words.as_ptr().wrapping_add(*list as usize / 32));
            }
        }
    }

    #[inline]
    pub fn get_run_entries(&self, run_index: usize) -> Range<usize> {
        self.run_starts[run_index] as usize..self.run_starts[run_index + 1] as usize
    }

    /// Yields the list and the entry indexes of each run of `lists`.
    pub fn iterate_runs(
        &self,
        lists: Range<ListId>,
    ) -> impl Iterator<Item = (ListId, Range<usize>)> + Clone {
        let [first, end] = [lists.start, lists.end].map(|list| self.run_lists.search_list(list).1);
        let lists = self.run_lists.slice_runs(first..end).iterate_lists();
        lists.zip((first..end).map(|run_index| self.get_run_entries(run_index)))
    }

    /// Returns the indexes of the entries of `lists`.
    pub fn find_list_entries(&self, lists: Range<ListId>) -> Range<usize> {
        let find_start = |list| self.run_starts[self.run_lists.search_list(list).1] as usize;
        find_start(lists.start)..find_start(lists.end)
    }

    /// Returns the primary and the secondary list of each ordinal.
    pub fn list_row_lists(&self) -> Vec<[ListId; 2]> {
        let mut is_primary = vec![false; self.entry_rows.len()];
        (self.primary_entries.iter()).for_each(|&index| is_primary[index as usize] = true);
        let mut row_lists = vec![[0; 2]; self.primary_entries.len()];
        for (run_index, list) in self.run_lists.iterate_lists().enumerate() {
            for entry_index in self.get_run_entries(run_index) {
                let ordinal = self.find_ordinal(self.entry_rows[entry_index]);
                row_lists[ordinal][usize::from(!is_primary[entry_index])] = list;
            }
        }
        row_lists
    }

    #[inline]
    pub fn to_block(self) -> EntryBlock<'a> {
        EntryBlock {
            rows: self.entry_rows,
            columns: self.columns,
        }
    }

    #[inline]
    pub fn get_entry(&self, entry_index: usize) -> &'a [u8] {
        &self.entries[entry_index * self.entry_bytes..][..self.entry_bytes]
    }

    #[inline]
    pub fn get_primary_entry(&self, ordinal: usize) -> &'a [u8] {
        self.get_entry(self.primary_entries[ordinal] as usize)
    }

    #[inline]
    pub fn get_refinement(&self, ordinal: usize) -> &'a [u8] {
        &self.refinements[ordinal * self.refinement_bytes..][..self.refinement_bytes]
    }

    /// Prefetches what `find_ordinal` reads if the segment's rows are dense from row 0.
    #[inline]
    pub fn prefetch_row_words(&self, row: Row) {
        for index in [0, row as usize / 64, self.row_words.len() - 1] {
            prefetch_address(self.row_words.as_ptr().wrapping_add(index));
        }
    }

    /// Requires that the segment has `row`.
    #[inline]
    pub fn find_ordinal(&self, row: Row) -> usize {
        find_ordinal(self.row_words, row)
    }
}

#[inline]
fn find_ordinal(row_words: &[RowWord], row: Row) -> usize {
    find_row_word(row_words, row).get_ordinal(row)
}

/// Like `Sections::find_ordinal`, for a row that may be absent.
#[inline]
pub fn search_ordinal(row_words: &[RowWord], row: Row) -> Option<usize> {
    let word_indexes = row_words.first()?.word_index..=row_words.last()?.word_index;
    let word = (word_indexes.contains(&(row / 64))).then(|| find_row_word(row_words, row))?;
    (word.word_index == row / 64 && word.bits >> (row % 64) & 1 == 1).then(|| word.get_ordinal(row))
}

/// Returns the word of `row`, or the next one. `row` is within the range of `row_words`.
#[inline]
pub fn find_row_word(row_words: &[RowWord], row: Row) -> RowWord {
    // Word indexes are distinct, which leaves one word to search if the rows are dense.
    let last = row_words.len() - 1;
    let start = last.saturating_sub((row_words[last].word_index - row / 64) as usize);
    let end = last.min((row / 64 - row_words[0].word_index) as usize);
    let words = &row_words[start..=end];
    words[words.partition_point(|word| word.word_index < row / 64)]
}

/// Immutable postings of distinct, arbitrarily sparse rows under one codebook.
pub struct PostingSegment {
    header: Header,
    /// Aligned to a cache line.
    bytes: Bytes,
    columns: Option<Box<SegmentColumns>>,
}

impl PostingSegment {
    pub fn from_vectors<'a>(vectors: impl IntoIterator<Item = (Row, &'a EncodedVector)>) -> Self {
        let mut builder = SegmentBuilder::with_capacity(0);
        for (row, vector) in vectors {
            builder.add_vector(row, vector);
        }
        builder.into_segment()
    }

    /// Combines segments of one codebook, retaining the rows for which `is_retained` is true.
    pub fn merge_segments(segments: &[&Self], is_retained: impl Fn(Row) -> bool) -> Self {
        let row_counts = segments.iter().map(|segment| segment.get_row_count());
        let mut builder = SegmentBuilder::with_capacity(row_counts.sum());
        for segment in segments {
            builder.add_segment(segment, &is_retained);
        }
        builder.into_segment()
    }

    /// In ascending order.
    pub fn iterate_rows(&self) -> impl Iterator<Item = Row> {
        let words = self.get_sections().row_words;
        words
            .iter()
            .flat_map(|word| word.iterate_rows(u64::MAX))
            .map(|(row, _)| row)
    }

    pub fn get_row_count(&self) -> usize {
        self.header.row_count as usize
    }

    /// The in-memory form is the serialized form, so this copies nothing. It has a magic and a
    /// format version; the containing file must provide checksums.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Keeps `bytes` without copying if they are aligned to a cache line and smaller than a huge page.
    pub fn from_bytes(mut bytes: Bytes) -> Result<Self, FormatError> {
        let header = bytes.get(..size_of::<Header>()).ok_or_else(|| {
            FormatError(format!("postings of {} bytes have no header", bytes.len()))
        })?;
        let header: Header = bytemuck::pod_read_unaligned(header);
        FormatError::check_equal("postings magic", header.magic, MAGIC)?;
        FormatError::check_equal(
            "postings format version",
            header.format_version,
            select_format_version(header.layout),
        )?;
        FormatError::check_consistency(
            "postings dimension",
            header
                .layout
                .get_padded_dimension()
                .is_multiple_of(BLOCK_DIMENSION),
        )?;
        FormatError::check_equal(
            "refinement size",
            header.refinement_bytes as usize,
            header.layout.get_refinement_bytes(),
        )?;
        FormatError::check_equal(
            "postings size",
            bytes.len(),
            header.get_section_sizes().iter().sum(),
        )?;
        if bytes.len() >= HUGE_PAGE_BYTES || !bytes.as_ptr().addr().is_multiple_of(CACHE_LINE_BYTES)
        {
            bytes = create_aligned_bytes(bytes.len(), |output| output.copy_from_slice(&bytes));
        }
        let segment = Self {
            header,
            bytes,
            columns: None,
        };
        segment.validate_sections()?;
        Ok(segment)
    }

    pub(crate) fn get_sections(&self) -> Sections<'_> {
        let mut remaining = &self.bytes[..];
        let sections = self.header.get_section_sizes().map(|size| {
            remaining
                .split_off(..size)
                .expect("the total size was validated")
        });
        Sections {
            entries: sections[1],
            row_words: cast_slice(sections[2]),
            list_words: cast_slice(sections[3]),
            run_starts: cast_slice(sections[4]),
            entry_rows: cast_slice(sections[5]),
            primary_entries: cast_slice(sections[6]),
            run_lists: RunLists::new(self.header.layout, sections[7]),
            refinements: sections[8],
            columns: self.columns.as_ref().map(|columns| &columns.entry_columns),
            entry_bytes: self.header.layout.get_entry_bytes(),
            refinement_bytes: self.header.refinement_bytes as usize,
        }
    }
}

impl std::fmt::Debug for PostingSegment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter
            .debug_tuple("PostingSegment")
            .field(&self.header)
            .finish()
    }
}

/// The result is aligned to a cache line.
pub fn concatenate_aligned<'a>(parts: impl Iterator<Item = &'a [u8]> + Clone) -> Bytes {
    create_aligned_bytes(parts.clone().map(<[u8]>::len).sum(), |mut output| {
        for part in parts {
            let target = output.split_off_mut(..part.len());
            (target.expect("the output has the size of the parts")).copy_from_slice(part);
        }
    })
}

fn create_aligned_bytes(byte_count: usize, fill_bytes: impl FnOnce(&mut [u8])) -> Bytes {
    if byte_count >= HUGE_PAGE_BYTES {
        // A search reads a few cache lines per page, so with small pages each run misses the TLB.
        // The allocator's huge pages are split whenever it releases a part of one. The kernel aligns
        // a mapping of whole huge pages; the last, partly used one stays in small pages.
        let mut mapping = MmapMut::map_anon(byte_count.next_multiple_of(HUGE_PAGE_BYTES))
            .expect("cannot allocate memory for postings");
        // Fails only on a kernel without huge pages.
        let _ = mapping.advise_range(
            Advice::HugePage,
            0,
            byte_count - byte_count % HUGE_PAGE_BYTES,
        );
        fill_bytes(&mut mapping[..byte_count]);
        return Bytes::from_owner(mapping).slice(..byte_count);
    }
    let mut buffer = vec![0; byte_count + CACHE_LINE_BYTES];
    let start = buffer.as_ptr().align_offset(CACHE_LINE_BYTES);
    fill_bytes(&mut buffer[start..start + byte_count]);
    Bytes::from(buffer).slice(start..start + byte_count)
}
