//! Exact scores from full vectors.

use std::{cmp::Ordering, sync::Arc};

use liveshard_index::{Candidate, ScoreScale, compute_score};
use liveshard_model::{Distance, PointId, Result, ScoredRecord, SearchEffort};
use liveshard_runtime::request_scope::{announce_cost, reserve_temporary_memory};

use crate::{
    SearchRequest, batch_reader::Batches, candidates::CandidateSet, estimate_errors::ErrorSample,
    manhattan::DistanceSample, selection::Selection,
};

/// The approximate cost per candidate of a large sort.
pub(crate) const SORT_COST_NS: f64 = 60.0;

/// An exact search of more vectors is expensive from its start. Otherwise a burst of them, each
/// just too short to count as expensive, would overload the foreground threads.
const MAX_ORDINARY_SCAN_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub(crate) struct ScoredCandidate {
    pub score: f32,
    pub id: PointId,
    pub candidate: Candidate,
}

/// Orders (score, id) pairs best first. The id breaks ties, so the order does not depend on which
/// replicas answer, and consecutive pages agree.
pub fn compare_ranks(distance: Distance, left: (f32, PointId), right: (f32, PointId)) -> Ordering {
    compare_scores(distance, left.0, right.0).then_with(|| left.1.cmp(&right.1))
}

/// Orders hits like [`compare_ranks`].
pub fn compare_scored_records(
    distance: Distance,
    left: &ScoredRecord,
    right: &ScoredRecord,
) -> Ordering {
    compare_ranks(
        distance,
        (left.score, left.record.id),
        (right.score, right.record.id),
    )
}

pub fn passes_threshold(distance: Distance, score: f32, threshold: Option<f32>) -> bool {
    threshold.is_none_or(|threshold| compare_scores(distance, score, threshold).is_lt())
}

fn compare_scores(distance: Distance, left: f32, right: f32) -> Ordering {
    // The additions map -0.0 to 0.0.
    let ordering = (left + 0.0).total_cmp(&(right + 0.0));
    if distance.is_similarity() {
        ordering.reverse()
    } else {
        ordering
    }
}

/// Returns the best `limit` candidates that pass the score threshold, best first. The
/// `DistanceSample` is empty unless the distance is Manhattan.
pub(crate) async fn rescore_candidates(
    selection: &Arc<Selection>,
    request: &SearchRequest,
    candidates: &CandidateSet,
    limit: usize,
) -> Result<(Vec<ScoredCandidate>, DistanceSample, ErrorSample)> {
    let (views, distance) = (&selection.views, request.distance);
    let compare_candidates = move |left: &ScoredCandidate, right: &ScoredCandidate| {
        compare_ranks(distance, (left.score, left.id), (right.score, right.id))
    };
    let scanned_count = candidates.count_scanned_rows();
    if request.effort == SearchEffort::Exact
        && scanned_count * size_of_val(&*request.vector) > MAX_ORDINARY_SCAN_BYTES
    {
        announce_cost(f64::INFINITY).await;
    }
    let _row_sets = reserve_temporary_memory(scanned_count / 8).await?;
    let mut best = Vec::new();
    let mut sample = DistanceSample::default();
    let mut errors = ErrorSample::default();
    let scale = ScoreScale::new(distance, &request.vector);
    let mut scored_count = 0;
    let mut batches = Batches::new(candidates.iterate_candidates()).with_rare_yields();
    // `limit` candidates have at least this score.
    let mut cutoff = None;
    while let Some(batch) = batches.take_batch(|_| size_of_val(&*request.vector)).await {
        // These arrive while the vectors are read.
        for candidate in batch.iter().take_while(|_| cutoff.is_none()) {
            views[candidate.shard_index].prefetch_point(candidate.row);
        }
        let vectors = batches
            .read_vectors_for_scoring(views, &request.vector_name, &batch)
            .await?;
        for (candidate, vector) in batch.into_iter().zip(vectors) {
            let score = compute_score(distance, &request.vector, &vector);
            if distance == Distance::Manhattan && scored_count < candidates.count_indexed_rows() {
                sample.add_vector(&request.vector, &vector, score);
            }
            if let Some(estimate) = candidates.get_estimate(scored_count) {
                let estimated_score = match distance {
                    Distance::Manhattan => {
                        compute_score(Distance::Euclid, &request.vector, &vector)
                    }
                    _ => score,
                };
                errors.add_score(estimate, scale.convert_score(estimated_score));
            }
            scored_count += 1;
            if passes_threshold(distance, score, request.score_threshold)
                && cutoff.is_none_or(|cutoff| compare_scores(distance, score, cutoff).is_le())
            {
                let id = views[candidate.shard_index].get_id(candidate.row);
                best.push(ScoredCandidate {
                    score,
                    id,
                    candidate,
                });
            }
        }
        if best.len() / 2 > limit {
            cutoff = Some(
                best.select_nth_unstable_by(limit, compare_candidates)
                    .1
                    .score,
            );
            best.truncate(limit);
        }
    }
    let cost_ns = best.len() as f64 * SORT_COST_NS;
    let sort_candidates = move |_: &Selection| {
        best.sort_unstable_by(compare_candidates);
        best.truncate(limit);
        best
    };
    Ok((
        selection.run_job(cost_ns, sort_candidates).await,
        sample,
        errors,
    ))
}
