//! Decides which reports a restarted replica needs (G8). No duration is an input, so no timeout can
//! lose data. `journal/old-disks.md` gives the safety argument.

use std::collections::{BTreeMap, BTreeSet};

use crate::Member;

/// What a node knows about one restarted replica, beyond the messages of its group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Evidence {
    /// The disk has every vote and entry that the replica has ever reported as durable.
    pub is_disk_current: bool,
    /// The newest known configuration has every voter of the current shard map.
    pub has_all_voters: bool,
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

/// Returns the voters without whose reports the replica may continue.
pub fn list_waived_voters(evidence: &Evidence) -> BTreeSet<Member> {
    let is_waived = |absence: Absence| {
        evidence.is_disk_current || (evidence.has_all_voters && absence != Absence::Temporary)
    };
    (evidence.absences.iter())
        .filter(|(_, absence)| is_waived(**absence))
        .map(|(voter, _)| *voter)
        .collect()
}
