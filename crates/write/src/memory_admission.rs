//! Refuses the proposals that a leader has no memory for, and new points while a voter has none. See
//! `journal/decisions/memory-account.md`.

use bytes::Bytes;
use liveshard_model::ClusterVersion;
use liveshard_replica::{ShardReplica, has_new_point};
use liveshard_replication::{OverloadCause, ProposeError};
use liveshard_runtime::{MemoryCharge, MemoryConsumer, Runtime};

use crate::proposal_server::{Proposal, ProposalFailure, ProposalServer};

/// Charges the proposal of a peer. The coordinators' budgets do not bound their sum on one leader.
pub(crate) fn charge_proposal(
    runtime: &Runtime,
    proposal: &Proposal,
) -> Result<MemoryCharge, ProposalFailure> {
    let consumer = match proposal.is_growth {
        true => MemoryConsumer::Proposals,
        false => MemoryConsumer::Deletions,
    };
    let account = runtime.get_memory_account();
    (account.try_charge_consumer(consumer, proposal.command.len() as u64)).map_err(|limit_bytes| {
        match runtime.get_cluster_version() >= ClusterVersion::V5 {
            true => ProposalFailure::QueueMemory { limit_bytes },
            false => ProposeError::Overloaded(OverloadCause::Unspecified).into(),
        }
    })
}

/// Every voter counts, because one that applies the write without the memory may be killed. A leader
/// whose own memory is exhausted also refuses the changes of existing points.
pub(crate) async fn check_point_memory(
    server: &ProposalServer,
    replica: &ShardReplica,
    command: &Bytes,
) -> Result<(), ProposalFailure> {
    let status = replica.get_group().get_status();
    let (account, peers) = (server.runtime.get_memory_account(), &server.peer_pressures);
    let (mut full_id, mut short_id, is_exhausted) = (None, None, account.is_exhausted());
    for node_id in (status.effective_configuration.list_voters()).map(|voter| voter.node_id) {
        let (is_full, has_shortage) = match node_id == server.cluster.get_node_id() {
            true => (account.is_full(), is_exhausted || account.has_shortage()),
            false => (
                peers.is_memory_full(node_id),
                peers.has_memory_shortage(node_id),
            ),
        };
        full_id = full_id.or(is_full.then_some(node_id));
        short_id = short_id.or(has_shortage.then_some(node_id));
    }
    if full_id.or(short_id).is_none() || !status.is_leader {
        return Ok(());
    }
    if !has_new_point(replica.get_store(), command.clone()).await {
        if !is_exhausted {
            return Ok(());
        }
        (full_id, short_id) = (None, Some(server.cluster.get_node_id()));
    }
    Err(match (full_id, short_id) {
        _ if server.runtime.get_cluster_version() < ClusterVersion::V4 => {
            ProposeError::Overloaded(OverloadCause::Unspecified).into()
        }
        (Some(node_id), _) => ProposalFailure::MemoryFull(node_id),
        (None, node_id) => ProposalFailure::MemoryShortage(node_id.expect("a voter lacks memory")),
    })
}
