//! Maps the keys of a field to 8-bit codes that preserve their order.

use std::sync::Arc;

use crate::{FieldIndex, field_values::Key, pair_tree::KeyRange};

use super::code_set::{CodeSet, CodeTest};

/// Each has a code, and so has each gap around them.
const MAX_KEY_COUNT: usize = 126;
const MAX_KEY_CODE: u8 = 2 * MAX_KEY_COUNT as u8;

/// The row has no key, or none for this plane.
pub(super) const ABSENT_CODE: u8 = MAX_KEY_CODE + 1;
/// The codes do not describe the row.
pub(super) const UNDECIDED_CODE: u8 = MAX_KEY_CODE + 2;

/// A dictionary is replaced once one of its gaps holds more of the field's quantiles than this.
const MAX_GAP_QUANTILE_COUNT: usize = 4;

/// The quantiles of the keys of one field index. Key `i` has the code `2 * i + 1`, so that a code
/// decides the equality with every frequent key.
#[derive(Debug)]
pub(super) struct KeyDictionary {
    /// `FieldIndex::identity`.
    identity: Arc<()>,
    /// Ascending and distinct.
    keys: Vec<Key>,
}

impl KeyDictionary {
    /// Returns `previous` unless the keys of `index` have drifted away from it.
    pub fn fit_to_index(index: &FieldIndex, previous: Option<&Arc<Self>>) -> Arc<Self> {
        let pair_count = index.postings.get_pair_count();
        let ranks = (0..MAX_KEY_COUNT).map(|part| (2 * part + 1) * pair_count / 2 / MAX_KEY_COUNT);
        let mut keys = Vec::from_iter(ranks.filter_map(|rank| index.postings.find_key_at(rank)));
        if let Some(previous) = previous {
            let codes = Vec::from_iter(keys.iter().map(|&key| previous.encode_key(key)));
            let mut runs = codes.chunk_by(|left, right| left == right);
            if runs.all(|run| run[0] % 2 == 1 || run.len() <= MAX_GAP_QUANTILE_COUNT) {
                return previous.clone();
            }
        }
        keys.dedup();
        Arc::new(Self {
            identity: index.identity.clone(),
            keys,
        })
    }

    pub fn belongs_to(&self, index: &FieldIndex) -> bool {
        Arc::ptr_eq(&self.identity, &index.identity)
    }

    #[inline(always)]
    pub fn encode_key(&self, key: Key) -> u8 {
        let position = self.keys.partition_point(|&other| other < key);
        2 * position as u8 + u8::from(self.keys.get(position) == Some(&key))
    }

    /// Returns the test for a key in one of `ranges`. It holds for the keys that `index` has now.
    pub fn translate_ranges(&self, index: &FieldIndex, ranges: &[KeyRange]) -> CodeTest {
        let mut test = CodeTest {
            possible: CodeSet::from_range(UNDECIDED_CODE..UNDECIDED_CODE + 1),
            certain: CodeSet::default(),
        };
        for range in ranges {
            let (start, end) = (*range.start(), *range.end());
            let (first, last) = (self.encode_key(start), self.encode_key(end));
            // A bound splits its gap if the adjacent key outside the range has the same code.
            let has_code =
                |key: Option<Key>, code| key.is_some_and(|key| self.encode_key(key) == code);
            // The open end of a range is a key beyond all others, such as that of infinity.
            let postings = &index.postings;
            let is_lowest = || first == 0 && postings.find_key_at(0) >= Some(start);
            let is_highest = || {
                usize::from(last) == 2 * self.keys.len()
                    && postings.find_key_at(postings.get_pair_count().saturating_sub(1))
                        <= Some(end)
            };
            let splits_first =
                first % 2 == 0 && has_code(start.checked_sub(1), first) && !is_lowest();
            let splits_last = last % 2 == 0 && has_code(end.checked_add(1), last) && !is_highest();
            test.possible.insert_range(first..last + 1);
            (test.certain)
                .insert_range(first + u8::from(splits_first)..last + u8::from(!splits_last));
        }
        test
    }
}
