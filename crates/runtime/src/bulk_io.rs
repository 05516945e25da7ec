//! Large sequential reads and writes.
//!
//! They use [`IoPriority::Bulk`], so the disk splits them into small requests and paces them behind
//! foreground I/O. See `journal/decisions/bulk-io-pacing.md`.

use std::{io, mem, num::NonZeroU64, ops::Range, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    AlignedBuffer, BLOCK_BYTES, BulkClass, CachedBlocks, Disk, Executor, File, IoPriority,
    OpenMode, OpenOptions, Platform, RateLimiter, Task,
};

/// A writer fills one buffer of this size while the previous one is written.
const BUFFER_BYTES: usize = 2 << 20;

/// Bounds the data in the device's write cache, which the next WAL fsync would have to flush.
const SYNC_INTERVAL: Duration = Duration::from_millis(250);

/// Whether a written file is left in the page cache. Neither policy accumulates dirty pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CachePolicy {
    Bypass,
    Retain,
}

/// The entry point for all bulk reads and writes of a node.
#[derive(Clone)]
pub struct BulkIo {
    platform: Arc<dyn Platform>,
    disk: Arc<dyn Disk>,
    transfer_limiter: Arc<RateLimiter>,
}

impl BulkIo {
    pub(crate) fn new(platform: Arc<dyn Platform>, disk: Arc<dyn Disk>) -> Self {
        Self {
            platform,
            disk,
            transfer_limiter: Arc::default(),
        }
    }

    /// Creates or replaces `path`.
    pub async fn create_writer(
        &self,
        path: &Path,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> io::Result<BulkWriter> {
        let target = self
            .open_file(path, OpenMode::Create, class, cache_policy)
            .await?;
        Ok(BulkWriter::new(target, 0))
    }

    /// Keeps the first `offset` bytes of the existing file `path` and appends after them.
    pub async fn resume_writer(
        &self,
        path: &Path,
        offset: u64,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> io::Result<BulkWriter> {
        let target = self
            .open_file(path, OpenMode::Write, class, cache_policy)
            .await?;
        let length = target.file.get_len().await?;
        if length < offset {
            let message = format!(
                "{} has {length} bytes, expected at least {offset}",
                path.display()
            );
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        let partial_bytes = offset % BLOCK_BYTES as u64;
        let block_offset = offset - partial_bytes;
        let partial_block = target
            .file
            .read_at(block_offset, partial_bytes as usize)
            .await?;
        let mut writer = BulkWriter::new(target, block_offset);
        writer.write_all(&partial_block).await?;
        Ok(writer)
    }

    /// Opens `path` for reads that bypass the page cache.
    pub async fn open_reader(&self, path: &Path, class: BulkClass) -> io::Result<BulkReader> {
        let source = self
            .open_file(path, OpenMode::Read, class, CachePolicy::Bypass)
            .await?;
        Ok(BulkReader {
            length: source.file.get_len().await?,
            source,
        })
    }

    /// Reads `range` from the page cache if all of it is there, and otherwise bypasses the cache.
    pub async fn read_range(
        &self,
        path: &Path,
        range: Range<u64>,
        class: BulkClass,
    ) -> io::Result<Bytes> {
        let mut source = self
            .open_file(path, OpenMode::Read, class, CachePolicy::Retain)
            .await?;
        if !source.file.is_cached(range.clone()).await? {
            source = self.open_reader(path, class).await?.source;
        }
        source
            .read_at(range.start, (range.end - range.start) as usize)
            .await
    }

    /// Like [`Self::read_range`], for a whole file that is not replaced during the call.
    pub async fn read_file(&self, path: &Path, class: BulkClass) -> io::Result<Bytes> {
        let length = self.open_reader(path, class).await?.get_len();
        self.read_range(path, 0..length, class).await
    }

    /// Loads `path` into the page cache.
    pub async fn warm_file(&self, path: &Path, class: BulkClass) -> io::Result<()> {
        let source = self
            .open_file(path, OpenMode::Read, class, CachePolicy::Retain)
            .await?;
        let length = source.file.get_len().await?;
        for offset in (0..length).step_by(BUFFER_BYTES) {
            let end = length.min(offset + BUFFER_BYTES as u64);
            if !source.file.is_cached(offset..end).await? {
                source.read_at(offset, (end - offset) as usize).await?;
            }
        }
        Ok(())
    }

    /// Returns the blocks of `path` that are in the page cache.
    pub async fn find_cached_blocks(&self, path: &Path) -> io::Result<CachedBlocks> {
        let file = self.disk.open_file(path).await?;
        file.find_cached_blocks(0..file.get_len().await?).await
    }

    /// Removes `path` from the page cache.
    pub async fn evict_file(&self, path: &Path) -> io::Result<()> {
        let file = self.disk.open_file(path).await?;
        file.evict_cached_pages(0..file.get_len().await?).await
    }

    /// Caps the sum of reads and writes of [`BulkClass::Transfer`].
    pub fn set_transfer_limit(&self, bytes_per_second: Option<NonZeroU64>) {
        (self.transfer_limiter).reset_rate(bytes_per_second.map(|rate| rate.get() as f64));
    }

    /// Whether [`RateLimiter::has_backlog`] holds for the limit on [`BulkClass::Transfer`].
    pub fn has_transfer_backlog(&self) -> bool {
        self.transfer_limiter.has_backlog()
    }

    async fn open_file(
        &self,
        path: &Path,
        mode: OpenMode,
        class: BulkClass,
        cache_policy: CachePolicy,
    ) -> io::Result<BulkFile> {
        let is_direct = cache_policy == CachePolicy::Bypass;
        let options = OpenOptions {
            mode,
            is_direct,
            priority: IoPriority::Bulk(class),
        };
        let file = self.disk.open_file_with(path, options).await?;
        Ok(BulkFile {
            bulk_io: self.clone(),
            file,
            class,
        })
    }
}

#[derive(Clone)]
struct BulkFile {
    bulk_io: BulkIo,
    file: Arc<dyn File>,
    class: BulkClass,
}

impl BulkFile {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.wait_for_rate_limit(length).await;
        self.file.read_at(offset, length).await
    }

    async fn wait_for_rate_limit(&self, byte_count: usize) {
        if self.class == BulkClass::Transfer {
            (self.bulk_io.transfer_limiter)
                .acquire_bytes(byte_count)
                .await;
        }
    }
}

/// Reads one file at bulk priority.
#[derive(Clone)]
pub struct BulkReader {
    source: BulkFile,
    length: u64,
}

impl BulkReader {
    /// Returns the length that the file had when it was opened.
    pub fn get_len(&self) -> u64 {
        self.length
    }

    /// Reads exactly `length` bytes at any `offset`.
    pub async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.source.read_at(offset, length).await
    }
}

/// Appends to one file at bulk priority. Dropping it discards the buffered data.
pub struct BulkWriter {
    target: BulkFile,
    buffer: AlignedBuffer,
    /// The file offset of `buffer`; a multiple of [`BLOCK_BYTES`] until the final write.
    buffer_offset: u64,
    pending_write: Option<Task<io::Result<()>>>,
    last_sync_time: Instant,
    retained_blocks: Option<Arc<CachedBlocks>>,
}

impl BulkWriter {
    fn new(target: BulkFile, buffer_offset: u64) -> Self {
        Self {
            target,
            buffer: AlignedBuffer::default(),
            buffer_offset,
            pending_write: None,
            last_sync_time: Instant::now(),
            retained_blocks: None,
        }
    }

