//! When to train a codebook, and how large it and its sample are.

use serde::{Deserialize, Serialize};

use super::kmeans::group_by_cluster;
use super::principal_axes::count_required_vectors;
use crate::Codebook;
use crate::encoding::find_nearest_lists;
use crate::kernels::compute_squared_distance;

/// The number of vectors that `Codebook::has_drifted` needs.
pub const DRIFT_SAMPLE_SIZE: usize = 512;

/// A cluster with up to this many pairs in a drift sample may be too small for a list of its own.
const MAX_CHANCE_PAIR_COUNT: usize = 8;

/// Smaller collections are scanned exactly.
const MIN_TRAINED_VECTOR_COUNT: u64 = 2000;

/// Retraining at this growth encodes each vector at most twice more, on average.
const RETRAINING_GROWTH_FACTOR: u64 = 2;
const RETRAINING_SHRINK_FACTOR: u64 = 8;

/// Fits `MAX_NARROW_LIST_COUNT`, although training may create a few hundred lists more.
const MAX_LIST_COUNT: usize = 60_000;
/// More lists require `SAMPLES_PER_LIST` each. With `MAX_SAMPLE_BYTES`, this bounds the codebook,
/// which every node holds: 1536 unprojected dimensions take 57 MB.
const MAX_UNDERSAMPLED_LIST_COUNT: usize = 32_768;
const MAX_SAMPLE_BYTES: usize = 768 << 20;
pub const SAMPLES_PER_LIST: usize = 32;
const MIN_SAMPLES_PER_LIST: usize = 12;
const MIN_VECTORS_PER_LIST: u64 = 32;

const MAX_VECTORS_PER_SPLIT_LIST: u64 = 2000;
const MAX_SPLIT_LIST_COUNT: usize = 1 << 20;

/// Whether a collection of `vector_count` vectors needs a first or a resized codebook.
/// `trained_vector_count` is the count at which the current codebook was trained.
pub fn is_training_due(vector_count: u64, trained_vector_count: Option<u64>) -> bool {
    vector_count >= MIN_TRAINED_VECTOR_COUNT
        && trained_vector_count.is_none_or(|trained_count| {
            vector_count / RETRAINING_GROWTH_FACTOR >= trained_count
                || vector_count <= trained_count / RETRAINING_SHRINK_FACTOR
        })
}

/// The list count for a collection of `vector_count` vectors, if memory were unlimited.
pub fn choose_ideal_list_count(vector_count: u64) -> usize {
    let list_count = (12 * vector_count.isqrt()).max(vector_count / MAX_VECTORS_PER_SPLIT_LIST);
    list_count.min(vector_count / MIN_VECTORS_PER_LIST) as usize
}

pub fn choose_split_list_count(vector_count: u64) -> usize {
    choose_ideal_list_count(vector_count).min(MAX_SPLIT_LIST_COUNT)
}

pub fn limit_list_count(list_count: usize, sample_size: usize) -> usize {
    list_count
        .min(sample_size / MIN_SAMPLES_PER_LIST)
        .min(MAX_UNDERSAMPLED_LIST_COUNT.max(sample_size / SAMPLES_PER_LIST))
        .clamp(1, MAX_LIST_COUNT)
}

pub fn choose_sample_size(vector_count: u64, list_count: usize, dimension: usize) -> usize {
    let max_size = (MAX_SAMPLE_BYTES / dimension)
        .min(vector_count as usize)
        .max(1);
    let training_count = (SAMPLES_PER_LIST * limit_list_count(list_count, max_size))
        .max(count_required_vectors(dimension));
    (training_count + DRIFT_SAMPLE_SIZE).min(max_size)
}

/// The squared distance from vectors to their nearest centroids.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Distortion {
    mean: f64,
    /// The sampling variance of `mean`.
    mean_variance: f64,
    /// The mean squared distance from the center of the space.
    spread: f64,
}

impl Codebook {
    /// The mean squared length of a residual at the time of the training.
    pub(crate) fn get_mean_distortion(&self) -> f32 {
        self.distortion.mean as f32
    }

    /// Whether the centroids no longer fit `vectors`: `DRIFT_SAMPLE_SIZE` concatenated vectors
    /// drawn uniformly from the collection.
    pub fn has_drifted(&self, vectors: &[f32]) -> bool {
        let (trained, current) = (self.distortion, self.measure_distortion(vectors));
        let sampling_error = (trained.mean_variance + current.mean_variance).sqrt();
        // The `spread` term covers a distortion near zero, as with few distinct vectors.
        let tolerance = 3.0 * sampling_error + 0.01 * trained.spread;
        // A fall must be large, since the vectors of the training sample are nearer than others.
        current.mean > 1.1 * trained.mean + tolerance
            || (current.mean < 0.5 * trained.mean - tolerance && !vectors.is_empty())
            || self.has_unresolved_cluster(vectors)
    }

    /// Whether many of `vectors` share a list, and are much nearer to each other than to its
    /// centroid. Their codes cannot tell them apart, although their distortion may be the usual one.
    fn has_unresolved_cluster(&self, vectors: &[f32]) -> bool {
        let points = Vec::from_iter(
            (vectors.chunks(self.space.params.dimension))
                .map(|vector| self.space.prepare_point(vector)),
        );
        let lists = Vec::from_iter(
            points
                .iter()
                .map(|point| find_nearest_lists(&self.table, point)[0].list as usize),
        );
        let mut unresolved_count = 0;
        for members in group_by_cluster(&lists) {
            let centroid = self.table.lists.vectors.decode_vector(lists[members[0]]);
            let is_unresolved = |pair: &&[usize]| {
                let (point, other) = (&points[pair[0]], &points[pair[1]]);
                let separation = compute_squared_distance(&point.values, &other.values);
                // Retraining helps neither copies, nor against the rounding of centroids to 8 bits.
                separation > 0.0
                    && compute_squared_distance(&point.values, &centroid)
                        > 10.0 * separation + 0.01 * point.squared_norm
            };
            unresolved_count += members
                .windows(2)
                .filter(is_unresolved)
                .count()
                .saturating_sub(MAX_CHANCE_PAIR_COUNT);
        }
        unresolved_count > points.len() / 20
    }

    pub(super) fn measure_distortion(&self, vectors: &[f32]) -> Distortion {
        let vectors = vectors.chunks(self.space.params.dimension);
        let count = vectors.len().max(1) as f64;
        let (mut mean, mut mean_square, mut spread) = (0.0, 0.0, 0.0);
        for vector in vectors {
            let point = self.space.prepare_point(vector);
            let squared_distance = f64::from(point.tail_length).powi(2)
                - 2.0 * f64::from(find_nearest_lists(&self.table, &point)[0].score);
            mean += squared_distance / count;
            mean_square += squared_distance * squared_distance / count;
            spread += f64::from(point.squared_norm) / count;
        }
        Distortion {
            mean,
            mean_variance: (mean_square - mean * mean).max(0.0) / count,
            spread,
        }
    }
}
