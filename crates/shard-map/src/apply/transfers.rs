//! Commands that queue, start, decide and retire transfers.

use itertools::Itertools;
use liveshard_model::{Error, GlobalShardId, NodeId, Result, TransferId};

use super::edit_shard;
use crate::{
    NodeState, Replica, RequeuedTransfer, ShardMap, Transfer, TransferCause, TransferEvent,
    TransferRequest, TransferStage, map::allocate_id,
};

const MAX_QUEUED_TRANSFER_COUNT: usize = 4096;

/// Checks `request` against the current replica set of its shard.
pub fn check_request(map: &ShardMap, request: &TransferRequest) -> Result<()> {
    let shard = map.require_shard(request.global_shard_id)?;
    let shard_id = shard.key.shard_id;
    let reject = |message| Err(Error::InvalidInput(message));
    for node_id in request
        .removed_node_id
        .into_iter()
        .chain(request.source_node_id)
    {
        if shard.find_replica(node_id).is_none() {
            return reject(format!("Peer {node_id} has no replica of shard {shard_id}"));
        }
    }
    match (request.added_node_id, request.removed_node_id) {
        (Some(node_id), _) if map.require_node(node_id)?.state != NodeState::Active => {
            reject(format!("Peer {node_id} is being drained or removed"))
        }
        (Some(node_id), _) if shard.find_replica(node_id).is_some() => reject(format!(
            "Peer {node_id} already has a replica of shard {shard_id}"
        )),
        (None, Some(node_id)) if shard.replicas.len() == 1 => reject(format!(
            "Peer {node_id} has the only replica of shard {shard_id}"
        )),
        (None, None) => reject(format!(
            "The transfer changes no replica of shard {shard_id}"
        )),
        _ => Ok(()),
    }
}

pub fn queue_transfer(map: &mut ShardMap, request: &TransferRequest) -> Result<()> {
    check_request(map, request)?;
    if map.queued_transfers.len() >= MAX_QUEUED_TRANSFER_COUNT {
        return Err(Error::Overloaded(format!(
            "The transfer queue is at its limit of {MAX_QUEUED_TRANSFER_COUNT} requests"
        )));
    }
    let changed_node_ids = [request.added_node_id, request.removed_node_id];
    for (other_id, other) in map.iter_undecided_transfers(request.global_shard_id) {
        let mut other_node_ids = other.added_node_id.into_iter().chain(other.removed_node_id);
        if let Some(node_id) = other_node_ids.find(|&id| changed_node_ids.contains(&Some(id))) {
            return Err(Error::InvalidInput(format!(
                "Transfer {other_id} already changes the replica of shard {} on peer {node_id}",
                request.global_shard_id.shard_id
            )));
        }
    }
    let id = TransferId(allocate_id(&mut map.last_ids.transfer));
    map.queued_transfers.insert(id, *request);
    // A fill would replace the replica that the operator removes.
    map.end_fill(request.removed_node_id);
    Ok(())
}

pub fn queue_exclusive_transfer(
    map: &mut ShardMap,
    request: &TransferRequest,
    expected_replicas: &[Replica],
) -> Result<()> {
    let shard = map.require_shard(request.global_shard_id)?;
    let config = &map.require_collection(shard.key.collection_id)?.config;
    let target_count = shard
        .replica_count_override
        .unwrap_or(config.replication_factor);
    if shard.replicas != expected_replicas
        || shard.replicas.len() > target_count as usize
        || shard.transfer.is_some()
        || map.iter_undecided_transfers(shard.key).next().is_some()
    {
        return Err(Error::Unavailable(format!(
            "Another transfer is changing the replicas of shard {}. Repeat the request after it",
            shard.key.shard_id
        )));
    }
    queue_transfer(map, request)
}

