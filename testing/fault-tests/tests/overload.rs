//! Write floods on slow disks, and points that fill the memory. See
//! `journal/decisions/write-queue.md` and `journal/decisions/memory-account.md`.

use std::ops::Range;

use futures::future::{join, join_all};
use liveshard_fault_tests::{
    Host, TestCluster, assert_error_contains, create_collection_request, create_point,
    create_write_request,
};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation, wait_until};
use liveshard_storage::StorageOptions;
use tokio::time::{Duration, Instant, sleep, sleep_until, timeout};

const NAME: &str = "products";
const DISK_BYTES_PER_SECOND: u64 = 2 << 20;
const POINT_COUNT: u64 = 2_000;
const PAYLOAD_BYTES: usize = 2_000;
const BATCH_POINT_COUNT: usize = 12;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_READ_LATENCY: Duration = Duration::from_secs(2);
const MAX_REFUSAL_LATENCY: Duration = Duration::from_millis(50);

struct Response {
    send_time: Duration,
    latency: Duration,
    /// `None` if the client has disconnected after `CLIENT_TIMEOUT`.
    result: Option<Result<u64>>,
}

impl Response {
    fn is_success(&self) -> bool {
        matches!(self.result, Some(Ok(_)))
    }
}

async fn start_cluster(simulation: &Simulation, shard_count: u32) -> TestCluster {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.storage = StorageOptions {
            min_record_file_bytes: 256 << 10,
            memtable_budget_bytes: 8 << 20,
            checkpoint_interval_bytes: 4 << 20,
            ..StorageOptions::default()
        };
        options.wal.min_file_bytes = 256 << 10;
        options.wal.max_file_bytes = 1 << 20;
        options.wal.target_total_bytes = 64 << 20;
        options.replication.voter_retention_bytes = 64 << 20;
    })
    .await;
    let request = create_collection_request(shard_count, 3);
    (cluster.get_host(0))
        .run_request(async |node| node.create_collection(NAME, request).await)
        .await
        .unwrap();
    cluster.wait_for_convergence().await;
    for host in cluster.list_hosts() {
        (host.machine.get_disk()).set_bandwidth(Some(DISK_BYTES_PER_SECOND));
    }
    cluster
}

async fn upsert_batch(cluster: &TestCluster, host: &Host, point_count: usize) -> Result<u64> {
    let object = JsonObject::from_iter([("text".into(), "x".repeat(PAYLOAD_BYTES).into())]);
    let points = (0..point_count).map(|_| Point {
        payload: Payload::from_object(&object),
        ..create_point(cluster.simulation.generate_in_range(0..POINT_COUNT), 0)
    });
    let request = WriteRequest::Upsert(points.collect());
    host.run_request(async |node| node.write_points(NAME, request).await)
        .await
}

/// Sends `rate` requests per second to the running hosts, in an open loop and without retries.
async fn send_load(
    cluster: &TestCluster,
    rate: f64,
    duration_seconds: u64,
    send_request: impl AsyncFn(&Host) -> Result<u64>,
) -> Vec<Response> {
    let start_time = Instant::now();
    let request_count = (rate * duration_seconds as f64) as usize;
    let requests = (0..request_count).map(async |index| {
        let send_time = Duration::from_secs_f64(index as f64 / rate);
        sleep_until(start_time + send_time).await;
        let result = timeout(CLIENT_TIMEOUT, send_request(&cluster.choose_host())).await;
        Response {
            send_time,
            latency: start_time.elapsed() - send_time,
            result: result.ok(),
        }
    });
    join_all(requests).await
}

async fn send_writes(cluster: &TestCluster, rate: f64, duration_seconds: u64) -> Vec<Response> {
    let send_write = async |host: &Host| upsert_batch(cluster, host, BATCH_POINT_COUNT).await;
    send_load(cluster, rate, duration_seconds, send_write).await
}

async fn count_points(host: &Host) -> Result<u64> {
    host.run_request(async |node| node.count_points(NAME, Filter::default()).await)
        .await
}

async fn assert_fast_reads(cluster: &TestCluster, duration_seconds: u64) {
    for response in send_load(cluster, 10.0, duration_seconds, count_points).await {
        assert!(
            response.is_success() && response.latency < MAX_READ_LATENCY,
            "the read at {:?} got {:?} after {:?}",
            response.send_time,
            response.result,
            response.latency
        );
    }
}

