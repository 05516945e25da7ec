//! The replicas of one group, the network between them, and the random schedule.

mod faults;
mod lost_disks;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_model::NodeId;
use liveshard_raft::{
    Answer, Condition, Configuration, Decision, Effect, LogId, LoggedConfiguration, Member,
    Message, Payload, Raft, ReadQuorum, Rejection, Stage,
};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::{
    checker::Checker,
    network::{Delivery, Network},
    replica::{Checkpoint, Disk, Replica},
    shard_map::{MAX_MEMBER_COUNT, MAX_VOTER_COUNT, ShardMap},
};

const MAX_CONVERGENCE_TICKS: usize = 400;
const TICKS_PER_AUDIT: usize = 20;
const NO_VOTE_FLOOR: Option<LogId> = Some(LogId { term: 0, index: 0 });
/// Proposed only after the faults have ended.
const FINAL_VALUE: u64 = 0;
const MAJORITY_VALUE: u64 = 1;

/// The faults of a run.
#[derive(Clone, Copy, PartialEq)]
pub enum FaultMix {
    Crashes,
    CrashesAndOldDisks,
    /// No failure detector reports a stall, so replicas keep the responses that they have received.
    Stalls,
    /// Any minority of up to nine fixed voters has old disks or is removed. No leader notices a partition.
    LostDisks,
}

pub struct Group {
    pub checker: Checker,
    random: SmallRng,
    map: ShardMap,
    replicas: BTreeMap<Member, Replica>,
    network: Network,
    all_nodes: Arc<BTreeSet<NodeId>>,
    /// Messages between these and the other replicas are lost.
    isolated_members: BTreeSet<Member>,
    /// `None` in a run without old disks.
    disk_images: Option<BTreeMap<Member, Disk>>,
    /// The replicas that have returned with an old disk and have not caught up.
    outdated_members: BTreeSet<Member>,
    /// Voters that are gone with their disks, and that every replica waives.
    removed_members: BTreeSet<Member>,
    fault_mix: FaultMix,
    fault_probability: f64,
}

