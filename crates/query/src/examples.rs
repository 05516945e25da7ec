//! Search by a score that depends on several example vectors. The vector index supplies candidates
//! near a few anchor vectors, and their scores are exact. See `journal/application-features.md`.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_index::compute_score;
use liveshard_model::{
    Condition, Distance, ExampleScoring, Examples, Filter, PointId, Projection, Result,
    ScoredRecord, SearchEffort, Vector, VectorName, compute_norm, limits::MAX_VECTOR_NORM,
};
use liveshard_runtime::{Runtime, request_scope::announce_cost};
use serde::{Deserialize, Serialize};

use crate::{
    SearchRequest, Views,
    batch_reader::{Batches, iterate_all_rows, read_vectors},
    compare_ranks,
    mmr::convert_to_similarity,
    retrieve::read_records,
    search::{find_lowest_ids, rank_points},
    selection::Selection,
};

/// Up to this many matching points in the searched views are all scored.
const MAX_SCANNED_POINT_COUNT: f64 = 4_096.0;

/// How many of the lowest ids a context query scores, in successive rounds.
const LOWEST_ID_COUNTS: [usize; 2] = [128, 1_024];

/// The number of candidates per anchor beyond `limit`.
const EXTRA_CANDIDATE_COUNT: usize = 256;

/// With a target, the best points lie at the boundaries of the pairs, away from the anchors.
const EXTRA_DISCOVERY_CANDIDATE_COUNT: usize = 1_024;

/// The approximate cost per byte of the examples, for the first hundred scored points.
const COMPARED_BYTE_COST_NS: f64 = 5.0;

#[derive(Serialize, Deserialize)]
pub struct ExampleRequest {
    pub examples: Examples<Vector>,
    pub vector_name: VectorName,
    pub distance: Distance,
    pub filter: Filter,
    pub limit: usize,
    /// An exclusive lower bound.
    pub score_threshold: Option<f32>,
    pub effort: SearchEffort,
    pub projection: Projection,
}

/// Returns the best matches by descending score, whatever the distance function.
pub async fn search_by_examples(
    runtime: &Runtime,
    views: &Views,
    request: &ExampleRequest,
) -> Result<Vec<ScoredRecord>> {
    let mut filter = request.filter.clone();
    filter
        .must
        .push(Condition::HasVector(request.vector_name.clone()));
    let selection = Selection::new(runtime, views, filter).await;
    if request.effort != SearchEffort::Exact
        && selection.estimate.possible_count > MAX_SCANNED_POINT_COUNT
        && let anchors = request.list_anchors()
        && !anchors.is_empty()
    {
        let mut ids = BTreeSet::new();
        // All points that satisfy the pairs of a context query tie at the best score, 0.
        if let (ExampleScoring::Pairs, None) = (request.examples.scoring, &request.examples.target)
        {
            for id_count in LOWEST_ID_COUNTS {
                let filter = request.filter.clone();
                ids =
                    find_lowest_ids(runtime, views, filter, &request.vector_name, id_count).await?;
                let hits = score_ids(runtime, views, ids.clone(), request).await?;
                if hits.len() == request.limit && hits.iter().all(|hit| hit.score == 0.0) {
                    return Ok(hits);
                }
            }
        }
        for anchor in anchors {
            let hits = rank_points(runtime, views, request.build_search(anchor)).await?;
            ids.extend(hits.iter().map(|hit| hit.id));
            tokio::task::yield_now().await;
        }
        return score_ids(runtime, views, ids, request).await;
    }
    score_matches(&selection, request).await
}

async fn score_ids(
    runtime: &Runtime,
    views: &Views,
    ids: BTreeSet<PointId>,
    request: &ExampleRequest,
) -> Result<Vec<ScoredRecord>> {
    let selection = Selection::new(runtime, views, Condition::HasId(ids).into()).await;
    score_matches(&selection, request).await
}

async fn score_matches(
    selection: &Arc<Selection>,
    request: &ExampleRequest,
) -> Result<Vec<ScoredRecord>> {
    let views = &selection.views;
    let rows = selection.find_matching_rows().await?;
    let mut batches = Batches::new(iterate_all_rows(&rows));
    let inputs = request.examples.iterate_inputs();
    let compared_byte_count: usize = inputs.map(|vector| size_of_val(&**vector)).sum();
    announce_cost(compared_byte_count as f64 * COMPARED_BYTE_COST_NS).await;
    let mut best = Vec::new();
    let retain_best = |best: &mut Vec<(_, _)>| {
        best.sort_unstable_by(|left, right| compare_ranks(Distance::Dot, left.0, right.0));
        best.truncate(request.limit);
    };
    while let Some(batch) = batches.take_batch(|_| compared_byte_count).await {
        let vectors = read_vectors(views, &request.vector_name, &batch).await?;
        for (candidate, vector) in batch.into_iter().zip(vectors) {
            let score = request.compute_example_score(&vector);
            if request
                .score_threshold
                .is_none_or(|threshold| score > threshold)
            {
                let id = views[candidate.shard_index].get_id(candidate.row);
                best.push(((score, id), candidate));
            }
        }
        if best.len() / 2 > request.limit {
            retain_best(&mut best);
        }
    }
    retain_best(&mut best);
    let (ranks, candidates): (Vec<_>, Vec<_>) = best.into_iter().unzip();
    let records = read_records(views, &candidates, &request.projection).await?;
    let hits = ranks.into_iter().zip(records);
    Ok(hits
        .map(|((score, _), record)| ScoredRecord { score, record })
        .collect())
}

