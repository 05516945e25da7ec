//! Reduces each kind of query to a vector search or an ordered read on every shard.

use std::collections::BTreeSet;

use futures::future::{BoxFuture, FutureExt, OptionFuture};
use liveshard_index::SearchScope;
use liveshard_model::{
    Condition, Distance, ExampleScoring, Examples, NamedVectors, Projection, QueryRequest,
    QueryTarget, Result, ScoredRecord, ScrollRequest, SearchEffort, SparseParams, Vector,
    VectorInput, VectorParams,
    limits::{self, ResultSize},
};
use liveshard_query::{
    ExampleRequest, OrderRequest, PagePlan, PageSearch, SampleRequest, SearchRequest,
    convert_to_score, estimate_copy_bytes, merge_ordered_records, merge_samples,
    merge_search_results, passes_threshold, sum_weighted_vectors,
};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::request_scope::{get_reserved_bytes, reserve_memory};

use crate::{
    delegation::run_searches,
    fan_out::read_all_shards,
    joined_hits::{HitVersions, JoinedHits},
    mmr::MmrReranking,
    operations::{OrderPoints, Sample, SearchByExamples},
    prefetch::{ScoreCeilings, StageCeilings, combine_prefetches},
    query_executor::QueryExecutor,
    request_memory::release_memory_above,
    requests::{read_page, retrieve_points},
    search_planning::{add_released_plan, shorten_vector},
    sparse_rounds::run_sparse_searches,
    sparse_search::SparseSearch,
    text_search::query_text,
};

/// The score of each hit of a query without a vector.
const CONSTANT_SCORE: f32 = 1.0;

/// The approximate memory of one condition, id or match value of a filter.
const TERM_BYTES: usize = 64;

pub async fn query_points(
    executor: &QueryExecutor,
    resolved: ResolvedCollection,
    mut requests: Vec<QueryRequest>,
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    resolved.collection.config.prepare_queries(&mut requests)?;
    let input_size = ResultSize::default();
    for request in &mut requests {
        resolve_inputs(executor, &resolved, request, &input_size).await?;
    }
    execute_queries(executor, &resolved, requests, true).await
}

/// Replaces the stored points among the inputs of all stages with their vectors, and excludes those
/// points from all stages. `input_size` counts the vectors that the request keeps.
pub(crate) async fn resolve_inputs(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    request: &mut QueryRequest,
    input_size: &ResultSize,
) -> CollectionResult<()> {
    let mut input_ids = BTreeSet::new();
    for (stage_target, vector_name) in request.iterate_targets_mut() {
        let ids = stage_target.list_input_ids();
        if !ids.is_empty() {
            let projection = Projection::from_vector_name(vector_name);
            let initial_bytes = get_reserved_bytes();
            let mut records =
                retrieve_points(&executor.reader, resolved.clone(), &ids, &projection).await?;
            let params = resolved.collection.config.get_vector_params(vector_name)?;
            // Only the mean of averaged examples has the scoring form.
            if !matches!(stage_target, QueryTarget::Recommend { .. }) {
                let vectors = records.iter_mut().flat_map(|record| &mut record.vectors);
                for vector in vectors.flat_map(NamedVectors::values_mut) {
                    *vector = params.to_scoring_form(vector);
                }
            }
            stage_target.resolve_inputs(&records, vector_name)?;
            if let QueryTarget::Recommend { positive, negative } = stage_target {
                let vector = combine_examples(positive, &std::mem::take(negative), params)?;
                release_memory_above(
                    initial_bytes + size_of_val(&*vector) + ids.len() * TERM_BYTES,
                );
                *positive = vec![VectorInput::Vector(vector)];
            } else {
                input_size.add_records(&records)?;
            }
            input_ids.extend(ids);
        }
    }
    request.filter.exclude_ids(input_ids);
    Ok(())
}

