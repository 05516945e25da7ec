//! The codebook files of a node, shared by all its replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use liveshard_index::Codebook;
use liveshard_model::{ContentHash, Error, Result};
use liveshard_runtime::{Backoff, BulkClass, MemoryCharge, Pool, Runtime};
use parking_lot::Mutex;

use crate::{
    StorageOptions, StoredFile,
    files::{DescriptorBuilder, FileDirectory},
};

/// A file that is unreadable for this long counts as corrupt.
const READ_BACKOFF: Backoff = Backoff::for_bulk_io().with_timeout(Duration::from_secs(2));

/// The approximate ratio of the memory of a codebook to the size of its file.
pub(crate) const RESIDENT_SIZE_FACTOR: u64 = 2;

/// A loaded codebook. Holding it prevents its garbage collection.
pub struct StoredCodebook {
    codebook: Codebook,
    file: Arc<StoredFile>,
    /// `None` outside the node's store.
    _memory: Option<MemoryCharge>,
}

impl StoredCodebook {
    /// Loads a codebook without adding it to the node's store.
    pub(crate) async fn load_file(file: Arc<StoredFile>) -> Result<Arc<Self>> {
        let codebook = (file.decode_content(|content| Codebook::from_bytes(&content))).await?;
        Ok(Arc::new(Self {
            codebook,
            file,
            _memory: None,
        }))
    }

    pub fn get_codebook(&self) -> &Codebook {
        &self.codebook
    }

    pub fn get_hash(&self) -> ContentHash {
        self.file.get_descriptor().hash
    }

    pub fn get_file(&self) -> &Arc<StoredFile> {
        &self.file
    }
}

/// All codebooks in `codebooks/`, held in memory.
pub struct CodebookStore {
    directory: FileDirectory,
    codebooks: Mutex<BTreeMap<ContentHash, Arc<StoredCodebook>>>,
}

impl CodebookStore {
    /// Deletes corrupt files: a codebook can be fetched or trained again.
    pub(crate) async fn open(runtime: &Runtime, options: &StorageOptions) -> Result<Self> {
        let path = Path::new("codebooks");
        runtime.get_disk().create_directory(path).await?;
        let store = Self {
            directory: FileDirectory::new(runtime, path, options),
            codebooks: Mutex::default(),
        };
        store.directory.sync_names().await?;
        for entry in runtime.get_disk().list_directory(path).await? {
            let file_path = path.join(&entry.name);
            let read = || {
                runtime
                    .get_bulk_io()
                    .read_file(&file_path, BulkClass::Flush)
            };
            let content = match READ_BACKOFF.retry_operation(read, |_| true).await {
                Ok(content) => content,
                Err(error) => {
                    tracing::warn!(name = entry.name, %error, "deleting an unreadable codebook file");
                    continue;
                }
            };
            let builder = DescriptorBuilder::new(options.chunk_bytes);
            let job = move || {
                (
                    builder.append_bytes(&content).into_descriptor(),
                    Codebook::from_bytes(&content),
                )
            };
            match runtime.run_blocking(Pool::Background, job).await {
                (descriptor, Ok(codebook)) if descriptor.get_file_name() == entry.name => {
                    store.insert_codebook(codebook, store.directory.reference_file(descriptor));
                }
                _ => tracing::warn!(
                    name = entry.name,
                    "deleting an incomplete or corrupt codebook file"
                ),
            }
        }
        store.directory.remove_orphans(None).await?;
        store.directory.enable_removals();
        Ok(store)
    }

    /// Durably stores `content`, the result of `Codebook::to_bytes`. Idempotent.
    pub async fn save_codebook(&self, content: Bytes) -> Result<Arc<StoredCodebook>> {
        let parsed_content = content.clone();
        let job = move || Codebook::from_bytes(&parsed_content);
        let codebook = self
            .directory
            .runtime
            .run_blocking(Pool::Background, job)
            .await;
        let codebook = codebook.map_err(|error| Error::Internal(error.to_string()))?;
        // A backup can come from a cluster of a later version.
        let min_version = codebook.get_min_cluster_version();
        if self.directory.runtime.get_cluster_version() < min_version {
            return Err(Error::InvalidInput(format!(
                "a codebook of {} lists requires cluster version {min_version}",
                codebook.get_list_count()
            )));
        }
        let file = self.directory.write_file(content).await?;
        self.directory.sync_names().await?;
        Ok(self.insert_codebook(codebook, file))
    }

    pub fn get_codebook(&self, hash: ContentHash) -> Option<Arc<StoredCodebook>> {
        self.codebooks.lock().get(&hash).cloned()
    }

    pub fn list_codebooks(&self) -> Vec<Arc<StoredCodebook>> {
        self.codebooks.lock().values().cloned().collect()
    }

    /// Verifies the file of `codebook`, and writes it again from memory if it is corrupt.
    pub async fn scrub_codebook(&self, codebook: Arc<StoredCodebook>) -> Result<()> {
        if let Err(error) = codebook.file.verify_content(BulkClass::Scrub).await {
            tracing::warn!(%error, "rewriting a corrupt codebook file");
            let job = move || codebook.codebook.to_bytes();
            let content = self
                .directory
                .runtime
                .run_blocking(Pool::Background, job)
                .await;
            let file = self.directory.write_file(content).await?;
            self.directory.sync_names().await?;
            file.verify_content(BulkClass::Scrub).await?;
        }
        Ok(())
    }

    /// Enqueues the removal of each codebook that is not in `retained_hashes` and that no view,
    /// checkpoint or caller holds. Call it only after the node's replicas have been opened.
    pub fn collect_garbage(&self, retained_hashes: &BTreeSet<ContentHash>) {
        let is_garbage = |hash: &ContentHash, codebook: &mut Arc<StoredCodebook>| {
            !retained_hashes.contains(hash) && Arc::strong_count(codebook) == 1
        };
        for (_, codebook) in self.codebooks.lock().extract_if(.., is_garbage) {
            self.directory
                .runtime
                .get_reclaimer()
                .enqueue_drop(codebook);
        }
    }

    fn insert_codebook(&self, codebook: Codebook, file: Arc<StoredFile>) -> Arc<StoredCodebook> {
        let mut memory = (self.directory.runtime.get_memory_account()).create_point_memory();
        memory.set_byte_count(RESIDENT_SIZE_FACTOR * file.get_descriptor().size_bytes);
        let codebook = StoredCodebook {
            codebook,
            file,
            _memory: Some(memory),
        };
        let mut codebooks = self.codebooks.lock();
        codebooks
            .entry(codebook.get_hash())
            .or_insert_with(|| Arc::new(codebook))
            .clone()
    }
}

impl Drop for CodebookStore {
    fn drop(&mut self) {
        self.directory.start_closing();
    }
}
