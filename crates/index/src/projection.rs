//! The projection of high-dimensional vectors onto their principal axes.
//!
//! Centroids and codes describe only the projected part of a vector. Of the remainder, the *tail*,
//! an entry keeps the length. A score estimate thus lacks only the dot product of two tails, which
//! is treated as one more error. See `journal/decisions/vector-projection.md`.

use serde::{Deserialize, Serialize};

use crate::kernels::{BLOCK_DIMENSION, compute_dot};
use crate::space::{FineVector, QuantizedVectors};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Projection {
    /// Orthonormal, and padded to a multiple of `BLOCK_DIMENSION`.
    pub axes: QuantizedVectors,
    pub tails: TailStatistics,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TailStatistics {
    /// The standard deviation of the cosine between the tails of a query and of its neighbors.
    pub cosine_deviation: f32,
    /// A longer tail indicates a kind of vector that was rare in the training sample. The
    /// tails of two such vectors may be parallel.
    pub max_point_length: f32,
    /// The same for queries.
    pub max_query_length: f32,
}

/// The query's factors in the standard deviation of the dot product of two tails.
#[derive(Clone, Copy, Default)]
pub struct TailWeights {
    length_weight: f32,
    excess_weight: f32,
    max_point_length: f32,
}

impl TailWeights {
    /// Whether the query's tail exceeds `TailStatistics::max_query_length`.
    pub fn has_long_tail(self) -> bool {
        self.excess_weight > 0.0
    }

    #[inline(always)]
    pub fn compute_deviation(self, point_tail_length: f32) -> f32 {
        let excess_length = (point_tail_length - self.max_point_length).max(0.0);
        self.length_weight * point_tail_length + self.excess_weight * excess_length
    }
}

impl Projection {
    pub fn get_axis_count(&self) -> usize {
        self.axes.len()
    }

    pub fn has_valid_sizes(&self, dimension: usize) -> bool {
        dimension > 0
            && self
                .axes
                .has_valid_sizes(dimension.next_multiple_of(BLOCK_DIMENSION))
    }

    /// Allows for the largest error that the 8-bit form of unit vectors can cause.
    pub fn is_orthonormal(&self) -> bool {
        const MAX_STEP: f32 = 1.0 / i8::MAX as f32;
        const MIN_TOLERANCE: f32 = 0.01;
        (0..self.axes.len()).all(|index| {
            let axis = self.axes.decode_vector(index);
            let compute_max_error =
                |index| 0.5 * self.axes.get_step(index).min(MAX_STEP) * (axis.len() as f32).sqrt();
            let dots = self
                .axes
                .compute_dots(0..index + 1, &FineVector::new(&axis));
            dots.iter().enumerate().all(|(other_index, dot)| {
                (dot - f32::from(other_index == index)).abs()
                    <= MIN_TOLERANCE + compute_max_error(index) + compute_max_error(other_index)
            })
        })
    }

    /// Returns the coordinates of `vector` on the axes, and the length of its tail.
    pub fn project_vector(&self, mut vector: Vec<f32>) -> (Vec<f32>, f32) {
        vector.resize(vector.len().next_multiple_of(BLOCK_DIMENSION), 0.0);
        let coordinates = self
            .axes
            .compute_dots(0..self.axes.len(), &FineVector::new(&vector));
        let tail_length = compute_tail_length(&vector, &coordinates);
        (coordinates, tail_length)
    }

    /// Returns the result of `project_vector` for each of `vectors`.
    pub fn project_vectors(&self, mut vectors: Vec<Vec<f32>>) -> Vec<(Vec<f32>, f32)> {
        let fine_vectors = Vec::from_iter(vectors.iter_mut().map(|vector| {
            vector.resize(vector.len().next_multiple_of(BLOCK_DIMENSION), 0.0);
            FineVector::new(vector)
        }));
        let coordinates = self.axes.compute_dot_matrix(fine_vectors.iter());
        (coordinates.chunks_exact(self.axes.len()).zip(&vectors))
            .map(|(row, vector)| (row.to_vec(), compute_tail_length(vector, row)))
            .collect()
    }

    pub fn compute_tail_weights(&self, query_tail_length: f32) -> TailWeights {
        TailWeights {
            length_weight: self.tails.cosine_deviation * query_tail_length,
            excess_weight: (query_tail_length - self.tails.max_query_length).max(0.0),
            max_point_length: self.tails.max_point_length,
        }
    }
}

fn compute_tail_length(vector: &[f32], coordinates: &[f32]) -> f32 {
    let squared_length = compute_dot(vector, vector) - compute_dot(coordinates, coordinates);
    squared_length.max(0.0).sqrt()
}
