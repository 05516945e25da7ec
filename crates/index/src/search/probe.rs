//! Probes lists in growing rounds, until further lists stop contributing good rows.

mod budget;
mod displaced;
mod planned;

use liveshard_model::{ClusterVersion, SearchEffort};

use super::AbandonReason;
use super::centroid_range::CentroidRange;
use super::list_ranking::ListRanking;
use super::neighborhood::Neighborhood;
use super::released::ReleasedRanking;
use super::runs::RunReader;
use super::scanner::Scanner;
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::ranking::ListRanker;
pub use displaced::CodeBudget;
use planned::MAX_CONVERGING_CODE_COUNT;
pub use planned::{MAX_PLANNED_LIST_COUNT, choose_next_round, count_planned_lists};

const MIN_PROBE_COUNT: usize = 8;

/// No search stops above this `Pool::compute_late_ratio`, whatever it has cost so far.
const MAX_LATE_RATIO: f32 = 3.0;

/// At the default effort, a query without a close match scans all shards if that costs at most this.
const FULL_SCAN_BUDGET_NS: f32 = 600_000.0;

/// With a sample of 50 rows, random residuals give a `Pool::sample_lead` below this.
/// See `journal/decisions/vector-error-bounds.md`.
const MAX_RANDOM_LEAD: f32 = 1.05;

/// A row that scores like the best ones cannot be in a list whose centroid score is this far below
/// the best, in standard deviations of an estimate times the square root of the dimension.
const MAX_REACHABLE_GAP: f32 = 5.0;

/// Above this `Neighborhood::compute_distance_ratio`, a query is hard. Between 1 and this,
/// it multiplies its probes by the fourth power. Of real queries, 99% are below 1.4.
const MAX_DISTANCE_RATIO: f32 = 2.0;

/// From this `Neighborhood::compute_fraction_found_by_length`, the centroids do not lead to the best
/// rows, and the query is hard.
const MAX_FRACTION_FOUND_BY_LENGTH: f32 = 0.35;

/// The next three constants multiply the probes of a converged search. They are fitted; see
/// `journal/bugs/search/recall-of-unseen-topics.md`.
/// This applies per unit of `Neighborhood::compute_fraction_found_by_length`.
const PROBE_FACTOR_OF_LENGTH_LISTS: f32 = 20.0;
/// A smaller gap between the first and the last probed centroid, in standard deviations of an
/// estimate, orders the lists only roughly.
const MIN_RELIABLE_GAP: f32 = 10.0;
/// The centroids do not describe rows with a larger multiple of the trained distortion.
const MAX_DISTORTION_RATIO: f32 = 2.0;

/// Among random residuals, a larger cluster raises the `Neighborhood::compute_residual_cosine` by the
/// factor by which it lowers the `Pool::sample_lead`. Their product is about 1.9, divided by the
/// square root of the dimension.
const MAX_RANDOM_COSINE_LEAD: f32 = 2.6;

/// Below this `Neighborhood::compute_residual_ratio`, a query lies in the cluster of its best rows.
const MAX_MEMBER_RESIDUAL_RATIO: f32 = 1.5;

/// The cost of reaching one match in a scan, in addition to `estimate_entry_ns`.
const SCANNED_ROW_NS: f32 = 7.0;

/// The cost of the first match of each list in a scan, in a collection that exceeds the CPU caches.
fn estimate_scanned_list_ns(list_count: f32) -> f32 {
    40.0 + list_count / 8000.0
}

fn estimate_entry_ns(dimension: usize) -> f32 {
    1.0 + dimension as f32 / 128.0
}

/// Returns an effort at which a search of `vector_count` vectors scans all their codes. Above
/// `MAX_SCANNED_VECTOR_COUNT`, it may instead probe over 100 times as many lists as the default.
pub fn compute_scan_effort(vector_count: u64, dimension: usize) -> SearchEffort {
    const MAX_SCANNED_VECTOR_COUNT: u64 = 5_000_000;
    let vector_count = vector_count.min(MAX_SCANNED_VECTOR_COUNT);
    let scan_ns = vector_count as f32 * (SCANNED_ROW_NS + estimate_entry_ns(dimension));
    // The surplus covers the centroids, and shards of unequal sizes.
    SearchEffort::Scaled((800.0 + 150.0 * scan_ns / FULL_SCAN_BUDGET_NS) as u32)
}

