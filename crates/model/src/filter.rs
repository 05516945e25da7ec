//! Filters. The result of a filter depends only on the filter and the point, never on an index.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{JsonPath, PointId, TextParams, VectorName};

/// Matches when all its clauses do. An empty clause matches every point.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    pub must: Vec<Condition>,
    pub should: Vec<Condition>,
    pub must_not: Vec<Condition>,
    pub min_should: Option<MinShould>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MinShould {
    pub conditions: Vec<Condition>,
    pub min_count: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    Field {
        key: JsonPath,
        predicate: Predicate,
    },
    HasId(BTreeSet<PointId>),
    HasVector(VectorName),
    /// One element of the array at `key` matches the whole `filter`.
    Nested {
        key: JsonPath,
        filter: Filter,
    },
    Filter(Filter),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Predicate {
    /// `match.any`, and `match.value` as a set of one value.
    MatchAny(BTreeSet<MatchValue>),
    MatchExcept(BTreeSet<MatchValue>),
    /// The field has every token of `text`. Without `params`, one string has every word of `text`,
    /// in any case. The coordinator copies `params` from the field's text index, so a logged filter
    /// gives the same result on every replica.
    MatchText {
        text: String,
        params: Option<TextParams>,
    },
    Range(Range<f64>),
    /// Bounds in microseconds since the Unix epoch.
    DatetimeRange(Range<i64>),
    ValuesCount(Range<u64>),
    IsEmpty,
    IsNull,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MatchValue {
    Bool(bool),
    Integer(i64),
    Keyword(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Range<T> {
    pub gt: Option<T>,
    pub gte: Option<T>,
    pub lt: Option<T>,
    pub lte: Option<T>,
}
