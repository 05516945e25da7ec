//! Retraining and the recall estimate, after all vectors are overwritten.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use liveshard_fault_tests::{TestCluster, Workload, create_collection_request};
use liveshard_index::{Codebook, InlineRunner, TrainingSample, train_split_codebook};
use liveshard_model::{
    ClusterVersion, ContentHash, CreateCollection, Distance, Payload, Point, PointId, QueryRequest,
    QueryTarget, SearchEffort, Service, Vector, VectorInput, VectorName, VectorParams,
    WriteRequest,
};
use liveshard_shard_map::{CodebookInfo, Command};
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use liveshard_storage::StorageOptions;
use tokio::time::sleep;

const COLLECTION: &str = "products";
const POINT_COUNT: u64 = 2400;
const DIMENSION: usize = 64;

async fn start_cluster(simulation: &Simulation, distance: Distance) -> TestCluster {
    create_collection(TestCluster::start(simulation, 3).await, distance).await
}

async fn create_collection(cluster: TestCluster, distance: Distance) -> TestCluster {
    let params = VectorParams::from_dense(DIMENSION, distance);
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
    upsert_vectors(cluster, 0..POINT_COUNT, create_vector).await;
    sleep(delay).await;
    get_codebook_hash(cluster)
}

async fn upsert_vectors(
    cluster: &TestCluster,
    ids: Range<u64>,
    create_vector: impl Fn(u64) -> Vector,
) {
    let points = Vec::from_iter(ids.map(|id| Point {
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

/// One of 200 clusters. All vectors with the same `scale` have the same length.
fn generate_clustered_vector(id: u64, scale: f32) -> Vector {
    let [center, first, second] =
        [id % 200, !(2 * id), !(2 * id + 1)].map(|seed| PointId::Integer(seed).compute_hash());
    let bits = center ^ (first & second & first.rotate_left(1));
    let get_value = |axis: usize| if bits >> axis & 1 == 1 { scale } else { -scale };
    // The weights avoid ties between scores.
    (0..DIMENSION)
        .map(|axis| get_value(axis) * (1.0 + axis as f32 / 999.0))
        .collect()
}

/// Returns as soon as the codebook of 40,000 vectors of equal length is published.
async fn start_trained_cluster(simulation: &Simulation) -> TestCluster {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.storage = StorageOptions::default();
    });
    let cluster = create_collection(cluster.await, Distance::Dot).await;
    for start in (0..40_000).step_by(500) {
        upsert_vectors(&cluster, start..start + 500, |id| {
            generate_clustered_vector(id, 1.0)
        })
        .await;
    }
    wait_until(Duration::from_secs(60), || {
        let collection = cluster.get_collection(COLLECTION);
        (collection.codebooks.values()).any(|info| info.trained_vector_count > 20_100)
    })
    .await;
    cluster
}

/// Replaces the collection's codebook by the result of `convert_codebook`, and returns its hash.
async fn publish_codebook(
    cluster: &TestCluster,
    convert_codebook: impl FnOnce(&Codebook) -> Codebook + Send + 'static,
) -> ContentHash {
    let collection = cluster.get_collection(COLLECTION);
    let info = collection.codebooks[""];
    let host = cluster.find_host(info.source_node_id).unwrap();
    let request = host.run_request(async move |node| {
        let store = node.get_storage().unwrap().get_codebook_store();
        let codebook = convert_codebook(store.get_codebook(info.hash).unwrap().get_codebook());
        let stored_codebook = store.save_codebook(codebook.to_bytes()).await?;
        let hash = stored_codebook.get_hash();
        let command = Command::SetCodebook {
            collection_id: collection.id,
            vector_name: VectorName::new(),
            expected_hash: Some(info.hash),
            codebook: CodebookInfo {
                hash,
                byte_count: codebook.to_bytes().len() as u64,
                ..info
            },
        };
        node.get_cluster().unwrap().submit_command(command).await?;
        Ok(hash)
    });
    request.await.unwrap()
}

/// Makes searches miss the vectors that are longer than the sample, as under a codebook of release 0.2.0.
fn disable_length_list(codebook: &Codebook) -> Codebook {
    let mut fields = serde_json::to_value(codebook).unwrap();
    fields["length_thresholds"][0] = f32::MAX.into();
    serde_json::from_value(fields).unwrap()
}

async fn add_long_vectors(cluster: &TestCluster) {
    upsert_vectors(cluster, 40_000..40_200, |id| {
        generate_clustered_vector(id, 3.5)
    })
    .await;
}

async fn measure_recall(cluster: &TestCluster) -> f32 {
    measure_batch_recall(cluster, 0).await
}

/// Covers each cluster of vectors twice. One batch can deviate by 0.1 from the mean recall.
async fn measure_mean_recall(cluster: &TestCluster) -> f32 {
    const BATCH_COUNT: u64 = 8;
    let mut sum = 0.0;
    for batch_index in 0..BATCH_COUNT {
        sum += measure_batch_recall(cluster, batch_index).await;
    }
    sum / BATCH_COUNT as f32
}

/// Compares 50 searches of a client with exact ones.
async fn measure_batch_recall(cluster: &TestCluster, batch_index: u64) -> f32 {
    let first_id = 50_000 + 50 * batch_index;
    let mut results = Vec::new();
    for effort in [SearchEffort::Default, SearchEffort::Exact] {
        let requests = Vec::from_iter((first_id..first_id + 50).map(|id| {
            let query =
                QueryTarget::Nearest(VectorInput::Vector(generate_clustered_vector(id, 1.0)));
            QueryRequest {
                effort,
                ..QueryRequest::new(query, 10)
            }
        }));
        let host = cluster.get_host(0);
        let hits =
            host.run_request(|node| async move { node.query_points(COLLECTION, requests).await });
        results.push(hits.await.unwrap());
    }
    let found_counts = (results[0].iter().zip(&results[1]))
        .map(|(hits, expected)| hits.partition_point(|hit| hit.score >= expected[9].score));
    found_counts.sum::<usize>() as f32 / 500.0
}

/// Requires a recall below `max_recall` and a matching estimate, and then a training that restores both.
async fn check_fall_and_training(cluster: &TestCluster, old_hash: ContentHash, max_recall: f32) {
    let holds = Vec::from_iter(
        (cluster.list_hosts().iter())
            .map(|host| (host.machine.get_failpoints()).hold_failpoint("node.publish_codebook")),
    );
    let delay = Duration::from_secs(70);
    sleep(delay).await;
    let recall = measure_mean_recall(cluster).await;
    assert!(
        recall < max_recall,
        "recall is {recall} under the old codebook"
    );
    assert_estimates(cluster, recall - 0.1..=(recall + 0.1).min(0.9)).await;

    drop(holds);
    sleep(delay).await;
    assert_ne!(get_codebook_hash(cluster), old_hash);
    assert_estimates(cluster, 0.91..=1.0).await;
    let recall = measure_mean_recall(cluster).await;
    assert!(recall >= 0.95, "recall is {recall} under the new codebook");
}

#[test]
fn real_misses_just_after_a_training_are_reported_and_cause_another() {
    run_simulation(1, async |simulation| {
        let cluster = start_trained_cluster(&simulation).await;
        let old_hash = publish_codebook(&cluster, disable_length_list).await;
        add_long_vectors(&cluster).await;
        check_fall_and_training(&cluster, old_hash, 0.9).await;
    });
}

/// Points along the first axis, in the positive direction for an even `id`. Each clustered vector has
/// 1 or -1 there, so its dot product with half of these exceeds that with any clustered vector.
fn generate_axis_vector(id: u64) -> Vector {
    let mut values = vec![0.0; DIMENSION];
    values[0] =
        (2 * DIMENSION + id as usize) as f32 * if id.is_multiple_of(2) { 1.0 } else { -1.0 };
    values.into()
}

/// Half of every query's ten neighbors are overwritten points, in lists that are unrelated to the query.
/// The recall is thus below 0.8 unless 60% of the queries find them anyway, as by a scan. About a third do.
#[test]
fn real_misses_after_overwrites_lower_a_high_estimate_and_cause_a_training() {
    run_simulation(1, async |simulation| {
        let cluster = start_trained_cluster(&simulation).await;
        publish_codebook(&cluster, disable_length_list).await;
        sleep(Duration::from_secs(70)).await;
        assert_estimates(&cluster, 0.95..=1.0).await;
        let old_hash = get_codebook_hash(&cluster);
        upsert_vectors(&cluster, 0..10, generate_axis_vector).await;
        check_fall_and_training(&cluster, old_hash, 0.8).await;
    });
}

#[test]
fn training_with_little_memory_uses_a_smaller_sample_and_keeps_the_recall() {
    const VECTOR_COUNT: u64 = 60_000;
    let [full_bytes, reduced_bytes] = [1 << 30, 8 << 20].map(|available_bytes| {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, 1, |options| {
                options.storage = StorageOptions::default();
            });
            let cluster = create_collection(cluster.await, Distance::Cosine).await;
            let machine = cluster.get_host(0).machine;
            // A codebook of most of the vectors would not be outgrown by the rest.
            let checks = machine
                .get_failpoints()
                .hold_failpoint("node.check_codebooks");
            for start in (0..VECTOR_COUNT).step_by(500) {
                let create_vector = |id| generate_clustered_vector(id, 1.0);
                upsert_vectors(&cluster, start..start + 500, create_vector).await;
            }
            // A node with so little available memory would refuse the upserts.
            machine.set_available_memory_bytes(available_bytes);
            drop(checks);
            wait_until(Duration::from_secs(60), || {
                let collection = cluster.get_collection(COLLECTION);
                (collection.codebooks.values())
                    .any(|info| info.trained_vector_count == VECTOR_COUNT)
            })
            .await;
            sleep(Duration::from_secs(20)).await;
            let recall = measure_recall(&cluster).await;
            assert!(
                recall >= 0.95,
                "recall is {recall} with {available_bytes} bytes"
            );
            cluster.get_collection(COLLECTION).codebooks[""].byte_count
        })
    });
    // The number of lists is limited by the size of the sample.
    assert!(
        reduced_bytes < full_bytes / 10 * 9,
        "the codebook has {reduced_bytes} bytes, and {full_bytes} with a full sample"
    );
}

