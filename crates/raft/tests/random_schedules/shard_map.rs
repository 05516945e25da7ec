//! A model of the shard map's entry for one group.

use std::ops::RangeInclusive;

use liveshard_model::{MapVersion, NodeId, ReplicaId, TransferId};
use liveshard_raft::{Change, ChangeStep, Decision, Member};
use rand::Rng;

/// Each replica has a node of its own.
pub const MAX_MEMBER_COUNT: u64 = 64;
/// No transfer leads to more voters.
pub const MAX_VOTER_COUNT: usize = 5;

fn get_member(number: u64) -> Member {
    Member {
        replica_id: ReplicaId(number),
        node_id: NodeId(number),
    }
}

#[derive(Clone, Debug)]
pub struct Transfer {
    pub id: TransferId,
    pub targets: Vec<Member>,
    new_voters: Vec<Member>,
    pub is_decided: bool,
}

#[derive(Debug)]
pub struct ShardMap {
    pub voters: Vec<Member>,
    pub transfer: Option<Transfer>,
    /// The steps and the decisions of all transfers. A node with an old map may act on any of them.
    pub changes: Vec<Change>,
    pub decisions: Vec<Decision>,
    min_voter_count: usize,
    version: u64,
    member_count: u64,
}

impl ShardMap {
    pub fn new(founder_counts: RangeInclusive<usize>, random: &mut impl Rng) -> Self {
        let min_voter_count = *founder_counts.start();
        let member_count = random.random_range(founder_counts) as u64;
        Self {
            voters: (0..member_count).map(get_member).collect(),
            transfer: None,
            changes: Vec::new(),
            decisions: Vec::new(),
            min_voter_count,
            version: 0,
            member_count,
        }
    }

    /// Starts a move, a replication or a drop, unless the voter count would leave its range. As in
    /// the metadata group, some transfers add or remove two voters.
    pub fn start_transfer(&mut self, random: &mut impl Rng) {
        let counts = if random.random_bool(0.7) {
            [(1, 1), (1, 0), (0, 1)]
        } else {
            [(2, 2), (2, 0), (0, 2)]
        };
        let (added_count, removed_count) = counts[random.random_range(0..counts.len())];
        let mut new_voters = self.voters.clone();
        for _ in 0..new_voters.len().min(removed_count) {
            new_voters.remove(random.random_range(0..new_voters.len()));
        }
        let member_count = self.member_count + added_count;
        let targets = Vec::from_iter((self.member_count..member_count).map(get_member));
        new_voters.extend(&targets);
        if !(self.min_voter_count..=MAX_VOTER_COUNT).contains(&new_voters.len())
            || member_count > MAX_MEMBER_COUNT
        {
            return;
        }
        self.member_count = member_count;
        self.version += 1;
        let (transfer_id, map_version) = (TransferId(self.version), MapVersion(self.version));
        let steps = (!targets.is_empty())
            .then(|| ChangeStep::AddLearners(targets.clone()))
            .into_iter()
            .chain([ChangeStep::EnterJoint(new_voters.clone())]);
        self.changes.extend(steps.map(|step| Change {
            transfer_id,
            map_version,
            step,
        }));
        self.transfer = Some(Transfer {
            id: transfer_id,
            targets,
            new_voters,
            is_decided: false,
        });
    }

    /// Returns a description of the decision.
    pub fn decide_transfer(&mut self, is_completed: bool) -> String {
        let transfer = self.transfer.as_mut().unwrap();
        let outcome = if is_completed { "completed" } else { "aborted" };
        let description = format!(
            "{outcome} {} -> {}",
            self.voters.len(),
            transfer.new_voters.len()
        );
        transfer.is_decided = true;
        if is_completed {
            self.voters = transfer.new_voters.clone();
        }
        self.version += 1;
        self.decisions.push(Decision {
            transfer_id: transfer.id,
            map_version: MapVersion(self.version),
            voters: self.voters.clone(),
        });
        description
    }
}
