//! An only metadata voter commits on an old disk, so that map versions have two contents.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::{Filter, MapVersion, Service};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{
    accepted_truncation::accept_truncation, joins::reboot_from_image, majority_loss::count_points,
    transfer_progress::set_throttle, *,
};

/// Returns the only metadata voter, which runs on a disk from before `change_map`, and its stopped peer.
async fn roll_back_voter(
    simulation: &Simulation,
    change_map: impl AsyncFnOnce(&TestCluster),
) -> (TestCluster, [Host; 2]) {
    let cluster = TestCluster::start(simulation, 2).await;
    load_collection(&cluster, 1).await;
    let [voter, peer] = [0, 1].map(|index| cluster.get_host(index));
    sleep(2 * GUARANTEE_TIMEOUT).await;
    let image = voter.machine.get_disk().save_image();
    change_map(&cluster).await;
    sleep(2 * GUARANTEE_TIMEOUT).await;
    peer.machine.cut_power();
    voter.update_options(|options| options.replication.assumes_current_disk = true);
    reboot_from_image(&voter, &image);
    assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
    (cluster, [voter, peer])
}

#[test]
fn forked_log_is_replaced_although_the_voter_crashes_after_the_acceptance() {
    for [lost_count, forked_count] in [[1, 1], [5, 1], [1, 5]] {
        run_seeds(async |simulation| {
            let (cluster, [voter, peer]) = roll_back_voter(&simulation, async |cluster| {
                for index in 0..lost_count {
                    Workload::create_collection(cluster, format!("lost{index}").leak(), 1, 2).await;
                }
            })
            .await;
            for _ in 0..forked_count {
                cluster.set_replication_factor(NAME, 1).await;
            }
            let (node_id, forked_map) = (voter.get_node_id(), voter.load_map().unwrap());
            peer.restart_process();
            accept_truncation(&voter).await;
            voter.restart_process();
            sleep(RECOVERY_TIMEOUT).await;
            if (voter.machine.get_disk().get_file_content("wal-truncated")).is_some() {
                accept_truncation(&voter).await;
            }
            assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
            Workload::create_collection(&cluster, "later", 1, 2).await;
            sleep(RECOVERY_TIMEOUT).await;
            assert_eq!(voter.get_node_id(), node_id);
            assert_eq!(voter.load_map(), peer.load_map());
            assert!((voter.load_map().unwrap()).has_recovery_after(forked_map.version));
        });
    }
}

#[test]
fn voter_that_has_reused_a_collection_id_gives_up_its_node_id() {
    for lost_count in [0, 5] {
        run_seeds(async |simulation| {
            let (cluster, [voter, peer]) = roll_back_voter(&simulation, async |cluster| {
                Workload::create_collection(cluster, "lost", 2, 1).await;
                for _ in 0..lost_count {
                    cluster.set_replication_factor("lost", 1).await;
                }
            })
            .await;
            Workload::create_collection(&cluster, "forked", 2, 1).await;
            peer.restart_process();
            sleep(RECOVERY_TIMEOUT).await;
            if voter.find_node_id().is_some() {
                accept_truncation(&voter).await;
                sleep(RECOVERY_TIMEOUT).await;
            }
            assert_eq!(voter.find_node_id(), None);
        });
    }
}

/// Returns a cluster of three whose host 0, the founder, runs isolated on a disk from before its peers.
async fn roll_back_founder(simulation: &Simulation, has_bootstrap: bool) -> TestCluster {
    let cluster = TestCluster::start(simulation, 1).await;
    load_collection(&cluster, 1).await;
    let founder = cluster.get_host(0);
    sleep(GUARANTEE_TIMEOUT).await;
    let image = founder.machine.get_disk().save_image();
    (0..2).for_each(|_| cluster.add_host().restart_process());
    unknown_voters::replicate_collection(&cluster).await;
    cluster.wait_for_convergence().await;
    // These last commands also apply to a forked map.
    for index in 0..3 {
        set_throttle(&cluster.get_host(1), (1 << 29) + index).await;
    }

    simulation.get_network().isolate_nodes([&founder.machine]);
    founder.update_options(|options| {
        options.cluster.join_addresses.truncate(1);
        options.cluster.bootstrap = has_bootstrap;
    });
    reboot_from_image(&founder, &image);
    wait_until(RECOVERY_TIMEOUT, || founder.is_ready()).await;
    cluster
}

/// Raises the map version of `host` to at least `version`.
async fn raise_map_version(host: &Host, version: u64) {
    while let MapVersion(current_version) = host.load_map().unwrap().version
        && current_version < version
    {
        set_throttle(host, (1 << 30) + current_version).await;
    }
}

/// The founder runs `fork_map` alone. The second argument is the map version of its peers.
async fn check_founder_rejoin(
    simulation: Simulation,
    has_bootstrap: bool,
    fork_map: impl AsyncFnOnce(&Host, MapVersion),
) {
    let cluster = roll_back_founder(&simulation, has_bootstrap).await;
    let founder = cluster.get_host(0);
    let list_peer_ids = || [1, 2].map(|index| cluster.get_host(index).get_node_id());
    let (node_id, peer_ids) = (founder.get_node_id(), list_peer_ids());
    fork_map(&founder, cluster.get_host(1).load_map().unwrap().version).await;
    simulation.get_network().heal_partitions();
    wait_until(RECOVERY_TIMEOUT, || {
        founder.is_ready() && founder.get_node_id() != node_id
    })
    .await;
    cluster.wait_for_convergence().await;
    assert_eq!(list_peer_ids(), peer_ids);
    assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
}

