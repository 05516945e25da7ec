//! Validates clients' reads, and merges the nodes' outputs into their results.

use std::collections::BTreeSet;

use liveshard_model::{
    FacetHit, FacetRequest, FieldType, Filter, PointId, Projection, Record, ScrollPage,
    ScrollRequest, ShardId,
};
use liveshard_query::{merge_facet_counts, merge_retrieved_records, merge_scroll_pages};
use liveshard_runtime::Pool;

use super::{
    operations::{Count, CountFacets, CountUuidFacets, Retrieve, Scroll},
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

/// Succeeds if the shard serves reads, and accepts the map version of `target`.
pub(crate) async fn check_map_version(
    context: &Context,
    target: &Target,
    shard_id: ShardId,
) -> TargetResult<()> {
    let operation = Retrieve {
        ids: Vec::new(),
        projection: Projection::default(),
    };
    read_shards(context, target, &[shard_id], operation)
        .await
        .map(drop)
}

pub(crate) async fn scroll_points(
    context: &Context,
    target: Target,
    mut request: ScrollRequest,
) -> TargetResult<ScrollPage> {
    target.collection.config.prepare_scroll(&mut request)?;
    read_page(context, &target, request).await
}

pub(super) async fn read_page(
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

pub(crate) async fn count_facets(
    context: &Context,
    target: Target,
    mut request: FacetRequest,
) -> TargetResult<Vec<FacetHit>> {
    let operation = CountFacets {
        field_type: target.collection.config.prepare_facets(&mut request)?,
        filter: request.filter,
        key: request.key,
    };
    let outputs = match operation.field_type == FieldType::Uuid {
        true => read_all_shards(context, &target, CountUuidFacets(operation)).await?,
        false => read_all_shards(context, &target, operation).await?,
    };
    let job = move || merge_facet_counts(outputs, request.limit);
    Ok(context.runtime.run_blocking(Pool::Query, job).await?)
}
