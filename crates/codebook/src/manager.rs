//! The state that the codebook tasks of a node share.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_cluster::Cluster;
use liveshard_model::{ClusterVersion, CollectionId, ContentHash, VectorName};
use liveshard_read::{QueryExecutor, ShardReader};
use liveshard_runtime::Runtime;
use liveshard_shard_map::Collection;
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use parking_lot::Mutex;

use crate::pending_budgets::OfferBudgets;

/// Without a budget, each node of a search converges by itself. With many of them, a budget therefore
/// halves the scans of a smaller collection too. See `journal/decisions/compact-plans.md`.
const MIN_WIDE_BUDGETED_VECTOR_COUNT: u64 = 100_000;

/// The latest recall of each vector name, with the codebook under which it was measured.
pub(crate) type Measurements = BTreeMap<VectorName, (ContentHash, f32)>;

/// The collection sizes from which the methods for large collections apply, at cluster version 4.
/// See `journal/decisions/probe-budget.md`.
#[derive(Clone, Copy, Debug)]
pub struct CodebookOptions {
    /// Searches have a calibrated probe budget. It is removed below half this size.
    pub min_budgeted_vector_count: u64,
    /// A codebook is trained in two levels, with up to a million lists.
    pub min_split_vector_count: u64,
}

impl Default for CodebookOptions {
    fn default() -> Self {
        Self {
            min_budgeted_vector_count: 1_000_000,
            min_split_vector_count: 100_000,
        }
    }
}

/// Trains and fetches codebooks, and measures their recall.
pub struct CodebookManager {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) reconciler: Reconciler,
    pub(crate) reader: Arc<ShardReader>,
    pub(crate) executor: Arc<QueryExecutor>,
    pub(crate) options: CodebookOptions,
    /// Has an entry only while this node is the collection's trainer.
    pub(crate) measured_recalls: Mutex<BTreeMap<CollectionId, Measurements>>,
    /// The latest offer of each trainer, until this node coordinates a write.
    pub(crate) offered_budgets: Mutex<BTreeMap<(CollectionId, VectorName), OfferBudgets>>,
}

impl CodebookManager {
    #[expect(clippy::too_many_arguments, reason = "one per field")]
    pub fn new(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        storage: Arc<StorageContext>,
        reconciler: Reconciler,
        reader: Arc<ShardReader>,
        executor: Arc<QueryExecutor>,
        options: CodebookOptions,
    ) -> Arc<Self> {
        Arc::new(Self {
            measured_recalls: Mutex::default(),
            offered_budgets: Mutex::default(),
            runtime,
            transport,
            cluster,
            storage,
            reconciler,
            reader,
            executor,
            options,
        })
    }

    pub(crate) fn needs_budget(
        &self,
        collection: &Collection,
        vector_name: &str,
        vector_count: u64,
    ) -> bool {
        let has_budget = collection.probe_budgets.contains_key(vector_name);
        let mut min_count = self.options.min_budgeted_vector_count;
        if self.reader.read_router.has_wide_reads(&collection.config) {
            min_count = min_count.min(MIN_WIDE_BUDGETED_VECTOR_COUNT);
        }
        vector_count >= min_count / (1 + u64::from(has_budget))
            && self.runtime.get_cluster_version() >= ClusterVersion::V4
    }

    /// Whether the trainer will publish the first probe budget of the current codebook and search rules, or
    /// remove the budget. Either changes the results of searches without a write.
    pub fn is_budget_pending(
        &self,
        collection: &Collection,
        vector_name: &str,
        vector_count: u64,
    ) -> bool {
        let Some(codebook) = collection.codebooks.get(vector_name) else {
            return false;
        };
        let version = self.runtime.get_cluster_version();
        let is_calibrated = (collection.probe_budgets.get(vector_name))
            .map(|budgets| budgets.is_calibrated_for(codebook.hash, version));
        let needs_budget = self.needs_budget(collection, vector_name, vector_count);
        // The trainer ignores a name without vectors.
        vector_count > 0 && is_calibrated != needs_budget.then_some(true)
    }
}
