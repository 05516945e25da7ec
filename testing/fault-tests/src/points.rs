//! The representation of history keys, values and writes as points and requests.

use liveshard_history::{Key, Observation, Value, Write, WriteId};
use liveshard_model::*;
use serde_json::json;

pub(crate) const UPSERT_ID_FIELD: &str = "upsert_id";
pub(crate) const UPDATE_ID_FIELD: &str = "update_id";
const DIMENSION: usize = 8;

pub fn create_collection_request(shard_count: u32, replication_factor: u32) -> CreateCollection {
    let params = VectorParams::from_dense(DIMENSION, Distance::Euclid);
    CreateCollection {
        vectors: [(VectorName::new(), params)].into(),
        shard_count: Some(shard_count),
        replication_factor: Some(replication_factor),
        tuning: Payload::default(),
    }
}

/// The vector is a function of `key` and `upsert_id`, so that a reader can verify it.
pub fn create_point(key: Key, upsert_id: WriteId) -> Point {
    Point {
        id: PointId::Integer(key),
        vectors: [(VectorName::new(), create_vector(key, upsert_id))].into(),
        payload: create_payload(UPSERT_ID_FIELD, upsert_id),
    }
}

/// Its field `values` has 30 integers that no other point has. Their index takes twice the size of its files.
pub fn create_point_with_values(key: Key) -> Point {
    let values = Vec::from_iter(30 * key..30 * (key + 1));
    Point {
        payload: Payload::from_object(&JsonObject::from_iter([("values".into(), values.into())])),
        ..create_point(key, 0)
    }
}

pub(crate) fn create_vector(key: Key, upsert_id: WriteId) -> Vector {
    let bytes: [u8; DIMENSION] = PointId::Integer(key << 32 ^ upsert_id)
        .compute_hash()
        .to_le_bytes();
    bytes.into_iter().map(f32::from).collect()
}

fn create_payload(field: &str, write_id: WriteId) -> Payload {
    Payload::from_object(&JsonObject::from_iter([(
        field.to_owned(),
        json!(write_id),
    )]))
}

pub(crate) fn to_point_ids<C: FromIterator<PointId>>(keys: &[Key]) -> C {
    keys.iter().copied().map(PointId::Integer).collect()
}

pub(crate) fn to_key(id: PointId) -> Key {
    match id {
        PointId::Integer(key) => key,
        PointId::Uuid(_) => panic!("no client wrote point {id}"),
    }
}

pub(crate) fn create_key_filter(keys: &[Key]) -> Filter {
    Filter {
        must: vec![Condition::HasId(to_point_ids(keys))],
        ..Filter::default()
    }
}

pub(crate) fn create_full_projection() -> Projection {
    Projection {
        payload: PayloadSelector::All,
        vectors: VectorSelector::All,
    }
}

pub fn create_write_request(keys: &[Key], write: Write) -> WriteRequest {
    let selector = match write {
        Write::Upsert(id) => {
            return WriteRequest::Upsert(keys.iter().map(|&key| create_point(key, id)).collect());
        }
        Write::Update(_) | Write::Delete => PointSelector::Ids(to_point_ids(keys)),
        Write::UpdateIf { upsert_id, .. } | Write::DeleteIf { upsert_id } => {
            let mut filter = create_key_filter(keys);
            filter.must.push(Condition::Field {
                key: UPSERT_ID_FIELD
                    .parse()
                    .expect("the field name is a valid path"),
                predicate: Predicate::MatchAny([MatchValue::Integer(upsert_id as i64)].into()),
            });
            PointSelector::Filter(filter)
        }
    };
    let change = match write {
        Write::Update(update_id) | Write::UpdateIf { update_id, .. } => {
            PointChange::UpdatePayload(PayloadUpdate::Merge {
                payload: create_payload(UPDATE_ID_FIELD, update_id),
                key: None,
            })
        }
        _ => PointChange::Delete,
    };
    WriteRequest::Change { selector, change }
}

/// Panics unless the payload and the vector of `record` belong to one upsert.
pub(crate) fn parse_record(record: &Record) -> (Key, Observation) {
    let key = to_key(record.id);
    let payload = record
        .payload
        .as_ref()
        .expect("the payload was selected")
        .to_object();
    let get_write_id = |field| payload.get(field).and_then(serde_json::Value::as_u64);
    let upsert_id =
        get_write_id(UPSERT_ID_FIELD).unwrap_or_else(|| panic!("G2: no client wrote {record:?}"));
    assert_eq!(
        record.vectors.as_ref().and_then(|vectors| vectors.get("")),
        Some(&create_vector(key, upsert_id)),
        "G2: the vector of key {key} does not belong to upsert {upsert_id}"
    );
    let value = Value {
        upsert_id,
        update_id: get_write_id(UPDATE_ID_FIELD),
    };
    (
        key,
        Observation {
            value,
            version: Some(record.version),
        },
    )
}