impl Group {
    pub fn new(seed: u64, fault_mix: FaultMix) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let founder_counts = match fault_mix {
            // With fewer voters, nobody is elected without the leader.
            FaultMix::Stalls => 3..=MAX_VOTER_COUNT,
            FaultMix::LostDisks => 5..=9,
            _ => 1..=MAX_VOTER_COUNT,
        };
        let has_old_disks = matches!(
            fault_mix,
            FaultMix::CrashesAndOldDisks | FaultMix::LostDisks
        );
        let mut group = Self {
            checker: Checker::default(),
            map: ShardMap::new(founder_counts, &mut random),
            replicas: BTreeMap::new(),
            network: Network::default(),
            all_nodes: Arc::new((0..MAX_MEMBER_COUNT).map(NodeId).collect()),
            isolated_members: BTreeSet::new(),
            disk_images: has_old_disks.then(BTreeMap::new),
            outdated_members: BTreeSet::new(),
            removed_members: BTreeSet::new(),
            fault_mix,
            fault_probability: random.random_range(match fault_mix {
                FaultMix::Stalls => 0.03..0.2,
                FaultMix::LostDisks => 0.001..0.005,
                _ => 0.005..0.06,
            }),
            random,
        };
        let (id, configuration) = (
            LogId::default(),
            Arc::new(Configuration::from_voters(group.map.voters.clone())),
        );
        let disk = Disk::new(Checkpoint {
            id,
            term: 0,
            configuration: LoggedConfiguration { id, configuration },
        });
        for voter in group.map.voters.clone() {
            group.start_replica(voter, disk.clone(), NO_VOTE_FLOOR);
        }
        group
    }

    pub fn run_random_step(&mut self) {
        let member = self.choose_member();
        if self.random.random_bool(self.fault_probability) {
            match self.fault_mix {
                FaultMix::Stalls => self.inject_stall(member),
                FaultMix::LostDisks => self.lose_disks_or_isolate_leader(),
                _ => self.inject_fault(member),
            }
        }
        let value: u64 = self.random.random();
        match self.random.random_range(0..100) {
            0..15 => self.step_replica(member, |replica| {
                replica.sync_writes(1 + value as usize % 4)
            }),
            15..25 => self.step_raft(member, Raft::handle_tick),
            25..30 => self.propose_value(member, value),
            30..38 if self.fault_mix == FaultMix::LostDisks => {}
            30..34 => self.propose_change(member),
            34..36 => self.advance_transfer(member),
            36 => self.deliver_recent_decision(member),
            37 if self.fault_mix != FaultMix::Stalls => self.step_raft(member, Raft::audit_peers),
            38..45 => self.deliver_message(value as usize % self.network.queue.len().max(1)),
            // A message can wait for many steps.
            45 => self
                .network
                .queue
                .rotate_left(self.network.queue.len().min(1)),
            46 => self.start_read(member),
            _ => self.deliver_message(0),
        }
        if self.fault_mix == FaultMix::Stalls {
            let member = self.choose_member();
            self.accelerate_transfer(member);
        }
        if self.disk_images.is_none() {
            self.checker
                .check_durability(&self.map.voters, &self.replicas);
        }
    }

    /// Ends all faults, and expects a new entry to commit on every voter.
    pub fn check_convergence(&mut self) {
        self.network.end_stall();
        self.isolated_members.clear();
        self.report_liveness();
        let members: Vec<Member> = self.replicas.keys().copied().collect();
        let is_finishing = self
            .map
            .transfer
            .as_ref()
            .is_some_and(|transfer| transfer.is_decided);
        for member in members.iter().filter(|_| is_finishing) {
            self.deliver_decision(*member, self.map.decisions.last().unwrap().clone());
        }
        let has_caught_up = |replica: &Replica| replica.raft.get_vote_floor() == NO_VOTE_FLOOR;
        if is_finishing
            && self.outdated_members.is_empty()
            && self.replicas.values().all(has_caught_up)
        {
            // G5: any majority of the decided voters suffices.
            let voters = self.map.voters.iter().copied();
            let majority = voters.choose_multiple(&mut self.random, self.map.voters.len() / 2 + 1);
            self.isolated_members = majority.iter().copied().collect();
            self.wait_for_commit(&majority, MAJORITY_VALUE);
            self.checker
                .record_event("finished by an isolated majority");
            self.isolated_members.clear();
            self.report_liveness();
        }
        self.wait_for_commit(&self.map.voters.clone(), FINAL_VALUE);
    }

    fn wait_for_commit(&mut self, voters: &[Member], value: u64) {
        let members: Vec<Member> = self.replicas.keys().copied().collect();
        for tick_count in 0..MAX_CONVERGENCE_TICKS {
            for &member in &members {
                self.step_raft(member, Raft::handle_tick);
                if tick_count % TICKS_PER_AUDIT == 0 {
                    self.step_raft(member, Raft::audit_peers);
                    self.propose_value(member, value);
                }
                self.step_replica(member, |replica| replica.sync_writes(usize::MAX));
                let is_drained = (0..100_000).any(|_| {
                    self.deliver_message(0);
                    self.network.queue.is_empty()
                });
                assert!(is_drained, "the replicas exchange messages without end");
            }
            let has_committed = |voter| {
                let commit_index = self.replicas[voter].raft.get_log().get_commit_index();
                let entries = &self.checker.committed_entries[..commit_index as usize];
                entries
                    .iter()
                    .any(|entry| entry.payload == encode_value(value))
            };
            if voters.iter().all(has_committed) {
                return;
            }
        }

        panic!("no new commit on {voters:?} during {:?}", self.map.transfer);
    }

    pub fn print_state(&self) {
        println!("old disks: {:?}", self.outdated_members);
        self.replicas
            .values()
            .for_each(|replica| println!("{:?}", replica.raft));
    }

    fn report_liveness(&mut self) {
        let members: Vec<Member> = self.replicas.keys().copied().collect();
        for &member in &members {
            let live_nodes = self.all_nodes.clone();
            self.step_raft(member, |raft| {
                raft.set_condition(Condition::default());
                raft.set_live_nodes(live_nodes);
                members
                    .iter()
                    .for_each(|peer| raft.handle_reconnection(peer.node_id));
            });
        }
    }

    /// Makes a transfer short enough to complete during one stall.
    fn accelerate_transfer(&mut self, member: Member) {
        match self.random.random_range(0..10) {
            0..2 => self.propose_change(member),
            2 => self.advance_transfer(member),
            3 => self.deliver_recent_decision(member),
            4..7 => self.step_replica(member, |replica| replica.sync_writes(usize::MAX)),
            7 => self.step_raft(member, Raft::handle_tick),
            _ => (0..self.network.queue.len()).for_each(|_| self.deliver_message(0)),
        }
    }

    /// Takes the step of the transfer that the committed state of `member` allows.
    fn advance_transfer(&mut self, member: Member) {
        let Some(transfer) = self.map.transfer.clone() else {
            // Removed replicas keep running for a while.
            self.replicas.retain(|member, _| {
                self.map.voters.contains(member) || self.random.random_bool(0.6)
            });
            return self.map.start_transfer(&mut self.random);
        };
        let checkpoint = self.replicas[&member].build_checkpoint();
        let stage = checkpoint
            .configuration
            .configuration
            .get_stage(transfer.id);
        let is_joint = self.replicas[&member].raft.get_configuration().is_joint();
        let is_aborted = self.random.random_bool(match self.fault_mix {
            FaultMix::Stalls => 0.005,
            _ if is_joint => 0.3,
            _ => 0.03,
        });
        if stage == Some(Stage::Finished) {
            self.map.transfer = None;
        } else if !transfer.is_decided && (is_aborted || stage == Some(Stage::Joint)) {
            self.checker
                .record_event(self.map.decide_transfer(!is_aborted));
        } else if let Some(target) = transfer
            .targets
            .into_iter()
            .find(|target| !self.replicas.contains_key(target))
        {
            self.start_replica(target, Disk::new(checkpoint), NO_VOTE_FLOOR);
        }
    }

    fn propose_value(&mut self, member: Member, value: u64) {
        let payload = encode_value(value);
        self.step_raft(member, |raft| _ = raft.propose_command(payload));
    }

    /// A read arrives at every replica, and `member` asks the others.
    fn start_read(&mut self, member: Member) {
        let ticket = self.checker.draw_ticket();
        let replica = self.replicas.get(&member);
        let quorum = replica.and_then(|replica| replica.read_quorum.as_ref());
        for observation in quorum.into_iter().flat_map(ReadQuorum::list_observations) {
            self.network
                .queue
                .push_back((member, observation.member, Delivery::Query(ticket)));
        }
    }

    fn propose_change(&mut self, member: Member) {
        let mut result = Ok(());
        if let Some(change) = choose_recent(&self.map.changes, &mut self.random) {
            self.step_raft(member, |raft| result = raft.propose_change(&change));
        }
        if result == Err(Rejection::Superseded) {
            self.checker.record_event("superseded step");
        }
    }

    fn deliver_recent_decision(&mut self, member: Member) {
        if let Some(decision) = choose_recent(&self.map.decisions, &mut self.random) {
            self.deliver_decision(member, decision);
        }
    }

    fn deliver_decision(&mut self, member: Member, decision: Decision) {
        let logged = self.replicas[&member]
            .raft
            .get_log()
            .get_last_configuration();
        match logged.configuration.get_stage(decision.transfer_id) {
            Some(Stage::Learner) if decision.voters != logged.configuration.voters => {
                self.checker
                    .record_event("decision without the joint entry");
            }
            Some(Stage::Joint) if logged.id.index > self.checker.committed_entries.len() as u64 => {
                self.checker
                    .record_event("decision with an uncommitted joint entry");
            }
            _ => {}
        }
        self.step_raft(member, |raft| raft.set_decision(&decision));
    }

    fn deliver_message(&mut self, position: usize) {
        match self.network.take_packet(position) {
            None => {}
            Some((from, to, Delivery::LoadedEntries(entries))) => {
                self.step_raft(from, |raft| raft.send_loaded_entries(to, entries));
            }
            Some((from, to, _))
                if self.isolated_members.contains(&from) != self.isolated_members.contains(&to) => {
            }
            Some((from, to, Delivery::Message(message))) if self.replicas.contains_key(&to) => {
                self.step_raft(to, |raft| raft.handle_message(from, message));
                self.install_required_checkpoint(from, to);
            }
            Some((from, to, Delivery::Query(ticket))) => {
                let quorum = self
                    .replicas
                    .get(&to)
                    .and_then(|replica| replica.read_quorum.as_ref());
                let answer = quorum.map_or(Answer::ABSENT, ReadQuorum::get_answer);
                self.network
                    .queue
                    .push_back((to, from, Delivery::Answer(ticket, answer)));
            }
            Some((from, to, Delivery::Answer(ticket, answer))) => {
                let last_ticket = self.checker.get_last_ticket();
                self.step_replica(to, |replica| {
                    if let Some(quorum) = &mut replica.read_quorum {
                        quorum.record_answer(from.replica_id, ticket, answer, last_ticket);
                    }
                });
            }
            Some((from, to, _)) => {
                self.step_raft(from, |raft| raft.handle_message(to, Message::ABSENT))
            }
        }
    }

    fn install_required_checkpoint(&mut self, source: Member, target: Member) {
        if let Some(index) = self.replicas[&target].raft.get_required_checkpoint_index()
            && let Some(checkpoint) = self.replicas.get(&source).map(Replica::build_checkpoint)
            && checkpoint.id.index >= index
        {
            self.checker.record_event("checkpoint installed");
            let mut disk = self.replicas[&target].disk.clone();
            disk.checkpoint = checkpoint;
            self.start_replica(target, disk, self.replicas[&target].raft.get_vote_floor());
        }
    }

    fn start_replica(&mut self, member: Member, disk: Disk, vote_floor: Option<LogId>) {
        let (entries, live_nodes) = (&self.checker.committed_entries, self.all_nodes.clone());
        let replica = Replica::start(
            member,
            disk,
            entries,
            live_nodes,
            vote_floor,
            self.random.random(),
        );
        self.replicas.insert(member, replica);
        // A sole voter waits for its own node, which the driver waives once the watermarks are checked.
        for voter in self.removed_members.clone().into_iter().chain([member]) {
            self.step_raft(member, |raft| raft.waive_node(voter.node_id));
        }
    }

    fn choose_member(&mut self) -> Member {
        *self.replicas.keys().choose(&mut self.random).unwrap()
    }

    fn step_raft(&mut self, member: Member, input: impl FnOnce(&mut Raft)) {
        self.step_replica(member, |replica| input(&mut replica.raft));
    }

    fn step_replica(&mut self, member: Member, input: impl FnOnce(&mut Replica)) {
        let Some(replica) = self.replicas.get_mut(&member) else {
            return;
        };
        input(replica);
        let raft = &mut replica.raft;
        let logged = &raft.get_log().get_last_configuration().configuration;
        let relies_on_decision =
            !raft.is_leader() && logged.is_joint() && logged != raft.get_configuration();
        for effect in raft.take_effects().collect::<Vec<_>>() {
            match effect {
                Effect::Send { to, message } => {
                    self.network
                        .queue
                        .push_back((member, to, Delivery::Message(message)))
                }
                Effect::LoadEntries { to, indexes } => {
                    let entries = replica.entries[indexes.start as usize - 1..]
                        .iter()
                        .take(3)
                        .cloned();
                    self.network.queue.push_back((
                        member,
                        to,
                        Delivery::LoadedEntries(entries.collect()),
                    ));
                }
                write => replica.submit_write(write),
            }
        }
        replica.publish_read_state(member, self.checker.get_last_ticket());
        self.checker.check_replica(member, replica);
        replica
            .raft
            .set_applied_index(replica.raft.get_log().get_commit_index());
        if relies_on_decision && replica.raft.is_leader() {
            self.checker.record_event("elected by the decided voters");
        }
    }
}

fn encode_value(value: u64) -> Payload {
    Payload::from_command(&[], &value.to_le_bytes())
}

/// Usually returns one of the last items, and sometimes an older one.
fn choose_recent<T: Clone>(items: &[T], random: &mut SmallRng) -> Option<T> {
    items
        .iter()
        .rev()
        .find(|_| random.random_bool(0.6))
        .cloned()
}