/// Returns the points per second of `worker_count` closed loops, whose writes must all succeed.
async fn run_bulk_load(
    cluster: &TestCluster,
    worker_count: usize,
    batch_point_count: usize,
    duration_seconds: u64,
) -> f64 {
    let start_time = Instant::now();
    let workers = (0..worker_count).map(async |_| {
        let mut point_count = 0;
        while start_time.elapsed().as_secs() < duration_seconds {
            let result = upsert_batch(cluster, &cluster.choose_host(), batch_point_count).await;
            result.expect("a write of the bulk load failed");
            point_count += batch_point_count;
        }
        point_count
    });
    let point_count: usize = join_all(workers).await.into_iter().sum();
    point_count as f64 / start_time.elapsed().as_secs_f64()
}

/// Returns the sustained writes per second, after a load that fills the memtables.
async fn measure_capacity(cluster: &TestCluster) -> f64 {
    run_bulk_load(cluster, 12, BATCH_POINT_COUNT, 20).await;
    run_bulk_load(cluster, 12, BATCH_POINT_COUNT, 80).await / BATCH_POINT_COUNT as f64
}

fn assert_successes<'a>(responses: impl IntoIterator<Item = &'a Response>) {
    if let Some(response) = responses
        .into_iter()
        .find(|response| !response.is_success())
    {
        panic!(
            "the write at {:?} got {:?}",
            response.send_time, response.result
        );
    }
}

#[test]
fn write_overload_ends_with_its_cause_although_clients_disconnect() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let capacity = measure_capacity(&cluster).await;
        let send_burst_and_normal_load = async {
            let normal_load = async {
                sleep(Duration::from_secs(60)).await;
                send_writes(&cluster, 0.6 * capacity, 30).await
            };
            join(send_writes(&cluster, 5.0 * capacity, 60), normal_load).await
        };
        let ((_, responses), ()) =
            join(send_burst_and_normal_load, assert_fast_reads(&cluster, 90)).await;
        assert_successes((responses.iter()).filter(|response| response.send_time.as_secs() >= 5));
    });
}

#[test]
#[should_panic(expected = "neither applied nor refused")]
fn first_writes_of_an_overload_get_a_response_before_the_client_timeout() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let capacity = measure_capacity(&cluster).await;
        let mut responses = send_writes(&cluster, 5.0 * capacity, 10).await;
        responses.retain(|response| response.result.is_none() && response.send_time.as_secs() < 2);
        assert!(
            responses.is_empty(),
            "{} writes were neither applied nor refused within {CLIENT_TIMEOUT:?}",
            responses.len()
        );
    });
}

#[test]
fn bulk_load_slows_down_and_blocks_no_read() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let bulk_load = run_bulk_load(&cluster, 4, 60, 80);
        join(bulk_load, assert_fast_reads(&cluster, 80)).await;
    });
}

#[test]
fn twice_the_write_capacity_keeps_goodput_and_is_refused_quickly() {
    for shard_count in [1, 6] {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, shard_count).await;
            let capacity = measure_capacity(&cluster).await;
            let mut responses = send_writes(&cluster, 2.0 * capacity, 90).await;
            responses.retain(|response| response.send_time.as_secs() >= 10);
            let (successes, failures): (Vec<_>, _) =
                responses.into_iter().partition(Response::is_success);
            let goodput = successes.len() as f64 / 80.0;
            assert!(goodput >= 0.9 * capacity, "{goodput} of {capacity}");
            let refusal_count = (failures.iter())
                .filter(|response| matches!(response.result, Some(Err(Error::Overloaded(_)))))
                .filter(|response| response.latency < MAX_REFUSAL_LATENCY)
                .count();
            assert!(
                refusal_count >= failures.len() * 9 / 10,
                "{refusal_count} of {} failures were quick refusals",
                failures.len()
            );
        });
    }
}

