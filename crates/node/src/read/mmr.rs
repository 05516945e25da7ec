//! The part of an `mmr` query that runs on the merged candidates of all shards, so that its result
//! does not depend on the sharding.

use liveshard_model::{
    Distance, QueryRequest, QueryTarget, ScoredRecord, VectorName, VectorSelector,
};
use liveshard_query::select_diverse_hits;

pub(super) struct MmrReranking {
    diversity: f32,
    offset: usize,
    limit: usize,
    vector_name: VectorName,
    selected_vectors: VectorSelector,
}

impl MmrReranking {
    /// If `request` is an `mmr` query, changes it to return the candidates with their vectors.
    pub(super) fn plan_candidates(request: &mut QueryRequest) -> Option<Self> {
        let QueryTarget::Mmr {
            diversity,
            candidate_count,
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

    pub(super) fn select_hits(
        self,
        candidates: Vec<ScoredRecord>,
        distance: Distance,
    ) -> Vec<ScoredRecord> {
        let hit_count = self.offset + self.limit;
        let mut hits = select_diverse_hits(
            candidates,
            &self.vector_name,
            distance,
            self.diversity,
            hit_count,
        );
        hits.drain(..self.offset.min(hits.len()));
        for hit in &mut hits {
            self.selected_vectors
                .remove_unselected_vectors(&mut hit.record);
        }
        hits
    }
}
