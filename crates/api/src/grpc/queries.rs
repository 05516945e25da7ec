//! Read handlers of the `Points` service.

use liveshard_model::{
    Error, FacetRequest, MatchValue, OrderBy, OrderValue, PayloadSelector, Projection,
    QueryRequest, QueryTarget, Result, ScrollRequest, SearchEffort, Service, VectorInput,
    VectorSelector, parse_datetime,
};
use qdrant_client::qdrant::{
    self as proto, facet_value, group_id, query, start_from, vector_input, with_payload_selector,
    with_vectors_selector,
};

use super::{
    filters::{decode_optional_filter, decode_timestamp},
    values::{decode_id, decode_ids, encode_id, encode_record, encode_scored_records},
};
use crate::{
    errors::{
        INFERENCE, MULTI_VECTORS, RECOMMEND_STRATEGIES, SHARD_KEYS, SPARSE_VECTORS,
        build_unsupported_error, reject_feature, require_field,
    },
    reads::{
        GroupLookup, InputLookup, Query, run_grouped_query, run_queries, run_scroll,
        run_single_query,
    },
    requests::{
        DEFAULT_DIVERSITY, DEFAULT_GROUP_SIZE, DEFAULT_LIMIT, parse_paths, select_search_effort,
    },
};

pub async fn retrieve_points(
    service: &dyn Service,
    request: proto::GetPoints,
) -> Result<proto::GetResponse> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    let projection = decode_projection(
        request.with_payload,
        request.with_vectors,
        PayloadSelector::None,
    )?;
    let records = service
        .retrieve_points(
            &request.collection_name,
            decode_ids(request.ids)?,
            projection,
        )
        .await?;
    Ok(proto::GetResponse {
        result: records.into_iter().map(encode_record).collect(),
        ..Default::default()
    })
}

pub async fn scroll_points(
    service: &dyn Service,
    request: proto::ScrollPoints,
) -> Result<proto::ScrollResponse> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    let scroll = ScrollRequest {
        filter: decode_optional_filter(request.filter)?,
        start_id: request.offset.map(decode_id).transpose()?,
        limit: request.limit.map_or(DEFAULT_LIMIT, |limit| limit as usize),
        projection: decode_projection(
            request.with_payload,
            request.with_vectors,
            PayloadSelector::All,
        )?,
    };
    let order_by = request.order_by.map(decode_order_by).transpose()?;
    let page = run_scroll(service, &request.collection_name, scroll, order_by).await?;
    Ok(proto::ScrollResponse {
        result: page.records.into_iter().map(encode_record).collect(),
        next_page_offset: page.next_start_id.map(encode_id),
        ..Default::default()
    })
}

pub async fn count_points(
    service: &dyn Service,
    request: proto::CountPoints,
) -> Result<proto::CountResponse> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    let filter = decode_optional_filter(request.filter)?;
    let count = service
        .count_points(&request.collection_name, filter)
        .await?;
    Ok(proto::CountResponse {
        result: Some(proto::CountResult { count }),
        ..Default::default()
    })
}

pub async fn query_points(
    service: &dyn Service,
    mut request: proto::QueryPoints,
) -> Result<proto::QueryResponse> {
    let name = std::mem::take(&mut request.collection_name);
    let records = run_single_query(service, &name, decode_query(request)?).await?;
    Ok(proto::QueryResponse {
        result: encode_scored_records(records),
        ..Default::default()
    })
}

