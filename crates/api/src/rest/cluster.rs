//! Handlers for peers, replicas and transfers.

use std::time::SystemTime;

use liveshard_model::{
    NodeId, NodeInfo, RecoveryOutcome, ReplicaState, Result, ShardId, TransferInfo,
};
use serde_json::{Value, json};

use super::call::Call;
use crate::{
    admin::{json_form::JsonForm, shards},
    errors::{SHARD_KEYS, reject_feature},
};

const UNSUPPORTED_OPERATIONS: &[(&str, &str)] = &[
    ("create_sharding_key", SHARD_KEYS),
    ("drop_sharding_key", SHARD_KEYS),
    ("replicate_points", SHARD_KEYS),
    ("restart_transfer", "`restart_transfer`"),
    ("start_resharding", "resharding"),
    ("abort_resharding", "resharding"),
    ("finish_migrating_points", "resharding"),
    ("commit_read_hash_ring", "resharding"),
    ("commit_write_hash_ring", "resharding"),
    ("finish_resharding", "resharding"),
];

pub async fn get_cluster(call: Call) -> Result<Value> {
    let info = call.service.get_cluster_info().await?;
    let peers: Value = info
        .nodes
        .iter()
        .map(|node| (node.node_id.to_string(), describe_peer(node)))
        .collect();
    let is_voter = info
        .nodes
        .iter()
        .any(|node| node.node_id == info.node_id && node.is_metadata_voter);
    let is_leader = info.metadata_leader == Some(info.node_id);
    Ok(json!({
        "status": "enabled",
        "peer_id": info.node_id,
        "map_version": info.map_version,
        "peers": peers,
        "raft_info": {
            "term": info.metadata_term,
            "commit": info.map_version,
            // Clients require this field. Metadata entries are applied without a queue.
            "pending_operations": 0,
            "leader": info.metadata_leader,
            "role": if is_leader { "Leader" } else { "Follower" },
            "is_voter": is_voter,
        },
        // Clients require these fields too. `reachable` reports the failure of a peer.
        "consensus_thread_status": {
            "consensus_thread_status": "working",
            "last_update": humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        },
        "message_send_failures": {},
    }))
}

fn describe_peer(node: &NodeInfo) -> Value {
    json!({
        // Qdrant's format, for the tools that parse it. The peer protocol is not HTTP.
        "uri": format!("http://{}/", node.peer_address),
        "rack": node.rack,
        "reachable": node.is_reachable,
        "draining": node.is_draining,
        "is_voter": node.is_metadata_voter,
    })
}

pub async fn remove_peer(call: Call) -> Result<bool> {
    let node_id = NodeId(call.parse_path_param("peer_id")?);
    call.service
        .remove_node(node_id, call.parse_flag("force")?)
        .await?;
    Ok(true)
}

pub async fn set_draining(call: Call, is_draining: bool) -> Result<bool> {
    let node_id = NodeId(call.parse_path_param("peer_id")?);
    call.service.set_node_draining(node_id, is_draining).await?;
    Ok(true)
}

pub async fn list_replicas(call: Call) -> Result<Value> {
    let info = call
        .service
        .get_collection_cluster_info(call.get_collection_name())
        .await?;
    let mut local_shards = Vec::new();
    let mut remote_shards = Vec::new();
    for replica in &info.replicas {
        let state = match replica.state {
            ReplicaState::Active => "Active",
            ReplicaState::Recovery => "Recovery",
            ReplicaState::Dead => "Dead",
        };
        let mut description = json!({"shard_id": replica.shard_id, "state": state});
        if replica.node_id == info.node_id {
            description["points_count"] = replica.point_count.unwrap_or(0).into();
            local_shards.push(description);
        } else {
            description["peer_id"] = replica.node_id.0.into();
            remote_shards.push(description);
        }
    }
    Ok(json!({
        "peer_id": info.node_id,
        "shard_count": info.shard_count,
        "local_shards": local_shards,
        "remote_shards": remote_shards,
        "shard_transfers": info.transfers.iter().map(describe_transfer).collect::<Value>(),
    }))
}

fn describe_transfer(transfer: &TransferInfo) -> Value {
    let staged_bytes = transfer.progress.staged_byte_count;
    let total_bytes = transfer.progress.total_byte_count;
    json!({
        "shard_id": transfer.shard_id,
        "from": transfer.from_node_id,
        "to": transfer.to_node_id,
        "sync": !transfer.is_move,
        "comment": format!("{}: {staged_bytes} of {total_bytes} bytes staged", transfer.stage),
        "transfer_id": transfer.transfer_id,
        "stage": transfer.stage,
        "staged_bytes": staged_bytes,
        "total_bytes": total_bytes,
    })
}

pub async fn change_shard(mut call: Call) -> Result<bool> {
    let body: Value = call.parse_body().await?;
    for (key, feature) in UNSUPPORTED_OPERATIONS {
        reject_feature(!body[key].is_null(), feature)?;
    }
    let operation = JsonForm::from_json(&body, "body")?;
    let min_active = JsonForm::from_json(
        &body["drop_replica"]["min_active"],
        "body.drop_replica.min_active",
    )?;
    let name = call.get_collection_name();
    shards::change_shard(&*call.service, name, operation, min_active).await?;
    Ok(true)
}

pub async fn recover_shard(call: Call) -> Result<Value> {
    let (name, shard_id) = (
        call.get_collection_name(),
        ShardId(call.parse_path_param("id")?),
    );
    let accepts_data_loss = call.parse_flag("accept_data_loss")?;
    let source_node_id = call.parse_query_param("source_peer_id")?.map(NodeId);
    let outcome = call
        .service
        .recover_shard(name, shard_id, source_node_id, accepts_data_loss)
        .await?;
    Ok(describe_recovery(&outcome))
}

pub async fn recover_metadata(call: Call) -> Result<Value> {
    let accepts_data_loss = call.parse_flag("accept_data_loss")?;
    let outcome = call.service.recover_metadata(accepts_data_loss).await?;
    Ok(describe_recovery(&outcome))
}

pub async fn recover_without_peer(call: Call) -> Result<Value> {
    let node_id = NodeId(call.parse_path_param("peer_id")?);
    let accepts_data_loss = call.parse_flag("accept_data_loss")?;
    call.service
        .recover_without_node(node_id, accepts_data_loss)
        .await?;
    Ok(describe_recovery(&RecoveryOutcome {
        source_node_id: None,
        removed_node_ids: vec![node_id],
    }))
}

fn describe_recovery(outcome: &RecoveryOutcome) -> Value {
    json!({"source_peer_id": outcome.source_node_id, "removed_peer_ids": outcome.removed_node_ids})
}
