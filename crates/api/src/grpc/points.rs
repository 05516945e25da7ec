//! Write handlers of the `Points` service.

use liveshard_model::{
    Payload, PayloadUpdate, PointChange, PointSelector, Result, Service, WriteRequest,
};
use qdrant_client::qdrant::{
    self as proto, PointsOperationResponse, points_selector::PointsSelectorOneOf,
};

use super::{
    filters::decode_filter,
    values::{decode_ids, decode_payload, decode_point},
};
use crate::{
    admin::payload_indexes,
    errors::{SHARD_KEYS, reject_feature, require_field},
    requests::{build_payload_merge, build_payload_replacement, parse_paths, run_conversion},
};

/// A larger upsert is converted on a blocking thread.
const MAX_INLINE_POINT_COUNT: usize = 256;

/// `wait` selects only the reported status. The write is durable and visible in both cases.
fn build_response(operation_id: Option<u64>, wait: Option<bool>) -> PointsOperationResponse {
    let status = match wait {
        Some(true) => proto::UpdateStatus::Completed,
        _ => proto::UpdateStatus::Acknowledged,
    };
    PointsOperationResponse {
        result: Some(proto::UpdateResult {
            operation_id,
            status: status.into(),
        }),
        ..Default::default()
    }
}

pub async fn upsert_points(
    service: &dyn Service,
    request: proto::UpsertPoints,
) -> Result<PointsOperationResponse> {
    reject_feature(request.shard_key_selector.is_some(), SHARD_KEYS)?;
    reject_feature(request.update_filter.is_some(), "`update_filter`")?;
    let is_conditional = request
        .update_mode
        .is_some_and(|mode| mode != proto::UpdateMode::Upsert as i32);
    reject_feature(is_conditional, "an `update_mode` other than upsert")?;
    let is_large = request.points.len() > MAX_INLINE_POINT_COUNT;
    let points = run_conversion(is_large, || {
        request.points.into_iter().map(decode_point).collect()
    })
    .await?;
    let operation_id = service
        .write_points(&request.collection_name, WriteRequest::Upsert(points))
        .await?;
    Ok(build_response(Some(operation_id), request.wait))
}

fn decode_selector(
    selector: Option<proto::PointsSelector>,
    shard_keys: Option<proto::ShardKeySelector>,
) -> Result<PointSelector> {
    reject_feature(shard_keys.is_some(), SHARD_KEYS)?;
    let selector = selector.and_then(|selector| selector.points_selector_one_of);
    match require_field(selector, "points_selector")? {
        PointsSelectorOneOf::Points(list) => decode_ids(list.ids).map(PointSelector::Ids),
        PointsSelectorOneOf::Filter(filter) => decode_filter(filter).map(PointSelector::Filter),
    }
}

async fn change_points(
    service: &dyn Service,
    name: &str,
    selector: PointSelector,
    change: PointChange,
    wait: Option<bool>,
) -> Result<PointsOperationResponse> {
    let operation_id = service
        .write_points(name, WriteRequest::Change { selector, change })
        .await?;
    Ok(build_response(Some(operation_id), wait))
}

pub async fn delete_points(
    service: &dyn Service,
    request: proto::DeletePoints,
) -> Result<PointsOperationResponse> {
    let name = &request.collection_name;
    let selector = decode_selector(request.points, request.shard_key_selector)?;
    change_points(service, name, selector, PointChange::Delete, request.wait).await
}

async fn write_payload(
    service: &dyn Service,
    request: proto::SetPayloadPoints,
    build_update: fn(Payload, Option<&str>) -> Result<PayloadUpdate>,
) -> Result<PointsOperationResponse> {
    let name = &request.collection_name;
    let selector = decode_selector(request.points_selector, request.shard_key_selector)?;
    let payload = decode_payload(request.payload)?;
    let change = PointChange::UpdatePayload(build_update(payload, request.key.as_deref())?);
    change_points(service, name, selector, change, request.wait).await
}

pub async fn set_payload(
    service: &dyn Service,
    request: proto::SetPayloadPoints,
) -> Result<PointsOperationResponse> {
    write_payload(service, request, build_payload_merge).await
}

pub async fn overwrite_payload(
    service: &dyn Service,
    request: proto::SetPayloadPoints,
) -> Result<PointsOperationResponse> {
    write_payload(service, request, build_payload_replacement).await
}

pub async fn delete_payload(
    service: &dyn Service,
    request: proto::DeletePayloadPoints,
) -> Result<PointsOperationResponse> {
    let name = &request.collection_name;
    let selector = decode_selector(request.points_selector, request.shard_key_selector)?;
    let change = PointChange::UpdatePayload(PayloadUpdate::DeleteKeys(parse_paths(&request.keys)?));
    change_points(service, name, selector, change, request.wait).await
}

pub async fn clear_payload(
    service: &dyn Service,
    request: proto::ClearPayloadPoints,
) -> Result<PointsOperationResponse> {
    let name = &request.collection_name;
    let selector = decode_selector(request.points, request.shard_key_selector)?;
    let change = PointChange::UpdatePayload(PayloadUpdate::Replace(Payload::default()));
    change_points(service, name, selector, change, request.wait).await
}

pub async fn create_index(
    service: &dyn Service,
    request: proto::CreateFieldIndexCollection,
) -> Result<PointsOperationResponse> {
    let wait = request.wait;
    payload_indexes::create_index(service, request).await?;
    Ok(build_response(None, wait))
}

pub async fn delete_index(
    service: &dyn Service,
    request: proto::DeleteFieldIndexCollection,
) -> Result<PointsOperationResponse> {
    service
        .set_payload_index(&request.collection_name, request.field_name.parse()?, None)
        .await?;
    Ok(build_response(None, request.wait))
}
