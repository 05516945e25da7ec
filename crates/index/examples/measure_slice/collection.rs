//! The generated collection. A vector and its filter value are functions of its id.

use std::ops::Range;

use liveshard_model::{Distance, VectorParams};
use ndarray::ArrayView2;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::dataset::ClusterGenerator;
use crate::support::{map_in_parallel, split_range};

/// The codes and centroids have the size of those of 1536-dimensional vectors after their projection.
pub const PARAMS: VectorParams = VectorParams::from_dense(384, Distance::Cosine);

/// A filter matches the points whose value, from 0 to 999, is below its bound.
pub const FILTER_BOUNDS: [u16; 5] = [1000, 350, 60, 10, 1];

/// For each filter, the score and id of a query's nearest point.
pub type Neighbors = [(f32, usize); FILTER_BOUNDS.len()];

pub struct Collection(ClusterGenerator);

impl Collection {
    pub fn new(point_count: usize) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        Self(ClusterGenerator::new(point_count, PARAMS.dimension, false, random).remove_rotation())
    }

    pub fn generate_vector(&self, id: usize) -> Vec<f32> {
        self.0.generate_vector(&mut create_random(2, id))
    }

    /// Returns the concatenated vectors.
    pub fn generate_vectors(&self, ids: Range<usize>) -> Vec<f32> {
        Vec::from_iter(ids.map(|id| self.generate_vector(id))).concat()
    }

    /// Searches `ids` exactly. `queries` are concatenated.
    pub fn find_neighbors(&self, queries: &[f32], ids: Range<usize>) -> Vec<Neighbors> {
        let queries = to_matrix(queries);
        let parts = map_in_parallel(ids.len(), |part| {
            let mut neighbors = vec![[(f32::MIN, 0); _]; queries.nrows()];
            for block in split_range(ids.start + part.start..ids.start + part.end, 256) {
                let scores = to_matrix(&self.generate_vectors(block.clone())).dot(&queries.t());
                for (id, scores) in block.zip(scores.rows()) {
                    let value = generate_filter_value(id);
                    let match_count = FILTER_BOUNDS.partition_point(|&bound| value < bound);
                    for (best, &score) in neighbors.iter_mut().zip(scores) {
                        let best: &mut Neighbors = best;
                        for best in best[..match_count].iter_mut().filter(|best| score > best.0) {
                            *best = (score, id);
                        }
                    }
                }
            }
            vec![neighbors]
        });
        merge_neighbors(parts)
    }
}

/// Combines the results of `Collection::find_neighbors` for several ranges of ids.
pub fn merge_neighbors(parts: Vec<Vec<Neighbors>>) -> Vec<Neighbors> {
    let merge_parts = |mut merged: Vec<Neighbors>, part: Vec<Neighbors>| {
        for (best, other) in merged.iter_mut().flatten().zip(part.into_iter().flatten()) {
            if other.0 > best.0 {
                *best = other;
            }
        }
        merged
    };
    parts.into_iter().reduce(merge_parts).unwrap_or_default()
}

/// Independent of the vector.
pub fn generate_filter_value(id: usize) -> u16 {
    create_random(3, id).random_range(0..FILTER_BOUNDS[0])
}

fn create_random(seed: u64, id: usize) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(id as u64);
    random
}

fn to_matrix(vectors: &[f32]) -> ArrayView2<'_, f32> {
    ArrayView2::from_shape(
        (vectors.len() / PARAMS.dimension, PARAMS.dimension),
        vectors,
    )
    .expect("the vectors are concatenated")
}
