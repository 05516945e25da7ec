//! Lets a node have more read-only file handles than descriptors. See `journal/bugs/api/process-limits.md`.
//!
//! Before its descriptor is closed, a file gets a hard link by which it is reopened. The handle
//! therefore survives a rename or an unlink, as a descriptor does.

use std::{
    collections::BTreeMap,
    fs, io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use arc_swap::{ArcSwapOption, Guard};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, linkat};

use super::{file::open_file, thread_pool::ThreadPool};
use crate::{Backoff, OpenMode, OpenOptions, disk::ignore_not_found};

const LINK_DIRECTORY: &str = "open-files";
/// One minute, in which unused peer connections time out many times.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct DescriptorCache {
    link_directory: PathBuf,
    capacity: usize,
    next_id: AtomicU64,
    clock: Mutex<Clock>,
}

/// The open read-only descriptors, for the CLOCK replacement policy.
#[derive(Default)]
struct Clock {
    /// Each descriptor with its `is_recently_used`, by id.
    entries: BTreeMap<u64, (Weak<Descriptor>, Arc<AtomicBool>)>,
    next_id: u64,
}

impl Clock {
    fn remove_victim(&mut self, max_count: usize) -> Option<Weak<Descriptor>> {
        if self.entries.len() <= max_count {
            return None;
        }
        let mut entries =
            (self.entries.range(self.next_id..)).chain(self.entries.range(..self.next_id));
        let first_entry = entries.clone().next();
        let unused_entry = entries.find(|(_, (_, is_used))| !is_used.swap(false, Relaxed));
        self.next_id = *unused_entry.or(first_entry)?.0;
        Some(self.entries.remove(&self.next_id)?.0)
    }
}

impl DescriptorCache {
    /// Deletes the links of earlier processes, so `data_directory` must be locked.
    pub fn open(data_directory: &Path, capacity: usize) -> io::Result<Self> {
        let link_directory = data_directory.join(LINK_DIRECTORY);
        ignore_not_found(fs::remove_dir_all(&link_directory))?;
        Ok(Self {
            link_directory,
            capacity,
            next_id: AtomicU64::new(0),
            clock: Mutex::default(),
        })
    }

    /// Runs the idempotent `job`, and repeats it while the process or the system has no free
    /// descriptor. Many callers must stop the node if a disk operation fails.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        pool: &ThreadPool,
        job: impl Fn() -> io::Result<T> + Send + Sync + 'static,
    ) -> io::Result<T> {
        let job = Arc::new(job);
        let mut backoff = Backoff::for_foreground().with_timeout(RETRY_TIMEOUT);
        while !backoff.is_expired() {
            let job = job.clone();
            match pool.run_job(move || job()).await {
                Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                }
                result => return result,
            }
            let (cache, open_count) = (self.clone(), self.clock.lock().entries.len());
            let eviction = move || cache.close_descriptors(open_count / 2);
            if pool.run_job(eviction).await.is_err() || open_count == 0 {
                backoff.wait_for_retry().await;
            }
        }
        Err(io::Error::other(
            "too many open files; raise the limit (`ulimit -Hn`, or LimitNOFILE= in systemd)",
        ))
    }

    /// Blocks the calling thread until at most `max_count` read-only descriptors are open.
    fn close_descriptors(&self, max_count: usize) -> io::Result<()> {
        loop {
            let Some(victim) = self.clock.lock().remove_victim(max_count) else {
                return Ok(());
            };
            if let Some(victim) = victim.upgrade() {
                // A file without a name cannot be linked, and stays open.
                ignore_not_found(victim.close_file()).inspect_err(|_| victim.add_clock_entry())?;
            }
        }
    }
}

/// Dropping it blocks the calling thread.
pub(super) struct Descriptor {
    cache: Arc<DescriptorCache>,
    id: u64,
    options: OpenOptions,
    file: ArcSwapOption<fs::File>,
    is_recently_used: Arc<AtomicBool>,
    /// The lock also serializes the changes of `file`.
    has_link: Mutex<bool>,
}

