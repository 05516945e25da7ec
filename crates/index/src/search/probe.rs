//! Probes lists in growing rounds, until further lists stop contributing good rows.

use super::AbandonReason;
use super::runs::RunReader;
use super::scanner::Scanner;
use crate::ProbePlan;
use crate::centroids::{ListId, ScoredList};
use crate::ranking::ListRanker;

const MIN_PROBE_COUNT: usize = 8;

/// No search stops above this `Pool::compute_late_ratio`, whatever it has cost so far.
const MAX_LATE_RATIO: f32 = 3.0;

pub struct Prober<'a, 'b> {
    scanner: &'b mut Scanner<'a>,
    /// The unused part of the coordinator's plan.
    planned_lists: std::slice::Iter<'b, ScoredList>,
    ranker: Option<ListRanker<'a>>,
    run_reader: RunReader<'a>,
}

impl<'a, 'b> Prober<'a, 'b> {
    pub fn new(scanner: &'b mut Scanner<'a>, plan: Option<&'b ProbePlan>) -> Self {
        Self {
            run_reader: RunReader::new(scanner),
            scanner,
            planned_lists: plan.map(|plan| plan.lists.iter()).unwrap_or_default(),
            ranker: None,
        }
    }

    /// Returns false if scanning all matches is cheaper than continuing.
    pub fn probe_until_converged(mut self, max_cost_ns: u64) -> Result<bool, AbandonReason> {
        let list_count = self.scanner.codebook.get_list_count();
        let first_count = self.choose_first_probe_count().min(list_count);
        let mut probe_count = first_count;
        let lists_per_match = list_count as f32 / self.scanner.sources.match_count as f32;
        // The expected final probe count, as a multiple of `probe_count`.
        let mut expected_growth = 2.5 * lists_per_match.max(1.0).cbrt();
        let mut previous_ratio = 0.0;
        while self.is_probing_cheaper(expected_growth * probe_count as f32, max_cost_ns)? {
            let lists = self.add_probes(probe_count);
            self.run_reader.scan_lists(self.scanner, &lists);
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
        MIN_PROBE_COUNT.max((0.12 * spread / pool.effort.late_fraction) as usize)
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
        let (entry_ns, centroid_ns) = (1.0 + dimension / 128.0, 10.0 + dimension / 20.0);
        let (list_count, match_count) =
            (codebook.get_list_count() as f32, sources.match_count as f32);
        let entries_per_list = 2.0 * sources.row_count as f32 / list_count;
        // That of idle shards. The actual count differs between replicas, which must decide alike.
        let segment_count = sources.shards.len() as f32;
        let run_ns = if self.scanner.is_prefiltered {
            25.0
        } else {
            10.0
        };
        let list_ns = 10.0 * centroid_ns
            + segment_count
            + run_ns * segment_count.min(entries_per_list)
            + entries_per_list * (0.8 + sources.get_selectivity() * entry_ns);
        let scan_ns = match_count * (7.0 + entry_ns) + entry_ns * list_count.min(3.0 * match_count);
        let probing_ns = probe_count.min(list_count) * list_ns;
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
        // A scan would start over, and probing often converges earlier than a late ratio suggests.
        let spent_ns = self.scanner.probe_table.probes.len() as f32 * list_ns;
        let restart_factor = if spent_ns > 0.0 { 1.6 } else { 1.0 };
        Ok(probing_ns - spent_ns < restart_factor * scan_ns || self.scanner.filter.is_some())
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
                if self.scanner.probe_table.add_probe(list) {
                    added_lists.push(list.list);
                }
            }
            let missing_count = probe_count.saturating_sub(self.scanner.probe_table.probes.len());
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
        added_lists
    }

    /// The probe that holds the middle one of the scanned entries. Progress is counted in entries
    /// because a filter can leave long sequences of lists empty.
    fn find_median_probe(&self) -> usize {
        let mut remaining = self
            .run_reader
            .entry_counts
            .iter()
            .map(|&count| i64::from(count))
            .sum::<i64>()
            / 2;
        let is_before_median = |count: &&u32| {
            remaining -= i64::from(**count);
            remaining >= 0
        };
        self.run_reader
            .entry_counts
            .iter()
            .take_while(is_before_median)
            .count()
    }
}
