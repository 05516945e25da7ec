//! A node finds at its start that its WAL is corrupt.

use std::path::PathBuf;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::{Service, ShardId, ShardOperation};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

async fn start_cluster(
    simulation: &Simulation,
    host_count: usize,
    replication_factor: u32,
) -> (TestCluster, Workload, Vec<Host>) {
    let cluster = TestCluster::start(simulation, host_count).await;
    let workload = load_collection(&cluster, replication_factor).await;
    sleep(4 * GUARANTEE_TIMEOUT).await;
    let replica_hosts = cluster.list_first_shard_hosts(NAME);
    (cluster, workload, replica_hosts)
}

pub(super) fn corrupt_wal(host: &Host) {
    host.machine.kill_process();
    for path in host.machine.get_disk().list_files("wal") {
        host.machine.get_disk().flip_bit(path, 16);
    }
}

pub(super) async fn assert_start_is_refused(host: &Host, expected_text: &str) {
    let disk = host.machine.get_disk();
    let read_state = || (disk.get_file_content("node"), disk.list_files("replicas"));
    let original_state = read_state();
    host.restart_process();
    wait_until(RECOVERY_TIMEOUT, || host.get_exit().is_some()).await;
    assert_error_contains(host.get_exit().unwrap(), expected_text);
    assert_eq!(read_state(), original_state);
}

#[test]
fn node_rejoins_beside_two_intact_replicas() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 3, 3).await;
        let old_id = hosts[0].get_node_id();
        workload.start_clients(2);
        corrupt_wal(&hosts[0]);
        hosts[0].restart_process();
        wait_until(RECOVERY_TIMEOUT, || hosts[0].is_ready()).await;
        cluster.wait_for_convergence().await;
        workload.finish_and_check().await;
        assert!(hosts[0].get_node_id() > old_id);
    });
}

#[test]
fn node_keeps_its_id_until_a_stopped_replica_returns() {
    run_seeds(async |simulation| {
        let (_, workload, hosts) = start_cluster(&simulation, 5, 3).await;
        hosts[1].machine.kill_process();
        corrupt_wal(&hosts[0]);
        assert_start_is_refused(&hosts[0], "running replicas of shard 0").await;
        hosts[0].restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        hosts[1].restart_process();
        wait_until(RECOVERY_TIMEOUT, || hosts[0].is_ready()).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn two_corrupt_replicas_of_a_shard_keep_their_ids() {
    for (host_count, expected_text) in [(3, "has no quorum"), (5, "running replicas of shard 0")] {
        run_seeds(async |simulation| {
            let (_, workload, hosts) = start_cluster(&simulation, host_count, 3).await;
            let intact_image = hosts[1].machine.get_disk().save_image();
            hosts[..2].iter().for_each(corrupt_wal);
            tokio::join!(
                assert_start_is_refused(&hosts[0], expected_text),
                assert_start_is_refused(&hosts[1], expected_text)
            );
            hosts[1].machine.get_disk().restore_image(&intact_image);
            hosts[..2].iter().for_each(Host::restart_process);
            wait_until(RECOVERY_TIMEOUT, || hosts[0].is_ready()).await;
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn one_of_two_replicas_rejoins_only_with_the_flag() {
    run_seeds(async |simulation| {
        let (_, _, hosts) = start_cluster(&simulation, 3, 2).await;
        let old_id = hosts[0].get_node_id();
        corrupt_wal(&hosts[0]);
        assert_start_is_refused(&hosts[0], "--rejoin-if-wal-corrupt").await;
        let peer = hosts[1].get_node().get_cluster().unwrap().clone();
        wait_until(GUARANTEE_TIMEOUT, || !peer.is_node_reachable(old_id)).await;
        let removal =
            hosts[1].run_request(async move |node| node.recover_without_node(old_id, true).await);
        removal.await.unwrap();
        assert_start_is_refused(&hosts[0], "has been removed").await;
        hosts[0].update_options(|options| options.rejoins_if_wal_is_corrupt = true);
        hosts[0].restart_process();
        wait_until(RECOVERY_TIMEOUT, || hosts[0].find_node_id() > Some(old_id)).await;
    });
}

#[test]
fn only_copy_does_not_rejoin_with_the_flag() {
    run_seeds(async |simulation| {
        let (_, _, hosts) = start_cluster(&simulation, 3, 1).await;
        corrupt_wal(&hosts[0]);
        hosts[0].update_options(|options| options.rejoins_if_wal_is_corrupt = true);
        assert_start_is_refused(&hosts[0], "only copy of shard 0").await;
    });
}

#[test]
fn outdated_local_map_does_not_permit_a_rejoin() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 3, 3).await;
        let image = hosts[0].machine.get_disk().save_image();
        Workload::create_collection(&cluster, "pairs", 3, 2).await;
        hosts[0].machine.kill_process();
        hosts[0].machine.get_disk().restore_image(&image);
        corrupt_wal(&hosts[0]);
        assert_start_is_refused(&hosts[0], "collection `pairs` has no majority").await;
    });
}

#[test]
fn outdated_files_are_deleted_early_only_if_the_rebuild_needs_their_space() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 3, 3).await;
        workload.load_static_points(4096).await;
        sleep(4 * GUARANTEE_TIMEOUT).await;
        let (host, disk) = (&hosts[0], hosts[0].machine.get_disk());
        for has_space in [true, false] {
            corrupt_wal(host);
            // The reserve is 1/8 of the capacity.
            disk.set_capacity((!has_space).then(|| disk.get_used_bytes() * 6 / 5));
            let copies = (host.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || !disk.list_files("outdated").is_empty()).await;
            sleep(10 * GUARANTEE_TIMEOUT).await;
            assert_eq!(disk.list_files("outdated").is_empty(), !has_space);
            drop(copies);
            cluster.wait_for_convergence().await;
            workload.finish_and_check().await;
            assert!(host.find_replica(get_global_shard_id(&cluster)).is_some());
        }
    });
}

