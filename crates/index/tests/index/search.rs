use clap::ValueEnum;
use liveshard_index::{
    AbandonReason, CandidateRequest, LazyFilter, find_candidates, get_row_as_id,
    try_find_candidates,
};
use liveshard_model::SearchEffort;

use super::fixture::{DISTANCES, Fixture, create_request, remove_estimates};
use super::sharded_index::{ShardedIndex, find_candidates_on_nodes};
use super::*;

fn assert_recall_on_all_distributions(distance: Distance) {
    for &distribution in Distribution::value_variants() {
        println!("{distribution:?}");
        let fixture = Fixture::new(generate_dataset(distribution, distance, 40_000, 64), 15_000);
        fixture.assert_default_recall(&fixture.all_ids, 10);
        assert!(fixture.codebook.get_estimated_recall() >= 0.95);
    }
}

#[test]
fn cosine_reaches_default_recall() {
    assert_recall_on_all_distributions(Distance::Cosine);
}

#[test]
fn dot_reaches_default_recall() {
    assert_recall_on_all_distributions(Distance::Dot);
}

#[test]
fn euclid_reaches_default_recall() {
    assert_recall_on_all_distributions(Distance::Euclid);
}

#[test]
fn manhattan_reaches_default_recall() {
    assert_recall_on_all_distributions(Distance::Manhattan);
}

#[test]
fn every_code_layout_reaches_default_recall_with_few_candidates() {
    for dimension in [2, 384, 768, 1024, 1536] {
        let distribution = if dimension == 2 {
            Distribution::Uniform
        } else {
            Distribution::Clustered
        };
        let fixture = Fixture::new(
            generate_dataset(distribution, Distance::Euclid, 4000, dimension),
            2000,
        );
        fixture.assert_default_recall(&fixture.all_ids, 10);
        let results = fixture.search_queries(&fixture.all_ids, 10, SearchEffort::Default);
        assert!(
            results.concat().len() <= 60 * QUERY_COUNT,
            "dimension {dimension}"
        );
    }
}

/// 700 dimensions take about 420 bytes per row in full, and 310 after a projection.
fn is_projected(fixture: &Fixture) -> bool {
    let segment = &fixture.index.shards[0].0[0];
    segment.as_bytes().len() < 330 * segment.get_row_count()
}

#[test]
fn projected_vectors_reach_default_recall_also_outside_the_trained_axes() {
    let [trained, later] = [(14_000, 1), (1_000, 2)].map(|(count, seed)| {
        generate_vectors(Distribution::Clustered, count + QUERY_COUNT, 700, seed)
    });
    for distance in DISTANCES {
        let vectors = [&trained[QUERY_COUNT..], &later[..], &trained[..QUERY_COUNT]].concat();
        let mut fixture = Fixture::new(Dataset::new(distance, vectors, 2 * QUERY_COUNT), 14_000);
        assert!(is_projected(&fixture), "{distance:?}");
        for queries in std::mem::take(&mut fixture.dataset.queries).chunks(QUERY_COUNT) {
            fixture.dataset.queries = queries.to_vec();
            fixture.assert_default_recall(&fixture.all_ids, 10);
        }
    }
}

/// The topic has too few lists for groups of its own, and too little variance for principal axes.
#[test]
fn recall_holds_for_queries_in_a_rare_topic() {
    for dimension in [384, 1536] {
        let vectors = [(49_000, 1), (1000 + 3 * QUERY_COUNT, 2)]
            .map(|(count, seed)| generate_vectors(Distribution::Clustered, count, dimension, seed));
        let dataset = Dataset::new(Distance::Cosine, vectors.concat(), 3 * QUERY_COUNT);
        let fixture = Fixture::new(dataset, 50_000);
        fixture.assert_default_recall(&fixture.all_ids, 10);
    }
}

#[test]
fn vectors_without_principal_axes_are_not_projected() {
    let dataset = generate_dataset(Distribution::Uniform, Distance::Euclid, 14_000, 700);
    let fixture = Fixture::new(dataset, 14_000);
    assert!(!is_projected(&fixture));
    fixture.assert_default_recall(&fixture.all_ids, 10);
}

