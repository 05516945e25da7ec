//! Recall against brute force on random collections, for each relation of filter and query.

use std::ops::Range;

use liveshard_index::{
    CandidateRequest, LazyFilter, compute_score, get_row_as_id, try_find_candidates,
};
use liveshard_model::{ProbeBudget, ProbeRound, SearchEffort};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::dataset::generate_gaussian;
use super::fixture::{Fixture, create_request, remove_estimates};
use super::scenario::{Category, Lengths, LoadOrder, Scenario, add_scaled_vector, scale_to_length};
use super::sharded_index::find_candidates_on_nodes;
use super::*;

const LIMIT: usize = 10;
const MIN_RECALL: f64 = 0.95;
const QUERIES_PER_KIND: usize = 40;
const QUERY_KINDS: [&str; 3] = ["category 0", "category 1", "no category"];

type IdFilter<'a> = &'a dyn Fn(&usize) -> bool;

/// Returns vectors with the lengths of `vectors`, and with a cosine of about 0.3 to them.
fn generate_outliers(vectors: &[Vec<f32>], seed: u64) -> Vec<Vec<f32>> {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let generate_outlier = |vector: &Vec<f32>| {
        let length = compute_score(Distance::Dot, vector, vector).sqrt();
        let mut outlier = scale_to_length(generate_gaussian(vector.len(), random), length);
        add_scaled_vector(&mut outlier, 0.3, vector);
        scale_to_length(outlier, length)
    };
    vectors.iter().step_by(2).map(generate_outlier).collect()
}

fn create_effort(list_count: u32, round: ProbeRound) -> SearchEffort {
    SearchEffort::Budgeted(100, ProbeBudget { list_count, round })
}

/// Returns the first probe budget of a collection: three times the lists that stored vectors need, and at least 48.
fn calibrate_first_budget(fixture: &mut Fixture) -> u32 {
    let vectors = &fixture.dataset.vectors;
    let step = vectors.len() / QUERIES_PER_KIND;
    fixture.dataset.queries = vectors.iter().step_by(step).cloned().collect();
    let (dataset, ids) = (&fixture.dataset, &fixture.all_ids);
    let thresholds = dataset.find_thresholds(&dataset.queries, ids, LIMIT);
    let is_sufficient = |&list_count: &u32| {
        let results =
            fixture.search_queries(ids, LIMIT, create_effort(list_count, ProbeRound::First));
        dataset.compute_recall(&results, &thresholds, LIMIT) >= MIN_RECALL
    };
    let stored_count = (3..12).map(|exponent| 1 << exponent).find(is_sufficient);
    (3 * stored_count.unwrap_or(1 << 12)).max(48)
}

