//! The state that the snapshot and backup requests of a node share.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use liveshard_backup::Repository;
use liveshard_cluster::Cluster;
use liveshard_model::{Result, truncate_to_micros};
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

    /// Returns the cluster's time, with the precision of the archive. No pause of this machine makes it too early.
    pub(crate) async fn read_time(&self) -> Result<Duration> {
        self.cluster.require_node_majority().await?;
        let time = self.cluster.get_clock().read_time().await?;
        Ok(truncate_to_micros(time.unix_time))
    }

    /// Also succeeds while the clocks are tied. It dates no segment and no scheduled backup.
    pub(crate) async fn read_max_time(&self) -> Result<Duration> {
        let time = self.cluster.get_clock().read_max_time().await?;
        Ok(truncate_to_micros(time))
    }
}
