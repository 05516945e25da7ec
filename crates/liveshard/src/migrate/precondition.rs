//! Filters that restrict a write to the points that still have the payload values that a pass has read.
//!
//! No filter can test a vector, or the absence of other keys. See `journal/migration-reverted-concurrent-writes.md`.

use anyhow::Result;
use serde_json::{Value, json};

use super::collection::Point;

/// No payload exceeds `limits::UPDATE_FILTER_SCAN_BYTE_COUNT` with the filter of one point.
const MAX_VALUE_COUNT: usize = 30;
const MAX_STRING_BYTES: usize = 64 << 10;
const MAX_KEY_BYTES: usize = 64;
const MAX_DEPTH: usize = 8;
/// A larger point and its conditions may exceed the size limit of a request.
const MAX_REPLACEMENT_BYTES: usize = 16 << 20;
/// A shard tests each point of a request against the preconditions of all.
const MAX_CHUNK_POINT_COUNT: usize = 100;
const MAX_CHUNK_PAYLOAD_BYTES: usize = 4 << 20;

pub struct Precondition {
    filter: Value,
    payload_bytes: usize,
}

impl Precondition {
    /// `point` was read from the target, and matches the result. `replacement` is `None` for a deletion.
    pub fn from_point(point: &Point, replacement: Option<&Point>) -> Result<Self> {
        let mut conditions = Vec::new();
        if serde_json::to_vec(&replacement)?.len() <= MAX_REPLACEMENT_BYTES
            && let payload @ Value::Object(_) = point.parse_payload()?
        {
            add_conditions("", 0, &payload, &mut conditions);
        }
        conditions.insert(0, json!({"has_id": [point.id]}));
        Ok(Self {
            filter: json!({"must": conditions}),
            payload_bytes: point.payload.get().len(),
        })
    }
}

/// Adds a condition for each scalar in `value`, within the limits above. `path` has `depth` steps.
fn add_conditions(path: &str, depth: usize, value: &Value, conditions: &mut Vec<Value>) {
    if depth > MAX_DEPTH || conditions.len() == MAX_VALUE_COUNT {
        return;
    }
    match value {
        Value::Object(object) => {
            let separator = if depth == 0 { "" } else { "." };
            for (key, value) in object.iter().filter(|(key, _)| is_plain_key(key)) {
                add_conditions(
                    &format!("{path}{separator}{key}"),
                    depth + 1,
                    value,
                    conditions,
                );
            }
        }
        Value::Array(values) => {
            for (index, value) in values.iter().enumerate().take(MAX_VALUE_COUNT) {
                add_conditions(&format!("{path}[{index}]"), depth + 1, value, conditions);
            }
        }
        Value::String(text) if text.len() > MAX_STRING_BYTES => {}
        Value::Null => conditions.push(json!({"is_null": {"key": path}})),
        Value::Number(number) if !number.is_i64() => {
            conditions.push(json!({"key": path, "range": {"gte": number, "lte": number}}))
        }
        _ => conditions.push(json!({"key": path, "match": {"value": value}})),
    }
}

fn is_plain_key(key: &str) -> bool {
    (1..=MAX_KEY_BYTES).contains(&key.len())
        && key
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
}

/// Splits `items` into the chunks of one request each, and returns each chunk with its filter.
pub fn split_into_chunks<'a, T>(
    items: &[T],
    get_precondition: impl Fn(&T) -> &'a Precondition,
) -> Vec<(&[T], Value)> {
    let payload_sizes = items
        .iter()
        .map(|item| get_precondition(item).payload_bytes);
    let point_count = MAX_CHUNK_PAYLOAD_BYTES / payload_sizes.fold(1, usize::max);
    let chunks = items.chunks(point_count.clamp(1, MAX_CHUNK_POINT_COUNT));
    Vec::from_iter(chunks.map(|chunk| {
        let filters = Vec::from_iter(chunk.iter().map(|item| &get_precondition(item).filter));
        (chunk, json!({"should": filters}))
    }))
}
