//! A node restarts from a disk that lacks some of a group's voters (G8).

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT, create_collection_request};
use liveshard_model::{Service, ShardId, ShardOperation};
use liveshard_simulator::{SimulatedNode, wait_until};
use tokio::time::sleep;

use super::{
    old_disk::{assert_remains_unavailable, write_key},
    *,
};

pub(super) async fn replicate_collection(cluster: &TestCluster) {
    cluster.set_replication_factor(NAME, 3).await;
    wait_until(RECOVERY_TIMEOUT, || {
        cluster.list_first_shard_hosts(NAME).len() == 3
    })
    .await;
}

/// Returns a stopped founder whose disk is from before the cluster grew to three nodes.
async fn roll_back_founder(
    simulation: &Simulation,
    stop_host: fn(&SimulatedNode),
) -> (Workload, Host) {
    let cluster = TestCluster::start(simulation, 1).await;
    let (workload, founder) = (load_collection(&cluster, 1).await, cluster.get_host(0));
    sleep(GUARANTEE_TIMEOUT).await;
    let image = founder.machine.get_disk().save_image();
    (0..2).for_each(|_| cluster.add_host().restart_process());
    replicate_collection(&cluster).await;
    cluster.wait_for_convergence().await;
    write_key(&workload, &founder).await;
    stop_host(&founder.machine);
    founder.machine.get_disk().restore_image(&image);
    (workload, founder)
}

async fn check_isolated_start(simulation: &Simulation, workload: &Workload, founder: &Host) {
    simulation.get_network().isolate_nodes([&founder.machine]);
    founder.restart_process();
    assert_remains_unavailable(workload, [founder]).await;
    let names = founder.run_request(|node| async move { node.list_collections().await });
    assert_error_contains(names.await, "has not read the current shard map");
    simulation.get_network().heal_partitions();
    workload.finish_and_check().await;
}

#[test]
fn former_sole_voter_does_not_serve_beside_lagging_peers() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 1).await;
        let old = cluster.list_first_shard_hosts(NAME).remove(0);
        let mut peers = cluster.list_hosts();
        peers.retain(|host| host.get_node_id() != old.get_node_id());
        let ((lagging, current), network) = (peers.split_at(2), simulation.get_network());
        network.isolate_nodes(lagging.iter().map(|host| &host.machine));
        sleep(GUARANTEE_TIMEOUT).await;
        let image = old.machine.get_disk().save_image();
        replicate_collection(&cluster).await;
        write_key(&workload, &old).await;

        old.machine.cut_power();
        old.machine.get_disk().restore_image(&image);
        current.iter().for_each(|host| host.machine.cut_power());
        for lagging_host in lagging {
            for host in current.iter().chain([&old]) {
                network.reset_connections(&host.machine, &lagging_host.machine);
            }
        }
        network.heal_partitions();
        old.restart_process();
        assert_remains_unavailable(&workload, [&old, &lagging[0]]).await;
        current.iter().for_each(Host::restart_process);
        workload.finish_and_check().await;
    });
}

#[test]
fn old_founder_waits_for_the_probes_of_forgotten_members() {
    run_seeds(async |simulation| {
        let (workload, founder) = roll_back_founder(&simulation, SimulatedNode::cut_power).await;
        founder.restart_process();
        for _ in 0..200 {
            // The history records the result.
            drop(workload.retrieve_keys(&founder, &[0]).await);
            sleep(GUARANTEE_TIMEOUT / 200).await;
        }
        workload.finish_and_check().await;
    });
}

#[test]
fn old_founder_waits_for_its_join_addresses() {
    run_seeds(async |simulation| {
        let (workload, founder) = roll_back_founder(&simulation, SimulatedNode::cut_power).await;
        founder.update_options(|options| options.cluster.join_addresses.push("host1:7000".into()));
        check_isolated_start(&simulation, &workload, &founder).await;
    });
}

#[test]
fn old_founder_waits_for_the_peers_in_its_boot_record() {
    run_seeds(async |simulation| {
        let (workload, founder) = roll_back_founder(&simulation, SimulatedNode::kill_process).await;
        check_isolated_start(&simulation, &workload, &founder).await;
    });
}

