//! Measures the recall of the current index with real searches, and reports it to other nodes.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_index::compute_scan_effort;
use liveshard_model::{
    CollectionId, Error, Filter, QueryRequest, QueryTarget, SearchEffort, VectorInput, VectorName,
};
use liveshard_read::{SampledQuery, query_points};
use liveshard_routing::{CollectionResult, collect_reports, get_codebook, register_handler};
use liveshard_shard_map::Collection;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{
    manager::{CodebookManager, Measurements},
    miss_counts::MissCounts,
    sampling::{collect_sample, run_on_vector},
};

pub(crate) const TARGET_RECALL: f32 = 0.95;

/// A codebook no longer fits the data once it misses this many times the neighbors of its baseline.
/// From `TARGET_RECALL`, that is a recall of 0.91.
const MAX_MISS_GROWTH_FACTOR: f32 = 1.8;

const QUERY_COUNT: usize = 64;
/// Retraining is expensive, so this many queries must confirm a low recall.
const CONFIRMING_QUERY_COUNT: usize = 256;
pub(crate) const LIMIT: usize = 10;

/// Up to this many vectors, results are compared with exact ones. Above, with a scan of all codes:
/// probing more lists in the same order would miss the same neighbors.
const MAX_EXACT_VECTOR_COUNT: u64 = 10_000;

/// The recall that a new codebook is expected to reach.
#[derive(Clone, Copy, Default)]
pub(crate) enum RecallBaseline {
    /// The codebook is from another trainer or from a restore. Its centroids cannot be verified, so it
    /// must reach `TARGET_RECALL`.
    #[default]
    Unverified,
    /// The value is below `TARGET_RECALL` only after a training for low recall has not reached that, so
    /// that such a training is not repeated in vain.
    Trained(f32),
}

impl RecallBaseline {
    pub fn is_training_due(self, recall: f32) -> bool {
        match self {
            Self::Unverified => recall < TARGET_RECALL,
            Self::Trained(baseline) => 1.0 - recall > MAX_MISS_GROWTH_FACTOR * (1.0 - baseline),
        }
    }

    pub fn record_recall(&mut self, recall: f32) {
        if let Self::Trained(baseline) = self {
            *baseline = baseline.max(recall.min(TARGET_RECALL));
        }
    }
}

#[derive(Serialize, Deserialize)]
struct GetMeasuredRecalls(CollectionId);

impl Rpc for GetMeasuredRecalls {
    const NAME: &'static str = "node.get_measured_recalls";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Measurements;
}

pub(crate) fn register_recall_handler(manager: &Arc<CodebookManager>) {
    register_handler(
        &manager.transport,
        manager,
        |manager, GetMeasuredRecalls(collection_id)| async move {
            let recalls = manager.measured_recalls.lock();
            recalls.get(&collection_id).cloned().unwrap_or_default()
        },
    );
}

/// The trainer's latest measurements, or else the recalls that the training measured on its sample.
pub async fn collect_estimated_recalls(
    manager: &CodebookManager,
    collection: &Collection,
) -> BTreeMap<VectorName, f32> {
    if collection.codebooks.is_empty() {
        return BTreeMap::new();
    }
    let node_ids = collection.shards[0].list_node_ids().into_iter().collect();
    let reports = collect_reports(
        &manager.transport,
        node_ids,
        GetMeasuredRecalls(collection.id),
    )
    .await;
    let get_recall = |vector_name: &VectorName| {
        let stored = get_codebook(&manager.storage, collection, vector_name)?;
        let measured_recall = (reports.iter().filter_map(|report| report.get(vector_name)))
            .find_map(|&(hash, recall)| (hash == stored.get_hash()).then_some(recall));
        let recall = measured_recall.unwrap_or(stored.get_codebook().get_estimated_recall());
        Some((vector_name.clone(), recall))
    };
    collection.codebooks.keys().filter_map(get_recall).collect()
}

/// Measures the recall under the current codebook, stores it for other nodes, and returns it.
pub(crate) async fn refresh_recall(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &VectorName,
    vector_count: u64,
    baseline: RecallBaseline,
) -> CollectionResult<f32> {
    let measure_queries =
        |query_count| measure_recall(manager, collection, vector_name, vector_count, query_count);
    let mut recall = measure_queries(QUERY_COUNT).await?;
    if baseline.is_training_due(recall) {
        recall = measure_queries(CONFIRMING_QUERY_COUNT).await?;
    }
    store_recall(manager, collection, vector_name, recall);
    Ok(recall)
}

pub(crate) fn store_recall(
    manager: &CodebookManager,
    collection: &Collection,
    vector_name: &VectorName,
    recall: f32,
) {
    let measurement = (collection.codebooks[vector_name].hash, recall);
    let mut recalls = manager.measured_recalls.lock();
    recalls
        .entry(collection.id)
        .or_default()
        .insert(vector_name.clone(), measurement);
}

