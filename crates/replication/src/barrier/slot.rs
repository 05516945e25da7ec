//! The barrier's state for one group: what the members have answered, and what that confirms.

use std::sync::Arc;

use liveshard_model::NodeId;
use liveshard_raft::{Configuration, LogId, Member};
use serde::{Deserialize, Serialize};

use super::Ticket;
use crate::BarrierError;

/// What a replica publishes after each step, before it sends or applies anything.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct ReadState {
    pub term: u64,
    pub leader: Option<Member>,
    /// Set once an entry of `term` has committed.
    pub commit_index: Option<u64>,
    /// The id of the last configuration in the log.
    pub configuration_id: LogId,
    pub configuration: Arc<Configuration>,
    pub log_bounds: LogBounds,
    /// Why local reads fail. The replica still answers other replicas.
    pub error: Option<BarrierError>,
}

/// The values of the `Raft` getters of the same names.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LogBounds {
    pub settled_commit_index: Option<u64>,
    pub last_data_index: Option<u64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Answer {
    pub term: u64,
    /// From the leader of `term`: its commit index and its configuration id.
    leader_state: Option<(u64, LogId)>,
    last_data_index: Option<u64>,
}

impl Answer {
    /// For a replica that is not running or is recovering. It confirms no term.
    pub const ABSENT: Self = Self {
        term: u64::MAX,
        leader_state: None,
        last_data_index: None,
    };
}

/// The latest answer of another member.
pub(super) struct Observation {
    pub member: Member,
    pub peer_index: usize,
    /// Whether this member, the local replica and the leader form a quorum.
    pub completes_quorum: bool,
    /// Whether this member and the local replica form a quorum.
    pub is_sufficient: bool,
    pub ticket: Ticket,
    pub answer: Answer,
    /// Equals the peer's `last_ticket` while a query for this member is queued.
    pub queued_after: Option<Ticket>,
}

/// Rebuilt whenever more than the values of the log indexes change.
pub(super) struct Slot {
    pub member: Member,
    pub state: ReadState,
    /// Whether the local replica and the leader, which may be the same, form a quorum.
    pub is_leader_sufficient: bool,
    /// A remote leader first, then the other remote voters.
    pub observations: Vec<Observation>,
    /// `confirmed_index` is a valid read index for every read with at most this ticket.
    confirmed_ticket: Ticket,
    confirmed_index: u64,
}

impl Slot {
    pub fn new(
        member: Member,
        state: ReadState,
        mut get_peer_index: impl FnMut(NodeId) -> usize,
    ) -> Self {
        let is_implied = |voter: Member| voter == member || Some(voter) == state.leader;
        let other_voters = state
            .configuration
            .list_voters()
            .filter(|voter| !is_implied(*voter));
        let remote_members = state
            .leader
            .filter(|leader| *leader != member)
            .into_iter()
            .chain(other_voters);
        let observations = remote_members.map(|remote| Observation {
            member: remote,
            peer_index: get_peer_index(remote.node_id),
            completes_quorum: state
                .configuration
                .is_quorum(|voter| voter == remote || is_implied(voter)),
            is_sufficient: (state.configuration)
                .is_quorum(|voter| voter == remote || voter == member),
            ticket: 0,
            answer: Answer::default(),
            queued_after: None,
        });
        Self {
            member,
            is_leader_sufficient: state.configuration.is_quorum(is_implied),
            observations: observations.collect(),
            confirmed_ticket: 0,
            confirmed_index: 0,
            state,
        }
    }

    /// Answers and confirmations stay true when the leader or the configuration changes, so reads in
    /// progress need not ask again.
    pub fn inherit_observations(&mut self, previous: &Self, current_ticket: Ticket) {
        for observation in &mut self.observations {
            (observation.ticket, observation.answer) =
                previous.get_observation(observation.member, current_ticket);
        }
        (self.confirmed_ticket, self.confirmed_index) =
            (previous.confirmed_ticket, previous.confirmed_index);
        self.confirm_read_index(current_ticket);
    }

    pub fn is_leader(&self) -> bool {
        self.state.leader == Some(self.member)
    }

    /// Whether the local replica can be part of a quorum that confirms a read without the leader.
    pub fn is_quiescent(&self) -> bool {
        let bounds = self.state.log_bounds;
        (bounds.last_data_index.zip(bounds.settled_commit_index))
            .is_some_and(|(last_data_index, commit_index)| last_data_index <= commit_index)
    }

    pub fn get_answer(&self) -> Answer {
        let commit_index = self.state.commit_index.filter(|_| self.is_leader());
        Answer {
            term: self.state.term,
            leader_state: commit_index.map(|index| (index, self.state.configuration_id)),
            last_data_index: self.state.log_bounds.last_data_index,
        }
    }

    /// Returns [`BarrierError::Timeout`] while the read with `ticket` is not confirmed.
    pub fn get_outcome(&self, ticket: Ticket) -> Result<u64, BarrierError> {
        match self.state.error {
            Some(error) => Err(error),
            None if self.confirmed_ticket >= ticket => Ok(self.confirmed_index),
            None => Err(BarrierError::Timeout),
        }
    }

    /// Advances `confirmed_ticket`. The local state counts as observed at `current_ticket`.
    pub fn confirm_read_index(&mut self, current_ticket: Ticket) {
        let confirmations = [
            self.confirm_with_leader(current_ticket),
            self.confirm_without_leader(current_ticket),
        ];
        for (ticket, index) in confirmations.into_iter().flatten() {
            if ticket > self.confirmed_ticket {
                (self.confirmed_ticket, self.confirmed_index) = (ticket, index);
            }
        }
    }

