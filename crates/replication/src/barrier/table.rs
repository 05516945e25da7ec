//! The barrier's view of all local groups. One lock covers it, so a read over many groups costs one
//! acquisition and touches no group's own state.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{Configuration, LogId, Member};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    Query, Ticket,
    peer_queue::{Latch, PeerQueue},
};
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
    /// Why local reads fail. The replica still answers other replicas.
    pub error: Option<BarrierError>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Answer {
    term: u64,
    /// From the leader of `term`: its commit index and its configuration id.
    leader_state: Option<(u64, LogId)>,
}

impl Answer {
    /// For a replica that is not running or is recovering. It confirms no term.
    const ABSENT: Self = Self {
        term: u64::MAX,
        leader_state: None,
    };
}

/// One call's progress over its groups.
pub(super) struct Read {
    replica_ids: Vec<ReplicaId>,
    /// [`BarrierError::Timeout`] marks the groups that are still pending.
    pub outcomes: Vec<Result<u64, BarrierError>>,
    /// 0 before the first attempt.
    ticket: Ticket,
}

const PENDING: Result<u64, BarrierError> = Err(BarrierError::Timeout);

impl Read {
    pub fn new(replica_ids: Vec<ReplicaId>) -> Self {
        Self {
            outcomes: vec![PENDING; replica_ids.len()],
            replica_ids,
            ticket: 0,
        }
    }

    pub fn has_ticket(&self) -> bool {
        self.ticket > 0
    }

    pub fn is_complete(&self) -> bool {
        !self.outcomes.contains(&PENDING)
    }

    fn list_pending(
        &mut self,
    ) -> impl Iterator<Item = (&ReplicaId, &mut Result<u64, BarrierError>)> {
        self.replica_ids
            .iter()
            .zip(&mut self.outcomes)
            .filter(|(_, outcome)| **outcome == PENDING)
    }
}

struct Slot {
    member: Member,
    state: ReadState,
    /// The leader, if it and the local replica form a quorum. It can be the local replica.
    sufficient_leader: Option<Member>,
    observations: Vec<Observation>,
    /// `confirmed_index` is a valid read index for every read with at most this ticket.
    confirmed_ticket: Ticket,
    confirmed_index: u64,
}

/// The latest answer of another member.
struct Observation {
    member: Member,
    ticket: Ticket,
    answer: Answer,
    /// Equals the peer's `last_ticket` while a query for this member is queued.
    queued_after: Option<Ticket>,
}

impl Slot {
    fn get_answer(&self) -> Answer {
        let commit_index = self
            .state
            .commit_index
            .filter(|_| self.state.leader == Some(self.member));
        Answer {
            term: self.state.term,
            leader_state: commit_index.map(|index| (index, self.state.configuration_id)),
        }
    }

    fn get_outcome(&self, ticket: Ticket) -> Result<u64, BarrierError> {
        match self.state.error {
            Some(error) => Err(error),
            None if self.confirmed_ticket >= ticket => Ok(self.confirmed_index),
            None => PENDING,
        }
    }

    fn find_observation(&self, member: Member) -> Option<&Observation> {
        self.observations
            .iter()
            .find(|observation| observation.member == member)
    }

    fn get_or_add_observation(&mut self, member: Member) -> &mut Observation {
        let position = self
            .observations
            .iter()
            .position(|observation| observation.member == member);
        let position = position.unwrap_or_else(|| {
            self.observations.push(Observation {
                member,
                ticket: 0,
                answer: Answer::default(),
                queued_after: None,
            });
            self.observations.len() - 1
        });
        &mut self.observations[position]
    }

