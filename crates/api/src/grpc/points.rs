//! Write handlers of the `Points` service.

use liveshard_model::{
    Payload, PayloadUpdate, PointChange, PointSelector, Result, Service, WriteRequest,
};
use qdrant_client::qdrant::{
    self as proto, PointsOperationResponse,
    points_selector::PointsSelectorOneOf,
    points_update_operation::{self as operation, Operation},
};

use super::{
    filters::decode_filter,
    values::{decode_enum, decode_ids, decode_payload, decode_point},
};
use crate::{
    admin::{payload_indexes, vector_names},
    errors::{SHARD_KEYS, reject_feature, require_field},
    requests::{
        UpdateMode, build_payload_merge, build_payload_replacement, build_upsert, parse_paths,
        run_conversion,
    },
    writes::run_write,
};

/// A larger request is converted on a blocking thread.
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

/// Defines handlers that move the listed fields of their requests into the equivalent batch element.
macro_rules! define_write_handlers {
    ($($handler:ident($request:ident) => $variant:ident($message:ident { $($field:ident),* });)*) => {
        $(pub async fn $handler(
            service: &dyn Service,
            request: proto::$request,
        ) -> Result<PointsOperationResponse> {
            let operation = Operation::$variant(operation::$message {
                shard_key_selector: request.shard_key_selector,
                $($field: request.$field),*
            });
            apply_operation(service, &request.collection_name, operation, request.wait).await
        })*
    };
}

define_write_handlers! {
    upsert_points(UpsertPoints) => Upsert(PointStructList { points, update_filter, update_mode });
    update_vectors(UpdatePointVectors) => UpdateVectors(UpdateVectors { points, update_filter });
    delete_points(DeletePoints) => DeletePoints(DeletePoints { points });
    set_payload(SetPayloadPoints) => SetPayload(SetPayload { points_selector, payload, key });
    overwrite_payload(SetPayloadPoints)
        => OverwritePayload(OverwritePayload { points_selector, payload, key });
    delete_payload(DeletePayloadPoints) => DeletePayload(DeletePayload { points_selector, keys });
    clear_payload(ClearPayloadPoints) => ClearPayload(ClearPayload { points });
    delete_vectors(DeletePointVectors) => DeleteVectors(DeleteVectors { points_selector, vectors });
}

async fn apply_operation(
    service: &dyn Service,
    name: &str,
    operation: Operation,
    wait: Option<bool>,
) -> Result<PointsOperationResponse> {
    let is_large = count_converted_points(&operation) > MAX_INLINE_POINT_COUNT;
    let write = run_conversion(is_large, || decode_operation(operation)).await?;
    let operation_id = run_write(service, name, write).await?;
    Ok(build_response(Some(operation_id), wait))
}

pub async fn apply_batch(
    service: &dyn Service,
    request: proto::UpdateBatchPoints,
) -> Result<proto::UpdateBatchResponse> {
    let operations: Vec<_> = (request.operations.into_iter())
        .map(|element| require_field(element.operation, "operation"))
        .collect::<Result<_>>()?;
    let operation_count = operations.len();
    let point_count: usize = operations.iter().map(count_converted_points).sum();
    let convert = || operations.into_iter().map(decode_operation).collect();
    let writes = run_conversion(point_count > MAX_INLINE_POINT_COUNT, convert).await?;
    let operation_id = run_write(
        service,
        &request.collection_name,
        WriteRequest::Batch(writes),
    )
    .await?;
    let result = build_response(Some(operation_id), request.wait).result;
    Ok(proto::UpdateBatchResponse {
        result: result.as_slice().repeat(operation_count),
        ..Default::default()
    })
}

fn count_converted_points(operation: &Operation) -> usize {
    match operation {
        Operation::Upsert(message) => message.points.len(),
        Operation::UpdateVectors(message) => message.points.len(),
        _ => 1,
    }
}

