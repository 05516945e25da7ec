//! Searches with the probe budget of a large collection.

use liveshard_index::{CandidateRequest, choose_next_round, get_row_as_id, try_find_candidates};
use liveshard_model::{ClusterVersion, ProbeBudget, ProbeRound, SearchEffort};

use super::fixture::{Fixture, create_request};
use super::replicas::Replica;
use super::sharded_index::find_candidates_on_nodes;
use super::*;

const LIST_COUNT: u32 = 40;

fn create_effort(list_count: u32, round: ProbeRound) -> SearchEffort {
    SearchEffort::Budgeted(100, ProbeBudget { list_count, round })
}

/// Orders the ids by ascending similarity to the first query.
fn sort_by_similarity(fixture: &Fixture) -> Vec<usize> {
    let (dataset, mut ids) = (&fixture.dataset, fixture.all_ids.clone());
    ids.sort_by_cached_key(|&id| {
        (1e6 * dataset.compute_similarity(&dataset.queries[0], id)) as i32
    });
    ids
}

#[test]
fn one_budget_serves_each_filter_limit_and_node_count() {
    let fixture = Fixture::from_clusters();
    let sorted_ids = sort_by_similarity(&fixture);
    let select_multiples = |step| Vec::from_iter(fixture.all_ids.iter().copied().step_by(step));
    let filters = [1, 3, 16].map(select_multiples);
    let categories = [sorted_ids[..30_000].to_vec(), sorted_ids[60_000..].to_vec()];
    for matching_ids in filters.iter().chain(&categories) {
        let row_sets = fixture.index.to_row_sets(matching_ids);
        let shards = fixture.index.list_postings(&row_sets);
        for (limit, node_count) in [(10, 1), (10, 4), (100, 4)] {
            let results = Vec::from_iter(fixture.dataset.queries.iter().map(|query| {
                let request = CandidateRequest {
                    effort: create_effort(LIST_COUNT, ProbeRound::First),
                    ..create_request(query, limit)
                };
                let found =
                    find_candidates_on_nodes(&fixture.codebook, request, &shards, node_count);
                fixture.index.to_ids(&found)
            }));
            let recall = fixture.compute_recall(&results, matching_ids, limit);
            assert!(
                recall >= 0.95,
                "recall@{limit} is {recall} for {} matches on {node_count} nodes",
                matching_ids.len()
            );
        }
    }
}

/// A filter without an index takes its hits from such a ranking, at any position.
#[test]
fn deep_ranking_contains_its_last_rows() {
    check_deep_ranking(ClusterVersion::LATEST);
}

/// Version 4 keeps the rules of release 0.4.0, so that all replicas return the same hits.
#[test]
#[should_panic(expected = "rows have a recall of")]
fn deep_ranking_contains_its_last_rows_at_version_4() {
    check_deep_ranking(ClusterVersion::V4);
}

fn check_deep_ranking(cluster_version: ClusterVersion) {
    const LIMIT: usize = 1_000;
    const TAIL_LEN: usize = 100;
    let dataset = generate_dataset(Distribution::Clustered, Distance::Cosine, 90_000, 32);
    let fixture = Fixture::new(dataset, 90_000);
    let effort = create_effort(8, ProbeRound::All);
    let requests = (fixture.dataset.queries.iter()).map(|query| CandidateRequest {
        effort,
        cluster_version,
        ..create_request(query, LIMIT)
    });
    let results = fixture.run_searches(requests, &fixture.all_ids);
    let [head_count, total_count] = [LIMIT - TAIL_LEN, LIMIT]
        .map(|limit| limit as f64 * fixture.compute_recall(&results, &fixture.all_ids, limit));
    let recall = (total_count - head_count) / TAIL_LEN as f64;
    assert!(
        recall >= 0.97,
        "the last {TAIL_LEN} rows have a recall of {recall}"
    );
}

