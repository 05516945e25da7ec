//! Detects a log that lacks a transfer which the map has completed, and so a WAL that has lost
//! durable records (G8). See `journal/bugs/rollback-detection/forgotten-transfer-lost-only-replica.md`.

use std::{convert::Infallible, future::pending};

use liveshard_model::{MapVersion, TransferId};
use liveshard_replica::{ShardReplica, to_member};
use liveshard_replication::Decision;
use liveshard_shard_map::ShardMap;

use crate::context::Context;

/// The map no longer has the id of a retired transfer, and never allocates this one.
const RETIRED_TRANSFER_ID: TransferId = TransferId(0);

enum UnloggedTransfer {
    /// The map adds a voter to a sole voter only after that one has stored the joint configuration.
    Addition,
    /// The map retires a transfer that leaves one voter only after that one has stored the decision.
    Drop(Decision),
}

pub(crate) async fn detect_unlogged_transfers(
    context: &Context,
    replica: &ShardReplica,
) -> Infallible {
    let (replication, group) = (&context.replication, replica.get_group());
    let mut maps = context.cluster.subscribe_map();
    loop {
        let transfer = find_unlogged_transfer(&context.cluster.load_map(), replica);
        match transfer {
            None => {}
            Some(UnloggedTransfer::Addition) => {
                tracing::error!("the log lacks voters that the map has added");
                // A passive replica learns the configuration from the report of another voter.
                if group.is_active_sole_voter() || !replication.has_only_replica() {
                    replication.mark_as_rolled_back();
                    return pending().await;
                }
                replication.report_truncation();
            }
            Some(UnloggedTransfer::Drop(decision)) => {
                tracing::error!("the log has voters that the map has dropped");
                // The decision erases this evidence from the log, so the marker must be durable first.
                replication.record_truncation().await;
                group.set_decision(decision);
            }
        }
        maps.changed().await.expect("the cluster owns the sender");
    }
}

fn find_unlogged_transfer(map: &ShardMap, replica: &ShardReplica) -> Option<UnloggedTransfer> {
    let (member, status) = (
        replica.get_group().get_member(),
        replica.get_group().get_status(),
    );
    let shard = (map.get_shard(replica.get_key()))
        .filter(|shard| shard.find_member(member.node_id).map(to_member) == Some(member))?;
    let configuration = status.effective_configuration;
    let log_version = configuration.origin.map(|origin| origin.map_version);
    let is_only_replica = shard.list_node_ids() == [member.node_id];
    if configuration.list_voters().eq([member]) {
        return (!is_only_replica && log_version <= Some(map.version))
            .then_some(UnloggedTransfer::Addition);
    }
    let map_version = match &shard.transfer {
        None => map.version,
        Some(transfer) if transfer.is_running() => MapVersion(transfer.started_version.0 - 1),
        // The map still has the decision.
        Some(_) => return None,
    };
    (is_only_replica && status.is_recovering && log_version < Some(map_version)).then(|| {
        UnloggedTransfer::Drop(Decision {
            transfer_id: RETIRED_TRANSFER_ID,
            map_version,
            voters: vec![member],
        })
    })
}
