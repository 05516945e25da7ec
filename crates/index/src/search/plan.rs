//! The work of a search that depends only on the query and the codebook, done once for all shards.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;
use liveshard_model::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::difficulty::get_min_difficulty;
use super::effort::{compute_query_metric_deviation, is_sparse_query};
use super::list_ranking::{EXACT_PREFIX_LEN, ListRanking};
use crate::Codebook;
use crate::centroids::ScoredList;
use crate::encoding::find_nearest_lists;
use crate::space::{PackedQuery, Query};

/// Enough for most unfiltered searches of up to a few million points.
const DEFAULT_LIST_COUNT: usize = 80;

/// All that a search needs to know about a query under one codebook. A search returns the same
/// candidates with any plan for its query, or with none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbePlan {
    pub(super) query: PackedQuery,
    /// See `is_sparse_query`.
    pub(super) is_sparse: bool,
    /// The lowest `Effort::metric_deviation` for this query.
    pub(super) metric_deviation: f32,
    /// See `find_own_list`. Other queries than dot products rank that list first.
    pub(super) own_list: Option<ScoredList>,
    /// A prefix of the query's `ListRanking`.
    pub(super) tiers: Bytes,
    /// See `Codebook::plan_released_search`.
    #[serde(skip)]
    pub(super) released_lists: Option<Vec<ScoredList>>,
    #[serde(skip)]
    pub(super) used_list_count: Arc<AtomicU32>,
}

impl ProbePlan {
    pub(super) fn record_used_lists(&self, list_count: usize) {
        self.used_list_count.fetch_max(list_count as u32, Relaxed);
    }

    /// Returns the most lists that a search has needed since the previous call.
    pub fn take_used_list_count(&self) -> u32 {
        self.used_list_count.swap(0, Relaxed)
    }
}

impl Codebook {
    /// Plans an unfiltered search for a few results, at the latest cluster version.
    pub fn plan_probes(&self, vector: &[f32]) -> ProbePlan {
        self.plan_list_count(vector, DEFAULT_LIST_COUNT, ClusterVersion::LATEST)
    }

    /// Whether `plan` has the sizes of a plan of this codebook. A search with another one may panic.
    pub fn accepts_plan(&self, plan: &ProbePlan) -> bool {
        (plan.query).has_valid_sizes(self.space.get_padded_dimension())
            && plan.own_list.is_some() == self.space.has_dot_scores()
            && (plan.own_list).is_none_or(|scored| (scored.list as usize) < self.get_list_count())
    }

    /// Plans `list_count` lists, of about 1.5 bytes each. A wrong count costs only time.
    pub fn plan_list_count(
        &self,
        vector: &[f32],
        list_count: usize,
        cluster_version: ClusterVersion,
    ) -> ProbePlan {
        self.plan_lists(vector, cluster_version, |_| list_count)
    }

    /// Plans a round of a probe budget. `count_lists` takes the factor by which the difficulty of the query
    /// multiplies that budget, and returns the lists to plan.
    pub fn plan_budgeted_lists(
        &self,
        vector: &[f32],
        is_filtered: bool,
        cluster_version: ClusterVersion,
        count_lists: impl FnOnce(f32) -> usize,
    ) -> ProbePlan {
        self.plan_lists(vector, cluster_version, |ranking| {
            match ranking.compute_difficulty(cluster_version) {
                Some(difficulty) => {
                    count_lists(difficulty.factor.max(get_min_difficulty(is_filtered)))
                        .max(EXACT_PREFIX_LEN)
                }
                None => count_lists(1.0),
            }
        })
    }

    fn plan_lists(
        &self,
        vector: &[f32],
        cluster_version: ClusterVersion,
        count_lists: impl FnOnce(&mut ListRanking) -> usize,
    ) -> ProbePlan {
        let plan = self.plan_query(vector, cluster_version);
        let query = self.unpack_query(&plan);
        let mut ranking = ListRanking::new(self, &query, &plan);
        let list_count = count_lists(&mut ranking);
        let tiers = ranking.encode_prefix(list_count);
        plan.take_used_list_count();
        ProbePlan {
            own_list: (query.is_dot).then(|| self.find_own_list(vector, &query)),
            tiers: tiers.into(),
            ..plan
        }
    }

    /// Returns a plan without lists.
    pub(super) fn plan_query(&self, vector: &[f32], cluster_version: ClusterVersion) -> ProbePlan {
        ProbePlan {
            query: self.space.prepare_query(vector).to_packed(),
            is_sparse: is_sparse_query(self, vector, cluster_version),
            metric_deviation: compute_query_metric_deviation(&self.space, vector),
            own_list: None,
            tiers: Bytes::new(),
            released_lists: None,
            used_list_count: Arc::default(),
        }
    }

    pub(super) fn unpack_query(&self, plan: &ProbePlan) -> Query {
        let mut query = self.space.unpack_query(&plan.query);
        query.has_similar_lengths = query.is_dot && !self.has_varying_lengths();
        query
    }

    /// Returns the primary list of a stored copy of `vector`, scored for its `query`. Encoding ranks
    /// the lists by Euclidean distance, so the ranking of a dot product can have that list anywhere.
    pub(super) fn find_own_list(&self, vector: &[f32], query: &Query) -> ScoredList {
        let mut lists = find_nearest_lists(&self.table, &self.space.prepare_point(vector));
        lists.truncate(1);
        self.table.lists.compute_scores(query, &mut lists);
        lists[0]
    }
}
