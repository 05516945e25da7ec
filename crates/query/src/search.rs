//! Nearest-neighbor search, and its plan for conditions that only payloads decide.

use std::{collections::BTreeSet, ops::Bound, sync::Arc};

use liveshard_index::{ReleasedProbePlan, SearchScope};
use liveshard_model::{
    Condition, ContentHash, Distance, Filter, PointId, Projection, Result, ScoredRecord,
    SearchEffort, Vector, VectorName,
};
use liveshard_rows::RowSet;
use liveshard_runtime::{
    Runtime,
    request_scope::{TemporaryMemory, reserve_temporary_memory},
};
use serde::{Deserialize, Serialize};

use crate::{
    Views,
    candidates::{collect_candidates, estimate_ranking_cost_ns},
    find_matching_ids,
    manhattan::MIN_SAMPLE_COUNT,
    rescoring::{SORT_COST_NS, ScoredCandidate, rescore_candidates},
    retrieve::read_records,
    selection::Selection,
};

/// The approximate cost of reading, parsing and testing one payload.
const VERIFICATION_COST_NS: f64 = 2_000.0;

/// The approximate memory of the candidates for one position of a ranking.
pub(crate) const RANK_BYTES: usize = 256;

/// A Manhattan search first asks the index for this many rows per result.
const FIRST_DEPTH_FACTOR: usize = 2;

/// A Manhattan search whose candidates may omit a result repeats with this many times the depth.
const DEPTH_GROWTH_FACTOR: usize = 4;

/// What a coordinator sends to each node of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchRequest {
    pub vector: Vector,
    pub vector_name: VectorName,
    pub distance: Distance,
    pub filter: Filter,
    /// The number of hits to return, including those of earlier pages.
    pub limit: usize,
    /// Exclusive: a lower bound for similarities and an upper bound for distances.
    pub score_threshold: Option<f32>,
    pub effort: SearchEffort,
    /// Applies to the postings of the codebook with this hash, below cluster version 4.
    pub probe_plan: Option<(ContentHash, ReleasedProbePlan)>,
    /// `None` if the request covers all shards.
    pub scope: Option<SearchScope>,
    pub projection: Projection,
}

/// Returns the best matches with their exact scores, best first. Without a score threshold, the
/// result is shorter than `request.limit` only if it holds every match.
pub async fn search_points(
    runtime: &Runtime,
    views: &Views,
    request: SearchRequest,
) -> Result<Vec<ScoredRecord>> {
    let projection = request.projection.clone();
    let (best, _memory) = rank_points(runtime, views, request).await?;
    read_hits(views, &best, &projection).await
}

/// Like [`search_points`], but reads no records. Also returns the memory of the ranking.
pub(crate) async fn rank_points(
    runtime: &Runtime,
    views: &Views,
    mut request: SearchRequest,
) -> Result<(Vec<ScoredCandidate>, TemporaryMemory)> {
    let row_count = views.iter().map(|view| view.get_live_rows().len()).sum();
    let mut memory = reserve_temporary_memory(request.limit.min(row_count) * RANK_BYTES).await?;
    // Every point has the score 0, which the index's estimates do not show.
    if request.distance.is_similarity() && request.vector.iter().all(|&value| value == 0.0) {
        let ids = find_lowest_ids(
            runtime,
            views,
            request.filter,
            &request.vector_name,
            request.limit,
        );
        request.filter = Condition::HasId(ids.await?).into();
        request.effort = SearchEffort::Exact;
    }
    let mut groups = (views.iter())
        .filter_map(|view| view.get_vector_column(&request.vector_name))
        .flat_map(|column| column.get_posting_groups());
    // A restore can bring such a codebook, which the next training replaces.
    if groups.any(|group| !group.get_codebook().get_codebook().is_consistent()) {
        request.effort = SearchEffort::Exact;
    }
    let selection = Selection::new(runtime, views, std::mem::take(&mut request.filter)).await?;
    let request = Arc::new(request);
    let mut best = match rank_then_verify(&selection, &request).await? {
        Some(best) => best,
        None => verify_then_rank(&selection, &request).await?,
    };
    best.shrink_to_fit();
    memory.resize_to(size_of_val(&*best)).await?;
    Ok((best, memory))
}

/// Returns the lowest `limit` ids of the matches of `filter` that have the vector `vector_name`.
pub(crate) async fn find_lowest_ids(
    runtime: &Runtime,
    views: &Views,
    mut filter: Filter,
    vector_name: &str,
    limit: usize,
) -> Result<BTreeSet<PointId>> {
    filter.must.push(Condition::HasVector(vector_name.into()));
    let ids = Box::pin(find_matching_ids(
        runtime,
        views,
        &filter,
        Bound::Unbounded,
        limit,
    ));
    Ok(ids.await?.into_iter().collect())
}

pub(crate) async fn read_hits(
    views: &Views,
    best: &[ScoredCandidate],
    projection: &Projection,
) -> Result<Vec<ScoredRecord>> {
    let candidates: Vec<_> = best.iter().map(|scored| scored.candidate).collect();
    let records = read_records(views, &candidates, projection).await?;
    let results = best.iter().zip(records);
    Ok(results
        .map(|(scored, record)| ScoredRecord {
            score: scored.score,
            record,
        })
        .collect())
}

