//! The centroid scores of the lists whose entries a search scans.

use std::hint::select_unpredictable;

use liveshard_rows::{extend_branchless, prefetch_address, retain_branchless, run_vectorized};

use super::probe_indexes::{NO_PROBE, ProbeIndexes};
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::codes::{CodeLayout, EntryTrailer, SIGN_CODE_VARIANCE};
use crate::space::Query;

/// The upper bound of an estimated centroid score uses this fraction of `Effort::confidence`.
const CENTROID_CONFIDENCE_FACTOR: f32 = 0.9;

/// A centroid within this many 8-bit steps of its group's differs from it by few levels. The signs
/// of that difference are not random, so only the worst-case error bounds its estimate.
const MIN_RANDOM_STEP_COUNT: f32 = 6.0;

/// Per dimension. The error of two parallel vectors is then within two standard deviations.
const PARALLEL_VARIANCE_FACTOR: f32 = 0.25;

/// The terms that the entries of one list share.
#[derive(Clone, Copy, Default)]
pub struct Probe {
    /// Includes `centroid_margin`.
    pub centroid_score: f32,
    /// Zero unless the centroid's score is estimated.
    pub centroid_margin: f32,
    /// The squared distance between the query and the anchor of the list's codes.
    pub anchor_squared_distance: f32,
    /// The standard deviation of an entry's estimate, divided by the entry's scale.
    pub unit_deviation: f32,
}

/// The terms that the estimated centroid scores of one group share.
#[derive(Clone, Copy)]
struct GroupProbe {
    group: ScoredList,
    /// The margins per unit of code scale.
    random_margin: f32,
    worst_margin: f32,
    min_random_scale: f32,
}

impl GroupProbe {
    #[inline(always)]
    fn compute_margin(self, code_scale: f32) -> f32 {
        let is_near_group = code_scale < self.min_random_scale;
        code_scale * select_unpredictable(is_near_group, self.worst_margin, self.random_margin)
    }
}

pub struct ProbeTable<'a> {
    codebook: &'a Codebook,
    query: &'a Query,
    pub layout: CodeLayout,
    pub probes: Vec<Probe>,
    /// For each list, its index in `probes`.
    pub probe_indexes: ProbeIndexes,
    /// For each probe, whether its score is only an upper bound, from its tier or from the centroid's sign code.
    estimate_flags: Vec<bool>,
    /// The rank bound of each of the last probes, which await `score_new_probes`.
    unscored_bounds: Vec<f32>,
    /// Empty unless scores are estimated.
    groups: Vec<GroupProbe>,
    rounding_variance: f32,
}

impl<'a> ProbeTable<'a> {
    pub fn new(codebook: &'a Codebook, query: &'a Query) -> Self {
        Self {
            codebook,
            query,
            layout: codebook.get_layout(),
            probes: Vec::with_capacity(256),
            probe_indexes: ProbeIndexes::new(codebook.get_list_count()),
            estimate_flags: Vec::with_capacity(256),
            unscored_bounds: Vec::new(),
            groups: Vec::new(),
            rounding_variance: query.get_rounding_variance(),
        }
    }

    #[inline(always)]
    pub fn get_probe(&self, list: ListId) -> Probe {
        self.probes[self.probe_indexes.get_index(list) as usize]
    }

    pub fn find_probe_index(&self, list: ListId) -> Option<u32> {
        Some(self.probe_indexes.get_index(list)).filter(|&index| index != NO_PROBE)
    }

    /// The probe of an entry's list, with the entry's own distance from its anchor. The anchor of a
    /// vector that is longer than its centroid is shorter than any dot product query.
    #[inline(always)]
    pub fn get_entry_probe(&self, entry: EntryTrailer) -> Probe {
        self.adapt_to_entry(self.get_probe(entry.get_list(self.layout)), entry)
    }

