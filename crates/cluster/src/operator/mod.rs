//! Cluster-wide operations and the overview, planned from the observations of the answering node.

pub(crate) mod disk_waits;
mod overview;
mod plans;

use std::sync::Arc;

use liveshard_model::{ClusterOperation, ClusterOverview, Result, TransferPlan};
use liveshard_runtime::Pool;
use liveshard_shard_map::{Planner, ShardMap};

use crate::{Cluster, reports::collect_reports};

impl Cluster {
    /// The caller adds the progress of the transfers.
    pub async fn get_overview(&self) -> ClusterOverview {
        let (info, disk_waits) = tokio::join!(self.get_cluster_info(), self.collect_disk_waits());
        let transport = self.membership.transport.clone();
        self.observe_and_plan(self.load_map(), move |planner| {
            overview::build_overview(planner, &transport, info.metadata_leader, disk_waits)
        })
        .await
    }

    pub async fn run_operation(
        &self,
        operation: ClusterOperation,
        is_dry_run: bool,
    ) -> Result<TransferPlan> {
        let map = self.prepare_planning().await?;
        let (command, plan) = self
            .observe_and_plan(map, |planner| plans::plan_operation(planner, operation))
            .await?;
        if !is_dry_run {
            self.submit_command(command).await?;
        }
        Ok(plan)
    }

    /// Runs `plan` with fresh reports of all healthy nodes.
    pub async fn observe_and_plan<T: Send + 'static>(
        &self,
        map: Arc<ShardMap>,
        plan: impl FnOnce(Planner) -> T + Send + 'static,
    ) -> T {
        let membership = &self.membership;
        let (reachable_ids, unreachable_ids): (Vec<_>, Vec<_>) =
            (map.nodes.keys().copied()).partition(|&id| membership.is_healthy(id));
        let mut observations = collect_reports(&membership.transport, reachable_ids).await;
        for node_id in unreachable_ids {
            let status = membership.transport.get_peer_status(node_id);
            let downtime = status.get_downtime().unwrap_or_default();
            observations.unreachable_durations.insert(node_id, downtime);
        }
        let policy = membership.options.policy;
        let run_planner = move || {
            plan(Planner {
                map: &map,
                observations: &observations,
                policy,
            })
        };
        membership
            .runtime
            .run_blocking(Pool::Query, run_planner)
            .await
    }
}
