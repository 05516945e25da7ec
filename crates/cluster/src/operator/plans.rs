//! Converts a `ClusterOperation` to its command and to the transfers that it causes.

use std::{collections::BTreeSet, time::Duration};

use liveshard_model::{ClusterOperation, Error, NodeId, Result, TransferId, TransferPlan};
use liveshard_shard_map::{Command, OperationCommand, Planner, TransferRequest, apply_command};

use super::overview::{describe_problem, describe_request};

pub(super) fn plan_operation(
    planner: Planner,
    operation: ClusterOperation,
) -> Result<(Command, TransferPlan)> {
    let operation_command = convert_operation(planner, operation);
    let mut command = Command::Operation(operation_command.clone());
    let next_map = apply_command(planner.map, &command)?;
    let plan = match operation_command {
        OperationCommand::SetDraining {
            node_ids,
            is_draining: true,
        } => forecast_drain(
            Planner {
                map: &next_map,
                ..planner
            },
            &node_ids,
        )?,
        OperationCommand::QueueRebalance { requests, .. } => build_plan(planner, &requests),
        OperationCommand::CancelTransfers(transfer_ids) => {
            let transfers = list_cancellable_transfers(planner, &transfer_ids)?;
            let ids = transfers.iter().map(|&(id, _)| id).collect();
            command = Command::Operation(OperationCommand::CancelUndecidedTransfers(ids));
            build_plan(planner, transfers.iter().map(|(_, request)| request))
        }
        _ => TransferPlan::default(),
    };
    Ok((command, plan))
}

fn convert_operation(planner: Planner, operation: ClusterOperation) -> OperationCommand {
    match operation {
        ClusterOperation::Drain { peer_ids } => OperationCommand::SetDraining {
            node_ids: peer_ids,
            is_draining: true,
        },
        ClusterOperation::CancelDrain { peer_ids } => OperationCommand::SetDraining {
            node_ids: peer_ids,
            is_draining: false,
        },
        ClusterOperation::StartMaintenance {
            peer_ids,
            max_downtime_seconds,
        } => OperationCommand::SetMaintenance {
            node_ids: peer_ids,
            max_downtime: Some(Duration::from_secs(max_downtime_seconds.into())),
        },
        ClusterOperation::EndMaintenance { peer_ids } => OperationCommand::SetMaintenance {
            node_ids: peer_ids,
            max_downtime: None,
        },
        ClusterOperation::Rebalance { unpin } => OperationCommand::QueueRebalance {
            requests: planner.plan_rebalance(unpin),
            clears_pins: unpin,
        },
        ClusterOperation::ThrottleTransfers { bytes_per_second } => {
            OperationCommand::SetTransferThrottle(bytes_per_second)
        }
        ClusterOperation::CancelTransfers { transfer_ids } => {
            OperationCommand::CancelTransfers(transfer_ids)
        }
    }
}

fn build_plan<'a>(
    planner: Planner,
    requests: impl IntoIterator<Item = &'a TransferRequest>,
) -> TransferPlan {
    TransferPlan {
        transfers: requests
            .into_iter()
            .map(|request| describe_request(planner, request))
            .collect(),
        placement_problems: Vec::new(),
    }
}

fn forecast_drain(planner: Planner, node_ids: &BTreeSet<NodeId>) -> Result<TransferPlan> {
    let mut forecast = planner.forecast_transfers()?;
    // A replica waits for the target in its best rack until that node counts as lost.
    if (node_ids.iter()).any(|&id| forecast.map.iter_node_members(id).next().is_some()) {
        let downtimes = forecast.observations.unreachable_durations.values_mut();
        downtimes.for_each(|downtime| *downtime = Duration::MAX);
        let later_planner = Planner {
            map: &forecast.map,
            observations: &forecast.observations,
            ..planner
        };
        let mut later_forecast = later_planner.forecast_transfers()?;
        later_forecast.requests.splice(..0, forecast.requests);
        forecast = later_forecast;
    }
    let final_planner = Planner {
        map: &forecast.map,
        observations: &forecast.observations,
        ..planner
    };
    let requests = (forecast.requests.iter()).filter(|request| {
        request
            .removed_node_id
            .is_some_and(|id| node_ids.contains(&id))
    });
    Ok(TransferPlan {
        placement_problems: (forecast.map.iter_shards())
            .filter(|shard| {
                shard
                    .replicas
                    .iter()
                    .any(|replica| node_ids.contains(&replica.node_id))
            })
            .filter_map(|shard| describe_problem(final_planner, shard))
            .collect(),
        ..build_plan(planner, requests)
    })
}

/// Transfers end at any time, so one cancellable transfer among `transfer_ids` suffices.
fn list_cancellable_transfers(
    planner: Planner,
    transfer_ids: &BTreeSet<TransferId>,
) -> Result<Vec<(TransferId, TransferRequest)>> {
    let mut transfers = planner.map.list_undecided_transfers();
    transfers.retain(|(id, _)| transfer_ids.contains(id));
    if let (Some(id), true) = (transfer_ids.first(), transfers.is_empty()) {
        return Err(Error::NotFound(format!(
            "Transfer {id} is neither queued nor running"
        )));
    }
    Ok(transfers)
}
