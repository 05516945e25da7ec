//! Finds the founders of a restore that lack disk space, for which it does not wait. See
//! `journal/decisions/disk-account.md`.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{ClusterVersion, Error, NodeId, ReplicaId};
use liveshard_routing::collect_reports;
use liveshard_shard_map::Replica;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::restore_coordinator::RestoreCoordinator;

/// Needs cluster version 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReportSpaceErrors;

impl Rpc for ReportSpaceErrors {
    const NAME: &'static str = "restore.report_space_errors";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = BTreeMap<ReplicaId, Error>;
}

pub(crate) async fn report_space_errors(
    restores: Arc<RestoreCoordinator>,
    _request: ReportSpaceErrors,
) -> BTreeMap<ReplicaId, Error> {
    restores.reconciler.get_space_errors()
}

/// Returns the nodes on which any of `replicas` does not fit.
pub(crate) async fn find_full_nodes(
    restores: &RestoreCoordinator,
    replicas: impl Iterator<Item = &Replica>,
) -> BTreeMap<NodeId, Error> {
    if restores.runtime.get_cluster_version() < ClusterVersion::V4 {
        return BTreeMap::new();
    }
    let node_ids =
        BTreeMap::from_iter(replicas.map(|replica| (replica.replica_id, replica.node_id)));
    let recipient_ids = node_ids.values().copied().collect();
    let reports = collect_reports(&restores.transport, recipient_ids, ReportSpaceErrors).await;
    (reports.into_iter().flatten())
        .filter_map(|(replica_id, error)| Some((*node_ids.get(&replica_id)?, error)))
        .collect()
}
