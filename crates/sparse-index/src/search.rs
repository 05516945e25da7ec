//! Block-max MaxScore, term at a time within each window of ordinals.
//!
//! In a window, the optional terms are those whose bounds together stay below the minimum score. Only
//! the vectors in the lists of the other terms are candidates. If there is no other term, the window is skipped.
//! A window with few postings needs no bounds: its lists are added, and then read again for the sums.

use std::{cell::Cell, mem, ops::Range};

use liveshard_model::SparseVector;
use liveshard_rows::{Row, prefetch_address, run_vectorized};

use crate::{Part, Segment, SparseIndex, iterate_common_positions, score::multiply_values};

/// The scores of one window fit in the L1 cache.
const WINDOW_LEN: usize = 8_192;
/// Up to this many postings, reading them twice costs less than scanning and clearing all scores.
const MAX_SPARSE_POSTING_COUNT: usize = WINDOW_LEN / 8;
/// Marks a vector that shares no index with the query. No sum of products has these bits.
const NO_SCORE: f32 = -0.0;
/// Finding one candidate in a list costs about as much as adding this many postings.
const LOOKUP_COST: usize = 12;
/// With more of the minimum score, optional terms would leave too many candidates to look up.
const MAX_OPTIONAL_SHARE: f32 = 0.4;

pub trait Collector {
    /// The inclusive lower bound of the scores that can still enter the result. It never falls.
    fn get_min_score(&self) -> f32;

    fn add_hit(&mut self, row: Row, score: f32);
}

struct Term {
    query_value: f32,
    /// The positions of the term's postings in the current window.
    window: Range<usize>,
    list_end: usize,
    /// No product in the current window has a higher magnitude.
    bound: f32,
}

/// Indexed by the ordinal modulo `WINDOW_LEN`. All are `NO_SCORE` between windows.
type Scores = [f32; WINDOW_LEN];

thread_local! {
    /// Filling new scores would take longer than the search of a small shard.
    static SPARE_SCORES: Cell<Option<Box<Scores>>> = const { Cell::new(None) };
}

struct Window<'a> {
    part: &'a Part,
    segment: &'a Segment,
    first_ordinal: u32,
    scores: &'a mut Scores,
    /// Ascending ordinals.
    candidates: Vec<u32>,
}

impl SparseIndex {
    /// Passes `collector` every live vector that shares an index with `query` and reaches its minimum score.
    pub fn search_vectors(&self, query: SparseVector, collector: &mut impl Collector) {
        let mut scores = (SPARE_SCORES.take()).unwrap_or_else(|| Box::new([NO_SCORE; WINDOW_LEN]));
        let mut terms = Vec::with_capacity(query.indexes.len());
        for part in self.parts.iter().rev() {
            let segment = part.get_segment();
            for (list, &query_value) in segment.find_lists(query.indexes).zip(query.values) {
                if !list.is_empty() {
                    prefetch_address(&raw const segment.postings.ordinals[list.start]);
                    prefetch_address(&raw const segment.postings.values[list.start]);
                    terms.push(Term {
                        query_value,
                        window: list.start..list.start,
                        list_end: list.end,
                        bound: 0.0,
                    });
                }
            }
            let mut window = Window {
                part,
                segment,
                first_ordinal: 0,
                scores: &mut scores,
                candidates: Vec::new(),
            };
            run_vectorized(
                #[inline(always)]
                || {
                    while window.advance_terms(&mut terms) {
                        window.collect_hits(&mut terms, collector);
                    }
                },
            );
        }
        SPARE_SCORES.set(Some(scores));
    }
}

