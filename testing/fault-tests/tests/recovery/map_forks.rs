//! A node returns with map versions that the metadata group has lost (G8).

use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT, create_collection_request,
};
use liveshard_model::{MapVersion, Result, Service, ShardId, ShardOperation};
use liveshard_shard_map::{Command, OperationCommand};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{joins::reboot_from_image, lasting_outages::fetch_first_command, *};

/// Commits versions, beginning with those of `first_change`. Afterwards, only two voters run, which
/// lack these versions: host 1 has an old disk, and host 2 was isolated. Host 2 has the longer log,
/// and so is the next leader.
async fn lose_versions(cluster: &TestCluster, first_change: impl Future<Output = ()>) {
    let [old, lagging] = [1, 2].map(|index| cluster.get_host(index));
    let network = cluster.simulation.get_network();
    sleep(GUARANTEE_TIMEOUT).await;
    old.machine.kill_process();
    let image = old.machine.get_disk().save_image();
    commit_versions(cluster, &lagging, 1).await;
    network.isolate_nodes([&lagging.machine]);
    old.restart_process();
    wait_until(RECOVERY_TIMEOUT, || old.is_ready()).await;
    first_change.await;
    // The metadata checkpoints then have lost versions too.
    commit_versions(cluster, &old, 300).await;
    sleep(GUARANTEE_TIMEOUT / 4).await;
    for host in cluster.list_hosts() {
        if host.index != lagging.index {
            host.machine.cut_power();
            network.reset_connections(&host.machine, &lagging.machine);
        }
    }
    network.heal_partitions();
    reboot_from_image(&old, &image);
    sleep(REBUILD_DELAY).await;
}

async fn commit_versions(cluster: &TestCluster, host: &Host, version_count: usize) {
    for _ in 0..version_count {
        let request = cluster.retry_on_hosts(async |_| {
            let command = Command::Operation(OperationCommand::SetTransferThrottle(None));
            (host.run_request(async |node| {
                node.get_cluster().unwrap().submit_command(command).await
            }))
            .await
        });
        request.await;
    }
}

async fn create_collection(host: &Host) -> Result<()> {
    let request = create_collection_request(1, 2);
    host.run_request(async |node| node.create_collection(NAME, request).await)
        .await
}

/// Creates a collection, and checks that the return of `late` does not undo that.
async fn check_late_return(cluster: &TestCluster, late: &Host) {
    cluster
        .retry_on_hosts(async |host| create_collection(&host).await)
        .await;
    // The leader's messages to `late` have expired by then.
    sleep(4 * REBUILD_DELAY).await;
    late.restart_process();
    sleep(4 * REBUILD_DELAY).await;
    for host in cluster.list_running_hosts() {
        assert!(
            host.load_map()
                .is_none_or(|map| map.resolve_name(NAME).is_some()),
            "host {} has lost an acknowledged collection",
            host.index
        );
    }
    commit_versions(cluster, &cluster.get_host(2), 1).await;
}

#[test]
fn node_that_joined_in_lost_versions_forks_no_map() {
    for is_replaced in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let (lost, late) = (cluster.get_host(0), cluster.add_host());
            let lost_id = lost.get_node_id();
            let join = async {
                late.restart_process();
                wait_until(RECOVERY_TIMEOUT, || late.is_ready()).await;
            };
            lose_versions(&cluster, join).await;
            if is_replaced {
                lost.restart_with_empty_disk();
                wait_until(RECOVERY_TIMEOUT, || lost.is_ready()).await;
            } else {
                cluster
                    .retry_request(|node| async move { node.remove_node(lost_id, true).await })
                    .await;
            }
            check_late_return(&cluster, &late).await;
            let exit = format!("{:?}", late.get_exit());
            assert!(exit.contains("has been removed from its cluster"), "{exit}");
        });
    }
}

