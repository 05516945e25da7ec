//! The lifetime of an unpublished snapshot.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use liveshard_model::{ClusterVersion, Result, SnapshotId};
use liveshard_shard_map::SnapshotCommand;

use crate::coordinator::SnapshotCoordinator;

/// After the lease is dropped, or its process has crashed, the snapshot is deleted unless it is
/// published or a restore reads it.
pub(crate) struct SnapshotLease {
    snapshots: Arc<SnapshotCoordinator>,
    pub id: SnapshotId,
    /// Sorts by time, and is unique across clusters.
    pub name: String,
    pub start_time: Duration,
}

impl SnapshotLease {
    /// A snapshot that will be published has a `collection_name`, in whose quota it counts.
    pub async fn begin_snapshot(
        snapshots: &Arc<SnapshotCoordinator>,
        collection_name: Option<&str>,
    ) -> Result<Self> {
        let start_time = snapshots.read_max_time().await?;
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + start_time);
        let time = time.to_string().replace(['T', ':', 'Z'], "-");
        let name = format!("{time}{:016x}", snapshots.runtime.generate_random_u64());
        snapshots.leased_snapshot_names.lock().insert(name.clone());
        let mut lease = Self {
            snapshots: snapshots.clone(),
            id: SnapshotId::default(),
            name: name.clone(),
            start_time,
        };
        let owner_node_id = snapshots.cluster.get_node_id();
        let has_quotas = snapshots.cluster.load_map().cluster_version >= ClusterVersion::V5;
        let command = match collection_name.filter(|_| has_quotas) {
            Some(collection_name) => SnapshotCommand::BeginCollectionSnapshot {
                name,
                owner_node_id,
                collection_name: collection_name.into(),
            },
            None => SnapshotCommand::BeginSnapshot {
                name,
                owner_node_id,
            },
        };
        lease.id = snapshots.cluster.submit_command(command.into()).await?;
        Ok(lease)
    }
}

impl Drop for SnapshotLease {
    fn drop(&mut self) {
        self.snapshots
            .leased_snapshot_names
            .lock()
            .remove(&self.name);
    }
}
