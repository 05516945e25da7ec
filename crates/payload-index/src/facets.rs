//! Counts of the values of a field. An index holds only the hash of a string, so the caller reads
//! the value of each term from the payload of one of its rows.

use std::collections::BTreeMap;

use liveshard_model::{FieldType, JsonPath, MatchValue, Payload};
use liveshard_rows::Row;
use serde_json::Value;
use uuid::Uuid;

use crate::{
    FieldIndex, Term, ValueRules,
    field_values::{Key, encode_value},
};

pub struct TermCount {
    pub term: Term,
    pub row_count: u64,
    /// One of the counted rows.
    pub sample_row: Row,
}

impl FieldIndex {
    /// The mean number of values of the rows that have one.
    pub fn compute_mean_value_count(&self) -> f64 {
        self.postings.count_pairs(&(Key::MIN..=Key::MAX)) as f64
            / self.get_row_count().max(1) as f64
    }

    /// Returns the counts of the terms of `rows`, and the rows that are not counted because the
    /// index lacks one of their values under `rules`.
    pub fn count_terms(&self, rows: &[Row], rules: ValueRules) -> (Vec<TermCount>, Vec<Row>) {
        let (mut counts, mut uncounted_rows) = (BTreeMap::new(), Vec::new());
        for &row in rows {
            if self.partial_rows.contains(row) || self.get_incompatible_rows(rules).contains(row) {
                uncounted_rows.push(row);
                continue;
            }
            for &key in self.get_keys(row) {
                let count = counts.entry(key).or_insert_with(|| TermCount {
                    term: self.get_term(key),
                    row_count: 0,
                    sample_row: row,
                });
                count.row_count += 1;
            }
        }
        (counts.into_values().collect(), uncounted_rows)
    }
}

/// Returns the values of type `field_type` at `path`, which may repeat.
pub fn extract_facet_values<'a>(
    path: &'a JsonPath,
    field_type: FieldType,
    rules: ValueRules,
    payload: &'a Payload,
) -> impl Iterator<Item = (Term, MatchValue)> + Send {
    let convert_value = move |value: &Value| {
        let keyword = match (field_type, rules) {
            (FieldType::Uuid, ValueRules::V1) => value.as_str()?.to_owned(),
            (FieldType::Uuid, ValueRules::V2) => Uuid::try_parse(value.as_str()?).ok()?.to_string(),
            _ => return encode_value(field_type, value).zip(MatchValue::from_json(value)),
        };
        Some((Term::from_string(&keyword), MatchValue::Keyword(keyword)))
    };
    (path.iterate_elements(payload)).filter_map(move |value| convert_value(&value))
}