async fn delete_collection(host: &Host) {
    let deletion = host.run_request(async |node| node.delete_collection(NAME, false).await);
    deletion.await.unwrap();
}

#[test]
fn one_node_gives_up_its_id_if_an_undetected_fork_has_reused_a_collection_id() {
    // A process sends the commands since its start, and otherwise its whole map.
    for change_counts in [[10, 0], [0, 10], [0, 0]] {
        run_seeds(async |simulation| {
            let (cluster, [voter, peer]) = roll_back_voter(&simulation, async |cluster| {
                let workload = Workload::create_collection(cluster, "lost", 2, 1).await;
                workload.load_static_points(STATIC_POINT_COUNT).await;
            })
            .await;
            let node_ids = Vec::from_iter(voter.load_map().unwrap().nodes.keys().copied());
            let change_map = async |change_count| {
                for _ in 0..change_count {
                    cluster.set_replication_factor(NAME, 1).await;
                }
                sleep(2 * GUARANTEE_TIMEOUT).await;
            };
            // These writes take the WAL past the position that the peer has recorded.
            let workload = Workload::create_collection(&cluster, "forked", 2, 1).await;
            for _ in 0..20 {
                workload.load_static_points(10).await;
            }
            change_map(change_counts[0]).await;
            voter.restart_process();
            change_map(change_counts[1]).await;
            peer.restart_process();
            sleep(RECOVERY_TIMEOUT).await;
            let has_old_id =
                |host: &&Host| host.find_node_id().is_some_and(|id| node_ids.contains(&id));
            assert_eq!([&voter, &peer].into_iter().filter(has_old_id).count(), 1);
            let disk = peer.machine.get_disk();
            let has_files = |directory| !disk.list_files(directory).is_empty();
            assert!(
                ["replicas", "outdated", "orphaned"]
                    .into_iter()
                    .any(has_files)
            );
        });
    }
}

#[test]
fn forked_founder_rejoins_after_an_inapplicable_command() {
    check_rejoin_after_deletion(true);
}

#[test]
fn forked_founder_rejoins_without_bootstrap_and_other_join_addresses() {
    check_rejoin_after_deletion(false);
}

fn check_rejoin_after_deletion(has_bootstrap: bool) {
    run_seeds(async |simulation| {
        check_founder_rejoin(simulation, has_bootstrap, async |founder, _| {
            delete_collection(founder).await
        })
        .await;
    });
}

#[test]
fn forked_founder_rejoins_whatever_its_map_version() {
    // Beyond 256 versions, an update is a snapshot.
    for extra_version_count in [-2, 0, 40, 300] {
        run_seeds(async |simulation| {
            check_founder_rejoin(simulation, false, async |founder, peer_version| {
                let version = peer_version.0.saturating_add_signed(extra_version_count);
                raise_map_version(founder, version).await;
                if extra_version_count > 0 {
                    delete_collection(founder).await;
                    sleep(GUARANTEE_TIMEOUT).await;
                }
            })
            .await;
        });
    }
}

#[test]
fn fork_with_nodes_of_its_own_and_its_cluster_keep_their_maps() {
    for (own_node_count, extra_version_count) in [(2, 0), (2, 40), (2, 300), (3, 40), (1, 40)] {
        run_seeds(async |simulation| {
            let cluster = roll_back_founder(&simulation, false).await;
            let [founder, peers @ ..] = [0, 1, 2].map(|index| cluster.get_host(index));
            let peer_ids = peers.each_ref().map(Host::get_node_id);
            let own_hosts = Vec::from_iter((0..own_node_count).map(|_| cluster.add_host()));
            let network = simulation.get_network();
            network.heal_partitions();
            network.isolate_nodes(peers.iter().map(|peer| &peer.machine));
            for host in &own_hosts {
                host.update_options(|options| options.cluster.join_addresses.truncate(1));
                host.restart_process();
            }
            wait_until(RECOVERY_TIMEOUT, || own_hosts.iter().all(Host::is_ready)).await;
            let peer_version = peers[0].load_map().unwrap().version;
            raise_map_version(&founder, peer_version.0 + extra_version_count).await;
            delete_collection(&founder).await;

            network.heal_partitions();
            sleep(RECOVERY_TIMEOUT).await;
            assert_eq!(peers.each_ref().map(Host::get_node_id), peer_ids);
            for peer in &peers {
                let count =
                    peer.run_request(async |node| node.count_points(NAME, Filter::default()).await);
                assert_eq!(count.await.unwrap(), STATIC_POINT_COUNT);
            }
            assert!(!founder.is_ready() || founder.load_map() == peers[0].load_map());
        });
    }
}

#[test]
fn peer_with_lost_versions_rejoins_once_the_quorum_confirms_later_ones() {
    run_seeds(async |simulation| {
        let (cluster, [voter, peer]) = roll_back_voter(&simulation, async |cluster| {
            (cluster.retry_request(async |node| node.delete_collection(NAME, false).await)).await;
        })
        .await;
        let node_ids = Vec::from_iter(voter.load_map().unwrap().nodes.keys().copied());
        for _ in 0..10 {
            cluster.set_replication_factor(NAME, 1).await;
        }
        // Without its record of the voter's log position, the peer cannot reject the old disk.
        peer.machine.get_disk().flip_bit("wal-stamps", 20);
        peer.restart_process();
        wait_until(RECOVERY_TIMEOUT, || {
            peer.is_ready() && !node_ids.contains(&peer.get_node_id())
        })
        .await;
        assert!(peer.load_map().unwrap().resolve_name(NAME).is_some());
    });
}
