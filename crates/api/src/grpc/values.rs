//! The protobuf form of ids, vectors, payloads and points.

use std::collections::HashMap;

use liveshard_bm25::{TextRole, embed_text};
use liveshard_model::{
    Error, JsonObject, NamedVectors, OrderValue, Payload, Point, PointId, Record, Result,
    ScoredRecord, SparseVector, Vector, estimate_json_tree_bytes,
};
use liveshard_runtime::request_scope::{get_cluster_version, reserve_memory};
use prost::Message;
use qdrant_client::qdrant::{
    self as proto, order_value, point_id::PointIdOptions, value::Kind, vector, vector_output,
    vectors, vectors_output,
};
use serde_json::{Number, Value};

use super::payload_encoding::append_payload;
use crate::{
    errors::{INFERENCE, build_unsupported_error, require_field},
    requests::{encode_payload, get_bare_vector, parse_uuid},
};

/// The field number of `payload` in `RetrievedPoint` and in `ScoredPoint`.
const PAYLOAD_TAG: u32 = 2;

pub fn decode_enum<T: TryFrom<i32>>(number: i32, field_name: &str) -> Result<T> {
    T::try_from(number).map_err(|_| {
        Error::InvalidInput(format!(
            "invalid `{field_name}`: unknown enumeration value {number}"
        ))
    })
}

pub fn decode_id(id: proto::PointId) -> Result<PointId> {
    match require_field(id.point_id_options, "point_id_options")? {
        PointIdOptions::Num(number) => Ok(PointId::Integer(number)),
        PointIdOptions::Uuid(text) => parse_uuid(&text),
    }
}

pub fn decode_ids<T: FromIterator<PointId>>(ids: Vec<proto::PointId>) -> Result<T> {
    ids.into_iter().map(decode_id).collect()
}

pub fn decode_point(point: proto::PointStruct) -> Result<Point> {
    let options = point.vectors.and_then(|vectors| vectors.vectors_options);
    let vectors = match require_field(options, "vectors")? {
        vectors::VectorsOptions::Vector(vector) => {
            [(String::new(), decode_vector(vector, TextRole::Document)?)].into()
        }
        vectors::VectorsOptions::Vectors(named) => named
            .vectors
            .into_iter()
            .map(|(name, vector)| Ok((name, decode_vector(vector, TextRole::Document)?)))
            .collect::<Result<_>>()?,
    };
    Ok(Point {
        id: decode_id(require_field(point.id, "id")?)?,
        vectors,
        payload: decode_payload(point.payload)?,
    })
}

#[expect(deprecated, reason = "older clients send `data` instead of `dense`")]
pub fn decode_vector(vector: proto::Vector, role: TextRole) -> Result<Vector> {
    match vector.vector {
        None => match (vector.indices, vector.vectors_count) {
            (None, None) => Ok(vector.data.into()),
            (None, Some(member_count)) => Vector::from_multi(vector.data, member_count as usize),
            (Some(indexes), _) => Vector::from_sparse(&indexes.data, &vector.data),
        },
        Some(vector::Vector::Dense(dense)) => Ok(dense.data.into()),
        Some(vector::Vector::Sparse(sparse)) => {
            Vector::from_sparse(&sparse.indices, &sparse.values)
        }
        Some(vector::Vector::MultiDense(multi)) => decode_multi_vector(multi),
        Some(vector::Vector::Document(document)) => decode_document(document, role),
        Some(_) => Err(build_unsupported_error(INFERENCE)),
    }
}

pub fn decode_multi_vector(multi: proto::MultiDenseVector) -> Result<Vector> {
    Vector::from_members(&Vec::from_iter(
        multi.vectors.into_iter().map(|member| member.data),
    ))
}

pub fn decode_document(document: proto::Document, role: TextRole) -> Result<Vector> {
    embed_text(
        &document.model,
        decode_object(document.options)?,
        &document.text,
        role,
        get_cluster_version(),
    )
}

pub fn decode_payload(fields: HashMap<String, proto::Value>) -> Result<Payload> {
    encode_payload(&decode_object(fields)?)
}

/// Sorts the keys, so that the stored bytes do not depend on the iteration order of `fields`.
pub fn decode_object(fields: HashMap<String, proto::Value>) -> Result<JsonObject> {
    let mut object = JsonObject::with_capacity(fields.len());
    for (key, value) in fields {
        let value = decode_value(&key, value)?;
        object.insert(key, value);
    }
    object.sort_keys();
    Ok(object)
}

fn decode_value(key: &str, value: proto::Value) -> Result<Value> {
    Ok(match value.kind {
        None | Some(Kind::NullValue(_)) => Value::Null,
        Some(Kind::BoolValue(boolean)) => boolean.into(),
        Some(Kind::IntegerValue(integer)) => integer.into(),
        Some(Kind::StringValue(text)) => text.into(),
        Some(Kind::DoubleValue(number)) => {
            Value::Number(Number::from_f64(number).ok_or_else(|| {
                Error::InvalidInput(format!(
                    "payload key `{key}` holds {number}: expected a finite number"
                ))
            })?)
        }
        Some(Kind::StructValue(object)) => decode_object(object.fields)?.into(),
        Some(Kind::ListValue(list)) => list
            .values
            .into_iter()
            .map(|element| decode_value(key, element))
            .collect::<Result<_>>()?,
    })
}

