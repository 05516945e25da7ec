//! Searches that read a shard several times, beside writes that are atomic per shard.

use std::{cell::Cell, time::Duration};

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
    cluster
        .retry_request(|node| async move {
            let mut request = create_collection_request(shard_count, 1);
            request.vectors.get_mut("").unwrap().dimension = DIMENSION;
            node.create_collection(NAME, request).await
        })
        .await;
    cluster
}

fn generate_vector(simulation: &Simulation) -> Vector {
    (0..DIMENSION)
        .map(|_| simulation.generate_in_range(-1.0..1.0))
        .collect()
}

fn generate_upsert(simulation: &Simulation, keys: &[u64]) -> WriteRequest {
    let points = keys.iter().map(|&key| Point {
        id: PointId::Integer(key),
        vectors: [(VectorName::new(), generate_vector(simulation))].into(),
        payload: Payload::default(),
    });
    WriteRequest::Upsert(points.collect())
}

async fn write_points(cluster: &TestCluster, request: WriteRequest) {
    let host = cluster.get_host(0);
    let write = host.run_request(|node| async move { node.write_points(NAME, request).await });
    write.await.unwrap();
}

/// Repeats `writes`, each of which changes all points. Returns the hit count of each search.
async fn check_searches(
    simulation: &Simulation,
    cluster: &TestCluster,
    writes: &[WriteRequest],
    create_query: impl Fn(Vector) -> QueryRequest,
) -> Vec<usize> {
    let (collection, is_finished) = (cluster.get_collection(NAME), Cell::new(false));
    let repeat_writes = async {
        for request in writes.iter().cycle().take_while(|_| !is_finished.get()) {
            write_points(cluster, request.clone()).await;
        }
    };
    let mut hit_counts = Vec::new();
    let repeat_searches = async {
        for host in cluster.list_hosts().iter().cycle().take(SEARCH_COUNT) {
            let requests = vec![create_query(generate_vector(simulation))];
            let query =
                host.run_request(|node| async move { node.query_points(NAME, requests).await });
            let hits = query.await.unwrap().remove(0);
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
            hit_counts.push(hits.len());
        }
        is_finished.set(true);
    };
    tokio::join!(repeat_writes, repeat_searches);
    hit_counts
}

async fn check_searches_beside_updates(
    simulation: &Simulation,
    cluster: &TestCluster,
    keys: &[u64],
    create_query: impl Fn(Vector) -> QueryRequest,
) {
    write_points(cluster, generate_upsert(simulation, keys)).await;
    // A large collection trains its codebook meanwhile.
    sleep(Duration::from_secs(20)).await;
    let limit = create_query(generate_vector(simulation)).limit;
    let writes = [create_write_request(keys, Write::Update(1))];
    let hit_counts = check_searches(simulation, cluster, &writes, create_query).await;
    assert_eq!(hit_counts, [limit; SEARCH_COUNT]);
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
            let collection = cluster.get_collection(NAME);
            let keys = (0..100).filter(|&key| {
                collection.route_point(PointId::Integer(key)).key.shard_id == ShardId(0)
            });
            let create_query = |vector| QueryRequest {
                effort,
                ..QueryRequest::new(QueryTarget::from_vector(vector), 10)
            };
            check_searches_beside_updates(&simulation, &cluster, &keys.collect_vec(), create_query)
                .await;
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
fn page_of_coalesced_searches_is_atomic() {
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

#[test]
fn page_has_all_or_none_of_an_insertion() {
    run_simulation(1, async |simulation| {
        let (cluster, keys) = (
            start_cluster(&simulation, 3, 1).await,
            Vec::from_iter(0..30),
        );
        let writes = [
            generate_upsert(&simulation, &keys),
            create_write_request(&keys, Write::Delete),
        ];
        let hit_counts = check_searches(&simulation, &cluster, &writes, create_example_query).await;
        assert_eq!(
            hit_counts.into_iter().sorted().dedup().collect_vec(),
            [0, 30]
        );
    });
}
