//! Query handlers of the `Points` service.

use liveshard_model::{
    MatchValue, PayloadSelector, QueryRequest, QueryTarget, Result, SearchEffort, Service,
};
use qdrant_client::qdrant::{
    self as proto, group_id, with_prefetch_scores_selector::SelectorOptions,
};

use super::{
    filters::decode_optional_filter,
    query_targets::decode_target,
    reads::decode_projection,
    responses::{
        BatchResponse, BatchResult, GroupsResponse, GroupsResult, PointGroup, PointsResponse,
    },
    values::{encode_records, encode_scored_records},
};
use crate::{
    errors::{PARTIAL_BATCHES, PREFETCH_SCORES, SHARD_KEYS, reject_feature},
    reads::{GroupLookup, InputLookup, Query, run_grouped_query, run_queries, run_single_query},
    requests::{DEFAULT_GROUP_SIZE, DEFAULT_LIMIT, select_search_effort},
};

pub async fn query_points(
    service: &dyn Service,
    mut request: proto::QueryPoints,
) -> Result<PointsResponse> {
    let name = std::mem::take(&mut request.collection_name);
    let records = run_single_query(service, &name, decode_query(request)?).await?;
    Ok(PointsResponse {
        result: encode_scored_records(records).await?,
        ..Default::default()
    })
}

pub async fn query_groups(
    service: &dyn Service,
    request: proto::QueryPointGroups,
) -> Result<GroupsResponse> {
    let query = decode_query(proto::QueryPoints {
        prefetch: request.prefetch,
        query: request.query,
        using: request.using,
        filter: request.filter,
        params: request.params,
        score_threshold: request.score_threshold,
        limit: request.limit,
        with_payload: request.with_payload,
        with_vectors: request.with_vectors,
        lookup_from: request.lookup_from,
        shard_key_selector: request.shard_key_selector,
        ..Default::default()
    })?;
    let (name, key) = (&request.collection_name, request.group_by.parse()?);
    let group_size = request
        .group_size
        .map_or(DEFAULT_GROUP_SIZE, |size| size as usize);
    let lookup = request.with_lookup.map(decode_group_lookup).transpose()?;
    let groups = run_grouped_query(service, name, query, key, group_size, lookup).await?;
    let mut messages = Vec::with_capacity(groups.len());
    for (group, record) in groups {
        messages.push(PointGroup {
            id: Some(encode_group_id(group.value)),
            hits: encode_scored_records(group.hits).await?,
            lookup: encode_records(Vec::from_iter(record)).await?.pop(),
        });
    }
    Ok(GroupsResponse {
        result: Some(GroupsResult { groups: messages }),
        ..Default::default()
    })
}

fn encode_group_id(value: MatchValue) -> proto::GroupId {
    let kind = match value {
        MatchValue::Keyword(text) => group_id::Kind::StringValue(text),
        MatchValue::Integer(integer @ ..0) => group_id::Kind::IntegerValue(integer),
        MatchValue::Integer(integer) => group_id::Kind::UnsignedValue(integer.cast_unsigned()),
        MatchValue::Bool(_) => unreachable!("a boolean forms no group"),
    };
    proto::GroupId { kind: Some(kind) }
}

pub async fn query_batch(
    service: &dyn Service,
    request: proto::QueryBatchPoints,
) -> Result<BatchResponse> {
    let is_partial = request
        .on_error
        .is_some_and(|mode| mode != proto::BatchErrorMode::FailBatch as i32);
    reject_feature(is_partial, PARTIAL_BATCHES)?;
    let queries = request.query_points.into_iter().map(decode_query);
    let results = run_queries(
        service,
        &request.collection_name,
        queries.collect::<Result<_>>()?,
    )
    .await?;
    let mut messages = Vec::with_capacity(results.len());
    for records in results {
        messages.push(BatchResult {
            result: encode_scored_records(records).await?,
        });
    }
    Ok(BatchResponse {
        result: messages,
        ..Default::default()
    })
}

fn decode_query(mut request: proto::QueryPoints) -> Result<Query> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    let score_selector = request
        .with_prefetch_scores
        .and_then(|selector| selector.selector_options);
    reject_feature(
        score_selector == Some(SelectorOptions::Enable(true)),
        PREFETCH_SCORES,
    )?;
    let prefetches = request.prefetch.into_iter().map(decode_prefetch);
    let lookup_from = request.lookup_from.map(decode_input_lookup).transpose()?;
    let oversampling = (request.params.as_ref())
        .and_then(|params| Some(params.quantization?.oversampling? as f32));
    let idf_corpus = (request.params.as_mut()).and_then(|params| params.idf.take()?.corpus);
    let request = QueryRequest {
        target: request
            .query
            .map_or(Ok(QueryTarget::IdOrder), decode_target)?,
        prefetches: Vec::new(),
        idf_corpus: (idf_corpus.map(|corpus| decode_optional_filter(Some(corpus)).map(Box::new)))
            .transpose()?,
        vector_name: request.using.unwrap_or_default(),
        filter: decode_optional_filter(request.filter)?,
        limit: request.limit.map_or(DEFAULT_LIMIT, |limit| limit as usize),
        offset: request.offset.unwrap_or(0) as usize,
        score_threshold: request.score_threshold,
        effort: request.params.map_or(SearchEffort::Default, |params| {
            select_search_effort(params.exact, params.hnsw_ef)
        }),
        projection: decode_projection(
            request.with_payload,
            request.with_vectors,
            PayloadSelector::None,
        )?,
    };
    Ok(Query {
        request,
        prefetches: prefetches.collect::<Result<_>>()?,
        lookup_from,
        oversampling,
    })
}

fn decode_prefetch(prefetch: proto::PrefetchQuery) -> Result<Query> {
    decode_query(proto::QueryPoints {
        prefetch: prefetch.prefetch,
        query: prefetch.query,
        using: prefetch.using,
        filter: prefetch.filter,
        params: prefetch.params,
        score_threshold: prefetch.score_threshold,
        limit: prefetch.limit,
        lookup_from: prefetch.lookup_from,
        ..Default::default()
    })
}

fn decode_input_lookup(lookup: proto::LookupLocation) -> Result<InputLookup> {
    reject_feature(lookup.shard_key_selector.is_some(), SHARD_KEYS)?;
    Ok(InputLookup {
        collection: lookup.collection_name,
        vector: lookup.vector_name,
    })
}

fn decode_group_lookup(lookup: proto::WithLookup) -> Result<GroupLookup> {
    Ok(GroupLookup {
        collection: lookup.collection,
        projection: decode_projection(
            lookup.with_payload,
            lookup.with_vectors,
            PayloadSelector::All,
        )?,
    })
}
