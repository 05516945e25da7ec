//! Configuration changes.

use std::sync::Arc;

use liveshard_model::TransferId;

use super::{Raft, Rejection};
use crate::{Change, Configuration, Decision, Member, Payload, Stage, configuration::is_majority};

impl Raft {
    /// Appends the configuration of `change`, unless it already is the last one in the log.
    pub fn propose_change(&mut self, change: &Change) -> Result<(), Rejection> {
        self.check_leadership()?;
        let current = &self.configuration;
        let next = change.to_configuration(current);
        if current.get_stage(change.transfer_id) == Some(change.get_stage()) {
            return Ok(());
        }
        if !current.is_older_than(&next) {
            return Err(Rejection::Superseded);
        }
        // Only a decision leaves a joint configuration.
        let is_settled = self.has_committed_in_term()
            && *current == self.log.get_committed_configuration().configuration
            && !current.is_joint();
        if !is_settled || (next.is_joint() && !self.probe_voters(change.transfer_id, &next)) {
            return Err(Rejection::NotReady);
        }
        self.append_configuration(&next);
        Ok(())
    }

    /// Makes the decided voters the effective configuration, unless the log has a newer one.
    pub fn set_decision(&mut self, decision: &Decision) {
        let decided = Arc::new(decision.to_configuration());
        let known = self.decided_configuration.as_ref();
        if known.is_none_or(|known| known.is_older_than(&decided)) {
            self.decided_configuration = Some(decided);
            self.last_stale_vote_term = self.last_stale_vote_term.max(self.get_term());
            self.refresh_configuration();
        }
    }

    /// Returns whether a member may be copying a checkpoint, and will then need the log from there.
    pub fn has_member_catching_up(&self) -> bool {
        !self.configuration.learners.is_empty()
            || self.configuration.is_joint()
            || self.list_progress().any(|progress| {
                self.is_live(progress.member)
                    && !progress.is_paused
                    && !progress.is_caught_up(&self.log)
            })
    }

    /// Returns the newer of `configuration` and the decided one.
    pub(super) fn apply_decision<'a>(
        &'a self,
        configuration: &'a Arc<Configuration>,
    ) -> &'a Arc<Configuration> {
        let decided = self.decided_configuration.as_ref();
        decided
            .filter(|decided| configuration.is_older_than(decided))
            .unwrap_or(configuration)
    }

    pub(super) fn refresh_configuration(&mut self) {
        let effective = self.apply_decision(&self.log.get_last_configuration().configuration);
        if !Arc::ptr_eq(effective, &self.configuration) {
            self.configuration = effective.clone();
        }
    }

    /// Returns the least index whose acknowledgement counts toward the effective configuration. An
    /// acknowledgement of the [`Stage::Finished`] entry was necessarily sent after the decision.
    pub(super) fn get_min_quorum_index(&self) -> u64 {
        let logged = self.log.get_last_configuration();
        (logged.configuration.get_finished_transfer_id()).map_or(0, |_| logged.id.index)
    }

    /// Returns whether the votes of this term are a quorum only by a decision that they may precede.
    /// Votes name the candidate's log, so they cannot precede a decision that is in that log.
    pub(super) fn are_votes_stale(&self, has_voted: impl Fn(Member) -> bool) -> bool {
        let logged = &self.log.get_last_configuration().configuration;
        self.get_term() <= self.last_stale_vote_term && !logged.is_quorum(has_voted)
    }

    /// Returns whether the effective configuration is a decision whose joint entry may have committed
    /// in a later term than the current one.
    pub(super) fn may_term_precede_decision(&self) -> bool {
        let committed = &self.log.get_committed_configuration().configuration;
        (self.configuration.get_finished_transfer_id())
            .is_some_and(|transfer_id| committed.get_stage(transfer_id) < Some(Stage::Joint))
    }

    /// The entry changes no quorum, so it need not wait for an uncommitted joint entry.
    pub(super) fn append_decided_configuration(&mut self) {
        if self.configuration != self.log.get_last_configuration().configuration {
            self.append_configuration(&self.configuration.clone());
        }
    }

    /// Returns whether `joint` could commit without waiting for a catch-up or for a dead voter. A
    /// voter that has just died, or whose disk has stalled, still appears to be caught up, so the
    /// new voters must first make an empty entry durable (F20).
    fn probe_voters(&mut self, transfer_id: TransferId, joint: &Configuration) -> bool {
        let leadership = self.leadership.as_mut().expect("the replica leads");
        let probe = leadership.joint_probe.take();
        if !self.have_voters_caught_up(joint, 0) {
            return false;
        }
        let index = match probe {
            Some((probed_id, index)) if probed_id == transfer_id => index,
            _ => self.append_entry(Payload::default()).index,
        };
        let leadership = self.leadership.as_mut().expect("the replica leads");
        leadership.joint_probe = Some((transfer_id, index));
        self.have_voters_caught_up(joint, index)
    }

    /// Considers every added voter and a majority of the new voters.
    fn have_voters_caught_up(&self, joint: &Configuration, min_durable_index: u64) -> bool {
        let is_caught_up = |voter| {
            (voter == self.member && self.log.durable_index >= min_durable_index)
                || self.list_progress().any(|progress| {
                    progress.member == voter
                        && progress.is_caught_up(&self.log)
                        && progress.match_index >= min_durable_index
                })
        };
        let mut added_voters = joint
            .incoming_voters
            .iter()
            .filter(|voter| !joint.voters.contains(voter));
        added_voters.all(|voter| is_caught_up(*voter))
            && is_majority(&joint.incoming_voters, is_caught_up)
    }

    fn append_configuration(&mut self, configuration: &Configuration) {
        self.append_entry(Payload::from_configuration(configuration));
        self.track_members();
    }
}
