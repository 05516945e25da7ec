//! A join replaces no node that runs or that a group needs, and no two processes share an id (G8).

use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT, create_collection_request,
};
use liveshard_model::{ClusterVersion, MapVersion, Service};
use liveshard_simulator::{DiskImage, wait_until};
use tokio::time::sleep;

use super::{old_disk::write_key, *};

/// Returns the image of the disk that `host` starts without.
fn start_without_disk(host: &Host) -> DiskImage {
    host.machine.cut_power();
    let image = host.machine.get_disk().save_image();
    host.restart_with_empty_disk();
    image
}

pub(super) fn reboot_from_image(host: &Host, image: &DiskImage) {
    host.machine.cut_power();
    host.machine.get_disk().restore_image(image);
    host.restart_process();
}

async fn wait_for_duplicate_exit(host: &Host) {
    wait_until(RECOVERY_TIMEOUT, || host.get_exit().is_some()).await;
    let exit = format!("{:?}", host.get_exit());
    assert!(exit.contains("Another process runs as peer"), "{exit}");
}

#[test]
fn empty_start_beside_a_dead_node_evicts_no_disk() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let (dead, unmounted, lagging) = (&hosts[0], &hosts[1], &hosts[2]);
        let node_id = unmounted.get_node_id();
        sleep(GUARANTEE_TIMEOUT).await;
        lagging.machine.kill_process();
        write_key(&workload, dead).await;
        dead.machine.kill_process();
        let image = start_without_disk(unmounted);
        lagging.restart_process();
        sleep(4 * REBUILD_DELAY).await;
        assert!(cluster.load_latest_map().nodes.contains_key(&node_id));
        reboot_from_image(unmounted, &image);
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn two_empty_disks_of_five_rejoin_after_a_power_loss() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let (workload, hosts) = (load_collection(&cluster, 5).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        hosts[..3].iter().for_each(Host::restart_process);
        hosts[3..].iter().for_each(Host::restart_with_empty_disk);
        workload.finish_and_check().await;
    });
}

#[test]
fn join_with_the_address_of_a_running_node_is_refused() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let (nodes, joiner) = (cluster.load_latest_map().nodes.clone(), cluster.add_host());
        joiner
            .update_options(|options| options.cluster.location.peer_address = "host2:7000".into());
        joiner.restart_process();
        sleep(4 * REBUILD_DELAY).await;
        assert_eq!(cluster.load_latest_map().nodes, nodes);
        joiner.machine.kill_process();
        finish_without_errors(&workload).await;
    });
}

#[test]
fn copy_of_a_data_directory_exits_and_does_not_harm_the_original() {
    for is_isolated_at_start in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let workload = load_collection(&cluster, 3).await;
            let (nodes, copy) = (cluster.load_latest_map().nodes.clone(), cluster.add_host());
            let image = cluster.get_host(1).machine.get_disk().save_image();
            write_key(&workload, &cluster.get_host(1)).await;
            sleep(GUARANTEE_TIMEOUT).await;
            if is_isolated_at_start {
                simulation.get_network().isolate_nodes([&copy.machine]);
            }
            reboot_from_image(&copy, &image);
            sleep(REBUILD_DELAY).await;
            simulation.get_network().heal_partitions();
            wait_for_duplicate_exit(&copy).await;
            assert_eq!(cluster.load_latest_map().nodes, nodes);
            finish_without_errors(&workload).await;
        });
    }
}

#[test]
fn copy_that_cannot_reach_the_original_is_refused_by_the_other_nodes() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 1).await;
        sleep(REBUILD_DELAY).await;
        let (nodes, copy) = (cluster.load_latest_map().nodes.clone(), cluster.add_host());
        let original = cluster.list_first_shard_hosts(NAME).remove(0);
        (simulation.get_network()).block_link(&copy.machine, &original.machine);
        reboot_from_image(&copy, &original.machine.get_disk().save_image());
        for _ in 0..10 {
            sleep(GUARANTEE_TIMEOUT).await;
            assert!(workload.count_keys(&copy, None).await.is_err());
            assert_eq!(cluster.load_latest_map().nodes, nodes);
        }
        write_key(&workload, &original).await;
        copy.machine.kill_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn original_exits_if_its_copy_has_taken_over() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let (original, copy) = (cluster.get_host(1), cluster.add_host());
        original.machine.cut_power();
        reboot_from_image(&copy, &original.machine.get_disk().save_image());
        sleep(2 * REBUILD_DELAY).await;
        let nodes = cluster.load_latest_map().nodes.clone();
        assert_eq!(
            nodes[&copy.get_node_id()].location.peer_address,
            "host3:7000"
        );
        original.restart_process();
        wait_for_duplicate_exit(&original).await;
        assert_eq!(cluster.load_latest_map().nodes, nodes);
        write_key(&workload, &copy).await;
    });
}

