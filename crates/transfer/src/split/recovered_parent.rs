//! Keeps the replicas of a child equal after a recovery of their parent.
//!
//! A recovered parent that lacks its cutover logs a second one, after fewer writes. A child's log does
//! not identify the cutover from which it starts, so all replicas must start from the same one.

use std::time::Duration;

use liveshard_model::{CollectionId, GlobalShardId, NodeId, ReplicaId, Result, ShardId};
use liveshard_replica::ShardReplica;
use liveshard_runtime::Backoff;

use super::{
    child_builder::has_own_state,
    reports::{ChildPhase, collect_node_reports, get_phase, list_children},
};
use crate::{context::Context, staging::Staging};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Returns a node whose replica of the child serves although the recovered `parent` excludes that
/// node. That replica may have another cutover, so the local one must copy its checkpoint.
///
/// Waits for each excluded member that could still serve such a replica. The recovery has removed the
/// nodes that it did not reach.
pub(super) async fn find_independent_child(
    context: &Context,
    child_key: GlobalShardId,
    parent: &ShardReplica,
) -> Option<NodeId> {
    let (mut backoff, mut warning_delay) = (Backoff::for_background(), WARNING_INTERVAL);
    loop {
        let map = context.cluster.load_map();
        let (split, parent_shard) = map.find_parent_shard(child_key)?;
        let configuration = parent.get_group().get_status().effective_configuration;
        // A decided split's parent has no transfers. Either the log or the map shows a recovery first.
        let is_parent_voter = |node_id| {
            parent_shard.find_replica(node_id).is_some()
                && (configuration.list_voters()).any(|voter| voter.node_id == node_id)
        };
        if (split.founders[child_key.shard_id.0 as usize].iter())
            .all(|founder| is_parent_voter(founder.node_id))
        {
            return None;
        }
        let node_reports = collect_node_reports(context, &map, split).await;
        let mut awaited_id = None;
        for replica in &map.get_shard(child_key)?.replicas {
            let node_id = replica.node_id;
            if is_parent_voter(node_id) || map.is_node_removed(node_id) {
                continue;
            }
            match node_reports.get(&node_id) {
                Some(reports) if get_phase(reports, replica) >= ChildPhase::Serving => {
                    return Some(node_id);
                }
                Some(reports)
                    if (reports.get(&replica.replica_id)).is_none_or(|report| {
                        !report.has_local_source && report.phase == ChildPhase::Waiting
                    }) => {}
                _ => awaited_id = Some(node_id),
            }
        }
        // Two excluded replicas must not wait for each other.
        let node_id = awaited_id.filter(|_| is_parent_voter(context.cluster.get_node_id()))?;
        drop(map);
        if backoff.get_outage_duration() >= warning_delay {
            warning_delay += WARNING_INTERVAL;
            tracing::warn!(%node_id, "the new shard waits for a peer that may have later writes of the recovered shard; start or remove that peer");
        }
        backoff.wait_for_retry().await;
    }
}

/// Returns the local replicas of the collection `child_id` that do not serve, but have a parent or a
/// checkpoint of their own.
pub(super) async fn list_children_with_local_source(
    context: &Context,
    child_id: CollectionId,
) -> Vec<ReplicaId> {
    let (map, node_id) = (context.cluster.load_map(), context.cluster.get_node_id());
    let children =
        (map.find_split(child_id)).map_or_else(Vec::new, |split| list_children(&map, split));
    let mut replica_ids = Vec::new();
    for (replicas, index) in children.into_iter().zip(0..) {
        let key = GlobalShardId {
            collection_id: child_id,
            shard_id: ShardId(index),
        };
        if let Some(replica) = replicas.iter().find(|replica| replica.node_id == node_id)
            && context.find_replica(key).is_none()
            && let Some((_, parent)) = map.find_parent_shard(key)
            && (parent.find_replica(node_id).is_some()
                || (has_own_files(context, replica.replica_id).await).unwrap_or(true))
        {
            replica_ids.push(replica.replica_id);
        }
    }
    replica_ids
}

async fn has_own_files(context: &Context, replica_id: ReplicaId) -> Result<bool> {
    let staging = Staging::new(context.runtime.clone(), replica_id);
    let disk = context.runtime.get_disk();
    Ok(disk.has_path(staging.get_replica_directory()).await?
        && has_own_state(context, &staging, replica_id).await?)
}