/// Returns the candidate ids of each query, for each way in which a node applies a filter.
fn search_with_each_plan(
    fixture: &Fixture,
    matching_ids: &[usize],
    list_count: Option<u32>,
) -> [(&'static str, Vec<Vec<usize>>); 3] {
    let Fixture {
        codebook, index, ..
    } = fixture;
    let [matching_rows, all_rows] =
        [matching_ids, &fixture.all_ids].map(|ids| index.to_row_sets(ids));
    let [shards, unfiltered_shards] =
        [&matching_rows, &all_rows].map(|rows| index.list_postings(rows));
    let filter = LazyFilter {
        is_match: &|shard_index, row| matching_rows[shard_index].contains(row),
        prefetch_row: &|_, _| {},
        materialization_cost_ns: 1_000_000,
        selectivity: matching_ids.len() as f32 / fixture.all_ids.len() as f32,
    };
    let [lone_effort, coordinated_effort] = [ProbeRound::All, ProbeRound::First]
        .map(|round| list_count.map_or(SearchEffort::Default, |count| create_effort(count, round)));
    let plans = [
        ("1 node", 1, false, coordinated_effort),
        ("4 nodes", 4, false, coordinated_effort),
        ("lazy filter", 1, true, lone_effort),
    ];
    plans.map(|(name, node_count, is_lazy, effort)| {
        let search_query = |query: &Vec<f32>| {
            let request = CandidateRequest {
                effort,
                ..create_request(query, LIMIT)
            };
            let search_lazily = || {
                let (shards, filter) = (&unfiltered_shards, Some(filter));
                try_find_candidates(codebook, &request, shards, &get_row_as_id, filter, u64::MAX)
                    .map(remove_estimates)
            };
            let candidates =
                (is_lazy.then(search_lazily).and_then(Result::ok)).unwrap_or_else(|| {
                    find_candidates_on_nodes(codebook, request, &shards, node_count)
                });
            index.to_ids(&candidates)
        };
        let queries = fixture.dataset.queries.iter();
        (name, queries.map(search_query).collect())
    })
}

/// Returns those of `ids` that are the only best match of their own vector, and are not found by it.
fn list_missed_ids(fixture: &Fixture, ids: Range<usize>) -> Vec<usize> {
    let dataset = &fixture.dataset;
    let vectors = &dataset.vectors[ids.clone()];
    let second_scores = dataset.find_thresholds(vectors, &fixture.all_ids, 2);
    let requests = vectors.iter().map(|vector| create_request(vector, LIMIT));
    let results = fixture.run_searches(requests, &fixture.all_ids);
    (ids.zip(second_scores).zip(results))
        .filter(|&((id, second_score), ref found_ids)| {
            dataset.compute_similarity(&dataset.vectors[id], id) > second_score
                && !found_ids.contains(&id)
        })
        .map(|((id, _), _)| id)
        .collect()
}

fn list_violations(scenario: &Scenario, has_budget: bool) -> Vec<String> {
    let collection = scenario.generate_collection(QUERIES_PER_KIND);
    let (mut dataset, categories) = (collection.dataset, collection.category_indexes);
    dataset
        .vectors
        .extend(generate_outliers(&dataset.queries, 1));
    let mut queries = std::mem::take(&mut dataset.queries);
    queries.extend(generate_outliers(&queries, 2));
    let mut fixture = Fixture::new(dataset, scenario.get_trained_count());

    let list_count = has_budget.then(|| calibrate_first_budget(&mut fixture));
    let mut violations = Vec::new();
    let vector_count = fixture.all_ids.len();
    let missed_ids = list_missed_ids(&fixture, vector_count - 2 * QUERIES_PER_KIND..vector_count);
    if !missed_ids.is_empty() {
        violations.push(format!(
            "{} points are not found by their own vectors",
            missed_ids.len()
        ));
    }
    let filters: [(&str, IdFilter); 4] = [
        ("all", &|_| true),
        ("a third", &|id| id % 3 == 0),
        ("category 0", &|&id| categories.get(id) == Some(&0)),
        ("category 1 and 1% of the others", &|&id| {
            categories.get(id) == Some(&1) || id % 101 == 0
        }),
    ];
    for (filter_name, is_match) in filters {
        let ids = Vec::from_iter((0..vector_count).filter(is_match));
        for (query_kind, queries) in QUERY_KINDS.iter().zip(queries.chunks(QUERIES_PER_KIND)) {
            fixture.dataset.queries = queries.into();
            let thresholds = fixture.dataset.find_thresholds(queries, &ids, LIMIT);
            for (plan_name, results) in search_with_each_plan(&fixture, &ids, list_count) {
                let recall = fixture.dataset.compute_recall(&results, &thresholds, LIMIT);
                if recall < MIN_RECALL {
                    violations.push(format!(
                        "recall {recall} for queries of {query_kind} among {filter_name}, {plan_name}"
                    ));
                }
            }
        }
    }
    violations
}

fn assert_recall(scenarios: impl IntoIterator<Item = Scenario>) {
    for scenario in scenarios {
        let violations = list_violations(&scenario, false);
        assert!(violations.is_empty(), "{scenario:?}: {violations:#?}");
    }
}

fn assert_budgeted_recall(seeds: &[u64]) {
    for scenario in seeds.iter().copied().map(Scenario::from_seed) {
        let violations = list_violations(&scenario, true);
        assert!(violations.is_empty(), "{scenario:?}: {violations:#?}");
    }
}

fn create_locations(seed: u64) -> Scenario {
    Scenario {
        seed,
        distance: Distance::Euclid,
        dimension: 2,
        offset_lengths: [0.0; 2],
        lengths: Lengths::Unnormalized,
        load_order: LoadOrder::Shuffled,
        categories: [2, 1].map(|cluster_count| Category {
            vector_count: 7_000 * cluster_count,
            cluster_count,
            rank: 2,
            spread: 0.0015,
        }),
    }
}

#[test]
fn recall_holds_for_locations_around_three_cities() {
    assert_recall((0..6).map(create_locations));
}

#[test]
fn cosine_recall_holds_on_random_collections() {
    assert_recall([0, 10, 15, 20, 35, 40].map(Scenario::from_seed));
}

#[test]
fn dot_recall_holds_on_random_collections_of_similar_lengths() {
    assert_recall([14, 31, 36, 41].map(Scenario::from_seed));
}

#[test]
fn dot_recall_holds_on_random_collections_with_a_few_long_vectors() {
    assert_recall([9, 16, 24, 29].map(Scenario::from_seed));
}

#[test]
fn euclid_and_manhattan_recall_holds_on_random_collections() {
    assert_recall([27, 32, 42, 13, 18, 43].map(Scenario::from_seed));
}

#[test]
fn recall_holds_for_a_topic_that_the_training_has_not_seen() {
    assert_recall([249, 316, 1025, 1042].map(Scenario::from_seed));
}

#[test]
fn dot_recall_holds_beside_long_vectors_and_weakly_ordered_lists() {
    assert_recall([286, 299, 484].map(Scenario::from_seed));
}

#[test]
fn recall_holds_for_distant_clusters_of_almost_equal_vectors() {
    assert_recall([2050, 3, 6].map(|seed| Scenario {
        seed,
        ..Scenario::from_seed(2050)
    }));
}

#[test]
fn recall_holds_under_a_probe_budget() {
    assert_budgeted_recall(&[10, 27, 9, 249]);
}

#[test]
fn recall_holds_for_unrelated_queries_under_a_probe_budget() {
    assert_budgeted_recall(&[14]);
}

#[test]
fn recall_holds_for_a_lazy_filter_on_an_untrained_topic_under_a_probe_budget() {
    assert_budgeted_recall(&[316]);
}

#[test]
#[ignore = "takes about 10 s for each seed in RECALL_SEEDS"]
fn recall_holds_for_the_given_seeds() {
    let seeds = std::env::var("RECALL_SEEDS").expect("RECALL_SEEDS must list the seeds");
    let parse_seed = |seed: &str| seed.parse().expect("a seed must be an integer");
    assert_recall(
        seeds
            .split_whitespace()
            .map(parse_seed)
            .map(Scenario::from_seed),
    );
}
