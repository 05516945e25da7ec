//! How much worse the last probed centroids are than the first.

use crate::Codebook;
use crate::centroids::ScoredList;
use crate::length_lists::compute_length_tolerance;
use crate::space::Query;

/// A significant gap between centroid scores, in standard deviations of a row's estimate.
const MIN_SIGNIFICANT_GAP: f32 = 2.0;

/// The lowest upper bound and the highest lower bound of uncertain values.
struct Extremes {
    min: f32,
    max: f32,
}

impl Extremes {
    const EMPTY: Self = Self {
        min: f32::INFINITY,
        max: f32::NEG_INFINITY,
    };

    fn add_value(&mut self, value: f32, max_error: f32) {
        self.min = self.min.min(value + max_error);
        self.max = self.max.max(value - max_error);
    }
}

pub struct CentroidRange<'a> {
    codebook: &'a Codebook,
    query: &'a Query,
    scores: Extremes,
    /// Used only if cosines rank the lists of a dot product query.
    cosines: Extremes,
}

impl<'a> CentroidRange<'a> {
    pub fn new(codebook: &'a Codebook, query: &'a Query) -> Self {
        Self {
            codebook,
            query,
            scores: Extremes::EMPTY,
            cosines: Extremes::EMPTY,
        }
    }

    /// `lists` must not include length lists.
    pub fn add_lists(&mut self, lists: &[ScoredList]) {
        let (query, centroids) = (self.query, &self.codebook.table.lists);
        let length_tolerance = compute_length_tolerance(self.codebook.space.params.dimension);
        for &ScoredList { list, score } in lists {
            // Rounding a centroid to 8 bits changes a dot product by up to about one step. Its
            // effect on a distance is already in the deviations, through the residuals.
            let rounding_error = if query.is_dot {
                centroids.vectors.get_step(list as usize)
            } else {
                0.0
            };
            self.scores.add_value(score, rounding_error);
            if query.has_similar_lengths {
                let cosine = query.to_centroid_rank(score, centroids.lengths[list as usize]);
                self.cosines.add_value(cosine, length_tolerance);
            }
        }
    }

    pub fn get_score_gap(&self) -> f32 {
        self.scores.max - self.scores.min
    }

    /// False while the order of the lists is arbitrary, as under a codebook of other data. Lists
    /// without good rows then say nothing about later ones.
    pub fn is_order_significant(&self, row_deviation: f32) -> bool {
        self.get_score_gap() >= MIN_SIGNIFICANT_GAP * row_deviation
            && (!self.query.has_similar_lengths || self.cosines.max > self.cosines.min)
    }
}