#[test]
fn first_round_is_bounded_and_the_second_restores_the_recall_of_hard_queries() {
    let dataset = generate_dataset(Distribution::Uniform, Distance::Euclid, 90_000, 96);
    let fixture = Fixture::new(dataset, 30_000);
    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let shards = fixture.index.list_postings(&row_sets);
    // An eighth of the estimated cost of a scan.
    let max_cost_ns = fixture.all_ids.len() as u64;
    let count_bounded_searches = |effort| {
        let is_bounded = |query: &&Vec<f32>| {
            let request = CandidateRequest {
                effort,
                ..create_request(query, 10)
            };
            let codebook = &fixture.codebook;
            try_find_candidates(
                codebook,
                &request,
                &shards,
                &get_row_as_id,
                None,
                max_cost_ns,
            )
            .is_ok()
        };
        fixture.dataset.queries.iter().filter(is_bounded).count()
    };
    let [first, both] =
        [ProbeRound::First, ProbeRound::All].map(|round| create_effort(LIST_COUNT, round));
    assert_eq!(count_bounded_searches(first), QUERY_COUNT);
    assert_eq!(count_bounded_searches(SearchEffort::Default), 0);
    let [first_recall, recall] = [first, both].map(|effort| {
        let results = fixture.search_queries(&fixture.all_ids, 10, effort);
        fixture.compute_recall(&results, &fixture.all_ids, 10)
    });
    assert!(
        first_recall < 0.6 && recall > 0.85,
        "the recalls are {first_recall} and {recall}"
    );
}

#[test]
fn smallest_budget_meets_the_limit_beyond_lists_without_matches() {
    let mut fixture = Fixture::from_clusters();
    fixture.dataset.queries.truncate(1);
    let sorted_ids = sort_by_similarity(&fixture);
    for (match_count, limit) in [(90_000, 50_000), (45_000, 10), (45_000, 5_000), (300, 10)] {
        // `search_queries` asserts that the limit is met.
        fixture.search_queries(
            &sorted_ids[..match_count],
            limit,
            create_effort(0, ProbeRound::First),
        );
    }
}

#[test]
fn results_of_a_budget_do_not_depend_on_rows_segments_or_deleted_rows() {
    let dataset = generate_dataset(Distribution::FullRank, Distance::Cosine, 72_000, 64);
    let codebook = train_on_prefix(&dataset, 20_000);
    let vectors = encode_vectors(&dataset, &codebook);
    let mut replicas = [
        Replica::new(&vectors[..60_000], 0, 1),
        Replica::new(&vectors, 12_000, 7),
    ];
    for replica in &mut replicas {
        replica.effort = create_effort(8, ProbeRound::All);
    }
    for (limit, id_step) in [(10, 1), (100, 1), (10, 5)] {
        let [expected, actual] = (replicas.each_ref())
            .map(|replica| replica.search_queries(&dataset, &codebook, limit, id_step));
        assert_eq!(actual, expected, "limit {limit}, id step {id_step}");
    }
}

#[test]
fn query_far_from_all_centroids_continues_with_the_converging_round() {
    let mut dataset = generate_dataset(Distribution::Clustered, Distance::Cosine, 40_000, 384);
    // These clusters lie in another subspace.
    dataset.queries = generate_vectors(Distribution::Clustered, QUERY_COUNT, 384, 77);
    let fixture = Fixture::new(dataset, 30_000);
    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let shards = fixture.index.list_postings(&row_sets);
    let is_converging = |query: &&Vec<f32>| {
        let request = CandidateRequest {
            effort: create_effort(LIST_COUNT, ProbeRound::First),
            ..create_request(query, 10)
        };
        let found = try_find_candidates(
            &fixture.codebook,
            &request,
            &shards,
            &get_row_as_id,
            None,
            u64::MAX,
        );
        let estimates = found.unwrap().into_iter().filter_map(|found| found.1);
        choose_next_round(ProbeRound::First, estimates, 10, request.cluster_version)
            == Some(ProbeRound::Converging)
    };
    let converging_count = fixture.dataset.queries.iter().filter(is_converging).count();
    assert!(
        converging_count >= 90,
        "{converging_count} of {QUERY_COUNT} queries"
    );
    let stored_vectors = fixture.dataset.vectors.iter().take(QUERY_COUNT);
    assert!(stored_vectors.filter(is_converging).count() <= 5);

    let results = fixture.search_queries(
        &fixture.all_ids,
        10,
        create_effort(LIST_COUNT, ProbeRound::All),
    );
    let recall = fixture.compute_recall(&results, &fixture.all_ids, 10);
    assert!(recall >= 0.95, "recall@10 is {recall}");
}
