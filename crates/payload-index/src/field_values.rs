//! The encoding of payload values as 64-bit keys. Stored indexes depend on it.

use std::collections::BTreeMap;

use liveshard_model::{
    FieldType, GeoPoint, JsonObject, JsonPath, convert_to_integer, flatten_values, normalize_uuid,
    parse_datetime,
};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    ValueRules, geo_keys::encode_geo_point, keyword_prefixes::iterate_indexed_prefixes,
    text_scoring::MAX_LENGTH_KEY, value_rules::has_same_v1_term,
};

/// Keys of numbers and datetimes preserve order. Keys of strings are hashes.
pub(crate) type Key = u64;

/// Columns use lower keys as markers. Only the two lowest `i64` values have such keys.
pub(crate) const MIN_KEY: Key = 2;

/// One encoded value. A string is identified by 128 bits of its BLAKE3 hash: `key` and
/// `fingerprint`. Other values have the fingerprint 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    pub(crate) key: Key,
    pub(crate) fingerprint: u64,
}

impl Term {
    fn from_key(key: Key) -> Self {
        Self {
            key,
            fingerprint: 0,
        }
    }

    pub fn from_integer(integer: i64) -> Self {
        Self::from_key(integer.cast_unsigned() ^ SIGN_BIT)
    }

    pub fn from_float(float: f64) -> Self {
        // The addition maps -0.0 to 0.0.
        let bits = (float + 0.0).to_bits();
        Self::from_key(if bits & SIGN_BIT == 0 {
            bits | SIGN_BIT
        } else {
            !bits
        })
    }

    pub fn from_string(string: &str) -> Self {
        Self::from_bytes(string.as_bytes())
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        let [key, fingerprint, ..]: [u64; 4] = bytemuck::cast(*blake3::hash(bytes).as_bytes());
        Self {
            key: key.max(MIN_KEY),
            fingerprint,
        }
    }
}

const SIGN_BIT: u64 = 1 << 63;

pub(crate) fn decode_integer(key: Key) -> i64 {
    (key ^ SIGN_BIT).cast_signed()
}

pub(crate) fn decode_float(key: Key) -> f64 {
    f64::from_bits(if key & SIGN_BIT == 0 {
        !key
    } else {
        key ^ SIGN_BIT
    })
}

/// What an index holds for one row. The default is that of a missing field or a deleted row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldValues {
    /// Sorted and distinct.
    pub(crate) terms: Vec<Term>,
    pub(crate) flags: RowFlags,
}

impl FieldValues {
    pub fn get_term_count(&self) -> usize {
        self.terms.len()
    }

    /// Drops the terms and marks the row as outdated, so that readers use its payload instead.
    pub fn defer_terms(&mut self) {
        self.terms = Vec::new();
        (self.flags.is_partial, self.flags.rules) = (true, Some(ValueRules::V1));
    }

    /// Whether the terms must be extracted from the payload again.
    pub fn is_outdated(&self) -> bool {
        self.flags.rules == Some(ValueRules::V1)
    }

