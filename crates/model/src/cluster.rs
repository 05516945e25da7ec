//! What operators see of the cluster, and the replica operations that they can request.

use serde::{Deserialize, Serialize};

use crate::{MapVersion, NodeId, ShardId, TransferId};

/// Part of the error of a forced removal that the client should repeat.
pub const PENDING_VERIFICATION_TEXT: &str =
    "the remaining replicas of its shards are still verifying their files";

/// The cluster as the answering node sees it.
#[derive(Clone, Debug, PartialEq)]
pub struct ClusterInfo {
    pub node_id: NodeId,
    pub map_version: MapVersion,
    pub metadata_term: u64,
    pub metadata_leader: Option<NodeId>,
    pub nodes: Vec<NodeInfo>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct NodeInfo {
    pub node_id: NodeId,
    pub peer_address: String,
    pub rack: String,
    pub is_metadata_voter: bool,
    pub is_reachable: bool,
    pub is_draining: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CollectionClusterInfo {
    /// The answering node.
    pub node_id: NodeId,
    pub shard_count: u32,
    pub replicas: Vec<ReplicaInfo>,
    pub transfers: Vec<TransferInfo>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ReplicaInfo {
    pub shard_id: ShardId,
    pub node_id: NodeId,
    pub state: ReplicaState,
    /// Known for the serving replicas of the answering node.
    pub point_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaState {
    Active,
    /// The target of a transfer.
    Recovery,
    /// Its node is unreachable.
    Dead,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TransferInfo {
    pub transfer_id: TransferId,
    pub shard_id: ShardId,
    pub from_node_id: NodeId,
    pub to_node_id: NodeId,
    /// Whether the replica on `from_node_id` is removed when the transfer completes.
    pub is_move: bool,
    pub stage: String,
    pub progress: TransferProgress,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferProgress {
    pub staged_byte_count: u64,
    pub total_byte_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardOperation {
    Move {
        from_node_id: NodeId,
        to_node_id: NodeId,
    },
    Replicate {
        from_node_id: NodeId,
        to_node_id: NodeId,
    },
    AbortTransfer {
        from_node_id: NodeId,
        to_node_id: NodeId,
    },
    DropReplica {
        node_id: NodeId,
    },
    /// Like `DropReplica`, but fails unless `min_active_count` other replicas are working.
    DropSurplusReplica {
        node_id: NodeId,
        min_active_count: u32,
    },
}

/// The result of recovering a shard or the metadata group without its majority.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOutcome {
    /// The most up-to-date survivor. `None` if a shard was recreated empty.
    pub source_node_id: Option<NodeId>,
    /// The lost nodes. They can never be members again.
    pub removed_node_ids: Vec<NodeId>,
}
