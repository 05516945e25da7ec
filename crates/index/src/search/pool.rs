//! The rows that may still be among the best, shared by all segments of a request.

mod copies;

use std::collections::hash_map::Entry;
use std::ops::Range;

use liveshard_rows::{Row, retain_branchless};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Effort;
use super::sources::Sources;
use crate::selection::{find_nth_highest, from_sort_key, to_sort_key};
use crate::space::Query;

/// How many rows beyond the limit the convergence sample has.
pub const EXTRA_SAMPLE_COUNT: usize = 40;

/// Smaller limits search like this one, since fewer rows give no usable statistics.
const MIN_PROBED_LIMIT: usize = 10;

/// With a higher `Pool::depth_correction`, data without structure could look converged.
const MAX_DEPTH_CORRECTION: f32 = 3.0;

/// A late fraction this high shows that the query's neighbors are spread over most lists. Its best
/// rows are then found almost as late as the sample, which limits the depth correction to that of
/// a top-10 search of all shards. See `journal/decisions/vector-rare-topics.md`.
const DIFFUSE_LATE_FRACTION: f32 = 0.35;
const MAX_DIFFUSE_DEPTH_CORRECTION: f32 = 1.9;

/// Limits the weight of one close match in `Pool::sample_lead`.
const MAX_LEAD: f32 = 6.0;

/// The fitted terms of `Pool::selection_bias`. See `journal/decisions/vector-error-bounds.md`.
const COVERED_SELECTION_BIAS: f32 = 1.15;
const SELECTION_BIAS_FACTOR: f32 = 1.3;
/// With the margins, this exceeds the largest error among billions of estimates.
const MAX_SELECTION_BIAS: f32 = 6.0;
/// The deviation of a query with a long tail is mostly an omitted term, which inflates no estimate.
const MAX_LONG_TAIL_SELECTION_BIAS: f32 = 0.8;

#[derive(Clone, Copy)]
pub struct Estimate {
    /// Finite.
    pub score: f32,
    /// The standard deviation of `score`. Finite.
    pub deviation: f32,
    pub source_index: u32,
    pub row: Row,
    /// The first probe that found the row.
    pub probe_index: u32,
    /// Whether an earlier row of the pool has the same vector. See `limit_duplicates`.
    pub is_duplicate: bool,
}

impl Estimate {
    fn get_row_key(&self) -> (u32, Row) {
        (self.source_index, self.row)
    }

    /// Equal for the copies of a vector.
    fn get_copy_key(&self) -> (u32, u32) {
        (self.score.to_bits(), self.deviation.to_bits())
    }

    /// Averages the estimates from a row's two lists, whose errors are almost independent.
    fn merge_estimate(&mut self, other: &Self) {
        // A fixed order gives the copies of a vector the same rounding errors.
        let mut estimates = [*self, *other];
        estimates.sort_unstable_by_key(Self::get_copy_key);
        let [first, second] = estimates;
        let ratio = first.deviation / second.deviation.max(f32::MIN_POSITIVE);
        let weight = (1.0 + ratio * ratio).recip();
        self.score = weight * first.score + (1.0 - weight) * second.score;
        self.deviation = first.deviation * weight.sqrt();
        self.probe_index = self.probe_index.min(other.probe_index);
    }
}

/// The standard deviation of the sum of two independent errors, within 8%. Unlike the exact
/// formula, this has no squares that could overflow or underflow.
#[inline(always)]
pub fn combine_deviations(left: f32, right: f32) -> f32 {
    0.65 * (left + right) + 0.35 * (left - right).abs()
}

pub struct Pool<'a> {
    sources: &'a Sources<'a>,
    pub estimates: Vec<Estimate>,
    pub effort: Effort,
    /// Whether estimates are refined before they are added. That costs more per row, but where
    /// thousands of 1-bit estimates overlap, it raises the thresholds enough to reject most of them.
    pub is_refined: bool,
    /// The mean by which the sample's scores exceed `sample_threshold`, in standard deviations.
    pub sample_lead: f32,
    /// The mean standard deviation of the sample's scores.
    pub sample_deviation: f32,
    /// The best estimates tend to be those with the largest errors. This many standard deviations
    /// are subtracted from the lower bounds, for the part of that which the margins do not cover.
    selection_bias: f32,
    limit: usize,
    query: &'a Query,
    /// How many of the best rows decide whether probing has converged. Exceeds `limit`.
    pub sample_count: usize,
    /// The part of the sample of a search of all shards that is expected in the searched shards.
    pub merged_sample_count: f32,
    /// The sample extends beyond the merged results, and more distant rows are found later. This is
    /// the expected ratio between the late fractions of the sample and of those results.
    depth_correction: f32,
    /// The `limit`-th best lower bound, as of the last `prune_estimates`.
    pub bound_threshold: f32,
    /// The `sample_count`-th best score of distinct vectors, as of the last `prune_estimates`.
    pub sample_threshold: f32,
    /// The lower of the two thresholds. A row whose upper bound is below it is rejected.
    pub min_upper_bound: f32,
    /// The probes with the second half of the codes of a planned search. Otherwise empty.
    pub late_probes: Range<usize>,
    /// Whether a planned search has found that the centroids do not describe the query.
    pub is_distant: bool,
    /// The length after the last `prune_estimates`.
    pruned_len: usize,
    /// The rows that `remove_surplus_copies` removed. Their other entries must not add them again.
    surplus_rows: FxHashSet<(u32, Row)>,
    /// Scratch space, used only for lookups.
    indexes: FxHashMap<(u32, u32), usize>,
}

