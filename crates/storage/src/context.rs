//! State that all replicas of a node share.

use std::sync::Arc;

use liveshard_model::{Result, SpaceLevel};
use liveshard_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{CodebookStore, StorageOptions, memtable_budget::MemtableBudget};

/// One per node: the codebooks, the memory budget and the limits on background work.
pub struct StorageContext {
    pub(crate) runtime: Runtime,
    pub(crate) options: StorageOptions,
    pub(crate) memtable_budget: Arc<MemtableBudget>,
    pub(crate) merge_permits: Semaphore,
    pub(crate) indexing_permits: Semaphore,
    pub(crate) compaction_permits: Semaphore,
    codebook_store: CodebookStore,
    space_level: Mutex<SpaceLevel>,
}

impl StorageContext {
    /// Loads the codebooks in `codebooks/`.
    pub async fn open(runtime: Runtime, options: StorageOptions) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            codebook_store: CodebookStore::open(&runtime, &options).await?,
            memtable_budget: Arc::new(MemtableBudget::new(options.memtable_budget_bytes)),
            merge_permits: Semaphore::new(options.max_background_jobs),
            indexing_permits: Semaphore::new(options.max_background_jobs),
            compaction_permits: Semaphore::new(options.max_background_jobs),
            space_level: Mutex::default(),
            runtime,
            options,
        }))
    }

    pub fn get_codebook_store(&self) -> &CodebookStore {
        &self.codebook_store
    }

    /// The size of all memtables, which flushes will add to the disk.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.memtable_budget.get_used_bytes()
    }

    pub fn get_space_level(&self) -> SpaceLevel {
        *self.space_level.lock()
    }

    /// From `SpaceLevel::Low` on, a checkpoint is due whenever it would free files.
    pub fn set_space_level(&self, level: SpaceLevel) {
        *self.space_level.lock() = level;
    }
}
