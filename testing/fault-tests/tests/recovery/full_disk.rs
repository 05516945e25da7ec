//! Disks that the cluster's own data or another program fills.

use std::{io::ErrorKind, time::Duration};

use itertools::Itertools;
use liveshard_fault_tests::GUARANTEE_TIMEOUT;
use liveshard_history::Write;
use liveshard_model::{Error, PointChange, PointId, PointSelector, Result, Service, WriteRequest};
use liveshard_simulator::{DiskOperation, SimulatedDisk};
use tokio::time::sleep;

use super::*;

const CAPACITY_BYTES: u64 = 1 << 20;
const FIRST_KEY: u64 = 100;
const BATCH_POINT_COUNT: u64 = 50;

/// `SimulatedDisk::set_capacity` or `SimulatedDisk::set_quota`.
type LimitSetter = fn(&SimulatedDisk, Option<u64>);

fn run_with_each_limit(test: impl AsyncFn(Simulation, LimitSetter)) {
    for set_limit in [SimulatedDisk::set_capacity, SimulatedDisk::set_quota] {
        run_seeds(async |simulation| test(simulation, set_limit).await);
    }
}

async fn upsert_batch(workload: &Workload, host: &Host, first_key: u64) -> Result<u64> {
    let keys = (first_key..first_key + BATCH_POINT_COUNT).collect_vec();
    workload
        .write_keys(host, &keys, Write::Upsert(workload.allocate_write_id()))
        .await
}

/// Writes until the cluster refuses, and returns the written keys.
async fn fill_cluster(
    simulation: &Simulation,
    host_count: usize,
    set_limit: LimitSetter,
) -> (TestCluster, Workload, Range<u64>) {
    let cluster = TestCluster::new(simulation, host_count);
    for host in cluster.list_hosts() {
        set_limit(host.machine.get_disk(), Some(CAPACITY_BYTES));
        host.restart_process();
    }
    sleep(Duration::from_secs(5)).await;
    let (workload, host) = (load_collection(&cluster, 3).await, cluster.get_host(0));
    let (mut end_key, mut refusal_count) = (FIRST_KEY, 0);
    // Flushes and log purges free some space after the first refusal.
    while refusal_count < 3 {
        match upsert_batch(&workload, &host, end_key).await {
            Ok(_) => (end_key, refusal_count) = (end_key + BATCH_POINT_COUNT, 0),
            Err(Error::DiskFull(_)) => {
                refusal_count += 1;
                sleep(Duration::from_secs(2)).await;
            }
            Err(error) => panic!("expected Error::DiskFull, received {error:?}"),
        }
        sleep(Duration::from_millis(20)).await;
    }
    for host in cluster.list_hosts() {
        workload.search_neighbors(&host, 10).await.unwrap();
    }
    (cluster, workload, FIRST_KEY..end_key)
}

/// Another program takes all free space.
fn fill_disk(host: &Host) {
    let disk = host.machine.get_disk();
    disk.set_capacity(Some(disk.get_used_bytes()));
}

async fn delete_collection(cluster: &TestCluster) {
    let host = cluster.choose_host();
    let deletion =
        host.run_request(|node| async move { node.delete_collection(NAME, false).await });
    assert_eq!(deletion.await, Ok(true));
    cluster.wait_for_convergence().await;
}

