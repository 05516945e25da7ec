//! One replica: the production [`Raft`] and [`ReadQuorum`], and a disk.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use rand::{SeedableRng, rngs::SmallRng};

use super::scenario::{Scenario, has_name};
use crate::*;

/// No scenario needs more. A leader that appends without end would exhaust the memory.
const MAX_ENTRY_COUNT: usize = 16;

/// Something that a replica or the map has done. Its receivers may handle it any number of times.
#[derive(Clone, Debug, Hash)]
pub(super) enum Event {
    Message {
        from: Member,
        to: Member,
        message: Message,
    },
    Change(Change),
    Decision(Decision),
    /// The read arrives with ticket 1, and asks again with each later ticket.
    Query {
        ticket: Ticket,
    },
    Answer {
        from: Member,
        ticket: Ticket,
        answer: Answer,
    },
    Election {
        leader: Member,
        term: u64,
    },
    Commit(Entry),
    Read {
        index: u64,
    },
}

impl Event {
    pub fn is_input_of(&self, member: Member, scenario: &Scenario) -> bool {
        match self {
            Self::Message { to, .. } => *to == member,
            Self::Change(_) | Self::Decision(_) => true,
            Self::Query { .. } => has_name(scenario.answering_replicas, member),
            Self::Answer { .. } => has_name(scenario.reader, member),
            Self::Election { .. } | Self::Commit(_) | Self::Read { .. } => false,
        }
    }
}

/// A step that needs no event.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Action {
    /// Stands for a won pre-vote and for a handover.
    Campaign,
    Write,
    Query,
    Sync,
    /// Forgets the decision and skips the old-disk check. One restart may also lose unsynced writes.
    Restart,
}

impl Action {
    pub const ALL: [Self; 5] = [
        Self::Campaign,
        Self::Write,
        Self::Query,
        Self::Sync,
        Self::Restart,
    ];
}

/// Omits the random generator, which [`Replica::execute_effects`] resets.
impl Hash for Raft {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self {
            member,
            hard_state,
            durable_hard_state,
            log,
            pending_writes,
            configuration,
            decided_configuration,
            last_stale_vote_term,
            leadership,
            following,
            election,
            recovery,
            recipient_ids,
            refused_candidate,
            restricted_index,
            live_nodes,
            condition,
            replicated_index,
            contradicted_commit_index,
            catch_up_index,
            nonce,
            random: _,
            effects,
        } = self;
        (member, hard_state, durable_hard_state, log, pending_writes).hash(hasher);
        (configuration, decided_configuration, last_stale_vote_term).hash(hasher);
        (leadership, following, election, recovery, live_nodes).hash(hasher);
        (recipient_ids, refused_candidate, restricted_index).hash(hasher);
        contradicted_commit_index.hash(hasher);
        (condition, replicated_index, catch_up_index, nonce, effects).hash(hasher);
    }
}

#[derive(Clone, Hash)]
pub(super) struct Replica {
    raft: Raft,
    /// The log from index 1.
    entries: Vec<Entry>,
    pub durable_entries: Vec<Entry>,
    has_lost_writes: bool,
    /// Set once the read has arrived at this replica.
    read_quorum: Option<ReadQuorum>,
    /// The last ticket that this replica has drawn or answered.
    ticket: Ticket,
}

/// A replica after a step, and the events of that step.
pub(super) type Step = (Replica, Vec<Event>);

fn start_raft(
    scenario: &Scenario,
    member: Member,
    hard_state: HardState,
    entries: &[Entry],
) -> Raft {
    let (id, configuration) = (LogId::default(), Arc::new(scenario.build_configuration()));
    let mut configurations = vec![LoggedConfiguration { id, configuration }];
    configurations.extend(entries.iter().filter_map(Entry::to_configuration));
    let terms = Vec::from_iter(entries.iter().map(|entry| entry.id.term));
    let node_ids = scenario.list_members().map(|member| member.node_id);
    Raft::new(Startup {
        member,
        hard_state,
        log: Log::new(id, &terms, 0, configurations),
        checkpoint_term: 0,
        live_nodes: Arc::new(node_ids.collect()),
        vote_floor: Some(id),
        random_seed: 0,
    })
}

