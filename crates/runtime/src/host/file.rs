//! Files on a real file system.

use std::{
    fs,
    io::{self, ErrorKind},
    num::NonZeroU64,
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::Path,
    sync::Arc,
};

use async_trait::async_trait;
use bytes::Bytes;
use rustix::{
    fs::{Advice, OFlags},
    io::{ReadWriteFlags, pwritev2},
};

use super::{
    bulk_cpu::run_bulk_step,
    bulk_scheduler::BulkScheduler,
    descriptors::{Descriptor, DescriptorCache},
    pacer::{BulkOperation, DiskLimits, ForegroundOperation},
    page_cache::{BulkWrite, find_cached_blocks},
    thread_pool::{ThreadPool, ThreadPriority},
};
use crate::{
    AlignedBuffer, BLOCK_BYTES, BulkClass, CachedBlocks, File, IoPriority, OpenMode, OpenOptions,
    ReadAttempt, disk::ignore_not_found, request_scope::is_request_expensive,
};

/// A larger read runs on an I/O thread even if it is cached, because copying it takes too long for
/// an executor thread.
const MAX_INLINE_READ_BYTES: usize = 1 << 20;

/// Above this disk speed, a transfer's data is copied to the page cache ahead of its requests, so
/// that the disk is not idle during the copy.
const EARLY_COPY_BYTES_PER_SECOND: f64 = 150e6;
/// The kernel may write back all bytes of one copy together, so this must fit in one request.
const EARLY_COPY_STEP_BYTES: usize = 128 << 10;

/// The kernel evicts only whole folios, which have at most this size.
const MAX_FOLIO_BYTES: u64 = 2 << 20;

const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Freeing this many bytes is charged to the bulk rate as one written byte.
const TRUNCATION_RATIO: usize = 16;

/// An open is repeated only if the file is unlinked or replaced during it.
const MAX_OPEN_ATTEMPT_COUNT: usize = 16;

/// The I/O threads of one disk.
pub(super) struct IoContext {
    /// Metadata operations, foreground writes and syncs.
    general_pool: ThreadPool,
    read_pool: ThreadPool,
    /// Its few threads bound the share of expensive requests in the queue of the device.
    expensive_read_pool: ThreadPool,
    commit_pool: ThreadPool,
    /// Bulk reads from the page cache.
    copy_pool: ThreadPool,
    /// Copies from and to the page cache for [`BulkClass::Transfer`] and [`BulkClass::Snapshot`].
    transfer_copy_pool: ThreadPool,
    bulk_scheduler: BulkScheduler,
    descriptors: Arc<DescriptorCache>,
}

impl IoContext {
    pub fn new(
        core_count: usize,
        limits: DiskLimits,
        descriptors: DescriptorCache,
    ) -> io::Result<Self> {
        let read_thread_count = (2 * core_count).clamp(16, 128);
        Ok(Self {
            general_pool: ThreadPool::new(
                "io-general",
                core_count.clamp(8, 16),
                ThreadPriority::Responsive,
            )?,
            read_pool: ThreadPool::new("io-read", read_thread_count, ThreadPriority::Responsive)?,
            expensive_read_pool: ThreadPool::new(
                "io-expensive",
                read_thread_count / 4,
                ThreadPriority::Responsive,
            )?,
            commit_pool: ThreadPool::new("io-commit", 1, ThreadPriority::Responsive)?,
            copy_pool: ThreadPool::new("io-copy", core_count.div_ceil(4), ThreadPriority::Low)?,
            transfer_copy_pool: ThreadPool::new(
                "io-transfer",
                core_count.div_ceil(4),
                ThreadPriority::Bulk,
            )?,
            bulk_scheduler: BulkScheduler::new(limits, read_thread_count)?,
            descriptors: Arc::new(descriptors),
        })
    }

    /// Omits the commit thread, which the WAL times, and the copy threads, which wait for idle CPUs.
    pub fn list_request_sequences(&self) -> Vec<u64> {
        [
            &self.general_pool,
            &self.read_pool,
            &self.expensive_read_pool,
        ]
        .into_iter()
        .flat_map(ThreadPool::iterate_job_sequences)
        .chain([self.bulk_scheduler.get_request_sequence()])
        .collect()
    }

    /// Runs an idempotent metadata operation that may need a free descriptor.
    pub async fn run_opening_job<T: Send + 'static>(
        &self,
        job: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> io::Result<T> {
        self.descriptors.run_job(&self.general_pool, job).await
    }
}

pub(super) struct HostFile {
    context: Arc<IoContext>,
    /// `None` only during the drop.
    descriptor: Option<Arc<Descriptor>>,
    options: OpenOptions,
    /// The flags of a read that must not wait for a device.
    cached_read_flags: ReadWriteFlags,
}

