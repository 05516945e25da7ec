//! Commands that act on several nodes or transfers at once.

use liveshard_model::{Error, Result, TransferId};

use super::{
    edit_node, edit_shard,
    nodes::set_draining,
    remove_entries,
    transfers::{advance_transfer, queue_exclusive_transfer, requeue_transfer},
};
use crate::{
    OperationCommand, ShardMap, TransferCause, TransferEvent, TransferRequest, map::allocate_id,
};

pub fn apply_operation(map: &mut ShardMap, command: &OperationCommand) -> Result<()> {
    match command {
        OperationCommand::SetDraining {
            node_ids,
            is_draining,
        } => {
            for &node_id in node_ids {
                set_draining(map, node_id, *is_draining)?;
            }
            if *is_draining {
                // These moves assume that the nodes stay. A pending fill is planned again.
                remove_entries(&mut map.queued_transfers, |request| {
                    request.cause == TransferCause::Rebalance
                });
            }
        }
        OperationCommand::SetMaintenance {
            node_ids,
            max_downtime,
        } => {
            for &node_id in node_ids {
                edit_node(map, node_id)?.max_maintenance_downtime = *max_downtime;
            }
        }
        OperationCommand::EndFill(node_ids) => {
            for &node_id in node_ids {
                edit_node(map, node_id)?.is_fill_pending = false;
            }
        }
        OperationCommand::SetTransferThrottle(rate) => map.throttle_bytes_per_second = *rate,
        OperationCommand::QueueRebalance {
            requests,
            clears_pins,
        } => queue_rebalance(map, requests, *clears_pins)?,
        OperationCommand::QueueExclusiveTransfer {
            request,
            expected_replicas,
        } => {
            queue_exclusive_transfer(map, request, expected_replicas)?;
        }
        OperationCommand::RequeueTransfer {
            global_shard_id,
            transfer_id,
        } => requeue_transfer(map, *global_shard_id, *transfer_id)?,
        OperationCommand::SetBlockedTransfers(transfer_ids) => {
            map.blocked_transfer_ids = transfer_ids.clone();
        }
        OperationCommand::BeginMajorityChange(node_ids) => map.begin_majority_change(node_ids)?,
        OperationCommand::EndMajorityChange {
            started_version,
            is_completed,
        } => map.end_majority_change(*started_version, *is_completed)?,
        OperationCommand::CancelUndecidedTransfers(transfer_ids) => {
            let undecided_ids = (map.list_undecided_transfers().into_iter())
                .map(|(id, _)| id)
                .collect();
            if let Some(transfer_id) = transfer_ids.difference(&undecided_ids).next() {
                return Err(Error::NotFound(format!(
                    "Transfer {transfer_id} is neither queued nor running"
                )));
            }
            apply_operation(
                map,
                &OperationCommand::CancelTransfers(transfer_ids.clone()),
            )?;
        }
        OperationCommand::CancelTransfers(transfer_ids) => {
            for (transfer_id, request) in map.list_undecided_transfers() {
                if transfer_ids.contains(&transfer_id) {
                    let reason = "An operator cancelled the transfer".to_owned();
                    advance_transfer(
                        map,
                        request.global_shard_id,
                        transfer_id,
                        &TransferEvent::Abort { reason },
                    )?;
                    if request.cause == TransferCause::Rebalance {
                        map.end_fill(request.added_node_id);
                    }
                }
            }
        }
    }
    Ok(())
}

/// The scheduler validates each request when it is about to start.
fn queue_rebalance(
    map: &mut ShardMap,
    requests: &[TransferRequest],
    clears_pins: bool,
) -> Result<()> {
    let transfer_count = map.list_undecided_transfers().len();
    if transfer_count > 0 {
        return Err(Error::InvalidInput(format!(
            "Cannot rebalance while {transfer_count} transfers are queued or running. Wait for \
             them, or cancel them"
        )));
    }
    for shard in map.clone().iter_shards() {
        if clears_pins && !shard.pinned_node_ids.is_empty() {
            edit_shard(map, shard.key)?.pinned_node_ids.clear();
        }
    }
    for request in requests {
        map.require_shard(request.global_shard_id)?;
        let id = TransferId(allocate_id(&mut map.last_ids.transfer));
        map.queued_transfers.insert(id, *request);
    }
    Ok(())
}
