//! The values that release 0.1.0 encoded differently, and the conversion of its stored rows.
//!
//! One index serves the predicates of both releases. It marks each row whose terms hold under only
//! one set of rules, and leaves that row undecided under the other. See `journal/decisions/value-rules.md`.

use liveshard_model::{FieldType, MAX_EXACT_FLOAT_INTEGER, normalize_uuid, parse_datetime_v1};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::field_values::{FieldValues, MIN_KEY, RowFlags, Term};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueRules {
    /// Release 0.1.0 hashed a UUID as written. It had no term for some datetime forms, for the two
    /// lowest integers, and for an `i64` above 2^53 in a float index.
    V1,
    /// The rules of `extract_values`.
    V2,
}

/// `term` is the encoding of `value` under `ValueRules::V2`.
pub(crate) fn has_same_v1_term(field_type: &FieldType, value: &Value, term: Term) -> bool {
    match (field_type, value) {
        (FieldType::Uuid, Value::String(text)) => normalize_uuid(text) == *text,
        (FieldType::Datetime, Value::String(text)) => parse_datetime_v1(text).is_some(),
        (FieldType::Float, _) => {
            (value.as_i64()).is_none_or(|integer| integer.unsigned_abs() <= MAX_EXACT_FLOAT_INTEGER)
        }
        _ => term.key >= MIN_KEY,
    }
}

/// Whether a populated row that was encoded under `ValueRules::V1` may now have other terms.
fn may_be_outdated(field_type: FieldType, is_partial: bool) -> bool {
    match field_type {
        FieldType::Uuid => true,
        FieldType::Integer | FieldType::Float | FieldType::Datetime => is_partial,
        FieldType::Keyword
        | FieldType::PrefixKeyword
        | FieldType::Bool
        | FieldType::Text(_)
        | FieldType::Geo => false,
    }
}

/// `FieldValues` as release 0.1.0 stores it.
#[derive(Debug, Deserialize)]
pub struct FieldValuesV1 {
    terms: Vec<Term>,
    is_populated: bool,
    is_null: bool,
    is_partial: bool,
}

impl FieldValues {
    /// Marks the row as outdated if `extract_values` might give another result.
    pub fn from_v1(values: FieldValuesV1, field_type: FieldType) -> Self {
        let is_outdated = values.is_populated && may_be_outdated(field_type, values.is_partial);
        let flags = RowFlags {
            is_populated: values.is_populated,
            is_null: values.is_null,
            is_partial: values.is_partial,
            rules: is_outdated.then_some(ValueRules::V1),
        };
        Self {
            terms: values.terms,
            flags,
        }
    }
}