#[test]
fn copies_of_a_waiting_node_get_different_ids() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::new(&simulation, 3);
        let [founder, template, copy] = [0, 1, 2].map(|index| cluster.get_host(index));
        template.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        reboot_from_image(&copy, &template.machine.get_disk().save_image());
        founder.restart_process();
        sleep(2 * REBUILD_DELAY).await;
        assert_eq!(cluster.load_latest_map().nodes.len(), 3);
        cluster.wait_for_convergence().await;
    });
}

/// Returns a stopped host with the only copy of a map version that creates `NAME`, a host whose disk
/// has forgotten that version, and a host that missed it.
async fn roll_back_metadata_voter(cluster: &TestCluster) -> [Host; 3] {
    let [intact, old, lagging] = [0, 1, 2].map(|index| cluster.get_host(index));
    sleep(GUARANTEE_TIMEOUT).await;
    lagging.machine.kill_process();
    sleep(GUARANTEE_TIMEOUT).await;
    let image = old.machine.get_disk().save_image();
    Workload::create_collection(cluster, NAME, 1, 1).await;
    // The lost versions outnumber those that the other two hosts create later.
    for _ in 0..20 {
        cluster.set_replication_factor(NAME, 1).await;
    }
    sleep(GUARANTEE_TIMEOUT).await;
    intact.machine.cut_power();
    reboot_from_image(&old, &image);
    lagging.restart_process();
    sleep(REBUILD_DELAY).await;
    [intact, old, lagging]
}

#[test]
fn join_without_a_metadata_majority_is_not_announced() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let [intact, _, lagging] = roll_back_metadata_voter(&cluster).await;
        let image = intact.machine.get_disk().save_image();
        // A first waiver would only make the old disk request the reports in a higher term.
        for _ in 0..2 {
            lagging.machine.pause_process();
            intact.restart_with_empty_disk();
            sleep(REBUILD_DELAY).await;
            intact.machine.cut_power();
            sleep(REBUILD_DELAY).await;
            lagging.machine.resume_process();
            sleep(GUARANTEE_TIMEOUT).await;
        }
        let read = lagging
            .run_request(async |node| node.get_cluster().unwrap().read_linearizable_map().await);
        assert_error_contains(read.await, "The metadata group is unavailable");
        reboot_from_image(&intact, &image);
        wait_until(RECOVERY_TIMEOUT, || {
            lagging.load_map().unwrap().resolve_name(NAME).is_some()
        })
        .await;
    });
}

#[test]
fn voter_completes_an_abandoned_join_on_which_it_has_relied() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let [intact, old, lagging] = roll_back_metadata_voter(&cluster).await;
        let node_id = intact.get_node_id();
        // The join is announced, but the member that admits it never submits it.
        let submission = (lagging.machine.get_failpoints()).hold_failpoint("cluster.submit_join");
        intact.update_options(|options| {
            options.cluster.bootstrap = false;
            options.cluster.join_addresses = vec!["host2:7000".into()];
        });
        let image = start_without_disk(&intact);
        submission.wait_for_hits(1).await;
        intact.machine.cut_power();
        sleep(REBUILD_DELAY).await;
        lagging.restart_process();
        drop(submission);
        sleep(REBUILD_DELAY).await;
        assert!(old.load_map().unwrap().is_node_removed(node_id));

        reboot_from_image(&intact, &image);
        wait_until(RECOVERY_TIMEOUT, || {
            intact.is_ready()
                && intact.get_node_id() != node_id
                && intact.load_map() == old.load_map()
        })
        .await;
    });
}

