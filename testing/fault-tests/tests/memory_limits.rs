//! Work that does not fit in a node's memory is refused, or waits. The simulator's available memory
//! ignores allocations, so these tests check the account.

use std::{ops::Range, sync::Arc};

use futures::future::{join, join_all};
use liveshard_fault_tests::{
    Host, TestCluster, assert_error_contains, create_collection_request, create_point,
    create_point_with_values, create_write_request,
};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_runtime::{MemoryAccount, MemoryConsumer};
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use liveshard_storage::StorageOptions;
use tokio::time::{Duration, sleep, timeout};

const NAME: &str = "products";
const SMALL_BYTES: u64 = 4 << 20;
const LARGE_BYTES: u64 = 4 << 30;
const BATCH_POINT_COUNT: u64 = 1_000;
const FULL_MEMORY_TEXT: &str = "have reached their limit of its memory";

/// Starts one host per element of `memory_sizes`, and creates a collection of one shard on up to three.
async fn start_cluster(
    simulation: &Simulation,
    memory_sizes: &[u64],
    retention_bytes: u64,
) -> TestCluster {
    let cluster = TestCluster::new(simulation, memory_sizes.len());
    for (host, &byte_count) in cluster.list_hosts().iter().zip(memory_sizes) {
        host.machine.set_available_memory_bytes(byte_count);
    }
    (cluster.start_hosts(|options| {
        options.storage = StorageOptions {
            memtable_budget_bytes: 8 << 20,
            checkpoint_interval_bytes: 1 << 20,
            ..StorageOptions::default()
        };
        options.wal.min_file_bytes = 256 << 10;
        options.wal.max_file_bytes = 1 << 20;
        options.wal.target_total_bytes = 256 << 20;
        options.replication.voter_retention_bytes = retention_bytes;
    }))
    .await;
    let request = create_collection_request(1, memory_sizes.len().min(3) as u32);
    (cluster.get_host(0))
        .run_request(async |node| node.create_collection(NAME, request).await)
        .await
        .unwrap();
    cluster.wait_for_convergence().await;
    cluster
}

fn get_account(host: &Host) -> Arc<MemoryAccount> {
    host.machine.get_runtime().get_memory_account().clone()
}

async fn write_points(host: &Host, request: WriteRequest) -> Result<u64> {
    (host.run_request(async |node| node.write_points(NAME, request).await)).await
}

async fn upsert_points(host: &Host, keys: Range<u64>) -> Result<u64> {
    write_points(
        host,
        WriteRequest::Upsert(keys.map(|key| create_point(key, 0)).collect()),
    )
    .await
}

async fn load_points(host: &Host, point_count: u64) {
    for key in (0..point_count).step_by(BATCH_POINT_COUNT as usize) {
        upsert_points(host, key..key + BATCH_POINT_COUNT)
            .await
            .unwrap();
    }
}

/// Returns the number of points at the first refusal.
async fn fill_memory(host: &Host) -> u64 {
    for key in (0..SMALL_BYTES / 100).step_by(BATCH_POINT_COUNT as usize) {
        sleep(Duration::from_millis(200)).await;
        if let result @ Err(_) = upsert_points(host, key..key + BATCH_POINT_COUNT).await {
            assert_error_contains(result, FULL_MEMORY_TEXT);
            return key;
        }
    }
    panic!("no upsert was refused");
}

async fn count_points(host: &Host) -> Result<u64> {
    (host.run_request(async |node| node.count_points(NAME, Filter::default()).await)).await
}

fn create_payload(byte_count: usize) -> Payload {
    Payload::from_object(&JsonObject::from_iter([(
        "text".into(),
        "x".repeat(byte_count).into(),
    )]))
}

