//! Probes the lists that the collection's budget assigns to a query.
//! See `journal/decisions/probe-budget.md`.

use liveshard_model::{ClusterVersion, ProbeBudget, ProbeRound};

use super::budget::{MIN_CODE_BUDGET, MIN_STEP_LIST_COUNT, STEP_ENTRY_COUNT};
use super::{AbandonReason, CodeBudget, Neighborhood, ProbeOutcome, Prober, Scanner};
use crate::ScoreEstimate;
use crate::centroids::ScoredList;
use crate::encoding::NEAREST_LIST_COUNT;
use crate::search::difficulty::{RARE_TOPIC_DISTORTION_RATIOS, get_min_difficulty};

/// A budget is the list count of an unfiltered search for this many results.
const BUDGET_LIMIT: usize = 10;

/// The results of a filter, or of a higher limit, lie deeper in the unfiltered ranking. The list count
/// grows with this power of that depth.
const DEPTH_EXPONENT: f32 = 0.42;

/// A round has at least this many entries for each result beyond `BUDGET_LIMIT`. `DEPTH_EXPONENT` alone
/// lets a deep ranking contain most rows of its lists, so that it ends with arbitrary ones. Scanning these
/// entries costs less than rescoring the candidates of a result.
const MIN_ENTRY_COUNT_PER_RESULT: f32 = 200.0;

/// The longest plan of a coordinator. These lists take about 35 kB, and 8 ms to rank. Each group that needs
/// more ranks them again. A filter of 0.1% among 2 billion points needs half as many.
pub const MAX_PLANNED_LIST_COUNT: usize = 32_768;
/// The difficulty of a query extends a first round to at most this many lists. The rest of the longest
/// plan is for the lists that an overestimated selectivity adds.
const MAX_DIFFICULT_LIST_COUNT: usize = MAX_PLANNED_LIST_COUNT / 8 * 7;

/// Multiplies the lists of a hard query.
const HARD_QUERY_FACTOR: f32 = 8.0;

/// A search ends once it has scanned this many times the matching codes that its lists hold on average.
pub(super) const MAX_CODE_FACTOR: f32 = 3.0;
/// If its lists held a smaller fraction of those, the filter excludes the neighborhood of the query.
pub(super) const MIN_CODE_FRACTION: f32 = 0.4;
/// Lists that held a smaller fraction show that the selectivity is overestimated, and are extended.
const MIN_EVEN_CODE_FRACTION: f32 = 0.8;

/// The best rows of shards with this share of the collection resemble its results. Their first round may
/// end after a third of its lists, if at most about 2 of the 50 best rows came from the second half of those.
const MIN_CONVERGING_SHARE: f32 = 0.25;
const MAX_CONVERGENCE_GAIN: usize = 3;
const MAX_CONVERGED_LATE_RATIO: f32 = 1.5;

/// Limits the codes of one step if the matches are concentrated in few lists.
const MAX_STEP_GROWTH_FACTOR: usize = 8;

/// Scanning this many entries in vain costs about as much as one more step.
const MIN_STEP_ENTRY_COUNT: f32 = 4096.0;

/// A query is hard if one of these fractions of its best rows came from the late codes of a round.
/// Each applies to a multiple of the limit, since 10 rows alone miss one in five hard queries.
const HARD_LATE_FRACTIONS: [(usize, f32); 2] = [(1, 0.3), (3, 0.2)];

/// The fraction of a round's codes that precede the late ones. The second value applies if the round's
/// lists follow the difficulty of the query, and the query is near a centroid of clustered vectors.
pub(super) const EARLY_CODE_FRACTION: f64 = 0.5;
const PREDICTED_EARLY_CODE_FRACTION: f64 = 0.7;

/// `ProbeRound::Converging` may scan this many matching codes in all shards, or the lists of the second
/// round if those are more.
pub(super) const MAX_CONVERGING_CODE_COUNT: f32 = 10_000_000.0;

