//! An indexed data set, and the checks that every search must pass.

use liveshard_index::{Candidate, CandidateRequest, ScoreEstimate, find_candidates};
use liveshard_model::{ClusterVersion, SearchEffort};

use super::sharded_index::ShardedIndex;
use super::*;

pub const DISTANCES: [Distance; 4] = [
    Distance::Cosine,
    Distance::Dot,
    Distance::Euclid,
    Distance::Manhattan,
];

pub struct Fixture {
    pub dataset: Dataset,
    pub codebook: Codebook,
    pub index: ShardedIndex,
    pub all_ids: Vec<usize>,
}

pub fn create_request(query: &[f32], limit: usize) -> CandidateRequest<'_> {
    CandidateRequest {
        query,
        limit,
        effort: SearchEffort::Default,
        margin_factor: 1.0,
        cluster_version: ClusterVersion::LATEST,
        probe_plan: None,
        scope: None,
    }
}

pub fn remove_estimates(candidates: Vec<(Candidate, Option<ScoreEstimate>)>) -> Vec<Candidate> {
    Vec::from_iter(candidates.into_iter().map(|(candidate, _)| candidate))
}

impl Fixture {
    pub fn new(dataset: Dataset, trained_count: usize) -> Self {
        let codebook = train_on_prefix(&dataset, trained_count);
        Self::with_codebook(dataset, codebook)
    }

    pub fn with_codebook(dataset: Dataset, codebook: Codebook) -> Self {
        let index = ShardedIndex::new(&encode_vectors(&dataset, &codebook), 4, 3, 77);
        Self {
            all_ids: (0..dataset.vectors.len()).collect(),
            dataset,
            codebook,
            index,
        }
    }

    /// Large enough that probing is cheaper than scanning, and grown since training.
    pub fn from_clusters() -> Self {
        Self::new(
            generate_dataset(Distribution::Clustered, Distance::Cosine, 90_000, 96),
            30_000,
        )
    }

    /// Checks what holds for every search, and returns the candidate ids.
    pub fn run_searches<'a>(
        &self,
        requests: impl IntoIterator<Item = CandidateRequest<'a>>,
        matching_ids: &[usize],
    ) -> Vec<Vec<usize>> {
        let row_sets = self.index.to_row_sets(matching_ids);
        let shards = self.index.list_postings(&row_sets);
        let run_search = |request: CandidateRequest| {
            let candidates = find_candidates(&self.codebook, &request, &shards);
            assert!(candidates.is_sorted_by(|left, right| left < right));
            assert!(candidates.len() >= request.limit.min(matching_ids.len()));
            assert!(
                candidates
                    .iter()
                    .all(|candidate| row_sets[candidate.shard_index].contains(candidate.row))
            );
            self.index.to_ids(&candidates)
        };
        requests.into_iter().map(run_search).collect()
    }

    pub fn search_queries(
        &self,
        matching_ids: &[usize],
        limit: usize,
        effort: SearchEffort,
    ) -> Vec<Vec<usize>> {
        let queries = self.dataset.queries.iter();
        self.run_searches(
            queries.map(|query| CandidateRequest {
                effort,
                ..create_request(query, limit)
            }),
            matching_ids,
        )
    }

    pub fn compute_recall(
        &self,
        results: &[Vec<usize>],
        matching_ids: &[usize],
        limit: usize,
    ) -> f64 {
        let thresholds = self
            .dataset
            .find_thresholds(&self.dataset.queries, matching_ids, limit);
        self.dataset.compute_recall(results, &thresholds, limit)
    }

    pub fn assert_default_recall(&self, matching_ids: &[usize], limit: usize) {
        let results = self.search_queries(matching_ids, limit, SearchEffort::Default);
        let recall = self.compute_recall(&results, matching_ids, limit);
        assert!(
            recall >= 0.95,
            "recall@{limit} is {recall} for {} matches, {:?}",
            matching_ids.len(),
            self.codebook
        );
    }
}