/// Executes prepared requests with resolved inputs. Their vector searches share one call per node.
/// See [`PagePlan::new`] for `is_paged`.
pub(crate) async fn execute_queries(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: Vec<QueryRequest>,
    is_paged: bool,
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    execute_stages(
        executor,
        resolved,
        requests,
        is_paged,
        &mut StageCeilings::new(),
    )
    .await
}

/// Like `execute_queries`. `ceilings` has the state of those requests that keep one between passes.
pub(crate) async fn execute_stages(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: Vec<QueryRequest>,
    is_paged: bool,
    ceilings: &mut StageCeilings,
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    let mut results = vec![Vec::new(); requests.len()];
    let (config, result_size) = (&resolved.collection.config, ResultSize::default());
    let hit_count = requests.iter().map(|request| request.limit).sum();
    let (mut searches, mut merges) = (Vec::new(), Vec::new());
    let (mut sparse_searches, mut sparse_pages) = (Vec::new(), Vec::new());
    for (index, mut request) in requests.into_iter().enumerate() {
        let other_bytes = get_reserved_bytes().saturating_sub(result_size.get_memory_bytes());
        let retain_hits = |hits: &[ScoredRecord]| -> Result<()> {
            result_size.add_scored_records(hits)?;
            release_memory_above(other_bytes + result_size.get_memory_bytes());
            Ok(())
        };
        if !request.prefetches.is_empty()
            && let Some(hits) = execute_prefetches(
                executor,
                resolved,
                &mut request,
                ceilings
                    .get_mut(&index)
                    .unwrap_or(&mut ScoreCeilings::default()),
            )
            .await?
        {
            results[index].extend(hits.into_iter().skip(request.offset).take(request.limit));
            retain_hits(&results[index])?;
            continue;
        }
        let vector = match &request.target {
            QueryTarget::Mmr {
                candidate_count: Some(0),
                ..
            } => continue,
            QueryTarget::Nearest(input) | QueryTarget::Mmr { input, .. } => {
                get_vector(input).clone()
            }
            QueryTarget::Recommend { positive, negative } => {
                let params = config.get_vector_params(&request.vector_name)?;
                let mut vector = combine_examples(positive, negative, params)?;
                params.prepare_query_vector(&request.vector_name, &mut vector)?;
                vector
            }
            QueryTarget::Examples(examples) => {
                results[index] = Box::pin(query_by_examples(
                    executor, resolved, &request, examples, is_paged,
                ))
                .await?;
                retain_hits(&results[index])?;
                continue;
            }
            QueryTarget::Text(query) => {
                results[index] =
                    Box::pin(query_text(&executor.reader, resolved, &request, query)).await?;
                retain_hits(&results[index])?;
                continue;
            }
            _ => {
                results[index] =
                    Box::pin(query_without_vector(executor, resolved, request)).await?;
                retain_hits(&results[index])?;
                continue;
            }
        };
        let params = config.get_vector_params(&request.vector_name)?;
        if params.is_multi {
            results[index] = Box::pin(query_multi_vector(
                executor, resolved, request, vector, params,
            ))
            .await?;
            retain_hits(&results[index])?;
            continue;
        }
        if let Some(params) = params.sparse {
            let search_bytes = estimate_copy_bytes(&request.filter, &request.projection);
            reserve_memory(2 * (search_bytes + size_of_val(&*vector))).await?;
            let reranking = MmrReranking::plan_candidates(&mut request);
            sparse_pages.push((index, request.offset, reranking));
            sparse_searches.push(SparseSearch::new(request, vector, params));
            continue;
        }
        let reranking = MmrReranking::plan_candidates(&mut request);
        let is_paged = is_paged && reranking.is_none();
        let page = PagePlan::new(request.offset, request.limit, request.effort, is_paged)
            .with_result_size(hit_count, &request.projection);
        release_memory_above(other_bytes + result_size.get_memory_bytes());
        // A node copies the searches of a batch into its tasks.
        let search_bytes = 2 * estimate_copy_bytes(&request.filter, &request.projection);
        reserve_memory(page.count_searches() * (search_bytes + size_of_val(&*vector))).await?;
        let mut search = plan_search(resolved, vector, request)?;
        shorten_vector(executor, &resolved.collection, &mut search);
        add_released_plan(executor, &resolved.collection, &mut search);
        searches.extend(create_searches(
            resolved,
            &page,
            &search,
            &search.projection,
        ));
        merges.push((index, search, page, reranking));
        tokio::task::coop::consume_budget().await;
    }
    let search_counts = Vec::from_iter(merges.iter().map(|(_, _, plan, _)| plan.count_searches()));
    let dense_rankings = OptionFuture::from(
        (!searches.is_empty()).then(|| run_searches(executor, resolved, searches, &search_counts)),
    );
    let sparse_rankings = run_sparse_searches(&executor.reader, resolved, sparse_searches);
    let (rankings, sparse_rankings) =
        futures::try_join!(dense_rankings.map(Option::transpose), sparse_rankings)?;
    for ((index, offset, reranking), hits) in sparse_pages.into_iter().zip(sparse_rankings) {
        results[index] = match reranking {
            None => Vec::from_iter(hits.into_iter().skip(offset)),
            Some(reranking) => {
                let params = VectorParams::from_sparse(SparseParams { has_idf: false });
                Box::pin(reranking.select_hits(&executor.reader.runtime, hits, params)).await?
            }
        };
    }
    let Some(rankings) = rankings else {
        return Ok(results);
    };
    let mut outputs = rankings.into_iter();
    let (mut lookups, mut joined_pages) = (Vec::new(), Vec::new());
    for (index, search, plan, reranking) in merges {
        let rankings = &outputs.as_slice()[..plan.count_searches()];
        let versions = (rankings.len() > 1).then(|| HitVersions::from_rankings(rankings));
        let (page, distance) = (plan.select_hits(&mut outputs), search.distance);
        if !page.missing_ids.is_empty() {
            let mut lookup = search.clone();
            (lookup.filter.must).push(Condition::HasId(page.missing_ids.clone()));
            (lookup.limit, lookup.effort) = (page.missing_ids.len(), SearchEffort::Exact);
            lookups.push(lookup);
        }
        if let Some(versions) = versions
            && !page.missing_ids.is_empty()
        {
            joined_pages.push((index, search, plan, page, versions));
            continue;
        }
        let hits = page.into_hits(Vec::new(), distance);
        results[index] = match reranking {
            None => hits,
            Some(reranking) => {
                let params = config.get_vector_params(&search.vector_name)?;
                reranking
                    .select_hits(&executor.reader.runtime, hits, params)
                    .await?
            }
        };
    }
    let mut outputs = match lookups.is_empty() {
        true => Vec::new(),
        false => {
            let search_counts = vec![1; lookups.len()];
            Box::pin(run_searches(executor, resolved, lookups, &search_counts)).await?
        }
    }
    .into_iter();
    for (index, search, plan, page, versions) in joined_pages {
        let missing_hits = match page.missing_ids.is_empty() {
            true => Vec::new(),
            false => outputs.next().expect("each lookup has a result"),
        };
        let result = JoinedHits::from_page(page, missing_hits, search.distance, versions);
        let repeated_searches = async {
            let searches = create_searches(resolved, &plan, &search, &Projection::default());
            let results =
                run_searches(executor, resolved, searches, &[plan.count_searches()]).await?;
            Ok(HitVersions::from_rankings(&results))
        };
        results[index] = Box::pin(result.select_consistent_hits(repeated_searches)).await?;
    }
    Ok(results)
}

