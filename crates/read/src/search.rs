//! Vector searches on one node's shards. See `journal/decisions/fan-out.md`.

use std::sync::Arc;

use liveshard_model::{Result, SearchEffort, limits::ResultSize};
use liveshard_query::{GroupedViews, PagePlan, PartialHits, SearchRequest, search_shard_groups};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::{batch_tasks::run_in_tasks, operations::ReadOperation};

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
        if let [request] = &*self.requests {
            let part = search_shard_groups(runtime, views, request, shard_count).await?;
            return Ok(vec![part]);
        }
        let result_size = Arc::<ResultSize>::default();
        let (task_runtime, views) = (runtime.clone(), views.clone());
        let search_groups = move |request: SearchRequest| {
            let (runtime, views) = (task_runtime.clone(), views.clone());
            let result_size = result_size.clone();
            async move {
                let part = search_shard_groups(&runtime, &views, &request, shard_count).await?;
                result_size.add_scored_records(&part.hits)?;
                Ok(part)
            }
        };
        run_in_tasks(runtime, &self.requests, self.is_coalesced, search_groups).await
    }
}
