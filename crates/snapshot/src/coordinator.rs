//! The state that the snapshot and backup requests of a node share.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_backup::Repository;
use liveshard_cluster::Cluster;
use liveshard_runtime::Runtime;
use liveshard_transport::Transport;
use parking_lot::Mutex;

/// Creates, finds and deletes snapshots and backups.
pub struct SnapshotCoordinator {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    pub(crate) repository: Repository,
    /// The names of the snapshots that requests of this process are using.
    pub(crate) leased_snapshot_names: Mutex<BTreeSet<String>>,
}

impl SnapshotCoordinator {
    pub fn new(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        repository: Repository,
    ) -> Arc<Self> {
        Arc::new(Self {
            leased_snapshot_names: Mutex::default(),
            runtime,
            transport,
            cluster,
            repository,
        })
    }
}