/// See [`combine_prefetches`]. Boxed, because a prefetch is a query, which can have prefetches.
pub(crate) fn execute_prefetches<'a>(
    executor: &'a QueryExecutor,
    resolved: &'a ResolvedCollection,
    request: &'a mut QueryRequest,
    ceilings: &'a mut ScoreCeilings,
) -> BoxFuture<'a, CollectionResult<Option<Vec<ScoredRecord>>>> {
    Box::pin(combine_prefetches(executor, resolved, request, ceilings))
}

fn create_searches(
    resolved: &ResolvedCollection,
    plan: &PagePlan,
    search: &SearchRequest,
    projection: &Projection,
) -> Vec<SearchRequest> {
    let shard_count = resolved.collection.shards.len();
    let searches = plan.iterate_searches(projection);
    Vec::from_iter(
        searches.map(|(PageSearch { depth, limit }, projection)| SearchRequest {
            limit,
            scope: Some(SearchScope {
                shard_count,
                limit: depth,
            }),
            projection,
            ..search.clone()
        }),
    )
}

fn get_vector(input: &VectorInput) -> &Vector {
    match input {
        VectorInput::Vector(vector) => vector,
        VectorInput::Point(id) => unreachable!("input point {id} was not resolved"),
    }
}

/// As in Qdrant, multi-vectors are concatenated, and the negative ones are negated.
fn combine_examples(
    positive: &[VectorInput],
    negative: &[VectorInput],
    params: VectorParams,
) -> Result<Vector> {
    if params.is_multi {
        let inputs = positive.iter().chain(negative);
        let component_count = inputs.map(|input| get_vector(input).len()).sum();
        limits::MULTI_VECTOR_COMPONENT_COUNT.check_value(component_count)?;
        let components =
            [(positive, 1.0), (negative, -1.0)]
                .into_iter()
                .flat_map(|(examples, sign)| {
                    (examples
                        .iter()
                        .flat_map(|example| get_vector(example).iter()))
                    .map(move |value| sign * value)
                });
        return Vector::from_multi(components.collect(), component_count / params.dimension);
    }
    if params.sparse.is_some() {
        let mut indexes = BTreeSet::new();
        for vector in
            (positive.iter().chain(negative)).filter_map(|input| get_vector(input).as_sparse())
        {
            indexes.extend(vector.iterate_elements().map(|(index, _)| index));
            limits::SPARSE_MEAN_ELEMENT_COUNT.check_value(indexes.len())?;
        }
    }
    let positive_weight = if negative.is_empty() { 1.0 } else { 2.0 };
    let groups = [(positive, positive_weight), (negative, -1.0)];
    Ok(sum_weighted_vectors(groups.into_iter().flat_map(
        |(examples, weight)| {
            let weights = std::iter::repeat(weight / examples.len() as f64);
            examples.iter().map(get_vector).zip(weights)
        },
    )))
}

