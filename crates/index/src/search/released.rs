//! Searches that return the candidates of release 0.3.0. A cluster with nodes of that release must use
//! them, or its pages would depend on the replica. See `journal/bugs/upgrades/pages-of-mixed-releases.md`.
//!
//! They differ in the order of the lists and in the cost model, and have no code budget.

use liveshard_model::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::ProbePlan;
use crate::Codebook;
use crate::centroids::ScoredList;
use crate::ranking::ListRanker;

const PLANNED_LIST_COUNT: usize = 96;

/// The first lists of a search below cluster version 4. They change the order of its probes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReleasedProbePlan {
    lists: Vec<ScoredList>,
}

impl Codebook {
    pub fn plan_released_probes(&self, vector: &[f32]) -> ReleasedProbePlan {
        let query = self.unpack_query(&self.plan_query(vector, ClusterVersion::V3));
        ReleasedProbePlan {
            lists: ListRanker::new(&self.table, &query).take_lists(PLANNED_LIST_COUNT),
        }
    }

    /// Returns the plan with which a search behaves like release 0.3.0 with `released_plan`.
    pub fn plan_released_search(
        &self,
        vector: &[f32],
        released_plan: Option<&ReleasedProbePlan>,
    ) -> ProbePlan {
        let mut lists = released_plan.map_or(Vec::new(), |plan| plan.lists.clone());
        lists.retain(|scored| (scored.list as usize) < self.get_list_count());
        ProbePlan {
            is_sparse: false,
            released_lists: Some(lists),
            ..self.plan_query(vector, ClusterVersion::V3)
        }
    }
}

/// The lists of the plan, and then those of a ranker whose batches are the rounds of the search.
pub struct ReleasedRanking<'a> {
    planned_lists: &'a [ScoredList],
    ranker: Option<ListRanker<'a>>,
}

impl<'a> ReleasedRanking<'a> {
    pub fn new(planned_lists: &'a [ScoredList]) -> Self {
        Self {
            planned_lists,
            ranker: None,
        }
    }

    /// Returns lists for a round of `probe_count` probes that lacks `missing_count`. They can repeat.
    pub fn take_lists(
        &mut self,
        create_ranker: impl FnOnce() -> ListRanker<'a>,
        probe_count: usize,
        missing_count: usize,
    ) -> Vec<ScoredList> {
        if !self.planned_lists.is_empty() {
            let lists;
            (lists, self.planned_lists) =
                (self.planned_lists).split_at(missing_count.min(self.planned_lists.len()));
            return lists.to_vec();
        }
        match &mut self.ranker {
            Some(ranker) => ranker.take_lists(missing_count),
            None => self.ranker.insert(create_ranker()).take_lists(probe_count),
        }
    }
}