impl<'a> Pool<'a> {
    /// The searched shards hold `row_share` of the rows that compete for `merged_limit` results.
    pub fn new(
        sources: &'a Sources<'a>,
        query: &'a Query,
        mut effort: Effort,
        limit: usize,
        merged_limit: usize,
        row_share: f32,
    ) -> Self {
        // With a small limit, a larger share of the results is close to the threshold.
        effort.confidence *= 1.0 + 0.3 / limit as f32;
        let extra_count = EXTRA_SAMPLE_COUNT as f32 * row_share.sqrt().max(0.5);
        let sample_count = limit.max(MIN_PROBED_LIMIT) + extra_count as usize;
        let merged_limit = merged_limit.max(MIN_PROBED_LIMIT) as f32;
        let depth_ratio = sample_count as f32 / (row_share * merged_limit);
        Self {
            sources,
            estimates: Vec::with_capacity(8 * sample_count.min(128)),
            effort,
            is_refined: false,
            sample_lead: MAX_LEAD,
            sample_deviation: 0.0,
            selection_bias: 0.0,
            limit,
            query,
            sample_count,
            merged_sample_count: row_share * (merged_limit + EXTRA_SAMPLE_COUNT as f32),
            depth_correction: depth_ratio.powf(0.4).min(MAX_DEPTH_CORRECTION),
            bound_threshold: f32::NEG_INFINITY,
            sample_threshold: f32::NEG_INFINITY,
            min_upper_bound: f32::NEG_INFINITY,
            late_probes: 0..0,
            is_distant: false,
            pruned_len: 0,
            surplus_rows: FxHashSet::default(),
            indexes: FxHashMap::with_capacity_and_hasher(
                4 * sample_count.min(112),
                Default::default(),
            ),
        }
    }

    /// Whether a row can be neither a candidate nor in the convergence sample. False for NaN.
    #[inline]
    pub fn is_rejected(&self, score: f32, deviation: f32) -> bool {
        (score + self.effort.compute_margin(score, deviation) < self.bound_threshold)
            & (score < self.sample_threshold)
    }

    pub fn add_estimates(&mut self, mut estimates: Vec<Estimate>) {
        if !self.surplus_rows.is_empty() {
            estimates.retain(|estimate| !self.surplus_rows.contains(&estimate.get_row_key()));
        }
        self.estimates
            .extend(estimates.into_iter().map(|mut estimate| {
                if !(estimate.score + estimate.deviation).is_finite() {
                    // The computation overflowed, so only the exact score can rank this row.
                    (estimate.score, estimate.deviation) = (0.0, f32::MAX);
                }
                estimate
            }));
        // Pruning takes time in proportion to the pool, which a hard query makes large.
        if self.estimates.len() > self.pruned_len + self.pruned_len / 4 {
            self.prune_estimates();
        }
    }

    /// Merges the estimates of each row, updates the thresholds and drops the rejected rows.
    pub fn prune_estimates(&mut self) {
        if self.estimates.len() == self.pruned_len {
            return;
        }
        self.merge_rows();
        self.limit_duplicates();
        let distinct_estimates = self
            .estimates
            .iter()
            .filter(|estimate| !estimate.is_duplicate);
        self.sample_threshold = find_nth_best(
            distinct_estimates.map(|estimate| estimate.score),
            self.sample_count,
        );
        self.measure_sample();
        let lower_bounds = self.estimates.iter().map(|estimate| {
            estimate.score.min(self.query.get_max_score())
                - self
                    .effort
                    .compute_margin(estimate.score, estimate.deviation)
                - self.selection_bias * estimate.deviation
        });
        self.bound_threshold = find_nth_best(lower_bounds, self.limit);
        self.min_upper_bound = self.bound_threshold.min(self.sample_threshold);
        let mut estimates = std::mem::take(&mut self.estimates);
        retain_branchless(&mut estimates, |estimate| {
            !self.is_rejected(estimate.score, estimate.deviation)
        });
        self.pruned_len = estimates.len();
        self.estimates = estimates;
    }

