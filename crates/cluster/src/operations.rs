//! Client and operator requests that depend on the liveness of nodes.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use liveshard_model::{
    CreateCollection, Error, GlobalShardId, MapVersion, NodeId, Result, ShardOperation,
};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{
    Command, Observations, Planner, ShardMap, TransferCause, TransferRequest,
};
use tokio::time::{Instant, timeout};

use crate::{Cluster, cluster::poll_until, metadata::METADATA_TIMEOUT, reports::collect_reports};

/// How long a request waits for a node that has just joined or has just missed a heartbeat.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PLACEMENT_COUNT: usize = 4;

impl Cluster {
    /// Applies the defaults of `request`, places the replicas and commits the collection. The
    /// caller validates `name` and `request.vectors`. `admit_placement` receives the nodes of each shard.
    pub async fn create_collection<F: Future<Output = Result<()>>>(
        &self,
        name: &str,
        request: CreateCollection,
        admit_placement: impl Fn(Vec<Vec<NodeId>>) -> F,
    ) -> Result<()> {
        let mut attempt_count = 0;
        loop {
            let nodes = self.load_map().nodes.clone();
            let command = self.plan_collection(name, request.clone()).await?;
            if let Command::CreateCollection { placement, .. } = &command {
                admit_placement(placement.clone()).await?;
            }
            attempt_count += 1;
            match self.submit_command(command).await {
                // A node of the placement may have been drained or removed.
                Err(Error::Unavailable(_))
                    if attempt_count < MAX_PLACEMENT_COUNT && self.load_map().nodes != nodes => {}
                Err(error) => return Err(error),
                Ok(_) => break,
            }
        }
        self.wait_until_counted(name).await;
        Ok(())
    }

    /// Waits briefly until the nodes of the collection `name` count toward the node majority. Until
    /// then, a split could leave that majority with a minority of them.
    async fn wait_until_counted(&self, name: &str) {
        let is_counted = |map: &ShardMap| {
            let collection = map
                .collection_names
                .get(name)
                .map(|id| &map.collections[id]);
            (collection
                .iter()
                .flat_map(|collection| collection.shards.iter()))
            .flat_map(|shard| &shard.replicas)
            .filter_map(|replica| map.nodes.get(&replica.node_id))
            .all(|node| node.is_counted_in_majority)
        };
        if is_counted(&self.load_map()) {
            return;
        }
        let counted = async {
            let map = self.wait_for_map(is_counted).await;
            // A peer that lacks the end of the change still requires a majority of the old count too.
            let peer_ids = map.nodes.keys().filter(|&&id| id != self.get_node_id());
            join_all(peer_ids.map(|&id| self.wait_for_peer_map(id, map.version))).await;
        };
        let _ = timeout(METADATA_TIMEOUT / 4, counted).await;
    }

    /// Returns once the peer `node_id` has the map `version`, or is unreachable.
    async fn wait_for_peer_map(&self, node_id: NodeId, version: MapVersion) {
        let transport = &self.membership.transport;
        let poll_version = async {
            let mut backoff = Backoff::for_foreground();
            while (transport.probe_peer(node_id).await).is_ok_and(|peer| peer.map_version < version)
            {
                backoff.wait_for_retry().await;
            }
        };
        let mut peer_changes = transport.subscribe_peer_changes();
        tokio::select! {
            biased;
            _ = peer_changes.wait_for(|()| !self.is_node_reachable(node_id)).map(drop) => {}
            () = poll_version => {}
        }
    }

    /// Returns the `Command::CreateCollection` that `create_collection` would commit.
    pub async fn plan_collection(&self, name: &str, request: CreateCollection) -> Result<Command> {
        let map = self.prepare_planning().await?;
        self.run_planner(&map, Observations::default(), |planner| {
            planner.plan_collection(name, request)
        })
    }

    /// Validates `operation` against liveness and disk space, and commits it. A transfer over the
    /// per-node limit stays queued. A drop copies no data, so the call also waits for it to end.
    pub async fn change_shard(
        &self,
        global_shard_id: GlobalShardId,
        operation: ShardOperation,
    ) -> Result<()> {
        let deadline = Instant::now() + METADATA_TIMEOUT / 2;
        let mut backoff = Backoff::for_foreground();
        while let Err(error) = self
            .submit_shard_operation(global_shard_id, operation)
            .await
        {
            match (&error, operation) {
                // The replicas are counted again after another transfer, or after their start.
                (Error::Unavailable(_), ShardOperation::DropSurplusReplica { .. })
                    if Instant::now() < deadline =>
                {
                    backoff.wait_for_retry().await
                }
                _ => return Err(error),
            }
        }
        match operation {
            ShardOperation::DropReplica { node_id }
            | ShardOperation::DropSurplusReplica { node_id, .. } => {
                self.wait_for_drop(global_shard_id, node_id).await
            }
            _ => Ok(()),
        }
    }

