//! Describes the cluster and the placement of a collection for clients.

use std::time::Duration;

use liveshard_model::{
    ClusterInfo, CollectionClusterInfo, NodeInfo, ReplicaInfo, ReplicaState, TransferId,
    TransferInfo,
};
use liveshard_shard_map::{Collection, NodeState, ShardMap, TransferRequest};
use tokio::time::timeout;

use crate::Cluster;

const LEADER_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

impl Cluster {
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
            rack: node.location.get_rack().to_owned(),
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
                } else if self.membership.is_healthy(replica.node_id) {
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
                    map.get_stage_name(transfer),
                ));
            }
        }
        let queued = (map.queued_transfers.iter())
            .filter(|(_, request)| request.global_shard_id.collection_id == collection.id);
        transfers
            .extend(queued.filter_map(|(&id, request)| describe_transfer(id, request, "queued")));
        CollectionClusterInfo {
            node_id: self.get_node_id(),
            shard_count: collection.config.shard_count,
            replicas,
            transfers,
        }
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
        shard_id: request.global_shard_id.shard_id,
        from_node_id,
        to_node_id,
        is_move: request.removed_node_id.is_some(),
        stage: stage.to_owned(),
        progress: Default::default(),
    })
}
