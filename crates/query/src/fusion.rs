//! Combination of the rankings of several prefetches into one, by fusion or by a formula.

use std::{collections::BTreeMap, ops::Add};

use liveshard_model::{
    Distance, Formula, Fusion, FusionMethod, PointId, Record, Result, ScoredRecord,
};
use liveshard_runtime::request_scope::check_cancellation;

use crate::compare_scored_records;

/// Each of `rankings` must be best first. So is the result, which has each point once. An
/// `order_by` ranking has a point once per value, and each of those positions adds to its score.
/// `distances` has the order of each ranking's scores.
pub fn fuse_rankings(
    mut rankings: Vec<Vec<ScoredRecord>>,
    distances: &[Distance],
    fusion: &Fusion,
) -> Result<Vec<ScoredRecord>> {
    for (index, hits) in rankings.iter_mut().enumerate() {
        let weight = fusion
            .weights
            .as_ref()
            .map_or(1.0, |weights| weights[index]);
        match fusion.method {
            FusionMethod::ReciprocalRank { k } => {
                for (hit, rank) in hits.iter_mut().zip(1u32..) {
                    hit.score = (rank as f32 / weight + (k - 1) as f32).recip();
                }
            }
            FusionMethod::ScoreDistribution => normalize_scores(hits, distances[index], weight),
        }
    }
    rank_union(rankings, f32::add, |_, scores| {
        Ok(scores.iter().flatten().sum())
    })
}

/// Like [`fuse_rankings`]. The records must be as [`Formula::compute_score`] requires. As in
/// Qdrant, the hits have no `order_value`.
pub fn rank_by_formula(
    mut rankings: Vec<Vec<ScoredRecord>>,
    formula: &Formula,
) -> Result<Vec<ScoredRecord>> {
    for hit in rankings.iter_mut().flatten() {
        hit.record.order_value = None;
    }
    rank_union(
        rankings,
        |first, _| first,
        |record, scores| formula.compute_score(record, scores, check_cancellation),
    )
}

/// The best hit gets the highest score, also if the scores are distances.
fn normalize_scores(hits: &mut [ScoredRecord], distance: Distance, weight: f32) {
    let scores = Vec::from_iter(hits.iter().map(|hit| f64::from(hit.score)));
    let direction = if distance.is_similarity() { 1.0 } else { -1.0 };
    let mean = scores.iter().sum::<f64>() / scores.len() as f64;
    let squared_errors = scores.iter().map(|score| (score - mean).powi(2));
    let deviation = (squared_errors.sum::<f64>() / (scores.len() as f64 - 1.0)).sqrt();
    let scale = match scores.iter().all(|&score| score == scores[0]) {
        true => 0.0,
        false => direction / (6.0 * deviation),
    };
    for (hit, score) in hits.iter_mut().zip(scores) {
        hit.score = weight * (0.5 + (score - mean) * scale) as f32;
    }
}

/// `compute_score` receives each point with its score in each ranking. `combine_scores` folds the
/// scores of a point that one ranking repeats.
fn rank_union(
    rankings: Vec<Vec<ScoredRecord>>,
    combine_scores: fn(f32, f32) -> f32,
    compute_score: impl Fn(&Record, &[Option<f32>]) -> Result<f32>,
) -> Result<Vec<ScoredRecord>> {
    let ranking_count = rankings.len();
    let mut points = BTreeMap::<PointId, (Record, Vec<Option<f32>>)>::new();
    for (index, hits) in rankings.into_iter().enumerate() {
        check_cancellation()?;
        for ScoredRecord { score, record } in hits {
            // The prefetches are separate reads, so a concurrent write can give them other versions.
            let (record, mut scores) = match points.remove(&record.id) {
                Some((other, scores)) => (
                    std::cmp::max_by_key(record, other, |record| record.version),
                    scores,
                ),
                None => (record, vec![None; ranking_count]),
            };
            scores[index] = scores[index]
                .into_iter()
                .chain([score])
                .reduce(combine_scores);
            points.insert(record.id, (record, scores));
        }
    }
    let mut hits = Vec::with_capacity(points.len());
    for (record, scores) in points.into_values() {
        check_cancellation()?;
        let score = compute_score(&record, &scores)?;
        hits.push(ScoredRecord { score, record });
    }
    hits.sort_unstable_by(|left, right| compare_scored_records(Distance::Dot, left, right));
    Ok(hits)
}

#[cfg(test)]
mod tests {
    use liveshard_model::{Expression, OrderValue, Payload};

    use super::*;

    #[test]
    fn formula_removes_the_order_value_of_a_prefetch() {
        let record = Record {
            id: PointId::Integer(0),
            version: 0,
            payload: Some(Payload::default()),
            vectors: None,
            order_value: Some(OrderValue::Integer(7)),
        };
        let formula = Formula {
            expression: Expression::Constant(2.0),
            defaults: Default::default(),
        };
        let rankings = vec![vec![ScoredRecord { score: 1.0, record }]];
        let hits = rank_by_formula(rankings, &formula).unwrap();
        assert_eq!((hits[0].score, hits[0].record.order_value), (2.0, None));
    }

    #[test]
    fn ranking_that_ends_with_its_best_score_keeps_its_order() {
        for (distance, scores) in [
            (Distance::Dot, [3.0, 1.0, 2.0, 3.0]),
            (Distance::Euclid, [1.0, 3.0, 2.0, 1.0]),
        ] {
            let mut hits = scores.map(|score| ScoredRecord {
                score,
                record: Record {
                    id: PointId::Integer(0),
                    version: 0,
                    payload: None,
                    vectors: None,
                    order_value: None,
                },
            });
            normalize_scores(&mut hits, distance, 1.0);
            let [best, worst, middle, duplicate] = hits.map(|hit| hit.score);
            assert!(
                best == duplicate && best > middle && middle > worst,
                "{scores:?}"
            );
        }
    }
}
