//! Counts of the values of a field. An index holds only the hash of a string, so the caller reads
//! the value of each term from the payload of one of its rows.

use std::collections::BTreeMap;

use liveshard_model::{FieldType, JsonObject, JsonPath, MatchValue, flatten_values};
use liveshard_rows::{Row, RowSet};

use crate::{FieldIndex, Term, field_values::encode_value};

pub struct TermCount {
    pub term: Term,
    pub row_count: u64,
    /// One of the counted rows.
    pub sample_row: Row,
}

impl FieldIndex {
    /// Returns the counts of the terms of `rows`, and the rows that are not counted because the
    /// index lacks one of their values.
    pub fn count_terms(&self, rows: &RowSet) -> (Vec<TermCount>, RowSet) {
        let (mut counts, mut uncounted_rows) = (BTreeMap::new(), RowSet::default());
        for row in rows.iter() {
            if self.partial_rows.contains(row) {
                uncounted_rows.insert(row);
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

/// Returns the distinct values of type `field_type` at `path`.
pub fn extract_facet_values(
    path: &JsonPath,
    field_type: FieldType,
    payload: &JsonObject,
) -> BTreeMap<Term, MatchValue> {
    flatten_values(&path.find_values(payload))
        .filter_map(|value| encode_value(field_type, value).zip(MatchValue::from_json(value)))
        .collect()
}