#[test]
fn recall_holds_for_any_filter_and_limit() {
    let fixture = Fixture::from_clusters();
    let dataset = &fixture.dataset;
    let mut ids_by_similarity = fixture.all_ids.clone();
    ids_by_similarity.sort_by_cached_key(|&id| {
        (-1e6 * dataset.compute_similarity(&dataset.vectors[0], id)) as i32
    });
    // A step of 2 or 4 selects whole shards.
    for step in [1, 2, 4, 11, 101, 701] {
        let spread_ids: Vec<usize> = fixture.all_ids.iter().copied().step_by(step).collect();
        for limit in [1, 10, 100] {
            fixture.assert_default_recall(&spread_ids, limit);
            fixture.assert_default_recall(&ids_by_similarity[..spread_ids.len()], limit);
        }
    }
}

#[test]
fn recall_holds_for_unrelated_queries_and_a_stale_codebook() {
    let vectors = [(10_000, 1), (30_000, 2), (QUERY_COUNT / 2, 3)]
        .map(|(count, seed)| generate_vectors(Distribution::Clustered, count, 96, seed));
    let fixture = Fixture::new(
        Dataset::new(Distance::Cosine, vectors.concat(), QUERY_COUNT),
        10_000,
    );
    fixture.assert_default_recall(&fixture.all_ids, 10);
}

#[test]
fn effort_trades_recall_and_exact_returns_every_allowed_row() {
    let fixture = Fixture::from_clusters();
    let ids = &fixture.all_ids;
    let [low, high] = [20, 800].map(|percent| {
        fixture.compute_recall(
            &fixture.search_queries(ids, 10, SearchEffort::Scaled(percent)),
            ids,
            10,
        )
    });
    assert!(low < 0.95 && high >= 0.995, "recalls {low} and {high}");
    assert_eq!(
        fixture.search_queries(&ids[89_000..], 10, SearchEffort::Exact)[0].len(),
        1000
    );
}

#[test]
fn probe_plan_is_extended_when_a_search_needs_more_lists() {
    let fixture = Fixture::from_clusters();
    let queries = &fixture.dataset.queries;
    let plans: Vec<_> = queries
        .iter()
        .map(|query| fixture.codebook.plan_probes(query))
        .collect();
    for limit in [10, 300] {
        let requests = queries
            .iter()
            .zip(&plans)
            .map(|(query, plan)| CandidateRequest {
                probe_plan: Some(plan),
                ..create_request(query, limit)
            });
        let results = fixture.run_searches(requests, &fixture.all_ids);
        assert!(fixture.compute_recall(&results, &fixture.all_ids, limit) >= 0.95);
    }
}

#[test]
fn lazy_filter_finds_common_matches_and_gives_up_on_rare_ones() {
    let fixture = Fixture::from_clusters();
    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let shards = fixture.index.list_postings(&row_sets);
    let search_lazily = |query: &[f32], modulus: u32, materialization_cost_ns: u64| {
        let filter = LazyFilter {
            prefetch_row: &|_, _| {},
            is_match: &|_, row| row % modulus == 0,
            materialization_cost_ns,
            selectivity: (modulus as f32).recip(),
        };
        try_find_candidates(
            &fixture.codebook,
            &create_request(query, 10),
            &shards,
            &get_row_as_id,
            Some(filter),
            u64::MAX,
        )
        .map(|candidates| fixture.index.to_ids(&remove_estimates(candidates)))
    };
    let queries = &fixture.dataset.queries;
    let results: Vec<_> = queries
        .iter()
        .map(|query| search_lazily(query, 2, 10_000_000).unwrap())
        .collect();
    let is_match = |id: &usize| (id / 4).is_multiple_of(2);
    assert!(results.iter().flatten().all(is_match));
    let matching_ids: Vec<usize> = fixture.all_ids.iter().copied().filter(is_match).collect();
    assert!(fixture.compute_recall(&results, &matching_ids, 10) >= 0.95);
    assert_eq!(
        search_lazily(&queries[0], 10_000, 200_000),
        Err(AbandonReason::FilterTooSelective)
    );
    assert!(search_lazily(&queries[0], 10_000, u64::MAX).unwrap().len() >= 10);
}

#[test]
fn vector_written_after_training_is_found_by_its_own_value() {
    for distance in [Distance::Cosine, Distance::Euclid, Distance::Manhattan] {
        let mut vectors = generate_vectors(Distribution::Clustered, 40_000, 64, 1);
        vectors.extend(generate_vectors(Distribution::Unnormalized, 500, 64, 2));
        let fixture = Fixture::new(Dataset::new(distance, vectors, 0), 20_000);
        let requests = fixture.dataset.vectors[39_000..]
            .iter()
            .map(|vector| create_request(vector, 1));
        for (ids, id) in fixture
            .run_searches(requests, &fixture.all_ids)
            .iter()
            .zip(39_000..)
        {
            assert!(ids.contains(&id), "{distance:?}: vector {id}");
        }
    }
}

