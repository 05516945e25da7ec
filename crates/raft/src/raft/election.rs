//! Pre-votes and votes.
//!
//! Every voter that loses its leader sends a pre-vote at once. A voter that is a better candidate
//! refuses and sends its own; a worse one grants and withdraws. So only the best voter campaigns,
//! and randomized timeouts are only the fallback.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::NodeId;
use rand::Rng;

use super::{HardState, Raft};
use crate::{Body, LogId, Member};

/// Timeouts are drawn from one to two times these values.
const PRE_VOTE_TIMEOUT_TICKS: u32 = 2;
const MAX_PRE_VOTE_TIMEOUT_TICKS: u32 = 10;
const VOTE_TIMEOUT_TICKS: u32 = 5;
/// How long the other founders wait for the first one to start.
const FOUNDER_TIMEOUT_TICKS: u32 = 20;
/// The pre-vote rounds in which the order of the voter list breaks ties.
const PREFERENCE_ROUND_COUNT: u32 = 3;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Election {
    /// A voter without a leader starts a pre-vote when this is zero.
    remaining_ticks: u32,
    round_count: u32,
    pre_vote: Option<PreVoteRound>,
    /// While this replica is a candidate of the current term, the voters that granted their vote.
    /// A new pre-vote round does not end the candidacy, so slow disks cannot starve an election.
    votes: Option<BTreeSet<Member>>,
    /// The candidate's last id, while the vote for it waits for the disk.
    unsent_vote: Option<LogId>,
}

#[derive(Clone, Debug, Default, Hash)]
struct PreVoteRound {
    responses: BTreeMap<Member, bool>,
    /// Until the second tick, the round waits for every live voter, since one may be better.
    tick_count: u32,
}

impl Raft {
    /// Returns the leader, or else the candidate that is about to become the leader.
    pub fn get_leader_hint(&self) -> Option<Member> {
        let is_viable = |candidate: &Member| {
            *candidate != self.member && self.is_live(*candidate) && !self.has_committed_in_term()
        };
        self.get_leader()
            .or(self.hard_state.voted_for.filter(is_viable))
    }

    pub(super) fn is_candidate(&self) -> bool {
        self.election.votes.is_some()
    }

    pub(super) fn defer_to_first_founder(&mut self) {
        if self.get_term() == 0 && self.get_rank(self.member) > 0 {
            self.set_election_timeout(FOUNDER_TIMEOUT_TICKS);
        }
    }

    pub(super) fn wait_for_new_leader(&mut self) {
        self.election = Election::default();
        self.set_election_timeout(VOTE_TIMEOUT_TICKS);
    }

    /// Starts a failover if `member` is the known leader.
    pub(super) fn clear_leader(&mut self, member: Member) {
        if self
            .following
            .leader
            .take_if(|leader| *leader == member)
            .is_some()
            && self.condition.avoids_leadership
        {
            self.wait_for_new_leader();
        }
    }

    pub(super) fn tick_election(&mut self) {
        self.election.remaining_ticks = self.election.remaining_ticks.saturating_sub(1);
        if let Some(round) = &mut self.election.pre_vote {
            round.tick_count = round.tick_count.saturating_add(1);
        }
    }

    pub(super) fn advance_election(&mut self) {
        if self.get_leader().is_some() || self.hard_state != self.durable_hard_state {
            return;
        }
        if let Some((last_id, candidate)) = self
            .election
            .unsent_vote
            .take()
            .zip(self.hard_state.voted_for)
        {
            self.send_message(candidate, Body::VoteGranted { last_id });
            self.set_election_timeout(VOTE_TIMEOUT_TICKS);
        }
        if !self.can_campaign() {
            return;
        }
        if let Some(votes) = &self.election.votes
            && self.configuration.is_quorum(|voter| votes.contains(&voter))
        {
            if self.are_votes_stale(|voter| votes.contains(&voter)) {
                return self.start_campaign();
            }
            self.election = Election::default();
            return self.become_leader();
        }
        if self.election.remaining_ticks == 0 && !self.has_won_pre_vote() {
            self.start_pre_vote();
        }
        if self.has_won_pre_vote() {
            self.start_campaign();
        }
    }

    pub(super) fn handle_pre_vote(
        &mut self,
        from: Member,
        term: u64,
        last_id: LogId,
        ignores_preference: bool,
    ) {
        if term >= self.get_term() {
            self.clear_leader(from);
        }
        if let Some(progress) = self.find_progress(from) {
            progress.needs_probe = true;
        }
        // A hard state that is not durable yet means that an election is in progress.
        let is_open = self.get_leader().is_none() && self.hard_state == self.durable_hard_state;
        let own_last_id = self.log.get_last_id();
        let is_preferred = !ignores_preference && self.get_rank(self.member) < self.get_rank(from);
        let is_better = (own_last_id > last_id || (own_last_id == last_id && is_preferred))
            && !self.condition.avoids_leadership
            && self.can_campaign();
        let is_granted =
            is_open && !is_better && term >= self.get_term() && self.is_electable(last_id);
        if is_granted {
            self.election.pre_vote = None;
            self.election.remaining_ticks =
                self.election.remaining_ticks.max(PRE_VOTE_TIMEOUT_TICKS);
        } else if is_open && is_better {
            // This precedes the refusal, so that the sender withdraws before its round completes.
            self.repeat_pre_vote(from);
        }
        self.send_message(from, Body::PreVoteResponse { is_granted });
    }

