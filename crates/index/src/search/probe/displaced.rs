//! A search is *displaced* if its matches do not begin where the query's `ListRanking` does, as when a
//! filter excludes the neighborhood of the query. That ranking is then too coarse: one of its tiers can
//! hold many more matches than the search scans. So the search starts over, ranks only the lists that
//! have matches, and counts their codes. See `journal/decisions/displaced-searches.md`.

use super::budget::{BUDGET_GROWTH_FACTOR, MAX_FINAL_LATE_RATIO, MIN_STEP_LIST_COUNT};
use super::planned::{
    EARLY_CODE_FRACTION, MAX_CODE_FACTOR, MIN_CODE_FRACTION, count_planned_codes,
};
use super::{AbandonReason, Neighborhood, ProbeOutcome, Prober, Scanner};
use crate::centroids::ScoredList;
use crate::ranking::ListRanker;
use crate::search::difficulty::get_min_difficulty;
use crate::search::list_filter::ListFilter;
use crate::search::list_ranking::EXACT_PREFIX_LEN;

/// A shortfall from fewer expected matches can be sampling noise.
const MIN_EXPECTED_MATCH_COUNT: f32 = 50.0;

/// The nearest lists hold most results. If at least this many have a smaller fraction of their expected
/// matches, the results lie deeper than the budget assumes, however dense the later lists are.
const MIN_NEAREST_LIST_COUNT: f32 = 8.0;
const MIN_NEAREST_CODE_FRACTION: f32 = 0.5;

/// A lazy filter that accepts a smaller fraction of its estimated matches is displaced.
const MIN_ACCEPTED_FRACTION: f32 = 0.1;

/// The probed part of a tier is arbitrary, so it may hold at most this fraction of the scanned codes.
/// It holds up to a fifth of evenly spread matches.
const MAX_PARTIAL_TIER_FRACTION: f32 = 0.5;

/// A displaced search already scans `MAX_CODE_FACTOR` times the usual codes, so it needs no higher multiple.
const MAX_DIFFICULTY: f32 = 2.0;

/// The share of all lists that a displaced search is expected to test for matches.
const EXPECTED_TESTED_SHARE: f32 = 0.5;

/// The cost of ranking one list with matches and of finding its entries.
const RANKED_LIST_NS: f32 = 250.0;

/// How many matching codes a displaced search scans.
#[derive(Clone, Copy)]
pub enum CodeBudget {
    /// One round of a probe budget. An unfiltered search for 10 results would probe `base_count` lists.
    Planned {
        base_count: f32,
        merged_limit: usize,
    },
    /// That of a hard query, which grows until the best rows converge, up to `Prober::max_code_count`.
    Converging { effort_factor: f32 },
}

/// The lists that have matches, best first.
struct MatchingLists<'a> {
    ranker: ListRanker<'a>,
    filter: ListFilter<'a>,
    /// Ranked, but not taken. Best last.
    pending_lists: Vec<ScoredList>,
    /// Doubles, because each batch of the ranker sorts its remaining scored lists.
    batch_len: usize,
}

impl MatchingLists<'_> {
    /// Returns the next batch of lists, best last, and does not take them.
    fn peek_lists(&mut self) -> &[ScoredList] {
        if self.pending_lists.is_empty() {
            self.pending_lists = (self.ranker)
                .take_selected_lists(self.batch_len, |lists, output| {
                    self.filter.append_matching_lists(lists, output)
                });
            self.pending_lists.reverse();
            self.batch_len = self.batch_len.saturating_mul(2);
        }
        &self.pending_lists
    }

    /// Returns 1 to `max_count` lists, or none after the last.
    fn take_lists(&mut self, max_count: usize) -> Vec<ScoredList> {
        let start = self.peek_lists().len().saturating_sub(max_count);
        self.pending_lists.drain(start..).rev().collect()
    }
}

impl Prober<'_, '_> {
    /// Returns `Displaced` instead of `Complete` if the probes are too few for a result. Every search that
    /// probes the shared ranking ends here.
    pub fn verify_outcome(&mut self, outcome: ProbeOutcome) -> ProbeOutcome {
        // A short result is wrong at any cluster version.
        let is_displaced = outcome == ProbeOutcome::Complete
            && !self.has_all_lists()
            && (!self.scanner.pool.has_limit_rows()
                || self.lacks_matches()
                || self.depends_on_partial_tier());
        match is_displaced {
            true => ProbeOutcome::Displaced,
            false => outcome,
        }
    }