#[test]
fn failover_and_rebuild_below_the_capacity_refuse_no_write() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let capacity = measure_capacity(&cluster).await;
        let failed_host = cluster.list_first_shard_hosts(NAME).remove(0);
        let host = cluster.get_host((failed_host.index + 1) % 3);
        let replace_host = async {
            sleep(Duration::from_secs(10)).await;
            failed_host.machine.pause_process();
            sleep(Duration::from_secs(10)).await;
            failed_host.restart_with_empty_disk();
            cluster.wait_for_convergence().await;
        };
        let send_write = async |_: &Host| upsert_batch(&cluster, &host, BATCH_POINT_COUNT).await;
        let writes = send_load(&cluster, 0.6 * capacity, 60, send_write);
        assert_successes(&join(writes, replace_host).await.0);
    });
}

#[test]
fn restarted_node_becomes_ready_during_a_flood() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 1).await;
        let capacity = measure_capacity(&cluster).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let restart_follower = async {
            sleep(Duration::from_secs(20)).await;
            hosts[2].machine.kill_process();
            sleep(Duration::from_secs(4)).await;
            hosts[2].restart_process();
            wait_until(Duration::from_secs(100), || hosts[2].is_ready()).await;
        };
        let send_write =
            async |_: &Host| upsert_batch(&cluster, &hosts[0], BATCH_POINT_COUNT).await;
        let flood = send_load(&cluster, 2.0 * capacity, 160, send_write);
        let responses = join(flood, restart_follower).await.0;
        let late_count = (responses.iter())
            .filter(|response| response.send_time.as_secs() >= 130 && response.is_success())
            .count();
        assert!(
            late_count as f64 >= 0.8 * 30.0 * capacity,
            "{late_count} writes at {capacity}/s"
        );
    });
}

#[test]
fn compactions_wait_for_the_replay_after_a_restart() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 1).await;
        let host = cluster.list_first_shard_hosts(NAME).remove(2);
        let key = cluster.get_collection(NAME).shards[0].key;
        let find_applied_index = || Some(host.find_replica(key)?.get_group().get_applied_index());
        let failpoint = (host.machine.get_failpoints()).hold_failpoint("storage.manifest");
        run_bulk_load(&cluster, 4, BATCH_POINT_COUNT, 20).await;
        let last_index = find_applied_index().unwrap();
        host.machine.kill_process();
        drop(failpoint);
        host.restart_process();
        let compactions = (host.machine.get_failpoints()).count_hits("storage.compaction");
        let replay_timeout = Duration::from_secs(100);
        wait_until(replay_timeout, || {
            find_applied_index() >= Some(last_index - 20)
        })
        .await;
        assert_eq!(compactions.get_hit_count(), 0);
        wait_until(replay_timeout, || compactions.get_hit_count() > 0).await;
    });
}

#[test]
fn lagging_flushes_delay_writes_only_if_no_quorum_is_without_them() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 1).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let hold_flushes =
            |index: usize| (hosts[index].machine.get_failpoints()).hold_failpoint("storage.flush");
        let send_write = async |_: &Host| upsert_batch(&cluster, &hosts[0], 12).await;
        let failpoints = [hold_flushes(1), hold_flushes(2)];
        let responses = send_load(&cluster, 20.0, 30, send_write).await;
        assert!(!responses.last().unwrap().is_success());
        // The followers have applied all that they acknowledged, so they can take over.
        let key = cluster.get_collection(NAME).shards[0].key;
        for host in &hosts {
            let progress = host.find_replica(key).unwrap().get_group().get_progress();
            assert_eq!(progress.applied_index, progress.last_index);
        }
        let [_failpoint, released_failpoint] = failpoints;
        drop(released_failpoint);
        sleep(Duration::from_secs(10)).await;
        assert_successes(&send_load(&cluster, 10.0, 30, send_write).await);
    });
}

