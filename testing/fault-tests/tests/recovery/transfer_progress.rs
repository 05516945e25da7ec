//! Rebuilds and moves start and end under throttles, crash loops and heavy writes.

use std::{cell::Cell, num::NonZeroU64, time::Duration};

use itertools::Itertools;
use liveshard_fault_tests::{REBUILD_DELAY, RECOVERY_TIMEOUT, create_point};
use liveshard_history::Write;
use liveshard_model::{
    ClusterOperation, Error, NodeId, OperatorService, Service, ShardId, ShardOperation,
    WriteRequest,
};
use liveshard_simulator::wait_until;
use tokio::time::{Instant, sleep};

use super::*;

pub async fn run_operation(host: &Host, operation: ClusterOperation) {
    let request = host.run_request(async |node| node.run_operation(operation, false).await);
    request.await.unwrap();
}

pub async fn set_throttle(host: &Host, bytes_per_second: u64) {
    let bytes_per_second = NonZeroU64::new(bytes_per_second);
    run_operation(
        host,
        ClusterOperation::ThrottleTransfers { bytes_per_second },
    )
    .await;
}

fn has_replica(cluster: &TestCluster, name: &str, node_id: NodeId) -> bool {
    (cluster.get_collection(name).shards.iter()).any(|shard| shard.find_replica(node_id).is_some())
}

#[test]
fn throttled_transfers_need_no_retry_however_long_a_chunk_waits() {
    const SHARD_COUNT: u32 = 8;
    const BYTES_PER_SECOND: u64 = 40;
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 1, |options| {
            options.cluster.policy.max_transfers_per_node = SHARD_COUNT as usize;
        })
        .await;
        let workload = Workload::create_collection(&cluster, NAME, SHARD_COUNT, 1).await;
        workload.load_static_points(800).await;
        let (source, target) = (cluster.get_host(0), cluster.add_host());
        target.restart_process();
        wait_until(RECOVERY_TIMEOUT, || target.is_ready()).await;
        let leases = (source.machine.get_failpoints()).count_hits("transfer.create_checkpoint");
        set_throttle(&source, BYTES_PER_SECOND).await;
        let peer_ids = [source.get_node_id()].into();
        run_operation(&source, ClusterOperation::Drain { peer_ids }).await;
        sleep(Duration::from_secs(10)).await;

        let disk = source.machine.get_disk();
        let byte_count: usize = (disk.list_files("replicas").iter())
            .map(|path| disk.get_file_content(path).unwrap().len())
            .sum();
        let max_duration = Duration::from_secs(2 * byte_count as u64 / BYTES_PER_SECOND);
        wait_until(max_duration, || {
            assert_eq!(leases.get_hit_count() as u32, SHARD_COUNT);
            !has_replica(&cluster, NAME, source.get_node_id())
        })
        .await;
        finish_without_errors(&workload).await;
    });
}

#[test]
fn node_in_a_crash_loop_is_rebuilt() {
    for load_duration in [REBUILD_DELAY / 10, REBUILD_DELAY * 2] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 4).await;
            load_collection(&cluster, 3).await;
            let host = &cluster.list_first_shard_hosts(NAME)[1];
            let node_id = host.get_node_id();
            let _opens = (host.machine.get_failpoints()).hold_failpoint("transfer.open_replica");
            for _ in 0..8 {
                host.machine.kill_process();
                sleep(REBUILD_DELAY / 4).await;
                host.restart_process();
                sleep(load_duration).await;
            }
            assert!(!has_replica(&cluster, NAME, node_id));
        });
    }
}

#[test]
fn node_that_keeps_loading_or_serves_between_restarts_is_not_rebuilt() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        load_collection(&cluster, 3).await;
        let host = &cluster.list_first_shard_hosts(NAME)[1];
        let (node_id, network) = (host.get_node_id(), simulation.get_network());
        for _ in 0..5 {
            let opens = (host.machine.get_failpoints()).hold_failpoint("transfer.open_replica");
            host.machine.kill_process();
            sleep(REBUILD_DELAY / 4).await;
            host.restart_process();
            sleep(2 * REBUILD_DELAY).await;
            network.isolate_nodes([&host.machine]);
            sleep(REBUILD_DELAY / 4).await;
            network.heal_partitions();
            drop(opens);
            sleep(2 * REBUILD_DELAY).await;
        }
        assert!(has_replica(&cluster, NAME, node_id));
    });
}

/// Creates a collection with a replica of each shard on each of `host_indexes`.
async fn create_collection_on(
    cluster: &TestCluster,
    name: &'static str,
    shard_count: u32,
    host_indexes: [usize; 3],
) {
    let hosts = cluster.list_hosts();
    let other_hosts = hosts
        .iter()
        .filter(|host| !host_indexes.contains(&host.index));
    let list_other_ids = || other_hosts.clone().map(Host::get_node_id).collect();
    run_operation(
        &hosts[0],
        ClusterOperation::Drain {
            peer_ids: list_other_ids(),
        },
    )
    .await;
    let workload = Workload::create_collection(cluster, name, shard_count, 3).await;
    workload.load_static_points(STATIC_POINT_COUNT).await;
    run_operation(
        &hosts[0],
        ClusterOperation::CancelDrain {
            peer_ids: list_other_ids(),
        },
    )
    .await;
}

