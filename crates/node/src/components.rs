//! The entry points of a started node, to which its service methods dispatch requests.

use std::sync::Arc;

use liveshard_cluster::Cluster;
use liveshard_read::{QueryExecutor, ShardReader};
use liveshard_replication::Replication;
use liveshard_runtime::Runtime;
use liveshard_snapshot::{RestoreCoordinator, SnapshotCoordinator};
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::Transport;
use liveshard_write::WriteCoordinator;

use crate::{
    catalog::Catalog, readiness::ReadinessChecker, replica_admission::ReplicaAdmission,
    status::StatusReporter,
};

/// No other crate sees this type. Each component receives its dependencies in `start_components`.
pub(crate) struct Components {
    pub runtime: Runtime,
    pub transport: Transport,
    pub replication: Replication,
    pub cluster: Cluster,
    pub storage: Arc<StorageContext>,
    pub reconciler: Reconciler,
    pub reader: Arc<ShardReader>,
    pub executor: Arc<QueryExecutor>,
    pub writer: Arc<WriteCoordinator>,
    pub snapshots: Arc<SnapshotCoordinator>,
    pub restores: Arc<RestoreCoordinator>,
    pub catalog: Catalog,
    pub replica_admission: Arc<ReplicaAdmission>,
    pub status: Arc<StatusReporter>,
    pub readiness: ReadinessChecker,
}
