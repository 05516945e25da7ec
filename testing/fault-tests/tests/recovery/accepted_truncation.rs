//! A node keeps its id and its only replicas when the operator accepts the loss of WAL records.

use itertools::Itertools;
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_history::Write;
use liveshard_model::{Alias, AliasOperation, OperatorService, Service};
use liveshard_runtime::FileFormat;
use liveshard_shard_map::Command;
use liveshard_simulator::{SimulatedNode, wait_until};
use tokio::time::sleep;

use super::{
    corrupt_wal::{assert_start_is_refused, corrupt_wal},
    majority_loss::count_points,
    old_disk::{assert_remains_unavailable, write_key},
    truncated_wal::{MARKER, damage_marked_batch, upsert_marked_point},
    *,
};

async fn remove_file(host: &Host, path: &str) {
    let runtime = host.machine.get_runtime();
    runtime.get_disk().remove_file(path.as_ref()).await.unwrap();
}

/// Restarts `hosts` without their records of the log positions of their peers.
async fn erase_watermarks(hosts: &[Host]) {
    for host in hosts {
        host.machine.restart_process();
        remove_file(host, "wal-stamps").await;
        host.restart_process();
    }
}

/// Returns the host of the only replica too.
async fn start_cluster(
    simulation: &Simulation,
    host_count: usize,
) -> (TestCluster, Workload, Host) {
    let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
        options.wal = Default::default();
        options.storage = Default::default();
    })
    .await;
    let workload = load_collection(&cluster, 1).await;
    sleep(2 * GUARANTEE_TIMEOUT).await;
    let host = cluster.list_first_shard_hosts(NAME).remove(0);
    (cluster, workload, host)
}

async fn check_acceptance(cluster: &TestCluster, workload: &Workload, host: &Host) {
    let shard = cluster.get_collection(NAME).shards[0].clone();
    assert_remains_unavailable(workload, [host]).await;
    let [wait] = (disk_waits::fetch_waits(&cluster.choose_host())
        .await
        .try_into())
    .unwrap();
    assert_eq!(wait.waiting_peer_ids, [host.get_node_id()]);
    assert_eq!(wait.remedy.unwrap().command, "rm wal-truncated");
    remove_file(host, "wal-truncated").await;
    assert_eq!(count_points(cluster).await, STATIC_POINT_COUNT);
    Workload::create_collection(cluster, "later", 1, 1).await;
    write_key(workload, host).await;
    sleep(2 * GUARANTEE_TIMEOUT).await;
    host.machine.cut_power();
    host.restart_process();
    workload.finish_and_check().await;
    assert_eq!(shard.list_node_ids(), [host.get_node_id()]);
}

async fn lose_metadata_command(host: &Host, stop_host: impl FnOnce(&SimulatedNode)) {
    let alias = Alias {
        alias_name: MARKER.into(),
        collection_name: NAME.into(),
    };
    let operations = vec![AliasOperation::Create(alias)];
    let update = host.run_request(async |node| node.update_aliases(operations, false).await);
    update.await.unwrap();
    sleep(GUARANTEE_TIMEOUT / 20).await;
    stop_host(&host.machine);
    damage_marked_batch(host);
    host.machine.restart_process();
    remove_file(host, "wal-summary").await;
    host.restart_process();
    wait_until(RECOVERY_TIMEOUT, || host.load_map().is_some()).await;
}

#[test]
fn forced_removal_replaces_the_outdated_log_of_a_sole_voter() {
    run_seeds(async |simulation| {
        let (cluster, _, host) = start_cluster(&simulation, 2).await;
        let dead = cluster.get_host(1);
        let dead_id = dead.get_node_id();
        lose_metadata_command(&host, |machine| {
            machine.cut_power();
            dead.machine.cut_power();
        })
        .await;
        sleep(GUARANTEE_TIMEOUT).await;
        let removal = host.run_request(async move |node| node.remove_node(dead_id, true).await);
        assert_error_contains(removal.await, "may still take effect");
        accept_truncation(&host).await;
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
    });
}