/// Searches for the neighbors of stored vectors.
async fn measure_recall(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &VectorName,
    vector_count: u64,
    query_count: usize,
) -> CollectionResult<f32> {
    let params = collection.config.vectors[vector_name];
    let reference_effort = if vector_count <= MAX_EXACT_VECTOR_COUNT {
        SearchEffort::Exact
    } else {
        compute_scan_effort(vector_count, params.dimension)
    };
    let probe = RecallProbe {
        manager,
        collection,
        vector_name,
        limit: LIMIT + 1,
        own_hit_count: 1,
    };
    let queries = collect_stored_queries(manager, collection, vector_name, query_count).await?;
    let mut miss_counts = MissCounts::default();
    for query in &queries {
        // A reference search is not charged, and can keep most of the vectors as candidates.
        if manager.runtime.get_memory_account().was_memory_short() {
            let message = "too little available memory for a measurement of the recall";
            return Err(Error::Unavailable(message.into()).into());
        }
        if let Some(threshold) = probe.find_threshold(query, reference_effort).await? {
            let miss_count = (probe.count_misses(query, threshold, SearchEffort::Default)).await?;
            miss_counts.add_search(&query.filter, miss_count);
        }
    }
    Ok(miss_counts.compute_recall(probe.count_neighbors()))
}

pub(crate) async fn collect_stored_queries(
    manager: &CodebookManager,
    collection: &Arc<Collection>,
    vector_name: &VectorName,
    query_count: usize,
) -> CollectionResult<Vec<SampledQuery>> {
    let vectors = collect_sample(manager, collection, vector_name, query_count).await?;
    let vectors = vectors.chunks(collection.config.vectors[vector_name].dimension);
    Ok(Vec::from_iter(vectors.take(query_count).map(|vector| {
        SampledQuery {
            vector: vector.to_vec().into(),
            filter: Filter::default(),
        }
    })))
}

/// Compares searches with deeper ones.
pub(crate) struct RecallProbe<'a> {
    pub manager: &'a CodebookManager,
    pub collection: &'a Arc<Collection>,
    pub vector_name: &'a VectorName,
    pub limit: usize,
    /// 1 for stored vectors, of which one hit is normally the vector itself.
    pub own_hit_count: usize,
}

impl RecallProbe<'_> {
    pub fn count_neighbors(&self) -> usize {
        self.limit - self.own_hit_count
    }

    /// Returns the similarity of the last hit of `query`, or `None` if it has too few.
    pub async fn find_threshold(
        &self,
        query: &SampledQuery,
        effort: SearchEffort,
    ) -> CollectionResult<Option<f32>> {
        let similarities = self.search_similarities(query, effort, 0).await?;
        Ok(similarities.get(self.limit - 1).copied())
    }

    /// Returns how many hits of `query` are below `threshold`, or lacking from a short result.
    pub async fn count_misses(
        &self,
        query: &SampledQuery,
        threshold: f32,
        effort: SearchEffort,
    ) -> CollectionResult<usize> {
        let failpoints = self.manager.runtime.get_failpoints();
        let injected_miss_count =
            20 * LIMIT * usize::from(failpoints.is_held("node.miss_neighbors"));
        let similarities = (self.search_similarities(query, effort, injected_miss_count)).await?;
        let found_count = (similarities.iter().filter(|&&value| value >= threshold)).count();
        Ok((self.limit - found_count).min(self.count_neighbors()))
    }

    /// Returns the scores of the hits, negated if lower is better.
    async fn search_similarities(
        &self,
        query: &SampledQuery,
        effort: SearchEffort,
        offset: usize,
    ) -> CollectionResult<Vec<f32>> {
        let params = self.collection.config.vectors[self.vector_name];
        // A query is truncated to bytes before its normalization, which would leave zeros.
        let scale = match params.is_normalized_for_scoring() {
            true => f32::from(u8::MAX) / query.vector.iter().copied().fold(f32::EPSILON, f32::max),
            false => 1.0,
        };
        let vector = query
            .vector
            .iter()
            .map(|component| component * scale)
            .collect();
        let request = QueryRequest {
            vector_name: self.vector_name.clone(),
            filter: query.filter.clone(),
            effort,
            offset,
            ..QueryRequest::new(
                QueryTarget::Nearest(VectorInput::Vector(vector)),
                self.limit,
            )
        };
        let search =
            |resolved| query_points(&self.manager.executor, resolved, vec![request.clone()]);
        let hits = run_on_vector(self.manager, self.collection, self.vector_name, search).await?;
        let sign = if params.distance.is_similarity() {
            1.0
        } else {
            -1.0
        };
        Ok(Vec::from_iter(hits[0].iter().map(|hit| sign * hit.score)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unverified_codebook_must_reach_the_target_recall() {
        let mut baseline = RecallBaseline::default();
        baseline.record_recall(0.99);
        assert!(baseline.is_training_due(0.93) && !baseline.is_training_due(0.96));
        let baseline = RecallBaseline::Trained(0.93);
        assert!(!baseline.is_training_due(0.92) && baseline.is_training_due(0.85));
    }
}
