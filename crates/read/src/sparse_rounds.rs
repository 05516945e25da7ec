//! Coordinates searches of sparse vectors. All those of a request share one call per node, or two if
//! a node needs the frequencies of other nodes for the `idf` modifier.

use liveshard_model::{Distance, ScoredRecord};
use liveshard_query::{Frequencies, merge_search_results};
use liveshard_routing::{CollectionResult, ResolvedCollection};

use crate::{
    ShardReader,
    fan_out::read_all_shards,
    sparse_search::{SearchSparse, SparseOutput, SparseSearch},
};

/// Returns the ranking of each of `searches`.
pub(crate) async fn run_sparse_searches(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    searches: Vec<SparseSearch>,
) -> CollectionResult<Vec<Vec<ScoredRecord>>> {
    let mut rankings = vec![Vec::new(); searches.len()];
    let mut pending_searches = Vec::from_iter(searches.into_iter().enumerate());
    while !pending_searches.is_empty() {
        let operation = SearchSparse {
            searches: (pending_searches.iter().map(|(_, search)| search.clone())).collect(),
            shard_count: resolved.collection.shards.len(),
        };
        let parts = Box::pin(read_all_shards(reader, resolved, operation)).await?;
        let mut parts = Vec::from_iter(parts.into_iter().map(Vec::into_iter));
        pending_searches.retain_mut(|(index, search)| {
            let (mut results, mut frequencies) = (Vec::new(), Frequencies::default());
            for output in parts.iter_mut().flat_map(Iterator::next) {
                match output {
                    SparseOutput::Hits(hits) => results.push(hits),
                    SparseOutput::Frequencies(addend) => frequencies += addend,
                }
            }
            let is_pending = search.idf_corpus.is_some() && results.is_empty();
            match is_pending {
                true => search.apply_idf(&frequencies),
                false => {
                    rankings[*index] =
                        merge_search_results(results, Distance::Dot, 0, search.request.limit)
                }
            }
            is_pending
        });
    }
    Ok(rankings)
}
