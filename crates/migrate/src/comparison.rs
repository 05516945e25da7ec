//! Decides whether a point of the target equals its source, and whether the source's replicas agree.

use std::iter::zip;

use liveshard_model::{Datatype, Distance, VectorSchema, compute_norm};
use serde_json::Value;

use crate::collection::Point;

/// The relative change of a component that repeating a normalization can cause.
const COSINE_TOLERANCE: f32 = 1e-5;

pub fn are_points_equal(schema: &VectorSchema, source: &Point, target: &Point) -> bool {
    (source.payload.get() == target.payload.get() || are_payloads_equal(source, target))
        && (source.vector.get() == target.vector.get() || are_vectors_equal(schema, source, target))
}

/// Whether two peers of Qdrant show the same point, except that either may have rounded an integer
/// from 2^63 to a float.
pub fn are_replicas_equal(left: &Point, right: &Point) -> bool {
    are_vectors_equal(&VectorSchema::new(), left, right) && merge_payloads(left, right).is_some()
}

/// Returns the payload with each integer from 2^63 that either point has, or `None` if the payloads
/// differ by more than the rounding of those.
pub fn merge_payloads(left: &Point, right: &Point) -> Option<Value> {
    merge_values(&left.parse_payload().ok()?, &right.parse_payload().ok()?)
}

fn merge_values(left: &Value, right: &Value) -> Option<Value> {
    let is_rounded = |integer: &Value, float: &Value| {
        integer.is_u64()
            && !integer.is_i64()
            && float.is_f64()
            && integer.as_f64() == float.as_f64()
    };
    match (left, right) {
        (Value::Array(left), Value::Array(right)) if left.len() == right.len() => zip(left, right)
            .map(|(left, right)| merge_values(left, right))
            .collect(),
        (Value::Object(left), Value::Object(right)) if left.len() == right.len() => (left.iter())
            .map(|(key, left)| Some((key, merge_values(left, right.get(key)?)?)))
            .collect(),
        _ if is_rounded(right, left) => Some(right.clone()),
        _ => (left == right || is_rounded(left, right)).then(|| left.clone()),
    }
}

fn are_payloads_equal(source: &Point, target: &Point) -> bool {
    matches!((source.parse_payload(), target.parse_payload()), (Ok(source), Ok(target)) if source == target)
}

fn are_vectors_equal(schema: &VectorSchema, source: &Point, target: &Point) -> bool {
    let (Ok(source), Ok(target)) = (source.parse_vectors(), target.parse_vectors()) else {
        return false;
    };
    source.keys().eq(target.keys())
        && zip(&source, target.values()).all(|((name, source), target)| match schema.get(name) {
            Some(params) if params.datatype != Datatype::Float32 => {
                params.compute_stored_components(source) == **target
            }
            Some(params) if params.distance == Distance::Cosine => {
                source.len() == target.len()
                    && zip(source.iterate_members(), target.iterate_members())
                        .all(|(source, target)| is_normalized_form(source, target))
            }
            _ => source == target,
        })
}

/// The target normalizes every Cosine vector. Those of Qdrant do not have unit length if they are
/// rounded to float16, or were written with a length near zero.
fn is_normalized_form(source: &[f32], target: &[f32]) -> bool {
    let norm = compute_norm(source).max(f64::MIN_POSITIVE);
    zip(source, target).all(|(&component, actual)| {
        let expected = (f64::from(component) / norm) as f32;
        (expected - actual).abs() <= expected.abs() * COSINE_TOLERANCE
    })
}

#[cfg(test)]
mod tests {
    use liveshard_model::{
        Distance::{Cosine, Dot},
        VectorParams,
    };
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn only_cosine_vectors_may_differ_by_rounding() {
        let are_equal = |distance, target_vector: Value| {
            let schema = [(String::new(), VectorParams::from_dense(2, distance))].into();
            let [source, target] = [json!([0.6, 0.8]), target_vector]
                .map(|vector| from_value(json!({"id": 1, "vector": vector})).unwrap());
            are_points_equal(&schema, &source, &target)
        };
        assert!(are_equal(Dot, json!({"": [0.6, 0.8]})));
        assert!(!are_equal(Dot, json!([0.600_001, 0.8])));
        assert!(are_equal(Cosine, json!([0.600_001, 0.8])));
        assert!(!are_equal(Cosine, json!([0.600_1, 0.8])));
        assert!(!are_equal(Cosine, json!({})));
    }
}
