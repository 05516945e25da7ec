//! Explores all schedules of one replica's restrictions, with the production `RestrictionState` and
//! `list_waived_voters`. The replica restarts, reboots and returns with any of two disk images,
//! while its metadata commands are delayed and their responses are lost.
//!
//! The log is one write, which commits on the replica and on one of its two peers. No recovery may
//! end without it. The model also has the rules of the boot record and of a rejected watermark, which
//! `liveshard-replication` implements. A transfer may remove the first peer from the voters.

use std::collections::{BTreeSet, VecDeque};

use liveshard_model::{NodeId, QuorumRestriction, ReplicaId};
use liveshard_raft::{Absence, Evidence, Member, PeerVoters, RestrictionState, list_waived_voters};
use rustc_hash::FxHashSet;

const MAX_RESTRICTION_COUNT: u64 = 2;
const PEER_IDS: [ReplicaId; 2] = [ReplicaId(1), ReplicaId(2)];

/// A rule that a run omits, to show that the model needs it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CommandsHaveExpectedVersion,
    RebootedReplicaCommitsFirst,
    RestartedProcessEnforcesRestrictions,
    EvidenceIsConfirmed,
    LastReplicaIdIsFromCurrentMap,
    RejectionClearsBootRecord,
    RemovedRecipientReports,
}

/// What a process knows about the age of its disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Rollback {
    #[default]
    Undetected,
    /// A peer has rejected the watermark, so the process waives no voter.
    Detected,
    /// An operator has accepted the loss for the only replicas of the node, which allows waivers
    /// again. It does not cover the write of this replica.
    Accepted,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    /// Whether the cached map has the replica.
    has_replica: bool,
    has_write: bool,
    restrictions: Vec<QuorumRestriction>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Process {
    restrictions: RestrictionState,
    is_recovering: bool,
    rollback: Rollback,
    /// The restriction of the submitted command, and whether that command has committed.
    command: Option<(Option<QuorumRestriction>, bool)>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    is_replica_created: bool,
    process: Process,
    lacks_boot_record: bool,
    disk: Disk,
    images: [Disk; 2],
    recorded_restriction: Option<QuorumRestriction>,
    /// A command whose sender has stopped waiting, and which can still commit.
    delayed_command: Option<Option<QuorumRestriction>>,
    /// The peer that has the committed write.
    write_peer_id: Option<ReplicaId>,
    restriction_count: u64,
}

#[derive(Default)]
struct Search {
    omitted_rule: Option<Rule>,
    visited_states: FxHashSet<State>,
    pending_states: VecDeque<State>,
    has_lost_write: bool,
    /// The recipient counts of the restrictions by which a rebooted replica has omitted a report.
    used_recipient_counts: BTreeSet<usize>,
    /// Whether a replica that no earlier process has started has omitted a report.
    has_waived_on_first_start: bool,
    has_waived_after_acceptance: bool,
    has_relied_on_removed_recipient: bool,
}

fn list_peer_subsets() -> [BTreeSet<ReplicaId>; 4] {
    [0..0, 0..1, 1..2, 0..2].map(|range| PEER_IDS[range].iter().copied().collect())
}

impl Search {
    fn explore_states(omitted_rule: Option<Rule>) -> Self {
        let mut search = Self {
            omitted_rule,
            pending_states: [State::default()].into(),
            ..Self::default()
        };
        while let Some(state) = search
            .pending_states
            .pop_front()
            .filter(|_| !search.has_lost_write)
        {
            search.explore_faults(&state);
            search.explore_creation(&state);
            if !state.is_replica_created {
                continue;
            }
            search.explore_commands(&state);
            for peer_ids in list_peer_subsets() {
                search.submit_command(&state, &peer_ids);
                match state.process.is_recovering {
                    true => {
                        search.recover_replica(&state, peer_ids.clone(), None);
                        search.recover_replica(&state, peer_ids, Some(PEER_IDS[0]));
                    }
                    false => search.explore_active_replica(&state, peer_ids),
                }
            }
        }
        search
    }

    fn omits_rule(&self, rule: Rule) -> bool {
        self.omitted_rule == Some(rule)
    }

    fn add_successor(&mut self, state: &State, update: impl FnOnce(&mut State)) {
        let mut next = state.clone();
        update(&mut next);
        next.lacks_boot_record &=
            next.process.is_recovering || next.process.restrictions.may_lack_restriction();
        if !next.process.is_recovering {
            next.process.rollback = Rollback::Undetected;
        }
        next.images.sort();
        if self.visited_states.insert(next.clone()) {
            self.pending_states.push_back(next);
        }
    }

