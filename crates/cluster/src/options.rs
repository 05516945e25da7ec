//! The settings of a cluster member.

use std::sync::Arc;

use liveshard_model::{ClusterVersion, NodeId};
use liveshard_shard_map::{ControllerPolicy, NodeLocation};

use crate::PeerMarkers;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The advertised peer address and the rack. Both may change across restarts.
    pub location: NodeLocation,
    /// Whether a node with an empty data directory may found a cluster without an init request.
    /// Unless `is_loopback_only`, that requires another node in `join_addresses`.
    pub bootstrap: bool,
    /// Whether all peers are on this machine, so that no partition can hide a former cluster.
    pub is_loopback_only: bool,
    /// Peer addresses of other nodes. The list may include this node.
    pub join_addresses: Vec<String>,
    /// Replace the other nodes in `join_addresses` if `is_loopback_only`.
    pub peer_markers: Option<Arc<dyn PeerMarkers>>,
    /// The members whose processes have ended, by the operator's word. A stopped upgrade awaits all others.
    pub stopped_peer_ids: Vec<NodeId>,
    /// The node neither founds a cluster with a higher version nor agrees to raise one to it.
    pub max_cluster_version: ClusterVersion,
    /// Applies while this node is the metadata leader.
    pub policy: ControllerPolicy,
}
