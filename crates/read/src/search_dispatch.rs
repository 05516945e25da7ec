//! Runs each page of a client's request in phases if it can, and otherwise on each group alone.

use liveshard_model::{ScoredRecord, limits::ResultSize};
use liveshard_query::{PageMerge, SearchRequest};
use liveshard_routing::{CollectionResult, ResolvedCollection};

use crate::{
    query_executor::QueryExecutor,
    repeated_search::search_all_shards,
    search_phases::search_in_phases,
    search_planning::{apply_probe_budget, has_phases, plan_page},
};

/// Returns the best `limit` hits of each of `requests`. `search_counts` divides them into pages. The
/// rankings of one page show each shard at the same instant.
pub(crate) async fn coordinate_searches(
    executor: &QueryExecutor,
    resolved: &ResolvedCollection,
    requests: Vec<SearchRequest>,
    search_counts: &[usize],
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    let (reader, collection) = (&executor.reader, &resolved.collection);
    let (mut merges, mut other_requests, mut other_counts) = (Vec::new(), Vec::new(), Vec::new());
    let (mut requests, mut pages_have_phases) = (requests.into_iter(), Vec::new());
    for &search_count in search_counts {
        let mut page = Vec::from_iter(requests.by_ref().take(search_count));
        apply_probe_budget(executor, collection, &mut page);
        let page_has_phases = has_phases(executor, collection, &page[0]);
        pages_have_phases.push(page_has_phases);
        if page_has_phases {
            merges.push(plan_page(executor, collection, &page).await?);
            tokio::task::coop::consume_budget().await;
        } else {
            other_requests.extend(page);
            other_counts.push(search_count);
        }
    }
    let mut other_rankings = Vec::new();
    if !other_requests.is_empty() {
        other_rankings =
            search_all_shards(reader, resolved, other_requests.into(), &other_counts).await?;
    }
    if merges.is_empty() {
        return Ok(other_rankings);
    }
    Box::pin(search_in_phases(reader, resolved, &mut merges)).await?;
    let mut pages = merges.into_iter().map(PageMerge::into_hits);
    let mut other_rankings = other_rankings.into_iter();
    let mut rankings = Vec::new();
    for (&search_count, page_has_phases) in search_counts.iter().zip(pages_have_phases) {
        match page_has_phases {
            true => rankings.extend(pages.next().into_iter().flatten()),
            false => rankings.extend(other_rankings.by_ref().take(search_count)),
        }
    }
    // Each read has checked only its own records.
    let result_size = ResultSize::default();
    (rankings.iter()).try_for_each(|hits| result_size.add_scored_records(hits))?;
    Ok(rankings)
}
