//! Makes a disk quota appear as a smaller disk. See `journal/decisions/full-disk.md`.
//!
//! `statvfs` does not show the quota of a user or a group, so the limit is inferred from `EDQUOT`.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use liveshard_model::compute_reserve_bytes;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use crate::{CachedBlocks, DirectoryEntry, Disk, DiskSpace, File, OpenMode, OpenOptions};

/// Enough for the small files that a starting node writes.
const STARTUP_PROBE_BYTES: u64 = 64 << 10;
/// A probe briefly takes the rest of the quota, so each free GiB adds one interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A measured usage is reused for this multiple of the time that its measurement took.
const USAGE_LIFETIME_FACTOR: u32 = 10;

/// The operations from which [`QuotaAwareDisk`] infers a quota.
#[async_trait]
pub trait QuotaProbe: Disk {
    /// Returns the allocated size of the data directory.
    async fn measure_used_bytes(&self) -> io::Result<u64>;

    /// Allocates `byte_count` bytes, and frees them.
    async fn probe_allocation(&self, byte_count: u64) -> io::Result<()>;
}

/// Reports [`ErrorKind::QuotaExceeded`] as [`ErrorKind::StorageFull`]. From then until the quota is
/// raised, the size of the disk is the usage at that error.
#[derive(Clone)]
pub struct QuotaAwareDisk {
    disk: Arc<dyn QuotaProbe>,
    quota: Arc<Mutex<Option<Quota>>>,
    startup_probe: Arc<OnceCell<()>>,
}

#[derive(Clone, Copy)]
struct Quota {
    limit_bytes: u64,
    /// The size of the refused write, by which the actual limit may exceed `limit_bytes`.
    refused_bytes: u64,
    usage: Usage,
    probe_time: Instant,
}

#[derive(Clone, Copy)]
struct Usage {
    used_bytes: u64,
    expiry_time: Instant,
}

impl Quota {
    fn get_free_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.usage.used_bytes)
    }

    /// If a probe is due, returns an allocation size that fits only in a raised quota.
    fn start_probe(&mut self) -> Option<u64> {
        let free_bytes = self.get_free_bytes();
        let interval = PROBE_INTERVAL * (1 + (free_bytes >> 30) as u32);
        (self.probe_time.elapsed() >= interval).then(|| {
            self.probe_time = Instant::now();
            free_bytes + self.refused_bytes + compute_reserve_bytes(self.limit_bytes) / 4
        })
    }
}

impl QuotaAwareDisk {
    pub fn new(disk: impl QuotaProbe + 'static) -> Self {
        Self {
            disk: Arc::new(disk),
            quota: Arc::default(),
            startup_probe: Arc::default(),
        }
    }

    async fn measure_usage(&self) -> io::Result<Usage> {
        let start_time = Instant::now();
        Ok(Usage {
            used_bytes: self.disk.measure_used_bytes().await?,
            expiry_time: Instant::now() + USAGE_LIFETIME_FACTOR * start_time.elapsed(),
        })
    }

    /// `result` belongs to an operation that allocates at most `byte_count` bytes of file content.
    async fn check_result<T>(&self, byte_count: u64, result: io::Result<T>) -> io::Result<T> {
        let error = match result {
            Err(error) if error.kind() == ErrorKind::QuotaExceeded => error,
            result => return result,
        };
        match self.measure_usage().await {
            Ok(usage) => {
                let quota = Quota {
                    limit_bytes: usage.used_bytes,
                    refused_bytes: byte_count,
                    usage,
                    probe_time: Instant::now(),
                };
                if self.quota.lock().replace(quota).is_none() {
                    tracing::warn!(used_bytes = usage.used_bytes, "the disk quota is reached");
                }
            }
            Err(error) => tracing::warn!(%error, "cannot measure the data directory"),
        }
        Err(io::Error::new(ErrorKind::StorageFull, error))
    }

    async fn refresh_quota(&self) -> io::Result<()> {
        let probe_at_startup = async || {
            let result = self.disk.probe_allocation(STARTUP_PROBE_BYTES).await;
            drop(self.check_result(STARTUP_PROBE_BYTES, result).await);
        };
        self.startup_probe.get_or_init(probe_at_startup).await;
        let expiry_time = self.quota.lock().map(|quota| quota.usage.expiry_time);
        if expiry_time.is_none_or(|time| Instant::now() < time) {
            return Ok(());
        }
        let usage = self.measure_usage().await?;
        let probe_bytes = self.quota.lock().as_mut().and_then(|quota| {
            quota.usage = usage;
            quota.limit_bytes = quota.limit_bytes.max(usage.used_bytes);
            quota.start_probe()
        });
        if let Some(byte_count) = probe_bytes
            && self.disk.probe_allocation(byte_count).await.is_ok()
        {
            tracing::info!("the disk quota has been raised");
            *self.quota.lock() = None;
        }
        Ok(())
    }
}

