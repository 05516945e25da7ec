//! Orderly reboots that leave no metadata quorum, and whose stops no running node may confirm (G8).

use futures::future::join_all;
use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT,
    checkers::{check_reboot_beside_dead_host, check_service_returns},
    create_collection_request, use_five_racks,
};
use liveshard_model::Service;
use tokio::time::sleep;

use super::{
    disk_waits::run_proposed_removals,
    joins::reboot_from_image,
    lasting_outages::fetch_first_command,
    majority_loss::{recover_metadata, stop_hosts},
    old_disk::{assert_remains_unavailable, power_off_in_order, write_key},
    *,
};

/// A known issue; see `journal/bugs/rollback-detection/removed-witness-of-three.md`.
#[test]
#[should_panic(expected = "the replica is not the leader")]
fn hosts_reboot_repeatedly_within_the_rebuild_delay_beside_a_dead_one() {
    run_seeds(async |simulation| {
        let rebuild_delay = 20 * REBUILD_DELAY;
        let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
            options.cluster.policy.rebuild_delay = rebuild_delay;
            options.replication.rebuild_delay = rebuild_delay;
        })
        .await;
        let workload = load_collection(&cluster, 3).await;
        let [dead, first, second] = [0, 1, 2].map(|index| cluster.get_host(index));
        dead.machine.cut_power();
        sleep(2 * rebuild_delay).await;
        for host in [&first, &first, &second, &first] {
            power_off_in_order(host).await;
            host.restart_process();
            sleep(GUARANTEE_TIMEOUT).await;
            write_key(&workload, host).await;
        }
        dead.restart_process();
        finish_without_errors(&workload).await;
    });
}

/// Returns the five metadata voters of nine hosts. No voter is replaced during a test.
async fn start_cluster(simulation: &Simulation) -> (TestCluster, [Host; 5]) {
    let cluster = TestCluster::start_with_options(simulation, 9, |options| {
        use_five_racks(options);
        options.cluster.policy.rebuild_delay = 10 * RECOVERY_TIMEOUT
    })
    .await;
    cluster.wait_for_convergence().await;
    let voters = &cluster.load_latest_map().metadata_group.voters;
    let hosts = std::array::from_fn(|index| cluster.find_host(voters[index].node_id).unwrap());
    (cluster, hosts)
}

async fn has_metadata_quorum(host: &Host) -> bool {
    let read =
        host.run_request(async |node| node.get_cluster().unwrap().read_linearizable_map().await);
    read.await.is_ok()
}

/// A known issue; see `journal/bugs/rollback-detection/removed-witness.md`.
#[test]
#[should_panic(expected = "does not serve within 5s of a reboot")]
fn two_metadata_voters_reboot_in_order_while_a_third_dies() {
    for first_index in 0..5 {
        run_seeds(async |simulation| {
            let (cluster, mut voters) = start_cluster(&simulation).await;
            voters.rotate_left(first_index);
            let workload = Workload::create_collection(&cluster, NAME, 9, 3).await;
            workload.start_clients(1);
            sleep(GUARANTEE_TIMEOUT).await;
            let (rebooted, dead) = (&voters[..2], &voters[2]);
            join_all(rebooted.iter().map(power_off_in_order)).await;
            dead.machine.cut_power();
            rebooted.iter().for_each(Host::restart_process);
            check_service_returns(&workload, &rebooted[0]).await;
            dead.restart_process();
            workload.finish_and_check().await;
        });
    }
}

