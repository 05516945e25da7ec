//! Bounds on counts of several keys. A count is not atomic across shards, so each key may be
//! counted as of any instant of the request.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Action, Interval, Key, Operation, Outcome, Violation, Write};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Count {
    pub interval: Interval,
    pub keys: Vec<Key>,
    pub count: u64,
}

/// A write that can change whether its key exists.
struct PresenceChange {
    /// `return_time` is `u64::MAX` if the outcome is unknown.
    interval: Interval,
    is_present: bool,
    is_conditional: bool,
}

pub(crate) fn check_counts(
    counts: &[Count],
    operations: &BTreeMap<Key, Vec<Operation>>,
) -> Vec<Violation> {
    let changes: BTreeMap<_, Vec<_>> = operations
        .iter()
        .map(|(key, operations)| {
            (
                key,
                operations.iter().filter_map(to_presence_change).collect(),
            )
        })
        .collect();
    let check_count = |&Count {
                           interval,
                           ref keys,
                           count,
                       }| {
        let (mut min_count, mut max_count) = (0, 0);
        for changes in keys.iter().filter_map(|key| changes.get(key)) {
            min_count += u64::from(!is_presence_possible(changes, interval, false));
            max_count += u64::from(is_presence_possible(changes, interval, true));
        }
        let expected = min_count..=max_count;
        (!expected.contains(&count)).then_some(Violation::WrongCount {
            interval,
            count,
            expected,
        })
    };
    counts.iter().filter_map(check_count).collect()
}

fn to_presence_change(operation: &Operation) -> Option<PresenceChange> {
    let Action::Write(write, outcome) = operation.action else {
        return None;
    };
    let interval = match outcome {
        Outcome::Acknowledged => operation.interval,
        Outcome::Unknown => Interval {
            return_time: u64::MAX,
            ..operation.interval
        },
        Outcome::Refused => return None,
    };
    let (is_present, is_conditional) = match write {
        Write::Upsert(_) => (true, false),
        Write::Delete => (false, false),
        Write::DeleteIf { .. } => (false, true),
        Write::Update(_) | Write::UpdateIf { .. } => return None,
    };
    Some(PresenceChange {
        interval,
        is_present,
        is_conditional,
    })
}

/// Whether the key's presence can equal `is_present` at some instant of `interval`.
fn is_presence_possible(changes: &[PresenceChange], interval: Interval, is_present: bool) -> bool {
    // A change that returned before this time has been overwritten when `interval` starts.
    let overwrite_time = changes
        .iter()
        .filter(|change| !change.is_conditional && change.interval.return_time < interval.call_time)
        .map(|change| change.interval.call_time)
        .max();
    (!is_present && overwrite_time.is_none())
        || changes.iter().any(|change| {
            change.is_present == is_present
                && change.interval.call_time <= interval.return_time
                && Some(change.interval.return_time) >= overwrite_time
        })
}