/// Maps the real numbers monotonically to the interval from -1 to 1.
fn compute_softsign(value: f32) -> f32 {
    value / (1.0 + value.abs())
}

impl ExampleRequest {
    /// The formulas are Qdrant's, so that score thresholds carry over.
    fn compute_example_score(&self, vector: &[f32]) -> f32 {
        let compute_similarity = |example: &Vector| {
            convert_to_similarity(self.distance, compute_score(self.distance, example, vector))
        };
        let map_to_unit_interval = |similarity| (compute_softsign(similarity) + 1.0) / 2.0;
        let positive = self.examples.positive.iter().map(compute_similarity);
        let negative = self.examples.negative.iter().map(compute_similarity);
        match (self.examples.scoring, &self.examples.target) {
            (ExampleScoring::BestScore, _) => {
                let [positive, negative] =
                    [positive, negative].map(|values| values.fold(f32::MIN, f32::max));
                if positive > negative {
                    map_to_unit_interval(positive)
                } else {
                    -map_to_unit_interval(negative)
                }
            }
            (ExampleScoring::SumScores, _) => {
                let [positive, negative] =
                    [positive, negative].map(|values| values.map(f64::from).sum::<f64>());
                ((positive - negative) as f32).clamp(f32::MIN, f32::MAX)
            }
            (ExampleScoring::Pairs, Some(target)) => {
                let votes = positive
                    .zip(negative)
                    .map(|(left, right)| f32::from(left > right) - f32::from(left < right));
                votes.sum::<f32>() + map_to_unit_interval(compute_similarity(target))
            }
            (ExampleScoring::Pairs, None) => {
                positive.zip(negative).fold(0.0, |score, (left, right)| {
                    score + compute_softsign((left - right - f32::EPSILON).min(0.0))
                })
            }
        }
    }

    /// Returns vectors near which the best points lie, or none if there are no such vectors.
    fn list_anchors(&self) -> Vec<Vector> {
        let Examples {
            scoring,
            target,
            positive,
            negative,
        } = &self.examples;
        let terms = (positive.iter().map(|vector| (vector, 1.0)))
            .chain(negative.iter().map(|vector| (vector, -1.0)));
        match scoring {
            ExampleScoring::BestScore => positive.clone(),
            // A sum of dot products, or of squared distances with a positive total weight, has the
            // same ranking as one vector.
            ExampleScoring::SumScores if self.distance.is_similarity() => {
                vec![self.build_anchor(terms, positive.len() + negative.len())]
            }
            ExampleScoring::SumScores if positive.len() > negative.len() => {
                vec![self.build_anchor(terms, positive.len() - negative.len())]
            }
            ExampleScoring::SumScores => Vec::new(),
            // The last anchor is the first, moved toward the positive side of every pair.
            ExampleScoring::Pairs => {
                let mut anchors = Vec::from_iter(target.iter().chain(positive).cloned());
                if let Some(first) = anchors.first()
                    && !negative.is_empty()
                {
                    let weight = 2 * negative.len();
                    anchors.push(self.build_anchor(terms.chain([(first, weight as f64)]), weight));
                }
                anchors
            }
        }
    }

    fn build_anchor<'a>(
        &self,
        terms: impl Iterator<Item = (&'a Vector, f64)>,
        divisor: usize,
    ) -> Vector {
        let anchor =
            sum_weighted_vectors(terms.map(|(vector, weight)| (vector, weight / divisor as f64)));
        let norm = compute_norm(&anchor);
        let scale = match self.distance {
            _ if norm == 0.0 => 1.0,
            Distance::Cosine => norm.recip(),
            _ => (MAX_VECTOR_NORM / norm).min(1.0),
        };
        sum_weighted_vectors([(&anchor, scale)])
    }

    fn build_search(&self, vector: Vector) -> SearchRequest {
        let extra_count = match self.examples.target {
            Some(_) => EXTRA_DISCOVERY_CANDIDATE_COUNT,
            None => EXTRA_CANDIDATE_COUNT,
        };
        SearchRequest {
            vector,
            vector_name: self.vector_name.clone(),
            distance: self.distance,
            filter: self.filter.clone(),
            limit: self.limit + extra_count,
            score_threshold: None,
            effort: self.effort,
            probe_plan: None,
            scope: None,
            projection: Projection::default(),
        }
    }
}

/// The vectors in `terms` must have the same length.
pub fn sum_weighted_vectors<'a>(terms: impl IntoIterator<Item = (&'a Vector, f64)>) -> Vector {
    let mut sums = Vec::new();
    for (vector, weight) in terms {
        sums.resize(vector.len(), 0.0);
        for (sum, &component) in sums.iter_mut().zip(vector.iter()) {
            *sum += weight * f64::from(component);
        }
    }
    sums.into_iter().map(|sum| sum as f32).collect()
}
