//! Finds and controls which blocks of a file are in the page cache.
//! See `journal/decisions/replica-warm-up.md`.

use std::{
    fs, io,
    num::NonZeroU64,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::Arc,
};

use bytes::Bytes;
use memmap2::MmapOptions;
use rustix::fs::Advice;

use crate::CachedBlocks;

/// A read with `RWF_NOWAIT` cannot test this, because a miss starts an unpaced read of the range.
pub(super) fn find_cached_blocks(file: &fs::File, range: Range<u64>) -> io::Result<CachedBlocks> {
    let page_bytes = rustix::param::page_size();
    let mut offset = range.start - range.start % page_bytes as u64;
    let length = (range.end - offset) as usize;
    let mapping = MmapOptions::new()
        .offset(offset)
        .len(length)
        .map_raw_read_only(file)?;
    let mut page_flags = vec![0; length.div_ceil(page_bytes)];
    // SAFETY: the mapping has `length` bytes and is not accessed; `page_flags` has a byte per page.
    if unsafe { libc::mincore(mapping.as_mut_ptr().cast(), length, page_flags.as_mut_ptr()) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let mut blocks = CachedBlocks::default();
    for run in page_flags.chunk_by(|left, right| left & 1 == right & 1) {
        let end = offset + (run.len() * page_bytes) as u64;
        if run[0] & 1 == 1 {
            blocks.insert_range(offset..end);
        }
        offset = end;
    }
    Ok(blocks)
}

/// A write that is performed in parts. Each `range` of its methods is one of `data`.
#[derive(Clone)]
pub(super) struct BulkWrite {
    pub file: Arc<fs::File>,
    pub offset: u64,
    pub data: Bytes,
    /// The blocks that stay in the page cache. `None` stands for all.
    pub retained_blocks: Option<Arc<CachedBlocks>>,
}

impl BulkWrite {
    /// The kernel evicts only whole folios, and a new folio does not extend beyond its write. So
    /// each run of retained or evicted blocks is a write of its own.
    pub fn copy_range(&self, range: Range<usize>) -> io::Result<()> {
        self.list_runs(range).into_iter().try_for_each(|(run, _)| {
            let data_range = (run.start - self.offset) as usize..(run.end - self.offset) as usize;
            self.file.write_all_at(&self.data[data_range], run.start)
        })
    }

    /// Writes the dirty pages to the device and waits for them, without a journal commit. Then
    /// evicts those that are not retained.
    pub fn write_back_range(&self, range: Range<usize>) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
            | libc::SYNC_FILE_RANGE_WRITE
            | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        let (offset, length) = (self.offset as i64 + range.start as i64, range.len() as i64);
        // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
        if unsafe { libc::sync_file_range(self.file.as_raw_fd(), offset, length, flags) } != 0 {
            return Err(io::Error::last_os_error());
        }
        for (run, is_retained) in self.list_runs(range) {
            if !is_retained {
                let length = NonZeroU64::new(run.end - run.start);
                rustix::fs::fadvise(&self.file, run.start, length, Advice::DontNeed)?;
            }
        }
        Ok(())
    }

    /// Returns ranges of the file, each with whether it is retained.
    fn list_runs(&self, range: Range<usize>) -> Vec<(Range<u64>, bool)> {
        let range = self.offset + range.start as u64..self.offset + range.end as u64;
        match &self.retained_blocks {
            Some(blocks) => blocks.list_runs(range),
            None => vec![(range, true)],
        }
    }
}
