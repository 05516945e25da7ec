//! Searches whose merged result does not depend on how the shards are divided among nodes. See
//! `journal/decisions/stable-pages.md`.
//!
//! An approximate search adapts to the rows that it covers, so a node searches each group of shards
//! separately. Ids are hashed to shards, so a small group rarely holds many of the best hits, and it
//! ranks fewer than the limit. If that may have cost a hit, the coordinator repeats the search.

use std::{collections::BTreeSet, ops::Deref, sync::Arc};

use itertools::Itertools;
use liveshard_model::{NodeId, ReplicaId, Result, ScoredRecord, SearchEffort, ShardId};
use liveshard_runtime::{Runtime, request_scope::TemporaryMemory};
use serde::{Deserialize, Serialize};

use crate::{
    SearchRequest, Views, compare_ranks, merge_search_results,
    rescoring::ScoredCandidate,
    search::{rank_points, read_hits},
};

/// A group with a larger share of the shards would save too little by a lower limit.
const MAX_REDUCED_SHARE: f64 = 0.5;
const MAX_REPETITION_PROBABILITY: f64 = 0.004;

/// The views of one node's part of a read, in groups that no other choice of nodes would divide.
/// Dereferences to all views, in the order of the groups.
#[derive(Clone)]
pub struct GroupedViews {
    views: Views,
    groups: Arc<[Views]>,
    origin: Arc<ViewOrigin>,
}

/// Identifies the views of one part of a read, for a later phase of the same request.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewOrigin {
    pub node_id: NodeId,
    /// In the order of the views.
    pub shards: Vec<ShardOrigin>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardOrigin {
    pub shard_id: ShardId,
    pub replica_id: ReplicaId,
    pub log_index: u64,
}

impl ViewOrigin {
    /// Whether the views are of the same replicas as those of `earlier`, and none is older.
    pub(crate) fn is_successor_of(&self, earlier: &Self) -> bool {
        self.shards.len() == earlier.shards.len()
            && (self.shards.iter().zip(&earlier.shards)).all(|(shard, earlier)| {
                shard.replica_id == earlier.replica_id && shard.log_index >= earlier.log_index
            })
    }
}

impl GroupedViews {
    pub fn new(groups: Arc<[Views]>, origin: ViewOrigin) -> Self {
        let views = match &*groups {
            [views] => views.clone(),
            groups => groups.concat().into(),
        };
        Self {
            views,
            groups,
            origin: origin.into(),
        }
    }

    pub fn get_origin(&self) -> &Arc<ViewOrigin> {
        &self.origin
    }

    /// Returns the sets of views to search separately. An exact result depends on no grouping.
    pub fn get_groups(&self, effort: SearchEffort) -> &[Views] {
        match effort {
            SearchEffort::Exact => std::slice::from_ref(&self.views),
            _ => &self.groups,
        }
    }
}

impl Deref for GroupedViews {
    type Target = Views;