    /// Whether a search with a probe budget has found far fewer matches than the estimated selectivity
    /// predicts for its lists. It cannot tell a displaced filter from an overestimated one.
    pub(super) fn lacks_matches(&self) -> bool {
        let scanner = &self.scanner;
        let has_budget = self.is_planned || self.max_code_count.is_finite();
        if !self.has_v5_rules || !has_budget || self.has_all_lists() {
            return false;
        }
        let (match_count, expected_count, min_fraction) = match scanner.filter {
            Some(filter) => (
                (scanner.filter_call_count - scanner.filter_rejection_count) as f32,
                scanner.filter_call_count as f32 * filter.selectivity,
                MIN_ACCEPTED_FRACTION,
            ),
            None if self.lacks_nearest_matches() => return true,
            None if scanner.sources.is_filtered() => (
                self.run_reader.count_entries() as f32,
                scanner.probe_table.probes.len() as f32 * self.get_codes_per_list(),
                MIN_CODE_FRACTION,
            ),
            None => return false,
        };
        expected_count >= MIN_EXPECTED_MATCH_COUNT && match_count < min_fraction * expected_count
    }

    fn lacks_nearest_matches(&self) -> bool {
        let codes_per_list = self.get_codes_per_list();
        let list_count =
            ((MIN_EXPECTED_MATCH_COUNT / codes_per_list).ceil()).max(MIN_NEAREST_LIST_COUNT);
        let counts = (0..list_count as u32).map(|index| self.run_reader.get_entry_count(index));
        self.scanner.sources.is_filtered()
            && list_count <= self.scanner.probe_table.probes.len() as f32
            && (counts.sum::<u32>() as f32)
                < MIN_NEAREST_CODE_FRACTION * list_count * codes_per_list
    }

    /// Whether most scanned codes are from a tier of which only some lists have probes.
    fn depends_on_partial_tier(&mut self) -> bool {
        if !self.has_v5_rules {
            return false;
        }
        let lists = self.ranking.get_last_tier(self.ranked_count);
        let probe_indexes =
            (lists.iter()).filter_map(|&list| self.scanner.probe_table.find_probe_index(list));
        let code_count: u64 = probe_indexes
            .map(|index| u64::from(self.run_reader.get_entry_count(index)))
            .sum();
        code_count as f32 > MAX_PARTIAL_TIER_FRACTION * self.run_reader.count_entries() as f32
    }

