//! Counts and examples of wrong answers.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    WrongOrder,
    WrongScore,
    WrongLength,
    FilterMismatch,
    DuplicatePoint,
    UnknownPoint,
    /// A payload that no write had sent.
    WrongPayload,
    WrongVector,
    /// A version older than one acknowledged before the read.
    StaleVersion,
    /// A point whose deletion was acknowledged before the read.
    DeletedPoint,
    LostPoint,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Occurrences {
    count: usize,
    example: String,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Violations(pub(super) BTreeMap<ViolationKind, Occurrences>);

impl Violations {
    pub fn get_total_count(&self) -> usize {
        self.0.values().map(|occurrences| occurrences.count).sum()
    }

    pub(super) fn add_violation(&mut self, kind: ViolationKind, example: String) {
        self.0
            .entry(kind)
            .or_insert(Occurrences { count: 0, example })
            .count += 1;
    }

    pub fn merge_violations(&mut self, other: Self) {
        for (kind, Occurrences { count, example }) in other.0 {
            self.0
                .entry(kind)
                .or_insert(Occurrences { count: 0, example })
                .count += count;
        }
    }
}

impl std::iter::Sum for Violations {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        parts.for_each(|part| total.merge_violations(part));
        total
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.get_total_count())?;
        self.0
            .iter()
            .try_for_each(|(kind, Occurrences { count, example })| {
                write!(formatter, "\n  {kind:?}: {count}, for example {example}")
            })
    }
}
