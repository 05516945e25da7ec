//! Validates clients' reads, and merges the nodes' outputs into their results.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_model::{
    Condition, Error, Filter, PointId, Projection, QueryRequest, QueryTarget, Record, ScoredRecord,
    ScrollPage, ScrollRequest, SearchEffort, Vector, VectorSelector,
};
use liveshard_query::{
    SearchRequest, merge_retrieved_records, merge_scroll_pages, merge_search_results,
};
use liveshard_shard_map::Shard;

use super::{
    operations::{Count, Retrieve, Scroll, Search},
    read_all_shards, read_shards,
};
use crate::{
    context::Context,
    target::{Target, TargetResult},
};

pub(crate) async fn retrieve_points(
    context: &Context,
    target: Target,
    ids: &[PointId],
    projection: &Projection,
) -> TargetResult<Vec<Record>> {
    target
        .collection
        .config
        .validate_retrieve(ids, projection)?;
    let shard_ids: BTreeSet<_> = ids
        .iter()
        .map(|&id| target.collection.route_point(id).key.shard_id)
        .collect();
    let operation = Retrieve {
        ids: ids.to_vec(),
        projection: projection.clone(),
    };
    let outputs = read_shards(context, &target, &Vec::from_iter(shard_ids), operation).await?;
    Ok(merge_retrieved_records(outputs, ids))
}

pub(crate) async fn scroll_points(
    context: &Context,
    target: Target,
    mut request: ScrollRequest,
) -> TargetResult<ScrollPage> {
    target.collection.config.prepare_scroll(&mut request)?;
    read_page(context, &target, request).await
}

async fn read_page(
    context: &Context,
    target: &Target,
    request: ScrollRequest,
) -> TargetResult<ScrollPage> {
    let limit = request.limit;
    Ok(merge_scroll_pages(
        read_all_shards(context, target, Scroll(request)).await?,
        limit,
    ))
}

pub(crate) async fn count_points(
    context: &Context,
    target: Target,
    mut filter: Filter,
) -> TargetResult<u64> {
    target.collection.config.prepare_filter(&mut filter)?;
    Ok(read_all_shards(context, &target, Count(filter))
        .await?
        .into_iter()
        .sum())
}

/// The vector searches of a batch share one request per node.
pub(crate) async fn query_points(
    context: &Context,
    target: Target,
    mut requests: Vec<QueryRequest>,
) -> TargetResult<Vec<Vec<ScoredRecord>>> {
    target.collection.config.prepare_queries(&mut requests)?;
    let mut results = vec![Vec::new(); requests.len()];
    let (mut searches, mut merges) = (Vec::new(), Vec::new());
    for (index, mut request) in requests.into_iter().enumerate() {
        let vector = match &request.target {
            QueryTarget::Vector(vector) => vector.clone(),
            &QueryTarget::Point(id) => {
                request.filter.must_not.push(Condition::HasId([id].into()));
                read_stored_vector(context, &target, id, &request.vector_name).await?
            }
            QueryTarget::IdOrder => {
                results[index] = query_in_id_order(context, &target, request).await?;
                continue;
            }
        };
        let (offset, limit) = (request.offset, request.limit);
        let search = plan_search(context, &target, vector, request)?;
        merges.push((index, search.distance, offset, limit));
        searches.push(search);
        tokio::task::coop::consume_budget().await;
    }
    if !searches.is_empty() {
        let mut outputs = read_all_shards(context, &target, Search(searches)).await?;
        for (search_index, (index, distance, offset, limit)) in merges.into_iter().enumerate() {
            let node_results = outputs
                .iter_mut()
                .map(|output| std::mem::take(&mut output[search_index]));
            results[index] = merge_search_results(node_results, distance, offset, limit);
        }
    }
    Ok(results)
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

async fn read_stored_vector(
    context: &Context,
    target: &Target,
    id: PointId,
    vector_name: &str,
) -> TargetResult<Vector> {
    let projection = Projection {
        vectors: VectorSelector::Include(vec![vector_name.to_owned()]),
        ..Projection::default()
    };
    let record = retrieve_points(context, target.clone(), &[id], &projection)
        .await?
        .pop();
    let record = record.ok_or_else(|| Error::from_unknown_point(id))?;
    let vector = record
        .vectors
        .and_then(|mut vectors| vectors.remove(vector_name));
    Ok(vector.ok_or_else(|| {
        Error::NotFound(format!("Point {id} has no vector named {vector_name:?}"))
    })?)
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
    let records = read_page(context, target, scroll)
        .await?
        .records
        .into_iter();
    Ok(records
        .skip(request.offset)
        .map(|record| ScoredRecord { score: 0.0, record })
        .collect())
}
