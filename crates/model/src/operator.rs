//! Cluster-wide operations and the overview that operators act on.
//!
//! These types never travel between peers. Their `serde` form is the JSON that the REST server and
//! the operator commands share, in which a node is a peer.

use std::{collections::BTreeSet, num::NonZeroU64};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{ClusterVersion, MapVersion, NodeId, ReplicaCondition, Result, ShardId, TransferId};

#[async_trait]
pub trait OperatorService {
    /// Founds a cluster on a node that has none, and returns once that is durable. Fails unless
    /// all of the node's join addresses answer and are uninitialized.
    async fn init_cluster(&self) -> Result<()>;
    /// Works without a metadata quorum.
    async fn get_overview(&self) -> Result<ClusterOverview>;
    /// Returns once `operation` is committed; its transfers continue in the background. With
    /// `is_dry_run`, it is only validated and planned.
    async fn run_operation(
        &self,
        operation: ClusterOperation,
        is_dry_run: bool,
    ) -> Result<TransferPlan>;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ClusterOperation {
    /// Starts all drains in one map version, so that no replica moves between these peers.
    Drain {
        peer_ids: BTreeSet<NodeId>,
    },
    CancelDrain {
        peer_ids: BTreeSet<NodeId>,
    },
    StartMaintenance {
        peer_ids: BTreeSet<NodeId>,
        max_downtime_seconds: u32,
    },
    EndMaintenance {
        peer_ids: BTreeSet<NodeId>,
    },
    Rebalance {
        /// Also moves the replicas that an operator has placed, and ends their protection.
        #[serde(default)]
        unpin: bool,
    },
    /// `None` restores each node's own setting.
    ThrottleTransfers {
        bytes_per_second: Option<NonZeroU64>,
    },
    CancelTransfers {
        transfer_ids: BTreeSet<TransferId>,
    },
}

/// The transfers that an operation causes or cancels.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransferPlan {
    pub transfers: Vec<PlannedTransfer>,
    pub placement_problems: Vec<PlacementProblem>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlannedTransfer {
    pub collection_name: String,
    pub shard_id: ShardId,
    pub removed_peer_id: Option<NodeId>,
    pub added_peer_id: Option<NodeId>,
    pub cause: String,
    pub total_bytes: u64,
}

/// Why a shard cannot get a replica that it needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlacementProblem {
    pub collection_name: String,
    pub shard_id: ShardId,
    pub reason: String,
}

/// The cluster as the answering node sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterOverview {
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    pub map_version: MapVersion,
    pub metadata_leader_id: Option<NodeId>,
    pub throttle_bytes_per_second: Option<NonZeroU64>,
    pub nodes: Vec<NodeOverview>,
    pub shards: Vec<ShardOverview>,
    pub transfers: Vec<TransferOverview>,
    pub placement_problems: Vec<PlacementProblem>,
    /// One message for each other cluster that is in contact with the answering node.
    #[serde(default)]
    pub cluster_conflicts: Vec<String>,
    #[serde(default)]
    pub disk_waits: Vec<DiskWait>,
    /// Set while the answering node refuses all writes, because it has no node majority.
    #[serde(default)]
    pub majority_loss: Option<MajorityLoss>,
    /// The metadata group if it has no reachable majority, or else the first such shard.
    #[serde(default)]
    pub quorum_loss: Option<MajorityLoss>,
    /// The racks whose failure would leave the other nodes without the node majority.
    #[serde(default)]
    pub critical_racks: Vec<String>,
    #[serde(default)]
    pub splits: Vec<crate::SplitOverview>,
    #[serde(default)]
    pub backup_schedules: Vec<crate::ScheduleOverview>,
}

impl ClusterOverview {
    /// Whether every shard and the metadata group accept requests through the answering node.
    pub fn is_available(&self) -> bool {
        self.metadata_leader_id.is_some()
            && self.majority_loss.is_none()
            && (self.shards.iter()).all(|shard| shard.health != ShardHealth::Unavailable)
    }

    pub fn iter_remedies_mut(&mut self) -> impl Iterator<Item = &mut Remedy> {
        let losses = self.majority_loss.iter_mut().chain(&mut self.quorum_loss);
        (self.disk_waits.iter_mut().map(|wait| &mut wait.remedy))
            .chain(losses.map(|loss| &mut loss.remedy))
            .flatten()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MajorityLoss {
    /// The unreachable peers that count toward the majority.
    pub unreachable_peer_ids: Vec<NodeId>,
    pub advice: String,
    pub remedy: Option<Remedy>,
}

/// Restarted nodes whose replicas are passive until another node confirms their disks as current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskWait {
    pub waiting_peer_ids: Vec<NodeId>,
    /// `None` for a `--join` address of no known member.
    pub awaited_peer_id: Option<NodeId>,
    pub awaited_address: Option<String>,
    pub advice: String,
    pub remedy: Option<Remedy>,
}

/// Ends a `DiskWait` or a `MajorityLoss` without the unreachable nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remedy {
    pub command: String,
    pub risk: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeOverview {
    pub peer_id: NodeId,
    pub peer_address: String,
    pub rack: String,
    pub is_reachable: bool,
    /// The node through which the answering one reaches this one, because their link has failed.
    pub relay_peer_id: Option<NodeId>,
    #[serde(default)]
    pub is_disk_hung: bool,
    /// The points are at their memory limit, so all shards of the node refuse new ones. Cluster version 5.
    #[serde(default)]
    pub is_memory_full: bool,
    /// The largest `ReplicaLag` on the node, or 0 if that is below `ReplicaLag::ANNOUNCED`.
    #[serde(default)]
    pub lag_ms: u64,
    pub is_metadata_voter: bool,
    pub is_draining: bool,
    /// The node is new, and the controller has yet to complete its share of the replicas.
    pub is_fill_pending: bool,
    /// Set during maintenance.
    pub max_downtime_seconds: Option<u64>,
    /// For a node that is down, the time until its replicas are rebuilt, or 0 once they are due.
    #[serde(default)]
    pub rebuild_delay_seconds: Option<u64>,
    /// Includes the replicas that transfers are adding or removing.
    pub replica_count: usize,
    pub free_bytes: Option<u64>,
    /// The highest cluster version that this node and the answering one both support.
    pub supported_cluster_version: Option<ClusterVersion>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardOverview {
    pub collection_name: String,
    pub shard_id: ShardId,
    pub health: ShardHealth,
    /// The preferred leader is first.
    pub peer_ids: Vec<NodeId>,
    /// The peers on which an operator has added or removed a replica.
    pub pinned_peer_ids: Vec<NodeId>,
    pub size_bytes: u64,
    /// The copies that the controller has yet to start, apart from queued transfers.
    pub waiting_copy_count: usize,
    /// The replicas whose condition is not `ReplicaCondition::Healthy`.
    #[serde(default)]
    pub impaired_replicas: Vec<ImpairedReplica>,
    /// A rack whose failure would take the shard's majority, although another placement has none.
    #[serde(default)]
    pub critical_rack: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ImpairedReplica {
    pub peer_id: NodeId,
    pub condition: ReplicaCondition,
}

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardHealth {
    Healthy,
    /// Fewer replicas are `ReplicaCondition::Healthy` than the shard should have, or it has a
    /// `ShardOverview::critical_rack` and no pins.
    Degraded,
    /// No majority of the replicas satisfies `ReplicaCondition::is_operational`.
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransferOverview {
    pub transfer_id: TransferId,
    #[serde(flatten)]
    pub plan: PlannedTransfer,
    pub stage: String,
    pub is_cancellable: bool,
    pub staged_bytes: u64,
}
