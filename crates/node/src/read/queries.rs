//! Reduces each kind of query to a vector search or an ordered read on every shard.

use std::sync::Arc;

use liveshard_index::SearchScope;
use liveshard_model::{
    Condition, Distance, OrderBy, Projection, QueryRequest, QueryTarget, Record, ScoredRecord,
    ScrollRequest, SearchEffort, Vector, VectorInput, VectorName, VectorSelector,
    limits::ResultSize,
};
use liveshard_query::{OrderRequest, SearchRequest, merge_ordered_records, select_diverse_hits};
use liveshard_runtime::Pool;
use liveshard_shard_map::Shard;

use super::{
    coalescing::run_searches, operations::OrderPoints, read_all_shards, requests::read_page,
    retrieve_points,
};
use crate::{
    context::Context,
    target::{Target, TargetResult},
};

/// The score of each hit of a query without a vector.
const CONSTANT_SCORE: f32 = 1.0;

pub(crate) async fn query_points(
    context: &Context,
    target: Target,
    mut requests: Vec<QueryRequest>,
) -> TargetResult<Vec<Vec<ScoredRecord>>> {
    target.collection.config.prepare_queries(&mut requests)?;
    for request in &mut requests {
        resolve_inputs(context, &target, request).await?;
    }
    execute_queries(context, &target, requests).await
}

/// Replaces the stored points among the inputs with their vectors, and excludes those points.
pub(super) async fn resolve_inputs(
    context: &Context,
    target: &Target,
    request: &mut QueryRequest,
) -> TargetResult<()> {
    let ids = request.target.list_input_ids();
    if ids.is_empty() {
        return Ok(());
    }
    let projection = Projection {
        vectors: VectorSelector::Include(vec![request.vector_name.clone()]),
        ..Projection::default()
    };
    let records = retrieve_points(context, target.clone(), &ids, &projection).await?;
    request
        .filter
        .must_not
        .push(Condition::HasId(ids.into_iter().collect()));
    Ok(request
        .target
        .resolve_inputs(&records, &request.vector_name)?)
}

/// Executes prepared requests with resolved inputs. Their vector searches share one call per node.
pub(super) async fn execute_queries(
    context: &Context,
    target: &Target,
    requests: Vec<QueryRequest>,
) -> TargetResult<Vec<Vec<ScoredRecord>>> {
    let mut results = vec![Vec::new(); requests.len()];
    let ordered_result_size = ResultSize::default();
    let (mut searches, mut merges) = (Vec::new(), Vec::new());
    for (index, mut request) in requests.into_iter().enumerate() {
        let vector = match &request.target {
            QueryTarget::Mmr {
                candidate_count: Some(0),
                ..
            } => continue,
            QueryTarget::Nearest(input) | QueryTarget::Mmr { input, .. } => {
                get_vector(input).clone()
            }
            QueryTarget::Recommend { positive, negative } => {
                let mut vector = combine_examples(positive, negative);
                let config = &target.collection.config;
                config.prepare_vector(
                    &request.vector_name,
                    &mut vector,
                    format_args!("the query"),
                )?;
                vector
            }
            QueryTarget::IdOrder => {
                results[index] = query_in_id_order(context, target, request).await?;
                ordered_result_size.add_scored_records(&results[index])?;
                continue;
            }
            QueryTarget::FieldOrder(order_by) => {
                results[index] = query_in_field_order(context, target, &request, order_by).await?;
                ordered_result_size.add_scored_records(&results[index])?;
                continue;
            }
        };
        let reranking = MmrReranking::plan_candidates(&mut request);
        let offset = request.offset;
        let search = plan_search(context, target, vector, request)?;
        merges.push((index, search.distance, offset, reranking));
        searches.push(search);
        tokio::task::coop::consume_budget().await;
    }
    if searches.is_empty() {
        return Ok(results);
    }
    let outputs = run_searches(context, target, searches).await?;
    for (mut hits, (index, distance, offset, reranking)) in outputs.into_iter().zip(merges) {
        hits.drain(..offset.min(hits.len()));
        results[index] = match reranking {
            None => hits,
            Some(reranking) => {
                let job = move || reranking.select_hits(hits, distance);
                context.runtime.run_blocking(Pool::Query, job).await
            }
        };
    }
    Ok(results)
}

fn get_vector(input: &VectorInput) -> &Vector {
    match input {
        VectorInput::Vector(vector) => vector,
        VectorInput::Point(id) => unreachable!("input point {id} was not resolved"),
    }
}

fn combine_examples(positive: &[VectorInput], negative: &[VectorInput]) -> Vector {
    let mut sums = vec![0.0; get_vector(&positive[0]).len()];
    let positive_weight = if negative.is_empty() { 1.0 } else { 2.0 };
    for (examples, weight) in [(positive, positive_weight), (negative, -1.0)] {
        for example in examples {
            for (sum, &component) in sums.iter_mut().zip(get_vector(example).iter()) {
                *sum += weight / examples.len() as f64 * f64::from(component);
            }
        }
    }
    sums.into_iter().map(|sum| sum as f32).collect()
}