    /// Advances `confirmed_ticket`. The local state counts as observed at `current_ticket`.
    fn confirm_read_index(&mut self, current_ticket: Ticket) {
        let get_observation = |member| {
            if member == self.member {
                return (current_ticket, self.get_answer());
            }
            let observation = self.find_observation(member);
            observation
                .map(|observation| (observation.ticket, observation.answer))
                .unwrap_or_default()
        };
        let state = &self.state;
        let Some((
            leader_ticket,
            Answer {
                term,
                leader_state: Some((index, configuration_id)),
            },
        )) = state.leader.map(get_observation)
        else {
            return;
        };
        // A quorum of an older configuration need not intersect the quorums that can elect.
        if term != state.term || configuration_id != state.configuration_id {
            return;
        }
        let mut ticket = leader_ticket;
        if self.sufficient_leader.is_none() {
            ticket = ticket.min(state.configuration.get_quorum_value(|voter| {
                let (ticket, answer) = get_observation(voter);
                if answer.term <= term { ticket } else { 0 }
            }));
        }
        if ticket > self.confirmed_ticket {
            (self.confirmed_ticket, self.confirmed_index) = (ticket, index);
        }
    }
}

#[derive(Default)]
pub(super) struct Table {
    last_ticket: Ticket,
    slots: BTreeMap<ReplicaId, Slot>,
    peers: BTreeMap<NodeId, PeerQueue>,
}

impl Table {
    /// Returns whether more than the value of the commit index has changed.
    pub fn set_state(&mut self, member: Member, state: Option<ReadState>) -> bool {
        let Some(state) = state else {
            return self.slots.remove(&member.replica_id).is_some();
        };
        if let Some(slot) = self.slots.get_mut(&member.replica_id)
            && slot.state.commit_index.is_some()
        {
            slot.state.commit_index = state.commit_index;
            if slot.state == state {
                return false;
            }
        }
        let is_sufficient = |leader: &Member| {
            state
                .configuration
                .is_quorum(|voter| voter == member || voter == *leader)
        };
        // Pending reads wake up and ask again, so earlier observations need not be kept.
        let slot = Slot {
            member,
            sufficient_leader: state.leader.filter(is_sufficient),
            state,
            observations: Vec::new(),
            confirmed_ticket: 0,
            confirmed_index: 0,
        };
        self.slots.insert(member.replica_id, slot);
        true
    }

    pub fn get_answer(&self, replica_id: ReplicaId) -> Answer {
        self.slots
            .get(&replica_id)
            .map_or(Answer::ABSENT, Slot::get_answer)
    }

    pub fn collect_outcomes(&self, read: &mut Read) {
        let ticket = read.ticket;
        for (replica_id, outcome) in read.list_pending() {
            let slot = self.slots.get(replica_id);
            *outcome = slot.map_or(Err(BarrierError::NotServing), |slot| {
                slot.get_outcome(ticket)
            });
        }
    }