#[test]
fn sole_metadata_voter_continues_from_its_cached_map() {
    for host_count in [1, 2] {
        for stop_host in [SimulatedNode::kill_process, SimulatedNode::cut_power] {
            run_seeds(async |simulation| {
                let (cluster, workload, host) = start_cluster(&simulation, host_count).await;
                lose_metadata_command(&host, stop_host).await;
                check_acceptance(&cluster, &workload, &host).await;
                assert!(cluster.load_latest_map().aliases.contains_key(MARKER));
            });
        }
    }
}

#[test]
fn only_replica_continues_although_peers_know_a_later_watermark() {
    for (host_count, downtime) in [2, 3, 4]
        .into_iter()
        .flat_map(|count| [(count, GUARANTEE_TIMEOUT), (count, RECOVERY_TIMEOUT)])
    {
        run_seeds(async |simulation| {
            let (cluster, workload, host) = start_cluster(&simulation, host_count).await;
            let replicated =
                Workload::create_collection(&cluster, "replicated", 1, host_count.min(3) as u32)
                    .await;
            sleep(2 * GUARANTEE_TIMEOUT).await;
            let image = host.machine.get_disk().save_image();
            write_key(&replicated, &host).await;
            sleep(2 * GUARANTEE_TIMEOUT).await;
            host.machine.cut_power();
            sleep(downtime).await;
            joins::reboot_from_image(&host, &image);
            check_acceptance(&cluster, &workload, &host).await;
            replicated.finish_and_check().await;
        });
    }
}

#[test]
fn only_replica_survives_a_rejection_that_arrives_after_it_has_served() {
    run_seeds(async |simulation| {
        let (cluster, workload, host) = start_cluster(&simulation, 4).await;
        let replicated = Workload::create_collection(&cluster, "replicated", 4, 3).await;
        write_key(&replicated, &host).await;
        let (mut peers, map) = (cluster.list_hosts(), cluster.load_latest_map());
        peers.retain(|peer| peer.index != host.index);
        peers.sort_by_key(|peer| map.metadata_group.find_member(peer.get_node_id()).is_none());
        let observer = peers.pop().unwrap();
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let image = host.machine.get_disk().save_image();
        upsert_marked_point(&host).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        observer.machine.kill_process();
        host.machine.cut_power();
        erase_watermarks(&peers).await;
        joins::reboot_from_image(&host, &image);
        wait_until(RECOVERY_TIMEOUT, || {
            (host.find_replica(get_global_shard_id(&cluster)))
                .is_some_and(|replica| replica.get_group().is_active_sole_voter())
        })
        .await;
        observer.restart_process();
        sleep(2 * GUARANTEE_TIMEOUT).await;
        check_acceptance(&cluster, &workload, &host).await;
        replicated.finish_and_check().await;
    });
}

#[test]
fn node_without_its_id_founds_no_cluster_over_its_replicas() {
    run_seeds(async |simulation| {
        let (cluster, _, host) = start_cluster(&simulation, 1).await;
        let (cluster_id, node_id) = (cluster.load_latest_map().cluster_id, host.get_node_id());
        host.shut_down_node().await.unwrap();
        let paths = host.machine.get_disk().list_files("replicas");
        assert!(!paths.is_empty());
        // `Identity::Joining` with a predecessor that had no peers, as release 0.2.0 stores it.
        let identity = (
            0u32,
            1u64,
            Some((cluster_id, node_id, Vec::<String>::new())),
        );
        let format = FileFormat {
            magic: *b"LSHDNODE",
            version: 2,
        };
        let runtime = host.machine.restart_process();
        let write = format.write_file(&runtime, "node".as_ref(), &identity);
        write.await.unwrap();
        host.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let init = host
            .run_request(async |node| node.init_cluster().await)
            .await;
        sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(host.machine.get_disk().list_files("replicas"), paths);
        assert_error_contains(init, "cannot found a cluster");
    });
}

