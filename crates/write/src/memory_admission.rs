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
    let is_full = |node_id| match node_id == server.cluster.get_node_id() {
        true => server.runtime.get_memory_account().is_full(),
        false => server.peer_pressures.is_memory_full(node_id),
    };
    let full_voter =
        (status.effective_configuration.list_voters()).find(|voter| is_full(voter.node_id));
    match full_voter {
        Some(voter) if status.is_leader && has_new_point(replica, command.clone()).await => {
            Err(match server.runtime.get_cluster_version() {
                version if version >= ClusterVersion::V4 => {
                    ProposalFailure::MemoryFull(voter.node_id)
                }
                _ => ProposeError::Overloaded(OverloadCause::Unspecified).into(),
            })
        }
        _ => Ok(()),
    }
}
