//! Measures the free disk space, and keeps a reserve file for the case that another program
//! consumes all of it. See `journal/decisions/full-disk.md`.

use std::{io, path::Path, sync::Arc, time::Duration};

use liveshard_model::{SpaceLevel, compute_reserve_bytes};
use liveshard_runtime::{BulkClass, CachePolicy, Runtime};
use liveshard_storage::StorageContext;
use liveshard_wal::{Wal, WalOptions, WalOverload};
use tokio::time::{sleep, timeout};

const RESERVE_PATH: &str = "reserve";
/// The number of free inodes that has the role of the reserve.
const RESERVE_INODE_COUNT: u64 = 128;

/// The next measurement precedes the time at which this write rate would reach the reserve.
const MAX_WRITE_BYTES_PER_MS: u64 = 2 << 20;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct SpaceMonitor {
    runtime: Runtime,
    reserve_file_bytes: u64,
    /// Whether this process has written the whole reserve file.
    has_reserve_file: bool,
}

impl SpaceMonitor {
    /// Call it before anything else writes, so that a node can start on a full disk.
    pub async fn prepare_startup(runtime: &Runtime, wal_options: &WalOptions) -> io::Result<Self> {
        let mut monitor = Self {
            runtime: runtime.clone(),
            reserve_file_bytes: 2 * wal_options.get_min_free_bytes(),
            has_reserve_file: false,
        };
        monitor
            .release_reserve_if_full(runtime.get_disk().get_space().await?.free_bytes)
            .await?;
        Ok(monitor)
    }

    pub async fn monitor_space(mut self, storage: Arc<StorageContext>, wal: Wal) {
        let mut commits = wal.subscribe_durable_sequence();
        loop {
            let delay = self
                .update_level(&storage, &wal)
                .await
                .unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot maintain the disk space reserve");
                    MAX_POLL_INTERVAL
                });
            if delay > MIN_POLL_INTERVAL {
                sleep(delay).await;
            } else {
                // Near the reserve, the writes of one interval could consume all of it.
                let _ = timeout(delay, commits.changed()).await;
            }
        }
    }

    /// Returns the delay until the next call.
    async fn update_level(&mut self, storage: &StorageContext, wal: &Wal) -> io::Result<Duration> {
        let space = self.runtime.measure_space().await?;
        let budget = self.runtime.get_space_budget();
        let unsaved_bytes = storage.estimate_unsaved_bytes();
        let available_bytes =
            (space.free_bytes).saturating_sub(unsaved_bytes + budget.get_reserved_file_bytes());
        let reserve_bytes = compute_reserve_bytes(space.total_bytes);
        let previous_level = storage.get_space_level();
        let mut level = previous_level
            .compute_next_level(available_bytes, reserve_bytes)
            .max(previous_level.compute_next_level(space.free_inode_count, RESERVE_INODE_COUNT));
        // The disk looks free only because a replica lacks its data.
        let has_claim = storage.has_space_claim();
        if has_claim {
            level = level.max(SpaceLevel::Low);
        }
        budget.record_usage(level, unsaved_bytes);
        if level != previous_level {
            tracing::warn!(
                ?level,
                available_bytes,
                reserve_bytes,
                free_inode_count = space.free_inode_count,
                "the disk space level changed"
            );
            storage.set_space_level(level);
            wal.set_space_level(level);
        }

        // The WAL shrinks only once all replicas are saved. If they do not fit, a flush would only take
        // the space in which the WAL can still log deletions.
        let has_wal_priority =
            unsaved_bytes > space.free_bytes && wal.find_overload() != Some(WalOverload::DiskFull);
        storage.set_flush_headroom(u64::from(has_wal_priority) * self.reserve_file_bytes);

        let spare_bytes = available_bytes.saturating_sub(reserve_bytes);
        wal.set_spare_bytes(spare_bytes);
        // The release follows a new level by one interval, when the leaders have stopped sending data.
        if level == previous_level {
            let unclaimed_bytes = if has_claim { 0 } else { space.free_bytes };
            self.release_reserve_if_full(unclaimed_bytes).await?;
        }
        if !self.has_reserve_file && !has_claim && spare_bytes > 2 * self.reserve_file_bytes {
            self.write_reserve_file().await?;
        }
        Ok(Duration::from_millis(spare_bytes / MAX_WRITE_BYTES_PER_MS)
            .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL))
    }

    async fn write_reserve_file(&mut self) -> io::Result<()> {
        self.runtime
            .get_reclaimer()
            .create_trash_directory()
            .await?;
        let bulk_io = self.runtime.get_bulk_io();
        let mut writer = bulk_io
            .create_writer(
                Path::new(RESERVE_PATH),
                BulkClass::Flush,
                CachePolicy::Bypass,
            )
            .await?;
        writer
            .write_all(&vec![0; self.reserve_file_bytes as usize])
            .await?;
        writer.finish_file().await?;
        self.has_reserve_file = true;
        Ok(())
    }

    async fn release_reserve_if_full(&mut self, free_bytes: u64) -> io::Result<()> {
        let (disk, path) = (self.runtime.get_disk(), Path::new(RESERVE_PATH));
        if free_bytes < self.reserve_file_bytes && disk.has_path(path).await? {
            tracing::warn!(free_bytes, "the disk is full; deleting the reserve file");
            self.has_reserve_file = false;
            disk.remove_file(path).await?;
        }
        Ok(())
    }
}