/// Neighbors spread over more lists when lists are numerous or have few matches. The convergence
/// sample has `sample_fraction` of the matches. The constants are fitted; see
/// `journal/decisions/vector-search-effort.md`.
fn choose_first_probe_count(
    codebook: &Codebook,
    late_fraction: f32,
    sample_fraction: f32,
) -> usize {
    let list_count = codebook.get_list_count() as f32;
    let spread = list_count.powf(0.25) * (0.5 * list_count * sample_fraction).powf(0.33);
    (MIN_PROBE_COUNT.max((0.12 * spread / late_fraction) as usize)).min(codebook.get_list_count())
}

/// How a search continues after `Prober::probe_lists`.
#[derive(Clone, Copy, PartialEq)]
pub enum ProbeOutcome {
    Complete,
    /// Convergence is no evidence for this query, so it needs `Prober::probe_hard_query`.
    HardQuery {
        code_budget: f32,
    },
    /// The probed lists say little about the matches, so the search needs `Prober::probe_matching_lists`.
    Displaced,
    ScanRequired,
}

pub struct Prober<'a, 'b> {
    scanner: &'b mut Scanner<'a>,
    ranking: &'b mut ListRanking<'a>,
    /// How many lists of `ranking` have a probe.
    ranked_count: usize,
    /// Replaces `ranking`, and selects the other rules of release 0.3.0.
    released_ranking: Option<ReleasedRanking<'a>>,
    run_reader: RunReader<'a>,
    centroid_range: CentroidRange<'a>,
    max_cost_ns: u64,
    /// Whether the search has a probe budget.
    is_planned: bool,
    /// At most the list count.
    max_probe_count: usize,
    /// The matching codes that `max_probe_count` lists are expected to hold, or infinity without a limit.
    max_code_count: f32,
    /// Whether the rules apply that release 0.4.0 lacks. Replicas must agree, so this is false below
    /// cluster version 5.
    has_v5_rules: bool,
    cluster_version: ClusterVersion,
}

impl<'a, 'b> Prober<'a, 'b> {
    pub fn new(
        scanner: &'b mut Scanner<'a>,
        ranking: &'b mut ListRanking<'a>,
        max_cost_ns: u64,
        cluster_version: ClusterVersion,
    ) -> Self {
        Self {
            centroid_range: CentroidRange::new(scanner.codebook, scanner.query),
            max_probe_count: scanner.codebook.get_list_count(),
            run_reader: RunReader::new(scanner),
            released_ranking: ranking.get_released_lists().map(ReleasedRanking::new),
            scanner,
            ranking,
            ranked_count: 0,
            max_cost_ns,
            is_planned: false,
            max_code_count: f32::INFINITY,
            has_v5_rules: cluster_version >= ClusterVersion::V5,
            cluster_version,
        }
    }

    /// `effort_factor` is 1 at the default effort, and the searched shards hold `row_share` of all rows.
    pub fn probe_lists(
        &mut self,
        find_own_list: impl FnOnce() -> ScoredList,
        effort_factor: f32,
        row_share: f32,
    ) -> Result<ProbeOutcome, AbandonReason> {
        if self.is_scan_requested(effort_factor, row_share) {
            return self.require_scan();
        }
        let code_budget = self.compute_code_budget(effort_factor);
        let is_converged = self.probe_until_converged(code_budget)?;
        if self.lacks_matches() {
            return Ok(ProbeOutcome::Displaced);
        }
        if is_converged {
            let unfiltered_factor =
                self.compute_scan_factor(row_share) / self.scanner.sources.get_selectivity();
            if unfiltered_factor <= effort_factor && self.may_miss_isolated_match() {
                return self.require_scan();
            }
            self.scan_unranked_lists(find_own_list);
        }
        let neighborhood = Neighborhood::new(self.scanner);
        let code_budget = code_budget * self.choose_budget_factor(&neighborhood, effort_factor);
        if is_converged && let Some(factor) = self.choose_probe_factor(&neighborhood, effort_factor)
        {
            let probe_count = effort_factor * factor * self.scanner.probe_table.probes.len() as f32;
            return self.probe_within_budget(probe_count as usize, code_budget);
        }
        let max_code_count = self.max_probe_count as f32 * self.get_codes_per_list();
        // A single close match can then be in any list, and no late row reveals it.
        let is_scan_needed = self.has_v5_rules
            && effort_factor >= 1.0
            && neighborhood.compute_residual_ratio() < MAX_MEMBER_RESIDUAL_RATIO
            && self.has_random_neighbors(&neighborhood);
        let max_scanned_count = match is_scan_needed {
            true => code_budget.max(MAX_CONVERGING_CODE_COUNT * row_share),
            false => code_budget,
        };
        if self.scanner.sources.match_count as f32 <= max_scanned_count.min(max_code_count) {
            return self.require_scan();
        }
        Ok(ProbeOutcome::HardQuery { code_budget })
    }

