//! Read handlers of the `Points` service.

use liveshard_model::{
    PayloadSelector, Projection, QueryRequest, QueryTarget, Result, ScrollRequest, SearchEffort,
    Service, VectorSelector,
};
use qdrant_client::qdrant::{
    self as proto, query, vector_input, with_payload_selector, with_vectors_selector,
};

use super::{
    filters::decode_optional_filter,
    values::{decode_id, decode_ids, encode_id, encode_record, encode_scored_records},
};
use crate::{
    errors::{
        INFERENCE, MULTI_VECTORS, SHARD_KEYS, SPARSE_VECTORS, build_unsupported_error,
        reject_feature, require_field,
    },
    requests::{DEFAULT_LIMIT, parse_paths, run_single_query, select_search_effort},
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
    reject_feature(request.order_by.is_some(), "`order_by`")?;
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
    let page = service
        .scroll_points(&request.collection_name, scroll)
        .await?;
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
    queries: impl Iterator<Item = Result<QueryRequest>>,
) -> Result<Vec<proto::BatchResult>> {
    let results = service
        .query_points(name, queries.collect::<Result<_>>()?)
        .await?;
    let encode_result = |records| proto::BatchResult {
        result: encode_scored_records(records),
        error: None,
    };
    Ok(results.into_iter().map(encode_result).collect())
}

fn decode_query(request: proto::QueryPoints) -> Result<QueryRequest> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    reject_feature(!request.prefetch.is_empty(), "`prefetch`")?;
    reject_feature(request.lookup_from.is_some(), "`lookup_from`")?;
    Ok(QueryRequest {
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
    })
}

fn decode_search(request: proto::SearchPoints) -> Result<QueryRequest> {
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
        query::Variant::Nearest(input) => return decode_nearest(input),
        query::Variant::Recommend(_) => "recommend",
        query::Variant::Discover(_) => "discover",
        query::Variant::Context(_) => "context",
        query::Variant::OrderBy(_) => "order_by",
        query::Variant::Fusion(_) => "fusion",
        query::Variant::Sample(_) => "sample",
        query::Variant::Formula(_) => "formula",
        query::Variant::NearestWithMmr(_) => "mmr",
        query::Variant::Rrf(_) => "rrf",
        query::Variant::RelevanceFeedback(_) => "relevance_feedback",
        query::Variant::Text(_) => "text",
        query::Variant::Dbsf(_) => "dbsf",
    };
    Err(build_unsupported_error(format_args!(
        "`{query_kind}` queries"
    )))
}

fn decode_nearest(input: proto::VectorInput) -> Result<QueryTarget> {
    match require_field(input.variant, "query.nearest.variant")? {
        vector_input::Variant::Dense(dense) => Ok(QueryTarget::Vector(dense.data.into())),
        vector_input::Variant::Id(id) => decode_id(id).map(QueryTarget::Point),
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