impl HostFile {
    /// Blocks the calling thread.
    pub fn open(context: Arc<IoContext>, path: &Path, options: OpenOptions) -> io::Result<Self> {
        let (descriptor, file) = Descriptor::open(context.descriptors.clone(), path, options)?;
        // tmpfs has no device, and rejects `NOWAIT`.
        let cached_read_flags = match rustix::fs::fstatfs(&file)?.f_type {
            TMPFS_MAGIC => ReadWriteFlags::empty(),
            _ => ReadWriteFlags::NOWAIT,
        };
        Ok(Self {
            context,
            descriptor: Some(descriptor),
            options,
            cached_read_flags,
        })
    }

    fn get_descriptor(&self) -> &Arc<Descriptor> {
        self.descriptor.as_ref().expect("it exists until the drop")
    }

    /// A caller that holds the result during another call can deadlock at the limit on open files.
    async fn get_file(&self) -> io::Result<Arc<fs::File>> {
        if let Some(file) = &*self.get_descriptor().load_file() {
            return Ok(file.clone());
        }
        let descriptor = self.get_descriptor().clone();
        // Boxed, so that this rare path does not enlarge the future of every read.
        Box::pin(
            self.context
                .run_opening_job(move || descriptor.get_or_reopen_file()),
        )
        .await
    }

    fn is_inline_read_allowed(&self, length: usize) -> bool {
        !self.options.is_direct
            && self.options.priority == IoPriority::Foreground
            && length <= MAX_INLINE_READ_BYTES
    }

    async fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let range = offset..offset + length as u64;
        let read = match self.options.priority {
            // The pacer would charge the read to the disk, and mistake its speed for the disk's.
            IoPriority::Bulk(class) if !self.options.is_direct && self.is_cached(range).await? => {
                let pool = match class {
                    BulkClass::Transfer | BulkClass::Snapshot => &self.context.transfer_copy_pool,
                    _ => &self.context.copy_pool,
                };
                let read = BlockRead::new(self.get_file().await?, offset, length);
                pool.run_job(|| read.read_blocks()).await?
            }
            IoPriority::Bulk(class) => {
                let operation = if self.options.is_direct {
                    BulkOperation::DirectRead
                } else {
                    BulkOperation::BufferedRead
                };
                let read = BlockRead::new(self.get_file().await?, offset, length);
                self.context
                    .bulk_scheduler
                    .run_job(
                        class,
                        operation,
                        read.get_padded_bytes(),
                        read,
                        BlockRead::read_range,
                    )
                    .await?
            }
            IoPriority::Foreground => {
                // A queued read holds no descriptor, because one request can queue thousands.
                let (context, descriptor) = (self.context.clone(), self.get_descriptor().clone());
                let read_blocks = move || {
                    let read = BlockRead::new(descriptor.get_or_reopen_file()?, offset, length);
                    (context.bulk_scheduler).run_foreground(
                        ForegroundOperation::Read,
                        read.get_padded_bytes(),
                        || read.read_blocks(),
                    )
                };
                let pool = match is_request_expensive() {
                    true => &self.context.expensive_read_pool,
                    false => &self.context.read_pool,
                };
                (self.context.descriptors)
                    .run_job(pool, read_blocks)
                    .await?
            }
        };
        Ok(read.buffer.into_blocks().slice(read.requested_range))
    }

    async fn write_data(
        &self,
        offset: u64,
        data: Bytes,
        retained_blocks: Option<Arc<CachedBlocks>>,
    ) -> io::Result<()> {
        let IoPriority::Bulk(class) = self.options.priority else {
            return self
                .run_operation(move |file| file.write_all_at(&data, offset))
                .await;
        };
        let (is_direct, total_bytes) = (self.options.is_direct, data.len());
        let write = BulkWrite {
            file: self.get_file().await?,
            offset,
            data,
            retained_blocks,
        };
        let is_copied_early = !is_direct
            && class == BulkClass::Transfer
            && self.context.bulk_scheduler.get_write_bytes_per_second()
                > EARLY_COPY_BYTES_PER_SECOND;
        if is_copied_early {
            let write = write.clone();
            let copy_data = move || {
                ((0..total_bytes).step_by(EARLY_COPY_STEP_BYTES)).try_for_each(|start| {
                    let end = total_bytes.min(start + EARLY_COPY_STEP_BYTES);
                    run_bulk_step(|| write.copy_range(start..end))
                })
            };
            self.context.transfer_copy_pool.run_job(copy_data).await?;
        }
        let write_range = move |write: &mut BulkWrite, range: Range<usize>| {
            if !is_copied_early {
                write.copy_range(range.clone())?;
            }
            if is_direct {
                Ok(())
            } else {
                write.write_back_range(range)
            }
        };
        self.context
            .bulk_scheduler
            .run_job(class, BulkOperation::Write, total_bytes, write, write_range)
            .await
            .map(drop)
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.get_file().await?;
        self.context
            .general_pool
            .run_job(move || operation(&file))
            .await
    }
}

