//! Operations on the replicas of a shard.

use liveshard_model::{NodeId, Result, Service, ShardId, ShardOperation};
use qdrant_client::qdrant::update_collection_cluster_setup_request::Operation;

use crate::errors::{SHARD_KEYS, build_unsupported_error, reject_feature};

/// `method` is not read: every transfer is a staged install. Only REST has the `min_active` of a drop.
pub async fn change_shard(
    service: &dyn Service,
    name: &str,
    operation: Operation,
    min_active: Option<u32>,
) -> Result<()> {
    // The three transfer messages have the same fields but no common type.
    macro_rules! convert_transfer {
        ($transfer:ident, $variant:ident) => {{
            let is_resharding = $transfer
                .to_shard_id
                .is_some_and(|id| id != $transfer.shard_id);
            reject_feature(is_resharding, "a `to_shard_id` other than `shard_id`")?;
            let operation = ShardOperation::$variant {
                from_node_id: NodeId($transfer.from_peer_id),
                to_node_id: NodeId($transfer.to_peer_id),
            };
            ($transfer.shard_id, operation)
        }};
    }

    let (shard_id, operation) = match operation {
        Operation::MoveShard(transfer) => convert_transfer!(transfer, Move),
        Operation::ReplicateShard(transfer) => convert_transfer!(transfer, Replicate),
        Operation::AbortTransfer(transfer) => convert_transfer!(transfer, AbortTransfer),
        Operation::DropReplica(replica) => {
            let node_id = NodeId(replica.peer_id);
            let operation = match min_active {
                None | Some(0) => ShardOperation::DropReplica { node_id },
                Some(min_active_count) => ShardOperation::DropSurplusReplica {
                    node_id,
                    min_active_count,
                },
            };
            (replica.shard_id, operation)
        }
        Operation::RestartTransfer(_) => return Err(build_unsupported_error("`restart_transfer`")),
        Operation::CreateShardKey(_)
        | Operation::DeleteShardKey(_)
        | Operation::ReplicatePoints(_) => {
            return Err(build_unsupported_error(SHARD_KEYS));
        }
    };
    service
        .change_shard(name, ShardId(shard_id), operation)
        .await
}
