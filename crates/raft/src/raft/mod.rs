//! The state of one replica, its inputs and its effects. Each submodule adds one protocol.

mod disk_space;
mod election;
mod follower;
mod handover;
mod leader;
mod membership;
#[cfg(test)]
mod model_check;
mod recipients;
mod recovery;

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use liveshard_model::{NodeId, ReplicaId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use self::{election::Election, follower::Following, leader::Leadership, recovery::Recovery};
use crate::{
    Body, Condition, Configuration, Entry, Log, LogId, Member, Message, ReadState,
    read_quorum::LogBounds,
};

/// The period of [`Raft::handle_tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The period of [`Raft::audit_peers`].
pub const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// A leader probes once per audit, so this many audits in a row span two missed probes.
const MAX_SILENT_AUDIT_COUNT: u32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub voted_for: Option<Member>,
}

pub struct Startup {
    pub member: Member,
    pub hard_state: HardState,
    pub log: Log,
    /// The current term of the replica that wrote the checkpoint, or 0. It can exceed that of
    /// `hard_state`, and the leader of an earlier term may lack the checkpoint's entries.
    pub checkpoint_term: u64,
    pub live_nodes: Arc<BTreeSet<NodeId>>,
    /// `None` if the replica may have had a newer vote or log than this one (G8). Otherwise the
    /// default id for a new replica, or [`Raft::get_vote_floor`] of its last run in this process.
    pub vote_floor: Option<LogId>,
    /// Differs between starts.
    pub random_seed: u64,
}

/// Work for the driver. The two kinds of write must become durable in order, and are reported to
/// [`Raft::confirm_writes`]. No other effect waits for them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    WriteHardState(HardState),
    /// Replaces the stored log from the first entry's index on.
    WriteEntries(Vec<Entry>),
    Send {
        to: Member,
        message: Message,
    },
    /// Read a prefix of `indexes` and pass it to [`Raft::send_loaded_entries`].
    LoadEntries {
        to: Member,
        indexes: Range<u64>,
    },
}

/// Why nothing was appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    NotLeader,
    /// An election, a handover or a catch-up is in progress. Retry shortly.
    NotReady,
    Overloaded,
    /// No quorum of the live voters has disk space for more data.
    DiskFull,
    /// The change is older than the current configuration.
    Superseded,
}

#[derive(Clone, Debug, Hash)]
enum PendingWrite {
    HardState(HardState),
    Entries { last_index: u64 },
}

/// One replica. After any number of inputs, call [`Raft::take_effects`].
#[derive(Debug)]
#[cfg_attr(test, derive(Clone))]
pub struct Raft {
    member: Member,
    hard_state: HardState,
    durable_hard_state: HardState,
    log: Log,
    pending_writes: VecDeque<PendingWrite>,
    /// Defines all quorums: the newer of the last logged configuration and the decided one.
    configuration: Arc<Configuration>,
    decided_configuration: Option<Arc<Configuration>>,
    /// The highest term in which this replica may have requested votes before it knew the decision.
    last_stale_vote_term: u64,
    leadership: Option<Leadership>,
    following: Following,
    election: Election,
    recovery: Option<Recovery>,
    /// Set while the replica has a restriction.
    recipient_ids: Option<BTreeSet<ReplicaId>>,
    /// The latest candidate from which a restriction has withheld a vote, until a leader is known.
    refused_candidate: Option<Member>,
    /// The highest index that a restricted follower has acknowledged in this term.
    restricted_index: u64,
    live_nodes: Arc<BTreeSet<NodeId>>,
    condition: Condition,
    replicated_index: u64,
    /// The commit index at the last append that contradicted a committed entry.
    contradicted_commit_index: Option<u64>,
    catch_up_index: Option<u64>,
    /// Distinguishes the reports requested since this start.
    nonce: u64,
    random: SmallRng,
    effects: Vec<Effect>,
}

impl Raft {
    pub fn new(startup: Startup) -> Self {
        let mut random = SmallRng::seed_from_u64(startup.random_seed);
        let mut raft = Self {
            member: startup.member,
            hard_state: startup.hard_state,
            durable_hard_state: startup.hard_state,
            configuration: startup.log.get_last_configuration().configuration.clone(),
            log: startup.log,
            pending_writes: VecDeque::new(),
            decided_configuration: None,
            // A candidate requests votes before its term is durable, so a crash can lose one term.
            last_stale_vote_term: startup.hard_state.term.max(startup.checkpoint_term) + 1,
            leadership: None,
            following: Following::default(),
            election: Election::default(),
            recovery: Some(Recovery::new(startup.vote_floor)),
            recipient_ids: None,
            refused_candidate: None,
            restricted_index: 0,
            live_nodes: startup.live_nodes,
            condition: Condition::default(),
            replicated_index: 0,
            contradicted_commit_index: None,
            catch_up_index: None,
            nonce: random.random(),
            random,
            effects: Vec::new(),
        };
        raft.observe_term(startup.checkpoint_term);
        raft.defer_to_first_founder();
        raft.request_reports();
        raft
    }

    pub fn get_term(&self) -> u64 {
        self.hard_state.term
    }

