//! Finds the entries of the probed lists in all postings, and queues the allowed ones for the scanner.
//!
//! Replicas remove deleted rows at different times. If those were queued, they would shift the
//! scanner's batches and the median probe, and so change the result.
//!
//! Each dependent load has a loop of its own over many runs, so that cache misses overlap.

use std::ops::Range;

use liveshard_payload_index::{BoundFilter, EntryRun, EntrySelector, EntryWord};
use liveshard_rows::{
    CACHE_LINE_BYTES, PREFETCH_LINE_COUNT, Row, RowSet, extend_branchless, extend_in_blocks,
    prefetch_address, prefetch_ahead, prefetch_slice, retain_branchless, run_vectorized,
};

use super::AllowedRows;
use super::scanner::Scanner;
use super::sources::{ShardSources, SourcePostings};
use crate::PartitionedPostings;
use crate::centroids::ListId;
use crate::segment::Sections;

/// The intermediate arrays of a filter for this many runs fit in the CPU cache.
const MAX_FILTERED_RUN_COUNT: usize = 2048;

/// The cost of finding a list without `Sections::list_words`, relative to finding the probe of a run.
const BINARY_SEARCH_COST: usize = 8;

/// If a segment has runs for fewer than one in this many lists, a branch on each list is predictable.
const SPARSE_SEGMENT_DIVISOR: usize = 16;

/// The runs of this many lists are located together in partitioned postings.
const BOUND_BATCH_LEN: usize = 1024;

/// How many segments ahead the lookup structures are prefetched.
const SEGMENT_PREFETCH_DISTANCE: usize = 4;

pub struct RunReader<'s> {
    /// The number of queued entries of each probe.
    entry_counts: Vec<u32>,
    /// The sum of `entry_counts`.
    total_entry_count: u64,
    /// The tag of each is a probe index.
    words: Vec<EntryWord>,
    /// By shard index, for the shards that have used their columns.
    selectors: Vec<Option<EntrySelector<'s>>>,
    /// The entry index and the probe index of each entry of some short runs.
    entries: Vec<(u32, u32)>,
}

impl<'s> RunReader<'s> {
    pub fn new(_scanner: &mut Scanner) -> Self {
        Self {
            entry_counts: Vec::new(),
            total_entry_count: 0,
            words: Vec::new(),
            selectors: Vec::new(),
            entries: Vec::new(),
        }
    }

    pub fn get_entry_count(&self, probe_index: u32) -> u32 {
        self.entry_counts[probe_index as usize]
    }

    pub fn count_entries(&self) -> u64 {
        self.total_entry_count
    }

    /// The probe that holds the middle one of the scanned entries. Progress is counted in entries
    /// because a filter can leave long sequences of lists empty.
    pub fn find_median_probe(&self) -> usize {
        self.find_quantile_probe(0.5)
    }

    /// Returns the probe that holds the entry after the first `fraction` of the scanned ones.
    pub fn find_quantile_probe(&self, fraction: f64) -> usize {
        let mut remaining = (self.count_entries() as f64 * fraction) as i64;
        let is_before_quantile = |count: &&u32| {
            remaining -= i64::from(**count);
            remaining >= 0
        };
        self.entry_counts
            .iter()
            .take_while(is_before_quantile)
            .count()
    }

    /// Queues the allowed entries of `lists`, the newest probes of `scanner`.
    pub fn queue_lists(&mut self, scanner: &mut Scanner<'s>, lists: &[ListId]) {
        let (sources, probe_count) = (scanner.sources, scanner.probe_table.probes.len());
        self.entry_counts.resize(probe_count, 0);
        let prefetch_source = |source_index: usize| {
            if let Some(source) = sources.segments.get(source_index)
                && let SourcePostings::Segment(sections) = &source.postings
            {
                sections.prefetch_lists(lists);
            }
        };
        (0..SEGMENT_PREFETCH_DISTANCE).for_each(prefetch_source);
        let first_probe_index = probe_count - lists.len();
        // The tag of a run is its probe index, and its block index refers to the blocks of its shard.
        let mut runs = Vec::with_capacity(2 * lists.len());
        for (shard_index, shard) in sources.shard_sources.iter().enumerate() {
            for source_index in shard.source_indexes.clone() {
                prefetch_source(source_index + SEGMENT_PREFETCH_DISTANCE);
                let source = &sources.segments[source_index];
                let block_index = (source.first_block_index - shard.block_indexes.start) as u32;
                match &source.postings {
                    SourcePostings::Segment(sections) => {
                        find_segment_runs(scanner, sections, block_index, lists, &mut runs)
                    }
                    SourcePostings::Partitioned(postings) => {
                        let probes = lists
                            .iter()
                            .zip(first_probe_index as u32..probe_count as u32);
                        find_partitioned_runs(postings, block_index, probes, &mut runs)
                    }
                }
            }
            run_vectorized(
                #[inline(always)]
                || self.queue_runs(scanner, shard_index, &mut runs),
            );
            runs.clear();
        }
        let new_counts = self.entry_counts[first_probe_index..].iter().copied();
        self.total_entry_count += new_counts.map(u64::from).sum::<u64>();
        (scanner.probe_table).score_new_probes(|probe_index| self.entry_counts[probe_index] > 0);
    }