/// Only a query with a larger multiple of the trained distortion has its neighborhood examined.
const MAX_ORDINARY_DISTORTION_RATIO: f32 = 1.3;
/// A query with a larger multiple is distant, whatever its neighborhood.
const MIN_DISTANT_DISTORTION_RATIO: f32 = RARE_TOPIC_DISTORTION_RATIOS.start;
/// Above this `Neighborhood::compute_distance_ratio`, a query is distant from its best rows.
const MAX_ORDINARY_DISTANCE_RATIO: f32 = 1.5;

/// Returns the lists of a search for `limit` results among a fraction `selectivity` of the rows, if an
/// unfiltered one for 10 results has `base_count`.
pub fn count_planned_lists(base_count: f32, limit: usize, selectivity: f32) -> usize {
    MIN_STEP_LIST_COUNT.max((base_count * compute_depth_factor(limit, selectivity)).ceil() as usize)
}

fn compute_depth_factor(limit: usize, selectivity: f32) -> f32 {
    (limit.max(BUDGET_LIMIT) as f32 / BUDGET_LIMIT as f32 / selectivity).powf(DEPTH_EXPONENT)
}

/// Returns the part of `difficulty` that applies to a first round, which has `list_count` lists without it.
fn limit_difficulty(difficulty: f32, list_count: usize) -> f32 {
    difficulty.min((MAX_DIFFICULT_LIST_COUNT as f32 / list_count as f32).max(1.0))
}

/// Returns the matching codes in the lists of `count_planned_lists`.
pub(super) fn count_planned_codes(
    base_count: f32,
    limit: usize,
    selectivity: f32,
    entries_per_list: f32,
) -> f32 {
    count_planned_lists(base_count, limit, selectivity) as f32 * entries_per_list * selectivity
}

/// Returns the round that a search for `limit` results needs after `round`, if any. `estimates` are
/// those of the candidates of all shards.
pub fn choose_next_round(
    round: ProbeRound,
    estimates: impl Iterator<Item = ScoreEstimate>,
    limit: usize,
    cluster_version: ClusterVersion,
) -> Option<ProbeRound> {
    let mut rows = Vec::from_iter(estimates.map(|row| (row.score, row.is_late, row.is_distant)));
    rows.sort_unstable_by(|left, right| {
        (right.0.total_cmp(&left.0)).then((right.1, right.2).cmp(&(left.1, left.2)))
    });
    let is_hard = HARD_LATE_FRACTIONS
        .iter()
        .any(|&(depth_factor, min_fraction)| {
            let row_count = depth_factor * limit.max(BUDGET_LIMIT);
            rows.iter().take(row_count).filter(|row| row.1).count() as f32
                >= min_fraction * row_count as f32
        });
    rows.truncate(limit);
    // Each group judges its own rows, and one with few of the best may not see that they are distant.
    let distant_divisor = if cluster_version >= ClusterVersion::V5 {
        4
    } else {
        2
    };
    let is_distant = distant_divisor * rows.iter().filter(|row| row.2).count() > rows.len();
    match round {
        ProbeRound::Converging => None,
        _ if is_distant => Some(ProbeRound::Converging),
        ProbeRound::First | ProbeRound::All => is_hard.then_some(ProbeRound::Second),
        ProbeRound::Second => is_hard.then_some(ProbeRound::Converging),
    }
}

impl Prober<'_, '_> {
    /// Limits `probe_lists` and `probe_hard_query` to the probes of `ProbeRound::Converging`.
    pub fn limit_probes(&mut self, list_count: f32, merged_limit: usize, row_share: f32) {
        let selectivity = self.scanner.sources.get_selectivity();
        let planned_count =
            count_planned_lists(HARD_QUERY_FACTOR * list_count, merged_limit, selectivity);
        let min_count = MAX_CONVERGING_CODE_COUNT * row_share / self.get_codes_per_list();
        self.max_probe_count = self
            .max_probe_count
            .min(planned_count.max(min_count as usize));
        self.max_code_count = (planned_count as f32).max(min_count) * self.get_codes_per_list();
    }

    fn compute_difficulty(&mut self) -> Option<f32> {
        let difficulty = self.ranking.compute_difficulty(self.cluster_version)?;
        Some(difficulty.factor.max(self.get_min_difficulty()))
    }

