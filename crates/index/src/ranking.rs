//! Incremental ranking of lists: groups, then 1-bit estimates, then exact centroid scores.

use std::ops::Range;

use liveshard_rows::{prefetch_slice, run_vectorized};

use crate::centroids::{CentroidTable, ListId, ScoredList};
use crate::selection::{take_best_indexes, to_sort_key};
use crate::space::Query;

/// Makes the cost of encoding a vector almost independent of the list count, from 200,000 lists.
const MAX_ESTIMATES_PER_LIST: usize = 384;
const MIN_GROUP_BATCH_LEN: usize = 64;

/// Yields every grouped list once, in approximately descending order of rank, with exact scores.
pub struct ListRanker<'a> {
    table: &'a CentroidTable,
    query: &'a Query,
    /// Groups whose lists have no estimates yet, best last.
    pending_groups: Vec<ScoredList>,
    /// Yields further `pending_groups`, if the table has a `group_table`.
    group_ranker: Option<Box<ListRanker<'a>>>,
    estimated_lists: Vec<ListId>,
    /// One per estimated list. The lists that have exact scores are taken.
    estimate_keys: Vec<i32>,
    scored_lists: Vec<ScoredList>,
    taken_count: usize,
}

impl<'a> ListRanker<'a> {
    pub fn new(table: &'a CentroidTable, query: &'a Query) -> Self {
        let group_ranker =
            (table.group_table.as_deref()).map(|groups| Box::new(Self::new(groups, query)));
        let pending_groups = if group_ranker.is_some() {
            let list = CentroidTable::OUTLIER_GROUP;
            let mut groups = vec![ScoredList { list, score: 0.0 }];
            table.groups.compute_scores(query, &mut groups);
            groups
        } else {
            let mut groups = table.score_groups(query);
            let outlier_group = groups.swap_remove(CentroidTable::OUTLIER_GROUP as usize);
            groups = table.groups.sort_by_rank(query, &groups);
            groups.push(outlier_group);
            groups
        };
        Self {
            table,
            query,
            pending_groups,
            group_ranker,
            estimate_keys: Vec::new(),
            estimated_lists: Vec::new(),
            scored_lists: Vec::new(),
            taken_count: 0,
        }
    }

    /// Returns the next `count` lists, or all remaining ones, best first.
    pub fn take_lists(&mut self, count: usize) -> Vec<ScoredList> {
        self.take_best_lists(count, Self::estimate_lists)
    }

    /// Like `take_lists`, but omits each list of a group that `select_lists` does not append to its second
    /// argument. Only the groups that the ranking needs are passed to it. A ranker supports one of the two methods.
    pub fn take_selected_lists(
        &mut self,
        count: usize,
        select_lists: impl FnMut(Range<ListId>, &mut Vec<ListId>),
    ) -> Vec<ScoredList> {
        self.take_best_lists(count, |ranker, target_count| {
            ranker.estimate_selected_lists(target_count, select_lists)
        })
    }

    fn take_best_lists(
        &mut self,
        count: usize,
        estimate_lists: impl FnOnce(&mut Self, usize),
    ) -> Vec<ScoredList> {
        let total_count = self.taken_count + count;
        // The surplus covers the errors of the estimates and of the group order, respectively.
        let scored_target = total_count + total_count / 2 + 12;
        let outlier_count = self
            .table
            .get_group_lists(CentroidTable::OUTLIER_GROUP)
            .len();
        let estimated_target = outlier_count
            + (3 * (total_count * self.table.get_list_count()).isqrt())
                .min(MAX_ESTIMATES_PER_LIST * total_count);
        let scored_count = self.taken_count + self.scored_lists.len();
        estimate_lists(self, estimated_target.max(scored_target));
        let indexes = take_best_indexes(
            &mut self.estimate_keys,
            scored_target.saturating_sub(scored_count),
            i32::MIN,
        );
        let mut lists: Vec<_> = (indexes.into_iter())
            .map(|index| ScoredList {
                list: self.estimated_lists[index],
                score: 0.0,
            })
            .collect();
        self.table.lists.compute_scores(self.query, &mut lists);
        self.scored_lists.append(&mut lists);

        self.scored_lists = self
            .table
            .lists
            .sort_by_rank(self.query, &self.scored_lists);
        let start = self.scored_lists.len().saturating_sub(count);
        let lists: Vec<_> = self.scored_lists.drain(start..).rev().collect();
        self.taken_count += lists.len();
        lists
    }

    fn take_group(&mut self) -> Option<ScoredList> {
        if self.pending_groups.is_empty()
            && let Some(ranker) = &mut self.group_ranker
        {
            self.pending_groups = ranker.take_lists(MIN_GROUP_BATCH_LEN.max(ranker.taken_count));
            (self.pending_groups).retain(|group| group.list != CentroidTable::OUTLIER_GROUP);
            self.pending_groups.reverse();
        }
        self.pending_groups.pop()
    }