pub fn start_transfer(
    map: &mut ShardMap,
    request: &TransferRequest,
    expected_node_ids: &[NodeId],
    queued_id: Option<TransferId>,
) -> Result<()> {
    check_request(map, request)?;
    let global_shard_id = request.global_shard_id;
    let shard = map.require_shard(global_shard_id)?.clone();
    if let Some(transfer) = &shard.transfer {
        return Err(Error::InvalidInput(format!(
            "Transfer {} of shard {global_shard_id} is in progress",
            transfer.id
        )));
    }
    let node_ids = shard
        .replicas
        .iter()
        .map(|replica| replica.node_id)
        .collect_vec();
    if node_ids != expected_node_ids {
        return Err(Error::InvalidInput(format!(
            "Shard {global_shard_id} is on {node_ids:?}, expected {expected_node_ids:?}"
        )));
    }
    let id = match queued_id {
        None => TransferId(allocate_id(&mut map.last_ids.transfer)),
        Some(id) if map.queued_transfers.remove(&id).is_some() => id,
        Some(id) => return Err(Error::NotFound(format!("Transfer {id} is not queued"))),
    };
    let transfer = Transfer {
        id,
        global_shard_id,
        started_version: map.version,
        old_replicas: shard.replicas.clone(),
        added: request.added_node_id.map(|id| map.allocate_replica(id)),
        removed: request
            .removed_node_id
            .and_then(|id| shard.find_replica(id)),
        source_node_id: request.source_node_id,
        cause: request.cause,
        stage: TransferStage::Running,
    };
    edit_shard(map, global_shard_id)?.transfer = Some(transfer);
    Ok(())
}

/// The transfer gets a new id, because the shard's log records the old one as finished.
pub fn requeue_transfer(
    map: &mut ShardMap,
    global_shard_id: GlobalShardId,
    transfer_id: TransferId,
) -> Result<()> {
    let (request, staged_replica) = (map.require_shard(global_shard_id)?.transfer.as_ref())
        .filter(|transfer| transfer.id == transfer_id)
        .and_then(|transfer| Some((transfer.to_request(), transfer.added?)))
        .ok_or_else(|| {
            Error::NotFound(format!(
                "Shard {global_shard_id} has no transfer {transfer_id} that adds a replica"
            ))
        })?;
    let id = TransferId(allocate_id(&mut map.last_ids.transfer));
    let reason = format!("The transfer continues as transfer {id} after the rebuild of its shard");
    advance_transfer(
        map,
        global_shard_id,
        transfer_id,
        &TransferEvent::Abort { reason },
    )?;
    for (old_id, later_request) in map.iter_undecided_transfers(global_shard_id).collect_vec() {
        map.queued_transfers.remove(&old_id);
        let later_id = TransferId(allocate_id(&mut map.last_ids.transfer));
        map.queued_transfers.insert(later_id, later_request);
    }
    map.queued_transfers.insert(id, request);
    map.requeued_transfers = (map.iter_requeued_transfers())
        .chain([RequeuedTransfer {
            id,
            request,
            staged_replica,
        }])
        .map(|requeued| (requeued.request.global_shard_id, requeued))
        .collect();
    Ok(())
}

pub fn advance_transfer(
    map: &mut ShardMap,
    global_shard_id: GlobalShardId,
    transfer_id: TransferId,
    event: &TransferEvent,
) -> Result<()> {
    if matches!(event, TransferEvent::Abort { .. })
        && map.queued_transfers.remove(&transfer_id).is_some()
    {
        return Ok(());
    }
    let (version, nodes) = (map.version, map.nodes.clone());
    let replication_factor = map
        .require_collection(global_shard_id.collection_id)?
        .config
        .replication_factor;
    let shard = edit_shard(map, global_shard_id)?;
    let transfer = (shard
        .transfer
        .take_if(|transfer| transfer.id == transfer_id))
    .ok_or_else(|| {
        Error::NotFound(format!(
            "Shard {global_shard_id} has no transfer {transfer_id}"
        ))
    })?;
    let next_stage = transfer.stage.apply_event(transfer_id, event, version)?;
    if *event == TransferEvent::Complete {
        shard.replicas = transfer.compute_new_replicas();
        if transfer.cause == TransferCause::Operator {
            let changed = transfer.added.iter().chain(&transfer.removed);
            shard
                .pinned_node_ids
                .extend(changed.map(|replica| replica.node_id));
            shard.pinned_node_ids.retain(|id| nodes.contains_key(id));
            let old_target = shard.replica_count_override.unwrap_or(replication_factor);
            let replica_count = shard.replicas.len() as u32;
            let new_target = match (transfer.added, transfer.removed) {
                (Some(_), None) => old_target.max(replica_count),
                (None, Some(_)) => old_target.min(replica_count),
                _ => old_target,
            };
            shard.replica_count_override = (new_target != replication_factor).then_some(new_target);
        }
    }
    shard.transfer = next_stage.map(|stage| Transfer { stage, ..transfer });
    Ok(())
}
