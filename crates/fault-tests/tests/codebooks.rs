//! Retraining and the recall estimate, after all vectors are overwritten.

use std::{ops::RangeInclusive, time::Duration};

use liveshard_fault_tests::{TestCluster, create_collection_request};
use liveshard_model::{
    ContentHash, CreateCollection, Distance, Payload, Point, PointId, Service, Vector, VectorName,
    VectorParams, WriteRequest,
};
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::sleep;

const COLLECTION: &str = "products";
const POINT_COUNT: u64 = 2400;
const DIMENSION: usize = 64;

async fn start_cluster(simulation: &Simulation, distance: Distance) -> TestCluster {
    let cluster = TestCluster::start(simulation, 3).await;
    let params = VectorParams {
        dimension: DIMENSION,
        distance,
    };
    cluster
        .retry_request(|node| async move {
            let request = CreateCollection {
                vectors: [(VectorName::new(), params)].into(),
                ..create_collection_request(2, 2)
            };
            node.create_collection(COLLECTION, request).await
        })
        .await;
    cluster
}

/// Overwrites all points, and returns the codebook after `delay`.
async fn replace_vectors(
    cluster: &TestCluster,
    delay: Duration,
    create_vector: impl Fn(u64) -> Vector,
) -> ContentHash {
    let points = Vec::from_iter((0..POINT_COUNT).map(|id| Point {
        id: PointId::Integer(id),
        vectors: [(VectorName::new(), create_vector(id))].into(),
        payload: Payload::default(),
    }));
    let request = WriteRequest::Upsert(points);
    (cluster
        .get_host(0)
        .run_request(|node| async move { node.write_points(COLLECTION, request).await }))
    .await
    .unwrap();
    sleep(delay).await;
    get_codebook_hash(cluster)
}

fn get_codebook_hash(cluster: &TestCluster) -> ContentHash {
    cluster.get_collection(COLLECTION).codebooks[""].hash
}

async fn assert_estimates(cluster: &TestCluster, expected_range: RangeInclusive<f32>) {
    for host in cluster.list_hosts() {
        let info =
            host.run_request(|node| async move { node.get_collection_info(COLLECTION).await });
        let recall = info.await.unwrap().estimated_recalls[""];
        assert!(
            expected_range.contains(&recall),
            "host {} reports {recall}, expected {expected_range:?}",
            host.index
        );
    }
}

#[test]
fn a_change_of_scale_in_either_direction_causes_one_training() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, Distance::Euclid).await;
        let mut hashes = Vec::new();
        for scale in [1.0, 1.0, 1e-4, 1e-4, 1.0, 1.0] {
            let create_vector = |_| {
                (0..DIMENSION)
                    .map(|_| simulation.generate_in_range(-scale..scale))
                    .collect()
            };
            hashes.push(replace_vectors(&cluster, Duration::from_secs(20), create_vector).await);
        }
        let changes = Vec::from_iter(hashes.windows(2).map(|pair| pair[0] != pair[1]));
        assert_eq!(changes, [false, true, false, true, false]);
    });
}

/// The new vectors are as near to their centroids as the old ones, but half of them differ from
/// their center in only two coordinates. The Euclidean order of the codes is wrong for those.
/// Searches correct for that, so a failpoint supplies the missed neighbors.
#[test]
fn a_fall_of_recall_without_drift_is_reported_and_causes_a_training() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, Distance::Manhattan).await;
        let create_signs = |seed| {
            let bits = PointId::Integer(seed).compute_hash();
            (0..DIMENSION).map(move |axis| if bits >> axis & 1 == 1 { 1.0 } else { -1.0 })
        };
        let create_vector = |id: u64, deviation: f32| -> Vec<f32> {
            let signs = create_signs(id / 2 % 15).zip(create_signs(POINT_COUNT + id));
            signs
                .map(|(center, noise)| center + deviation * noise)
                .collect()
        };
        let delay = Duration::from_secs(70);
        let old_hash = replace_vectors(&cluster, delay, |id| create_vector(id, 0.26).into()).await;
        assert_estimates(&cluster, 0.95..=1.0).await;

        let holds = Vec::from_iter(cluster.list_hosts().iter().map(|host| {
            ["node.publish_codebook", "node.miss_neighbors"]
                .map(|name| host.machine.get_failpoints().hold_failpoint(name))
        }));
        replace_vectors(&cluster, delay, |id| {
            let mut vector = create_vector(id, 0.1 * (id % 2) as f32);
            if id % 2 == 0 {
                for _ in 0..2 {
                    vector[simulation.generate_in_range(0..DIMENSION)] *= -1.0;
                }
            }
            vector.into()
        })
        .await;
        assert_estimates(&cluster, 0.0..=0.9).await;

        drop(holds);
        sleep(delay).await;
        assert_ne!(get_codebook_hash(&cluster), old_hash);
        assert_estimates(&cluster, 0.91..=1.0).await;
    });
}
