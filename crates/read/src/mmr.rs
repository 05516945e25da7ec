//! The part of an `mmr` query that runs on the merged candidates of all shards, so that its result
//! does not depend on the sharding.

use liveshard_model::{
    QueryRequest, QueryTarget, Result, ScoredRecord, Vector, VectorInput, VectorName, VectorParams,
    VectorSelector,
};
use liveshard_query::select_diverse_hits;
use liveshard_runtime::{
    Pool, Runtime,
    request_scope::{announce_cost, reserve_temporary_memory},
};

/// The approximate cost of comparing two candidates.
const COMPARISON_COST_NS: f64 = 200.0;

pub(crate) struct MmrReranking {
    diversity: f32,
    offset: usize,
    limit: usize,
    vector_name: VectorName,
    sparse_query: Option<Vector>,
    selected_vectors: VectorSelector,
}

impl MmrReranking {
    /// If `request` is an `mmr` query, changes it to return the candidates with their vectors.
    pub(crate) fn plan_candidates(request: &mut QueryRequest) -> Option<Self> {
        let QueryTarget::Mmr {
            diversity,
            candidate_count,
            ref input,
            ..
        } = request.target
        else {
            return None;
        };
        let reranking = Self {
            diversity,
            offset: std::mem::take(&mut request.offset),
            limit: request.limit,
            vector_name: request.vector_name.clone(),
            sparse_query: match input {
                VectorInput::Vector(vector) if vector.as_sparse().is_some() => Some(vector.clone()),
                _ => None,
            },
            selected_vectors: request.projection.vectors.clone(),
        };
        request.limit = candidate_count.unwrap_or(request.limit);
        let name = request.vector_name.clone();
        match &mut request.projection.vectors {
            VectorSelector::All => {}
            VectorSelector::Include(names) => names.push(name),
            selector @ VectorSelector::None => *selector = VectorSelector::Include(vec![name]),
        }
        Some(reranking)
    }

    pub(crate) async fn select_hits(
        self,
        runtime: &Runtime,
        candidates: Vec<ScoredRecord>,
        params: VectorParams,
    ) -> Result<Vec<ScoredRecord>> {
        let hit_count = candidates.len().min(self.offset + self.limit);
        let vectors =
            || (candidates.iter()).flat_map(|hit| hit.record.find_vector(&self.vector_name));
        let member_count: usize = vectors().map(|vector| vector.iterate_members().len()).sum();
        announce_cost((hit_count * member_count) as f64 * COMPARISON_COST_NS).await;
        let copied_vectors = vectors().filter(|_| params.is_normalized_for_scoring());
        let copied_bytes = copied_vectors.map(|vector| size_of_val(&**vector)).sum();
        let _copies = reserve_temporary_memory(copied_bytes).await?;
        let job = move || {
            select_diverse_hits(
                candidates,
                &self.vector_name,
                params,
                self.sparse_query.as_ref(),
                self.diversity,
                hit_count,
            )
        };
        let mut hits = runtime.run_blocking(Pool::Query, job).await?;
        hits.drain(..self.offset.min(hits.len()));
        for hit in &mut hits {
            self.selected_vectors
                .remove_unselected_vectors(&mut hit.record);
        }
        Ok(hits)
    }
}