    /// Like `estimate_lists`, for the lists that `select_lists` appends.
    fn estimate_selected_lists(
        &mut self,
        target_count: usize,
        mut select_lists: impl FnMut(Range<ListId>, &mut Vec<ListId>),
    ) {
        let (start, mut list_groups) = (self.estimated_lists.len(), Vec::new());
        while self.estimated_lists.len() < target_count
            && let Some(group) = self.take_group()
        {
            let lists = self.table.get_group_lists(group.list);
            select_lists(
                lists.start as ListId..lists.end as ListId,
                &mut self.estimated_lists,
            );
            list_groups.resize(self.estimated_lists.len() - start, group);
        }
        let lists = &self.estimated_lists[start..];
        let scores = (self.table).estimate_lists(self.query, lists, list_groups.into_iter());
        let lengths = (lists.iter()).map(|&list| self.table.lists.lengths[list as usize]);
        self.estimate_keys.resize(self.estimated_lists.len(), 0);
        let keys = &mut self.estimate_keys[start..];
        convert_to_keys(self.query, &scores, &Vec::from_iter(lengths), keys);
    }

    /// Estimates the lists of the best groups, until at least `target_count` lists have estimates.
    fn estimate_lists(&mut self, target_count: usize) {
        let mut groups = Vec::with_capacity(self.pending_groups.len());
        self.estimated_lists
            .reserve(target_count.min(self.table.get_list_count()));
        while self.estimated_lists.len() < target_count
            && let Some(group) = self.take_group()
        {
            let lists = self.table.get_group_lists(group.list);
            self.estimated_lists
                .extend(lists.start as ListId..lists.end as ListId);
            prefetch_slice(&self.table.lists.lengths[lists]);
            groups.push(group);
        }
        let scores = self.table.estimate_group_members(self.query, &groups);
        let (query, mut scores) = (self.query, &scores[..]);
        let start = self.estimate_keys.len();
        self.estimate_keys.resize(self.estimated_lists.len(), 0);
        let mut keys = &mut self.estimate_keys[start..];
        run_vectorized(
            #[inline(always)]
            || {
                for group in groups {
                    let lengths = &self.table.lists.lengths[self.table.get_group_lists(group.list)];
                    convert_to_keys(query, scores, lengths, keys);
                    scores = &scores[lengths.len()..];
                    keys = &mut std::mem::take(&mut keys)[lengths.len()..];
                }
            },
        );
    }
}

/// Converts as many of `scores` as there are `lengths`.
#[inline(always)]
fn convert_to_keys(query: &Query, scores: &[f32], lengths: &[f32], keys: &mut [i32]) {
    for ((key, &score), &length) in keys.iter_mut().zip(scores).zip(lengths) {
        *key = to_sort_key(query.to_centroid_rank(score, length));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// A search recovers from a bad ranking by probing more lists, so recall tests do not detect one.
    #[test]
    fn ranker_yields_each_grouped_list_once_and_the_best_ones_first() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut generate_values =
            |count| -> Vec<f32> { (0..count).map(|_| random.random_range(-1.0..1.0)).collect() };
        let groups: Vec<_> = (0..3).map(|_| generate_values(70 * 128)).collect();
        let mut table = CentroidTable::from_groups(&groups, &[0.0; 128]);
        table.add_ungrouped_lists(6, &[0.0; 128]);
        for is_dot in [false, true] {
            let mut query = Query::from_point(generate_values(128));
            query.is_dot = is_dot;
            let mut ranker = ListRanker::new(&table, &query);
            let first_lists = ranker.take_lists(20);
            let mut lists = [first_lists.clone(), ranker.take_lists(1000)].concat();
            lists.sort_by(|left, right| right.score.total_cmp(&left.score));
            assert_eq!(first_lists[..4], lists[..4]);
            lists.sort_by_key(|scored| scored.list);
            assert!(lists.iter().map(|scored| scored.list).eq(0..210));
        }
    }

    #[test]
    fn ranker_of_many_groups_yields_each_list_once_and_the_nearest_one_first() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut add_noise = |center: &[f32]| {
            Vec::from_iter(
                center
                    .iter()
                    .map(|value| value + random.random_range(-1.0..1.0)),
            )
        };
        let groups = Vec::from_iter((0..2000).map(|_| {
            let center = add_noise(&[0.0; 128]).repeat(3);
            add_noise(&center)
        }));
        let table = CentroidTable::from_groups(&groups, &[0.0; 128]);
        assert!(table.group_table.is_some());
        for list in (0..6000).step_by(599) {
            let query = Query::from_point(add_noise(&table.lists.vectors.decode_vector(list)));
            let mut ranker = ListRanker::new(&table, &query);
            let mut lists = [ranker.take_lists(1), ranker.take_lists(7000)].concat();
            assert_eq!(lists[0].list as usize, list);
            lists.sort_by_key(|scored| scored.list);
            assert!(lists.iter().map(|scored| scored.list).eq(0..6000));
        }
    }
}