    /// Restricts [`CachePolicy::Retain`] to `blocks`.
    pub fn set_retained_blocks(&mut self, blocks: CachedBlocks) {
        self.retained_blocks = Some(Arc::new(blocks));
    }

    /// Appends `data` of any length. After an error or a cancellation, drop the writer.
    pub async fn write_all(&mut self, mut data: &[u8]) -> io::Result<()> {
        while !data.is_empty() {
            let (head, rest) = data.split_at(data.len().min(BUFFER_BYTES - self.buffer.len()));
            self.buffer.extend_from_slice(head);
            data = rest;
            if self.buffer.len() == BUFFER_BYTES {
                self.start_write(AlignedBuffer::with_capacity(BUFFER_BYTES))
                    .await?;
            }
        }
        Ok(())
    }

    pub fn get_position(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    /// Makes the content durable and returns its length. The caller syncs the directory.
    pub async fn finish_file(mut self) -> io::Result<u64> {
        let length = self.get_position();
        self.start_write(AlignedBuffer::default()).await?;
        self.wait_for_write().await?;
        self.target.file.set_len(length).await?;
        self.target.file.sync_data().await?;
        Ok(length)
    }

    async fn start_write(&mut self, next_buffer: AlignedBuffer) -> io::Result<()> {
        self.target.wait_for_rate_limit(self.buffer.len()).await;
        self.wait_for_write().await?;
        let offset = self.buffer_offset;
        self.buffer_offset = self.get_position();
        let blocks = mem::replace(&mut self.buffer, next_buffer).into_blocks();
        let is_sync_due = self.last_sync_time.elapsed() >= SYNC_INTERVAL;
        if is_sync_due {
            self.last_sync_time = Instant::now();
        }
        let (file, retained_blocks) = (self.target.file.clone(), self.retained_blocks.clone());
        let write = async move {
            match retained_blocks {
                Some(retained) => {
                    file.write_retaining_blocks(offset, blocks, retained)
                        .await?
                }
                None => file.write_at(offset, blocks).await?,
            }
            if is_sync_due {
                file.sync_data().await
            } else {
                Ok(())
            }
        };
        self.pending_write = Some(Task::spawn(
            &*self.target.bulk_io.platform,
            Executor::Foreground,
            write,
        ));
        Ok(())
    }

    async fn wait_for_write(&mut self) -> io::Result<()> {
        match self.pending_write.take() {
            Some(write) => write.await,
            None => Ok(()),
        }
    }
}
