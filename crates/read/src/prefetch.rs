//! Queries with prefetches. Each stage ranks the merged hits of all shards, so the result does not
//! depend on the sharding. See `journal/decisions/application-features.md`.

use std::collections::BTreeMap;

use liveshard_model::{
    Condition, Distance, Filter, PayloadSelector, Projection, QueryRequest, QueryTarget,
    ScoredRecord, SearchEffort, VectorSelector,
};
use liveshard_query::{
    estimate_copy_bytes, fuse_rankings, rank_by_formula, reserve_parsing_memory,
};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::{
    Pool,
    request_scope::{announce_cost, reserve_temporary_memory},
};

use crate::{queries::execute_stages, query_executor::QueryExecutor};

/// The approximate cost of one term of a formula for one hit.
const TERM_COST_NS: f64 = 50.0;
/// The approximate cost of one term per byte of a payload, of which most terms read a small part.
const BYTE_COST_NS: f64 = 0.1;

/// What one stage of a grouped query keeps between its passes. The ranks of a fusion start at 0 in each
/// pass, but its hits rank below those of earlier passes.
#[derive(Default)]
pub(crate) struct ScoreCeilings {
    /// The lowest score of each fused ranking in the earlier passes, by the ranking's index.
    lowest_scores: BTreeMap<usize, f32>,
    /// Those of the prefetches of a formula that are formulas, by their indexes.
    formulas: StageCeilings,
}

pub(crate) type StageCeilings = BTreeMap<usize, ScoreCeilings>;

impl ScoreCeilings {
    fn cap_scores(&mut self, ranking_index: usize, hits: &mut [ScoredRecord]) {
        if let Some(mut previous_score) = self.lowest_scores.get(&ranking_index).copied() {
            for hit in &mut *hits {
                hit.score = hit.score.min(previous_score.next_down()).max(f32::MIN);
                previous_score = hit.score;
            }
        }
        (self.lowest_scores).extend(hits.last().map(|hit| (ranking_index, hit.score)));
    }
}

/// Executes and removes the prefetches of `request`. For a fusion or a formula, returns all hits
/// that meet the score threshold, best first. Otherwise restricts `request` to the prefetched points.
pub(crate) async fn combine_prefetches(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    request: &mut QueryRequest,
    ceilings: &mut ScoreCeilings,
) -> CollectionResult<Option<Vec<ScoredRecord>>> {
    let runtime = &executor.reader.runtime;
    let inherited_bytes = estimate_copy_bytes(&request.filter, &request.projection);
    let byte_count = request.prefetches.len() * inherited_bytes + estimate_prefetch_bytes(request);
    let _copies = reserve_temporary_memory(byte_count).await?;
    let filters = Vec::from_iter(request.prefetches.iter().map(build_stage_filter));
    let stages = take_prefetches(request);
    let is_fused = Vec::from_iter(
        stages
            .iter()
            .map(|stage| matches!(stage.target, QueryTarget::Fusion(_))),
    );
    let distances = Vec::from_iter(
        stages
            .iter()
            .map(|stage| get_score_distance(resolved, stage)),
    );
    // Any other target ranks its inputs within one pass, so a cap on those would only distort them.
    if matches!(request.target, QueryTarget::Formula(_)) {
        for (index, stage) in stages.iter().enumerate() {
            if matches!(stage.target, QueryTarget::Formula(_)) {
                ceilings.formulas.entry(index).or_default();
            }
        }
    }
    let mut rankings =
        execute_stages(executor, resolved, stages, false, &mut ceilings.formulas).await?;
    let hit_count: usize = rankings.iter().map(Vec::len).sum();
    let score_bytes = hit_count * rankings.len() * size_of::<Option<f32>>();
    let _scores = reserve_temporary_memory(score_bytes).await?;
    let mut hits = match request.target.clone() {
        QueryTarget::Fusion(fusion) => {
            let job = move || fuse_rankings(rankings, &distances, &fusion);
            let mut hits = runtime.run_blocking(Pool::Query, job).await?;
            ceilings.cap_scores(0, &mut hits);
            hits
        }
        QueryTarget::Formula(formula) => {
            // Only `$score` depends on the pass, so the formula's result keeps its value.
            for index in (0..rankings.len()).filter(|&index| is_fused[index]) {
                ceilings.cap_scores(index, &mut rankings[index]);
            }
            let payloads = Vec::from_iter(
                rankings
                    .iter()
                    .flatten()
                    .flat_map(|hit| &hit.record.payload),
            );
            let payload_bytes: usize = payloads
                .iter()
                .map(|payload| payload.as_bytes().len())
                .sum();
            let cost_ns = hit_count as f64 * TERM_COST_NS + payload_bytes as f64 * BYTE_COST_NS;
            announce_cost(formula.expression.count_terms() as f64 * cost_ns).await;
            let _parsing_memory = reserve_parsing_memory(payloads).await?;
            let projection = request.projection.clone();
            let job = move || {
                rank_by_formula(rankings, &formula).map(|mut hits| {
                    for hit in &mut hits {
                        projection.project_record(&mut hit.record);
                    }
                    hits
                })
            };
            runtime.run_blocking(Pool::Query, job).await?
        }
        _ => {
            restrict_to_hits(&mut request.filter, &rankings, filters);
            request.effort = SearchEffort::Exact;
            return Ok(None);
        }
    };
    if let Some(threshold) = request.score_threshold {
        hits.retain(|hit| hit.score >= threshold);
    }
    Ok(Some(hits))
}

