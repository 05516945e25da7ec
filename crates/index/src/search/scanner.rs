//! Turns entries into score estimates. Entries of any lists and segments are queued together, so
//! that the kernel prefetches across runs of one or two entries.

use std::ops::Range;

use super::pool::{Estimate, Pool};
use super::sources::Sources;
use super::{Candidate, Effort, LazyFilter};
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::codes::{EntryTrailer, RefinementTrailer, SIGN_CODE_VARIANCE, read_trailer};
use crate::kernels::{compute_dot, sum_selected};
use crate::segment::Sections;
use crate::space::Query;

const BATCH_LEN: usize = 512;
/// The queue always has this many free slots.
const QUEUE_STEP: usize = 8;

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
}

impl<'a> Scanner<'a> {
    pub fn new(
        codebook: &'a Codebook,
        query: &'a Query,
        sources: &'a Sources<'a>,
        effort: Effort,
        limit: usize,
        filter: Option<LazyFilter<'a>>,
    ) -> Self {
        Self {
            codebook,
            query,
            sources,
            filter,
            filter_call_count: 0,
            filter_rejection_count: 0,
            pool: Pool::new(effort, limit),
            probes: Vec::new(),
            probe_indexes: vec![NO_PROBE; codebook.get_list_count()],
            unscored_lists: Vec::new(),
            origin_score: compute_dot(&query.values, &codebook.space.origin),
            queued_entries: Box::new([&[]; BATCH_LEN]),
            queued_origins: Box::new([EntryOrigin::default(); BATCH_LEN]),
            queued_count: 0,
        }
    }

    pub fn add_probe(&mut self, ScoredList { list, score }: ScoredList) {
        let anchor_squared_distance = if self.query.is_dot {
            // Anchors differ within a list. The centroid's direction approximates them.
            let cosine = (score - self.origin_score)
                / self.codebook.centroid_lengths[usize::from(list)].max(f32::MIN_POSITIVE);
            2.0 - 2.0 * cosine.clamp(-1.0, 1.0)
        } else {
            2.0 * score.abs()
        };
        self.probe_indexes[usize::from(list)] = self.probes.len() as u16;
        self.probes.push(Probe {
            centroid_score: score,
            anchor_squared_distance,
            unit_deviation: (SIGN_CODE_VARIANCE * anchor_squared_distance
                + self.query.get_rounding_variance())
            .sqrt(),
        });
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

    pub fn scan_queued_entries(&mut self) {
        self.score_reserved_probes();
        let count = std::mem::take(&mut self.queued_count);
        let (entries, origins) = (&self.queued_entries[..count], &self.queued_origins[..count]);
        let sums = &mut [0; BATCH_LEN][..count];
        sum_selected(&self.query.levels, entries, sums);
        let (query, probes) = (self.query, &self.probes[..]);
        let estimate_entry = |index: usize| {
            let EntryTrailer { scale, bias, row } = read_trailer(entries[index]);
            let probe = &probes[usize::from(origins[index].probe_index)];
            (
                probe.centroid_score + scale * query.to_sign_dot(sums[index]) + bias,
                scale * probe.unit_deviation,
                row,
            )
        };
        let mut indexes = 0..count;
        // Most entries are rejected, in an inner loop with one comparison.
        while let (confidence, threshold) =
            (self.pool.effort.confidence, self.pool.coarse_threshold)
            && let Some(index) = indexes.find(|&index| {
                let (score, deviation, _) = estimate_entry(index);
                let is_rejected = score + confidence * deviation < threshold;
                !is_rejected
            })
        {
            let (score, deviation, row) = estimate_entry(index);
            if self.pool.is_rejected(score, deviation) {
                continue;
            }
            let EntryOrigin {
                source_index,
                probe_index,
            } = origins[index];
            let source = &self.sources.segments[source_index as usize];
            let is_allowed = source.allowed_rows.contains(row)
                && self.filter.is_none_or(|filter| {
                    let is_match = (filter.is_match)(source.shard_index, row);
                    self.filter_call_count += 1;
                    self.filter_rejection_count += usize::from(!is_match);
                    is_match
                });
            if is_allowed {
                self.pool.push_estimate(Estimate {
                    score,
                    deviation,
                    source_index,
                    row,
                    probe_index,
                    is_duplicate: false,
                });
            }
        }
    }

    /// Scans the primary entry of every allowed row.
    pub fn scan_allowed_rows(&mut self) {
        if self.sources.match_count >= self.probe_indexes.len() / 2 {
            // Most centroids are needed, and they are faster to read in order.
            for list in 0..self.probe_indexes.len() {
                self.reserve_probe(list as ListId);
            }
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
        self.scan_queued_entries();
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
