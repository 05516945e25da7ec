//! The similarity of a vector of any kind to stored ones. A higher value is better.

use liveshard_index::{MultiQuery, compute_max_sim, compute_score};
use liveshard_model::{Distance, SparseVector, Vector};

/// The approximate cost of one multiplication and addition.
const DENSE_TERM_COST_NS: f64 = 0.06;
const SPARSE_TERM_COST_NS: f64 = 1.0;
const MULTI_TERM_COST_NS: f64 = 0.02;

pub(crate) enum Scorer {
    Dense(Distance, Vector),
    Multi(MultiQuery),
    Sparse(Vector),
}

impl Scorer {
    /// `vector` must have the scoring form.
    pub fn new(distance: Distance, vector: &Vector) -> Self {
        match vector.is_multi() {
            true => Self::Multi(MultiQuery::new(distance, vector)),
            false if vector.as_sparse().is_some() => Self::Sparse(vector.clone()),
            false => Self::Dense(distance, vector.clone()),
        }
    }

    /// The memory that [`Self::new`] allocates.
    pub fn count_bytes(vector: &Vector) -> usize {
        match vector.is_multi() {
            true => MultiQuery::count_bytes(vector),
            false => 0,
        }
    }

    /// The cost per component of the scored vectors.
    pub fn estimate_cost_ns(&self) -> f64 {
        match self {
            Self::Dense(..) => DENSE_TERM_COST_NS,
            Self::Sparse(_) => SPARSE_TERM_COST_NS,
            Self::Multi(query) => query.count_lanes() as f64 * MULTI_TERM_COST_NS,
        }
    }

    pub fn compute_similarity(&self, components: &[f32]) -> f32 {
        match self {
            Self::Dense(distance, vector) => {
                convert_to_similarity(*distance, compute_score(*distance, vector, components))
            }
            Self::Sparse(words) => {
                let [query, vector] = [words, components].map(SparseVector::from_words);
                liveshard_sparse_index::compute_score(query, vector).unwrap_or(0.0)
            }
            Self::Multi(query) => compute_max_sim(query, components),
        }
    }
}

/// Qdrant weighs squared Euclidean distances, and the same parameters must give the same result.
pub(crate) fn convert_to_similarity(distance: Distance, score: f32) -> f32 {
    match distance {
        Distance::Cosine | Distance::Dot => score,
        Distance::Euclid => -score * score,
        Distance::Manhattan => -score,
    }
}

/// Returns the score that clients see.
pub fn convert_to_score(distance: Distance, similarity: f32) -> f32 {
    match distance {
        Distance::Cosine | Distance::Dot => similarity,
        Distance::Euclid => similarity.abs().sqrt(),
        Distance::Manhattan => similarity.abs(),
    }
}
