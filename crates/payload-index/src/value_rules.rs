//! The values that release 0.1.0 encoded differently, and the conversion of its stored rows.
//!
//! One index serves the predicates of both releases. It marks each row whose terms hold under only
//! one set of rules, and leaves that row undecided under the other. See `journal/value-rules.md`.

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
pub(crate) fn has_same_v1_term(field_type: FieldType, value: &Value, term: Term) -> bool {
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
pub(crate) fn may_be_outdated(field_type: FieldType, is_partial: bool) -> bool {
    match field_type {
        FieldType::Uuid => true,
        FieldType::Integer | FieldType::Float | FieldType::Datetime => is_partial,
        FieldType::Keyword | FieldType::Bool | FieldType::Text(_) | FieldType::Geo => false,
    }
}

/// `FieldValues` as release 0.1.0 stores it.
#[derive(Debug, Serialize, Deserialize)]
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
            v1_keys: Vec::new(),
        }
    }

    /// Removes the terms that release 0.1.0 lacks.
    pub fn remove_v2_terms(&mut self) {
        if self.flags.rules == Some(ValueRules::V2) {
            self.terms
                .retain(|term| self.v1_keys.binary_search(&term.key).is_ok());
        }
    }

    /// A row with terms that release 0.1.0 lacks becomes partial, so that its payload is tested.
    pub fn into_v1(mut self) -> FieldValuesV1 {
        self.remove_v2_terms();
        let Self { terms, flags, .. } = self;
        FieldValuesV1 {
            terms,
            is_populated: flags.is_populated,
            is_null: flags.is_null,
            is_partial: flags.is_partial || flags.rules == Some(ValueRules::V2),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{FieldIndex, encode_values};

    #[test]
    fn a_row_of_version_1_has_exactly_the_timestamps_that_release_0_1_0_reads() {
        let (old_form, new_form) = ("2020-01-01", "2024-03-01 12:00:00 UTC");
        let mut index = FieldIndex::new(FieldType::Datetime);
        for (value, expected_value, is_partial) in [
            (json!([new_form, old_form]), json!(old_form), true),
            (
                json!([new_form, "2020-01-01 00:00:00 UTC"]),
                json!([]),
                true,
            ),
            (json!(old_form), json!(old_form), false),
        ] {
            index.set_row_values(0, &encode_values(FieldType::Datetime, &[&value]));
            let stored = index.get_row_values(0).into_v1();
            let expected = encode_values(FieldType::Datetime, &[&expected_value]);
            assert_eq!(
                (stored.terms, stored.is_partial),
                (expected.terms, is_partial)
            );
        }
    }
}
