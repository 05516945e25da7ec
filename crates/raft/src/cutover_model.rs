//! An exhaustively checked model of the cutover protocol. See `journal/cutover-model.md`.
//!
//! Configurations, their order and their quorums are the production code. The leader's steps mirror
//! `Raft::propose_change` and `plan_step` of `liveshard-transfer`. An election and the copy of one
//! entry are atomic. A candidate may hold any earlier map, which covers stale maps and restarts that
//! forget a decision. No replica has to act, which covers crashes and partitions, and a retired one
//! may act forever.

use std::sync::Arc;

use liveshard_model::{MapVersion, NodeId, ReplicaId, TransferId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::{
    Change, ChangeStep, Configuration, Decision, Member, Stage, configuration::is_majority,
};

const LOG_AGREEMENT: &str = "committed logs never conflict";
const DURABILITY: &str = "G1: each committed write is on a majority of the map's replicas";
const MAP_AGREEMENT: &str = "between transfers, the committed voters are the map's replicas";
const COMPLETION: &str = "G5: any majority of the decided replicas can elect a leader alone";

/// The rules that a test can remove.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CompleteAfterJointCommit,
    RetireAfterFinishedCommit,
    DecideOnce,
    RejectOlderChange,
    IgnoreOlderDecision,
    DecisionReplacesJointQuorum,
}

struct CutoverModel {
    founder_count: usize,
    /// The added and the removed replica of each transfer. An inapplicable one never starts.
    transfers: &'static [(Option<usize>, Option<usize>)],
    max_term: u8,
    removed_rule: Option<Rule>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// `None` stands for a write, or for the entry that starts a term.
    configuration: Option<Arc<Configuration>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    log: Vec<Entry>,
    /// Set on a leader: the length of the prefix that it has committed in its term.
    commit_length: Option<usize>,
    /// The leader's map, or 0.
    map_version: usize,
}

/// Transfer `i` starts in version `3 * i + 1`, is decided in the next one, and is then retired.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The replica set of each map version.
    maps: Arc<Vec<Vec<Member>>>,
    replicas: Vec<Replica>,
    committed_log: Vec<Entry>,
    has_conflict: bool,
    has_written: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// Starts, decides or retires a transfer.
    CommitMap(Vec<Member>),
    RevertDecision,
    Elect {
        candidate: usize,
        voter_mask: u32,
        map_version: usize,
    },
    ReceiveMap {
        leader: usize,
        map_version: usize,
    },
    AppendChange {
        leader: usize,
        configuration: Configuration,
    },
    AppendWrite {
        leader: usize,
    },
    CopyEntry {
        leader: usize,
        follower: usize,
    },
    Commit {
        leader: usize,
        length: usize,
    },
}

fn to_member(index: usize) -> Member {
    Member {
        replica_id: ReplicaId(index as u64),
        node_id: NodeId(index as u64),
    }
}

fn to_index(member: Member) -> usize {
    member.replica_id.0 as usize
}

fn has_member(mask: u32, member: Member) -> bool {
    mask >> to_index(member) & 1 == 1
}

fn count_common_entries(left: &[Entry], right: &[Entry]) -> usize {
    left.iter()
        .zip(right)
        .take_while(|(left, right)| left == right)
        .count()
}

fn has_stage(log: &[Entry], transfer_index: usize, stage: Stage) -> bool {
    let mut configurations = log.iter().flat_map(|entry| &entry.configuration);
    configurations.any(|configuration| {
        configuration.get_stage(TransferId(transfer_index as u64)) == Some(stage)
    })
}

impl Replica {
    fn get_last_id(&self) -> (u8, usize) {
        (
            self.log.last().map_or(0, |entry| entry.term),
            self.log.len(),
        )
    }

    /// Returns the last logged configuration with its index. Every log starts with the founding one.
    fn find_configuration(&self) -> (usize, Arc<Configuration>) {
        let mut entries = self.log.iter().enumerate().rev();
        entries
            .find_map(|(index, entry)| Some((index, entry.configuration.clone()?)))
            .unwrap()
    }

    fn append_entry(&mut self, configuration: Option<Arc<Configuration>>) {
        self.log.push(Entry {
            term: self.term,
            configuration,
        });
    }
}

