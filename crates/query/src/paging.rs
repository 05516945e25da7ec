//! Pages of an approximate ranking. See `journal/decisions/stable-pages.md` and `journal/decisions/one-ranking-for-all-pages.md`.
//!
//! A deeper search finds hits that a shallower one missed, so their positions differ. All pages are
//! therefore ranges of one ranking: the positions between two search depths hold the best hits of
//! the deeper search that have no earlier position.

use std::collections::BTreeSet;

use itertools::Itertools;
use liveshard_model::{Distance, PointId, Projection, ScoredRecord, SearchEffort, limits};

use crate::compare_scored_records;

/// A page takes one search for each of these, up to the first that reaches its end.
const SEARCH_DEPTHS: [usize; 12] = [
    10,
    30,
    100,
    300,
    1_000,
    3_000,
    10_000,
    30_000,
    100_000,
    300_000,
    1_000_000,
    limits::RESULT_OFFSET.max + limits::RESULT_COUNT.max,
];

/// A request with more hits reads each record once, at the cost of a possible second round trip.
const MAX_REREAD_HIT_COUNT: usize = 100;

/// One of the searches of a page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PageSearch {
    /// The number of hits that the search ranks.
    pub depth: usize,
    /// How many of the first of those it returns.
    pub limit: usize,
}

pub struct PagePlan {
    offset: usize,
    /// By ascending depth. Only the last has a limit below its depth.
    searches: Vec<PageSearch>,
    /// Whether only the last search reads vectors and payloads.
    reads_records_once: bool,
}

/// A page that may lack the records of some hits.
#[derive(Default)]
pub struct Page {
    /// The hits that only a search without the projection has returned.
    pub missing_ids: BTreeSet<PointId>,
    /// The page according to the last search alone, if there are several.
    pub last_search_hits: Vec<ScoredRecord>,
    hits: Vec<ScoredRecord>,
    /// The next hits of the last search.
    spare_hits: Vec<ScoredRecord>,
}

impl Page {
    /// Returns the page, best first. `missing_hits` are those of `missing_ids` that still match.
    pub fn into_hits(
        mut self,
        missing_hits: Vec<ScoredRecord>,
        distance: Distance,
    ) -> Vec<ScoredRecord> {
        let added_hits = missing_hits.into_iter().chain(self.spare_hits);
        self.hits.extend(added_hits.take(self.missing_ids.len()));
        self.hits
            .sort_by(|left, right| compare_scored_records(distance, left, right));
        self.hits
    }
}

impl PagePlan {
    pub const MAX_SEARCH_COUNT: usize = SEARCH_DEPTHS.len();

    /// `is_paged` is false for the candidates of another stage, of which no other range is read.
    pub fn new(offset: usize, limit: usize, effort: SearchEffort, is_paged: bool) -> Self {
        let end = offset + limit;
        let depths: &[usize] = match effort {
            SearchEffort::Exact => &[end],
            _ if is_paged => &SEARCH_DEPTHS,
            _ => &[end.max(SEARCH_DEPTHS[0])],
        };
        let depths = depths.iter().take_while_inclusive(|&&depth| depth < end);
        let searches = depths.map(|&depth| PageSearch {
            depth,
            limit: depth.min(end),
        });
        Self {
            offset,
            searches: searches.collect(),
            reads_records_once: false,
        }
    }

    /// `hit_count` is the sum of the limits of all queries of the request.
    pub fn with_result_size(mut self, hit_count: usize, projection: &Projection) -> Self {
        self.reads_records_once =
            hit_count > MAX_REREAD_HIT_COUNT && *projection != Projection::default();
        self
    }

    pub fn count_searches(&self) -> usize {
        self.searches.len()
    }

    /// Returns each search with its projection. The positions before the page need only ids.
    pub fn iterate_searches(
        &self,
        projection: &Projection,
    ) -> impl Iterator<Item = (PageSearch, Projection)> {
        let min_limit = match self.searches.last() {
            Some(search) if self.reads_records_once => search.limit,
            _ => self.offset + 1,
        };
        (self.searches.iter()).map(move |&search| match search.limit >= min_limit {
            true => (search, projection.clone()),
            false => (search, Projection::default()),
        })
    }