#[test]
#[should_panic(expected = "all replicas encode their vectors at once")]
fn retraining_leaves_one_replica_with_a_single_codebook() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, COLLECTION, 1, 3).await;
        let hold_failpoints = |name| {
            let hosts = cluster.list_hosts().into_iter();
            Vec::from_iter(hosts.map(|host| host.machine.get_failpoints().hold_failpoint(name)))
        };
        workload.load_static_points(POINT_COUNT).await;
        sleep(Duration::from_secs(30)).await;
        let old_hash = get_codebook_hash(&cluster);
        let publications = hold_failpoints("node.publish_codebook");
        workload.load_static_points(3 * POINT_COUNT).await;
        sleep(Duration::from_secs(30)).await;
        let encodings = hold_failpoints("storage.index_vectors");
        drop(publications);
        sleep(Duration::from_secs(30)).await;
        assert_ne!(get_codebook_hash(&cluster), old_hash);
        assert!(
            encodings.iter().any(|hold| hold.get_hit_count() == 0),
            "all replicas encode their vectors at once"
        );
    });
}

#[test]
fn long_vectors_are_found_without_a_training() {
    run_simulation(1, async |simulation| {
        let cluster = start_trained_cluster(&simulation).await;
        let hash = get_codebook_hash(&cluster);
        add_long_vectors(&cluster).await;
        sleep(Duration::from_secs(70)).await;
        let recall = measure_recall(&cluster).await;
        assert!(recall >= 0.95, "recall is {recall}");
        assert_estimates(&cluster, 0.95..=1.0).await;
        assert_eq!(get_codebook_hash(&cluster), hash);
    });
}