    #[inline(always)]
    fn queue_runs(&mut self, scanner: &mut Scanner<'s>, shard_index: usize, runs: &mut [EntryRun]) {
        let shard = &scanner.sources.shard_sources[shard_index];
        // Each form has a loop of its own.
        match shard.allowed_rows {
            AllowedRows::Live(_) if !shard.has_deleted_rows => {
                let blocks = &scanner.sources.block_entries[shard.block_indexes.clone()];
                for run in &*runs {
                    let entry_indexes = get_entry_indexes(run);
                    self.entry_counts[run.tag as usize] += entry_indexes.len() as u32;
                    scanner.queue_run(blocks[run.block_index as usize], entry_indexes);
                }
            }
            AllowedRows::Live(rows) if shard.uses_live_columns => {
                self.queue_by_columns(scanner, shard_index, runs, rows, None)
            }
            AllowedRows::Filtered(rows) => self.queue_by_columns(
                scanner,
                shard_index,
                runs,
                rows.live_rows,
                Some(rows.filter),
            ),
            AllowedRows::Live(rows) | AllowedRows::Shared(rows) => {
                self.queue_by_rows(scanner, shard, runs, |row| rows.contains(row))
            }
            AllowedRows::Flat(rows) => {
                self.queue_by_rows(scanner, shard, runs, |row| rows.contains(row))
            }
            AllowedRows::Listed(rows) => {
                self.queue_by_rows(scanner, shard, runs, |row| rows.binary_search(&row).is_ok())
            }
        }
    }

    #[inline(always)]
    fn queue_by_columns(
        &mut self,
        scanner: &mut Scanner<'s>,
        shard_index: usize,
        runs: &mut [EntryRun],
        live_rows: &'s RowSet,
        filter: Option<&'s BoundFilter<'s>>,
    ) {
        let (sources, words) = (scanner.sources, &mut self.words);
        let block_indexes = &sources.shard_sources[shard_index].block_indexes;
        self.selectors
            .resize_with(sources.shard_sources.len(), || None);
        let selector = self.selectors[shard_index].get_or_insert_with(|| {
            EntrySelector::new(live_rows, filter, &sources.blocks[block_indexes.clone()])
        });
        let blocks = &sources.block_entries[block_indexes.clone()];
        for runs in runs.chunks_mut(MAX_FILTERED_RUN_COUNT) {
            selector.select_entries(runs, words);
            for word in &*words {
                self.entry_counts[word.tag as usize] += word.bits.count_ones();
                let (block, first_index) = (
                    blocks[word.block_index as usize],
                    64 * word.word_index as usize,
                );
                let start = first_index + word.bits.trailing_zeros() as usize;
                let span = start..first_index + 64 - word.bits.leading_zeros() as usize;
                match filter.is_none() && span.len() == word.bits.count_ones() as usize {
                    true => scanner.queue_run(block, span),
                    false => scanner.queue_selected(block, first_index, word.bits),
                }
            }
        }
    }

    /// Sets `entries` to the allowed ones of `runs`. No branch depends on the length of a run.
    #[inline(always)]
    fn select_short_runs(
        &mut self,
        rows: &[Row],
        runs: &[EntryRun],
        is_allowed: impl Fn(Row) -> bool,
    ) {
        self.entries.clear();
        for run in runs {
            let (start, end) = (run.start, run.end);
            prefetch_address(rows.as_ptr().wrapping_add(start as usize));
            extend_in_blocks(&mut self.entries, (end - start) as usize, |offset| {
                (start.wrapping_add(offset as u32), run.tag)
            });
        }
        retain_branchless(&mut self.entries, |(entry_index, _)| {
            is_allowed(rows[entry_index as usize])
        });
        for &(_, probe_index) in &self.entries {
            self.entry_counts[probe_index as usize] += 1;
        }
    }

    /// The tests fill bit masks, so that few branches depend on the rows.
    #[inline(always)]
    fn queue_by_rows(
        &mut self,
        scanner: &mut Scanner,
        shard: &ShardSources,
        runs: &[EntryRun],
        is_allowed: impl Fn(Row) -> bool,
    ) {
        let blocks = &scanner.sources.blocks[shard.block_indexes.clone()];
        let block_entries = &scanner.sources.block_entries[shard.block_indexes.clone()];
        if shard.has_short_runs {
            for runs in runs.chunk_by(|left, right| left.block_index == right.block_index) {
                let block_index = runs[0].block_index as usize;
                self.select_short_runs(blocks[block_index].rows, runs, &is_allowed);
                let entry_indexes = self.entries.iter().map(|&(entry_index, _)| entry_index);
                scanner.queue_entries(block_entries[block_index], entry_indexes);
            }
            return;
        }
        let get_rows =
            |run: &EntryRun| &blocks[run.block_index as usize].rows[get_entry_indexes(run)];
        let count_lines = |rows: &[Row]| 1 + size_of_val(rows) / CACHE_LINE_BYTES;
        let push_bit = |mask: u64, &row: &Row| 2 * mask + u64::from(is_allowed(row));
        let (mut later_rows, mut prefetched_line_count) = (runs.iter().map(get_rows), 0);
        for run in runs {
            while prefetched_line_count < PREFETCH_LINE_COUNT
                && let Some(rows) = later_rows.next()
            {
                prefetch_slice(rows);
                prefetched_line_count += count_lines(rows);
            }
            let rows = get_rows(run);
            prefetched_line_count -= count_lines(rows);
            for (chunk_index, rows) in rows.chunks(64).enumerate() {
                let (groups, tail) = rows.as_chunks::<8>();
                let mut mask = tail.iter().rfold(0, push_bit);
                for group in groups.iter().rev() {
                    mask = group.iter().rfold(mask, push_bit);
                }
                self.entry_counts[run.tag as usize] += mask.count_ones();
                let first_index = run.start as usize + 64 * chunk_index;
                scanner.queue_selected(block_entries[run.block_index as usize], first_index, mask);
            }
        }
    }
}

