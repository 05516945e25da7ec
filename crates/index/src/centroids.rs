//! The two-level centroid table: lists, and groups of nearby lists.

use std::ops::Range;

use liveshard_rows::{prefetch_pages, prefetch_slice, run_vectorized};
use serde::{Deserialize, Serialize};

use crate::codes::{MAX_WIDE_LIST_COUNT, Residual};
use crate::kernels::{RecordBatch, compute_dot, compute_squared_distance, sum_selected};
use crate::selection::{sort_by_keys, to_sort_key};
use crate::space::{QuantizedVectors, Query};
use crate::tolerance::is_within_tolerance;

/// Codebooks and probe plans store it as a varint. For codes and segments, see `CodeLayout`.
pub type ListId = u32;

/// Only a codebook of more than 65,535 lists has more groups.
const MAX_SCORED_GROUP_COUNT: usize = 1200;

/// A list, or a group of lists, with the score of its centroid.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScoredList {
    pub list: ListId,
    pub score: f32,
}

/// The 8-bit form defines each centroid: residuals are relative to it, so rounding adds no error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Centroids {
    pub vectors: QuantizedVectors,
    squared_norms: Vec<f32>,
    /// The distance of each centroid from `Space::origin`.
    pub lengths: Vec<f32>,
}

impl Centroids {
    fn new(vectors: QuantizedVectors, origin: &[f32]) -> Self {
        let (squared_norms, lengths) = compute_norms(&vectors, origin);
        Self {
            vectors,
            squared_norms,
            lengths,
        }
    }

    fn has_valid_sizes(&self, dimension: usize) -> bool {
        self.vectors.has_valid_sizes(dimension)
            && self.squared_norms.len() == self.vectors.len()
            && self.lengths.len() == self.vectors.len()
    }

    fn is_consistent(&self, origin: &[f32]) -> bool {
        let (squared_norms, lengths) = compute_norms(&self.vectors, origin);
        (self.squared_norms.iter().zip(squared_norms))
            .chain(self.lengths.iter().zip(lengths))
            .all(|(&actual, expected)| is_within_tolerance(actual, expected, expected))
    }

    /// Codes relative to `group` are anchored at this multiple of its centroid. A dot product query
    /// has unit length whatever the scale of the data, so its anchor is the nearest multiple.
    #[inline(always)]
    fn compute_anchor_factor(&self, query: &Query, group: ScoredList) -> f32 {
        if !query.is_dot {
            return 1.0;
        }
        group.score / self.squared_norms[group.list as usize].max(f32::MIN_POSITIVE)
    }

    /// The squared distance between the query and the anchor of `group`, whose score is exact.
    pub fn compute_anchor_squared_distance(&self, query: &Query, group: ScoredList) -> f32 {
        if !query.is_dot {
            return 2.0 * group.score.abs();
        }
        let factor = self.compute_anchor_factor(query, group);
        let squared_norm = self.squared_norms[group.list as usize];
        (query.squared_norm + factor * (factor * squared_norm - 2.0 * group.score)).abs()
    }

    /// The sort key of the rank of a centroid.
    #[inline(always)]
    fn compute_rank_key(&self, query: &Query, list: ScoredList) -> i32 {
        to_sort_key(query.to_centroid_rank(list.score, self.lengths[list.list as usize]))
    }

    /// Sorts `lists` by rank, best last.
    pub fn sort_by_rank(&self, query: &Query, lists: &[ScoredList]) -> Vec<ScoredList> {
        let keys = lists.iter().map(|&list| self.compute_rank_key(query, list));
        sort_by_keys(lists, &Vec::from_iter(keys))
    }

    pub fn score_lists(
        &self,
        query: &Query,
        lists: impl Iterator<Item = ListId>,
    ) -> Vec<ScoredList> {
        let mut lists = Vec::from_iter(lists.map(|list| ScoredList { list, score: 0.0 }));
        self.compute_scores(query, &mut lists);
        lists
    }