#[test]
fn outdated_files_are_not_deleted_early_without_an_intact_majority() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 3, 3).await;
        workload.load_static_points(4096).await;
        sleep(4 * GUARANTEE_TIMEOUT).await;
        let (host, disk) = (&hosts[0], hosts[0].machine.get_disk());
        corrupt_wal(host);
        disk.set_capacity(Some(disk.get_used_bytes() * 6 / 5));
        host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || !disk.list_files("outdated").is_empty()).await;
        hosts[1].machine.kill_process();
        sleep(10 * GUARANTEE_TIMEOUT).await;
        assert!(!disk.list_files("outdated").is_empty());
        hosts[1].restart_process();
        cluster.wait_for_convergence().await;
        workload.finish_and_check().await;
        assert!(disk.list_files("outdated").is_empty() && disk.list_files("orphaned").is_empty());
    });
}

#[test]
fn outdated_files_of_a_recovered_shard_are_not_deleted_for_another_rebuild() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 5, 3).await;
        let workload = Workload::create_collection(&cluster, "large", 1, 5).await;
        workload.load_static_points(4096).await;
        sleep(4 * GUARANTEE_TIMEOUT).await;
        let disk = hosts[0].machine.get_disk();
        let directory = get_replica_directory(&cluster, &hosts[0]);
        corrupt_wal(&hosts[0]);
        let old_paths = [disk.list_files(directory), disk.list_files("wal")].concat();
        disk.set_capacity(Some(disk.get_used_bytes() * 6 / 5));
        let copies =
            Vec::from_iter(cluster.list_hosts().iter().map(|host| {
                (host.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest")
            }));
        hosts[0].restart_process();
        wait_until(RECOVERY_TIMEOUT, || !disk.list_files("outdated").is_empty()).await;
        hosts[1].machine.kill_process();
        recover_first_shard(&cluster).await;
        drop(copies);
        sleep(10 * GUARANTEE_TIMEOUT).await;
        let kept_paths = [disk.list_files("outdated"), disk.list_files("orphaned")].concat();
        assert_files_are_kept(&old_paths, &kept_paths);
    });
}

