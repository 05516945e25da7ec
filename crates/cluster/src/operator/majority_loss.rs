//! Tells operators why a node has no node majority (G7), and how to regain it.

use std::sync::Arc;

use itertools::Itertools;
use liveshard_model::MajorityLoss;
use liveshard_shard_map::ShardMap;

use crate::{Membership, removals::RemovalRisks};

/// Prefers the removal of a node that no shard needs.
pub(super) async fn describe_loss(
    membership: &Membership,
    map: &Arc<ShardMap>,
    has_metadata_leader: bool,
) -> MajorityLoss {
    let unreachable_peer_ids = (map.nodes.keys().copied())
        .filter(|&id| map.is_node_counted(id) && !membership.is_reachable(id))
        .collect_vec();
    let mut remedy = None;
    if has_metadata_leader {
        let risks = RemovalRisks::collect_evidence(membership, map, true).await;
        remedy = (unreachable_peer_ids.iter().copied())
            .filter(|&node_id| map.is_staying(node_id))
            .min_by_key(|&node_id| risks.has_dependent_shard(node_id))
            .map(|node_id| risks.choose_remedy(node_id));
    }
    let alternative = match remedy {
        Some(_) => {
            "make sure that all of them are stopped, and remove one after another, \
                    until `liveshard status` reports no such loss"
        }
        None => "see `liveshard recover`",
    };
    MajorityLoss {
        unreachable_peer_ids,
        advice: format!("Start or reconnect those peers. If they are lost, {alternative}"),
        remedy,
    }
}
