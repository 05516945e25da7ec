//! The entries of the metadata log.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    sync::Arc,
    time::Duration,
};

use liveshard_model::{
    AliasOperation, ClusterVersion, CollectionConfig, CollectionId, ContentHash, FieldSchema,
    GlobalShardId, JsonPath, MapVersion, NodeId, QuorumRestriction, ReplicaId, Tagged, TransferId,
    UpdateCollection, VectorName,
};
use serde::{Deserialize, Serialize};

use crate::{
    CodebookInfo, JoinToken, MigrationCommand, NodeLocation, Replica, ScheduleCommand, Shard,
    SnapshotCommand, SplitCommand, TransferEvent, TransferRequest, VectorCommand, WorkingReplicas,
};

/// A change of the shard map. Decisions that depend on liveness or on a heuristic are made before
/// the command is proposed and travel in it, so that every node computes the same next map.
///
/// The variant order is part of the stored format: append new variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")] // `format/command.rs` implements the traits.
pub enum Command {
    JoinNode(JoinNode),
    SetNodeLocation {
        node_id: NodeId,
        location: NodeLocation,
    },
    SetNodeDraining {
        node_id: NodeId,
        is_draining: bool,
    },
    /// Sets `Node::is_counted_in_majority`.
    SetNodeCounted {
        node_id: NodeId,
        is_counted: bool,
    },
    /// Without `force`, fails while the node holds replicas. A member of the metadata group
    /// becomes `NodeState::Leaving` first.
    RemoveNode {
        node_id: NodeId,
        force: bool,
    },
    /// Adds voters to the metadata group, and removes at most one.
    StartVoterChange {
        added_node_ids: Vec<NodeId>,
        removed_node_id: Option<NodeId>,
    },
    AdvanceVoterChange {
        change_id: TransferId,
        event: TransferEvent,
    },

    /// `placement` lists the nodes of each shard, preferred leader first.
    CreateCollection {
        name: String,
        config: CollectionConfig,
        placement: Vec<Vec<NodeId>>,
    },
    UpdateCollection {
        collection_id: CollectionId,
        update: UpdateCollection,
    },
    /// Creates or replaces the payload index of `key`, or deletes it if `schema` is `None`.
    SetPayloadIndex {
        collection_id: CollectionId,
        key: JsonPath,
        schema: Option<FieldSchema>,
    },
    /// Fails unless the hash of the current codebook is `expected_hash`.
    SetCodebook {
        collection_id: CollectionId,
        vector_name: VectorName,
        expected_hash: Option<ContentHash>,
        codebook: CodebookInfo,
    },

    /// Adds a `Rebind` of the collections that `names` resolve to, keyed by the version of this
    /// command. Unknown names are ignored.
    BeginRebind {
        names: Vec<String>,
    },
    AbortRebind {
        rebind_version: MapVersion,
    },
    /// Deletes the collection with its aliases and transfers, and ends the rebind. Fails unless
    /// the rebind is pending and includes the collection.
    DeleteCollection {
        collection_id: CollectionId,
        rebind_version: MapVersion,
    },
    /// Applies all `operations` or none, and ends the rebind. The rebind must include every
    /// collection that loses an alias; `ShardMap::list_rebound_aliases` gives the names.
    UpdateAliases {
        operations: Vec<AliasOperation>,
        rebind_version: Option<MapVersion>,
    },

    /// Adds an operator's request to `ShardMap::queued_transfers`.
    QueueTransfer(TransferRequest),
    /// Fails if the shard has a transfer, or if its replicas are not on `expected_node_ids`.
    StartTransfer {
        request: TransferRequest,
        expected_node_ids: Vec<NodeId>,
        /// The entry of `ShardMap::queued_transfers` that this command starts.
        queued_id: Option<TransferId>,
    },
    /// Fails with `Error::NotFound` if the shard has no such transfer, and with
    /// `Error::InvalidInput` if `event` is illegal in its stage. `Abort` also cancels a queued one.
    AdvanceTransfer {
        #[serde(rename = "shard_key")]
        global_shard_id: GlobalShardId,
        transfer_id: TransferId,
        event: TransferEvent,
    },

    Snapshot(SnapshotCommand),

    /// Removes lost nodes at once, even if they hold replicas or are metadata voters.
    RemoveLostNodes(Vec<NodeId>),
    /// Replaces the voters of a shard without their quorum, which can lose acknowledged writes.
    /// Fails if the shard differs from `expected_shard`.
    RecoverShard {
        expected_shard: Arc<Shard>,
        source: RecoverySource,
    },

    Operation(OperationCommand),