/// Returns a distance that orders the scores of `stage`. The order of its hits does not show that,
/// since `mmr` does not sort them.
fn get_score_distance(resolved: &ResolvedCollection, stage: &QueryRequest) -> Distance {
    let params = (resolved.collection.config).get_vector_params(&stage.vector_name);
    match (&stage.target, params) {
        (
            QueryTarget::Nearest(_) | QueryTarget::Recommend { .. } | QueryTarget::Mmr { .. },
            Ok(params),
        ) => params.distance,
        _ => Distance::Dot,
    }
}

/// Returns the memory of one copy of all stages before `request`.
fn estimate_prefetch_bytes(request: &QueryRequest) -> usize {
    let stage_sizes = request.prefetches.iter().map(|stage| {
        estimate_copy_bytes(&stage.filter, &stage.projection) + estimate_prefetch_bytes(stage)
    });
    stage_sizes.sum()
}

/// Returns the filter that each hit of `stage` matches: its own, and that of one of its prefetches.
fn build_stage_filter(stage: &QueryRequest) -> Filter {
    let mut filter = stage.filter.clone();
    let prefetch_filters = Vec::from_iter(stage.prefetches.iter().map(build_stage_filter));
    if !prefetch_filters.is_empty() && !prefetch_filters.iter().any(Filter::is_empty) {
        filter.must.push(build_disjunction(prefetch_filters));
    }
    filter
}

/// Restricts `filter` to the points of each of `rankings` that still match its element of
/// `prefetch_filters`. A write can change a point between the prefetch and the next read.
fn restrict_to_hits(
    filter: &mut Filter,
    rankings: &[Vec<ScoredRecord>],
    mut prefetch_filters: Vec<Filter>,
) {
    let ids = rankings.iter().flatten().map(|hit| hit.record.id);
    filter.must.push(Condition::HasId(ids.collect()));
    if prefetch_filters.iter().all(Filter::is_empty) {
        return;
    }
    for (prefetch_filter, hits) in prefetch_filters.iter_mut().zip(rankings) {
        let ids = hits.iter().map(|hit| hit.record.id);
        prefetch_filter.must.push(Condition::HasId(ids.collect()));
    }
    filter.must.push(build_disjunction(prefetch_filters));
}

fn build_disjunction(filters: Vec<Filter>) -> Condition {
    Condition::Filter(Filter {
        should: filters.into_iter().map(Condition::Filter).collect(),
        ..Filter::default()
    })
}

/// The prefetches of a fusion or a formula read the parts of the points that the result needs,
/// which saves a round trip.
fn take_prefetches(request: &mut QueryRequest) -> Vec<QueryRequest> {
    let projection = match &request.target {
        QueryTarget::Fusion(_) => request.projection.clone(),
        QueryTarget::Formula(formula) => Projection {
            payload: PayloadSelector::All,
            vectors: if formula.expression.has_vector_condition() {
                VectorSelector::All
            } else {
                request.projection.vectors.clone()
            },
        },
        _ => Projection::default(),
    };
    let mut prefetches = std::mem::take(&mut request.prefetches);
    for prefetch in &mut prefetches {
        prefetch.projection = projection.clone();
        if !request.filter.is_empty() {
            prefetch
                .filter
                .must
                .push(Condition::Filter(request.filter.clone()));
        }
    }
    prefetches
}
