//! The barrier's view of all local groups. One lock covers it, so a read over many groups costs one
//! acquisition and touches no group's own state.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    time::Duration,
};

use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{Answer, Member, ReadQuorum, Ticket};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{
    Query,
    peer_queue::{Latch, OutgoingRequest, PeerQueue},
    retry_delay::RetryDelay,
    slot::{PublishedState, Slot},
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
/// A smaller difference between the latencies of two voters is noise.
const MIN_SAVED_LATENCY: Duration = Duration::from_millis(2);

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
    /// The nodes whose queues `set_state` has added.
    pub new_peer_ids: Vec<NodeId>,
    attempt: Attempt,
    pub retry_delay: RetryDelay,
    /// How many further reads substitute no follower for a leader.
    backoff_read_count: u32,
}

impl Table {
    /// Returns whether more than the values of the log indexes have changed.
    pub fn set_state(&mut self, member: Member, state: Option<PublishedState>) -> bool {
        let Some(PublishedState { read_state, error }) = state else {
            return self.slots.remove(&member.replica_id).is_some();
        };
        let slot = match self.slots.entry(member.replica_id) {
            Entry::Occupied(entry) => {
                let slot = entry.into_mut();
                if !slot.quorum.set_state(read_state, self.last_ticket) && slot.error == error {
                    return false;
                }
                slot.error = error;
                slot
            }
            Entry::Vacant(entry) => entry.insert(Slot {
                quorum: ReadQuorum::new(member, read_state, self.last_ticket),
                error,
                routes: Vec::new(),
            }),
        };
        slot.rebuild_routes(|node_id| {
            *self.peer_indexes.entry(node_id).or_insert_with(|| {
                self.peers.push(PeerQueue::new(node_id));
                self.new_peer_ids.push(node_id);
                self.peers.len() - 1
            })
        });
        true
    }

    pub fn get_answer(&self, replica_id: ReplicaId) -> Answer {
        self.slots
            .get(&replica_id)
            .map_or(Answer::ABSENT, |slot| slot.quorum.get_answer())
    }

    pub fn take_replicas_with_silent_leader(
        &mut self,
        now: Instant,
        get_round_trip_time: impl Fn(NodeId) -> Duration,
    ) -> Vec<ReplicaId> {
        let mut replica_ids = Vec::new();
        for (&node_id, &peer_index) in &self.peer_indexes {
            if self.peers[peer_index].take_response_timeout(now, || get_round_trip_time(node_id)) {
                let followers = self.slots.values().filter(|slot| {
                    (slot.quorum.get_state().leader).is_some_and(|leader| leader.node_id == node_id)
                });
                replica_ids.extend(followers.map(|slot| slot.quorum.get_member().replica_id));
            }
        }
        replica_ids.sort_unstable();
        replica_ids
    }

    /// Returns the queries that have waited for a response which may never arrive.
    pub fn abandon_requests(&mut self, node_id: NodeId) -> Option<OutgoingRequest> {
        self.peers[*self.peer_indexes.get(&node_id)?].abandon_requests();
        self.take_request(node_id)
    }

    /// Returns the queries that are queued for `node_id`, if they should be sent now.
    pub fn take_request(&mut self, node_id: NodeId) -> Option<OutgoingRequest> {
        self.last_ticket += 1;
        let peer = &mut self.peers[self.peer_indexes[&node_id]];
        peer.take_request(self.last_ticket, Instant::now(), &self.retry_delay)
    }