#[test]
fn leader_that_missed_the_announcement_forks_no_map() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let [lost, old, lagging, late] = [0, 1, 2, 3].map(|index| cluster.get_host(index));
        let lost_id = lost.get_node_id();
        lose_versions(&cluster, async {}).await;
        let network = simulation.get_network();
        network.set_latency_ms(20..=20);
        let removal = old.run_request(async move |node| node.remove_node(lost_id, true).await);
        let isolation = async {
            let disk = old.machine.get_disk();
            wait_until(RECOVERY_TIMEOUT, || {
                !disk.list_files("metadata/removals").is_empty()
            })
            .await;
            network.isolate_nodes([&lagging.machine]);
            network.reset_connections(&old.machine, &lagging.machine);
            network.set_latency_ms(1..=1);
        };
        tokio::join!(removal, isolation).0.unwrap_err();
        network.heal_partitions();
        wait_until(RECOVERY_TIMEOUT, || {
            let markers = (lagging.machine.get_disk()).list_files("metadata/ignored-peers");
            assert!(markers.is_empty(), "the announcement was not missed");
            old.load_map().unwrap().is_node_removed(lost_id)
        })
        .await;
        // `late` proves the rollback, so `old` rejoins, and the group needs a third voter.
        lost.restart_with_empty_disk();
        check_late_return(&cluster, &late).await;
        assert!(late.is_ready());
    });
}

/// Leaves host 0 with a log that the metadata group has lost, host 1 without an id, and host 2 intact.
async fn return_replaced_voter(cluster: &TestCluster) {
    let [forked, old, lagging] = [0, 1, 2].map(|index| cluster.get_host(index));
    let forked_id = forked.get_node_id();
    lose_versions(cluster, async {}).await;
    // The join is announced, but does not commit before `forked` restarts from its disk.
    let submissions = [&old, &lagging]
        .map(|host| (host.machine.get_failpoints()).hold_failpoint("cluster.submit_join"));
    let image = forked.machine.get_disk().save_image();
    forked.restart_with_empty_disk();
    commit_versions(cluster, &lagging, 1).await;
    forked.machine.cut_power();
    sleep(GUARANTEE_TIMEOUT).await;
    assert!(cluster.load_latest_map().is_staying(forked_id));

    reboot_from_image(&forked, &image);
    sleep(REBUILD_DELAY).await;
    // `forked` has proved the rollback before its removal, so `old` has given up its vote.
    drop(submissions);
    create_collection(&lagging).await.unwrap_err();
}

#[test]
fn status_proposes_an_accepted_recovery_beside_a_voter_with_lost_versions() {
    for coordinator_index in [0, 2] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let workload = Workload::create_collection(&cluster, "earlier", 3, 3).await;
            workload.load_static_points(STATIC_POINT_COUNT).await;
            let (old_id, host) = (
                cluster.get_host(1).get_node_id(),
                cluster.get_host(coordinator_index),
            );
            return_replaced_voter(&cluster).await;
            let command = fetch_first_command(&host).await;
            assert_eq!(command.as_deref(), Some("liveshard recover metadata"));
            let outcome = majority_loss::recover_metadata(&host, true).await.unwrap();
            assert_eq!(outcome.removed_node_ids, [old_id]);
            wait_until(RECOVERY_TIMEOUT, || {
                cluster.list_hosts().iter().all(Host::is_ready)
            })
            .await;
            workload.finish_and_check().await;
            assert_eq!(fetch_first_command(&host).await, None);
        });
    }
}

#[test]
fn voter_that_has_committed_lost_versions_acknowledges_no_entry() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let [forked, old, lagging] = [0, 1, 2].map(|index| cluster.get_host(index));
        return_replaced_voter(&cluster).await;
        forked.machine.cut_power();
        sleep(GUARANTEE_TIMEOUT).await;
        majority_loss::recover_metadata(&lagging, true)
            .await
            .unwrap();
        wait_until(RECOVERY_TIMEOUT, || old.is_ready()).await;
    });
}

