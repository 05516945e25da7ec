//! The calibration and publication of probe budgets, with several groups of shards.

use std::{ops::Range, time::Duration};

use liveshard_fault_tests::{TestCluster, create_collection_request};
use liveshard_model::{
    ClusterVersion, CollectionStatus, Condition, CreateCollection, Distance, Filter, MatchValue,
    Payload, Point, PointChange, PointId, PointSelector, Predicate, ProbeBudget, ProbeRound,
    QueryRequest, QueryTarget, SearchEffort, Service, Vector, VectorInput, VectorName,
    VectorParams, WriteRequest,
};
use liveshard_shard_map::ProbeBudgets;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use liveshard_storage::StorageOptions;
use tokio::time::{sleep, timeout};

const COLLECTION: &str = "products";
const POINT_COUNT: u64 = 40_000;
const DIMENSION: usize = 64;
const QUERY_COUNT: u64 = 120;
/// Includes a calibration and the checks after it.
const CALIBRATION_INTERVAL: Duration = Duration::from_secs(200);

/// Returns uniform coordinates between -1 and 1.
fn generate_coordinates(seed: u64) -> impl Iterator<Item = f32> {
    (0..DIMENSION as u64).map(move |axis| {
        let hash = PointId::Integer(seed * DIMENSION as u64 + axis).compute_hash();
        (hash % 2001) as f32 / 1000.0 - 1.0
    })
}

/// Returns a vector of one of 400 clusters.
fn generate_vector(id: u64) -> Vector {
    let pairs = generate_coordinates(id % 400).zip(generate_coordinates(400 + id));
    pairs.map(|(center, noise)| center + 1.15 * noise).collect()
}

/// It is farther from its cluster than the stored vectors, so its neighbors are in several.
fn generate_hard_query(index: u64) -> Vector {
    let noise = generate_coordinates(10 * POINT_COUNT + index);
    let pairs = generate_coordinates(index % 400).zip(noise);
    pairs.map(|(center, noise)| center + 1.7 * noise).collect()
}

async fn write_points(cluster: &TestCluster, request: WriteRequest) {
    let host = cluster.get_host(0);
    let response =
        host.run_request(|node| async move { node.write_points(COLLECTION, request).await });
    response.await.unwrap();
}

async fn upsert_points(cluster: &TestCluster, ids: Range<u64>) {
    let points = ids.map(|id| Point {
        id: PointId::Integer(id),
        vectors: [(VectorName::new(), generate_vector(id))].into(),
        payload: Payload::default(),
    });
    write_points(cluster, WriteRequest::Upsert(points.collect())).await;
}

async fn start_empty_cluster(
    simulation: &Simulation,
    version: ClusterVersion,
    distance: Distance,
) -> TestCluster {
    let cluster = TestCluster::start_with_options(simulation, 3, move |options| {
        options.storage = StorageOptions::default();
        options.cluster.max_cluster_version = version;
        options.codebooks.min_budgeted_vector_count = POINT_COUNT;
    });
    let cluster = cluster.await;
    let params = VectorParams::from_dense(DIMENSION, distance);
    let creation = cluster.retry_request(|node| async move {
        let request = CreateCollection {
            vectors: [(VectorName::new(), params)].into(),
            ..create_collection_request(3, 2)
        };
        node.create_collection(COLLECTION, request).await
    });
    creation.await;
    cluster
}

async fn start_cluster(simulation: &Simulation, version: ClusterVersion) -> TestCluster {
    let cluster = start_empty_cluster(simulation, version, Distance::Cosine).await;
    for start in (0..POINT_COUNT).step_by(500) {
        upsert_points(&cluster, start..start + 500).await;
    }
    cluster
}

fn get_budgets(cluster: &TestCluster) -> Option<ProbeBudgets> {
    cluster
        .get_collection(COLLECTION)
        .probe_budgets
        .get("")
        .copied()
}

async fn search_hard_queries(
    cluster: &TestCluster,
    effort: SearchEffort,
    host_offset: usize,
) -> Vec<Vec<PointId>> {
    search_vectors(cluster, generate_hard_query, effort, host_offset).await
}

