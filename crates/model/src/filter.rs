//! Filters. The result of a filter depends only on the filter and the point, never on an index.
//!
//! Replicas evaluate the filters in log entries, so the result of an existing variant must never
//! change. See `journal/decisions/value-rules.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::{
    ExactNumber, GeoArea, JsonPath, PointId, TextParams, VectorName, format::deserialize_nested,
};

/// Matches when all its clauses do. An empty clause matches every point.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    pub must: Vec<Condition>,
    pub should: Vec<Condition>,
    pub must_not: Vec<Condition>,
    pub min_should: Option<MinShould>,
}

impl From<Condition> for Filter {
    fn from(condition: Condition) -> Self {
        Self {
            must: vec![condition],
            ..Self::default()
        }
    }
}

impl Filter {
    pub fn exclude_ids(&mut self, ids: BTreeSet<PointId>) {
        if !ids.is_empty() {
            self.must_not.push(Condition::HasId(ids));
        }
    }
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
        #[serde(deserialize_with = "deserialize_nested")]
        filter: Filter,
    },
    Filter(#[serde(deserialize_with = "deserialize_nested")] Filter),
    Slice(Slice),
}

/// One of `count` disjoint parts of the id space.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Slice {
    #[serde(rename = "total")]
    pub count: u32,
    pub index: u32,
}

impl Slice {
    /// The hash is Qdrant's, so that a slice has the same points in both systems.
    pub fn contains_id(self, id: PointId) -> bool {
        let hash = match id {
            PointId::Integer(number) => SipHasher24::new().hash(&number.to_le_bytes()),
            PointId::Uuid(uuid) => SipHasher24::new().hash(uuid.as_bytes()),
        };
        hash.checked_rem(self.count.into()) == Some(self.index.into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Predicate {
    /// `match.any`, and `match.value` as a set of one value.
    MatchAny(BTreeSet<MatchValue>),
    MatchExcept(BTreeSet<MatchValue>),
    /// The field has the tokens of `text`. Without `params`, one string has the words of `text`, in
    /// any case. The coordinator copies `params` from the field's text index, so a logged filter
    /// gives the same result on every replica.
    MatchText {
        text: String,
        #[serde(with = "crate::format::extensible_option")]
        params: Option<TextParams>,
        mode: TextMode,
    },
    /// Rounds stored integers to floats. `Predicate::from_range` selects it where that is exact.
    Range(Range<f64>),
    /// `DatetimeRange` in cluster version 1: it matches only the forms of `parse_datetime_v1`.
    DatetimeRangeV1(Range<i64>),
    ValuesCount(Range<u64>),
    IsEmpty,
    IsNull,
    /// Case-sensitive, and without tokenization.
    MatchPrefix(String),
    /// Case-sensitive, and without tokenization.
    MatchSubstring(String),
    Geo(GeoArea),
    /// Bounds in microseconds since the Unix epoch.
    DatetimeRange(Range<i64>),
    ExactRange(Box<Range<ExactNumber>>),
    /// `MatchAny` on a field with a uuid index. The operands are results of
    /// `MatchValue::normalize_uuid`, which is also applied to the stored values.
    MatchAnyUuid(BTreeSet<MatchValue>),
    /// `MatchExcept`, with the comparison of `MatchAnyUuid`.
    MatchExceptUuid(BTreeSet<MatchValue>),
}

impl Predicate {
    pub fn from_range(range: Range<ExactNumber>) -> Self {
        match range
            .iterate_bounds()
            .any(ExactNumber::is_ambiguous_as_float)
        {
            true => Self::ExactRange(Box::new(range)),
            false => Self::Range(range.map_bounds(ExactNumber::round_to_float)),
        }
    }

    pub fn from_text(text: String, mode: TextMode) -> Self {
        let params = None;
        Self::MatchText { text, params, mode }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TextMode {
    AllTokens,
    AnyToken,
    /// `Phrase` in cluster versions 1 and 2: under a prefix tokenizer, every token may be a prefix.
    PhraseV1,
    /// One string has all tokens, consecutively and in order. Under a prefix tokenizer, the last
    /// one may be a prefix of its word.
    Phrase,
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

impl<T> Range<T> {
    pub fn iterate_bounds(self) -> impl Iterator<Item = T> {
        [self.gt, self.gte, self.lt, self.lte].into_iter().flatten()
    }

    pub fn map_bounds<U>(self, convert: impl Fn(T) -> U) -> Range<U> {
        let [gt, gte, lt, lte] =
            [self.gt, self.gte, self.lt, self.lte].map(|bound| bound.map(&convert));
        Range { gt, gte, lt, lte }
    }
}