/// An old metadata voter relies on a join, and restarts before that join commits. The disk with the
/// lost map versions returns before that voter does if `is_disk_first`.
async fn check_interrupted_completion(simulation: &Simulation, is_disk_first: bool) {
    let cluster = TestCluster::start(simulation, 3).await;
    let [intact, old, lagging] = roll_back_metadata_voter(&cluster).await;
    let submissions = [&old, &lagging]
        .map(|host| (host.machine.get_failpoints()).hold_failpoint("cluster.submit_join"));
    let image = start_without_disk(&intact);
    wait_until(RECOVERY_TIMEOUT, || old.is_ready()).await;
    let creation = lagging.run_request(async |node| {
        let request = create_collection_request(1, 1);
        node.create_collection("later", request).await
    });
    creation.await.unwrap();
    sleep(GUARANTEE_TIMEOUT).await;
    intact.machine.cut_power();
    old.machine.kill_process();
    lagging.restart_process();
    drop(submissions);

    for is_disk_next in [is_disk_first, !is_disk_first] {
        match is_disk_next {
            true => reboot_from_image(&intact, &image),
            false => old.restart_process(),
        }
        sleep(REBUILD_DELAY).await;
    }
    let map = lagging.load_map().unwrap();
    assert!(
        map.resolve_name("later").is_some(),
        "an acknowledged collection is lost"
    );
    // The returned disk proves the rollback, which the operator must accept for an only replica.
    if (old.machine.get_disk().get_file_content("wal-truncated")).is_some() {
        accepted_truncation::accept_truncation(&old).await;
    }
    wait_until(RECOVERY_TIMEOUT, || {
        intact.is_ready() && intact.load_map() == lagging.load_map()
    })
    .await;
    assert!(intact.load_map().unwrap().resolve_name("later").is_some());
}

#[test]
fn restarted_voter_completes_the_join_on_which_it_has_relied() {
    run_seeds(async |simulation| check_interrupted_completion(&simulation, false).await);
}

#[test]
fn disk_that_returns_before_the_completion_forks_no_map() {
    for seed in 0..10 {
        run_simulation(seed, async |simulation| {
            check_interrupted_completion(&simulation, true).await
        });
    }
}

/// A node without a vote has stored map versions that the metadata group then loses, and is down
/// while the group continues.
async fn check_return_with_lost_versions(simulation: &Simulation, lost_version_count: usize) {
    let cluster = TestCluster::start(simulation, 4).await;
    let [intact, old, lagging, observer] = [0, 1, 2, 3].map(|index| cluster.get_host(index));
    let metadata_group = cluster.load_latest_map().metadata_group.clone();
    assert_eq!(metadata_group.find_member(observer.get_node_id()), None);
    sleep(GUARANTEE_TIMEOUT).await;
    lagging.machine.kill_process();
    sleep(GUARANTEE_TIMEOUT).await;
    let image = old.machine.get_disk().save_image();
    Workload::create_collection(&cluster, "forgotten", 1, 3).await;
    for _ in 0..lost_version_count {
        cluster.set_replication_factor("forgotten", 3).await;
    }
    sleep(GUARANTEE_TIMEOUT / 4).await;
    observer.machine.cut_power();
    intact.machine.cut_power();
    reboot_from_image(&old, &image);
    lagging.restart_process();
    intact.restart_with_empty_disk();
    wait_until(RECOVERY_TIMEOUT, || old.is_ready() && intact.is_ready()).await;

    let creation = lagging.run_request(async |node| {
        let request = create_collection_request(1, 3);
        node.create_collection(NAME, request).await
    });
    creation.await.unwrap();
    let collection_id = lagging.load_map().unwrap().collection_names[NAME];
    observer.restart_process();
    sleep(4 * REBUILD_DELAY).await;
    for host in cluster.list_hosts() {
        let map = host.load_map().unwrap();
        assert_eq!(map.collection_names.get(NAME), Some(&collection_id));
        assert_eq!(map, lagging.load_map().unwrap());
    }
    cluster.wait_for_convergence().await;
}

#[test]
fn node_that_was_down_during_the_announcement_forks_no_map() {
    for lost_version_count in [0, 50] {
        run_seeds(async |simulation| {
            check_return_with_lost_versions(&simulation, lost_version_count).await
        });
    }
}

#[test]
fn late_node_follows_moved_peers_across_skipped_versions() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let (lost_id, late) = (hosts[0].get_node_id(), &hosts[3]);
        disk_waits::reboot_cluster(&cluster, &[]).await;
        let moved_hosts = [cluster.add_host(), cluster.add_host()];
        for (moved, host) in moved_hosts.iter().zip(&hosts[1..]) {
            moved.update_options(|options| {
                options.cluster.join_addresses = vec!["host4:7000".into(), "host5:7000".into()]
            });
            reboot_from_image(moved, &host.machine.get_disk().save_image());
        }
        sleep(REBUILD_DELAY).await;
        let removal =
            moved_hosts[0].run_request(async move |node| node.remove_node(lost_id, true).await);
        drop(removal.await);
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.load_latest_map().has_recovery_after(MapVersion(1))
        })
        .await;
        // The leader's messages with the skip have expired by then.
        sleep(4 * REBUILD_DELAY).await;
        late.restart_process();
        wait_until(RECOVERY_TIMEOUT, || late.is_ready()).await;
        cluster
            .retry_on_hosts(async |_| workload.count_keys(late, None).await)
            .await;
    });
}