#[test]
fn only_replica_waits_for_the_cancellation_of_its_transfer() {
    run_seeds(async |simulation| {
        let (cluster, workload, host) = start_cluster(&simulation, 3).await;
        let image = host.machine.get_disk().save_image();
        Workload::create_collection(&cluster, "replicated", 1, 3).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        joins::reboot_from_image(&host, &image);
        sleep(GUARANTEE_TIMEOUT).await;
        cluster.set_replication_factor(NAME, 2).await;
        let find_transfer = || cluster.get_collection(NAME).shards[0].transfer.clone();
        wait_until(RECOVERY_TIMEOUT, || find_transfer().is_some()).await;
        sleep(GUARANTEE_TIMEOUT).await;
        remove_file(&host, "wal-truncated").await;
        assert_remains_unavailable(&workload, [&host]).await;
        let transfer = find_transfer().unwrap();
        let (global_shard_id, transfer_id) = (transfer.global_shard_id, transfer.id);
        let [wait] = disk_waits::fetch_waits(&host).await.try_into().unwrap();
        let expected_command = format!("liveshard transfers cancel {transfer_id}");
        assert_eq!(wait.remedy.unwrap().command, expected_command);
        let cancellation = cluster.retry_request(|node| async move {
            let command = Command::abort_transfer(global_shard_id, transfer_id, "Cancelled");
            node.get_cluster().unwrap().submit_command(command).await
        });
        cancellation.await;
        workload.finish_and_check().await;
    });
}

pub(super) async fn accept_truncation(host: &Host) {
    let disk = host.machine.get_disk();
    let has_marker = || disk.get_file_content("wal-truncated").is_some();
    wait_until(RECOVERY_TIMEOUT, has_marker).await;
    sleep(GUARANTEE_TIMEOUT).await;
    remove_file(host, "wal-truncated").await;
}

async fn change_replica_count(cluster: &TestCluster, name: &'static str, replica_count: u32) {
    cluster.set_replication_factor(name, replica_count).await;
    wait_until(RECOVERY_TIMEOUT, || {
        (cluster.get_collection(name).shards.iter())
            .all(|shard| shard.replicas.len() == replica_count as usize && shard.transfer.is_none())
    })
    .await;
    sleep(2 * GUARANTEE_TIMEOUT).await;
}

/// The host forgets the new voters of one shard, and its own new replicas of other shards.
#[test]
fn only_replica_survives_unlogged_transfers_of_other_shards() {
    for (replica_count, assumes_current_disk) in [(2, false), (3, false), (2, true)] {
        run_seeds(async |simulation| {
            let (cluster, workload, host) = start_cluster(&simulation, 3).await;
            let replicated = Workload::create_collection(&cluster, "replicated", 6, 1).await;
            sleep(2 * GUARANTEE_TIMEOUT).await;
            let image = host.machine.get_disk().save_image();
            change_replica_count(&cluster, "replicated", replica_count).await;
            write_key(&replicated, &host).await;
            host.update_options(|options| {
                options.replication.assumes_current_disk = assumes_current_disk
            });
            joins::reboot_from_image(&host, &image);
            check_acceptance(&cluster, &workload, &host).await;
            replicated.finish_and_check().await;
        });
    }
}

#[test]
fn only_replica_continues_after_forgetting_the_drop_of_its_peers() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let hosts = cluster.list_hosts();
        let images =
            Vec::from_iter((hosts.iter()).map(|host| host.machine.get_disk().save_image()));
        change_replica_count(&cluster, NAME, 1).await;
        let host = cluster.list_first_shard_hosts(NAME).remove(0);
        joins::reboot_from_image(&host, &images[host.index]);
        check_acceptance(&cluster, &workload, &host).await;
        change_replica_count(&cluster, NAME, 3).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn crash_before_the_marker_is_durable_does_not_hide_a_forgotten_drop() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let hosts = cluster.list_hosts();
        let images =
            Vec::from_iter((hosts.iter()).map(|host| host.machine.get_disk().save_image()));
        change_replica_count(&cluster, NAME, 1).await;
        let host = cluster.list_first_shard_hosts(NAME).remove(0);
        // Without the watermarks of the peers, only the log shows the truncation.
        for peer in hosts.iter().filter(|peer| peer.index != host.index) {
            peer.machine.restart_process();
            remove_file(peer, "wal-stamps").await;
        }
        let failpoints = host.machine.get_failpoints();
        let marker_write = failpoints.hold_failpoint("replication.write_truncation_marker");
        joins::reboot_from_image(&host, &images[host.index]);
        (hosts.iter().filter(|peer| peer.index != host.index)).for_each(Host::restart_process);
        wait_until(RECOVERY_TIMEOUT, || marker_write.get_hit_count() > 0).await;
        sleep(GUARANTEE_TIMEOUT).await;
        let replica = host.find_replica(get_global_shard_id(&cluster)).unwrap();
        let configuration = replica.get_group().get_status().effective_configuration;
        assert_eq!(configuration.list_voters().count(), 3);
        host.machine.cut_power();
        drop(marker_write);
        host.restart_process();
        check_acceptance(&cluster, &workload, &host).await;
    });
}

