//! Cluster members and the voters of the metadata group.

use std::time::Duration;

use liveshard_model::{MapVersion, NodeId, TransferId};
use serde::{Deserialize, Serialize};

use crate::{
    Replica, TransferStage,
    transfer::{chain_members, replace_replica},
};

/// Chosen at random by a node before it joins. It makes a repeated join idempotent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinToken(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLocation {
    pub peer_address: String,
    /// As the node was configured. Compare racks by [`Self::get_rack`].
    pub rack: String,
}

impl NodeLocation {
    pub fn get_rack(&self) -> &str {
        liveshard_model::normalize_rack_name(&self.rack)
    }
}

/// One incarnation of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub id: NodeId,
    pub join_token: JoinToken,
    pub location: NodeLocation,
    /// The version that set `location`. Of two nodes with one address, the later one owns it.
    pub location_version: MapVersion,
    pub state: NodeState,
    /// From cluster version 3, true while the node has been reached and holds a replica or a vote, or
    /// prevents a tie or a critical rack (G7).
    /// Before, false only from the time a dead node's replicas are rebuilt until the node returns.
    pub is_counted_in_majority: bool,
    /// The node joined a cluster with collections, and the controller has yet to complete its share.
    pub is_fill_pending: bool,
    /// Set during maintenance. The node's replicas are rebuilt only after this downtime, and their
    /// shards retain the log for them.
    pub max_maintenance_downtime: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    Active,
    /// Receives no replicas; the controller moves its replicas to other nodes.
    Draining,
    /// Removed from the map as soon as it has left the metadata group.
    Leaving,
}

/// The members of the Raft group that orders the commands of the map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataGroup {
    pub voters: Vec<Replica>,
    pub change: Option<VoterChange>,
}

/// One voter change of the metadata group. It has the fields and stages of a `Transfer`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterChange {
    pub id: TransferId,
    pub started_version: MapVersion,
    pub old_voters: Vec<Replica>,
    /// A group grows in one change, so that no quorum depends on a single new voter.
    pub added: Vec<Replica>,
    pub removed: Option<Replica>,
    pub stage: TransferStage,
}

impl VoterChange {
    pub fn compute_new_voters(&self) -> Vec<Replica> {
        let mut added = self.added.iter().copied();
        let mut voters = replace_replica(&self.old_voters, self.removed, added.next());
        voters.extend(added);
        voters
    }
}

impl MetadataGroup {
    /// The voters, the targets of a running change, and the losing replica of a finishing one.
    pub fn iter_members(&self) -> impl Iterator<Item = Replica> + '_ {
        let changed = self.change.iter().flat_map(|change| {
            change
                .added
                .iter()
                .copied()
                .map(Some)
                .chain([change.removed])
        });
        chain_members(&self.voters, changed)
    }

    /// The voters, and those of a running change. A joint configuration needs a majority of both.
    pub fn iter_voter_sets(&self) -> impl Iterator<Item = Vec<Replica>> {
        let running_change =
            (self.change.iter()).filter(|change| change.stage == TransferStage::Running);
        std::iter::once(self.voters.clone())
            .chain(running_change.map(VoterChange::compute_new_voters))
    }

    pub fn find_member(&self, node_id: NodeId) -> Option<Replica> {
        self.iter_members().find(|member| member.node_id == node_id)
    }
}
