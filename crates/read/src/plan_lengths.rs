//! Learns how many lists a probe plan should have. A group that needs more ranks them all again, and
//! one that scans all its matches needs none. See `journal/decisions/search-phases.md`.

use std::collections::BTreeMap;

use liveshard_model::{ContentHash, ProbeRound};
use liveshard_query::{PlanUsage, SearchRequest};
use parking_lot::Mutex;

/// A level is the binary logarithm of a list count. Levels below `FIRST_LEVEL` plan no list.
const MIN_LEVEL: f32 = 2.0;
const FIRST_LEVEL: f32 = 3.0;
const MAX_LEVEL: f32 = (MAX_PLANNED_LIST_COUNT as u32).ilog2() as f32;

/// These take 56 kB. Sending a list costs far less CPU time than ranking it in each group.
pub(crate) const MAX_PLANNED_LIST_COUNT: usize = 8192;

/// The costs of doubling a plan, as fractions of ranking its lists again: for the coordinator, and
/// for sending them to one group. The level settles where the mean shortfall count equals their sum.
const RANKING_COST: f32 = 0.3;
const TRANSFER_COST: f32 = 0.05;

/// The largest change of a level by one search.
const MAX_STEP: f32 = 0.4;

/// Beyond this count, all levels are learned again. Those of replaced codebooks then disappear.
const MAX_CLASS_COUNT: usize = 4_096;

/// Searches that probe similar numbers of lists. The numbers are binary logarithms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SearchClass {
    codebook_hash: ContentHash,
    has_filter: bool,
    match_count: Option<u32>,
    depth: Option<u32>,
    effort_percent: Option<u32>,
    /// Its list count is exact.
    budget: Option<(u32, ProbeRound)>,
}

impl SearchClass {
    /// `match_count` is an estimate for one shard.
    pub fn new(
        codebook_hash: ContentHash,
        request: &SearchRequest,
        match_count: Option<f64>,
    ) -> Self {
        Self {
            codebook_hash,
            has_filter: !request.filter.is_empty(),
            match_count: match_count.map(|count| (count as u64).max(1).ilog2()),
            depth: request.scope.and_then(|scope| scope.limit.checked_ilog2()),
            effort_percent: request.effort.get_percent().checked_ilog2(),
            budget: (request.effort.get_budget()).map(|budget| (budget.list_count, budget.round)),
        }
    }
}

#[derive(Default)]
pub(crate) struct PlanLengths {
    levels: Mutex<BTreeMap<SearchClass, f32>>,
}

impl PlanLengths {
    pub fn get_list_count(&self, class: SearchClass) -> usize {
        let level = self.levels.lock().get(&class).copied();
        (level.filter(|&level| level >= FIRST_LEVEL)).map_or(0, |level| level.exp2() as usize)
    }

    pub fn record_usage(&self, class: SearchClass, usage: PlanUsage) {
        let group_count = usage.group_count as f32;
        let shortfall_count = usage.shortfall_count.min(usage.group_count) as f32;
        let excess_count = shortfall_count - RANKING_COST - TRANSFER_COST * group_count;
        let mut levels = self.levels.lock();
        if levels.len() >= MAX_CLASS_COUNT {
            levels.clear();
        }
        let level = levels.entry(class).or_insert(FIRST_LEVEL);
        *level =
            (*level + MAX_STEP * excess_count / (group_count + 2.0)).clamp(MIN_LEVEL, MAX_LEVEL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the list count after searches whose groups each need the given numbers of lists.
    fn learn_list_count(group_count: usize, needed_counts: impl Iterator<Item = usize>) -> usize {
        let class = SearchClass {
            codebook_hash: ContentHash::from_content(b"codebook"),
            has_filter: false,
            match_count: None,
            depth: None,
            effort_percent: None,
            budget: None,
        };
        let lengths = PlanLengths::default();
        for needed_count in needed_counts {
            let is_short = lengths.get_list_count(class) < needed_count;
            let usage = PlanUsage {
                group_count,
                shortfall_count: group_count * usize::from(is_short),
            };
            lengths.record_usage(class, usage);
        }
        lengths.get_list_count(class)
    }

    #[test]
    fn list_count_follows_most_searches_and_ignores_rare_hard_ones() {
        for group_count in [2, 40] {
            let needed_counts = (1..=200).map(|index| if index % 40 == 0 { 50_000 } else { 100 });
            let list_count = learn_list_count(group_count, needed_counts);
            assert!((90..160).contains(&list_count), "{list_count}");
            let needed_counts = [100; 100].into_iter().chain([0; 300]);
            assert_eq!(learn_list_count(group_count, needed_counts), 0);
        }
    }
}
