//! Reads the intact parts of a log file that has a bad sector or a damaged header.

use std::{io, ops::Range, time::Duration};

use bytes::Bytes;
use liveshard_runtime::{BLOCK_BYTES, Backoff, File};

use crate::format::{BatchHeader, FIRST_BATCH_OFFSET};

/// A file that is unreadable for this long is read in parts.
const READ_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_secs(10));
/// Each read of a bad sector can take seconds.
const MAX_UNREADABLE_BLOCK_COUNT: usize = 64;

pub(crate) struct FileContent {
    /// Has zeros in each unreadable block.
    pub bytes: Bytes,
    pub unreadable_offsets: Vec<usize>,
}

impl FileContent {
    pub async fn read_file(file: &dyn File, length: usize) -> io::Result<Self> {
        let mut unreadable_offsets = Vec::new();
        if let Ok(bytes) = READ_BACKOFF
            .retry_operation(|| file.read_at(0, length), |_| true)
            .await
        {
            return Ok(Self {
                bytes,
                unreadable_offsets,
            });
        }
        let (mut bytes, mut ranges) = (vec![0; length], Vec::new());
        ranges.push(0..length);
        while let Some(range) = ranges.pop() {
            match file.read_at(range.start as u64, range.len()).await {
                Ok(part) => bytes[range].copy_from_slice(&part),
                Err(_) if range.len() > BLOCK_BYTES => {
                    let middle = range.start + (range.len() / 2).next_multiple_of(BLOCK_BYTES);
                    ranges.extend([middle..range.end, range.start..middle]);
                }
                Err(error) if unreadable_offsets.len() == MAX_UNREADABLE_BLOCK_COUNT => {
                    return Err(error);
                }
                Err(_) => unreadable_offsets.push(range.start),
            }
        }
        Ok(Self {
            bytes: bytes.into(),
            unreadable_offsets,
        })
    }

    /// `range` starts at a block.
    pub fn has_unreadable_block(&self, range: Range<usize>) -> bool {
        self.unreadable_offsets
            .iter()
            .any(|offset| range.contains(offset))
    }

    /// Returns the salt of the first batch, or `None` if the file has no batch from `min_batch_number` on.
    /// Only the first one can be trusted, because client data can imitate a batch in any later block.
    pub fn recover_salt(&self, min_batch_number: u64) -> Result<Option<u64>, String> {
        let mut offsets = (FIRST_BATCH_OFFSET as usize..self.bytes.len()).step_by(BLOCK_BYTES);
        let first_batch = offsets.find_map(|offset| {
            let header = BatchHeader::from_intact_batch(&self.bytes[offset..])?;
            (header.batch_number >= min_batch_number).then_some((offset as u64, header.salt))
        });
        match first_batch {
            None => Ok(None),
            Some((FIRST_BATCH_OFFSET, salt)) => Ok(Some(salt)),
            Some(_) => Err("the header and the first batch are damaged".into()),
        }
    }
}
