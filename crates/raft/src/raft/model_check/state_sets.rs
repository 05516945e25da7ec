//! Merges the states of a replica that the other replicas cannot distinguish.
//!
//! An event can be handled at any later time, so a step that produces no new event affects nobody
//! else. The search therefore tracks for each replica the set of states that its events so far allow,
//! as in the subset construction of an automaton. Every combination of states from these sets is
//! reachable, so the reduction neither hides nor invents a schedule.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    interner::{Id, Interner},
    replica::{Action, Event, Replica},
    scenario::Scenario,
};
use crate::LogId;

#[derive(Clone, Default, Hash)]
struct StateSet {
    /// Sorted, and closed under the steps that produce only `output_ids`.
    replica_ids: Vec<Id>,
    input_ids: BTreeSet<Id>,
    output_ids: BTreeSet<Id>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Input {
    Action(Action),
    Event(Id),
}

/// The next replica or set, and the events that lead to it.
pub(super) type Transition = (Id, Rc<[Id]>);

/// All sets, with a cache for each operation on them.
#[derive(Default)]
pub(super) struct StateSets {
    pub events: Interner<Event>,
    replicas: Interner<Replica>,
    sets: Interner<StateSet>,
    steps: FxHashMap<(Id, Input), Option<Transition>>,
    extended_set_ids: FxHashMap<(Id, Id), Id>,
    transitions: FxHashMap<Id, Rc<[Transition]>>,
    durabilities: FxHashMap<(Id, LogId), bool>,
}

impl StateSets {
    pub fn create_set(&mut self, replica: Replica, scenario: &Scenario) -> Id {
        let replica_ids = vec![self.replicas.intern_value(replica)];
        self.close_set(
            StateSet {
                replica_ids,
                ..StateSet::default()
            },
            scenario,
        )
    }

    pub fn count_states(&self, set_id: Id) -> usize {
        self.sets[set_id].replica_ids.len()
    }

    /// Returns whether `id` is on the disk in every state of the set.
    pub fn is_durable(&mut self, set_id: Id, id: LogId) -> bool {
        *self.durabilities.entry((set_id, id)).or_insert_with(|| {
            self.sets[set_id].replica_ids.iter().all(|&replica_id| {
                (self.replicas[replica_id].durable_entries.iter()).any(|entry| entry.id == id)
            })
        })
    }

    pub fn add_input(&mut self, set_id: Id, event_id: Id, scenario: &Scenario) -> Id {
        if let Some(extended_id) = self.extended_set_ids.get(&(set_id, event_id)) {
            return *extended_id;
        }
        let mut set = StateSet::clone(&self.sets[set_id]);
        set.input_ids.insert(event_id);
        let extended_id = self.close_set(set, scenario);
        self.extended_set_ids
            .insert((set_id, event_id), extended_id);
        extended_id
    }

    /// Returns the steps that produce new events.
    pub fn list_transitions(&mut self, set_id: Id, scenario: &Scenario) -> Rc<[Transition]> {
        if let Some(transitions) = self.transitions.get(&set_id) {
            return transitions.clone();
        }
        let set = self.sets[set_id].clone();
        let mut successors = BTreeMap::<Vec<Id>, Vec<Id>>::new();
        for &replica_id in &set.replica_ids {
            self.visit_steps(replica_id, &set, scenario, |next_id, event_ids| {
                let new_ids = Vec::from_iter(
                    event_ids
                        .iter()
                        .copied()
                        .filter(|id| !set.output_ids.contains(id)),
                );
                if !new_ids.is_empty() {
                    successors.entry(new_ids).or_default().push(next_id);
                }
            });
        }
        let transitions = Rc::from_iter(successors.into_iter().map(|(event_ids, replica_ids)| {
            let mut next = StateSet {
                replica_ids,
                ..StateSet::clone(&set)
            };
            next.output_ids.extend(&event_ids);
            (self.close_set(next, scenario), event_ids.into())
        }));
        self.transitions.insert(set_id, transitions.clone());
        transitions
    }

    fn close_set(&mut self, mut set: StateSet, scenario: &Scenario) -> Id {
        // A replica ignores the messages of earlier terms, and never sends them again.
        let terms = set
            .replica_ids
            .iter()
            .map(|id| self.replicas[*id].get_durable_term());
        let min_term = terms.min().expect("a set has a state");
        for event_ids in [&mut set.input_ids, &mut set.output_ids] {
            event_ids.retain(|id| match &*self.events[*id] {
                Event::Message { message, .. } => message.term >= min_term,
                _ => true,
            });
        }
        let mut reached_ids = FxHashSet::from_iter(set.replica_ids.drain(..));
        let mut pending_ids = Vec::from_iter(reached_ids.iter().copied());
        while let Some(replica_id) = pending_ids.pop() {
            set.replica_ids.push(replica_id);
            self.visit_steps(replica_id, &set, scenario, |next_id, event_ids| {
                if !reached_ids.contains(&next_id)
                    && event_ids.iter().all(|id| set.output_ids.contains(id))
                {
                    reached_ids.insert(next_id);
                    pending_ids.push(next_id);
                }
            });
        }
        set.replica_ids.sort_unstable();
        self.sets.intern_value(set)
    }

    fn visit_steps(
        &mut self,
        replica_id: Id,
        set: &StateSet,
        scenario: &Scenario,
        mut visit: impl FnMut(Id, &[Id]),
    ) {
        let events = set.input_ids.iter().copied().map(Input::Event);
        for input in events.chain(Action::ALL.map(Input::Action)) {
            let step = self.steps.entry((replica_id, input)).or_insert_with(|| {
                let replica = &self.replicas[replica_id];
                let (next, events) = match input {
                    Input::Action(action) => replica.run_action(action, scenario),
                    Input::Event(event_id) => {
                        replica.handle_event(&self.events[event_id], scenario)
                    }
                }?;
                let event_ids = BTreeSet::from_iter(
                    events
                        .into_iter()
                        .map(|event| self.events.intern_value(event)),
                );
                Some((self.replicas.intern_value(next), Rc::from_iter(event_ids)))
            });
            if let Some((next_id, event_ids)) = step {
                visit(*next_id, event_ids);
            }
        }
    }
}
