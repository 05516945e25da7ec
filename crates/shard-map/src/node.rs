//! Cluster members and the voters of the metadata group.

use liveshard_model::{MapVersion, NodeId, TransferId};
use serde::{Deserialize, Serialize};

use crate::Replica;

/// Chosen at random by a node before it joins. It makes a repeated join idempotent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinToken(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLocation {
    pub peer_address: String,
    pub rack: String,
}

/// One incarnation of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub join_token: JoinToken,
    pub location: NodeLocation,
    /// The version that set `location`. Of two nodes with one address, the later one owns it.
    pub location_version: MapVersion,
    pub state: NodeState,
    /// False from the time a dead node's replicas are rebuilt until the node returns (G7).
    pub is_counted_in_majority: bool,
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

/// A membership change of the metadata group. The group's own log orders it with the commands of
/// the map, so it needs no separate decision step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterChange {
    pub id: TransferId,
    pub started_version: MapVersion,
    pub new_voters: Vec<Replica>,
}

impl MetadataGroup {
    /// The voters, then the new voters of a change. A replica in both sets appears twice.
    pub fn iter_members(&self) -> impl Iterator<Item = Replica> + '_ {
        let new_voters = self.change.iter().flat_map(|change| &change.new_voters);
        self.voters.iter().chain(new_voters).copied()
    }

    pub fn find_member(&self, node_id: NodeId) -> Option<Replica> {
        self.iter_members().find(|member| member.node_id == node_id)
    }
}
