//! Verifies that the arrays of a loaded segment agree, because searches index one by another.

use bytemuck::cast_slice;
use liveshard_rows::Row;

use super::{PostingSegment, Sections, builder::build_list_words, search_ordinal};
use crate::codes::{CodeLayout, EntryTrailer, read_trailer};
use crate::{Codebook, FormatError};

impl PostingSegment {
    /// Whether the codes have the layout of `codebook` and belong to its lists.
    pub fn is_compatible_with(&self, codebook: &Codebook) -> bool {
        self.get_sections()
            .run_lists
            .iterate_lists()
            .next_back()
            .is_none_or(|list| {
                (list as usize) < codebook.get_list_count()
                    && self.header.layout == codebook.get_layout()
            })
    }

    pub(super) fn validate_sections(&self) -> Result<(), FormatError> {
        let (sections, layout) = (self.get_sections(), self.header.layout);
        FormatError::check_consistency("posting rows", sections.has_valid_rows())?;
        FormatError::check_consistency("posting runs", sections.has_valid_runs(layout))?;
        FormatError::check_consistency("posting entries", sections.has_valid_entries(layout))
    }
}

impl Sections<'_> {
    fn has_valid_rows(&self) -> bool {
        let row_count = self.row_words.iter().try_fold(0, |rank, word| {
            (word.bits != 0 && word.rank as usize == rank && word.word_index <= Row::MAX / 64)
                .then(|| rank + word.bits.count_ones() as usize)
        });
        row_count == Some(self.primary_entries.len())
            && self
                .row_words
                .is_sorted_by(|left, right| left.word_index < right.word_index)
    }

    fn has_valid_runs(&self, layout: CodeLayout) -> bool {
        let run_lists = Vec::from_iter(self.run_lists.iterate_lists());
        run_lists.is_sorted_by(|left, right| left < right)
            && self.run_starts.is_sorted_by(|left, right| left < right)
            && self.run_starts[0] == 0
            && self.run_starts[self.run_lists.len()] as usize == self.entry_rows.len()
            && cast_slice::<_, u8>(self.list_words)
                == cast_slice::<_, u8>(&build_list_words(layout, &run_lists))
    }

    /// Whether each row has one primary and one secondary entry. Requires valid rows and runs.
    fn has_valid_entries(&self, layout: CodeLayout) -> bool {
        let mut seen_slots = vec![[false; 2]; self.primary_entries.len()];
        self.run_lists
            .iterate_lists()
            .enumerate()
            .all(|(run_index, list)| {
                self.get_run_entries(run_index).all(|entry_index| {
                    let row = self.entry_rows[entry_index];
                    search_ordinal(self.row_words, row).is_some_and(|ordinal| {
                        let is_primary = self.primary_entries[ordinal] as usize == entry_index;
                        let trailer: EntryTrailer = read_trailer(self.get_entry(entry_index));
                        (trailer.row, trailer.get_list(layout)) == (row, list)
                            && !std::mem::replace(
                                &mut seen_slots[ordinal][usize::from(is_primary)],
                                true,
                            )
                    })
                })
            })
    }
}
