//! A replica with a model of its disk.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use liveshard_model::NodeId;
use liveshard_raft::{
    Effect, Entry, HardState, Log, LogId, LoggedConfiguration, Member, Raft, ReadQuorum, Startup,
    Ticket,
};

#[derive(Clone, Debug)]
pub struct Checkpoint {
    pub id: LogId,
    pub term: u64,
    pub configuration: LoggedConfiguration,
}

#[derive(Clone, Debug)]
pub struct Disk {
    pub checkpoint: Checkpoint,
    hard_state: HardState,
    /// The log from index 1. Entries through the checkpoint stand for its content.
    entries: Vec<Entry>,
}

impl Disk {
    pub fn new(checkpoint: Checkpoint) -> Self {
        Self {
            checkpoint,
            hard_state: HardState::default(),
            entries: Vec::new(),
        }
    }

    pub fn has_committed_id(&self, id: LogId) -> bool {
        id.index <= self.checkpoint.id.index || has_id(&self.entries, id)
    }
}

pub fn has_id(entries: &[Entry], id: LogId) -> bool {
    id.index == 0
        || entries
            .get(id.index as usize - 1)
            .is_some_and(|entry| entry.id == id)
}

fn replace_suffix(log: &mut Vec<Entry>, entries: &[Entry]) {
    log.splice(entries[0].id.index as usize - 1.., entries.iter().cloned());
}

pub struct Replica {
    pub raft: Raft,
    /// `None` while the replica is recovering.
    pub read_quorum: Option<ReadQuorum>,
    pub disk: Disk,
    /// `disk.entries` after all unsynced writes.
    pub entries: Vec<Entry>,
    unsynced_writes: VecDeque<Effect>,
}

impl Replica {
    pub fn start(
        member: Member,
        mut disk: Disk,
        committed_entries: &[Entry],
        live_nodes: Arc<BTreeSet<NodeId>>,
        vote_floor: Option<LogId>,
        random_seed: u64,
    ) -> Self {
        let Checkpoint {
            id,
            term,
            configuration,
        } = disk.checkpoint.clone();
        if !has_id(&disk.entries, id) {
            disk.entries = committed_entries[..id.index as usize].to_vec();
        }
        let suffix = &disk.entries[id.index as usize..];
        let terms: Vec<u64> = suffix.iter().map(|entry| entry.id.term).collect();
        let mut configurations = vec![configuration];
        configurations.extend(suffix.iter().filter_map(Entry::to_configuration));
        let raft = Raft::new(Startup {
            member,
            hard_state: disk.hard_state,
            log: Log::new(id, &terms, id.index, configurations),
            checkpoint_term: term,
            live_nodes,
            vote_floor,
            random_seed,
        });
        Self {
            raft,
            read_quorum: None,
            entries: disk.entries.clone(),
            disk,
            unsynced_writes: VecDeque::new(),
        }
    }

    pub fn publish_read_state(&mut self, member: Member, last_ticket: Ticket) {
        let state = self.raft.get_read_state();
        if let Some(quorum) = &mut self.read_quorum {
            quorum.set_state(state, last_ticket);
        } else if !self.raft.is_recovering() {
            self.read_quorum = Some(ReadQuorum::new(member, state, last_ticket));
        }
    }

    pub fn submit_write(&mut self, write: Effect) {
        if let Effect::WriteEntries(entries) = &write {
            replace_suffix(&mut self.entries, entries);
        }
        self.unsynced_writes.push_back(write);
    }

    pub fn sync_writes(&mut self, max_count: usize) {
        let write_count = max_count.min(self.unsynced_writes.len());
        for write in self.unsynced_writes.drain(..write_count) {
            match write {
                Effect::WriteHardState(hard_state) => self.disk.hard_state = hard_state,
                Effect::WriteEntries(entries) => replace_suffix(&mut self.disk.entries, &entries),
                effect => unreachable!("{effect:?} is no write"),
            }
        }
        self.raft.confirm_writes(write_count);
    }

    /// Returns a checkpoint of the committed entries, whether or not they are synced.
    pub fn build_checkpoint(&self) -> Checkpoint {
        let id = self.raft.get_log().get_commit_id();
        let configuration = self.entries[..id.index as usize]
            .iter()
            .rev()
            .find_map(Entry::to_configuration);
        Checkpoint {
            id,
            term: self.raft.get_term(),
            configuration: configuration
                .unwrap_or_else(|| self.disk.checkpoint.configuration.clone()),
        }
    }
}