/// An update is small in the log, so all leaders can fill the memtables before any of them has applied one.
#[test]
fn concurrent_payload_updates_of_all_shards_stall_no_replica() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let hosts = cluster.list_hosts();
        for host in &hosts {
            host.machine.get_disk().set_bandwidth(None);
        }
        let object = JsonObject::from_iter([("text".into(), "x".repeat(PAYLOAD_BYTES).into())]);
        let points = (0..100).map(|key| Point {
            payload: Payload::from_object(&object),
            ..create_point(key, 0)
        });
        let write_points = async |request| {
            (hosts[0].run_request(async |node| node.write_points(NAME, request).await)).await
        };
        (write_points(WriteRequest::Upsert(points.collect())).await).unwrap();
        let payload = Payload::from_object(&JsonObject::from_iter([("price".into(), 1.into())]));
        let update = WriteRequest::Change {
            selector: PointSelector::Ids((0..100).map(PointId::Integer).collect()),
            change: PointChange::UpdatePayload(PayloadUpdate::Merge { payload, key: None }),
        };
        let send_updates = || join_all((0..150).map(|_| write_points(update.clone())));
        // These widen the windows.
        send_updates().await;
        sleep(Duration::from_secs(30)).await;
        let _failpoints = Vec::from_iter(
            (hosts.iter())
                .map(|host| (host.machine.get_failpoints()).hold_failpoint("storage.flush")),
        );
        join(send_updates(), assert_fast_reads(&cluster, 5)).await;
    });
}

/// The queue of the old leader reaches the new one while it is still a candidate.
#[test]
fn handover_logs_no_queued_payload_update_without_admission() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 1).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        for host in &hosts {
            host.machine.get_disk().set_bandwidth(None);
            host.machine.get_disk().set_sync_latency_ms(20..=20);
        }
        let object = JsonObject::from_iter([("text".into(), "x".repeat(PAYLOAD_BYTES).into())]);
        let points = (0..100).map(|key| Point {
            payload: Payload::from_object(&object),
            ..create_point(key, 0)
        });
        let write_points = async |request| {
            (hosts[0].run_request(async |node| node.write_points(NAME, request).await)).await
        };
        (write_points(WriteRequest::Upsert(points.collect())).await).unwrap();
        let _failpoints = Vec::from_iter(
            (hosts.iter())
                .map(|host| (host.machine.get_failpoints()).hold_failpoint("storage.flush")),
        );
        let payload = Payload::from_object(&JsonObject::from_iter([("price".into(), 1.into())]));
        let update = WriteRequest::Change {
            selector: PointSelector::Ids((0..100).map(PointId::Integer).collect()),
            change: PointChange::UpdatePayload(PayloadUpdate::Merge { payload, key: None }),
        };
        let updates = join_all((0..150).map(|_| write_points(update.clone())));
        let key = cluster.get_collection(NAME).shards[0].key;
        let transfer_leadership = async {
            let mut results = Vec::new();
            for host in &hosts {
                sleep(Duration::from_secs(3)).await;
                let group = host.find_replica(key).unwrap().get_group().clone();
                results.push(group.transfer_leadership(None).await);
            }
            results
        };
        let reads = assert_fast_reads(&cluster, 15);
        let (_, (results, ())) = join(updates, join(transfer_leadership, reads)).await;
        assert!(results.iter().all(|result| result.is_ok()), "{results:?}");
    });
}

#[test]
fn voter_without_memory_refuses_only_new_points() {
    const MEMORY_BYTES: u64 = 4 << 20;
    for small_host_index in [0, 1] {
        run_simulation(1, async |simulation| {
            let cluster = start_cluster(&simulation, 1).await;
            let hosts = cluster.list_first_shard_hosts(NAME);
            let small_host = &hosts[small_host_index];
            small_host.machine.set_available_memory_bytes(MEMORY_BYTES);
            small_host.restart_process();
            cluster.wait_for_convergence().await;
            let write_points = async |request| {
                sleep(Duration::from_millis(200)).await;
                (hosts[2].run_request(async |node| node.write_points(NAME, request).await)).await
            };
            let upsert_keys = |keys: Range<u64>| {
                WriteRequest::Upsert(keys.map(|key| create_point(key, 0)).collect())
            };
            let mut point_count = 0;
            let error = loop {
                assert!(point_count < MEMORY_BYTES / 100, "no upsert was refused");
                match write_points(upsert_keys(point_count..point_count + 1_000)).await {
                    Ok(_) => point_count += 1_000,
                    Err(error) => break error,
                }
            };
            let cause = format!("the points on peer {}", small_host.get_node_id());
            assert!(
                matches!(&error, Error::DiskFull(message) if message.contains(&cause)),
                "{error:?}"
            );
            assert!(point_count > MEMORY_BYTES / 1_000, "{point_count} points");
            assert_eq!(count_points(small_host).await, Ok(point_count));

            write_points(upsert_keys(0..10)).await.unwrap();
            let keys = Vec::from_iter(0..point_count / 2);
            (write_points(create_write_request(&keys, Write::Delete)).await).unwrap();
            write_points(upsert_keys(0..1_000)).await.unwrap();
        });
    }
}