#[async_trait]
impl Disk for QuotaAwareDisk {
    async fn open_file_with(&self, path: &Path, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        let result = self.disk.open_file_with(path, options).await;
        let file = self.check_result(0, result).await?;
        if options.mode == OpenMode::Read {
            return Ok(file);
        }
        let disk = self.clone();
        Ok(Arc::new(WritableFile { disk, file }))
    }

    async fn create_directory(&self, path: &Path) -> io::Result<()> {
        let result = self.disk.create_directory(path).await;
        self.check_result(0, result).await
    }

    async fn list_directory(&self, path: &Path) -> io::Result<Vec<DirectoryEntry>> {
        self.disk.list_directory(path).await
    }

    async fn rename_path(&self, source: &Path, target: &Path) -> io::Result<()> {
        let result = self.disk.rename_path(source, target).await;
        self.check_result(0, result).await
    }

    async fn create_hard_link(&self, source: &Path, target: &Path) -> io::Result<()> {
        let result = self.disk.create_hard_link(source, target).await;
        self.check_result(0, result).await
    }

    async fn remove_file(&self, path: &Path) -> io::Result<()> {
        let result = self.disk.remove_file(path).await;
        self.check_result(0, result).await
    }

    async fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let result = self.disk.remove_directory(path).await;
        self.check_result(0, result).await
    }

    async fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.disk.sync_directory(path).await
    }

    fn list_request_sequences(&self) -> Vec<u64> {
        self.disk.list_request_sequences()
    }

    async fn has_path(&self, path: &Path) -> io::Result<bool> {
        self.disk.has_path(path).await
    }

    async fn get_space(&self) -> io::Result<DiskSpace> {
        self.refresh_quota().await?;
        let space = self.disk.get_space().await?;
        Ok(self.quota.lock().map_or(space, |quota| DiskSpace {
            free_bytes: space.free_bytes.min(quota.get_free_bytes()),
            total_bytes: space.total_bytes.min(quota.limit_bytes),
            ..space
        }))
    }
}

struct WritableFile {
    disk: QuotaAwareDisk,
    file: Arc<dyn File>,
}

#[async_trait]
impl File for WritableFile {
    async fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.file.read_at(offset, length).await
    }

    async fn find_cached_blocks(&self, range: Range<u64>) -> io::Result<CachedBlocks> {
        self.file.find_cached_blocks(range).await
    }

    async fn evict_cached_pages(&self, range: Range<u64>) -> io::Result<()> {
        self.file.evict_cached_pages(range).await
    }

    async fn write_at(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let (byte_count, write) = (data.len() as u64, self.file.write_at(offset, data));
        self.disk.check_result(byte_count, write.await).await
    }

    async fn write_retaining_blocks(
        &self,
        offset: u64,
        data: Bytes,
        retained_blocks: Arc<CachedBlocks>,
    ) -> io::Result<()> {
        let byte_count = data.len() as u64;
        let write = (self.file).write_retaining_blocks(offset, data, retained_blocks);
        self.disk.check_result(byte_count, write.await).await
    }

    async fn sync_data(&self) -> io::Result<()> {
        self.disk.check_result(0, self.file.sync_data().await).await
    }

    async fn write_durably(&self, offset: u64, data: Bytes) -> io::Result<()> {
        let (byte_count, write) = (data.len() as u64, self.file.write_durably(offset, data));
        self.disk.check_result(byte_count, write.await).await
    }

    async fn set_len(&self, length: u64) -> io::Result<()> {
        let result = self.file.set_len(length).await;
        self.disk.check_result(length, result).await
    }

    async fn get_len(&self) -> io::Result<u64> {
        self.file.get_len().await
    }

    async fn get_link_count(&self) -> io::Result<u64> {
        self.file.get_link_count().await
    }

    async fn is_last_reference(&self) -> io::Result<bool> {
        self.file.is_last_reference().await
    }
}
