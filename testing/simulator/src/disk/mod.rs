//! A simulated disk and the faults that a test can inject into it.

mod file_content;
mod file_system;
mod handles;

use std::{
    io,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use liveshard_runtime::{Disk, IoPriority, QuotaAwareDisk};
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use self::{
    file_system::{FileSystem, InodeId},
    handles::DiskHandle,
};
use crate::{environment::Environment, process::Process};

/// The kinds of operation that can be held or made to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskOperation {
    Read,
    /// `write_at` and `set_len`.
    Write,
    /// `sync_data` and `sync_directory`.
    Sync,
    /// Opening, listing, creating, renaming, linking and removing.
    Metadata,
}

const OPERATION_COUNT: usize = DiskOperation::Metadata as usize + 1;

/// The content of a disk at one instant.
#[derive(Clone)]
pub struct DiskImage(FileSystem);

/// The handle through which a test controls a disk. Faults stay in effect across restarts.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Device>);

struct Device {
    environment: Arc<Environment>,
    held_operations: watch::Sender<[bool; OPERATION_COUNT]>,
    state: Mutex<State>,
}

struct State {
    file_system: FileSystem,
    is_attached: bool,
    capacity_bytes: Option<u64>,
    quota_bytes: Option<u64>,
    failure_kind: io::ErrorKind,
    latency_ms: RangeInclusive<u64>,
    sync_latency_ms: RangeInclusive<u64>,
    bytes_per_second: Option<u64>,
    /// When the foreground queue and the bulk queue become empty. They do not delay each other.
    queue_end_times: [Instant; 2],
    failure_probabilities: [f64; OPERATION_COUNT],
    has_injected_failure: bool,
    operation_counts: [u64; OPERATION_COUNT],
    byte_counts: [u64; OPERATION_COUNT],
    /// The inode and the offset of each byte whose cached copy is inverted.
    corrupt_cached_bytes: Vec<(InodeId, u64)>,
    /// The inode and the offset of each byte that fails every read until it is overwritten.
    unreadable_bytes: Vec<(InodeId, u64)>,
    hangs_next_bulk_write: bool,
    has_hung_write: bool,
}

impl State {
    fn check_growth(&self, growth_bytes: u64) -> Result<(), io::ErrorKind> {
        let is_exceeded = |limit_bytes| {
            growth_bytes > 0 && self.file_system.get_used_bytes() + growth_bytes > limit_bytes
        };
        if self.capacity_bytes.is_some_and(is_exceeded) {
            Err(io::ErrorKind::StorageFull)
        } else if self.quota_bytes.is_some_and(is_exceeded) {
            Err(io::ErrorKind::QuotaExceeded)
        } else {
            Ok(())
        }
    }
}

impl SimulatedDisk {
    pub(crate) fn new(environment: Arc<Environment>) -> Self {
        let state = State {
            file_system: FileSystem::default(),
            is_attached: false,
            capacity_bytes: None,
            quota_bytes: None,
            failure_kind: io::ErrorKind::Other,
            latency_ms: 0..=0,
            sync_latency_ms: 0..=2,
            bytes_per_second: None,
            queue_end_times: [Instant::now(); 2],
            failure_probabilities: Default::default(),
            has_injected_failure: false,
            operation_counts: Default::default(),
            byte_counts: Default::default(),
            corrupt_cached_bytes: Vec::new(),
            unreadable_bytes: Vec::new(),
            hangs_next_bulk_write: false,
            has_hung_write: false,
        };
        Self(Arc::new(Device {
            environment,
            held_operations: watch::Sender::default(),
            state: Mutex::new(state),
        }))
    }

    /// Sets the latency of every operation except syncs. At the default, 0, an operation only yields.
    pub fn set_latency_ms(&self, latency_ms: RangeInclusive<u64>) {
        self.0.state.lock().latency_ms = latency_ms;
    }