#[test]
fn only_replica_continues_from_the_intact_part_of_a_corrupt_wal() {
    for (host_count, stop_host) in [1, 2, 3].into_iter().cartesian_product([
        SimulatedNode::kill_process as fn(&SimulatedNode),
        SimulatedNode::cut_power,
    ]) {
        run_seeds(async |simulation| {
            let (cluster, workload, host) = start_cluster(&simulation, host_count).await;
            let replicated =
                Workload::create_collection(&cluster, "replicated", 1, host_count as u32).await;
            write_key(&replicated, &host).await;
            upsert_marked_point(&host).await;
            write_key(&replicated, &host).await;
            // Peers can commit that write first, and a damaged last batch counts as a torn one.
            sleep(GUARANTEE_TIMEOUT / 20).await;
            stop_host(&host.machine);
            damage_marked_batch(&host);
            assert_start_is_refused(&host, "--salvage-corrupt-wal").await;
            host.update_options(|options| options.salvages_corrupt_wal = true);
            host.restart_process();
            check_acceptance(&cluster, &workload, &host).await;
            replicated.finish_and_check().await;
        });
    }
}

#[test]
fn salvage_of_a_wal_without_an_intact_header_loses_no_write() {
    for host_count in [1, 3] {
        run_seeds(async |simulation| {
            let (cluster, workload, host) = start_cluster(&simulation, host_count).await;
            corrupt_wal(&host);
            host.update_options(|options| options.salvages_corrupt_wal = true);
            host.restart_process();
            check_acceptance(&cluster, &workload, &host).await;
        });
    }
}

#[test]
fn acceptance_and_forced_removal_end_the_wait_beside_a_dead_peer() {
    for host_count in [2, 3] {
        run_seeds(async |simulation| {
            let (cluster, workload, host) = start_cluster(&simulation, host_count).await;
            let image = host.machine.get_disk().save_image();
            write_key(&workload, &host).await;
            sleep(2 * GUARANTEE_TIMEOUT).await;
            joins::reboot_from_image(&host, &image);
            sleep(GUARANTEE_TIMEOUT).await;
            let dead = cluster.get_host((host.index + 1) % host_count);
            let dead_id = dead.get_node_id();
            dead.machine.cut_power();
            accept_truncation(&host).await;
            sleep(4 * GUARANTEE_TIMEOUT).await;
            let removal = host.run_request(async move |node| node.remove_node(dead_id, true).await);
            removal.await.unwrap();
            assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
        });
    }
}

/// The boot record matches the image, because the later process ran without it.
#[test]
fn acceptance_does_not_revive_the_boot_record_of_a_rejected_disk() {
    run_seeds(async |simulation| {
        let (cluster, _, old) = start_cluster(&simulation, 3).await;
        let [observer, lagging] = [1, 2].map(|offset| cluster.get_host((old.index + offset) % 3));
        let replicated = Workload::create_collection(&cluster, "replicated", 1, 3).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let restore_boot_record = old.machine.detach_volatile_files();
        let image = old.machine.get_disk().save_image();
        old.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        write_key(&replicated, &old).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        lagging.machine.kill_process();
        write_key(&replicated, &old).await;

        observer.machine.cut_power();
        old.machine.cut_power();
        old.machine.get_disk().restore_image(&image);
        restore_boot_record();
        lagging.restart_process();
        old.restart_process();
        accept_truncation(&old).await;
        assert_remains_unavailable(&replicated, [&old, &lagging]).await;
        observer.restart_process();
        replicated.finish_and_check().await;
    });
}