    pub(super) fn handle_pre_vote_response(&mut self, from: Member, term: u64, is_granted: bool) {
        if self.election.pre_vote.is_some() {
            self.observe_term(term);
            self.record_pre_vote(from, is_granted);
        }
    }

    pub(super) fn record_pre_vote(&mut self, from: Member, is_granted: bool) {
        if let Some(round) = &mut self.election.pre_vote {
            round.responses.insert(from, is_granted);
        }
    }

    /// The replica votes whatever its own configuration says: the candidate's may be newer.
    pub(super) fn handle_vote(&mut self, from: Member, last_id: LogId) {
        if self
            .hard_state
            .voted_for
            .is_none_or(|candidate| candidate == from)
            && self.following.leader.is_none()
            && self.is_electable(last_id)
        {
            self.write_hard_state(HardState {
                voted_for: Some(from),
                ..self.hard_state
            });
            self.wait_for_new_leader();
            self.election.unsent_vote = Some(last_id);
        }
    }

    pub(super) fn handle_granted_vote(&mut self, from: Member, last_id: LogId) {
        if let Some(votes) = &mut self.election.votes
            && last_id == self.log.get_last_id()
        {
            votes.insert(from);
        }
    }

    pub(super) fn handle_timeout_now(&mut self) {
        if self.can_campaign() {
            self.start_campaign();
        }
    }

    /// For a reconnection to `node_id`, which may follow a partition or a pause of this node. Any voter
    /// may have returned with an old disk meanwhile, and passed its check without this candidate.
    pub(super) fn repeat_election_requests(&mut self, node_id: NodeId) {
        let voters = self.election.votes.iter().flatten();
        let mut node_ids = BTreeSet::from_iter(voters.map(|voter| voter.node_id));
        node_ids.insert(node_id);
        for node_id in node_ids {
            self.repeat_requests_to_node(node_id);
        }
    }

    /// Also discards the node's vote, which it may have forgotten if it returned with an old disk.
    pub(super) fn repeat_requests_to_node(&mut self, node_id: NodeId) {
        let is_on_node = |voter: &Member| voter.node_id == node_id && *voter != self.member;
        let Some(voter) = self.configuration.list_voters().find(is_on_node) else {
            return;
        };
        if let Some(votes) = &mut self.election.votes {
            votes.remove(&voter);
            let last_id = self.log.get_last_id();
            self.send_message(voter, Body::Vote { last_id });
        }
        self.repeat_pre_vote(voter);
    }

    fn repeat_pre_vote(&mut self, to: Member) {
        if self.election.pre_vote.is_some() {
            self.send_message(to, self.build_pre_vote());
        }
    }

    fn start_pre_vote(&mut self) {
        self.election.round_count = self.election.round_count.saturating_add(1);
        self.election.pre_vote = Some(PreVoteRound::default());
        self.record_pre_vote(self.member, true);
        let timeout_ticks = PRE_VOTE_TIMEOUT_TICKS.saturating_mul(self.election.round_count);
        self.set_election_timeout(timeout_ticks.min(MAX_PRE_VOTE_TIMEOUT_TICKS));
        self.send_to_voters(self.build_pre_vote());
    }

    fn build_pre_vote(&self) -> Body {
        Body::PreVote {
            last_id: self.log.get_last_id(),
            ignores_preference: self.election.round_count > PREFERENCE_ROUND_COUNT,
        }
    }

    fn has_won_pre_vote(&self) -> bool {
        self.election.pre_vote.as_ref().is_some_and(|round| {
            let is_awaited = |voter| self.is_live(voter) && !round.responses.contains_key(&voter);
            self.configuration
                .is_quorum(|voter| round.responses.get(&voter) == Some(&true))
                && (round.tick_count >= 2 || !self.configuration.list_voters().any(is_awaited))
        })
    }

    /// Requests votes in parallel with the own disk write; `advance_election` counts none before it.
    fn start_campaign(&mut self) {
        self.enter_term(HardState {
            term: self.get_term() + 1,
            voted_for: Some(self.member),
        });
        self.election.votes = Some(BTreeSet::from([self.member]));
        let last_id = self.log.get_last_id();
        self.send_to_voters(Body::Vote { last_id });
    }

    fn can_campaign(&self) -> bool {
        self.configuration.has_voter(self.member)
            && self.has_live_quorum()
            && self.is_electable(self.log.get_last_id())
    }

    fn is_electable(&self, last_id: LogId) -> bool {
        last_id >= self.log.get_last_id() && self.is_above_vote_floor(last_id)
    }

    fn get_rank(&self, member: Member) -> usize {
        let rank = self
            .configuration
            .list_voters()
            .position(|voter| voter == member);
        rank.unwrap_or(usize::MAX)
    }

    fn set_election_timeout(&mut self, min_ticks: u32) {
        self.election.remaining_ticks = self.random.random_range(min_ticks..=2 * min_ticks);
    }
}