#[test]
fn old_disk_is_deleted_although_another_replica_was_rebuilt_since() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 3, 3).await;
        let disk = hosts[0].machine.get_disk();
        let image = disk.save_image();
        for host in [&hosts[1], &hosts[0]] {
            let old_id = host.get_node_id();
            host.machine.kill_process();
            if host.index == hosts[0].index {
                disk.restore_image(&image);
            }
            corrupt_wal(host);
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.find_node_id() > Some(old_id)).await;
            cluster.wait_for_convergence().await;
        }
        workload.finish_and_check().await;
        wait_until(RECOVERY_TIMEOUT, || disk.list_files("outdated").is_empty()).await;
        assert!(disk.list_files("orphaned").is_empty());
    });
}

fn get_replica_directory(cluster: &TestCluster, host: &Host) -> String {
    let member = cluster.get_collection(NAME).shards[0].find_member(host.get_node_id());
    format!("replicas/{}", member.unwrap().replica_id)
}

#[test]
fn outdated_files_of_a_deleted_collection_block_no_rebuild() {
    run_seeds(async |simulation| {
        let (cluster, workload, mut hosts) = start_cluster(&simulation, 3, 3).await;
        Workload::create_collection(&cluster, "single", 1, 1).await;
        Workload::create_collection(&cluster, "deleted", 1, 3).await;
        workload.load_static_points(4096).await;
        sleep(4 * GUARANTEE_TIMEOUT).await;
        hosts.retain(|host| host.index != cluster.list_first_shard_hosts("single")[0].index);
        let (host, disk) = (&hosts[0], hosts[0].machine.get_disk());
        let deletions = (host.machine.get_failpoints()).hold_failpoint("transfer.delete_files");
        cluster
            .retry_request(async |node| node.delete_collection("deleted", false).await)
            .await;
        sleep(GUARANTEE_TIMEOUT).await;
        corrupt_wal(host);
        drop(deletions);
        disk.set_capacity(Some(disk.get_used_bytes() * 6 / 5));
        host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
        cluster.wait_for_convergence().await;
        assert!(host.find_replica(get_global_shard_id(&cluster)).is_some());
        assert!(disk.list_files("orphaned").is_empty());
    });
}

#[test]
fn retired_replica_is_kept_if_its_shard_has_lost_all_other_copies() {
    for is_recovered_first in [false, true] {
        run_seeds(async |simulation| {
            let (cluster, _, hosts) = start_cluster(&simulation, 7, 2).await;
            let (late, disk) = (&hosts[0], hosts[0].machine.get_disk());
            let directory = get_replica_directory(&cluster, late);
            let deletions = (late.machine.get_failpoints()).hold_failpoint("transfer.delete_files");
            let operation = ShardOperation::Move {
                from_node_id: late.get_node_id(),
                to_node_id: (cluster.list_hosts().iter().map(Host::get_node_id))
                    .find(|&id| hosts.iter().all(|host| host.get_node_id() != id))
                    .unwrap(),
            };
            let request = late.run_request(async move |node| {
                node.change_shard(NAME, ShardId(0), operation).await
            });
            request.await.unwrap();
            sleep(4 * GUARANTEE_TIMEOUT).await;
            for host in cluster.list_first_shard_hosts(NAME) {
                assert_ne!(host.index, late.index);
                host.machine.kill_process();
            }
            sleep(4 * GUARANTEE_TIMEOUT).await;
            if is_recovered_first {
                recover_first_shard(&cluster).await;
            }
            drop(deletions);
            if !is_recovered_first {
                recover_first_shard(&cluster).await;
            }
            let orphan_directory = directory.replace("replicas", "orphaned");
            wait_until(RECOVERY_TIMEOUT, || {
                !disk.list_files(&orphan_directory).is_empty()
            })
            .await;
        });
    }
}

async fn recover_first_shard(cluster: &TestCluster) {
    sleep(4 * GUARANTEE_TIMEOUT).await;
    cluster
        .retry_request(|node| async move { node.recover_shard(NAME, ShardId(0), None, true).await })
        .await;
}

