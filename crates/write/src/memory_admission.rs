//! Refuses new points while a voter has no memory for them. See `journal/decisions/memory-account.md`.

use bytes::Bytes;
use liveshard_model::ClusterVersion;
use liveshard_replica::{ShardReplica, has_new_point};
use liveshard_replication::{OverloadCause, ProposeError};

use crate::proposal_server::{ProposalFailure, ProposalServer};

/// Every voter counts, because one that applies the write without the memory may be killed.
pub(crate) async fn check_point_memory(
    server: &ProposalServer,
    replica: &ShardReplica,
    command: &Bytes,
) -> Result<(), ProposalFailure> {
    let status = replica.get_group().get_status();
    let (account, peers) = (server.runtime.get_memory_account(), &server.peer_pressures);
    let (mut full_id, mut short_id) = (None, None);
    for node_id in (status.effective_configuration.list_voters()).map(|voter| voter.node_id) {
        let (is_full, has_shortage) = match node_id == server.cluster.get_node_id() {
            true => (account.is_full(), account.has_shortage()),
            false => (
                peers.is_memory_full(node_id),
                peers.has_memory_shortage(node_id),
            ),
        };
        full_id = full_id.or(is_full.then_some(node_id));
        short_id = short_id.or(has_shortage.then_some(node_id));
    }
    if full_id.or(short_id).is_none()
        || !status.is_leader
        || !has_new_point(replica, command.clone()).await
    {
        return Ok(());
    }
    Err(match (full_id, short_id) {
        _ if server.runtime.get_cluster_version() < ClusterVersion::V4 => {
            ProposeError::Overloaded(OverloadCause::Unspecified).into()
        }
        (Some(node_id), _) => ProposalFailure::MemoryFull(node_id),
        (None, node_id) => ProposalFailure::MemoryShortage(node_id.expect("a voter lacks memory")),
    })
}