/// Replaces a metadata voter after a power loss, and so skips versions, while host 3 stays down.
async fn skip_versions_beside_late_node(simulation: &Simulation) -> (TestCluster, Workload) {
    let cluster = TestCluster::start(simulation, 4).await;
    let workload = Workload::create_collection(&cluster, NAME, 4, 3).await;
    workload.load_static_points(STATIC_POINT_COUNT).await;
    let hosts = cluster.list_hosts();
    let lost_id = hosts[0].get_node_id();
    hosts[3].machine.kill_process();
    // The other replicas exclude host 3, so that they do not wait for it after the power loss.
    sleep(GUARANTEE_TIMEOUT).await;
    disk_waits::reboot_cluster(&cluster, &hosts[1..3]).await;
    cluster
        .retry_request(|node| async move { node.remove_node(lost_id, true).await })
        .await;
    hosts[0].restart_with_empty_disk();
    sleep(6 * REBUILD_DELAY).await;
    (cluster, workload)
}

async fn check_late_cleanup(cluster: &TestCluster) {
    let late = cluster.get_host(3);
    late.restart_process();
    wait_until(RECOVERY_TIMEOUT, || late.is_ready()).await;
    cluster.wait_for_convergence().await;
    assert_no_orphans(&late);
}

fn assert_no_orphans(host: &Host) {
    let paths = host.machine.get_disk().list_files("orphaned");
    assert!(paths.is_empty(), "a retired replica was kept: {paths:?}");
}

#[test]
fn late_node_deletes_a_replica_that_was_rebuilt_elsewhere() {
    run_seeds(async |simulation| {
        let (cluster, workload) = skip_versions_beside_late_node(&simulation).await;
        let late = cluster.get_host(3);
        let map = cluster.load_latest_map();
        assert!(map.has_recovery_after(MapVersion(1)));
        assert_eq!(map.iter_node_members(late.get_node_id()).count(), 0);
        check_late_cleanup(&cluster).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn late_node_whose_map_predates_a_surviving_replica_keeps_no_retired_one() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        load_collection(&cluster, 4).await;
        let hosts = cluster.list_hosts();
        hosts[3].machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        Workload::create_collection(&cluster, "other", 1, 3).await;
        cluster
            .retry_request(async |node| node.delete_collection(NAME, false).await)
            .await;
        disk_waits::reboot_cluster(&cluster, &hosts[1..3]).await;
        hosts[0].restart_with_empty_disk();
        sleep(6 * REBUILD_DELAY).await;
        assert!(cluster.load_latest_map().has_recovery_after(MapVersion(1)));
        check_late_cleanup(&cluster).await;
    });
}

#[test]
fn replica_that_was_retired_just_before_a_skip_is_deleted() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        let hosts = cluster.list_hosts();
        // The first scan after the restart has the cached map, and the second follows the skip.
        let cache_writes = Vec::from_iter(hosts.iter().map(unstored_maps::hold_cache_writes));
        cluster
            .retry_request(async |node| node.delete_collection(NAME, false).await)
            .await;
        disk_waits::reboot_cluster(&cluster, &[]).await;
        drop(cache_writes);
        hosts[0].restart_with_empty_disk();
        hosts[1..].iter().for_each(Host::restart_process);
        wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
        cluster.wait_for_convergence().await;
        assert!(cluster.load_latest_map().has_recovery_after(MapVersion(1)));
        hosts.iter().for_each(assert_no_orphans);
    });
}

#[test]
fn late_node_keeps_an_only_replica_that_moved_to_it_in_lost_versions() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        load_collection(&cluster, 1).await;
        let [lost, late] = [0, 3].map(|index| cluster.get_host(index));
        let lost_id = lost.get_node_id();
        let operation = ShardOperation::Move {
            from_node_id: lost_id,
            to_node_id: late.get_node_id(),
        };
        let transfer = async {
            let request = lost.run_request(async move |node| {
                node.change_shard(NAME, ShardId(0), operation).await
            });
            request.await.unwrap();
            wait_until(RECOVERY_TIMEOUT, || {
                cluster.list_first_shard_hosts(NAME)[0].index == late.index
            })
            .await;
        };
        lose_versions(&cluster, transfer).await;
        cluster
            .retry_request(|node| async move { node.recover_without_node(lost_id, true).await })
            .await;
        late.restart_process();
        wait_until(RECOVERY_TIMEOUT, || {
            !late.machine.get_disk().list_files("orphaned").is_empty()
        })
        .await;
    });
}