/// Returns the hits of each query. `host_offset` changes their coordinators.
async fn search_vectors(
    cluster: &TestCluster,
    generate_query: fn(u64) -> Vector,
    effort: SearchEffort,
    host_offset: usize,
) -> Vec<Vec<PointId>> {
    search_with_filter(
        cluster,
        generate_query,
        effort,
        host_offset,
        &Filter::default(),
    )
    .await
}

async fn search_with_filter(
    cluster: &TestCluster,
    generate_query: fn(u64) -> Vector,
    effort: SearchEffort,
    host_offset: usize,
    filter: &Filter,
) -> Vec<Vec<PointId>> {
    let mut results = Vec::new();
    for index in 0..QUERY_COUNT {
        let target = QueryTarget::Nearest(VectorInput::Vector(generate_query(index)));
        let request = QueryRequest {
            effort,
            filter: filter.clone(),
            ..QueryRequest::new(target, 10)
        };
        let host = cluster.get_host((host_offset + index as usize) % 3);
        let response = host
            .run_request(|node| async move { node.query_points(COLLECTION, vec![request]).await });
        let hits = response.await.unwrap().remove(0);
        results.push(hits.iter().map(|hit| hit.record.id).collect());
    }
    results
}

fn compute_recall(results: &[Vec<PointId>], expected_results: &[Vec<PointId>]) -> f32 {
    let count_found = |(ids, expected_ids): (&Vec<PointId>, &Vec<PointId>)| {
        ids.iter().filter(|id| expected_ids.contains(id)).count()
    };
    let found_count: usize = results.iter().zip(expected_results).map(count_found).sum();
    found_count as f32 / (10 * results.len()) as f32
}

async fn wait_until_green(cluster: &TestCluster) {
    let get_status = async || {
        let host = cluster.get_host(0);
        let info =
            host.run_request(|node| async move { node.get_collection_info(COLLECTION).await });
        info.await.unwrap().status
    };
    let poll_status = async {
        while get_status().await != CollectionStatus::Green {
            sleep(Duration::from_millis(20)).await;
        }
    };
    (timeout(Duration::from_secs(120), poll_status).await).unwrap();
}

async fn get_estimated_recall(cluster: &TestCluster) -> f32 {
    let host = cluster.get_host(1);
    let info = host.run_request(|node| async move { node.get_collection_info(COLLECTION).await });
    info.await.unwrap().estimated_recalls[""]
}

/// Has the trainer sample only stored vectors, and calibrate a budget on them.
async fn calibrate_on_easy_queries(cluster: &TestCluster) {
    for _ in 0..3 {
        search_vectors(cluster, generate_vector, SearchEffort::Default, 0).await;
        sleep(CALIBRATION_INTERVAL / 4).await;
    }
    sleep(CALIBRATION_INTERVAL).await;
}

/// Writes some points, and returns the unfiltered list count that this publishes.
async fn publish_next_budget(cluster: &TestCluster) -> u32 {
    let old_budgets = get_budgets(cluster);
    upsert_points(cluster, 0..20).await;
    wait_until(Duration::from_secs(10), || {
        get_budgets(cluster) != old_budgets
    })
    .await;
    sleep(Duration::from_secs(1)).await;
    get_budgets(cluster).unwrap().list_counts[0]
}

async fn set_budgets(cluster: &TestCluster, update_list_counts: impl FnOnce(&mut [u32])) {
    let mut budgets = get_budgets(cluster).unwrap();
    update_list_counts(&mut budgets.list_counts);
    let command = (cluster.get_collection(COLLECTION)).build_budget_command("", Some(budgets));
    let host = cluster.get_host(0);
    let request =
        host.run_request(async |node| node.get_cluster().unwrap().submit_command(command).await);
    request.await.unwrap();
    sleep(Duration::from_secs(1)).await;
}

