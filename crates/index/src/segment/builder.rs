//! Builds a segment from encoded vectors and from other segments.

use bytemuck::{Zeroable, bytes_of, cast_slice};
use liveshard_rows::Row;

use super::{
    Header, ListWord, MAGIC, PostingSegment, RowWord, RunLists, create_aligned_bytes, find_ordinal,
    select_format_version,
};
use crate::EncodedVector;
use crate::centroids::ListId;
use crate::codes::CodeLayout;
use crate::encoding::RowCodes;

/// A sparser bitmap would be larger than the entries: a million lists take 250 kB, also for one row.
const MAX_LIST_WORDS_PER_RUN: usize = 8;

struct InputRow<'a> {
    row: Row,
    refinement: &'a [u8],
}

struct InputEntry<'a> {
    list: ListId,
    row: Row,
    is_primary: bool,
    bytes: &'a [u8],
}

/// A segment contributes its rows and entries in sorted order. The stable sort merges such runs,
/// so a merge reads and writes memory sequentially.
pub struct SegmentBuilder<'a> {
    layout: Option<CodeLayout>,
    rows: Vec<InputRow<'a>>,
    entries: Vec<InputEntry<'a>>,
}

impl<'a> SegmentBuilder<'a> {
    /// The peak memory of a builder per row, without the segment. The sort buffers half of the entries.
    pub const ROW_BYTES: usize = size_of::<InputRow>() + 3 * size_of::<InputEntry>();

    pub fn with_capacity(row_count: usize) -> Self {
        Self {
            layout: None,
            rows: Vec::with_capacity(row_count),
            entries: Vec::with_capacity(2 * row_count),
        }
    }

    pub fn add_vector(&mut self, row: Row, vector: &'a EncodedVector) {
        self.add_codes(vector.to_row_codes(row));
    }

    pub fn add_codes(&mut self, codes: RowCodes<'a>) {
        self.set_layout(codes.layout);
        let (row, refinement) = (codes.row, codes.refinement);
        self.rows.push(InputRow { row, refinement });
        self.entries.extend([0, 1].map(|slot| InputEntry {
            list: codes.lists[slot],
            row: codes.row,
            is_primary: slot == 0,
            bytes: codes.entries[slot],
        }));
    }

    pub fn add_segment(&mut self, segment: &'a PostingSegment, is_retained: impl Fn(Row) -> bool) {
        let (sections, initial_row_count) = (segment.get_sections(), self.rows.len());
        let mut primary_flags = vec![false; sections.entry_rows.len()];
        for (ordinal, row) in segment.iterate_rows().enumerate() {
            if is_retained(row) {
                primary_flags[sections.primary_entries[ordinal] as usize] = true;
                let refinement = sections.get_refinement(ordinal);
                self.rows.push(InputRow { row, refinement });
            }
        }
        let retained_count = self.rows.len() - initial_row_count;
        if retained_count == 0 {
            return;
        }
        self.set_layout(segment.header.layout);
        for (run_index, list) in sections.run_lists.iterate_lists().enumerate() {
            for entry_index in sections.get_run_entries(run_index) {
                let row = sections.entry_rows[entry_index];
                if retained_count == segment.get_row_count() || is_retained(row) {
                    self.entries.push(InputEntry {
                        list,
                        row,
                        is_primary: primary_flags[entry_index],
                        bytes: sections.get_entry(entry_index),
                    });
                }
            }
        }
    }

    fn set_layout(&mut self, layout: CodeLayout) {
        let expected = *self.layout.get_or_insert(layout);
        assert_eq!(layout, expected, "the rows have different code layouts");
    }

    pub fn into_segment(self) -> PostingSegment {
        let (mut rows, mut entries) = (self.rows, self.entries);
        rows.sort_by_key(|input| input.row);
        entries.sort_by_key(|entry| u64::from(entry.list) << 32 | u64::from(entry.row));
        let row_words = build_row_words(&rows, |input| input.row);

        let (mut run_lists, mut run_starts) = (Vec::new(), Vec::<u32>::new());
        let mut primary_entries = vec![0; rows.len()];
        for (entry, entry_index) in entries.iter().zip(0..) {
            if run_lists.last() != Some(&entry.list) {
                run_lists.push(entry.list);
                run_starts.push(entry_index);
            }
            if entry.is_primary {
                primary_entries[find_ordinal(&row_words, entry.row)] = entry_index;
            }
        }
        let entry_count = u32::try_from(entries.len());
        run_starts.push(entry_count.expect("a segment has fewer than 2^31 rows"));
        let entry_rows: Vec<Row> = entries.iter().map(|entry| entry.row).collect();
        let layout = self.layout.unwrap_or(CodeLayout::zeroed());
        let list_words = build_list_words(layout, &run_lists);

        let header = Header {
            magic: MAGIC,
            format_version: select_format_version(layout),
            layout,
            refinement_bytes: layout.get_refinement_bytes() as u32,
            row_count: rows.len() as u32,
            row_word_count: row_words.len() as u32,
            list_word_count: list_words.len() as u32,
            run_count: run_lists.len() as u32,
            ..Header::zeroed()
        };
        let bytes = create_aligned_bytes(header.get_section_sizes().iter().sum(), |mut output| {
            let mut append_bytes = |bytes: &[u8]| {
                let target = output.split_off_mut(..bytes.len());
                target
                    .expect("the header describes the sections")
                    .copy_from_slice(bytes);
            };
            append_bytes(bytes_of(&header));
            for InputEntry { row, bytes, .. } in entries {
                append_bytes(&bytes[..bytes.len() - size_of::<Row>()]);
                append_bytes(&row.to_le_bytes());
            }
            append_bytes(cast_slice(&row_words));
            append_bytes(cast_slice(&list_words));
            append_bytes(cast_slice(&run_starts));
            append_bytes(cast_slice(&entry_rows));
            append_bytes(cast_slice(&primary_entries));
            for list in run_lists {
                append_bytes(&list.to_le_bytes()[..RunLists::get_id_bytes(layout)]);
            }
            for input in rows {
                append_bytes(input.refinement);
            }
        });
        PostingSegment {
            header,
            bytes,
            columns: None,
        }
    }
}

pub fn build_row_words<T>(sorted_rows: &[T], get_row: impl Fn(&T) -> Row) -> Vec<RowWord> {
    let mut rank = 0;
    let build_word = |rows: &[T]| {
        let bits = rows
            .iter()
            .fold(0_u64, |bits, codes| bits | 1 << (get_row(codes) % 64));
        assert_eq!(
            bits.count_ones() as usize,
            rows.len(),
            "a row near {} occurs twice",
            get_row(&rows[0])
        );
        let word = RowWord {
            bits,
            word_index: get_row(&rows[0]) / 64,
            rank,
        };
        rank += rows.len() as u32;
        word
    };
    sorted_rows
        .chunk_by(|left, right| get_row(left) / 64 == get_row(right) / 64)
        .map(build_word)
        .collect()
}

pub(super) fn build_list_words(layout: CodeLayout, run_lists: &[ListId]) -> Vec<ListWord> {
    let word_count = run_lists.last().map_or(1, |&list| list as usize / 32 + 2);
    if layout.is_wide() && word_count > MAX_LIST_WORDS_PER_RUN * run_lists.len() {
        return Vec::new();
    }
    let mut words = vec![ListWord::zeroed(); word_count];
    for (run_index, list) in run_lists.iter().enumerate().rev() {
        let word = &mut words[*list as usize / 32];
        word.bits |= 1 << (list % 32);
        word.rank = run_index as u32;
    }
    words
}