#[test]
fn rebuilds_without_a_majority_block_no_rebuild_and_no_move() {
    const BLOCKED_NAME: &str = "logs";
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let hosts = cluster.list_hosts();
        let ids = hosts.iter().map(Host::get_node_id).collect_vec();
        create_collection_on(&cluster, BLOCKED_NAME, 4, [0, 1, 2]).await;
        create_collection_on(&cluster, NAME, 1, [0, 1, 2]).await;
        let change_shard = async |operation| {
            let request = hosts[2].run_request(async move |node| {
                node.change_shard(NAME, ShardId(0), operation).await
            });
            request.await.unwrap();
        };
        change_shard(ShardOperation::Move {
            from_node_id: ids[1],
            to_node_id: ids[4],
        })
        .await;
        cluster.wait_for_convergence().await;

        // Host 3 is the only other host in the rack of host 0.
        let writes = (hosts[3].machine.get_failpoints()).hold_failpoint("transfer.write_chunk");
        hosts[0].machine.kill_process();
        wait_until(RECOVERY_TIMEOUT, || {
            let collection = cluster.get_collection(BLOCKED_NAME);
            collection
                .shards
                .iter()
                .all(|shard| shard.transfer.is_some())
        })
        .await;
        hosts[1].machine.kill_process();
        sleep(Duration::from_secs(1)).await;
        drop(writes);
        wait_until(RECOVERY_TIMEOUT, || !has_replica(&cluster, NAME, ids[0])).await;

        change_shard(ShardOperation::DropReplica { node_id: ids[3] }).await;
        wait_until(RECOVERY_TIMEOUT, || !has_replica(&cluster, NAME, ids[3])).await;
        change_shard(ShardOperation::Move {
            from_node_id: ids[2],
            to_node_id: ids[3],
        })
        .await;
        wait_until(RECOVERY_TIMEOUT, || has_replica(&cluster, NAME, ids[3])).await;

        hosts[1].restart_process();
        wait_until(RECOVERY_TIMEOUT, || {
            !has_replica(&cluster, BLOCKED_NAME, ids[0])
        })
        .await;
    });
}

/// The rate rises for 6 s, so that delayed writes form the growing backlog of an overload.
async fn send_open_loop_writes(workload: &Workload, host: &Host) {
    let writes = (0..900).map(async |index: u64| {
        sleep(Duration::from_secs_f64((index as f64).sqrt() / 5.0)).await;
        let write = Write::Upsert(workload.allocate_write_id());
        workload
            .write_keys(host, &[100 + index], write)
            .await
            .unwrap();
    });
    futures::future::join_all(writes).await;
}

#[test]
fn rebuild_that_is_slower_than_the_writes_ends_and_no_write_fails() {
    const BATCH_POINT_COUNT: u64 = 200;
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 4, |options| {
            options.replication.transfer_retention_bytes = 256 << 10;
        })
        .await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let lost_id = hosts[2].get_node_id();
        set_throttle(&hosts[0], 5000).await;
        hosts[2].machine.kill_process();
        let deadline = Instant::now() + Duration::from_secs(400);
        let (node, collection_id) = (hosts[0].get_node(), cluster.get_collection(NAME).id);
        let mut has_sent_open_loop_writes = false;
        for first_key in (100..1100).step_by(BATCH_POINT_COUNT as usize).cycle() {
            if !has_replica(&cluster, NAME, lost_id) {
                break;
            }
            assert!(Instant::now() < deadline, "the rebuild has not ended");
            let keys = (first_key..first_key + BATCH_POINT_COUNT).collect_vec();
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(&hosts[0], &keys, write).await.unwrap();
            sleep(Duration::from_millis(250)).await;
            let limits = node.get_reconciler().unwrap().get_write_limits();
            if !has_sent_open_loop_writes && limits.is_collection_limited(collection_id) {
                send_open_loop_writes(&workload, &hosts[0]).await;
                has_sent_open_loop_writes = true;
            }
        }
        assert!(has_sent_open_loop_writes);

        sleep(Duration::from_secs(10)).await;
        let start_time = Instant::now();
        for _ in 0..5 {
            let keys = (100..100 + BATCH_POINT_COUNT).collect_vec();
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(&hosts[0], &keys, write).await.unwrap();
        }
        assert!(
            start_time.elapsed() < Duration::from_secs(2),
            "the writes are still delayed"
        );
        finish_without_errors(&workload).await;
    });
}

/// Starts a cluster in which a copy at the throttle overruns the retained log.
async fn start_throttled_cluster(simulation: &Simulation) -> (TestCluster, Workload) {
    let cluster = TestCluster::start_with_options(simulation, 4, |options| {
        options.replication.transfer_retention_bytes = 256 << 10;
    })
    .await;
    let workload = load_collection(&cluster, 3).await;
    set_throttle(&cluster.get_host(0), 5000).await;
    (cluster, workload)
}

