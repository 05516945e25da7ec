//! Handlers of the `Points` service that read points without ranking them.

use liveshard_model::{
    FacetRequest, MatchValue, PayloadSelector, Projection, Result, ScrollRequest, Service,
    VectorSelector,
};
use qdrant_client::qdrant::{
    self as proto, facet_value, with_payload_selector, with_vectors_selector,
};

use super::{
    filters::decode_optional_filter,
    query_targets::decode_order_by,
    responses::{PointsResponse, ScrollResponse},
    values::{decode_id, decode_ids, encode_id, encode_records},
};
use crate::{
    errors::{SHARD_KEYS, reject_feature},
    reads::{run_count, run_facets, run_retrieval, run_scroll},
    requests::{DEFAULT_LIMIT, parse_paths},
};

pub async fn retrieve_points(
    service: &dyn Service,
    request: proto::GetPoints,
) -> Result<PointsResponse> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    let projection = decode_projection(
        request.with_payload,
        request.with_vectors,
        PayloadSelector::None,
    )?;
    let records = run_retrieval(
        service,
        &request.collection_name,
        decode_ids(request.ids)?,
        projection,
    )
    .await?;
    Ok(PointsResponse {
        result: encode_records(records).await?,
        ..Default::default()
    })
}

pub async fn scroll_points(
    service: &dyn Service,
    request: proto::ScrollPoints,
) -> Result<ScrollResponse> {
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
    Ok(ScrollResponse {
        result: encode_records(page.records).await?,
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
    let count = run_count(service, &request.collection_name, filter, request.exact).await?;
    Ok(proto::CountResponse {
        result: Some(proto::CountResult { count }),
        ..Default::default()
    })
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
    let hits = run_facets(service, &request.collection_name, facets, request.exact).await?;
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

pub fn decode_projection(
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