    /// The default is 0 to 2 ms.
    pub fn set_sync_latency_ms(&self, latency_ms: RangeInclusive<u64>) {
        self.0.state.lock().sync_latency_ms = latency_ms;
    }

    /// Limits foreground and bulk I/O to `bytes_per_second` each. The default is no limit.
    pub fn set_bandwidth(&self, bytes_per_second: Option<u64>) {
        self.0.state.lock().bytes_per_second = bytes_per_second;
    }

    /// Growth of the files beyond `capacity_bytes` fails with [`io::ErrorKind::StorageFull`].
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Like a capacity, but the error is `EDQUOT`, and `statvfs` does not show the limit.
    pub fn set_quota(&self, quota_bytes: Option<u64>) {
        self.0.state.lock().quota_bytes = quota_bytes;
    }

    /// Sets the kind of the errors that [`Self::set_failure_probability`] injects.
    pub fn set_failure_kind(&self, kind: io::ErrorKind) {
        self.0.state.lock().failure_kind = kind;
    }

    /// Makes each `operation` fail without effect, with the given `probability`.
    pub fn set_failure_probability(&self, operation: DiskOperation, probability: f64) {
        self.0.state.lock().failure_probabilities[operation as usize] = probability;
    }

    /// Whether [`Self::set_failure_probability`] has failed an operation of the latest process.
    pub fn has_injected_failure(&self) -> bool {
        self.0.state.lock().has_injected_failure
    }

    /// Suspends every new `operation` until [`Self::release_operations`].
    pub fn hold_operation(&self, operation: DiskOperation) {
        self.0
            .held_operations
            .send_modify(|held| held[operation as usize] = true);
    }

    /// The next bulk write never completes, while all other operations do.
    pub fn hang_next_bulk_write(&self) {
        self.0.state.lock().hangs_next_bulk_write = true;
    }

    pub fn hold_all_operations(&self) {
        self.0.held_operations.send_replace([true; OPERATION_COUNT]);
    }

    pub fn release_operations(&self) {
        self.0
            .held_operations
            .send_replace([false; OPERATION_COUNT]);
    }

    pub fn save_image(&self) -> DiskImage {
        let mut file_system = self.0.state.lock().file_system.clone();
        file_system.close_files();
        DiskImage(file_system)
    }

    /// Replaces the content with `image`, which may come from another disk. The process must be stopped.
    pub fn restore_image(&self, image: &DiskImage) {
        let mut state = self.0.state.lock();
        assert!(
            !state.is_attached,
            "stop the process before replacing its disk"
        );
        state.file_system = image.0.clone();
        state.corrupt_cached_bytes.clear();
        state.unreadable_bytes.clear();
    }

    /// Empties the disk. The process must be stopped.
    pub fn wipe_content(&self) {
        self.restore_image(&DiskImage(FileSystem::default()));
    }

    /// Durably inverts one random bit of the byte at `offset` in the file `path`.
    pub fn flip_bit(&self, path: impl AsRef<Path>, offset: u64) {
        let file_system = &mut self.0.state.lock().file_system;
        let inode_id = file_system
            .resolve_file(path.as_ref())
            .expect("path names a file");
        let mask = 1 << self.0.environment.generate_in_range(0..u8::BITS);
        file_system
            .get_content_mut(inode_id)
            .flip_bits(offset as usize, mask);
    }

    /// Inverts the byte at `offset` in the file `path` for all but direct reads, until it is evicted.
    pub fn corrupt_cached_byte(&self, path: impl AsRef<Path>, offset: u64) {
        let mut state = self.0.state.lock();
        let inode_id = state.file_system.resolve_file(path.as_ref());
        (state.corrupt_cached_bytes).push((inode_id.expect("path names a file"), offset));
    }

