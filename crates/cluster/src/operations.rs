//! Client and operator requests that depend on the liveness of nodes.

use std::{sync::Arc, time::Duration};

use liveshard_model::{
    ClusterInfo, CollectionClusterInfo, CreateCollection, Error, NodeId, NodeInfo, ReplicaInfo,
    ReplicaState, Result, ShardKey, ShardOperation, TransferId, TransferInfo,
};
use liveshard_shard_map::{
    Collection, Command, NodeState, Observations, Planner, ShardMap, TransferRequest,
};
use tokio::time::timeout;

use crate::{Cluster, cluster::poll_until, metadata::METADATA_TIMEOUT, reports::collect_reports};

/// How long a request waits for a node that has just joined or has just missed a heartbeat.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

impl Cluster {
    /// Applies the defaults of `request`, places the replicas and commits the collection. The
    /// caller validates `name` and `request.vectors`.
    pub async fn create_collection(&self, name: &str, request: CreateCollection) -> Result<()> {
        let command = self.plan_collection(name, request).await?;
        self.submit_command(command).await.map(drop)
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
    pub async fn change_shard(&self, shard_key: ShardKey, operation: ShardOperation) -> Result<()> {
        let map = self.prepare_planning().await?;
        let reporting_ids = match operation {
            ShardOperation::Move { to_node_id, .. }
            | ShardOperation::Replicate { to_node_id, .. } => {
                let shards = map.get_shard(shard_key).into_iter();
                shards
                    .flat_map(|shard| shard.list_node_ids())
                    .chain([to_node_id])
                    .collect()
            }
            _ => Vec::new(),
        };
        let reports = collect_reports(&self.membership.transport, reporting_ids).await;
        let command = self.run_planner(&map, reports, |planner| {
            planner.plan_operation(shard_key, operation)
        })?;
        self.submit_command(command).await?;
        if let ShardOperation::DropReplica { node_id } = operation {
            let has_member = |map: &ShardMap| {
                (map.get_shard(shard_key)).is_some_and(|shard| shard.find_member(node_id).is_some())
            };
            let is_aborted = |map: &ShardMap| {
                (map.get_shard(shard_key))
                    .is_some_and(|shard| shard.find_replica(node_id).is_some())
                    && (map.iter_undecided_transfers(shard_key))
                        .all(|(_, request)| request.removed_node_id != Some(node_id))
            };
            let ended = self.wait_for_map(|map| !has_member(map) || is_aborted(map));
            // After the timeout, the drop still waits for another transfer or for a slow replica.
            if timeout(METADATA_TIMEOUT / 4, ended)
                .await
                .is_ok_and(|map| is_aborted(&map))
            {
                return Err(Error::Unavailable(format!(
                    "The drop of the replica of shard {} on peer {node_id} was aborted, because the remaining replicas would have no live majority",
                    shard_key.shard_id
                )));
            }
        }
        Ok(())
    }

    pub async fn set_node_draining(&self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let command = Command::SetNodeDraining {
            node_id,
            is_draining,
        };
        self.submit_command(command).await.map(drop)
    }

    /// Returns once the node has left the map. Removing an unknown node succeeds.
    pub async fn remove_node(&self, node_id: NodeId, force: bool) -> Result<()> {
        if force {
            self.lost_nodes.record_removal_request(node_id);
            let map = self.prepare_planning().await?;
            self.run_planner(&map, Observations::default(), |planner| {
                planner.check_forced_removal(node_id)
            })?;
        }
        self.submit_command(Command::RemoveNode { node_id, force })
            .await?;
        let removed = self.wait_for_map(|map| !map.nodes.contains_key(&node_id));
        timeout(METADATA_TIMEOUT, removed).await.map(drop).map_err(|_| {
            Error::UnknownOutcome(format!(
                "Peer {node_id} is still a metadata voter after {METADATA_TIMEOUT:?}. It will be \
                 removed once the other peers can form a quorum without it"
            ))
        })
    }

    /// Works without a metadata quorum; the leader is then `None` and the term 0.
    pub async fn get_cluster_info(&self) -> ClusterInfo {
        let read_leader = async {
            let confirmed = self.client.read_version().await.ok()?;
            self.wait_for_version(confirmed.version).await;
            Some(confirmed)
        };
        let confirmed = timeout(LEADER_LOOKUP_TIMEOUT, read_leader)
            .await
            .unwrap_or_default();
        let map = self.load_map();
        let nodes = map.nodes.values().map(|node| NodeInfo {
            node_id: node.id,
            peer_address: node.location.peer_address.clone(),
            rack: node.location.rack.clone(),
            is_metadata_voter: (map.metadata_group.voters.iter())
                .any(|voter| voter.node_id == node.id),
            is_reachable: self.membership.is_reachable(node.id),
            is_draining: node.state != NodeState::Active,
        });
        ClusterInfo {
            node_id: self.get_node_id(),
            map_version: map.version,
            metadata_term: confirmed.map_or(0, |confirmed| confirmed.term),
            metadata_leader: confirmed.map(|confirmed| confirmed.leader_id),
            nodes: nodes.collect(),
        }
    }

    /// Lists the replicas and the queued, running and finishing transfers of `collection`, which
    /// comes from `map`. The caller adds the point counts and the progress.
    pub fn get_collection_cluster_info(
        &self,
        map: &ShardMap,
        collection: &Collection,
    ) -> CollectionClusterInfo {
        let (mut replicas, mut transfers) = (Vec::new(), Vec::new());
        for shard in &collection.shards {
            let running = shard
                .transfer
                .iter()
                .filter(|transfer| transfer.is_running());
            let targets = running.flat_map(|transfer| &transfer.added);
            replicas.extend(shard.replicas.iter().chain(targets).map(|replica| {
                let state = if !shard.replicas.contains(replica) {
                    ReplicaState::Recovery
                } else if self.membership.is_reachable(replica.node_id) {
                    ReplicaState::Active
                } else {
                    ReplicaState::Dead
                };
                ReplicaInfo {
                    shard_id: shard.key.shard_id,
                    node_id: replica.node_id,
                    state,
                    point_count: None,
                }
            }));
            if let Some(transfer) = &shard.transfer {
                transfers.extend(describe_transfer(
                    transfer.id,
                    &transfer.to_request(),
                    transfer.stage.get_name(),
                ));
            }
        }
        let queued = (map.queued_transfers.iter())
            .filter(|(_, request)| request.shard_key.collection_id == collection.id);
        transfers
            .extend(queued.filter_map(|(&id, request)| describe_transfer(id, request, "queued")));
        CollectionClusterInfo {
            node_id: self.get_node_id(),
            shard_count: collection.config.shard_count,
            replicas,
            transfers,
        }
    }

    /// Returns the current map once the reachability of its nodes is known.
    pub async fn prepare_planning(&self) -> Result<Arc<ShardMap>> {
        let map = self.read_linearizable_map().await?;
        let is_status_known = |node_id: &NodeId| {
            let status = self.membership.transport.get_peer_status(*node_id);
            status.is_reachable
                || (status.last_heard).is_some_and(|time| time.elapsed() > CONNECT_TIMEOUT)
        };
        poll_until(CONNECT_TIMEOUT, || map.nodes.keys().all(is_status_known)).await;
        Ok(self.load_map())
    }

    fn run_planner<T>(
        &self,
        map: &ShardMap,
        mut observations: Observations,
        plan: impl FnOnce(Planner) -> T,
    ) -> T {
        observations.unreachable_durations = (map.nodes.keys())
            .filter(|&&node_id| !self.membership.is_reachable(node_id))
            .map(|&node_id| (node_id, Duration::ZERO))
            .collect();
        plan(Planner {
            map,
            observations: &observations,
            policy: self.membership.options.policy,
        })
    }
}

fn describe_transfer(
    transfer_id: TransferId,
    request: &TransferRequest,
    stage: &str,
) -> Option<TransferInfo> {
    let (from_node_id, to_node_id) = request.get_endpoints()?;
    Some(TransferInfo {
        transfer_id,
        shard_id: request.shard_key.shard_id,
        from_node_id,
        to_node_id,
        is_move: request.removed_node_id.is_some(),
        stage: stage.to_owned(),
        progress: Default::default(),
    })
}
