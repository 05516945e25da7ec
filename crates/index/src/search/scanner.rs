//! Turns entries into score estimates. Entries of any lists and segments are queued together, so
//! that the kernel prefetches across runs of one or two entries.

use std::ops::Range;

use liveshard_rows::Row;

use super::pool::{Estimate, Pool};
use super::sources::Sources;
use super::{Candidate, LazyFilter};
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::codes::{EntryTrailer, RefinementTrailer, SIGN_CODE_VARIANCE, read_trailer};
use crate::kernels::{compute_dot, sum_selected};
use crate::ranking::to_sort_key;
use crate::segment::Sections;
use crate::space::Query;

const BATCH_LEN: usize = 512;
/// The queue always has this many free slots.
const QUEUE_STEP: usize = 8;

/// Entries enter the pool when this many are pending, and at the end of each round.
const MAX_PENDING_COUNT: usize = 1024;
/// The upper bound of an estimated centroid score, in standard deviations.
const CENTROID_CONFIDENCE: f32 = 1.25;
/// One exact centroid score costs about as much as this many estimated ones.
const EXACT_CENTROID_COST: usize = 6;

/// The value in `Scanner::probe_indexes` of a list without a probe.
pub const NO_PROBE: u16 = u16::MAX;

/// A list with the terms that its entries share.
#[derive(Clone, Copy)]
pub struct Probe {
    centroid_score: f32,
    /// The squared distance between the query and the anchor of the list's codes.
    anchor_squared_distance: f32,
    /// The standard deviation of an entry's estimate, divided by the entry's scale.
    unit_deviation: f32,
    /// If false, `centroid_score` is an upper bound from the centroid's 1-bit code.
    is_exact: bool,
}

/// A scanned entry that the pool did not reject at that time.
#[derive(Clone, Copy)]
struct PendingEntry {
    /// Ordered like the estimated score.
    sort_key: i32,
    /// The estimated score minus that of the centroid.
    residual_score: f32,
    scale: f32,
    row: Row,
    origin: EntryOrigin,
}

impl PendingEntry {
    /// Returns the score and its standard deviation.
    #[inline(always)]
    fn estimate_score(&self, probes: &[Probe]) -> (f32, f32) {
        let probe = &probes[usize::from(self.origin.probe_index)];
        (
            probe.centroid_score + self.residual_score,
            self.scale * probe.unit_deviation,
        )
    }
}

#[derive(Clone, Copy, Default)]
pub struct EntryOrigin {
    pub source_index: u32,
    pub probe_index: u16,
}

pub struct Scanner<'a> {
    pub codebook: &'a Codebook,
    pub query: &'a Query,
    pub sources: &'a Sources<'a>,
    pub filter: Option<LazyFilter<'a>>,
    pub filter_call_count: usize,
    pub filter_rejection_count: usize,
    pub pool: Pool,
    pub probes: Vec<Probe>,
    /// For each list, its index in `probes` followed by `unscored_lists`.
    pub probe_indexes: Vec<u16>,
    unscored_lists: Vec<ScoredList>,
    /// The score of the zero vector, for a dot product query.
    origin_score: f32,
    queued_entries: Box<[&'a [u8]; BATCH_LEN]>,
    queued_origins: Box<[EntryOrigin; BATCH_LEN]>,
    queued_count: usize,
    pending_entries: Vec<PendingEntry>,
}

impl<'a> Scanner<'a> {
    pub fn new(
        codebook: &'a Codebook,
        query: &'a Query,
        sources: &'a Sources<'a>,
        pool: Pool,
        filter: Option<LazyFilter<'a>>,
    ) -> Self {
        Self {
            codebook,
            query,
            sources,
            filter,
            filter_call_count: 0,
            filter_rejection_count: 0,
            pool,
            probes: Vec::new(),
            probe_indexes: vec![NO_PROBE; codebook.get_list_count()],
            unscored_lists: Vec::new(),
            origin_score: compute_dot(&query.values, &codebook.space.origin),
            queued_entries: Box::new([&[]; BATCH_LEN]),
            queued_origins: Box::new([EntryOrigin::default(); BATCH_LEN]),
            queued_count: 0,
            pending_entries: Vec::with_capacity(MAX_PENDING_COUNT + BATCH_LEN),
        }
    }

