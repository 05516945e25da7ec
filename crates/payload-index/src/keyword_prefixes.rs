//! The terms of a `FieldType::PrefixKeyword` index. Whole values have the upper half of the keys,
//! and their prefixes the lower half.

use crate::field_values::{Key, MIN_KEY, Term};

pub(crate) const MIN_VALUE_KEY: Key = 1 << 63;

/// Each prefix up to this many bytes has a term.
const MAX_DENSE_PREFIX_BYTES: usize = 24;
/// Above that, one prefix per this many bytes has a term, up to `MAX_PREFIX_BYTES`.
const PREFIX_STEP_BYTES: usize = 8;
const MAX_PREFIX_BYTES: usize = 128;

impl Term {
    /// Converts the result of `from_string`.
    pub(crate) fn to_whole_keyword(mut self) -> Self {
        self.key |= MIN_VALUE_KEY;
        self
    }

    pub(crate) fn from_keyword_prefix(prefix: &str) -> Self {
        let mut term = Self::from_string(prefix);
        term.key = (term.key % MIN_VALUE_KEY).max(MIN_KEY);
        term
    }
}

/// Returns the prefixes of `keyword` that have terms, shortest first. Those of a prefix of `keyword`
/// are among them.
pub(crate) fn iterate_indexed_prefixes(keyword: &str) -> impl Iterator<Item = &str> {
    let lengths = (1..=keyword.len().min(MAX_PREFIX_BYTES))
        .filter(|&length| length <= MAX_DENSE_PREFIX_BYTES || length % PREFIX_STEP_BYTES == 0);
    lengths.filter_map(|length| keyword.get(..length))
}
