//! Probes lists in growing rounds, until further lists stop contributing good rows.

use liveshard_rows::{prefetch_address, prefetch_slice};

use super::AbandonReason;
use super::scanner::{EntryOrigin, NO_PROBE, Scanner};
use super::sources::FlatRowSet;
use crate::ProbePlan;
use crate::centroids::{ListId, ScoredList};
use crate::ranking::ListRanker;

const MIN_PROBE_COUNT: usize = 8;

/// No search stops above this `Pool::compute_late_ratio`, whatever it has cost so far.
const MAX_LATE_RATIO: f32 = 3.0;

/// Below this fraction of allowed rows, rows are tested before their entries are loaded.
const PREFILTER_SELECTIVITY: f32 = 0.4;

/// Scanning stays this many runs behind the lookup, so that their prefetched starts have arrived.
const RUN_LAG: usize = 64;

/// How many runs ahead the rows of a run are prefetched.
const PREFETCH_DISTANCE: usize = 16;

#[derive(Clone, Copy)]
struct Run {
    origin: EntryOrigin,
    run_index: u32,
}

pub struct Prober<'a, 'b> {
    scanner: &'b mut Scanner<'a>,
    /// The unused part of the coordinator's plan.
    planned_lists: std::slice::Iter<'b, ScoredList>,
    ranker: Option<ListRanker<'a>>,
    /// The number of scanned entries of each probe.
    entry_counts: Vec<u32>,
    selectivity: f32,
    /// The allowed rows of each shard, or nothing above `PREFILTER_SELECTIVITY`.
    prefilters: Vec<FlatRowSet<'a>>,
}

impl<'a, 'b> Prober<'a, 'b> {
    pub fn new(scanner: &'b mut Scanner<'a>, plan: Option<&'b ProbePlan>) -> Self {
        let sources = scanner.sources;
        let selectivity = sources.match_count as f32 / sources.row_count as f32;
        let prefiltered_shards = if selectivity < PREFILTER_SELECTIVITY {
            sources.shards
        } else {
            &[]
        };
        Self {
            selectivity,
            prefilters: prefiltered_shards
                .iter()
                .map(|shard| FlatRowSet::new(shard.allowed_rows))
                .collect(),
            scanner,
            planned_lists: plan.map(|plan| plan.lists.iter()).unwrap_or_default(),
            ranker: None,
            entry_counts: Vec::new(),
        }
    }

    /// Returns false if scanning all matches is cheaper than continuing.
    pub fn probe_until_converged(mut self, max_cost_ns: u64) -> Result<bool, AbandonReason> {
        let list_count = self.scanner.codebook.get_list_count();
        let first_count = self.choose_first_probe_count().min(list_count);
        let mut probe_count = first_count;
        // The expected final probe count, as a multiple of `probe_count`.
        let mut expected_growth = 2.0;
        let mut previous_ratio = 0.0;
        while self.is_probing_cheaper(expected_growth * probe_count as f32, max_cost_ns)? {
            let lists = self.add_probes(probe_count);
            self.scan_lists(&lists);
            let late_ratio = self
                .scanner
                .pool
                .compute_late_ratio(self.find_median_probe());
            // Each round costs more than the last, so it must promise more rows to be worthwhile.
            let tolerance = (probe_count as f32 / first_count as f32)
                .powf(0.8)
                .min(MAX_LATE_RATIO);
            // A sudden fall of the ratio is more often sampling noise than convergence.
            let is_converged = late_ratio <= tolerance && previous_ratio <= 1.5 * MAX_LATE_RATIO;
            if is_converged || probe_count == list_count {
                return Ok(true);
            }
            previous_ratio = late_ratio;
            expected_growth = (late_ratio / MAX_LATE_RATIO).powi(2).clamp(1.0, 3.0);
            probe_count = list_count.min(probe_count + probe_count / 2);
        }
        Ok(false)
    }

    /// Neighbors spread over more lists when lists are numerous or have few matches. The constants
    /// are fitted; see `journal/vector-search-effort.md`.
    fn choose_first_probe_count(&self) -> usize {
        let Scanner {
            codebook,
            sources,
            pool,
            ..
        } = &*self.scanner;
        let list_count = codebook.get_list_count() as f32;
        let matches_per_list = 2.0 * sources.match_count as f32 / list_count;
        let spread =
            list_count.powf(0.25) * (pool.merged_sample_count / matches_per_list).powf(0.33);
        MIN_PROBE_COUNT.max((0.15 * spread / pool.effort.late_fraction) as usize)
    }