    pub fn add_probe(&mut self, list: ScoredList) {
        self.probe_indexes[usize::from(list.list)] = self.probes.len() as u16;
        self.probes.push(self.create_probe(list));
    }

    #[inline]
    fn create_probe(&self, ScoredList { list, score }: ScoredList) -> Probe {
        let anchor_squared_distance = if self.query.is_dot {
            // Anchors differ within a list. The centroid's direction approximates them.
            let cosine = (score - self.origin_score)
                / self.codebook.centroid_lengths[usize::from(list)].max(f32::MIN_POSITIVE);
            2.0 - 2.0 * cosine.clamp(-1.0, 1.0)
        } else {
            2.0 * score.abs()
        };
        Probe {
            is_exact: true,
            centroid_score: score,
            anchor_squared_distance,
            unit_deviation: (SIGN_CODE_VARIANCE * anchor_squared_distance
                + self.query.get_rounding_variance())
            .sqrt(),
        }
    }

    /// Adds a probe for every grouped list, whose probe index is its list id.
    fn estimate_all_probes(&mut self) {
        assert!(self.probes.is_empty());
        let (table, query) = (&self.codebook.table, self.query);
        self.probes.reserve(self.probe_indexes.len());
        let mut lists = Vec::new();
        for group in table.score_groups(query) {
            // The codes of the centroids are anchored at the centroid of their group.
            let squared_distance = table.groups.compute_squared_distance(query, group);
            let variance = SIGN_CODE_VARIANCE * squared_distance + query.get_rounding_variance();
            let unit_margin = CENTROID_CONFIDENCE * variance.sqrt();
            lists.clear();
            table.estimate_scores(query, group, &mut lists);
            for &list in &lists {
                let mut probe = self.create_probe(list);
                probe.centroid_score += unit_margin * table.get_code_scale(list.list);
                probe.is_exact = false;
                self.probe_indexes[usize::from(list.list)] = list.list;
                self.probes.push(probe);
            }
        }
    }

    /// Returns the probe index of `list`, which is valid after `score_reserved_probes`.
    #[inline]
    fn reserve_probe(&mut self, list: ListId) -> u16 {
        let probe_index = &mut self.probe_indexes[usize::from(list)];
        if *probe_index == NO_PROBE {
            *probe_index = (self.probes.len() + self.unscored_lists.len()) as u16;
            self.unscored_lists.push(ScoredList { list, score: 0.0 });
        }
        *probe_index
    }

    fn score_reserved_probes(&mut self) {
        let mut lists = std::mem::take(&mut self.unscored_lists);
        self.codebook
            .table
            .lists
            .compute_scores(self.query, &mut lists);
        for list in lists {
            self.add_probe(list);
        }
    }

    #[inline(always)]
    pub fn queue_entry(&mut self, entry: &'a [u8], origin: EntryOrigin) {
        self.queued_entries[self.queued_count] = entry;
        self.queued_origins[self.queued_count] = origin;
        self.queued_count += 1;
        if self.queued_count + QUEUE_STEP > BATCH_LEN {
            self.scan_queued_entries();
        }
    }

    /// Queues the entries with `entry_indexes`, which belong to one run.
    #[inline(always)]
    pub fn queue_run(
        &mut self,
        sections: &Sections<'a>,
        mut entry_indexes: Range<usize>,
        origin: EntryOrigin,
    ) {
        while !entry_indexes.is_empty() {
            // Writing a fixed number of slots avoids a mispredicted loop exit for every short run.
            let slots = self.queued_count..self.queued_count + QUEUE_STEP;
            self.queued_origins[slots.clone()].fill(origin);
            for (slot, entry) in self.queued_entries[slots]
                .iter_mut()
                .zip(sections.iterate_entries_from(entry_indexes.start))
            {
                *slot = entry;
            }
            self.queued_count += entry_indexes.len().min(QUEUE_STEP);
            entry_indexes.start += QUEUE_STEP;
            if self.queued_count + QUEUE_STEP > BATCH_LEN {
                self.scan_queued_entries();
            }
        }
    }

