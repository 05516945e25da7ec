//! Handlers that write points.

use liveshard_model::{
    Error, Filter, JsonPath, NamedVectors, Payload, PayloadUpdate, Point, PointChange, PointId,
    PointSelector, Result, VectorName, WriteRequest,
};
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};

use super::{
    call::Call,
    values::{Wire, unwrap_list, unwrap_optional},
    vectors::VectorColumns,
};
use crate::{
    errors::{SHARD_KEYS, reject_feature, require_field},
    requests::{UpdateMode, build_payload_merge, build_payload_replacement, build_upsert},
    writes::run_write,
};

#[derive(Clone, Serialize)]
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
    let (service, name) = (&call.service, call.get_collection_name());
    let operation_id = match call.parse_migration_token()? {
        None => run_write(&**service, name, request).await?,
        Some(token) => {
            service
                .write_points_with_token(name, request, token)
                .await?
        }
    };
    Ok(UpdateResult {
        operation_id: Some(operation_id),
        status,
    })
}

/// An element of a batch. Each variant also has its own route.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Upsert(UpsertBody),
    UpdateVectors(UpdateVectorsBody),
    Delete(ChangeBody),
    SetPayload(ChangeBody),
    OverwritePayload(ChangeBody),
    DeletePayload(ChangeBody),
    ClearPayload(ChangeBody),
    DeleteVectors(ChangeBody),
}

impl Operation {
    fn into_request(self) -> Result<WriteRequest> {
        use PointChange::UpdatePayload;
        match self {
            Self::Upsert(body) => body.into_request(),
            Self::UpdateVectors(body) => {
                reject_feature(body.shard_key.is_some(), SHARD_KEYS)?;
                Ok(WriteRequest::UpdateVectors {
                    points: body.points.into_iter().map(Point::from).collect(),
                    filter: body.update_filter.map(|filter| filter.0),
                })
            }
            Self::Delete(body) => body.into_request(|_| Ok(PointChange::Delete)),
            Self::SetPayload(body) => body.into_request(|body| {
                let Wire(payload) = require_field(body.payload, "payload")?;
                build_payload_merge(payload, body.key.as_deref()).map(UpdatePayload)
            }),
            Self::OverwritePayload(body) => body.into_request(|body| {
                let Wire(payload) = require_field(body.payload, "payload")?;
                build_payload_replacement(payload, body.key.as_deref()).map(UpdatePayload)
            }),
            Self::DeletePayload(body) => body.into_request(|body| {
                let keys = unwrap_list(require_field(body.keys, "keys")?);
                Ok(UpdatePayload(PayloadUpdate::DeleteKeys(keys)))
            }),
            Self::ClearPayload(body) => {
                body.into_request(|_| Ok(UpdatePayload(PayloadUpdate::Replace(Payload::default()))))
            }
            Self::DeleteVectors(body) => body.into_request(|body| {
                require_field(body.vector, "vector").map(PointChange::DeleteVectors)
            }),
        }
    }
}

pub async fn apply_operation<B: DeserializeOwned + Send + 'static>(
    mut call: Call,
    build_operation: fn(B) -> Operation,
) -> Result<UpdateResult> {
    let request = build_operation(call.parse_body().await?).into_request()?;
    write_points(&call, request).await
}

pub async fn apply_batch(mut call: Call) -> Result<Vec<UpdateResult>> {
    #[derive(Deserialize)]
    struct OperationsBody {
        operations: Vec<Operation>,
    }

    let OperationsBody { operations } = call.parse_body().await?;
    let operation_count = operations.len();
    let requests = operations
        .into_iter()
        .map(Operation::into_request)
        .collect::<Result<_>>()?;
    let result = write_points(&call, WriteRequest::Batch(requests)).await?;
    Ok(vec![result; operation_count])
}

#[derive(Deserialize)]
pub struct UpdateVectorsBody {
    points: Vec<PointBody>,
    shard_key: Option<IgnoredAny>,
    update_filter: Option<Wire<Filter>>,
}

#[derive(Deserialize)]
pub struct UpsertBody {
    points: Option<Vec<PointBody>>,
    batch: Option<BatchBody>,
    shard_key: Option<IgnoredAny>,
    update_filter: Option<Wire<Filter>>,
    update_mode: Option<UpdateMode>,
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
                "`batch` must have the same number of ids and {column}, got {id_count} and {length}"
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

impl UpsertBody {
    pub fn into_request(self) -> Result<WriteRequest> {
        reject_feature(self.shard_key.is_some(), SHARD_KEYS)?;
        let points = match (self.points, self.batch) {
            (Some(points), None) => points.into_iter().map(Point::from).collect(),
            (None, Some(batch)) => batch.into_points()?,
            _ => {
                return Err(Error::InvalidInput(
                    "expected exactly one of `points` and `batch`".into(),
                ));
            }
        };
        let filter = self.update_filter.map(|filter| filter.0);
        Ok(build_upsert(
            points,
            self.update_mode.unwrap_or_default(),
            filter,
        ))
    }
}

/// The fields of all requests that change selected points.
#[derive(Deserialize)]
pub struct ChangeBody {
    points: Option<Vec<Wire<PointId>>>,
    filter: Option<Wire<Filter>>,
    shard_key: Option<IgnoredAny>,
    payload: Option<Wire<Payload>>,
    key: Option<String>,
    keys: Option<Vec<Wire<JsonPath>>>,
    #[serde(alias = "vectors")]
    vector: Option<Vec<VectorName>>,
}

impl ChangeBody {
    fn into_request(
        mut self,
        build_change: fn(Self) -> Result<PointChange>,
    ) -> Result<WriteRequest> {
        reject_feature(self.shard_key.is_some(), SHARD_KEYS)?;
        let selector = match (self.points.take(), self.filter.take()) {
            (Some(ids), None) => PointSelector::Ids(unwrap_list(ids)),
            (None, Some(Wire(filter))) => PointSelector::Filter(filter),
            _ => {
                return Err(Error::InvalidInput(
                    "expected exactly one of `points` and `filter`".into(),
                ));
            }
        };
        let change = build_change(self)?;
        Ok(WriteRequest::Change { selector, change })
    }
}
