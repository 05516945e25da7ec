//! State that all replicas of a node share.

use std::sync::Arc;

use liveshard_model::Result;
use liveshard_runtime::Runtime;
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
            runtime,
            options,
        }))
    }

    pub fn get_codebook_store(&self) -> &CodebookStore {
        &self.codebook_store
    }
}
