//! Keeps the leadership on a replica from whose log a node in maintenance can catch up.
//!
//! The log of a copied replica begins at its checkpoint, so a replica with a lower id, which is older,
//! may retain entries that it lacks.

use std::{convert::Infallible, future::pending, time::Duration};

use liveshard_model::NodeId;
use liveshard_replica::{ShardReplica, to_member};
use liveshard_replication::Member;
use liveshard_shard_map::ShardMap;
use tokio::time::sleep;

use crate::context::Context;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A failed handover delays the shard's writes.
const RETRY_DELAY: Duration = Duration::from_secs(20);

/// Hands the leadership to an older replica while this one may lack entries that a stopped node needs.
pub(super) async fn yield_to_older_replicas(
    context: &Context,
    replica: &ShardReplica,
) -> Infallible {
    if is_founder(context, replica, replica.get_group().get_member()) {
        return pending().await;
    }
    let has_maintenance = |map: &ShardMap| {
        (map.get_shard(replica.get_key())).is_some_and(|shard| {
            shard
                .replicas
                .iter()
                .any(|other| is_in_maintenance(map, other.node_id))
        })
    };
    loop {
        context.cluster.wait_for_map(has_maintenance).await;
        sleep(CHECK_INTERVAL).await;
        if let Some(successor) = find_older_successor(context, replica)
            && replica
                .get_group()
                .transfer_leadership(Some(successor.replica_id))
                .await
                .is_err()
        {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Whether the leader `replica` may have entries that `successor` lacks and a node in maintenance needs.
pub(super) fn is_log_required(
    context: &Context,
    replica: &ShardReplica,
    successor: Member,
) -> bool {
    let (map, group) = (context.cluster.load_map(), replica.get_group());
    let progress = group.get_progress();
    successor.replica_id > group.get_member().replica_id
        && !is_founder(context, replica, successor)
        && (progress.match_indexes.iter()).any(|&(member, index)| {
            is_in_maintenance(&map, member.node_id) && index < progress.commit_index
        })
}

fn find_older_successor(context: &Context, replica: &ShardReplica) -> Option<Member> {
    let (map, group) = (context.cluster.load_map(), replica.get_group());
    let (shard, progress) = (map.get_shard(replica.get_key())?, group.get_progress());
    let get_status = |member: Member| context.transport.get_peer_status(member.node_id);
    let members = progress.match_indexes.iter().copied();
    members.clone().find(|&(member, index)| {
        is_in_maintenance(&map, member.node_id)
            && index < progress.purged_index
            && !get_status(member).is_reachable
    })?;
    members
        .filter(|&(member, index)| {
            member.replica_id < group.get_member().replica_id
                && index >= progress.commit_index
                && get_status(member).is_responsive()
                && !(context.transport)
                    .is_clearly_slower(member.node_id, group.get_member().node_id)
                && !is_in_maintenance(&map, member.node_id)
                && shard.find_replica(member.node_id).is_some()
        })
        .map(|(member, _)| member)
        .min_by_key(|member| member.replica_id)
}

fn is_in_maintenance(map: &ShardMap, node_id: NodeId) -> bool {
    (map.nodes.get(&node_id)).is_some_and(|node| node.max_maintenance_downtime.is_some())
}

fn is_founder(context: &Context, replica: &ShardReplica, member: Member) -> bool {
    (context.cluster.load_map().get_shard(replica.get_key())).is_some_and(|shard| {
        shard
            .founding_replicas
            .iter()
            .any(|&founder| to_member(founder) == member)
    })
}
