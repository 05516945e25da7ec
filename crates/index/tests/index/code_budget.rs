//! Hard queries among more matches than the smallest budget of 250,000 codes.

use liveshard_index::{compute_scan_effort, get_row_as_id, try_find_candidates};
use liveshard_model::SearchEffort;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::dataset::generate_gaussian;
use super::fixture::{Fixture, create_request};
use super::replicas::Replica;
use super::scenario::{Category, Lengths, LoadOrder, Scenario};
use super::*;

const VECTOR_COUNT: usize = 700_000;
const TRAINED_COUNT: usize = 30_000;
const DIMENSION: usize = 32;

/// Returns clusters, with queries between them.
fn generate_distant_queries() -> Dataset {
    let category = Category {
        vector_count: VECTOR_COUNT / 2,
        cluster_count: 400,
        rank: DIMENSION,
        spread: 0.5,
    };
    let scenario = Scenario {
        seed: 1,
        distance: Distance::Euclid,
        dimension: DIMENSION,
        offset_lengths: [0.0; 2],
        lengths: Lengths::Unnormalized,
        load_order: LoadOrder::Shuffled,
        categories: [category; 2],
    };
    let mut dataset = scenario.generate_collection(0).dataset;
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let generate_query = |_| dataset::to_unit_vector(generate_gaussian(DIMENSION, random));
    dataset.queries = (0..40).map(generate_query).collect();
    dataset
}

#[test]
fn distant_queries_keep_their_recall_without_a_scan_of_all_codes() {
    let fixture = Fixture::new(generate_distant_queries(), TRAINED_COUNT);
    fixture.assert_default_recall(&fixture.all_ids, 10);

    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let shards = fixture.index.list_postings(&row_sets);
    // A scan is estimated at 8.5 ns per vector.
    let max_cost_ns = 3 * VECTOR_COUNT as u64;
    for query in &fixture.dataset.queries {
        let (codebook, request) = (&fixture.codebook, create_request(query, 10));
        let result = try_find_candidates(
            codebook,
            &request,
            &shards,
            &get_row_as_id,
            None,
            max_cost_ns,
        );
        assert_eq!(result.err(), None);
    }
}

#[test]
fn budget_grows_until_the_limit_is_met_and_beyond_lists_without_matches() {
    let mut fixture = Fixture::new(generate_distant_queries(), TRAINED_COUNT);
    fixture.dataset.queries.truncate(1);
    // `search_queries` asserts that the limit is met.
    fixture.search_queries(&fixture.all_ids, 400_000, SearchEffort::Default);
    fixture.search_queries(&fixture.all_ids, 400_000, SearchEffort::Scaled(1));

    let dataset = &fixture.dataset;
    let mut distant_ids = fixture.all_ids.clone();
    distant_ids.sort_by_cached_key(|&id| {
        (1e6 * dataset.compute_similarity(&dataset.queries[0], id)) as i32
    });
    distant_ids.truncate(VECTOR_COUNT / 2);
    fixture.assert_default_recall(&distant_ids, 100);
}

#[test]
fn budget_grows_for_vectors_without_structure() {
    let dataset = generate_dataset(Distribution::Uniform, Distance::Euclid, VECTOR_COUNT, 128);
    let fixture = Fixture::new(dataset, TRAINED_COUNT);
    fixture.assert_default_recall(&fixture.all_ids, 10);
}

#[test]
fn scan_of_more_codes_than_the_queue_holds_gives_the_same_results_on_each_replica() {
    let dataset = generate_distant_queries();
    let codebook = train_on_prefix(&dataset, TRAINED_COUNT);
    let vectors = encode_vectors(&dataset, &codebook);
    let [expected, actual] = [1, 5].map(|segment_count| {
        let mut replica = Replica::new(&vectors, 0, segment_count);
        replica.effort = compute_scan_effort(VECTOR_COUNT as u64, DIMENSION);
        // With narrow bounds, many hits are near the pool's threshold.
        replica.margin_factor = 0.5;
        replica.search_queries(&dataset, &codebook, 100, 1)
    });
    let pairs = actual.iter().zip(&expected);
    assert_eq!(pairs.filter(|(left, right)| left != right).count(), 0);
}

#[test]
fn spent_budget_gives_the_same_results_on_each_replica() {
    let dataset = generate_distant_queries();
    let codebook = train_on_prefix(&dataset, TRAINED_COUNT);
    let vectors = encode_vectors(&dataset, &codebook);
    let deleted_count = VECTOR_COUNT / 4;
    let [expected, actual] = [
        Replica::new(&vectors[..VECTOR_COUNT - deleted_count], 0, 1),
        Replica::new(&vectors, deleted_count, 5),
    ]
    .map(|replica| replica.search_queries(&dataset, &codebook, 100, 1));
    assert_eq!(actual, expected);
}