    /// Brings the pool up to date with all queued entries.
    pub fn finish_round(&mut self) {
        self.scan_queued_entries();
        self.admit_pending_entries();
    }

    fn scan_queued_entries(&mut self) {
        self.score_reserved_probes();
        let count = std::mem::take(&mut self.queued_count);
        let (entries, origins) = (&self.queued_entries[..count], &self.queued_origins[..count]);
        let sums = &mut [0; BATCH_LEN][..count];
        sum_selected(&self.query.levels, entries, sums);
        let (query, probes) = (self.query, &self.probes[..]);
        for ((entry, &origin), &sum) in entries.iter().zip(origins).zip(&*sums) {
            let EntryTrailer { scale, bias, row } = read_trailer(entry);
            let residual_score = scale * query.to_sign_dot(sum) + bias;
            let entry = PendingEntry {
                sort_key: 0,
                residual_score,
                scale,
                row,
                origin,
            };
            let (score, deviation) = entry.estimate_score(probes);
            if !self.pool.is_certainly_rejected(score, deviation) {
                let sort_key = to_sort_key(score);
                self.pending_entries
                    .push(PendingEntry { sort_key, ..entry });
            }
        }
        if self.pending_entries.len() >= MAX_PENDING_COUNT {
            self.admit_pending_entries();
        }
    }

    /// Admits the best entries first. They raise the pool's thresholds, which spares most others
    /// the cache misses of the row tests and of an exact centroid score.
    fn admit_pending_entries(&mut self) {
        let mut entries = std::mem::take(&mut self.pending_entries);
        let mut count = 2 * self.pool.sample_count;
        while !entries.is_empty() {
            let start = entries.len().saturating_sub(count);
            entries.select_nth_unstable_by_key(start, |entry| entry.sort_key);
            self.score_estimated_probes(&entries[start..]);
            if let Some(filter) = self.filter {
                for entry in &entries[start..] {
                    let source = &self.sources.segments[entry.origin.source_index as usize];
                    (filter.prefetch_row)(source.shard_index, entry.row);
                }
            }
            for entry in entries.drain(start..) {
                self.admit_entry(entry);
            }
            self.pool.prune_estimates();
            entries.retain(|entry| {
                let (score, deviation) = entry.estimate_score(&self.probes);
                !self.pool.is_certainly_rejected(score, deviation)
            });
            count *= 2;
        }
        self.pending_entries = entries;
    }

    fn score_estimated_probes(&mut self, entries: &[PendingEntry]) {
        let mut lists = Vec::new();
        for entry in entries {
            let list = entry.origin.probe_index;
            if !std::mem::replace(&mut self.probes[usize::from(list)].is_exact, true) {
                lists.push(ScoredList { list, score: 0.0 });
            }
        }
        let centroids = &self.codebook.table.lists;
        centroids.compute_scores(self.query, &mut lists);
        for list in lists {
            self.probes[usize::from(list.list)] = self.create_probe(list);
        }
    }

    fn admit_entry(&mut self, entry: PendingEntry) {
        let (score, deviation) = entry.estimate_score(&self.probes);
        let PendingEntry { row, origin, .. } = entry;
        let source = &self.sources.segments[origin.source_index as usize];
        if self.pool.is_rejected(score, deviation) || !source.allowed_rows.contains(row) {
            return;
        }
        if let Some(filter) = self.filter {
            self.filter_call_count += 1;
            if !(filter.is_match)(source.shard_index, row) {
                self.filter_rejection_count += 1;
                return;
            }
        }
        self.pool.push_estimate(Estimate {
            score,
            deviation,
            source_index: origin.source_index,
            row,
            probe_index: origin.probe_index,
            is_duplicate: false,
        });
    }