#[test]
fn leader_refuses_the_proposals_that_exceed_its_memory() {
    const PAYLOAD_BYTES: usize = 1 << 20;
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, &[64 << 20; 4], 64 << 20).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let mut coordinators = cluster.list_hosts();
        coordinators.retain(|host| hosts.iter().all(|other| other.index != host.index));
        let hold_writes = |host: &Host| {
            host.machine
                .get_failpoints()
                .hold_failpoint("storage.apply_step")
        };
        let failpoints = Vec::from_iter(hosts.iter().map(hold_writes));
        let upsert_point = |key| {
            let payload = create_payload(PAYLOAD_BYTES);
            write_points(
                &coordinators[0],
                WriteRequest::Upsert(vec![Point {
                    payload,
                    ..create_point(key, 0)
                }]),
            )
        };
        let get_charged_bytes = || {
            let accounts = hosts.iter().map(get_account);
            accounts
                .map(|account| account.get_consumer_bytes(MemoryConsumer::Proposals))
                .max()
                .unwrap()
        };
        let observe_queue = async {
            let mut max_bytes = 0;
            for _ in 0..1_500 {
                sleep(Duration::from_millis(10)).await;
                max_bytes = max_bytes.max(get_charged_bytes());
            }
            drop(failpoints);
            max_bytes
        };
        let (results, max_bytes) = join(join_all((0..40).map(upsert_point)), observe_queue).await;
        assert!((8 << 20..16 << 20).contains(&max_bytes), "{max_bytes}");
        let is_refusal = |result: &&Result<u64>| matches!(result, Err(Error::Overloaded(text)) if text.contains("bytes of memory"));
        assert!(
            results.iter().filter(is_refusal).count() >= 20,
            "{results:?}"
        );
        upsert_point(0).await.unwrap();
        assert_eq!(get_charged_bytes(), 0);
    });
}

#[test]
fn payload_updates_wait_for_flushes_before_their_commit() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, &[LARGE_BYTES], 64 << 20).await;
        let host = cluster.get_host(0);
        upsert_points(&host, 0..500).await.unwrap();
        let failpoint = host
            .machine
            .get_failpoints()
            .hold_failpoint("storage.flush");
        let request = WriteRequest::Change {
            selector: PointSelector::Ids((0..500).map(|key| create_point(key, 0).id).collect()),
            change: PointChange::UpdatePayload(PayloadUpdate::Replace(create_payload(6_000))),
        };
        let read_points = async {
            sleep(Duration::from_secs(3)).await;
            let count = timeout(Duration::from_secs(2), count_points(&host)).await;
            assert_eq!(count, Ok(Ok(500)));
            drop(failpoint);
        };
        let updates = join_all((0..8).map(|_| write_points(&host, request.clone())));
        assert!(join(updates, read_points).await.0.iter().all(Result::is_ok));
    });
}

#[test]
fn full_node_refuses_vectors_that_its_points_lack() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, &[SMALL_BYTES], 64 << 20)
            .await
            .get_host(0);
        let create_empty_point = || Point {
            vectors: Default::default(),
            ..create_point(1 << 40, 0)
        };
        write_points(&host, WriteRequest::Upsert(vec![create_empty_point()]))
            .await
            .unwrap();
        fill_memory(&host).await;
        let create_requests = |key| {
            let points = vec![create_point(key, 1)];
            [
                WriteRequest::Upsert(points.clone()),
                WriteRequest::UpdateVectors {
                    points,
                    filter: None,
                },
            ]
        };
        for request in create_requests(1 << 40) {
            assert_error_contains(write_points(&host, request).await, FULL_MEMORY_TEXT);
        }
        for request in create_requests(0) {
            write_points(&host, request).await.unwrap();
        }
    });
}

#[test]
fn full_voter_refuses_new_points_while_it_is_down() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, &[LARGE_BYTES; 3], 64 << 20).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        hosts[2].machine.set_memory_limit_bytes(SMALL_BYTES);
        let key = fill_memory(&hosts[0]).await;
        hosts[2].machine.kill_process();
        sleep(Duration::from_secs(30)).await;
        assert_error_contains(
            upsert_points(&hosts[0], key..key + 1).await,
            FULL_MEMORY_TEXT,
        );
        upsert_points(&hosts[0], 0..1).await.unwrap();

        hosts[2].machine.set_memory_limit_bytes(LARGE_BYTES);
        hosts[2].restart_process();
        sleep(Duration::from_secs(15)).await;
        upsert_points(&hosts[0], key..key + 1).await.unwrap();
    });
}

/// The returning voter replays the log, or copies a checkpoint if the leader has retained too little.
#[test]
fn returning_voter_loads_missed_points_only_once_they_fit() {
    const POINT_COUNT: u64 = 150_000;
    for retention_bytes in [256 << 20, 1 << 20] {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, &[LARGE_BYTES; 3], retention_bytes).await;
            let hosts = cluster.list_first_shard_hosts(NAME);
            hosts[2].machine.set_memory_limit_bytes(SMALL_BYTES);
            hosts[2].machine.kill_process();
            load_points(&hosts[0], POINT_COUNT).await;
            sleep(Duration::from_secs(30)).await;
            hosts[2].restart_process();
            sleep(Duration::from_secs(60)).await;
            let point_bytes = get_account(&hosts[2]).get_point_bytes();
            let missed_bytes = get_account(&hosts[0]).get_point_bytes();
            assert!(
                point_bytes < 12 << 20 && missed_bytes > 16 << 20,
                "{point_bytes} of {missed_bytes}"
            );
            assert_eq!(count_points(&hosts[0]).await, Ok(POINT_COUNT));

            hosts[2].machine.set_memory_limit_bytes(LARGE_BYTES);
            let replica = || hosts[2].find_replica(cluster.get_collection(NAME).shards[0].key);
            wait_until(Duration::from_secs(300), || {
                replica().is_some_and(|replica| {
                    replica.get_store().load_view().get_live_rows().len() as u64 == POINT_COUNT
                })
            })
            .await;
        });
    }
}

