//! Implements `OperatorService`.

use async_trait::async_trait;
use liveshard_model::{ClusterOperation, ClusterOverview, OperatorService, Result, TransferPlan};
use liveshard_snapshot::describe_schedules;

use crate::{node::Node, status::collect_transfer_progress};

#[async_trait]
impl OperatorService for Node {
    async fn init_cluster(&self) -> Result<()> {
        self.found_cluster().await
    }

    async fn get_overview(&self) -> Result<ClusterOverview> {
        let (components, _permit) = self.admit_operator_request()?;
        let mut overview = components.cluster.get_overview().await;
        let conflicts = components.cluster.list_conflicts().into_iter();
        overview.cluster_conflicts = conflicts.map(|conflict| conflict.message).collect();
        let target_ids = (overview.transfers.iter())
            .filter_map(|transfer| transfer.plan.added_peer_id)
            .collect();
        let progress = collect_transfer_progress(&components.transport, target_ids).await;
        for transfer in &mut overview.transfers {
            if let Some(progress) = progress.get(&transfer.transfer_id)
                && progress.total_byte_count > 0
            {
                transfer.staged_bytes = progress.staged_byte_count;
                transfer.plan.total_bytes = progress.total_byte_count;
            }
        }
        let map = components.cluster.load_map();
        for split in map.splits.values() {
            overview
                .splits
                .push(components.reconciler.describe_split(&map, split).await);
        }
        overview.backup_schedules = describe_schedules(&components.snapshots).await;
        Ok(overview)
    }

    async fn run_operation(
        &self,
        operation: ClusterOperation,
        is_dry_run: bool,
    ) -> Result<TransferPlan> {
        let (components, _permit) = self.admit_operator_request()?;
        components
            .cluster
            .run_operation(operation, is_dry_run)
            .await
    }
}
