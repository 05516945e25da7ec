//! Keeps the replicas of a child equal after a recovery of their parent.
//!
//! A recovered parent that lacks its cutover logs a second one, after fewer writes. A child's log does
//! not identify the cutover from which it starts, so all replicas must start from the same one.

use liveshard_model::{GlobalShardId, NodeId};
use liveshard_replica::ShardReplica;

use super::reports::{ChildPhase, collect_reports, get_phase};
use crate::context::Context;

/// Returns a node whose replica of the child serves although the recovered `parent` excludes that
/// node. That replica may have another cutover, so the local one must copy its checkpoint.
pub(super) async fn find_independent_child(
    context: &Context,
    child_key: GlobalShardId,
    parent: &ShardReplica,
) -> Option<NodeId> {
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
    let reports = collect_reports(context, &map, split).await;
    (map.get_shard(child_key)?.replicas.iter())
        .find(|replica| {
            !is_parent_voter(replica.node_id) && get_phase(&reports, replica) >= ChildPhase::Serving
        })
        .map(|replica| replica.node_id)
}
