//! The in-memory postings of a sparse column.

use std::ops::Range;

use liveshard_rows::Row;
use liveshard_sparse_index::{Part, SparseIndex};
use roaring::RoaringBitmap;

use crate::VectorColumn;

/// Every write leaves its rows unindexed for a moment. Only a larger backlog counts as pending indexing.
const MAX_ORDINARY_BACKLOG_ROWS: usize = 4_096;

#[derive(Clone, Default)]
pub(crate) struct SparsePostings {
    pub index: SparseIndex,
    /// The unindexed rows wait for memory, so nothing may wait for them.
    pub lacks_memory: bool,
}

impl VectorColumn {
    /// Has all rows of a sparse column except the unindexed ones, and none of a dense column.
    pub fn get_sparse_index(&self) -> &SparseIndex {
        &self.sparse_postings.index
    }

    /// Zero for a dense column.
    pub(crate) fn count_sparse_indexed_rows(&self) -> usize {
        (self.get_params().sparse).map_or(0, |_| self.rows.len() - self.unindexed_rows.len())
    }

    pub(crate) fn has_sparse_backlog(&self) -> bool {
        self.get_params().sparse.is_some()
            && !self.sparse_postings.lacks_memory
            && self.unindexed_rows.len() > MAX_ORDINARY_BACKLOG_ROWS
    }

    /// Replaces the parts at `positions` with `part`, which has their rows and the unindexed `new_rows`.
    /// Its vectors of `removed_rows` are outdated, and those rows may have been reused.
    pub(crate) fn attach_sparse_part(
        &mut self,
        positions: Range<usize>,
        mut part: Part,
        new_rows: impl IntoIterator<Item = Row>,
        removed_rows: &RoaringBitmap,
    ) {
        for row in removed_rows {
            part.remove_row(row);
        }
        for row in new_rows {
            if !removed_rows.contains(row) {
                self.unindexed_rows.remove(row);
            }
        }
        self.sparse_postings.index.replace_parts(positions, part);
    }
}
