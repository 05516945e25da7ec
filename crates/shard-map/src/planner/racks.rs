//! Whether a shard keeps its majority when one rack fails.

use itertools::Itertools;
use liveshard_model::NodeId;

use super::has_majority;
use crate::{NodeState, Planner, Shard};

impl Planner<'_> {
    /// Returns a rack without which `shard` has no majority, if the active nodes allow a placement that
    /// has no such rack. Lost nodes are excluded, because no transfer can target them.
    pub fn find_avoidable_critical_rack(&self, shard: &Shard) -> Option<&str> {
        let rack = self.find_critical_rack(&shard.list_node_ids())?;
        let max_count_per_rack = (shard.replicas.len() - 1) / 2;
        let node_counts = (self.map.nodes.values())
            .filter(|node| node.state == NodeState::Active && !self.is_lost(node.id))
            .counts_by(|node| node.location.get_rack());
        let capacity: usize = node_counts
            .values()
            .map(|&count| count.min(max_count_per_rack))
            .sum();
        (capacity >= shard.replicas.len()).then_some(rack)
    }

    /// Returns a rack without which `node_ids` have no majority.
    pub(super) fn find_critical_rack(&self, node_ids: &[NodeId]) -> Option<&str> {
        (node_ids.iter().filter_map(|&id| self.find_rack(id)))
            .find(|&rack| !has_majority(node_ids, |id| self.find_rack(id) != Some(rack)))
    }

    /// Returns `None` for a removed node.
    pub(super) fn find_rack(&self, node_id: NodeId) -> Option<&str> {
        Some(self.map.nodes.get(&node_id)?.location.get_rack())
    }
}