    fn explore_faults(&mut self, state: &State) {
        let restrictions = state.process.restrictions.get_stored_restrictions();
        self.add_successor(state, |next| {
            (next.disk.restrictions, next.disk.has_replica) =
                (restrictions.to_vec(), state.is_replica_created);
        });
        for lacks_boot_record in [state.lacks_boot_record, true] {
            self.restart_process(state, &state.disk, lacks_boot_record, Rollback::Undetected);
        }
        for (index, image) in state.images.iter().enumerate() {
            self.add_successor(state, |next| next.images[index] = state.disk.clone());
            self.restart_process(state, image, true, Rollback::Undetected);
            // The image has a matching boot record if the later processes ran on another machine.
            let lacks_boot_record = !self.omits_rule(Rule::RejectionClearsBootRecord);
            self.restart_process(state, image, lacks_boot_record, Rollback::Detected);
        }
        if state.process.rollback == Rollback::Detected {
            self.add_successor(state, |next| next.process.rollback = Rollback::Accepted);
        }
    }

    /// The boot record covers a replica whose id exceeds the last one of a map that it has stored.
    fn explore_creation(&mut self, state: &State) {
        self.add_successor(state, |next| next.is_replica_created = true);
        let is_in_map = match self.omits_rule(Rule::LastReplicaIdIsFromCurrentMap) {
            true => state.disk.has_replica,
            false => state.is_replica_created,
        };
        self.add_successor(state, |next| next.lacks_boot_record &= is_in_map);
    }

    fn restart_process(
        &mut self,
        state: &State,
        disk: &Disk,
        lacks_boot_record: bool,
        rollback: Rollback,
    ) {
        let mut restrictions = disk.restrictions.clone();
        if !lacks_boot_record && self.omits_rule(Rule::RestartedProcessEnforcesRestrictions) {
            restrictions.clear();
        }
        let may_lack_restriction =
            lacks_boot_record && !self.omits_rule(Rule::RebootedReplicaCommitsFirst);
        self.add_successor(state, |next| {
            (next.disk, next.lacks_boot_record) = (disk.clone(), lacks_boot_record);
            next.process = Process {
                restrictions: RestrictionState::new(restrictions, may_lack_restriction),
                is_recovering: true,
                rollback,
                command: None,
            };
        });
    }

    fn explore_active_replica(&mut self, state: &State, peer_ids: BTreeSet<ReplicaId>) {
        let Process {
            restrictions,
            command,
            ..
        } = &state.process;
        if !state.disk.has_replica {
            return;
        }
        if state.write_peer_id.is_none()
            && peer_ids.len() == 1
            && (restrictions.compute_recipients()).is_none_or(|ids| peer_ids.is_subset(&ids))
        {
            self.add_successor(state, |next| {
                (next.disk.has_write, next.write_peer_id) = (true, peer_ids.first().copied());
            });
        }
        if command.is_none()
            && state.restriction_count < MAX_RESTRICTION_COUNT
            && restrictions.accepts_candidate(&peer_ids)
        {
            self.add_successor(state, |next| {
                next.restriction_count += 1;
                next.process.restrictions.add_candidate(QuorumRestriction {
                    id: next.restriction_count,
                    recipient_ids: peer_ids,
                });
            });
        }
    }

    fn submit_command(&mut self, state: &State, live_ids: &BTreeSet<ReplicaId>) {
        let process = &state.process;
        let peers = (!process.is_recovering).then(|| PeerVoters {
            live_ids: live_ids.clone(),
            down_ids: &BTreeSet::from(PEER_IDS) - live_ids,
        });
        let is_durable = state.disk.restrictions == process.restrictions.get_stored_restrictions();
        let plan = (process.restrictions).plan_restriction(
            state.recorded_restriction.as_ref(),
            is_durable,
            peers.as_ref(),
        );
        // Another replica of the node may need the command, so `needs_commit` is no condition.
        self.add_successor(state, |next| {
            next.process
                .command
                .get_or_insert((plan.restriction, false));
        });
    }

