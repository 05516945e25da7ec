//! Leadership transfer.
//!
//! The leader pauses proposals, and signals its successor only when the whole log is committed and
//! on the successor's disk. No proposal therefore ends with an unknown outcome, unless the commit
//! waits for the leader's own stalled disk.

use liveshard_model::ReplicaId;

use super::Raft;
use crate::{Body, Member};

/// The longest pause of proposals.
const PAUSE_TICKS: u32 = 10;
/// The least interval between attempts, so that a failing handover does not block all writes.
const ATTEMPT_INTERVAL_TICKS: u32 = 30;

#[derive(Clone, Debug, Hash)]
pub(super) struct Handover {
    successor: Member,
    tick_count: u32,
    is_signalled: bool,
}

impl Raft {
    /// Starts a handover to `target`, or to the most advanced voter. Does nothing unless this
    /// replica leads, has made no recent attempt, and the successor has caught up.
    pub fn start_handover(&mut self, target: Option<ReplicaId>) {
        let Some(leadership) = self
            .leadership
            .as_mut()
            .filter(|leadership| leadership.handover.is_none())
        else {
            return;
        };
        let is_removed = !self.configuration.has_voter(self.member);
        leadership.handover = leadership
            .progress
            .iter()
            .filter(|progress| {
                target.is_none_or(|target| target == progress.member.replica_id)
                    && self.configuration.has_voter(progress.member)
                    && progress.is_caught_up(&self.log)
                    && (is_removed || !progress.condition.avoids_leadership)
            })
            .max_by_key(|progress| progress.match_index)
            .map(|progress| Handover {
                successor: progress.member,
                tick_count: 0,
                is_signalled: false,
            });
    }

    /// Returns whether a handover has paused proposals.
    pub fn is_handing_over(&self) -> bool {
        let handover = self
            .leadership
            .as_ref()
            .and_then(|leadership| leadership.handover.as_ref());
        handover.is_some_and(|handover| handover.tick_count < PAUSE_TICKS)
    }

    /// Restarts the pause of a handover whose successor has not been signalled.
    pub fn extend_handover(&mut self) {
        let is_paused = self.is_handing_over();
        let handover = (self.leadership.as_mut()).and_then(|leader| leader.handover.as_mut());
        if let Some(handover) = handover.filter(|handover| is_paused && !handover.is_signalled) {
            handover.tick_count = 0;
        }
    }

    /// On the leader, returns whether the voters that accept the leadership form a quorum without it.
    pub fn has_quorum_of_successors(&self) -> bool {
        self.configuration.is_quorum(|voter| {
            self.list_progress().any(|progress| {
                progress.member == voter
                    && progress.match_index > 0
                    && !progress.condition.avoids_leadership
            })
        })
    }

    pub fn are_all_voters_live(&self) -> bool {
        (self.configuration.list_voters()).all(|voter| self.is_live(voter))
    }

    pub(super) fn tick_handover(&mut self) {
        let leadership = self.leadership.as_mut().expect("the replica leads");
        leadership.handover.take_if(|handover| {
            handover.tick_count += 1;
            handover.tick_count >= ATTEMPT_INTERVAL_TICKS
        });
    }

    pub(super) fn advance_handover(&mut self) {
        let is_removed =
            !self.configuration.has_voter(self.member) && !self.log.has_uncommitted_configuration();
        if is_removed || self.condition.avoids_leadership {
            self.start_handover(None);
        }
        let last_index = self.log.get_last_index();
        if !self.is_handing_over() {
            return;
        }
        let leadership = self.leadership.as_mut().expect("the replica leads");
        let handover = leadership
            .handover
            .as_mut()
            .expect("a handover is in progress");
        let is_disk_stalled = self.condition.avoids_leadership
            && self.log.durable_index < last_index
            && handover.tick_count >= PAUSE_TICKS / 2;
        if self.log.get_commit_index() < last_index && !is_disk_stalled {
            return;
        }
        let successor = handover.successor;
        let mut all_progress = leadership.progress.iter();
        if all_progress
            .any(|progress| progress.member == successor && progress.match_index == last_index)
            && !std::mem::replace(&mut handover.is_signalled, true)
        {
            self.send_message(successor, Body::TimeoutNow);
        }
    }
}
