//! The life cycle of one replica's fences (G8). See `journal/decisions/old-disks.md`.
//!
//! A fence is enforced, then durable in the WAL, then recorded in the shard map. It is widened or
//! released in the map first. So every process enforces each fence that the map may record.

use std::collections::BTreeSet;

use liveshard_model::{Fence, ReplicaId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct FenceState {
    /// The fences that the map records or may come to record.
    stored: Vec<Fence>,
    /// One of `stored`, which this process has created and enforced without interruption.
    candidate: Option<Fence>,
    /// What the latest command of this process has recorded.
    confirmed: Option<Fence>,
    /// An old disk lacks later fences, and the replica must not violate them.
    may_lack_fence: bool,
}

/// The other voters of a replica that takes part in its group.
pub struct PeerVoters {
    pub live_ids: BTreeSet<ReplicaId>,
    pub down_ids: BTreeSet<ReplicaId>,
}

pub struct FencePlan {
    /// What the next command must record.
    pub fence: Option<Fence>,
    /// Whether the replica needs that command, even if it changes no fence.
    pub needs_commit: bool,
}

impl FenceState {
    pub fn new(stored: Vec<Fence>, may_lack_fence: bool) -> Self {
        Self {
            stored,
            may_lack_fence,
            ..Self::default()
        }
    }

    /// Returns what the WAL must hold.
    pub fn get_stored_fences(&self) -> &[Fence] {
        &self.stored
    }

    pub fn get_confirmed_fence(&self) -> Option<&Fence> {
        self.confirmed.as_ref()
    }

    pub fn may_lack_fence(&self) -> bool {
        self.may_lack_fence
    }

    /// Returns the argument of [`crate::Raft::set_recipients`].
    pub fn compute_recipients(&self) -> Option<BTreeSet<ReplicaId>> {
        (self.stored.iter().map(|fence| fence.recipient_ids.clone()))
            .chain(self.may_lack_fence.then(BTreeSet::new))
            .reduce(|first, second| &first & &second)
    }

    /// Whether a fence with `recipient_ids` would be new evidence. While one fence awaits its commit,
    /// only that of a stop may follow, which bounds the stored fences.
    pub fn accepts_candidate(&self, recipient_ids: &BTreeSet<ReplicaId>) -> bool {
        let mut fences = self.candidate.iter().chain(&self.confirmed);
        !self.may_lack_fence
            && !fences.any(|fence| fence.recipient_ids.is_subset(recipient_ids))
            && (recipient_ids.is_empty() || self.stored == self.confirmed.as_slice())
    }

    /// The replica must have completed the old-disk check.
    pub fn add_candidate(&mut self, fence: Fence) {
        self.stored.push(fence.clone());
        self.candidate = Some(fence);
    }

    /// `recorded` is the replica's fence in the record that the command will replace, and
    /// `is_durable` tells whether the stored fences are. Without `peers`, no recipient is added.
    pub fn plan_fence(
        &self,
        recorded: Option<&Fence>,
        is_durable: bool,
        peers: Option<&PeerVoters>,
    ) -> FencePlan {
        let is_stored = |fence: &&Fence| self.stored.iter().any(|stored| stored.id == fence.id);
        let durable_candidate = self.candidate.as_ref().filter(|_| is_durable);
        let mut fence = durable_candidate.or(recorded.filter(is_stored)).cloned();
        if let Some(peers) = peers {
            fence.take_if(|fence| {
                fence.recipient_ids.extend(&peers.live_ids);
                peers.down_ids.is_subset(&fence.recipient_ids)
            });
        }
        let needs_commit = self.may_lack_fence
            || fence.as_ref() != recorded
            || fence != self.confirmed
            || (is_durable && self.stored != fence.as_slice());
        FencePlan {
            fence,
            needs_commit,
        }
    }

    /// Reports that the command with the latest plan has committed.
    pub fn confirm_fence(&mut self, fence: Option<Fence>) {
        *self = Self::new(Vec::from_iter(fence.clone()), false);
        self.confirmed = fence;
    }
}
