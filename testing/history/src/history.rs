//! Records requests as operations on single keys.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Action, Interval, Key, Observation, Operation, Outcome, Violation, Write,
    counts::{Count, check_counts},
    register::check_linearizability,
};

/// The requests on one collection, recorded in any order. A failed read is not recorded. Every
/// write is, including one that is still in flight when the run ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    operations: BTreeMap<Key, Vec<Operation>>,
    /// By key and call time.
    log_indexes: BTreeMap<Key, BTreeMap<u64, u64>>,
    counts: Vec<Count>,
    duplicate_keys: Vec<(Key, Interval)>,
}

impl History {
    pub fn record_write(&mut self, interval: Interval, key: Key, write: Write, outcome: Outcome) {
        self.record_action(interval, key, Action::Write(write, outcome));
    }

    /// Tells the search to try the acknowledged writes of `key` in the order of their log indexes
    /// first. A wrong `log_index` costs time, and does not change the result.
    pub fn record_log_index(&mut self, interval: Interval, key: Key, log_index: u64) {
        let log_indexes = self.log_indexes.entry(key).or_default();
        log_indexes.insert(interval.call_time, log_index);
    }

    /// Records a retrieval, a scroll or a search that returned `points`.
    ///
    /// `covered_keys` are the keys that the response must contain if they exist: the requested ids,
    /// the id range of a scroll page, all keys for an exact search that did not reach its limit,
    /// and none for an approximate search.
    pub fn record_read(
        &mut self,
        interval: Interval,
        covered_keys: impl IntoIterator<Item = Key>,
        points: impl IntoIterator<Item = (Key, Observation)>,
    ) {
        let mut results: BTreeMap<_, _> = covered_keys.into_iter().map(|key| (key, None)).collect();
        for (key, observation) in points {
            if results.insert(key, Some(observation)).flatten().is_some() {
                self.duplicate_keys.push((key, interval));
            }
        }
        for (key, result) in results {
            self.record_action(interval, key, Action::Read(result));
        }
    }

    /// Records that `count` of the distinct `keys` exist.
    pub fn record_count(&mut self, interval: Interval, keys: Vec<Key>, count: u64) {
        if count == 0 {
            self.record_read(interval, keys, []);
        } else if count == keys.len() as u64 {
            for key in keys {
                self.record_action(interval, key, Action::ReadPresence);
            }
        } else {
            self.counts.push(Count {
                interval,
                keys,
                count,
            });
        }
    }

    pub fn get_operation_count(&self) -> usize {
        self.operations.values().map(Vec::len).sum::<usize>() + self.counts.len()
    }

    pub fn find_violations(&self) -> Vec<Violation> {
        let mut violations: Vec<_> = (self.duplicate_keys.iter())
            .map(|&(key, interval)| Violation::DuplicateKey { key, interval })
            .collect();
        for (&key, operations) in &self.operations {
            violations.extend(check_versions(key, operations).err());
            violations
                .extend(check_linearizability(key, operations, self.log_indexes.get(&key)).err());
        }
        violations.extend(check_counts(&self.counts, &self.operations));
        violations
    }

    fn record_action(&mut self, interval: Interval, key: Key, action: Action) {
        assert!(
            interval.call_time <= interval.return_time,
            "{interval:?} is reversed"
        );
        self.operations
            .entry(key)
            .or_default()
            .push(Operation { interval, action });
    }
}

/// Write ids are unique, so a value that has two versions was written by two log entries.
fn check_versions(key: Key, operations: &[Operation]) -> Result<(), Violation> {
    let mut versions = BTreeMap::new();
    for operation in operations {
        if let Action::Read(Some(Observation {
            value,
            version: Some(version),
        })) = operation.action
        {
            let first_version = *versions.entry(value).or_insert(version);
            if first_version != version {
                return Err(Violation::AppliedTwice {
                    key,
                    value,
                    versions: [first_version, version],
                });
            }
        }
    }
    Ok(())
}