impl CutoverModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn compute_new_voters(&self, state: &State, transfer_index: usize) -> Option<Vec<Member>> {
        let (added, removed) = *self.transfers.get(transfer_index)?;
        let mut voters = state.maps[3 * transfer_index].clone();
        if let Some(removed) = removed {
            voters.remove(
                voters
                    .iter()
                    .position(|voter| to_index(*voter) == removed)?,
            );
        }
        voters.extend(added.map(to_member));
        (!voters.is_empty()).then_some(voters)
    }

    /// Returns the configuration that `map_version` decides, if it overrides the log of `replica`.
    fn find_decision(
        &self,
        state: &State,
        replica: &Replica,
        map_version: usize,
    ) -> Option<Arc<Configuration>> {
        let decision = (map_version % 3 == 2).then(|| Decision {
            transfer_id: TransferId(map_version as u64 / 3),
            map_version: MapVersion(map_version as u64),
            voters: state.maps[map_version].clone(),
        })?;
        let (decided, logged) = (decision.to_configuration(), replica.find_configuration().1);
        (logged.is_older_than(&decided)
            || !self.has_rule(Rule::IgnoreOlderDecision) && *logged != decided)
            .then(|| Arc::new(decided))
    }

    fn can_elect(
        &self,
        state: &State,
        candidate: usize,
        voter_mask: u32,
        map_version: usize,
    ) -> bool {
        let replica = &state.replicas[candidate];
        let decided = self
            .find_decision(state, replica, map_version)
            .filter(|_| self.has_rule(Rule::DecisionReplacesJointQuorum));
        let configuration = decided.unwrap_or_else(|| replica.find_configuration().1);
        let mut voters = (0..state.replicas.len())
            .map(to_member)
            .filter(|voter| has_member(voter_mask, *voter));
        has_member(voter_mask, to_member(candidate))
            && configuration.is_quorum(|voter| has_member(voter_mask, voter))
            && voters.all(|voter| {
                configuration.has_voter(voter)
                    && state.replicas[to_index(voter)].get_last_id() <= replica.get_last_id()
            })
    }

    /// The conditions are stable, so a report may be delayed for any time.
    fn list_map_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let version = state.maps.len() - 1;
        let transfer_index = version / 3;
        let Some(new_voters) = self.compute_new_voters(state, transfer_index) else {
            return;
        };
        let is_retirable = has_stage(&state.committed_log, transfer_index, Stage::Finished)
            || !self.has_rule(Rule::RetireAfterFinishedCommit);
        if version % 3 != 2 || is_retirable {
            actions.push(Action::CommitMap(state.maps[version].clone()));
        }
        let has_joint = |log| has_stage(log, transfer_index, Stage::Joint);
        let is_reported = (has_joint(&state.committed_log)
            || !self.has_rule(Rule::CompleteAfterJointCommit))
            && self.transfers[transfer_index]
                .0
                .is_none_or(|added| has_joint(&state.replicas[added].log));
        if version % 3 == 1 && is_reported {
            actions.push(Action::CommitMap(new_voters));
        }
        if version % 3 == 2 && !self.has_rule(Rule::DecideOnce) {
            actions.push(Action::RevertDecision);
        }
    }

    /// A step that was planned by any earlier map may reach the leader at any time. The learner
    /// entry changes no quorum and is omitted: a leader may copy entries to any replica.
    fn list_changes(
        &self,
        state: &State,
        leader: usize,
        commit_length: usize,
        actions: &mut Vec<Action>,
    ) {
        let (index, current) = state.replicas[leader].find_configuration();
        if index >= commit_length || current.is_joint() {
            return;
        }
        for version in (1..state.maps.len()).step_by(3) {
            let change = Change {
                transfer_id: TransferId(version as u64 / 3),
                map_version: MapVersion(version as u64),
                step: ChangeStep::EnterJoint(self.compute_new_voters(state, version / 3).unwrap()),
            };
            let configuration = change.to_configuration(&current);
            if current.is_older_than(&configuration) || !self.has_rule(Rule::RejectOlderChange) {
                actions.push(Action::AppendChange {
                    leader,
                    configuration,
                });
            }
        }
    }

    fn list_leader_actions(
        &self,
        state: &State,
        leader: usize,
        commit_length: usize,
        actions: &mut Vec<Action>,
    ) {
        let replica = &state.replicas[leader];
        self.list_changes(state, leader, commit_length, actions);
        let versions = (replica.map_version + 1..state.maps.len())
            .filter(|&version| self.find_decision(state, replica, version).is_some());
        actions.extend(versions.map(|map_version| Action::ReceiveMap {
            leader,
            map_version,
        }));
        actions.extend((!state.has_written).then_some(Action::AppendWrite { leader }));
        for (follower, other) in state.replicas.iter().enumerate() {
            if other.term <= replica.term && !other.log.starts_with(&replica.log) {
                actions.push(Action::CopyEntry { leader, follower });
            }
        }
        // An acknowledgement may arrive after its sender has entered a later term.
        let length = replica.find_configuration().1.get_quorum_value(|voter| {
            count_common_entries(&state.replicas[to_index(voter)].log, &replica.log) as u64
        }) as usize;
        if length > commit_length && replica.log[length - 1].term == replica.term {
            actions.push(Action::Commit { leader, length });
        }
    }

    fn receive_map(&self, state: &mut State, leader: usize, map_version: usize) {
        if let Some(decided) = self.find_decision(state, &state.replicas[leader], map_version) {
            state.replicas[leader].map_version = map_version;
            state.replicas[leader].append_entry(Some(decided));
        }
    }

    fn can_finish_alone(&self, state: &State) -> bool {
        let (version, replica_count) = (state.maps.len() - 1, state.replicas.len());
        let decided = &state.maps[version];
        let decided_mask: u32 = decided.iter().map(|voter| 1 << to_index(*voter)).sum();
        let mut majorities = (0..=decided_mask).filter(|mask| {
            mask & !decided_mask == 0 && is_majority(decided, |voter| has_member(*mask, voter))
        });
        version % 3 != 2
            || majorities.all(|mask| {
                (0..replica_count).any(|candidate| self.can_elect(state, candidate, mask, version))
            })
    }
}

