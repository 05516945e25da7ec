//! The vector index ranks by Euclidean distance, with margins for the Manhattan distance that were
//! calibrated on the training data. Each search tests them on the vectors that it rescores.
//! The constants are fitted; see `journal/decisions/vector-error-bounds.md`.

use liveshard_index::compute_score;
use liveshard_model::Distance;

/// Fewer distinct vectors give no usable minimum of the ratio between the two distances.
pub(crate) const MIN_SAMPLE_COUNT: usize = 10;

/// The candidates are assumed to include all rows up to this quantile of their Euclidean distances.
const COVERED_QUANTILE: f64 = 0.6;

/// The lowest ratio falls as the sample grows, so one ratio is ignored per this many results.
const RESULTS_PER_IGNORED_RATIO: usize = 20;

#[derive(PartialEq)]
struct Distances {
    euclidean: f32,
    manhattan: f32,
}

/// Both distances between the query and each candidate that the index chose.
#[derive(Default)]
pub(crate) struct DistanceSample(Vec<Distances>);

impl DistanceSample {
    pub fn add_vector(&mut self, query: &[f32], vector: &[f32], manhattan: f32) {
        self.0.push(Distances {
            euclidean: compute_score(Distance::Euclid, query, vector),
            manhattan,
        });
    }

    pub fn count_vectors(&self) -> usize {
        self.0.len()
    }

    /// Sorts by Euclidean distance, and returns the number of distinct vectors.
    pub fn remove_duplicates(&mut self) -> usize {
        // Non-negative floats have the order of their bits.
        self.0
            .sort_unstable_by_key(|pair| (pair.euclidean.to_bits(), pair.manhattan.to_bits()));
        self.0.dedup();
        self.0.len()
    }

    /// Whether a row beyond the covered Euclidean radius has a Manhattan distance of at least
    /// `max_distance`, even at the lowest observed ratio. Requires `remove_duplicates`.
    pub fn covers_distance(&self, max_distance: f32, result_count: usize) -> bool {
        if max_distance <= 0.0 || self.0.len() < MIN_SAMPLE_COUNT {
            return max_distance <= 0.0;
        }
        let radius = self.0[(COVERED_QUANTILE * (self.0.len() - 1) as f64) as usize].euclidean;
        // `min` replaces the NaN of a vector that equals the query.
        let compute_ratio = |pair: &Distances| (pair.manhattan / pair.euclidean).min(f32::MAX);
        let mut ratios = Vec::from_iter(self.0.iter().map(compute_ratio));
        let index = result_count.min(ratios.len()) / RESULTS_PER_IGNORED_RATIO;
        max_distance <= *ratios.select_nth_unstable_by(index, f32::total_cmp).1 * radius
    }
}
