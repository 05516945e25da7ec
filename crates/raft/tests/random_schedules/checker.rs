//! The safety invariants.

use std::collections::{BTreeMap, BTreeSet};

use liveshard_raft::{Entry, LogId, Member, ReadQuorum, Ticket};

use crate::replica::{Replica, has_id};

#[derive(Default)]
pub struct Checker {
    pub committed_entries: Vec<Entry>,
    /// The situations that this run has reached.
    pub events: BTreeSet<String>,
    leaders: BTreeMap<u64, Member>,
    /// The last id that was committed in each term.
    commit_ids: BTreeMap<u64, LogId>,
    /// For each ticket from 1 on, the index of the last non-empty entry that had committed before it.
    min_read_indexes: Vec<u64>,
}

impl Checker {
    pub fn get_last_ticket(&self) -> Ticket {
        self.min_read_indexes.len() as Ticket
    }

    pub fn draw_ticket(&mut self) -> Ticket {
        let last_data = self
            .committed_entries
            .iter()
            .rfind(|entry| !entry.payload.0.is_empty());
        self.min_read_indexes
            .push(last_data.map_or(0, |entry| entry.id.index));
        self.get_last_ticket()
    }

    /// G2: no read with a later minimum than the confirmed index is confirmed.
    fn check_reads(&mut self, member: Member, quorum: &ReadQuorum) {
        if let Some(index) = quorum.get_read_index(1) {
            let valid_count = self
                .min_read_indexes
                .partition_point(|min_index| *min_index <= index);
            assert_eq!(
                quorum.get_read_index(valid_count as Ticket + 1),
                None,
                "{member:?} confirms a stale read"
            );
            self.record_event("read confirmed");
        }
    }

    pub fn record_event(&mut self, event: impl Into<String>) {
        self.events.insert(event.into());
    }

    pub fn check_replica(&mut self, member: Member, replica: &Replica) {
        let (term, log) = (replica.raft.get_term(), replica.raft.get_log());
        for position in log.get_applied_index() as usize..log.get_commit_index() as usize {
            let entry = &replica.entries[position];
            if position == self.committed_entries.len() {
                self.committed_entries.push(entry.clone());
                self.commit_ids.insert(term, entry.id);
            }
            assert_eq!(
                *entry, self.committed_entries[position],
                "{member:?} commits a different entry"
            );
        }
        if let Some(quorum) = &replica.read_quorum {
            self.check_reads(member, quorum);
        }
        if replica.raft.is_leader() {
            assert_eq!(
                *self.leaders.entry(term).or_insert(member),
                member,
                "term {term} has two leaders"
            );
            if let Some((_, id)) = self.commit_ids.range(..term).next_back() {
                assert!(
                    has_id(&replica.entries, *id),
                    "{member:?} leads term {term} without {id:?}"
                );
            }
        }
    }

    /// G1: every committed entry is durable on a majority of the voters that the map names.
    pub fn check_durability(&self, voters: &[Member], replicas: &BTreeMap<Member, Replica>) {
        let id = self
            .committed_entries
            .last()
            .map(|entry| entry.id)
            .unwrap_or_default();
        let durable_count = voters
            .iter()
            .filter(|voter| replicas[voter].disk.has_committed_id(id))
            .count();
        assert!(
            durable_count > voters.len() / 2,
            "{id:?} is durable on {durable_count} of {voters:?}"
        );
    }
}
