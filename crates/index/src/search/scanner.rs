//! Turns entries into score estimates. Entries of any lists and segments are queued together, so
//! that the kernel prefetches across runs of one or two entries.

mod retention;

use std::ops::Range;

use liveshard_rows::{retain_branchless, run_vectorized};

use super::LazyFilter;
use super::pool::{Estimate, Pool, combine_deviations};
use super::probe_table::{Probe, ProbeTable};
use super::sources::{BlockEntries, RowVisitor, SourcePostings, Sources};
use crate::Codebook;
use crate::codes::{EntryTrailer, read_trailer};
use crate::kernels::{RecordBatch, sum_selected};
use crate::partitioned::ROW_BATCH_LEN;
use crate::selection::{take_best_indexes, to_sort_key};
use crate::space::Query;
use retention::RetainedEntries;

/// The queue is scanned at this length, and at the end of each round. Up to this length, the result
/// does not depend on the order of the entries, which differs between replicas.
const MAX_QUEUE_LEN: usize = 1 << 18;
const QUEUE_CAPACITY: usize = 4096;
/// Up to this many matches per group of lists, exact centroid scores cost less than estimates.
const MAX_SCORED_MATCHES_PER_GROUP: usize = 3;
/// Estimates are computed after this many codes, while the next codes arrive from memory.
const CHUNK_LEN: usize = 32;

pub struct Scanner<'a> {
    pub codebook: &'a Codebook,
    pub query: &'a Query,
    pub sources: &'a Sources<'a>,
    pub filter: Option<LazyFilter<'a>>,
    pub filter_call_count: usize,
    pub filter_rejection_count: usize,
    pub pool: Pool<'a>,
    pub probe_table: ProbeTable<'a>,
    /// Whether the lists of queued entries may lack probes, and get exact ones.
    scores_on_demand: bool,
    queued_entries: RecordBatch<'a>,
    /// The queue index at which the entries of each source start, with the source index.
    queued_sources: Vec<(usize, u32)>,
    /// If present, it receives the entries of a full queue, instead of the pool.
    retained_entries: Option<RetainedEntries<'a>>,
}

/// Returns the score of an entry and its standard deviation.
#[inline(always)]
fn estimate_score(query: &Query, probe: Probe, trailer: EntryTrailer, sum: i32) -> (f32, f32) {
    let tail_deviation = query
        .tail_weights
        .compute_deviation(trailer.get_tail_length());
    (
        probe.centroid_score + (trailer.scale * query.to_sign_dot(sum) + trailer.bias),
        combine_deviations(trailer.scale * probe.unit_deviation, tail_deviation),
    )
}

/// Stores for each entry at least the upper bound of its `estimate_score` under its list's probe.
/// This runs for every scanned entry, so it has as few operations as possible.
// Only as an argument of a function is `bounds` known not to overlap the other data.
#[inline(never)]
fn bound_scores<'a>(
    query: &Query,
    probe_table: &ProbeTable,
    confidence: f32,
    entries: impl Iterator<Item = (&'a [u8], i32)>,
    bounds: &mut [f32],
) {
    let (offset, factor) = (query.to_sign_dot(0), query.get_sum_factor());
    let has_tail = query.tail_length > 0.0;
    let is_estimating = probe_table.is_estimating();
    for (bound, (entry, sum)) in bounds.iter_mut().zip(entries) {
        let trailer: EntryTrailer = read_trailer(entry);
        let probe = probe_table.get_probe(trailer.get_list(probe_table.layout));
        let sign_dot = factor * sum as f32 + (offset + confidence * probe.unit_deviation);
        *bound = trailer.scale * sign_dot + (probe.centroid_score + trailer.bias);
        if is_estimating {
            // The centroid's margin is too narrow by itself, so a precise code doubles it.
            let code_margin = trailer.scale * confidence * probe.unit_deviation;
            *bound += (probe.centroid_margin - code_margin).max(0.0);
        }
        if has_tail {
            *bound += confidence
                * query
                    .tail_weights
                    .compute_deviation(trailer.get_tail_length());
        }
    }
}

