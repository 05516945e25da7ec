//! Moves leaderships away from a slow node. See `journal/decisions/slow-machines.md`.
//!
//! While a write is in flight, every read of a shard waits for its leader. Elections ignore the
//! speed of a node, so that no failover waits for a faster one.

use liveshard_raft::Member;

use crate::Group;

impl Group {
    /// Starts a handover to the fastest voter that is clearly faster than this leader, and can take over.
    pub(crate) fn yield_to_faster_voter(&self) {
        let (transport, own_id) = (&self.0.context.transport, self.0.member.node_id);
        let is_faster = |voter: &Member| {
            transport.is_clearly_slower(own_id, voter.node_id)
                && transport.get_peer_status(voter.node_id).is_responsive()
        };
        let mut successors = {
            let status = self.0.status.borrow();
            if !status.is_leader {
                return;
            }
            Vec::from_iter((status.effective_configuration.list_voters()).filter(is_faster))
        };
        successors.sort_by_cached_key(|voter| {
            (transport.get_peer_status(voter.node_id)).typical_round_trip_time
        });
        // Only the first eligible successor starts a handover.
        for successor in successors {
            self.step_driver(|driver| driver.raft.start_handover(Some(successor.replica_id)));
        }
    }
}
