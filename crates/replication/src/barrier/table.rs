//! The barrier's view of all local groups. One lock covers it, so a read over many groups costs one
//! acquisition and touches no group's own state.

use std::collections::BTreeMap;

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::Member;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{
    Query, Ticket,
    peer_queue::{Latch, OutgoingRequest, PeerQueue},
    slot::{Answer, ReadState, Slot},
};
use crate::BarrierError;

/// One call's progress over its groups.
pub(super) struct Read {
    replica_ids: Vec<ReplicaId>,
    /// [`BarrierError::Timeout`] marks the groups that are still pending.
    pub outcomes: Vec<Result<u64, BarrierError>>,
    /// 0 before the first attempt.
    ticket: Ticket,
    /// Whether the latest attempt asked a follower in place of a responsive leader.
    has_substituted_leader: bool,
}

/// A follower cannot confirm a read that overlaps a write, which costs a second round trip. This
/// many reads then ask the leaders, which bounds the share of such round trips.
const SUBSTITUTION_BACKOFF_READ_COUNT: u32 = 32;
const MAX_BACKOFF_READ_COUNT: u32 = 4096;

const PENDING: Result<u64, BarrierError> = Err(BarrierError::Timeout);

impl Read {
    pub fn new(replica_ids: Vec<ReplicaId>) -> Self {
        Self {
            outcomes: vec![PENDING; replica_ids.len()],
            replica_ids,
            ticket: 0,
            has_substituted_leader: false,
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

#[derive(Default)]
pub(super) struct Table {
    last_ticket: Ticket,
    slots: FxHashMap<ReplicaId, Slot>,
    /// One queue for each node that has shared a group with this one.
    peers: Vec<PeerQueue>,
    peer_indexes: BTreeMap<NodeId, usize>,
    attempt: Attempt,
    /// How many further reads substitute no follower for a leader.
    backoff_read_count: u32,
}

impl Table {
    /// Returns whether more than the values of the log indexes have changed.
    pub fn set_state(&mut self, member: Member, state: Option<ReadState>) -> bool {
        let Some(state) = state else {
            return self.slots.remove(&member.replica_id).is_some();
        };
        if let Some(slot) = self.slots.get_mut(&member.replica_id)
            && slot.state.commit_index.is_some()
        {
            slot.state.commit_index = state.commit_index;
            slot.state.log_bounds = state.log_bounds;
            if slot.state == state {
                return false;
            }
        }
        let mut slot = Slot::new(member, state, |node_id| {
            *self.peer_indexes.entry(node_id).or_insert_with(|| {
                self.peers.push(PeerQueue::new(node_id));
                self.peers.len() - 1
            })
        });
        if let Some(previous_slot) = self.slots.get(&member.replica_id) {
            slot.inherit_observations(previous_slot, self.last_ticket);
        }
        self.slots.insert(member.replica_id, slot);
        true
    }

    pub fn get_answer(&self, replica_id: ReplicaId) -> Answer {
        self.slots
            .get(&replica_id)
            .map_or(Answer::ABSENT, Slot::get_answer)
    }

    pub fn take_replicas_with_silent_leader(&mut self, now: Instant) -> Vec<ReplicaId> {
        let mut replica_ids = Vec::new();
        for (&node_id, &peer_index) in &self.peer_indexes {
            if self.peers[peer_index].take_silence(now) {
                let followers = self.slots.values().filter(|slot| {
                    (slot.state.leader).is_some_and(|leader| leader.node_id == node_id)
                });
                replica_ids.extend(followers.map(|slot| slot.member.replica_id));
            }
        }
        replica_ids.sort_unstable();
        replica_ids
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
        latch: &Latch,
        now: Instant,
    ) -> Vec<OutgoingRequest> {
        let is_retry = read.has_ticket();
        self.last_ticket += 1;
        if !is_retry {
            read.ticket = self.last_ticket;
        }
        if std::mem::take(&mut read.has_substituted_leader) {
            self.backoff_read_count = MAX_BACKOFF_READ_COUNT
                .min(self.backoff_read_count + SUBSTITUTION_BACKOFF_READ_COUNT);
        }
        let may_substitute = !is_retry && self.backoff_read_count == 0;
        self.backoff_read_count = self.backoff_read_count.saturating_sub(1);
        let (read_ticket, attempt, peers) = (read.ticket, &mut self.attempt, &mut self.peers[..]);
        for (replica_id, outcome) in read.list_pending() {
            let Some(slot) = self.slots.get_mut(replica_id) else {
                *outcome = Err(BarrierError::NotServing);
                continue;
            };
            if slot.is_leader() && slot.is_leader_sufficient {
                slot.confirm_read_index(self.last_ticket);
            }
            *outcome = slot.get_outcome(read_ticket);
            if *outcome != PENDING || attempt.ask_without_leader(peers, slot, latch, now) {
                continue;
            }
            if !slot.is_leader() {
                if may_substitute && slot.is_leader_sufficient && slot.is_quiescent() {
                    attempt.quiescent_replica_ids.push(*replica_id);
                } else {
                    attempt.ask_member(peers, slot, 0, Some(latch));
                }
            }
            if !slot.is_leader_sufficient {
                attempt.flexible_replica_ids.push(*replica_id);
            }
        }
        while let Some(replica_id) = attempt.quiescent_replica_ids.pop() {
            let slot = (self.slots.get_mut(&replica_id)).expect("the first pass found the slot");
            let position = slot.observations.iter().position(|observation| {
                observation.is_sufficient && peers[observation.peer_index].has_latch(latch)
            });
            read.has_substituted_leader |= position > Some(0);
            attempt.ask_member(peers, slot, position.unwrap_or(0), Some(latch));
        }
        while let Some(replica_id) = attempt.flexible_replica_ids.pop() {
            let slot = self
                .slots
                .get_mut(&replica_id)
                .expect("the first pass found the slot");
            attempt.ask_voters(peers, slot, latch, now);
            if is_retry {
                (0..slot.observations.len())
                    .for_each(|position| attempt.ask_member(peers, slot, position, None));
            }
        }
        let peer_indexes = attempt.asked_peer_indexes.drain(..);
        peer_indexes
            .filter_map(|index| peers[index].take_request(self.last_ticket, now))
            .collect()
    }

    pub fn record_answers(&mut self, ticket: Ticket, answers: &[(Query, Answer)]) {
        for (query, answer) in answers {
            if let Some(slot) = self.slots.get_mut(&query.from)
                && let mut observations = slot.observations.iter_mut()
                && let Some(observation) =
                    observations.find(|observation| observation.member.replica_id == query.to)
                && ticket > observation.ticket
            {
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
    ) -> (Vec<Latch>, Option<OutgoingRequest>) {
        let peer = &mut self.peers[self.peer_indexes[&node_id]];
        self.last_ticket += 1;
        (
            peer.take_latches(ticket),
            peer.take_request(self.last_ticket, Instant::now()),
        )
    }
}

/// The working memory of one `queue_queries` call, kept to avoid allocations under the lock.
#[derive(Default)]
struct Attempt {
    asked_peer_indexes: Vec<usize>,
    /// The followers that can ask any voter. They ask their leader unless another voter is asked.
    quiescent_replica_ids: Vec<ReplicaId>,
    /// The groups that have a choice of peers. They come last, and prefer those already asked.
    flexible_replica_ids: Vec<ReplicaId>,
    asked_members: Vec<Member>,
}

impl Attempt {
    fn ask_member(
        &mut self,
        peers: &mut [PeerQueue],
        slot: &mut Slot,
        position: usize,
        latch: Option<&Latch>,
    ) {
        let observation = &mut slot.observations[position];
        let peer = &mut peers[observation.peer_index];
        if !latch.is_some_and(|latch| peer.has_latch(latch)) {
            self.asked_peer_indexes.push(observation.peer_index);
            peer.latches.extend(latch.cloned());
        }
        if observation.queued_after != Some(peer.last_ticket) {
            observation.queued_after = Some(peer.last_ticket);
            peer.queries.push(Query {
                from: slot.member.replica_id,
                to: observation.member.replica_id,
            });
        }
    }

    /// Returns false, and asks nobody, if the read should wait for the leader. Otherwise asks all
    /// voters, and `latch` waits for those that have no overdue request.
    fn ask_without_leader(
        &mut self,
        peers: &mut [PeerQueue],
        slot: &mut Slot,
        latch: &Latch,
        now: Instant,
    ) -> bool {
        let is_responsive = |member| {
            !(slot.observations.iter()).any(|observation| {
                observation.member == member && peers[observation.peer_index].is_overdue(now)
            })
        };
        if let Some(leader) = slot.state.leader
            && (is_responsive(leader) || !slot.state.configuration.is_quorum(is_responsive))
        {
            return false;
        }
        for position in 0..slot.observations.len() {
            let is_overdue = peers[slot.observations[position].peer_index].is_overdue(now);
            self.ask_member(peers, slot, position, (!is_overdue).then_some(latch));
        }
        true
    }

    /// Asks voters until they form a quorum with the local replica and the leader. A dead or slow
    /// peer has an overdue request, so it delays only the reads that discover it.
    fn ask_voters(
        &mut self,
        peers: &mut [PeerQueue],
        slot: &mut Slot,
        latch: &Latch,
        now: Instant,
    ) {
        self.asked_members.clear();
        self.asked_members
            .extend(slot.state.leader.into_iter().chain([slot.member]));
        loop {
            let (position, choice) = slot
                .observations
                .iter()
                .enumerate()
                .filter(|(_, observation)| !self.asked_members.contains(&observation.member))
                .min_by_key(|(_, observation)| {
                    let peer = &peers[observation.peer_index];
                    let has_refused = observation.answer.term > slot.state.term;
                    (has_refused, peer.is_overdue(now), !peer.has_latch(latch))
                })
                .expect("all voters form a quorum");
            self.asked_members.push(choice.member);
            let is_quorum = choice.completes_quorum
                || slot
                    .state
                    .configuration
                    .is_quorum(|voter| self.asked_members.contains(&voter));
            self.ask_member(peers, slot, position, Some(latch));
            if is_quorum {
                return;
            }
        }
    }
}
