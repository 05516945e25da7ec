//! The data directory of a node.

use std::{io, ops::Range, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;

use crate::CachedBlocks;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OpenMode {
    #[default]
    Read,
    /// Reads and writes an existing file.
    Write,
    /// Reads and writes a new, empty file. An existing file of that name is unlinked first, so its
    /// other hard links and open handles keep their content.
    Create,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum IoPriority {
    /// A client may be waiting. Bulk I/O slows down when these requests do.
    #[default]
    Foreground,
    /// Split into small requests and paced. Use it through [`crate::BulkIo`].
    Bulk(BulkClass),
}

/// The purpose of bulk I/O, in descending order of disk share. No class is starved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BulkClass {
    Flush,
    Transfer,
    /// Snapshots, backups and the verifications that an operation awaits. Like `Transfer`, but exempt
    /// from the operator's throttle.
    Snapshot,
    Compaction,
    /// Also paces a truncation by [`File::set_len`].
    Deletion,
    Scrub,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct OpenOptions {
    pub mode: OpenMode,
    /// Bypasses the page cache. Writes must then be whole blocks from an [`crate::AlignedBuffer`]
    /// at block offsets. Reads need no alignment.
    pub is_direct: bool,
    pub priority: IoPriority,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DirectoryEntry {
    pub name: String,
    pub is_directory: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// `u64::MAX` if the file system reports no limit.
    pub free_inode_count: u64,
}

/// Paths are relative to the data directory, which is the empty path.
///
/// A change of a directory (create, rename, link, remove) is certain to survive a power loss only
/// after [`Disk::sync_directory`], and file content only after [`File::sync_data`]. An operation
/// whose future is dropped may still take effect.
#[async_trait]
pub trait Disk: Send + Sync {
    async fn open_file_with(&self, path: &Path, options: OpenOptions) -> io::Result<Arc<dyn File>>;

    /// Durably creates `path` and its missing ancestors. An existing directory is not an error.
    async fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the entries of `path`, sorted by name.
    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>>;

    /// Atomically renames a file or a directory, replacing a file or empty directory at `target`.
    async fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()>;

    /// Fails with [`io::ErrorKind::AlreadyExists`] if `target` exists.
    async fn create_hard_link(&self, source: &Path, target: &Path) -> io::Result<()>;

    /// Unlinks a small file. Use [`crate::Reclaimer`] for large ones.
    async fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Removes an empty directory.
    async fn remove_directory(&self, path: &Path) -> io::Result<()>;

    async fn sync_directory(&self, path: &Path) -> io::Result<()>;

    async fn has_path(&self, path: &Path) -> io::Result<bool>;

    async fn get_space(&self) -> io::Result<DiskSpace>;

    /// Returns a counter for each I/O thread. It rises at the start and at the end of each request, so
    /// it is odd while one runs.
    fn list_request_sequences(&self) -> Vec<u64>;

    /// Opens `path` for foreground reads through the page cache.
    async fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_file_with(path, OpenOptions::default()).await
    }

    /// Opens `path` with [`OpenMode::Create`] for foreground I/O through the page cache.
    async fn create_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let options = OpenOptions {
            mode: OpenMode::Create,
            ..OpenOptions::default()
        };
        self.open_file_with(path, options).await
    }

    /// Reads a whole file at foreground priority.
    async fn read_file(&self, path: &Path) -> io::Result<Bytes> {
        let file = self.open_file(path).await?;
        file.read_at(0, file.get_len().await? as usize).await
    }

    /// Syncs the directory that contains `path`.
    async fn sync_parent_directory(&self, path: &Path) -> io::Result<()> {
        self.sync_directory(path.parent().expect("path is not the data directory"))
            .await
    }

    /// Durably replaces the small file `path`: after a crash it has the old or the new content,
    /// and `<path>.tmp` may remain. Calls for the same `path` must not overlap.
    async fn write_atomically(&self, path: &Path, content: Bytes) -> io::Result<()> {
        let temporary_path = path.with_added_extension("tmp");
        let file = self.create_file(&temporary_path).await?;
        file.write_at(0, content).await?;
        file.sync_data().await?;
        // The directory sync needs a descriptor, and concurrent calls could hold all of them.
        drop(file);
        self.rename_path(&temporary_path, path).await?;
        self.sync_parent_directory(path).await
    }
}

/// The result of [`File::try_read_at`].
#[derive(Debug, PartialEq, Eq)]
pub enum ReadAttempt {
    Complete(Bytes),
    /// The device is reading the range into the page cache.
    Started,
    /// Only [`File::read_at`] can read the range, or report why it cannot.
    NotStarted,
}

/// An open file. It stays usable after it is renamed, unlinked or reclaimed.
#[async_trait]
pub trait File: Send + Sync {
    /// Reads exactly `length` bytes, or fails with [`io::ErrorKind::UnexpectedEof`]. Cached data is
    /// read on the calling thread, and the call never blocks that thread on the device.
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;

    /// Like [`Self::read_at`], but never waits. See [`crate::read_file_ranges`].
    fn try_read_at(&self, _offset: u64, _length: usize) -> ReadAttempt {
        ReadAttempt::NotStarted
    }

    /// Returns the blocks of `range` that are known to be in the page cache. Starts no read.
    async fn find_cached_blocks(&self, _range: Range<u64>) -> io::Result<CachedBlocks> {
        Ok(CachedBlocks::default())
    }

    /// Returns whether all of `range` is known to be in the page cache. Starts no read.
    async fn is_cached(&self, range: Range<u64>) -> io::Result<bool> {
        let blocks = self.find_cached_blocks(range.clone()).await?;
        Ok(blocks.contains_range(range))
    }

    /// Makes the next read of `range` use the device, because the cached pages may be corrupt.
    async fn evict_cached_pages(&self, range: Range<u64>) -> io::Result<()>;

    /// Writes all of `data`, extending the file if necessary.
    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()>;

    /// Like [`Self::write_at`], but a bulk write leaves only `retained_blocks` in the page cache.
    async fn write_retaining_blocks(
        &self,
        offset: u64,
        data: Bytes,
        _retained_blocks: Arc<CachedBlocks>,
    ) -> io::Result<()> {
        self.write_at(offset, data).await
    }

    /// Makes the length and all completed writes durable. After an error their state is unknown,
    /// and a retry proves nothing.
    async fn sync_data(&self) -> io::Result<()>;

    /// Writes `data` and makes it durable; earlier writes need not become durable. On the host,
    /// this runs on threads that no other operation can occupy.
    async fn write_durably(&self, offset: u64, data: Bytes) -> io::Result<()> {
        self.write_at(offset, data).await?;
        self.sync_data().await
    }

    async fn set_len(&self, length: u64) -> io::Result<()>;

    async fn get_len(&self) -> io::Result<u64>;

    /// Returns the number of names of the file.
    async fn get_link_count(&self) -> io::Result<u64>;

    /// Returns whether this handle is the only reference to the content: the file has no name and
    /// no other open handle.
    async fn is_last_reference(&self) -> io::Result<bool>;
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(crate) fn add_path_to_error(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
