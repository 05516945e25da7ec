//! Searches that read a shard several times, beside writes that are atomic per shard.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use itertools::Itertools;
use liveshard_fault_tests::{TestCluster, create_collection_request, create_write_request};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::sleep;

const NAME: &str = "products";
const DIMENSION: usize = 64;
const SEARCH_COUNT: usize = 100;

async fn start_cluster(
    simulation: &Simulation,
    host_count: usize,
    shard_count: u32,
) -> TestCluster {
    let cluster = TestCluster::start(simulation, host_count).await;
    create_collection(&cluster, shard_count).await;
    cluster
}

async fn create_collection(cluster: &TestCluster, shard_count: u32) {
    cluster
        .retry_request(|node| async move {
            let mut request = create_collection_request(shard_count, 1);
            request.vectors.get_mut("").unwrap().dimension = DIMENSION;
            node.create_collection(NAME, request).await
        })
        .await;
}

fn generate_vector(simulation: &Simulation) -> Vector {
    (0..DIMENSION)
        .map(|_| simulation.generate_in_range(-1.0..1.0))
        .collect()
}

fn list_first_global_shard_ids(cluster: &TestCluster, key_count: usize) -> Vec<u64> {
    let collection = cluster.get_collection(NAME);
    let keys = (0..)
        .filter(|&key| collection.route_point(PointId::Integer(key)).key.shard_id == ShardId(0));
    keys.take(key_count).collect()
}

fn create_upsert(keys: &[u64], create_vector: impl Fn() -> Vector) -> WriteRequest {
    let points = keys.iter().map(|&key| Point {
        id: PointId::Integer(key),
        vectors: [(VectorName::new(), create_vector())].into(),
        payload: Payload::default(),
    });
    WriteRequest::Upsert(points.collect())
}

async fn write_points(cluster: &TestCluster, request: WriteRequest) {
    let host = cluster.get_host(0);
    let write = host.run_request(|node| async move { node.write_points(NAME, request).await });
    write.await.unwrap();
}

/// Repeats `writes` meanwhile.
async fn run_searches(
    simulation: &Simulation,
    cluster: &TestCluster,
    writes: &[WriteRequest],
    create_query: impl Fn(Vector) -> QueryRequest,
) -> Vec<Vec<ScoredRecord>> {
    let is_finished = Cell::new(false);
    let repeat_writes = async {
        for request in writes.iter().cycle().take_while(|_| !is_finished.get()) {
            write_points(cluster, request.clone()).await;
        }
    };
    let mut results = Vec::new();
    let repeat_searches = async {
        for host in cluster.list_hosts().iter().cycle().take(SEARCH_COUNT) {
            let requests = vec![create_query(generate_vector(simulation))];
            let query =
                host.run_request(|node| async move { node.query_points(NAME, requests).await });
            results.push(query.await.unwrap().remove(0));
        }
        is_finished.set(true);
    };
    tokio::join!(repeat_writes, repeat_searches);
    results
}

async fn check_searches_beside_updates(
    simulation: &Simulation,
    cluster: &TestCluster,
    keys: &[u64],
    create_query: impl Fn(Vector) -> QueryRequest,
) {
    write_points(cluster, create_upsert(keys, || generate_vector(simulation))).await;
    // A large collection trains its codebook meanwhile.
    sleep(Duration::from_secs(20)).await;
    let limit = create_query(generate_vector(simulation)).limit;
    let writes = [create_write_request(keys, Write::Update(1))];
    let collection = cluster.get_collection(NAME);
    for hits in run_searches(simulation, cluster, &writes, create_query).await {
        let versions = hits.iter().map(|ScoredRecord { record, .. }| {
            (
                collection.route_point(record.id).key.shard_id,
                record.version,
            )
        });
        let versions = versions.sorted().dedup().collect_vec();
        assert!(
            versions.iter().map(|(shard_id, _)| shard_id).all_unique(),
            "G2: a shard has hits of several versions: {versions:?}"
        );
        assert_eq!(hits.len(), limit);
    }
}

fn create_example_query(vector: Vector) -> QueryRequest {
    let examples = Examples {
        scoring: ExampleScoring::SumScores,
        target: None,
        positive: vec![VectorInput::Vector(vector)],
        negative: Vec::new(),
    };
    QueryRequest::new(QueryTarget::Examples(examples), 30)
}

#[test]
fn search_that_is_repeated_without_reduced_limits_is_atomic() {
    for effort in [SearchEffort::Default, SearchEffort::Exact] {
        run_simulation(1, async move |simulation| {
            let cluster = start_cluster(&simulation, 3, 3).await;
            let keys = list_first_global_shard_ids(&cluster, 30);
            let create_query = |vector| QueryRequest {
                effort,
                ..QueryRequest::new(QueryTarget::from_vector(vector), 10)
            };
            check_searches_beside_updates(&simulation, &cluster, &keys, create_query).await;
        });
    }
}

#[test]
fn large_page_with_records_is_atomic() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3, 1).await;
        let create_query = |vector| QueryRequest {
            effort: SearchEffort::Scaled(1),
            projection: Projection::from_vector_name(""),
            ..QueryRequest::new(QueryTarget::from_vector(vector), 101)
        };
        check_searches_beside_updates(
            &simulation,
            &cluster,
            &Vec::from_iter(0..2400),
            create_query,
        )
        .await;
    });
}

