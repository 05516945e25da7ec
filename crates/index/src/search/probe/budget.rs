//! Limits the probes that follow convergence by a budget of matching codes.
//! See `journal/decisions/code-budget.md`.

use super::{AbandonReason, Neighborhood, ProbeOutcome, Prober, choose_first_probe_count};

/// The smallest budget at the default effort. A hard query scans all of up to this many matches.
pub(super) const MIN_CODE_BUDGET: f32 = 250_000.0;

/// The budget in first rounds. An ordinary search converges after about 2.25 of them, so this is
/// eight times its codes.
const FIRST_ROUND_COUNT: f32 = 18.0;

/// Above this `Neighborhood::compute_distance_ratio`, the budget grows with its fourth power. Queries of
/// real embeddings reached 2.8.
const MAX_BUDGETED_DISTANCE_RATIO: f32 = 3.0;

/// A spent budget grows by `BUDGET_GROWTH_FACTOR` while `Pool::compute_late_ratio` exceeds this.
pub(super) const MAX_FINAL_LATE_RATIO: f32 = 1.1;
pub(super) const BUDGET_GROWTH_FACTOR: f32 = 1.5;

/// A pool of this many times the convergence sample costs more than the scan that fills it.
const MAX_POOL_RATIO: usize = 100;

/// The expected entries of one step. The scanner's queue holds several times as many.
pub(super) const STEP_ENTRY_COUNT: f32 = 50_000.0;
pub(super) const MIN_STEP_LIST_COUNT: usize = 8;

impl Prober<'_, '_> {
    /// The matching codes that a search scans before it may stop at a low late ratio. Like every
    /// input of this module, it counts no deleted row, so that replicas decide alike.
    pub(super) fn compute_code_budget(&self, effort_factor: f32) -> f32 {
        if self.is_released() {
            return f32::INFINITY;
        }
        let codebook = self.scanner.codebook;
        let first_count = choose_first_probe_count(
            codebook,
            codebook.effort.late_fraction,
            self.get_sample_fraction(),
        );
        let first_code_count = first_count as f32 * self.get_codes_per_list();
        effort_factor * MIN_CODE_BUDGET.max(FIRST_ROUND_COUNT * first_code_count)
    }

    /// Whether a search that has not converged should start over as a hard query.
    pub(super) fn is_pool_oversized(&self, code_budget: f32) -> bool {
        let pool = &self.scanner.pool;
        self.scanner.sources.match_count as f32 > code_budget
            && pool.estimates.len() > MAX_POOL_RATIO.saturating_mul(pool.sample_count)
    }

    /// Returns at least 1, and more if rows that the centroids do not describe may be results. Those
    /// are in arbitrary lists, so that no late ratio reveals them.
    pub(super) fn choose_budget_factor(
        &self,
        neighborhood: &Neighborhood,
        effort_factor: f32,
    ) -> f32 {
        if effort_factor < 1.0 {
            return 1.0;
        }
        // `max` ignores the NaN of exact codes.
        (neighborhood.compute_distance_ratio() / MAX_BUDGETED_DISTANCE_RATIO)
            .powi(4)
            .max(self.compute_distortion_factor(neighborhood.compute_ordinary_distortion()))
            .max(1.0)
    }

    /// Extends the probes in the order of the ranking, until there are `max_probe_count` or
    /// `code_budget` is spent. Requires a scan of all matches instead if that is cheaper.
    pub(super) fn probe_within_budget(
        &mut self,
        max_probe_count: usize,
        mut code_budget: f32,
    ) -> Result<ProbeOutcome, AbandonReason> {
        let max_probe_count = max_probe_count.min(self.max_probe_count);
        // An infinite budget would predict NaN lists.
        code_budget = code_budget.min(u64::MAX as f32);
        let entries_per_list = self.get_codes_per_list() / self.scanner.sources.get_selectivity();
        let step_list_count = match self.is_released() {
            true => usize::MAX,
            false => (STEP_ENTRY_COUNT / entries_per_list) as usize,
        };
        while let probe_count = self.scanner.probe_table.probes.len()
            && probe_count < max_probe_count
        {
            let code_count =
                self.run_reader.count_entries() as f32 * (1.0 - self.get_rejected_fraction());
            if code_count >= code_budget {
                // The ratio is infinite until there are more matches than the limit.
                if self.compute_late_ratio() <= MAX_FINAL_LATE_RATIO
                    && self
                        .centroid_range
                        .is_order_significant(self.scanner.pool.sample_deviation)
                {
                    break;
                }
                code_budget = BUDGET_GROWTH_FACTOR * code_count;
            }
            // A filter can leave the best lists empty. The longer that lasts, the more lists this
            // predicts, until a scan is cheaper.
            let prior_count = 0.25 * code_budget;
            let lists_per_code = (probe_count as f32 + prior_count / self.get_codes_per_list())
                / (code_count + prior_count);
            let missing_count = ((code_budget - code_count) * lists_per_code) as usize;
            let missing_count = missing_count.min(max_probe_count - probe_count);
            if !self.is_probing_cheaper((probe_count + missing_count) as f32)? {
                return self.require_scan();
            }
            let added_count = missing_count.min(step_list_count).max(MIN_STEP_LIST_COUNT);
            self.scan_probes(max_probe_count.min(probe_count + added_count));
        }
        Ok(ProbeOutcome::Complete)
    }

    /// The lists of one step.
    pub(super) fn count_step_lists(&self) -> usize {
        MIN_STEP_LIST_COUNT.max((STEP_ENTRY_COUNT / self.get_entries_per_list()) as usize)
    }

    /// The mean number of live entries of a list.
    pub(super) fn get_entries_per_list(&self) -> f32 {
        2.0 * self.scanner.sources.row_count as f32 / self.scanner.codebook.get_list_count() as f32
    }

    /// The mean number of allowed entries of a list.
    pub(super) fn get_codes_per_list(&self) -> f32 {
        2.0 * self.scanner.sources.match_count as f32
            / self.scanner.codebook.get_list_count() as f32
    }
}
