//! The dependencies that all writes of a node share.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_codebook::CodebookManager;
use liveshard_read::ShardReader;
use liveshard_runtime::Runtime;
use liveshard_storage::StorageContext;

use crate::{limit_check::CheckLimits, proposal::Proposer};

/// Validates clients' writes, splits them by shard, and commits them through a [`Proposer`].
pub struct WriteCoordinator {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) reader: Arc<ShardReader>,
    pub(crate) proposer: Arc<Proposer>,
    pub(crate) codebooks: Arc<CodebookManager>,
}

impl WriteCoordinator {
    /// Registers the peer handlers.
    pub fn start(
        runtime: Runtime,
        cluster: Cluster,
        storage: Arc<StorageContext>,
        reader: Arc<ShardReader>,
        proposer: Arc<Proposer>,
        codebooks: Arc<CodebookManager>,
    ) -> Arc<Self> {
        reader.register_operation::<CheckLimits>();
        Arc::new(Self {
            runtime,
            cluster,
            storage,
            reader,
            proposer,
            codebooks,
        })
    }
}
