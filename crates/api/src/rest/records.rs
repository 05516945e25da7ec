//! The JSON form of points in responses. Payloads are copied as stored text.

use liveshard_model::{
    MatchValue, NamedVectors, OrderValue, Payload, PointId, Record, ScoredRecord, Vector,
};
use liveshard_runtime::request_scope::reserve_memory;
use serde::{Serialize, Serializer, ser::Error};
use serde_json::value::RawValue;

use super::values::Wire;
use crate::requests::get_bare_vector;

#[derive(Serialize)]
pub struct RecordBody {
    id: Wire<PointId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<Wire<Payload>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vector: Option<Wire<NamedVectors>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    order_value: Option<Wire<OrderValue>>,
}

impl From<Record> for RecordBody {
    fn from(record: Record) -> Self {
        Self {
            id: Wire(record.id),
            version: None,
            score: None,
            payload: record.payload.map(Wire),
            vector: record.vectors.map(Wire),
            order_value: record.order_value.map(Wire),
        }
    }
}

impl From<ScoredRecord> for RecordBody {
    fn from(ScoredRecord { score, record }: ScoredRecord) -> Self {
        Self {
            version: Some(record.version),
            score: Some(score),
            ..record.into()
        }
    }
}

impl RecordBody {
    /// Includes the JSON text, in which a vector component has at most 16 bytes.
    fn estimate_memory_bytes(&self) -> usize {
        let payload_sizes = self
            .payload
            .iter()
            .map(|payload| payload.0.as_bytes().len());
        let vectors = self.vector.iter().flat_map(|vectors| &vectors.0);
        let vector_sizes = vectors.map(|(name, vector)| {
            name.len() + 16 * vector.len() + 2 * vector.iterate_members().len()
        });
        2 * size_of::<Self>() + payload_sizes.chain(vector_sizes).sum::<usize>()
    }
}

/// Also reserves the memory of their part of the response.
pub async fn encode_records(
    records: impl IntoIterator<Item: Into<RecordBody>>,
) -> liveshard_model::Result<Vec<RecordBody>> {
    let bodies: Vec<_> = records.into_iter().map(Into::into).collect();
    reserve_memory(bodies.iter().map(RecordBody::estimate_memory_bytes).sum()).await?;
    Ok(bodies)
}

impl Serialize for Wire<PointId> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            PointId::Integer(number) => number.serialize(serializer),
            PointId::Uuid(uuid) => uuid.serialize(serializer),
        }
    }
}

impl Serialize for Wire<OrderValue> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            OrderValue::Integer(integer) => integer.serialize(serializer),
            OrderValue::Float(float) => float.serialize(serializer),
        }
    }
}

impl Serialize for Wire<MatchValue> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            MatchValue::Bool(boolean) => boolean.serialize(serializer),
            MatchValue::Integer(integer) => integer.serialize(serializer),
            MatchValue::Keyword(text) => text.serialize(serializer),
        }
    }
}

impl Serialize for Wire<Payload> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let text: &RawValue = serde_json::from_slice(self.0.as_bytes()).map_err(Error::custom)?;
        text.serialize(serializer)
    }
}

impl Serialize for Wire<NamedVectors> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match get_bare_vector(&self.0) {
            Some(vector) => Wire(vector).serialize(serializer),
            None => {
                serializer.collect_map(self.0.iter().map(|(name, vector)| (name, Wire(vector))))
            }
        }
    }
}

impl Serialize for Wire<&Vector> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct SparseBody<'a> {
            indices: &'a [u32],
            values: &'a [f32],
        }

        match self.0.as_sparse() {
            None if self.0.is_multi() => serializer.collect_seq(self.0.iterate_members()),
            None => self.0[..].serialize(serializer),
            Some(vector) => SparseBody {
                indices: vector.indexes,
                values: vector.values,
            }
            .serialize(serializer),
        }
    }
}
