//! Probes lists in growing rounds, until further lists stop contributing good rows.

use super::scanner::{EntryOrigin, NO_PROBE, Scanner};
use super::sources::FlatRowSet;
use crate::ProbePlan;
use crate::centroids::{ListId, ScoredList};
use crate::kernels::{prefetch_address, prefetch_slice};
use crate::ranking::ListRanker;

/// Below this fraction of allowed rows, rows are tested before their entries are loaded.
const PREFILTER_SELECTIVITY: f32 = 0.4;

/// How many runs ahead the rows of a run are prefetched.
const PREFETCH_DISTANCE: usize = 8;

#[derive(Clone, Copy)]
struct Run {
    origin: EntryOrigin,
    run_index: u32,
}

pub struct Prober<'a, 'b> {
    scanner: &'b mut Scanner<'a>,
    /// The unused part of the coordinator's plan.
    planned_lists: &'b [ScoredList],
    ranker: Option<ListRanker<'a>>,
    /// The number of scanned entries of each probe.
    entry_counts: Vec<u32>,
    selectivity: f32,
}

impl<'a, 'b> Prober<'a, 'b> {
    pub fn new(scanner: &'b mut Scanner<'a>, plan: Option<&'b ProbePlan>) -> Self {
        Self {
            selectivity: scanner.sources.match_count as f32 / scanner.sources.row_count as f32,
            scanner,
            planned_lists: plan.map_or(&[], |plan| &plan.lists),
            ranker: None,
            entry_counts: Vec::new(),
        }
    }

    /// Returns false if scanning all matches is cheaper than continuing.
    pub fn probe_until_converged(mut self) -> bool {
        let list_count = self.scanner.codebook.get_list_count();
        let matches_per_list = 2.0 * self.scanner.sources.match_count as f32 / list_count as f32;
        let pool = &self.scanner.pool;
        let first_count = (0.6 * pool.sample_count as f32 / matches_per_list).max(0.7)
            / pool.effort.late_fraction;
        let mut probe_count = (first_count as usize).max(8).min(list_count);
        while self.is_probing_cheaper(probe_count) {
            let lists = self.add_probes(probe_count);
            let runs = self.find_runs(&lists);
            self.scan_runs(&runs);
            if probe_count == list_count
                || self.scanner.pool.has_converged(self.find_median_probe())
            {
                return true;
            }
            probe_count = list_count.min((probe_count as f32 * 1.5) as usize);
        }
        false
    }

    /// Compares the cost of `probe_count` probes with that of scanning all matches. The constants
    /// are measured nanoseconds; see `journal/vector-search-effort.md`.
    fn is_probing_cheaper(&self, probe_count: usize) -> bool {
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
        let scan_ns = match_count * (5.0 + entry_ns)
            + centroid_ns * match_count * list_count / (match_count + list_count);
        let probing_ns = probe_count as f32 * list_ns;
        match self.scanner.filter {
            // Probing may not converge, so it gets only a part of the alternative's cost.
            None => probing_ns < 0.7 * scan_ns,
            Some(filter) => {
                // Knowing the matches would avoid the work that was spent on rejected rows.
                let call_count = self.scanner.filter_call_count as f32;
                let rejected_fraction =
                    self.scanner.filter_rejection_count as f32 / call_count.max(1.0);
                let avoidable_ns = rejected_fraction * (probing_ns + 30.0 * call_count);
                probing_ns < scan_ns && avoidable_ns <= filter.materialization_cost_ns as f32
            }
        }
    }

    /// Extends the scanner's probes to `probe_count`, and returns the added lists.
    fn add_probes(&mut self, probe_count: usize) -> Vec<ListId> {
        let mut added_lists = Vec::with_capacity(probe_count);
        while let missing_count @ 1.. = probe_count.saturating_sub(self.scanner.probes.len()) {
            let lists = if self.planned_lists.is_empty() {
                let Scanner {
                    codebook, query, ..
                } = *self.scanner;
                match &mut self.ranker {
                    Some(ranker) => ranker.take_lists(missing_count),
                    // A new ranker repeats the lists of the plan.
                    None => self
                        .ranker
                        .insert(ListRanker::new(&codebook.table, query))
                        .take_lists(probe_count),
                }
            } else {
                let lists;
                (lists, self.planned_lists) = self
                    .planned_lists
                    .split_at(missing_count.min(self.planned_lists.len()));
                lists.to_vec()
            };
            for list in lists {
                if self.scanner.probe_indexes[usize::from(list.list)] == NO_PROBE {
                    self.scanner.add_probe(list);
                    added_lists.push(list.list);
                }
            }
        }
        self.entry_counts.resize(self.scanner.probes.len(), 0);
        added_lists
    }

    /// Finds the runs of `lists`, the newest probes, in all segments. Whether a small segment has
    /// a list is unpredictable, so hits are collected without branches.
    fn find_runs(&self, lists: &[ListId]) -> Vec<Run> {
        let Scanner {
            sources,
            probes,
            probe_indexes,
            ..
        } = &*self.scanner;
        let first_probe_index = (probes.len() - lists.len()) as u16;
        let mut runs = Vec::with_capacity(lists.len() * sources.segments.len().min(64));
        let mut hits = vec![0_u16; lists.len()];
        for (source, source_index) in sources.segments.iter().zip(0..) {
            if let Some(later) = sources.segments.get(source_index as usize + 2) {
                later.sections.prefetch_lists(lists);
            }
            let sections = &source.sections;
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
                let hits = select_indexes(sections.run_lists, &mut hits, is_new);
                runs.extend(
                    hits.map(|index| create_run(get_probe_index(sections.run_lists[index]), index)),
                );
            } else {
                let hits = select_indexes(lists, &mut hits, |list| sections.has_run(list));
                runs.extend(hits.map(|index| {
                    create_run(
                        first_probe_index + index as u16,
                        sections.get_run_index(lists[index]),
                    )
                }));
            }
        }
        runs
    }

    fn scan_runs(&mut self, runs: &[Run]) {
        let segments = &self.scanner.sources.segments;
        let get_source = |run: &Run| &segments[run.origin.source_index as usize];
        let get_entries = |run: &Run| {
            get_source(run)
                .sections
                .get_run_entries(run.run_index as usize)
        };
        if self.selectivity >= PREFILTER_SELECTIVITY {
            for run in runs {
                let (sections, entries) = (&get_source(run).sections, get_entries(run));
                self.entry_counts[usize::from(run.origin.probe_index)] += entries.len() as u32;
                for entry_index in entries {
                    self.scanner
                        .queue_entry(sections.get_entry(entry_index), run.origin);
                }
            }
        } else {
            let get_rows = |run: &Run| &get_source(run).sections.entry_rows[get_entries(run)];
            let mut later_runs = runs.iter().skip(PREFETCH_DISTANCE);
            let mut hits = [0; 256];
            for shard_runs in runs.chunk_by(|left, right| {
                get_source(left).shard_index == get_source(right).shard_index
            }) {
                let allowed_rows = FlatRowSet::new(get_source(&shard_runs[0]).allowed_rows);
                for run in shard_runs {
                    if let Some(later_run) = later_runs.next() {
                        prefetch_slice(get_rows(later_run));
                    }
                    let mut start = get_entries(run).start;
                    for rows in get_rows(run).chunks(hits.len()) {
                        for index in
                            select_indexes(rows, &mut hits, |row| allowed_rows.contains(row))
                        {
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
        self.scanner.scan_queued_entries();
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
