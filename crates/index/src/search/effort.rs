//! The parameters that trade time for recall.
//!
//! None of them is a count of lists or candidates. Each search derives those from what it
//! observes, so the parameters stay valid for any row count, shard subset and filter.

use liveshard_model::{ClusterVersion, Distance, VectorParams};
use serde::{Deserialize, Serialize};

use super::ProbePlan;
use crate::Codebook;
use crate::kernels::{compute_dot, normalize_vector};
use crate::space::{Query, Space, subtract_vectors};

/// The coordinates of a difference of two vectors are closer to Gaussian than those of one vector.
const DIFFERENCE_DEVIATION_FACTOR: f32 = 0.6;

/// A sparse query has at least this many coordinates per term.
const MIN_SPARSITY_RATIO: usize = 16;

/// A term is a coordinate whose magnitude exceeds this multiple of `find_noise_level`, which is zero
/// for exact term vectors.
const MIN_TERM_TO_NOISE_RATIO: f32 = 100.0;

/// Bounds the median cosine of `has_rare_terms`, multiplied by the square root of the term count. It is
/// about 0.4 for Gaussian points that are padded with zeros.
const MAX_RARE_COSINE: f32 = 0.03;
/// The same for only the terms of a noisy query, multiplied by the square root of the dimension. It is about
/// 0.67 for centroids in random directions.
const MAX_DENOISED_COSINE: f32 = 0.5;
/// Bounds the ratio of `find_noise_level` to the median magnitude. It is 2.8 for Gaussian noise, and higher
/// for a dense vector with a decaying spectrum.
const MAX_NOISE_SPREAD: f32 = 3.3;
/// A term of a noisy query exceeds this multiple of `find_noise_level`.
const MIN_NOISY_TERM_RATIO: f32 = 5.0;
const SAMPLED_CENTROID_COUNT: usize = 33;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    /// Probing stops when the second half of the scanned entries contributed at most this fraction
    /// of the best rows.
    pub late_fraction: f32,
    /// The half-width of the interval around each estimated score, in standard deviations. A row
    /// is dropped when `limit` intervals are entirely above its own.
    pub confidence: f32,
    /// The relative standard deviation of ranking by squared Euclidean distance instead of by the
    /// collection's distance. Zero except for Manhattan.
    pub metric_deviation: f32,
    /// See `Query::compute_min_deviation`.
    #[serde(skip)]
    pub min_deviation: f32,
    /// Whether the search scans all codes instead of probing lists. `adapt_to_query` clears it for
    /// a query that is not sparse.
    #[serde(skip)]
    pub requires_scan: bool,
}

impl Effort {
    /// The lowest default effort. Calibration only raises it.
    pub fn new(params: VectorParams) -> Self {
        Self {
            late_fraction: 0.026,
            confidence: 1.35,
            metric_deviation: match params.distance {
                // The value for Gaussian coordinate differences.
                Distance::Manhattan => 0.53 / (params.dimension as f32).sqrt(),
                Distance::Cosine | Distance::Dot | Distance::Euclid => 0.0,
            },
            min_deviation: 0.0,
            requires_scan: false,
        }
    }

    /// Raises each parameter to that of `Effort::new`. Only a forged codebook has a lower one, or NaN.
    pub fn raise_to_minimum(self, params: VectorParams) -> Self {
        let minimum = Self::new(params);
        Self {
            late_fraction: self.late_fraction.min(minimum.late_fraction),
            confidence: self.confidence.max(minimum.confidence),
            metric_deviation: self.metric_deviation.max(minimum.metric_deviation),
            ..self
        }
    }

    /// Adds the errors that depend on the query, so that they need no calibration on current data.
    pub fn adapt_to_query(mut self, plan: &ProbePlan, query: &Query) -> Self {
        // `min` replaces the NaN of an overflow.
        self.min_deviation = query.compute_min_deviation().min(f32::INFINITY);
        self.requires_scan &= plan.is_sparse;
        self.metric_deviation = self.metric_deviation.max(plan.metric_deviation);
        self
    }

    /// The half-width of the interval around an estimated score.
    #[inline(always)]
    pub fn compute_margin(self, score: f32, deviation: f32) -> f32 {
        self.confidence * (deviation + self.min_deviation + self.metric_deviation * score.abs())
    }

    /// The fraction of missed neighbors is roughly inversely proportional to `percent`. Above 100,
    /// `Prober` multiplies its list count instead of converging on a lower `late_fraction`.
    pub fn scale_by_percent(self, percent: u32) -> Self {
        let factor = (percent.max(1) as f32 / 100.0).powf(0.6);
        Self {
            late_fraction: self.late_fraction / factor.min(1.0),
            confidence: self.confidence * (1.0 + 0.2 * factor.log2()).max(0.25),
            requires_scan: self.requires_scan && percent >= 100,
            ..self
        }
    }
}

/// Whether `vector` has few terms, and most points lack one of them. Its neighbors then lie in the
/// lists of their other terms. See `journal/decisions/recall-of-sparse-queries.md`.
pub fn is_sparse_query(
    codebook: &Codebook,
    vector: &[f32],
    cluster_version: ClusterVersion,
) -> bool {
    has_terms_above_noise(&codebook.space, vector)
        || has_rare_terms(codebook, vector, cluster_version)
}