#[test]
fn page_of_wide_searches_is_atomic() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 9, 9).await;
        let create_query = |vector| QueryRequest::new(QueryTarget::from_vector(vector), 30);
        check_searches_beside_updates(&simulation, &cluster, &Vec::from_iter(0..100), create_query)
            .await;
    });
}

#[test]
fn page_of_example_searches_is_atomic() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3, 1).await;
        check_searches_beside_updates(
            &simulation,
            &cluster,
            &Vec::from_iter(0..30),
            create_example_query,
        )
        .await;
    });
}

/// Inserts and deletes 30 points of one shard beside `static_count` others. All have one vector, so they
/// rank by id.
fn check_searches_beside_insertions(
    host_count: usize,
    static_count: usize,
    create_query: fn(Vector) -> QueryRequest,
) {
    run_simulation(1, async move |simulation| {
        let cluster = start_cluster(&simulation, host_count, host_count as u32).await;
        let (keys, vector) = (
            list_first_global_shard_ids(&cluster, 30 + static_count),
            generate_vector(&simulation),
        );
        let (keys, static_keys) = keys.split_at(30);
        if static_count > 0 {
            write_points(&cluster, create_upsert(static_keys, || vector.clone())).await;
        }
        let writes = [
            create_upsert(keys, || vector.clone()),
            create_write_request(keys, Write::Delete),
        ];
        let query = create_query(vector);
        let expected = [[keys, static_keys].concat(), static_keys.to_vec()].map(|keys| {
            let ids = keys.into_iter().map(PointId::Integer);
            ids.skip(query.offset).take(query.limit).collect_vec()
        });
        let results = run_searches(&simulation, &cluster, &writes, |_| query.clone()).await;
        let pages = results
            .iter()
            .map(|hits| hits.iter().map(|hit| hit.record.id).collect());
        assert_eq!(BTreeSet::from_iter(pages), expected.into());
    });
}

#[test]
fn page_has_all_or_none_of_an_insertion() {
    check_searches_beside_insertions(3, 0, create_example_query);
    check_searches_beside_insertions(3, 30, create_example_query);
}

#[test]
fn page_with_a_threshold_has_all_or_none_of_an_insertion() {
    check_searches_beside_insertions(3, 0, |vector| QueryRequest {
        score_threshold: Some(-1.0),
        ..create_example_query(vector)
    });
}

#[test]
fn offset_counts_all_or_none_of_an_insertion() {
    check_searches_beside_insertions(3, 30, |vector| QueryRequest {
        offset: 10,
        limit: 10,
        ..create_example_query(vector)
    });
}

#[test]
fn repeated_search_has_all_or_none_of_an_insertion() {
    check_searches_beside_insertions(3, 30, |vector| {
        QueryRequest::new(QueryTarget::from_vector(vector), 10)
    });
}

#[test]
fn wide_searches_have_all_or_none_of_an_insertion() {
    check_searches_beside_insertions(9, 30, |vector| {
        QueryRequest::new(QueryTarget::from_vector(vector), 30)
    });
}

/// Holds each read of the only populated shard after it has loaded its view, and updates all points
/// meanwhile. Those 30 points exceed the reduced limits of the depths 10 and 30, but not that of 100.
async fn count_reads_between_updates(simulation: &Simulation, limit: usize) -> usize {
    let cluster = TestCluster::start(simulation, 3).await;
    create_collection(&cluster, 3).await;
    let keys = list_first_global_shard_ids(&cluster, 30);
    let upsert = create_upsert(&keys, || generate_vector(simulation));
    write_points(&cluster, upsert).await;
    // A read starts again while any shard is not ready.
    cluster
        .retry_request(|node| async move { node.count_points(NAME, Filter::default()).await })
        .await;
    let shard = cluster.get_collection(NAME).shards[0].clone();
    let mut hosts = cluster.list_hosts().into_iter();
    let host = hosts
        .find(|host| shard.find_member(host.get_node_id()).is_some())
        .unwrap();

    let target = QueryTarget::from_vector(generate_vector(simulation));
    let requests = vec![QueryRequest::new(target, limit)];
    let query = host.run_request(|node| async move { node.query_points(NAME, requests).await });
    let mut read_count = 0;
    let update_during_reads = async {
        loop {
            let failpoint = (host.machine.get_failpoints()).hold_failpoint("node.read_views");
            failpoint.wait_for_hits(1).await;
            write_points(&cluster, create_write_request(&keys, Write::Update(1))).await;
            read_count += failpoint.get_hit_count() as usize;
        }
    };
    let hits = tokio::select! {
        biased;
        () = update_during_reads => unreachable!("the loop does not end"),
        results = query => results.unwrap().remove(0),
    };
    assert_eq!(hits.len(), limit.min(keys.len()));
    assert!(hits.iter().map(|hit| hit.record.id).all_unique());
    assert!(hits.iter().map(|hit| hit.record.version).all_equal());
    read_count
}

#[test]
fn page_with_a_repetition_takes_at_most_two_reads() {
    for limit in [12, 10, 30, 40] {
        run_simulation(1, async move |simulation| {
            let read_count = count_reads_between_updates(&simulation, limit).await;
            assert!(
                (1..=2).contains(&read_count),
                "{read_count} reads for limit {limit}"
            );
        });
    }
}
