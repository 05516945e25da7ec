//! Search by a score that depends on several example vectors. Candidates are added until no other
//! point can have a better score, or all points are scored. See `journal/bugs/search/discovery-recall.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_model::{
    Condition, Distance, ExampleScoring, Examples, Filter, PointId, Projection, Result,
    ScoredRecord, SearchEffort, Vector, VectorName, compute_norm, limits::MAX_VECTOR_NORM,
};
use liveshard_runtime::{
    Runtime,
    request_scope::{announce_cost, check_cancellation, reserve_temporary_memory},
};
use serde::{Deserialize, Serialize};

use crate::{
    SearchRequest, Views,
    batch_reader::{Batches, get_vector_bytes, iterate_all_rows},
    compare_ranks,
    retrieve::read_records,
    search::{RANK_BYTES, find_lowest_ids, rank_points},
    selection::Selection,
    similarity::{Scorer, convert_to_similarity},
};

/// Up to this many matching points in the searched views are all scored.
const MAX_SCANNED_POINT_COUNT: f64 = 4_096.0;

/// The number of candidates beyond `limit` in the first round, per anchor and at the default effort.
const EXTRA_CANDIDATE_COUNT: usize = 256;
/// The same for `best_score`, whose hits are the nearest neighbors that no negative example excludes.
const EXTRA_BEST_SCORE_CANDIDATE_COUNT: usize = 64;

/// Each round has this many times the candidates of the previous one.
const CANDIDATE_GROWTH_FACTOR: usize = 4;

/// Scoring all matching points is cheaper than a round with a larger fraction of them.
const MAX_CANDIDATE_FRACTION: f64 = 0.125;

/// Bounds the memory of a round. Scoring all points holds no ids.
const MAX_CANDIDATE_COUNT: usize = 70_000;

/// The approximate memory of one candidate, in the ranking and in the filter by id.
const CANDIDATE_BYTES: usize = 128;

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
    let selection = Selection::new(runtime, views, filter).await?;
    let match_count = selection.estimate.possible_count;
    // Multi-vectors have no index, and that of sparse vectors omits the points with a similarity of 0.
    let is_exact = request.effort == SearchEffort::Exact
        || (request.examples.iterate_inputs())
            .any(|input| input.is_multi() || input.as_sparse().is_some());
    if !is_exact && match_count > MAX_SCANNED_POINT_COUNT {
        let max_count = MAX_CANDIDATE_COUNT.min((MAX_CANDIDATE_FRACTION * match_count) as usize);
        let hits = match (request.examples.scoring, &request.examples.target) {
            (ExampleScoring::Pairs, None) => {
                search_lowest_ids(runtime, views, request, max_count).await?
            }
            _ => search_near_anchors(runtime, views, request, max_count).await?,
        };
        if let Some(hits) = hits {
            return Ok(hits);
        }
    }
    score_matches(&selection, request).await
}

/// All points that satisfy the pairs of a context query tie at the best score, 0. Returns `None` if
/// too few of them are among the lowest `max_count` ids.
async fn search_lowest_ids(
    runtime: &Runtime,
    views: &Views,
    request: &ExampleRequest,
    max_count: usize,
) -> Result<Option<Vec<ScoredRecord>>> {
    for id_count in request.iterate_candidate_counts(max_count) {
        let _candidates = reserve_temporary_memory(id_count * CANDIDATE_BYTES).await?;
        let filter = request.filter.clone();
        let ids = find_lowest_ids(runtime, views, filter, &request.vector_name, id_count).await?;
        let hits = score_ids(runtime, views, ids, request).await?;
        if request.is_result_final(&hits, 0.0) {
            return Ok(Some(hits));
        }
    }
    Ok(None)
}

/// Returns `None` if a point outside `max_count` neighbors of the anchors may be among the best.
async fn search_near_anchors(
    runtime: &Runtime,
    views: &Views,
    request: &ExampleRequest,
    max_count: usize,
) -> Result<Option<Vec<ScoredRecord>>> {
    let anchors = request.list_anchors();
    let max_depth = max_count.checked_div(anchors.len()).unwrap_or(0);
    for depth in request.iterate_candidate_counts(max_depth) {
        let _candidates = reserve_temporary_memory(anchors.len() * depth * CANDIDATE_BYTES).await?;
        let (mut ids, mut max_other_score) = (BTreeSet::new(), f32::NEG_INFINITY);
        for anchor in &anchors {
            let search = request.build_search(anchor.clone(), depth);
            let (neighbors, _memory) = rank_points(runtime, views, search).await?;
            ids.extend(neighbors.iter().map(|neighbor| neighbor.id));
            if let Some(last) = neighbors.get(depth - 1) {
                max_other_score = max_other_score.max(request.compute_max_score(last.score));
            }
            tokio::task::yield_now().await;
        }
        let hits = score_ids(runtime, views, ids, request).await?;
        if request.is_result_final(&hits, max_other_score) {
            return Ok(Some(hits));
        }
    }
    Ok(None)
}