    /// Probes the lists that have matches in the order of their exact scores, until `budget` is spent and
    /// the pool has `limit` rows. Requires a scanner without probes. Returns `Complete` or `ScanRequired`.
    pub fn probe_matching_lists(
        &mut self,
        find_own_list: impl FnOnce() -> ScoredList,
        mut budget: CodeBudget,
    ) -> Result<ProbeOutcome, AbandonReason> {
        let Scanner {
            codebook,
            query,
            sources,
            ..
        } = *self.scanner;
        // Only known matches show which lists have any.
        if self.scanner.filter.is_some() {
            return Err(AbandonReason::FilterTooSelective);
        }
        self.is_planned = true;
        let list_count = codebook.get_list_count() as f32;
        let entries_per_list = self.get_entries_per_list();
        let max_step_count = self.count_step_lists();
        let mut min_code_count = self.count_budgeted_codes(budget, entries_per_list);
        let mut lists = MatchingLists {
            ranker: ListRanker::new(&codebook.table, query),
            filter: ListFilter::new(sources),
            pending_lists: Vec::new(),
            batch_len: (min_code_count / entries_per_list).min(list_count) as usize
                + MIN_STEP_LIST_COUNT,
        };
        // Only the lists with matches show the difficulty of this search.
        if let CodeBudget::Planned { base_count, .. } = &mut budget
            && codebook.has_difficulty(query, self.cluster_version)
        {
            lists.batch_len = lists.batch_len.max(EXACT_PREFIX_LEN);
            let nearest_lists = lists.peek_lists().iter().rev().take(EXACT_PREFIX_LEN);
            let nearest_lists = Vec::from_iter(nearest_lists.copied());
            if nearest_lists.len() == EXACT_PREFIX_LEN {
                *base_count *= (codebook.compute_contrast_factor(query, &nearest_lists))
                    .clamp(get_min_difficulty(true), MAX_DIFFICULTY);
            }
        }
        loop {
            let probe_count = self.scanner.probe_table.probes.len();
            let code_count = self.run_reader.count_entries() as f32;
            let codes_per_list = match probe_count {
                0 => entries_per_list,
                _ => code_count / probe_count as f32,
            };
            if matches!(budget, CodeBudget::Planned { .. }) {
                min_code_count = self.count_budgeted_codes(budget, codes_per_list);
            }
            if probe_count > 0 && code_count >= min_code_count {
                match self.extend_budget(budget, code_count) {
                    Some(extended_count) => min_code_count = extended_count,
                    None => break,
                }
            }
            let tested_share =
                (lists.filter.tested_list_count as f32 / list_count).max(EXPECTED_TESTED_SHARE);
            let code_ns = self.estimate_entry_ns() + RANKED_LIST_NS / codes_per_list;
            let cost_ns = tested_share * sources.estimate_sweep_ns() + min_code_count * code_ns;
            if cost_ns > self.estimate_scan_ns() {
                return self.require_scan();
            }
            self.check_cost(cost_ns)?;
            let missing_count = ((min_code_count - code_count) / codes_per_list) as usize;
            let step_lists =
                lists.take_lists(missing_count.clamp(MIN_STEP_LIST_COUNT, max_step_count));
            if step_lists.is_empty() {
                return Ok(ProbeOutcome::Complete);
            }
            self.centroid_range.add_lists(&step_lists);
            // An unfiltered search that scans the same share of its codes has this many probes.
            let unfiltered_count = (code_count / self.get_codes_per_list()) as usize;
            let length_lists = codebook.select_length_lists(query, unfiltered_count);
            let new_lists = Vec::from_iter(
                (step_lists.into_iter().chain(length_lists)).filter_map(|list| {
                    self.scanner
                        .probe_table
                        .add_probe(list)
                        .then_some(list.list)
                }),
            );
            self.run_reader.queue_lists(self.scanner, &new_lists);
            self.scanner.scan_queued_entries();
        }
        match budget {
            CodeBudget::Planned { .. } => {
                self.finish_round(find_own_list, EARLY_CODE_FRACTION, Self::has_distant_rows)
            }
            CodeBudget::Converging { .. } => self.scan_unranked_lists(find_own_list),
        }
        Ok(ProbeOutcome::Complete)
    }

    /// Returns the codes of `budget`, if the lists with matches have `codes_per_list` each.
    fn count_budgeted_codes(&self, budget: CodeBudget, codes_per_list: f32) -> f32 {
        match budget {
            CodeBudget::Planned {
                base_count,
                merged_limit,
            } => {
                let entries_per_list = self.get_entries_per_list();
                let density = (codes_per_list / entries_per_list).min(1.0);
                MAX_CODE_FACTOR
                    * count_planned_codes(base_count, merged_limit, density, entries_per_list)
            }
            CodeBudget::Converging { effort_factor } => {
                (self.compute_code_budget(effort_factor)).min(self.max_code_count)
            }
        }
    }

    /// Returns a budget above the `code_count` of a spent one, or `None` if the search may end.
    fn extend_budget(&mut self, budget: CodeBudget, code_count: f32) -> Option<f32> {
        let grown_count = BUDGET_GROWTH_FACTOR * code_count;
        if !self.scanner.pool.has_limit_rows() {
            return Some(grown_count);
        }
        let CodeBudget::Converging { effort_factor } = budget else {
            return None;
        };
        let mut min_count = self.compute_code_budget(effort_factor)
            * self.choose_budget_factor(&Neighborhood::new(self.scanner), effort_factor);
        if self.compute_late_ratio() > MAX_FINAL_LATE_RATIO
            || !(self.centroid_range).is_order_significant(self.scanner.pool.sample_deviation)
        {
            min_count = min_count.max(grown_count);
        }
        Some(min_count.min(self.max_code_count)).filter(|&count| count > code_count)
    }

    /// Whether the best rows are in arbitrary lists, so that no late row reveals the missing ones.
    fn has_distant_rows(&mut self) -> bool {
        let distortion = Neighborhood::new(self.scanner).compute_ordinary_distortion();
        self.compute_distortion_factor(distortion) > 1.0
            || !(self.centroid_range).is_order_significant(self.scanner.pool.sample_deviation)
    }
}
