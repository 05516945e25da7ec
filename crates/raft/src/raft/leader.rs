//! Appending, replicating and committing entries.

use liveshard_model::{NodeId, TransferId};

use super::{Effect, MAX_SILENT_AUDIT_COUNT, Raft, Rejection, handover::Handover};
use crate::{Body, Entry, LogId, MAX_APPEND_BYTES, Member, Message, Payload, progress::Progress};

/// Above this cache size, a slow member or a follower's apply loop reads the stored log instead.
pub(super) const CACHE_TARGET_BYTES: usize = 8 << 20;
/// A leader caches all its unapplied entries, and rejects proposals above this size.
const MAX_UNAPPLIED_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Leadership {
    /// The other members of the effective and of the committed configuration. A departing member
    /// thus learns that its removal has committed.
    pub progress: Vec<Progress>,
    pub handover: Option<Handover>,
    /// No later entry adds stored data.
    pub last_growth_index: u64,
    /// A transfer, and the entry that its new voters must acknowledge before its joint stage.
    pub joint_probe: Option<(TransferId, u64)>,
}

impl Raft {
    /// Appends a command. It takes effect if and only if an entry with the returned id commits.
    pub fn propose_command(&mut self, payload: Payload) -> Result<LogId, Rejection> {
        self.check_leadership()?;
        self.check_refused_backlogs()?;
        if self.condition.is_log_full || self.log.get_cached_bytes() > MAX_UNAPPLIED_BYTES {
            return Err(Rejection::Overloaded);
        }
        Ok(self.append_entry(payload))
    }

    /// Appends the entry that makes a deferred command visible. It is small, so a full log accepts it too.
    pub fn propose_release(&mut self) -> Result<LogId, Rejection> {
        self.check_leadership()?;
        Ok(self.append_entry(Payload::create_release()))
    }

    /// Completes an [`Effect::LoadEntries`]. `entries` may be empty or outdated.
    pub fn send_loaded_entries(&mut self, to: Member, entries: Vec<Entry>) {
        let mut all_progress = self
            .leadership
            .iter_mut()
            .flat_map(|leadership| &mut leadership.progress);
        let Some(progress) = all_progress.find(|progress| progress.member == to) else {
            return;
        };
        progress.is_loading = false;
        if entries.last().is_some_and(|last| self.log.has_id(last.id))
            && entries[0].id.index == progress.next_index
            && progress.next_index > self.log.get_purged_index()
            && progress.can_send_entries(&self.log)
        {
            let append = progress.build_append(&self.log, entries, self.replicated_index);
            self.send_message(to, Body::Append(append));
        }
    }

    /// A member on a node that `is_congested` gets one message at a time, and an entry above
    /// [`MAX_APPEND_BYTES`] only through [`Effect::LoadEntries`], which the driver can delay.
    pub fn throttle_members(&mut self, is_congested: impl Fn(NodeId) -> bool) {
        for progress in (self.leadership.iter_mut()).flat_map(|leadership| &mut leadership.progress)
        {
            progress.is_throttled = is_congested(progress.member.node_id);
        }
    }

    /// Returns whether `member` has been sent the entry at `index`, and may still acknowledge it.
    pub fn is_entry_in_flight(&self, member: Member, index: u64) -> bool {
        self.is_live(member)
            && self.list_progress().any(|progress| {
                progress.member == member
                    && progress.is_streaming
                    && (progress.match_index + 1..progress.next_index).contains(&index)
            })
    }

    /// A leader keeps its unapplied entries, because their size limits further proposals.
    pub fn evict_cached_entries(&mut self) {
        let last_index = match self.is_leader() {
            true => self.log.applied_index,
            false => u64::MAX,
        };
        self.log.evict_entries(last_index, 0);
    }

    /// On the leader, returns the index through which each other member has the log durably.
    pub fn list_match_indexes(&self) -> impl Iterator<Item = (Member, u64)> {
        self.list_progress()
            .map(|progress| (progress.member, progress.match_index))
    }

    /// Ends the leadership within the term, and lets the followers start a failover.
    pub fn resign_leadership(&mut self) {
        self.step_down();
        self.wait_for_new_leader();
    }

    pub(super) fn audit_followers(&mut self) {
        for progress in self.list_progress_mut() {
            progress.needs_probe = true;
            progress.silent_audit_count = progress.silent_audit_count.saturating_add(1);
        }
        let is_silent = |voter| {
            self.list_progress().any(|progress| {
                progress.member == voter && progress.silent_audit_count >= MAX_SILENT_AUDIT_COUNT
            })
        };
        if !self.configuration.is_quorum(|voter| !is_silent(voter)) {
            self.step_down();
        }
    }

    fn step_down(&mut self) {
        if let Some(leadership) = self.leadership.take() {
            for progress in leadership.progress {
                self.send_message(progress.member, Body::Resign);
            }
        }
    }

    /// Returns [`Rejection::NotReady`] during this replica's election or handover.
    pub fn check_leadership(&self) -> Result<(), Rejection> {
        match self.is_leader() {
            true if self.is_handing_over() => Err(Rejection::NotReady),
            true => Ok(()),
            false if self.is_candidate() && self.has_live_quorum() => Err(Rejection::NotReady),
            false => Err(Rejection::NotLeader),
        }
    }

