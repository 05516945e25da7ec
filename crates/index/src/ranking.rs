//! Incremental ranking of lists: groups, then 1-bit estimates, then exact centroid scores.

use serde::{Deserialize, Serialize};

use crate::centroids::{CentroidTable, ListId, ScoredList};
use crate::space::Query;

/// The best lists for one query under one codebook.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProbePlan {
    pub(crate) lists: Vec<ScoredList>,
}

/// Yields every list once, in approximately descending order of score, with exact scores.
pub struct ListRanker<'a> {
    table: &'a CentroidTable,
    query: &'a Query,
    /// Groups whose lists have no estimates yet, best last.
    pending_groups: Vec<ScoredList>,
    estimated_lists: Vec<ScoredList>,
    scored_lists: Vec<ScoredList>,
    taken_count: usize,
}

impl<'a> ListRanker<'a> {
    pub fn new(table: &'a CentroidTable, query: &'a Query) -> Self {
        let mut pending_groups: Vec<_> = (0..table.groups.vectors.len() as ListId)
            .map(|list| ScoredList { list, score: 0.0 })
            .collect();
        table.groups.compute_scores(query, &mut pending_groups);
        pending_groups.sort_unstable_by_key(to_sort_key);
        Self {
            table,
            query,
            pending_groups,
            estimated_lists: Vec::new(),
            scored_lists: Vec::new(),
            taken_count: 0,
        }
    }

    /// Returns the next `count` lists, or all remaining ones, best first.
    pub fn take_lists(&mut self, count: usize) -> Vec<ScoredList> {
        let total_count = self.taken_count + count;
        let scored_target = (total_count as f32 * 1.5) as usize + 12;
        let estimated_target =
            (3.0 * ((total_count * self.table.get_list_count()) as f32).sqrt()) as usize;
        let scored_count = self.taken_count + self.scored_lists.len();
        while scored_count + self.estimated_lists.len() < estimated_target.max(scored_target)
            && let Some(group) = self.pending_groups.pop()
        {
            self.table
                .estimate_scores(self.query, group, &mut self.estimated_lists);
        }
        let mut lists = split_off_best(
            &mut self.estimated_lists,
            scored_target.saturating_sub(scored_count),
        );
        self.table.lists.compute_scores(self.query, &mut lists);
        self.scored_lists.append(&mut lists);

        let mut lists = split_off_best(&mut self.scored_lists, count);
        lists.sort_unstable_by_key(|list| !to_sort_key(list));
        self.taken_count += lists.len();
        lists
    }
}

/// An integer that is ordered like the score.
fn to_sort_key(list: &ScoredList) -> i32 {
    let bits = list.score.to_bits() as i32;
    bits ^ (bits >> 31 & i32::MAX)
}

fn split_off_best(lists: &mut Vec<ScoredList>, count: usize) -> Vec<ScoredList> {
    let start = lists.len().saturating_sub(count);
    if start > 0 && count > 0 {
        lists.select_nth_unstable_by_key(start, to_sort_key);
    }
    lists.split_off(start)
}
