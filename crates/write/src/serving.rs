//! The shard leader's side of a write.

use std::sync::Arc;

use bytes::Bytes;
use liveshard_cluster::Cluster;
use liveshard_model::GlobalShardId;
use liveshard_replica::ShardResponse;
use liveshard_replication::{ProposeError, RequestId};
use liveshard_routing::{get_local_replica, may_be_replaced};
use liveshard_runtime::Runtime;
use liveshard_storage::StorageContext;
use liveshard_transfer::Reconciler;
use liveshard_transport::{Rpc, RpcError, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{flush_pressure::wait_for_admission, space_admission::reserve_write_space};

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

    pub(crate) fn is_disk_full(&self) -> bool {
        matches!(self, Self::Propose(ProposeError::DiskFull))
    }

    pub(crate) fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Propose(ProposeError::Overloaded(_)) | Self::Rpc(RpcError::Overloaded)
        )
    }
}

/// Admits and commits the proposals to the shards that this node leads.
pub struct ProposalServer {
    runtime: Runtime,
    cluster: Cluster,
    storage: Arc<StorageContext>,
    reconciler: Reconciler,
}

impl ProposalServer {
    pub fn new(
        runtime: Runtime,
        cluster: Cluster,
        storage: Arc<StorageContext>,
        reconciler: Reconciler,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            cluster,
            storage,
            reconciler,
        })
    }
}

pub(crate) async fn serve_proposal(
    server: Arc<ProposalServer>,
    proposal: Proposal,
) -> ProposalResult {
    propose_locally(&server, &proposal).await
}

pub(crate) async fn propose_locally(
    server: &ProposalServer,
    proposal: &Proposal,
) -> ProposalResult {
    let replica = get_local_replica(&server.reconciler, proposal.global_shard_id)
        .ok_or(ProposalFailure::NotOpen)?;
    let (limits, global_shard_id) = (
        server.reconciler.get_write_limits(),
        proposal.global_shard_id,
    );
    if proposal.is_growth && limits.is_collection_limited(global_shard_id.collection_id) {
        let mut statuses = replica.get_group().subscribe_status();
        tokio::select! {
            biased;
            _ = statuses.wait_for(|status| !status.is_leader || status.is_stopped) => {}
            () = limits.delay_write(global_shard_id, proposal.command.len()) => {}
        }
    }
    let _admission = match proposal.is_growth {
        true => wait_for_admission(&server.storage, &replica, proposal.command.len()).await?,
        false => None,
    };
    // Two replicas of a shard can both be on the minority side of a split (G7).
    if !server.cluster.has_node_majority() {
        return Err(ProposalFailure::NoNodeMajority);
    }
    let _reservation = match proposal.is_growth {
        true => {
            reserve_write_space(
                &server.runtime,
                &server.storage,
                &replica,
                &proposal.command,
            )
            .await?
        }
        false => None,
    };
    let output = replica
        .propose_command(
            proposal.request_id,
            proposal.command.clone(),
            proposal.is_growth,
        )
        .await?;
    if may_be_replaced(&server.cluster, &replica).await {
        return Err(ProposalFailure::NotOpen);
    }
    Ok(output)
}
