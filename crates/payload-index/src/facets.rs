//! Counts of the values of a field. An index holds only the hash of a string, so the caller reads
//! the value of each term from the payload of one of its rows.

use foldhash::HashMap;
use itertools::Itertools;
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

/// The row count and a sample row of each key of one index.
#[derive(Default)]
pub struct KeyCounts(HashMap<Key, (u64, Row)>);

impl KeyCounts {
    pub fn count_keys(&self) -> usize {
        self.0.len()
    }
}

impl FieldIndex {
    /// The mean number of values of the rows that have one.
    pub fn compute_mean_value_count(&self) -> f64 {
        self.postings.count_pairs(&(Key::MIN..=Key::MAX)) as f64
            / self.get_row_count().max(1) as f64
    }

    /// Whether the terms represent every value of every row under `rules`.
    pub fn has_all_values(&self, rules: ValueRules) -> bool {
        self.partial_rows.is_empty() && self.get_incompatible_rows(rules).is_empty()
    }

    /// Returns the counts over all rows, sorted by term, in a time that is proportional to their number.
    /// The index must not be a text index.
    pub fn iterate_term_counts(&self) -> impl Iterator<Item = TermCount> {
        let postings = self
            .postings
            .iterate_keys()
            .skip_while(|&(key, _)| key < self.get_min_value_key())
            .map(|(key, rows)| (key, rows.len() as u64, rows[0]));
        let counts = postings.coalesce(|left, right| match left.0 == right.0 {
            true => Ok((left.0, left.1 + right.1, left.2)),
            false => Err((left, right)),
        });
        let mut fingerprints = self.fingerprints.iterate_keys();
        counts.map(move |(key, row_count, sample_row)| {
            let entry = fingerprints.find(|entry| entry.0 == key);
            let fingerprint = entry.map_or(0, |(_, fingerprints)| fingerprints[0]);
            TermCount {
                term: Term { key, fingerprint },
                row_count,
                sample_row,
            }
        })
    }

    /// Adds the keys of `rows` to `counts`. Returns the rows that are not counted because the index
    /// lacks one of their values under `rules`.
    pub fn count_keys(&self, rows: &[Row], rules: ValueRules, counts: &mut KeyCounts) -> Vec<Row> {
        let has_all_values = self.has_all_values(rules);
        let (mut uncounted_rows, min_key) = (Vec::new(), self.get_min_value_key());
        for &row in rows {
            if !has_all_values
                && (self.partial_rows.contains(row)
                    || self.get_incompatible_rows(rules).contains(row))
            {
                uncounted_rows.push(row);
                continue;
            }
            for &key in (self.get_keys(row).iter()).skip_while(|&&key| key < min_key) {
                counts.0.entry(key).or_insert((0, row)).0 += 1;
            }
        }
        uncounted_rows
    }

    /// `counts` must be from `count_keys` of this index. The result is sorted by term.
    pub fn list_term_counts(&self, counts: KeyCounts) -> impl Iterator<Item = TermCount> {
        let mut counts = Vec::from_iter(counts.0);
        counts.sort_unstable_by_key(|&(key, _)| key);
        counts
            .into_iter()
            .map(|(key, (row_count, sample_row))| TermCount {
                term: self.get_term(key),
                row_count,
                sample_row,
            })
    }
}

impl Term {
    /// Returns the terms that `extract_facet_values` can give with `value`, for any type of index.
    pub fn list_facet_terms(value: &MatchValue) -> [Self; 2] {
        let term = match value {
            MatchValue::Keyword(keyword) => Self::from_string(keyword),
            MatchValue::Integer(integer) => Self::from_integer(*integer),
            MatchValue::Bool(boolean) => Self::from_integer(i64::from(*boolean)),
        };
        match value {
            MatchValue::Keyword(_) => [term, term.to_whole_keyword()],
            _ => [term; 2],
        }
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
        let keyword = match (&field_type, rules) {
            (FieldType::Uuid, ValueRules::V1) => value.as_str()?.to_owned(),
            (FieldType::Uuid, ValueRules::V2) => Uuid::try_parse(value.as_str()?).ok()?.to_string(),
            _ => return encode_value(&field_type, value).zip(MatchValue::from_json(value)),
        };
        Some((Term::from_string(&keyword), MatchValue::Keyword(keyword)))
    };
    (path.iterate_elements(payload)).filter_map(move |value| convert_value(&value))
}
