//! Tells operators why a node has no node majority (G7), and how to regain it.

use itertools::Itertools;
use liveshard_model::{MajorityLoss, Remedy};
use liveshard_shard_map::Planner;

/// Never proposes a removal after which a shard would have no majority.
pub(super) fn describe_loss(planner: Planner, has_metadata_leader: bool) -> MajorityLoss {
    let map = planner.map;
    let unreachable_peer_ids = (map.nodes.keys().copied())
        .filter(|&id| map.is_node_counted(id) && !planner.is_reachable(id))
        .collect_vec();
    let removable_id = unreachable_peer_ids.iter().find(|&&node_id| {
        has_metadata_leader
            && map.is_staying(node_id)
            && (map.find_dependent_shard(node_id, |id, _| planner.is_reachable(id))).is_none()
    });
    let remedy = removable_id.map(|node_id| Remedy {
        command: format!("liveshard remove {node_id} --force"),
        risk: format!(
            "Peer {node_id} can return only with an empty data directory. If the unreachable peers \
             are running, both sides of the split accept writes, each for its own shards"
        ),
    });
    let alternative = match remedy {
        Some(_) => "remove one after another, until `liveshard status` reports no such loss",
        None => "see `liveshard recover`",
    };
    MajorityLoss {
        unreachable_peer_ids,
        advice: format!("Start or reconnect those peers. If they are lost, {alternative}"),
        remedy,
    }
}