pub async fn query_groups(
    service: &dyn Service,
    request: proto::QueryPointGroups,
) -> Result<proto::QueryGroupsResponse> {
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
    let groups = groups.into_iter().map(|(group, record)| proto::PointGroup {
        id: Some(encode_group_id(group.value)),
        hits: encode_scored_records(group.hits),
        lookup: record.map(encode_record),
    });
    Ok(proto::QueryGroupsResponse {
        result: Some(proto::GroupsResult {
            groups: groups.collect(),
        }),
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

pub async fn count_facets(
    service: &dyn Service,
    request: proto::FacetCounts,
) -> Result<proto::FacetResponse> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    let facets = FacetRequest {
        key: request.key.parse()?,
        filter: decode_optional_filter(request.filter)?,
        limit: request.limit.map_or(DEFAULT_LIMIT, |limit| limit as usize),
    };
    let hits = service
        .count_facets(&request.collection_name, facets)
        .await?;
    let hits = hits.into_iter().map(|hit| proto::FacetHit {
        value: Some(proto::FacetValue {
            variant: Some(match hit.value {
                MatchValue::Keyword(text) => facet_value::Variant::StringValue(text),
                MatchValue::Integer(integer) => facet_value::Variant::IntegerValue(integer),
                MatchValue::Bool(boolean) => facet_value::Variant::BoolValue(boolean),
            }),
        }),
        count: hit.point_count,
    });
    Ok(proto::FacetResponse {
        hits: hits.collect(),
        ..Default::default()
    })
}

pub async fn search_points(
    service: &dyn Service,
    mut request: proto::SearchPoints,
) -> Result<proto::SearchResponse> {
    let name = std::mem::take(&mut request.collection_name);
    let records = run_single_query(service, &name, decode_search(request)?).await?;
    Ok(proto::SearchResponse {
        result: encode_scored_records(records),
        ..Default::default()
    })
}

pub async fn query_batch(
    service: &dyn Service,
    request: proto::QueryBatchPoints,
) -> Result<proto::QueryBatchResponse> {
    let is_partial = request
        .on_error
        .is_some_and(|mode| mode != proto::BatchErrorMode::FailBatch as i32);
    reject_feature(is_partial, "an `on_error` other than fail_batch")?;
    let queries = request.query_points.into_iter().map(decode_query);
    let result = run_batch(service, &request.collection_name, queries).await?;
    Ok(proto::QueryBatchResponse {
        result,
        ..Default::default()
    })
}

pub async fn search_batch(
    service: &dyn Service,
    request: proto::SearchBatchPoints,
) -> Result<proto::SearchBatchResponse> {
    let queries = request.search_points.into_iter().map(decode_search);
    let result = run_batch(service, &request.collection_name, queries).await?;
    Ok(proto::SearchBatchResponse {
        result,
        ..Default::default()
    })
}

async fn run_batch(
    service: &dyn Service,
    name: &str,
    queries: impl Iterator<Item = Result<Query>>,
) -> Result<Vec<proto::BatchResult>> {
    let results = run_queries(service, name, queries.collect::<Result<_>>()?).await?;
    let encode_result = |records| proto::BatchResult {
        result: encode_scored_records(records),
        error: None,
    };
    Ok(results.into_iter().map(encode_result).collect())
}

fn decode_query(request: proto::QueryPoints) -> Result<Query> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    reject_feature(!request.prefetch.is_empty(), "`prefetch`")?;
    let lookup_from = request.lookup_from.map(decode_input_lookup).transpose()?;
    let request = QueryRequest {
        target: request
            .query
            .map_or(Ok(QueryTarget::IdOrder), decode_target)?,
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
        lookup_from,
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

fn decode_search(request: proto::SearchPoints) -> Result<Query> {
    reject_feature(request.sparse_indices.is_some(), SPARSE_VECTORS)?;
    decode_query(proto::QueryPoints {
        query: Some(request.vector.into()),
        using: request.vector_name,
        filter: request.filter,
        params: request.params,
        score_threshold: request.score_threshold,
        limit: Some(request.limit),
        offset: request.offset,
        with_vectors: request.with_vectors,
        with_payload: request.with_payload,
        shard_key_selector: request.shard_key_selector,
        ..Default::default()
    })
}

fn decode_target(query: proto::Query) -> Result<QueryTarget> {
    let query_kind = match require_field(query.variant, "query.variant")? {
        query::Variant::Nearest(input) => return decode_input(input).map(QueryTarget::Nearest),
        query::Variant::NearestWithMmr(query) => {
            let mmr = query.mmr.unwrap_or_default();
            return Ok(QueryTarget::Mmr {
                input: decode_input(require_field(query.nearest, "nearest")?)?,
                diversity: mmr.diversity.unwrap_or(DEFAULT_DIVERSITY),
                candidate_count: mmr.candidates_limit.map(|count| count as usize),
            });
        }
        query::Variant::Recommend(query) => return decode_recommendation(query),
        query::Variant::OrderBy(order_by) => {
            return decode_order_by(order_by).map(QueryTarget::FieldOrder);
        }
        query::Variant::Discover(_) => "discover",
        query::Variant::Context(_) => "context",
        query::Variant::Fusion(_) => "fusion",
        query::Variant::Sample(_) => "sample",
        query::Variant::Formula(_) => "formula",
        query::Variant::Rrf(_) => "rrf",
        query::Variant::RelevanceFeedback(_) => "relevance_feedback",
        query::Variant::Text(_) => "text",
        query::Variant::Dbsf(_) => "dbsf",
    };
    Err(build_unsupported_error(format_args!(
        "`{query_kind}` queries"
    )))
}

fn decode_recommendation(query: proto::RecommendInput) -> Result<QueryTarget> {
    let is_other_strategy = (query.strategy)
        .is_some_and(|strategy| strategy != proto::RecommendStrategy::AverageVector as i32);
    reject_feature(is_other_strategy, RECOMMEND_STRATEGIES)?;
    let decode_inputs =
        |inputs: Vec<_>| inputs.into_iter().map(decode_input).collect::<Result<_>>();
    Ok(QueryTarget::Recommend {
        positive: decode_inputs(query.positive)?,
        negative: decode_inputs(query.negative)?,
    })
}

fn decode_order_by(order_by: proto::OrderBy) -> Result<OrderBy> {
    let direction = proto::Direction::try_from(order_by.direction.unwrap_or_default())
        .map_err(|error| Error::InvalidInput(format!("invalid `direction`: {error}")))?;
    let start_value = order_by
        .start_from
        .and_then(|start| start.value)
        .map(|value| match value {
            start_from::Value::Integer(integer) => Ok(OrderValue::Integer(integer)),
            start_from::Value::Float(float) => Ok(OrderValue::Float(float)),
            start_from::Value::Timestamp(timestamp) => {
                decode_timestamp(timestamp).map(OrderValue::Integer)
            }
            start_from::Value::Datetime(text) => parse_datetime(&text)
                .map(OrderValue::Integer)
                .ok_or_else(|| {
                    Error::InvalidInput(format!(
                        "invalid `start_from` {text:?}: expected an RFC 3339 datetime"
                    ))
                }),
        });
    Ok(OrderBy {
        key: order_by.key.parse()?,
        is_descending: direction == proto::Direction::Desc,
        start_value: start_value.transpose()?,
    })
}

fn decode_input(input: proto::VectorInput) -> Result<VectorInput> {
    match require_field(input.variant, "query.nearest.variant")? {
        vector_input::Variant::Dense(dense) => Ok(VectorInput::Vector(dense.data.into())),
        vector_input::Variant::Id(id) => decode_id(id).map(VectorInput::Point),
        vector_input::Variant::Sparse(_) => Err(build_unsupported_error(SPARSE_VECTORS)),
        vector_input::Variant::MultiDense(_) => Err(build_unsupported_error(MULTI_VECTORS)),
        _ => Err(build_unsupported_error(INFERENCE)),
    }
}

fn decode_projection(
    with_payload: Option<proto::WithPayloadSelector>,
    with_vectors: Option<proto::WithVectorsSelector>,
    default_payload: PayloadSelector,
) -> Result<Projection> {
    use with_payload_selector::SelectorOptions as WithPayload;
    use with_vectors_selector::SelectorOptions as WithVectors;

    let payload = match with_payload.and_then(|selector| selector.selector_options) {
        None => default_payload,
        Some(WithPayload::Enable(false)) => PayloadSelector::None,
        Some(WithPayload::Enable(true)) => PayloadSelector::All,
        Some(WithPayload::Include(list)) => PayloadSelector::Include(parse_paths(&list.fields)?),
        Some(WithPayload::Exclude(list)) => PayloadSelector::Exclude(parse_paths(&list.fields)?),
    };
    let vectors = match with_vectors.and_then(|selector| selector.selector_options) {
        None | Some(WithVectors::Enable(false)) => VectorSelector::None,
        Some(WithVectors::Enable(true)) => VectorSelector::All,
        Some(WithVectors::Include(list)) => VectorSelector::Include(list.names),
    };
    Ok(Projection { payload, vectors })
}
