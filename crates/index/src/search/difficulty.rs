//! Predicts from the nearest centroids how many lists a query needs, relative to a stored vector.
//! See `journal/decisions/query-difficulty.md`.

use std::ops::Range;

use liveshard_model::ClusterVersion;

use super::list_ranking::EXACT_PREFIX_LEN;
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::ranking::ListRanker;
use crate::space::Query;

/// The contrast of a query compares this many nearest lists with the last list of its exact prefix.
const NEAR_LIST_COUNT: usize = 6;

/// The difficulty is the inverse of the relative contrast to this power, within these bounds.
const CONTRAST_EXPONENT: f32 = 1.5;
const MIN_DIFFICULTY: f32 = 0.4;
const MAX_DIFFICULTY: f32 = 32.0;
/// Added to both contrasts, since the ratio of smaller ones predicts little.
const CONTRAST_NOISE: f32 = 0.02;

/// Real embeddings have a typical contrast of 0.3, and uniform vectors of 96 dimensions 0.13.
const MIN_CLUSTERED_CONTRAST: f32 = 0.18;

const SAMPLED_CENTROID_COUNT: usize = 65;
/// A centroid lacks the residual of a stored vector. With this fraction of the mean distortion in
/// each squared distance, real and generated vectors have a median difficulty of about 1.
const ADDED_DISTORTION_FRACTION: f32 = 0.2;

/// A query with such a multiple of the trained distortion has no centroid of its own. Up to the given
/// `compute_contrast_factor`, the lists still order its neighbors, so more of them replace the converging round.
pub const RARE_TOPIC_DISTORTION_RATIOS: Range<f32> = 1.55..2.0;
const MAX_RARE_TOPIC_FACTOR: f32 = 5.0;
const RARE_TOPIC_FACTOR: f32 = 6.0;
/// Below those ratios, the difficulty among clustered vectors grows with this power of the ratio, by a factor
/// from 1 to about `RARE_TOPIC_FACTOR`. See `journal/bugs/search/recall-after-a-lowered-budget.md`.
const DISTORTION_EXPONENT: i32 = 4;

#[derive(Clone, Copy)]
pub struct Difficulty {
    /// Multiplies the probe budget.
    pub factor: f32,
    /// Whether `factor` covers the query's large distance from the centroids.
    pub is_rare_topic: bool,
}

/// Returns the lowest multiple of the probe budget that a query gets. A filter can exclude the cluster that
/// makes a query easy.
pub fn get_min_difficulty(is_filtered: bool) -> f32 {
    if is_filtered { 1.0 } else { MIN_DIFFICULTY }
}

impl Codebook {
    /// Whether this ranks by dot products with vectors of varying lengths, whose queries have no difficulty.
    pub fn has_varying_lengths(&self) -> bool {
        self.length_thresholds.len() > 1
    }

    /// Whether the lists of a budgeted search depend on `compute_difficulty`. Release 0.4.0 lacks that
    /// rule, and the ranks of a dot product with vectors of varying lengths are no distances.
    pub(super) fn has_difficulty(&self, query: &Query, cluster_version: ClusterVersion) -> bool {
        cluster_version >= ClusterVersion::V5
            && (!query.is_dot || query.has_similar_lengths)
            && self.count_ranked_lists() > EXACT_PREFIX_LEN
    }

    /// `prefix` holds the first `EXACT_PREFIX_LEN` lists of the ranking of `query`.
    pub(super) fn compute_difficulty(&self, query: &Query, prefix: &[ListId]) -> Difficulty {
        let lists = prefix[..NEAR_LIST_COUNT].iter().chain(prefix.last());
        let lists = self.table.lists.score_lists(query, lists.copied());
        let factor = self.compute_contrast_factor(query, &lists);
        let ratio = self.compute_distortion(query, lists[0]) / self.get_mean_distortion();
        let is_rare_topic =
            factor <= MAX_RARE_TOPIC_FACTOR && RARE_TOPIC_DISTORTION_RATIOS.contains(&ratio);
        Difficulty {
            factor: if is_rare_topic {
                RARE_TOPIC_FACTOR * factor.max(1.0)
            } else if (1.0..RARE_TOPIC_DISTORTION_RATIOS.start).contains(&ratio)
                && self.has_clusters()
            {
                factor * ratio.powi(DISTORTION_EXPONENT)
            } else {
                factor
            },
            is_rare_topic,
        }
    }