    fn explore_commands(&mut self, state: &State) {
        let has_expected_version = !self.omits_rule(Rule::CommandsHaveExpectedVersion);
        if let Some(restriction) = state.delayed_command.clone() {
            self.add_successor(state, |next| {
                (next.recorded_restriction, next.delayed_command) = (restriction, None);
                (next.process.command).take_if(|(_, is_committed)| !*is_committed);
            });
        }
        match state.process.command.clone() {
            Some((restriction, false)) => {
                self.add_successor(state, |next| {
                    (next.process.command, next.delayed_command) =
                        (None, Some(restriction.clone()));
                });
                self.add_successor(state, |next| {
                    next.recorded_restriction = restriction.clone();
                    next.process.command = Some((restriction, true));
                    next.delayed_command.take_if(|_| has_expected_version);
                });
            }
            Some((restriction, true)) => {
                self.add_successor(state, |next| next.process.command = None);
                self.add_successor(state, |next| {
                    next.process.command = None;
                    next.process.restrictions.confirm_restriction(restriction);
                });
            }
            None => {}
        }
    }

    /// The successor of `removed_id` reports and lacks the write, which `removed_id` has committed
    /// as the leader with both other voters. A report of either peer therefore covers that write.
    fn recover_replica(
        &mut self,
        state: &State,
        mut reported_ids: BTreeSet<ReplicaId>,
        removed_id: Option<ReplicaId>,
    ) {
        let restriction = match self.omits_rule(Rule::EvidenceIsConfirmed) {
            true => state.disk.restrictions.first(),
            false => state.process.restrictions.get_confirmed_restriction(),
        };
        let has_write = state.disk.has_write
            || (state.write_peer_id).is_some_and(|id| {
                reported_ids.contains(&id) || (Some(id) == removed_id && !reported_ids.is_empty())
            });
        if self.omits_rule(Rule::RemovedRecipientReports) {
            reported_ids.extend(removed_id);
        }
        let is_absent = |id: &_| !reported_ids.contains(id) && Some(*id) != removed_id;
        let absences = (PEER_IDS.into_iter().filter(is_absent)).map(|replica_id| {
            let node_id = NodeId(replica_id.0);
            (
                Member {
                    replica_id,
                    node_id,
                },
                Absence::Temporary,
            )
        });
        let evidence = Evidence {
            is_disk_current: !state.lacks_boot_record,
            has_all_voters: true,
            voter_count: PEER_IDS.len() + 1,
            recipient_ids: restriction.map(|restriction| restriction.recipient_ids.clone()),
            absences: absences.collect(),
            reported_ids,
        };
        let (rollback, has_waiver) = (state.process.rollback, !evidence.absences.is_empty());
        if (list_waived_voters(&evidence).iter()).eq(evidence.absences.keys())
            && !(has_waiver && rollback == Rollback::Detected)
        {
            self.has_waived_on_first_start |= has_waiver && !state.disk.has_replica;
            self.has_waived_after_acceptance |= has_waiver && rollback == Rollback::Accepted;
            self.has_relied_on_removed_recipient |= has_waiver
                && state.lacks_boot_record
                && (restriction.zip(removed_id))
                    .is_some_and(|(restriction, id)| restriction.recipient_ids.contains(&id));
            self.has_lost_write |= state.write_peer_id.is_some() && !has_write;
            if state.lacks_boot_record && has_waiver {
                (self.used_recipient_counts)
                    .extend(restriction.map(|restriction| restriction.recipient_ids.len()));
            }
            self.add_successor(state, |next| {
                (next.process.is_recovering, next.disk.has_write) = (false, has_write);
            });
        }
    }
}

#[test]
fn no_schedule_loses_a_write_and_both_kinds_of_restriction_end_a_wait() {
    let search = Search::explore_states(None);
    println!("{} states", search.visited_states.len());
    assert!(!search.has_lost_write);
    assert_eq!(search.used_recipient_counts, BTreeSet::from([0, 1]));
    assert!(search.has_waived_on_first_start && search.has_waived_after_acceptance);
    assert!(search.has_relied_on_removed_recipient);
}

#[test]
fn omitting_any_rule_loses_a_write() {
    for rule in [
        Rule::CommandsHaveExpectedVersion,
        Rule::RebootedReplicaCommitsFirst,
        Rule::RestartedProcessEnforcesRestrictions,
        Rule::EvidenceIsConfirmed,
        Rule::LastReplicaIdIsFromCurrentMap,
        Rule::RejectionClearsBootRecord,
        Rule::RemovedRecipientReports,
    ] {
        assert!(
            Search::explore_states(Some(rule)).has_lost_write,
            "{rule:?}"
        );
    }
}
