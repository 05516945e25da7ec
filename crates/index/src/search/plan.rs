//! The work of a search that depends only on the query and the codebook, done once for all shards.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use serde::{Deserialize, Serialize};

use super::effort::{compute_query_metric_deviation, is_sparse_query};
use crate::Codebook;
use crate::centroids::ScoredList;
use crate::encoding::{NEAREST_LIST_COUNT, find_nearest_lists};
use crate::ranking::ListRanker;
use crate::space::{PackedQuery, Query};

/// Enough for most unfiltered searches of up to a few million points.
const DEFAULT_LIST_COUNT: usize = 80;

/// After its first batch, a ranking grows by at least this many lists, and then doubles.
const MIN_BATCH_LEN: usize = 28;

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
    pub(super) lists: Vec<ScoredList>,
    /// See `Codebook::plan_released_search`.
    #[serde(skip)]
    pub(super) released_lists: Option<Vec<ScoredList>>,
    #[serde(skip)]
    pub(super) shortfall_count: Arc<AtomicU32>,
}

impl ProbePlan {
    /// Removes the lists with which the last batch of the ranking exceeded `list_count`.
    pub fn truncate_lists(&mut self, list_count: usize) {
        self.lists.truncate(list_count);
    }

    /// Returns how many searches have needed more lists than the plan has, since the previous call.
    pub fn take_shortfall_count(&self) -> u32 {
        self.shortfall_count.swap(0, Relaxed)
    }
}

impl Codebook {
    /// Plans an unfiltered search for a few results.
    pub fn plan_probes(&self, vector: &[f32]) -> ProbePlan {
        self.plan_list_count(vector, DEFAULT_LIST_COUNT)
    }

    /// Whether `plan` has the sizes of a plan of this codebook. A search with another one may panic.
    pub fn accepts_plan(&self, plan: &ProbePlan) -> bool {
        let mut lists = plan.lists.iter().chain(&plan.own_list);
        (plan.query).has_valid_sizes(self.space.get_padded_dimension())
            && plan.own_list.is_some() == self.space.has_dot_scores()
            && lists.all(|scored| (scored.list as usize) < self.get_list_count())
    }

    /// Plans at least `list_count` lists, of 6 to 7 bytes each. A wrong count costs only time.
    pub fn plan_list_count(&self, vector: &[f32], list_count: usize) -> ProbePlan {
        let plan = self.plan_query(vector);
        let query = self.unpack_query(&plan);
        let mut ranking = ListRanking::new(self, &query, &plan);
        ranking.get_prefix(list_count);
        let lists = ranking.ranked_lists;
        plan.take_shortfall_count();
        ProbePlan {
            own_list: (query.is_dot).then(|| self.find_own_list(vector, &query)),
            lists,
            ..plan
        }
    }

    /// Returns a plan without lists.
    pub(super) fn plan_query(&self, vector: &[f32]) -> ProbePlan {
        ProbePlan {
            query: self.space.prepare_query(vector).to_packed(),
            is_sparse: is_sparse_query(self, vector),
            metric_deviation: compute_query_metric_deviation(&self.space, vector),
            own_list: None,
            lists: Vec::new(),
            released_lists: None,
            shortfall_count: Arc::default(),
        }
    }

    pub(super) fn unpack_query(&self, plan: &ProbePlan) -> Query {
        let mut query = self.space.unpack_query(&plan.query);
        query.has_similar_lengths = query.is_dot && self.length_thresholds.len() <= 1;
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

/// The order in which a query probes the grouped lists. `ListRanker` is approximate, and its order
/// depends on how many lists each call takes. Here those counts are fixed.
pub struct ListRanking<'a> {
    codebook: &'a Codebook,
    query: &'a Query,
    plan: &'a ProbePlan,
    /// Exists once a search has needed more than the lists of `plan`, which it ranks again.
    ranker: Option<ListRanker<'a>>,
    ranked_lists: Vec<ScoredList>,
}

impl<'a> ListRanking<'a> {
    pub fn new(codebook: &'a Codebook, query: &'a Query, plan: &'a ProbePlan) -> Self {
        Self {
            codebook,
            query,
            plan,
            ranker: None,
            ranked_lists: Vec::new(),
        }
    }

    pub fn get_released_lists(&self) -> Option<&'a [ScoredList]> {
        self.plan.released_lists.as_deref()
    }

    /// Returns the first `count` lists, or all of them.
    pub fn get_prefix(&mut self, count: usize) -> &[ScoredList] {
        let count =
            count.min(self.codebook.get_list_count() - self.codebook.length_thresholds.len());
        if count <= self.plan.lists.len() {
            return &self.plan.lists[..count];
        }
        let ranker = self.ranker.get_or_insert_with(|| {
            self.plan.shortfall_count.fetch_add(1, Relaxed);
            ListRanker::new(&self.codebook.table, self.query)
        });
        while self.ranked_lists.len() < count {
            let batch_len = match self.ranked_lists.len() {
                // As in encoding, so that the first list of a stored vector is its own.
                0 => NEAREST_LIST_COUNT,
                len => len.max(MIN_BATCH_LEN),
            };
            self.ranked_lists.extend(ranker.take_lists(batch_len));
        }
        &self.ranked_lists[..count]
    }
}