    /// Fails each read that includes `offset` in the file `path`, until that byte is overwritten.
    pub fn make_byte_unreadable(&self, path: impl AsRef<Path>, offset: u64) {
        let mut state = self.0.state.lock();
        let inode_id = state.file_system.resolve_file(path.as_ref());
        (state.unreadable_bytes).push((inode_id.expect("path names a file"), offset));
    }

    /// Returns the sorted paths of all files below `directory`, which may be missing.
    pub fn list_files(&self, directory: impl AsRef<Path>) -> Vec<PathBuf> {
        self.0
            .state
            .lock()
            .file_system
            .list_files(directory.as_ref())
    }

    /// Returns the content of the file `path`, if it exists, regardless of faults.
    pub fn get_file_content(&self, path: impl AsRef<Path>) -> Option<Vec<u8>> {
        let file_system = &self.0.state.lock().file_system;
        Some(
            file_system
                .get_content(file_system.resolve_file(path.as_ref()).ok()?)
                .to_vec(),
        )
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.state.lock().file_system.get_used_bytes()
    }

    pub fn get_operation_count(&self, operation: DiskOperation) -> u64 {
        self.0.state.lock().operation_counts[operation as usize]
    }

    /// Returns the total size of all reads or all writes so far.
    pub fn get_byte_count(&self, operation: DiskOperation) -> u64 {
        self.0.state.lock().byte_counts[operation as usize]
    }

    pub(crate) fn attach_process(&self, process: Arc<Process>) -> Arc<dyn Disk> {
        self.0.state.lock().is_attached = true;
        self.0.state.lock().has_injected_failure = false;
        Arc::new(QuotaAwareDisk::new(DiskHandle {
            device: self.0.clone(),
            process,
        }))
    }

    pub(crate) fn close_files(&self) {
        let mut state = self.0.state.lock();
        state.is_attached = false;
        state.queue_end_times = [Instant::now(); 2];
        state.file_system.close_files();
    }

    pub(crate) fn lose_unsynced_changes(&self) {
        self.0
            .state
            .lock()
            .file_system
            .lose_unsynced_changes(&self.0.environment);
    }
}

impl Device {
    /// Waits while `operation` is held, and then decides whether it fails.
    async fn admit_operation(&self, operation: DiskOperation) -> io::Result<()> {
        let index = operation as usize;
        if self.held_operations.borrow()[index] {
            drop(
                self.held_operations
                    .subscribe()
                    .wait_for(|held| !held[index])
                    .await,
            );
        }
        let probability = self.state.lock().failure_probabilities[index];
        if probability > 0.0 && self.environment.generate_bool(probability) {
            self.state.lock().has_injected_failure = true;
            let kind = self.state.lock().failure_kind;
            return Err(io::Error::new(
                kind,
                format!("injected {operation:?} failure"),
            ));
        }
        Ok(())
    }

    async fn wait_for_completion(
        &self,
        operation: DiskOperation,
        priority: IoPriority,
        byte_count: u64,
    ) {
        self.environment.record_event((operation, byte_count));
        let now = Instant::now();
        let completion_time = {
            let mut state = self.state.lock();
            state.operation_counts[operation as usize] += 1;
            state.byte_counts[operation as usize] += byte_count;
            let transfer_end_time = match state.bytes_per_second {
                Some(bytes_per_second) if byte_count > 0 => {
                    let end_time =
                        &mut state.queue_end_times[usize::from(priority != IoPriority::Foreground)];
                    *end_time = now.max(*end_time)
                        + Duration::from_secs_f64(byte_count as f64 / bytes_per_second as f64);
                    *end_time
                }
                _ => now,
            };
            let latency_ms = if operation == DiskOperation::Sync {
                &state.sync_latency_ms
            } else {
                &state.latency_ms
            };
            transfer_end_time
                + Duration::from_millis(self.environment.generate_in_range(latency_ms.clone()))
        };
        if completion_time > now {
            tokio::time::sleep_until(completion_time).await;
        } else {
            tokio::task::yield_now().await;
        }
    }
}
