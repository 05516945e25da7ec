//! Sends a query vector in half of its bytes. See `journal/decisions/short-query-vectors.md`.
//!
//! The encoding is lossless, so only some vectors have it. At cluster version 4, the coordinator rounds the
//! vector to one of those before it plans any search.

use std::{ops::Deref, sync::Arc};

use bytes::Bytes;
use liveshard_index::compute_score;
use liveshard_model::{Distance, Vector};
use serde::{Deserialize, Serialize, de::Error};

/// A shorter vector has too many components that exceed 16 bits.
const MIN_DIMENSION: usize = 384;
/// The step is this fraction of the vector's length, rounded to a power of two. The error of a dot
/// product is then typically 1e-6 times the product of the lengths, and at most 2.4e-6 times the square
/// root of the dimension.
const RELATIVE_STEP: f32 = 1.25 / (1 << 18) as f32;
const EXPONENT_MASK: u32 = 0xff << 23;

fn compute_dot(left: &[f32], right: &[f32]) -> f32 {
    compute_score(Distance::Dot, left, right)
}

/// Returns `None` if `vector` is to be sent unchanged.
fn find_step(vector: &[f32]) -> Option<f32> {
    let length = compute_dot(vector, vector).sqrt();
    let step = f32::from_bits((length * RELATIVE_STEP).to_bits() & EXPONENT_MASK);
    (vector.len() >= MIN_DIMENSION && step.is_normal()).then_some(step)
}

/// Returns the nearest vector that has the short encoding, or `None` if there is no such encoding.
pub fn round_query_vector(vector: &[f32]) -> Option<Vector> {
    let step = find_step(vector)?;
    // Adding zero clears the sign of a zero.
    let round_component = |component: &f32| (component / step).round_ties_even() * step + 0.0;
    Some(vector.iter().map(round_component).collect())
}

#[derive(Serialize, Deserialize)]
struct PackedVector {
    step: f32,
    /// Little-endian `i16` multiples of `step`.
    levels: Bytes,
    /// The index and the value of each component that is out of their range.
    outliers: Vec<(u32, f32)>,
}

impl PackedVector {
    /// Returns `None` unless `vector` is a result of `round_query_vector`.
    fn from_rounded(vector: &[f32]) -> Option<Self> {
        let step = find_step(vector)?;
        let (mut levels, mut outliers) = (Vec::with_capacity(2 * vector.len()), Vec::new());
        for (index, &component) in (0..).zip(vector) {
            let level = (component / step) as i16;
            levels.extend(level.to_le_bytes());
            if level == i16::MIN || level == i16::MAX {
                outliers.push((index, component));
            } else if f32::from(level) * step != component {
                return None;
            }
        }
        let levels = levels.into();
        Some(Self {
            step,
            levels,
            outliers,
        })
    }

    fn unpack_vector(&self) -> Option<Vector> {
        let levels = self.levels.as_chunks().0.iter();
        let mut components =
            Vec::from_iter(levels.map(|&bytes| f32::from(i16::from_le_bytes(bytes)) * self.step));
        for &(index, value) in &self.outliers {
            *components.get_mut(index as usize)? = value;
        }
        Some(components.into())
    }
}

/// A vector that is encoded only once for all nodes.
#[derive(Clone)]
pub(super) struct QueryVector {
    vector: Vector,
    packed: Option<Arc<PackedVector>>,
}

#[derive(Serialize, Deserialize)]
enum Encoding<V, P> {
    Full(V),
    Packed(P),
}

impl QueryVector {
    pub fn new(vector: Vector) -> Self {
        let packed = PackedVector::from_rounded(&vector).map(Arc::new);
        Self { vector, packed }
    }
}

impl Deref for QueryVector {
    type Target = Vector;

    fn deref(&self) -> &Vector {
        &self.vector
    }
}

impl Serialize for QueryVector {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.packed.as_ref())
            .map_or(Encoding::Full(&self.vector), Encoding::Packed)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for QueryVector {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let vector = match Encoding::<Vector, PackedVector>::deserialize(deserializer)? {
            Encoding::Full(vector) => vector,
            Encoding::Packed(packed) => (packed.unpack_vector())
                .ok_or_else(|| Error::custom("an outlier's index exceeds the dimension"))?,
        };
        let packed = None;
        Ok(Self { vector, packed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a vector of `length` in which one component has `outlier_share` of the squared length.
    fn create_vector(seed: u32, length: f32, outlier_share: f32) -> Vector {
        let components =
            Vec::from_iter((0..1535).map(|index| (((index + 7) * (index + seed)) as f32).sin()));
        let factor =
            length * ((1.0 - outlier_share) / compute_dot(&components, &components)).sqrt();
        let components = components.into_iter().map(|component| component * factor);
        components.chain([-length * outlier_share.sqrt()]).collect()
    }

    /// Asserts that `vector` is decoded exactly, and returns the size of its encoding.
    fn measure_round_trip(vector: &Vector) -> usize {
        let bytes = postcard::to_allocvec(&QueryVector::new(vector.clone())).unwrap();
        assert_eq!(
            *postcard::from_bytes::<QueryVector>(&bytes).unwrap(),
            *vector
        );
        bytes.len()
    }

    #[test]
    fn rounding_halves_the_encoding_and_barely_changes_scores() {
        for (length, outlier_share) in [(1.0, 0.0), (1.0, 0.5), (1e-9, 0.0), (3e9, 0.99)] {
            let vector = create_vector(1, length, outlier_share);
            let rounded = round_query_vector(&vector).unwrap();
            assert!(measure_round_trip(&vector) > 4 * vector.len());
            assert!(measure_round_trip(&rounded) < 2 * vector.len() + 32);
            for seed in 0..100 {
                let stored = create_vector(seed, 1.0, outlier_share);
                let error = compute_dot(&vector, &stored) - compute_dot(&rounded, &stored);
                assert!(error.abs() < 6e-6 * length, "{error} at length {length}");
            }
        }
    }

    #[test]
    fn short_zero_and_huge_vectors_are_sent_unchanged() {
        for vector in [
            vec![0.5; 383],
            vec![0.0; 384],
            vec![1e30; 384],
            vec![1e-40; 384],
        ] {
            assert_eq!(round_query_vector(&vector), None);
            assert!(measure_round_trip(&vector.as_slice().into()) > 4 * vector.len());
        }
    }
}