/// Overwrites 800 points per second until `is_finished`. Each writer waits for its responses.
async fn run_writers(
    workload: &Workload,
    host: &Host,
    writer_count: u64,
    is_finished: impl Fn() -> bool,
) {
    const BATCH_POINT_COUNT: u64 = 100;
    let deadline = Instant::now() + Duration::from_secs(1800);
    let writers = (0..writer_count).map(async |index| {
        let first_key = 2 * FIRST_STATIC_KEY + index * BATCH_POINT_COUNT;
        let keys = (first_key..first_key + BATCH_POINT_COUNT).collect_vec();
        while !is_finished() {
            assert!(Instant::now() < deadline, "the transfer has not ended");
            let points = keys
                .iter()
                .map(|&key| create_point(key, workload.allocate_write_id()));
            let request = WriteRequest::Upsert(points.collect());
            let write = host.run_request(async |node| node.write_points(NAME, request).await);
            write.await.unwrap();
            sleep(Duration::from_millis(125 * writer_count)).await;
        }
    });
    futures::future::join_all(writers).await;
}

#[test]
fn rebuild_beside_many_writers_ends_and_no_write_fails() {
    run_simulation(0, async |simulation| {
        let (cluster, workload) = start_throttled_cluster(&simulation).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let lost_id = hosts[2].get_node_id();
        hosts[2].machine.kill_process();
        run_writers(&workload, &hosts[1], 64, || {
            !has_replica(&cluster, NAME, lost_id)
        })
        .await;
    });
}

#[test]
fn rebuild_beside_more_writes_than_its_leader_can_delay_ends() {
    const BATCH_POINT_COUNT: u64 = 20;
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 4, |options| {
            options.replication.transfer_retention_bytes = 256 << 10;
        })
        .await;
        // A leader delays 32 writes with this much memory.
        for host in cluster.list_hosts() {
            host.machine.set_available_memory_bytes(256 << 20);
            host.machine.kill_process();
            host.restart_process();
        }
        cluster.wait_for_convergence().await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        set_throttle(&hosts[0], 5000).await;
        let lost_id = hosts[2].get_node_id();
        hosts[2].machine.kill_process();

        let deadline = Instant::now() + Duration::from_secs(1800);
        // The coordinator refuses a request as a whole, and the leader after other shards could apply it.
        let counts = [0; 3].map(Cell::new);
        let [success_count, whole_count, late_count] = &counts;
        let writers = (0..128).map(async |index| {
            let first_key = 2 * FIRST_STATIC_KEY + index * BATCH_POINT_COUNT;
            while has_replica(&cluster, NAME, lost_id) {
                assert!(Instant::now() < deadline, "the rebuild has not ended");
                let points = (first_key..first_key + BATCH_POINT_COUNT)
                    .map(|key| create_point(key, workload.allocate_write_id()));
                let request = WriteRequest::Upsert(points.collect());
                let write =
                    hosts[1].run_request(async |node| node.write_points(NAME, request).await);
                let result = write.await;
                assert!(
                    matches!(result, Ok(_) | Err(Error::Overloaded(_))),
                    "{result:?}"
                );
                let counter = match result {
                    Ok(_) => success_count,
                    Err(error) if error.to_string().contains("outpace the copy") => whole_count,
                    Err(_) => late_count,
                };
                counter.set(counter.get() + 1);
                sleep(Duration::from_secs(3)).await;
            }
        });
        futures::future::join_all(writers).await;
        let [success_count, whole_count, late_count] = counts.map(Cell::into_inner);
        assert!(
            success_count > 0 && whole_count > 0,
            "{success_count}, {whole_count}"
        );
        assert!(
            late_count <= success_count / 100,
            "{late_count} refusals by the leader"
        );
    });
}

#[test]
fn move_that_is_slower_than_the_writes_ends_and_no_write_fails() {
    for (writer_count, is_completed) in [(8, true), (64, false)] {
        run_simulation(0, async |simulation| {
            let (cluster, workload) = start_throttled_cluster(&simulation).await;
            let host = &cluster.list_first_shard_hosts(NAME)[1];
            let mut node_ids = cluster
                .list_hosts()
                .into_iter()
                .map(|host| host.get_node_id());
            let to_node_id = node_ids
                .find(|&id| !has_replica(&cluster, NAME, id))
                .unwrap();
            let operation = ShardOperation::Move {
                from_node_id: host.get_node_id(),
                to_node_id,
            };
            let has_transfer = || cluster.get_collection(NAME).shards[0].transfer.is_some();
            let has_ended = Cell::new(false);
            let move_replica = async {
                sleep(Duration::from_secs(10)).await;
                let request = host.run_request(async move |node| {
                    node.change_shard(NAME, ShardId(0), operation).await
                });
                request.await.unwrap();
                wait_until(RECOVERY_TIMEOUT, has_transfer).await;
                wait_until(Duration::from_secs(1800), || !has_transfer()).await;
                has_ended.set(true);
            };
            tokio::join!(
                run_writers(&workload, host, writer_count, || has_ended.get()),
                move_replica
            );
            assert_eq!(has_replica(&cluster, NAME, to_node_id), is_completed);
        });
    }
}
