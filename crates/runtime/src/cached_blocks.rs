//! The part of a file that is in a page cache.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::BLOCK_BYTES;

/// The indexes of the cached blocks of one file. A block has [`BLOCK_BYTES`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CachedBlocks(RoaringBitmap);

impl CachedBlocks {
    /// Adds the blocks that overlap the byte range `range`.
    pub fn insert_range(&mut self, range: Range<u64>) {
        self.0.insert_range(to_block_range(range));
    }

    /// Whether all blocks that overlap the byte range `range` are cached.
    pub fn contains_range(&self, range: Range<u64>) -> bool {
        self.0.contains_range(to_block_range(range))
    }

    /// Divides the byte range `range` into runs that are cached or uncached as a whole. Returns each
    /// with whether it is cached.
    pub fn list_runs(&self, range: Range<u64>) -> Vec<(Range<u64>, bool)> {
        let mut runs: Vec<(Range<u64>, bool)> = Vec::new();
        for block_index in to_block_range(range.clone()) {
            let start = u64::from(block_index) * BLOCK_BYTES as u64;
            let end = range.end.min(start + BLOCK_BYTES as u64);
            let is_cached = self.0.contains(block_index);
            match runs.last_mut() {
                Some((run, is_run_cached)) if *is_run_cached == is_cached => run.end = end,
                _ => runs.push((range.start.max(start)..end, is_cached)),
            }
        }
        runs
    }
}

fn to_block_range(range: Range<u64>) -> Range<u32> {
    let to_index = |index| u32::try_from(index).expect("a file is smaller than 16 TiB");
    let block_bytes = BLOCK_BYTES as u64;
    to_index(range.start / block_bytes)..to_index(range.end.div_ceil(block_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_cover_an_unaligned_range_exactly() {
        let mut blocks = CachedBlocks::default();
        blocks.insert_range(5_000..9_000);
        assert!(blocks.contains_range(4_096..12_288) && !blocks.contains_range(4_095..5_000));
        let expected = [
            (100..4_096, false),
            (4_096..12_288, true),
            (12_288..20_000, false),
        ];
        assert_eq!(blocks.list_runs(100..20_000), expected);
        assert_eq!(blocks.list_runs(5_000..6_000), [(5_000..6_000, true)]);
    }
}