    /// Every node up to `last_node_id` has durably accepted `version`. Fails if another has joined.
    /// Release 0.1.0 cannot decode this variant or the following ones.
    RaiseClusterVersion {
        version: ClusterVersion,
        last_node_id: NodeId,
    },
    /// Replaces the restrictions of a node's replicas. Fails unless their record has `expected_version`,
    /// so that a delayed command cannot record a restriction after its release.
    #[serde(rename = "SetFences")]
    SetRestrictions {
        node_id: NodeId,
        expected_version: MapVersion,
        #[serde(rename = "fences")]
        restrictions: BTreeMap<ReplicaId, QuorumRestriction>,
    },
    /// Applies `command`, unless it relies on a node that is removed or leaving, or removes a node
    /// without which a shard has no majority of `working_replicas`. Requires cluster version 3.
    Guarded {
        command: Box<Command>,
        working_replicas: WorkingReplicas,
    },
    /// Changes nothing. It proves to a metadata recovery that the preceding log is committed through
    /// this version, so only the leader that has applied it may propose it. Requires cluster version 3.
    RecordCommittedVersion(MapVersion),
    /// Raises the version and all ids as a recovery does, above those that the metadata group may have
    /// lost. Fails unless the map has this version. Requires cluster version 3.
    SkipVersions(MapVersion),
    /// Requires cluster version 4.
    Migration(CollectionId, MigrationCommand),
    /// Requires cluster version 4.
    Vector(CollectionId, Tagged<VectorCommand>),
    /// Requires cluster version 4.
    Schedule(CollectionId, Tagged<ScheduleCommand>),
    /// Requires cluster version 4.
    Split(Tagged<SplitCommand>),
}

/// The variant order is part of the stored format: append new variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OperationCommand {
    SetDraining {
        node_ids: BTreeSet<NodeId>,
        is_draining: bool,
    },
    /// Sets `Node::max_maintenance_downtime`.
    SetMaintenance {
        node_ids: BTreeSet<NodeId>,
        max_downtime: Option<Duration>,
    },
    /// Sets `ShardMap::throttle_bytes_per_second`.
    SetTransferThrottle(Option<NonZeroU64>),
    /// Fails while any transfer is queued or running, because `requests` do not account for it.
    QueueRebalance {
        requests: Vec<TransferRequest>,
        clears_pins: bool,
    },
    /// Clears `Node::is_fill_pending`.
    EndFill(Vec<NodeId>),
    /// Aborts those that are queued or running, and ends the fills that they are part of.
    CancelTransfers(BTreeSet<TransferId>),
    /// Aborts a running transfer that adds a replica, and queues it again as a `RequeuedTransfer`.
    /// Requires cluster version 2.
    RequeueTransfer {
        #[serde(rename = "shard_key")]
        global_shard_id: GlobalShardId,
        transfer_id: TransferId,
    },
    /// Replaces the set of `ShardMap::is_transfer_blocked`. Requires cluster version 3.
    SetBlockedTransfers(BTreeSet<TransferId>),
    /// Makes the node majority also require a majority of these nodes. Fails while another change is
    /// pending. Requires cluster version 3.
    BeginMajorityChange(BTreeSet<NodeId>),
    /// With `is_completed`, only the nodes of the change count afterwards. Requires cluster version 3.
    EndMajorityChange {
        started_version: MapVersion,
        is_completed: bool,
    },
    /// Like `CancelTransfers`, but fails unless every transfer is queued or running. Requires cluster
    /// version 3.
    CancelUndecidedTransfers(BTreeSet<TransferId>),
    /// Like `Command::QueueTransfer`, but no other drop of a working replica can precede it. Fails
    /// with `Error::Unavailable` if the shard has a transfer or exceeds its replica count, or if its
    /// replicas are not `expected_replicas`. Requires cluster version 4.
    QueueExclusiveTransfer {
        request: TransferRequest,
        expected_replicas: Vec<Replica>,
    },
}

impl Command {
    pub fn with_guard(self, working_replicas: WorkingReplicas) -> Self {
        Self::Guarded {
            command: Box::new(self),
            working_replicas,
        }
    }

    pub fn abort_transfer(
        global_shard_id: GlobalShardId,
        transfer_id: TransferId,
        reason: impl ToString,
    ) -> Self {
        let reason = reason.to_string();
        Self::AdvanceTransfer {
            global_shard_id,
            transfer_id,
            event: TransferEvent::Abort { reason },
        }
    }
}

/// Adds a node incarnation and removes its predecessors: the owner of its address, and
/// `predecessor_id`. Changes nothing if a node has `join_token`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinNode {
    pub join_token: JoinToken,
    pub location: NodeLocation,
    /// The former id of a node whose data directory was found to be outdated.
    pub predecessor_id: Option<NodeId>,
    /// A version that existed while the joining process held its address. The command fails if
    /// another node took the address later, so a delayed join cannot remove its own successor.
    pub observed_version: MapVersion,
}

/// The state from which a shard continues after `Command::RecoverShard`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoverySource {
    /// These members become the only voters. The most up-to-date one is first.
    Survivors(Vec<Replica>),
    /// A new, empty replica on this node founds a new group.
    Empty(NodeId),
}