    fn get_min_difficulty(&self) -> f32 {
        get_min_difficulty(self.scanner.filter.is_some() || self.scanner.sources.is_filtered())
    }

    /// Returns the `base_count` of `count_planned_lists` for `merged_limit` results in the round of `budget`.
    fn count_base_lists(
        &self,
        budget: ProbeBudget,
        difficulty: f32,
        effort_factor: f32,
        merged_limit: usize,
        row_share: f32,
    ) -> f32 {
        let mut base_count = difficulty * budget.list_count as f32;
        if self.has_v5_rules {
            let result_count = merged_limit.saturating_sub(BUDGET_LIMIT) as f32 * row_share;
            let min_count = MIN_ENTRY_COUNT_PER_RESULT * result_count / self.get_entries_per_list();
            base_count = base_count.max(min_count / compute_depth_factor(merged_limit, 1.0));
        }
        if budget.round == ProbeRound::Second {
            let min_count = MIN_CODE_BUDGET * row_share / self.get_entries_per_list();
            base_count = min_count.max(HARD_QUERY_FACTOR * base_count);
        }
        base_count * effort_factor
    }

    /// Returns the budget of a displaced search. The arguments are those of `probe_planned_lists`.
    pub fn plan_code_budget(
        &self,
        budget: Option<ProbeBudget>,
        effort_factor: f32,
        merged_limit: usize,
        row_share: f32,
    ) -> CodeBudget {
        match budget.filter(|budget| budget.round != ProbeRound::Converging) {
            Some(budget) => CodeBudget::Planned {
                base_count: self.count_base_lists(
                    budget,
                    1.0,
                    effort_factor,
                    merged_limit,
                    row_share,
                ),
                merged_limit,
            },
            None => CodeBudget::Converging { effort_factor },
        }
    }

    /// Returns the fraction of the entries of the probed lists that match, if it may correct the estimate.
    /// A lazy filter has no estimate to correct.
    fn measure_selectivity(&self) -> Option<f32> {
        let probe_count = self.scanner.probe_table.probes.len();
        let entry_count = probe_count as f32 * self.get_entries_per_list();
        (self.has_v5_rules && probe_count > 0 && self.scanner.sources.is_filtered())
            .then(|| (self.run_reader.count_entries() as f32 / entry_count).min(1.0))
    }

    /// Returns the squared distance between the query and its nearest centroid. Release 0.4.0 has none for
    /// a dot product.
    fn measure_distortion(&mut self) -> Option<f32> {
        let Scanner {
            codebook, query, ..
        } = *self.scanner;
        let list_count = match (query.is_dot, self.has_v5_rules) {
            (true, false) => return None,
            // The best dot product can be that of a long centroid.
            (true, true) if !query.has_similar_lengths => NEAREST_LIST_COUNT,
            _ => 1,
        };
        let lists = self.ranking.get_prefix(list_count).0.iter().copied();
        let lists = codebook.table.lists.score_lists(query, lists).into_iter();
        (lists.map(|list| codebook.compute_distortion(query, list))).reduce(f32::min)
    }

    fn is_rare_topic(&mut self) -> bool {
        (self.ranking.compute_difficulty(self.cluster_version))
            .is_some_and(|difficulty| difficulty.is_rare_topic)
    }

    /// Returns the fraction of the scanned codes that precede the late ones.
    fn choose_early_fraction(&mut self) -> f64 {
        let codebook = self.scanner.codebook;
        let max_distortion = MIN_DISTANT_DISTORTION_RATIO * codebook.get_mean_distortion();
        let is_predicted = self.compute_difficulty().is_some()
            && codebook.has_clusters()
            && (self.measure_distortion()).is_some_and(|distortion| distortion <= max_distortion);
        match is_predicted {
            true => PREDICTED_EARLY_CODE_FRACTION,
            false => EARLY_CODE_FRACTION,
        }
    }