/// Another program leaves only the reserve file, in which the memtable of one shard of three fits.
#[test]
fn deletions_get_the_last_disk_space_and_then_name_the_full_disks() {
    const MIN_DELETION_COUNT: u64 = 300;
    for (host_count, full_indexes) in [(1, 0..1), (3, 1..3), (3, 0..3)] {
        run_simulation(1, async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, host_count, |options| {
                options.storage = StorageOptions::default();
                options.wal = Default::default();
                options.wal.max_file_bytes = options.wal.min_file_bytes;
            })
            .await;
            let (host, request) = (
                cluster.get_host(0),
                create_collection_request(3, host_count as u32),
            );
            (host.run_request(async |node| node.create_collection(NAME, request).await))
                .await
                .unwrap();
            cluster.wait_for_convergence().await;
            let write_points = async |request| {
                (host.run_request(async |node| node.write_points(NAME, request).await)).await
            };
            let object = JsonObject::from_iter([("text".into(), "x".repeat(20_000).into())]);
            let points = (0..450).map(|key| Point {
                payload: Payload::from_object(&object),
                ..create_point(key, 0)
            });
            (write_points(WriteRequest::Upsert(points.collect())).await).unwrap();
            sleep(Duration::from_secs(2)).await;
            let hosts = cluster.list_hosts();
            let disks = hosts[full_indexes.clone()].iter();
            let disks = Vec::from_iter(disks.map(|host| host.machine.get_disk()));
            for disk in &disks {
                disk.set_capacity(Some(disk.get_used_bytes()));
            }
            sleep(Duration::from_secs(20)).await;

            // The key has no point, so these deletions free nothing.
            let delete_key = || write_points(create_write_request(&[1_000], Write::Delete));
            let (mut deletion_count, mut timeout_count) = (0, 0);
            loop {
                match timeout(Duration::from_secs(30), delete_key()).await {
                    Ok(Ok(_)) => deletion_count += 1,
                    Ok(Err(Error::DiskFull(_))) => break,
                    Ok(Err(error)) => panic!("deletion {deletion_count} got {error:?}"),
                    // The leader has logged this deletion before it knew of the full disks.
                    Err(_) => timeout_count += 1,
                }
                assert!(timeout_count <= 1, "deletion {deletion_count} hangs");
            }
            assert!(deletion_count >= MIN_DELETION_COUNT, "{deletion_count}");
            disks.iter().for_each(|disk| disk.set_capacity(None));
            sleep(Duration::from_secs(20)).await;
            delete_key().await.unwrap();
        });
    }
}

#[test]
fn only_replicas_move_off_a_disk_that_fits_one_flush_at_a_time() {
    const SHARD_COUNT: u32 = 16;
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 2, |options| {
            options.storage = StorageOptions::default();
            options.wal = Default::default();
            options.wal.max_file_bytes = options.wal.min_file_bytes;
        })
        .await;
        let (host, target) = (cluster.get_host(0), cluster.get_host(1));
        let request = create_collection_request(SHARD_COUNT, 1);
        (host.run_request(async |node| node.create_collection(NAME, request).await))
            .await
            .unwrap();
        cluster.wait_for_convergence().await;
        let object = JsonObject::from_iter([("text".into(), "x".repeat(20_000).into())]);
        let points = (0..800).map(|key| Point {
            payload: Payload::from_object(&object),
            ..create_point(key, 0)
        });
        let request = WriteRequest::Upsert(points.collect());
        (host.run_request(async |node| node.write_points(NAME, request).await))
            .await
            .unwrap();
        sleep(Duration::from_secs(2)).await;
        let disk = host.machine.get_disk();
        disk.set_capacity(Some(disk.get_used_bytes()));
        sleep(Duration::from_secs(20)).await;

        let (from_node_id, to_node_id) = (host.get_node_id(), target.get_node_id());
        let find_shard_id = || {
            let collection = cluster.get_collection(NAME);
            let mut shards = collection.shards.iter();
            let shard = shards.find(|shard| shard.find_replica(from_node_id).is_some());
            shard.map(|shard| shard.key.shard_id)
        };
        let shard_id = find_shard_id().unwrap();
        let operation = ShardOperation::Move {
            from_node_id,
            to_node_id,
        };
        (target.run_request(async move |node| node.change_shard(NAME, shard_id, operation).await))
            .await
            .unwrap();
        wait_until(Duration::from_secs(120), || {
            find_shard_id() != Some(shard_id)
        })
        .await;
    });
}