    /// Returns whether `read` is complete.
    pub fn collect_outcomes(&self, read: &mut Read) -> bool {
        let ticket = read.ticket;
        for (replica_id, outcome) in read.list_pending() {
            let slot = self.slots.get(replica_id);
            *outcome = slot.map_or(Err(BarrierError::NotServing), |slot| {
                slot.get_outcome(ticket)
            });
        }
        read.is_complete()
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
            if slot.quorum.is_leader() && slot.quorum.is_leader_sufficient() {
                slot.quorum.confirm_read_index(self.last_ticket);
            }
            *outcome = slot.get_outcome(read_ticket);
            if *outcome != PENDING || attempt.ask_without_leader(peers, slot, latch, now) {
                continue;
            }
            if !slot.quorum.is_leader() {
                if may_substitute
                    && slot.quorum.is_leader_sufficient()
                    && slot.quorum.is_quiescent()
                {
                    attempt.quiescent_replica_ids.push(*replica_id);
                } else {
                    attempt.ask_member(peers, slot, 0, Some(latch));
                }
            }
            if !slot.quorum.is_leader_sufficient() {
                attempt.flexible_replica_ids.push(*replica_id);
            }
        }
        while let Some(replica_id) = attempt.quiescent_replica_ids.pop() {
            let slot = (self.slots.get_mut(&replica_id)).expect("the first pass found the slot");
            let position = slot
                .routes
                .iter()
                .position(|route| route.is_sufficient && peers[route.peer_index].has_latch(latch))
                .or_else(|| find_fast_route(peers, slot, now));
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
                (0..slot.routes.len())
                    .for_each(|position| attempt.ask_member(peers, slot, position, None));
            }
        }
        let peer_indexes = attempt.asked_peer_indexes.drain(..);
        peer_indexes
            .filter_map(|index| peers[index].take_request(self.last_ticket, now, &self.retry_delay))
            .collect()
    }

    pub fn record_answers(&mut self, ticket: Ticket, answers: &[(Query, Answer)]) {
        for (query, answer) in answers {
            if let Some(slot) = self.slots.get_mut(&query.from) {
                (slot.quorum).record_answer(query.to, ticket, *answer, self.last_ticket);
            }
        }
    }

    /// Returns the latches of the answered request, and the time until which the next one must wait.
    pub fn complete_request(
        &mut self,
        node_id: NodeId,
        ticket: Ticket,
        round_trip_time: Duration,
    ) -> (Vec<Latch>, Option<Instant>) {
        let peer = &mut self.peers[self.peer_indexes[&node_id]];
        let latches = peer.take_latches(
            ticket,
            Instant::now(),
            round_trip_time,
            &mut self.retry_delay,
        );
        (latches, peer.resume_time)
    }
}

/// Returns a member that suffices for a quorum, and answers much sooner than the first one.
fn find_fast_route(peers: &[PeerQueue], slot: &Slot, now: Instant) -> Option<usize> {
    let first_latency = peers[slot.routes.first()?.peer_index].estimate_latency(now);
    let max_latency = first_latency.checked_sub(MIN_SAVED_LATENCY)? * 2 / 3;
    slot.routes.iter().position(|route| {
        let peer = &peers[route.peer_index];
        route.is_sufficient && !peer.is_overdue(now) && peer.estimate_latency(now) < max_latency
    })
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
        let route = &mut slot.routes[position];
        let peer = &mut peers[route.peer_index];
        if !latch.is_some_and(|latch| peer.has_latch(latch)) {
            self.asked_peer_indexes.push(route.peer_index);
            peer.latches.extend(latch.cloned());
        }
        if route.queued_after != Some(peer.last_ticket) {
            route.queued_after = Some(peer.last_ticket);
            peer.queries.push(Query {
                from: slot.quorum.get_member().replica_id,
                to: route.member.replica_id,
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
            !(slot.routes.iter())
                .any(|route| route.member == member && peers[route.peer_index].is_overdue(now))
        };
        if let Some(leader) = slot.quorum.get_state().leader
            && (is_responsive(leader)
                || !slot
                    .quorum
                    .get_state()
                    .configuration
                    .is_quorum(is_responsive))
        {
            return false;
        }
        for position in 0..slot.routes.len() {
            let is_overdue = peers[slot.routes[position].peer_index].is_overdue(now);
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
        self.asked_members.extend(
            slot.quorum
                .get_state()
                .leader
                .into_iter()
                .chain([slot.quorum.get_member()]),
        );
        let fast_position = find_fast_route(peers, slot, now);
        loop {
            let (position, choice) = slot
                .routes
                .iter()
                .enumerate()
                .filter(|(_, route)| !self.asked_members.contains(&route.member))
                .min_by_key(|(position, route)| {
                    let peer = &peers[route.peer_index];
                    let answer = slot.quorum.list_observations()[*position].answer;
                    let has_refused = answer.term > slot.quorum.get_state().term;
                    let is_slow = fast_position.is_some_and(|fast| fast != *position);
                    (
                        has_refused,
                        peer.find_overdue_duration(now),
                        !peer.has_latch(latch),
                        is_slow,
                    )
                })
                .expect("all voters form a quorum");
            self.asked_members.push(choice.member);
            let is_quorum = choice.completes_quorum
                || slot
                    .quorum
                    .get_state()
                    .configuration
                    .is_quorum(|voter| self.asked_members.contains(&voter));
            self.ask_member(peers, slot, position, Some(latch));
            if is_quorum {
                return;
            }
        }
    }
}
