//! Orders a new `replication_factor` after the transfers that have not completed.

use liveshard_model::{ClusterVersion, CollectionId, Result};

use super::{edit_shard, transfers::advance_transfer};
use crate::{ShardMap, TransferCause, TransferEvent};

/// Aborts the controller's running drops that would leave a shard of the collection with fewer than
/// `replication_factor` replicas. Has no effect below cluster version 3.
pub fn abort_obsolete_drops(
    map: &mut ShardMap,
    collection_id: CollectionId,
    replication_factor: u32,
) -> Result<()> {
    if map.cluster_version < ClusterVersion::V3 {
        return Ok(());
    }
    for transfer in map.clone().iter_transfers() {
        if transfer.global_shard_id.collection_id == collection_id
            && transfer.is_running()
            && transfer.added.is_none()
            && transfer.cause != TransferCause::Operator
            && transfer.old_replicas.len() <= replication_factor as usize
        {
            let reason = format!("The replication_factor was set to {replication_factor}");
            let event = TransferEvent::Abort { reason };
            advance_transfer(map, transfer.global_shard_id, transfer.id, &event)?;
        }
    }
    Ok(())
}

/// Keeps the collection's undecided additions and drops from setting `replica_count_override` at their
/// completion. They still run, and their nodes are pinned. Has no effect below cluster version 3.
pub fn supersede_requests(map: &mut ShardMap, collection_id: CollectionId) -> Result<()> {
    if map.cluster_version < ClusterVersion::V3 {
        return Ok(());
    }
    for (transfer_id, request) in map.list_undecided_transfers() {
        if request.global_shard_id.collection_id == collection_id
            && request.cause == TransferCause::Operator
            && let Some(node_id) = request.added_node_id.xor(request.removed_node_id)
        {
            let shard = edit_shard(map, request.global_shard_id)?;
            shard.pinned_node_ids.insert(node_id);
            match &mut shard.transfer {
                Some(transfer) if transfer.id == transfer_id => {
                    transfer.cause = TransferCause::ReplicationFactor
                }
                _ => map.queued_transfers[&transfer_id].cause = TransferCause::ReplicationFactor,
            }
        }
    }
    Ok(())
}