async fn upgrade_to_version_5(cluster: &TestCluster) {
    for host in cluster.list_hosts() {
        host.update_options(|options| options.cluster.max_cluster_version = ClusterVersion::V5);
        host.restart_process();
        wait_until(Duration::from_secs(60), || host.is_ready()).await;
    }
    let is_upgraded =
        || cluster.get_host(0).load_map().unwrap().cluster_version == ClusterVersion::V5;
    wait_until(Duration::from_secs(60), is_upgraded).await;
    wait_until_green(cluster).await;
}

#[test]
fn first_budget_serves_hard_queries_without_a_write() {
    for seed in 1..=2 {
        run_simulation(seed, async |simulation| {
            let cluster = start_cluster(&simulation, ClusterVersion::LATEST).await;
            wait_until(Duration::from_secs(120), || get_budgets(&cluster).is_some()).await;
            let expected_results = search_hard_queries(&cluster, SearchEffort::Exact, 0).await;
            let results = search_hard_queries(&cluster, SearchEffort::Default, 0).await;
            let recall = compute_recall(&results, &expected_results);
            assert!(recall >= 0.965, "recall@10 is {recall}");
        });
    }
}

#[test]
fn long_vectors_do_not_lower_the_first_budget_of_filters() {
    run_simulation(1, async |simulation| {
        let cluster = start_empty_cluster(&simulation, ClusterVersion::LATEST, Distance::Dot).await;
        for start in (0..POINT_COUNT).step_by(500) {
            let points = (start..start + 500).map(|id| {
                let length = if id % 97 == 0 {
                    8.0
                } else {
                    1.0 + (id % 7) as f32 / 7.0
                };
                let vector = generate_vector(id)
                    .iter()
                    .map(|value| length * value)
                    .collect();
                Point {
                    id: PointId::Integer(id),
                    vectors: [(VectorName::new(), vector)].into(),
                    payload: Payload::default(),
                }
            });
            write_points(&cluster, WriteRequest::Upsert(points.collect())).await;
        }
        wait_until_green(&cluster).await;
        let [unfiltered_count, filtered_count] = get_budgets(&cluster).unwrap().list_counts;
        assert!(
            unfiltered_count < 96 && filtered_count >= 192,
            "the budgets are {unfiltered_count} and {filtered_count}"
        );
    });
}

#[test]
fn lowered_budget_serves_hard_queries_without_a_write() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::LATEST).await;
        wait_until_green(&cluster).await;
        let first_counts = get_budgets(&cluster).unwrap().list_counts;
        let filter = Filter {
            must_not: vec![Condition::HasId([PointId::Integer(0)].into())],
            ..Filter::default()
        };
        search_with_filter(&cluster, generate_vector, SearchEffort::Default, 0, &filter).await;
        calibrate_on_easy_queries(&cluster).await;
        let count = publish_next_budget(&cluster).await;
        assert!(
            2 * count <= first_counts[0],
            "{first_counts:?} became {count}"
        );

        let expected_results = search_hard_queries(&cluster, SearchEffort::Exact, 0).await;
        let results = search_hard_queries(&cluster, SearchEffort::Default, 0).await;
        let recall = compute_recall(&results, &expected_results);
        assert!(recall >= 0.96, "recall@10 is {recall} with {count} lists");
        let filtered_count = get_budgets(&cluster).unwrap().list_counts[1];
        assert!(
            filtered_count >= 48,
            "easy filters lowered the budget to {filtered_count}"
        );
    });
}

#[test]
fn budget_of_version_4_is_compensated_and_then_replaced_without_a_write() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::V4).await;
        wait_until_green(&cluster).await;
        calibrate_on_easy_queries(&cluster).await;
        let lowered_count = publish_next_budget(&cluster).await;
        let collection = cluster.get_collection(COLLECTION);
        let [old_count, compensated_count] = [ClusterVersion::V4, ClusterVersion::V5]
            .map(|version| collection.find_probe_list_count("", &Filter::default(), version));
        assert_eq!(old_count, Some(lowered_count));
        assert_eq!(compensated_count, Some(lowered_count * 5 / 2));

        upgrade_to_version_5(&cluster).await;
        let budgets = get_budgets(&cluster).unwrap();
        assert!(
            budgets.has_difficulty && budgets.list_counts[0] > lowered_count,
            "{lowered_count} became {budgets:?}"
        );
    });
}

