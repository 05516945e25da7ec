//! Plans which nodes count toward the node majority (G7).

use std::collections::BTreeSet;

use itertools::Itertools;
use liveshard_model::{ClusterVersion, NodeId};

use crate::{Command, NodeState, OperationCommand, Planner};

impl Planner<'_> {
    pub(super) fn plan_counted_nodes(&self) -> Vec<Command> {
        if self.map.cluster_version < ClusterVersion::V3 {
            return self.plan_counted_nodes_v1().collect();
        }
        if self.map.additions_v3.majority_change.is_some() {
            return Vec::from_iter(self.plan_majority_change_end());
        }
        let node_ids = self.list_nodes_to_count();
        let is_due = !self.map.iter_counted_nodes().eq(node_ids.iter().copied())
            && (self.map).is_majority_of(node_ids.iter().copied(), |id| self.is_reachable(id));
        Vec::from_iter(
            is_due.then_some(Command::Operation(OperationCommand::BeginMajorityChange(
                node_ids,
            ))),
        )
    }

    /// Completes a pending change once a majority of the old set has received it, so that no side of a
    /// split can still use only that set. Aborts it if only the old set has a reachable majority.
    ///
    /// Either is safe without the node majority, because the pending change gives no other side one.
    pub fn plan_majority_change_end(&self) -> Option<Command> {
        let (map, change) = (self.map, self.map.additions_v3.majority_change.as_ref()?);
        let is_reachable = |node_id| self.is_reachable(node_id);
        let has_received_change = |node_id| {
            (self.observations.map_versions.get(&node_id))
                .is_none_or(|&version| version >= change.started_version)
        };
        let is_completed = map.is_majority_of(change.node_ids.iter().copied(), is_reachable);
        let is_decided = match is_completed {
            true => map.is_majority_of(map.iter_counted_nodes(), has_received_change),
            false => map.is_majority_of(map.iter_counted_nodes(), is_reachable),
        };
        is_decided.then_some(Command::Operation(OperationCommand::EndMajorityChange {
            started_version: change.started_version,
            is_completed,
        }))
    }

    /// A node starts to count while it is reachable, and counts while it holds a replica. A metadata
    /// vote suffices unless the node has been down for the rebuild delay.
    fn list_nodes_to_count(&self) -> BTreeSet<NodeId> {
        let voters = (self.map.metadata_group.voters.iter())
            .filter(|voter| !self.is_unreachable_for(voter.node_id, self.policy.rebuild_delay));
        let replicas = self.map.iter_shards().flat_map(|shard| &shard.replicas);
        let mut node_ids: BTreeSet<_> = replicas
            .chain(voters)
            .map(|replica| replica.node_id)
            .collect();
        node_ids.retain(|&id| self.map.is_node_counted(id) || self.is_reachable(id));
        self.add_spare_nodes(&node_ids).unwrap_or(node_ids)
    }

    /// Returns `node_ids` and the fewest other active nodes with which any one rack can fail, if
    /// `node_ids` remain a majority. The failure of all the added nodes therefore stops no write.
    fn add_spare_nodes(&self, node_ids: &BTreeSet<NodeId>) -> Option<BTreeSet<NodeId>> {
        let is_critical = |ids: &BTreeSet<NodeId>, rack| {
            !(self.map).is_majority_of(ids.iter().copied(), |id| self.find_rack(id) != Some(rack))
        };
        let racks = BTreeSet::from_iter(node_ids.iter().filter_map(|&id| self.find_rack(id)));
        let critical_rack = *racks.iter().find(|rack| is_critical(node_ids, rack))?;
        let mut spare_ids = (self.map.nodes.values())
            .filter(|node| node.state == NodeState::Active && self.is_reachable(node.id))
            .filter(|node| {
                !node_ids.contains(&node.id) && node.location.get_rack() != critical_rack
            })
            .sorted_by_key(|node| !node.is_counted_in_majority)
            .map(|node| node.id);
        let mut extended_ids = node_ids.clone();
        while racks.iter().any(|rack| is_critical(&extended_ids, rack)) {
            extended_ids.insert(spare_ids.next()?);
        }
        (self.map)
            .is_majority_of(extended_ids.iter().copied(), |id| node_ids.contains(&id))
            .then_some(extended_ids)
    }

    /// In cluster versions 1 and 2, only a dead node without replicas does not count.
    fn plan_counted_nodes_v1(&self) -> impl Iterator<Item = Command> {
        let member_counts = self.map.count_node_members();
        self.map.nodes.values().filter_map(move |node| {
            let is_changed = if node.is_counted_in_majority {
                self.is_unreachable_for(node.id, self.policy.rebuild_delay)
                    && member_counts[&node.id] == 0
            } else {
                self.is_reachable(node.id)
            };
            is_changed.then_some(Command::SetNodeCounted {
                node_id: node.id,
                is_counted: !node.is_counted_in_majority,
            })
        })
    }
}