    fn confirm_with_leader(&self, current_ticket: Ticket) -> Option<(Ticket, u64)> {
        let (
            mut ticket,
            Answer {
                term, leader_state, ..
            },
        ) = self.get_observation(self.state.leader?, current_ticket);
        let (index, configuration_id) = leader_state?;
        // A quorum of an older configuration need not intersect the quorums that can elect.
        if term != self.state.term || configuration_id != self.state.configuration_id {
            return None;
        }
        if !self.is_leader_sufficient {
            ticket =
                ticket.min(self.get_quorum_ticket(current_ticket, |answer| answer.term <= term));
        }
        Some((ticket, index))
    }

    fn confirm_without_leader(&self, current_ticket: Ticket) -> Option<(Ticket, u64)> {
        let commit_index = self.state.log_bounds.settled_commit_index?;
        let has_no_later_data = |answer: Answer| {
            answer
                .last_data_index
                .is_some_and(|index| index <= commit_index)
        };
        Some((
            self.get_quorum_ticket(current_ticket, has_no_later_data),
            commit_index,
        ))
    }

    /// Returns the latest ticket from which on a quorum has given answers that satisfy `is_valid`.
    fn get_quorum_ticket(
        &self,
        current_ticket: Ticket,
        is_valid: impl Fn(Answer) -> bool,
    ) -> Ticket {
        self.state.configuration.get_quorum_value(|voter| {
            let (ticket, answer) = self.get_observation(voter, current_ticket);
            if is_valid(answer) { ticket } else { 0 }
        })
    }

    fn get_observation(&self, member: Member, current_ticket: Ticket) -> (Ticket, Answer) {
        if member == self.member {
            return (current_ticket, self.get_answer());
        }
        let observation = self
            .observations
            .iter()
            .find(|observation| observation.member == member);
        observation
            .map(|observation| (observation.ticket, observation.answer))
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::ReplicaId;

    use super::*;

    const TERM: u64 = 5;
    const CONFIGURATION_ID: LogId = LogId { term: 1, index: 1 };
    const READ_TICKET: Ticket = 10;
    const LEADER_ANSWER: Answer = Answer {
        term: TERM,
        leader_state: Some((42, CONFIGURATION_ID)),
        last_data_index: None,
    };

    /// Returns the read index of follower 0, given the answers of leader 1, then of voters 2 and up.
    fn find_read_index(voter_count: u64, answers: &[(Ticket, Answer)]) -> Option<u64> {
        let get_member = |number| Member {
            replica_id: ReplicaId(number),
            node_id: NodeId(number),
        };
        let state = ReadState {
            term: TERM,
            leader: Some(get_member(1)),
            commit_index: Some(1),
            configuration_id: CONFIGURATION_ID,
            configuration: Arc::new(Configuration::from_voters(
                (0..voter_count).map(get_member).collect(),
            )),
            log_bounds: LogBounds {
                settled_commit_index: Some(1),
                last_data_index: Some(1),
            },
            error: None,
        };
        let mut slot = Slot::new(get_member(0), state, |_| 0);
        for (observation, answer) in slot.observations.iter_mut().zip(answers) {
            (observation.ticket, observation.answer) = *answer;
        }
        slot.confirm_read_index(READ_TICKET);
        slot.get_outcome(READ_TICKET).ok()
    }

    #[test]
    fn an_answer_confirms_only_reads_that_arrived_before_its_request() {
        assert_eq!(
            find_read_index(3, &[(READ_TICKET, LEADER_ANSWER)]),
            Some(42)
        );
        assert_eq!(
            find_read_index(3, &[(READ_TICKET - 1, LEADER_ANSWER)]),
            None
        );
    }

    #[test]
    fn a_leader_with_another_configuration_confirms_nothing() {
        let leader_state = Some((
            42,
            LogId {
                term: TERM,
                index: 40,
            },
        ));
        assert_eq!(
            find_read_index(
                3,
                &[(
                    READ_TICKET,
                    Answer {
                        leader_state,
                        ..LEADER_ANSWER
                    }
                )]
            ),
            None
        );
    }

    #[test]
    fn a_quorum_without_later_data_needs_no_leader() {
        let find_with_follower = |voter_count, ticket, last_data_index| {
            let answer = Answer {
                last_data_index,
                ..Answer::ABSENT
            };
            find_read_index(voter_count, &[(0, LEADER_ANSWER), (ticket, answer)])
        };
        assert_eq!(find_with_follower(3, READ_TICKET, Some(1)), Some(1));
        assert_eq!(find_with_follower(3, READ_TICKET, Some(2)), None);
        assert_eq!(find_with_follower(3, READ_TICKET, None), None);
        assert_eq!(find_with_follower(3, READ_TICKET - 1, Some(1)), None);
        assert_eq!(find_with_follower(5, READ_TICKET, Some(1)), None);
    }

    #[test]
    fn five_voters_need_a_third_one_without_a_later_term() {
        let find_with_third_voter = |ticket, term| {
            find_read_index(
                5,
                &[
                    (READ_TICKET, LEADER_ANSWER),
                    (
                        ticket,
                        Answer {
                            term,
                            ..Answer::ABSENT
                        },
                    ),
                ],
            )
        };
        assert_eq!(find_with_third_voter(READ_TICKET, TERM), Some(42));
        assert_eq!(find_with_third_voter(READ_TICKET, TERM + 1), None);
        assert_eq!(find_with_third_voter(READ_TICKET - 1, TERM), None);
    }
}