    /// Like `get_entry_probe`, but scores the lists that have no exact probe. It adds none for them, since
    /// later rounds would then omit them.
    pub fn list_entry_probes(&self, entries: &[EntryTrailer]) -> Vec<Probe> {
        let centroids = &self.codebook.table.lists;
        let lists = (entries.iter().map(|entry| entry.get_list(self.layout))).filter(|&list| {
            (self.find_probe_index(list)).is_none_or(|index| self.estimate_flags[index as usize])
        });
        let missing_lists = centroids.score_lists(self.query, lists);
        let mut missing_lists = missing_lists.iter().peekable();
        let find_probe = |&entry: &EntryTrailer| {
            let list = entry.get_list(self.layout);
            let probe = match missing_lists.next_if(|scored| scored.list == list) {
                Some(scored) => {
                    self.create_probe(scored.score, &centroids.lengths[list as usize], 0.0)
                }
                None => self.get_probe(list),
            };
            self.adapt_to_entry(probe, entry)
        };
        entries.iter().map(find_probe).collect()
    }

    #[inline(always)]
    fn adapt_to_entry(&self, mut probe: Probe, entry: EntryTrailer) -> Probe {
        if self.query.is_dot {
            let list = entry.get_list(self.layout);
            let ratio = entry.scale / self.codebook.table.lists.lengths[list as usize];
            // The squared length of the residual, relative to that of the centroid.
            let squared_ratio =
                (1.0 - SIGN_CODE_VARIANCE) * self.query.values.len() as f32 * ratio * ratio;
            // The anchor of a very long vector is the origin, at distance 1 from every query.
            probe.anchor_squared_distance =
                (probe.anchor_squared_distance).max((0.25 * squared_ratio).min(1.0));
            probe.unit_deviation = self.compute_unit_deviation(probe.anchor_squared_distance);
        }
        probe
    }

    #[inline(always)]
    fn compute_unit_deviation(&self, anchor_squared_distance: f32) -> f32 {
        let rounding_variance = self.compute_rounding_variance(anchor_squared_distance);
        (SIGN_CODE_VARIANCE * anchor_squared_distance + rounding_variance).sqrt()
    }

    /// `Query::get_rounding_variance` for the codes of one list. A query within one 8-bit step of the
    /// centroid is rounded toward it, so its rounding error is parallel to its neighbors' residuals.
    #[inline(always)]
    pub fn compute_rounding_variance(&self, anchor_squared_distance: f32) -> f32 {
        // The variance of a rounding error is a twelfth of the squared step.
        if anchor_squared_distance < 12.0 * self.rounding_variance {
            PARALLEL_VARIANCE_FACTOR * self.query.values.len() as f32 * self.rounding_variance
        } else {
            self.rounding_variance
        }
    }

    /// Prefetches what `add_probe` reads for each of `lists`.
    pub fn prefetch_lists(&self, lists: &[ScoredList]) {
        for scored in lists {
            self.probe_indexes.prefetch_index(scored.list);
            if self.query.is_dot {
                prefetch_address(&self.codebook.table.lists.lengths[scored.list as usize]);
            }
        }
    }

    /// Returns false if the list, whose score is exact, already has a probe.
    pub fn add_probe(&mut self, list: ScoredList) -> bool {
        let is_new = self.reserve_probe(list.list, false);
        if is_new {
            self.set_probe(list, 0.0);
        }
        is_new
    }

    /// Adds a probe for each of `lists` that has none, and appends those lists to `added_lists`. Their
    /// entries must not be scanned before `score_new_probes`.
    pub fn add_unscored_probes(
        &mut self,
        lists: &[ListId],
        rank_bounds: &[f32],
        added_lists: &mut Vec<ListId>,
    ) {
        let new_lists = self.probe_indexes.insert_lists(lists);
        added_lists.extend_from_slice(new_lists);
        if new_lists.len() == lists.len() {
            self.unscored_bounds.extend_from_slice(rank_bounds);
        } else {
            let mut remaining_lists = new_lists.iter().peekable();
            let bounds = (lists.iter().zip(rank_bounds))
                .filter_map(|(list, bound)| remaining_lists.next_if_eq(&list).and(Some(bound)));
            self.unscored_bounds.extend(bounds);
        }
        let probe_count = self.probes.len() + new_lists.len();
        self.probes.resize(probe_count, Probe::default());
        self.estimate_flags.resize(probe_count, true);
    }

