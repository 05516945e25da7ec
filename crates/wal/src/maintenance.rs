//! Releases files that hold no retained entry, and prepares the next file, off the commit path.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use liveshard_runtime::{AlignedBuffer, BLOCK_BYTES, Backoff, File, IoPriority, OpenMode};

use crate::{
    format::{DIRECTORY, FileHeader, Mutation, Record, format_log_path},
    state::{BULK_PRIORITY, LogFile, Shared, open_direct_file},
};

/// Released files beyond this count are deleted instead of kept for reuse.
const MAX_FREE_FILE_COUNT: usize = 4;
const ZERO_FILL_CHUNK_BYTES: u64 = 1 << 20;

pub(crate) struct Maintenance {
    shared: Arc<Shared>,
    /// Files whose content is irrelevant. They are durably not named like log files.
    free_paths: Vec<PathBuf>,
}

impl Maintenance {
    pub fn new(shared: Arc<Shared>, free_paths: Vec<PathBuf>) -> Self {
        let mut maintenance = Self {
            shared,
            free_paths: Vec::new(),
        };
        free_paths
            .into_iter()
            .for_each(|path| maintenance.add_free_file(path));
        maintenance
    }

    pub async fn run_maintenance_loop(mut self) {
        let mut backoff = Backoff::for_background();
        loop {
            let unused_handles = self.shared.state.lock().take_unused_handles();
            drop(unused_handles);
            let release_result = self.release_files().await;
            let spare_result = self.ensure_spare_file().await;
            self.trim_free_files();
            // Without a free inode, commits can still extend the active file.
            let is_out_of_space = spare_result.is_err() && !self.has_min_free_bytes().await;
            self.shared.state.lock().is_spare_out_of_space = is_out_of_space;
            match release_result.and(spare_result) {
                Ok(()) => {
                    backoff.record_success();
                    self.shared.maintenance_wakeup.notified().await;
                }
                Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                    tracing::warn!(%error, "no disk space to release or prepare a WAL file");
                    backoff.wait_for_retry().await;
                }
                Err(error) => self
                    .shared
                    .runtime
                    .stop_node(format!("releasing or preparing a WAL file failed: {error}")),
            }
        }
    }

    /// Adds an empty log file of at least `min_length` bytes.
    pub async fn add_log_file(&mut self, file_number: u64, min_length: u64) -> io::Result<()> {
        let (free_path, mode) = match self.free_paths.pop() {
            Some(path) => (path, OpenMode::Write),
            None => (self.generate_free_path(), OpenMode::Create),
        };
        let runtime = &self.shared.runtime;
        let prepare_file = async {
            let bulk_handle = open_direct_file(runtime, &free_path, mode, BULK_PRIORITY).await?;
            let commit_handle =
                open_direct_file(runtime, &free_path, OpenMode::Write, IoPriority::Foreground)
                    .await?;
            let read_handle =
                open_direct_file(runtime, &free_path, OpenMode::Read, BULK_PRIORITY).await?;
            let length = extend_with_zeros(&*bulk_handle, min_length).await?;
            let header = FileHeader {
                file_number,
                salt: runtime.generate_random_u64(),
            };
            bulk_handle.write_at(0, header.to_block()).await?;
            bulk_handle.sync_data().await?;
            self.rename_durably(&free_path, &format_log_path(file_number))
                .await?;
            io::Result::Ok(LogFile {
                header,
                length,
                commit_handle: Some(commit_handle),
                bulk_handle: read_handle,
            })
        };
        let file = prepare_file
            .await
            .inspect_err(|_| runtime.get_reclaimer().enqueue_removal(free_path))?;
        self.shared.state.lock().files.insert(file_number, file);
        Ok(())
    }

    async fn has_min_free_bytes(&self) -> bool {
        let space = self.shared.runtime.get_disk().get_space().await;
        space.is_ok_and(|space| space.free_bytes >= self.shared.options.get_min_free_bytes())
    }

    async fn ensure_spare_file(&mut self) -> io::Result<()> {
        let min_length = self.shared.options.min_file_bytes;
        let (file_number, length, has_single_file) = {
            let state = self.shared.state.lock();
            if state.has_spare_file() {
                return Ok(());
            }
            let length = if state.has_large_batches || state.is_space_low() {
                min_length
            } else {
                self.shared
                    .options
                    .max_file_bytes
                    .min(2 * state.files[&state.active_file_number].length)
            };
            (state.active_file_number + 1, length, state.files.len() == 1)
        };
        self.shared.runtime.pass_failpoint("wal.prepare_file").await;
        let free_bytes = self.shared.runtime.get_disk().get_space().await?.free_bytes;
        // Only a second file lets the log release the first.
        if !has_single_file
            && self.free_paths.is_empty()
            && free_bytes < self.shared.options.get_min_free_bytes()
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.add_log_file(file_number, length.min(free_bytes / 4).max(min_length))
            .await
    }

    async fn release_files(&mut self) -> io::Result<()> {
        let released_numbers = {
            let state = self.shared.state.lock();
            *state.files.keys().next().expect("the active file exists")
                ..state.find_first_used_file()
        };
        if released_numbers.is_empty() {
            return Ok(());
        }
        // Once the checkpoint is durable, so are the records that discarded the files' entries.
        let sequence = self.shared.submit_record(|state| {
            let groups = state
                .groups
                .iter()
                .map(|(id, group)| (*id, group.hard_state.clone(), group.purged))
                .collect();
            Record::from_mutation(Mutation::Checkpoint {
                first_file_number: released_numbers.end,
                groups,
            })
        });
        self.shared.wait_until_durable(sequence).await;
        // One durable rename at a time keeps the remaining file numbers consecutive after a crash.
        for file_number in released_numbers {
            let free_path = self.generate_free_path();
            self.rename_durably(&format_log_path(file_number), &free_path)
                .await?;
            let (file, may_be_damaged) = {
                let mut state = self.shared.state.lock();
                let file = state
                    .files
                    .remove(&file_number)
                    .expect("file numbers are consecutive");
                (file, Some(file_number) <= state.damaged_file_number)
            };
            let has_reader = Arc::strong_count(&file.bulk_handle) > 1;
            let length = file.length;
            drop(file);
            if has_reader || may_be_damaged {
                self.shared
                    .runtime
                    .get_reclaimer()
                    .enqueue_removal(free_path);
            } else {
                let result = self.truncate_oversized_file(&free_path, length).await;
                self.add_free_file(free_path);
                result?;
            }
        }
        Ok(())
    }

    /// Commits extend the active file while no spare exists, and reuse would keep that `length`.
    async fn truncate_oversized_file(&self, free_path: &Path, length: u64) -> io::Result<()> {
        let (runtime, options) = (&self.shared.runtime, &self.shared.options);
        let max_length = (options.max_file_bytes.max(options.min_file_bytes))
            .next_multiple_of(BLOCK_BYTES as u64);
        if length <= 2 * max_length {
            return Ok(());
        }
        let file = open_direct_file(runtime, free_path, OpenMode::Write, BULK_PRIORITY).await?;
        file.set_len(max_length).await
    }

    fn add_free_file(&mut self, path: PathBuf) {
        if self.free_paths.len() < MAX_FREE_FILE_COUNT {
            self.free_paths.push(path);
        } else {
            self.shared.runtime.get_reclaimer().enqueue_removal(path);
        }
    }

    /// At low disk space, one free file remains for logging deletions.
    fn trim_free_files(&mut self) {
        if self.free_paths.len() > 1 && self.shared.state.lock().is_space_low() {
            for path in self.free_paths.drain(1..) {
                self.shared.runtime.get_reclaimer().enqueue_removal(path);
            }
        }
    }

    fn generate_free_path(&self) -> PathBuf {
        format!(
            "{DIRECTORY}/{:016x}.free",
            self.shared.runtime.generate_random_u64()
        )
        .into()
    }

    async fn rename_durably(&self, source: &Path, target: &Path) -> io::Result<()> {
        let disk = self.shared.runtime.get_disk();
        disk.rename_path(source, target).await?;
        if let Err(error) = disk.sync_parent_directory(target).await {
            let reason = format!("syncing the WAL directory failed: {error}");
            self.shared.runtime.stop_node(reason);
        }
        Ok(())
    }
}

/// Returns the new length. Unlike blocks from `fallocate`, written blocks can be overwritten
/// without a file system journal commit.
async fn extend_with_zeros(file: &dyn File, min_length: u64) -> io::Result<u64> {
    let block_bytes = BLOCK_BYTES as u64;
    let mut offset = file.get_len().await? / block_bytes * block_bytes;
    let length = min_length.next_multiple_of(block_bytes).max(offset);
    let zeros = AlignedBuffer::from_zeros(ZERO_FILL_CHUNK_BYTES.min(length - offset) as usize)
        .into_blocks();
    while offset < length {
        let chunk_bytes = ZERO_FILL_CHUNK_BYTES.min(length - offset);
        file.write_at(offset, zeros.slice(..chunk_bytes as usize))
            .await?;
        offset += chunk_bytes;
    }
    Ok(length)
}
