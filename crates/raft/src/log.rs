//! The in-memory description of a replica's log: all terms, and the entries of a suffix.

use std::{collections::VecDeque, ops::Range};

use crate::{Entry, LogId, LogSummary, LoggedConfiguration};

/// Invariant: purged <= applied <= commit <= last, and durable <= last. The commit index can exceed
/// the durable index, because a quorum need not include this replica.
#[derive(Clone, Debug, Hash)]
pub struct Log {
    /// The id at the purged index, then the first id of each later term.
    term_starts: Vec<LogId>,
    /// The last committed configuration, then each uncommitted one.
    configurations: Vec<LoggedConfiguration>,
    /// Consecutive entries that end at `last_index`.
    cache: VecDeque<Entry>,
    cached_bytes: usize,
    pub(crate) applied_index: u64,
    commit_index: u64,
    pub(crate) durable_index: u64,
    last_index: u64,
    /// Every entry after this index is empty.
    pub(crate) last_data_index: u64,
}

impl Log {
    /// Describes a durable log whose entries after `purged_id` have `entry_terms`.
    /// `configurations` holds the configuration at `applied_index`, then each later one.
    pub fn new(
        purged_id: LogId,
        entry_terms: &[u64],
        applied_index: u64,
        configurations: Vec<LoggedConfiguration>,
    ) -> Self {
        let last_index = purged_id.index + entry_terms.len() as u64;
        assert!((purged_id.index..=last_index).contains(&applied_index));
        assert!(configurations[0].id.index <= applied_index);
        let ids = (purged_id.index + 1..).zip(entry_terms);
        let mut log = Self {
            term_starts: vec![purged_id],
            configurations,
            cache: VecDeque::new(),
            cached_bytes: 0,
            applied_index,
            commit_index: applied_index,
            durable_index: last_index,
            last_index: purged_id.index,
            last_data_index: last_index,
        };
        ids.for_each(|(index, &term)| log.push_id(LogId { term, index }));
        log
    }

    pub fn get_purged_index(&self) -> u64 {
        self.term_starts[0].index
    }

    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn get_commit_index(&self) -> u64 {
        self.commit_index
    }

    pub fn get_durable_index(&self) -> u64 {
        self.durable_index
    }

    pub fn get_last_index(&self) -> u64 {
        self.last_index
    }

    /// Every later entry is empty.
    pub fn get_last_data_index(&self) -> u64 {
        self.last_data_index
    }

    pub fn get_commit_id(&self) -> LogId {
        self.get_id(self.commit_index)
    }

    pub fn get_last_id(&self) -> LogId {
        self.get_id(self.last_index)
    }

    /// Returns whether `id` is the id of a retained entry or of the last purged one.
    pub fn has_id(&self, id: LogId) -> bool {
        (self.get_purged_index()..=self.last_index).contains(&id.index)
            && self.get_id(id.index) == id
    }

    /// The result assumes that the last entry is a command.
    pub fn to_summary(&self) -> LogSummary {
        let term_ends = (self.term_starts[1..].iter()).map(|start| self.get_id(start.index - 1));
        LogSummary {
            earlier_term_ends: term_ends.collect(),
            commit_id: self.get_commit_id(),
            ..LogSummary::from_last_id(self.get_last_id())
        }
    }

    pub fn get_last_configuration(&self) -> &LoggedConfiguration {
        self.configurations
            .last()
            .expect("a log has a configuration")
    }

    /// Returns a prefix of `indexes` in which only the last entry may cross `max_bytes`. It is empty
    /// if the first entry is not cached; the caller then reads the stored log.
    pub fn get_cached_entries(&self, indexes: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        let first_cached_index = self.get_first_cached_index();
        let Some(start) = indexes.start.checked_sub(first_cached_index) else {
            return Vec::new();
        };
        let mut byte_count = 0;
        self.cache
            .range(start as usize..(indexes.end - first_cached_index) as usize)
            .take_while(|entry| {
                let is_within_limit = byte_count < max_bytes;
                byte_count += entry.get_byte_count();
                is_within_limit
            })
            .cloned()
            .collect()
    }