/// Two voters commit a creation with a third that then dies, and return with images from their stops.
#[test]
fn images_from_the_stops_of_metadata_voters_are_not_accepted_twice() {
    run_seeds(async |simulation| {
        let (cluster, voters) = start_cluster(&simulation).await;
        let (old, dead, lagging) = (&voters[..2], &voters[2], &voters[3..]);
        let _saves = Vec::from_iter((cluster.list_hosts().iter()).map(|host| {
            (host.machine.get_failpoints()).hold_failpoint("replication.save_watermarks")
        }));
        join_all(old.iter().map(power_off_in_order)).await;
        let images = Vec::from_iter(old.iter().map(|host| host.machine.get_disk().save_image()));
        old.iter().for_each(Host::restart_process);
        sleep(GUARANTEE_TIMEOUT).await;
        lagging.iter().for_each(|host| host.machine.kill_process());
        sleep(GUARANTEE_TIMEOUT).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;

        let hosts = cluster.list_hosts();
        hosts.iter().for_each(|host| host.machine.kill_process());
        for (host, image) in old.iter().zip(&images) {
            host.machine.cut_power();
            host.machine.get_disk().restore_image(image);
        }
        (hosts.iter().filter(|host| host.index != dead.index)).for_each(Host::restart_process);
        sleep(RECOVERY_TIMEOUT).await;
        assert!(!has_metadata_quorum(&lagging[0]).await);
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

/// A known issue; see `journal/bugs/rollback-detection/removed-witness.md`.
#[test]
#[should_panic(expected = "does not serve within 5s of a reboot")]
fn one_of_three_metadata_voters_reboots_in_order_while_another_dies() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let workload = Workload::create_collection(&cluster, NAME, 4, 3).await;
        cluster.wait_for_convergence().await;
        let voters = &cluster.load_latest_map().metadata_group.voters;
        let [rebooted, dead] =
            [0, 1].map(|index| cluster.find_host(voters[index].node_id).unwrap());
        workload.start_clients(1);
        check_reboot_beside_dead_host(&workload, &rebooted, &dead, true).await;
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

/// A node that does not know of its removal is no evidence of an orderly stop.
#[test]
fn removed_observer_confirms_no_image_of_a_voter_that_has_taken_part_since() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 4, |options| {
            options.cluster.policy.rebuild_delay = 10 * RECOVERY_TIMEOUT
        })
        .await;
        cluster.wait_for_convergence().await;
        let voters = &cluster.load_latest_map().metadata_group.voters;
        let [old, failing, isolated] =
            std::array::from_fn(|index| cluster.find_host(voters[index].node_id).unwrap());
        let is_voter = |host: &Host| {
            voters
                .iter()
                .any(|voter| voter.node_id == host.get_node_id())
        };
        let observer = cluster
            .list_hosts()
            .into_iter()
            .find(|host| !is_voter(host))
            .unwrap();
        let observer_id = observer.get_node_id();
        // The boot record lets the second process continue without `isolated`.
        old.shut_down_node().await.unwrap();
        old.machine.kill_process();
        let image = old.machine.get_disk().save_image();
        let network = simulation.get_network();
        network.isolate_nodes([&observer.machine]);
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let removal =
            failing.run_request(async move |node| node.remove_node(observer_id, true).await);
        removal.await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        network.isolate_nodes([&isolated.machine]);
        old.restart_process();
        sleep(5 * GUARANTEE_TIMEOUT).await;
        let creation = failing.run_request(async |node| {
            node.create_collection(NAME, create_collection_request(1, 1))
                .await
        });
        let is_acknowledged = creation.await.is_ok();

        failing.machine.kill_process();
        old.machine.cut_power();
        old.machine.get_disk().restore_image(&image);
        network.heal_partitions();
        network.isolate_nodes([&isolated.machine]);
        old.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        network.heal_partitions();
        sleep(RECOVERY_TIMEOUT).await;
        // Only `failing` and the lost disk could have the collection.
        assert_ne!(has_metadata_quorum(&isolated).await, is_acknowledged);
    });
}

