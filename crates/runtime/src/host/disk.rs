//! A data directory on a real file system.

use std::{
    fs::{self, TryLockError},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;

use super::{
    descriptors::DescriptorCache,
    file::{HostFile, IoContext},
};
use crate::{DirectoryEntry, Disk, DiskSpace, File, OpenOptions, disk::add_path_to_error};

/// Locked with `flock`, which the kernel releases when the process ends.
const LOCK_FILE_NAME: &str = "lock";

pub(super) struct HostDisk {
    root: PathBuf,
    context: Arc<IoContext>,
    _lock_file: fs::File,
}

impl HostDisk {
    pub fn open(
        data_directory: &Path,
        core_count: usize,
        max_read_descriptors: usize,
    ) -> io::Result<Self> {
        let root = std::path::absolute(data_directory)?;
        let lock_file = lock_directory(&root).map_err(|error| add_path_to_error(&root, error))?;
        let descriptors = DescriptorCache::open(&root, max_read_descriptors)?;
        Ok(Self {
            root,
            context: Arc::new(IoContext::new(core_count, descriptors)?),
            _lock_file: lock_file,
        })
    }

    async fn run_operation<T: Send + 'static>(
        &self,
        path: &Path,
        operation: impl Fn(&Path) -> io::Result<T> + Send + Sync + 'static,
    ) -> io::Result<T> {
        let absolute_path = self.root.join(path);
        let result = self
            .context
            .run_opening_job(move || operation(&absolute_path))
            .await;
        result.map_err(|error| add_path_to_error(&self.root.join(path), error))
    }
}

fn lock_directory(path: &Path) -> io::Result<fs::File> {
    let missing_count = path
        .ancestors()
        .take_while(|ancestor| !ancestor.exists())
        .count();
    create_directory(path, missing_count)?;
    let lock_file = fs::File::options()
        .create(true)
        .append(true)
        .open(path.join(LOCK_FILE_NAME))?;
    match lock_file.try_lock() {
        Ok(()) => Ok(lock_file),
        Err(TryLockError::WouldBlock) => Err(io::Error::new(
            ErrorKind::ResourceBusy,
            "data directory is in use by another process",
        )),
        Err(TryLockError::Error(error)) => Err(error),
    }
}

/// Creates `path` and makes its last `component_count` components durable.
fn create_directory(path: &Path, component_count: usize) -> io::Result<()> {
    fs::create_dir_all(path)?;
    path.ancestors()
        .skip(1)
        .take(component_count)
        .try_for_each(sync_directory)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

fn list_directory(path: &Path) -> io::Result<Vec<DirectoryEntry>> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        entries.push(DirectoryEntry {
            name,
            is_directory: entry.file_type()?.is_dir(),
        });
    }
    entries.sort();
    Ok(entries)
}

#[async_trait]
impl Disk for HostDisk {
    async fn open_file_with(&self, path: &Path, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        let context = self.context.clone();
        Ok(Arc::new(
            self.run_operation(path, move |path| {
                HostFile::open(context.clone(), path, options)
            })
            .await?,
        ))
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        let component_count = path.components().count();
        self.run_operation(path, move |path| create_directory(path, component_count))
            .await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        self.run_operation(path, list_directory).await
    }

    async fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()> {
        let target = self.root.join(target);
        self.run_operation(source, move |source| fs::rename(source, &target))
            .await
    }

    async fn create_hard_link(&self, source: &Path, target: &Path) -> io::Result<()> {
        let target = self.root.join(target);
        self.run_operation(source, move |source| fs::hard_link(source, &target))
            .await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.run_operation(path, |path| fs::remove_file(path)).await
    }

    async fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation(path, |path| fs::remove_dir(path)).await
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.run_operation(path, sync_directory).await
    }

    async fn has_path(&self, path: &Path) -> io::Result<bool> {
        self.run_operation(path, Path::try_exists).await
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        let statistics = self
            .run_operation(Path::new(""), |path| Ok(rustix::fs::statvfs(path)?))
            .await?;
        Ok(DiskSpace {
            free_bytes: statistics.f_bavail * statistics.f_frsize,
            total_bytes: statistics.f_blocks * statistics.f_frsize,
        })
    }
}
