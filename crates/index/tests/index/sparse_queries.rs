//! Queries with few nonzero coordinates, on TF-IDF vectors.

use std::ops::RangeInclusive;

use liveshard_index::{get_row_as_id, try_find_candidates};
use liveshard_model::ClusterVersion;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use super::dataset::to_unit_vector;
use super::fixture::{Fixture, create_request};
use super::*;

/// Returns unit TF-IDF vectors of `term_count` terms, drawn from a Zipf distribution with `exponent`.
fn generate_term_vectors(
    count: usize,
    dimension: usize,
    term_count: usize,
    exponent: f32,
) -> Vec<Vec<f32>> {
    let random = &mut ChaCha8Rng::seed_from_u64(count as u64);
    let ranks = Zipf::new(dimension as f32, exponent).unwrap();
    let generate_vector = |_| {
        let mut vector = vec![0.0; dimension];
        for rank in random.sample_iter(ranks).take(term_count) {
            vector[dimension.min(rank as usize) - 1] += (rank * (dimension as f32).ln()).ln();
        }
        to_unit_vector(vector)
    };
    (0..count).map(generate_vector).collect()
}

#[test]
fn queries_of_few_terms_keep_their_recall() {
    for (distance, vector_count, dimension, term_count) in [
        (Distance::Cosine, 20_000, 512, 6),
        (Distance::Dot, 20_000, 1024, 6),
        (Distance::Euclid, 40_000, 384, 10),
    ] {
        let vectors = generate_term_vectors(vector_count, dimension, term_count, 1.0);
        let mut fixture = Fixture::new(Dataset::new(distance, vectors, 0), vector_count);
        for (term_count, exponent) in [(1, 0.0), (2, 0.0), (6, 0.0), (4, 1.0)] {
            fixture.dataset.queries =
                generate_term_vectors(QUERY_COUNT, dimension, term_count, exponent);
            fixture.assert_default_recall(&fixture.all_ids, 10);
        }
    }
}

/// Adds a uniform value from `range` to each coordinate.
fn add_noise(mut vectors: Vec<Vec<f32>>, range: RangeInclusive<f32>) -> Vec<Vec<f32>> {
    let random = &mut ChaCha8Rng::seed_from_u64(vectors.len() as u64);
    for value in vectors.iter_mut().flatten() {
        *value += random.random_range(range.clone());
    }
    vectors
}

#[test]
fn small_values_in_place_of_zeros_do_not_lower_the_recall() {
    const VECTOR_COUNT: usize = 20_000;
    const DIMENSION: usize = 512;
    let noise_ranges = [0.0..=0.0, 1e-6..=1e-6, -1e-3..=1e-3];
    for point_noise in noise_ranges.clone() {
        let vectors = add_noise(
            generate_term_vectors(VECTOR_COUNT, DIMENSION, 6, 1.0),
            point_noise,
        );
        let mut fixture = Fixture::new(Dataset::new(Distance::Dot, vectors, 0), VECTOR_COUNT);
        for query_noise in noise_ranges.clone() {
            let queries = generate_term_vectors(QUERY_COUNT, DIMENSION, 2, 0.0);
            fixture.dataset.queries = add_noise(queries, query_noise);
            fixture.assert_default_recall(&fixture.all_ids, 10);
        }
    }
}

#[test]
fn noise_of_up_to_a_tenth_of_a_term_does_not_lower_the_recall() {
    for (distance, vector_count, dimension, noise) in [
        (Distance::Cosine, 20_000, 512, 0.01),
        (Distance::Cosine, 20_000, 512, 0.03),
        (Distance::Cosine, 20_000, 512, 0.05),
        (Distance::Cosine, 20_000, 512, 0.075),
        (Distance::Euclid, 30_000, 768, 0.03),
        (Distance::Euclid, 30_000, 768, 0.06),
    ] {
        let inputs = [(vector_count, 6, 1.0), (QUERY_COUNT, 2, 0.0)];
        let vectors = inputs.map(|(count, term_count, exponent)| {
            let vectors = generate_term_vectors(count, dimension, term_count, exponent);
            add_noise(vectors, -noise..=noise)
        });
        let fixture = Fixture::new(
            Dataset::new(distance, vectors.concat(), QUERY_COUNT),
            vector_count,
        );
        fixture.assert_default_recall(&fixture.all_ids, 10);
    }
}

/// The plans differ only in whether the query scans.
#[test]
fn rule_for_noisy_terms_applies_to_no_dense_query() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    // The spectrum of each cluster decays along its own order of the coordinates.
    let scales = Vec::from_iter((0..50).map(|_| {
        let mut scales = Vec::from_iter((4..260).map(|rank| (rank as f32).recip()));
        scales.shuffle(random);
        scales
    }));
    let mut vectors = generate_vectors(Distribution::Uniform, 22_000, 256, 7);
    for (vector, scales) in vectors.iter_mut().zip(scales.iter().cycle()) {
        (vector.iter_mut().zip(scales)).for_each(|(value, scale)| *value *= scale);
    }
    let dataset = Dataset::new(Distance::Cosine, vectors, 2_000);
    let codebook = train_on_prefix(&dataset, 20_000);
    for query in &dataset.queries {
        let [expected, actual] = [ClusterVersion::V4, ClusterVersion::V5].map(|version| {
            postcard::to_stdvec(&codebook.plan_list_count(query, 0, version)).unwrap()
        });
        assert!(actual == expected);
    }
}

#[test]
fn dense_queries_with_zero_padding_do_not_scan() {
    check_padded_queries_probe(0.0..=0.0);
}

#[test]
fn dense_queries_with_noisy_padding_do_not_scan() {
    check_padded_queries_probe(-1e-3..=1e-3);
}

fn check_padded_queries_probe(noise: RangeInclusive<f32>) {
    const VECTOR_COUNT: usize = 60_000;
    let mut vectors = generate_vectors(Distribution::Uniform, VECTOR_COUNT + QUERY_COUNT, 8, 7);
    vectors
        .iter_mut()
        .for_each(|vector| vector.resize(128, 0.0));
    let fixture = Fixture::new(
        Dataset::new(Distance::Euclid, add_noise(vectors, noise), QUERY_COUNT),
        VECTOR_COUNT,
    );
    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let shards = fixture.index.list_postings(&row_sets);
    // Less than half the estimated cost of a scan.
    let max_cost_ns = 4 * VECTOR_COUNT as u64;
    let is_cheap = |query: &[f32]| {
        let request = create_request(query, 10);
        try_find_candidates(
            &fixture.codebook,
            &request,
            &shards,
            &get_row_as_id,
            None,
            max_cost_ns,
        )
        .is_ok()
    };
    let cheap_count = fixture
        .dataset
        .queries
        .iter()
        .filter(|query| is_cheap(query))
        .count();
    assert!(
        cheap_count >= 95,
        "{cheap_count} of {QUERY_COUNT} searches probe"
    );
}
