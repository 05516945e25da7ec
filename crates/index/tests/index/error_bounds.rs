//! Data that the codebook or the codes describe badly may cost time, but not recall.

use liveshard_index::CandidateRequest;
use liveshard_model::{ProbeBudget, ProbeRound, SearchEffort};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::dataset::{generate_gaussian, to_unit_vector};
use super::fixture::{DISTANCES, Fixture, create_request};
use super::scenario::{add_scaled_vector, scale_to_length};
use super::sharded_index::find_candidates_on_nodes;
use super::*;

fn generate_noise(count: usize, dimension: usize, deviation: f32, seed: u64) -> Vec<Vec<f32>> {
    let mut values = generate_gaussian(count * dimension, &mut ChaCha8Rng::seed_from_u64(seed));
    values.iter_mut().for_each(|value| *value *= deviation);
    values.chunks(dimension).map(Vec::from).collect()
}

/// Adds `centers[index % centers.len()]` to the vector at each index.
fn add_centers(mut vectors: Vec<Vec<f32>>, centers: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let offsets = centers.iter().flatten().cycle();
    for (value, offset) in vectors.iter_mut().flatten().zip(offsets) {
        *value += offset;
    }
    vectors
}

/// Indexes `vectors` under a codebook of `old_vectors`, and searches them with and without a filter.
fn assert_recall(distance: Distance, old_vectors: &[Vec<f32>], vectors: Vec<Vec<f32>>) {
    let codebook = train_on_prefix(
        &Dataset::new(distance, old_vectors.into(), 0),
        old_vectors.len(),
    );
    let fixture = Fixture::with_codebook(Dataset::new(distance, vectors, QUERY_COUNT), codebook);
    for step in [1, 2, 21] {
        fixture.assert_default_recall(
            &Vec::from_iter((0..fixture.all_ids.len()).step_by(step)),
            10,
        );
    }
}

#[test]
fn recall_holds_after_vectors_are_replaced_by_their_unit_forms() {
    let centered = generate_noise(5000, 64, 10_000.0, 1);
    let shifted = add_centers(generate_noise(5000, 64, 1.0, 1), &[vec![10_000.0; 64]]);
    for old_vectors in [centered, shifted] {
        for distance in DISTANCES {
            assert_recall(
                distance,
                &old_vectors,
                old_vectors.iter().cloned().map(to_unit_vector).collect(),
            );
        }
    }
}

#[test]
fn recall_holds_after_vectors_move_far_from_the_codebook() {
    let old_vectors = generate_noise(5000, 64, 1.0, 1);
    for distance in DISTANCES {
        for offset in [30.0, 30_000.0] {
            assert_recall(
                distance,
                &old_vectors,
                add_centers(old_vectors.clone(), &generate_noise(1, 64, offset, 2)),
            );
        }
    }
}

#[test]
fn recall_holds_for_distances_that_are_tiny_beside_the_coordinates() {
    for distance in DISTANCES {
        for offset in [100.0, 1000.0, 10_000.0, 1e6] {
            println!("{distance:?}, offset {offset}");
            let vectors = add_centers(
                generate_noise(8000, 64, 1.0, 1),
                &generate_noise(3, 64, offset, 2),
            );
            assert_recall(distance, &vectors.clone(), vectors);
        }
    }
}

/// The errors of the estimates are far larger than the differences between the scores.
#[test]
fn recall_holds_for_queries_far_from_the_subspace_of_the_vectors() {
    let mut vectors = generate_vectors(Distribution::Uniform, 20_000, 12, 1);
    let mut queries = generate_noise(QUERY_COUNT, 64, 3.0, 2);
    for (query, vector) in queries.iter_mut().zip(&vectors) {
        query[..12].copy_from_slice(vector);
    }
    vectors.iter_mut().for_each(|vector| vector.resize(64, 0.0));
    assert_recall(
        Distance::Euclid,
        &vectors,
        [vectors.clone(), queries].concat(),
    );
}

#[test]
fn recall_holds_when_the_old_centroids_are_equally_far_from_all_vectors() {
    let old_vectors = add_centers(
        generate_noise(15_000, 64, 0.001, 1),
        &generate_noise(5, 64, 1.0, 2),
    );
    let vectors = generate_vectors(Distribution::Clustered, 80_000, 64, 3);
    assert_recall(Distance::Cosine, &old_vectors, vectors);
}

#[test]
fn manhattan_recall_holds_after_dense_vectors_are_replaced_by_sparse_ones() {
    let mut vectors = generate_noise(20_000, 128, 4.0, 1);
    for value in vectors.iter_mut().flatten() {
        *value = (*value - 5.0).max(0.0);
    }
    assert_recall(
        Distance::Manhattan,
        &generate_noise(5000, 128, 1.0, 2),
        vectors,
    );
}

/// A high effort scans all rows, with centroid scores that are estimated from sign codes.
#[test]
fn scan_finds_the_best_dot_products_of_tight_clusters_and_of_any_lengths() {
    let tight_clusters = add_centers(
        generate_noise(20_000, 64, 0.01, 1),
        &generate_noise(20, 64, 1.0, 2),
    );
    let varied_lengths = (0..20_000)
        .flat_map(|seed| generate_noise(1, 64, 1.014_f32.powi(seed % 1000 - 500), seed as u64));
    for vectors in [tight_clusters, varied_lengths.collect()] {
        let fixture = Fixture::new(Dataset::new(Distance::Dot, vectors, QUERY_COUNT), 19_000);
        let ids = &fixture.all_ids;
        fixture.assert_default_recall(&Vec::from_iter((0..ids.len()).step_by(101)), 10);
        let recall = fixture.compute_recall(
            &fixture.search_queries(ids, 10, SearchEffort::Scaled(512)),
            ids,
            10,
        );
        assert!(recall >= 0.99, "recall is {recall}");
    }
}

