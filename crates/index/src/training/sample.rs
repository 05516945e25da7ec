//! The input of training.

use liveshard_model::{Distance, VectorParams};

use super::policy::{choose_ideal_list_count, choose_sample_size};
use crate::normalize_vector;
use crate::space::{QuantizedVectors, subtract_vectors};

/// The center is computed from at most this many vectors of the first batch.
const CENTER_VECTOR_COUNT: usize = 255;

/// Vectors drawn uniformly from a collection, held at one byte per dimension.
pub struct TrainingSample {
    pub(super) params: VectorParams,
    pub(super) collection_vector_count: u64,
    /// A codebook gets fewer lists if the sample is too small for these.
    pub(super) list_count: usize,
    /// The effort is corrected as for a sample of at least this many vectors.
    pub(super) represented_count: usize,
    pub(super) seed: u64,
    /// Empty until the first vector is pushed.
    pub(super) center: Vec<f32>,
    /// Relative to `center`.
    vectors: QuantizedVectors,
    /// Whether each vector is zero. Normalizing its rounding error would give it a direction.
    zero_flags: Vec<bool>,
}

impl TrainingSample {
    /// `vector_count` is the size of the whole collection.
    pub fn new(params: VectorParams, vector_count: u64, seed: u64) -> Self {
        Self {
            params,
            collection_vector_count: vector_count,
            list_count: choose_ideal_list_count(vector_count),
            represented_count: 0,
            seed,
            center: Vec::new(),
            vectors: QuantizedVectors::from_vectors(&[], params.dimension),
            zero_flags: Vec::new(),
        }
    }

    /// How many vectors to push. Fewer (at least one) give a smaller codebook.
    pub fn get_target_count(&self) -> usize {
        choose_sample_size(
            self.collection_vector_count,
            self.list_count,
            self.params.dimension,
        )
    }

    /// How many vectors were pushed.
    pub fn get_vector_count(&self) -> usize {
        self.vectors.len()
    }

    /// Adds a batch of concatenated vectors, at about 1 µs each.
    pub fn push_vectors(&mut self, vectors: &[f32]) {
        let dimension = self.params.dimension;
        if self.center.is_empty() && !vectors.is_empty() {
            // Unlike the mean, the median is not moved by an outlier.
            let find_median = |axis: usize| {
                let mut values: Vec<f32> = vectors[axis..]
                    .iter()
                    .step_by(dimension)
                    .take(CENTER_VECTOR_COUNT)
                    .copied()
                    .collect();
                let middle = values.len() / 2;
                *values.select_nth_unstable_by(middle, f32::total_cmp).1
            };
            self.center = (0..dimension).map(find_median).collect();
        }
        for vector in vectors.chunks(dimension) {
            self.zero_flags
                .push(vector.iter().all(|&value| value == 0.0));
            self.vectors
                .push_vectors(&subtract_vectors(vector, &self.center));
        }
    }

    pub(super) fn decode_vector(&self, index: usize) -> Vec<f32> {
        if self.zero_flags[index] {
            return vec![0.0; self.params.dimension];
        }
        let mut vector = self.vectors.decode_vector(index);
        for (value, center) in vector.iter_mut().zip(&self.center) {
            *value += center;
        }
        if self.params.distance == Distance::Cosine {
            normalize_vector(&mut vector);
        }
        vector
    }
}
