//! The centered and randomly rotated space in which centroids and codes are defined.
//!
//! Inside the index a higher score is always better. For `Dot` the score is the dot product with
//! the normalized query, minus a constant. For the other distances it is minus half the squared
//! Euclidean distance, which orders normalized vectors like the cosine and approximates Manhattan.

use liveshard_model::{Distance, VectorParams};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::kernels::{self, BLOCK_DIMENSION, compute_dot};

const ROTATION_ROUND_COUNT: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Space {
    pub params: VectorParams,
    /// Any point near the data. Subtracting it spends the 8-bit levels on the differences.
    pub center: Vec<f32>,
    /// The image of the zero vector.
    pub origin: Vec<f32>,
    signs: Vec<f32>,
}

impl Space {
    pub fn new(params: VectorParams, center: Vec<f32>, random: &mut impl Rng) -> Self {
        let padded_dimension = params.dimension.next_multiple_of(BLOCK_DIMENSION);
        let signs = (0..ROTATION_ROUND_COUNT * padded_dimension)
            .map(|_| if random.random() { 1.0 } else { -1.0 })
            .collect();
        let mut space = Self {
            params,
            center,
            origin: Vec::new(),
            signs,
        };
        space.origin = space.transform_point(&vec![0.0; params.dimension]);
        space
    }

    pub fn has_valid_sizes(&self) -> bool {
        let padded_dimension = self.center.len().next_multiple_of(BLOCK_DIMENSION);
        padded_dimension > 0
            && self.center.len() == self.params.dimension
            && self.origin.len() == padded_dimension
            && self.signs.len() == ROTATION_ROUND_COUNT * padded_dimension
    }

    pub fn get_padded_dimension(&self) -> usize {
        self.signs.len() / ROTATION_ROUND_COUNT
    }

    pub fn transform_point(&self, vector: &[f32]) -> Vec<f32> {
        self.rotate_vector(subtract_vectors(vector, &self.center))
    }

    pub fn prepare_query(&self, vector: &[f32]) -> Query {
        if self.params.distance == Distance::Dot {
            let mut direction = vector.to_vec();
            kernels::normalize_vector(&mut direction);
            Query {
                is_dot: true,
                ..Query::from_point(self.rotate_vector(direction))
            }
        } else {
            Query::from_point(self.transform_point(vector))
        }
    }

    fn rotate_vector(&self, mut vector: Vec<f32>) -> Vec<f32> {
        assert_eq!(
            vector.len(),
            self.params.dimension,
            "wrong vector dimension"
        );
        vector.resize(self.get_padded_dimension(), 0.0);
        kernels::rotate_vector(&mut vector, &self.signs);
        vector
    }
}

pub fn subtract_vectors(left: &[f32], right: &[f32]) -> Vec<f32> {
    assert_eq!(left.len(), right.len(), "vector dimensions differ");
    left.iter()
        .zip(right)
        .map(|(left, right)| left - right)
        .collect()
}

/// A rotated query and its 8-bit form, shared by all lists and segments of a request.
pub struct Query {
    pub values: Vec<f32>,
    pub squared_norm: f32,
    /// Whether scores are dot products rather than distances.
    pub is_dot: bool,
    pub levels: Vec<i8>,
    step: f32,
    level_sum: i32,
}

impl Query {
    /// A Euclidean query for a transformed point.
    pub fn from_point(values: Vec<f32>) -> Self {
        let mut levels = vec![0; values.len()];
        let step = kernels::quantize_vector(&values, &mut levels);
        Self {
            squared_norm: compute_dot(&values, &values),
            level_sum: levels.iter().map(|&level| i32::from(level)).sum(),
            is_dot: false,
            values,
            levels,
            step,
        }
    }

    /// Converts a result of `sum_selected` to the dot product with the code's vector of ±1.
    #[inline]
    pub fn to_sign_dot(&self, selected_sum: i32) -> f32 {
        self.step * (2 * selected_sum - self.level_sum) as f32
    }

    /// The variance that rounding to `levels` adds to `to_sign_dot`.
    pub fn get_rounding_variance(&self) -> f32 {
        self.levels.len() as f32 * self.step * self.step / 12.0
    }
}

/// Vectors held at one byte per dimension.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuantizedVectors {
    levels: Vec<i8>,
    steps: Vec<f32>,
    dimension: usize,
}

impl QuantizedVectors {
    pub fn from_vectors(vectors: &[f32], dimension: usize) -> Self {
        let mut quantized = Self {
            dimension,
            ..Self::default()
        };
        quantized.push_vectors(vectors);
        quantized
    }

    pub fn push_vectors(&mut self, vectors: &[f32]) {
        let start = self.levels.len();
        self.levels.resize(start + vectors.len(), 0);
        let levels = self.levels[start..].chunks_exact_mut(self.dimension);
        for (vector, levels) in vectors.chunks_exact(self.dimension).zip(levels) {
            self.steps.push(kernels::quantize_vector(vector, levels));
        }
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn has_valid_sizes(&self, dimension: usize) -> bool {
        self.dimension == dimension && self.levels.len() == self.len() * dimension
    }

    pub fn get_levels(&self, index: usize) -> &[i8] {
        &self.levels[index * self.dimension..][..self.dimension]
    }

    pub fn decode_vector(&self, index: usize) -> Vec<f32> {
        let step = self.steps[index];
        self.get_levels(index)
            .iter()
            .map(|&level| f32::from(level) * step)
            .collect()
    }

    pub fn compute_dot(&self, index: usize, vector: &[f32]) -> f32 {
        self.steps[index] * kernels::compute_mixed_dot(vector, self.get_levels(index))
    }
}
