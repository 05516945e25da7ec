//! Handlers that write points.

use liveshard_model::{
    Error, Filter, JsonPath, NamedVectors, Payload, PayloadUpdate, Point, PointChange, PointId,
    PointSelector, Result, WriteRequest,
};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use super::{
    call::Call,
    values::{Wire, unwrap_list, unwrap_optional},
    vectors::VectorColumns,
};
use crate::{
    errors::{SHARD_KEYS, reject_feature, require_field},
    requests::{build_payload_merge, build_payload_replacement},
};

#[derive(Serialize)]
pub struct UpdateResult {
    pub operation_id: Option<u64>,
    pub status: &'static str,
}

/// `wait` selects only the reported status. The write is durable and visible in both cases.
pub fn parse_update_status(call: &Call) -> Result<&'static str> {
    Ok(if call.parse_flag("wait")? {
        "completed"
    } else {
        "acknowledged"
    })
}

async fn write_points(call: &Call, request: WriteRequest) -> Result<UpdateResult> {
    let status = parse_update_status(call)?;
    let operation_id = call
        .service
        .write_points(call.get_collection_name(), request)
        .await?;
    Ok(UpdateResult {
        operation_id: Some(operation_id),
        status,
    })
}

#[derive(Deserialize)]
struct UpsertBody {
    points: Option<Vec<PointBody>>,
    batch: Option<BatchBody>,
    shard_key: Option<IgnoredAny>,
    update_filter: Option<IgnoredAny>,
    update_mode: Option<String>,
}

#[derive(Deserialize)]
struct PointBody {
    id: Wire<PointId>,
    #[serde(alias = "vectors")]
    vector: Wire<NamedVectors>,
    payload: Option<Wire<Payload>>,
}

impl From<PointBody> for Point {
    fn from(body: PointBody) -> Self {
        Self {
            id: body.id.0,
            vectors: body.vector.0,
            payload: unwrap_optional(body.payload),
        }
    }
}

#[derive(Deserialize)]
struct BatchBody {
    ids: Vec<Wire<PointId>>,
    vectors: VectorColumns,
    payloads: Option<Vec<Option<Wire<Payload>>>>,
}

impl BatchBody {
    fn into_points(self) -> Result<Vec<Point>> {
        let id_count = self.ids.len();
        let check_length = |column: &str, length: usize| {
            if length == id_count {
                return Ok(());
            }
            Err(Error::InvalidInput(format!(
                "`batch.{column}` has {length} elements, but `batch.ids` has {id_count}"
            )))
        };
        let mut points: Vec<_> = self
            .ids
            .into_iter()
            .map(|Wire(id)| Point {
                id,
                vectors: NamedVectors::new(),
                payload: Payload::default(),
            })
            .collect();
        for (name, vectors) in self.vectors.0 {
            check_length("vectors", vectors.len())?;
            for (point, Wire(vector)) in points.iter_mut().zip(vectors) {
                point.vectors.insert(name.clone(), vector);
            }
        }
        if let Some(payloads) = self.payloads {
            check_length("payloads", payloads.len())?;
            for (point, payload) in points.iter_mut().zip(payloads) {
                point.payload = unwrap_optional(payload);
            }
        }
        Ok(points)
    }
}

pub async fn upsert_points(mut call: Call) -> Result<UpdateResult> {
    let body: UpsertBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    reject_feature(body.update_filter.is_some(), "`update_filter`")?;
    let is_conditional = body.update_mode.is_some_and(|mode| mode != "upsert");
    reject_feature(is_conditional, "an `update_mode` other than upsert")?;
    let points = match (body.points, body.batch) {
        (Some(points), None) => points.into_iter().map(Point::from).collect(),
        (None, Some(batch)) => batch.into_points()?,
        _ => {
            return Err(Error::InvalidInput(
                "expected exactly one of `points` and `batch`".into(),
            ));
        }
    };
    write_points(&call, WriteRequest::Upsert(points)).await
}

/// The fields of all requests that change selected points.
#[derive(Deserialize)]
struct ChangeBody {
    points: Option<Vec<Wire<PointId>>>,
    filter: Option<Wire<Filter>>,
    shard_key: Option<IgnoredAny>,
    payload: Option<Wire<Payload>>,
    key: Option<String>,
    keys: Option<Vec<Wire<JsonPath>>>,
}

async fn change_points(
    mut call: Call,
    build_change: fn(ChangeBody) -> Result<PointChange>,
) -> Result<UpdateResult> {
    let mut body: ChangeBody = call.parse_body().await?;
    reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
    let selector = match (body.points.take(), body.filter.take()) {
        (Some(ids), None) => PointSelector::Ids(unwrap_list(ids)),
        (None, Some(Wire(filter))) => PointSelector::Filter(filter),
        _ => {
            return Err(Error::InvalidInput(
                "expected exactly one of `points` and `filter`".into(),
            ));
        }
    };
    let change = build_change(body)?;
    write_points(&call, WriteRequest::Change { selector, change }).await
}

pub async fn delete_points(call: Call) -> Result<UpdateResult> {
    change_points(call, |_| Ok(PointChange::Delete)).await
}

pub async fn set_payload(call: Call) -> Result<UpdateResult> {
    change_points(call, |body| {
        let Wire(payload) = require_field(body.payload, "payload")?;
        build_payload_merge(payload, body.key.as_deref()).map(PointChange::UpdatePayload)
    })
    .await
}

pub async fn overwrite_payload(call: Call) -> Result<UpdateResult> {
    change_points(call, |body| {
        let Wire(payload) = require_field(body.payload, "payload")?;
        build_payload_replacement(payload, body.key.as_deref()).map(PointChange::UpdatePayload)
    })
    .await
}

pub async fn delete_payload(call: Call) -> Result<UpdateResult> {
    change_points(call, |body| {
        let keys = unwrap_list(require_field(body.keys, "keys")?);
        Ok(PointChange::UpdatePayload(PayloadUpdate::DeleteKeys(keys)))
    })
    .await
}

pub async fn clear_payload(call: Call) -> Result<UpdateResult> {
    change_points(call, |_| {
        Ok(PointChange::UpdatePayload(PayloadUpdate::Replace(
            Payload::default(),
        )))
    })
    .await
}