impl Window<'_> {
    /// Moves to the next window that has a posting. Returns false, with `terms` empty, if there is none.
    #[inline(always)]
    fn advance_terms(&mut self, terms: &mut Vec<Term>) -> bool {
        let ordinals = &self.segment.postings.ordinals;
        terms.retain(|term| term.window.end < term.list_end);
        let Some(next_ordinal) = terms.iter().map(|term| ordinals[term.window.end]).min() else {
            return false;
        };
        self.first_ordinal = next_ordinal - next_ordinal % WINDOW_LEN as u32;
        let end_ordinal = self.first_ordinal.saturating_add(WINDOW_LEN as u32);
        for term in terms {
            let start = term.window.end;
            term.window =
                start..start + count_lower_ordinals(&ordinals[start..term.list_end], end_ordinal);
        }
        true
    }

    #[inline(always)]
    fn collect_hits(&mut self, terms: &mut [Term], collector: &mut impl Collector) {
        let (part, mut min_score) = (self.part, collector.get_min_score());
        let first_min_score = min_score;
        let mut add_hit = |ordinal: u32, score: f32| {
            if score >= min_score
                && score.to_bits() != NO_SCORE.to_bits()
                && !part.removed_ordinals.contains(ordinal)
            {
                collector.add_hit(part.segment.get_rows()[ordinal as usize], score);
                min_score = collector.get_min_score();
            }
        };
        if terms.iter().map(|term| term.window.len()).sum::<usize>() <= MAX_SPARSE_POSTING_COUNT {
            terms.iter().for_each(|term| self.add_all_postings(term));
            for term in terms {
                for &ordinal in &self.segment.postings.ordinals[term.window.clone()] {
                    let score = &mut self.scores[ordinal as usize % WINDOW_LEN];
                    add_hit(ordinal, mem::replace(score, NO_SCORE));
                }
            }
        } else if self.score_candidates(terms, first_min_score) {
            for &ordinal in &self.candidates {
                add_hit(ordinal, self.scores[ordinal as usize % WINDOW_LEN]);
            }
            self.scores.fill(NO_SCORE);
        }
    }

    /// Leaves at least the vectors that reach `min_score` in `candidates`, with their exact scores.
    /// `terms` are in index order. Returns false, with `scores` unchanged, if no vector can reach it.
    #[inline(always)]
    fn score_candidates(&mut self, terms: &mut [Term], min_score: f32) -> bool {
        self.candidates.clear();
        for term in &mut *terms {
            term.bound =
                term.query_value.abs() * self.segment.compute_value_bound(term.window.clone());
        }
        let terms = &*terms;
        let total_bound: f32 = terms.iter().map(|term| term.bound).sum();
        // Sums in different orders differ by less than this margin.
        let margin = total_bound * (2 * terms.len() + 4) as f32 * f32::EPSILON + f32::MIN_POSITIVE;
        let min_estimate = min_score - margin;
        if total_bound < min_estimate {
            return false;
        }
        let mut sorted_terms = Vec::from_iter(terms.iter().filter(|term| !term.window.is_empty()));
        sorted_terms.sort_unstable_by(|left, right| left.bound.total_cmp(&right.bound));
        // Element `i` is the sum of the bounds of the first `i` terms.
        let mut bound_sums = vec![0.0];
        for term in &sorted_terms {
            let sum = bound_sums[bound_sums.len() - 1] + term.bound;
            if sum >= MAX_OPTIONAL_SHARE * min_estimate {
                break;
            }
            bound_sums.push(sum);
        }
        let (optional_terms, essential_terms) = sorted_terms.split_at(bound_sums.len() - 1);

        if optional_terms.is_empty() {
            for term in terms {
                self.add_all_postings(term);
            }
            self.select_candidates(min_score);
            return true;
        }
        for term in essential_terms {
            self.add_all_postings(term);
        }
        self.select_candidates(min_estimate - bound_sums[optional_terms.len()]);
        for (term, remaining_bound) in optional_terms.iter().zip(&bound_sums).rev() {
            self.add_candidate_postings(term);
            let (scores, min_sum) = (&self.scores, min_estimate - remaining_bound);
            (self.candidates).retain(|&ordinal| scores[ordinal as usize % WINDOW_LEN] >= min_sum);
        }
        for &ordinal in &self.candidates {
            self.scores[ordinal as usize % WINDOW_LEN] = NO_SCORE;
        }
        for term in terms {
            self.add_candidate_postings(term);
        }
        true
    }

    #[inline(always)]
    fn add_all_postings(&mut self, term: &Term) {
        let postings = &self.segment.postings;
        let values = &postings.values[term.window.clone()];
        for (&ordinal, &value) in postings.ordinals[term.window.clone()].iter().zip(values) {
            self.scores[ordinal as usize % WINDOW_LEN] += multiply_values(term.query_value, value);
        }
    }

    /// May also change the scores of other vectors.
    #[inline(always)]
    fn add_candidate_postings(&mut self, term: &Term) {
        if term.window.len() < LOOKUP_COST * self.candidates.len() {
            return self.add_all_postings(term);
        }
        let postings = &self.segment.postings;
        let ordinals = &postings.ordinals[term.window.clone()];
        for (_, position) in iterate_common_positions(&self.candidates, ordinals) {
            let value = postings.values[term.window.start + position];
            self.scores[ordinals[position] as usize % WINDOW_LEN] +=
                multiply_values(term.query_value, value);
        }
    }

    #[inline(always)]
    fn select_candidates(&mut self, min_sum: f32) {
        for (chunk_index, scores) in (0..).zip(self.scores.as_chunks::<32>().0) {
            // Positive floats have the order of their bits, and an integer maximum is vectorized.
            let max_bits = (scores.iter()).fold(0, |max_bits, score| {
                max_bits.max(score.to_bits().cast_signed())
            });
            if max_bits < min_sum.to_bits().cast_signed() {
                continue;
            }
            let mut mask = 0u32;
            for (offset, score) in scores.iter().enumerate() {
                let is_candidate = (*score >= min_sum) & (score.to_bits() != NO_SCORE.to_bits());
                mask |= u32::from(is_candidate) << offset;
            }
            while mask != 0 {
                (self.candidates)
                    .push(self.first_ordinal + 32 * chunk_index + mask.trailing_zeros());
                mask &= mask - 1;
            }
        }
    }
}

/// Reads one ordinal per cache line in order, which the CPU prefetches. A binary search would wait for each.
#[inline(always)]
fn count_lower_ordinals(ordinals: &[u32], bound: u32) -> usize {
    let lines = ordinals.as_chunks::<16>().0.iter();
    let start = 16 * lines.take_while(|line| line[15] < bound).count();
    let last_line = ordinals[start..].iter().take(16);
    start + last_line.filter(|&&ordinal| ordinal < bound).count()
}
