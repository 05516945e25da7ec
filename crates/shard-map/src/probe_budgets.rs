//! How deep the searches of a large collection probe. See `journal/decisions/probe-budget.md`.

use liveshard_model::{ClusterVersion, ContentHash, Filter};
use serde::{Deserialize, Serialize};

/// Until the budgets of a larger codebook are calibrated, they grow with this power of the vector count.
const GROWTH_EXPONENT: f64 = 0.3;

/// The inverse of the lowest difficulty of a query without a filter. Budgets that were calibrated without
/// difficulties are multiplied by it until their replacement, so that no query gets fewer lists than it had.
const DIFFICULTY_COMPENSATION_FACTOR: f64 = 2.5;

/// It is stored by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProbeBudgets {
    /// The codebook under which the budgets were calibrated, and its `trained_vector_count`.
    pub codebook_hash: ContentHash,
    pub trained_vector_count: u64,
    /// The `ProbeBudget::list_count` of searches without a filter, and of those with one.
    pub list_counts: [u32; 2],
    /// Whether the calibration ran from cluster version 5, where the difficulty of a query multiplies its lists.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_difficulty: bool,
}

impl ProbeBudgets {
    /// Whether the budgets were calibrated under this codebook and under the search rules of `cluster_version`.
    pub fn is_calibrated_for(
        &self,
        codebook_hash: ContentHash,
        cluster_version: ClusterVersion,
    ) -> bool {
        self.codebook_hash == codebook_hash && self.has_rules_of(cluster_version)
    }

    fn has_rules_of(&self, cluster_version: ClusterVersion) -> bool {
        self.has_difficulty || cluster_version < ClusterVersion::V5
    }

    /// `trained_vector_count` is that of the current codebook.
    pub(crate) fn compute_list_count(
        &self,
        trained_vector_count: u64,
        filter: &Filter,
        cluster_version: ClusterVersion,
    ) -> u32 {
        let growth = trained_vector_count as f64 / self.trained_vector_count as f64;
        let mut factor = growth.max(1.0).powf(GROWTH_EXPONENT);
        if filter.is_empty() && !self.has_rules_of(cluster_version) {
            factor *= DIFFICULTY_COMPENSATION_FACTOR;
        }
        (f64::from(self.list_counts[usize::from(!filter.is_empty())]) * factor) as u32
    }
}
