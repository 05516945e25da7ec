//! Group membership and the rules for changing it.

use liveshard_model::{MapVersion, NodeId, ReplicaId, TransferId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub replica_id: ReplicaId,
    pub node_id: NodeId,
}

/// The members of a group. A configuration takes effect when it is appended to the log.
///
/// The order of a voter list is the order of preference for leadership among equal logs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    /// In a joint configuration, the old voters.
    pub voters: Vec<Member>,
    /// The new voters of a joint configuration; empty otherwise.
    pub incoming_voters: Vec<Member>,
    pub learners: Vec<Member>,
    /// The change that produced this configuration; `None` for the founding one.
    pub origin: Option<Origin>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    pub transfer_id: TransferId,
    pub map_version: MapVersion,
    pub stage: Stage,
}

/// The configurations of one transfer, in log order. The first two are optional.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    Learner,
    Joint,
    Finished,
}

/// A step of an undecided transfer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    pub transfer_id: TransferId,
    /// Any map version in which the transfer is running.
    pub map_version: MapVersion,
    pub step: ChangeStep,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ChangeStep {
    AddLearners(Vec<Member>),
    /// Requires majorities of both the current voters and these, until a [`Decision`] arrives.
    EnterJoint(Vec<Member>),
}

/// The outcome of a transfer, as committed in the shard map.
///
/// Safety requires that a transfer has one decision, that the new voters are decided only after the
/// joint configuration has committed, and that the next transfer starts only after this one's
/// [`Stage::Finished`] has committed. Every quorum that can still form then contains a majority of
/// `voters`, so that majority may act alone. This holds only for responses that are sent after the
/// decision: earlier votes, acknowledgements and read answers can belong to a term that a quorum
/// without such a majority has ended. See `journal/decisions/raft-core.md`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Decision {
    pub transfer_id: TransferId,
    /// The map version that completed or aborted the transfer.
    pub map_version: MapVersion,
    /// The new voters after completion, the old voters after an abort.
    pub voters: Vec<Member>,
}

impl Configuration {
    pub fn from_voters(voters: Vec<Member>) -> Self {
        assert!(!voters.is_empty(), "a configuration has at least one voter");
        Self {
            voters,
            ..Self::default()
        }
    }

    pub fn is_joint(&self) -> bool {
        !self.incoming_voters.is_empty()
    }

    /// Returns the stage that `transfer_id` has reached, if it produced this configuration.
    pub fn get_stage(&self, transfer_id: TransferId) -> Option<Stage> {
        let origin = self.origin?;
        (origin.transfer_id == transfer_id).then_some(origin.stage)
    }

    /// Returns the transfer whose decision produced this configuration.
    pub(crate) fn get_finished_transfer_id(&self) -> Option<TransferId> {
        let origin = self.origin?;
        (origin.stage == Stage::Finished).then_some(origin.transfer_id)
    }

    /// Returns each voter of either set once, new voters first.
    pub fn list_voters(&self) -> impl Iterator<Item = Member> {
        let is_only_old = |voter: &&Member| !self.incoming_voters.contains(voter);
        let old_voters = self.voters.iter().filter(is_only_old);
        self.incoming_voters.iter().chain(old_voters).copied()
    }

    pub fn list_members(&self) -> impl Iterator<Item = Member> {
        self.list_voters().chain(self.learners.iter().copied())
    }

    pub fn has_voter(&self, member: Member) -> bool {
        self.voters.contains(&member) || self.incoming_voters.contains(&member)
    }

    pub fn has_member(&self, member: Member) -> bool {
        self.has_voter(member) || self.learners.contains(&member)
    }

    /// Returns whether the included voters are a majority of every voter set.
    pub fn is_quorum(&self, is_included: impl Fn(Member) -> bool) -> bool {
        self.list_voter_sets()
            .all(|voters| is_majority(voters, &is_included))
    }

    /// Returns the highest value that a quorum has reached.
    pub fn get_quorum_value(&self, get_value: impl Fn(Member) -> u64) -> u64 {
        // Quadratic in the voter count, which is small, and free of allocations.
        self.list_voters().map(&get_value).fold(0, |best, value| {
            let is_better = value > best && self.is_quorum(|voter| get_value(voter) >= value);
            if is_better { value } else { best }
        })
    }

    pub(crate) fn list_voter_sets(&self) -> impl Iterator<Item = &[Member]> {
        [&self.voters[..], &self.incoming_voters[..]]
            .into_iter()
            .filter(|voters| !voters.is_empty())
    }

    /// Returns whether `next` may follow this configuration. This is the guard against a delayed
    /// step and against a leader whose map is older than its log.
    pub(crate) fn is_older_than(&self, next: &Self) -> bool {
        match (self.origin, next.origin) {
            (Some(current), Some(next)) if current.transfer_id == next.transfer_id => {
                current.stage < next.stage
            }
            (Some(current), Some(next)) => current.map_version < next.map_version,
            (_, next) => next.is_some(),
        }
    }
}

impl Change {
    pub fn get_stage(&self) -> Stage {
        match self.step {
            ChangeStep::AddLearners(_) => Stage::Learner,
            ChangeStep::EnterJoint(_) => Stage::Joint,
        }
    }

    /// Returns the configuration that this step makes of `current`.
    pub(crate) fn to_configuration(&self, current: &Configuration) -> Configuration {
        let (learners, incoming_voters) = match &self.step {
            ChangeStep::AddLearners(learners) => (learners.clone(), Vec::new()),
            ChangeStep::EnterJoint(voters) => {
                assert!(!voters.is_empty(), "{self:?} has no voter");
                (Vec::new(), voters.clone())
            }
        };
        Configuration {
            voters: current.voters.clone(),
            incoming_voters,
            learners,
            origin: Some(Origin {
                transfer_id: self.transfer_id,
                map_version: self.map_version,
                stage: self.get_stage(),
            }),
        }
    }
}

impl Decision {
    pub(crate) fn to_configuration(&self) -> Configuration {
        Configuration {
            origin: Some(Origin {
                transfer_id: self.transfer_id,
                map_version: self.map_version,
                stage: Stage::Finished,
            }),
            ..Configuration::from_voters(self.voters.clone())
        }
    }
}

pub(crate) fn is_majority(voters: &[Member], is_included: impl Fn(Member) -> bool) -> bool {
    voters.iter().filter(|voter| is_included(**voter)).count() > voters.len() / 2
}