/// A restriction asserts that the log has every earlier entry, which a salvage has removed.
#[test]
fn salvaged_replica_does_not_rely_on_the_restriction_of_its_stop() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 5, |options| {
            options.wal = Default::default();
            options.storage = Default::default();
            options.cluster.policy.rebuild_delay = 10 * RECOVERY_TIMEOUT;
        })
        .await;
        let workload = load_collection(&cluster, 3).await;
        Workload::create_collection(&cluster, "unreplicated", 5, 1).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let (intact, damaged, lagging) = (&hosts[0], &hosts[1], &hosts[2]);
        lagging.machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        // The stop then takes no checkpoint, and the log keeps the marked entry.
        let checkpoints = damaged
            .machine
            .get_failpoints()
            .hold_failpoint("storage.manifest");
        upsert_marked_point(intact).await;
        write_key(&workload, intact).await;
        damaged.shut_down_node().await.unwrap();
        damaged.machine.kill_process();
        drop(checkpoints);
        intact.machine.kill_process();
        damage_marked_batch(damaged);
        damaged.update_options(|options| options.salvages_corrupt_wal = true);
        [lagging, damaged]
            .into_iter()
            .for_each(Host::restart_process);
        sleep(RECOVERY_TIMEOUT).await;
        remove_file(damaged, "wal-truncated").await;
        assert_remains_unavailable(&workload, [damaged, lagging]).await;
        intact.restart_process();
        workload.finish_and_check().await;
    });
}

/// A later write can depend on the damaged one; see `journal/bugs/wal/undetected-wal-damage.md`.
#[test]
fn salvage_serves_only_the_writes_before_a_damaged_entry_and_only_after_consent() {
    run_seeds(async |simulation| {
        let (cluster, workload, host) = start_cluster(&simulation, 1).await;
        upsert_marked_point(&host).await;
        let write = Write::Upsert(workload.allocate_write_id());
        workload.write_keys(&host, &[100], write).await.unwrap();
        host.machine.kill_process();
        damage_marked_batch(&host);
        let disk = host.machine.get_disk();
        let read_files = |directory| {
            let paths = disk.list_files(directory).into_iter();
            paths.map(|path| disk.get_file_content(path)).collect_vec()
        };
        let original_files = read_files("wal");
        assert_start_is_refused(&host, "--salvage-corrupt-wal").await;
        host.update_options(|options| options.salvages_corrupt_wal = true);
        host.restart_process();
        assert_remains_unavailable(&workload, [&host]).await;
        accept_truncation(&host).await;
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
        let archived_files = read_files("corrupt-wal");
        assert!(!original_files.is_empty());
        assert!(
            original_files
                .iter()
                .all(|file| archived_files.contains(file))
        );
    });
}

#[test]
fn only_metadata_voter_keeps_its_id_after_a_late_rejection() {
    run_seeds(async |simulation| {
        let (cluster, _, host) = start_cluster(&simulation, 2).await;
        let (node_id, observer) = (host.get_node_id(), cluster.get_host(1));
        let image = host.machine.get_disk().save_image();
        upsert_marked_point(&host).await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        observer.machine.kill_process();
        host.update_options(|options| options.replication.assumes_current_disk = true);
        joins::reboot_from_image(&host, &image);
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
        observer.restart_process();
        sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(
            host.find_node_id(),
            Some(node_id),
            "the only metadata voter has given up its id"
        );
        accept_truncation(&host).await;
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
    });
}

#[test]
fn late_rejection_of_the_only_metadata_voter_leaves_no_diverged_maps() {
    run_seeds(async |simulation| {
        let (cluster, _, host) = start_cluster(&simulation, 2).await;
        let observer = cluster.get_host(1);
        let create_alias = async |name: &str| {
            let operations = vec![AliasOperation::Create(Alias {
                alias_name: name.into(),
                collection_name: NAME.into(),
            })];
            let update =
                host.run_request(async |node| node.update_aliases(operations, false).await);
            update.await.unwrap();
        };
        let image = host.machine.get_disk().save_image();
        create_alias("lost").await;
        sleep(2 * GUARANTEE_TIMEOUT).await;
        observer.machine.kill_process();
        host.update_options(|options| options.replication.assumes_current_disk = true);
        joins::reboot_from_image(&host, &image);
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
        create_alias("new").await;
        observer.restart_process();
        sleep(RECOVERY_TIMEOUT).await;
        accept_truncation(&host).await;
        sleep(RECOVERY_TIMEOUT).await;
        assert_eq!(observer.load_map().unwrap(), host.load_map().unwrap());
    });
}
