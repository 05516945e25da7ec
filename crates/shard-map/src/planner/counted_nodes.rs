//! Plans which nodes count toward the node majority (G7).

use std::collections::BTreeSet;

use itertools::Itertools;
use liveshard_model::NodeId;

use crate::{Command, NodeState, OperationCommand, Planner};

impl Planner<'_> {
    pub(super) fn plan_counted_nodes(&self) -> Vec<Command> {
        if self.map.majority_change.is_some() {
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

    /// Completes a pending change once a majority of the old set has stored it, so that no side of a
    /// split can still use only that set. Aborts it if only the old set has a reachable majority.
    ///
    /// Either is safe without the node majority, because the pending change gives no other side one.
    pub fn plan_majority_change_end(&self) -> Option<Command> {
        let (map, change) = (self.map, self.map.majority_change.as_ref()?);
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
        node_ids.retain(|&id| self.may_count(id));
        self.add_spare_nodes(&node_ids)
    }

    /// The removal of a counted node would change the count without a joint majority.
    fn may_count(&self, node_id: NodeId) -> bool {
        self.map.is_staying(node_id) && self.observations.uncounted_node_id != Some(node_id)
    }

    /// Returns `node_ids` and the fewest other active nodes with which no rack is critical and no split
    /// is a tie. `node_ids` remain a majority, so the failure of all added nodes stops no write.
    fn add_spare_nodes(&self, node_ids: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let spare_ids = (self.map.nodes.values())
            .filter(|node| node.state == NodeState::Active && self.is_reachable(node.id))
            .filter(|node| !node_ids.contains(&node.id) && self.may_count(node.id))
            .sorted_by_key(|node| !node.is_counted_in_majority)
            .map(|node| node.id)
            .collect_vec();
        let mut counted_ids = node_ids.clone();
        if spare_ids.is_empty() {
            return counted_ids;
        }
        let is_majority = |ids: &BTreeSet<NodeId>, is_included: &dyn Fn(NodeId) -> bool| {
            self.map.is_majority_of(ids.iter().copied(), is_included)
        };
        let racks = BTreeSet::from_iter(node_ids.iter().filter_map(|&id| self.find_rack(id)));
        let list_critical_racks = |ids: &BTreeSet<NodeId>| -> BTreeSet<&str> {
            (racks.iter().copied())
                .filter(|&rack| !is_majority(ids, &|id| self.find_rack(id) != Some(rack)))
                .collect()
        };
        let has_data_majority = |ids: &_| is_majority(ids, &|id| node_ids.contains(&id));
        let add_nodes = |ids: &BTreeSet<NodeId>, added_ids: &[NodeId]| -> BTreeSet<NodeId> {
            ids.iter().chain(added_ids).copied().collect()
        };
        if let Some(&rack) = list_critical_racks(node_ids).first() {
            let mut other_ids = spare_ids.clone();
            other_ids.retain(|&id| self.find_rack(id) != Some(rack));
            counted_ids = (1..=other_ids.len())
                .map(|count| add_nodes(node_ids, &other_ids[..count]))
                .take_while(has_data_majority)
                .find(|ids| list_critical_racks(ids).is_empty())
                .unwrap_or(counted_ids);
        }
        if counted_ids.len().is_multiple_of(2) {
            let critical_racks = list_critical_racks(&counted_ids);
            counted_ids = (spare_ids.iter().filter(|id| !counted_ids.contains(id)))
                .map(|&id| add_nodes(&counted_ids, &[id]))
                .find(|ids| {
                    has_data_majority(ids) && list_critical_racks(ids).is_subset(&critical_racks)
                })
                .unwrap_or(counted_ids);
        }
        counted_ids
    }
}