    /// Sets the exact score of each element of `lists`.
    pub fn compute_scores(&self, query: &Query, lists: &mut [ScoredList]) {
        if lists.is_empty() {
            return;
        }
        let indexes = lists.iter().map(|scored| scored.list as usize);
        if !query.is_dot {
            prefetch_pages(
                indexes
                    .clone()
                    .map(|index| &raw const self.squared_norms[index]),
            );
        }
        let dots = self.vectors.compute_dots(indexes, &query.fine_vector);
        for (scored, dot) in lists.iter_mut().zip(dots) {
            scored.score = dot;
            if !query.is_dot {
                scored.score -=
                    0.5 * (query.squared_norm + self.squared_norms[scored.list as usize]);
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CentroidTable {
    pub lists: Centroids,
    pub groups: Centroids,
    /// The lists of each group. None is empty.
    group_lists: Vec<Range<usize>>,
    /// The group of each grouped list.
    list_groups: Vec<ListId>,
    /// For each grouped list, the sign code of its centroid relative to that of its group.
    codes: Vec<u8>,
    code_scales: Vec<f32>,
    /// For Euclidean queries, then for dot product queries. The latter are linear in the anchor.
    code_biases: [Vec<f32>; 2],
    /// Has the centroids of `groups` as its lists, if they are too many to score exactly.
    #[serde(skip)]
    pub group_table: Option<Box<CentroidTable>>,
}

impl CentroidTable {
    /// Holds the lists that no group centroid represents, such as those of a rare topic. Its score
    /// says nothing about theirs, so every ranking estimates them.
    pub const OUTLIER_GROUP: ListId = 0;

    /// Each element of `groups` holds the concatenated centroids of one group.
    pub fn from_groups(groups: impl IntoIterator<Item: AsRef<[f32]>>, origin: &[f32]) -> Self {
        let dimension = origin.len();
        let mut lists = QuantizedVectors::from_vectors(&[], dimension);
        let (mut means, mut group_lists) = (Vec::new(), Vec::new());
        for centroids in groups {
            let (centroids, start) = (centroids.as_ref(), lists.len());
            if !centroids.is_empty() {
                lists.push_vectors(centroids);
                means.extend(compute_mean(centroids.chunks_exact(dimension)));
                group_lists.push(start..lists.len());
            }
        }
        assert!(lists.len() <= MAX_WIDE_LIST_COUNT);
        let mut table = Self {
            lists: Centroids::new(lists, origin),
            groups: Centroids::new(QuantizedVectors::from_vectors(&means, dimension), origin),
            group_lists,
            list_groups: Vec::new(),
            codes: Vec::new(),
            code_scales: Vec::new(),
            code_biases: Default::default(),
            group_table: None,
        };
        for group in 0..table.group_lists.len() {
            for list in table.group_lists[group].clone() {
                let residual = table.compute_residual(list, group);
                let (scale, biases) = append_list_code(&residual, &mut table.codes);
                table.list_groups.push(group as ListId);
                table.code_scales.push(scale);
                table.code_biases[0].push(biases[0]);
                table.code_biases[1].push(biases[1]);
            }
        }
        table.derive_group_table(origin);
        table
    }

    /// Requires `has_valid_sizes`.
    pub fn derive_group_table(&mut self, origin: &[f32]) {
        let vectors = &self.groups.vectors;
        if vectors.len() > MAX_SCORED_GROUP_COUNT {
            let centroids = (0..vectors.len()).flat_map(|group| vectors.decode_vector(group));
            let table = Self::from_groups(vec![Vec::from_iter(centroids)], origin);
            self.group_table = Some(Box::new(table));
        }
    }

    fn compute_residual(&self, list: usize, group: usize) -> Residual {
        Residual::new(
            &self.lists.vectors.decode_vector(list),
            self.groups.vectors.decode_vector(group),
        )
    }

    /// Whether all fields match the centroids of the lists. Requires `has_valid_sizes`.
    pub fn is_consistent(&self, origin: &[f32]) -> bool {
        self.lists.is_consistent(origin)
            && self.groups.is_consistent(origin)
            && self.group_lists.iter().enumerate().all(|(group, lists)| {
                self.is_mean_of_lists(group)
                    && lists
                        .clone()
                        .all(|list| self.has_consistent_code(list, group))
            })
    }

    /// The mean was computed before the centroids were rounded to their steps.
    fn is_mean_of_lists(&self, group: usize) -> bool {
        let (lists, vectors) = (self.group_lists[group].clone(), &self.lists.vectors);
        let max_step =
            (lists.clone().map(|list| vectors.get_step(list))).fold(f32::MIN_POSITIVE, f32::max);
        let tolerance = max_step + self.groups.vectors.get_step(group);
        let mean = compute_mean(lists.map(|list| vectors.decode_vector(list)));
        (self.groups.vectors.decode_vector(group).iter().zip(mean))
            .all(|(actual, expected)| (actual - expected).abs() <= tolerance)
    }

    fn has_consistent_code(&self, list: usize, group: usize) -> bool {
        let (residual, mut code) = (self.compute_residual(list, group), Vec::new());
        let (scale, biases) = append_list_code(&residual, &mut code);
        let max_code_dot =
            (residual.values.len() as f32).sqrt() * self.groups.squared_norms[group].sqrt();
        let bias_magnitude = residual.squared_norm + scale * max_code_dot;
        self.list_groups[list] as usize == group
            && self.codes[list * code.len()..][..code.len()] == code
            && is_within_tolerance(self.code_scales[list], scale, scale)
            && (self.code_biases.iter().zip(biases)).all(|(actual, expected)| {
                is_within_tolerance(actual[list], expected, bias_magnitude)
            })
    }

    /// Appends lists that `ListRanker` never yields, with their centroids at the center.
    pub fn add_ungrouped_lists(&mut self, count: usize, origin: &[f32]) {
        let Centroids {
            vectors,
            squared_norms,
            lengths,
        } = &mut self.lists;
        vectors.push_vectors(&vec![0.0; count * origin.len()]);
        squared_norms.resize(vectors.len(), 0.0);
        lengths.resize(vectors.len(), compute_dot(origin, origin).sqrt());
    }

    pub fn has_valid_sizes(&self, dimension: usize, ungrouped_count: usize) -> bool {
        let grouped_count = self.list_groups.len();
        let covered_count = self.group_lists.iter().try_fold(0, |start, lists| {
            (lists.start == start && !lists.is_empty()).then_some(lists.end)
        });
        self.lists.has_valid_sizes(dimension)
            && self.groups.has_valid_sizes(dimension)
            && self.groups.vectors.len() == self.group_lists.len()
            && covered_count == Some(grouped_count)
            && grouped_count >= 2
            && self.get_list_count() == grouped_count + ungrouped_count
            && self.get_list_count() <= MAX_WIDE_LIST_COUNT
            && self.codes.len() == grouped_count * dimension / 8
            && self.code_scales.len() == grouped_count
            && self
                .code_biases
                .iter()
                .all(|biases| biases.len() == grouped_count)
            && self
                .list_groups
                .iter()
                .all(|&group| (group as usize) < self.group_lists.len())
    }

    pub fn get_list_count(&self) -> usize {
        self.lists.vectors.len()
    }

    /// Returns all groups in the order of their lists, with exact scores.
    pub fn score_groups(&self, query: &Query) -> Vec<ScoredList> {
        (self.groups).score_lists(query, 0..self.groups.vectors.len() as ListId)
    }

    #[inline]
    pub fn get_group_lists(&self, group: ListId) -> Range<usize> {
        self.group_lists[group as usize].clone()
    }

    /// Returns `None` for an ungrouped list.
    #[inline]
    pub fn get_list_group(&self, list: ListId) -> Option<ListId> {
        self.list_groups.get(list as usize).copied()
    }

    /// The scale of the sign code of each grouped list.
    pub fn get_code_scales(&self) -> &[f32] {
        &self.code_scales
    }

    /// The scores of all lists of `groups`, estimated from their sign codes.
    pub fn estimate_group_members(&self, query: &Query, groups: &[ScoredList]) -> Vec<f32> {
        let ranges = groups.iter().map(|group| self.get_group_lists(group.list));
        let list_count = ranges.clone().map(|lists| lists.len()).sum();
        let mut batch = RecordBatch::new(query.levels.len() / 8, list_count + 8);
        let (mut sums, mut scores) = (vec![0; list_count], vec![0.0; list_count]);
        let biases = &self.code_biases[usize::from(query.is_dot)];
        run_vectorized(
            #[inline(always)]
            || {
                for lists in ranges.clone() {
                    prefetch_slice(&self.code_scales[lists.clone()]);
                    prefetch_slice(&biases[lists.clone()]);
                    batch.push_records(&self.codes, lists);
                }
                sum_selected(&query.levels, &batch, 0, &mut sums);
                let mut start = 0;
                for (group, lists) in groups.iter().zip(ranges) {
                    let len = lists.len();
                    let (scales, biases) = (
                        &self.code_scales[lists.start..][..len],
                        &biases[lists.start..][..len],
                    );
                    let (sums, scores) = (&sums[start..][..len], &mut scores[start..][..len]);
                    let anchor_factor = self.groups.compute_anchor_factor(query, *group);
                    for index in 0..len {
                        scores[index] = group.score
                            + scales[index] * query.to_sign_dot(sums[index])
                            + anchor_factor * biases[index];
                    }
                    start += len;
                }
            },
        );
        scores
    }

    /// The scores of `lists`, estimated likewise. `groups` has the group of each.
    pub fn estimate_lists(
        &self,
        query: &Query,
        lists: &[ListId],
        groups: impl Iterator<Item = ScoredList>,
    ) -> Vec<f32> {
        let mut batch = RecordBatch::new(query.levels.len() / 8, lists.len());
        for &list in lists {
            batch.push_record(&self.codes, list as usize);
        }
        let mut sums = vec![0; lists.len()];
        sum_selected(&query.levels, &batch, 0, &mut sums);
        let biases = &self.code_biases[usize::from(query.is_dot)];
        let estimate_score = |((&list, sum), group): ((&ListId, i32), ScoredList)| {
            group.score
                + self.code_scales[list as usize] * query.to_sign_dot(sum)
                + self.groups.compute_anchor_factor(query, group) * biases[list as usize]
        };
        lists
            .iter()
            .zip(sums)
            .zip(groups)
            .map(estimate_score)
            .collect()
    }
}

/// Returns `Centroids::squared_norms` and `Centroids::lengths`.
fn compute_norms(vectors: &QuantizedVectors, origin: &[f32]) -> (Vec<f32>, Vec<f32>) {
    (0..vectors.len())
        .map(|index| vectors.decode_vector(index))
        .map(|vector| {
            (
                compute_dot(&vector, &vector),
                compute_squared_distance(&vector, origin).sqrt(),
            )
        })
        .unzip()
}

/// Appends the sign code of a list's `residual` to `codes`, and returns its scale and its biases.
fn append_list_code(residual: &Residual, codes: &mut Vec<u8>) -> (f32, [f32; 2]) {
    let factors = residual.append_sign_code(codes);
    let dot_offset = compute_dot(&residual.values, &residual.anchor) - residual.anchor_score;
    (factors.scale, [factors.bias, factors.bias + dot_offset])
}

/// The mean of at least one vector.
pub fn compute_mean(vectors: impl ExactSizeIterator<Item: AsRef<[f32]>>) -> Vec<f32> {
    let weight = (vectors.len() as f32).recip();
    let mut mean = Vec::new();
    for vector in vectors {
        mean.resize(vector.as_ref().len(), 0.0);
        for (sum, value) in mean.iter_mut().zip(vector.as_ref()) {
            *sum += weight * value;
        }
    }
    mean
}