/// Whether few coordinates hold the energy of `vector`, and typical centroids are almost orthogonal
/// to it. If all points had their energy in those coordinates, the cosines would be large.
fn has_rare_terms(codebook: &Codebook, vector: &[f32], cluster_version: ClusterVersion) -> bool {
    let space = &codebook.space;
    let mut direction = subtract_vectors(vector, &space.center);
    normalize_vector(&mut direction);
    direction.iter_mut().for_each(|value| *value *= *value);
    // The participation ratio, which is the number of nonzero coordinates if those are equal.
    let term_count = compute_dot(&direction, &direction).recip();
    if term_count.is_nan() || term_count * MIN_SPARSITY_RATIO as f32 > vector.len() as f32 {
        return false;
    }
    compute_median_cosine(codebook, vector) * term_count.sqrt() < MAX_RARE_COSINE
        || (cluster_version >= ClusterVersion::V5 && has_rare_terms_under_noise(codebook, vector))
}

/// The noise of a query alone gives it a cosine with each centroid, so this tests it without its noise.
fn has_rare_terms_under_noise(codebook: &Codebook, vector: &[f32]) -> bool {
    let center = &codebook.space.center;
    let offsets = subtract_vectors(vector, center);
    let noise_level = find_noise_level(&offsets);
    let min_term = MIN_NOISY_TERM_RATIO * noise_level;
    let median_magnitude = find_nth_magnitude(&offsets, offsets.len() / 2);
    if noise_level > MAX_NOISE_SPREAD * median_magnitude
        || offsets.iter().all(|offset| offset.abs() <= min_term)
    {
        return false;
    }
    let terms = Vec::from_iter(
        (offsets.iter().zip(center))
            .map(|(offset, median)| median + f32::from(offset.abs() > min_term) * offset),
    );
    compute_median_cosine(codebook, &terms) * (vector.len() as f32).sqrt() < MAX_DENOISED_COSINE
}

/// Returns the median magnitude of the cosine between `vector` and a centroid, around the center.
fn compute_median_cosine(codebook: &Codebook, vector: &[f32]) -> f32 {
    let mut point = codebook.space.prepare_point(vector).values;
    normalize_vector(&mut point);
    let list_count = codebook.count_ranked_lists();
    let lists = (0..list_count).step_by(list_count.div_ceil(SAMPLED_CENTROID_COUNT));
    let mut cosines = Vec::from_iter(lists.map(|list| {
        let mut centroid = codebook.table.lists.vectors.decode_vector(list);
        normalize_vector(&mut centroid);
        compute_dot(&point, &centroid).abs()
    }));
    let index = cosines.len() / 2;
    *cosines.select_nth_unstable_by(index, f32::total_cmp).1
}

fn has_terms_above_noise(space: &Space, vector: &[f32]) -> bool {
    // These two passes reject a dense query without a selection.
    let max_noise =
        (vector.iter()).fold(0.0, |max, value| value.abs().max(max)) / MIN_TERM_TO_NOISE_RATIO;
    let large_count = vector
        .iter()
        .filter(|value| value.abs() > max_noise)
        .count();
    if large_count * MIN_SPARSITY_RATIO > vector.len() {
        return false;
    }
    let min_term = MIN_TERM_TO_NOISE_RATIO * find_noise_level(vector);
    // The center is a median, so this excludes dense vectors that are padded with zeros or noise.
    let max_median = find_noise_level(&space.center);
    (vector.iter().zip(&space.center))
        .any(|(value, median)| value.abs() > min_term && median.abs() <= max_median)
}

/// Returns the magnitude that at most one in `MIN_SPARSITY_RATIO` of `values` exceeds.
fn find_noise_level(values: &[f32]) -> f32 {
    find_nth_magnitude(values, values.len() / MIN_SPARSITY_RATIO)
}

/// Returns the magnitude that at most `index` of `values` exceed.
fn find_nth_magnitude(values: &[f32], index: usize) -> f32 {
    let mut magnitudes = Vec::from_iter(values.iter().map(|value| value.abs()));
    *magnitudes
        .select_nth_unstable_by(index, |left, right| right.total_cmp(left))
        .1
}

/// The lowest `Effort::metric_deviation` for the query `vector`.
pub fn compute_query_metric_deviation(space: &Space, vector: &[f32]) -> f32 {
    if space.params.distance != Distance::Manhattan {
        return 0.0;
    }
    let deviation = compute_metric_deviation(subtract_vectors(vector, &space.center));
    // `max` replaces the NaN of a query at the center.
    (DIFFERENCE_DEVIATION_FACTOR * deviation).max(0.0)
}

/// `Effort::metric_deviation` for differences whose coordinates are drawn from `coordinates`. To
/// first order, each adds `2 |z| / sum(|z|) - z² / sum(z²)` to the logarithm of the ratio between
/// the two squared distances.
fn compute_metric_deviation(mut coordinates: Vec<f32>) -> f32 {
    normalize_vector(&mut coordinates);
    let weight = 2.0 / coordinates.iter().map(|value| value.abs()).sum::<f32>();
    let mean_term = (coordinates.len() as f32).recip();
    let terms = coordinates
        .iter()
        .map(|value| weight * value.abs() - value * value);
    terms
        .map(|term| (term - mean_term).powi(2))
        .sum::<f32>()
        .sqrt()
}
