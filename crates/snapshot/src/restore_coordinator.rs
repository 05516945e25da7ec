//! The state that the restores of a node share.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_backup::Repository;
use liveshard_cluster::Cluster;
use liveshard_model::RestoreId;
use liveshard_read::ShardReader;
use liveshard_runtime::Runtime;
use liveshard_shard_map::ShardMap;
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use liveshard_write::Proposer;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::coordinator::SnapshotCoordinator;

/// Begins restores, drives them to their decision, and reports their progress.
pub struct RestoreCoordinator {
    pub(crate) snapshots: Arc<SnapshotCoordinator>,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) reconciler: Reconciler,
    pub(crate) reader: Arc<ShardReader>,
    pub(crate) proposer: Arc<Proposer>,
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    pub(crate) repository: Repository,
    pub(crate) served_restores: ServedRestores,
}

impl RestoreCoordinator {
    pub fn new(
        snapshots: Arc<SnapshotCoordinator>,
        storage: Arc<StorageContext>,
        reconciler: Reconciler,
        reader: Arc<ShardReader>,
        proposer: Arc<Proposer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: snapshots.runtime.clone(),
            transport: snapshots.transport.clone(),
            cluster: snapshots.cluster.clone(),
            repository: snapshots.repository.clone(),
            served_restores: ServedRestores::from_map(&snapshots.cluster.load_map()),
            snapshots,
            storage,
            reconciler,
            reader,
            proposer,
        })
    }
}

/// The completed restores that this node reports as such, whatever later happens to their replicas.
pub(crate) struct ServedRestores {
    pub start_time: Instant,
    pub ids: Mutex<BTreeSet<RestoreId>>,
}

impl ServedRestores {
    /// Includes the restores that ended before this process started.
    fn from_map(map: &ShardMap) -> Self {
        Self {
            start_time: Instant::now(),
            ids: Mutex::new(map.finished_restores.keys().copied().collect()),
        }
    }
}
