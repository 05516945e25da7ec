//! Decides which reports a restarted replica needs (G8). No duration is an input, so no timeout can
//! lose data. `journal/decisions/old-disks.md` gives the safety argument.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_model::ReplicaId;

use crate::Member;

/// A larger group tolerates two old disks, so the recipients of a restriction may have forgotten too. Its
/// other voters elect a leader without the restarted replica.
pub const MAX_RESTRICTED_VOTER_COUNT: usize = 4;

/// What a node knows about one restarted replica, beyond the messages of its group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Evidence {
    /// The disk has every vote and entry that the replica has ever reported as durable.
    pub is_disk_current: bool,
    /// The newest known configuration has every voter of the current shard map.
    pub has_all_voters: bool,
    /// The size of the largest voter set of that configuration.
    pub voter_count: usize,
    /// The recipients of a restriction that is both on the disk and in the current shard map.
    pub recipient_ids: Option<BTreeSet<ReplicaId>>,
    /// The replicas that have reported since this start, including former voters.
    pub reported_ids: BTreeSet<ReplicaId>,
    /// The voters that do not report, with the cause. Any other voter is awaited.
    pub absences: BTreeMap<Member, Absence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Absence {
    /// The voter's node is down, or does not run the replica. Its log may return.
    Temporary,
    /// An operator or a successor has given up the voter's log.
    Removed,
    /// The voter is the restarted replica itself, and has nobody to ask.
    SoleVoter,
}

impl Evidence {
    /// Whether a restriction makes the report of `voter` unnecessary, even if the disk is old.
    pub fn is_voter_excluded(&self, voter: Member) -> bool {
        self.recipient_ids.as_ref().is_some_and(|ids| {
            ids.is_empty()
                || (self.has_all_voters
                    && self.voter_count <= MAX_RESTRICTED_VOTER_COUNT
                    && !ids.contains(&voter.replica_id)
                    && ids.is_subset(&self.reported_ids))
        })
    }

    /// Whether only a restriction can waive one of the absent voters.
    pub fn needs_restriction(&self) -> bool {
        !(self.absences.values()).all(|&absence| self.is_waived_without_restriction(absence))
    }

    fn is_waived_without_restriction(&self, absence: Absence) -> bool {
        self.is_disk_current || (self.has_all_voters && absence != Absence::Temporary)
    }
}

/// Returns the voters without whose reports the replica may continue.
pub fn list_waived_voters(evidence: &Evidence) -> BTreeSet<Member> {
    let is_waived = |voter, absence| {
        evidence.is_voter_excluded(voter) || evidence.is_waived_without_restriction(absence)
    };
    (evidence.absences.iter())
        .filter(|(voter, absence)| is_waived(**voter, **absence))
        .map(|(voter, _)| *voter)
        .collect()
}
