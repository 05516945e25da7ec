//! Searches with a probe budget whose filter excludes the neighborhood of the query.

use liveshard_index::{
    AbandonReason, CandidateRequest, LazyFilter, SearchScope, get_row_as_id, try_find_candidates,
};
use liveshard_model::{ClusterVersion, ProbeBudget, ProbeRound, SearchEffort};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::dataset::generate_gaussian;
use super::fixture::{Fixture, create_request, remove_estimates};
use super::replicas::Replica;
use super::scenario::{add_scaled_vector, scale_to_length};
use super::sharded_index::find_candidates_on_nodes;
use super::*;

const VECTOR_COUNT: usize = 200_000;
const TRAINED_COUNT: usize = 40_000;
const DIMENSION: usize = 16;
const CLUSTER_COUNT: usize = 200;
const LIST_COUNT: u32 = 8;

/// Returns two departments, and the cluster of each vector. The clusters with even indexes surround the
/// others, in which the queries lie.
fn generate_departments(distance: Distance) -> (Dataset, Vec<usize>) {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let centers = Vec::from_iter((0..CLUSTER_COUNT).map(|cluster| {
        let mut center = generate_gaussian(DIMENSION, random);
        if cluster % 2 == 0 {
            center = scale_to_length(center, 10.0);
        }
        // The directions of the departments differ too.
        center[0] += 20.0;
        center
    }));
    let mut clusters =
        Vec::from_iter((0..VECTOR_COUNT).map(|_| random.random_range(0..CLUSTER_COUNT)));
    clusters.extend((0..QUERY_COUNT).map(|index| (2 * index + 1) % CLUSTER_COUNT));
    let vectors = Vec::from_iter(clusters.iter().map(|&cluster| {
        let mut vector = centers[cluster].clone();
        add_scaled_vector(&mut vector, 0.4, &generate_gaussian(DIMENSION, random));
        vector
    }));
    clusters.truncate(VECTOR_COUNT);
    (Dataset::new(distance, vectors, QUERY_COUNT), clusters)
}

fn create_fixture(distance: Distance) -> (Fixture, Vec<usize>) {
    let (dataset, clusters) = generate_departments(distance);
    (Fixture::new(dataset, TRAINED_COUNT), clusters)
}

fn select_ids(is_match: impl Fn(usize) -> bool) -> Vec<usize> {
    (0..VECTOR_COUNT).filter(|&id| is_match(id)).collect()
}

fn create_budgeted_request(query: &[f32], round: ProbeRound) -> CandidateRequest<'_> {
    let list_count = LIST_COUNT;
    CandidateRequest {
        effort: SearchEffort::Budgeted(100, ProbeBudget { list_count, round }),
        ..create_request(query, 10)
    }
}

#[test]
fn recall_holds_for_each_distance_and_distant_filter() {
    for distance in [Distance::Euclid, Distance::Cosine, Distance::Dot] {
        let (dataset, clusters) = generate_departments(distance);
        // Tiers grow with the list count, but so does the time of the training.
        let trained_count = match distance {
            Distance::Euclid => VECTOR_COUNT,
            _ => TRAINED_COUNT,
        };
        let fixture = Fixture::new(dataset, trained_count);
        for (name, ids) in [
            ("a department", select_ids(|id| clusters[id] % 2 == 0)),
            ("its fifth", select_ids(|id| clusters[id] % 10 == 0)),
            (
                "a third of each of its clusters",
                select_ids(|id| clusters[id] % 2 == 0 && id % 3 == 0),
            ),
            (
                "it and a few others",
                select_ids(|id| clusters[id] % 2 == 0 || id % 50_000 == 0),
            ),
        ] {
            let row_sets = fixture.index.to_row_sets(&ids);
            let shards = fixture.index.list_postings(&row_sets);
            for node_count in [1, 4] {
                let results = Vec::from_iter(fixture.dataset.queries.iter().map(|query| {
                    let request = create_budgeted_request(query, ProbeRound::First);
                    let found =
                        find_candidates_on_nodes(&fixture.codebook, request, &shards, node_count);
                    fixture.index.to_ids(&found)
                }));
                let recall = fixture.compute_recall(&results, &ids, 10);
                assert!(
                    recall >= 0.95,
                    "recall@10 is {recall} among {name} on {node_count} nodes, {distance:?}"
                );
            }
        }
    }
}

/// As one of 4,000 groups, the shards have a limit of 2,500 codes in the converging round.
#[test]
fn each_round_meets_the_limit_at_each_cluster_version() {
    let (fixture, clusters) = create_fixture(Distance::Euclid);
    let row_sets = (fixture.index).to_row_sets(&select_ids(|id| clusters[id] % 2 == 0));
    let shards = fixture.index.list_postings(&row_sets);
    let scope = Some(SearchScope {
        shard_count: 16_000,
        limit: 10,
    });
    for cluster_version in [ClusterVersion::V4, ClusterVersion::LATEST] {
        for round in [
            ProbeRound::First,
            ProbeRound::Second,
            ProbeRound::Converging,
        ] {
            for query in &fixture.dataset.queries {
                let request = CandidateRequest {
                    scope,
                    cluster_version,
                    ..create_budgeted_request(query, round)
                };
                let found = liveshard_index::find_candidates(&fixture.codebook, &request, &shards);
                assert!(
                    found.len() >= 10,
                    "{} rows in round {round:?} at version {cluster_version}",
                    found.len()
                );
            }
        }
    }
}

