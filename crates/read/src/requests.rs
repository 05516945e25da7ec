//! Validates clients' reads, and merges the nodes' outputs into their results.

use std::{collections::BTreeSet, sync::Arc};

use liveshard_model::{
    ClusterVersion, FacetHit, FacetRequest, FieldType, Filter, PointId, Projection, Record,
    ScrollPage, ScrollRequest, ShardId, Statistics,
};
use liveshard_query::{
    PartialFacets, merge_facet_counts, merge_retrieved_records, merge_scroll_pages,
};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::Pool;
use liveshard_shard_map::Collection;

use crate::{
    fan_out::{read_all_shards, read_shards},
    operations::{
        CollectStatistics, Count, CountFacets, CountFrequentFacets, CountUuidFacets, Retrieve,
        Scroll,
    },
    shard_reader::ShardReader,
};

pub async fn retrieve_points(
    reader: &ShardReader,
    resolved: ResolvedCollection,
    ids: &[PointId],
    projection: &Projection,
) -> CollectionResult<Vec<Record>> {
    resolved
        .collection
        .config
        .validate_retrieve(ids, projection)?;
    let shard_ids: BTreeSet<_> = ids
        .iter()
        .map(|&id| resolved.collection.route_point(id).key.shard_id)
        .collect();
    let operation = Retrieve {
        ids: ids.to_vec(),
        projection: projection.clone(),
    };
    let outputs = read_shards(reader, &resolved, &Vec::from_iter(shard_ids), operation).await?;
    Ok(merge_retrieved_records(outputs, ids))
}

/// Succeeds if the shard serves reads, and accepts the map version of `resolved`.
pub(crate) async fn check_map_version(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    shard_id: ShardId,
) -> CollectionResult<()> {
    let operation = Retrieve {
        ids: Vec::new(),
        projection: Projection::default(),
    };
    read_shards(reader, resolved, &[shard_id], operation)
        .await
        .map(drop)
}

pub async fn scroll_points(
    reader: &ShardReader,
    resolved: ResolvedCollection,
    mut request: ScrollRequest,
) -> CollectionResult<ScrollPage> {
    resolved.collection.config.prepare_scroll(&mut request)?;
    read_page(reader, &resolved, request).await
}

pub(crate) async fn read_page(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    request: ScrollRequest,
) -> CollectionResult<ScrollPage> {
    let limit = request.limit;
    Ok(merge_scroll_pages(
        read_all_shards(reader, resolved, Scroll(request)).await?,
        limit,
    ))
}

pub async fn count_points(
    reader: &ShardReader,
    resolved: ResolvedCollection,
    mut filter: Filter,
) -> CollectionResult<u64> {
    resolved.collection.config.prepare_filter(&mut filter)?;
    Ok(read_all_shards(reader, &resolved, Count(filter))
        .await?
        .into_iter()
        .sum())
}

/// First reads only the values that are frequent on some node. If another one ties with a hit or
/// exceeds it, counts again and reads all.
pub async fn count_facets(
    reader: &ShardReader,
    resolved: ResolvedCollection,
    mut request: FacetRequest,
) -> CollectionResult<Vec<FacetHit>> {
    let operation = CountFacets {
        field_type: resolved.collection.config.prepare_facets(&mut request)?,
        filter: request.filter,
        key: request.key,
    };
    let merge_outputs = async |outputs| {
        let job = move || merge_facet_counts(outputs, request.limit);
        reader.runtime.run_blocking(Pool::Query, job).await
    };
    if reader.runtime.get_cluster_version() >= ClusterVersion::V4 {
        let operation = CountFrequentFacets {
            facets: operation.clone(),
            limit: request.limit,
            shard_count: resolved.collection.shards.len(),
        };
        if let Some(hits) =
            merge_outputs(read_all_shards(reader, &resolved, operation).await?).await?
        {
            return Ok(hits);
        }
    }
    let outputs = match operation.field_type == FieldType::Uuid {
        true => read_all_shards(reader, &resolved, CountUuidFacets(operation)).await?,
        false => read_all_shards(reader, &resolved, operation).await?,
    };
    let hits = merge_outputs(outputs.into_iter().map(PartialFacets::from).collect()).await?;
    Ok(hits.expect("the outputs have every value"))
}

pub async fn read_statistics(
    reader: &ShardReader,
    collection: &Arc<Collection>,
) -> CollectionResult<Statistics> {
    let resolved = ResolvedCollection::from_collection(collection.clone());
    let keys = collection.config.payload_schema.keys().cloned().collect();
    Ok(read_all_shards(reader, &resolved, CollectStatistics(keys))
        .await?
        .into_iter()
        .sum())
}