    /// Takes one result per search from `results`.
    pub fn select_hits(&self, results: &mut impl Iterator<Item = Vec<ScoredRecord>>) -> Page {
        let (mut page, mut ranked_ids, mut start) = (Page::default(), BTreeSet::new(), 0);
        for (index, search) in self.searches.iter().enumerate() {
            let is_last = index + 1 == self.searches.len();
            let mut hits = results.next().expect("each planned search has a result");
            if is_last && index > 0 {
                page.last_search_hits = hits.iter().skip(self.offset).cloned().collect();
            }
            for hit in hits.extract_if(.., |hit| ranked_ids.contains(&hit.record.id)) {
                if is_last && page.missing_ids.remove(&hit.record.id) {
                    page.hits.push(hit);
                }
            }
            page.spare_hits = hits.split_off(hits.len().min(search.limit - start));
            if !is_last {
                ranked_ids.extend(hits.iter().map(|hit| hit.record.id));
            }
            let hits = hits.into_iter().skip(self.offset.saturating_sub(start));
            match self.reads_records_once && !is_last {
                true => page.missing_ids.extend(hits.map(|hit| hit.record.id)),
                false => page.hits.extend(hits),
            }
            start = search.limit;
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use liveshard_model::Record;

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
        let plan = PagePlan::new(offset, limit, SearchEffort::Default, true);
        let projection = Projection::default();
        let searches = plan.iterate_searches(&projection);
        let mut results = searches.map(|(search, _)| search_approximately(&search));
        let hits = plan
            .select_hits(&mut results)
            .into_hits(Vec::new(), Distance::Dot);
        hits.iter().map(|hit| hit.record.id).collect()
    }

    #[test]
    fn large_page_reads_each_record_once() {
        let projection = Projection::from_vector_name("");
        let plan =
            PagePlan::new(0, 101, SearchEffort::Default, true).with_result_size(101, &projection);
        let searches = plan.iterate_searches(&projection);
        let projected_searches = searches.filter(|search| search.1 == projection);
        assert!(projected_searches.map(|(search, _)| search.limit).eq([101]));

        // The last search misses the best hit, which may then be deleted.
        for is_deleted in [false, true] {
            let mut results = Vec::from_iter(plan.searches.iter().map(search_approximately));
            results[3] = search_approximately(&PageSearch {
                depth: 100,
                limit: 102,
            });
            let best_hit = results[3].remove(0);
            let page = plan.select_hits(&mut results.into_iter());
            assert_eq!(page.missing_ids, [best_hit.record.id].into());
            let missing_hits = Vec::from_iter((!is_deleted).then(|| best_hit.clone()));
            let hits = page.into_hits(missing_hits, Distance::Dot);
            assert_eq!(hits.iter().map(|hit| hit.record.id).unique().count(), 101);
            assert_eq!((hits.len(), hits[0] != best_hit), (101, is_deleted));
        }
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
    fn pages_of_any_sizes_and_depth_partition_one_ranking() {
        for ends in [
            vec![20, 30, 80, 87, 500],
            vec![3, 60, 70, 1_000, 1_010, 1_500, 4_000, 12_000],
        ] {
            let ranges = [0].iter().chain(&ends).tuple_windows();
            let ids = ranges.flat_map(|(&start, &end)| read_page(start, end - start));
            let expected = read_page(0, ends[ends.len() - 1]);
            assert!(ids.sorted().eq(expected), "page ends {ends:?}");
        }
    }

    #[test]
    fn short_exact_and_unpaged_rankings_take_one_search() {
        for (offset, limit, effort, is_paged, depth) in [
            (0, 10, SearchEffort::Default, true, 10),
            (0, 48, SearchEffort::Default, false, 48),
            (30, 10, SearchEffort::Exact, true, 40),
        ] {
            let plan = PagePlan::new(offset, limit, effort, is_paged);
            assert_eq!(
                plan.searches,
                [PageSearch {
                    depth,
                    limit: offset + limit
                }]
            );
        }
    }
}