#[test]
fn late_node_deletes_a_replica_of_a_deleted_collection() {
    run_seeds(async |simulation| {
        let (cluster, _) = skip_versions_beside_late_node(&simulation).await;
        cluster
            .retry_request(async |node| node.delete_collection(NAME, false).await)
            .await;
        check_late_cleanup(&cluster).await;
    });
}

#[test]
fn recovery_reuses_no_version_or_id_of_a_missed_skip() {
    run_seeds(async |simulation| {
        let (cluster, _workload) = skip_versions_beside_late_node(&simulation).await;
        let (hosts, lost_map) = (cluster.list_hosts(), cluster.load_latest_map());
        let (lost, survivor) = (&hosts[0], &hosts[3]);
        assert!(lost_map.has_recovery_after(MapVersion(1)));
        for host in &hosts[..3] {
            host.machine.kill_process();
        }
        survivor.restart_process();
        sleep(REBUILD_DELAY).await;
        (majority_loss::recover_metadata(survivor, true).await).unwrap();
        let map = survivor.load_map().unwrap();
        assert!(map.has_recovery_after(lost_map.version));
        assert!(map.is_node_removed(lost_map.get_last_node_id()));
        assert!(map.metadata_group.voters[0].replica_id > lost_map.get_last_replica_id());

        let workload = Workload::create_collection(&cluster, "later", 1, 1).await;
        lost.restart_process();
        wait_until(RECOVERY_TIMEOUT, || lost.get_exit().is_some()).await;
        old_disk::write_key(&workload, survivor).await;
    });
}

/// Host 3 stays down during a skip of versions, and while three new hosts replace all others.
async fn replace_voters_beside_late_node(simulation: &Simulation) -> TestCluster {
    let (cluster, _workload) = skip_versions_beside_late_node(simulation).await;
    let hosts = cluster.list_hosts();
    let late = &hosts[3];
    assert!(cluster.load_latest_map().has_recovery_after(MapVersion(1)));
    cluster
        .retry_request(async |node| node.delete_collection(NAME, false).await)
        .await;
    for added in [(); 3].map(|()| cluster.add_host()) {
        added.restart_process();
        wait_until(RECOVERY_TIMEOUT, || added.is_ready()).await;
        let location = &cluster.load_latest_map().nodes[&added.get_node_id()].location;
        let address = location.peer_address.clone();
        late.update_options(|options| options.cluster.join_addresses.push(address));
    }
    for host in &hosts[..3] {
        let node_id = host.get_node_id();
        let coordinator = cluster.get_host(4);
        let removal =
            coordinator.run_request(async move |node| node.remove_node(node_id, false).await);
        removal.await.unwrap();
        wait_until(RECOVERY_TIMEOUT, || host.get_exit().is_some()).await;
    }
    cluster
}

#[test]
fn late_node_follows_a_skip_and_the_replacement_of_all_voters() {
    run_seeds(async |simulation| {
        let late = replace_voters_beside_late_node(&simulation)
            .await
            .get_host(3);
        late.restart_process();
        wait_until(RECOVERY_TIMEOUT, || late.is_ready()).await;
    });
}

#[test]
fn removed_late_node_learns_of_its_removal_from_new_voters() {
    run_seeds(async |simulation| {
        let cluster = replace_voters_beside_late_node(&simulation).await;
        let (late, map) = (cluster.get_host(3), cluster.load_latest_map());
        let late_id = map.find_address_owner("host3:7000").unwrap().id;
        cluster
            .retry_request(|node| async move { node.remove_node(late_id, true).await })
            .await;
        late.restart_process();
        wait_until(RECOVERY_TIMEOUT, || late.get_exit().is_some()).await;
        let exit = format!("{:?}", late.get_exit());
        assert!(exit.contains("has been removed from its cluster"), "{exit}");
    });
}
