//! Finds the entries of the probed lists in all segments, and queues them for the scanner.
//!
//! Each dependent load has a loop of its own over many runs, so that cache misses overlap.

use std::ops::Range;

use liveshard_rows::{CACHE_LINE_BYTES, Row, prefetch_address, prefetch_slice, run_vectorized};

use super::AllowedRows;
use super::scanner::Scanner;
use crate::centroids::ListId;

/// Runs are queued when at least this many were found.
const MIN_BATCH_LEN: usize = 256;

/// How many segments ahead the lookup structures are prefetched.
const SEGMENT_PREFETCH_DISTANCE: usize = 4;
/// How many cache lines of entry rows are prefetched ahead.
const ROW_PREFETCH_LINE_COUNT: usize = 128;

#[derive(Clone, Copy, Default)]
struct Run {
    probe_index: u32,
    run_index: u32,
}

pub struct RunReader {
    /// The number of queued entries of each probe.
    entry_counts: Vec<u32>,
    runs: Vec<Run>,
    /// Source indexes, each with its part of `runs`.
    source_runs: Vec<(u32, Range<usize>)>,
}

impl RunReader {
    pub fn new(scanner: &mut Scanner) -> Self {
        // Replicas remove deleted rows at different times. If those were queued, they would shift
        // the scanner's batches and the median probe, and so change the result.
        scanner.is_prefiltered = scanner.sources.has_excluded_rows;
        Self {
            entry_counts: Vec::new(),
            source_runs: Vec::with_capacity(scanner.sources.segments.len()),
            runs: Vec::with_capacity(2 * MIN_BATCH_LEN),
        }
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

    /// Scans `lists`, the newest probes of `scanner`, in all segments.
    pub fn scan_lists(&mut self, scanner: &mut Scanner, lists: &[ListId]) {
        self.entry_counts
            .resize(scanner.probe_table.probes.len(), 0);
        let segments = &scanner.sources.segments;
        for source in segments.iter().take(SEGMENT_PREFETCH_DISTANCE) {
            source.sections.prefetch_lists(lists);
        }
        for source_index in 0..segments.len() {
            if let Some(later) = segments.get(source_index + SEGMENT_PREFETCH_DISTANCE) {
                later.sections.prefetch_lists(lists);
            }
            run_vectorized(
                #[inline(always)]
                || self.find_runs(scanner, source_index as u32, lists),
            );
            if self.runs.len() >= MIN_BATCH_LEN || source_index + 1 == segments.len() {
                if scanner.is_prefiltered {
                    run_vectorized(
                        #[inline(always)]
                        || self.queue_allowed_entries(scanner),
                    );
                } else {
                    run_vectorized(
                        #[inline(always)]
                        || self.queue_all_entries(scanner),
                    );
                }
                self.runs.clear();
                self.source_runs.clear();
            }
        }
        scanner.scan_queued_entries();
    }

    /// Appends the runs of `lists` in one segment, iterating over whichever are fewer.
    #[inline(always)]
    fn find_runs(&mut self, scanner: &Scanner, source_index: u32, lists: &[ListId]) {
        let first_probe_index = scanner.probe_table.probes.len() - lists.len();
        let sections = scanner.sources.segments[source_index as usize].sections;
        let start = self.runs.len();
        self.runs.resize(
            start + lists.len().min(sections.run_lists.len()),
            Run::default(),
        );
        let (slots, mut count) = (&mut self.runs[start..], 0);
        let mut push_run_if = |is_hit: bool, probe_index: usize, run_index: usize| {
            slots[count] = Run {
                probe_index: probe_index as u32,
                run_index: run_index as u32,
            };
            count += usize::from(is_hit);
        };
        if sections.run_lists.len() <= lists.len() {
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
        self.runs.truncate(start + count);
        self.source_runs.push((source_index, start..start + count));
        for run in &self.runs[start..] {
            prefetch_address(
                sections
                    .run_starts
                    .as_ptr()
                    .wrapping_add(run.run_index as usize),
            );
            prefetch_address(
                sections
                    .run_starts
                    .as_ptr()
                    .wrapping_add(run.run_index as usize + 1),
            );
        }
    }

    #[inline(always)]
    fn queue_all_entries(&mut self, scanner: &mut Scanner) {
        let segments = &scanner.sources.segments;
        for (source_index, runs) in &self.source_runs {
            let (sections, entry_counts) = (
                segments[*source_index as usize].sections,
                &mut self.entry_counts[..],
            );
            let runs = self.runs[runs.clone()].iter().map(move |run| {
                let entry_indexes = sections.get_run_entries(run.run_index as usize);
                entry_counts[run.probe_index as usize] += entry_indexes.len() as u32;
                entry_indexes
            });
            scanner.queue_runs(*source_index, runs);
        }
    }

    #[inline(always)]
    fn queue_allowed_entries(&mut self, scanner: &mut Scanner) {
        let segments = &scanner.sources.segments;
        // The first entry index and the rows of each run.
        let mut runs = Vec::with_capacity(self.runs.len());
        for (source_index, indexes) in &self.source_runs {
            let sections = &segments[*source_index as usize].sections;
            runs.extend(self.runs[indexes.clone()].iter().map(|run| {
                let entry_indexes = sections.get_run_entries(run.run_index as usize);
                (
                    entry_indexes.start as u32,
                    &sections.entry_rows[entry_indexes],
                )
            }));
        }
        let mut later_runs = runs.iter();
        let mut prefetched_line_count = 0;
        let count_lines =
            |entry_count: usize| 1 + entry_count * size_of::<Row>() / CACHE_LINE_BYTES;
        let mut allowed_entries = Vec::with_capacity(1024);
        for (source_index, indexes) in &self.source_runs {
            let allowed_rows = segments[*source_index as usize].allowed_rows;
            for index in indexes.clone() {
                while prefetched_line_count < ROW_PREFETCH_LINE_COUNT
                    && let Some((_, rows)) = later_runs.next()
                {
                    prefetch_slice(rows);
                    prefetched_line_count += count_lines(rows.len());
                }
                let ((start, rows), old_len) = (runs[index], allowed_entries.len());
                prefetched_line_count -= count_lines(rows.len());
                let output = &mut allowed_entries;
                // Each form has a loop of its own.
                match allowed_rows {
                    AllowedRows::Shared(set) => {
                        append_allowed_entries(start, rows, |row| set.contains(row), output)
                    }
                    AllowedRows::Flat(set) => {
                        append_allowed_entries(start, rows, |row| set.contains(row), output)
                    }
                    AllowedRows::Listed(_) => append_allowed_entries(
                        start,
                        rows,
                        |row| allowed_rows.contains(row),
                        output,
                    ),
                }
                self.entry_counts[self.runs[index].probe_index as usize] +=
                    (allowed_entries.len() - old_len) as u32;
            }
            scanner.queue_entries(*source_index, allowed_entries.drain(..));
        }
    }
}

/// Appends the indexes of the allowed entries of the run that begins at entry `start`. The tests
/// fill bit masks, which are decoded four bits at a time, so that few branches depend on `rows`.
#[inline(always)]
fn append_allowed_entries(
    mut start: u32,
    rows: &[Row],
    is_allowed: impl Fn(Row) -> bool,
    output: &mut Vec<u32>,
) {
    for rows in rows.chunks(64) {
        let push_bit = |mask: u64, &row: &Row| 2 * mask + u64::from(is_allowed(row));
        let (blocks, tail) = rows.as_chunks::<8>();
        let mut mask = tail.iter().rfold(0, push_bit);
        for block in blocks.iter().rev() {
            mask = block.iter().rfold(mask, push_bit);
        }
        let len = output.len() + mask.count_ones() as usize;
        loop {
            output.extend_from_slice(&[(); 4].map(|()| {
                let entry_index = start.wrapping_add(mask.trailing_zeros());
                mask &= mask.wrapping_sub(1);
                entry_index
            }));
            if mask == 0 {
                break;
            }
        }
        output.truncate(len);
        start = start.wrapping_add(64);
    }
}
