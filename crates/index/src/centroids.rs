//! The two-level centroid table: lists, and groups of nearby lists.

use std::ops::Range;

use liveshard_rows::prefetch_slice;
use serde::{Deserialize, Serialize};

use crate::codes::{CodeLayout, EntryTrailer, Residual, read_trailer};
use crate::kernels::{compute_dot, sum_selected};
use crate::space::{QuantizedVectors, Query};

pub type ListId = u16;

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
}

impl Centroids {
    fn from_vectors(vectors: &[f32], dimension: usize) -> Self {
        let vectors = QuantizedVectors::from_vectors(vectors, dimension);
        let squared_norms = (0..vectors.len())
            .map(|index| vectors.compute_dot(index, &vectors.decode_vector(index)))
            .collect();
        Self {
            vectors,
            squared_norms,
        }
    }

    fn has_valid_sizes(&self, dimension: usize) -> bool {
        self.vectors.has_valid_sizes(dimension) && self.squared_norms.len() == self.vectors.len()
    }

    /// The squared distance between the query and a centroid with an exact score.
    pub fn compute_squared_distance(&self, query: &Query, list: ScoredList) -> f32 {
        let mut squared_distance = -2.0 * list.score;
        if query.is_dot {
            squared_distance += query.squared_norm + self.squared_norms[usize::from(list.list)];
        }
        squared_distance.abs()
    }

    /// Sets the exact score of each element of `lists`.
    pub fn compute_scores(&self, query: &Query, lists: &mut [ScoredList]) {
        let prefetch_distance = 4096_usize.div_ceil(query.values.len());
        for list in lists.iter().take(prefetch_distance) {
            prefetch_slice(self.vectors.get_levels(list.list.into()));
        }
        for index in 0..lists.len() {
            if let Some(later) = lists.get(index + prefetch_distance) {
                prefetch_slice(self.vectors.get_levels(later.list.into()));
            }
            let list = usize::from(lists[index].list);
            let mut score = self.vectors.compute_dot(list, &query.values);
            if !query.is_dot {
                score -= 0.5 * (query.squared_norm + self.squared_norms[list]);
            }
            lists[index].score = score;
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CentroidTable {
    pub lists: Centroids,
    pub groups: Centroids,
    /// The lists of each group. None is empty.
    group_lists: Vec<Range<usize>>,
    /// For each grouped list, the entry of its centroid relative to that of its group.
    entries: Vec<u8>,
    /// What a dot product query adds to the Euclidean bias of each entry.
    dot_biases: Vec<f32>,
}

impl CentroidTable {
    /// Each element of `groups` holds the concatenated centroids of one group.
    pub fn from_groups(groups: &[Vec<f32>], dimension: usize) -> Self {
        let groups: Vec<&[f32]> = groups
            .iter()
            .map(Vec::as_slice)
            .filter(|group| !group.is_empty())
            .collect();
        let means: Vec<f32> = groups
            .iter()
            .flat_map(|group| compute_mean(group.chunks_exact(dimension)))
            .collect();
        let mut table = Self {
            lists: Centroids::from_vectors(&groups.concat(), dimension),
            groups: Centroids::from_vectors(&means, dimension),
            group_lists: Vec::new(),
            entries: Vec::new(),
            dot_biases: Vec::new(),
        };
        assert!(table.get_list_count() <= usize::from(ListId::MAX));
        for (group, centroids) in groups.iter().enumerate() {
            let start = table.dot_biases.len();
            let lists = start..start + centroids.len() / dimension;
            for list in lists.clone() {
                let residual = Residual::new(
                    &table.lists.vectors.decode_vector(list),
                    table.groups.vectors.decode_vector(group),
                );
                residual.append_entry(&mut table.entries);
                table
                    .dot_biases
                    .push(compute_dot(&residual.values, &residual.anchor) - residual.anchor_score);
            }
            table.group_lists.push(lists);
        }
        table
    }

    /// Appends lists that `ListRanker` never yields, with their centroids at the center.
    pub fn add_ungrouped_lists(&mut self, count: usize) {
        let dimension = self.lists.vectors.get_levels(0).len();
        self.lists
            .vectors
            .push_vectors(&vec![0.0; count * dimension]);
        self.lists
            .squared_norms
            .resize(self.lists.vectors.len(), 0.0);
    }

    pub fn has_valid_sizes(&self, dimension: usize, ungrouped_count: usize) -> bool {
        let layout = CodeLayout {
            padded_dimension: dimension as u32,
        };
        let grouped_count = self.dot_biases.len();
        let covered_count = self.group_lists.iter().try_fold(0, |start, lists| {
            (lists.start == start && !lists.is_empty()).then_some(lists.end)
        });
        self.lists.has_valid_sizes(dimension)
            && self.groups.has_valid_sizes(dimension)
            && self.groups.vectors.len() == self.group_lists.len()
            && covered_count == Some(grouped_count)
            && grouped_count >= 2
            && self.get_list_count() == grouped_count + ungrouped_count
            && self.get_list_count() <= usize::from(ListId::MAX)
            && self.entries.len() == grouped_count * layout.get_entry_bytes()
    }

    pub fn get_list_count(&self) -> usize {
        self.lists.vectors.len()
    }

    /// Returns all groups in the order of their lists, with exact scores.
    pub fn score_groups(&self, query: &Query) -> Vec<ScoredList> {
        let mut groups: Vec<_> = (0..self.groups.vectors.len() as ListId)
            .map(|list| ScoredList { list, score: 0.0 })
            .collect();
        self.groups.compute_scores(query, &mut groups);
        groups
    }

    /// The `EntryTrailer::scale` of the 1-bit code of a grouped list.
    #[inline]
    pub fn get_code_scale(&self, list: ListId) -> f32 {
        let entry_bytes = self.lists.vectors.get_levels(0).len() / 8 + size_of::<EntryTrailer>();
        read_trailer::<EntryTrailer>(&self.entries[..(usize::from(list) + 1) * entry_bytes]).scale
    }

    /// Appends the lists of `group`, with scores estimated from their 1-bit codes.
    pub fn estimate_scores(&self, query: &Query, group: ScoredList, output: &mut Vec<ScoredList>) {
        const BATCH_LEN: usize = 32;
        let entry_bytes = self.entries.len() / self.dot_biases.len();
        let lists = &self.group_lists[usize::from(group.list)];
        for start in lists.clone().step_by(BATCH_LEN) {
            let len = BATCH_LEN.min(lists.end - start);
            let entries = &mut [&[][..]; BATCH_LEN][..len];
            for (entry, bytes) in entries
                .iter_mut()
                .zip(self.entries[start * entry_bytes..].chunks(entry_bytes))
            {
                *entry = bytes;
            }
            let sums = &mut [0; BATCH_LEN][..len];
            sum_selected(&query.levels, entries, sums);
            output.extend((0..len).map(|index| {
                let EntryTrailer {
                    scale, mut bias, ..
                } = read_trailer(entries[index]);
                if query.is_dot {
                    bias += self.dot_biases[start + index];
                }
                ScoredList {
                    list: (start + index) as ListId,
                    score: group.score + scale * query.to_sign_dot(sums[index]) + bias,
                }
            }));
        }
    }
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
