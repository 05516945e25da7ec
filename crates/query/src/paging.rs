//! Pages of an approximate ranking. See `journal/stable-pages.md`.
//!
//! A deeper search finds hits that a shallower one missed, so their positions differ. A page
//! therefore repeats the searches of the earlier pages, and consists of the best hits that those
//! pages did not return.

use std::collections::BTreeSet;

use liveshard_model::{Projection, ScoredRecord, SearchEffort};

/// All pages that end between two of these share one search. More depths make a first page cheaper
/// and a later page more expensive.
const SEARCH_DEPTHS: [usize; 11] = [10, 25, 50, 75, 100, 150, 200, 300, 500, 700, 1_000];

/// One of the searches of a page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PageSearch {
    /// The number of hits that the search ranks.
    pub depth: usize,
    /// How many of the best of those it returns.
    pub limit: usize,
}

pub struct PagePlan {
    offset: usize,
    /// The shallower searches of the earlier pages, by ascending depth.
    earlier_searches: Vec<PageSearch>,
    search: PageSearch,
}

impl PagePlan {
    pub const MAX_SEARCH_COUNT: usize = SEARCH_DEPTHS.len();

    /// Assumes that the earlier pages also had `limit` hits, except for a shorter first page.
    pub fn new(offset: usize, limit: usize, effort: SearchEffort) -> Self {
        let end = offset + limit;
        let depth_index = (SEARCH_DEPTHS.iter().position(|&depth| depth >= end))
            .filter(|_| effort != SearchEffort::Exact && limit > 0);
        let (mut earlier_searches, mut previous_depth) = (Vec::new(), 0);
        for &depth in &SEARCH_DEPTHS[..depth_index.unwrap_or(0)] {
            let last_page_end = end.saturating_sub((end - depth).next_multiple_of(limit));
            if last_page_end > previous_depth {
                earlier_searches.push(PageSearch {
                    depth,
                    limit: last_page_end,
                });
            }
            previous_depth = depth;
        }
        Self {
            offset,
            earlier_searches,
            search: PageSearch {
                depth: depth_index.map_or(end, |index| SEARCH_DEPTHS[index]),
                limit: end,
            },
        }
    }

    pub fn count_searches(&self) -> usize {
        self.earlier_searches.len() + 1
    }

    /// Returns each search with its projection. The earlier pages need only ids.
    pub fn iterate_searches(
        &self,
        projection: &Projection,
    ) -> impl Iterator<Item = (PageSearch, Projection)> {
        (self.earlier_searches.iter())
            .map(|&search| (search, Projection::default()))
            .chain([(self.search, projection.clone())])
    }

    /// Takes one result per search from `results`, and returns the page, best first.
    pub fn select_hits(
        &self,
        results: &mut impl Iterator<Item = Vec<ScoredRecord>>,
    ) -> Vec<ScoredRecord> {
        let mut take_new_hits = |earlier_ids: &BTreeSet<_>, hit_count| {
            let mut hits = results.next().expect("each planned search has a result");
            hits.retain(|hit| !earlier_ids.contains(&hit.record.id));
            hits.truncate(hit_count);
            hits
        };
        let (mut earlier_ids, mut start) = (BTreeSet::new(), 0);
        for search in &self.earlier_searches {
            let hits = take_new_hits(&earlier_ids, search.limit - start);
            earlier_ids.extend(hits.iter().map(|hit| hit.record.id));
            start = search.limit;
        }
        let mut hits = take_new_hits(&earlier_ids, self.search.limit - start);
        hits.drain(..hits.len().min(self.offset - start));
        hits
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use liveshard_model::{PointId, Record};

    use super::*;

    /// The true rank of a point is its id. A search misses every seventh point, except among the
    /// first quarter of its depth.
    fn search_approximately(search: &PageSearch) -> Vec<ScoredRecord> {
        let ids = (0..).filter(|id| id % 7 != 3 || *id < search.depth as u64 / 4);
        let hits = ids.take(search.limit).map(|id| ScoredRecord {
            score: -(id as f32),
            record: Record {
                id: PointId::Integer(id),
                version: 0,
                payload: None,
                vectors: None,
                order_value: None,
            },
        });
        hits.collect()
    }

    fn read_page(offset: usize, limit: usize) -> Vec<PointId> {
        let plan = PagePlan::new(offset, limit, SearchEffort::Default);
        let projection = Projection::default();
        let searches = plan.iterate_searches(&projection);
        let hits = plan.select_hits(&mut searches.map(|(search, _)| search_approximately(&search)));
        hits.iter().map(|hit| hit.record.id).collect()
    }

    #[test]
    fn a_hit_that_only_a_deeper_search_finds_is_on_a_later_page() {
        for limit in [1, 3, 7, 10, 24, 60, 100, 333] {
            let pages = (0..1_000 / limit).map(|index| read_page(index * limit, limit));
            let ids = pages
                .inspect(|page| assert!(page.len() == limit && page.is_sorted(), "{page:?}"))
                .concat();
            assert!(ids.iter().all_unique(), "limit {limit}");
            assert!((0..175).all(|id| ids.contains(&PointId::Integer(id))));
        }
    }

    #[test]
    fn first_exact_and_very_deep_pages_take_one_search() {
        for (offset, limit, effort, depth) in [
            (0, 10, SearchEffort::Default, 10),
            (0, 48, SearchEffort::Default, 50),
            (30, 10, SearchEffort::Exact, 40),
            (1_000, 10, SearchEffort::Default, 1_010),
        ] {
            let plan = PagePlan::new(offset, limit, effort);
            assert_eq!((plan.count_searches(), plan.search.depth), (1, depth));
        }
    }
}
