//! Learns how many lists a probe plan should have. A group that needs more ranks them all again, and
//! one that scans all its matches needs none. See `journal/decisions/compact-plans.md`.

use std::collections::{BTreeMap, VecDeque};

use liveshard_index::MAX_PLANNED_LIST_COUNT;
use liveshard_model::{ContentHash, ProbeRound};
use liveshard_query::{PlanUsage, SearchRequest};
use parking_lot::Mutex;

/// The cost of ranking one list, and that of starting a ranking.
const RANKED_LIST_COST_NS: f32 = 250.0;
const RANKING_COST_NS: f32 = 10_000.0;
/// The cost of sending one list of about 1.5 bytes to one group. It includes a share of the network.
const SENT_LIST_COST_NS: f32 = 50.0;

/// A length is the cheapest one for this many of the latest searches.
const USAGE_COUNT: usize = 32;

/// Match counts within this factor need list counts within 10% of each other.
const MATCH_COUNT_FACTOR: f64 = 1.25;

/// Beyond this count, all lengths are learned again. Those of replaced codebooks then disappear.
const MAX_CLASS_COUNT: usize = 2_048;

/// Searches that probe similar numbers of lists. The numbers are logarithms.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SearchClass {
    codebook_hash: ContentHash,
    pub has_filter: bool,
    match_count: Option<u32>,
    depth: Option<u32>,
    effort_percent: Option<u32>,
    /// The exact list count of the probe budget.
    budget: Option<u32>,
    pub round: Option<ProbeRound>,
}

impl SearchClass {
    /// `match_count` is an estimate for one shard.
    pub fn new(
        codebook_hash: ContentHash,
        request: &SearchRequest,
        match_count: Option<f64>,
    ) -> Self {
        let budget = request.effort.get_budget();
        Self {
            codebook_hash,
            has_filter: !request.filter.is_empty(),
            match_count: match_count.map(|count| count.log(MATCH_COUNT_FACTOR) as u32),
            depth: request.scope.and_then(|scope| scope.limit.checked_ilog2()),
            effort_percent: request.effort.get_percent().checked_ilog2(),
            budget: budget.map(|budget| budget.list_count),
            round: budget.map(|budget| budget.round),
        }
    }
}

#[derive(Default)]
struct ClassHistory {
    usages: VecDeque<PlanUsage>,
    list_count: usize,
}

impl ClassHistory {
    /// Returns the length that minimizes the cost of `usages`.
    fn choose_list_count(&self) -> usize {
        let mut usages = Vec::from_iter(&self.usages);
        usages.sort_unstable_by_key(|usage| std::cmp::Reverse(usage.list_count));
        let compute_list_cost =
            |usage: &&PlanUsage| RANKED_LIST_COST_NS + usage.group_count as f32 * SENT_LIST_COST_NS;
        let list_cost_ns: f32 = usages.iter().map(compute_list_cost).sum();
        // The cost of the searches that need more lists than the current one.
        let (mut shortfall_cost_ns, mut best) = (0.0, (f32::INFINITY, 0));
        for usage in usages.into_iter().chain([&PlanUsage::default()]) {
            let list_count = usage.list_count as f32;
            let cost_ns = shortfall_cost_ns + list_count * list_cost_ns;
            if cost_ns < best.0 && usage.list_count <= MAX_PLANNED_LIST_COUNT {
                best = (cost_ns, usage.list_count);
            }
            shortfall_cost_ns += usage.probing_group_count as f32
                * (RANKING_COST_NS + list_count * RANKED_LIST_COST_NS);
        }
        best.1
    }
}

#[derive(Default)]
pub(crate) struct PlanLengths {
    histories: Mutex<BTreeMap<SearchClass, ClassHistory>>,
}

impl PlanLengths {
    /// Returns `None` for the first search of `class`.
    pub fn get_list_count(&self, class: SearchClass) -> Option<usize> {
        Some(self.histories.lock().get(&class)?.list_count)
    }

    pub fn record_usage(&self, class: SearchClass, usage: PlanUsage) {
        let mut histories = self.histories.lock();
        if histories.len() >= MAX_CLASS_COUNT {
            histories.clear();
        }
        let history = histories.entry(class).or_default();
        history.usages.truncate(USAGE_COUNT - 1);
        history.usages.push_front(usage);
        if usage.list_count != history.list_count {
            history.list_count = history.choose_list_count();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the list count after searches of which `probing_group_count` groups need the given
    /// numbers of lists.
    fn learn_list_count(
        (probing_group_count, group_count): (usize, usize),
        needed_counts: impl IntoIterator<Item = usize>,
    ) -> usize {
        let class = SearchClass {
            codebook_hash: ContentHash::from_content(b"codebook"),
            has_filter: false,
            match_count: None,
            depth: None,
            effort_percent: None,
            budget: None,
            round: None,
        };
        let lengths = PlanLengths::default();
        for list_count in needed_counts {
            let usage = PlanUsage {
                group_count,
                probing_group_count: probing_group_count * usize::from(list_count > 0),
                list_count,
            };
            lengths.record_usage(class, usage);
        }
        lengths.get_list_count(class).unwrap()
    }

    #[test]
    fn list_count_follows_most_searches_and_ignores_rare_hard_ones() {
        for group_count in [2, 40] {
            let group_counts = (group_count, group_count);
            let needed_counts = (1..=200).map(|index| if index % 40 == 0 { 5_000 } else { 100 });
            assert_eq!(learn_list_count(group_counts, needed_counts), 100);
            let needed_counts = [100; 100].into_iter().chain([0; 300]);
            assert_eq!(learn_list_count(group_counts, needed_counts), 0);
        }
    }

    #[test]
    fn list_count_covers_similar_searches_after_one_of_each() {
        assert_eq!(learn_list_count((40, 40), [1_000]), 1_000);
        assert_eq!(learn_list_count((40, 40), [980, 1_040, 1_000]), 1_040);
    }

    #[test]
    fn lists_are_not_sent_to_many_groups_for_the_sake_of_few() {
        assert_eq!(learn_list_count((2, 40), [2_000; 10]), 0);
        assert_eq!(learn_list_count((24, 40), [2_000; 10]), 2_000);
    }
}
