//! Handlers of the cluster overview and of cluster-wide operations.

use liveshard_model::{ClusterOverview, NodeId, Result, TransferPlan, Warning};
use serde::Serialize;

use super::call::Call;

pub async fn init_cluster(call: Call) -> Result<bool> {
    call.service.init_cluster().await.map(|()| true)
}

#[derive(Serialize)]
pub struct OverviewResponse {
    #[serde(flatten)]
    overview: ClusterOverview,
    outdated_peer_ids: Vec<NodeId>,
    warnings: Vec<Warning>,
}

pub async fn get_overview(call: Call) -> Result<OverviewResponse> {
    let overview = call.service.get_overview().await?;
    Ok(OverviewResponse {
        outdated_peer_ids: overview.list_outdated_peers(),
        warnings: overview.list_warnings(),
        overview,
    })
}

pub async fn run_operation(mut call: Call) -> Result<TransferPlan> {
    let operation = call.parse_body().await?;
    call.service
        .run_operation(operation, call.parse_flag("dry_run")?)
        .await
}