    pub fn get_log(&self) -> &Log {
        &self.log
    }

    pub fn get_configuration(&self) -> &Arc<Configuration> {
        &self.configuration
    }

    pub fn is_leader(&self) -> bool {
        self.leadership.is_some()
    }

    /// Returns the leader of the current term, if it is known and live.
    pub fn get_leader(&self) -> Option<Member> {
        self.is_leader()
            .then_some(self.member)
            .or(self.following.leader)
    }

    /// On the leader, returns whether the commit index covers every committed entry.
    pub fn has_committed_in_term(&self) -> bool {
        self.log.get_commit_id().term == self.get_term()
    }

    /// A recovering replica must not publish this state.
    pub fn get_read_state(&self) -> ReadState {
        let commit_index = self.log.get_commit_index();
        let is_settled = self.configuration == self.log.get_committed_configuration().configuration;
        let has_current_log = self.get_vote_floor() == Some(LogId::default());
        ReadState {
            term: self.get_term(),
            leader: self.get_leader(),
            configuration: self.configuration.clone(),
            needs_new_answers: self.may_term_precede_decision(),
            commit_index: self.has_committed_in_term().then_some(commit_index),
            configuration_id: self.log.get_last_configuration().id,
            log_bounds: LogBounds {
                settled_commit_index: is_settled.then_some(commit_index),
                last_data_index: has_current_log.then_some(self.log.last_data_index),
            },
        }
    }

    /// Returns the index through which every member is known to have the log.
    pub fn get_replicated_index(&self) -> u64 {
        self.replicated_index
    }

    /// Returns the lowest complete commit index that a leader has reported since this start.
    pub fn get_catch_up_index(&self) -> Option<u64> {
        self.catch_up_index
    }

    /// A later `commit_index` is lower only after the recovery from a lost majority.
    fn lower_catch_up_index(&mut self, commit_index: u64) {
        self.catch_up_index = Some(commit_index.min(self.catch_up_index.unwrap_or(u64::MAX)));
    }

    pub fn has_live_quorum(&self) -> bool {
        self.configuration.is_quorum(|voter| self.is_live(voter))
    }

    pub fn handle_message(&mut self, from: Member, Message { term, body }: Message) {
        match body {
            Body::Absent => self.handle_absence(from),
            Body::ReportRequest { nonce } => self.handle_report_request(from, nonce),
            Body::Report { nonce, report } if nonce == self.nonce => {
                self.handle_report(from, term, report)
            }
            Body::StoredLog { nonce, last_id } if nonce == self.nonce => {
                self.handle_stored_log(from, term, last_id)
            }
            Body::Report { .. } | Body::StoredLog { .. } => {}
            Body::Resign if self.is_recovering() => self.observe_term(term),
            _ if self.is_recovering() => self.request_missing_report(from),
            // A pre-vote changes no term, so a partitioned or removed replica disrupts nothing.
            Body::PreVote {
                last_id,
                ignores_preference,
            } => {
                self.handle_pre_vote(from, term, last_id, ignores_preference);
            }
            Body::PreVoteResponse { is_granted } => {
                self.handle_pre_vote_response(from, term, is_granted)
            }
            // The term of the rejection deposes the sender.
            Body::Append(append) if term < self.get_term() => self.reject_append(from, &append),
            _ if term < self.get_term() => {}
            body if term > self.get_term() => {
                self.observe_term(term);
                self.handle_message(from, Message { term, body });
            }
            Body::Vote { last_id } => self.handle_vote(from, last_id),
            Body::VoteGranted { last_id } => self.handle_granted_vote(from, last_id),
            Body::Append(append) => self.handle_append(from, append),
            Body::AppendAccepted {
                received_index,
                durable_index,
                condition,
            } => {
                if let Some(progress) = self.find_progress(from) {
                    progress.record_acceptance(received_index, durable_index, condition);
                }
            }
            Body::RestrictedAppendAccepted {
                received_index,
                durable_index,
                condition,
            } => {
                self.restricted_index = self.restricted_index.max(durable_index);
                let body = Body::AppendAccepted {
                    received_index,
                    durable_index,
                    condition,
                };
                self.handle_message(from, Message { term, body });
            }
            Body::AppendRejected {
                previous_index,
                hint,
                space_level,
            } => {
                self.handle_append_rejection(from, previous_index, hint);
                if let Some(progress) = self.find_progress(from) {
                    progress.condition.space_level = space_level;
                }
            }
            Body::TimeoutNow => self.handle_timeout_now(),
            Body::Resign => self.clear_leader(from),
        }
    }

    /// Reports that the oldest `write_count` unconfirmed writes are durable.
    pub fn confirm_writes(&mut self, write_count: usize) {
        for write in self.pending_writes.drain(..write_count) {
            match write {
                PendingWrite::HardState(hard_state) => self.durable_hard_state = hard_state,
                PendingWrite::Entries { last_index } => self.log.durable_index = last_index,
            }
        }
    }

    pub fn get_live_nodes(&self) -> &Arc<BTreeSet<NodeId>> {
        &self.live_nodes
    }

