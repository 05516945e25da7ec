//! The directory in which the next state of a replica is assembled.
//!
//! The names in `staging/<replica_id>/` are the only record of progress:
//!
//! - `<hash>.partial` is incomplete. A download resumes after its longest valid prefix.
//! - `<hash>` is verified and durable.
//! - `manifest` commits the install. From then on, also after a crash, the directory replaces
//!   `replicas/<replica_id>/` before the replica is opened.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use blake3::Hasher;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use liveshard_cluster::ORIGINS_DIRECTORY;
use liveshard_model::{ContentHash, Error, ReplicaId, Result, TransferProgress};
use liveshard_runtime::{
    BulkClass, CachePolicy, Executor, Runtime, SpacePurpose, SpaceReservation,
};
use liveshard_storage::{FileDescriptor, MANIFEST_FILE_NAME};
use parking_lot::Mutex;

use crate::{
    chunk_source::{ChunkSource, stream_chunks},
    install_activity::InstallActivity,
};

const REPLICAS_DIRECTORY: &str = "replicas";
const STAGING_DIRECTORY: &str = "staging";
const PARTIAL_SUFFIX: &str = ".partial";
/// Overlaps the fsync and the first round trip of one file with the download of others.
const PARALLEL_FILE_COUNT: usize = 3;

pub(crate) struct Staging {
    runtime: Runtime,
    directory: PathBuf,
    replica_directory: PathBuf,
    progress: Mutex<TransferProgress>,
    copied_byte_count: AtomicU64,
    activity: Arc<InstallActivity>,
    is_manifest_obsolete: AtomicBool,
    parallel_file_count: AtomicUsize,
    /// The files of the latest complete `stage_files`. The next one links them without a read.
    verified_hashes: Mutex<BTreeSet<ContentHash>>,
    /// The position of each missing file in the order of the latest `stage_files`.
    file_positions: Mutex<BTreeMap<ContentHash, usize>>,
}

/// Returns the replicas that have a replica directory or origin files, and those with a staging
/// directory that are not among `requeued_ids`.
pub(crate) async fn list_stored_replicas(
    runtime: &Runtime,
    requeued_ids: &BTreeSet<ReplicaId>,
) -> io::Result<BTreeSet<ReplicaId>> {
    let mut names = list_names(runtime, Path::new(REPLICAS_DIRECTORY)).await?;
    let mut staged_names = list_names(runtime, Path::new(STAGING_DIRECTORY)).await?;
    for replica_id in requeued_ids {
        staged_names.remove(&replica_id.to_string());
    }
    names.extend(staged_names);
    names.extend(list_names(runtime, Path::new(ORIGINS_DIRECTORY)).await?);
    let ids = (names.iter()).filter_map(|name| name.split('.').next()?.parse().ok());
    Ok(ids.map(ReplicaId).collect())
}

/// A missing `directory` has no names.
pub(crate) async fn list_names(
    runtime: &Runtime,
    directory: &Path,
) -> io::Result<BTreeSet<String>> {
    match runtime.get_disk().list_directory(directory).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        entries => Ok(entries?.into_iter().map(|entry| entry.name).collect()),
    }
}