/// Ranks the rows that the payload indexes do not rule out, and verifies them best first. Deepens
/// the ranking until it holds `request.limit` matches, so a match is missed only if the ranking
/// missed it. Returns `None` once `verify_then_rank` is cheaper than the next round.
async fn rank_then_verify(
    selection: &Arc<Selection>,
    request: &Arc<SearchRequest>,
) -> Result<Option<Vec<ScoredCandidate>>> {
    let estimate = selection.estimate;
    let verification_cost_ns =
        estimate.materialization_cost_ns + estimate.unverified_count * VERIFICATION_COST_NS;
    let unverified_fraction = estimate.unverified_count / estimate.possible_count.max(1.0);
    let mut depth = request.limit + (request.limit as f64 * unverified_fraction).ceil() as usize;
    loop {
        if depth > request.limit
            && estimate_ranking_cost_ns(selection, request, depth) > verification_cost_ns / 2.0
        {
            return Ok(None);
        }
        let extra_count = depth.min(selection.row_count).saturating_sub(request.limit);
        let _ranking = reserve_temporary_memory(extra_count * RANK_BYTES).await?;
        let ranking = rank_rows(selection, request, None, depth).await?;
        let matches = selection
            .take_matches(&ranking, |scored| scored.candidate, request.limit)
            .await?;
        if matches.len() == request.limit || ranking.len() < depth {
            return Ok(Some(matches));
        }
        // Twice the depth at which the observed match rate would give `request.limit` matches.
        depth *= 2 * request.limit / (matches.len() + 1);
    }
}

async fn verify_then_rank(
    selection: &Arc<Selection>,
    request: &Arc<SearchRequest>,
) -> Result<Vec<ScoredCandidate>> {
    let matching_rows = selection.find_matching_rows().await?;
    rank_rows(
        selection,
        request,
        Some(matching_rows.into()),
        request.limit,
    )
    .await
}

/// Returns the best `limit` rows by exact score. See `collect_candidates` for `matching_rows`.
async fn rank_rows(
    selection: &Arc<Selection>,
    request: &Arc<SearchRequest>,
    matching_rows: Option<Arc<[RowSet]>>,
    limit: usize,
) -> Result<Vec<ScoredCandidate>> {
    // Searches the index for `depth` rows, and returns the best `result_count` candidates.
    let search_index = async |depth: usize, result_count| -> Result<_> {
        // A ranking beyond `request.limit` needs rows that the merged results do not include.
        let scope = request.scope.filter(|_| limit == request.limit);
        let scope = scope.map(|scope| SearchScope {
            limit: scope.limit.saturating_mul(depth / limit.max(1)),
            ..scope
        });
        let search_with_margin = async |margin_factor| {
            let rows = matching_rows.clone();
            let candidates =
                collect_candidates(selection, request, None, rows, depth, scope, margin_factor)
                    .await;
            rescore_candidates(selection, request, &candidates, result_count).await
        };
        let (mut ranking, mut sample, errors) = search_with_margin(1.0).await?;
        if let Some(margin_factor) = errors.find_margin_factor() {
            (ranking, sample, _) = search_with_margin(margin_factor).await?;
        }
        Ok((ranking, sample))
    };
    if request.distance != Distance::Manhattan {
        return Ok(search_index(limit, limit).await?.0);
    }
    let result_count = limit.max(MIN_SAMPLE_COUNT);
    let mut depth = result_count.saturating_mul(FIRST_DEPTH_FACTOR);
    let (mut previous_count, mut previous_vector_count) = (0, 0);
    loop {
        let _candidates =
            reserve_temporary_memory((depth - limit).min(selection.row_count) * RANK_BYTES).await?;
        let (mut ranking, mut sample) = search_index(depth, result_count).await?;
        let last_score = ranking.get(result_count - 1).map(|scored| scored.score);
        let max_distance = last_score
            .or(request.score_threshold)
            .unwrap_or(f32::INFINITY);
        ranking.truncate(limit);
        let vector_count = sample.count_vectors();
        if vector_count < depth {
            // The index returned all its rows.
            return Ok(ranking);
        }
        let cost_ns = vector_count as f64 * SORT_COST_NS;
        let test_coverage = move |_: &Selection| {
            let distinct_count = sample.remove_duplicates();
            (
                distinct_count,
                sample.covers_distance(max_distance, result_count),
            )
        };
        let (distinct_count, is_covered) = selection.run_job(cost_ns, test_coverage).await;
        // Without this condition, a search near a placeholder vector would read all its copies.
        let has_only_more_copies =
            distinct_count == previous_count && depth > 2 * previous_vector_count;
        if is_covered || has_only_more_copies {
            return Ok(ranking);
        }
        (previous_count, previous_vector_count) = (distinct_count, vector_count);
        depth *= DEPTH_GROWTH_FACTOR;
    }
}