    /// Scans the primary entry of every allowed row.
    pub fn scan_allowed_rows(&mut self) {
        if self.sources.match_count * EXACT_CENTROID_COST >= self.probe_indexes.len() {
            self.estimate_all_probes();
        }
        let mut rows = Vec::with_capacity(BATCH_LEN);
        for (source, source_index) in self.sources.segments.iter().zip(0..) {
            source.visit_allowed_rows(|_, ordinal| {
                source.sections.prefetch_primary_location(ordinal);
                rows.push((source_index, ordinal));
                if rows.len() == BATCH_LEN {
                    self.queue_primary_entries(&rows);
                    rows.clear();
                }
            });
        }
        self.queue_primary_entries(&rows);
        self.finish_round();
    }

    /// `rows` holds source indexes and ordinals.
    fn queue_primary_entries(&mut self, rows: &[(u32, usize)]) {
        for &(source_index, ordinal) in rows {
            let sections = &self.sources.segments[source_index as usize].sections;
            let probe_index = self.reserve_probe(sections.primary_lists[ordinal]);
            self.queue_entry(
                sections.get_primary_entry(ordinal),
                EntryOrigin {
                    source_index,
                    probe_index,
                },
            );
        }
    }

    pub fn select_candidates(mut self) -> Vec<Candidate> {
        let mut contenders = self.pool.take_contenders();
        if self.codebook.get_layout().get_refinement_plane_count() > 0 {
            self.refine_estimates(&mut contenders);
            contenders = self.pool.take_contenders();
        }
        let to_candidate = |estimate: &Estimate| Candidate {
            shard_index: self.sources.segments[estimate.source_index as usize].shard_index,
            row: estimate.row,
        };
        let mut candidates: Vec<_> = contenders.iter().map(to_candidate).collect();
        candidates.sort_unstable();
        candidates
    }

    /// Adds `estimates` to the pool again, with the scores of their multi-bit codes.
    fn refine_estimates(&mut self, estimates: &mut [Estimate]) {
        let layout = self.codebook.get_layout();
        let plane_count = 1 + layout.get_refinement_plane_count();
        let get_sections =
            |estimate: &Estimate| &self.sources.segments[estimate.source_index as usize].sections;
        for estimate in &*estimates {
            get_sections(estimate).prefetch_row_words(estimate.row);
        }
        // A separate short loop lets the cache misses of several rows overlap.
        let locations: Vec<_> = estimates
            .iter()
            .map(|estimate| {
                (
                    get_sections(estimate),
                    get_sections(estimate).find_ordinal(estimate.row),
                )
            })
            .collect();
        let mut planes = Vec::with_capacity(plane_count * estimates.len());
        let mut lists = Vec::with_capacity(estimates.len());
        for (sections, ordinal) in locations {
            lists.push(sections.primary_lists[ordinal]);
            planes.push(sections.get_primary_entry(ordinal));
            let (inner_planes, last_plane) = sections
                .get_refinement(ordinal)
                .split_at((plane_count - 2) * layout.get_plane_bytes());
            planes.extend(inner_planes.chunks(layout.get_plane_bytes()));
            planes.push(last_plane);
        }
        for (estimate, list) in estimates.iter_mut().zip(lists) {
            estimate.probe_index = self.reserve_probe(list);
        }
        self.score_reserved_probes();
        let mut sums = vec![0; planes.len()];
        sum_selected(&self.query.levels, &planes, &mut sums);

        let rows = planes.chunks(plane_count).zip(sums.chunks(plane_count));
        for (estimate, (planes, sums)) in estimates.iter().zip(rows) {
            let entry: EntryTrailer = read_trailer(planes[0]);
            let RefinementTrailer {
                scale,
                bias,
                variance,
            } = read_trailer(planes[plane_count - 1]);
            let code_dot = sums
                .iter()
                .fold(0.0, |dot, &sum| 2.0 * dot + self.query.to_sign_dot(sum));
            let probe = &self.probes[usize::from(estimate.probe_index)];
            let deviation = (variance.sqrt() * probe.anchor_squared_distance.sqrt())
                .hypot(entry.scale * self.query.get_rounding_variance().sqrt());
            self.pool.push_estimate(Estimate {
                score: probe.centroid_score + scale * code_dot + bias,
                deviation,
                ..*estimate
            });
        }
    }
}