#[test]
fn insufficient_budget_rises_by_a_bounded_factor_and_only_with_a_write() {
    check_budget_after_hard_queries(ClusterVersion::LATEST);
}

#[test]
fn hard_queries_raise_the_budget_by_a_bounded_factor_and_only_with_a_write_at_version_4() {
    check_budget_after_hard_queries(ClusterVersion::V4);
}

fn check_budget_after_hard_queries(version: ClusterVersion) {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, version).await;
        wait_until(Duration::from_secs(120), || get_budgets(&cluster).is_some()).await;
        let max_count = get_budgets(&cluster).unwrap().list_counts[0];
        calibrate_on_easy_queries(&cluster).await;
        let mut first_count = publish_next_budget(&cluster).await;
        if version >= ClusterVersion::V5 {
            // No calibrated budget is too low for these queries.
            first_count = 3;
            set_budgets(&cluster, |counts| counts[0] = first_count).await;
        }
        let first_budgets = get_budgets(&cluster);
        let expected_results = search_hard_queries(&cluster, SearchEffort::Exact, 0).await;
        let first_results = search_hard_queries(&cluster, SearchEffort::Default, 0).await;
        let first_recall = compute_recall(&first_results, &expected_results);

        // These searches replace the easy ones in the trainer's sample.
        for host_offset in 1..=3 {
            sleep(CALIBRATION_INTERVAL).await;
            let results = search_hard_queries(&cluster, SearchEffort::Default, host_offset).await;
            assert_eq!(results, first_results);
        }
        sleep(CALIBRATION_INTERVAL).await;
        assert_eq!(get_budgets(&cluster), first_budgets);
        let estimate = get_estimated_recall(&cluster).await;
        assert!(
            (estimate - first_recall).abs() < 0.02,
            "the estimate is {estimate} for a recall of {first_recall}"
        );

        let count = publish_next_budget(&cluster).await;
        // A calibrated `first_count` is at least the budget of stored vectors, and the largest is 6 times that.
        assert!(
            first_count < count && count <= max_count.min(6 * first_count),
            "{max_count} became {first_count}, and then {count}"
        );
        let results = search_hard_queries(&cluster, SearchEffort::Default, 0).await;
        let search_with_budget = |list_count, round| {
            let effort = SearchEffort::Budgeted(100, ProbeBudget { list_count, round });
            search_hard_queries(&cluster, effort, 0)
        };
        assert_ne!(results, first_results);
        assert_eq!(results, search_with_budget(count, ProbeRound::All).await);
        // The recall of all rounds is not monotonic in the budget, but that of the first round is.
        let mut recalls = Vec::new();
        for list_count in [first_count, count] {
            let results = search_with_budget(list_count, ProbeRound::First).await;
            recalls.push(compute_recall(&results, &expected_results));
        }
        let recall = compute_recall(&results, &expected_results);
        assert!(
            recalls[0] < 0.935 && recalls[1] > recalls[0] + 0.02,
            "the first round's recall went through {recalls:?}"
        );
        assert!(
            recall > first_recall && recall >= 0.965,
            "the recall went from {first_recall} to {recall}"
        );

        let ids = (0..POINT_COUNT * 3 / 5).map(PointId::Integer);
        write_points(
            &cluster,
            WriteRequest::Change {
                selector: PointSelector::Ids(ids.collect()),
                change: PointChange::Delete,
            },
        )
        .await;
        wait_until(Duration::from_secs(60), || get_budgets(&cluster).is_none()).await;
    });
}