impl State {
    fn are_writes_durable(&self) -> bool {
        let last_write = self
            .committed_log
            .iter()
            .rposition(|entry| entry.configuration.is_none());
        let writes = &self.committed_log[..=last_write.unwrap_or(0)];
        is_majority(self.maps.last().unwrap(), |voter| {
            self.replicas[to_index(voter)].log.starts_with(writes)
        })
    }

    fn has_map_voters(&self) -> bool {
        let mut configurations = self
            .committed_log
            .iter()
            .flat_map(|entry| &entry.configuration);
        let committed = configurations.next_back().unwrap();
        self.maps.len() % 3 != 1
            || !committed.is_joint() && Some(&committed.voters) == self.maps.last()
    }

    fn enter_term(&mut self, index: usize, term: u8) {
        let replica = &mut self.replicas[index];
        (replica.term, replica.commit_length, replica.map_version) = (term, None, 0);
    }
}

impl Model for CutoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founders: Vec<_> = (0..self.founder_count).map(to_member).collect();
        let log = vec![Entry {
            term: 1,
            configuration: Some(Arc::new(Configuration::from_voters(founders.clone()))),
        }];
        let replica_count =
            self.founder_count + self.transfers.iter().flat_map(|(added, _)| added).count();
        let mut replicas = vec![
            Replica {
                term: 1,
                log: log.clone(),
                ..Replica::default()
            };
            replica_count
        ];
        let maps = Arc::new(vec![founders]);
        let create_state = |leader| {
            for (index, replica) in replicas.iter_mut().enumerate() {
                replica.commit_length = (index == leader).then_some(1);
            }
            State {
                maps: maps.clone(),
                replicas: replicas.clone(),
                committed_log: log.clone(),
                has_conflict: false,
                has_written: false,
            }
        };
        // The founders after the second are symmetric to it.
        (0..self.founder_count.min(2)).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_map_actions(state, actions);
        for (index, replica) in state.replicas.iter().enumerate() {
            if let Some(commit_length) = replica.commit_length {
                self.list_leader_actions(state, index, commit_length, actions);
            }
            // Maps without a decision are all equivalent for a candidate.
            for map_version in [0].into_iter().chain((2..state.maps.len()).step_by(3)) {
                let masks = (1..1 << state.replicas.len()).filter(|&mask| {
                    replica.term < self.max_term && self.can_elect(state, index, mask, map_version)
                });
                actions.extend(masks.map(|voter_mask| Action::Elect {
                    candidate: index,
                    voter_mask,
                    map_version,
                }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::CommitMap(voters) => Arc::make_mut(&mut state.maps).push(voters),
            Action::RevertDecision => {
                *Arc::make_mut(&mut state.maps).last_mut()? =
                    previous.maps[previous.maps.len() - 2].clone()
            }
            Action::Elect {
                candidate,
                voter_mask,
                map_version,
            } => {
                let voters = (0..state.replicas.len())
                    .filter(|&index| has_member(voter_mask, to_member(index)));
                let term = voters
                    .clone()
                    .map(|index| previous.replicas[index].term + 1)
                    .max()
                    .filter(|&term| term <= self.max_term)?;
                voters.for_each(|index| state.enter_term(index, term));
                state.replicas[candidate].commit_length = Some(0);
                state.replicas[candidate].append_entry(None);
                self.receive_map(&mut state, candidate, map_version);
            }
            Action::ReceiveMap {
                leader,
                map_version,
            } => self.receive_map(&mut state, leader, map_version),
            Action::AppendChange {
                leader,
                configuration,
            } => state.replicas[leader].append_entry(Some(Arc::new(configuration))),
            Action::AppendWrite { leader } => {
                state.has_written = true;
                state.replicas[leader].append_entry(None);
            }
            Action::CopyEntry { leader, follower } => {
                let Replica { term, log, .. } = &previous.replicas[leader];
                let index = count_common_entries(log, &state.replicas[follower].log);
                state.enter_term(follower, *term);
                state.replicas[follower].log = log[..=index].to_vec();
            }
            Action::Commit { leader, length } => {
                let log = &previous.replicas[leader].log[..length];
                state.replicas[leader].commit_length = Some(length);
                if log.starts_with(&state.committed_log) {
                    state.committed_log = log.to_vec();
                }
                state.has_conflict |= !state.committed_log.starts_with(log);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LOG_AGREEMENT, |_, state| !state.has_conflict),
            Property::<Self>::always(DURABILITY, |_, state| state.are_writes_durable()),
            Property::<Self>::always(COMPLETION, Self::can_finish_alone),
            Property::<Self>::always(MAP_AGREEMENT, |_, state| state.has_map_voters()),
            Property::<Self>::sometimes(
                "all transfers are retired and the replicas have changed",
                |model, state| {
                    state.maps.len() > 3 * model.transfers.len()
                        && state.maps.first() != state.maps.last()
                },
            ),
        ]
    }
}

fn list_models(removed_rule: Option<Rule>) -> [CutoverModel; 5] {
    let create_model = |founder_count, transfers, max_term| CutoverModel {
        founder_count,
        transfers,
        max_term,
        removed_rule,
    };
    [
        create_model(1, &[(Some(1), Some(0))], 4),
        create_model(1, &[(Some(1), None), (None, Some(0))], 3),
        create_model(1, &[(Some(1), Some(0)), (Some(2), Some(1))], 2),
        create_model(2, &[(Some(2), Some(0))], 2),
        create_model(3, &[(Some(3), Some(0))], 2),
    ]
}

#[test]
fn cutover_keeps_its_guarantees_in_every_state() {
    for model in list_models(None) {
        let checker = model.checker().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn removing_any_rule_violates_a_guarantee() {
    for (rule, property) in [
        (Rule::CompleteAfterJointCommit, DURABILITY),
        (Rule::RetireAfterFinishedCommit, MAP_AGREEMENT),
        (Rule::DecideOnce, LOG_AGREEMENT),
        (Rule::RejectOlderChange, MAP_AGREEMENT),
        (Rule::IgnoreOlderDecision, LOG_AGREEMENT),
        (Rule::DecisionReplacesJointQuorum, COMPLETION),
    ] {
        let counterexample = list_models(Some(rule)).into_iter().find_map(|model| {
            let checker = model
                .checker()
                .finish_when(HasDiscoveries::AnyOf([property].into()));
            checker.spawn_bfs().join().discovery(property)
        });
        let actions = counterexample
            .unwrap_or_else(|| panic!("`{property}` holds without {rule:?}"))
            .into_actions();
        println!(
            "without {rule:?}, `{property}` fails after {} steps: {actions:?}",
            actions.len()
        );
    }
}