    /// Probes from the first list until `code_budget` is spent. Never returns `HardQuery`.
    pub fn probe_hard_query(
        &mut self,
        find_own_list: impl FnOnce() -> ScoredList,
        code_budget: f32,
    ) -> Result<ProbeOutcome, AbandonReason> {
        let outcome = self.probe_within_budget(usize::MAX, code_budget)?;
        if outcome == ProbeOutcome::Complete {
            self.scan_unranked_lists(find_own_list);
        }
        Ok(outcome)
    }

    fn is_released(&self) -> bool {
        self.released_ranking.is_some()
    }

    /// The cost of scanning the matches of all shards, as a multiple of `FULL_SCAN_BUDGET_NS`.
    fn compute_scan_factor(&self, row_share: f32) -> f32 {
        self.estimate_scan_ns() / (row_share * FULL_SCAN_BUDGET_NS)
    }

    /// Each multiple of the default effort adds one budget that needs no reason to be spent.
    fn is_scan_requested(&self, effort_factor: f32, row_share: f32) -> bool {
        self.compute_scan_factor(row_share) <= effort_factor - 1.0
            || self.scanner.pool.effort.requires_scan
    }

    fn require_scan(&self) -> Result<ProbeOutcome, AbandonReason> {
        self.check_cost(self.estimate_scan_ns())?;
        Ok(ProbeOutcome::ScanRequired)
    }

    /// Scans the lists that a dot product query needs whatever their rank.
    fn scan_unranked_lists(&mut self, find_own_list: impl FnOnce() -> ScoredList) {
        if self.scanner.query.is_dot || self.is_released() {
            self.scan_list(find_own_list());
            self.scan_length_lists();
        }
    }

    /// Scans each length list whose lengths can make a result of a row at the end of the sample.
    fn scan_length_lists(&mut self) {
        let Scanner {
            codebook, query, ..
        } = *self.scanner;
        let lists = codebook.select_length_lists(query, codebook.get_list_count());
        // Every search probes the first list.
        for (&list, squared_length) in lists.iter().skip(1).zip(&codebook.length_thresholds) {
            let (pool, max_length) = (&self.scanner.pool, squared_length.sqrt());
            let max_gain = (pool.sample_threshold - query.zero_score).abs()
                * (max_length / codebook.get_max_ordinary_length() - 1.0);
            if self.is_length_excluded(max_length)
                || max_gain < 0.5 * pool.sample_lead * pool.sample_deviation
            {
                return;
            }
            self.scan_list(list);
        }
    }

    /// Whether no vector of up to `max_length` has a dot product among the best, in any direction.
    fn is_length_excluded(&self, max_length: f32) -> bool {
        max_length < self.scanner.pool.bound_threshold - self.scanner.query.zero_score
    }

    /// Convergence shows only that the probed lists are exhausted. That the others are worse follows
    /// if the query lies among its neighbors. Returns the factor by which to multiply the probes, or
    /// `None` if a better row may be in any list.
    fn choose_probe_factor(&self, neighborhood: &Neighborhood, effort_factor: f32) -> Option<f32> {
        let codebook = self.scanner.codebook;
        if self.has_all_lists() || self.is_length_excluded(codebook.get_max_ordinary_length()) {
            return Some(1.0);
        }
        let distance_ratio = neighborhood.compute_distance_ratio();
        let ranking_factor = match effort_factor < 1.0 {
            true => 1.0,
            false => self.compute_ranking_factor(neighborhood),
        };
        (distance_ratio < MAX_DISTANCE_RATIO
            && neighborhood.compute_fraction_found_by_length() < MAX_FRACTION_FOUND_BY_LENGTH
            && !self.has_random_neighbors(neighborhood))
        .then(|| distance_ratio.powi(4).max(ranking_factor))
    }

    /// Whether the best rows are no closer to the query than random rows of their cluster.
    fn has_random_neighbors(&self, neighborhood: &Neighborhood) -> bool {
        let Scanner {
            codebook, query, ..
        } = *self.scanner;
        let dimension = codebook.space.params.dimension.min(query.values.len()) as f32;
        self.may_miss_isolated_match()
            && neighborhood.compute_residual_cosine() * self.scanner.pool.sample_lead
                < MAX_RANDOM_COSINE_LEAD / dimension.sqrt()
    }

    fn has_all_lists(&self) -> bool {
        self.scanner.probe_table.probes.len() == self.scanner.codebook.get_list_count()
    }