#[test]
fn deleting_points_makes_full_disks_writable() {
    for host_count in [1, 3] {
        run_with_each_limit(async |simulation, set_limit| {
            let (cluster, workload, keys) = fill_cluster(&simulation, host_count, set_limit).await;
            // Every file keeps live records, so only compaction frees space.
            for keys in keys.clone().step_by(2).collect_vec().chunks(500) {
                workload
                    .write_keys(&cluster.choose_host(), keys, Write::Delete)
                    .await
                    .unwrap();
            }
            let workload = &workload;
            for first_key in (keys.end..keys.end * 5 / 4).step_by(BATCH_POINT_COUNT as usize) {
                cluster
                    .retry_on_hosts(
                        |host| async move { upsert_batch(workload, &host, first_key).await },
                    )
                    .await;
            }
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn full_disks_accept_a_batch_of_deletions_and_then_a_raised_limit() {
    run_with_each_limit(async |simulation, set_limit| {
        let (cluster, workload, keys) = fill_cluster(&simulation, 3, set_limit).await;
        let (host, deleted_keys) = (cluster.choose_host(), [keys.start, keys.start + 1]);
        let deletions = deleted_keys.map(|key| WriteRequest::Change {
            selector: PointSelector::Ids(vec![PointId::Integer(key)]),
            change: PointChange::Delete,
        });
        let batch = WriteRequest::Batch(deletions.into());
        let write = host.run_request(async |node| node.write_points(NAME, batch).await);
        write.await.unwrap();
        let points = workload.retrieve_keys(&host, &deleted_keys).await;
        assert!(points.unwrap().is_empty());

        for host in cluster.list_hosts() {
            set_limit(host.machine.get_disk(), None);
        }
        sleep(Duration::from_secs(10)).await;
        for first_key in (keys.end..2 * keys.end).step_by(BATCH_POINT_COUNT as usize) {
            upsert_batch(&workload, &host, first_key).await.unwrap();
        }
    });
}

/// The disk has the same free space at the start and at the end of the checkpoint.
#[test]
fn disk_that_is_full_only_during_a_checkpoint_becomes_writable() {
    // Only the upsert leaves a posting file to defer.
    for is_upsert in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 1).await;
            let (workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
            workload.load_static_points(3000).await;
            sleep(Duration::from_secs(30)).await;
            let failpoints = host.machine.get_failpoints();
            let manifest_write = failpoints.hold_failpoint("storage.manifest");
            let retry = failpoints.hold_failpoint("storage.retry");
            let write = match is_upsert {
                true => Write::Upsert(workload.allocate_write_id()),
                false => Write::Delete,
            };
            (workload.write_keys(&host, &[FIRST_STATIC_KEY], write).await).unwrap();
            manifest_write.wait_for_hits(1).await;
            fill_disk(&host);
            drop(manifest_write);
            retry.wait_for_hits(1).await;
            host.machine.get_disk().set_capacity(None);
            drop(retry);
            sleep(Duration::from_secs(10)).await;
            upsert_batch(&workload, &host, FIRST_KEY).await.unwrap();
        });
    }
}

/// Without a free inode or directory block, creations and renames fail although bytes are free.
#[test]
fn lack_of_space_for_metadata_stops_no_node() {
    for kind in [ErrorKind::StorageFull, ErrorKind::QuotaExceeded] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let (workload, host) = (load_collection(&cluster, 3).await, cluster.choose_host());
            workload.start_clients(3);
            sleep(Duration::from_secs(2)).await;
            let disk = host.machine.get_disk();
            disk.set_failure_kind(kind);
            disk.set_failure_probability(DiskOperation::Metadata, 0.1);
            sleep(Duration::from_secs(10)).await;
            assert_eq!(host.machine.get_stop_reason(), None);
            disk.set_failure_probability(DiskOperation::Metadata, 0.0);
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn deleting_a_collection_makes_full_disks_writable() {
    run_with_each_limit(async |simulation, set_limit| {
        let (cluster, ..) = fill_cluster(&simulation, 3, set_limit).await;
        delete_collection(&cluster).await;
        finish_without_errors(&load_collection(&cluster, 3).await).await;
    });
}

#[test]
fn nodes_without_any_free_byte_restart_read_and_delete() {
    run_with_each_limit(async |simulation, set_limit| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        for disk in hosts.iter().map(|host| host.machine.get_disk()) {
            set_limit(disk, Some(disk.get_used_bytes()));
        }
        hosts[..simulation.generate_in_range(0..=3)]
            .iter()
            .for_each(Host::restart_process);
        sleep(GUARANTEE_TIMEOUT).await;
        for host in &hosts {
            workload
                .retrieve_keys(host, &STATIC_KEYS.collect_vec())
                .await
                .unwrap();
        }
        for key in STATIC_KEYS {
            workload
                .write_keys(&hosts[0], &[key], Write::Delete)
                .await
                .unwrap();
        }
        workload.check_history();
        delete_collection(&cluster).await;
    });
}

#[test]
fn one_full_node_of_three_fails_no_request_and_catches_up() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        workload.start_clients(3);
        fill_disk(&hosts[0]);
        for batch_index in 0..60 {
            upsert_batch(
                &workload,
                &hosts[0],
                FIRST_KEY + batch_index * BATCH_POINT_COUNT,
            )
            .await
            .unwrap();
            sleep(Duration::from_millis(100)).await;
        }
        let [full_index, current_index] = [0, 1].map(|index| {
            let replica = hosts[index].find_replica(get_global_shard_id(&cluster));
            replica.map(|replica| replica.get_group().get_progress().last_index)
        });
        assert!(full_index < current_index);
        hosts[0].machine.get_disk().set_capacity(None);
        finish_without_errors(&workload).await;
    });
}

