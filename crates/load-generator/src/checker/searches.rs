//! Checks the hits of searches, and computes recall.
//!
//! Searches are checked after their window, so that checking takes no CPU time from the load.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;

use super::points::{PointChecker, ROUNDING_TOLERANCE, is_approximately_equal};
use super::violations::{ViolationKind, Violations};
use crate::catalog::{Catalog, FilterKind, Product};
use crate::ledger::Ledger;
use crate::queries::{QueryKey, QuerySet};
use crate::requests::Hit;

/// What the first hit of a prefetch adds to its score under reciprocal rank fusion.
const FIRST_RANK_SCORE: f32 = 0.5;

pub struct SearchAnswer {
    pub key: QueryKey,
    /// From before the request was sent until after the response arrived.
    pub interval: Range<Instant>,
    pub hits: Vec<Hit>,
}

/// Means over distinct queries, so that a few frequent queries do not determine the result.
#[derive(Debug, Serialize)]
pub struct Recall {
    /// NaN without answers.
    pub mean: f64,
    pub by_filter: BTreeMap<FilterKind, f64>,
}

impl Recall {
    fn from_samples(samples: impl IntoIterator<Item = (QueryKey, f64)>) -> Self {
        let by_query = compute_means(samples);
        Self {
            mean: by_query.values().sum::<f64>() / by_query.len() as f64,
            by_filter: compute_means(by_query.iter().map(|(key, &mean)| (key.filter_kind, mean))),
        }
    }
}

fn compute_means<K: Ord>(samples: impl IntoIterator<Item = (K, f64)>) -> BTreeMap<K, f64> {
    let mut totals = BTreeMap::<K, (f64, f64)>::new();
    for (key, value) in samples {
        let (sum, count) = totals.entry(key).or_default();
        *sum += value;
        *count += 1.0;
    }
    totals
        .into_iter()
        .map(|(key, (sum, count))| (key, sum / count))
        .collect()
}

/// Checks `answers` on all cores.
pub fn check_searches(
    catalog: &Catalog,
    ledger: &Ledger,
    queries: &QuerySet,
    answers: &[&SearchAnswer],
) -> (Recall, Violations) {
    let chunk_size = answers.len().div_ceil(rayon::current_num_threads()).max(1);
    let (recalls, violations): (Vec<_>, Vec<_>) = answers
        .par_chunks(chunk_size)
        .map(|answers| {
            let mut checker = SearchChecker {
                points: PointChecker::new(catalog, ledger),
                queries,
                score_cache: HashMap::new(),
            };
            answers.iter().for_each(|answer| checker.check_hits(answer));
            let recalls = answers
                .iter()
                .filter_map(|answer| Some((answer.key, checker.check_coverage(answer)?)))
                .collect_vec();
            (recalls, checker.points.violations)
        })
        .unzip();
    (
        Recall::from_samples(recalls.into_iter().flatten()),
        violations.into_iter().sum(),
    )
}

struct SearchChecker<'a> {
    points: PointChecker<'a>,
    queries: &'a QuerySet,
    /// Exact scores by query row, point id and vector version.
    score_cache: HashMap<(usize, u64, u32), f32>,
}

