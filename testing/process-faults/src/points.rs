//! Points whose vector and payload identify the writes that produced them.

use std::ops::Range;

use anyhow::{Result, ensure};
use liveshard_history::{self as history, Key, Observation, Write, WriteId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

pub const DIMENSION_COUNT: usize = 32;
/// Keys that all clients overwrite concurrently. Each higher key is written once, so that no later
/// write can hide the loss of that write.
pub const MUTABLE_KEYS: Range<Key> = 0..64;
/// The ids of the attempts to write the points that exist before the first fault.
pub const INITIAL_WRITE_IDS: Range<WriteId> = 0..10_000;

pub fn create_vector(key: Key, upsert_id: WriteId) -> Vec<f32> {
    let mut generator = StdRng::seed_from_u64(key << 32 | upsert_id);
    (0..DIMENSION_COUNT)
        .map(|_| generator.random::<i8>().into())
        .collect()
}

/// Returns the method, the path below the collection, and the body.
pub fn create_write_request(keys: &[Key], write: Write) -> (Method, &'static str, Value) {
    let create_filter =
        |id| json!({"must": [{"has_id": keys}, {"key": "upsert_id", "match": {"value": id}}]});
    let (path, body) = match write {
        Write::Upsert(id) => {
            let create_point = |&key| json!({"id": key, "vector": create_vector(key, id), "payload": {"upsert_id": id}});
            let points: Value = keys.iter().map(create_point).collect();
            return (Method::PUT, "points", json!({"points": points}));
        }
        Write::Update(id) => (
            "points/payload?wait=true",
            json!({"points": keys, "payload": {"update_id": id}}),
        ),
        Write::UpdateIf {
            upsert_id,
            update_id,
        } => (
            "points/payload",
            json!({"filter": create_filter(upsert_id), "payload": {"update_id": update_id}}),
        ),
        Write::Delete => ("points/delete", json!({"points": keys})),
        Write::DeleteIf { upsert_id } => {
            ("points/delete", json!({"filter": create_filter(upsert_id)}))
        }
    };
    (Method::POST, path, body)
}

#[derive(Deserialize)]
struct Point {
    id: Key,
    vector: Vec<f32>,
    payload: history::Value,
    version: Option<u64>,
}

/// Fails if a point's vector and payload are from different upserts.
pub fn parse_points(points: &Value) -> Result<Vec<(Key, Observation)>> {
    let to_observation = |point: Point| {
        let Point {
            id,
            vector,
            payload: value,
            version,
        } = point;
        ensure!(
            vector == create_vector(id, value.upsert_id),
            "point {id} has the payload {value:?} and another upsert's vector {vector:?}"
        );
        Ok((id, Observation { value, version }))
    };
    Vec::deserialize(points)?
        .into_iter()
        .map(to_observation)
        .collect()
}
