//! The JSON form of points in responses. Payloads are copied as stored text.

use liveshard_model::{
    MatchValue, NamedVectors, OrderValue, Payload, PointId, Record, ScoredRecord,
};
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

pub fn encode_records(records: Vec<impl Into<RecordBody>>) -> Vec<RecordBody> {
    records.into_iter().map(Into::into).collect()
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
            Some(vector) => vector[..].serialize(serializer),
            None => serializer.collect_map(self.0.iter().map(|(name, vector)| (name, &vector[..]))),
        }
    }
}
