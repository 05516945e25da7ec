//! Runs the searches of one client's request.

use liveshard_model::ScoredRecord;
use liveshard_query::SearchRequest;
use liveshard_routing::{CollectionResult, ResolvedCollection};

use crate::{query_executor::QueryExecutor, repeated_search::search_all_shards};

/// Returns the best `limit` hits of each of `requests`. See [`search_all_shards`].
pub(crate) async fn run_searches(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: Vec<SearchRequest>,
    search_counts: &[usize],
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    search_all_shards(&executor.reader, resolved, requests.into(), search_counts).await
}