/// Returns all replicas, after the first founder has won term 1 and committed its first entry.
pub(super) fn start_replicas(scenario: &Scenario) -> Vec<Replica> {
    let mut replicas = Vec::from_iter(scenario.list_members().map(|member| Replica {
        raft: start_raft(scenario, member, HardState::default(), &[]),
        entries: Vec::new(),
        durable_entries: Vec::new(),
        has_lost_writes: false,
        read_quorum: None,
        ticket: 0,
    }));
    let mut events = replicas[0].execute_effects(true);
    while let Some(Event::Message { from, to, message }) = events.pop() {
        let replica = &mut replicas[to.replica_id.0 as usize];
        replica.raft.handle_message(from, message);
        events.splice(..0, replica.execute_effects(true));
    }
    assert!(replicas[0].raft.is_leader() && replicas[0].raft.has_committed_in_term());
    replicas
}

impl Replica {
    pub fn get_durable_term(&self) -> u64 {
        self.raft.durable_hard_state.term
    }

    pub fn run_action(&self, action: Action, scenario: &Scenario) -> Option<Step> {
        let (member, term) = (self.raft.member, self.raft.get_term());
        let is_syncing = !self.raft.pending_writes.is_empty();
        let is_enabled = match action {
            Action::Restart => {
                has_name(scenario.restarting_replicas, member)
                    && !(is_syncing && self.has_lost_writes)
            }
            Action::Sync => is_syncing,
            _ if is_syncing => false,
            Action::Campaign => has_name(scenario.candidates, member),
            Action::Write => {
                (scenario.may_write)(term, self.entries.len() as u64 + 1)
                    && self
                        .entries
                        .iter()
                        .all(|entry| entry.to_command().is_none())
            }
            Action::Query => has_name(scenario.reader, member) && self.ticket < scenario.max_ticket,
        };
        let mut next = is_enabled.then(|| self.clone())?;
        let mut events = Vec::new();
        match action {
            Action::Campaign => next.raft.handle_timeout_now(),
            Action::Write => drop(next.raft.propose_command(Payload::from_command(&[], &[]))),
            Action::Query => {
                next.ticket += 1;
                (next.read_quorum)
                    .get_or_insert_with(|| self.create_read_quorum())
                    .confirm_read_index(next.ticket);
                events.push(Event::Query {
                    ticket: next.ticket,
                });
            }
            Action::Sync => next.sync_writes(),
            Action::Restart => {
                next.has_lost_writes |= is_syncing;
                next.entries = self.durable_entries.clone();
                next.raft = start_raft(
                    scenario,
                    member,
                    self.raft.durable_hard_state,
                    &next.entries,
                );
            }
        }
        next.complete_step(events, scenario)
    }

    pub fn handle_event(&self, event: &Event, scenario: &Scenario) -> Option<Step> {
        let mut next = self.raft.pending_writes.is_empty().then(|| self.clone())?;
        let mut events = Vec::new();
        match *event {
            // `Raft` would panic before the search reports the second leader with its schedule.
            Event::Message {
                message:
                    Message {
                        term,
                        body: Body::Append(_),
                    },
                ..
            } if self.raft.is_leader() && term == self.raft.get_term() => return None,
            Event::Message {
                from, ref message, ..
            } => next.raft.handle_message(from, message.clone()),
            Event::Change(ref change) => drop(next.raft.propose_change(change)),
            Event::Decision(ref decision) => next.raft.set_decision(decision),
            Event::Query { ticket } if ticket > self.ticket => {
                next.ticket = ticket;
                let (from, answer) = (self.raft.member, self.create_read_quorum().get_answer());
                events.push(Event::Answer {
                    from,
                    ticket,
                    answer,
                });
            }
            Event::Answer {
                from,
                ticket,
                answer,
            } => (next.read_quorum.as_mut()?).record_answer(
                from.replica_id,
                ticket,
                answer,
                self.ticket,
            ),
            _ => return None,
        }
        next.complete_step(events, scenario)
    }