#[test]
fn copies_of_one_vector_do_not_all_become_candidates() {
    let fixture = Fixture::new(
        Dataset::new(Distance::Euclid, vec![vec![0.5; 8]; 5001], 1),
        5000,
    );
    assert!(fixture.search_queries(&fixture.all_ids, 10, SearchEffort::Default)[0].len() <= 40);
}

#[test]
fn limit_is_met_for_degenerate_vectors_samples_and_queries() {
    for distance in DISTANCES {
        for (trained_count, dimension) in [(1, 3), (12, 1), (1000, 5)] {
            let mut vectors = generate_vectors(Distribution::Uniform, 1000, dimension, 1);
            let extremes =
                [0.0, 1e-42, 1e20, f32::MAX, f32::MIN].map(|value| vec![value; dimension]);
            vectors.splice(500..500, extremes.clone());
            vectors.extend(extremes);
            let fixture = Fixture::new(Dataset::new(distance, vectors, 8), trained_count);
            for limit in [0, 1, 10, 900, usize::MAX] {
                for match_count in [0, 3, 11, fixture.all_ids.len()] {
                    for percent in [0, 100, u32::MAX] {
                        fixture.search_queries(
                            &fixture.all_ids[..match_count],
                            limit,
                            SearchEffort::Scaled(percent),
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn zero_vectors_and_an_outlier_do_not_displace_neighbors() {
    for distance in DISTANCES {
        let mut vectors = generate_vectors(Distribution::Clustered, 5000, 96, 1);
        vectors[..500].fill(vec![0.0; 96]);
        vectors[500].fill(1e12);
        let fixture = Fixture::new(Dataset::new(distance, vectors, QUERY_COUNT), 4000);
        fixture.assert_default_recall(&fixture.all_ids, 10);
    }
}

#[test]
fn cost_limit_abandons_only_an_expensive_search() {
    let fixture = Fixture::from_clusters();
    let row_sets = fixture.index.to_row_sets(&fixture.all_ids);
    let shards = fixture.index.list_postings(&row_sets);
    let try_search = |request| {
        try_find_candidates(
            &fixture.codebook,
            &request,
            &shards,
            &get_row_as_id,
            None,
            400_000,
        )
        .map(remove_estimates)
    };
    let request = create_request(&fixture.dataset.queries[0], 10);
    assert_eq!(
        try_search(request),
        Ok(find_candidates(&fixture.codebook, &request, &shards))
    );
    let request = CandidateRequest {
        limit: 5000,
        ..request
    };
    assert_eq!(try_search(request), Err(AbandonReason::CostLimitExceeded));
}

#[test]
fn merged_results_of_many_nodes_reach_default_recall() {
    let [clustered, uniform] = [Distribution::Clustered, Distribution::Uniform]
        .map(|distribution| generate_dataset(distribution, Distance::Cosine, 90_000, 64));
    let unrelated = Dataset {
        queries: generate_vectors(Distribution::Clustered, QUERY_COUNT, 384, 2),
        ..generate_dataset(Distribution::Clustered, Distance::Cosine, 200_000, 384)
    };
    for (name, dataset, trained_count) in [
        ("clustered vectors", clustered, 30_000),
        ("uniform vectors", uniform, 30_000),
        ("unrelated queries", unrelated, 200_000),
    ] {
        let codebook = train_on_prefix(&dataset, trained_count);
        let index = ShardedIndex::new(&encode_vectors(&dataset, &codebook), 16, 1, 0);
        let ids: Vec<_> = (0..dataset.vectors.len()).collect();
        let row_sets = index.to_row_sets(&ids);
        let shards = index.list_postings(&row_sets);
        let thresholds = dataset.find_thresholds(&dataset.queries, &ids, 10);
        for node_count in [2, 8, 16] {
            let search_query = |query: &Vec<f32>| {
                let request = create_request(query, 10);
                index.to_ids(&find_candidates_on_nodes(
                    &codebook, request, &shards, node_count,
                ))
            };
            let results: Vec<_> = dataset.queries.iter().map(search_query).collect();
            let recall = dataset.compute_recall(&results, &thresholds, 10);
            assert!(
                recall >= 0.95,
                "recall is {recall} for {name} on {node_count} nodes"
            );
        }
    }
}