    /// Gives a score or its upper bound to each probe from `add_unscored_probes` whose index passes
    /// `has_entries`. A filter leaves most lists empty, and those never need one.
    pub fn score_new_probes(&mut self, has_entries: impl Fn(usize) -> bool) {
        if self.unscored_bounds.is_empty() {
            return;
        }
        let indexes = self.probes.len() - self.unscored_bounds.len()..self.probes.len();
        let lists = &self.probe_indexes.get_lists()[indexes.clone()];
        let unscored_probes = (lists.iter().zip(indexes).zip(&self.unscored_bounds))
            .map(|((&list, index), &bound)| ((list, index as u32, bound), has_entries(index)));
        let mut probes = Vec::new();
        extend_branchless(&mut probes, unscored_probes);
        self.unscored_bounds.clear();
        let lengths = &self.codebook.table.lists.lengths;
        (probes.iter()).for_each(|&(list, ..)| prefetch_address(&lengths[list as usize]));
        let unbounded_probes = probes.iter().filter(|probe| !probe.2.is_finite());
        self.score_exactly(unbounded_probes.map(|&(list, ..)| list));
        for &(list, index, rank_bound) in probes.iter().filter(|probe| probe.2.is_finite()) {
            let length = &lengths[list as usize];
            let score = self.query.to_centroid_score(rank_bound, *length);
            self.probes[index as usize] = self.create_probe(score, length, 0.0);
        }
    }

    #[inline(always)]
    fn reserve_probe(&mut self, list: ListId, is_estimate: bool) -> bool {
        let is_new = self.probe_indexes.insert_list(list);
        if is_new {
            self.probes.push(Probe::default());
            self.estimate_flags.push(is_estimate);
        }
        is_new
    }

    #[inline(always)]
    fn set_probe(&mut self, list: ScoredList, margin: f32) {
        let probe_index = self.probe_indexes.get_index(list.list);
        self.probes[probe_index as usize] = self.create_probe(
            list.score,
            &self.codebook.table.lists.lengths[list.list as usize],
            margin,
        );
    }

    /// Only a dot product query loads `centroid_length`.
    #[inline(always)]
    fn create_probe(&self, score: f32, centroid_length: &f32, margin: f32) -> Probe {
        let query = self.query;
        let (centroid_score, anchor_squared_distance) = if query.is_dot {
            // Anchors differ within a list. The centroid's direction approximates them.
            let cosine = (score - query.zero_score) / centroid_length.max(f32::MIN_POSITIVE);
            (score, 2.0 - 2.0 * cosine.clamp(-1.0, 1.0))
        } else {
            (
                score - 0.5 * query.tail_length * query.tail_length,
                2.0 * score.abs(),
            )
        };
        Probe {
            centroid_score: centroid_score + margin,
            centroid_margin: margin,
            anchor_squared_distance,
            unit_deviation: self.compute_unit_deviation(anchor_squared_distance),
        }
    }