    fn deref(&self) -> &Views {
        &self.views
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct PartialHits {
    pub hits: Vec<ScoredRecord>,
    /// Whether a reduced limit may have removed hits that rank after the last one.
    is_truncated: bool,
}

/// Ranks as many hits as `request.scope` has, and returns the best `request.limit`. With the
/// collection's `shard_count`, each group ranks only its likely share of them.
pub async fn search_shard_groups(
    runtime: &Runtime,
    views: &GroupedViews,
    request: &SearchRequest,
    shard_count: Option<u32>,
) -> Result<PartialHits> {
    let depth = request.scope.map_or(request.limit, |scope| scope.limit);
    // Each hit, and whether it is the last of a truncated ranking.
    let mut ranking = Vec::<(ScoredCandidate, bool)>::new();
    let (mut first_shard_index, mut memory) = (0, TemporaryMemory::default());
    for group in views.get_groups(request.effort) {
        let share = shard_count.map_or(1.0, |count| group.len() as f64 / f64::from(count));
        let limit = reduce_limit(depth, share);
        let group_request = SearchRequest {
            limit,
            ..request.clone()
        };
        let (hits, _hit_memory) = rank_points(runtime, group, group_request).await?;
        let hit_count = request.limit.min(ranking.len() + hits.len());
        (memory.resize_to(hit_count * size_of::<(ScoredCandidate, bool)>())).await?;
        let hits = hits.into_iter().zip(1..).map(|(mut hit, hit_count)| {
            hit.candidate.shard_index += first_shard_index;
            (hit, hit_count == limit && limit < request.limit)
        });
        ranking = ranking
            .into_iter()
            .merge_by(hits, |(left, _), (right, _)| {
                compare_ranks(
                    request.distance,
                    (left.score, left.id),
                    (right.score, right.id),
                )
                .is_le()
            })
            .take(request.limit)
            .take_while_inclusive(|&(_, is_truncated)| !is_truncated)
            .collect();
        first_shard_index += group.len();
    }
    let is_truncated = ranking
        .last()
        .is_some_and(|&(_, is_truncated)| is_truncated);
    let best = Vec::from_iter(ranking.into_iter().map(|(hit, _)| hit));
    Ok(PartialHits {
        hits: read_hits(views, &best, &request.projection).await?,
        is_truncated,
    })
}

/// Returns the hits before the first that a node may have omitted, and whether those are the whole
/// result. Otherwise [`append_new_hits`] completes them.
pub fn merge_partial_hits(
    parts: impl Iterator<Item = PartialHits>,
    request: &SearchRequest,
) -> (Vec<ScoredRecord>, bool) {
    let mut truncation_ids = Vec::new();
    let parts = parts.map(|part| {
        let last_hit = part.hits.last().filter(|_| part.is_truncated);
        truncation_ids.extend(last_hit.map(|hit| hit.record.id));
        part.hits
    });
    let mut hits = merge_search_results(parts, request.distance, 0, request.limit);
    let end = (hits.iter())
        .position(|hit| truncation_ids.contains(&hit.record.id))
        .map_or(request.limit, |index| index + 1);
    hits.truncate(end);
    (hits, end == request.limit)
}

/// Extends `hits` to `limit` with the best other hits of a search without reduced limits. The
/// result may be unsorted: `hits` keep their positions, because a request with a lower limit returns
/// them without that search.
pub fn append_new_hits(hits: &mut Vec<ScoredRecord>, full_hits: Vec<ScoredRecord>, limit: usize) {
    let ids = BTreeSet::from_iter(hits.iter().map(|hit| hit.record.id));
    hits.extend((full_hits.into_iter()).filter(|hit| !ids.contains(&hit.record.id)));
    hits.truncate(limit);
}

/// Returns the lowest limit at which a group with `share` of the shards causes a repetition with at
/// most that share of `MAX_REPETITION_PROBABILITY`. Its count among the first `limit - 1` hits is
/// binomial.
pub(crate) fn reduce_limit(limit: usize, share: f64) -> usize {
    if share > MAX_REDUCED_SHARE {
        return limit;
    }
    let mut log_probability = limit.saturating_sub(1) as f64 * (1.0 - share).ln();
    let mut tail_probability = 1.0;
    for count in 1..limit {
        tail_probability -= log_probability.exp();
        if tail_probability <= MAX_REPETITION_PROBABILITY * share {
            return count;
        }
        log_probability += ((limit - count) as f64 / count as f64 * share / (1.0 - share)).ln();
    }
    limit
}

#[cfg(test)]
mod tests {
    use liveshard_model::{Distance, PointId, Record};

    use super::*;

    /// The true rank of a point is its id.
    fn build_hits(ids: &[u64], limit: usize) -> Vec<ScoredRecord> {
        let hits = ids.iter().take(limit).map(|&id| ScoredRecord {
            score: id as f32,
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

    #[test]
    fn repetition_keeps_the_positions_of_a_lower_limit() {
        for limit in 1..=7 {
            let request = SearchRequest {
                vector: vec![0.0].into(),
                vector_name: Default::default(),
                distance: Distance::Euclid,
                filter: Default::default(),
                limit,
                score_threshold: None,
                effort: SearchEffort::Default,
                probe_plan: None,
                scope: None,
                projection: Default::default(),
            };
            // Each of two groups ranks 3 hits, and the first misses point 0.
            let parts = [[1, 2, 4], [3, 6, 7]].map(|ids| PartialHits {
                hits: build_hits(&ids, limit),
                is_truncated: ids.len() < limit,
            });
            let (mut hits, is_complete) = merge_partial_hits(parts.into_iter(), &request);
            assert_eq!(is_complete, limit <= 4);
            if !is_complete {
                append_new_hits(&mut hits, build_hits(&[0, 1, 2, 3, 4, 5, 6], limit), limit);
            }
            assert_eq!(hits, build_hits(&[1, 2, 3, 4, 0, 5, 6], limit));
        }
    }

    #[test]
    fn reduced_limit_is_a_quantile_of_the_binomial_distribution() {
        assert_eq!(reduce_limit(10, 2.0 / 64.0), 4);
        assert_eq!(reduce_limit(10, 0.6), 10);
        assert_eq!([0, 1].map(|limit| reduce_limit(limit, 0.01)), [0, 1]);
        // The mean is 25,000 and the standard deviation 137.
        assert!((25_400..25_450).contains(&reduce_limit(100_000, 0.25)));
    }
}
