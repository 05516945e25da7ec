//! The state outside the replicas: the shard map, and what the invariants must remember.

use std::collections::BTreeMap;

use liveshard_model::{MapVersion, TransferId};

use super::{
    replica::Event,
    scenario::{MapRule, Scenario, build_change, has_name, parse_members},
};
use crate::{ChangeStep, Decision, Entry, LogId, Member, Stage};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Violation {
    TwoLeadersInOneTerm,
    ConflictingCommits,
    /// G1: a committed entry is not durable on a majority of the map's replicas.
    CommitWithoutMajority,
    /// G2: a read index is below a command or a configuration that committed before the read arrived.
    StaleRead,
    /// Between transfers, the committed voters are not the map's replicas.
    VotersDifferFromMap,
}

#[derive(Clone, Hash)]
pub(super) struct History {
    /// Transfer `i` starts in version `3 * i + 1`, is decided in the next one, and is then retired.
    map_version: u64,
    voters: Vec<Member>,
    /// The voters of the outcome that the current transfer does not have, or not yet.
    other_voters: Vec<Member>,
    /// By index, after the first entry.
    committed_entries: BTreeMap<u64, Entry>,
    leaders: BTreeMap<u64, Member>,
    min_read_index: u64,
}

impl History {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            map_version: 0,
            voters: parse_members(scenario.founders).collect(),
            other_voters: Vec::new(),
            committed_entries: BTreeMap::new(),
            leaders: BTreeMap::new(),
            min_read_index: 0,
        }
    }

    pub fn has_retired_all_transfers(&self, scenario: &Scenario) -> bool {
        self.map_version == 3 * scenario.transfers.len() as u64
    }

    /// Returns each next state of the map, with the events that it allows. The conditions are
    /// stable, so a report may be delayed for any time.
    pub fn list_map_steps(&self, scenario: &Scenario) -> Vec<(Self, Vec<Event>)> {
        let is_removed = |rule| scenario.removed_rule == Some(rule);
        let next = Self {
            map_version: self.map_version + 1,
            ..self.clone()
        };
        let mut steps = Vec::new();
        match self.map_version % 3 {
            0 => steps.extend(next.start_transfer(scenario)),
            1 => {
                if self.has_committed(Stage::Joint) || is_removed(MapRule::CompleteAfterJointCommit)
                {
                    steps.push(next.clone().decide_transfer(true));
                }
                steps.extend(scenario.may_abort.then(|| next.decide_transfer(false)));
            }
            _ => {
                if self.has_committed(Stage::Finished)
                    || is_removed(MapRule::RetireAfterFinishedCommit)
                {
                    steps.push((next, Vec::new()));
                }
                steps.extend(
                    is_removed(MapRule::DecideOnce).then(|| self.clone().decide_transfer(true)),
                );
            }
        }
        steps
    }

    pub fn record_event(&mut self, event: &Event) -> Result<(), Violation> {
        let violation = match event {
            Event::Election { leader, term } => (self.leaders.entry(*term).or_insert(*leader)
                != leader)
                .then_some(Violation::TwoLeadersInOneTerm),
            Event::Commit(entry) => {
                let previous = self.committed_entries.insert(entry.id.index, entry.clone());
                previous
                    .filter(|previous| previous != entry)
                    .map(|_| Violation::ConflictingCommits)
            }
            Event::Query { ticket: 1 } => {
                let last_data = self
                    .committed_entries
                    .values()
                    .rfind(|entry| !entry.payload.0.is_empty());
                self.min_read_index = last_data.map_or(0, |entry| entry.id.index);
                None
            }
            Event::Read { index } => (*index < self.min_read_index).then_some(Violation::StaleRead),
            _ => None,
        };
        violation.map_or(Ok(()), Err)
    }

    pub fn check_state(
        &self,
        mut is_durable: impl FnMut(Member, LogId) -> bool,
    ) -> Result<(), Violation> {
        if let Some((_, entry)) = self.committed_entries.last_key_value()
            && let holders = self
                .voters
                .iter()
                .filter(|voter| is_durable(**voter, entry.id))
            && holders.count() <= self.voters.len() / 2
        {
            return Err(Violation::CommitWithoutMajority);
        }
        if self.map_version.is_multiple_of(3)
            && let Some(logged) = self
                .committed_entries
                .values()
                .rev()
                .find_map(Entry::to_configuration)
            && (logged.configuration.is_joint() || logged.configuration.voters != self.voters)
        {
            return Err(Violation::VotersDifferFromMap);
        }
        Ok(())
    }

    fn get_transfer_id(&self) -> TransferId {
        TransferId(self.map_version / 3 * 3 + 1)
    }

    fn has_committed(&self, stage: Stage) -> bool {
        let mut configurations = self
            .committed_entries
            .values()
            .filter_map(Entry::to_configuration);
        configurations
            .any(|logged| logged.configuration.get_stage(self.get_transfer_id()) == Some(stage))
    }

    fn start_transfer(mut self, scenario: &Scenario) -> Option<(Self, Vec<Event>)> {
        let (added, removed) = scenario.transfers.get(self.map_version as usize / 3)?;
        let kept_voters = self
            .voters
            .iter()
            .filter(|voter| !has_name(removed, **voter));
        self.other_voters = kept_voters.copied().chain(parse_members(added)).collect();
        let mut steps = vec![ChangeStep::EnterJoint(self.other_voters.clone())];
        if !added.is_empty() {
            steps.push(ChangeStep::AddLearners(parse_members(added).collect()));
        }
        let changes = steps
            .into_iter()
            .map(|step| build_change(self.map_version, step));
        let events = changes.map(Event::Change).collect();
        (!self.other_voters.is_empty()).then_some((self, events))
    }

    fn decide_transfer(mut self, swaps_voters: bool) -> (Self, Vec<Event>) {
        if swaps_voters {
            std::mem::swap(&mut self.voters, &mut self.other_voters);
        }
        let decision = Decision {
            transfer_id: self.get_transfer_id(),
            map_version: MapVersion(self.map_version),
            voters: self.voters.clone(),
        };
        (self, vec![Event::Decision(decision)])
    }
}
