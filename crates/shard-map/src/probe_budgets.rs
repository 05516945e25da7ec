//! How deep the searches of a large collection probe. See `journal/decisions/probe-budget.md`.

use liveshard_model::{ContentHash, Filter};
use serde::{Deserialize, Serialize};

/// Until the budgets of a larger codebook are calibrated, they grow with this power of the vector count.
const GROWTH_EXPONENT: f64 = 0.3;

/// It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeBudgets {
    /// The codebook under which the budgets were calibrated, and its `trained_vector_count`.
    pub codebook_hash: ContentHash,
    pub trained_vector_count: u64,
    /// The `ProbeBudget::list_count` of searches without a filter, and of those with one.
    pub list_counts: [u32; 2],
}

impl ProbeBudgets {
    /// `trained_vector_count` is that of the current codebook.
    pub(crate) fn compute_list_count(&self, trained_vector_count: u64, filter: &Filter) -> u32 {
        let growth = trained_vector_count as f64 / self.trained_vector_count as f64;
        let list_count = self.list_counts[usize::from(!filter.is_empty())];
        (f64::from(list_count) * growth.max(1.0).powf(GROWTH_EXPONENT)) as u32
    }
}
