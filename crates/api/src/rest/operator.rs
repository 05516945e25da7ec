//! Handlers of the cluster overview and of cluster-wide operations.

use liveshard_model::{ClusterOverview, Result, TransferPlan};

use super::call::Call;

pub async fn init_cluster(call: Call) -> Result<bool> {
    call.service.init_cluster().await.map(|()| true)
}

pub async fn get_overview(call: Call) -> Result<ClusterOverview> {
    call.service.get_overview().await
}

pub async fn run_operation(mut call: Call) -> Result<TransferPlan> {
    let operation = call.parse_body().await?;
    call.service
        .run_operation(operation, call.parse_flag("dry_run")?)
        .await
}
