//! Two-level training, at sizes that a test can afford.

use std::cell::Cell;

use futures::executor::block_on;
use liveshard_index::{CandidateRequest, DRIFT_SAMPLE_SIZE, TrainingSample, train_split_codebook};
use liveshard_model::{ClusterVersion, SearchEffort};

use super::*;
use crate::sharded_index::{ShardedIndex, find_candidates_on_nodes};

const LIMIT: usize = 10;

/// The stream fails after `max_batch_count` batches.
fn train_in_two_levels(
    dataset: &Dataset,
    available_bytes: usize,
    max_batch_count: usize,
) -> Result<Codebook, &'static str> {
    let mut sample =
        TrainingSample::new(dataset.params, dataset.vectors.len() as u64, 1).for_splitting();
    sample.push_vectors(&dataset.vectors[..sample.get_target_count()].concat());
    let batch_count = Cell::new(0);
    let stream_vectors = |count: usize| {
        let batches = dataset.vectors.rchunks(256).take(count.div_ceil(256));
        futures::stream::iter(batches.map(|batch| {
            (batch_count.replace(batch_count.get() + 1) < max_batch_count)
                .then(|| batch.concat())
                .ok_or("the shard is unavailable")
        }))
    };
    let training = train_split_codebook(sample, available_bytes, stream_vectors, &InlineRunner);
    let codebook = Codebook::from_bytes(&block_on(training)?.to_bytes()).unwrap();
    assert!(codebook.is_consistent());
    Ok(codebook)
}

fn measure_recall(dataset: &Dataset, codebook: &Codebook) -> f64 {
    let ids = Vec::from_iter(0..dataset.vectors.len());
    let index = ShardedIndex::new(&encode_vectors(dataset, codebook), 1, 1, 0);
    let row_sets = index.to_row_sets(&ids);
    let shards = index.list_postings(&row_sets);
    let candidate_ids = Vec::from_iter(dataset.queries.iter().map(|query| {
        let request = CandidateRequest {
            query,
            limit: LIMIT,
            effort: SearchEffort::Default,
            margin_factor: 1.0,
            cluster_version: ClusterVersion::LATEST,
            probe_plan: None,
            scope: None,
        };
        index.to_ids(&find_candidates_on_nodes(codebook, request, &shards, 1))
    }));
    let thresholds = dataset.find_thresholds(&dataset.queries, &ids, LIMIT);
    dataset.compute_recall(&candidate_ids, &thresholds, LIMIT)
}

#[test]
fn split_codebook_has_the_planned_size_and_reaches_the_recall() {
    for (distribution, distance) in [
        (Distribution::Clustered, Distance::Cosine),
        (Distribution::Unnormalized, Distance::Dot),
        (Distribution::Offset, Distance::Euclid),
    ] {
        let dataset = generate_dataset(distribution, distance, 64_000, 64);
        let codebook = train_in_two_levels(&dataset, usize::MAX, usize::MAX).unwrap();
        assert!(
            (1800..2200).contains(&codebook.get_list_count()),
            "{codebook:?}"
        );
        let recall = measure_recall(&dataset, &codebook);
        assert!(recall >= 0.95, "recall is {recall} with {codebook:?}");
        assert!(!codebook.has_drifted(&dataset.vectors[..DRIFT_SAMPLE_SIZE].concat()));
    }
}

#[test]
fn available_memory_limits_the_list_count() {
    let dataset = generate_dataset(Distribution::Clustered, Distance::Euclid, 64_000, 16);
    // Half of the memory holds samples of 28 bytes, and the coarse codebook has up to 176 lists.
    for (available_bytes, expected_counts) in [(0, 100..200), (1000 * 32 * 28 * 2, 900..1150)] {
        let codebook = train_in_two_levels(&dataset, available_bytes, usize::MAX).unwrap();
        assert!(
            expected_counts.contains(&codebook.get_list_count()),
            "{codebook:?}"
        );
    }
}

#[test]
fn partition_of_equal_vectors_gets_few_lists() {
    let mut dataset = generate_dataset(Distribution::Clustered, Distance::Euclid, 64_000, 16);
    for id in (0..64_000).step_by(2) {
        dataset.vectors[id] = dataset.queries[0].clone();
    }
    let codebook = train_in_two_levels(&dataset, usize::MAX, usize::MAX).unwrap();
    assert!(
        (900..1200).contains(&codebook.get_list_count()),
        "{codebook:?}"
    );
}

#[test]
fn error_of_the_stream_ends_the_training() {
    let dataset = generate_dataset(Distribution::Clustered, Distance::Euclid, 8000, 16);
    let result = train_in_two_levels(&dataset, usize::MAX, 20);
    assert_eq!(result.err(), Some("the shard is unavailable"));
}

#[test]
fn rare_topic_reaches_the_recall() {
    let mut dataset = generate_dataset(Distribution::Clustered, Distance::Cosine, 100_000, 256);
    let topic = generate_vectors(Distribution::Clustered, 1000 + QUERY_COUNT, 256, 8);
    let (vectors, queries) = topic.split_at(1000);
    for (vector, rare_vector) in dataset.vectors.iter_mut().step_by(100).zip(vectors) {
        vector.clone_from(rare_vector);
    }
    dataset.queries = queries.to_vec();
    let codebook = train_in_two_levels(&dataset, usize::MAX, usize::MAX).unwrap();
    let recall = measure_recall(&dataset, &codebook);
    assert!(recall >= 0.95, "recall is {recall}");
}
