//! The state that the tasks of one reconciler share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arc_swap::ArcSwap;
use liveshard_cluster::Cluster;
use liveshard_model::{Error, GlobalShardId, NodeId, ReplicaId, TransferId};
use liveshard_replica::{ShardReplica, ShardTable};
use liveshard_replication::Replication;
use liveshard_runtime::{MemoryShare, Runtime, WorkingMemory};
use liveshard_shard_map::ShardMap;
use liveshard_storage::StorageContext;
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{
    SnapshotSources, garbage::Retirement, split::ChildReport, staging::Staging,
    write_limits::WriteLimits,
};

pub(crate) struct Context {
    pub runtime: Runtime,
    pub transport: Transport,
    pub replication: Replication,
    pub cluster: Cluster,
    pub storage: Arc<StorageContext>,
    pub snapshot_sources: Arc<dyn SnapshotSources>,
    pub table: ArcSwap<ShardTable>,
    /// The staging directory of each supervised replica, for progress reports.
    pub stagings: Mutex<BTreeMap<ReplicaId, Arc<Staging>>>,
    /// The founders of running restores whose installs are durable.
    pub restored_replica_ids: Mutex<BTreeSet<ReplicaId>>,
    /// The supervised replicas whose latest attempt to open has ended with an error.
    pub open_errors: Mutex<BTreeMap<ReplicaId, Error>>,
    /// The voters and the founders of restores whose files do not fit on the disk.
    pub space_errors: Mutex<BTreeMap<ReplicaId, Error>>,
    /// The running drops for which this node has verified the files of its replica.
    pub verified_drop_ids: Mutex<BTreeSet<TransferId>>,
    /// The replicas whose supervisors have ended, until their directories are gone.
    pub retirements: Mutex<BTreeMap<ReplicaId, Retirement>>,
    /// Limits the installs of voters. The controller limits those of transfer targets.
    pub reinstall_permits: Semaphore,
    /// The replicas that are being derived from their parents.
    pub child_reports: Mutex<BTreeMap<ReplicaId, ChildReport>>,
    /// One permit, for a child that still has the points of its siblings.
    pub child_permit: Semaphore,
    pub peer_permits: DownloadPermits,
    /// Separate from `peer_permits`, because a read of a hung store keeps its permits.
    pub backup_store_permits: DownloadPermits,
    pub write_limits: WriteLimits,
}

/// Bounds the memory of the downloads from one kind of source.
pub(crate) struct DownloadPermits {
    /// Limits the downloads of restores, each of which buffers chunks of several files.
    pub restore_memory: WorkingMemory,
    /// One permit: a codebook is buffered whole, and concurrent installs need the same one.
    pub codebook_permit: Semaphore,
}

impl DownloadPermits {
    pub fn new(runtime: &Runtime) -> Self {
        Self {
            restore_memory: WorkingMemory::new(
                runtime.get_memory_account(),
                MemoryShare::RestoreDownloads,
            ),
            codebook_permit: Semaphore::new(1),
        }
    }
}

impl Context {
    pub fn find_replica(&self, global_shard_id: GlobalShardId) -> Option<Arc<ShardReplica>> {
        self.table.load().get(&global_shard_id).cloned()
    }

    pub fn find_durable_index(&self, global_shard_id: GlobalShardId) -> Option<u64> {
        let replica = self.find_replica(global_shard_id)?;
        Some(replica.get_group().get_progress().durable_index)
    }

    /// Returns the other nodes with authoritative replicas, the preferred leader first.
    pub fn list_peer_ids(&self, map: &ShardMap, global_shard_id: GlobalShardId) -> Vec<NodeId> {
        let shard = map.get_shard(global_shard_id);
        let mut node_ids = shard.map(|shard| shard.list_node_ids()).unwrap_or_default();
        node_ids.retain(|&node_id| node_id != self.cluster.get_node_id());
        node_ids
    }
}