#[test]
fn results_do_not_change_once_the_collection_is_green() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::V4).await;
        wait_until_green(&cluster).await;
        let collection = cluster.get_collection(COLLECTION);
        let budgets = get_budgets(&cluster).expect("a green collection has its budget");
        assert_eq!(budgets.codebook_hash, collection.codebooks[""].hash);
        let results = search_hard_queries(&cluster, SearchEffort::Default, 0).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(
            search_hard_queries(&cluster, SearchEffort::Default, 1).await,
            results
        );
    });
}

#[test]
fn results_do_not_change_after_the_write_that_publishes_a_budget() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::LATEST).await;
        wait_until_green(&cluster).await;
        let first_budgets = get_budgets(&cluster);
        calibrate_on_easy_queries(&cluster).await;
        assert_eq!(get_budgets(&cluster), first_budgets);

        upsert_points(&cluster, POINT_COUNT..POINT_COUNT + 1).await;
        let results = search_hard_queries(&cluster, SearchEffort::Default, 0).await;
        sleep(Duration::from_secs(60)).await;
        assert_ne!(get_budgets(&cluster), first_budgets);
        assert_eq!(
            search_hard_queries(&cluster, SearchEffort::Default, 0).await,
            results
        );
    });
}

/// See `journal/bugs/upgrades/pages-at-a-version-rise.md`.
async fn assert_stable_pages(cluster: &TestCluster, event: impl Future<Output = ()>) {
    let fetch_pages = async || {
        let mut pages = Vec::new();
        for index in 0..QUERY_COUNT {
            let target = QueryTarget::Nearest(VectorInput::Vector(generate_hard_query(index)));
            let request = QueryRequest {
                offset: 90,
                ..QueryRequest::new(target, 10)
            };
            let host = cluster.get_host(0);
            let response =
                host.run_request(async |node| node.query_points(COLLECTION, vec![request]).await);
            let hits = response.await.unwrap().remove(0);
            pages.push(Vec::from_iter(hits.iter().map(|hit| hit.record.id)));
        }
        pages
    };
    let first_pages = fetch_pages().await;
    event.await;
    let changed_count = (fetch_pages().await.iter().zip(&first_pages))
        .filter(|(page, first_page)| page != first_page)
        .count();
    assert!(
        changed_count == 0,
        "{changed_count} pages have shifted without a write"
    );
}

#[test]
#[should_panic(expected = "pages have shifted")]
fn pages_are_stable_while_the_collection_is_yellow() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::LATEST).await;
        assert_stable_pages(&cluster, wait_until_green(&cluster)).await;
    });
}

#[test]
#[should_panic(expected = "pages have shifted")]
fn pages_are_stable_when_the_cluster_version_rises() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::V4).await;
        wait_until_green(&cluster).await;
        assert_stable_pages(&cluster, upgrade_to_version_5(&cluster)).await;
    });
}

#[test]
#[should_panic(expected = "the estimate omits the filter")]
fn estimated_recall_covers_filters_without_an_index() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::LATEST).await;
        wait_until_green(&cluster).await;
        let filter = Filter {
            must_not: vec![Condition::Field {
                key: "category".parse().unwrap(),
                predicate: Predicate::MatchAny([MatchValue::Integer(1)].into()),
            }],
            ..Filter::default()
        };
        let search = |effort| search_with_filter(&cluster, generate_hard_query, effort, 0, &filter);
        let expected_results = search(SearchEffort::Exact).await;
        // The calibrated budget is sufficient for these queries.
        set_budgets(&cluster, |counts| counts.fill(1)).await;
        let mut recall = 0.0;
        for _ in 0..3 {
            recall = compute_recall(&search(SearchEffort::Default).await, &expected_results);
            sleep(CALIBRATION_INTERVAL).await;
        }
        let estimate = get_estimated_recall(&cluster).await;
        assert!(
            estimate < recall + 0.01,
            "the estimate omits the filter: {estimate} for a recall of {recall}"
        );
    });
}

#[test]
fn cluster_version_3_has_no_budget() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, ClusterVersion::V3).await;
        sleep(Duration::from_secs(60)).await;
        assert_eq!(get_budgets(&cluster), None);
        assert!(get_estimated_recall(&cluster).await >= 0.95);
    });
}
