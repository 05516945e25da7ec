//! Text queries. Scores need the statistics of all shards, so a query takes two calls per node, unless
//! one node reads all shards.

use std::sync::Arc;

use liveshard_model::{
    Distance, QueryRequest, Result, ScoredRecord, Tagged, TextQuery, limits::ResultSize,
};
use liveshard_query::{
    GroupedViews, TextRequest, TextSearch, TextStatistics, merge_search_results,
};
use liveshard_routing::{CollectionResult, ResolvedCollection};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::{ReadOperation, ShardReader, fan_out::read_all_shards};

/// Only a collection of cluster version 4 has a scored text index.
#[derive(Serialize, Deserialize)]
pub(crate) struct SearchText {
    request: Arc<TextRequest>,
    statistics: Option<TextStatistics>,
    shard_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum TextOutput {
    Hits(Vec<ScoredRecord>),
    /// The operation has no statistics, and the node reads only some of the shards.
    Statistics(TextStatistics),
}

impl ReadOperation for SearchText {
    const NAME: &'static str = "node.search_text";
    type Output = TextOutput;

    fn measure_output(output: &TextOutput, size: &ResultSize) -> Result<()> {
        match output {
            TextOutput::Hits(hits) => size.add_scored_records(hits),
            TextOutput::Statistics(_) => Ok(()),
        }
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<TextOutput> {
        let search = TextSearch::new(self.request.clone());
        let statistics = match self.statistics.clone() {
            Some(statistics) => statistics,
            None => search.count_statistics(runtime, views).await?,
        };
        Ok(
            match self.statistics.is_none() && views.len() < self.shard_count {
                true => TextOutput::Statistics(statistics),
                false => TextOutput::Hits(search.search_points(runtime, views, &statistics).await?),
            },
        )
    }
}

pub(crate) async fn query_text(
    reader: &ShardReader,
    resolved: &ResolvedCollection,
    request: &QueryRequest,
    query: &TextQuery,
) -> CollectionResult<Vec<ScoredRecord>> {
    let (key, params) = (resolved.collection.config).get_scored_index(&request.vector_name)?;
    let text_request = Arc::new(TextRequest {
        key,
        params: Tagged(params),
        query: query.clone(),
        filter: request.filter.clone(),
        limit: request.offset + request.limit,
        score_threshold: request.score_threshold,
        projection: request.projection.clone(),
    });
    let mut statistics = None;
    loop {
        let operation = SearchText {
            request: text_request.clone(),
            statistics: statistics.take(),
            shard_count: resolved.collection.shards.len(),
        };
        let mut results = Vec::new();
        for output in read_all_shards(reader, resolved, operation).await? {
            match output {
                TextOutput::Hits(hits) => results.push(hits),
                TextOutput::Statistics(addend) => *statistics.get_or_insert_default() += addend,
            }
        }
        if statistics.is_none() {
            return Ok(merge_search_results(
                results,
                Distance::Dot,
                request.offset,
                request.limit,
            ));
        }
    }
}
