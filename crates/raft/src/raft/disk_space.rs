//! Keeps a group from consuming the disk space that its deletions need.
//!
//! The leader decides, because a follower that refused one entry could not accept the deletions
//! after it.

use liveshard_model::SpaceLevel;

use super::{MAX_SILENT_AUDIT_COUNT, Raft, Rejection};
use crate::{Condition, LogId, Member, Payload};

fn is_out_of_space(condition: Condition) -> bool {
    condition.is_log_full && condition.space_level == SpaceLevel::Exhausted
}

impl Raft {
    /// Like [`Self::propose_command`], for a command that adds stored data.
    pub fn propose_growth(&mut self, payload: Payload) -> Result<LogId, Rejection> {
        self.check_leadership()?;
        if self.has_member_at(SpaceLevel::Low) {
            if !self.has_live_quorum_with(|level| level < Some(SpaceLevel::Low)) {
                return Err(Rejection::DiskFull);
            }
            if !self.has_live_quorum_with(|level| level == Some(SpaceLevel::Sufficient)) {
                return Err(Rejection::Overloaded);
            }
        }
        let id = self.propose_command(payload)?;
        self.leadership
            .as_mut()
            .expect("the replica leads")
            .last_growth_index = id.index;
        Ok(id)
    }

    /// Fails if every quorum needs a voter that has no space for the entries before a new one.
    pub(super) fn check_refused_backlogs(&self) -> Result<(), Rejection> {
        let leadership = self.leadership.as_ref().expect("the replica leads");
        let blocked = self.list_progress().filter(|progress| {
            is_out_of_space(progress.condition)
                && progress.match_index < leadership.last_growth_index
        });
        match self.needs_any_member(blocked.map(|progress| progress.member).collect()) {
            true => Err(Rejection::DiskFull),
            false => Ok(()),
        }
    }

    /// Whether every quorum needs a voter whose disk has no space for any command.
    pub fn lacks_log_space(&self) -> bool {
        let conditions = (self.list_progress())
            .map(|progress| (progress.member, progress.condition))
            .chain([(self.member, self.condition)]);
        let blocked = conditions.filter(|&(_, condition)| is_out_of_space(condition));
        self.is_leader() && self.needs_any_member(blocked.map(|(member, _)| member).collect())
    }

    /// Whether `members` is not empty, and the other live voters form no quorum.
    fn needs_any_member(&self, members: Vec<Member>) -> bool {
        let is_available = |voter| self.is_live(voter) && !members.contains(&voter);
        !members.is_empty() && !self.configuration.is_quorum(is_available)
    }

    pub(super) fn pause_exhausted_members(&mut self) {
        let may_pause = self.has_member_at(SpaceLevel::Exhausted)
            && self.has_live_quorum_with(|level| {
                level.is_some_and(|level| level < SpaceLevel::Exhausted)
            });
        let leadership = self.leadership.as_mut().expect("the replica leads");
        for progress in &mut leadership.progress {
            progress.is_paused = may_pause
                && progress.condition.space_level == SpaceLevel::Exhausted
                && progress.next_index <= leadership.last_growth_index;
        }
    }

    fn has_member_at(&self, level: SpaceLevel) -> bool {
        self.condition.space_level >= level
            || self
                .list_progress()
                .any(|progress| progress.condition.space_level >= level)
    }

    /// The level is `None` for a voter that has reported no shortage, but accepts no entries yet.
    fn has_live_quorum_with(&self, is_included: impl Fn(Option<SpaceLevel>) -> bool) -> bool {
        let find_level = |voter: Member| {
            if voter == self.member {
                return Some(self.condition.space_level);
            }
            let progress = self
                .list_progress()
                .find(|progress| progress.member == voter)?;
            // A replica that does not run, for example because its files do not fit, cannot help.
            if progress.silent_audit_count >= MAX_SILENT_AUDIT_COUNT {
                return Some(SpaceLevel::Exhausted);
            }
            let level = progress.condition.space_level;
            (progress.is_streaming || level >= SpaceLevel::Low).then_some(level)
        };
        self.configuration
            .is_quorum(|voter| self.is_live(voter) && is_included(find_level(voter)))
    }
}
