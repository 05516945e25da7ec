//! The work of a search that depends only on the query and the codebook, done once for all shards.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::effort::{compute_query_metric_deviation, is_sparse_query};
use crate::Codebook;
use crate::centroids::{ListId, ScoredList};
use crate::encoding::{NEAREST_LIST_COUNT, find_nearest_lists};
use crate::ranking::ListRanker;
use crate::space::{PackedQuery, Query};

/// Enough for most unfiltered searches of up to a few million points.
const DEFAULT_LIST_COUNT: usize = 80;

/// After its first batch, a ranking grows by at least this many lists, and then doubles.
const MIN_BATCH_LEN: usize = 28;

/// Each later batch is divided into this many tiers, whose lists are in the order of their ids. That
/// shortens their gaps in a plan, and lets neighbors share cache lines.
const TIER_COUNT: usize = 4;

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
    /// A prefix of the query's `ListRanking`. Each list is a varint of its distance from the previous
    /// one, modulo the list count.
    pub(super) list_gaps: Bytes,
    /// See `Codebook::plan_released_search`.
    #[serde(skip)]
    pub(super) released_lists: Option<Vec<ScoredList>>,
    #[serde(skip)]
    pub(super) used_list_count: Arc<AtomicU32>,
}

impl ProbePlan {
    /// Returns the most lists that a search has needed since the previous call.
    pub fn take_used_list_count(&self) -> u32 {
        self.used_list_count.swap(0, Relaxed)
    }
}

impl Codebook {
    /// Plans an unfiltered search for a few results.
    pub fn plan_probes(&self, vector: &[f32]) -> ProbePlan {
        self.plan_list_count(vector, DEFAULT_LIST_COUNT)
    }

    /// Whether `plan` has the sizes of a plan of this codebook. A search with another one may panic.
    pub fn accepts_plan(&self, plan: &ProbePlan) -> bool {
        (plan.query).has_valid_sizes(self.space.get_padded_dimension())
            && plan.own_list.is_some() == self.space.has_dot_scores()
            && (plan.own_list).is_none_or(|scored| (scored.list as usize) < self.get_list_count())
    }

    /// Plans `list_count` lists, of about 1.5 bytes each. A wrong count costs only time.
    pub fn plan_list_count(&self, vector: &[f32], list_count: usize) -> ProbePlan {
        let plan = self.plan_query(vector);
        let query = self.unpack_query(&plan);
        let mut ranking = ListRanking::new(self, &query, &plan);
        let (modulus, mut previous_list) = (self.get_list_count() as ListId, 0);
        let append_gap = |gaps, scored: &ScoredList| {
            let gap = scored.list + modulus - std::mem::replace(&mut previous_list, scored.list);
            postcard::to_extend(&(gap % modulus), gaps).expect("a vector can be extended")
        };
        let lists = ranking.get_prefix(list_count);
        let gaps = (lists.iter()).fold(Vec::with_capacity(2 * lists.len()), append_gap);
        plan.take_used_list_count();
        ProbePlan {
            own_list: (query.is_dot).then(|| self.find_own_list(vector, &query)),
            list_gaps: gaps.into(),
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
            list_gaps: Bytes::new(),
            released_lists: None,
            used_list_count: Arc::default(),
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
    /// Have scores only if `ranker` exists.
    ranked_lists: Vec<ScoredList>,
    /// The part of `ProbePlan::list_gaps` that is not in `ranked_lists`.
    unread_gaps: &'a [u8],
}

impl<'a> ListRanking<'a> {
    pub fn new(codebook: &'a Codebook, query: &'a Query, plan: &'a ProbePlan) -> Self {
        Self {
            codebook,
            query,
            plan,
            ranker: None,
            ranked_lists: Vec::new(),
            unread_gaps: &plan.list_gaps,
        }
    }

    pub fn get_released_lists(&self) -> Option<&'a [ScoredList]> {
        self.plan.released_lists.as_deref()
    }

    /// Whether the lists that `get_prefix` has last returned have their scores.
    pub fn has_scores(&self) -> bool {
        self.ranker.is_some()
    }

    /// Returns the first `count` lists, or all of them.
    pub fn get_prefix(&mut self, count: usize) -> &[ScoredList] {
        let count =
            count.min(self.codebook.get_list_count() - self.codebook.length_thresholds.len());
        self.plan.used_list_count.fetch_max(count as u32, Relaxed);
        if self.ranker.is_none() && self.read_planned_lists(count) {
            return &self.ranked_lists[..count];
        }
        let ranker = self.ranker.get_or_insert_with(|| {
            self.ranked_lists.clear();
            ListRanker::new(&self.codebook.table, self.query)
        });
        while let len = self.ranked_lists.len()
            && len < count
        {
            let batch_len = match len {
                // As in encoding, so that the first list of a stored vector is its own.
                0 => NEAREST_LIST_COUNT,
                len => len.max(MIN_BATCH_LEN),
            };
            let mut lists = ranker.take_lists(batch_len);
            if len > NEAREST_LIST_COUNT {
                for tier in lists.chunks_mut(batch_len / TIER_COUNT) {
                    tier.sort_unstable_by_key(|scored| scored.list);
                }
            }
            self.ranked_lists.append(&mut lists);
        }
        &self.ranked_lists[..count]
    }

    /// Returns false if the plan has fewer than `count` valid lists.
    fn read_planned_lists(&mut self, count: usize) -> bool {
        let missing_count = count.saturating_sub(self.ranked_lists.len());
        if missing_count > self.unread_gaps.len() {
            return false;
        }
        self.ranked_lists.reserve(missing_count);
        let modulus = self.codebook.get_list_count() as ListId;
        let mut list = self.ranked_lists.last().map_or(0, |scored| scored.list);
        for _ in 0..missing_count {
            match postcard::take_from_bytes::<ListId>(self.unread_gaps) {
                Ok((gap, rest)) if gap < modulus => (list, self.unread_gaps) = (list + gap, rest),
                _ => return false,
            }
            list -= modulus * ListId::from(list >= modulus);
            self.ranked_lists.push(ScoredList { list, score: 0.0 });
        }
        true
    }
}