    /// Whether the order of the lists says little about the query: it is far from all centroids or from
    /// its best rows, or those are far from their centroids. No late row then reveals the missing ones.
    fn is_query_distant(&mut self) -> bool {
        if self.is_rare_topic() {
            return false;
        }
        if let Some(distortion) = self.measure_distortion() {
            let mean_distortion = self.scanner.codebook.get_mean_distortion();
            if distortion < MAX_ORDINARY_DISTORTION_RATIO * mean_distortion
                && !self.scanner.query.is_dot
            {
                return false;
            }
            if distortion > MIN_DISTANT_DISTORTION_RATIO * mean_distortion {
                return true;
            }
        }
        let neighborhood = Neighborhood::new(self.scanner);
        neighborhood.compute_distance_ratio() > MAX_ORDINARY_DISTANCE_RATIO
            || self.compute_distortion_factor(neighborhood.compute_ordinary_distortion()) > 1.0
    }

    /// The searched shards hold `row_share` of the rows that compete for `merged_limit` results.
    /// Never returns `HardQuery`.
    pub fn probe_planned_lists(
        &mut self,
        find_own_list: impl FnOnce() -> ScoredList,
        budget: ProbeBudget,
        effort_factor: f32,
        merged_limit: usize,
        row_share: f32,
    ) -> Result<ProbeOutcome, AbandonReason> {
        self.is_planned = true;
        if self.is_scan_requested(effort_factor, row_share) {
            return self.require_scan();
        }
        // A filter with few matches thus needs no ranking of the lists.
        let min_base_count = self.count_base_lists(
            budget,
            self.get_min_difficulty(),
            effort_factor,
            merged_limit,
            row_share,
        );
        let selectivity = self.scanner.sources.get_selectivity();
        let min_count = count_planned_lists(min_base_count, merged_limit, selectivity);
        if !self.is_probing_cheaper(min_count as f32)? {
            return self.require_scan();
        }
        let list_count = self.scanner.codebook.get_list_count();
        let entries_per_list = self.get_entries_per_list();
        let first_base_count = budget.list_count as f32 * effort_factor;
        let difficulty = limit_difficulty(
            self.compute_difficulty().unwrap_or(1.0),
            count_planned_lists(first_base_count, merged_limit, selectivity),
        );
        let base_count =
            self.count_base_lists(budget, difficulty, effort_factor, merged_limit, row_share);
        let max_step_count = self.count_step_lists();

        let may_converge = !self.is_rare_topic()
            && row_share >= MIN_CONVERGING_SHARE
            && budget.round != ProbeRound::Second;
        let mut is_displaced = false;
        // A lazy filter's selectivity is known only from the rows that it has tested.
        while let probe_count = self.scanner.probe_table.probes.len()
            && probe_count < list_count
        {
            let accepted_fraction = (1.0 - self.get_rejected_fraction())
                .max(((self.scanner.filter_call_count + 1) as f32).recip());
            let selectivity = self.scanner.sources.get_selectivity() * accepted_fraction;
            let mut planned_count =
                count_planned_lists(base_count, merged_limit, selectivity).min(list_count);
            let expected_code_count = planned_count as f32 * entries_per_list * selectivity;
            let code_count = self.run_reader.count_entries() as f32 * accepted_fraction;
            let mut max_code_count = MAX_CODE_FACTOR * expected_code_count;
            let is_estimate_probed = probe_count >= planned_count;
            if let Some(measured) = self
                .measure_selectivity()
                .filter(|&measured| measured > 0.0)
            {
                // Dense matches need as many codes as a filter with their density everywhere.
                let min_count =
                    count_planned_codes(base_count, merged_limit, measured, entries_per_list);
                max_code_count = max_code_count.max(min_count);
                if is_estimate_probed && measured < MIN_EVEN_CODE_FRACTION * selectivity {
                    let selectivity = measured / MIN_EVEN_CODE_FRACTION;
                    planned_count =
                        count_planned_lists(base_count, merged_limit, selectivity).min(list_count);
                }
            }
            if (is_estimate_probed || self.scanner.filter.is_some()) && self.lacks_matches() {
                return Ok(ProbeOutcome::Displaced);
            }
            let missing_code_count = max_code_count - code_count;
            let is_planned = probe_count < planned_count;
            // The first step hardly exceeds the codes, even if all its entries match.
            let fitting_count = match probe_count {
                0 => missing_code_count / entries_per_list,
                _ => missing_code_count * probe_count as f32 / code_count,
            };
            let mut final_count = match is_planned {
                true => planned_count,
                false => probe_count
                    .saturating_add(fitting_count as usize)
                    .min(2 * probe_count),
            };
            let mut checkpoint_count = usize::MAX;
            is_displaced |= !is_planned && code_count < MIN_CODE_FRACTION * expected_code_count;
            if probe_count > 0 && (missing_code_count <= 0.0 || !(is_planned || is_displaced)) {
                self.scanner.scan_queued_entries();
                if self.scanner.pool.has_limit_rows() {
                    break;
                }
                final_count = 2 * probe_count;
            } else if !is_planned {
                final_count = final_count.max(probe_count + MIN_STEP_LIST_COUNT);
            }
            if is_planned && may_converge {
                let first_count = planned_count.div_ceil(MAX_CONVERGENCE_GAIN);
                if probe_count >= first_count
                    && self.compute_late_ratio() <= MAX_CONVERGED_LATE_RATIO
                {
                    break;
                }
                checkpoint_count = first_count.max(probe_count + probe_count / 2);
            }
            if !self.is_probing_cheaper(final_count as f32)? {
                return self.require_scan();
            }
            let mut step_count = max_step_count.min(checkpoint_count - probe_count);
            if missing_code_count > 0.0 {
                let min_count = MIN_STEP_ENTRY_COUNT / entries_per_list;
                step_count = step_count.min(fitting_count.max(min_count) as usize);
            }
            if probe_count > 0 {
                step_count = step_count.min(MAX_STEP_GROWTH_FACTOR * probe_count);
            }
            let next_count = final_count.min(probe_count + step_count.max(MIN_STEP_LIST_COUNT));
            self.queue_probes(next_count.min(list_count));
            // One scan of several steps admits fewer entries, but these decisions need the pool.
            if may_converge
                || self.scanner.filter.is_some()
                || self.scanner.count_queued_entries() > STEP_ENTRY_COUNT as usize
            {
                self.scanner.scan_queued_entries();
            }
        }
        let early_fraction = self.choose_early_fraction();
        self.finish_round(find_own_list, early_fraction, Self::is_query_distant);
        Ok(ProbeOutcome::Complete)
    }