    /// Returns at least 1, and more if the best rows are only loosely related to their centroids.
    fn compute_ranking_factor(&self, neighborhood: &Neighborhood) -> f32 {
        let gap = self.centroid_range.get_score_gap() / self.scanner.pool.sample_deviation;
        // `max` ignores the NaN of exact codes.
        (1.0 + PROBE_FACTOR_OF_LENGTH_LISTS * neighborhood.compute_fraction_found_by_length())
            .max((MIN_RELIABLE_GAP / gap).powi(2))
            .max(self.compute_distortion_factor(neighborhood.compute_distortion()))
    }

    /// Exceeds 1 if the centroids do not describe rows with this mean squared residual.
    fn compute_distortion_factor(&self, distortion: f32) -> f32 {
        (distortion / self.scanner.codebook.get_mean_distortion() / MAX_DISTORTION_RATIO).powi(2)
    }

    /// Convergence assumes that a good row is near other good rows. The best rows give no evidence of
    /// that if their scores differ only as much as those of random residuals, so a better row may be
    /// in any list.
    fn may_miss_isolated_match(&self) -> bool {
        let pool = &self.scanner.pool;
        // The lead grows as clusters lose rows: to a filter, or to other nodes, which also
        // reduces `sample_count`.
        let selectivity =
            self.scanner.sources.get_selectivity() * (1.0 - self.get_rejected_fraction());
        let max_lead = MAX_RANDOM_LEAD * (50.0 / pool.sample_count as f32 / selectivity).cbrt();
        let dimension = self.scanner.query.values.len() as f32;
        pool.sample_lead < max_lead
            && self.scanner.probe_table.probes.len() < self.scanner.codebook.get_list_count()
            && self.centroid_range.get_score_gap()
                < MAX_REACHABLE_GAP * pool.sample_deviation * dimension.sqrt()
    }

    /// Does nothing if `list` already has a probe.
    fn scan_list(&mut self, list: ScoredList) {
        if self.scanner.probe_table.add_probe(list) {
            self.run_reader.queue_lists(self.scanner, &[list.list]);
            self.scanner.scan_queued_entries();
            self.scanner.pool.prune_estimates();
        }
    }

    fn scan_probes(&mut self, probe_count: usize) {
        // The result of a step that overflows the scanner's queue depends on the order of the entries.
        let step_count = self.count_step_lists();
        while let next_count = self.scanner.probe_table.probes.len() + step_count
            && next_count + step_count < probe_count
            && self.has_v5_rules
        {
            self.queue_probes(next_count);
            self.scanner.scan_queued_entries();
        }
        self.queue_probes(probe_count);
        self.scanner.scan_queued_entries();
    }

    fn queue_probes(&mut self, probe_count: usize) {
        let lists = self.add_probes(probe_count);
        self.run_reader.queue_lists(self.scanner, &lists);
    }

    /// Returns false if the pool is oversized, if the lists lack matches, or if scanning all matches is cheaper than continuing.
    fn probe_until_converged(&mut self, code_budget: f32) -> Result<bool, AbandonReason> {
        let list_count = self.scanner.codebook.get_list_count();
        let first_count = choose_first_probe_count(
            self.scanner.codebook,
            self.scanner.pool.effort.late_fraction,
            self.get_sample_fraction(),
        );
        let max_count = self.max_probe_count;
        let mut probe_count = first_count.min(max_count);
        let lists_per_match = list_count as f32 / self.scanner.sources.match_count as f32;
        // The expected final probe count, as a multiple of `probe_count`.
        let mut expected_growth = 2.5 * lists_per_match.max(1.0).cbrt();
        let mut previous_ratio = 0.0;
        while self
            .is_probing_cheaper((expected_growth * probe_count as f32).min(max_count as f32))?
        {
            self.scan_probes(probe_count);
            let late_ratio = self.compute_late_ratio();
            // Each round costs more than the last, so it must promise more rows to be worthwhile.
            let tolerance = (probe_count as f32 / first_count as f32)
                .powf(0.8)
                .min(MAX_LATE_RATIO);
            // A sudden fall of the ratio is more often sampling noise than convergence.
            let is_converged = late_ratio <= tolerance && previous_ratio <= 1.5 * MAX_LATE_RATIO;
            if (is_converged
                && (self.centroid_range).is_order_significant(self.scanner.pool.sample_deviation))
                || probe_count == max_count
            {
                return Ok(true);
            }
            previous_ratio = late_ratio;
            expected_growth = (late_ratio / MAX_LATE_RATIO).powi(2).clamp(1.0, 3.0);
            probe_count = max_count.min(probe_count + probe_count / 2);
            if self.is_pool_oversized(code_budget) || self.lacks_matches() {
                break;
            }
        }
        Ok(false)
    }

