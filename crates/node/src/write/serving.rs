//! The shard leader's side of a write.

use std::sync::Arc;

use bytes::Bytes;
use liveshard_model::ShardKey;
use liveshard_replica::ShardResponse;
use liveshard_replication::{ProposeError, RequestId};
use liveshard_transport::{Rpc, RpcError, TrafficClass};
use serde::{Deserialize, Serialize};

use super::flush_pressure::wait_for_admission;
use crate::{context::Context, space_admission::reserve_write_space};

#[derive(Serialize, Deserialize)]
pub(super) struct Proposal {
    pub shard_key: ShardKey,
    pub request_id: RequestId,
    /// A serialized `ShardCommand`.
    pub command: Bytes,
    /// The result of `ShardCommand::is_growth`.
    pub is_growth: bool,
}

/// The log index and the response of the command.
pub(super) type ProposalResult = Result<(u64, ShardResponse), ProposalFailure>;

impl Rpc for Proposal {
    const NAME: &'static str = "node.propose";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = ProposalResult;
}

#[derive(Debug, thiserror::Error, Serialize, Deserialize)]
pub(super) enum ProposalFailure {
    #[error("the replica is not open")]
    NotOpen,
    #[error("the leader cannot reach a majority of the cluster's peers")]
    NoNodeMajority,
    #[error("the leader did not respond in time")]
    Timeout,
    #[error(transparent)]
    Propose(#[from] ProposeError),
    #[error(transparent)]
    Rpc(#[from] RpcError),
}

impl ProposalFailure {
    pub(super) fn may_take_effect(&self) -> bool {
        matches!(
            self,
            Self::Timeout
                | Self::Propose(ProposeError::UnknownOutcome)
                | Self::Rpc(RpcError::Disconnected | RpcError::Protocol(_))
        )
    }

    pub(super) fn is_disk_full(&self) -> bool {
        matches!(self, Self::Propose(ProposeError::DiskFull))
    }

    pub(super) fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Propose(ProposeError::Overloaded) | Self::Rpc(RpcError::Overloaded)
        )
    }
}

pub(super) async fn serve_proposal(context: Arc<Context>, proposal: Proposal) -> ProposalResult {
    propose_locally(&context, &proposal).await
}

pub(super) async fn propose_locally(context: &Context, proposal: &Proposal) -> ProposalResult {
    let replica = context
        .get_local_replica(proposal.shard_key)
        .ok_or(ProposalFailure::NotOpen)?;
    let (limits, shard_key) = (context.reconciler.get_write_limits(), proposal.shard_key);
    if proposal.is_growth && limits.is_collection_limited(shard_key.collection_id) {
        let mut statuses = replica.get_group().subscribe_status();
        tokio::select! {
            biased;
            _ = statuses.wait_for(|status| !status.is_leader || status.is_stopped) => {}
            () = limits.delay_write(shard_key, proposal.command.len()) => {}
        }
    }
    let _admission = match proposal.is_growth {
        true => wait_for_admission(context, &replica, proposal.command.len()).await?,
        false => None,
    };
    // Two replicas of a shard can both be on the minority side of a split (G7).
    if !context.cluster.has_node_majority() {
        return Err(ProposalFailure::NoNodeMajority);
    }
    let _reservation = match proposal.is_growth {
        true => reserve_write_space(context, &replica, &proposal.command).await?,
        false => None,
    };
    let output = replica
        .propose_command(
            proposal.request_id,
            proposal.command.clone(),
            proposal.is_growth,
        )
        .await?;
    if context.may_be_replaced(&replica).await {
        return Err(ProposalFailure::NotOpen);
    }
    Ok(output)
}