    /// Returns the multiple of the probe budget that `query` needs. `lists` start with its nearest
    /// `NEAR_LIST_COUNT`, and end with the `EXACT_PREFIX_LEN`-th. If those are about equally near, its
    /// neighbors are spread over many lists.
    pub(super) fn compute_contrast_factor(&self, query: &Query, lists: &[ScoredList]) -> f32 {
        // The ranking is approximate, so a contrast can be negative.
        let contrast = self.compute_contrast(query, lists, 0.0).max(0.0);
        let ratio = (self.get_typical_contrast() + CONTRAST_NOISE) / (contrast + CONTRAST_NOISE);
        match ratio.powf(CONTRAST_EXPONENT) {
            factor if factor.is_nan() => 1.0,
            factor => factor.min(MAX_DIFFICULTY),
        }
    }

    /// Returns the squared distance between `query` and a centroid. The query of a dot product takes the
    /// length of a typical vector of that list.
    pub(super) fn compute_distortion(&self, query: &Query, centroid: ScoredList) -> f32 {
        if !query.is_dot {
            return query.tail_length.powi(2) - 2.0 * centroid.score;
        }
        let squared_length = self.table.lists.lengths[centroid.list as usize].powi(2);
        let vector_length = (squared_length + self.get_mean_distortion()).sqrt();
        let dot = vector_length * (centroid.score - query.zero_score);
        vector_length.powi(2) + squared_length - 2.0 * dot
    }

    /// Whether the nearest centroids of stored vectors are much nearer than the next ones.
    pub(super) fn has_clusters(&self) -> bool {
        self.get_typical_contrast() >= MIN_CLUSTERED_CONTRAST
    }

    fn get_typical_contrast(&self) -> f32 {
        *(self.typical_contrast).get_or_init(|| self.estimate_typical_contrast())
    }

    /// Returns the logarithm of the squared distance of the last of `lists`, divided by the mean of the
    /// first `NEAR_LIST_COUNT`. `added_distance` is added to half of each.
    fn compute_contrast(&self, query: &Query, lists: &[ScoredList], added_distance: f32) -> f32 {
        // A rank is minus half a squared distance, or else a cosine.
        let max_rank = f32::from(query.has_similar_lengths);
        let compute_distance = |&ScoredList { list, score }: &ScoredList| {
            let length = self.table.lists.lengths[list as usize];
            max_rank - query.to_centroid_rank(score, length) + added_distance
        };
        let near_sum: f32 = lists[..NEAR_LIST_COUNT].iter().map(compute_distance).sum();
        (compute_distance(&lists[lists.len() - 1]) * NEAR_LIST_COUNT as f32 / near_sum).ln()
    }

    /// Returns the median contrast of stored vectors. A codebook has none of those, so a centroid
    /// among the other centroids stands in for each.
    fn estimate_typical_contrast(&self) -> f32 {
        let list_count = self.count_ranked_lists();
        let added_distance = 0.5 * ADDED_DISTORTION_FRACTION * self.get_mean_distortion();
        let lists = (0..list_count).step_by(list_count.div_ceil(SAMPLED_CENTROID_COUNT));
        let mut contrasts = Vec::from_iter(lists.map(|list| {
            let query = Query::from_point(self.table.lists.vectors.decode_vector(list));
            let lists = ListRanker::new(&self.table, &query).take_lists(1 + EXACT_PREFIX_LEN);
            self.compute_contrast(&query, &lists[1..], added_distance)
        }));
        let index = contrasts.len() / 2;
        *contrasts.select_nth_unstable_by(index, f32::total_cmp).1
    }
}
