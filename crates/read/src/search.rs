//! Vector searches on one node's shards. See `journal/decisions/fan-out.md`.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use liveshard_model::{Result, SearchEffort, limits::ResultSize};
use liveshard_query::{GroupedViews, PagePlan, PartialHits, SearchRequest, search_shard_groups};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::operations::ReadOperation;

/// The number of tasks over which a node spreads one batch of searches.
const MAX_BATCH_TASKS: usize = 8;
/// How long a task searches before it yields. Each yield and each further task wakes a thread.
const TIME_SLICE: Duration = Duration::from_micros(1500);

#[derive(Serialize, Deserialize)]
pub(crate) struct Search {
    pub requests: Arc<[SearchRequest]>,
    /// The collection's shard count, if nodes may reduce the limits.
    pub shard_count: Option<u32>,
    /// Whether the requests are short ones of different clients. Only release 0.3.0 sends those.
    pub is_coalesced: bool,
}

/// Whether `requests` are like the searches of one `PagePlan`.
pub(crate) fn is_one_page(requests: &[SearchRequest]) -> bool {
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
