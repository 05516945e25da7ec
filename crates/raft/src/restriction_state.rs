//! The life cycle of one replica's restrictions (G8). See `journal/decisions/old-disks.md`.
//!
//! A restriction is enforced, then durable in the WAL, then recorded in the shard map. It is widened or
//! released in the map first. So every process enforces each restriction that the map may record.

use std::collections::BTreeSet;

use liveshard_model::{QuorumRestriction, ReplicaId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RestrictionState {
    /// The restrictions that the map records or may come to record.
    stored: Vec<QuorumRestriction>,
    /// One of `stored`, which this process has created and enforced without interruption.
    candidate: Option<QuorumRestriction>,
    /// What the latest command of this process has recorded.
    confirmed: Option<QuorumRestriction>,
    /// An old disk lacks later restrictions, and the replica must not violate them.
    may_lack_restriction: bool,
}

/// The other voters of a replica that takes part in its group.
pub struct PeerVoters {
    pub live_ids: BTreeSet<ReplicaId>,
    pub down_ids: BTreeSet<ReplicaId>,
}

pub struct RestrictionPlan {
    /// What the next command must record.
    pub restriction: Option<QuorumRestriction>,
    /// Whether the replica needs that command, even if it changes no restriction.
    pub needs_commit: bool,
}

impl RestrictionState {
    pub fn new(stored: Vec<QuorumRestriction>, may_lack_restriction: bool) -> Self {
        Self {
            stored,
            may_lack_restriction,
            ..Self::default()
        }
    }

    /// Returns what the WAL must hold.
    pub fn get_stored_restrictions(&self) -> &[QuorumRestriction] {
        &self.stored
    }

    pub fn get_confirmed_restriction(&self) -> Option<&QuorumRestriction> {
        self.confirmed.as_ref()
    }

    pub fn may_lack_restriction(&self) -> bool {
        self.may_lack_restriction
    }

    /// Returns the argument of [`crate::Raft::set_recipients`].
    pub fn compute_recipients(&self) -> Option<BTreeSet<ReplicaId>> {
        (self
            .stored
            .iter()
            .map(|restriction| restriction.recipient_ids.clone()))
        .chain(self.may_lack_restriction.then(BTreeSet::new))
        .reduce(|first, second| &first & &second)
    }

    /// Whether a restriction with `recipient_ids` would be new evidence. While one restriction awaits its commit,
    /// only that of a stop may follow, which bounds the stored restrictions.
    pub fn accepts_candidate(&self, recipient_ids: &BTreeSet<ReplicaId>) -> bool {
        let mut restrictions = self.candidate.iter().chain(&self.confirmed);
        !self.may_lack_restriction
            && !restrictions.any(|restriction| restriction.recipient_ids.is_subset(recipient_ids))
            && (recipient_ids.is_empty() || self.stored == self.confirmed.as_slice())
    }

    /// The replica must have completed the old-disk check.
    pub fn add_candidate(&mut self, restriction: QuorumRestriction) {
        self.stored.push(restriction.clone());
        self.candidate = Some(restriction);
    }

    /// `recorded` is the replica's restriction in the record that the command will replace, and
    /// `is_durable` tells whether the stored restrictions are. Without `peers`, no recipient is added.
    pub fn plan_restriction(
        &self,
        recorded: Option<&QuorumRestriction>,
        is_durable: bool,
        peers: Option<&PeerVoters>,
    ) -> RestrictionPlan {
        let is_stored = |restriction: &&QuorumRestriction| {
            self.stored.iter().any(|stored| stored.id == restriction.id)
        };
        let durable_candidate = self.candidate.as_ref().filter(|_| is_durable);
        let mut restriction = durable_candidate.or(recorded.filter(is_stored)).cloned();
        if let Some(peers) = peers {
            restriction.take_if(|restriction| {
                restriction.recipient_ids.extend(&peers.live_ids);
                peers.down_ids.is_subset(&restriction.recipient_ids)
            });
        }
        let needs_commit = self.may_lack_restriction
            || restriction.as_ref() != recorded
            || restriction != self.confirmed
            || (is_durable && self.stored != restriction.as_slice());
        RestrictionPlan {
            restriction,
            needs_commit,
        }
    }

    /// Reports that the command with the latest plan has committed.
    pub fn confirm_restriction(&mut self, restriction: Option<QuorumRestriction>) {
        *self = Self::new(Vec::from_iter(restriction.clone()), false);
        self.confirmed = restriction;
    }
}