    fn get_sample_fraction(&self) -> f32 {
        self.scanner.pool.merged_sample_count / self.scanner.sources.match_count as f32
    }

    fn compute_late_ratio(&mut self) -> f32 {
        (self.scanner.pool).compute_late_ratio(self.run_reader.find_median_probe())
    }

    /// The fraction of the tested rows that the lazy filter rejected.
    fn get_rejected_fraction(&self) -> f32 {
        self.scanner.filter_rejection_count as f32 / self.scanner.filter_call_count.max(1) as f32
    }

    fn estimate_entry_ns(&self) -> f32 {
        estimate_entry_ns(self.scanner.codebook.space.get_padded_dimension())
    }

    /// The cost of scanning all matches.
    fn estimate_scan_ns(&self) -> f32 {
        let entry_ns = self.estimate_entry_ns();
        let list_count = self.scanner.codebook.get_list_count() as f32;
        let match_count = self.scanner.sources.match_count as f32;
        match_count * (SCANNED_ROW_NS + entry_ns)
            + entry_ns * list_count.min(3.0 * match_count)
            + f32::from(self.is_planned)
                * estimate_scanned_list_ns(list_count)
                * list_count.min(match_count)
            + self.scanner.sources.materialization_cost_ns
    }

    fn check_cost(&self, cost_ns: f32) -> Result<(), AbandonReason> {
        if cost_ns > self.max_cost_ns as f32 {
            return Err(AbandonReason::CostLimitExceeded);
        }
        Ok(())
    }

    /// Compares the cost of `probe_count` probes with that of scanning all matches. The constants
    /// are approximate nanoseconds. They affect only speed.
    fn is_probing_cheaper(&self, probe_count: f32) -> Result<bool, AbandonReason> {
        let Scanner {
            sources, codebook, ..
        } = *self.scanner;
        let dimension = codebook.space.get_padded_dimension() as f32;
        let (entry_ns, centroid_ns) = (self.estimate_entry_ns(), 10.0 + dimension / 20.0);
        let list_count = codebook.get_list_count() as f32;
        let entries_per_list = self.get_entries_per_list();
        // The coordinator of a planned search normally ranks the lists.
        let list_ns = if self.is_planned { 2.0 } else { 10.0 } * centroid_ns
            + sources.estimate_list_ns(entries_per_list, self.is_released())
            + entries_per_list * sources.get_selectivity() * entry_ns;
        let scan_ns = self.estimate_scan_ns();
        let probing_ns = probe_count.min(list_count) * list_ns;
        if let Some(filter) = self.scanner.filter {
            // Knowing the matches would avoid the work that was spent on rejected rows.
            let call_count = self.scanner.filter_call_count as f32;
            let avoidable_ns = self.get_rejected_fraction() * (probing_ns + 30.0 * call_count);
            if avoidable_ns.max(probing_ns - scan_ns) > filter.materialization_cost_ns as f32 {
                return Err(AbandonReason::FilterTooSelective);
            }
        }
        self.check_cost(probing_ns.min(scan_ns))?;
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
        let probe_table = &mut self.scanner.probe_table;
        for list in codebook.select_length_lists(query, probe_count) {
            added_lists.extend(probe_table.add_probe(list).then_some(list.list));
        }
        // The query's own list may already have a probe.
        while let missing_count @ 1.. = probe_count.saturating_sub(probe_table.probes.len()) {
            let lists = if let Some(ranking) = &mut self.released_ranking {
                let create_ranker = || ListRanker::new(&codebook.table, query);
                ranking.take_lists(create_ranker, probe_count, missing_count)
            } else {
                let (lists, bounds) = self.ranking.get_prefix(self.ranked_count + missing_count);
                let start = std::mem::replace(&mut self.ranked_count, lists.len());
                if self.is_planned && start < lists.len() {
                    let (lists, bounds) = (&lists[start..], &bounds[start..]);
                    probe_table.add_unscored_probes(lists, bounds, &mut added_lists);
                    continue;
                }
                (codebook.table.lists).score_lists(query, lists[start..].iter().copied())
            };
            assert!(!lists.is_empty(), "{probe_count} probes exceed the lists");
            probe_table.prefetch_lists(&lists);
            self.centroid_range.add_lists(&lists);
            for list in lists {
                added_lists.extend(probe_table.add_probe(list).then_some(list.list));
            }
        }
        added_lists
    }
}
