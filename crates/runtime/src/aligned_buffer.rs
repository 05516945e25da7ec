//! Memory for direct I/O.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

/// The alignment of the address, offset and length of a direct write. A write that is interrupted
/// by a power loss is assumed to damage only the blocks that it covers.
pub const BLOCK_BYTES: usize = 4096;

/// A growable byte buffer whose address is a multiple of [`BLOCK_BYTES`].
#[derive(Default)]
pub struct AlignedBuffer {
    /// The content starts at `start_index`. A reallocation by `Vec` would lose the alignment.
    allocation: Vec<u8>,
    start_index: usize,
}

impl AlignedBuffer {
    /// Allocates at least `capacity_bytes`, rounded up to whole blocks.
    pub fn with_capacity(capacity_bytes: usize) -> Self {
        let mut allocation: Vec<u8> =
            Vec::with_capacity(capacity_bytes.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES);
        let start_index = allocation.as_ptr().align_offset(BLOCK_BYTES);
        allocation.resize(start_index, 0);
        Self {
            allocation,
            start_index,
        }
    }

    pub fn from_zeros(length_bytes: usize) -> Self {
        // A large zeroed allocation is mapped lazily, unlike one filled by `resize`.
        let mut allocation = vec![0; length_bytes.next_multiple_of(BLOCK_BYTES) + BLOCK_BYTES];
        let start_index = allocation.as_ptr().align_offset(BLOCK_BYTES);
        allocation.truncate(start_index + length_bytes);
        Self {
            allocation,
            start_index,
        }
    }

    pub fn extend_from_slice(&mut self, data: &[u8]) {
        if data.len() > self.allocation.capacity() - self.allocation.len() {
            let mut grown = Self::with_capacity(self.len() + data.len().max(self.len()));
            grown.allocation.extend_from_slice(self);
            *self = grown;
        }
        self.allocation.extend_from_slice(data);
    }

    /// Pads the content with zeros to whole blocks and converts it without copying.
    pub fn into_blocks(mut self) -> Bytes {
        let padded_bytes = self.len().next_multiple_of(BLOCK_BYTES);
        self.extend_from_slice(&[0; BLOCK_BYTES][..padded_bytes - self.len()]);
        Bytes::from(self.allocation).slice(self.start_index..)
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start_index..]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start_index..]
    }
}