    pub(super) fn become_leader(&mut self) {
        self.leadership = Some(Leadership {
            last_growth_index: self.log.get_last_index(),
            ..Leadership::default()
        });
        self.append_entry(Payload::default());
        self.track_members();
    }

    pub(super) fn append_entry(&mut self, payload: Payload) -> LogId {
        let id = LogId {
            term: self.get_term(),
            index: self.log.get_last_index() + 1,
        };
        self.write_entries(vec![Entry { id, payload }]);
        id
    }

    /// Restores the invariant of [`Leadership::progress`].
    pub(super) fn track_members(&mut self) {
        let tracked = &mut self
            .leadership
            .as_mut()
            .expect("the replica leads")
            .progress;
        let committed = &self.log.get_committed_configuration().configuration;
        let list_members = || {
            self.configuration
                .list_members()
                .chain(committed.list_members())
        };
        tracked.retain(|progress| list_members().any(|member| member == progress.member));
        for member in list_members().filter(|member| *member != self.member) {
            if tracked.iter().all(|progress| progress.member != member) {
                tracked.push(Progress::new(member, self.log.get_last_index()));
            }
        }
    }

    pub(super) fn list_progress(&self) -> impl Iterator<Item = &Progress> {
        self.leadership
            .iter()
            .flat_map(|leadership| &leadership.progress)
    }

    pub(super) fn list_progress_mut(&mut self) -> impl Iterator<Item = &mut Progress> {
        self.leadership
            .iter_mut()
            .flat_map(|leadership| &mut leadership.progress)
    }

    pub(super) fn find_progress(&mut self, member: Member) -> Option<&mut Progress> {
        self.list_progress_mut()
            .find(|progress| progress.member == member)
    }

    pub(super) fn handle_append_rejection(
        &mut self,
        from: Member,
        previous_index: u64,
        hint: LogId,
    ) {
        let probe_index = self.log.find_last_id_within(hint).index;
        // While probing, only the rejection of the latest probe is current.
        if let Some(progress) = self.find_progress(from)
            && (progress.is_streaming || previous_index + 1 == progress.next_index)
        {
            progress.stop_streaming();
            progress.silent_audit_count = 0;
            progress.next_index = probe_index + 1;
            // A member that rejects the purged index needs a checkpoint; only audits probe it.
            progress.needs_probe = probe_index != previous_index;
        }
    }

    pub(super) fn advance_leadership(&mut self) {
        if !self.has_live_quorum() {
            return self.step_down();
        }
        self.append_decided_configuration();
        let committed_configuration_id = self.log.get_committed_configuration().id;
        self.advance_commit();
        self.pause_exhausted_members();
        self.replicate_entries();
        if self.log.get_committed_configuration().id != committed_configuration_id {
            self.track_members();
        }
        self.advance_handover();
    }

    fn advance_commit(&mut self) {
        let quorum_index = self.configuration.get_quorum_value(|voter| {
            if voter == self.member {
                return self.log.durable_index;
            }
            let progress = self
                .list_progress()
                .find(|progress| progress.member == voter);
            progress.expect("every voter is tracked").match_index
        });
        let quorum_index = quorum_index.min(self.get_commit_limit());
        if quorum_index > self.log.get_commit_index()
            && quorum_index >= self.get_min_quorum_index()
            && self.log.get_id(quorum_index).term == self.get_term()
        {
            self.log.advance_commit_index(quorum_index);
            self.lower_catch_up_index(quorum_index);
        }
    }

    fn replicate_entries(&mut self) {
        let match_indexes = self.list_progress().map(|progress| progress.match_index);
        self.replicated_index = match_indexes.fold(self.log.get_commit_index(), u64::min);
        let (term, log) = (self.get_term(), &self.log);
        let mut evictable_index = log.applied_index;
        for progress in &mut self
            .leadership
            .as_mut()
            .expect("the replica leads")
            .progress
        {
            let to = progress.member;
            if !self.live_nodes.contains(&to.node_id) {
                continue;
            }
            if progress.next_index <= log.get_purged_index() {
                progress.restart_probing();
                progress.next_index = log.get_purged_index() + 1;
            }
            let build_effect = |progress: &mut Progress, entries| {
                let body = Body::Append(progress.build_append(log, entries, self.replicated_index));
                Effect::Send {
                    to,
                    message: Message { term, body },
                }
            };
            while progress.can_send_entries(log) {
                let indexes = progress.next_index..log.get_last_index() + 1;
                let entries = log.get_cached_entries(indexes.clone(), MAX_APPEND_BYTES);
                progress.is_loading = entries.last().is_none_or(|entry| {
                    progress.is_throttled && entry.get_byte_count() > MAX_APPEND_BYTES
                });
                self.effects.push(match progress.is_loading {
                    true => Effect::LoadEntries { to, indexes },
                    false => build_effect(progress, entries),
                });
            }
            if progress.needs_empty_append(log) {
                self.effects.push(build_effect(progress, Vec::new()));
            }
            if progress.is_streaming && progress.next_index >= log.get_first_cached_index() {
                evictable_index = evictable_index.min(progress.next_index - 1);
            }
        }
        self.log.evict_entries(evictable_index, 0);
        self.log
            .evict_entries(self.log.applied_index, CACHE_TARGET_BYTES);
    }
}
