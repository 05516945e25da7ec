//! Orders a new `replication_factor` after the transfers that have not completed.

use liveshard_model::{ClusterVersion, CollectionId, GlobalShardId, Result};

use super::{edit_shard, transfers::advance_transfer};
use crate::{ShardMap, TransferCause, TransferEvent};

/// Aborts the controller's running drops that would leave a shard of the collection with fewer than
/// `replication_factor` replicas. Has no effect below cluster version 3.
///
/// From cluster version 4, only a rise of the shard's replica count aborts a drop. Any other drop that
/// matches is an operator's, which `supersede_requests` has changed.
pub fn abort_obsolete_drops(
    map: &mut ShardMap,
    collection_id: CollectionId,
    replication_factor: u32,
) -> Result<()> {
    if map.cluster_version < ClusterVersion::V3 {
        return Ok(());
    }
    let previous_map = map.clone();
    let raises_count = |key: GlobalShardId| {
        let override_count =
            (previous_map.get_shard(key)).and_then(|shard| shard.replica_count_override);
        let config = &previous_map.collections[&key.collection_id].config;
        replication_factor > override_count.unwrap_or(config.replication_factor)
    };
    for transfer in previous_map.iter_transfers() {
        if transfer.global_shard_id.collection_id == collection_id
            && transfer.is_running()
            && transfer.added.is_none()
            && transfer.cause != TransferCause::Operator
            && transfer.old_replicas.len() <= replication_factor as usize
            && (map.cluster_version < ClusterVersion::V4 || raises_count(transfer.global_shard_id))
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