    /// Compares the cost of `probe_count` probes with that of scanning all matches. The constants
    /// are approximate nanoseconds. They affect only speed.
    fn is_probing_cheaper(
        &self,
        probe_count: f32,
        max_cost_ns: u64,
    ) -> Result<bool, AbandonReason> {
        let Scanner {
            sources, codebook, ..
        } = *self.scanner;
        let dimension = codebook.space.get_padded_dimension() as f32;
        let (entry_ns, centroid_ns) = (3.0 + dimension / 128.0, 10.0 + dimension / 20.0);
        let (list_count, match_count) =
            (codebook.get_list_count() as f32, sources.match_count as f32);
        let entries_per_list = 2.0 * sources.row_count as f32 / list_count;
        let segment_count = sources.segments.len() as f32;
        let list_ns = 3.0 * centroid_ns
            + 0.5 * segment_count
            + 8.0 * segment_count.min(entries_per_list)
            + entries_per_list * (1.0 + self.selectivity * entry_ns);
        let scan_ns = match_count * (2.0 + entry_ns)
            + (2.0 * centroid_ns * match_count).min(entry_ns * list_count);
        let probing_ns = probe_count * list_ns;
        if let Some(filter) = self.scanner.filter {
            // Knowing the matches would avoid the work that was spent on rejected rows.
            let call_count = self.scanner.filter_call_count as f32;
            let rejected_fraction =
                self.scanner.filter_rejection_count as f32 / call_count.max(1.0);
            let avoidable_ns = rejected_fraction * (probing_ns + 30.0 * call_count);
            if avoidable_ns.max(probing_ns - scan_ns) > filter.materialization_cost_ns as f32 {
                return Err(AbandonReason::FilterTooSelective);
            }
        }
        if probing_ns.min(scan_ns) > max_cost_ns as f32 {
            return Err(AbandonReason::CostLimitExceeded);
        }
        Ok(probing_ns < scan_ns || self.scanner.filter.is_some())
    }

    /// Extends the scanner's probes to `probe_count`, and returns the added lists.
    fn add_probes(&mut self, probe_count: usize) -> Vec<ListId> {
        let mut added_lists = Vec::with_capacity(probe_count);
        let Scanner {
            codebook, query, ..
        } = *self.scanner;
        let mut lists = codebook.select_length_lists(query, probe_count);
        loop {
            for list in lists {
                if self.scanner.probe_indexes[usize::from(list.list)] == NO_PROBE {
                    self.scanner.add_probe(list);
                    added_lists.push(list.list);
                }
            }
            let missing_count = probe_count.saturating_sub(self.scanner.probes.len());
            lists = if missing_count == 0 {
                break;
            } else if self.planned_lists.len() > 0 {
                self.planned_lists
                    .by_ref()
                    .take(missing_count)
                    .copied()
                    .collect()
            } else if let Some(ranker) = &mut self.ranker {
                ranker.take_lists(missing_count)
            } else {
                // A new ranker repeats the lists of the plan.
                self.ranker
                    .insert(ListRanker::new(&codebook.table, query))
                    .take_lists(probe_count)
            };
        }
        self.entry_counts.resize(self.scanner.probes.len(), 0);
        added_lists
    }

    /// Scans `lists`, the newest probes, in all segments.
    fn scan_lists(&mut self, lists: &[ListId]) {
        let segments = &self.scanner.sources.segments;
        let mut runs = Vec::with_capacity(2 * RUN_LAG + lists.len());
        let mut hits = vec![0; lists.len()];
        for source_index in 0..segments.len() {
            if let Some(later) = segments.get(source_index + 2) {
                later.sections.prefetch_lists(lists);
            }
            self.find_runs(source_index as u32, lists, &mut hits, &mut runs);
            if runs.len() >= 2 * RUN_LAG {
                let count = runs.len() - RUN_LAG;
                self.scan_runs(&runs, count);
                runs.drain(..count);
            }
        }
        self.scan_runs(&runs, runs.len());
        self.scanner.finish_round();
    }