/// The part of an `mmr` query that runs on the merged candidates of all shards, so that its result
/// does not depend on the sharding.
struct MmrReranking {
    diversity: f32,
    offset: usize,
    limit: usize,
    vector_name: VectorName,
    selected_vectors: VectorSelector,
}

impl MmrReranking {
    /// If `request` is an `mmr` query, changes it to return the candidates with their vectors.
    fn plan_candidates(request: &mut QueryRequest) -> Option<Self> {
        let QueryTarget::Mmr {
            diversity,
            candidate_count,
            ..
        } = request.target
        else {
            return None;
        };
        let reranking = Self {
            diversity,
            offset: std::mem::take(&mut request.offset),
            limit: request.limit,
            vector_name: request.vector_name.clone(),
            selected_vectors: request.projection.vectors.clone(),
        };
        request.limit = candidate_count.unwrap_or(request.limit);
        let name = request.vector_name.clone();
        match &mut request.projection.vectors {
            VectorSelector::All => {}
            VectorSelector::Include(names) => names.push(name),
            selector @ VectorSelector::None => *selector = VectorSelector::Include(vec![name]),
        }
        Some(reranking)
    }

    fn select_hits(self, candidates: Vec<ScoredRecord>, distance: Distance) -> Vec<ScoredRecord> {
        let hit_count = self.offset + self.limit;
        let mut hits = select_diverse_hits(
            candidates,
            &self.vector_name,
            distance,
            self.diversity,
            hit_count,
        );
        hits.drain(..self.offset.min(hits.len()));
        for hit in &mut hits {
            match (&self.selected_vectors, &mut hit.record.vectors) {
                (VectorSelector::None, vectors) => *vectors = None,
                (VectorSelector::Include(names), Some(vectors)) => {
                    vectors.retain(|name, _| names.contains(name))
                }
                _ => {}
            }
        }
        hits
    }
}

fn plan_search(
    context: &Context,
    target: &Target,
    vector: Vector,
    request: QueryRequest,
) -> TargetResult<SearchRequest> {
    let collection = &target.collection;
    // Ranking the centroids here saves work only if three or more nodes would each do it.
    let is_local = |shard: &Arc<Shard>| shard.find_replica(context.cluster.get_node_id()).is_some();
    let is_plan_shared = request.effort != SearchEffort::Exact
        && collection.shards.len() > 2
        && 2 * collection
            .shards
            .iter()
            .filter(|shard| is_local(shard))
            .count()
            < collection.shards.len();
    let codebook = is_plan_shared
        .then(|| context.get_codebook(collection, &request.vector_name))
        .flatten();
    Ok(SearchRequest {
        scope: Some(SearchScope {
            shard_count: collection.shards.len(),
            limit: request.offset + request.limit,
        }),
        probe_plan: codebook.map(|codebook| {
            (
                codebook.get_hash(),
                codebook.get_codebook().plan_probes(&vector),
            )
        }),
        distance: collection
            .config
            .get_vector_params(&request.vector_name)?
            .distance,
        vector,
        vector_name: request.vector_name,
        filter: request.filter,
        limit: request.offset + request.limit,
        score_threshold: request.score_threshold,
        effort: request.effort,
        projection: request.projection,
    })
}

async fn query_in_id_order(
    context: &Context,
    target: &Target,
    request: QueryRequest,
) -> TargetResult<Vec<ScoredRecord>> {
    let scroll = ScrollRequest {
        filter: request.filter,
        start_id: None,
        limit: request.offset + request.limit,
        projection: request.projection,
    };
    let page = read_page(context, target, scroll).await?;
    Ok(convert_to_hits(page.records, request.offset))
}

async fn query_in_field_order(
    context: &Context,
    target: &Target,
    request: &QueryRequest,
    order_by: &OrderBy,
) -> TargetResult<Vec<ScoredRecord>> {
    let limit = request.offset + request.limit;
    let operation = OrderPoints(OrderRequest {
        order_by: order_by.clone(),
        field_type: target.collection.config.get_order_type(order_by)?,
        filter: request.filter.clone(),
        limit,
        projection: request.projection.clone(),
    });
    let outputs = read_all_shards(context, target, operation).await?;
    let records = merge_ordered_records(outputs, order_by, limit);
    Ok(convert_to_hits(records, request.offset))
}

fn convert_to_hits(records: Vec<Record>, offset: usize) -> Vec<ScoredRecord> {
    let score = CONSTANT_SCORE;
    records
        .into_iter()
        .skip(offset)
        .map(|record| ScoredRecord { score, record })
        .collect()
}