    /// Queues the queries that `read` needs, and returns the requests to send. `latch` waits for
    /// a minimal quorum on as few peers as possible. A retry also asks all other voters.
    pub fn queue_queries(
        &mut self,
        read: &mut Read,
        latch: Latch,
        now: Instant,
    ) -> Vec<(NodeId, (Ticket, Vec<Query>))> {
        let is_retry = read.has_ticket();
        self.last_ticket += 1;
        if !is_retry {
            read.ticket = self.last_ticket;
        }
        let read_ticket = read.ticket;
        let mut attempt = Attempt {
            peers: &mut self.peers,
            latch,
            now,
            asked_nodes: Vec::new(),
        };
        // The groups that have a choice of peers come last, and prefer those already asked.
        let mut flexible_replica_ids = Vec::with_capacity(read.replica_ids.len());
        for (replica_id, outcome) in read.list_pending() {
            let Some(slot) = self.slots.get_mut(replica_id) else {
                *outcome = Err(BarrierError::NotServing);
                continue;
            };
            if slot.sufficient_leader == Some(slot.member) {
                slot.confirm_read_index(self.last_ticket);
            }
            *outcome = slot.get_outcome(read_ticket);
            if let Some(leader) = slot.state.leader.filter(|_| *outcome == PENDING) {
                attempt.ask_member(slot, leader, true);
                if slot.sufficient_leader.is_none() {
                    flexible_replica_ids.push(*replica_id);
                }
            }
        }
        let mut asked_members = Vec::new();
        for replica_id in flexible_replica_ids {
            let slot = self
                .slots
                .get_mut(&replica_id)
                .expect("the first pass found the slot");
            asked_members.clear();
            asked_members.extend(slot.state.leader.into_iter().chain([slot.member]));
            loop {
                let is_needed = !slot
                    .state
                    .configuration
                    .is_quorum(|voter| asked_members.contains(&voter));
                let voter =
                    (is_needed || is_retry).then(|| attempt.choose_voter(slot, &asked_members));
                let Some(voter) = voter.flatten() else {
                    break;
                };
                asked_members.push(voter);
                attempt.ask_member(slot, voter, is_needed);
            }
        }
        let take_request = |node_id| {
            Some((
                node_id,
                attempt
                    .peers
                    .get_mut(&node_id)?
                    .take_request(self.last_ticket, now)?,
            ))
        };
        attempt
            .asked_nodes
            .iter()
            .copied()
            .filter_map(take_request)
            .collect()
    }

    pub fn record_answers(&mut self, node_id: NodeId, ticket: Ticket, answers: &[(Query, Answer)]) {
        for (query, answer) in answers {
            let Some(slot) = self.slots.get_mut(&query.from) else {
                continue;
            };
            let observation = slot.get_or_add_observation(Member {
                replica_id: query.to,
                node_id,
            });
            if ticket > observation.ticket {
                (observation.ticket, observation.answer) = (ticket, *answer);
                slot.confirm_read_index(self.last_ticket);
            }
        }
    }

    /// Returns the latches of the answered request, and the request that was queued behind it.
    pub fn complete_request(
        &mut self,
        node_id: NodeId,
        ticket: Ticket,
    ) -> (Vec<Latch>, Option<(Ticket, Vec<Query>)>) {
        let peer = self.peers.entry(node_id).or_default();
        self.last_ticket += 1;
        (
            peer.take_latches(ticket),
            peer.take_request(self.last_ticket, Instant::now()),
        )
    }
}

/// The peers that one attempt of a read asks.
struct Attempt<'a> {
    peers: &'a mut BTreeMap<NodeId, PeerQueue>,
    latch: Latch,
    now: Instant,
    asked_nodes: Vec<NodeId>,
}

impl Attempt<'_> {
    fn ask_member(&mut self, slot: &mut Slot, member: Member, is_awaited: bool) {
        if member == slot.member {
            return;
        }
        let peer = self.peers.entry(member.node_id).or_default();
        if !peer.has_latch(&self.latch) {
            self.asked_nodes.push(member.node_id);
            if is_awaited {
                peer.add_latch(&self.latch);
            }
        }
        let observation = slot.get_or_add_observation(member);
        if observation.queued_after.replace(peer.last_ticket) != Some(peer.last_ticket) {
            peer.queries.push(Query {
                from: slot.member.replica_id,
                to: member.replica_id,
            });
        }
    }

    /// A dead or slow peer has an overdue request, so it delays only the reads that discover it.
    fn choose_voter(&self, slot: &Slot, asked_members: &[Member]) -> Option<Member> {
        let voters = slot.state.configuration.list_voters();
        voters
            .filter(|voter| !asked_members.contains(voter))
            .min_by_key(|voter| {
                let peer = self.peers.get(&voter.node_id);
                let observation = slot.find_observation(*voter);
                (
                    observation
                        .is_some_and(|observation| observation.answer.term > slot.state.term),
                    peer.is_some_and(|peer| peer.is_overdue(self.now)),
                    !peer.is_some_and(|peer| peer.has_latch(&self.latch)),
                )
            })
    }
}
