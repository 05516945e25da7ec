//! A node's part of the searches of sparse vectors.

use std::sync::Arc;

use liveshard_model::{
    Filter, QueryRequest, Result, ScoredRecord, SparseParams, Vector, limits::ResultSize,
};
use liveshard_query::{
    Frequencies, GroupedViews, SparseRequest, count_sparse_frequencies, search_sparse_vectors,
};
use liveshard_runtime::Runtime;
use serde::{Deserialize, Serialize};

use crate::ReadOperation;

/// A call for more hits is too long for its duration to indicate a slow node.
const MAX_HEDGED_HIT_COUNT: usize = 1_000;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SparseSearch {
    pub request: Arc<SparseRequest>,
    /// Present until the query's values are multiplied by their inverse document frequencies.
    pub idf_corpus: Option<Filter>,
}

impl SparseSearch {
    /// The result includes the hits before `request.offset`.
    pub fn new(request: QueryRequest, vector: Vector, params: SparseParams) -> Self {
        Self {
            idf_corpus: (params.has_idf).then(|| *request.idf_corpus.unwrap_or_default()),
            request: Arc::new(SparseRequest {
                vector_name: request.vector_name,
                vector,
                filter: request.filter,
                limit: request.offset + request.limit,
                score_threshold: request.score_threshold,
                projection: request.projection,
            }),
        }
    }

    pub fn apply_idf(&mut self, frequencies: &Frequencies) {
        Arc::make_mut(&mut self.request).apply_idf(frequencies);
        self.idf_corpus = None;
    }
}

/// Only a collection of cluster version 4 has sparse vectors.
#[derive(Serialize, Deserialize)]
pub(crate) struct SearchSparse {
    pub searches: Vec<SparseSearch>,
    pub shard_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SparseOutput {
    Hits(Vec<ScoredRecord>),
    /// The search has an `idf_corpus`, and the node reads only some of the shards.
    Frequencies(Frequencies),
}

impl ReadOperation for SearchSparse {
    const NAME: &'static str = "node.search_sparse";
    type Output = Vec<SparseOutput>;

    fn is_hedged(&self) -> bool {
        let limits = self.searches.iter().map(|search| search.request.limit);
        limits.sum::<usize>() <= MAX_HEDGED_HIT_COUNT
    }

    fn measure_output(outputs: &Self::Output, size: &ResultSize) -> Result<()> {
        for output in outputs {
            match output {
                SparseOutput::Hits(hits) => size.add_scored_records(hits)?,
                SparseOutput::Frequencies(counts) => {
                    size.add_memory_bytes(size_of_val(&*counts.index_counts))
                }
            }
        }
        Ok(())
    }

    async fn read_views(&self, runtime: &Runtime, views: &GroupedViews) -> Result<Self::Output> {
        let (mut outputs, size) = (Vec::new(), ResultSize::default());
        for search in &self.searches {
            tokio::task::coop::consume_budget().await;
            let mut request = search.request.clone();
            if let Some(corpus) = &search.idf_corpus {
                let frequencies =
                    count_sparse_frequencies(runtime, views, &request, corpus).await?;
                if views.len() < self.shard_count {
                    outputs.push(SparseOutput::Frequencies(frequencies));
                    continue;
                }
                Arc::make_mut(&mut request).apply_idf(&frequencies);
            }
            let hits = search_sparse_vectors(runtime, views, &request).await?;
            size.add_scored_records(&hits)?;
            outputs.push(SparseOutput::Hits(hits));
        }
        Ok(outputs)
    }
}
