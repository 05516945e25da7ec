//! Planning of the metadata voters.

use itertools::Itertools;
use liveshard_model::ClusterVersion;

use crate::{Command, Node, NodeState, Planner};

/// Enough to survive two failures.
const DEFAULT_VOTER_COUNT: usize = 5;
/// Enough to survive one of three racks and one more node.
const MAX_VOTER_COUNT: usize = 9;

/// Returns the largest odd number of voters that `node_count` nodes allow.
fn compute_voter_count(node_count: usize) -> usize {
    node_count.saturating_sub(1) | 1
}

/// Returns the least number of voters among `nodes` that keeps a majority without any one rack and
/// one more node. See `journal/decisions/metadata-group-size.md`.
fn find_rack_tolerant_voter_count<'a>(nodes: impl Iterator<Item = &'a Node>) -> Option<usize> {
    let node_counts = nodes.counts_by(|node| node.location.get_rack());
    (DEFAULT_VOTER_COUNT..=MAX_VOTER_COUNT)
        .step_by(2)
        .find(|&voter_count| {
            let max_count_per_rack = voter_count / 2 - 1;
            let rack_capacities = node_counts
                .values()
                .map(|&count| count.min(max_count_per_rack));
            rack_capacities.sum::<usize>() >= voter_count
        })
}

impl Planner<'_> {
    /// Drained nodes may be stopped at any time. A group with one of them is then as available as the
    /// next smaller group, and a group with more is less so.
    fn compute_expected_voter_count(&self, candidates: &[&Node]) -> usize {
        let is_in_use = |node: &&&Node| {
            node.state != NodeState::Draining
                || self.map.iter_node_members(node.id).next().is_some()
        };
        let used_count = candidates.iter().filter(is_in_use).count();
        let staying_nodes =
            (candidates.iter().copied()).filter(|node| node.state != NodeState::Draining);
        let max_count = find_rack_tolerant_voter_count(staying_nodes)
            .filter(|_| self.map.cluster_version >= ClusterVersion::V4)
            .unwrap_or(DEFAULT_VOTER_COUNT);
        match compute_voter_count(candidates.len()).min(max_count) {
            count if used_count > 0 && count > used_count + 1 => {
                compute_voter_count(used_count + 1)
            }
            count => count,
        }
    }

    /// Returns a change of the metadata voters if their number is wrong, or if another set has
    /// fewer lost or draining nodes or spans more racks.
    pub fn plan_voter_change(&self) -> Option<Command> {
        let group = &self.map.metadata_group;
        if group.change.is_some() {
            return None;
        }
        let is_voter = |node_id| group.find_member(node_id).is_some();
        let mut candidates: Vec<&Node> = (self.map.nodes.values().map(AsRef::as_ref))
            .filter(|node: &&Node| node.state != NodeState::Leaving)
            .collect();
        let is_removal_pending = candidates.len() < self.map.nodes.len();
        let expected_count = self.compute_expected_voter_count(&candidates);
        candidates.retain(|node| is_voter(node.id) || self.is_reachable(node.id));
        let voter_count = compute_voter_count(candidates.len()).min(expected_count);
        // Unreachable candidates must not shrink the group.
        if voter_count < expected_count.min(group.voters.len()) && !is_removal_pending {
            return None;
        }

        let mut voters: Vec<&Node> = Vec::new();
        while voters.len() < voter_count {
            let index = candidates.iter().position_min_by_key(|node| {
                let rack_voter_count = (voters.iter())
                    .filter(|voter| voter.location.get_rack() == node.location.get_rack())
                    .count();
                (
                    self.is_lost(node.id),
                    node.state == NodeState::Draining,
                    rack_voter_count,
                    !is_voter(node.id),
                    !self.is_reachable(node.id),
                )
            })?;
            voters.push(candidates.remove(index));
        }

        // One change is one step toward `voters`.
        let old_ids = group.voters.iter().map(|voter| voter.node_id).collect_vec();
        let removed_node_id = (old_ids.iter().copied())
            .filter(|&id| voters.iter().all(|node| node.id != id))
            .max_by_key(|&id| self.get_downtime(id));
        let mut new_ids = old_ids.clone();
        new_ids.retain(|&id| Some(id) != removed_node_id);
        let added_node_ids = (voters.iter().map(|node| node.id))
            .filter(|&id| !is_voter(id))
            .take(voter_count.saturating_sub(new_ids.len()).max(1))
            .collect_vec();
        new_ids.extend(&added_node_ids);
        (new_ids != old_ids && self.has_live_majority(&new_ids)).then_some(
            Command::StartVoterChange {
                added_node_ids,
                removed_node_id,
            },
        )
    }
}
