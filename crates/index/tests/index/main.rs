//! Tests of the public interface against exact search.

mod allowed_rows;
mod code_budget;
mod codebook;
mod dataset;
mod difficulty;
mod distant_filters;
mod error_bounds;
mod fixture;
mod plans;
mod postings;
mod probe_budget;
mod random_recall;
mod replicas;
mod scenario;
mod search;
mod sharded_index;
mod sparse_queries;
mod splitting;

use dataset::{Dataset, Distribution, generate_vectors};
use liveshard_index::{Codebook, EncodedVector, InlineRunner, train_codebook};
use liveshard_model::Distance;

const QUERY_COUNT: usize = 100;

fn generate_dataset(
    distribution: Distribution,
    distance: Distance,
    count: usize,
    dimension: usize,
) -> Dataset {
    Dataset::new(
        distance,
        generate_vectors(distribution, count + QUERY_COUNT, dimension, 7),
        QUERY_COUNT,
    )
}

fn train_on_prefix(dataset: &Dataset, vector_count: usize) -> Codebook {
    let training = train_codebook(dataset.draw_sample(vector_count), &InlineRunner);
    let codebook = futures::executor::block_on(training);
    // The API refuses such vectors, whose squared norms overflow.
    let has_oversized_vector = (dataset.vectors.iter()).any(|vector| {
        liveshard_model::compute_norm(vector) > liveshard_model::limits::MAX_VECTOR_NORM
    });
    let loaded = Codebook::from_bytes(&codebook.to_bytes()).unwrap();
    assert!(loaded.is_consistent() || has_oversized_vector);
    codebook
}

fn encode_vectors(dataset: &Dataset, codebook: &Codebook) -> Vec<EncodedVector> {
    dataset
        .vectors
        .iter()
        .map(|vector| codebook.encode_vector(vector))
        .collect()
}