    /// Appends the runs of `lists` in one segment, iterating over whichever are fewer.
    fn find_runs(
        &self,
        source_index: u32,
        lists: &[ListId],
        hits: &mut [u16],
        runs: &mut Vec<Run>,
    ) {
        let Scanner {
            sources,
            probes,
            probe_indexes,
            ..
        } = &*self.scanner;
        let first_probe_index = (probes.len() - lists.len()) as u16;
        let sections = &sources.segments[source_index as usize].sections;
        let create_run = |probe_index: u16, run_index: usize| {
            prefetch_address(sections.run_starts.as_ptr().wrapping_add(run_index));
            Run {
                origin: EntryOrigin {
                    source_index,
                    probe_index,
                },
                run_index: run_index as u32,
            }
        };
        if sections.run_lists.len() <= lists.len() {
            let get_probe_index = |list: ListId| probe_indexes[usize::from(list)];
            let is_new = |list| {
                usize::from(get_probe_index(list).wrapping_sub(first_probe_index)) < lists.len()
            };
            let hits = select_indexes(sections.run_lists, hits, is_new);
            runs.extend(
                hits.map(|index| create_run(get_probe_index(sections.run_lists[index]), index)),
            );
        } else {
            let hits = select_indexes(lists, hits, |list| sections.has_run(list));
            runs.extend(hits.map(|index| {
                create_run(
                    first_probe_index + index as u16,
                    sections.get_run_index(lists[index]),
                )
            }));
        }
    }

    /// Scans the first `count` of `runs`.
    fn scan_runs(&mut self, runs: &[Run], count: usize) {
        let segments = &self.scanner.sources.segments;
        let get_source = |run: &Run| &segments[run.origin.source_index as usize];
        let get_entries = |run: &Run| {
            get_source(run)
                .sections
                .get_run_entries(run.run_index as usize)
        };
        if self.prefilters.is_empty() {
            for run in &runs[..count] {
                let (sections, entries) = (&get_source(run).sections, get_entries(run));
                self.entry_counts[usize::from(run.origin.probe_index)] += entries.len() as u32;
                self.scanner.queue_run(sections, entries, run.origin);
            }
        } else {
            let get_rows = |run: &Run| &get_source(run).sections.entry_rows[get_entries(run)];
            let mut later_runs = runs.iter().skip(PREFETCH_DISTANCE);
            let mut hits = [0; 256];
            for run in &runs[..count] {
                if let Some(later_run) = later_runs.next() {
                    prefetch_slice(get_rows(later_run));
                }
                let allowed_rows = &self.prefilters[get_source(run).shard_index];
                let mut start = get_entries(run).start;
                for rows in get_rows(run).chunks(hits.len()) {
                    for index in select_indexes(rows, &mut hits, |row| allowed_rows.contains(row)) {
                        self.entry_counts[usize::from(run.origin.probe_index)] += 1;
                        self.scanner.queue_entry(
                            get_source(run).sections.get_entry(start + index),
                            run.origin,
                        );
                    }
                    start += rows.len();
                }
            }
        }
    }

    /// The probe that holds the middle one of the scanned entries. Progress is counted in entries
    /// because a filter can leave long sequences of lists empty.
    fn find_median_probe(&self) -> usize {
        let mut remaining = self
            .entry_counts
            .iter()
            .map(|&count| i64::from(count))
            .sum::<i64>()
            / 2;
        let is_before_median = |count: &&u32| {
            remaining -= i64::from(**count);
            remaining >= 0
        };
        self.entry_counts
            .iter()
            .take_while(is_before_median)
            .count()
    }
}

/// The indexes of the selected `values`, found without branches. `buffer` must be as long.
#[inline(always)]
fn select_indexes<T: Copy>(
    values: &[T],
    buffer: &mut [u16],
    is_selected: impl Fn(T) -> bool,
) -> impl Iterator<Item = usize> {
    let mut count = 0;
    for (index, &value) in values.iter().enumerate() {
        buffer[count] = index as u16;
        count += usize::from(is_selected(value));
    }
    buffer[..count].iter().map(|&index| usize::from(index))
}
