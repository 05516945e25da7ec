//! The identity and the checksums of an immutable file.

use std::{future::ready, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use liveshard_model::{ContentHash, Error, Result};
use serde::{Deserialize, Serialize};

/// Everything needed to copy and verify a file. It is computed from memory when the file is
/// first written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDescriptor {
    pub hash: ContentHash,
    pub size_bytes: u64,
    /// The size of every chunk but the last.
    pub chunk_bytes: u32,
    /// The CRC-32 of each chunk.
    pub chunk_checksums: Arc<[u32]>,
}

impl FileDescriptor {
    pub fn from_content(content: &[u8], chunk_bytes: u32) -> Self {
        DescriptorBuilder::new(chunk_bytes)
            .append_bytes(content)
            .into_descriptor()
    }

    /// The items of `content` may have any size.
    pub async fn from_stream<E>(
        content: impl Stream<Item = Result<Bytes, E>>,
        chunk_bytes: u32,
    ) -> Result<Self, E> {
        let builder = content.try_fold(DescriptorBuilder::new(chunk_bytes), |builder, bytes| {
            ready(Ok(builder.append_bytes(&bytes)))
        });
        Ok(builder.await?.into_descriptor())
    }

    pub fn get_file_name(&self) -> String {
        self.hash.to_string()
    }

    pub fn get_chunk_count(&self) -> usize {
        self.chunk_checksums.len()
    }

    /// Whether the chunks cover the file exactly.
    pub fn has_valid_chunks(&self) -> bool {
        self.chunk_bytes > 0
            && self.get_chunk_count() as u64 == self.size_bytes.div_ceil(self.chunk_bytes.into())
    }

    /// The range is empty if `chunk_index` lies past the end of the file.
    pub fn get_chunk_range(&self, chunk_index: usize) -> Range<u64> {
        let chunk_bytes = u64::from(self.chunk_bytes);
        let start = (chunk_index as u64)
            .saturating_mul(chunk_bytes)
            .min(self.size_bytes);
        start..(start + chunk_bytes).min(self.size_bytes)
    }

    pub fn verify_chunk(&self, chunk_index: usize, chunk: &[u8]) -> Result<()> {
        let range = self.get_chunk_range(chunk_index);
        let expected = (
            range.end - range.start,
            self.chunk_checksums.get(chunk_index).copied(),
        );
        let actual = (chunk.len() as u64, Some(crc32fast::hash(chunk)));
        if actual == expected {
            return Ok(());
        }
        Err(Error::Internal(format!(
            "chunk {chunk_index} of file {} is corrupt: length and checksum are {actual:?}, \
             expected {expected:?}",
            self.hash
        )))
    }
}

/// Computes the descriptor of content that arrives in pieces of any size.
pub(crate) struct DescriptorBuilder {
    content_hasher: blake3::Hasher,
    chunk_bytes: u32,
    chunk_checksums: Vec<u32>,
}

impl DescriptorBuilder {
    pub fn new(chunk_bytes: u32) -> Self {
        Self {
            content_hasher: blake3::Hasher::new(),
            chunk_bytes,
            chunk_checksums: Vec::new(),
        }
    }

    pub fn append_bytes(mut self, mut bytes: &[u8]) -> Self {
        let chunk_bytes = self.chunk_bytes as usize;
        let mut chunk_offset = self.content_hasher.count() as usize % chunk_bytes;
        self.content_hasher.update(bytes);
        while !bytes.is_empty() {
            let (head, rest) = bytes.split_at(bytes.len().min(chunk_bytes - chunk_offset));
            let partial_checksum = self.chunk_checksums.pop_if(|_| chunk_offset > 0);
            let mut hasher = crc32fast::Hasher::new_with_initial(partial_checksum.unwrap_or(0));
            hasher.update(head);
            self.chunk_checksums.push(hasher.finalize());
            (bytes, chunk_offset) = (rest, 0);
        }
        self
    }

    pub fn into_descriptor(self) -> FileDescriptor {
        FileDescriptor {
            hash: ContentHash(self.content_hasher.finalize().into()),
            size_bytes: self.content_hasher.count(),
            chunk_bytes: self.chunk_bytes,
            chunk_checksums: self.chunk_checksums.into(),
        }
    }
}
