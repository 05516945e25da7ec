//! A proposal, its outcome, and the state of the leader that admits it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use liveshard_cluster::Cluster;
use liveshard_model::{GlobalShardId, NodeId};
use liveshard_replica::ShardResponse;
use liveshard_replication::{ProposeError, RequestId};
use liveshard_runtime::Runtime;
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::{Rpc, RpcError, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    catch_up_reports::CatchUpReports, overload_notices::OverloadedShards,
    pressure_reports::PeerPressures, shard_queue::ShardQueues,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub global_shard_id: GlobalShardId,
    pub request_id: RequestId,
    /// A serialized `ShardCommand`.
    pub command: Bytes,
    /// The result of `ShardCommand::is_growth`.
    pub is_growth: bool,
}

/// The log index and the response of the command.
pub(crate) type ProposalResult = Result<(u64, ShardResponse), ProposalFailure>;

impl Rpc for Proposal {
    const NAME: &'static str = "node.propose";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = ProposalResult;
}

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub(crate) enum ProposalFailure {
    #[error("the replica is not open")]
    NotOpen,
    #[error("the leader cannot reach a majority of the cluster's peers")]
    NoNodeMajority,
    #[error("the proposal timed out")]
    Timeout,
    #[error(transparent)]
    Propose(#[from] ProposeError),
    #[error(transparent)]
    Rpc(#[from] RpcError),
    /// Needs cluster version 4.
    #[error("the points on peer {0} have reached their limit of its memory")]
    MemoryFull(NodeId),
    /// Needs cluster version 4.
    #[error(
        "peer {0} is near the limit of its memory, and has too little available memory for the write"
    )]
    MemoryShortage(NodeId),
    /// Needs cluster version 4.
    #[error(
        "its writes outpace the rebuild of a replica. Retry later, or raise the transfer throttle"
    )]
    CopyOutpaced,
    /// Needs cluster version 5.
    #[error(
        "the writes that wait on its leader exceed their limit of {limit_bytes} bytes of memory"
    )]
    QueueMemory { limit_bytes: u64 },
    /// Needs cluster version 5. It is retried, because a running checkpoint may free the space.
    #[error("the disks of too many replicas have no space left to log a deletion")]
    LogFull,
}

impl ProposalFailure {
    pub(crate) fn may_take_effect(&self) -> bool {
        matches!(
            self,
            Self::Timeout
                | Self::Propose(ProposeError::UnknownOutcome)
                | Self::Rpc(RpcError::Disconnected | RpcError::Protocol(_))
        )
    }

    /// Returns what the operator must do, if a retry cannot succeed without that.
    pub(crate) fn find_capacity_remedy(&self) -> Option<&'static str> {
        match self {
            Self::Propose(ProposeError::DiskFull) => {
                Some("Delete points, collections or snapshots, or add disk space")
            }
            Self::MemoryFull(_) => Some("Delete points or payload indexes, or add memory or peers"),
            _ => None,
        }
    }

    pub(crate) fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Propose(ProposeError::Overloaded(_))
                | Self::Rpc(RpcError::Overloaded)
                | Self::MemoryShortage(_)
                | Self::CopyOutpaced
                | Self::QueueMemory { .. }
                | Self::LogFull
        )
    }
}

/// Admits and commits the proposals to the shards that this node leads.
pub struct ProposalServer {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Transport,
    pub(crate) cluster: Cluster,
    pub(crate) storage: Arc<StorageContext>,
    pub(crate) reconciler: Reconciler,
    pub(crate) queues: Mutex<BTreeMap<GlobalShardId, Arc<ShardQueues>>>,
    pub(crate) peer_pressures: PeerPressures,
    pub(crate) catch_up_reports: CatchUpReports,
    pub(crate) overloaded_shards: OverloadedShards,
}