#[test]
fn rebooted_founder_continues_once_the_operator_removes_its_dead_peer() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (workload, founder) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        let dead = cluster.add_host();
        dead.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        dead.machine.cut_power();
        founder.machine.cut_power();
        founder.restart_process();
        assert_remains_unavailable(&workload, [&founder]).await;
        let node_id = dead.get_node_id();
        let removal =
            founder.run_request(|node| async move { node.remove_node(node_id, true).await });
        removal.await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn only_replica_survives_a_start_from_the_wrong_disk() {
    for is_empty in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let workload = load_collection(&cluster, 1).await;
            let host = cluster.list_first_shard_hosts(NAME).remove(0);
            let disk = host.machine.get_disk();
            let old_image = disk.save_image();
            write_key(&workload, &host).await;
            sleep(GUARANTEE_TIMEOUT).await;
            host.machine.cut_power();
            let current_image = disk.save_image();

            disk.restore_image(&old_image);
            if is_empty {
                disk.wipe_content();
            }
            host.restart_process();
            assert_remains_unavailable(&workload, [&host]).await;
            host.machine.cut_power();
            disk.restore_image(&current_image);
            host.restart_process();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn majority_survives_starts_from_empty_disks() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 7).await;
        let workload = load_collection(&cluster, 3).await;
        let mut images = Vec::new();
        for host in cluster.list_first_shard_hosts(NAME) {
            host.machine.cut_power();
            images.push((host.machine.get_disk().save_image(), host.clone()));
            host.restart_with_empty_disk();
        }
        sleep(RECOVERY_TIMEOUT).await;
        for (image, host) in images {
            host.machine.cut_power();
            host.machine.get_disk().restore_image(&image);
            host.restart_process();
        }
        workload.finish_and_check().await;
    });
}

#[test]
fn old_disk_waits_for_the_successor_of_a_retired_voter() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 7).await;
        let workload = load_collection(&cluster, 3).await;
        let voters = cluster.list_first_shard_hosts(NAME);
        let (retired, old, lagging) = (&voters[0], &voters[1], &voters[2]);
        let mut others = cluster.list_hosts();
        others.retain(|host| voters.iter().all(|voter| voter.index != host.index));
        let successor = others.remove(0);
        lagging.machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let image = old.machine.get_disk().save_image();
        let operation = ShardOperation::Move {
            from_node_id: retired.get_node_id(),
            to_node_id: successor.get_node_id(),
        };
        let change = retired.run_request(|node| async move {
            node.change_shard(NAME, ShardId(0), operation).await
        });
        change.await.unwrap();
        wait_until(RECOVERY_TIMEOUT, || {
            retired
                .find_replica(get_global_shard_id(&cluster))
                .is_none()
                && cluster.get_collection(NAME).shards[0].transfer.is_none()
        })
        .await;
        write_key(&workload, old).await;

        // No node has saved a watermark that would expose the rollback.
        (cluster.list_hosts().iter()).for_each(|host| host.machine.kill_process());
        old.machine.get_disk().restore_image(&image);
        (others.iter().chain([retired])).for_each(Host::restart_process);
        sleep(GUARANTEE_TIMEOUT).await;
        voters[1..].iter().for_each(Host::restart_process);
        assert_remains_unavailable(&workload, [old, lagging]).await;
        successor.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn sole_metadata_voter_does_not_lead_below_the_map_of_its_peer() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 2).await;
        let (founder, peer) = (cluster.get_host(0), cluster.get_host(1));
        let image = founder.machine.get_disk().save_image();
        Workload::create_collection(&cluster, NAME, 1, 1).await;
        wait_until(GUARANTEE_TIMEOUT, || {
            peer.load_map().unwrap().resolve_name(NAME).is_some()
        })
        .await;
        founder.machine.cut_power();
        founder.machine.get_disk().restore_image(&image);
        founder.restart_process();
        sleep(RECOVERY_TIMEOUT).await;
        assert!(!founder.is_ready());
    });
}

async fn assert_metadata_is_unavailable(host: &Host) {
    sleep(RECOVERY_TIMEOUT).await;
    let request = create_collection_request(1, 1);
    let creation = host.run_request(async |node| node.create_collection("refused", request).await);
    assert_error_contains(creation.await, "The metadata group is unavailable");
}

