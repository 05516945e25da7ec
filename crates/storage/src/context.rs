//! State that all replicas of a node share.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use liveshard_model::{JsonPath, Result, SpaceLevel};
use liveshard_runtime::{MemoryShare, Runtime, WorkingMemory};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    CodebookStore, StorageOptions, memtable_budget::MemtableBudget, term_budget::TermBudget,
};

/// One per node: the codebooks, the memory budget and the limits on background work.
pub struct StorageContext {
    pub(crate) runtime: Runtime,
    pub(crate) options: StorageOptions,
    pub(crate) memtable_budget: Arc<MemtableBudget>,
    pub(crate) term_budget: Arc<TermBudget>,
    /// For the running steps of ordinary writes, which must not wait for a large one.
    pub(crate) small_write_memory: WorkingMemory,
    /// For steps that take long, unless they exceed `write_memory`.
    pub(crate) slow_write_memory: WorkingMemory,
    /// For the other running steps.
    pub(crate) write_memory: WorkingMemory,
    /// For evaluated steps that await their transaction's outcome. Nothing waits for it.
    pub(crate) retained_step_memory: WorkingMemory,
    /// For writing and loading files, which runs at a lower priority than the steps of writes.
    pub(crate) file_memory: WorkingMemory,
    /// For the outputs of merges.
    pub(crate) indexing_memory: WorkingMemory,
    pub(crate) merge_permits: Semaphore,
    pub(crate) indexing_permits: Semaphore,
    pub(crate) compaction_permits: Semaphore,
    pub(crate) import_reserved_bytes: AtomicU64,
    posted_vector_count: AtomicU64,
    /// The sum over all `TableSpace`s.
    pub(crate) unsaved_table_bytes: Arc<AtomicU64>,
    codebook_store: CodebookStore,
    field_paths: Mutex<BTreeSet<Arc<JsonPath>>>,
    space_level: Mutex<SpaceLevel>,
    space_claim: SpaceClaim,
    pub(crate) flush_headroom_bytes: AtomicU64,
}

/// While one exists, the node releases all disk space that it can.
#[derive(Clone, Default)]
pub struct SpaceClaim(Arc<()>);

impl StorageContext {
    /// Loads the codebooks in `codebooks/`.
    pub async fn open(runtime: Runtime, options: StorageOptions) -> Result<Arc<Self>> {
        // The account's total must be measured before any replica has taken memory.
        runtime.get_available_memory_bytes();
        let account = runtime.get_memory_account();
        let create_step_memory = |ninth_count| {
            WorkingMemory::from_fraction(account, MemoryShare::WriteSteps, ninth_count, 9)
        };
        Ok(Arc::new(Self {
            codebook_store: CodebookStore::open(&runtime, &options).await?,
            memtable_budget: Arc::new(MemtableBudget::new(
                account.clone(),
                options.memtable_budget_bytes,
            )),
            term_budget: Arc::new(TermBudget::new(runtime.clone())),
            small_write_memory: create_step_memory(2),
            slow_write_memory: create_step_memory(1),
            write_memory: create_step_memory(4),
            retained_step_memory: create_step_memory(2),
            file_memory: WorkingMemory::new(account, MemoryShare::FileBuffers),
            indexing_memory: WorkingMemory::new(account, MemoryShare::Indexing),
            merge_permits: Semaphore::new(options.max_background_jobs),
            indexing_permits: Semaphore::new(options.max_background_jobs),
            compaction_permits: Semaphore::new(options.max_background_jobs),
            import_reserved_bytes: AtomicU64::new(0),
            posted_vector_count: AtomicU64::new(0),
            field_paths: Mutex::default(),
            unsaved_table_bytes: Arc::default(),
            space_level: Mutex::default(),
            space_claim: SpaceClaim::default(),
            flush_headroom_bytes: AtomicU64::new(0),
            runtime,
            options,
        }))
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.runtime
    }

    pub fn get_codebook_store(&self) -> &CodebookStore {
        &self.codebook_store
    }

    /// The replicas share the paths of their field indexes, so that a filter of many shards compares
    /// cached memory.
    pub(crate) fn intern_field_path(&self, path: &JsonPath) -> Arc<JsonPath> {
        let mut paths = self.field_paths.lock();
        if let Some(path) = paths.get(path) {
            return path.clone();
        }
        paths.retain(|path| Arc::strong_count(path) > 1);
        let path = Arc::new(path.clone());
        paths.insert(path.clone());
        path
    }

    pub(crate) fn count_posted_vectors(&self, vector_count: usize) {
        (self.posted_vector_count).fetch_add(vector_count as u64, Relaxed);
    }

    /// The number of encoded vectors that writes have added to the replicas of the node.
    pub(crate) fn get_posted_vector_count(&self) -> u64 {
        self.posted_vector_count.load(Relaxed)
    }

    /// The size of all memtables, which flushes will add to the disk.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.memtable_budget.get_used_bytes()
    }

    /// The estimated size of all that the next flushes and checkpoints will add to the disk.
    pub fn estimate_unsaved_bytes(&self) -> u64 {
        self.get_unflushed_bytes() + self.unsaved_table_bytes.load(Relaxed)
    }

    /// Whether writes must wait for flushes, or for the jobs that hold views. False if those lack disk space, and may not end.
    pub fn has_flush_backlog(&self) -> bool {
        (self.memtable_budget.exceeds_admission_limit(0)
            || self.runtime.get_memory_account().has_view_shortage())
            && self.get_space_level() < SpaceLevel::Low
    }

    pub fn get_space_level(&self) -> SpaceLevel {
        *self.space_level.lock()
    }

    /// Reports that a replica of this node does not fit on its disk.
    pub fn claim_space(&self) -> SpaceClaim {
        self.space_claim.clone()
    }

    pub fn has_space_claim(&self) -> bool {
        Arc::strong_count(&self.space_claim.0) > 1
    }

    /// Makes flushes leave `byte_count` bytes of the disk free. With 0, they may take all space.
    pub fn set_flush_headroom(&self, byte_count: u64) {
        self.flush_headroom_bytes.store(byte_count, Relaxed);
    }

    /// From `SpaceLevel::Low` on, a checkpoint is due whenever it would free files.
    pub fn set_space_level(&self, level: SpaceLevel) {
        *self.space_level.lock() = level;
    }
}
