//! Vector searches over all shards. See `journal/fan-out.md`.
//!
//! Ids are hashed to shards, so a node with few shards rarely holds many of the best hits, and it
//! returns fewer than the limit. If that may have cost a hit, the search is repeated in full.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use liveshard_model::{Result, ScoredRecord, SearchEffort, limits::ResultSize};
use liveshard_query::{SearchRequest, Views, compare_ranks, merge_search_results, search_points};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{ReadOperation, read_all_shards};
use crate::{
    context::Context,
    target::{Target, TargetResult},
};

/// The number of tasks over which a node spreads one batch of searches.
const MAX_BATCH_TASKS: usize = 8;
/// How long a task searches before it yields. Each yield and each further task wakes a thread.
const TIME_SLICE: Duration = Duration::from_micros(1500);
/// A node with a larger share of the shards would save too little by a lower limit.
const MAX_REDUCED_SHARE: f64 = 0.5;
const MAX_REPETITION_PROBABILITY: f64 = 0.004;

#[derive(Serialize, Deserialize)]
pub(crate) struct Search {
    requests: Arc<[SearchRequest]>,
    /// The collection's shard count, if nodes may reduce the limits.
    shard_count: Option<u32>,
    /// Whether the requests are short ones of different clients.
    is_coalesced: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct NodeHits {
    hits: Vec<ScoredRecord>,
    /// Whether a reduced limit may have removed hits that rank after the last one.
    is_truncated: bool,
}

/// Returns the best `limit` hits of each request.
pub(super) async fn search_all_shards(
    context: &Context,
    target: &Target,
    requests: Arc<[SearchRequest]>,
    is_coalesced: bool,
) -> TargetResult<Vec<Vec<ScoredRecord>>> {
    let operation = Search {
        requests: requests.clone(),
        shard_count: Some(target.collection.config.shard_count),
        is_coalesced,
    };
    let mut outputs = read_all_shards(context, target, operation).await?;
    let mut results = Vec::with_capacity(requests.len());
    for (index, request) in requests.iter().enumerate() {
        let parts = (outputs.iter_mut()).map(|output| std::mem::take(&mut output[index]));
        let mut hits = merge_hits(parts, request);
        if hits.is_none() {
            let operation = Search {
                requests: [request.clone()].into(),
                shard_count: None,
                is_coalesced,
            };
            let outputs = read_all_shards(context, target, operation).await?;
            hits = merge_hits(outputs.into_iter().flatten(), request);
        }
        results.push(hits.expect("a search with the full limit is not truncated"));
    }
    Ok(results)
}

/// Returns `None` if a hit that a node omitted could belong to the result.
fn merge_hits(
    parts: impl Iterator<Item = NodeHits>,
    request: &SearchRequest,
) -> Option<Vec<ScoredRecord>> {
    let get_rank = |hit: &ScoredRecord| (hit.score, hit.record.id);
    let mut truncation_ranks = Vec::new();
    let parts = parts.map(|part| {
        truncation_ranks.extend(part.hits.last().filter(|_| part.is_truncated).map(get_rank));
        part.hits
    });
    let hits = merge_search_results(parts, request.distance, 0, request.limit);
    let is_complete = truncation_ranks.into_iter().all(|rank| {
        (hits.get(request.limit - 1))
            .is_some_and(|last| compare_ranks(request.distance, get_rank(last), rank).is_le())
    });
    is_complete.then_some(hits)
}

/// Returns the lowest limit at which a node with `share` of the shards causes a repetition with at
/// most that share of `MAX_REPETITION_PROBABILITY`. Its count among the first `limit - 1` hits is
/// binomial.
fn reduce_limit(limit: usize, share: f64) -> usize {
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

impl ReadOperation for Search {
    const NAME: &'static str = "node.search";
    type Output = Vec<NodeHits>;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        (output.iter()).try_for_each(|part| size.add_scored_records(&part.hits))
    }

    fn is_hedged(&self) -> bool {
        self.is_coalesced
            || matches!(&*self.requests, [request] if request.effort != SearchEffort::Exact)
    }

    async fn read_views(&self, runtime: &Runtime, views: &Views) -> Result<Self::Output> {
        let share = (self.shard_count).map_or(1.0, |count| views.len() as f64 / f64::from(count));
        let (mut parts, mut requests) = (Vec::new(), &*self.requests);
        let (result_size, mut min_chunk_len) = (Arc::<ResultSize>::default(), 1);
        // The first of several short searches shows how many fit in a time slice.
        if (self.is_coalesced || requests.len() == 1)
            && let Some(request) = requests.split_off_first()
        {
            let start_time = Instant::now();
            parts.push(search_views(runtime, views, request.clone(), share).await?);
            result_size.add_scored_records(&parts[0].hits)?;
            min_chunk_len = TIME_SLICE.div_duration_f64(start_time.elapsed()).ceil() as usize;
        }
        let chunks = requests.chunks(min_chunk_len.max(requests.len().div_ceil(MAX_BATCH_TASKS)));
        let tasks = chunks.map(|requests| {
            let (task_runtime, views) = (runtime.clone(), views.clone());
            let (requests, result_size) = (requests.to_vec(), result_size.clone());
            runtime.spawn_task(async move {
                let mut parts = Vec::with_capacity(requests.len());
                let mut slice_start_time = Instant::now();
                for request in requests {
                    if slice_start_time.elapsed() >= TIME_SLICE {
                        tokio::task::yield_now().await;
                        slice_start_time = Instant::now();
                    }
                    let part = search_views(&task_runtime, &views, request, share).await?;
                    result_size.add_scored_records(&part.hits)?;
                    parts.push(part);
                }
                Result::<_>::Ok(parts)
            })
        });
        parts.extend(try_join_all(tasks).await?.into_iter().flatten());
        Ok(parts)
    }
}

async fn search_views(
    runtime: &Runtime,
    views: &Views,
    mut request: SearchRequest,
    share: f64,
) -> Result<NodeHits> {
    let (full_limit, limit) = (request.limit, reduce_limit(request.limit, share));
    request.limit = limit;
    let hits = search_points(runtime, views, request).await?;
    Ok(NodeHits {
        is_truncated: limit < full_limit && hits.len() == limit,
        hits,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reduced_limit_is_a_quantile_of_the_binomial_distribution() {
        assert_eq!(reduce_limit(10, 2.0 / 64.0), 4);
        assert_eq!(reduce_limit(10, 0.6), 10);
        assert_eq!([0, 1].map(|limit| reduce_limit(limit, 0.01)), [0, 1]);
        // The mean is 25,000 and the standard deviation 137.
        assert!((25_400..25_450).contains(&reduce_limit(100_000, 0.25)));
    }
}
