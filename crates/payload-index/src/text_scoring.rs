//! The frequencies and lengths of a scored text index. Both are ordinary terms, so updates, files and
//! transfers have no second path.
//!
//! A row has one term for each bit of a token's frequency minus 1, and one for its length. The key of
//! that term is below all others, so it is the first of the row.

use liveshard_rows::Row;

use crate::{
    FieldIndex,
    field_values::{Key, MIN_KEY, Term},
};

/// The keys from `MIN_KEY` to this are lengths.
pub(crate) const MAX_LENGTH_KEY: Key = MIN_KEY + u32::MAX as Key;

impl Term {
    pub(crate) fn from_length(token_count: u32) -> Self {
        Self {
            key: MIN_KEY + Key::from(token_count),
            fingerprint: 0,
        }
    }

    /// The term of the rows in which the frequency of this token, minus 1, has `bit`.
    pub(crate) fn to_frequency_bit(self, bit: u32) -> Self {
        Self::from_bytes(bytemuck::cast_slice(&[
            self.key,
            self.fingerprint,
            bit.into(),
        ]))
    }
}

/// Counts of the points that have a token in the field. Those of disjoint rows add up.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct TextStatistics {
    pub document_count: u64,
    pub token_count: u64,
    /// The documents that have each term of the query.
    pub term_counts: Vec<u64>,
}

impl std::ops::AddAssign for TextStatistics {
    fn add_assign(&mut self, other: Self) {
        self.document_count += other.document_count;
        self.token_count += other.token_count;
        (self.term_counts).resize(self.term_counts.len().max(other.term_counts.len()), 0);
        for (count, addend) in self.term_counts.iter_mut().zip(other.term_counts) {
            *count += addend;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TermFrequency {
    pub row: Row,
    /// The index of the term in the query.
    pub term_index: u32,
    pub frequency: u32,
}

/// These methods need a scored text index, and omit the rows of `get_partial_rows`.
impl FieldIndex {
    pub fn count_text_statistics(&self, terms: &[Term]) -> TextStatistics {
        let count_rows = |&term: &Term| {
            let has_term = |row: &Row| self.get_keys(*row).binary_search(&term.key).is_ok();
            match self.count_postings(term) {
                0 => 0,
                count => (count - self.partial_rows.iter().filter(has_term).count()) as u64,
            }
        };
        let mut statistics = TextStatistics {
            term_counts: terms.iter().map(count_rows).collect(),
            ..Default::default()
        };
        let lengths = (self.postings.iterate_keys()).take_while(|&(key, _)| key <= MAX_LENGTH_KEY);
        for (key, rows) in lengths {
            let row_count = match self.partial_rows.is_empty() {
                true => rows.len(),
                false => rows
                    .iter()
                    .filter(|&&row| !self.partial_rows.contains(row))
                    .count(),
            } as u64;
            statistics.document_count += row_count;
            statistics.token_count += row_count * key.saturating_sub(MIN_KEY);
        }
        statistics
    }

    /// An upper bound of the number of rows that have `term`.
    pub fn count_postings(&self, term: Term) -> usize {
        match self.has_collision(term) {
            true => 0,
            false => self.postings.count_pairs(&(term.key..=term.key)),
        }
    }

    /// The result is sorted by row and then by term.
    pub fn list_term_frequencies(&self, terms: &[Term]) -> Vec<TermFrequency> {
        let mut postings =
            Vec::with_capacity(terms.iter().map(|&term| self.count_postings(term)).sum());
        let has_length_above = |length| {
            (self.postings).count_pairs(&(Term::from_length(length).key + 1..=MAX_LENGTH_KEY)) > 0
        };
        let bit_count = (0..u32::BITS)
            .take_while(|bit| has_length_above(1 << bit))
            .count() as u32;
        for (term_index, &term) in (0..).zip(terms) {
            let start = postings.len();
            self.visit_rows(term, |row| {
                postings.push(TermFrequency {
                    row,
                    term_index,
                    frequency: 1,
                })
            });
            for bit in 0..bit_count {
                let mut remaining = postings[start..].iter_mut();
                self.visit_rows(term.to_frequency_bit(bit), |row| {
                    if let Some(posting) = remaining.find(|posting| posting.row == row) {
                        posting.frequency = posting.frequency.saturating_add(1 << bit);
                    }
                });
            }
        }
        // A stable sort merges the runs of the terms.
        postings.sort_by_key(|posting| posting.row);
        postings
    }

    /// The number of tokens of `row`, with repetitions.
    pub fn get_document_length(&self, row: Row) -> u32 {
        (self.get_keys(row).first()).map_or(0, |key| key.wrapping_sub(MIN_KEY) as u32)
    }

    /// Visits the rows of `term` in ascending order.
    fn visit_rows(&self, term: Term, mut visit_row: impl FnMut(Row)) {
        if !self.has_collision(term) {
            self.postings
                .visit_values(&(term.key..=term.key), &mut |rows| {
                    (rows.iter().filter(|&&row| !self.partial_rows.contains(row)))
                        .for_each(|&row| visit_row(row));
                });
        }
    }
}
