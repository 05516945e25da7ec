//! Admits writes by their size. See `journal/decisions/disk-space-admission.md`.

use liveshard_model::{Result, SpaceLevel};
use liveshard_replica::{ShardReplica, WriteCost};
use liveshard_replication::{OverloadCause, ProposeError};
use liveshard_runtime::{SpacePurpose, SpaceReservation};

use crate::ProposalServer;

/// A write that rewrites more must fit on the leader and on a quorum, whatever the levels of its voters.
const MAX_UNRESERVED_REWRITE_BYTES: u64 = 1 << 20;

/// On the leader of `replica`, reserves the space of the log entry and the records of a write.
pub(crate) fn reserve_write_space(
    server: &ProposalServer,
    replica: &ShardReplica,
    cost: WriteCost,
) -> Result<Option<SpaceReservation>, ProposeError> {
    let (runtime, storage) = (&server.runtime, &server.storage);
    let status = replica.get_group().get_status();
    if !status.is_leader {
        return Ok(None);
    }
    // The node also stores the parts of the same request that the leaders on other nodes admit.
    let voter_count = status.effective_configuration.list_voters().count() as u64;
    let rewritten_bytes = cost.rewritten_bytes;
    let byte_count = 2 * cost.command_bytes + voter_count * rewritten_bytes;
    if rewritten_bytes > MAX_UNRESERVED_REWRITE_BYTES
        && !(status.effective_configuration)
            .is_quorum(|voter| !server.peer_pressures.lacks_space(voter.node_id, byte_count))
    {
        return Err(ProposeError::DiskFull);
    }
    let budget = runtime.get_space_budget();
    match budget.reserve_bytes(SpacePurpose::Write, byte_count) {
        Ok(reservation) => Ok(Some(reservation)),
        // The group decides by the levels of its other voters, to which this node is handing over.
        Err(shortage)
            if (storage.get_space_level() >= SpaceLevel::Low
                || shortage.available_bytes == 0 && !shortage.is_transient)
                && rewritten_bytes <= MAX_UNRESERVED_REWRITE_BYTES =>
        {
            Ok(None)
        }
        Err(shortage) if shortage.is_transient => {
            Err(ProposeError::Overloaded(OverloadCause::ReservedSpace {
                required_bytes: shortage.required_bytes,
                available_bytes: shortage.available_bytes,
            }))
        }
        Err(_) => Err(ProposeError::DiskFull),
    }
}
