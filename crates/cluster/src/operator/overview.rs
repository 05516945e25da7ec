//! Describes the nodes, shards and transfers of a map for operators.

use liveshard_model::{
    ClusterOverview, DiskWait, GlobalShardId, ImpairedReplica, NodeId, NodeOverview,
    PlacementProblem, PlannedTransfer, ReplicaCondition, ShardOverview, TransferOverview,
};
use liveshard_shard_map::{NodeMemory, NodeState, Planner, Shard, TransferCause, TransferRequest};
use liveshard_transport::Transport;

pub(super) fn build_overview(
    planner: Planner,
    transport: &Transport,
    metadata_leader_id: Option<NodeId>,
    disk_waits: Vec<DiskWait>,
) -> ClusterOverview {
    let (mut shards, mut placement_problems) = (Vec::new(), Vec::new());
    for shard in planner.map.iter_visible_shards() {
        let problem = describe_problem(planner, shard);
        shards.push(ShardOverview {
            collection_name: get_collection_name(planner, shard.key),
            shard_id: shard.key.shard_id,
            health: planner.get_shard_health(shard),
            peer_ids: shard.list_node_ids(),
            pinned_peer_ids: shard.pinned_node_ids.iter().copied().collect(),
            size_bytes: get_shard_bytes(planner, shard.key),
            waiting_copy_count: if problem.is_some() {
                0
            } else {
                planner.count_required_copies(shard)
            },
            impaired_replicas: list_impaired_replicas(planner, shard),
            critical_rack: planner
                .find_avoidable_critical_rack(shard)
                .map(str::to_owned),
        });
        placement_problems.extend(problem);
    }
    ClusterOverview {
        cluster_version: planner.map.cluster_version,
        map_version: planner.map.version,
        metadata_leader_id,
        throttle_bytes_per_second: planner.map.throttle_bytes_per_second,
        nodes: describe_nodes(planner, transport),
        shards,
        transfers: describe_transfers(planner),
        placement_problems,
        cluster_conflicts: Vec::new(),
        backup_schedules: Vec::new(),
        disk_waits,
        majority_loss: None,
        quorum_loss: None,
        critical_racks: planner.map.list_critical_racks(),
        splits: Vec::new(),
    }
}

fn list_impaired_replicas(planner: Planner, shard: &Shard) -> Vec<ImpairedReplica> {
    (shard.replicas.iter())
        .map(|replica| ImpairedReplica {
            peer_id: replica.node_id,
            condition: planner.get_replica_condition(replica.node_id, shard.key),
        })
        .filter(|replica| replica.condition != ReplicaCondition::Healthy)
        .collect()
}

fn describe_nodes(planner: Planner, transport: &Transport) -> Vec<NodeOverview> {
    let map = planner.map;
    let replica_counts = map.count_node_members();
    let nodes = (map.nodes.values()).map(|node| (node, transport.get_peer_status(node.id)));
    let nodes = nodes.map(|(node, status)| NodeOverview {
        peer_id: node.id,
        peer_address: node.location.peer_address.clone(),
        rack: node.location.get_rack().to_owned(),
        is_reachable: status.is_reachable,
        relay_peer_id: status.relay_id,
        is_disk_hung: status.is_reachable && status.gauges.disk_stall.is_hung(),
        is_memory_full: (planner.observations.node_memories.get(&node.id))
            .is_some_and(NodeMemory::is_full),
        lag_ms: (map
            .iter_shards()
            .filter_map(|shard| shard.find_replica(node.id)))
        .map(|replica| transport.get_replica_lag(replica.replica_id).0.as_millis() as u64)
        .fold(0, u64::max),
        is_metadata_voter: (map.metadata_group.voters.iter()).any(|voter| voter.node_id == node.id),
        is_draining: node.state != NodeState::Active,
        is_fill_pending: node.is_fill_pending,
        max_downtime_seconds: node
            .max_maintenance_downtime
            .map(|downtime| downtime.as_secs()),
        rebuild_delay_seconds: (planner.find_remaining_rebuild_delay(node.id))
            .map(|delay| delay.as_millis().div_ceil(1000) as u64),
        replica_count: replica_counts[&node.id],
        free_bytes: planner.observations.free_byte_counts.get(&node.id).copied(),
        supported_cluster_version: status.protocol_version,
    });
    nodes.collect()
}

fn describe_transfers(planner: Planner) -> Vec<TransferOverview> {
    let started = (planner.map.iter_transfers()).map(|transfer| {
        (
            transfer.id,
            transfer.to_request(),
            planner.map.get_stage_name(transfer),
            transfer.is_running(),
        )
    });
    let queued =
        (planner.map.queued_transfers.iter()).map(|(&id, &request)| (id, request, "queued", true));
    let transfers = started
        .chain(queued)
        .map(
            |(transfer_id, request, stage, is_cancellable)| TransferOverview {
                transfer_id,
                plan: describe_request(planner, &request),
                stage: stage.to_owned(),
                is_cancellable,
                staged_bytes: 0,
            },
        );
    transfers.collect()
}

pub(super) fn describe_request(planner: Planner, request: &TransferRequest) -> PlannedTransfer {
    let cause = match request.cause {
        TransferCause::Rebuild => "rebuild",
        TransferCause::ReplicationFactor => "replication_factor",
        TransferCause::Operator => "operator",
        TransferCause::Drain => "drain",
        TransferCause::Rebalance => "rebalance",
    };
    PlannedTransfer {
        collection_name: get_collection_name(planner, request.global_shard_id),
        shard_id: request.global_shard_id.shard_id,
        removed_peer_id: request.removed_node_id,
        added_peer_id: request.added_node_id,
        cause: cause.to_owned(),
        total_bytes: request
            .added_node_id
            .map_or(0, |_| get_shard_bytes(planner, request.global_shard_id)),
    }
}

pub(super) fn describe_problem(planner: Planner, shard: &Shard) -> Option<PlacementProblem> {
    Some(PlacementProblem {
        reason: planner.find_placement_problem(shard)?,
        collection_name: get_collection_name(planner, shard.key),
        shard_id: shard.key.shard_id,
    })
}

fn get_collection_name(planner: Planner, key: GlobalShardId) -> String {
    planner.map.collections[&key.collection_id].name.clone()
}

fn get_shard_bytes(planner: Planner, key: GlobalShardId) -> u64 {
    planner
        .observations
        .shard_byte_counts
        .get(&key)
        .copied()
        .unwrap_or(0)
}