    /// Prepares for `entry_count` primary entries of arbitrary lists, whose probes are estimated.
    pub fn enable_estimates(&mut self, entry_count: usize, confidence: f32) {
        assert!(self.probes.is_empty());
        let (table, query) = (&self.codebook.table, self.query);
        let groups = table.score_groups(query);
        let create_group_probe = |&group| {
            let squared_distance = table.groups.compute_anchor_squared_distance(query, group);
            let variance = SIGN_CODE_VARIANCE * squared_distance + query.get_rounding_variance();
            GroupProbe {
                group,
                random_margin: CENTROID_CONFIDENCE_FACTOR * confidence * variance.sqrt(),
                worst_margin: (query.values.len() as f32 * variance).sqrt(),
                min_random_scale: MIN_RANDOM_STEP_COUNT
                    * table.groups.vectors.get_step(group.list as usize),
            }
        };
        self.groups = groups.iter().map(create_group_probe).collect();
        // A list costs about three times as much on demand as in one pass over all lists.
        if 3 * entry_count < self.codebook.get_list_count() {
            self.probes.reserve(entry_count);
            self.estimate_flags.reserve(entry_count);
            return;
        }
        let scores = table.estimate_group_members(query, &groups);
        let mut probes = vec![Probe::default(); scores.len()];
        run_vectorized(
            #[inline(always)]
            || {
                for &group_probe in &self.groups {
                    let lists = table.get_group_lists(group_probe.group.list);
                    let (scores, scales) = (
                        &scores[lists.clone()],
                        &table.get_code_scales()[lists.clone()],
                    );
                    let lengths = &self.codebook.table.lists.lengths[lists.clone()];
                    for (index, probe) in probes[lists].iter_mut().enumerate() {
                        *probe = self.create_probe(
                            scores[index],
                            &lengths[index],
                            group_probe.compute_margin(scales[index]),
                        );
                    }
                }
            },
        );
        self.probe_indexes.insert_first_lists(probes.len());
        self.estimate_flags.resize(probes.len(), true);
        self.probes = probes;
        self.add_estimated_probes(scores.len() as ListId..self.codebook.get_list_count() as ListId);
    }

    pub fn is_estimating(&self) -> bool {
        !self.groups.is_empty()
    }

    /// Whether the lists of scanned entries must be passed to `add_estimated_probes`.
    pub fn is_estimating_on_demand(&self) -> bool {
        self.is_estimating() && self.probes.len() < self.codebook.get_list_count()
    }

    /// Adds a probe for each of `lists` that has none. Requires `enable_estimates`.
    pub fn add_estimated_probes(&mut self, lists: impl ExactSizeIterator<Item = ListId>) {
        let table = &self.codebook.table;
        let mut new_lists = self
            .probe_indexes
            .insert_lists(&Vec::from_iter(lists))
            .to_vec();
        let probe_count = self.probes.len() + new_lists.len();
        self.probes.resize(probe_count, Probe::default());
        self.estimate_flags.resize(probe_count, true);
        let is_ungrouped = |list: &mut ListId| *list as usize >= table.get_code_scales().len();
        self.score_exactly(new_lists.extract_if(.., is_ungrouped));
        // Each dependent load has a loop of its own, so that the cache misses of the lists overlap.
        let get_group = |&list: &ListId| table.get_list_group(list).expect("the list is grouped");
        let groups = Vec::from_iter(new_lists.iter().map(get_group));
        let scores = table.estimate_lists(
            self.query,
            &new_lists,
            (groups.iter()).map(|&group| self.groups[group as usize].group),
        );
        for ((list, group), score) in new_lists.into_iter().zip(groups).zip(scores) {
            let code_scale = table.get_code_scales()[list as usize];
            let margin = self.groups[group as usize].compute_margin(code_scale);
            self.set_probe(ScoredList { list, score }, margin);
        }
    }

    /// Gives each of `lists` a probe with an exact score.
    pub fn score_exactly(&mut self, lists: impl Iterator<Item = ListId>) {
        let mut scored_lists = Vec::from_iter(lists.map(|list| ScoredList { list, score: 0.0 }));
        for scored in &scored_lists {
            self.reserve_probe(scored.list, true);
        }
        retain_branchless(&mut scored_lists, |scored| {
            let probe_index = self.probe_indexes.get_index(scored.list);
            std::mem::take(&mut self.estimate_flags[probe_index as usize])
        });
        self.codebook
            .table
            .lists
            .compute_scores(self.query, &mut scored_lists);
        for list in scored_lists {
            self.set_probe(list, 0.0);
        }
    }
}