    async fn submit_shard_operation(
        &self,
        global_shard_id: GlobalShardId,
        operation: ShardOperation,
    ) -> Result<MapVersion> {
        let map = self.prepare_planning().await?;
        let holder_ids =
            (map.get_shard(global_shard_id).into_iter()).flat_map(|shard| shard.list_node_ids());
        let reporting_ids = match operation {
            ShardOperation::Move { to_node_id, .. }
            | ShardOperation::Replicate { to_node_id, .. } => {
                holder_ids.chain([to_node_id]).collect()
            }
            ShardOperation::DropSurplusReplica { node_id, .. } => {
                holder_ids.filter(|&id| id != node_id).collect()
            }
            _ => Vec::new(),
        };
        let reports = collect_reports(&self.membership, reporting_ids).await;
        let command = self.run_planner(&map, reports, |planner| {
            planner.plan_operation(global_shard_id, operation)
        })?;
        self.submit_command(command).await
    }

    /// Returns the space above the reserve on each of `node_ids` that reports in time.
    pub async fn fetch_free_byte_counts(&self, mut node_ids: Vec<NodeId>) -> Vec<(NodeId, u64)> {
        node_ids.retain(|&node_id| self.is_node_reachable(node_id));
        let reports = collect_reports(&self.membership, node_ids).await;
        reports.free_byte_counts.into_iter().collect()
    }

    async fn wait_for_drop(&self, global_shard_id: GlobalShardId, node_id: NodeId) -> Result<()> {
        let description = format!(
            "The drop of the replica of shard {} on peer {node_id}",
            global_shard_id.shard_id
        );
        let decided = self.wait_for_map(|map| {
            (map.iter_undecided_transfers(global_shard_id))
                .all(|(_, request)| request.removed_node_id != Some(node_id))
        });
        let map = timeout(METADATA_TIMEOUT, decided).await.map_err(|_| {
            Error::UnknownOutcome(format!(
                "{description} still waits for another transfer or for a replica after \
                 {METADATA_TIMEOUT:?}. It stays listed in `liveshard transfers` until it ends"
            ))
        })?;
        if let Some(shard) = map.get_shard(global_shard_id)
            && shard.find_replica(node_id).is_some()
        {
            let request = TransferRequest {
                global_shard_id,
                added_node_id: None,
                removed_node_id: Some(node_id),
                source_node_id: None,
                cause: TransferCause::Operator,
            };
            let check = self.check_replica_drop(map.clone(), shard.clone(), request);
            return Err(Error::Unavailable(match check.await {
                Err(reason) => format!("{description} was aborted. {reason}"),
                Ok(()) => format!(
                    "{description} was aborted, because the remaining replicas would have no live \
                     majority, or it was cancelled"
                ),
            }));
        }
        // The outcome is committed. The wait only lets a following request find the shard idle.
        let retired = self.wait_for_map(|map| {
            (map.get_shard(global_shard_id))
                .is_none_or(|shard| shard.find_member(node_id).is_none())
        });
        let _ = timeout(METADATA_TIMEOUT / 4, retired).await;
        Ok(())
    }

    pub async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let command = Command::SetNodeDraining {
            node_id,
            is_draining,
        };
        self.submit_command(command).await.map(drop)
    }

    /// Returns the current map once the reachability of its nodes is known.
    pub async fn prepare_planning(&self) -> Result<Arc<ShardMap>> {
        let map = self.read_linearizable_map().await?;
        let is_status_known = |&node_id| self.is_status_known(node_id);
        poll_until(CONNECT_TIMEOUT, || map.nodes.keys().all(is_status_known)).await;
        Ok(self.load_map())
    }

    pub(crate) async fn is_node_lost(&self, node_id: NodeId) -> Result<bool> {
        poll_until(CONNECT_TIMEOUT, || self.is_status_known(node_id)).await;
        Ok(self.load_map().nodes.contains_key(&node_id)
            && !self.is_node_reachable(node_id)
            && self.find_running_node(&[node_id]).await?.is_none())
    }

    fn is_status_known(&self, node_id: NodeId) -> bool {
        let status = self.membership.transport.get_peer_status(node_id);
        status.is_reachable
            || (status.last_heard).is_some_and(|time| time.elapsed() > CONNECT_TIMEOUT)
    }

    fn run_planner<T>(
        &self,
        map: &ShardMap,
        mut observations: Observations,
        plan: impl FnOnce(Planner) -> T,
    ) -> T {
        observations.unreachable_durations = (map.nodes.keys())
            .filter(|&&node_id| !self.membership.is_healthy(node_id))
            .map(|&node_id| (node_id, Duration::ZERO))
            .collect();
        plan(Planner {
            map,
            observations: &observations,
            policy: self.membership.options.policy,
        })
    }
}