#[test]
fn lazy_filter_keeps_its_recall_or_is_abandoned() {
    let (fixture, clusters) = create_fixture(Distance::Euclid);
    let ids = select_ids(|id| clusters[id] % 2 == 0);
    let [matching_rows, all_rows] =
        [&ids, &fixture.all_ids].map(|ids| fixture.index.to_row_sets(ids));
    let [shards, unfiltered_shards] =
        [&matching_rows, &all_rows].map(|rows| fixture.index.list_postings(rows));
    let filter = LazyFilter {
        is_match: &|shard_index, row| matching_rows[shard_index].contains(row),
        prefetch_row: &|_, _| {},
        materialization_cost_ns: u64::MAX,
        selectivity: 0.5,
    };
    for round in [ProbeRound::All, ProbeRound::Converging] {
        let results = Vec::from_iter(fixture.dataset.queries.iter().map(|query| {
            let request = create_budgeted_request(query, round);
            let search_shards = |shards, filter| {
                try_find_candidates(
                    &fixture.codebook,
                    &request,
                    shards,
                    &get_row_as_id,
                    filter,
                    u64::MAX,
                )
            };
            let found = match search_shards(&unfiltered_shards, Some(filter)) {
                Err(AbandonReason::FilterTooSelective) => search_shards(&shards, None),
                result => result,
            };
            fixture.index.to_ids(&remove_estimates(found.unwrap()))
        }));
        let recall = fixture.compute_recall(&results, &ids, 10);
        assert!(recall >= 0.95, "recall@10 is {recall} in round {round:?}");
    }
}

#[test]
fn first_round_costs_less_than_a_scan_of_the_matches() {
    let (fixture, clusters) = create_fixture(Distance::Euclid);
    let ids = select_ids(|id| clusters[id] % 2 == 0);
    let row_sets = fixture.index.to_row_sets(&ids);
    let shards = fixture.index.list_postings(&row_sets);
    // A scan is estimated at over 8 ns per match.
    let max_cost_ns = 6 * ids.len() as u64;
    for query in &fixture.dataset.queries {
        let (codebook, request) = (
            &fixture.codebook,
            create_budgeted_request(query, ProbeRound::First),
        );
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
fn results_do_not_depend_on_rows_segments_or_deleted_rows() {
    let (dataset, clusters) = generate_departments(Distance::Euclid);
    let codebook = train_on_prefix(&dataset, TRAINED_COUNT);
    let vectors = encode_vectors(&dataset, &codebook);
    let deleted_count = VECTOR_COUNT / 5;
    let [expected, actual] = [
        Replica::new(&vectors[..VECTOR_COUNT - deleted_count], 0, 1),
        Replica::new(&vectors, deleted_count, 7),
    ]
    .map(|mut replica| {
        replica.effort = create_budgeted_request(&[], ProbeRound::First).effort;
        replica.search_matches(&dataset, &codebook, 10, |id| clusters[id] % 2 == 0)
    });
    assert_eq!(actual, expected);
}

/// Only the first lists of a round lack matches, so its mean density is as expected.
#[test]
fn recall_holds_if_a_filter_excludes_only_the_nearest_rows() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let vectors = (0..VECTOR_COUNT + QUERY_COUNT).map(|_| generate_gaussian(DIMENSION, random));
    let vectors = Vec::from_iter(vectors);
    let dataset = Dataset::new(Distance::Euclid, vectors.clone(), QUERY_COUNT);
    let fixture = Fixture::new(dataset, VECTOR_COUNT);
    let mut hit_count = 0;
    for query in &fixture.dataset.queries {
        let compute_distance = |&id: &usize| {
            let squares = vectors[id].iter().zip(query).map(|(a, b)| (a - b).powi(2));
            squares.sum::<f32>().to_bits()
        };
        let mut ids = fixture.all_ids.clone();
        ids.sort_by_cached_key(compute_distance);
        let mut ids = ids.split_off(VECTOR_COUNT / 20);
        let expected_ids = ids[..10].to_vec();
        ids.sort_unstable();
        let row_sets = fixture.index.to_row_sets(&ids);
        let shards = fixture.index.list_postings(&row_sets);
        let (list_count, round) = (96, ProbeRound::First);
        let request = CandidateRequest {
            effort: SearchEffort::Budgeted(100, ProbeBudget { list_count, round }),
            ..create_request(query, 10)
        };
        let found = find_candidates_on_nodes(&fixture.codebook, request, &shards, 1);
        let found_ids = fixture.index.to_ids(&found);
        hit_count += (expected_ids.iter().filter(|id| found_ids.contains(id))).count();
    }
    let recall = hit_count as f32 / (10 * QUERY_COUNT) as f32;
    assert!(recall >= 0.95, "recall@10 is {recall}");
}
