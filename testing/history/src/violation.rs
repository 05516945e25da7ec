//! The ways in which a history can contradict the guarantees.

use std::ops::RangeInclusive;

use itertools::Itertools;

use crate::{Interval, Key, Operation, Value};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("G1: {value:?} of key {key} was applied twice, at the log indexes {versions:?}")]
    AppliedTwice {
        key: Key,
        value: Value,
        versions: [u64; 2],
    },
    /// A lost, resurrected or reordered write, or a stale read. `operations` is the end of the
    /// history, through the first response that no linearization explains.
    #[error("G1, G2: key {key} is not linearizable:\n{}", format_operations(.operations))]
    NotLinearizable {
        key: Key,
        operations: Vec<Operation>,
    },
    #[error("G2, G9: the count during {interval:?} is {count}, expected {expected:?}")]
    WrongCount {
        interval: Interval,
        count: u64,
        expected: RangeInclusive<u64>,
    },
    #[error("G9: the response during {interval:?} contains key {key} twice")]
    DuplicateKey { key: Key, interval: Interval },
}

fn format_operations(operations: &[Operation]) -> String {
    let format_operation = |Operation { interval, action }: &Operation| {
        format!(
            "  {}..{} {action:?}",
            interval.call_time, interval.return_time
        )
    };
    operations.iter().map(format_operation).join("\n")
}
