//! Keeps a group from consuming the disk space that its deletions need.
//!
//! The leader decides, because a follower that refused one entry could not accept the deletions
//! after it.

use liveshard_model::SpaceLevel;

use super::{MAX_SILENT_AUDIT_COUNT, Raft, Rejection};
use crate::{LogId, Member, Payload};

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
        let list_blocked_members = || {
            let blocked = self.list_progress().filter(|progress| {
                progress.condition.is_log_full
                    && progress.condition.space_level == SpaceLevel::Exhausted
                    && progress.match_index < leadership.last_growth_index
            });
            blocked.map(|progress| progress.member)
        };
        let can_append =
            |voter| self.is_live(voter) && list_blocked_members().all(|member| member != voter);
        match list_blocked_members().next().is_none() || self.configuration.is_quorum(can_append) {
            true => Ok(()),
            false => Err(Rejection::DiskFull),
        }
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
