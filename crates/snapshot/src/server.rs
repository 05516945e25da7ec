//! Gives the handlers of snapshot calls access to this node's replicas and files.

use std::{sync::Arc, time::Duration};

use liveshard_backup::Repository;
use liveshard_cluster::Cluster;
use liveshard_model::{Error, GlobalShardId, Result};
use liveshard_replica::ShardReplica;
use liveshard_replication::Replication;
use liveshard_routing::{get_local_replica, may_be_replaced};
use liveshard_runtime::Runtime;
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_write::Proposer;
use tokio::time::Instant;

const BARRIER_TIMEOUT: Duration = Duration::from_secs(2);

/// Links, validates and verifies local files for the coordinators on any node.
pub struct SnapshotServer {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) replication: Replication,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) reconciler: Reconciler,
    pub(crate) repository: Repository,
    pub(crate) proposer: Arc<Proposer>,
}

impl SnapshotServer {
    pub fn new(
        runtime: Runtime,
        cluster: Cluster,
        replication: Replication,
        storage: Arc<StorageContext>,
        reconciler: Reconciler,
        repository: Repository,
        proposer: Arc<Proposer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            cluster,
            replication,
            storage,
            reconciler,
            repository,
            proposer,
        })
    }
}

pub(crate) fn create_replica_error() -> Error {
    Error::Unavailable("the replica is not open or has not caught up".into())
}

/// Returns the local replica once it has applied every entry that was committed before the call.
pub(crate) async fn wait_for_current_replica(
    server: &SnapshotServer,
    global_shard_id: GlobalShardId,
) -> Result<Arc<ShardReplica>> {
    let replica = get_local_replica(&server.reconciler, global_shard_id);
    let replica = replica
        .filter(|replica| replica.has_caught_up())
        .ok_or_else(create_replica_error)?;
    let (group, deadline) = (replica.get_group(), Instant::now() + BARRIER_TIMEOUT);
    for outcome in server
        .replication
        .wait_for_read_barrier(&[group], deadline)
        .await
    {
        outcome.map_err(|error| Error::Unavailable(error.to_string()))?;
    }
    if may_be_replaced(&server.cluster, &replica).await {
        return Err(create_replica_error());
    }
    Ok(replica)
}
