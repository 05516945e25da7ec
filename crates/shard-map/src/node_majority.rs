//! Which side of a network split may write (G7).
//!
//! The two sides may have different map versions. From cluster version 3, the set of counted nodes
//! therefore changes as a Raft configuration does, through a version that requires both majorities.

use std::{cmp::Ordering, collections::BTreeSet, sync::Arc};

use itertools::Itertools;
use liveshard_model::{ClusterVersion, Error, MapVersion, NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::{Replica, ShardMap};

/// A pending change of `Node::is_counted_in_majority`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MajorityChange {
    pub started_version: MapVersion,
    /// The nodes that count if the change completes. Some may have been removed since its start.
    pub node_ids: BTreeSet<NodeId>,
}

impl ShardMap {
    /// Whether the nodes for which `is_heard` holds are a majority of the counted members, both
    /// before and after a pending change.
    pub fn has_node_majority(&self, is_heard: impl Fn(NodeId) -> bool) -> bool {
        self.is_majority_of(self.iter_counted_nodes(), &is_heard)
            && (self.majority_change.iter())
                .all(|change| self.is_majority_of(change.node_ids.iter().copied(), &is_heard))
    }

    /// The map version that began the pending change of the counted nodes.
    pub fn find_majority_change_version(&self) -> Option<MapVersion> {
        Some(self.majority_change.as_ref()?.started_version)
    }

    /// Whether the node counts before or after a pending change.
    pub fn is_node_counted(&self, node_id: NodeId) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| {
            node.is_counted_in_majority
                || (self.majority_change.iter()).any(|change| change.node_ids.contains(&node_id))
        })
    }

    /// The racks without which the other nodes have no node majority. Empty if there is only one rack.
    pub fn list_critical_racks(&self) -> Vec<String> {
        let racks: BTreeSet<_> = self
            .nodes
            .values()
            .map(|node| node.location.get_rack())
            .collect();
        let is_critical = |rack: &str| {
            !self.has_node_majority(|id| {
                (self.nodes.get(&id)).is_some_and(|node| node.location.get_rack() != rack)
            })
        };
        (racks.iter())
            .filter(|rack| racks.len() > 1 && is_critical(rack))
            .map(|rack| rack.to_string())
            .collect()
    }

    pub(crate) fn iter_counted_nodes(&self) -> impl Iterator<Item = NodeId> {
        (self.nodes.values())
            .filter(|node| node.is_counted_in_majority)
            .map(|node| node.id)
    }

    /// Ignores those of `node_ids` that have been removed.
    pub(crate) fn is_majority_of(
        &self,
        node_ids: impl Iterator<Item = NodeId>,
        is_included: impl Fn(NodeId) -> bool,
    ) -> bool {
        match compare_with_half(
            node_ids.filter(|id| self.nodes.contains_key(id)),
            &is_included,
        ) {
            Ordering::Equal if self.cluster_version < ClusterVersion::V3 => {
                self.iter_counted_nodes().next().is_some_and(is_included)
            }
            Ordering::Equal => self.is_metadata_quorum(is_included),
            ordering => ordering.is_gt(),
        }
    }

    /// During a voter change, requires a majority of both the old and the new voters.
    fn is_metadata_quorum(&self, is_included: impl Fn(NodeId) -> bool) -> bool {
        let is_majority = |voters: &[Replica]| {
            compare_with_half(voters.iter().map(|voter| voter.node_id), &is_included).is_gt()
        };
        match &self.metadata_group.change {
            Some(change) => {
                is_majority(&change.old_voters) && is_majority(&change.compute_new_voters())
            }
            None => is_majority(&self.metadata_group.voters),
        }
    }

    pub(crate) fn begin_majority_change(&mut self, node_ids: &BTreeSet<NodeId>) -> Result<()> {
        if let Some(change) = &self.majority_change {
            return Err(Error::InvalidInput(format!(
                "The node majority change of map version {} is in progress",
                change.started_version
            )));
        }
        self.majority_change = Some(MajorityChange {
            started_version: self.version,
            node_ids: node_ids.clone(),
        });
        Ok(())
    }

    pub(crate) fn end_majority_change(
        &mut self,
        started_version: MapVersion,
        is_completed: bool,
    ) -> Result<()> {
        let change = (self.majority_change)
            .take_if(|change| change.started_version == started_version)
            .ok_or_else(|| {
                Error::NotFound(format!(
                    "The node majority change of map version {started_version} is not in progress"
                ))
            })?;
        for node_id in self.nodes.keys().copied().collect_vec() {
            let is_counted = change.node_ids.contains(&node_id);
            if is_completed && self.nodes[&node_id].is_counted_in_majority != is_counted {
                Arc::make_mut(&mut self.nodes[&node_id]).is_counted_in_majority = is_counted;
            }
        }
        Ok(())
    }
}

/// Compares the number of included nodes with half of `node_ids`.
fn compare_with_half(
    node_ids: impl Iterator<Item = NodeId>,
    is_included: impl Fn(NodeId) -> bool,
) -> Ordering {
    let votes = node_ids.map(|node_id| if is_included(node_id) { 1 } else { -1 });
    votes.sum::<i64>().cmp(&0)
}