impl<'a> Scanner<'a> {
    pub fn new(
        codebook: &'a Codebook,
        query: &'a Query,
        sources: &'a Sources<'a>,
        pool: Pool<'a>,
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
            probe_table: ProbeTable::new(codebook, query),
            scores_on_demand: false,
            queued_entries: RecordBatch::new(
                codebook.get_layout().get_entry_bytes(),
                QUEUE_CAPACITY,
            ),
            queued_sources: Vec::with_capacity(sources.segments.len()),
            retained_entries: None,
        }
    }

    /// Queues consecutive entries of `block`.
    #[inline(always)]
    pub fn queue_run(&mut self, block: BlockEntries<'a>, entry_indexes: Range<usize>) {
        (self.prepare_queue(block.source_index)).push_records(block.entries, entry_indexes);
    }

    /// Queues arbitrary entries of `block`.
    #[inline(always)]
    pub fn queue_entries(&mut self, block: BlockEntries<'a>, indexes: impl Iterator<Item = u32>) {
        (self.prepare_queue(block.source_index)).push_listed(block.entries, indexes);
    }

    /// Queues entry `first_index + i` of `block` for each bit `i` of `mask`.
    #[inline(always)]
    pub fn queue_selected(&mut self, block: BlockEntries<'a>, first_index: usize, mask: u64) {
        (self.prepare_queue(block.source_index)).push_selected(block.entries, first_index, mask);
    }

    /// Returns the queue, to which the caller adds entries of one source.
    #[inline(always)]
    fn prepare_queue(&mut self, source_index: u32) -> &mut RecordBatch<'a> {
        if self.queued_entries.len() >= MAX_QUEUE_LEN {
            self.drain_full_queue();
        }
        self.select_source(source_index);
        &mut self.queued_entries
    }

    #[cold]
    fn drain_full_queue(&mut self) {
        self.probe_table.score_new_probes(|_| true);
        match self.retained_entries.take() {
            Some(mut retained) => {
                self.retain_queued_entries(&mut retained);
                self.retained_entries = Some(retained);
            }
            None => self.scan_queued_entries(),
        }
    }

    /// Assigns the entries that are queued next to a source.
    #[inline(always)]
    fn select_source(&mut self, source_index: u32) {
        if (self.queued_sources.last()).is_none_or(|&(_, index)| index != source_index) {
            (self.queued_sources).push((self.queued_entries.len(), source_index));
        }
    }

    #[inline(always)]
    fn find_source_index(&self, queue_index: usize) -> u32 {
        let count = (self.queued_sources).partition_point(|&(start, _)| start <= queue_index);
        self.queued_sources[count - 1].1
    }

    fn clear_queue(&mut self) {
        self.queued_entries.clear();
        self.queued_sources.clear();
    }

    pub fn count_queued_entries(&self) -> usize {
        self.queued_entries.len()
    }

    /// Brings the pool up to date with all queued entries.
    #[inline(never)]
    pub fn scan_queued_entries(&mut self) {
        if self.count_queued_entries() == 0 {
            return self.queued_sources.clear();
        }
        let (sums, keys) = self.compute_upper_bounds();
        self.admit_best_entries(sums, keys);
    }

    /// Empties the queue, given its `compute_upper_bounds`. The best entries are admitted first. They raise
    /// the pool's thresholds, which spares most others the cache misses of the row tests.
    fn admit_best_entries(&mut self, sums: Vec<i32>, mut keys: Vec<i32>) {
        let mut count = 2 * self.pool.sample_count;
        loop {
            let indexes =
                take_best_indexes(&mut keys, count, to_sort_key(self.pool.min_upper_bound));
            self.admit_entries(&indexes, &sums);
            if indexes.len() < count {
                break;
            }
            count *= 2;
        }
        self.clear_queue();
    }

    /// Returns the kernel's sum and the sort key of the score's upper bound for each queued entry.
    fn compute_upper_bounds(&mut self) -> (Vec<i32>, Vec<i32>) {
        let (query, entries) = (self.query, &self.queued_entries);
        let (mut sums, mut bounds) = (vec![0; entries.len()], vec![0.0; entries.len()]);
        let has_sums = self.scores_on_demand || self.probe_table.is_estimating_on_demand();
        if has_sums {
            sum_selected(&query.levels, entries, 0, &mut sums);
            let layout = self.probe_table.layout;
            let get_list = |entry| read_trailer::<EntryTrailer>(entry).get_list(layout);
            let lists = entries.iterate_records(0..entries.len()).map(get_list);
            match self.scores_on_demand {
                true => self.probe_table.score_exactly(lists),
                false => self.probe_table.add_estimated_probes(lists),
            }
        }
        let effort = self.pool.effort;
        for (index, (sums, bounds)) in sums
            .chunks_mut(CHUNK_LEN)
            .zip(bounds.chunks_mut(CHUNK_LEN))
            .enumerate()
        {
            let start = index * CHUNK_LEN;
            if !has_sums {
                sum_selected(&query.levels, entries, start, sums);
            }
            let entries = entries
                .iterate_records(start..start + sums.len())
                .zip(sums.iter().copied());
            bound_scores(query, &self.probe_table, effort.confidence, entries, bounds);
        }
        let mut keys: Vec<i32> = bytemuck::cast_vec(bounds);
        let slots = &mut keys[..];
        run_vectorized(
            #[inline(always)]
            move || {
                for key in slots {
                    let bound = f32::from_bits(*key as u32);
                    *key = to_sort_key(bound + effort.compute_margin(bound, 0.0));
                }
            },
        );
        (sums, keys)
    }

    /// Each step is a loop of its own, so that the cache misses of different rows overlap.
    fn admit_entries(&mut self, queue_indexes: &[usize], sums: &[i32]) {
        let (entries, layout) = (&self.queued_entries, self.probe_table.layout);
        let trailers: Vec<EntryTrailer> = queue_indexes
            .iter()
            .map(|&index| read_trailer(entries.get_record(index)))
            .collect();
        self.probe_table
            .score_exactly(trailers.iter().map(|trailer| trailer.get_list(layout)));
        let create_estimate = |(&index, trailer): (&usize, EntryTrailer)| {
            let probe = self.probe_table.get_entry_probe(trailer);
            let (score, deviation) = estimate_score(self.query, probe, trailer, sums[index]);
            Estimate {
                score,
                deviation,
                source_index: self.find_source_index(index),
                row: trailer.row,
                probe_index: self
                    .probe_table
                    .probe_indexes
                    .get_index(trailer.get_list(layout)),
                is_duplicate: false,
            }
        };
        let mut estimates: Vec<_> = queue_indexes
            .iter()
            .zip(trailers)
            .map(create_estimate)
            .collect();
        let get_source =
            |estimate: Estimate| &self.sources.segments[estimate.source_index as usize];
        retain_branchless(&mut estimates, |estimate| {
            !self.pool.is_rejected(estimate.score, estimate.deviation)
        });
        if let Some(filter) = self.filter {
            let call_count = estimates.len();
            for &estimate in &estimates {
                (filter.prefetch_row)(get_source(estimate).shard_index, estimate.row);
            }
            retain_branchless(&mut estimates, |estimate| {
                (filter.is_match)(get_source(estimate).shard_index, estimate.row)
            });
            self.filter_call_count += call_count;
            self.filter_rejection_count += call_count - estimates.len();
        }
        if self.pool.is_refined {
            self.refine_estimates(&mut estimates);
        }
        self.pool.add_estimates(estimates);
    }

    /// Like `scan_allowed_rows`, but the result does not depend on the order of the rows. Returns false, and
    /// leaves the pool incomplete, if the bounds of too many rows overlap for that.
    pub fn try_scan_as_one_batch(&mut self) -> bool {
        self.retained_entries = Some(RetainedEntries::default());
        self.queue_allowed_rows(false);
        let retained = self.retained_entries.take().unwrap_or_default();
        self.admit_retained_entries(retained)
    }

    /// Scans the primary entry of every allowed row. Release 0.3.0 always estimates their centroids.
    pub fn scan_allowed_rows(&mut self, is_released: bool) {
        self.queue_allowed_rows(is_released);
        self.scan_queued_entries();
    }

    fn queue_allowed_rows(&mut self, is_released: bool) {
        let match_count = self.sources.match_count;
        let group_count = self.codebook.table.groups.vectors.len();
        self.scores_on_demand =
            !is_released && match_count <= MAX_SCORED_MATCHES_PER_GROUP * group_count;
        if !self.scores_on_demand {
            (self.probe_table).enable_estimates(match_count, self.pool.effort.confidence);
        }
        let mut visitor = RowVisitor::default();
        for (source, source_index) in self.sources.segments.iter().zip(0..) {
            let allowed_rows = self.sources.materialize_rows(source);
            match source.postings {
                SourcePostings::Segment(sections) => {
                    visitor.visit_rows(sections.row_words, allowed_rows, |rows| {
                        // In a loop this short, many cache misses overlap.
                        for (_, index) in &mut *rows {
                            *index = sections.primary_entries[*index as usize];
                        }
                        let block = self.sources.block_entries[source.first_block_index];
                        self.queue_entries(block, rows.iter().map(|&(_, index)| index));
                    });
                }
                SourcePostings::Partitioned(postings) => {
                    for (level, part) in postings.iterate_row_parts() {
                        visitor.visit_rows(part.get_row_words(), allowed_rows, |rows| {
                            for rows in rows.chunks(ROW_BATCH_LEN) {
                                let records = Vec::from_iter(rows.iter().map(|&(row, ordinal)| {
                                    (level, part.get_record(row, ordinal as usize))
                                }));
                                let queue = self.prepare_queue(source_index);
                                for entry in postings.locate_entries(&records, 0) {
                                    queue.push_record(entry, 0);
                                }
                            }
                        });
                    }
                }
            }
        }
    }
}