impl Descriptor {
    /// Blocks the calling thread.
    pub fn open(
        cache: Arc<DescriptorCache>,
        path: &Path,
        options: OpenOptions,
    ) -> io::Result<(Arc<Self>, Arc<fs::File>)> {
        let descriptor = Arc::new(Self {
            id: cache.next_id.fetch_add(1, Relaxed),
            cache,
            options,
            file: ArcSwapOption::empty(),
            is_recently_used: Arc::default(),
            has_link: Mutex::new(false),
        });
        descriptor.open_path(path).map(|file| (descriptor, file))
    }

    /// Returns `None` if the file must be reopened. Never blocks.
    pub fn load_file(&self) -> Guard<Option<Arc<fs::File>>> {
        // An unconditional store would make concurrent readers contend for the cache line.
        if !self.is_recently_used.load(Relaxed) {
            self.is_recently_used.store(true, Relaxed);
        }
        self.file.load()
    }

    /// Blocks the calling thread.
    pub fn get_or_reopen_file(self: &Arc<Self>) -> io::Result<Arc<fs::File>> {
        let file = self.load_file().clone();
        file.map_or_else(|| self.open_path(&self.get_link_path()), Ok)
    }

    fn open_path(self: &Arc<Self>, path: &Path) -> io::Result<Arc<fs::File>> {
        let guard = self.has_link.lock();
        if let Some(file) = &*self.load_file() {
            return Ok(file.clone());
        }
        let file = Arc::new(open_file(path, self.options)?);
        self.file.store(Some(file.clone()));
        drop(guard);
        // Only the descriptor that wrote is certain to report a failed writeback.
        if self.options.mode == OpenMode::Read {
            self.add_clock_entry();
            if let Err(error) = self.cache.close_descriptors(self.cache.capacity) {
                tracing::debug!(%error, "cannot link a file in order to close its descriptor");
            }
        }
        Ok(file)
    }

    fn add_clock_entry(self: &Arc<Self>) {
        let entry = (Arc::downgrade(self), self.is_recently_used.clone());
        self.cache.clock.lock().entries.insert(self.id, entry);
    }

    fn close_file(&self) -> io::Result<()> {
        let mut has_link = self.has_link.lock();
        if !*has_link && let Some(file) = &*self.file.load() {
            fs::create_dir_all(&self.cache.link_directory)?;
            let source = format!("/proc/self/fd/{}", file.as_raw_fd());
            linkat(
                CWD,
                source,
                CWD,
                self.get_link_path(),
                AtFlags::SYMLINK_FOLLOW,
            )?;
            *has_link = true;
        }
        self.file.store(None);
        Ok(())
    }

    fn get_link_path(&self) -> PathBuf {
        self.cache.link_directory.join(self.id.to_string())
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        self.cache.clock.lock().entries.remove(&self.id);
        if *self.has_link.get_mut() {
            // The next start deletes a link that remains.
            drop(fs::remove_file(self.get_link_path()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{super::disk::HostDisk, *};
    use crate::Disk;

    #[tokio::test]
    async fn handles_without_a_descriptor_survive_a_rename_and_an_unlink() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let disk = HostDisk::open(directory.path(), 1, Default::default(), 2)?;
        let (path, new_path) = (Path::new("file"), Path::new("renamed"));
        fs::write(directory.path().join("other"), [])?;
        let mut files = Vec::new();
        for index in 0..20 {
            fs::write(directory.path().join(path), [index])?;
            files.push(disk.open_file(path).await?);
            let reclaimed_file = disk.open_file(path).await?;
            let mut other_files = Vec::new();
            for _ in 0..8 {
                other_files.push(disk.open_file(Path::new("other")).await?);
            }
            disk.rename_path(path, new_path).await?;
            disk.remove_file(new_path).await?;
            assert!(!reclaimed_file.is_last_reference().await?);
        }
        for (index, file) in files.iter().enumerate() {
            assert_eq!(file.read_at(0, 1).await?[..], [index as u8]);
        }
        let count_links =
            || fs::read_dir(directory.path().join(LINK_DIRECTORY)).map(Iterator::count);
        assert!(count_links()? >= files.len());
        drop(files);
        let wait_for_deletion = async {
            let mut backoff = Backoff::for_foreground();
            while count_links()? > 0 {
                backoff.wait_for_retry().await;
            }
            Ok(())
        };
        tokio::time::timeout(Duration::from_secs(60), wait_for_deletion).await?
    }
}
