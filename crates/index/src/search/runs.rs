//! Finds the entries of the probed lists in all postings, and queues the allowed ones for the scanner.
//!
//! Replicas remove deleted rows at different times. If those were queued, they would shift the
//! scanner's batches and the median probe, and so change the result.
//!
//! Each dependent load has a loop of its own over many runs, so that cache misses overlap.

use std::ops::Range;

use liveshard_payload_index::{BoundFilter, EntrySelector, EntryWord};
use liveshard_rows::{
    CACHE_LINE_BYTES, Row, RowSet, extend_in_blocks, prefetch_address, prefetch_pages,
    prefetch_slice, retain_branchless, run_vectorized,
};

use super::AllowedRows;
use super::scanner::Scanner;
use super::sources::{ShardSources, SourcePostings};
use crate::PartitionedPostings;
use crate::centroids::ListId;
use crate::segment::Sections;

/// Runs are queued when at least this many were found.
const MIN_BATCH_LEN: usize = 256;

/// The intermediate arrays of a filter for this many runs fit in the CPU cache.
const MAX_FILTERED_RUN_COUNT: usize = 2048;

/// The cost of finding a list without `Sections::list_words`, relative to finding the probe of a run.
const BINARY_SEARCH_COST: usize = 8;

/// How many segments ahead the lookup structures are prefetched.
const SEGMENT_PREFETCH_DISTANCE: usize = 4;
/// How many cache lines of entry rows are prefetched ahead.
const ROW_PREFETCH_LINE_COUNT: usize = 128;

#[derive(Clone, Copy)]
struct Run<'a> {
    probe_index: u32,
    /// An index into the blocks of the run's shard.
    block_index: u32,
    /// The first entry index of the run and of the next one.
    bounds: &'a [u32; 2],
}

impl Run<'_> {
    #[inline(always)]
    fn get_entry_indexes(self) -> Range<usize> {
        self.bounds[0] as usize..self.bounds[1] as usize
    }
}