#[async_trait]
impl File for HostFile {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        match self.try_read_at(offset, length) {
            ReadAttempt::Complete(data) => {
                tokio::task::consume_budget().await;
                Ok(data)
            }
            _ => self.read_uncached(offset, length).await,
        }
    }

    fn try_read_at(&self, offset: u64, length: usize) -> ReadAttempt {
        let file = self.get_descriptor().load_file();
        match file
            .as_ref()
            .filter(|_| self.is_inline_read_allowed(length))
        {
            Some(file) => read_with_flags(file, offset, length, self.cached_read_flags),
            None => ReadAttempt::NotStarted,
        }
    }

    async fn find_cached_blocks(&self, range: Range<u64>) -> io::Result<CachedBlocks> {
        self.run_operation(|file| find_cached_blocks(file, range))
            .await
    }

    async fn evict_cached_pages(&self, range: Range<u64>) -> io::Result<()> {
        let offset = range.start - range.start % MAX_FOLIO_BYTES;
        let length = NonZeroU64::new(range.end.next_multiple_of(MAX_FOLIO_BYTES) - offset);
        self.run_operation(move |file| {
            Ok(rustix::fs::fadvise(file, offset, length, Advice::DontNeed)?)
        })
        .await
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        self.write_data(offset, data, None).await
    }

    async fn write_retaining_blocks(
        &self,
        offset: u64,
        data: Bytes,
        retained_blocks: Arc<CachedBlocks>,
    ) -> io::Result<()> {
        self.write_data(offset, data, Some(retained_blocks)).await
    }

    async fn sync_data(&self) -> io::Result<()> {
        self.run_operation(fs::File::sync_data).await
    }

    async fn write_durably(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let byte_count = data.len();
        let write_data = move |file: &fs::File| {
            let mut written_bytes = 0;
            while written_bytes < data.len() {
                let rest = [io::IoSlice::new(&data[written_bytes..])];
                match pwritev2(
                    file,
                    &rest,
                    offset + written_bytes as u64,
                    ReadWriteFlags::DSYNC,
                )? {
                    0 => return Err(ErrorKind::WriteZero.into()),
                    byte_count => written_bytes += byte_count,
                }
            }
            Ok(())
        };
        let (context, file) = (self.context.clone(), self.get_file().await?);
        let commit = move || {
            (context.bulk_scheduler).run_foreground(ForegroundOperation::Commit, byte_count, || {
                write_data(&file)
            })
        };
        self.context.commit_pool.run_job(commit).await
    }

    async fn set_len(&self, length: u64) -> io::Result<()> {
        if self.options.priority != IoPriority::Bulk(BulkClass::Deletion) {
            return self.run_operation(move |file| file.set_len(length)).await;
        }
        let old_length = self.get_len().await?;
        let charged_bytes = old_length.saturating_sub(length) as usize / TRUNCATION_RATIO + 1;
        let truncate_range = move |file: &mut Arc<fs::File>, range: Range<usize>| {
            file.set_len(
                old_length
                    .saturating_sub((range.end * TRUNCATION_RATIO) as u64)
                    .max(length),
            )?;
            // The file system discards freed blocks at its next commit; this keeps that one small.
            file.sync_data()
        };
        let (scheduler, file) = (&self.context.bulk_scheduler, self.get_file().await?);
        scheduler
            .run_job(
                BulkClass::Deletion,
                BulkOperation::Truncate,
                charged_bytes,
                file,
                truncate_range,
            )
            .await
            .map(drop)
    }

    async fn get_len(&self) -> io::Result<u64> {
        // The inode of an open file is in memory, so this does not block.
        Ok(self.get_file().await?.metadata()?.len())
    }

    async fn get_link_count(&self) -> io::Result<u64> {
        Ok(self.get_file().await?.metadata()?.nlink())
    }

    async fn is_last_reference(&self) -> io::Result<bool> {
        let file = self.get_file().await?;
        if file.metadata()?.nlink() > 0 {
            return Ok(false);
        }
        let is_exclusive = file.try_lock().is_ok();
        // A failed conversion releases the shared lock.
        file.try_lock_shared()?;
        Ok(is_exclusive)
    }
}

impl Drop for HostFile {
    fn drop(&mut self) {
        // Closing the last handle of an unlinked file frees its blocks, which can take seconds.
        let descriptor = self.descriptor.take();
        self.context
            .general_pool
            .submit_job(Box::new(|| drop(descriptor)));
    }
}

