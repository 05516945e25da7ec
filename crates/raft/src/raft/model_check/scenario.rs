//! The bounds of one check. Replicas are named by the letters from A on, and sets of them by strings.

use liveshard_model::{MapVersion, NodeId, ReplicaId, TransferId};

use crate::{Change, ChangeStep, Configuration, Member};

/// The rules of the map that a test can remove.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum MapRule {
    CompleteAfterJointCommit,
    RetireAfterFinishedCommit,
    DecideOnce,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Scenario {
    /// A leads term 1.
    pub founders: &'static str,
    /// The added and the removed replicas of each transfer. The first one is running, and its
    /// learners have caught up.
    pub transfers: &'static [(&'static str, &'static str)],
    pub may_abort: bool,
    pub max_term: u64,
    pub candidates: &'static str,
    pub restarting_replicas: &'static str,
    /// Whether a leader whose log has no command may append one with this term and index.
    pub may_write: fn(u64, u64) -> bool,
    /// The replica at which one read may arrive, if any.
    pub reader: &'static str,
    pub answering_replicas: &'static str,
    /// How often the read may ask `answering_replicas`.
    pub max_ticket: u64,
    pub removed_rule: Option<MapRule>,
}

impl Scenario {
    pub fn list_members(&self) -> impl Iterator<Item = Member> {
        let added = self
            .transfers
            .iter()
            .flat_map(|(added, _)| parse_members(added));
        parse_members(self.founders).chain(added)
    }

    pub fn build_configuration(&self) -> Configuration {
        let learners = parse_members(self.transfers[0].0).collect();
        let founding = Configuration::from_voters(parse_members(self.founders).collect());
        build_change(1, ChangeStep::AddLearners(learners)).to_configuration(&founding)
    }
}

/// A transfer's id is the map version that started it.
pub(super) fn build_change(started_version: u64, step: ChangeStep) -> Change {
    Change {
        transfer_id: TransferId(started_version),
        map_version: MapVersion(started_version),
        step,
    }
}

pub(super) fn parse_members(names: &str) -> impl Iterator<Item = Member> {
    let numbers = names.bytes().map(|name| u64::from(name - b'A'));
    numbers.map(|number| Member {
        replica_id: ReplicaId(number),
        node_id: NodeId(number),
    })
}

pub(super) fn has_name(names: &str, member: Member) -> bool {
    parse_members(names).any(|named| named == member)
}
