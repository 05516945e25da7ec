//! Narrows the search for a list to a few neighbors, by the high bits of its index.

use std::ops::Range;

use liveshard_rows::prefetch_address;

/// The lowest mean number of lists per bucket. Hashes and the token ids of a model are about uniform.
const LISTS_PER_BUCKET: usize = 4;

#[derive(Debug, PartialEq)]
pub(crate) struct Directory {
    /// An index without this many low bits is its bucket.
    shift: u32,
    /// The position of the first list of each bucket, and then the number of lists.
    bucket_starts: Vec<u32>,
}

impl Directory {
    /// `indexes` must ascend.
    pub fn new(indexes: &[u32]) -> Self {
        let max_index = u64::from(indexes.last().copied().unwrap_or(0));
        let shift =
            u64::BITS - (max_index / (indexes.len() / LISTS_PER_BUCKET + 1) as u64).leading_zeros();
        let mut bucket_starts = Vec::with_capacity((max_index >> shift) as usize + 2);
        for (position, &index) in (0..).zip(indexes) {
            bucket_starts.resize((u64::from(index) >> shift) as usize + 1, position);
        }
        bucket_starts.push(indexes.len() as u32);
        Self {
            shift,
            bucket_starts,
        }
    }

    #[inline]
    pub fn prefetch_bucket(&self, index: u32) {
        prefetch_address((self.bucket_starts.as_ptr()).wrapping_add(self.get_bucket(index)));
    }

    /// Returns the positions of the lists that can have `index`.
    #[inline]
    pub fn find_positions(&self, index: u32) -> Range<usize> {
        match self.bucket_starts.get(self.get_bucket(index)..) {
            Some(&[start, end, ..]) => start as usize..end as usize,
            _ => 0..0,
        }
    }

    #[inline]
    fn get_bucket(&self, index: u32) -> usize {
        (u64::from(index) >> self.shift) as usize
    }
}