pub(super) fn open_file(path: &Path, options: OpenOptions) -> io::Result<fs::File> {
    let file = (0..MAX_OPEN_ATTEMPT_COUNT)
        .find_map(|_| open_and_lock_file(path, options).transpose())
        .ok_or(ErrorKind::ResourceBusy)??;
    // Readahead would waste bandwidth on random reads, and bypass the pacing of bulk reads.
    rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
    if !options.is_direct {
        // Saves a cache miss per read. Only the owner of a file may set the flag.
        let _ = rustix::fs::fcntl_setfl(&file, OFlags::NOATIME);
    }
    Ok(file)
}

/// A descriptor holds a shared lock, which `is_last_reference` tests for. Returns `None` if the file
/// was unlinked before the lock was taken, because the reclaimer may then be truncating it.
fn open_and_lock_file(path: &Path, options: OpenOptions) -> io::Result<Option<fs::File>> {
    if options.mode == OpenMode::Create {
        ignore_not_found(fs::remove_file(path))?;
    }
    let flags = if options.is_direct {
        OFlags::DIRECT
    } else {
        OFlags::empty()
    };
    let file = fs::File::options()
        .read(true)
        .write(options.mode != OpenMode::Read)
        .create_new(options.mode == OpenMode::Create)
        .custom_flags(flags.bits() as i32)
        .open(path)?;
    match file.try_lock_shared() {
        Ok(()) => Ok((file.metadata()?.nlink() > 0).then_some(file)),
        Err(fs::TryLockError::WouldBlock) => Ok(None),
        Err(fs::TryLockError::Error(error)) => Err(error),
    }
}

/// A read that is widened to whole blocks, as direct I/O requires.
struct BlockRead {
    file: Arc<fs::File>,
    buffer_offset: u64,
    /// Allocated by the first request, off the executor thread.
    buffer: AlignedBuffer,
    requested_range: Range<usize>,
}

impl BlockRead {
    fn new(file: Arc<fs::File>, offset: u64, length: usize) -> Self {
        let start = if length == 0 {
            0
        } else {
            offset as usize % BLOCK_BYTES
        };
        Self {
            file,
            buffer_offset: offset - start as u64,
            buffer: AlignedBuffer::default(),
            requested_range: start..start + length,
        }
    }

    fn get_padded_bytes(&self) -> usize {
        self.requested_range.end.next_multiple_of(BLOCK_BYTES)
    }

    fn read_blocks(mut self) -> io::Result<Self> {
        self.read_range(0..self.get_padded_bytes()).map(|()| self)
    }

    /// Fills the next `range` of the buffer. Only padding may lie beyond the end of the file.
    fn read_range(&mut self, mut range: Range<usize>) -> io::Result<()> {
        if range.start == 0 {
            self.buffer = AlignedBuffer::from_zeros(self.get_padded_bytes());
        }
        while range.start < range.end.min(self.requested_range.end) {
            let offset = self.buffer_offset + range.start as u64;
            let byte_count = self.file.read_at(&mut self.buffer[range.clone()], offset)?;
            range.start += byte_count;
            let is_end_of_file = byte_count == 0 || !byte_count.is_multiple_of(BLOCK_BYTES);
            if is_end_of_file && range.start < self.requested_range.end {
                let expected_length = self.buffer_offset + self.requested_range.end as u64;
                let message = format!("file is shorter than the expected {expected_length} bytes");
                return Err(io::Error::new(ErrorKind::UnexpectedEof, message));
            }
        }
        Ok(())
    }
}

/// A read with `RWF_NOWAIT` that fails with `EAGAIN` or is short has submitted its missing pages.
fn read_with_flags(
    file: &fs::File,
    offset: u64,
    length: usize,
    flags: ReadWriteFlags,
) -> ReadAttempt {
    let mut buffer = Vec::<u8>::with_capacity(length);
    let vector = libc::iovec {
        iov_base: buffer.as_mut_ptr().cast(),
        iov_len: length,
    };
    let (descriptor, flags) = (file.as_raw_fd(), flags.bits() as i32);
    // SAFETY: `vector` describes the capacity of `buffer`, and `file` keeps the descriptor open.
    let result = unsafe { libc::preadv2(descriptor, &raw const vector, 1, offset as i64, flags) };
    if result == length as isize {
        // SAFETY: the kernel wrote `length` bytes.
        unsafe { buffer.set_len(length) };
        ReadAttempt::Complete(buffer.into())
    } else if result > 0 || result < 0 && io::Error::last_os_error().kind() == ErrorKind::WouldBlock
    {
        ReadAttempt::Started
    } else {
        ReadAttempt::NotStarted
    }
}