/// Release 0.2.0 trained the stored codebook on the vectors of this test.
#[test]
fn dot_codebook_without_a_length_list_is_replaced_once() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, Distance::Dot).await;
        let delay = Duration::from_secs(70);
        let create_vector = |id: u64| {
            let bits = (id + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            (0..DIMENSION)
                .map(|axis| if bits >> axis & 1 == 1 { 1.0 } else { -1.0 })
                .collect()
        };
        replace_vectors(&cluster, delay, create_vector).await;
        let content = include_bytes!("../../../tests/codebooks/dot-0.2.0");
        let codebook = Codebook::from_bytes(content).unwrap();
        let values = (0..POINT_COUNT).flat_map(|id| create_vector(id).to_vec());
        assert!(!codebook.has_drifted(&Vec::from_iter(values)));
        let old_hash = publish_codebook(&cluster, |_| codebook).await;
        sleep(delay).await;
        let new_hash = get_codebook_hash(&cluster);
        assert_ne!(new_hash, old_hash);
        assert_eq!(
            replace_vectors(&cluster, delay, create_vector).await,
            new_hash
        );
    });
}

#[test]
fn large_collection_is_trained_in_two_levels_only_at_cluster_version_4() {
    for version in [ClusterVersion::V3, ClusterVersion::V4] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, 3, move |options| {
                options.cluster.max_cluster_version = version;
                options.codebooks.min_split_vector_count = 0;
            });
            let cluster = create_collection(cluster.await, Distance::Cosine).await;
            let reads = Vec::from_iter((cluster.list_hosts().iter()).map(|host| {
                host.machine
                    .get_failpoints()
                    .count_hits("node.read_large_sample")
            }));
            let create_vector = |id| generate_clustered_vector(id, 1.0);
            replace_vectors(&cluster, Duration::from_secs(70), create_vector).await;
            let is_split = reads.iter().any(|reads| reads.get_hit_count() > 0);
            assert_eq!(is_split, version == ClusterVersion::V4);
            assert_estimates(&cluster, 0.95..=1.0).await;
        });
    }
}

