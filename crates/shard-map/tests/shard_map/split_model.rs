//! Explores all schedules of one split, with the production transitions of the map.
//!
//! The model has one parent and one of its children, on three nodes that lose power at any time. Both
//! logs are abstract, because `liveshard-raft` checks their protocol. Two writes are sent with any map
//! that has existed, their proposals stay deliverable forever, and their responses can be lost.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use liveshard_model::CollectionId;
use liveshard_shard_map::{ShardMap, SplitCommand, SplitStage, apply_command};

use crate::fixture::*;

/// A rule that a run omits, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ChildWaitsForCutover,
    ChildDeletesForeignPoints,
    CutoverRefusesOlderMaps,
    FeedStartsAtCheckpoint,
    ProvisionalFilesAreDiscarded,
    RetirementNeedsDurableMajority,
    UnknownOutcomeIsNotRerouted,
}

/// How often a state has each write.
type Counts = [u8; 2];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    Write(usize),
    Cutover,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Child {
    #[default]
    Absent,
    /// Has the parent's log through `index`.
    Following {
        counts: Counts,
        index: usize,
        has_foreign_points: bool,
    },
    /// `counts` is the state on which the child's log is applied.
    Serving {
        counts: Counts,
        has_foreign_points: bool,
        is_durable: bool,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    parent_index: usize,
    is_parent_deleted: bool,
    child: Child,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Write {
    is_sent_to_parent: bool,
    /// The parent's deduplication table: whether it has applied the write.
    parent_outcome: Option<bool>,
    is_sent_to_child: bool,
    is_acknowledged: bool,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// An index of `Model::maps`.
    map_index: usize,
    parent_log: Vec<Entry>,
    child_counts: Counts,
    writes: [Write; 2],
    /// Sorted, because the nodes are interchangeable.
    nodes: [Node; 3],
}

struct Model {
    omitted_rule: Option<Rule>,
    parent_id: CollectionId,
    commands: [SplitCommand; 4],
    /// Every map that `commands` can produce in any order.
    maps: Vec<ShardMap>,
    /// By the indexes of a map and of a command that it accepts.
    transitions: BTreeMap<(usize, usize), usize>,
}

fn count_writes(entries: &[Entry]) -> Counts {
    [0, 1].map(|id| {
        entries
            .iter()
            .filter(|&&entry| entry == Entry::Write(id))
            .count() as u8
    })
}

fn is_durable(node: &Node) -> bool {
    matches!(
        node.child,
        Child::Serving {
            is_durable: true,
            ..
        }
    )
}

impl Model {
    fn new(omitted_rule: Option<Rule>) -> Self {
        let mut fixture = Fixture::new(3, 3).with_collection(1, 3);
        let collection_id = fixture.get_shard(0).key.collection_id;
        let shard_count = 2;
        let id = fixture.run_command(
            SplitCommand::Begin {
                collection_id,
                shard_count,
            }
            .into(),
        );
        let (founders, reason) = (fixture.map.splits[&id].founders.clone(), String::new());
        let commands = [
            SplitCommand::Cancel { id, reason },
            SplitCommand::Decide { id, founders },
            SplitCommand::Switch(id),
            SplitCommand::Retire(id),
        ];
        let (mut maps, mut transitions, mut map_index) =
            (vec![fixture.map.clone()], BTreeMap::new(), 0);
        while let Some(map) = maps.get(map_index).cloned() {
            for (command_index, command) in commands.iter().enumerate() {
                if let Ok(next_map) = apply_command(&map, &command.clone().into()) {
                    transitions.insert((map_index, command_index), maps.len());
                    maps.push(next_map);
                }
            }
            map_index += 1;
        }
        Self {
            omitted_rule,
            parent_id: collection_id,
            commands,
            maps,
            transitions,
        }
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn is_switched(&self, state: &State) -> bool {
        !(self.maps[state.map_index].collection_names.values()).any(|&id| id == self.parent_id)
    }

    fn is_retired(&self, state: &State) -> bool {
        !self.maps[state.map_index]
            .collections
            .contains_key(&self.parent_id)
    }

    /// Nodes with a stale map keep the parent's group running after its retirement.
    fn has_parent_quorum(state: &State) -> bool {
        state
            .nodes
            .iter()
            .filter(|node| !node.is_parent_deleted)
            .count()
            >= 2
    }

    fn is_parent_fenced(&self, state: &State) -> bool {
        state.parent_log.contains(&Entry::Cutover) && self.has_rule(Rule::CutoverRefusesOlderMaps)
    }

    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut states = Vec::new();
        let mut add_state = |update: &dyn Fn(&mut State)| {
            let mut next_state = state.clone();
            update(&mut next_state);
            next_state.nodes.sort();
            states.push(next_state);
        };
        for (command_index, command) in self.commands.iter().enumerate() {
            // Reports of readiness can be outdated, so only the retirement has a condition.
            if let Some(&map_index) = self.transitions.get(&(state.map_index, command_index))
                && (!matches!(command, SplitCommand::Retire(_))
                    || state.nodes.iter().filter(|node| is_durable(node)).count() >= 2
                    || !self.has_rule(Rule::RetirementNeedsDurableMajority))
            {
                add_state(&|state| state.map_index = map_index);
            }
        }
        let has_quorum = Self::has_parent_quorum(state);
        if self.is_switched(state) && has_quorum && !state.parent_log.contains(&Entry::Cutover) {
            add_state(&|state| state.parent_log.push(Entry::Cutover));
        }
        for (id, write) in state.writes.iter().enumerate() {
            if !write.is_sent_to_child {
                add_state(&|state| state.writes[id].is_sent_to_parent = true);
            }
            if write.is_sent_to_parent && write.parent_outcome.is_none() && has_quorum {
                let is_applied = !self.is_parent_fenced(state);
                add_state(&|state| {
                    state.writes[id].parent_outcome = Some(is_applied);
                    state
                        .parent_log
                        .extend(is_applied.then_some(Entry::Write(id)));
                });
            }
            if write.parent_outcome == Some(true) {
                add_state(&|state| state.writes[id].is_acknowledged = true);
            }
            let may_take_effect = write.is_sent_to_parent && write.parent_outcome != Some(false);
            let can_reroute = !may_take_effect || !self.has_rule(Rule::UnknownOutcomeIsNotRerouted);
            if self.is_switched(state)
                && !write.is_sent_to_child
                && !write.is_acknowledged
                && can_reroute
                && (state.nodes.iter()).any(|node| matches!(node.child, Child::Serving { .. }))
            {
                add_state(&|state| {
                    (
                        state.writes[id].is_sent_to_child,
                        state.writes[id].is_acknowledged,
                    ) = (true, true);
                    state.child_counts[id] += 1;
                });
            }
        }
        for (index, &node) in state.nodes.iter().enumerate() {
            for next_node in self.list_node_steps(state, node) {
                add_state(&|state| state.nodes[index] = next_node);
            }
        }
        states
    }

    fn list_node_steps(&self, state: &State, node: Node) -> Vec<Node> {
        let (log, map) = (&state.parent_log, &self.maps[state.map_index]);
        let mut nodes = Vec::new();
        let with_child = |child| Node { child, ..node };
        if node.parent_index < log.len() && !node.is_parent_deleted {
            let parent_index = node.parent_index + 1;
            nodes.push(Node {
                parent_index,
                ..node
            });
        }
        if self.is_retired(state) {
            nodes.push(Node {
                parent_index: 0,
                is_parent_deleted: true,
                ..node
            });
        }
        let is_decided = self.is_switched(state)
            || map
                .splits
                .values()
                .any(|split| split.stage != SplitStage::Preparing);
        let mut surviving_child = Child::Absent;
        match node.child {
            Child::Absent => {
                for index in (0..=node.parent_index).filter(|_| !node.is_parent_deleted) {
                    nodes.push(with_child(Child::Following {
                        counts: count_writes(&log[..index]),
                        index: if self.has_rule(Rule::FeedStartsAtCheckpoint) {
                            index
                        } else {
                            node.parent_index
                        },
                        has_foreign_points: true,
                    }));
                }
                let peers = state.nodes.iter().filter(|peer| is_durable(peer));
                nodes.extend(peers.map(|peer| with_child(peer.child)));
            }
            Child::Following {
                counts,
                index,
                has_foreign_points,
            } => {
                let has_cutover = log[..index].contains(&Entry::Cutover);
                nodes.push(with_child(Child::Following {
                    counts,
                    index,
                    has_foreign_points: false,
                }));
                if index < node.parent_index && !has_cutover {
                    let added_counts = count_writes(&log[index..=index]);
                    let counts = [0, 1].map(|id| counts[id] + added_counts[id]);
                    nodes.push(with_child(Child::Following {
                        counts,
                        index: index + 1,
                        has_foreign_points,
                    }));
                }
                let serving_child = Child::Serving {
                    counts,
                    has_foreign_points,
                    is_durable: false,
                };
                if is_decided
                    && (has_cutover || !self.has_rule(Rule::ChildWaitsForCutover))
                    && (!has_foreign_points || !self.has_rule(Rule::ChildDeletesForeignPoints))
                {
                    nodes.push(with_child(serving_child));
                }
                if is_decided
                    && !has_foreign_points
                    && !self.has_rule(Rule::ProvisionalFilesAreDiscarded)
                {
                    surviving_child = serving_child;
                }
            }
            Child::Serving {
                is_durable: true, ..
            } => surviving_child = node.child,
            Child::Serving {
                counts,
                has_foreign_points,
                ..
            } => {
                nodes.push(with_child(Child::Serving {
                    counts,
                    has_foreign_points,
                    is_durable: true,
                }));
            }
        }
        // After a power loss, the parent replays its log.
        nodes.push(Node {
            parent_index: 0,
            ..with_child(surviving_child)
        });
        nodes
    }

    /// Checks every read that could start in `state`. Its barrier gives it the whole log of its group.
    fn check_state(&self, state: &State) -> Result<(), &'static str> {
        let mut results = Vec::new();
        if Self::has_parent_quorum(state) && !self.is_parent_fenced(state) {
            results.push(count_writes(&state.parent_log));
        }
        for node in state.nodes.iter().filter(|_| self.is_switched(state)) {
            match node.child {
                Child::Serving {
                    has_foreign_points: true,
                    ..
                } => return Err("G9: a point is in two shards"),
                Child::Serving { counts, .. } => {
                    results.push([0, 1].map(|id| counts[id] + state.child_counts[id]))
                }
                _ => {}
            }
        }
        for (id, write) in state.writes.iter().enumerate() {
            if results.iter().any(|counts| counts[id] > 1) {
                return Err("G1: a write is applied twice");
            } else if write.is_acknowledged && results.iter().any(|counts| counts[id] == 0) {
                return Err("G2: a read misses an acknowledged write");
            }
        }
        match Self::has_parent_quorum(state)
            || state.nodes.iter().filter(|node| is_durable(node)).count() >= 2
        {
            true => Ok(()),
            false => Err("G1: the parent's writes are not on a majority"),
        }
    }

    /// Returns the number of states. Also checks that the split can end from each of them.
    fn explore_states(&self) -> Result<usize, &'static str> {
        let (mut predecessors, mut queue) = (
            BTreeMap::from([(State::default(), Vec::new())]),
            VecDeque::from([State::default()]),
        );
        while let Some(state) = queue.pop_front() {
            self.check_state(&state)?;
            for next_state in self.list_successors(&state) {
                if !predecessors.contains_key(&next_state) {
                    queue.push_back(next_state.clone());
                }
                predecessors
                    .entry(next_state)
                    .or_default()
                    .push(state.clone());
            }
        }
        let has_ended = |state: &&State| {
            self.maps[state.map_index].splits.is_empty()
                && (!self.is_switched(state) || state.nodes.iter().all(is_durable))
        };
        let mut pending_states = Vec::from_iter(predecessors.keys().filter(has_ended));
        let mut live_states = BTreeSet::from_iter(pending_states.clone());
        while let Some(state) = pending_states.pop() {
            pending_states.extend(
                predecessors[state]
                    .iter()
                    .filter(|&state| live_states.insert(state)),
            );
        }
        match live_states.len() == predecessors.len() {
            true => Ok(predecessors.len()),
            false => Err("the split cannot end"),
        }
    }
}

#[test]
fn split_keeps_the_guarantees_and_can_end_in_every_schedule() {
    let model = Model::new(None);
    assert_eq!(
        model.maps.len(),
        5,
        "a cancellation, or the three other commands in order"
    );
    let state_count = model.explore_states().unwrap();
    println!("{state_count} states");
    assert!(state_count > 10_000);
}

#[test]
fn each_rule_of_the_split_is_needed() {
    for (rule, guarantee) in [
        (Rule::ChildWaitsForCutover, "G2"),
        (Rule::ChildDeletesForeignPoints, "G9"),
        (Rule::CutoverRefusesOlderMaps, "G2"),
        (Rule::FeedStartsAtCheckpoint, "G2"),
        (Rule::ProvisionalFilesAreDiscarded, "G2"),
        (Rule::RetirementNeedsDurableMajority, "G1"),
        (Rule::UnknownOutcomeIsNotRerouted, "G1"),
    ] {
        let violation = Model::new(Some(rule)).explore_states().unwrap_err();
        assert!(violation.starts_with(guarantee), "{rule:?}: {violation}");
    }
}