/// The latency of an idle shard is no backlog, so it must not shrink the window.
#[test]
fn high_network_latency_causes_no_refusals() {
    run_simulation(1, async |simulation| {
        let cluster = start_cluster(&simulation, 1).await;
        for host in cluster.list_hosts() {
            host.machine.get_disk().set_bandwidth(None);
        }
        simulation.get_network().set_latency_ms(110..=110);
        run_bulk_load(&cluster, 100, BATCH_POINT_COUNT, 8).await;
    });
}

const SMALL_MEMORY_BYTES: u64 = 4 << 20;

/// Starts one host per element of `memory_sizes`, with a collection of one replica on host 0.
async fn start_small_hosts(simulation: &Simulation, memory_sizes: &[u64]) -> TestCluster {
    let cluster = TestCluster::new(simulation, memory_sizes.len());
    for (host, &byte_count) in cluster.list_hosts().iter().zip(memory_sizes) {
        host.machine.set_available_memory_bytes(byte_count);
    }
    (cluster.start_hosts(|options| options.storage = StorageOptions::default())).await;
    let request = create_collection_request(1, 1);
    (cluster.get_host(0))
        .run_request(async |node| node.create_collection(NAME, request).await)
        .await
        .unwrap();
    assert_eq!(cluster.list_first_shard_hosts(NAME)[0].index, 0);
    cluster
}

/// Gives each point `value_count` values that no other point has.
async fn upsert_values(host: &Host, keys: Range<u64>, value_count: u64) -> Result<u64> {
    let points = keys.map(|key| {
        let values = Vec::from_iter(key * 100..key * 100 + value_count);
        let object = JsonObject::from_iter([("values".into(), values.into())]);
        Point {
            payload: Payload::from_object(&object),
            ..create_point(key, 0)
        }
    });
    let request = WriteRequest::Upsert(points.collect());
    host.run_request(async |node| node.write_points(NAME, request).await)
        .await
}

async fn create_value_index(host: &Host) {
    let (key, field_type) = ("values".parse().unwrap(), FieldType::Integer);
    let schema = Some(FieldSchema {
        field_type,
        tuning: Payload::default(),
    });
    (host.run_request(async |node| node.set_payload_index(NAME, key, schema).await))
        .await
        .unwrap();
}

fn get_point_bytes(host: &Host) -> u64 {
    let node = host.get_node();
    let runtime = node.get_storage().unwrap().get_runtime();
    runtime.get_memory_account().get_point_bytes()
}

#[test]
fn updates_and_new_indexes_omit_the_terms_that_exceed_the_memory() {
    const POINT_COUNT: u64 = 6_000;
    for is_update in [true, false] {
        run_simulation(1, async |simulation| {
            let host = start_small_hosts(&simulation, &[SMALL_MEMORY_BYTES])
                .await
                .get_host(0);
            let upsert_points = async |value_count| {
                for key in (0..POINT_COUNT).step_by(100) {
                    upsert_values(&host, key..key + 100, value_count)
                        .await
                        .unwrap();
                }
            };
            upsert_points(if is_update { 1 } else { 30 }).await;
            create_value_index(&host).await;
            if is_update {
                upsert_points(30).await;
            }
            sleep(Duration::from_secs(30)).await;
            let point_bytes = get_point_bytes(&host);
            let expected_range = SMALL_MEMORY_BYTES / 2..SMALL_MEMORY_BYTES * 3 / 4;
            assert!(expected_range.contains(&point_bytes), "{point_bytes} bytes");

            let values = (0..POINT_COUNT).map(|key| MatchValue::Integer(key as i64 * 100 + 29));
            let condition = Condition::Field {
                key: "values".parse().unwrap(),
                predicate: Predicate::MatchAny(values.collect()),
            };
            let count =
                host.run_request(async |node| node.count_points(NAME, condition.into()).await);
            assert_eq!(count.await, Ok(POINT_COUNT));
        });
    }
}