pub fn encode_id(id: PointId) -> proto::PointId {
    match id {
        PointId::Integer(number) => number.into(),
        PointId::Uuid(uuid) => uuid.to_string().into(),
    }
}

pub fn encode_sparse_vector(vector: SparseVector) -> proto::SparseVector {
    proto::SparseVector {
        indices: vector.indexes.to_vec(),
        values: vector.values.to_vec(),
    }
}

pub fn encode_multi_vector(vector: &Vector) -> proto::MultiDenseVector {
    let members = vector.iterate_members().map(<[f32]>::to_vec);
    proto::MultiDenseVector {
        vectors: members.map(|data| proto::DenseVector { data }).collect(),
    }
}

fn encode_vector(vector: &Vector) -> proto::VectorOutput {
    let output = match vector.as_sparse() {
        None if vector.is_multi() => vector_output::Vector::MultiDense(encode_multi_vector(vector)),
        None => vector_output::Vector::Dense(proto::DenseVector {
            data: vector.to_vec(),
        }),
        Some(sparse) => vector_output::Vector::Sparse(encode_sparse_vector(sparse)),
    };
    proto::VectorOutput {
        vector: Some(output),
        ..Default::default()
    }
}

fn encode_vectors(vectors: NamedVectors) -> proto::VectorsOutput {
    let options = match get_bare_vector(&vectors) {
        Some(vector) => vectors_output::VectorsOptions::Vector(encode_vector(vector)),
        None => vectors_output::VectorsOptions::Vectors(proto::NamedVectorsOutput {
            vectors: vectors
                .into_iter()
                .map(|(name, vector)| (name, encode_vector(&vector)))
                .collect(),
        }),
    };
    proto::VectorsOutput {
        vectors_options: Some(options),
    }
}

/// Of the message of `record` and its encoding.
fn estimate_message_bytes(record: &Record) -> usize {
    let payload_sizes =
        (record.payload.iter()).map(|payload| estimate_json_tree_bytes(payload.as_bytes()));
    let vectors = record.vectors.iter().flatten();
    let vector_sizes = vectors.map(|(name, vector)| {
        2 * (name.len() + size_of_val(&**vector) + size_of::<proto::VectorOutput>())
            + (vector.iterate_members().len()) * size_of::<proto::DenseVector>()
    });
    size_of::<proto::ScoredPoint>() + payload_sizes.chain(vector_sizes).sum::<usize>()
}

/// Returns `RetrievedPoint` messages. Also reserves the memory of their part of the response.
pub async fn encode_records(records: Vec<Record>) -> Result<Vec<Vec<u8>>> {
    reserve_memory(records.iter().map(estimate_message_bytes).sum()).await?;
    let encode_record = |record: Record| {
        let point = proto::RetrievedPoint {
            id: Some(encode_id(record.id)),
            vectors: record.vectors.map(encode_vectors),
            order_value: record.order_value.map(encode_order_value),
            ..Default::default()
        };
        encode_with_payload(&point, record.payload)
    };
    Ok(records.into_iter().map(encode_record).collect())
}

fn encode_order_value(value: OrderValue) -> proto::OrderValue {
    proto::OrderValue {
        variant: Some(match value {
            OrderValue::Integer(integer) => order_value::Variant::Int(integer),
            OrderValue::Float(float) => order_value::Variant::Float(float),
        }),
    }
}

fn encode_with_payload(point: &impl Message, payload: Option<Payload>) -> Vec<u8> {
    let text_bytes = (payload.as_ref()).map_or(0, |payload| payload.as_bytes().len());
    // Short keys and numbers are longer in protobuf than in JSON.
    let spare_bytes = text_bytes.min(256);
    let mut message = Vec::with_capacity(point.encoded_len() + text_bytes + spare_bytes);
    point.encode(&mut message).expect("a Vec grows as needed");
    if let Some(payload) = payload {
        append_payload(&mut message, PAYLOAD_TAG, &payload);
    }
    message
}

/// Like `encode_records`, but returns `ScoredPoint` messages.
pub async fn encode_scored_records(records: Vec<ScoredRecord>) -> Result<Vec<Vec<u8>>> {
    reserve_memory(
        records
            .iter()
            .map(|hit| estimate_message_bytes(&hit.record))
            .sum(),
    )
    .await?;
    let encode_scored_record = |ScoredRecord { score, record }| {
        let point = proto::ScoredPoint {
            id: Some(encode_id(record.id)),
            vectors: record.vectors.map(encode_vectors),
            order_value: record.order_value.map(encode_order_value),
            score,
            version: record.version,
            ..Default::default()
        };
        encode_with_payload(&point, record.payload)
    };
    Ok(records.into_iter().map(encode_scored_record).collect())
}
