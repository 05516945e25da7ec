//! Implements `OperatorService`, and applies the operators' settings in the map to this node.

use std::{num::NonZeroU64, sync::Arc};

use async_trait::async_trait;
use liveshard_model::{ClusterOperation, ClusterOverview, OperatorService, Result, TransferPlan};

use crate::{Node, context::Context, status::collect_transfer_progress};

#[async_trait]
impl OperatorService for Node {
    async fn init_cluster(&self) -> Result<()> {
        self.found_cluster().await
    }

    async fn get_overview(&self) -> Result<ClusterOverview> {
        let (context, _permit) = self.admit_operator_request()?;
        let mut overview = context.cluster.get_overview().await;
        let conflicts = context.cluster.list_conflicts().into_iter();
        overview.cluster_conflicts = conflicts.map(|conflict| conflict.message).collect();
        let target_ids = (overview.transfers.iter())
            .filter_map(|transfer| transfer.plan.added_peer_id)
            .collect();
        let progress = collect_transfer_progress(context, target_ids).await;
        for transfer in &mut overview.transfers {
            if let Some(progress) = progress.get(&transfer.transfer_id)
                && progress.total_byte_count > 0
            {
                transfer.staged_bytes = progress.staged_byte_count;
                transfer.plan.total_bytes = progress.total_byte_count;
            }
        }
        Ok(overview)
    }

    async fn run_operation(
        &self,
        operation: ClusterOperation,
        is_dry_run: bool,
    ) -> Result<TransferPlan> {
        let (context, _permit) = self.admit_operator_request()?;
        context.cluster.run_operation(operation, is_dry_run).await
    }
}

/// `configured_rate` limits transfers, in bytes per second, while the map has no throttle.
pub(crate) async fn apply_settings(context: Arc<Context>, configured_rate: Option<NonZeroU64>) {
    let (mut map, mut applied_rate) = (context.cluster.load_map(), None);
    loop {
        let rate = map.throttle_bytes_per_second.or(configured_rate);
        if std::mem::replace(&mut applied_rate, rate) != rate {
            context.runtime.get_bulk_io().set_transfer_limit(rate);
        }
        let nodes = map
            .nodes
            .values()
            .filter(|node| node.max_maintenance_downtime.is_some());
        context
            .replication
            .set_maintenance_nodes(nodes.map(|node| node.id).collect());
        let version = map.version;
        map = context
            .cluster
            .wait_for_map(|next_map| next_map.version > version)
            .await;
    }
}