impl SearchChecker<'_> {
    fn compute_score(&mut self, row: usize, id: u64, vector_version: u32) -> f32 {
        *self
            .score_cache
            .entry((row, id, vector_version))
            .or_insert_with(|| {
                self.points
                    .catalog
                    .generate_vector(id, vector_version)
                    .dot(&self.queries.get_vector(row))
            })
    }

    fn add_violation(&mut self, kind: ViolationKind, answer: &SearchAnswer, detail: String) {
        self.points
            .violations
            .add_violation(kind, format!("{:?}: {detail}", answer.key));
    }

    fn check_hits(&mut self, answer: &SearchAnswer) {
        let hits = &answer.hits;
        if !hits.is_sorted_by(|left, right| left.score >= right.score) {
            self.add_violation(ViolationKind::WrongOrder, answer, format!("{hits:?}"));
        }
        if !hits.iter().map(|hit| hit.id).all_unique() {
            self.add_violation(ViolationKind::DuplicatePoint, answer, format!("{hits:?}"));
        }
        for hit in hits {
            let Some(state) = self
                .points
                .check_version(hit.id, hit.version, &answer.interval)
            else {
                continue;
            };
            if !self
                .queries
                .get_query(answer.key)
                .filter
                .is_match(&Product::new(hit.id, state.version))
            {
                self.add_violation(ViolationKind::FilterMismatch, answer, format!("{hit:?}"));
            }
            if self.queries.is_hybrid(answer.key) {
                continue;
            }
            let score = self.compute_score(answer.key.row, hit.id, state.vector_version);
            if !is_approximately_equal(hit.score, score) {
                self.add_violation(
                    ViolationKind::WrongScore,
                    answer,
                    format!("{hit:?}, expected score {score}"),
                );
            }
        }
    }

    /// Checks that the answer is not short, and returns its recall unless it is hybrid.
    fn check_coverage(&mut self, answer: &SearchAnswer) -> Option<f64> {
        let omitted_scores = self.list_omitted_scores(answer);
        let hit_count = answer.hits.len();
        let expected_count = answer.key.limit.min(hit_count + omitted_scores.len());
        if hit_count != expected_count {
            self.add_violation(
                ViolationKind::WrongLength,
                answer,
                format!("{hit_count} results, expected {expected_count}"),
            );
        }
        if self.queries.is_hybrid(answer.key) {
            self.check_sparse_target(answer);
            return None;
        }
        let correct_hits = answer.hits.iter().enumerate().filter(|(rank, hit)| {
            let better_scores = omitted_scores
                .iter()
                .filter(|&&score| score > hit.score + ROUNDING_TOLERANCE);
            rank + better_scores.count() < expected_count
        });
        Some(match expected_count {
            0 => 1.0,
            _ => correct_hits.count() as f64 / expected_count as f64,
        })
    }

    /// Checks that a hybrid search has given the best sparse hit at least the score of a first rank.
    fn check_sparse_target(&mut self, answer: &SearchAnswer) {
        let query = self.queries.get_query(answer.key);
        let Some(id) = query.get_sparse_target_id() else {
            return;
        };
        let states = self.points.ledger.list_allowed_states(id, &answer.interval);
        let is_match = (states.iter()).all(|state| {
            !state.is_deleted && query.filter.is_match(&Product::new(id, state.version))
        });
        // Other hits can displace it only with such scores too.
        let hit =
            (answer.hits.iter().find(|hit| hit.id == id)).or(answer.hits.get(answer.key.limit - 1));
        if is_match && hit.is_none_or(|hit| hit.score < FIRST_RANK_SCORE) {
            let detail = format!(
                "expected point {id} with a score of at least {FIRST_RANK_SCORE}: {:?}",
                answer.hits
            );
            self.add_violation(ViolationKind::WrongScore, answer, detail);
        }
    }

    /// Returns the lowest possible score of each exact neighbor that the answer omits although it
    /// existed and matched the filter in every state that the search may have observed.
    fn list_omitted_scores(&mut self, answer: &SearchAnswer) -> Vec<f32> {
        let query = self.queries.get_query(answer.key);
        let omitted = query
            .neighbors
            .iter()
            .filter(|neighbor| answer.hits.iter().all(|hit| hit.id != neighbor.id));
        omitted
            .filter_map(|neighbor| {
                let mut lowest_score = f32::INFINITY;
                for state in self
                    .points
                    .ledger
                    .list_allowed_states(neighbor.id, &answer.interval)
                {
                    if state.is_deleted
                        || !query
                            .filter
                            .is_match(&Product::new(neighbor.id, state.version))
                    {
                        return None;
                    }
                    lowest_score = lowest_score.min(match state.vector_version {
                        0 => neighbor.score,
                        version => self.compute_score(answer.key.row, neighbor.id, version),
                    });
                }
                Some(lowest_score)
            })
            .collect()
    }
}