#[inline(always)]
fn get_entry_indexes(run: &EntryRun) -> Range<usize> {
    run.start as usize..run.end as usize
}

#[inline(always)]
fn create_run(probe_index: u32, block_index: u32, &[start, end]: &[u32; 2]) -> EntryRun {
    EntryRun {
        start,
        end,
        block_index,
        tag: probe_index,
    }
}

/// Appends the runs of `lists`, the newest probes of `scanner`, in one segment.
#[inline(never)]
fn find_segment_runs(
    scanner: &Scanner,
    sections: &Sections,
    block_index: u32,
    lists: &[ListId],
    runs: &mut Vec<EntryRun>,
) {
    let probe_count = scanner.probe_table.probes.len() as u32;
    let probe_indexes = probe_count - lists.len() as u32..probe_count;
    let (sections, run_count) = (*sections, sections.run_lists.len());
    let get_run = move |probe_index, run_index: usize| {
        let bounds = sections.run_starts[run_index..].first_chunk();
        create_run(probe_index, block_index, bounds.expect("a run has an end"))
    };
    let lookup_cost = match sections.list_words.is_empty() {
        true => BINARY_SEARCH_COST,
        false => 1,
    };
    if 2 * run_count <= lookup_cost * lists.len() {
        for (run_index, list) in sections.run_lists.iterate_lists().enumerate() {
            let probe_index = scanner.probe_table.probe_indexes.get_index(list);
            if probe_index.wrapping_sub(probe_indexes.start) < lists.len() as u32 {
                runs.push(get_run(probe_index, run_index));
            }
        }
        return;
    }
    let probes = lists.iter().zip(probe_indexes);
    let is_sparse = SPARSE_SEGMENT_DIVISOR * run_count < scanner.codebook.get_list_count();
    run_vectorized(
        #[inline(always)]
        move || {
            if is_sparse {
                for (&list, probe_index) in probes {
                    if sections.has_run(list) {
                        runs.push(get_run(probe_index, sections.find_run(list).1));
                    }
                }
                return;
            }
            let starts = sections.run_starts.as_ptr();
            let found_runs = probes.enumerate().map(
                #[inline(always)]
                move |(position, (&list, probe_index))| {
                    prefetch_ahead(
                        lists,
                        position,
                        #[inline(always)]
                        |&list| starts.wrapping_add(sections.find_run(list).1),
                    );
                    let (has_run, run_index) = sections.find_run(list);
                    (get_run(probe_index, run_index.min(run_count - 1)), has_run)
                },
            );
            extend_branchless(runs, found_runs);
        },
    )
}

/// Appends the runs of the lists of `probes` in each level.
#[inline(never)]
fn find_partitioned_runs<'a>(
    postings: &PartitionedPostings,
    mut block_index: u32,
    mut probes: impl ExactSizeIterator<Item = (&'a ListId, u32)>,
    runs: &mut Vec<EntryRun>,
) {
    let ranges = Vec::from_iter(postings.get_entry_parts().iter().map(|parts| {
        block_index += parts.len() as u32;
        (&parts[..], block_index - parts.len() as u32)
    }));
    let mut lookups = Vec::with_capacity(2 * BOUND_BATCH_LEN.min(probes.len()));
    while probes.len() > 0 {
        lookups.clear();
        for (&list, probe_index) in probes.by_ref().take(BOUND_BATCH_LEN) {
            let (parts, first_block_index) = ranges[postings.get_range_index(list)];
            for (part, block_index) in parts.iter().zip(first_block_index..) {
                lookups.push((probe_index, block_index, part.get_run_bounds(list)));
            }
        }
        let found_runs =
            lookups
                .iter()
                .enumerate()
                .map(|(position, &(probe_index, block_index, bounds))| {
                    prefetch_ahead(&lookups, position, |(.., bounds)| bounds.as_ptr());
                    (
                        create_run(probe_index, block_index, bounds),
                        bounds[0] < bounds[1],
                    )
                });
        extend_branchless(runs, found_runs);
    }
}