pub struct RunReader<'s> {
    /// The number of queued entries of each probe.
    entry_counts: Vec<u32>,
    /// The probe index and the run index of each run of one segment.
    segment_runs: Vec<(u32, u32)>,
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
            segment_runs: Vec::new(),
            words: Vec::new(),
            selectors: Vec::new(),
            entries: Vec::new(),
        }
    }

    pub fn get_entry_count(&self, probe_index: u32) -> u32 {
        self.entry_counts[probe_index as usize]
    }

    pub fn count_entries(&self) -> u64 {
        self.entry_counts.iter().copied().map(u64::from).sum()
    }

    /// The probe that holds the middle one of the scanned entries. Progress is counted in entries
    /// because a filter can leave long sequences of lists empty.
    pub fn find_median_probe(&self) -> usize {
        let mut remaining = (self.count_entries() / 2) as i64;
        let is_before_median = |count: &&u32| {
            remaining -= i64::from(**count);
            remaining >= 0
        };
        self.entry_counts
            .iter()
            .take_while(is_before_median)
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
        let mut runs = Vec::with_capacity(MIN_BATCH_LEN + 2 * lists.len());
        // The shards of the batch, each with its part of `runs`.
        let mut shard_runs = Vec::new();
        for (shard_index, shard) in sources.shard_sources.iter().enumerate() {
            let start = runs.len();
            for source_index in shard.source_indexes.clone() {
                prefetch_source(source_index + SEGMENT_PREFETCH_DISTANCE);
                let source = &sources.segments[source_index];
                let block_index = (source.first_block_index - shard.block_indexes.start) as u32;
                run_vectorized(
                    #[inline(always)]
                    || match &source.postings {
                        SourcePostings::Segment(sections) => {
                            self.find_segment_runs(scanner, sections, block_index, lists, &mut runs)
                        }
                        SourcePostings::Partitioned(postings) => {
                            let probes = lists.iter().zip((probe_count - lists.len()) as u32..);
                            find_partitioned_runs(postings, block_index, probes, &mut runs)
                        }
                    },
                );
            }
            shard_runs.push((shard_index, start..runs.len()));
            if runs.len() >= MIN_BATCH_LEN || shard_index + 1 == sources.shard_sources.len() {
                prefetch_pages(runs.iter().map(|run| run.bounds.as_ptr()));
                prefetch_pages(runs.iter().map(|run| run.bounds[1..].as_ptr()));
                for (shard_index, indexes) in shard_runs.drain(..) {
                    run_vectorized(
                        #[inline(always)]
                        || self.queue_runs(scanner, shard_index, &runs[indexes]),
                    );
                }
                runs.clear();
            }
        }
        (scanner.probe_table).score_new_probes(|probe_index| self.entry_counts[probe_index] > 0);
    }

    /// Appends the runs of `lists` in one segment, iterating over whichever cost less.
    #[inline(always)]
    fn find_segment_runs<'a>(
        &mut self,
        scanner: &Scanner,
        sections: &Sections<'a>,
        block_index: u32,
        lists: &[ListId],
        runs: &mut Vec<Run<'a>>,
    ) {
        let first_probe_index = scanner.probe_table.probes.len() - lists.len();
        (self.segment_runs).resize(self.segment_runs.len().max(lists.len() + 1), (0, 0));
        let (slots, mut count) = (&mut self.segment_runs[..], 0);
        let mut push_run_if = |is_hit: bool, probe_index: usize, run_index: usize| {
            slots[count] = (probe_index as u32, run_index as u32);
            count += usize::from(is_hit);
        };
        let lookup_cost = if sections.list_words.is_empty() {
            BINARY_SEARCH_COST
        } else {
            1
        };
        if sections.run_lists.len() <= lookup_cost * lists.len() {
            for (run_index, list) in sections.run_lists.iterate_lists().enumerate() {
                let probe_index = scanner.probe_table.probe_indexes.get_index(list) as usize;
                let is_new = probe_index.wrapping_sub(first_probe_index) < lists.len();
                push_run_if(is_new, probe_index, run_index);
            }
        } else {
            for (offset, &list) in lists.iter().enumerate() {
                let (has_run, run_index) = sections.find_run(list);
                push_run_if(has_run, first_probe_index + offset, run_index);
            }
        }
        runs.extend(slots[..count].iter().map(|&(probe_index, run_index)| {
            let bounds = sections.run_starts[run_index as usize..].first_chunk();
            create_run(probe_index, block_index, bounds.expect("a run has an end"))
        }));
    }

    #[inline(always)]
    fn queue_runs(&mut self, scanner: &mut Scanner<'s>, shard_index: usize, runs: &[Run]) {
        let shard = &scanner.sources.shard_sources[shard_index];
        // Each form has a loop of its own.
        match shard.allowed_rows {
            AllowedRows::Live(_) if !shard.has_deleted_rows => {
                let blocks = &scanner.sources.block_entries[shard.block_indexes.clone()];
                for run in runs {
                    let entry_indexes = run.get_entry_indexes();
                    self.entry_counts[run.probe_index as usize] += entry_indexes.len() as u32;
                    scanner.queue_run(blocks[run.block_index as usize], entry_indexes);
                }
            }
            AllowedRows::Live(rows) if !shard.has_short_runs => {
                self.queue_by_columns(scanner, shard_index, runs, rows, None)
            }
            AllowedRows::Filtered(rows) => {
                for runs in runs.chunks(MAX_FILTERED_RUN_COUNT) {
                    self.queue_by_columns(
                        scanner,
                        shard_index,
                        runs,
                        rows.live_rows,
                        Some(rows.filter),
                    );
                }
            }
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
        runs: &[Run],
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
        words.clear();
        words.reserve(3 * runs.len());
        for run in runs {
            let [start, end] = *run.bounds;
            let create_word = |bits, offset: u32| {
                EntryWord::new(bits, run.block_index, start / 64 + offset, run.probe_index)
            };
            let word_count = (end.div_ceil(64) - start / 64) * u32::from(end > start);
            let (first_bits, len) = (u64::MAX << (start % 64), words.len() + word_count as usize);
            // Most runs span at most three words, so no branch depends on their length.
            words.extend(
                [(first_bits, 0), (u64::MAX, 1), (u64::MAX, 2)]
                    .map(|(bits, offset)| create_word(bits, offset)),
            );
            if word_count > 3 {
                words.extend((3..word_count).map(|offset| create_word(u64::MAX, offset)));
            }
            words[len - usize::from(word_count > 0)].bits &= u64::MAX >> (end.wrapping_neg() % 64);
            words.truncate(len);
        }
        selector.retain_matching_entries(words);
        let blocks = &sources.block_entries[block_indexes.clone()];
        for word in words {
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

    /// Sets `entries` to the allowed ones of `runs`. No branch depends on the length of a run.
    #[inline(always)]
    fn select_short_runs(&mut self, rows: &[Row], runs: &[Run], is_allowed: impl Fn(Row) -> bool) {
        self.entries.clear();
        for run in runs {
            let [start, end] = *run.bounds;
            prefetch_address(rows.as_ptr().wrapping_add(start as usize));
            extend_in_blocks(&mut self.entries, (end - start) as usize, |offset| {
                (start.wrapping_add(offset as u32), run.probe_index)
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
        runs: &[Run],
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
        let get_rows = |run: &Run| &blocks[run.block_index as usize].rows[run.get_entry_indexes()];
        let count_lines = |rows: &[Row]| 1 + size_of_val(rows) / CACHE_LINE_BYTES;
        let push_bit = |mask: u64, &row: &Row| 2 * mask + u64::from(is_allowed(row));
        let (mut later_rows, mut prefetched_line_count) = (runs.iter().map(get_rows), 0);
        for run in runs {
            while prefetched_line_count < ROW_PREFETCH_LINE_COUNT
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
                self.entry_counts[run.probe_index as usize] += mask.count_ones();
                let first_index = run.bounds[0] as usize + 64 * chunk_index;
                scanner.queue_selected(block_entries[run.block_index as usize], first_index, mask);
            }
        }
    }
}

#[inline(always)]
fn create_run(probe_index: u32, block_index: u32, bounds: &[u32; 2]) -> Run<'_> {
    Run {
        probe_index,
        block_index,
        bounds,
    }
}

/// Appends a run, which may be empty, for each level and each list of `probes`.
#[inline(always)]
fn find_partitioned_runs<'a, 'b>(
    postings: &'a PartitionedPostings,
    mut block_index: u32,
    probes: impl Iterator<Item = (&'b ListId, u32)>,
    runs: &mut Vec<Run<'a>>,
) {
    let ranges = Vec::from_iter(postings.get_entry_parts().iter().map(|parts| {
        block_index += parts.len() as u32;
        (&parts[..], block_index - parts.len() as u32)
    }));
    for (&list, probe_index) in probes {
        let (parts, first_block_index) = ranges[postings.get_range_index(list)];
        for (part, block_index) in parts.iter().zip(first_block_index..) {
            runs.push(create_run(
                probe_index,
                block_index,
                part.get_run_bounds(list),
            ));
        }
    }
}