async fn score_ids(
    runtime: &Runtime,
    views: &Views,
    ids: BTreeSet<PointId>,
    request: &ExampleRequest,
) -> Result<Vec<ScoredRecord>> {
    let selection = Selection::new(runtime, views, Condition::HasId(ids).into()).await?;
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
    let match_count: usize = rows.iter().map(|rows| rows.len()).sum();
    let _ranking = reserve_temporary_memory(request.limit.min(match_count) * RANK_BYTES).await?;
    let mut best = Vec::new();
    let retain_best = |best: &mut Vec<(_, _)>| {
        best.sort_unstable_by(|left, right| compare_ranks(Distance::Dot, left.0, right.0));
        best.truncate(request.limit);
    };
    let scorer_bytes = request
        .examples
        .iterate_inputs()
        .map(Scorer::count_bytes)
        .sum();
    let _scorers = reserve_temporary_memory(scorer_bytes).await?;
    let scorers =
        Arc::new((request.examples).map_inputs(|vector| Scorer::new(request.distance, vector)));
    let component_cost_ns: f64 = scorers.iterate_inputs().map(Scorer::estimate_cost_ns).sum();
    let example_count = scorers.iterate_inputs().count();
    let get_byte_count = |row| example_count * get_vector_bytes(views, &request.vector_name, row);
    while let Some(batch) = batches.take_batch(get_byte_count).await {
        let vectors = batches
            .read_vectors_for_scoring(views, &request.vector_name, &batch)
            .await?;
        let component_count: usize = vectors.iter().map(|vector| vector.len()).sum();
        let scorers = scorers.clone();
        let compute_scores = move |_: &Selection| -> Result<Vec<_>> {
            (vectors.iter())
                .map(|vector| compute_example_score(&scorers, vector))
                .collect()
        };
        let cost_ns = component_count as f64 * component_cost_ns;
        let scores = selection.run_job(cost_ns, compute_scores).await?;
        for (candidate, score) in batch.into_iter().zip(scores) {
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

fn map_to_unit_interval(similarity: f32) -> f32 {
    (compute_softsign(similarity) + 1.0) / 2.0
}

/// The formulas are Qdrant's, so that score thresholds carry over.
fn compute_example_score(examples: &Examples<Scorer>, vector: &[f32]) -> Result<f32> {
    // One comparison of large multi-vectors can take a fraction of a second.
    let compute_similarity = |example: &Scorer| match example {
        Scorer::Multi(_) if check_cancellation().is_err() => 0.0,
        _ => example.compute_similarity(vector),
    };
    let positive = examples.positive.iter().map(compute_similarity);
    let negative = examples.negative.iter().map(compute_similarity);
    let score = match (examples.scoring, &examples.target) {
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
                score + compute_softsign((left - right - f32::EPSILON).clamp(f32::MIN, 0.0))
            })
        }
    };
    check_cancellation().map(|()| score)
}

impl ExampleRequest {
    /// The number of candidates in each round, up to `max_count`.
    fn iterate_candidate_counts(&self, max_count: usize) -> impl Iterator<Item = usize> + use<> {
        let default_count = match self.examples.scoring {
            ExampleScoring::BestScore => EXTRA_BEST_SCORE_CANDIDATE_COUNT,
            _ => EXTRA_CANDIDATE_COUNT,
        };
        let extra_count = match self.effort {
            SearchEffort::Scaled(percent) | SearchEffort::Budgeted(percent, _) => {
                default_count * percent.max(1) as usize / 100
            }
            SearchEffort::Default | SearchEffort::Exact => default_count,
        };
        itertools::iterate(self.limit + extra_count, |count| {
            count * CANDIDATE_GROWTH_FACTOR
        })
        .take_while(move |&count| count <= max_count)
    }

    /// Whether points with at most `max_other_score` cannot improve the scores of `hits`.
    fn is_result_final(&self, hits: &[ScoredRecord], max_other_score: f32) -> bool {
        max_other_score <= self.score_threshold.unwrap_or(f32::NEG_INFINITY)
            || (hits.len() == self.limit && hits.iter().all(|hit| hit.score >= max_other_score))
    }

    /// Bounds the score of a point that is no nearer to any anchor than `anchor_score`. Returns
    /// negative infinity if the anchor's ranking is that of the scores.
    fn compute_max_score(&self, anchor_score: f32) -> f32 {
        let score = map_to_unit_interval(convert_to_similarity(self.distance, anchor_score));
        match self.examples.scoring {
            ExampleScoring::BestScore => score,
            ExampleScoring::SumScores => f32::NEG_INFINITY,
            ExampleScoring::Pairs => self.examples.negative.len() as f32 + score,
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
            ExampleScoring::SumScores
                if (self.distance == Distance::Euclid && positive.len() > negative.len())
                    || (positive.len(), negative.len()) == (1, 0) =>
            {
                vec![self.build_anchor(terms, positive.len() - negative.len())]
            }
            ExampleScoring::SumScores => Vec::new(),
            ExampleScoring::Pairs => Vec::from_iter(target.clone()),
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

    fn build_search(&self, vector: Vector, limit: usize) -> SearchRequest {
        SearchRequest {
            vector,
            vector_name: self.vector_name.clone(),
            distance: self.distance,
            filter: self.filter.clone(),
            limit,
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
    let mut terms = terms.into_iter().peekable();
    if (terms.peek()).is_some_and(|(vector, _)| vector.as_sparse().is_some()) {
        return sum_sparse_vectors(terms);
    }
    let mut sums = Vec::new();
    for (vector, weight) in terms {
        sums.resize(vector.len(), 0.0);
        for (sum, &component) in sums.iter_mut().zip(vector.iter()) {
            *sum += weight * f64::from(component);
        }
    }
    sums.into_iter().map(|sum| sum as f32).collect()
}

fn sum_sparse_vectors<'a>(terms: impl Iterator<Item = (&'a Vector, f64)>) -> Vector {
    let mut sums = BTreeMap::<u32, f64>::new();
    for (vector, weight) in terms {
        let vector = vector.as_sparse().expect("the examples have one kind");
        for (index, value) in vector.iterate_elements() {
            *sums.entry(index).or_default() += weight * f64::from(value);
        }
    }
    let elements = sums.into_iter().map(|(index, sum)| (index, sum as f32));
    Vector::from_sorted_elements(&Vec::from_iter(elements))
}
