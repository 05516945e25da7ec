//! Receiving the leader's log.

use super::{Election, MAX_SILENT_AUDIT_COUNT, Raft, leader::CACHE_TARGET_BYTES};
use crate::{Append, Body, Condition, Member};

/// A follower's state within one term.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Following {
    /// Always on a live node.
    pub leader: Option<Member>,
    /// The log equals the leader's through this index.
    received_index: u64,
    acknowledged_index: u64,
    needs_response: bool,
    pub silent_audit_count: u32,
    required_checkpoint_index: Option<u64>,
}

impl Raft {
    /// Returns the leader's purged index while this log does not reach it.
    pub fn get_required_checkpoint_index(&self) -> Option<u64> {
        self.following.required_checkpoint_index
    }

    /// Whether a leader has replaced a committed entry of this log, and no other has continued it since.
    pub fn has_overwritten_entries(&self) -> bool {
        self.contradicted_commit_index == Some(self.log.get_commit_index())
    }

    pub fn get_condition(&self) -> Condition {
        self.condition
    }

    pub fn set_condition(&mut self, condition: Condition) {
        self.following.needs_response |=
            condition != self.condition && self.following.received_index > 0;
        self.condition = condition;
    }

    pub(super) fn handle_append(&mut self, from: Member, mut append: Append) {
        // A former sole voter on an old disk has elected itself. The shard map makes its node rejoin.
        if self.is_leader() && self.get_configuration().list_voters().eq([self.member]) {
            return;
        }
        assert!(
            !self.is_leader(),
            "{from:?} and {:?} both lead term {}",
            self.member,
            self.get_term()
        );
        if self.is_live(from) {
            self.following.leader = Some(from);
            self.election = Election::default();
        } else if self.is_candidate() {
            self.wait_for_new_leader();
        }
        self.following.silent_audit_count = 0;
        if self.contradicts_committed_entries(&append) {
            self.contradicted_commit_index = Some(self.log.get_commit_index());
            return;
        }
        self.replicated_index = append.replicated_index;
        if append.commit_id.term == self.get_term() {
            self.lower_catch_up_index(append.commit_id.index);
        }

        // Committed entries match without a comparison, which matters once they are purged.
        let commit_index = self.log.get_commit_index();
        if append.previous_id.index > commit_index && !self.log.has_id(append.previous_id) {
            if append.is_log_start {
                self.following.required_checkpoint_index = Some(append.previous_id.index);
            }
            return self.reject_append(from, &append);
        }
        self.following.required_checkpoint_index = None;
        let had_entries = !append.entries.is_empty();
        if self.condition.is_log_full {
            // Other entries are small, and a new leader serves no read before its first one commits.
            let command_position = append
                .entries
                .iter()
                .position(|entry| entry.to_command().is_some());
            append
                .entries
                .truncate(command_position.unwrap_or(usize::MAX));
        }
        let end_index = append.previous_id.index + append.entries.len() as u64;
        append
            .entries
            .retain(|entry| entry.id.index > commit_index && !self.log.has_id(entry.id));
        self.following.needs_response |=
            append.is_probe || (had_entries && append.entries.is_empty());
        if !append.entries.is_empty() {
            self.write_entries(append.entries);
        }
        let received_index = self
            .following
            .received_index
            .max(end_index)
            .max(commit_index);
        self.following.received_index = received_index;
        self.log
            .advance_commit_index(append.commit_id.index.min(received_index));
    }

    /// Whether the leader has replaced a committed entry, after a majority of the disks have lost it.
    /// An acknowledgement would then count for entries that this replica lacks.
    fn contradicts_committed_entries(&self, append: &Append) -> bool {
        let commit_id = self.log.get_commit_id();
        (append.entries.iter().map(|entry| entry.id))
            .take_while(|id| id.index <= commit_id.index)
            .chain([append.previous_id, append.commit_id])
            .any(|id| id.index <= commit_id.index && id.term > commit_id.term)
    }

    pub(super) fn reject_append(&mut self, leader: Member, append: &Append) {
        let body = Body::AppendRejected {
            previous_index: append.previous_id.index,
            hint: self.log.find_last_id_within(append.previous_id),
            space_level: self.condition.space_level,
        };
        self.send_message(leader, body);
    }

    /// Starts a pre-vote before the leader's node is reported as down. A leader that is only slow
    /// ends it with its next append, and is replaced only if a quorum suspects it at the same time.
    pub fn suspect_leader(&mut self) {
        if let Some(leader) = self.following.leader {
            self.clear_leader(leader);
        }
    }

    pub(super) fn audit_leader(&mut self) {
        if self.following.leader.is_some() {
            self.following.silent_audit_count += 1;
            if self.following.silent_audit_count >= MAX_SILENT_AUDIT_COUNT {
                self.suspect_leader();
            }
        }
    }

    pub(super) fn advance_following(&mut self) {
        self.log.evict_entries(self.log.applied_index, 0);
        self.log.evict_entries(u64::MAX, CACHE_TARGET_BYTES);
        let following = &mut self.following;
        let durable_index = following.received_index.min(self.log.durable_index);
        if let Some(leader) = following.leader
            && (following.needs_response || durable_index > following.acknowledged_index)
        {
            following.needs_response = false;
            following.acknowledged_index = durable_index;
            let body = Body::AppendAccepted {
                received_index: following.received_index,
                durable_index,
                condition: self.condition,
            };
            self.send_message(leader, body);
        }
    }
}
