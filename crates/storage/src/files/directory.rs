//! The lifetime of content-named files.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use liveshard_model::{ContentHash, Error, Result};
use liveshard_runtime::{BulkClass, Executor, Pool, Runtime};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::integrity::SuspectHashes;
use crate::{FileDescriptor, StorageOptions};

/// A reference that keeps a file on disk. Dropping the last one enqueues the file's removal.
pub struct StoredFile {
    descriptor: FileDescriptor,
    pub(super) directory: FileDirectory,
}

impl StoredFile {
    pub fn get_descriptor(&self) -> &FileDescriptor {
        &self.descriptor
    }

    /// Relative to the data directory.
    pub fn get_path(&self) -> PathBuf {
        self.directory.path.join(self.descriptor.get_file_name())
    }

    /// Reads one chunk, from the page cache if it is there, and verifies it.
    pub async fn read_chunk(&self, chunk_index: usize, class: BulkClass) -> Result<Bytes> {
        let (path, range) = (
            self.get_path(),
            self.descriptor.get_chunk_range(chunk_index),
        );
        let bulk_io = self.get_runtime().get_bulk_io();
        let result = self.check_chunk(chunk_index, bulk_io.read_range(&path, range, class).await);
        self.evict_after_error(result).await
    }

    /// Verifies the device's copy of one chunk.
    pub async fn verify_chunk(&self, chunk_index: usize, class: BulkClass) -> Result<()> {
        let (path, range) = (
            self.get_path(),
            self.descriptor.get_chunk_range(chunk_index),
        );
        let read = async {
            let reader = self
                .get_runtime()
                .get_bulk_io()
                .open_reader(&path, class)
                .await?;
            reader
                .read_at(range.start, (range.end - range.start) as usize)
                .await
        };
        self.check_chunk(chunk_index, read.await).map(drop)
    }

    fn check_chunk(&self, chunk_index: usize, result: io::Result<Bytes>) -> Result<Bytes> {
        let chunk = result.map_err(|error| self.report_error(error))?;
        (self.descriptor.verify_chunk(chunk_index, &chunk))
            .map_err(|error| self.report_error(error))?;
        Ok(chunk)
    }

    /// Reads and verifies the whole file, and passes it to `decode` on the background pool.
    pub(crate) async fn decode_content<T: Send + 'static, E: ToString>(
        self: &Arc<Self>,
        decode: impl FnOnce(Bytes) -> Result<T, E> + Send + 'static,
    ) -> Result<T> {
        let content = self
            .get_runtime()
            .get_bulk_io()
            .read_file(&self.get_path(), BulkClass::Flush)
            .await;
        let file = self.clone();
        let job = move || {
            let content = content.map_err(|error| file.report_error(error))?;
            file.verify_size(content.len() as u64)?;
            for (chunk_index, chunk) in content
                .chunks(file.descriptor.chunk_bytes as usize)
                .enumerate()
            {
                (file.descriptor.verify_chunk(chunk_index, chunk))
                    .map_err(|error| file.report_error(error))?;
            }
            decode(content).map_err(|error| file.report_error(error))
        };
        let result = self.get_runtime().run_blocking(Pool::Background, job).await;
        self.evict_after_error(result).await
    }

    /// A corrupt cached page would fail every retry, although the device's copy is intact.
    async fn evict_after_error<T>(&self, result: Result<T>) -> Result<T> {
        if result.is_err() {
            let bulk_io = self.get_runtime().get_bulk_io();
            drop(bulk_io.evict_file(&self.get_path()).await);
        }
        result
    }

    pub(crate) fn verify_size(&self, actual_bytes: u64) -> Result<()> {
        let expected_bytes = self.descriptor.size_bytes;
        if actual_bytes == expected_bytes {
            return Ok(());
        }
        Err(self.report_error(format!(
            "size is {actual_bytes} bytes, expected {expected_bytes}"
        )))
    }

    /// Every failed read passes through here, which makes the file a suspect.
    pub(crate) fn report_error(&self, cause: impl ToString) -> Error {
        self.set_suspect(true);
        Error::Internal(format!(
            "cannot read {}: {}",
            self.get_path().display(),
            cause.to_string()
        ))
    }

    pub(crate) fn get_runtime(&self) -> &Runtime {
        &self.directory.runtime
    }
}

impl Drop for StoredFile {
    fn drop(&mut self) {
        self.set_suspect(false);
        // After the directory is closed, its files stay on disk.
        let _ = self
            .directory
            .commands
            .send(Command::Remove(self.descriptor.hash));
    }
}

#[derive(Default)]
struct References {
    files: BTreeMap<ContentHash, Weak<StoredFile>>,
    /// False while the directory is being loaded and once it is closed. The owner may then drop
    /// references to files that its manifest lists.
    is_removal_enabled: bool,
}

impl References {
    /// Forgets `hash` if its file must be removed now, and returns whether it did.
    fn claim_removal(&mut self, hash: ContentHash) -> bool {
        let is_unreferenced = self
            .files
            .get(&hash)
            .is_some_and(|file| file.strong_count() == 0);
        self.is_removal_enabled && is_unreferenced && self.files.remove(&hash).is_some()
    }
}