#[test]
fn split_is_cancelled_if_the_rows_of_its_children_do_not_fit() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, &[SMALL_BYTES], 64 << 20).await;
        let host = cluster.get_host(0);
        load_points(&host, 3_000).await;
        for (shard_count, expected_count) in [(32, 1), (4, 4)] {
            (host.run_request(async move |node| {
                node.split_collection(NAME, shard_count, false).await
            }))
            .await
            .unwrap();
            wait_until(Duration::from_secs(300), || {
                assert!(get_account(&host).get_point_bytes() < SMALL_BYTES);
                cluster.load_latest_map().splits.is_empty()
            })
            .await;
            assert_eq!(
                cluster.get_collection(NAME).config.shard_count,
                expected_count
            );
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(count_points(&host).await, Ok(3_000));
    });
}

#[test]
fn leader_with_exhausted_memory_accepts_only_deletions() {
    run_simulation(1, async |simulation| {
        let host = start_cluster(&simulation, &[LARGE_BYTES], 64 << 20)
            .await
            .get_host(0);
        upsert_points(&host, 0..10).await.unwrap();
        host.machine.set_available_memory_bytes(100 << 20);
        sleep(Duration::from_secs(2)).await;
        assert_error_contains(
            upsert_points(&host, 0..1).await,
            "too little available memory",
        );
        write_points(&host, create_write_request(&[0], Write::Delete))
            .await
            .unwrap();
        assert_eq!(count_points(&host).await, Ok(9));
        host.machine.set_available_memory_bytes(LARGE_BYTES);
        upsert_points(&host, 0..1).await.unwrap();
    });
}

async fn create_value_index(host: &Host) {
    let schema = Some(FieldSchema {
        field_type: FieldType::Integer,
        tuning: Payload::default(),
    });
    let key = "values".parse().unwrap();
    (host.run_request(async |node| node.set_payload_index(NAME, key, schema).await))
        .await
        .unwrap();
}

async fn upsert_values(host: &Host, keys: impl Iterator<Item = u64>) {
    let request = WriteRequest::Upsert(keys.map(create_point_with_values).collect());
    write_points(host, request).await.unwrap();
}

#[test]
fn slow_reads_beside_overwrites_restart_until_their_views_fit() {
    const MEMORY_BYTES: u64 = 32 << 20;
    const POINT_COUNT: u64 = 10_000;
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, &[MEMORY_BYTES], 64 << 20).await;
        let (host, account) = (cluster.get_host(0), get_account(&cluster.get_host(0)));
        create_value_index(&host).await;
        for key in (0..POINT_COUNT).step_by(1_000) {
            upsert_values(&host, key..key + 1_000).await;
        }
        sleep(Duration::from_secs(30)).await;
        let failpoint = (host.machine.get_failpoints()).hold_failpoint("node.read_views");
        let get_view_bytes = || account.get_consumer_bytes(MemoryConsumer::SupersededViews);
        let read_points = async |index| {
            sleep(Duration::from_secs(index)).await;
            count_points(&host).await
        };
        // Each write copies most of the index, and each read holds another view.
        let overwrite_points = async {
            let mut view_sizes = Vec::new();
            for index in 0..8 {
                sleep(Duration::from_millis(100)).await;
                upsert_values(&host, (index..POINT_COUNT).step_by(20)).await;
                sleep(Duration::from_millis(900)).await;
                view_sizes.push(get_view_bytes());
            }
            let restart_count = failpoint.get_hit_count() - 8;
            drop(failpoint);
            (view_sizes, restart_count)
        };
        let (counts, (view_sizes, restart_count)) =
            join(join_all((0..8).map(read_points)), overwrite_points).await;
        assert_eq!(counts, vec![Ok(POINT_COUNT); 8]);
        let expected_range = MEMORY_BYTES / 16..MEMORY_BYTES / 4;
        assert!(
            view_sizes.iter().all(|size| expected_range.contains(size)),
            "{view_sizes:?}"
        );
        assert!(restart_count > 0);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(get_view_bytes(), 0);
    });
}

