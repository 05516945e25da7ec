//! A data directory on a real file system.

use std::{
    collections::HashSet,
    fs::{self, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use rustix::fs::{FallocateFlags, fallocate};

use super::{
    descriptors::DescriptorCache,
    file::{HostFile, IoContext},
    pacer::DiskLimits,
};
use crate::{
    DirectoryEntry, Disk, DiskSpace, File, OpenOptions, QuotaProbe,
    disk::{add_path_to_error, ignore_not_found},
};

/// Locked with `flock`, which the kernel releases when the process ends.
const LOCK_FILE_NAME: &str = "lock";
const PROBE_FILE_NAME: &str = "quota-probe";

pub(super) struct HostDisk {
    root: PathBuf,
    context: Arc<IoContext>,
    _lock_file: fs::File,
}

impl HostDisk {
    pub fn open(
        data_directory: &Path,
        core_count: usize,
        limits: DiskLimits,
        max_read_descriptors: usize,
    ) -> io::Result<Self> {
        let root = std::path::absolute(data_directory)?;
        let lock_file = lock_directory(&root).map_err(|error| add_path_to_error(&root, error))?;
        let descriptors = DescriptorCache::open(&root, max_read_descriptors)?;
        Ok(Self {
            root,
            context: Arc::new(IoContext::new(core_count, limits, descriptors)?),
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

/// Adds the allocated size of each file below `path` that is not yet in `inodes` to `used_bytes`.
fn add_used_bytes(path: &Path, inodes: &mut HashSet<u64>, used_bytes: &mut u64) -> io::Result<()> {
    let entries = match fs::read_dir(path) {
        // A directory of another user, such as `lost+found`, is not part of this user's quota.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        ignore_not_found(entry.metadata().and_then(|metadata| {
            if inodes.insert(metadata.ino()) {
                *used_bytes += metadata.blocks() * 512;
            }
            if metadata.is_dir() {
                add_used_bytes(&entry.path(), inodes, used_bytes)?;
            }
            Ok(())
        }))?;
    }
    Ok(())
}

fn probe_allocation(path: &Path, byte_count: u64) -> io::Result<()> {
    let file = fs::File::create(path)?;
    fs::remove_file(path)?;
    match fallocate(&file, FallocateFlags::empty(), 0, byte_count) {
        // Without `fallocate`, only the node's own writes can test the quota.
        Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

fn measure_space(directory: &Path) -> io::Result<DiskSpace> {
    let statistics = rustix::fs::statvfs(directory)?;
    // Some file systems that allocate inodes on demand report none as free.
    let is_creation_refused = || {
        probe_allocation(&directory.join(PROBE_FILE_NAME), 1)
            .is_err_and(|error| error.kind() == ErrorKind::StorageFull)
    };
    let has_inode_limit =
        statistics.f_files > 0 && (statistics.f_favail > 0 || is_creation_refused());
    Ok(DiskSpace {
        free_bytes: statistics.f_bavail * statistics.f_frsize,
        total_bytes: statistics.f_blocks * statistics.f_frsize,
        free_inode_count: match has_inode_limit {
            true => statistics.f_favail,
            false => u64::MAX,
        },
    })
}

#[async_trait]
impl QuotaProbe for HostDisk {
    async fn measure_used_bytes(&self) -> io::Result<u64> {
        self.run_operation(Path::new(""), |path| {
            let mut used_bytes = 0;
            add_used_bytes(path, &mut HashSet::new(), &mut used_bytes).map(|()| used_bytes)
        })
        .await
    }

    async fn probe_allocation(&self, byte_count: u64) -> io::Result<()> {
        let path = Path::new(PROBE_FILE_NAME);
        self.run_operation(path, move |path| probe_allocation(path, byte_count))
            .await
    }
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

    fn list_request_sequences(&self) -> Vec<u64> {
        self.context.list_request_sequences()
    }

    async fn has_path(&self, path: &Path) -> io::Result<bool> {
        self.run_operation(path, Path::try_exists).await
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        self.run_operation(Path::new(""), measure_space).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn usage_counts_a_linked_file_once_and_no_probe() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let disk = HostDisk::open(directory.path(), 1, DiskLimits::default(), 16)?;
        let (path, content) = (Path::new("replica/file"), vec![1; 1 << 20]);
        disk.create_directory(Path::new("replica")).await?;
        disk.write_atomically(path, content.into()).await?;
        disk.create_hard_link(path, Path::new("link")).await?;
        disk.probe_allocation(1 << 20).await?;
        assert_eq!(disk.measure_used_bytes().await? >> 20, 1);
        Ok(())
    }
}