fn assert_files_are_kept(old_paths: &[PathBuf], kept_paths: &[PathBuf]) {
    for old_path in old_paths {
        assert!(
            kept_paths.iter().any(|path| path.ends_with(old_path)),
            "the last copy was deleted: {old_path:?}"
        );
    }
}

/// Corrupts the WALs of `hosts`, recovers their shard without them, and lets the first rejoin.
async fn assert_files_outlast_recovery(cluster: &TestCluster, hosts: &[Host]) {
    let (host, disk) = (&hosts[0], hosts[0].machine.get_disk());
    let old_id = host.get_node_id();
    hosts.iter().for_each(corrupt_wal);
    let old_paths = [disk.list_files("replicas"), disk.list_files("wal")].concat();
    recover_first_shard(cluster).await;
    host.update_options(|options| options.rejoins_if_wal_is_corrupt = true);
    host.restart_process();
    wait_until(RECOVERY_TIMEOUT, || {
        host.find_node_id() > Some(old_id) && disk.list_files("outdated").is_empty()
    })
    .await;
    assert_files_are_kept(&old_paths, &disk.list_files("orphaned"));
}

#[test]
fn outdated_files_without_a_readable_map_are_kept_after_a_recovery_from_a_survivor() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 5, 3).await;
        hosts[0].machine.kill_process();
        hosts[0].machine.get_disk().flip_bit("shard-map", 16);
        assert_files_outlast_recovery(&cluster, &hosts[..2]).await;
    });
}

#[test]
fn outdated_files_are_kept_after_their_shard_is_recreated_empty() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_cluster(&simulation, 5, 2).await;
        assert_files_outlast_recovery(&cluster, &hosts).await;
    });
}

#[test]
fn outdated_files_are_kept_after_a_recovery_from_a_lagging_survivor() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 5, 3).await;
        hosts[2].machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        old_disk::write_key(&workload, &hosts[0]).await;
        hosts[2].restart_process();
        assert_files_outlast_recovery(&cluster, &hosts[..2]).await;
    });
}

#[test]
fn checkpoints_replace_entries_that_are_damaged_before_the_replicas_open() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation, 3, 3).await;
        let (host, disk) = (&hosts[0], hosts[0].machine.get_disk());
        let node_id = host.get_node_id();
        old_disk::write_key(&workload, host).await;
        let openings = ["transfer.open_replica", "cluster.start_voter"]
            .map(|name| host.machine.get_failpoints().hold_failpoint(name));
        host.restart_process();
        sleep(GUARANTEE_TIMEOUT / 4).await;
        for path in disk.list_files("wal") {
            let content = disk.get_file_content(&path).unwrap();
            for offset in (0..content.len())
                .step_by(8)
                .filter(|&offset| content[offset] != 0)
            {
                disk.flip_bit(&path, offset as u64);
            }
        }
        drop(openings);
        sleep(10 * GUARANTEE_TIMEOUT).await;
        assert_eq!(host.machine.get_stop_reason(), None);
        cluster.wait_for_equal_replicas().await;
        host.restart_process();
        workload.finish_and_check().await;
        assert_eq!(host.get_node_id(), node_id);
    });
}

#[test]
fn node_rejoins_if_the_intact_replicas_wait_only_for_it() {
    for host_count in [3, 5, 7] {
        run_seeds(async |simulation| {
            let (cluster, workload, hosts) = start_cluster(&simulation, host_count, 3).await;
            for host in cluster.list_hosts() {
                host.machine.cut_power();
            }
            corrupt_wal(&hosts[0]);
            for host in cluster.list_hosts() {
                if host.index != hosts[1].index {
                    host.restart_process();
                }
            }
            assert_start_is_refused(&hosts[0], "If other peers are down").await;
            hosts[..2].iter().for_each(Host::restart_process);
            wait_until(RECOVERY_TIMEOUT, || hosts[0].is_ready()).await;
            workload.finish_and_check().await;
        });
    }
}