/// The image and the removed node are a majority of the three nodes that both of them know.
#[test]
fn removed_observer_of_three_nodes_confirms_no_image_after_its_replacement() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, network) = (load_collection(&cluster, 3).await, simulation.get_network());
        let [old, returning, observer] = [0, 1, 2].map(|index| cluster.get_host(index));
        sleep(GUARANTEE_TIMEOUT).await;
        returning.machine.kill_process();
        sleep(2 * REBUILD_DELAY).await;
        old.shut_down_node().await.unwrap();
        old.machine.kill_process();
        let image = old.machine.get_disk().save_image();

        network.isolate_nodes([&observer.machine]);
        returning.restart_process();
        old.restart_process();
        sleep(REBUILD_DELAY).await;
        let node_id = observer.get_node_id();
        let removal =
            returning.run_request(async move |node| node.remove_node(node_id, true).await);
        removal.await.unwrap();
        let replacement = cluster.add_host();
        network.isolate_nodes([&observer.machine]);
        replacement.restart_process();
        sleep(RECOVERY_TIMEOUT).await;
        assert!(replacement.is_ready());
        write_key(&workload, &returning).await;

        old.machine.cut_power();
        network.heal_partitions();
        network.isolate_nodes([&old.machine, &observer.machine]);
        reboot_from_image(&old, &image);
        assert_remains_unavailable(&workload, [&old, &observer]).await;
    });
}

/// The waits that stay; see `journal/decisions/restart-waits.md`.
#[test]
fn proposed_removal_ends_the_wait_after_an_orderly_reboot_beside_a_dead_voter() {
    for (host_count, is_dead_first) in [(3, true), (3, false), (4, false)] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, host_count).await;
            let workload = Workload::create_collection(&cluster, NAME, 4, 3).await;
            cluster.wait_for_convergence().await;
            let voters = &cluster.load_latest_map().metadata_group.voters;
            let [rebooted, dead, running] =
                [0, 1, 2].map(|index| cluster.find_host(voters[index].node_id).unwrap());
            workload.start_clients(1);
            sleep(GUARANTEE_TIMEOUT).await;
            if is_dead_first {
                dead.machine.cut_power();
                sleep(2 * REBUILD_DELAY).await;
            }
            power_off_in_order(&rebooted).await;
            dead.machine.cut_power();
            rebooted.restart_process();
            sleep(2 * GUARANTEE_TIMEOUT).await;
            run_proposed_removals(&running, 1).await;
            // No later reboot needs an operator.
            for host in [&running, &rebooted] {
                check_service_returns(&workload, host).await;
                power_off_in_order(host).await;
                host.restart_process();
            }
            check_service_returns(&workload, &running).await;
            dead.restart_with_empty_disk();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn proposed_removal_ends_the_wait_of_two_rebooted_metadata_voters() {
    run_seeds(async |simulation| {
        let (cluster, voters) = start_cluster(&simulation).await;
        let workload = Workload::create_collection(&cluster, NAME, 9, 3).await;
        workload.start_clients(1);
        sleep(GUARANTEE_TIMEOUT).await;
        let (rebooted, dead) = (&voters[..2], &voters[2]);
        join_all(rebooted.iter().map(power_off_in_order)).await;
        dead.machine.cut_power();
        rebooted.iter().for_each(Host::restart_process);
        sleep(2 * GUARANTEE_TIMEOUT).await;
        run_proposed_removals(&voters[3], 1).await;
        check_service_returns(&workload, &rebooted[0]).await;
        dead.restart_with_empty_disk();
        workload.finish_and_check().await;
    });
}

#[test]
fn proposed_recovery_ends_the_wait_after_an_orderly_restart_without_a_metadata_quorum() {
    run_seeds(async |simulation| {
        let (cluster, voters) = start_cluster(&simulation).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let [dead, running, restarted] = [0, 1, 2].map(|index| &hosts[index]);
        sleep(GUARANTEE_TIMEOUT).await;
        restarted.shut_down_node().await.unwrap();
        let mut lost_hosts = voters.to_vec();
        lost_hosts.retain(|host| ![running.index, restarted.index].contains(&host.index));
        lost_hosts.truncate(3);
        lost_hosts.push(dead.clone());
        stop_hosts(&lost_hosts).await;
        restarted.restart_process();
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let command = fetch_first_command(running).await;
        assert_eq!(command.as_deref(), Some("liveshard recover metadata"));
        recover_metadata(running, true).await.unwrap();
        check_service_returns(&workload, running).await;
        workload.finish_and_check().await;
    });
}