    /// Whether deserialized values have the properties that an index relies on.
    pub fn is_valid(&self) -> bool {
        self.terms.is_sorted_by(|left, right| left < right)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowFlags {
    /// The negation of `Predicate::IsEmpty`.
    pub is_populated: bool,
    /// The result of `Predicate::IsNull`.
    pub is_null: bool,
    /// The field has a value that the terms do not represent, such as one of another type.
    pub is_partial: bool,
    /// The rules under which the terms were encoded, or `None` if both give these terms.
    pub rules: Option<ValueRules>,
}

/// Encodes the values at `path` in `payload` for an index of type `field_type`.
pub fn extract_values(path: &JsonPath, field_type: FieldType, payload: &JsonObject) -> FieldValues {
    encode_values(field_type, &path.find_values(payload))
}

/// Encodes the `values` at a path for an index of type `field_type`.
pub fn encode_values(field_type: FieldType, values: &[&Value]) -> FieldValues {
    let mut encoder = ValueEncoder::new(field_type, |_| true);
    encoder.values.flags.is_null = values.iter().any(|value| value.is_null());
    flatten_values(values).for_each(|element| encoder.add_element(element));
    encoder.into_values()
}

/// Like `extract_values`, for the JSON `text` of the first key of `path`. Defers the terms once
/// `can_hold_terms` refuses their number, which it receives as it grows.
pub fn encode_value_text(
    path: &JsonPath,
    field_type: FieldType,
    text: Option<&str>,
    can_hold_terms: impl FnMut(usize) -> bool,
) -> FieldValues {
    let mut encoder = ValueEncoder::new(field_type, can_hold_terms);
    if let Some(text) = text {
        path.visit_elements(text, |element| match element {
            Some(element) => encoder.add_element(element),
            None => encoder.values.flags.is_null = true,
        });
    }
    encoder.into_values()
}

struct ValueEncoder<F> {
    field_type: FieldType,
    values: FieldValues,
    /// A long text has far more tokens than distinct terms.
    deduplication_threshold: usize,
    can_hold_terms: F,
    /// The tokens of a scored text index, until `into_values`.
    frequencies: BTreeMap<Term, u32>,
}

impl<F: FnMut(usize) -> bool> ValueEncoder<F> {
    fn new(field_type: FieldType, can_hold_terms: F) -> Self {
        Self {
            field_type,
            values: FieldValues::default(),
            deduplication_threshold: 1 << 16,
            can_hold_terms,
            frequencies: BTreeMap::new(),
        }
    }

    fn add_element(&mut self, element: &Value) {
        let field_type = &self.field_type.clone();
        self.values.flags.is_populated = true;
        self.values.flags.is_null |= element.is_null();
        if self.values.is_outdated() {
            return;
        }
        if let (FieldType::Text(params), Value::String(text)) = (field_type, element) {
            let mut previous_term = None;
            params.visit_document_tokens(text, |token| {
                if self.values.is_outdated() {
                    return;
                }
                let term = Term::from_string(token);
                if params.has_token_pairs() {
                    let pair = previous_term.replace(term).map(|first| (first, term));
                    self.values.terms.extend(pair.map(Term::from_token_pair));
                }
                match params.is_scored() {
                    true => self.count_token(term),
                    false => self.add_term(term),
                }
            });
        } else if let Some(term) = encode_value(field_type, element) {
            if !has_same_v1_term(field_type, element, term) {
                self.values.flags.rules = Some(ValueRules::V2);
            }
            if let (FieldType::PrefixKeyword, Value::String(keyword)) = (field_type, element) {
                (self.values.terms)
                    .extend(iterate_indexed_prefixes(keyword).map(Term::from_keyword_prefix));
            }
            self.add_term(term);
        } else {
            self.values.flags.is_partial |= !element.is_null();
        }
    }

    fn count_token(&mut self, term: Term) {
        *self.frequencies.entry(term).or_default() += 1;
        if self.frequencies.len() >= self.deduplication_threshold {
            self.deduplication_threshold *= 2;
            // An entry of the map takes as much memory as three terms.
            if !(self.can_hold_terms)(self.values.terms.len() + 4 * self.frequencies.len()) {
                self.frequencies.clear();
                self.values.defer_terms();
            }
        }
        self.limit_terms();
    }

    /// Converts `frequencies` to the terms that `text_scoring` describes.
    fn encode_frequencies(&mut self) {
        let (FieldValues { terms, flags }, mut length) = (&mut self.values, 0);
        for (term, frequency) in std::mem::take(&mut self.frequencies) {
            let bits = (0..u32::BITS).take_while(|bit| (frequency - 1) >> bit > 0);
            let set_bits = bits.filter(|bit| ((frequency - 1) >> bit) & 1 == 1);
            terms.extend(set_bits.map(|bit| term.to_frequency_bit(bit)).chain([term]));
            length += frequency;
        }
        // A hash among the keys of lengths has no term.
        let term_count = terms.len();
        terms.retain(|term| term.key > MAX_LENGTH_KEY);
        flags.is_partial |= terms.len() < term_count;
        terms.push(Term::from_length(length));
    }

    fn add_term(&mut self, term: Term) {
        self.values.terms.push(term);
        self.limit_terms();
    }

    fn limit_terms(&mut self) {
        if self.values.terms.len() >= self.deduplication_threshold {
            self.deduplicate_terms();
        }
    }

    fn deduplicate_terms(&mut self) {
        let terms = &mut self.values.terms;
        terms.sort_unstable();
        terms.dedup();
        self.deduplication_threshold = self.deduplication_threshold.max(2 * terms.len());
        if !(self.can_hold_terms)(terms.len() + 4 * self.frequencies.len()) {
            self.frequencies.clear();
            self.values.defer_terms();
        }
    }

    fn into_values(mut self) -> FieldValues {
        if !self.frequencies.is_empty() {
            self.encode_frequencies();
        }
        self.deduplicate_terms();
        self.values
    }
}

pub(crate) fn encode_value(field_type: &FieldType, value: &Value) -> Option<Term> {
    match (field_type, value) {
        (FieldType::Keyword, Value::String(string)) => Some(Term::from_string(string)),
        (FieldType::PrefixKeyword, Value::String(string)) => {
            Some(Term::from_string(string).to_whole_keyword())
        }
        (FieldType::Uuid, Value::String(string)) => {
            Some(Term::from_string(&normalize_uuid(string)))
        }
        (FieldType::Datetime, Value::String(string)) => {
            parse_datetime(string).map(Term::from_integer)
        }
        (FieldType::Bool, Value::Bool(boolean)) => Some(Term::from_integer(i64::from(*boolean))),
        (FieldType::Integer, Value::Number(number)) => {
            convert_to_integer(number).map(Term::from_integer)
        }
        (FieldType::Float, Value::Number(number)) => number.as_f64().map(Term::from_float),
        (FieldType::Geo, _) => GeoPoint::from_json(value)
            .map(encode_geo_point)
            .map(Term::from_key),
        _ => None,
    }
}
