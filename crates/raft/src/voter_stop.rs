//! Proves the orderly stop of a metadata voter, whose group may have no quorum to record a fence
//! (G8). See `journal/rack-reboot.md`.
//!
//! A later process takes part only once enough witnesses have heard it. Every set of witnesses that
//! confirms the stop has one of those, so no later process has voted or acknowledged an entry.

use std::collections::BTreeSet;

use liveshard_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Configuration, Member};

/// A smaller group has no quorum without a voter.
const MIN_VOTER_COUNT: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoterStop {
    pub process_id: u64,
    /// All other nodes at the time of the stop.
    witness_ids: BTreeSet<NodeId>,
    voters: BTreeSet<Member>,
}

impl VoterStop {
    pub fn new(
        process_id: u64,
        witness_ids: BTreeSet<NodeId>,
        configuration: &Configuration,
    ) -> Option<Self> {
        (!configuration.is_joint() && configuration.voters.len() >= MIN_VOTER_COUNT).then(|| Self {
            process_id,
            witness_ids,
            voters: configuration.list_voters().collect(),
        })
    }

    pub fn has_voter_on(&self, node_id: NodeId) -> bool {
        self.voters.iter().any(|voter| voter.node_id == node_id)
    }

    /// Returns the witnesses that have not heard a later process, unless that process may take part.
    /// A start without this stop needs the same witnesses, for a waiver or for their reports.
    pub fn list_awaited_witnesses(&self, has_heard: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let silent_ids = Vec::from_iter(
            self.witness_ids
                .iter()
                .copied()
                .filter(|&id| !has_heard(id)),
        );
        match self.exceeds_silent_limits(&silent_ids) {
            true => silent_ids,
            false => Vec::new(),
        }
    }

    /// `is_confirming` returns whether a witness has heard the stopped process, has kept running, and
    /// has heard no other one before the current process. A confirming voter must have reported, so
    /// that `configuration`, the newest known one, has each committed change of the voters.
    pub fn is_confirmed(
        &self,
        configuration: &Configuration,
        is_confirming: impl Fn(NodeId) -> bool,
    ) -> bool {
        let confirming_ids = Vec::from_iter(
            self.witness_ids
                .iter()
                .copied()
                .filter(|&id| is_confirming(id)),
        );
        BTreeSet::from_iter(configuration.list_voters()) == self.voters
            && self.exceeds_silent_limits(&confirming_ids)
    }

    /// Whether a process that the witnesses `silent_ids` have not heard must stay passive: they are
    /// most of the witnesses, and their voters form a quorum with the stopped replica.
    fn exceeds_silent_limits(&self, silent_ids: &[NodeId]) -> bool {
        let silent_voters =
            (self.voters.iter()).filter(|voter| silent_ids.contains(&voter.node_id));
        2 * silent_ids.len() > self.witness_ids.len()
            && 2 * (silent_voters.count() + 1) > self.voters.len()
    }
}