    pub(crate) fn get_committed_configuration(&self) -> &LoggedConfiguration {
        &self.configurations[0]
    }

    pub(crate) fn has_uncommitted_configuration(&self) -> bool {
        self.configurations.len() > 1
    }

    pub(crate) fn get_first_cached_index(&self) -> u64 {
        self.last_index + 1 - self.cache.len() as u64
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    pub fn get_id(&self, index: u64) -> LogId {
        let indexes = self.get_purged_index()..=self.last_index;
        assert!(
            indexes.contains(&index),
            "index {index} is outside {indexes:?}"
        );
        let run_count = self
            .term_starts
            .partition_point(|start| start.index <= index);
        let term = self.term_starts[run_count - 1].term;
        LogId { term, index }
    }

    /// Returns the last id whose index and term are at most those of `limit`, or the purged id.
    pub(crate) fn find_last_id_within(&self, limit: LogId) -> LogId {
        let later_term_start = self
            .term_starts
            .iter()
            .find(|start| start.term > limit.term);
        let end_index =
            later_term_start.map_or(self.last_index, |start| start.index.saturating_sub(1));
        self.get_id(end_index.min(limit.index).max(self.get_purged_index()))
    }

    pub(crate) fn push_entry(&mut self, entry: Entry) {
        self.push_id(entry.id);
        if !entry.payload.0.is_empty() {
            self.last_data_index = entry.id.index;
        }
        self.configurations.extend(entry.to_configuration());
        self.cached_bytes += entry.get_byte_count();
        self.cache.push_back(entry);
    }

    fn push_id(&mut self, id: LogId) {
        let last_id = self.get_last_id();
        assert!(
            id.index == last_id.index + 1 && id.term >= last_id.term,
            "{id:?} does not follow {last_id:?}"
        );
        if id.term > last_id.term {
            self.term_starts.push(id);
        }
        self.last_index = id.index;
    }

    /// Discards the entries after `index`.
    pub(crate) fn truncate_suffix(&mut self, index: u64) {
        assert!(
            index >= self.commit_index,
            "truncation to index {index} is below the commit index {}",
            self.commit_index
        );
        self.term_starts.retain(|start| start.index <= index);
        self.configurations
            .retain(|logged| logged.id.index <= index);
        while let Some(entry) = self.cache.pop_back_if(|entry| entry.id.index > index) {
            self.cached_bytes -= entry.get_byte_count();
        }
        self.durable_index = self.durable_index.min(index);
        self.last_data_index = self.last_data_index.min(index);
        self.last_index = index;
    }

    /// Discards the entries through `index`.
    pub(crate) fn purge_prefix(&mut self, index: u64) {
        assert!(index <= self.applied_index);
        let purged_id = self.get_id(index);
        self.term_starts.retain(|start| start.index > index);
        self.term_starts.insert(0, purged_id);
        self.evict_entries(index, 0);
    }

    /// Evicts cached entries through `index` while the cache exceeds `target_bytes`.
    pub(crate) fn evict_entries(&mut self, index: u64, target_bytes: usize) {
        while self.cached_bytes > target_bytes
            && let Some(entry) = self.cache.pop_front_if(|entry| entry.id.index <= index)
        {
            self.cached_bytes -= entry.get_byte_count();
        }
    }

    pub(crate) fn advance_commit_index(&mut self, index: u64) {
        assert!(index <= self.last_index);
        self.commit_index = self.commit_index.max(index);
        let is_committed = |logged: &LoggedConfiguration| logged.id.index <= self.commit_index;
        let committed_count = self.configurations.partition_point(is_committed);
        self.configurations.drain(..committed_count - 1);
    }
}