    /// Scans the remaining entries, and marks the pool for `choose_next_round`.
    pub(super) fn finish_round(
        &mut self,
        find_own_list: impl FnOnce() -> ScoredList,
        early_fraction: f64,
        is_distant: fn(&mut Self) -> bool,
    ) {
        self.scanner.scan_queued_entries();
        let probe_count = self.scanner.probe_table.probes.len();
        let late_probes = self.run_reader.find_quantile_probe(early_fraction).max(1)..probe_count;
        self.scanner.pool.prune_estimates();
        self.scan_unranked_lists(find_own_list);
        if probe_count < self.scanner.codebook.get_list_count() {
            self.scanner.pool.late_probes = late_probes;
            self.scanner.pool.is_distant = is_distant(self);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn difficulty_extends_no_first_round_beyond_the_longest_plan() {
        for budget in [85.0, 400.0, 800.0, 4000.0] {
            for (selectivity, difficulty) in
                [1.0, 0.01, 0.001].into_iter().flat_map(|selectivity| {
                    [0.4, 1.0, 3.0, 32.0].map(|difficulty| (selectivity, difficulty))
                })
            {
                let count_lists = |factor| count_planned_lists(factor * budget, 10, selectivity);
                let ordinary_count = count_lists(1.0);
                let actual = count_lists(limit_difficulty(difficulty, ordinary_count));
                let case = format!("budget {budget}, {selectivity}, difficulty {difficulty}");
                assert!(
                    actual <= MAX_PLANNED_LIST_COUNT.max(ordinary_count),
                    "{case}"
                );
                let expected = count_lists(difficulty);
                match expected <= MAX_DIFFICULT_LIST_COUNT.max(ordinary_count) {
                    true => assert_eq!(actual, expected, "{case}"),
                    false => assert!(actual >= ordinary_count.max(28_000), "{case}"),
                }
            }
        }
    }
}