#[test]
fn collections_are_refused_once_their_replicas_do_not_fit_on_a_peer() {
    const MEMORY_BYTES: u64 = 32 << 20;
    for is_concurrent in [false, true] {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, &[LARGE_BYTES, MEMORY_BYTES], 64 << 20).await;
            let (host, account) = (cluster.get_host(0), get_account(&cluster.get_host(1)));
            let create_collection = |index| {
                let (name, request) = (format!("tenant{index}"), create_collection_request(28, 2));
                host.run_request(async move |node| node.create_collection(&name, request).await)
            };
            let mut results = Vec::new();
            for indexes in Vec::from_iter(0..10).chunks(if is_concurrent { 10 } else { 1 }) {
                results.extend(join_all(indexes.iter().copied().map(create_collection)).await);
            }
            let created_index = results.iter().position(Result::is_ok).unwrap();
            results.retain(Result::is_err);
            // A replica counts twice while it opens.
            assert!((4..=5).contains(&results.len()), "{results:?}");
            assert_error_contains(results.remove(0), "whose memory has room for");
            cluster.wait_for_convergence().await;
            assert!(account.get_point_bytes() > MEMORY_BYTES / 4 && !account.is_full());
            assert_error_contains(create_collection(created_index).await, "already exists");

            let name = format!("tenant{created_index}");
            let deletion =
                host.run_request(async move |node| node.delete_collection(&name, false).await);
            deletion.await.unwrap();
            sleep(Duration::from_secs(5)).await;
            create_collection(10).await.unwrap();
        });
    }
}

#[test]
fn splits_are_refused_once_their_children_do_not_fit_on_a_peer() {
    // It has room for 191 replicas.
    const MEMORY_BYTES: u64 = 32 << 20;
    const ERROR_TEXT: &str = "whose memory has room for";
    for is_concurrent in [false, true] {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, &[LARGE_BYTES, MEMORY_BYTES], 64 << 20).await;
            let (host, names) = (cluster.get_host(0), [NAME, "offers", "reviews"]);
            for &name in &names[1..] {
                let request = create_collection_request(1, 2);
                (host.run_request(async move |node| node.create_collection(name, request).await))
                    .await
                    .unwrap();
            }
            cluster.wait_for_convergence().await;
            let split_collection = |name: &'static str, shard_count, is_dry_run| {
                host.run_request(async move |node| {
                    node.split_collection(name, shard_count, is_dry_run).await
                })
            };
            for is_dry_run in [false, true] {
                assert_error_contains(split_collection(NAME, 256, is_dry_run).await, ERROR_TEXT);
            }
            for name in names {
                split_collection(name, 128, true).await.unwrap();
            }

            let small_host = cluster.get_host(1);
            let failpoints = small_host.machine.get_failpoints();
            let failpoint = failpoints.hold_failpoint("split.fork_parent");
            let mut results = Vec::new();
            for names in names.chunks(if is_concurrent { names.len() } else { 1 }) {
                let splits = names.iter().map(|name| split_collection(name, 64, false));
                results.extend(join_all(splits).await);
            }
            results.retain(Result::is_err);
            assert_eq!(results.len(), 1, "{results:?}");
            assert_error_contains(results.remove(0), ERROR_TEXT);
            drop(failpoint);
            let are_splits_complete = || cluster.load_latest_map().splits.is_empty();
            wait_until(Duration::from_secs(300), are_splits_complete).await;
            assert_eq!(cluster.load_latest_map().iter_shards().count(), 2 * 64 + 1);
        });
    }
}

#[test]
fn voter_copies_no_checkpoint_whose_indexes_exceed_its_memory_but_not_their_files() {
    const MEMORY_BYTES: u64 = 16 << 20;
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, &[LARGE_BYTES; 3], 1 << 20).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        create_value_index(&hosts[0]).await;
        hosts[2].machine.set_memory_limit_bytes(MEMORY_BYTES);
        hosts[2].machine.kill_process();
        for key in (0..20_000).step_by(1_000) {
            upsert_values(&hosts[0], key..key + 1_000).await;
        }
        sleep(Duration::from_secs(30)).await;
        hosts[2].restart_process();
        sleep(Duration::from_secs(60)).await;
        let point_bytes = get_account(&hosts[2]).get_point_bytes();
        assert!(get_account(&hosts[0]).get_point_bytes() > MEMORY_BYTES);
        assert!(point_bytes < MEMORY_BYTES / 2, "{point_bytes}");
    });
}