fn decode_operation(operation: Operation) -> Result<WriteRequest> {
    use PointChange::{Delete, DeleteVectors, UpdatePayload};

    let clearing = UpdatePayload(PayloadUpdate::Replace(Payload::default()));
    let (selector, shard_keys, change) = match operation {
        Operation::Upsert(message) => return decode_upsert(message),
        Operation::UpdateVectors(message) => return decode_vector_update(message),
        Operation::DeletePoints(message) => (message.points, message.shard_key_selector, Delete),
        Operation::ClearPayload(message) => (message.points, message.shard_key_selector, clearing),
        #[expect(deprecated, reason = "older clients send this form")]
        Operation::DeleteDeprecated(selector) => (Some(selector), None, Delete),
        #[expect(deprecated, reason = "older clients send this form")]
        Operation::ClearPayloadDeprecated(selector) => (Some(selector), None, clearing),
        Operation::SetPayload(message) => {
            let update =
                build_payload_merge(decode_payload(message.payload)?, message.key.as_deref())?;
            (
                message.points_selector,
                message.shard_key_selector,
                UpdatePayload(update),
            )
        }
        Operation::OverwritePayload(message) => {
            let update = build_payload_replacement(
                decode_payload(message.payload)?,
                message.key.as_deref(),
            )?;
            (
                message.points_selector,
                message.shard_key_selector,
                UpdatePayload(update),
            )
        }
        Operation::DeletePayload(message) => {
            let change = UpdatePayload(PayloadUpdate::DeleteKeys(parse_paths(&message.keys)?));
            (message.points_selector, message.shard_key_selector, change)
        }
        Operation::DeleteVectors(message) => {
            let change = DeleteVectors(require_field(message.vectors, "vectors")?.names);
            (message.points_selector, message.shard_key_selector, change)
        }
    };
    reject_feature(shard_keys.is_some(), SHARD_KEYS)?;
    let selector = selector.and_then(|selector| selector.points_selector_one_of);
    let selector = match require_field(selector, "points_selector")? {
        PointsSelectorOneOf::Points(list) => PointSelector::Ids(decode_ids(list.ids)?),
        PointsSelectorOneOf::Filter(filter) => PointSelector::Filter(decode_filter(filter)?),
    };
    Ok(WriteRequest::Change { selector, change })
}

fn decode_upsert(message: operation::PointStructList) -> Result<WriteRequest> {
    reject_feature(message.shard_key_selector.is_some(), SHARD_KEYS)?;
    let mode = match decode_enum(message.update_mode.unwrap_or_default(), "update_mode")? {
        proto::UpdateMode::Upsert => UpdateMode::Upsert,
        proto::UpdateMode::InsertOnly => UpdateMode::InsertOnly,
        proto::UpdateMode::UpdateOnly => UpdateMode::UpdateOnly,
    };
    let points = message.points.into_iter().map(decode_point);
    let filter = message.update_filter.map(decode_filter).transpose()?;
    Ok(build_upsert(points.collect::<Result<_>>()?, mode, filter))
}

fn decode_vector_update(message: operation::UpdateVectors) -> Result<WriteRequest> {
    reject_feature(message.shard_key_selector.is_some(), SHARD_KEYS)?;
    let decode_vectors = |proto::PointVectors { id, vectors }| {
        decode_point(proto::PointStruct {
            id,
            vectors,
            ..Default::default()
        })
    };
    Ok(WriteRequest::UpdateVectors {
        points: message
            .points
            .into_iter()
            .map(decode_vectors)
            .collect::<Result<_>>()?,
        filter: message.update_filter.map(decode_filter).transpose()?,
    })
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

pub async fn create_vector_name(
    service: &dyn Service,
    request: proto::CreateVectorNameRequest,
) -> Result<PointsOperationResponse> {
    let (name, config) = (
        &request.collection_name,
        require_field(request.vector_config, "vector_config")?,
    );
    vector_names::create_vector_name(service, name, request.vector_name, config).await?;
    Ok(build_response(None, request.wait))
}

pub async fn delete_vector_name(
    service: &dyn Service,
    request: proto::DeleteVectorNameRequest,
) -> Result<PointsOperationResponse> {
    vector_names::delete_vector_name(service, &request.collection_name, request.vector_name)
        .await?;
    Ok(build_response(None, request.wait))
}