impl Staging {
    pub fn new(runtime: Runtime, replica_id: ReplicaId) -> Self {
        Self {
            runtime,
            directory: Path::new(STAGING_DIRECTORY).join(replica_id.to_string()),
            replica_directory: Path::new(REPLICAS_DIRECTORY).join(replica_id.to_string()),
            progress: Mutex::default(),
            copied_byte_count: AtomicU64::new(0),
            activity: Arc::default(),
            is_manifest_obsolete: AtomicBool::new(false),
            parallel_file_count: AtomicUsize::new(PARALLEL_FILE_COUNT),
            verified_hashes: Mutex::default(),
            file_positions: Mutex::default(),
        }
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_replica_directory(&self) -> &Path {
        &self.replica_directory
    }

    /// The progress of the latest `stage_files`, including the bytes that it reused.
    pub fn get_progress(&self) -> TransferProgress {
        *self.progress.lock()
    }

    /// The bytes that all calls of `stage_files` have written or linked. It never decreases.
    pub fn get_copied_byte_count(&self) -> u64 {
        self.copied_byte_count.load(Relaxed)
    }

    pub fn get_activity(&self) -> &Arc<InstallActivity> {
        &self.activity
    }

    /// Makes the next `stage_files` verify all files that it takes from the replica directory.
    pub fn clear_verified_files(&self) {
        self.verified_hashes.lock().clear();
    }

    /// While it is set, `stage_files` finishes the files that it has started, and then fails.
    pub fn set_manifest_obsolete(&self, is_obsolete: bool) {
        self.is_manifest_obsolete.store(is_obsolete, Relaxed);
    }

    /// Divides the parallel files among `transfer_count` transfers, whose buffers displace the page cache.
    pub fn set_transfer_count(&self, transfer_count: usize) {
        let file_count = PARALLEL_FILE_COUNT.div_ceil(transfer_count);
        self.parallel_file_count.store(file_count, Relaxed);
    }

    fn record_copy(&self, byte_count: u64) {
        self.progress.lock().staged_byte_count += byte_count;
        self.copied_byte_count.fetch_add(byte_count, Relaxed);
    }

    /// Whether the staging directory or the replica directory exists.
    pub async fn has_directory(&self) -> io::Result<bool> {
        let disk = self.runtime.get_disk();
        Ok(disk.has_path(&self.directory).await? || disk.has_path(&self.replica_directory).await?)
    }

    /// Includes the outputs of flushes and compactions that no manifest lists yet.
    pub async fn measure_replica_bytes(&self) -> io::Result<u64> {
        let (disk, mut size_bytes) = (self.runtime.get_disk(), 0);
        for name in list_names(&self.runtime, &self.replica_directory).await? {
            size_bytes += match disk.open_file(&self.replica_directory.join(name)).await {
                // The running replica has renamed or deleted the file.
                Err(error) if error.kind() == io::ErrorKind::NotFound => 0,
                file => file?.get_len().await?,
            };
        }
        Ok(size_bytes)
    }

    /// Makes the directory contain exactly `files`. It reads from `source` only what neither an
    /// earlier attempt nor the replica directory provides. Cancel safe; the replica may be running.
    pub async fn stage_files(
        self: &Arc<Self>,
        source: &Arc<dyn ChunkSource>,
        files: &[FileDescriptor],
        purpose: SpacePurpose,
    ) -> Result<()> {
        let disk = self.runtime.get_disk();
        disk.create_directory(&self.directory).await?;
        let staged_names = list_names(&self.runtime, &self.directory).await?;
        let expected_names: BTreeSet<_> = files.iter().map(FileDescriptor::get_file_name).collect();
        for name in &staged_names {
            if !expected_names.contains(name.trim_end_matches(PARTIAL_SUFFIX)) {
                let path = self.directory.join(name);
                self.runtime.get_reclaimer().move_to_trash(&path).await?;
            }
        }

        let mut missing_files = files.to_vec();
        missing_files.retain(|file| !staged_names.contains(&file.get_file_name()));
        self.sort_by_age(&mut missing_files);
        *self.progress.lock() = TransferProgress {
            staged_byte_count: sum_sizes(files) - sum_sizes(&missing_files),
            total_byte_count: sum_sizes(files),
        };
        let required_bytes = self
            .measure_required_bytes(&**source, &missing_files, &staged_names)
            .await?;
        let reservation = Arc::new(
            self.runtime
                .reserve_space("staging", purpose, required_bytes)
                .await?,
        );

        let is_obsolete = || self.is_manifest_obsolete.load(Relaxed);
        let started_files = missing_files.into_iter().take_while(|_| !is_obsolete());
        let tasks = started_files.map(|file| {
            let staging = self
                .clone()
                .stage_file(source.clone(), file, reservation.clone());
            self.runtime.spawn_task_on(Executor::Transfer, staging)
        });
        let results = stream::iter(tasks).buffer_unordered(self.parallel_file_count.load(Relaxed));
        results.try_collect::<()>().await?;
        if is_obsolete() {
            return Err(Error::Overloaded("the manifest is obsolete".into()));
        }
        self.runtime.pass_failpoint("transfer.sync").await;
        self.sync_directory(&self.directory).await;
        *self.verified_hashes.lock() = files.iter().map(|file| file.hash).collect();
        Ok(())
    }

    /// Commits the install of `manifest`, whose files are staged. The replica must be stopped.
    pub async fn commit_manifest(&self, manifest: Bytes) -> io::Result<()> {
        self.runtime.pass_failpoint("transfer.commit").await;
        let path = self.directory.join(MANIFEST_FILE_NAME);
        let disk = self.runtime.get_disk();
        disk.write_atomically(&path, manifest).await
    }

    /// Replaces the replica directory if an install is committed. The replica must be stopped.
    pub async fn finish_install(&self) -> io::Result<()> {
        let (disk, reclaimer) = (self.runtime.get_disk(), self.runtime.get_reclaimer());
        if !disk
            .has_path(&self.directory.join(MANIFEST_FILE_NAME))
            .await?
        {
            return Ok(());
        }
        // After a process crash, the manifest can be visible without being durable.
        self.sync_directory(&self.directory).await;
        self.runtime.pass_failpoint("transfer.replace").await;
        disk.create_directory(Path::new(REPLICAS_DIRECTORY)).await?;
        reclaimer.move_to_trash(&self.replica_directory).await?;
        self.runtime.pass_failpoint("transfer.rename").await;
        disk.rename_path(&self.directory, &self.replica_directory)
            .await?;
        self.sync_directory(Path::new(REPLICAS_DIRECTORY)).await;
        self.sync_directory(Path::new(STAGING_DIRECTORY)).await;
        Ok(())
    }

    /// Takes over the files of `previous`, to which nothing may write, unless this directory exists.
    pub async fn adopt_files(&self, previous: &Self) -> io::Result<()> {
        let disk = self.runtime.get_disk();
        let names = list_names(&self.runtime, &previous.directory).await?;
        if !names.is_empty()
            && !names.contains(MANIFEST_FILE_NAME)
            && !disk.has_path(&self.directory).await?
        {
            disk.rename_path(&previous.directory, &self.directory)
                .await?;
            self.sync_directory(Path::new(STAGING_DIRECTORY)).await;
        }
        Ok(())
    }

    pub async fn discard_files(&self) -> io::Result<()> {
        self.runtime
            .get_reclaimer()
            .move_to_trash(&self.directory)
            .await
    }

    /// Puts the files of earlier manifests first, because a merge will soon replace most new ones.
    fn sort_by_age(&self, files: &mut [FileDescriptor]) {
        let mut positions = self.file_positions.lock();
        files.sort_by_key(|file| positions.get(&file.hash).copied().unwrap_or(usize::MAX));
        *positions = files.iter().map(|file| file.hash).zip(0..).collect();
    }

    /// Returns the bytes of `missing_files` that neither a link nor a partial file provides.
    async fn measure_required_bytes(
        &self,
        source: &dyn ChunkSource,
        missing_files: &[FileDescriptor],
        staged_names: &BTreeSet<String>,
    ) -> io::Result<u64> {
        let local_names = list_names(&self.runtime, &self.replica_directory).await?;
        let mut required_bytes = 0;
        for file in missing_files {
            let name = file.get_file_name();
            if local_names.contains(&name) || source.find_local_path(file).is_some() {
                continue;
            }
            let (partial_name, mut partial_bytes) = (name + PARTIAL_SUFFIX, 0);
            if staged_names.contains(&partial_name) {
                let path = self.directory.join(partial_name);
                partial_bytes = self
                    .runtime
                    .get_disk()
                    .open_file(&path)
                    .await?
                    .get_len()
                    .await?;
            }
            required_bytes += file.size_bytes.saturating_sub(partial_bytes);
        }
        Ok(required_bytes)
    }

    async fn stage_file(
        self: Arc<Self>,
        source: Arc<dyn ChunkSource>,
        file: FileDescriptor,
        reservation: Arc<SpaceReservation>,
    ) -> Result<()> {
        let (disk, name) = (self.runtime.get_disk(), file.get_file_name());
        let (path, local_path) = (
            self.directory.join(&name),
            self.replica_directory.join(&name),
        );
        // The link fails if the running replica has deleted its file since the verification.
        let is_verified = self.verified_hashes.lock().contains(&file.hash);
        for (local_path, is_verified) in [(local_path, is_verified)]
            .into_iter()
            .chain(source.find_local_path(&file).map(|path| (path, false)))
        {
            if (is_verified
                || self.count_valid_chunks(&local_path, &file, None).await
                    == Some(file.get_chunk_count()))
                && disk.create_hard_link(&local_path, &path).await.is_ok()
            {
                self.record_copy(file.size_bytes);
                return Ok(());
            }
        }
        let partial_path = self.directory.join(name + PARTIAL_SUFFIX);
        let mut result = self
            .download_file(&source, &file, &partial_path, &reservation)
            .await;
        if matches!(result, Err(Error::InvalidInput(_))) && !source.is_trusted(&file) {
            source.reject_file(&file);
            result = self
                .download_file(&source, &file, &partial_path, &reservation)
                .await;
        }
        result?;
        Ok(disk.rename_path(&partial_path, &path).await?)
    }

    /// Fails with `Error::InvalidInput` if an untrusted `file` has another hash.
    async fn download_file(
        &self,
        source: &Arc<dyn ChunkSource>,
        file: &FileDescriptor,
        path: &Path,
        reservation: &SpaceReservation,
    ) -> Result<()> {
        // The written pages stay cached, which warms the replica without a second read (F17).
        let (class, cache_policy) = (BulkClass::Transfer, CachePolicy::Retain);
        let bulk_io = self.runtime.get_bulk_io();
        let mut hasher = (!source.is_trusted(file)).then(Box::<Hasher>::default);
        let first_index = self
            .count_valid_chunks(path, file, hasher.as_deref_mut())
            .await
            .unwrap_or(0);
        let offset = file.get_chunk_range(first_index).start;
        let mut writer = match offset {
            0 => bulk_io.create_writer(path, class, cache_policy).await?,
            _ => {
                bulk_io
                    .resume_writer(path, offset, class, cache_policy)
                    .await?
            }
        };
        self.progress.lock().staged_byte_count += offset;
        if let Some(blocks) = source.find_retained_blocks(file).await {
            writer.set_retained_blocks(blocks);
        }
        let mut chunks = stream_chunks(&self.runtime, source, file, first_index);
        while let Some(chunk) = chunks.try_next().await? {
            self.runtime.pass_failpoint("transfer.write_chunk").await;
            writer.write_all(&chunk).await?;
            reservation.record_write(chunk.len() as u64);
            self.record_copy(chunk.len() as u64);
            if let Some(hasher) = &mut hasher {
                hasher.update(&chunk);
            }
        }
        writer.finish_file().await?;
        let hash = hasher.map_or(file.hash, |hasher| ContentHash(hasher.finalize().into()));
        if hash != file.hash {
            self.runtime.get_reclaimer().move_to_trash(path).await?;
            let staged_bytes = &mut self.progress.lock().staged_byte_count;
            *staged_bytes = staged_bytes.saturating_sub(file.size_bytes);
            return Err(Error::InvalidInput(format!(
                "file {} is corrupt: it has hash {hash}",
                file.hash
            )));
        }
        Ok(())
    }

    /// Returns the number of leading chunks of `file` that `path` holds, or `None` if `path` cannot
    /// be opened or is longer than `file`. Those chunks are added to `hasher`.
    async fn count_valid_chunks(
        &self,
        path: &Path,
        file: &FileDescriptor,
        mut hasher: Option<&mut Hasher>,
    ) -> Option<usize> {
        let reader = self
            .runtime
            .get_bulk_io()
            .open_reader(path, BulkClass::Transfer)
            .await;
        let reader = reader
            .ok()
            .filter(|reader| reader.get_len() <= file.size_bytes)?;
        for chunk_index in 0..file.get_chunk_count() {
            let range = file.get_chunk_range(chunk_index);
            let chunk = reader
                .read_at(range.start, (range.end - range.start) as usize)
                .await;
            let Some(chunk) = chunk
                .ok()
                .filter(|chunk| file.verify_chunk(chunk_index, chunk).is_ok())
            else {
                return Some(chunk_index);
            };
            if let Some(hasher) = &mut hasher {
                hasher.update(&chunk);
            }
            self.activity.record_event();
        }
        Some(file.get_chunk_count())
    }

    async fn sync_directory(&self, directory: &Path) {
        if let Err(error) = self.runtime.get_disk().sync_directory(directory).await {
            self.runtime
                .stop_node(format!("cannot sync {}: {error}", directory.display()));
        }
    }
}

fn sum_sizes<'a>(files: impl IntoIterator<Item = &'a FileDescriptor>) -> u64 {
    files.into_iter().map(|file| file.size_bytes).sum()
}

#[cfg(test)]
mod tests;
