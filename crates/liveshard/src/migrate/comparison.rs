//! Decides whether a point of the target equals its source.

use super::{collection::Point, schema::VectorSchema};

/// The relative change of a component that repeating a normalization can cause.
const COSINE_TOLERANCE: f32 = 1e-5;

pub struct Comparator {
    schema: VectorSchema,
}

impl Comparator {
    pub fn new(schema: VectorSchema) -> Self {
        Self { schema }
    }

    pub fn are_points_equal(&self, source: &Point, target: &Point) -> serde_json::Result<bool> {
        Ok(source.payload == target.payload
            && (source.vector.get() == target.vector.get()
                || self.are_vectors_equal(source, target)?))
    }

    fn are_vectors_equal(&self, source: &Point, target: &Point) -> serde_json::Result<bool> {
        let (source, target) = (source.parse_vectors()?, target.parse_vectors()?);
        Ok(self.schema.iter().all(
            |(name, params)| match (source.get(name), target.get(name)) {
                (Some(source), Some(target)) if params.distance == "Cosine" => {
                    std::iter::zip(source, target).all(|(expected, actual)| {
                        (expected - actual).abs() <= expected.abs() * COSINE_TOLERANCE
                    })
                }
                (source, target) => source == target,
            },
        ))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json};

    use super::*;

    #[test]
    fn only_cosine_vectors_may_differ_by_rounding() {
        let are_equal = |distance: &str, target_vector: Value| {
            let schema = from_value(json!({"": {"size": 2, "distance": distance}})).unwrap();
            let [source, target] = [json!([0.6, 0.8]), target_vector]
                .map(|vector| from_value(json!({"id": 1, "vector": vector})).unwrap());
            Comparator::new(schema)
                .are_points_equal(&source, &target)
                .unwrap()
        };
        assert!(are_equal("Dot", json!({"": [0.6, 0.8]})));
        assert!(!are_equal("Dot", json!([0.600_001, 0.8])));
        assert!(are_equal("Cosine", json!([0.600_001, 0.8])));
        assert!(!are_equal("Cosine", json!([0.600_1, 0.8])));
        assert!(!are_equal("Cosine", json!({})));
    }
}
