//! Visits every reachable state of a group, breadth first.

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    history::{History, Violation},
    interner::{Id, Interner},
    replica::{Event, start_replicas},
    scenario::Scenario,
    state_sets::{StateSets, Transition},
};
use crate::Member;

const MAX_REPLICA_COUNT: usize = 5;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    history_id: Id,
    set_ids: [Id; MAX_REPLICA_COUNT],
}

#[derive(Debug, Default)]
pub(super) struct Statistics {
    pub state_count: usize,
    /// The combinations of replica states that the visited states stand for.
    pub combination_count: u128,
    pub has_retired_all_transfers: bool,
    pub has_confirmed_read: bool,
}

pub(super) struct Counterexample {
    pub violation: Violation,
    pub state_count: usize,
    pub events: Vec<Rc<Event>>,
}

#[derive(Default)]
struct Search {
    members: Vec<Member>,
    sets: StateSets,
    histories: Interner<History>,
    recorded_history_ids: FxHashMap<(Id, Id), Result<Id, Violation>>,
    map_transitions: FxHashMap<Id, Rc<[Transition]>>,
    statistics: Statistics,
}

pub(super) fn search_states(scenario: &Scenario) -> Result<Statistics, Counterexample> {
    let mut search = Search {
        members: scenario.list_members().collect(),
        ..Search::default()
    };
    let history_id = search.histories.intern_value(History::new(scenario));
    let mut initial = State {
        history_id,
        ..State::default()
    };
    for (index, replica) in start_replicas(scenario).into_iter().enumerate() {
        initial.set_ids[index] = search.sets.create_set(replica, scenario);
    }
    let mut visited = FxHashSet::from_iter([initial]);
    // Each state, the index of its predecessor, and the events between them.
    let mut queue: Vec<(State, usize, Rc<[Id]>)> = vec![(initial, 0, Rc::default())];
    while let Some(&(state, ..)) = queue.get(search.statistics.state_count) {
        let mut index = search.statistics.state_count;
        search.count_state(state, scenario);
        for (next, event_ids) in search.list_successors(state, scenario) {
            match search.publish_events(next, &event_ids, scenario) {
                Ok(next) => queue.extend(
                    next.filter(|next| visited.insert(*next))
                        .map(|next| (next, index, event_ids)),
                ),
                Err(violation) => {
                    let mut path = event_ids.to_vec();
                    while index > 0 {
                        path.splice(..0, queue[index].2.iter().copied());
                        index = queue[index].1;
                    }
                    let events = path
                        .into_iter()
                        .map(|id| search.sets.events[id].clone())
                        .collect();
                    return Err(Counterexample {
                        violation,
                        state_count: search.statistics.state_count,
                        events,
                    });
                }
            }
        }
    }
    Ok(search.statistics)
}

impl Search {
    fn count_state(&mut self, state: State, scenario: &Scenario) {
        let set_ids = state.set_ids[..self.members.len()].iter();
        let statistics = &mut self.statistics;
        statistics.state_count += 1;
        statistics.combination_count += set_ids
            .map(|id| self.sets.count_states(*id) as u128)
            .product::<u128>();
        statistics.has_retired_all_transfers |=
            self.histories[state.history_id].has_retired_all_transfers(scenario);
    }

    /// Returns the states after one step of the map or of a replica, with its unpublished events.
    fn list_successors(&mut self, state: State, scenario: &Scenario) -> Vec<(State, Rc<[Id]>)> {
        let map_transitions = self
            .map_transitions
            .entry(state.history_id)
            .or_insert_with(|| {
                let steps = self.histories[state.history_id].list_map_steps(scenario);
                Rc::from_iter(steps.into_iter().map(|(history, events)| {
                    let event_ids = events
                        .into_iter()
                        .map(|event| self.sets.events.intern_value(event));
                    (self.histories.intern_value(history), event_ids.collect())
                }))
            });
        let mut successors = Vec::new();
        for (history_id, event_ids) in map_transitions.iter().cloned() {
            successors.push((
                State {
                    history_id,
                    ..state
                },
                event_ids,
            ));
        }
        for index in 0..self.members.len() {
            let transitions = self.sets.list_transitions(state.set_ids[index], scenario);
            for (set_id, event_ids) in transitions.iter().cloned() {
                let mut next = state;
                next.set_ids[index] = set_id;
                successors.push((next, event_ids));
            }
        }
        successors
    }

    /// Returns `None` after a confirmed read, which changes nothing that a later step could use.
    fn publish_events(
        &mut self,
        mut state: State,
        event_ids: &[Id],
        scenario: &Scenario,
    ) -> Result<Option<State>, Violation> {
        for &event_id in event_ids {
            let event = &self.sets.events[event_id];
            let recorded_id = self
                .recorded_history_ids
                .entry((state.history_id, event_id));
            state.history_id = (*recorded_id.or_insert_with(|| {
                let mut history = History::clone(&self.histories[state.history_id]);
                history.record_event(event)?;
                Ok(self.histories.intern_value(history))
            }))?;
            if matches!(**event, Event::Read { .. }) {
                self.statistics.has_confirmed_read = true;
                return Ok(None);
            }
        }
        self.histories[state.history_id].check_state(|voter, id| {
            self.sets
                .is_durable(state.set_ids[voter.replica_id.0 as usize], id)
        })?;
        for &event_id in event_ids {
            for (member, set_id) in self.members.iter().zip(&mut state.set_ids) {
                if self.sets.events[event_id].is_input_of(*member, scenario) {
                    *set_id = self.sets.add_input(*set_id, event_id, scenario);
                }
            }
        }
        Ok(Some(state))
    }
}