#[test]
fn the_best_dot_product_is_found_among_outliers_far_from_the_origin() {
    for seed in 0..12 {
        let vectors = generate_vectors(Distribution::Unnormalized, 5000, 16, seed);
        let vectors = add_centers(vectors, &generate_noise(1, 16, 70.0, seed));
        let fixture = Fixture::new(Dataset::new(Distance::Dot, vectors, QUERY_COUNT), 4000);
        fixture.assert_default_recall(&fixture.all_ids, 1);
    }
}

/// All lengths are alike, and yet they differ more than the directions.
#[test]
fn recall_holds_when_one_coordinate_is_a_timestamp() {
    for (seed, distance) in (0..8).zip([DISTANCES, [Distance::Dot; 4]].concat()) {
        let mut vectors = generate_noise(20_000, 16, 1.0, seed);
        for (vector, day) in vectors.iter_mut().zip((0..30).cycle()) {
            vector[0] = 1.7e9 + 86_400.0 * day as f32;
        }
        assert_recall(distance, &vectors.clone(), vectors);
    }
}

/// Each query is one of the vectors, moved from the center of its cluster to that of the next.
#[test]
fn a_single_close_match_in_another_cluster_is_found() {
    let centers = generate_noise(40, 256, 1.0, 1);
    for (vector_count, effort) in [
        (30_000, SearchEffort::Default),
        (100_000, SearchEffort::Scaled(512)),
        (100_000, SearchEffort::Default),
    ] {
        let noise = generate_noise(vector_count, 256, 1.5, 2);
        let queries = add_centers(
            noise[..QUERY_COUNT].into(),
            &[&centers[1..], &centers[..1]].concat(),
        );
        let vectors = [add_centers(noise, &centers), queries].concat();
        let fixture = Fixture::new(Dataset::new(Distance::Cosine, vectors, QUERY_COUNT), 30_000);
        let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
        let shards = fixture.index.list_postings(&row_sets);
        for (node_count, limit) in [(1, 1), (1, 10), (4, 1)] {
            let is_found = |&id: &usize| {
                let request = CandidateRequest {
                    effort,
                    ..create_request(&fixture.dataset.queries[id], limit)
                };
                let candidates =
                    find_candidates_on_nodes(&fixture.codebook, request, &shards, node_count);
                fixture.index.to_ids(&candidates).contains(&id)
            };
            let found_count = (0..QUERY_COUNT).filter(is_found).count();
            assert!(
                found_count >= 95,
                "{found_count} matches at {effort:?} on {node_count} nodes with limit {limit}"
            );
        }
    }
}

#[test]
fn a_single_close_match_is_found_among_more_codes_than_the_smallest_budget() {
    assert_close_matches_are_found(400_000, SearchEffort::Default);
}

/// See `journal/bugs/search/single-close-match.md`.
#[test]
#[should_panic(expected = "close matches")]
fn a_single_close_match_is_found_under_a_probe_budget() {
    let budget = ProbeBudget {
        list_count: 48,
        round: ProbeRound::All,
    };
    assert_close_matches_are_found(100_000, SearchEffort::Budgeted(100, budget));
}

fn assert_close_matches_are_found(vector_count: usize, effort: SearchEffort) {
    const MATCH_COUNT: usize = 30;
    let centers = generate_noise(40, 128, 1.0, 1);
    let noise = generate_noise(vector_count, 128, 1.5, 2);
    let other_centers = [&centers[1..], &centers[..1]].concat();
    let queries = add_centers(noise[..MATCH_COUNT].into(), &other_centers);
    let vectors = [add_centers(noise, &centers), queries].concat();
    let fixture = Fixture::new(Dataset::new(Distance::Cosine, vectors, MATCH_COUNT), 30_000);
    let results = fixture.search_queries(&fixture.all_ids, 10, effort);
    let found_count = (results.iter().zip(0..))
        .filter(|(ids, id)| ids.contains(id))
        .count();
    assert_eq!(found_count, MATCH_COUNT, "close matches");
}

/// Appends one vector per query, which is its best match and otherwise resembles a random vector.
fn add_close_matches(dataset: &mut Dataset) {
    let ids = Vec::from_iter(0..dataset.vectors.len());
    let best_scores = dataset.find_thresholds(&dataset.queries, &ids, 1);
    for (id, (query, best_score)) in dataset.queries.iter().zip(best_scores).enumerate() {
        let (mut other, cosine) = (dataset.vectors[id].clone(), best_score + 0.005);
        add_scaled_vector(&mut other, -dataset.compute_similarity(query, id), query);
        let mut vector = scale_to_length(other, (1.0 - cosine * cosine).sqrt());
        add_scaled_vector(&mut vector, cosine, query);
        dataset.vectors.push(vector);
    }
}

/// Only a scan finds all of them. See `journal/bugs/search/single-close-match.md`.
#[test]
fn single_close_matches_keep_their_recall_floor_and_a_scan_finds_all() {
    let mut dataset = generate_dataset(Distribution::Clustered, Distance::Cosine, 100_000, 384);
    add_close_matches(&mut dataset);
    let fixture = Fixture::new(dataset, 100_000);
    for (effort, min_recall) in [
        (SearchEffort::Default, 0.78),
        (SearchEffort::Scaled(200), 0.87),
        (SearchEffort::Scaled(400), 1.0),
    ] {
        let results = fixture.search_queries(&fixture.all_ids, 1, effort);
        let recall = fixture.compute_recall(&results, &fixture.all_ids, 1);
        assert!(recall >= min_recall, "recall@1 is {recall} at {effort:?}");
    }
}
