//! The barrier's state for one group: its [`ReadQuorum`], and the peers that can complete it.

use liveshard_model::NodeId;
use liveshard_raft::{Member, ReadQuorum, ReadState, Ticket};

use crate::BarrierError;

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct PublishedState {
    pub read_state: ReadState,
    /// Why local reads fail. The replica still answers other replicas.
    pub error: Option<BarrierError>,
}

/// Another member that a read may ask.
pub(super) struct Route {
    pub member: Member,
    pub peer_index: usize,
    /// Whether this member, the local replica and the leader form a quorum.
    pub completes_quorum: bool,
    /// Whether this member and the local replica form a quorum.
    pub is_sufficient: bool,
    /// Equals the peer's `last_ticket` while a query for this member is queued.
    pub queued_after: Option<Ticket>,
}

pub(super) struct Slot {
    pub quorum: ReadQuorum,
    pub error: Option<BarrierError>,
    /// In the order of [`ReadQuorum::list_observations`].
    pub routes: Vec<Route>,
}

impl Slot {
    pub fn rebuild_routes(&mut self, mut get_peer_index: impl FnMut(NodeId) -> usize) {
        let (local, state) = (self.quorum.get_member(), self.quorum.get_state());
        let routes = self.quorum.list_observations().iter().map(|observation| {
            let member = observation.member;
            let is_included = |voter| voter == member || voter == local;
            Route {
                member,
                peer_index: get_peer_index(member.node_id),
                completes_quorum: (state.configuration)
                    .is_quorum(|voter| is_included(voter) || Some(voter) == state.leader),
                is_sufficient: state.configuration.is_quorum(is_included),
                queued_after: None,
            }
        });
        self.routes = routes.collect();
    }

    /// Returns [`BarrierError::Timeout`] while the read with `ticket` is not confirmed.
    pub fn get_outcome(&self, ticket: Ticket) -> Result<u64, BarrierError> {
        match self.error {
            Some(error) => Err(error),
            None => self
                .quorum
                .get_read_index(ticket)
                .ok_or(BarrierError::Timeout),
        }
    }
}
