//! Searches all shards, and completes each page that reduced limits have truncated with one more read.
//! See `journal/bugs/search/joined-search-round-trips.md`.

use std::sync::Arc;

use liveshard_model::{Projection, Result, ScoredRecord, SearchEffort, limits::ResultSize};
use liveshard_query::{
    GroupedViews, PartialHits, SearchRequest, append_new_hits, merge_partial_hits,
};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::{
    fan_out::read_all_shards, joined_hits::iterate_versions, operations::ReadOperation,
    search::Search, shard_reader::ShardReader,
};

/// The merged hits of one search. See [`merge_partial_hits`].
struct Ranking {
    pub hits: Vec<ScoredRecord>,
    pub is_complete: bool,
}

impl Ranking {
    fn has_same_versions(&self, other: &Self) -> bool {
        self.is_complete == other.is_complete
            && iterate_versions(&self.hits).eq(iterate_versions(&other.hits))
    }
}

/// Returns one ranking for each of `requests`. Each of `outputs` has one part for each request.
fn merge_rankings(mut outputs: Vec<Vec<PartialHits>>, requests: &[SearchRequest]) -> Vec<Ranking> {
    Vec::from_iter(requests.iter().enumerate().map(|(index, request)| {
        let parts = (outputs.iter_mut()).map(|output| std::mem::take(&mut output[index]));
        let (hits, is_complete) = merge_partial_hits(parts, request);
        Ranking { hits, is_complete }
    }))
}

/// Completes the hits of `rankings`, which one read has returned for the `requests` of one page.
/// Afterwards, all of them show each shard at the same instant (G2).
async fn complete_rankings(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    requests: &[SearchRequest],
    rankings: &mut [Ranking],
) -> CollectionResult<()> {
    let truncated_requests = (requests.iter().zip(&*rankings))
        .filter(|(_, ranking)| !ranking.is_complete)
        .map(|(request, _)| request.clone());
    let full_search = Search {
        requests: truncated_requests.collect(),
        shard_count: None,
        is_coalesced: false,
    };
    let full_requests = full_search.requests.clone();
    // The positions of an exact search do not depend on its limit.
    let keeps_positions = requests[0].effort != SearchEffort::Exact;
    let (full_outputs, can_join) = if keeps_positions {
        let id_requests = requests.iter().map(|request| SearchRequest {
            projection: Projection::default(),
            ..request.clone()
        });
        let operation = RepeatedSearch {
            reduced_search: Search {
                requests: id_requests.collect(),
                shard_count: Some(resolved.collection.config.shard_count),
                is_coalesced: false,
            },
            full_search,
        };
        let outputs = read_all_shards(reader, resolved, operation).await?;
        let (reduced_outputs, full_outputs) = outputs.into_iter().unzip();
        let current_rankings = merge_rankings(reduced_outputs, requests);
        let is_unchanged = (rankings.iter().zip(&current_rankings))
            .all(|(ranking, current)| ranking.has_same_versions(current));
        (full_outputs, is_unchanged)
    } else {
        (read_all_shards(reader, resolved, full_search).await?, false)
    };

    let full_rankings = merge_rankings(full_outputs, &full_requests);
    let truncated_rankings = rankings.iter_mut().filter(|ranking| !ranking.is_complete);
    for ((ranking, full), request) in truncated_rankings.zip(full_rankings).zip(&*full_requests) {
        match can_join {
            true => append_new_hits(&mut ranking.hits, full.hits, request.limit),
            false => ranking.hits = full.hits,
        }
    }
    // The deepest ranking comes from one read, so it alone determines the page.
    if !can_join && let Some((deepest, others)) = rankings.split_last_mut() {
        for (ranking, request) in others.iter_mut().zip(requests) {
            ranking.hits = deepest.hits.iter().take(request.limit).cloned().collect();
        }
    }
    Ok(())
}

/// Runs both searches on the same views.
#[derive(Serialize, Deserialize)]
pub(crate) struct RepeatedSearch {
    reduced_search: Search,
    full_search: Search,
}

impl ReadOperation for RepeatedSearch {
    const NAME: &'static str = "node.repeated_search";
    type Output = (Vec<PartialHits>, Vec<PartialHits>);

    fn measure_output((reduced, full): &Self::Output, size: &ResultSize) -> Result<()> {
        Search::measure_output(reduced, size)?;
        Search::measure_output(full, size)
    }

    fn is_hedged(&self) -> bool {
        self.reduced_search.is_hedged()
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        Ok((
            self.reduced_search.read_views(runtime, views).await?,
            self.full_search.read_views(runtime, views).await?,
        ))
    }
}

/// Returns the first `limit` hits of each request. Their order does not depend on `limit`, and is
/// by score except after [`complete_rankings`]. `search_counts` divides `requests` into pages. The
/// rankings of one page show each shard at the same instant, and take at most two reads.
pub(crate) async fn search_all_shards(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    requests: Arc<[SearchRequest]>,
    search_counts: &[usize],
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    debug_assert_eq!(search_counts.iter().sum::<usize>(), requests.len());
    let operation = Search {
        requests: requests.clone(),
        shard_count: Some(resolved.collection.config.shard_count),
        is_coalesced: false,
    };
    let outputs = read_all_shards(reader, resolved, operation).await?;
    let (mut rankings, mut start_index) = (merge_rankings(outputs, &requests), 0);
    for search_count in search_counts {
        let range = start_index..start_index + search_count;
        start_index = range.end;
        let (requests, rankings) = (&requests[range.clone()], &mut rankings[range]);
        if rankings.iter().any(|ranking| !ranking.is_complete) {
            let repetition = complete_rankings(reader, resolved, requests, rankings);
            Box::pin(repetition).await?;
        }
    }
    Ok(rankings.into_iter().map(|ranking| ranking.hits).collect())
}
