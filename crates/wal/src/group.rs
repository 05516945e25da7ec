//! The in-memory index of one group's log.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;

use crate::{Entry, GroupState, LogPosition, WalSequence};

#[derive(Clone, Copy, Default, PartialEq)]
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
    /// Whether no other node has the latest entries. It is not stored.
    pub is_only_copy: bool,
    /// Equals `purged.index`, except during a replay that has not yet reached the record that
    /// purged the entries of released files.
    pub base_index: u64,
    /// Durable entries. Their file numbers decrease only at the indexes in `run_starts`.
    stored: VecDeque<StoredEntry>,
    run_starts: BTreeSet<u64>,
    pending: VecDeque<(WalSequence, Entry)>,
    /// During a replay, the term and location of each relocated entry whose first file is released.
    detached: BTreeMap<u64, (u64, DataLocation)>,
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

    /// `index` must be that of a stored entry.
    pub fn get_location(&self, index: u64) -> DataLocation {
        self.stored[(index - self.base_index - 1) as usize].location
    }

    /// Partitions the indexes of the stored entries into non-empty ranges of ascending file numbers.
    fn iter_runs(&self) -> impl Iterator<Item = Range<u64>> {
        let indexes = self.base_index + 1..self.base_index + 1 + self.stored.len() as u64;
        let boundaries = self.run_starts.range(indexes.clone()).copied();
        let starts = [indexes.start].into_iter().chain(boundaries.clone());
        (starts.zip(boundaries.chain([indexes.end])))
            .map(|(start, end)| start..end)
            .filter(|run| !run.is_empty())
    }

    pub fn get_first_file_number(&self) -> Option<u64> {
        self.iter_runs()
            .map(|run| self.get_location(run.start).file_number)
            .min()
    }

    /// Returns the non-empty part of each run that is stored in the files before `file_number`.
    pub fn iter_runs_before(&self, file_number: u64) -> impl Iterator<Item = Range<u64>> {
        let is_later = move |index| self.get_location(index).file_number >= file_number;
        (self.iter_runs())
            .map(move |run| run.start..find_first_index(run, is_later))
            .filter(|run| !run.is_empty())
    }

    /// Returns the index of the last entry that is stored in a file before `file_number`.
    pub fn find_last_index_before(&self, file_number: u64) -> Option<u64> {
        Some(self.iter_runs_before(file_number).last()?.end - 1)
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
        drop(self.detached.split_off(&entries[0].index));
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
        self.run_starts.retain(|index| *index > position.index);
    }

    pub fn reset_position(&mut self, position: LogPosition) {
        self.purged = position;
        self.detached.clear();
        self.clear_entries(position.index);
    }

    /// Records that the entry `index` of the record `sequence` is durable, unless a later record
    /// has discarded it.
    pub fn store_entry(&mut self, sequence: WalSequence, index: u64, location: DataLocation) {
        if let Some((_, entry)) = self
            .pending
            .pop_front_if(|front| (front.0, front.1.index) == (sequence, index))
        {
            self.push_stored_entry(entry.term, location);
        }
    }

    /// Records that a copy of the entry `index` is durable at `location`, the end of the log.
    pub fn relocate_entry(&mut self, index: u64, location: DataLocation) {
        if self.get_stored_entry(index).is_some() {
            self.stored[(index - self.base_index - 1) as usize].location = location;
            self.run_starts.remove(&index);
            self.run_starts.insert(index + 1);
        } else if let Some(entry) = self.detached.get_mut(&index) {
            entry.1 = location;
        }
    }

    /// Keeps those of `entries` that the replay has not seen. `relocate_entry` sets their locations.
    pub fn add_detached_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            if self.get_stored_entry(entry.index).is_none() {
                let location = DataLocation {
                    length: entry.data.len() as u32,
                    ..DataLocation::default()
                };
                self.detached.insert(entry.index, (entry.term, location));
            }
        }
    }

    /// Prepends the detached entries, if they are all that is missing after the purged position.
    pub fn attach_entries(&mut self) {
        let detached = std::mem::take(&mut self.detached).split_off(&(self.purged.index + 1));
        let last_index = self.purged.index + detached.len() as u64;
        if detached.keys().next_back() != Some(&last_index)
            || (self.base_index != last_index && self.get_last_index() != self.purged.index)
        {
            return;
        }
        let later_entries = std::mem::take(&mut self.stored).into_iter();
        self.base_index = self.purged.index;
        for (term, location) in detached
            .into_values()
            .chain(later_entries.map(|entry| (entry.term, entry.location)))
        {
            self.push_stored_entry(term, location);
        }
    }

    fn push_stored_entry(&mut self, term: u64, location: DataLocation) {
        let mut preceding_bytes = 0;
        if let Some(last) = self.stored.back() {
            preceding_bytes = last.preceding_bytes + u64::from(last.location.length);
            if location.file_number < last.location.file_number {
                self.run_starts
                    .insert(self.base_index + 1 + self.stored.len() as u64);
            }
        }
        self.stored.push_back(StoredEntry {
            term,
            location,
            preceding_bytes,
        });
    }

    fn clear_entries(&mut self, base_index: u64) {
        self.stored.clear();
        self.run_starts.clear();
        self.pending.clear();
        self.base_index = base_index;
    }
}

/// Returns the first of `indexes` for which the monotonic `predicate` holds, or `indexes.end`.
pub fn find_first_index(mut indexes: Range<u64>, predicate: impl Fn(u64) -> bool) -> u64 {
    while !indexes.is_empty() {
        let middle_index = indexes.start.midpoint(indexes.end);
        if predicate(middle_index) {
            indexes.end = middle_index;
        } else {
            indexes.start = middle_index + 1;
        }
    }
    indexes.end
}