#[test]
fn either_replica_computes_the_sample_of_a_second_level_while_the_other_is_stalled() {
    for stalled_index in 0..2 {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
                options.codebooks.min_split_vector_count = 0;
            });
            let cluster = create_collection(cluster.await, Distance::Cosine).await;
            let hosts = cluster.list_first_shard_hosts(COLLECTION);
            let batches = Vec::from_iter(hosts.iter().enumerate().map(|(index, host)| {
                let failpoints = host.machine.get_failpoints();
                match index == stalled_index {
                    true => failpoints.hold_failpoint("node.sample_residuals"),
                    false => failpoints.count_hits("node.sample_residuals"),
                }
            }));
            let vector_reads =
                Vec::from_iter((hosts.iter()).map(|host| {
                    (host.machine.get_failpoints()).count_hits("node.read_large_sample")
                }));
            let create_vector = |id| generate_clustered_vector(id, 1.0);
            replace_vectors(&cluster, Duration::from_secs(5), create_vector).await;
            assert!(batches[1 - stalled_index].get_hit_count() > 0);
            assert!(vector_reads.iter().all(|reads| reads.get_hit_count() == 0));
            sleep(Duration::from_secs(70)).await;
            assert_estimates(&cluster, 0.95..=1.0).await;
        });
    }
}

/// Has about 70,000 lists, so their ids exceed 16 bits.
fn train_wide_codebook(params: VectorParams) -> Codebook {
    let next_id = std::cell::Cell::new(100_000);
    let generate_batch = |count: usize| {
        let start = next_id.replace(next_id.get() + count as u64);
        let vectors = (start..next_id.get()).map(|id| generate_clustered_vector(id, 1.0).to_vec());
        Vec::from_iter(vectors).concat()
    };
    let mut sample = TrainingSample::new(params, 100_000_000, 1).for_splitting();
    sample.push_vectors(&generate_batch(sample.get_target_count()));
    let stream_vectors = |count: usize| {
        futures::stream::iter((0..count / 512).map(|_| Ok::<_, ()>(generate_batch(512))))
    };
    let training = train_split_codebook(sample, 120 << 20, stream_vectors, &InlineRunner);
    futures::executor::block_on(training).unwrap()
}

#[test]
fn wide_codebook_requires_version_4_and_serves_searches_across_a_restart() {
    let codebook = train_wide_codebook(VectorParams::from_dense(DIMENSION, Distance::Dot));
    assert!(codebook.get_list_count() > 68_000, "{codebook:?}");
    let content = codebook.to_bytes();
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 1, |options| {
            options.cluster.max_cluster_version = ClusterVersion::V3;
        });
        let host = cluster.await.get_host(0);
        let result = host.run_request(async move |node| {
            let store = node.get_storage().unwrap().get_codebook_store();
            store.save_codebook(content).await.map(drop)
        });
        let error = result.await.unwrap_err().to_string();
        assert!(error.contains("requires cluster version 4"), "{error}");
    });
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, Distance::Dot).await;
        let delay = Duration::from_secs(20);
        replace_vectors(&cluster, delay, |id| generate_clustered_vector(id, 1.0)).await;
        let hash = publish_codebook(&cluster, |_| codebook).await;
        sleep(delay).await;
        upsert_vectors(&cluster, 0..500, |id| {
            generate_clustered_vector(id + 40_000, 1.0)
        })
        .await;
        for _ in 0..2 {
            let recall = measure_recall(&cluster).await;
            assert!(recall >= 0.95, "recall is {recall}");
            assert_eq!(get_codebook_hash(&cluster), hash);
            for host in cluster.list_hosts() {
                host.restart_process();
            }
            sleep(delay).await;
        }
    });
}