    fn create_read_quorum(&self) -> ReadQuorum {
        ReadQuorum::new(self.raft.member, self.raft.get_read_state(), 0)
    }

    fn sync_writes(&mut self) {
        self.durable_entries = self.entries.clone();
        self.raft.confirm_writes(self.raft.pending_writes.len());
    }

    /// Returns the sent messages.
    fn execute_effects(&mut self, syncs_writes: bool) -> Vec<Event> {
        let (from, mut events) = (self.raft.member, Vec::new());
        loop {
            let effects = Vec::from_iter(self.raft.take_effects());
            self.raft.random = SmallRng::seed_from_u64(0);
            if effects.is_empty() {
                return events;
            }
            for effect in effects {
                match effect {
                    Effect::Send { to, message } => {
                        events.push(Event::Message { from, to, message })
                    }
                    Effect::WriteEntries(entries) => {
                        self.entries.truncate(entries[0].id.index as usize - 1);
                        self.entries.extend(entries);
                        assert!(
                            self.entries.len() <= MAX_ENTRY_COUNT,
                            "the log of {from:?} exceeds {MAX_ENTRY_COUNT} entries"
                        );
                    }
                    Effect::WriteHardState(_) | Effect::LoadEntries { .. } => {}
                }
            }
            if syncs_writes {
                self.sync_writes();
            }
        }
    }

    fn complete_step(mut self, mut events: Vec<Event>, scenario: &Scenario) -> Option<Step> {
        let member = self.raft.member;
        let messages = self.execute_effects(!has_name(scenario.restarting_replicas, member));
        events.extend(messages.into_iter().filter(
            |event| matches!(event, Event::Message { message, .. } if is_delivered(&message.body)),
        ));
        let term = self.raft.get_term();
        if self.raft.is_leader() {
            events.push(Event::Election {
                leader: member,
                term,
            });
            let committed_entries = &self.entries[..self.raft.log.get_commit_index() as usize];
            events.extend(committed_entries.iter().skip(1).cloned().map(Event::Commit));
            for (to, _) in self.raft.list_match_indexes() {
                events.extend(
                    self.list_appends(has_name(scenario.reader, to))
                        .into_iter()
                        .map(|append| {
                            let message = Message {
                                term,
                                body: Body::Append(append),
                            };
                            Event::Message {
                                from: member,
                                to,
                                message,
                            }
                        }),
                );
            }
        }
        if let Some(quorum) = &mut self.read_quorum {
            quorum.set_state(self.raft.get_read_state(), self.ticket);
            events.extend(quorum.get_read_index(1).map(|index| Event::Read { index }));
        }
        // Only the driver reads these, and their values would multiply the states.
        (self.raft.replicated_index, self.raft.catch_up_index) = (0, None);
        (term <= scenario.max_term).then_some((self, events))
    }

    /// Replaces flow control and probing: returns one append for each entry of the leader's term, of
    /// which the first also carries all earlier entries, and optionally one for each commit.
    fn list_appends(&self, reports_commits: bool) -> Vec<Append> {
        let (log, term) = (&self.raft.log, self.raft.get_term());
        let build_append = |previous_index: u64, last_index: u64, commit_index: u64| Append {
            previous_id: log.get_id(previous_index),
            entries: self.entries[previous_index as usize..last_index as usize].to_vec(),
            commit_id: log.get_id(commit_index),
            replicated_index: 0,
            is_log_start: false,
            is_probe: false,
        };
        let (mut appends, mut previous_index) = (Vec::new(), 1);
        for index in (2..=log.get_last_index()).filter(|index| log.get_id(*index).term == term) {
            appends.push(build_append(previous_index, index, 1));
            if reports_commits && index <= log.get_commit_index() {
                appends.push(build_append(index, index, index));
            }
            previous_index = index;
        }
        appends
    }
}

/// [`Action::Campaign`] and [`Replica::list_appends`] stand for the other messages.
fn is_delivered(body: &Body) -> bool {
    matches!(
        body,
        Body::Vote { .. } | Body::VoteGranted { .. } | Body::AppendAccepted { .. }
    )
}