#[test]
fn node_learns_of_a_metadata_recovery_from_an_ignored_peer() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let hosts = cluster.list_hosts();
        let (removed, survivor) = (&hosts[0], &hosts[3]);
        disk_waits::reboot_cluster(&cluster, &hosts[..3]).await;
        // The removal is announced, but it needs that of the other dead voter too.
        let node_id = survivor.get_node_id();
        let removal = removed.run_request(async move |node| node.remove_node(node_id, true).await);
        removal.await.unwrap_err();
        hosts[..3].iter().for_each(|host| host.machine.cut_power());
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let recovery = survivor.run_request(async |node| node.recover_metadata(true).await);
        recovery.await.unwrap();
        removed.restart_process();
        wait_until(RECOVERY_TIMEOUT, || removed.get_exit().is_some()).await;
        let exit = format!("{:?}", removed.get_exit());
        assert!(exit.contains("has been removed from its cluster"), "{exit}");
    });
}

#[test]
fn ignored_peer_with_an_intact_map_keeps_its_id() {
    for version in [ClusterVersion::MINIMUM, ClusterVersion::LATEST] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, 5, |options| {
                options.cluster.max_cluster_version = version;
            })
            .await;
            let (workload, hosts) = (load_collection(&cluster, 5).await, cluster.list_hosts());
            let node_id = hosts[3].get_node_id();
            let list_markers =
                || (hosts[0].machine.get_disk()).list_files("metadata/ignored-peers");
            disk_waits::reboot_cluster(&cluster, &hosts[..3]).await;
            let removal =
                hosts[0].run_request(async move |node| node.remove_node(node_id, true).await);
            removal.await.unwrap_err();
            assert_eq!(list_markers().len(), 1);
            for host in &hosts[3..] {
                sleep(GUARANTEE_TIMEOUT).await;
                host.restart_process();
            }
            // The map changes during the comparisons.
            for _ in 0..200 {
                cluster.set_replication_factor(NAME, 5).await;
            }
            wait_until(RECOVERY_TIMEOUT, || list_markers().is_empty()).await;
            workload.finish_and_check().await;
            assert!(cluster.load_latest_map().is_staying(node_id));
        });
    }
}

#[test]
fn join_and_forced_removal_of_two_lost_voters_end_the_wait_together() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let (workload, hosts) = (load_collection(&cluster, 5).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        hosts[..3].iter().for_each(Host::restart_process);
        hosts[4].restart_with_empty_disk();
        sleep(REBUILD_DELAY).await;
        let node_id = hosts[3].get_node_id();
        let removal = hosts[0].run_request(async move |node| node.remove_node(node_id, true).await);
        removal.await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn recovered_copy_removes_no_node_of_the_original_cluster() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, originals) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        let (source, copy) = (&originals[2], cluster.add_host());
        simulation.get_network().isolate_nodes([&copy.machine]);
        reboot_from_image(&copy, &source.machine.get_disk().save_image());
        sleep(REBUILD_DELAY).await;
        let recovery = copy.run_request(async |node| node.recover_metadata(true).await);
        recovery.await.unwrap();
        sleep(4 * REBUILD_DELAY).await;
        simulation.get_network().heal_partitions();
        source.machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        source.restart_process();
        sleep(REBUILD_DELAY).await;
        assert!(originals.iter().all(Host::is_ready));
        originals[1].machine.kill_process();
        write_key(&workload, &originals[0]).await;
    });
}

#[test]
fn node_that_joined_a_recovered_copy_removes_no_node_of_the_original_cluster() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, originals) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        let (copy, added) = (cluster.add_host(), cluster.add_host());
        (simulation.get_network()).isolate_nodes([&copy.machine, &added.machine]);
        reboot_from_image(&copy, &originals[2].machine.get_disk().save_image());
        sleep(REBUILD_DELAY).await;
        let recovery = copy.run_request(async |node| node.recover_metadata(true).await);
        recovery.await.unwrap();
        let location = &cluster.load_latest_map().nodes[&copy.get_node_id()].location;
        let address = location.peer_address.clone();
        added.update_options(|options| options.cluster.join_addresses.push(address));
        added.restart_process();
        wait_until(RECOVERY_TIMEOUT, || added.is_ready()).await;

        copy.machine.kill_process();
        simulation.get_network().heal_partitions();
        sleep(4 * REBUILD_DELAY).await;
        assert!(originals.iter().all(Host::is_ready));
        write_key(&workload, &originals[0]).await;
    });
}
