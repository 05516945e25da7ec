//! Extra lists for the longest vectors of a `Dot` collection.
//!
//! Long vectors win dot products for queries of many directions, and they are far from every
//! centroid, so centroid scores do not find them. Their secondary list is therefore chosen by
//! length, and every search probes these lists in proportion to the others.

use liveshard_model::Distance;

use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::space::Query;

/// The fraction of all vectors that each length list holds together with the earlier ones.
const CUMULATIVE_FRACTIONS: [f32; 6] = [0.0005, 0.0015, 0.004, 0.01, 0.025, 0.06];

/// The fraction of all vectors that a search scans by length is at most this multiple of the
/// fraction of lists that it probes. See `journal/decisions/vector-rare-topics.md`.
const PROBED_FRACTION_FACTOR: f32 = 16.0;

/// The relative difference up to which lengths count as alike. The 8-bit sample alone causes more
/// than half of it.
pub fn compute_length_tolerance(dimension: usize) -> f32 {
    0.03 / (dimension as f32).sqrt()
}

/// The squared length above which a vector belongs to each length list, in descending order.
/// If the lengths are all alike, one list holds the few longer vectors and those written later.
pub fn compute_length_thresholds(mut squared_lengths: Vec<f32>, dimension: usize) -> Vec<f32> {
    squared_lengths.sort_unstable_by(|left, right| right.total_cmp(left));
    let get_quantile =
        |fraction: f32| squared_lengths[(fraction * squared_lengths.len() as f32) as usize];
    let max_ratio = 1.0 + 2.0 * compute_length_tolerance(dimension);
    if get_quantile(0.01) > max_ratio * get_quantile(0.5) {
        CUMULATIVE_FRACTIONS.map(get_quantile).to_vec()
    } else {
        vec![max_ratio * get_quantile(0.5)]
    }
}

impl Codebook {
    /// Whether the codebook predates cluster version 3, and has no list for vectors longer than its sample.
    pub fn lacks_length_list(&self) -> bool {
        self.space.params.distance == Distance::Dot && self.length_thresholds.is_empty()
    }

    /// Every longer vector is in a length list.
    pub(crate) fn get_max_ordinary_length(&self) -> f32 {
        (self.length_thresholds.last()).map_or(f32::INFINITY, |threshold| threshold.sqrt())
    }

    pub(crate) fn iterate_length_lists(&self) -> impl Iterator<Item = ListId> {
        let list_count = self.get_list_count() as ListId;
        list_count - self.length_thresholds.len() as ListId..list_count
    }

    pub(crate) fn find_length_list(&self, squared_length: f32) -> Option<ListId> {
        let mut lists = self.iterate_length_lists().zip(&self.length_thresholds);
        lists.find_map(|(list, &threshold)| (squared_length > threshold).then_some(list))
    }

    /// The length lists that a search of `probe_count` lists includes.
    pub(crate) fn select_length_lists(&self, query: &Query, probe_count: usize) -> Vec<ScoredList> {
        let probed_fraction = probe_count as f32 / self.get_list_count() as f32;
        let count = CUMULATIVE_FRACTIONS
            .partition_point(|&fraction| fraction <= PROBED_FRACTION_FACTOR * probed_fraction);
        let mut lists: Vec<_> = self
            .iterate_length_lists()
            .take(count.max(1))
            .map(|list| ScoredList { list, score: 0.0 })
            .collect();
        self.table.lists.compute_scores(query, &mut lists);
        lists
    }
}