    /// Sets the nodes that the failure detector does not consider down. The own node is implied.
    pub fn set_live_nodes(&mut self, live_nodes: Arc<BTreeSet<NodeId>>) {
        for progress in self.list_progress_mut() {
            if !live_nodes.contains(&progress.member.node_id) {
                progress.stop_streaming();
            }
        }
        self.live_nodes = live_nodes;
        if let Some(leader) = self
            .following
            .leader
            .filter(|leader| !self.is_live(*leader))
        {
            self.clear_leader(leader);
        }
    }

    /// Reports that messages to `node_id` may have been lost, or that it may have restarted.
    pub fn handle_reconnection(&mut self, node_id: NodeId) {
        for progress in self.list_progress_mut() {
            if progress.member.node_id == node_id {
                progress.restart_probing();
            }
        }
        if let Some(leader) = self
            .following
            .leader
            .filter(|leader| leader.node_id == node_id)
        {
            self.request_report(leader);
        }
        self.repeat_election_requests(node_id);
    }

    /// Returns whether [`Self::handle_tick`] has any effect. An idle, healthy group needs no ticks.
    pub fn needs_ticks(&self) -> bool {
        match &self.leadership {
            Some(leadership) => leadership.handover.is_some(),
            None => self.following.leader.is_none(),
        }
    }

    pub fn handle_tick(&mut self) {
        if self.is_leader() {
            self.tick_handover();
        } else if self.following.leader.is_none() {
            self.tick_election();
            self.tick_recovery();
        }
    }

    /// The safety net for faults that no event reports, such as a leader whose node answers
    /// heartbeats while its replication thread hangs.
    pub fn audit_peers(&mut self) {
        self.audit_followers();
        self.audit_leader();
    }

    /// Resets the audits of `node_id`, which responds although the group's messages are delayed.
    /// Returns the leader, if it is on that node.
    pub fn record_contact(&mut self, node_id: NodeId) -> Option<Member> {
        for progress in self.list_progress_mut() {
            if progress.member.node_id == node_id {
                progress.silent_audit_count = 0;
            }
        }
        let leader = (self.following.leader).filter(|leader| leader.node_id == node_id)?;
        self.following.silent_audit_count = 0;
        Some(leader)
    }

    pub fn set_applied_index(&mut self, index: u64) {
        assert!((self.log.applied_index..=self.log.get_commit_index()).contains(&index));
        self.log.applied_index = index;
    }

    /// Reports that the stored log no longer has the entries through `index`.
    pub fn purge_log(&mut self, index: u64) {
        self.log.purge_prefix(index);
    }

    /// Takes every step that the preceding inputs enable, and returns all effects in order.
    pub fn take_effects(&mut self) -> std::vec::Drain<'_, Effect> {
        self.advance_recovery();
        self.advance_election();
        if self.is_leader() {
            self.advance_leadership();
        } else {
            self.advance_following();
        }
        self.restrict_messages();
        self.effects.drain(..)
    }

    fn handle_absence(&mut self, from: Member) {
        if let Some(progress) = self.find_progress(from) {
            progress.stop_streaming();
        }
        self.clear_leader(from);
        self.record_pre_vote(from, false);
    }

    /// Becomes a follower of `term` if it is newer.
    fn observe_term(&mut self, term: u64) {
        if term > self.get_term() {
            self.enter_term(HardState {
                term,
                voted_for: None,
            });
        }
    }

    fn enter_term(&mut self, hard_state: HardState) {
        self.write_hard_state(hard_state);
        self.leadership = None;
        self.restricted_index = 0;
        self.following = Following::default();
        self.wait_for_new_leader();
    }

    fn write_hard_state(&mut self, hard_state: HardState) {
        if hard_state != self.hard_state {
            self.hard_state = hard_state;
            self.pending_writes
                .push_back(PendingWrite::HardState(hard_state));
            self.effects.push(Effect::WriteHardState(hard_state));
        }
    }

    /// Replaces the log from the first of the non-empty `entries` on.
    fn write_entries(&mut self, entries: Vec<Entry>) {
        let kept_index = entries[0].id.index - 1;
        if kept_index < self.log.get_last_index() {
            self.log.truncate_suffix(kept_index);
            for write in &mut self.pending_writes {
                if let PendingWrite::Entries { last_index } = write {
                    *last_index = kept_index.min(*last_index);
                }
            }
        }
        entries
            .iter()
            .for_each(|entry| self.log.push_entry(entry.clone()));
        self.pending_writes.push_back(PendingWrite::Entries {
            last_index: self.log.get_last_index(),
        });
        self.effects.push(Effect::WriteEntries(entries));
        self.refresh_configuration();
    }

    fn is_live(&self, member: Member) -> bool {
        member == self.member || self.live_nodes.contains(&member.node_id)
    }

    fn send_message(&mut self, to: Member, body: Body) {
        let message = Message {
            term: self.get_term(),
            body,
        };
        self.effects.push(Effect::Send { to, message });
    }

    fn send_to_voters(&mut self, body: Body) {
        for voter in self.configuration.clone().list_voters() {
            if voter != self.member {
                self.send_message(voter, body.clone());
            }
        }
    }
}
