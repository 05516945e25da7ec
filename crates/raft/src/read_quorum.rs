//! The rule that confirms a read index. See `journal/decisions/read-barrier.md`.
//!
//! After a read arrives, its replica collects the leader's term and commit index, and the terms of a
//! quorum of the leader's configuration. If none of those terms is higher, no later leader existed
//! when the read arrived, so the commit index covers every write acknowledged by then. The order of
//! these observations does not matter, and the answering replica keeps no state.
//!
//! A read needs no leader if no member of a quorum holds a command or a configuration beyond the
//! local commit index.

use std::sync::Arc;

use liveshard_model::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::{Configuration, LogId, Member};

/// Orders the reads and the requests of one node. A request is sent after its ticket is drawn, so
/// its answers are valid for every read with at most that ticket.
pub type Ticket = u64;

/// What a replica publishes after each step, before it sends or applies anything.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadState {
    pub term: u64,
    pub leader: Option<Member>,
    pub configuration: Arc<Configuration>,
    /// Whether `configuration` is a decision that counts only answers requested under it.
    pub(crate) needs_new_answers: bool,
    /// Set once an entry of `term` has committed.
    pub(crate) commit_index: Option<u64>,
    /// The id of the last configuration in the log.
    pub(crate) configuration_id: LogId,
    pub(crate) log_bounds: LogBounds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LogBounds {
    /// The commit index, if the effective configuration is the one at that index. Every quorum of
    /// that configuration then has a member that holds the next committed entry.
    pub settled_commit_index: Option<u64>,
    /// A bound on the indexes of the commands and configurations that the replica has helped to
    /// commit, or `None` while it may have forgotten some (G8).
    pub last_data_index: Option<u64>,
}

/// What a replica tells a reading one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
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
#[derive(Clone, Debug, Hash)]
pub struct Observation {
    pub member: Member,
    pub answer: Answer,
    ticket: Ticket,
}

/// What the members have answered to one replica, and what that confirms. `current_ticket` is always
/// the last ticket that the node has drawn.
#[derive(Clone, Debug, Hash)]
pub struct ReadQuorum {
    member: Member,
    state: ReadState,
    is_leader_sufficient: bool,
    observations: Vec<Observation>,
    /// Requests with at most this ticket may precede a decision, so their answers are ignored.
    last_stale_ticket: Ticket,
    /// `confirmed_index` is a valid read index for every read with at most this ticket.
    confirmed_ticket: Ticket,
    confirmed_index: u64,
}

impl ReadQuorum {
    pub fn new(member: Member, state: ReadState, current_ticket: Ticket) -> Self {
        let mut quorum = Self {
            member,
            state,
            is_leader_sufficient: false,
            observations: Vec::new(),
            last_stale_ticket: current_ticket,
            confirmed_ticket: 0,
            confirmed_index: 0,
        };
        quorum.track_members(current_ticket);
        quorum
    }

    /// Returns whether more than the values of the log indexes have changed. Unless a decision
    /// requires new answers, the earlier ones stay valid, so reads in progress need not ask again.
    pub fn set_state(&mut self, state: ReadState, current_ticket: Ticket) -> bool {
        if self.state.commit_index.is_some() {
            self.state.commit_index = state.commit_index;
            self.state.log_bounds = state.log_bounds;
            if self.state == state {
                return false;
            }
        }
        if state.needs_new_answers && state.configuration != self.state.configuration {
            self.observations.clear();
            self.last_stale_ticket = current_ticket;
        }
        self.state = state;
        self.track_members(current_ticket);
        true
    }

    pub fn get_member(&self) -> Member {
        self.member
    }

    pub fn get_state(&self) -> &ReadState {
        &self.state
    }

    /// Returns a remote leader first, then the other remote voters.
    pub fn list_observations(&self) -> &[Observation] {
        &self.observations
    }

    /// Whether the local replica and the leader, which may be the same, form a quorum.
    pub fn is_leader_sufficient(&self) -> bool {
        self.is_leader_sufficient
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

    /// Returns an index that covers every write acknowledged before `ticket` was drawn.
    pub fn get_read_index(&self, ticket: Ticket) -> Option<u64> {
        (self.confirmed_ticket >= ticket).then_some(self.confirmed_index)
    }

    /// Records the answer of `from` to the request with `ticket`.
    pub fn record_answer(
        &mut self,
        from: ReplicaId,
        ticket: Ticket,
        answer: Answer,
        current_ticket: Ticket,
    ) {
        let mut observations = self.observations.iter_mut();
        if let Some(observation) =
            observations.find(|observation| observation.member.replica_id == from)
            && ticket > observation.ticket.max(self.last_stale_ticket)
        {
            (observation.ticket, observation.answer) = (ticket, answer);
            self.confirm_read_index(current_ticket);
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

    fn track_members(&mut self, current_ticket: Ticket) {
        let ReadState {
            leader,
            configuration,
            ..
        } = &self.state;
        let is_implied = |voter| voter == self.member || Some(voter) == *leader;
        let remote_leader = leader.filter(|leader| *leader != self.member);
        let other_voters = configuration
            .list_voters()
            .filter(|voter| !is_implied(*voter));
        let observations = remote_leader.into_iter().chain(other_voters).map(|member| {
            let (ticket, answer) = self.get_observation(member, current_ticket);
            Observation {
                member,
                answer,
                ticket,
            }
        });
        self.observations = observations.collect();
        self.is_leader_sufficient = configuration.is_quorum(is_implied);
        self.confirm_read_index(current_ticket);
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
    use liveshard_model::{NodeId, ReplicaId};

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
            needs_new_answers: false,
        };
        let mut quorum = ReadQuorum::new(get_member(0), state, 0);
        for (number, (ticket, answer)) in (1..).zip(answers) {
            quorum.record_answer(ReplicaId(number), *ticket, *answer, READ_TICKET);
        }
        quorum.get_read_index(READ_TICKET)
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
