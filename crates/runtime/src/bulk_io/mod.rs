//! All large reads, writes and deletions of a node, paced behind its foreground I/O.
#![allow(unused)]
use crate::Disk;
use bytes::Bytes;
use std::{io, path::Path, sync::Arc};

/// In descending order of disk share. No class is starved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BulkClass {
    Flush,
    Transfer,
    Compaction,
    Deletion,
}

/// Whether a written file is left in the page cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CachePolicy {
    Bypass,
    Retain,
}

#[derive(Clone)]
pub struct BulkIo;
impl BulkIo {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self
    }
    /// Creates or replaces `path`.
    pub async fn create_writer(
        &self,
        path: &Path,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> io::Result<BulkWriter> {
        todo!()
    }
    /// Keeps the first `offset` bytes of the existing file `path` and appends after them.
    pub async fn resume_writer(
        &self,
        path: &Path,
        offset: u64,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> io::Result<BulkWriter> {
        todo!()
    }
    /// Opens `path` for reads that bypass the page cache.
    pub async fn open_reader(&self, path: &Path, class: BulkClass) -> io::Result<BulkReader> {
        todo!()
    }
    pub async fn read_file(&self, path: &Path, class: BulkClass) -> io::Result<Bytes> {
        todo!()
    }
    /// Loads `path` into the page cache.
    pub async fn warm_file(&self, path: &Path, class: BulkClass) -> io::Result<()> {
        todo!()
    }
    /// Caps the sum of reads and writes of [`BulkClass::Transfer`].
    pub fn set_transfer_limit(&self, bytes_per_second: Option<std::num::NonZeroU64>) {
        todo!()
    }
}
pub struct BulkWriter;
impl BulkWriter {
    /// Appends `data` of any length. After an error or a cancellation, drop the writer.
    pub async fn write_all(&mut self, data: &[u8]) -> io::Result<()> {
        todo!()
    }
    pub fn get_position(&self) -> u64 {
        todo!()
    }
    /// Makes the content durable and returns its length. The caller syncs the directory.
    pub async fn finish_file(self) -> io::Result<u64> {
        todo!()
    }
}
#[derive(Clone)]
pub struct BulkReader;
impl BulkReader {
    pub fn get_len(&self) -> u64 {
        todo!()
    }
    /// Reads exactly `length` bytes at any `offset`.
    pub async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        todo!()
    }
}
