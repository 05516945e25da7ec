//! The error bounds of the vector index assume that what its codes omit is random. Each search tests
//! that on the vectors that it rescores. See `journal/bugs/search/recall-of-correlated-tails.md`.

use liveshard_index::ScoreEstimate;

/// A standard normal distribution has an interquartile range of 1.35.
const MAX_INTERQUARTILE_RANGE: f32 = 2.0;

/// Sampling may add this to the range, divided by the square root of the sample size.
const SAMPLING_TOLERANCE: f32 = 4.0;

/// The errors of the estimates of the candidates, in the standard deviations that the index assumed.
#[derive(Default)]
pub(crate) struct ErrorSample(Vec<f32>);

impl ErrorSample {
    /// `score` is the exact one, in the units of `estimate`.
    pub fn add_score(&mut self, estimate: ScoreEstimate, score: f32) {
        self.0.push(estimate.measure_error(score));
    }

    /// Returns a sufficient `CandidateRequest::margin_factor` if the error bounds were too narrow.
    pub fn find_margin_factor(mut self) -> Option<f32> {
        let last_index = self.0.len().checked_sub(1)?;
        let [low, high] = [last_index / 4, last_index - last_index / 4]
            .map(|index| *self.0.select_nth_unstable_by(index, f32::total_cmp).1);
        let max_range = MAX_INTERQUARTILE_RANGE + SAMPLING_TOLERANCE / (self.0.len() as f32).sqrt();
        Some(high - low).filter(|&range| range > max_range && range.is_finite())
    }
}
