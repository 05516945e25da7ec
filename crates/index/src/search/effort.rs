//! The parameters that trade time for recall.
//!
//! None of them is a count of lists or candidates. Each search derives those from what it
//! observes, so the parameters stay valid for any row count, shard subset and filter.

use liveshard_model::{Distance, VectorParams};
use serde::{Deserialize, Serialize};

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
        }
    }

    /// The half-width of the interval around an estimated score.
    #[inline(always)]
    pub fn compute_margin(self, score: f32, deviation: f32) -> f32 {
        self.confidence * (deviation + self.metric_deviation * score.abs())
    }

    /// The fraction of missed neighbors is roughly inversely proportional to `percent`.
    pub fn scale_by_percent(self, percent: u32) -> Self {
        let factor = (percent.max(1) as f32 / 100.0).powf(0.6);
        Self {
            late_fraction: self.late_fraction / factor,
            confidence: self.confidence * (1.0 + 0.2 * factor.log2()).max(0.25),
            ..self
        }
    }
}
