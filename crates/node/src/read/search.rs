//! Vector searches over all shards. See `journal/fan-out.md`.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use liveshard_model::{
    ClusterVersion, Projection, Result, ScoredRecord, SearchEffort, limits::ResultSize,
};
use liveshard_query::{
    GroupedViews, PagePlan, PartialHits, SearchRequest, append_new_hits, merge_partial_hits,
    search_shard_groups,
};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    ReadOperation,
    joined_hits::{HitVersions, JoinedHits},
    read_all_shards,
};
use crate::{
    context::Context,
    target::{Target, TargetResult},
};

/// The number of tasks over which a node spreads one batch of searches.
const MAX_BATCH_TASKS: usize = 8;
/// How long a task searches before it yields. Each yield and each further task wakes a thread.
const TIME_SLICE: Duration = Duration::from_micros(1500);

#[derive(Serialize, Deserialize)]
pub(crate) struct Search {
    requests: Arc<[SearchRequest]>,
    /// The collection's shard count, if nodes may reduce the limits.
    shard_count: Option<u32>,
    /// Whether the requests are short ones of different clients.
    is_coalesced: bool,
}

pub(super) struct SearchResults {
    /// One for each request.
    pub rankings: Vec<Vec<ScoredRecord>>,
    /// Whether all rankings have read each shard at the same instant.
    pub is_one_read: bool,
}

/// Returns the first `limit` hits of each request. Their order does not depend on `limit`, and is
/// by score except after [`append_new_hits`].
pub(super) async fn search_all_shards(
    context: &Context,
    target: &Target,
    requests: Arc<[SearchRequest]>,
    is_coalesced: bool,
) -> TargetResult<SearchResults> {
    let shard_count = Some(target.collection.config.shard_count);
    let operation = Search {
        requests: requests.clone(),
        shard_count,
        is_coalesced,
    };
    let mut outputs = read_all_shards(context, target, operation).await?;
    let (mut rankings, mut is_one_read) = (Vec::with_capacity(requests.len()), true);
    for (index, request) in requests.iter().enumerate() {
        let parts = (outputs.iter_mut()).map(|output| std::mem::take(&mut output[index]));
        let (mut hits, is_complete) = merge_partial_hits(parts, request);
        if !is_complete {
            let full_hits = search_once(context, target, request, None, is_coalesced).await?;
            // An earlier release does not sort the hits of a search that it has delegated.
            let needs_order =
                is_coalesced && context.runtime.get_cluster_version() < ClusterVersion::V3;
            if needs_order || request.effort == SearchEffort::Exact {
                hits = full_hits;
            } else {
                let versions = HitVersions::from_rankings([&hits, &full_hits]);
                append_new_hits(&mut hits, full_hits.clone(), request.limit);
                let result = JoinedHits {
                    hits,
                    fallback_hits: full_hits,
                    versions,
                };
                let repeated_searches = async {
                    let request = &SearchRequest {
                        projection: Projection::default(),
                        ..request.clone()
                    };
                    Ok(HitVersions::from_rankings(&[
                        search_once(context, target, request, shard_count, is_coalesced).await?,
                        search_once(context, target, request, None, is_coalesced).await?,
                    ]))
                };
                hits = Box::pin(result.select_consistent_hits(repeated_searches)).await?;
            }
            is_one_read = false;
        }
        rankings.push(hits);
    }
    Ok(SearchResults {
        rankings,
        is_one_read,
    })
}

/// With a `shard_count`, the result can be incomplete.
async fn search_once(
    context: &Context,
    target: &Target,
    request: &SearchRequest,
    shard_count: Option<u32>,
    is_coalesced: bool,
) -> TargetResult<Vec<ScoredRecord>> {
    let operation = Search {
        requests: [request.clone()].into(),
        shard_count,
        is_coalesced,
    };
    let outputs = read_all_shards(context, target, operation).await?;
    Ok(merge_partial_hits(outputs.into_iter().flatten(), request).0)
}

/// Whether `requests` are like the searches of one `PagePlan`.
pub(super) fn is_one_page(requests: &[SearchRequest]) -> bool {
    (1..=PagePlan::MAX_SEARCH_COUNT).contains(&requests.len())
        && requests.is_sorted_by(|left, right| {
            left.limit < right.limit && left.vector == right.vector && left.effort == right.effort
        })
}

impl ReadOperation for Search {
    const NAME: &'static str = "node.search";
    type Output = Vec<PartialHits>;

    fn measure_output(output: &Self::Output, size: &ResultSize) -> Result<()> {
        (output.iter()).try_for_each(|part| size.add_scored_records(&part.hits))
    }

    fn count_clients(&self) -> usize {
        if self.is_coalesced {
            self.requests.len()
        } else {
            1
        }
    }

    fn is_exact_search(&self) -> bool {
        (self.requests.iter()).any(|request| request.effort == SearchEffort::Exact)
    }

    fn is_hedged(&self) -> bool {
        self.is_coalesced
            || (is_one_page(&self.requests) && self.requests[0].effort != SearchEffort::Exact)
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let shard_count = self.shard_count;
        let (mut parts, mut requests) = (Vec::new(), &*self.requests);
        let (result_size, mut min_chunk_len) = (Arc::<ResultSize>::default(), 1);
        // The first of several short searches shows how many fit in a time slice.
        if (self.is_coalesced || requests.len() == 1)
            && let Some(request) = requests.split_off_first()
        {
            let start_time = Instant::now();
            parts.push(search_shard_groups(runtime, views, request, shard_count).await?);
            result_size.add_scored_records(&parts[0].hits)?;
            min_chunk_len = TIME_SLICE.div_duration_f64(start_time.elapsed()).ceil() as usize;
        }
        let chunks = requests.chunks(min_chunk_len.max(requests.len().div_ceil(MAX_BATCH_TASKS)));
        let tasks = chunks.map(|requests| {
            let (task_runtime, views) = (runtime.clone(), views.clone());
            let (requests, result_size) = (requests.to_vec(), result_size.clone());
            runtime.spawn_subtask(async move {
                let mut parts = Vec::with_capacity(requests.len());
                let mut slice_start_time = Instant::now();
                for request in requests {
                    if slice_start_time.elapsed() >= TIME_SLICE {
                        tokio::task::yield_now().await;
                        slice_start_time = Instant::now();
                    }
                    let part =
                        search_shard_groups(&task_runtime, &views, &request, shard_count).await?;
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