#[test]
fn outdated_replica_reclaims_the_files_that_its_manifest_does_not_list() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let replica_id = cluster.get_collection(NAME).shards[0].replicas[2].replica_id;
        let machine = &hosts[2].machine;
        simulation.get_network().isolate_nodes([machine]);
        // The file represents compaction outputs whose checkpoint did not fit.
        let (runtime, path) = (
            machine.get_runtime(),
            format!("replicas/{replica_id}/unlisted"),
        );
        let content = vec![0; CAPACITY_BYTES as usize].into();
        runtime
            .get_disk()
            .write_atomically(path.as_ref(), content)
            .await
            .unwrap();
        for batch_index in 0..20 {
            fill_disk(&hosts[2]);
            let first_key = FIRST_KEY + batch_index * BATCH_POINT_COUNT;
            upsert_batch(&workload, &hosts[0], first_key).await.unwrap();
            sleep(Duration::from_millis(500)).await;
        }
        simulation.get_network().heal_partitions();
        workload.finish_and_check().await;
    });
}

#[test]
fn outdated_replica_takes_the_space_of_the_reserve_file() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        simulation.get_network().isolate_nodes([&hosts[2].machine]);
        workload.load_static_points(3000).await;
        sleep(Duration::from_secs(20)).await;
        let [current_bytes, outdated_bytes] = [0, 2].map(|index| {
            let replica = hosts[index]
                .find_replica(get_global_shard_id(&cluster))
                .unwrap();
            replica
                .get_store()
                .get_checkpoint()
                .get_manifest()
                .get_size_bytes()
        });
        // So much is free that the node has no other reason to release space.
        let disk = hosts[2].machine.get_disk();
        disk.set_capacity(Some(disk.get_used_bytes() + current_bytes - outdated_bytes));
        simulation.get_network().heal_partitions();
        workload.finish_and_check().await;
    });
}

/// A new node has no reserve file to release yet.
#[test]
fn new_node_waits_for_the_space_of_its_first_log_file() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::new(&simulation, 3);
        let host = cluster.get_host(2);
        let wal_creation = (host.machine.get_failpoints()).hold_failpoint("node.open_wal");
        cluster.list_hosts().iter().for_each(Host::restart_process);
        wal_creation.wait_for_hits(1).await;
        fill_disk(&host);
        drop(wal_creation);
        sleep(Duration::from_secs(10)).await;
        assert!(host.get_exit().is_none(), "{:?}", host.get_exit());
        host.machine.get_disk().set_capacity(None);
        cluster.wait_for_convergence().await;
        finish_without_errors(&load_collection(&cluster, 3).await).await;
    });
}

/// Space appears block by block, so that each write of the first start meets a full disk.
#[test]
fn new_node_survives_a_full_disk_at_every_step_of_its_start() {
    for host_index in [0, 2] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::new(&simulation, 3);
            let host = cluster.get_host(host_index);
            fill_disk(&host);
            cluster.list_hosts().iter().for_each(Host::restart_process);
            for block_count in 0..32 {
                (host.machine.get_disk()).set_capacity(Some(block_count * 4096));
                sleep(Duration::from_secs(10)).await;
                assert!(host.machine.is_running(), "{:?}", host.get_exit());
            }
            host.machine.get_disk().set_capacity(None);
            cluster.wait_for_convergence().await;
            finish_without_errors(&load_collection(&cluster, 3).await).await;
        });
    }
}
