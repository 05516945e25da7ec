//! Decides whether a point of the target equals its source.

use std::iter::zip;

use liveshard_model::{Distance, VectorSchema, compute_norm};

use super::collection::Point;

/// The relative change of a component that repeating a normalization can cause.
const COSINE_TOLERANCE: f32 = 1e-5;

pub fn are_points_equal(schema: &VectorSchema, source: &Point, target: &Point) -> bool {
    (source.payload.get() == target.payload.get() || are_payloads_equal(source, target))
        && (source.vector.get() == target.vector.get() || are_vectors_equal(schema, source, target))
}

fn are_payloads_equal(source: &Point, target: &Point) -> bool {
    matches!((source.parse_payload(), target.parse_payload()), (Ok(source), Ok(target)) if source == target)
}

fn are_vectors_equal(schema: &VectorSchema, source: &Point, target: &Point) -> bool {
    let (Ok(source), Ok(target)) = (source.parse_vectors(), target.parse_vectors()) else {
        return false;
    };
    source.keys().eq(target.keys())
        && zip(&source, target.values()).all(|((name, source), target)| {
            match schema.get(name).map(|params| params.distance) {
                Some(Distance::Cosine) => is_normalized_form(source, target),
                _ => source == target,
            }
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
    use serde_json::{Value, from_value, json};

    use super::*;

    #[test]
    fn only_cosine_vectors_may_differ_by_rounding() {
        let are_equal = |distance, target_vector: Value| {
            let schema = [(
                String::new(),
                VectorParams {
                    dimension: 2,
                    distance,
                },
            )]
            .into();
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