enum Command {
    Remove(ContentHash),
    Run(BoxFuture<'static, ()>),
    Close,
}

/// A directory of content-named files.
///
/// One task performs all renames and removals, in order. It removes a file only if the name has
/// no reference at that moment, and a writer takes its reference before it enqueues its rename.
/// So content that is written again while its removal is queued or running is never lost.
#[derive(Clone)]
pub(crate) struct FileDirectory {
    pub runtime: Runtime,
    pub path: Arc<Path>,
    pub chunk_bytes: u32,
    pub(super) suspect_hashes: SuspectHashes,
    references: Arc<Mutex<References>>,
    /// Bounded by the number of files plus the number of writers.
    commands: mpsc::UnboundedSender<Command>,
}

impl FileDirectory {
    pub fn new(runtime: &Runtime, path: &Path, options: &StorageOptions) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        let references = Arc::new(Mutex::new(References::default()));
        let executor = execute_commands(runtime.clone(), path.into(), references.clone(), receiver);
        runtime.spawn_task_on(Executor::Bulk, executor).detach();
        Self {
            runtime: runtime.clone(),
            path: path.into(),
            chunk_bytes: options.chunk_bytes,
            suspect_hashes: SuspectHashes::default(),
            references,
            commands,
        }
    }

    /// Returns the reference to a file that exists or is about to be renamed to its name.
    pub fn reference_file(&self, descriptor: FileDescriptor) -> Arc<StoredFile> {
        let mut references = self.references.lock();
        let reference = references.files.entry(descriptor.hash).or_default();
        reference.upgrade().unwrap_or_else(|| {
            let file = Arc::new(StoredFile {
                descriptor,
                directory: self.clone(),
            });
            *reference = Arc::downgrade(&file);
            file
        })
    }

    pub(super) fn find_file(&self, hash: ContentHash) -> Option<Arc<StoredFile>> {
        self.references.lock().files.get(&hash)?.upgrade()
    }

    /// Removes every entry that has no reference and is not named `retained_name`.
    /// It loads and keeps the suspect markers of referenced files. No writer may be active.
    pub async fn remove_orphans(&self, retained_name: Option<&str>) -> Result<()> {
        for entry in self.runtime.get_disk().list_directory(&self.path).await? {
            let is_referenced = entry
                .name
                .parse()
                .is_ok_and(|hash: ContentHash| self.references.lock().files.contains_key(&hash));
            if !is_referenced
                && retained_name != Some(&entry.name)
                && !self.load_suspect_marker(&entry.name)
            {
                self.runtime
                    .get_reclaimer()
                    .move_to_trash(&self.path.join(entry.name))
                    .await?;
            }
        }
        Ok(())
    }

    pub(super) async fn rename_file(&self, source: PathBuf, target_name: &str) -> io::Result<()> {
        let (disk, target) = (self.runtime.get_disk().clone(), self.path.join(target_name));
        self.run_in_order(async move { disk.rename_path(&source, &target).await })
            .await
    }

    /// The result stays valid while the caller holds a reference to the file.
    pub(super) async fn has_file(&self, name: &str) -> io::Result<bool> {
        let (disk, path) = (self.runtime.get_disk().clone(), self.path.join(name));
        self.run_in_order(async move { disk.has_path(&path).await })
            .await
    }

    /// Runs `operation` after the enqueued renames and removals.
    async fn run_in_order<T: Send + 'static>(
        &self,
        operation: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = oneshot::channel();
        let command = async move { drop(sender.send(operation.await)) };
        drop(self.commands.send(Command::Run(Box::pin(command))));
        receiver
            .await
            .map_err(|_| io::Error::other(format!("{} is closed", self.path.display())))?
    }

    /// Makes all completed renames durable.
    pub async fn sync_names(&self) -> Result<()> {
        match self.runtime.get_disk().sync_directory(&self.path).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => self
                .runtime
                .stop_node(format!("cannot sync {}: {error}", self.path.display())),
            result => Ok(result?),
        }
    }

    /// From now on, a file is removed when its last reference is dropped.
    pub fn enable_removals(&self) {
        self.references.lock().is_removal_enabled = true;
    }

    /// After this returns, no file is renamed or removed, so the path can be reused.
    pub async fn wait_until_closed(&self) {
        self.commands.closed().await;
    }

    /// References that are dropped after this call leave their files on disk.
    pub fn start_closing(&self) {
        // Queued removals are skipped, so that closing waits for at most one of them.
        self.references.lock().is_removal_enabled = false;
        let _ = self.commands.send(Command::Close);
    }
}

async fn execute_commands(
    runtime: Runtime,
    path: PathBuf,
    references: Arc<Mutex<References>>,
    mut commands: mpsc::UnboundedReceiver<Command>,
) {
    while let Some(command) = commands.recv().await {
        match command {
            Command::Close => return,
            Command::Run(operation) => operation.await,
            Command::Remove(hash) => {
                let is_unreferenced = references.lock().claim_removal(hash);
                let file_path = path.join(hash.to_string());
                if is_unreferenced
                    && let Err(error) = runtime.get_reclaimer().move_to_trash(&file_path).await
                {
                    tracing::warn!(path = %file_path.display(), %error, "file remains until the next restart");
                }
            }
        }
    }
}