fn plan_search(
    resolved: &ResolvedCollection,
    vector: Vector,
    request: QueryRequest,
) -> CollectionResult<SearchRequest> {
    let collection = &resolved.collection;
    Ok(SearchRequest {
        scope: None,
        probe_plan: None,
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

/// An exact scan. The sum of the similarities to one example is that similarity.
async fn query_multi_vector(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    mut request: QueryRequest,
    vector: Vector,
    params: VectorParams,
) -> CollectionResult<Vec<ScoredRecord>> {
    let reranking = MmrReranking::plan_candidates(&mut request);
    let threshold = request.score_threshold.take();
    let examples = Examples {
        scoring: ExampleScoring::SumScores,
        target: None,
        positive: vec![VectorInput::Vector(vector)],
        negative: Vec::new(),
    };
    let mut hits = query_by_examples(executor, resolved, &request, &examples, false).await?;
    hits.retain_mut(|hit| {
        hit.score = convert_to_score(params.distance, hit.score);
        passes_threshold(params.distance, hit.score, threshold)
    });
    Ok(match reranking {
        None => hits,
        Some(reranking) => (reranking.select_hits(&executor.reader.runtime, hits, params)).await?,
    })
}

async fn query_by_examples(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    request: &QueryRequest,
    examples: &Examples<VectorInput>,
    is_paged: bool,
) -> CollectionResult<Vec<ScoredRecord>> {
    let params = resolved
        .collection
        .config
        .get_vector_params(&request.vector_name)?;
    let create_request = |limit, projection| ExampleRequest {
        examples: examples.map_inputs(|input| get_vector(input).clone()),
        vector_name: request.vector_name.clone(),
        distance: params.distance,
        filter: request.filter.clone(),
        limit,
        score_threshold: request.score_threshold,
        effort: request.effort,
        projection,
    };
    let effort = if !params.is_single_dense() {
        SearchEffort::Exact
    } else {
        request.effort
    };
    let plan = &PagePlan::new(request.offset, request.limit, effort, is_paged)
        .with_result_size(request.limit, &request.projection);
    // Equal inputs share their vector until they are encoded.
    let input_sizes = (examples.iterate_inputs()).map(|input| size_of_val(&**get_vector(input)));
    reserve_memory(input_sizes.sum()).await?;
    let search_all_depths = |projection: &Projection| {
        let searches = Vec::from_iter(plan.iterate_searches(projection));
        async {
            let mut rankings = Vec::new();
            for (search, projection) in searches {
                let operation = SearchByExamples(create_request(search.depth, projection));
                let outputs = read_all_shards(&executor.reader, resolved, operation).await?;
                rankings.push(merge_search_results(
                    outputs,
                    Distance::Dot,
                    0,
                    search.limit,
                ));
            }
            CollectionResult::Ok(rankings)
        }
    };
    let rankings = search_all_depths(&request.projection).await?;
    let versions = HitVersions::from_rankings(&rankings);
    let (page, mut outputs) = (plan.select_hits(&mut rankings.into_iter()), Vec::new());
    if plan.count_searches() == 1 {
        return Ok(page.into_hits(Vec::new(), Distance::Dot));
    }
    let missing_count = page.missing_ids.len();
    if missing_count > 0 {
        let mut lookup = create_request(missing_count, request.projection.clone());
        lookup
            .filter
            .must
            .push(Condition::HasId(page.missing_ids.clone()));
        lookup.effort = SearchEffort::Exact;
        outputs = read_all_shards(&executor.reader, resolved, SearchByExamples(lookup)).await?;
    }
    let missing_hits = merge_search_results(outputs, Distance::Dot, 0, missing_count);
    let result = JoinedHits::from_page(page, missing_hits, Distance::Dot, versions);
    let repeated_searches = async {
        let rankings = search_all_depths(&Projection::default()).await?;
        Ok(HitVersions::from_rankings(&rankings))
    };
    result.select_consistent_hits(repeated_searches).await
}

async fn query_without_vector(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    request: QueryRequest,
) -> CollectionResult<Vec<ScoredRecord>> {
    let limit = request.offset + request.limit;
    let records = match &request.target {
        QueryTarget::IdOrder => {
            let scroll = ScrollRequest {
                filter: request.filter,
                start_id: None,
                limit,
                projection: request.projection,
            };
            read_page(&executor.reader, resolved, scroll).await?.records
        }
        QueryTarget::FieldOrder(order_by) => {
            let operation = OrderPoints(OrderRequest {
                order_by: order_by.clone(),
                field_type: resolved.collection.config.get_order_type(order_by)?,
                filter: request.filter,
                limit,
                projection: request.projection,
            });
            let outputs = read_all_shards(&executor.reader, resolved, operation).await?;
            merge_ordered_records(outputs, order_by, limit)
        }
        QueryTarget::RandomOrder => {
            let operation = Sample(SampleRequest {
                filter: request.filter,
                limit,
                projection: request.projection,
            });
            let samples = read_all_shards(&executor.reader, resolved, operation).await?;
            merge_samples(&executor.reader.runtime, samples, limit)
        }
        other => unreachable!("{other:?} needs a vector or prefetches"),
    };
    let score = CONSTANT_SCORE;
    Ok(records
        .into_iter()
        .skip(request.offset)
        .map(|record| ScoredRecord { score, record })
        .collect())
}
