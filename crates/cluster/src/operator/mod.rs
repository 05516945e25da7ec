//! Cluster-wide operations and the overview, planned from the observations of the answering node.

pub(crate) mod disk_waits;
mod majority_loss;
mod overview;
mod plans;
mod quorum_loss;

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{
    ClusterOperation, ClusterOverview, CollectionId, Error, GlobalShardId, NodeId, Result,
    ShardHealth, TransferPlan,
};
use liveshard_runtime::Pool;
use liveshard_shard_map::{Command, OperationCommand, Planner, Shard, ShardMap, TransferRequest};

use crate::{Cluster, reports::collect_reports};

impl Cluster {
    /// The caller adds the progress of the transfers.
    pub async fn get_overview(&self) -> ClusterOverview {
        let (info, disk_waits) = tokio::join!(self.get_cluster_info(), self.collect_disk_waits());
        let transport = self.membership.transport.clone();
        let has_majority = self.has_node_majority();
        let (map, has_metadata_leader) = (self.load_map(), info.metadata_leader.is_some());
        let voter_sets = match has_metadata_leader {
            true => None,
            false => Some(self.collect_voter_sets(&map).await),
        };
        let quorum_loss = quorum_loss::describe_loss(&map, voter_sets.as_deref(), |id| {
            self.is_node_reachable(id)
        });
        let majority_loss = match has_majority {
            true => None,
            false => Some(
                majority_loss::describe_loss(&self.membership, &map, has_metadata_leader).await,
            ),
        };
        self.observe_and_plan(map, move |planner| ClusterOverview {
            quorum_loss,
            majority_loss,
            ..overview::build_overview(planner, &transport, info.metadata_leader, disk_waits)
        })
        .await
    }

    pub async fn run_operation(
        &self,
        operation: ClusterOperation,
        is_dry_run: bool,
    ) -> Result<TransferPlan> {
        loop {
            let (map, operation) = (self.prepare_planning().await?, operation.clone());
            let (command, plan) = self
                .observe_and_plan(map, |planner| plans::plan_operation(planner, operation))
                .await?;
            if is_dry_run {
                return Ok(plan);
            }
            let runtime = &self.membership.runtime;
            runtime.pass_failpoint("cluster.submit_operation").await;
            let is_cancellation = matches!(
                command,
                Command::Operation(OperationCommand::CancelUndecidedTransfers(_))
            );
            match self.submit_command(command).await {
                // A transfer has been decided meanwhile, so each repetition has fewer.
                Err(Error::NotFound(_)) if is_cancellation => {}
                result => return result.map(|_| plan),
            }
        }
    }

    /// Runs `plan` with fresh reports of all healthy nodes.
    pub async fn observe_and_plan<T: Send + 'static>(
        &self,
        map: Arc<ShardMap>,
        plan: impl FnOnce(Planner) -> T + Send + 'static,
    ) -> T {
        let node_ids = map.nodes.keys().copied().collect();
        self.plan_with_reports(map, node_ids, plan).await
    }

    /// Returns the health of each collection's worst shard. It sends no message, so it misses the
    /// conditions of replicas that only their nodes report.
    pub async fn estimate_collection_healths(
        &self,
        map: Arc<ShardMap>,
    ) -> BTreeMap<CollectionId, ShardHealth> {
        self.plan_with_reports(map, Vec::new(), |planner| {
            let collections = planner
                .map
                .collections
                .iter()
                .filter_map(|(&id, collection)| {
                    let healths = collection
                        .shards
                        .iter()
                        .map(|shard| planner.get_shard_health(shard));
                    Some((id, healths.max()?))
                });
            collections.collect()
        })
        .await
    }

    /// Applies `Planner::check_working_majority` to the transfer of a shard, with fresh reports.
    pub async fn confirm_replica_drop(&self, global_shard_id: GlobalShardId) -> Result<()> {
        let map = self.load_map();
        let shard = map.require_shard(global_shard_id)?.clone();
        let request = (shard.transfer.as_ref()).map(|transfer| transfer.to_request());
        let Some(request) = request.filter(|request| request.added_node_id.is_none()) else {
            return Ok(());
        };
        self.check_replica_drop(map, shard, request).await
    }

    pub(crate) async fn check_replica_drop(
        &self,
        map: Arc<ShardMap>,
        shard: Arc<Shard>,
        request: TransferRequest,
    ) -> Result<()> {
        let check_with_reports = |node_ids| {
            let shard = shard.clone();
            self.plan_with_reports(map.clone(), node_ids, move |planner| {
                planner.check_working_majority(&shard, &request)
            })
        };
        let mut remaining_ids = shard.list_node_ids();
        remaining_ids.retain(|&id| Some(id) != request.removed_node_id);
        // The dropped replica's node may be slow, and its report matters only beside a full disk.
        match check_with_reports(remaining_ids).await {
            Ok(()) => Ok(()),
            Err(_) => check_with_reports(shard.list_node_ids()).await,
        }
    }

    async fn plan_with_reports<T: Send + 'static>(
        &self,
        map: Arc<ShardMap>,
        mut reporting_ids: Vec<NodeId>,
        plan: impl FnOnce(Planner) -> T + Send + 'static,
    ) -> T {
        let membership = &self.membership;
        let unreachable_ids =
            Vec::from_iter((map.nodes.keys().copied()).filter(|&id| !membership.is_healthy(id)));
        reporting_ids.retain(|id| !unreachable_ids.contains(id));
        let mut observations = collect_reports(membership, reporting_ids).await;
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
