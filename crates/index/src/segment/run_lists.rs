//! The list of each run of a segment, in the width of its `CodeLayout`.

use std::ops::Range;

use bytemuck::cast_slice;

use crate::centroids::ListId;
use crate::codes::CodeLayout;

/// In ascending order.
#[derive(Clone, Copy)]
pub enum RunLists<'a> {
    Narrow(&'a [u16]),
    Wide(&'a [ListId]),
}

impl<'a> RunLists<'a> {
    pub fn new(layout: CodeLayout, bytes: &'a [u8]) -> Self {
        match layout.is_wide() {
            false => Self::Narrow(cast_slice(bytes)),
            true => Self::Wide(cast_slice(bytes)),
        }
    }

    pub fn get_id_bytes(layout: CodeLayout) -> usize {
        match layout.is_wide() {
            false => size_of::<u16>(),
            true => size_of::<ListId>(),
        }
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        match self {
            Self::Narrow(lists) => lists.len(),
            Self::Wide(lists) => lists.len(),
        }
    }

    pub fn slice_runs(self, run_indexes: Range<usize>) -> Self {
        match self {
            Self::Narrow(lists) => Self::Narrow(&lists[run_indexes]),
            Self::Wide(lists) => Self::Wide(&lists[run_indexes]),
        }
    }

    pub fn as_bytes(self) -> &'a [u8] {
        match self {
            Self::Narrow(lists) => cast_slice(lists),
            Self::Wide(lists) => cast_slice(lists),
        }
    }

    #[inline(always)]
    pub fn iterate_lists(self) -> impl DoubleEndedIterator<Item = ListId> + Clone {
        (0..self.len()).map(move |run_index| match self {
            Self::Narrow(lists) => lists[run_index].into(),
            Self::Wide(lists) => lists[run_index],
        })
    }

    /// Returns whether `list` has a run, and the number of runs of lower lists.
    #[inline(always)]
    pub fn search_list(self, list: ListId) -> (bool, usize) {
        let result = match self {
            Self::Narrow(lists) => lists.binary_search_by_key(&list, |&other| other.into()),
            Self::Wide(lists) => lists.binary_search(&list),
        };
        (result.is_ok(), result.unwrap_or_else(|index| index))
    }
}