#[test]
fn refused_joins_of_two_metadata_voters_do_not_end_the_wait_of_a_third() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        Workload::create_collection(&cluster, "unreplicated", 5, 1).await;
        cluster.wait_for_convergence().await;
        let hosts = cluster.list_hosts();
        let (unmounted, old, lagging) = (&hosts[..2], &hosts[2], &hosts[3..]);
        sleep(GUARANTEE_TIMEOUT).await;
        lagging.iter().for_each(|host| host.machine.kill_process());
        sleep(GUARANTEE_TIMEOUT).await;
        let old_image = old.machine.get_disk().save_image();
        let workload = Workload::create_collection(&cluster, NAME, 1, 1).await;

        hosts.iter().for_each(|host| host.machine.kill_process());
        old.machine.get_disk().restore_image(&old_image);
        let images = Vec::from_iter(
            unmounted
                .iter()
                .map(|host| host.machine.get_disk().save_image()),
        );
        hosts[2..].iter().for_each(Host::restart_process);
        unmounted.iter().for_each(Host::restart_with_empty_disk);
        assert_metadata_is_unavailable(old).await;
        for (host, image) in unmounted.iter().zip(images) {
            host.machine.cut_power();
            host.machine.get_disk().restore_image(&image);
            host.restart_process();
        }
        workload.finish_and_check().await;
    });
}

#[test]
fn join_that_is_logged_but_not_cached_completes_after_a_power_loss_of_all_nodes() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        let hold_map =
            |host: &Host| (host.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        let failpoints = Vec::from_iter(hosts[..2].iter().map(hold_map));
        hosts[2].restart_with_empty_disk();
        wait_until(RECOVERY_TIMEOUT, || {
            failpoints
                .iter()
                .all(|failpoint| failpoint.get_hit_count() > 0)
        })
        .await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        drop(failpoints);
        hosts.iter().for_each(Host::restart_process);
        workload.finish_and_check().await;
    });
}

#[test]
fn deleted_log_of_a_retired_metadata_voter_is_no_report() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let workload = load_collection(&cluster, 3).await;
        cluster.wait_for_convergence().await;
        let is_member = |node_id| {
            (cluster
                .load_latest_map()
                .metadata_group
                .find_member(node_id))
            .is_some()
        };
        let mut hosts = cluster.list_hosts();
        hosts.sort_by_key(|host| !is_member(host.get_node_id()));
        let (retired, old, lagging, successor) = (&hosts[0], &hosts[1], &hosts[2], &hosts[3]);
        lagging.machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let (image, node_id) = (old.machine.get_disk().save_image(), retired.get_node_id());
        let drain = old.run_request(async move |node| node.set_node_draining(node_id, true).await);
        drain.await.unwrap();
        wait_until(RECOVERY_TIMEOUT, || !is_member(node_id)).await;
        sleep(GUARANTEE_TIMEOUT / 8).await;

        hosts.iter().for_each(|host| host.machine.kill_process());
        old.machine.get_disk().restore_image(&image);
        let publication = (old.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        hosts[..3].iter().for_each(Host::restart_process);
        assert_metadata_is_unavailable(lagging).await;
        drop(publication);
        successor.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn failed_forced_removal_is_not_completed_by_a_voter_with_a_current_disk() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        cluster.wait_for_convergence().await;
        sleep(GUARANTEE_TIMEOUT).await;
        let node_id = hosts[2].get_node_id();
        hosts.iter().for_each(|host| host.machine.kill_process());
        hosts[0].restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let removal = hosts[0].run_request(async move |node| node.remove_node(node_id, true).await);
        assert_error_contains(removal.await, "1 of its 3 voters answered");
        // A second voter answers, so the removal is announced. The first is then isolated again.
        let voter_start = (hosts[1].machine.get_failpoints()).hold_failpoint("cluster.start_voter");
        hosts[1].restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let removal = hosts[0].run_request(async move |node| node.remove_node(node_id, true).await);
        let failure = async {
            sleep(2 * GUARANTEE_TIMEOUT).await;
            hosts[1].machine.kill_process();
        };
        let (result, ()) = tokio::join!(removal, failure);
        drop(voter_start);
        hosts[1..].iter().for_each(Host::restart_process);
        sleep(RECOVERY_TIMEOUT).await;
        assert!(cluster.load_latest_map().nodes.contains_key(&node_id));
        assert_error_contains(result, "may still take effect");
        workload.finish_and_check().await;
    });
}
