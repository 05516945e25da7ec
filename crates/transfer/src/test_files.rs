//! In-memory files for tests.

use bytes::Bytes;
use liveshard_model::ContentHash;
use liveshard_storage::FileDescriptor;

pub(crate) const CHUNK_BYTES: usize = 1000;
pub(crate) const CHUNKS_PER_FILE: usize = 10;

#[derive(Clone)]
pub(crate) struct TestFile {
    pub descriptor: FileDescriptor,
    pub content: Bytes,
}

impl TestFile {
    /// The last chunk is short.
    pub fn from_seed(seed: usize) -> Self {
        let offsets = 0..CHUNKS_PER_FILE * CHUNK_BYTES - 7;
        let content: Bytes = offsets.map(|offset| (offset % 251 + seed) as u8).collect();
        let descriptor = FileDescriptor {
            hash: ContentHash::from_content(&content),
            size_bytes: content.len() as u64,
            chunk_bytes: CHUNK_BYTES as u32,
            chunk_checksums: content.chunks(CHUNK_BYTES).map(crc32fast::hash).collect(),
        };
        Self {
            descriptor,
            content,
        }
    }

    pub fn get_chunk(&self, chunk_index: usize) -> Bytes {
        let range = self.descriptor.get_chunk_range(chunk_index);
        self.content.slice(range.start as usize..range.end as usize)
    }
}
