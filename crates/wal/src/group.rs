//! The in-memory index of one group's log.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{Entry, GroupState, LogPosition, WalSequence};

#[derive(Clone, Copy)]
pub(crate) struct DataLocation {
    pub file_number: u64,
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

pub(crate) struct StoredEntry {
    pub term: u64,
    pub location: DataLocation,
    /// The running total of data lengths before this entry. Only differences are meaningful.
    preceding_bytes: u64,
}

/// The log is `stored` followed by `pending`, and starts at `base_index + 1`.
#[derive(Default)]
pub(crate) struct Group {
    pub hard_state: Option<Bytes>,
    pub purged: LogPosition,
    /// Equals `purged.index`, except during a replay that has not yet reached the record that
    /// purged the entries of released files.
    pub base_index: u64,
    /// Durable entries, in ascending order of location.
    stored: VecDeque<StoredEntry>,
    pending: VecDeque<(WalSequence, Entry)>,
}

impl Group {
    pub fn get_last_index(&self) -> u64 {
        self.base_index + (self.stored.len() + self.pending.len()) as u64
    }

    pub fn get_stored_entry(&self, index: u64) -> Option<&StoredEntry> {
        self.stored
            .get(index.checked_sub(self.base_index + 1)? as usize)
    }

    pub fn get_pending_entry(&self, index: u64) -> Option<&Entry> {
        let offset = index.checked_sub(self.pending.front()?.1.index)?;
        Some(&self.pending.get(offset as usize)?.1)
    }

    pub fn get_term(&self, index: u64) -> Option<u64> {
        let stored_term = self.get_stored_entry(index).map(|entry| entry.term);
        stored_term.or_else(|| self.get_pending_entry(index).map(|entry| entry.term))
    }

    /// Returns the last retained position of each term. Relies on terms that do not decrease.
    pub fn list_term_ends(&self) -> Vec<LogPosition> {
        let (mut ends, mut entry_count) = (Vec::new(), 0);
        while let Some(&StoredEntry { term, .. }) = self.stored.get(entry_count) {
            entry_count =
                (self.stored.partition_point(|entry| entry.term <= term)).max(entry_count + 1);
            let index = self.base_index + entry_count as u64;
            ends.push(LogPosition { index, term });
        }
        for &(_, Entry { index, term, .. }) in &self.pending {
            ends.pop_if(|end| end.term == term);
            ends.push(LogPosition { index, term });
        }
        ends
    }

    pub fn get_first_file_number(&self) -> Option<u64> {
        Some(self.stored.front()?.location.file_number)
    }

    /// Returns the index of the last entry that is stored in a file before `file_number`.
    pub fn find_last_index_before(&self, file_number: u64) -> Option<u64> {
        let entry_count = self
            .stored
            .partition_point(|entry| entry.location.file_number < file_number);
        (entry_count > 0).then_some(self.base_index + entry_count as u64)
    }

    pub fn sum_bytes_after(&self, index: u64) -> u64 {
        let first_stored = self
            .stored
            .get(index.saturating_sub(self.base_index) as usize);
        let stored_bytes = first_stored
            .zip(self.stored.back())
            .map_or(0, |(first, last)| {
                last.preceding_bytes + u64::from(last.location.length) - first.preceding_bytes
            });
        let pending = self.pending.iter().filter(|(_, entry)| entry.index > index);
        stored_bytes
            + pending
                .map(|(_, entry)| entry.data.len() as u64)
                .sum::<u64>()
    }

    pub fn to_state(&self) -> GroupState {
        let stored_terms = self.stored.iter().map(|entry| entry.term);
        let entry_terms = stored_terms
            .chain(self.pending.iter().map(|(_, entry)| entry.term))
            .collect();
        GroupState {
            hard_state: self.hard_state.clone(),
            purged: self.purged,
            entry_terms,
        }
    }

    pub fn append_entries(&mut self, sequence: WalSequence, entries: &[Entry]) {
        let previous_index = entries[0].index - 1;
        if (self.base_index..=self.get_last_index()).contains(&previous_index) {
            let kept_count = (previous_index - self.base_index) as usize;
            self.stored.truncate(kept_count);
            self.pending.truncate(kept_count - self.stored.len());
        } else {
            self.clear_entries(previous_index);
        }
        self.pending
            .extend(entries.iter().map(|entry| (sequence, entry.clone())));
    }

    pub fn purge_prefix(&mut self, position: LogPosition) {
        self.purged = position;
        let purged_count = position.index.saturating_sub(self.base_index) as usize;
        let stored_count = purged_count.min(self.stored.len());
        self.stored.drain(..stored_count);
        self.pending
            .drain(..self.pending.len().min(purged_count - stored_count));
        self.base_index += purged_count as u64;
    }

    pub fn reset_position(&mut self, position: LogPosition) {
        self.purged = position;
        self.clear_entries(position.index);
    }

    /// Records that the entry `index` of the record `sequence` is durable, unless a later record
    /// has discarded it.
    pub fn store_entry(&mut self, sequence: WalSequence, index: u64, location: DataLocation) {
        if let Some((_, entry)) = self
            .pending
            .pop_front_if(|front| (front.0, front.1.index) == (sequence, index))
        {
            let preceding_bytes = self.stored.back().map_or(0, |last| {
                last.preceding_bytes + u64::from(last.location.length)
            });
            self.stored.push_back(StoredEntry {
                term: entry.term,
                location,
                preceding_bytes,
            });
        }
    }

    fn clear_entries(&mut self, base_index: u64) {
        self.stored.clear();
        self.pending.clear();
        self.base_index = base_index;
    }
}