#[test]
#[should_panic(expected = "with 30 values per point")]
fn indexed_filter_reads_no_payload_at_the_memory_limit() {
    // The index of one value per point fits in the memory.
    for value_count in [1, 30] {
        run_simulation(1, async |simulation| {
            let cluster = start_small_hosts(&simulation, &[SMALL_MEMORY_BYTES]).await;
            let host = cluster.get_host(0);
            for key in (0..6_000).step_by(100) {
                (upsert_values(&host, key..key + 100, value_count).await).unwrap();
            }
            create_value_index(&host).await;
            sleep(Duration::from_secs(30)).await;
            let get_read_bytes = || host.machine.get_disk().get_byte_count(DiskOperation::Read);
            let initial_bytes = get_read_bytes();
            let condition = Condition::Field {
                key: "values".parse().unwrap(),
                predicate: Predicate::MatchAny([MatchValue::Integer(0)].into()),
            };
            let count =
                host.run_request(async |node| node.count_points(NAME, condition.into()).await);
            assert_eq!(count.await, Ok(1));
            let read_bytes = get_read_bytes() - initial_bytes;
            assert!(
                read_bytes < 10_000,
                "a count has read {read_bytes} bytes with {value_count} values per point"
            );
        });
    }
}

#[test]
fn measured_shortage_delays_only_new_points() {
    run_simulation(1, async |simulation| {
        let host = start_small_hosts(&simulation, &[SMALL_MEMORY_BYTES])
            .await
            .get_host(0);
        let mut point_count = 0;
        while get_point_bytes(&host) < SMALL_MEMORY_BYTES * 2 / 5 {
            (upsert_values(&host, point_count..point_count + 100, 0).await).unwrap();
            point_count += 100;
        }
        host.machine
            .set_available_memory_bytes(SMALL_MEMORY_BYTES / 10);
        sleep(Duration::from_secs(1)).await;
        let insert_point = || upsert_values(&host, point_count..point_count + 1, 0);
        assert_error_contains(insert_point().await, "too little available memory");
        upsert_values(&host, 0..100, 0).await.unwrap();
        let end_shortage = async {
            sleep(Duration::from_secs(1)).await;
            host.machine
                .set_available_memory_bytes(SMALL_MEMORY_BYTES / 2);
        };
        join(insert_point(), end_shortage).await.0.unwrap();
    });
}

#[test]
fn replica_does_not_move_to_a_node_without_memory_for_its_points() {
    const POINT_COUNT: u64 = 40_000;
    run_simulation(1, async |simulation| {
        let cluster = start_small_hosts(&simulation, &[1 << 30, SMALL_MEMORY_BYTES]).await;
        let (source, target) = (cluster.get_host(0), cluster.get_host(1));
        for key in (0..POINT_COUNT).step_by(1_000) {
            upsert_values(&source, key..key + 1_000, 0).await.unwrap();
        }
        let operation = ShardOperation::Move {
            from_node_id: source.get_node_id(),
            to_node_id: target.get_node_id(),
        };
        let move_shard = || {
            source
                .run_request(async move |node| node.change_shard(NAME, ShardId(0), operation).await)
        };
        assert_error_contains(move_shard().await, "bytes of memory");

        // The target itself must refuse a move that the planner has accepted.
        target.machine.set_available_memory_bytes(1 << 30);
        let failpoint = (target.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        sleep(Duration::from_secs(5)).await;
        move_shard().await.unwrap();
        target.machine.set_memory_limit_bytes(SMALL_MEMORY_BYTES);
        drop(failpoint);
        sleep(Duration::from_secs(60)).await;
        let shard = cluster.get_collection(NAME).shards[0].clone();
        assert!(shard.transfer.is_none());
        assert_eq!(shard.list_node_ids(), [source.get_node_id()]);
        assert!(get_point_bytes(&target) < SMALL_MEMORY_BYTES / 2);
        assert_eq!(count_points(&target).await, Ok(POINT_COUNT));
    });
}