    pub fn has_limit_rows(&mut self) -> bool {
        self.prune_estimates();
        self.estimates.len() >= self.limit
    }

    fn merge_rows(&mut self) {
        self.indexes.clear();
        let mut len = 0;
        for index in 0..self.estimates.len() {
            let estimate = self.estimates[index];
            match self.indexes.entry(estimate.get_row_key()) {
                // Both entries of a row lead to the same refined estimate.
                Entry::Occupied(entry) if self.is_refined => {
                    let probe_index = &mut self.estimates[*entry.get()].probe_index;
                    *probe_index = estimate.probe_index.min(*probe_index);
                }
                Entry::Occupied(entry) => self.estimates[*entry.get()].merge_estimate(&estimate),
                Entry::Vacant(entry) => {
                    entry.insert(len);
                    self.estimates[len] = estimate;
                    len += 1;
                }
            }
        }
        self.estimates.truncate(len);
    }

    /// The fraction of the best rows that were first found at `late_probe_index` or later, as a
    /// multiple of `Effort::late_fraction`.
    pub fn compute_late_ratio(&mut self, late_probe_index: usize) -> f32 {
        self.prune_estimates();
        if self.sample_threshold == f32::NEG_INFINITY {
            return f32::INFINITY;
        }
        let is_late = |estimate: &&Estimate| {
            self.is_in_sample(estimate) && estimate.probe_index as usize >= late_probe_index
        };
        let late_count = self.estimates.iter().filter(is_late).count() as f32;
        let late_fraction = (late_count + 0.5) / self.sample_count as f32;
        if late_fraction >= DIFFUSE_LATE_FRACTION {
            self.depth_correction = self.depth_correction.min(MAX_DIFFUSE_DEPTH_CORRECTION);
        }
        late_fraction / (self.effort.late_fraction * self.depth_correction)
    }

    /// Updates `sample_lead`, `sample_deviation` and `selection_bias`.
    fn measure_sample(&mut self) {
        let (mut count, mut lead_sum, mut deviation_sum) = (0.0, 0.0, 0.0);
        for estimate in self
            .estimates
            .iter()
            .filter(|estimate| self.is_in_sample(estimate))
        {
            let lead = estimate.score - self.sample_threshold;
            count += 1.0;
            lead_sum += f64::from(lead.min(MAX_LEAD * estimate.deviation));
            deviation_sum += f64::from(estimate.deviation);
        }
        self.sample_lead = (lead_sum / deviation_sum) as f32;
        self.sample_deviation = (deviation_sum / count) as f32;
        // Tweedie's formula: where the density of estimates falls by a factor of e per `sample_lead`,
        // they exceed their scores by `1 / sample_lead`. `max` ignores the NaN of exact estimates.
        let bias = SELECTION_BIAS_FACTOR * (self.sample_lead.recip() - COVERED_SELECTION_BIAS);
        let max_bias = if self.query.tail_weights.has_long_tail() {
            MAX_LONG_TAIL_SELECTION_BIAS
        } else {
            MAX_SELECTION_BIAS
        };
        self.selection_bias = self.selection_bias.max(bias).min(max_bias);
    }

    fn is_in_sample(&self, estimate: &Estimate) -> bool {
        estimate.score >= self.sample_threshold && !estimate.is_duplicate
    }

    /// The best `count` rows with distinct vectors. Requires `prune_estimates`.
    pub fn list_best_estimates(&self, count: usize) -> Vec<Estimate> {
        let mut estimates = Vec::from_iter(
            (self.estimates.iter().copied()).filter(|estimate| self.is_in_sample(estimate)),
        );
        estimates.sort_unstable_by_key(|estimate| {
            (!to_sort_key(estimate.score), estimate.get_copy_key())
        });
        estimates.truncate(count);
        estimates
    }

    /// Empties the pool and returns the rows that may be among the best `limit`.
    pub fn take_best_estimates(&mut self) -> Vec<Estimate> {
        self.prune_estimates();
        let mut estimates = std::mem::take(&mut self.estimates);
        self.sample_threshold = f32::INFINITY;
        estimates.retain(|estimate| !self.is_rejected(estimate.score, estimate.deviation));
        (self.bound_threshold, self.sample_threshold) = (f32::NEG_INFINITY, f32::NEG_INFINITY);
        self.pruned_len = 0;
        self.selection_bias = 0.0;
        estimates
    }
}

/// The `count`-th highest value, or negative infinity if there are fewer.
fn find_nth_best(values: impl Iterator<Item = f32>, count: usize) -> f32 {
    let mut keys = Vec::with_capacity(values.size_hint().1.unwrap_or(0));
    keys.extend(values.map(to_sort_key));
    if keys.len() < count {
        return f32::NEG_INFINITY;
    }
    from_sort_key(find_nth_highest(&mut keys, count))
}
