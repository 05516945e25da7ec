//! The best hits of an inverted index that match a filter, for sparse vectors and text queries.

use std::{cmp::Ordering, collections::BinaryHeap, sync::Arc};

use liveshard_index::Candidate;
use liveshard_model::{Distance, Projection, Result, ScoredRecord};
use liveshard_rows::Row;
use liveshard_runtime::request_scope::reserve_temporary_memory;
use liveshard_sparse_index::Collector;
use liveshard_storage::View;

use crate::{
    rescoring::{ScoredCandidate, compare_ranks},
    retrieve::read_records,
    selection::{Selection, ShardFilters},
};

/// The approximate cost of testing and keeping one hit.
const HIT_COST_NS: f64 = 200.0;
/// While payloads reject too many hits, each search has this many times the depth of the previous one.
const DEPTH_FACTOR: usize = 8;

pub(crate) struct Ranking<'a> {
    pub limit: usize,
    /// Exclusive.
    pub score_threshold: Option<f32>,
    pub projection: &'a Projection,
    /// The scores of the rows that the search of the indexes omits.
    pub scanned_hits: Vec<(Candidate, f32)>,
    /// The cost of one search of all indexes.
    pub index_cost_ns: f64,
}

impl Ranking<'_> {
    /// Returns the best hits that match the filter of `selection`, best first. `search_shard` adds the
    /// hits of the index of one shard.
    pub async fn read_best_hits(
        self,
        selection: &Arc<Selection>,
        search_shard: impl Fn(&View, &mut ShardCollector) + Send + Sync + 'static,
    ) -> Result<Vec<ScoredRecord>> {
        let (scanned_count, mut depth) = (self.scanned_hits.len(), self.limit);
        let inputs = Arc::new((self.scanned_hits, search_shard));
        let hits = loop {
            let kept_count = depth.min(selection.row_count);
            let _hits =
                reserve_temporary_memory(3 * kept_count * size_of::<ScoredCandidate>()).await?;
            let (mut best, inputs) = (BestHits::new(depth, self.score_threshold), inputs.clone());
            let rank_hits = move |selection: &Selection| {
                let (scanned_hits, search_shard) = &*inputs;
                let mut collector = ShardCollector {
                    best: &mut best,
                    selection,
                    filters: selection.bind_lazily(),
                    shard_index: 0,
                };
                for &(Candidate { shard_index, row }, score) in scanned_hits {
                    if score >= collector.get_min_score() {
                        collector.shard_index = shard_index;
                        collector.add_hit(row, score);
                    }
                }
                for (shard_index, view) in selection.views.iter().enumerate() {
                    collector.shard_index = shard_index;
                    search_shard(view, &mut collector);
                }
                Vec::from_iter(best.hits.into_sorted_vec().into_iter().map(|hit| hit.0))
            };
            let cost_ns = selection.binding_cost_ns
                + (scanned_count + kept_count) as f64 * HIT_COST_NS
                + self.index_cost_ns;
            let possible_hits = selection.run_job(cost_ns, rank_hits).await;
            let hits =
                (selection.take_matches(&possible_hits, |hit| hit.candidate, self.limit)).await?;
            if hits.len() == self.limit || possible_hits.len() < depth {
                break hits;
            }
            depth *= DEPTH_FACTOR;
        };
        let candidates = Vec::from_iter(hits.iter().map(|hit| hit.candidate));
        let records = read_records(&selection.views, &candidates, self.projection).await?;
        let scores = hits.iter().map(|hit| hit.score);
        Ok(Vec::from_iter(
            scores
                .zip(records)
                .map(|(score, record)| ScoredRecord { score, record }),
        ))
    }
}

/// A better hit is less.
struct RankedHit(ScoredCandidate);

impl Ord for RankedHit {
    fn cmp(&self, Self(other): &Self) -> Ordering {
        compare_ranks(
            Distance::Dot,
            (self.0.score, self.0.id),
            (other.score, other.id),
        )
    }
}

impl PartialOrd for RankedHit {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RankedHit {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for RankedHit {}

/// All shards of a node share it, so the hits of one let the search skip postings of the others.
struct BestHits {
    hits: BinaryHeap<RankedHit>,
    limit: usize,
    min_score: f32,
}

impl BestHits {
    fn new(limit: usize, score_threshold: Option<f32>) -> Self {
        Self {
            hits: BinaryHeap::new(),
            limit,
            min_score: score_threshold.map_or(f32::NEG_INFINITY, f32::next_up),
        }
    }

    fn push_hit(&mut self, hit: RankedHit) {
        if self.hits.len() < self.limit {
            self.hits.push(hit);
        } else if let Some(mut worst) = self.hits.peek_mut()
            && hit < *worst
        {
            *worst = hit;
        }
        if let Some(worst) = self.hits.peek().filter(|_| self.hits.len() == self.limit) {
            self.min_score = worst.0.score;
        }
    }
}

/// Passes on the hits of one shard that the payload indexes do not rule out.
pub(crate) struct ShardCollector<'a> {
    best: &'a mut BestHits,
    selection: &'a Selection,
    filters: ShardFilters<'a>,
    shard_index: usize,
}

impl Collector for ShardCollector<'_> {
    fn get_min_score(&self) -> f32 {
        self.best.min_score
    }

    fn add_hit(&mut self, row: Row, score: f32) {
        let shard_index = self.shard_index;
        if self.filters.get_filter(shard_index).is_possible_match(row) {
            self.best.push_hit(RankedHit(ScoredCandidate {
                score,
                id: self.selection.views[shard_index].get_id(row),
                candidate: Candidate { shard_index, row },
            }));
        }
    }
}
