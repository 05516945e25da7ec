//! Scripted versions of defects that the random fault test found. A seed stops reproducing a defect
//! when unrelated code changes; these tests do not.

use std::{path::Path, time::Duration};

use liveshard_fault_tests::{
    Host, RECOVERY_TIMEOUT, TestCluster, Workload,
    checkers::{LogMonitor, check_service_returns},
};
use liveshard_history::Write;
use liveshard_model::{Error, Service};
use liveshard_simulator::{DiskImage, DiskOperation, Simulation, run_simulation, wait_until};
use tokio::time::{sleep, timeout};

const NAME: &str = "products";

fn restart_with_image(host: &Host, image: &DiskImage) {
    host.machine.cut_power();
    host.machine.get_disk().restore_image(image);
    host.restart_process();
}

#[test]
fn disk_of_an_earlier_incarnation_rejoins_without_an_operator() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;
        let host = cluster.get_host(1);
        let image = host.machine.get_disk().save_image();
        host.restart_with_empty_disk();
        cluster.wait_for_convergence().await;
        workload.load_static_points(10).await;

        let replaced_id = host.get_node_id();
        restart_with_image(&host, &image);
        wait_until(RECOVERY_TIMEOUT, || host.find_node_id() > Some(replaced_id)).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn disk_of_an_earlier_incarnation_rejoins_despite_connection_resets() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (host, network) = (cluster.get_host(1), simulation.get_network());
        let image = host.machine.get_disk().save_image();
        host.restart_with_empty_disk();
        cluster.wait_for_convergence().await;

        let replaced_id = host.get_node_id();
        network.set_link_latency_ms(&host.machine, &host.machine, 10..=10);
        restart_with_image(&host, &image);
        for _ in 0..300 {
            network.reset_connections(&host.machine, &host.machine);
            sleep(Duration::from_millis(5)).await;
        }
        wait_until(RECOVERY_TIMEOUT, || host.find_node_id() > Some(replaced_id)).await;
    });
}

#[test]
fn committed_join_completes_without_a_metadata_quorum() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (members, joiner) = (cluster.list_hosts(), cluster.add_host());
        for member in &members {
            simulation.get_network().set_link_latency_ms(
                &member.machine,
                &joiner.machine,
                100..=100,
            );
        }
        joiner.restart_process();
        wait_until(RECOVERY_TIMEOUT, || {
            members[0].load_map().unwrap().nodes.len() == 4
        })
        .await;
        assert_eq!(joiner.find_node_id(), None);

        members[1..]
            .iter()
            .for_each(|member| member.machine.kill_process());
        joiner.restart_process();
        wait_until(RECOVERY_TIMEOUT, || joiner.find_node_id().is_some()).await;
    });
}

#[test]
fn metadata_voter_starts_without_a_leader_after_a_transient_read_error() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (host, path) = (cluster.get_host(0), Path::new("metadata/checkpoint"));
        let (runtime, saved_path) = (host.machine.restart_process(), Path::new("saved"));
        runtime
            .get_disk()
            .rename_path(path, saved_path)
            .await
            .unwrap();
        runtime
            .get_disk()
            .write_atomically(path, "unreadable".into())
            .await
            .unwrap();
        host.restart_process();
        sleep(Duration::from_secs(5)).await;

        let runtime = host.machine.get_runtime();
        runtime
            .get_disk()
            .rename_path(saved_path, path)
            .await
            .unwrap();
        Workload::create_collection(&cluster, NAME, 1, 1).await;
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn metadata_checkpoint_that_a_restart_has_used_survives_a_power_loss() {
    // The seed decides whether a power loss discards an unsynced rename.
    for seed in 0..8 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation, 1).await;
            let (host, path) = (cluster.get_host(0), Path::new("metadata/checkpoint"));
            let (runtime, saved_path) =
                (host.machine.restart_process(), Path::new("metadata/saved"));
            let disk = runtime.get_disk();
            disk.rename_path(path, saved_path).await.unwrap();
            disk.write_atomically(path, "obsolete".into())
                .await
                .unwrap();
            // The process is killed between the rename and the directory sync.
            disk.rename_path(saved_path, path).await.unwrap();
            host.restart_process();
            Workload::create_collection(&cluster, NAME, 1, 1).await;

            host.machine.cut_power();
            let content = host.machine.get_disk().get_file_content(path).unwrap();
            assert_ne!(content, b"obsolete");
        });
    }
}

#[test]
fn founder_with_only_its_first_map_learns_of_its_removal() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let founder = cluster.get_host(0);
        let (image, node_id) = (
            founder.machine.get_disk().save_image(),
            founder.get_node_id(),
        );
        let peer = cluster.add_host();
        peer.restart_process();
        cluster.wait_for_convergence().await;
        peer.run_request(|node| async move { node.remove_node(node_id, false).await })
            .await
            .unwrap();
        wait_until(RECOVERY_TIMEOUT, || founder.get_exit().is_some()).await;
        sleep(Duration::from_secs(5)).await;

        founder
            .update_options(|options| options.cluster.join_addresses = vec!["host1:7000".into()]);
        restart_with_image(&founder, &image);
        wait_until(RECOVERY_TIMEOUT, || {
            matches!(
                founder.get_exit(),
                Some(Ok(liveshard_node::Exit::Removed(_)))
            )
        })
        .await;
    });
}

#[test]
fn disk_from_before_a_collection_does_not_found_its_shard_again() {
    run_simulation(1, async |simulation| {
        let (cluster, network) = (
            TestCluster::start(&simulation, 3).await,
            simulation.get_network(),
        );
        let [intact_host, rolled_back_host, lagging_host] =
            [0, 1, 2].map(|index| cluster.get_host(index));
        let image = rolled_back_host.machine.get_disk().save_image();
        let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;
        // The lagging host caches the map, and loses the watermarks that would expose the rollback.
        sleep(Duration::from_millis(500)).await;
        lagging_host.machine.cut_power();
        workload
            .write_keys(&intact_host, &[0], Write::Upsert(1))
            .await
            .unwrap();

        network.isolate_nodes([&intact_host.machine]);
        restart_with_image(&rolled_back_host, &image);
        lagging_host.restart_process();
        let key = cluster.get_collection(NAME).shards[0].key;
        wait_until(RECOVERY_TIMEOUT, || {
            rolled_back_host.find_replica(key).is_some()
        })
        .await;
        assert!(
            rolled_back_host
                .find_replica(key)
                .unwrap()
                .get_group()
                .get_status()
                .is_recovering
        );
        network.heal_partitions();
        workload.finish_and_check().await;
    });
}

#[test]
fn disk_of_a_former_sole_voter_does_not_elect_itself() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let monitor = LogMonitor::start(&cluster);
        let workload = Workload::create_collection(&cluster, NAME, 1, 1).await;
        workload.load_static_points(10).await;
        let host = cluster.list_first_shard_hosts(NAME).remove(0);
        sleep(Duration::from_millis(250)).await;
        let image = host.machine.get_disk().save_image();
        cluster.set_replication_factor(NAME, 3).await;
        cluster.wait_for_convergence().await;
        workload.load_static_points(10).await;

        // The peers crash before they have saved the watermarks that would expose the rollback.
        cluster.list_hosts().iter().for_each(Host::restart_process);
        monitor.record_disk_loss(cluster.get_collection(NAME).shards[0].replicas[0].node_id);
        restart_with_image(&host, &image);
        workload.finish_and_check().await;
    });
}

/// Returns a host with an old disk that shards need, and the isolated host that can detect it.
async fn hide_rollback(simulation: &Simulation) -> (TestCluster, Workload, [Host; 2]) {
    let cluster = TestCluster::start(simulation, 4).await;
    let voters = cluster.load_latest_map().metadata_group.voters.clone();
    let (voter_hosts, observers): (Vec<_>, Vec<_>) =
        (cluster.list_hosts().into_iter()).partition(|host| {
            voters
                .iter()
                .any(|voter| voter.node_id == host.get_node_id())
        });
    let (host, node_id) = (&voter_hosts[0], voter_hosts[0].get_node_id());
    let image = host.machine.get_disk().save_image();
    let temporary = Workload::create_collection(&cluster, "temporary", 1, 4).await;
    temporary.start_clients(2);
    sleep(Duration::from_secs(3)).await;
    temporary.stop_clients().await;
    temporary.delete_collection(host, &[]).await.unwrap();
    sleep(Duration::from_secs(5)).await;

    // Only the isolated node keeps the watermarks that expose the rollback.
    simulation
        .get_network()
        .isolate_nodes([&observers[0].machine]);
    for peer in &voter_hosts[1..] {
        let runtime = peer.machine.get_runtime();
        runtime
            .get_disk()
            .remove_file(Path::new("wal-stamps"))
            .await
            .unwrap();
        peer.machine.kill_process();
    }
    restart_with_image(host, &image);
    voter_hosts[1..].iter().for_each(Host::restart_process);
    let workload = Workload::create_collection(&cluster, NAME, 3, 2).await;
    workload.load_static_points(10).await;
    assert!(cluster.load_latest_map().iter_node_members(node_id).count() > 0);
    (cluster, workload, [host.clone(), observers[0].clone()])
}

#[test]
fn old_disk_that_is_detected_late_keeps_its_new_replicas() {
    run_simulation(1, async |simulation| {
        let (_, workload, [host, _]) = hide_rollback(&simulation).await;
        let node_id = host.get_node_id();
        simulation.get_network().heal_partitions();
        sleep(Duration::from_secs(5)).await;
        // The peers must also accept the next process, whose WAL is still below the old watermark.
        host.restart_process();
        sleep(Duration::from_secs(5)).await;
        workload.finish_and_check().await;
        assert_eq!(host.get_node_id(), node_id);
    });
}

#[test]
fn repaired_disk_is_accepted_after_a_power_loss_of_its_observer() {
    // A node saves the watermarks of its peers every two seconds.
    for phase_seconds in [0, 1] {
        run_simulation(1, async |simulation| {
            let (cluster, _, hosts) = hide_rollback(&simulation).await;
            sleep(Duration::from_secs(phase_seconds)).await;
            simulation.get_network().heal_partitions();
            sleep(Duration::from_millis(800)).await;
            let workload = Workload::create_collection(&cluster, "single", 8, 1).await;
            hosts.iter().for_each(|host| host.machine.cut_power());
            hosts.iter().for_each(Host::restart_process);
            check_service_returns(&workload, &hosts[0]).await;
            workload.finish_and_check().await;
        });
    }
}

/// The witness has not saved its stamps since the old disk caught up.
#[test]
#[should_panic(expected = "does not serve within 5s of a reboot")]
fn repaired_disk_is_accepted_after_a_power_loss_during_the_save_of_its_witness() {
    run_simulation(1, async |simulation| {
        let (cluster, _, hosts) = hide_rollback(&simulation).await;
        let save =
            (hosts[1].machine.get_failpoints()).hold_failpoint("replication.save_watermarks");
        simulation.get_network().heal_partitions();
        sleep(Duration::from_secs(5)).await;
        let workload = Workload::create_collection(&cluster, "single", 8, 1).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        drop(save);
        hosts.iter().for_each(Host::restart_process);
        sleep(RECOVERY_TIMEOUT).await;
        check_service_returns(&workload, &hosts[0]).await;
    });
}

#[test]
fn isolated_sole_voter_with_an_old_disk_serves_no_read() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 1).await;
        workload.load_static_points(10).await;
        cluster.wait_for_convergence().await;
        let host = cluster.list_first_shard_hosts(NAME).remove(0);
        sleep(Duration::from_secs(1)).await;
        let image = host.machine.get_disk().save_image();
        workload.load_static_points(10).await;

        simulation.get_network().isolate_nodes([&host.machine]);
        restart_with_image(&host, &image);
        sleep(RECOVERY_TIMEOUT).await;
        let result = workload.count_keys(&host, None).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    });
}

#[test]
fn old_disk_is_detected_after_the_clock_was_set_back() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;
        let host = cluster.get_host(1);
        let (image, node_id) = (host.machine.get_disk().save_image(), host.get_node_id());
        host.machine.set_clock_offset_ms(-3_600_000);
        host.restart_process();
        workload.load_static_points(10).await;
        sleep(Duration::from_secs(5)).await;

        restart_with_image(&host, &image);
        wait_until(RECOVERY_TIMEOUT, || host.find_node_id() > Some(node_id)).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn node_coordinates_writes_after_its_process_id_has_decreased() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;
        let host = cluster.get_host(1);
        workload
            .write_keys(&host, &[0], Write::Upsert(1))
            .await
            .unwrap();
        // The process could not store its id, and the next one starts with an earlier clock.
        host.machine
            .get_runtime()
            .get_disk()
            .remove_file(Path::new("wal-stamps"))
            .await
            .unwrap();
        host.machine.set_clock_offset_ms(-3_600_000);
        // Otherwise the metadata command of the start raises the id before any write.
        host.update_options(|options| options.replication.assumes_current_disk = true);
        host.restart_process();
        cluster.wait_for_convergence().await;

        workload
            .write_keys(&host, &[0], Write::Upsert(2))
            .await
            .unwrap_err();
        workload
            .write_keys(&host, &[0], Write::Upsert(3))
            .await
            .unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn unconfirmed_write_is_not_repeated_in_a_recreated_collection() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;
        cluster.wait_for_convergence().await;
        let [leader, _, coordinator] = &cluster.list_first_shard_hosts(NAME)[..] else {
            panic!("expected three replicas");
        };
        let network = simulation.get_network();
        network.set_link_latency_ms(&leader.machine, &coordinator.machine, 100..=100);
        let recreate_collection = async {
            sleep(Duration::from_millis(50)).await;
            coordinator.machine.pause_process();
            network.reset_connections(&leader.machine, &coordinator.machine);
            network.block_link(&coordinator.machine, &leader.machine);
            assert_eq!(workload.retrieve_keys(leader, &[0]).await.unwrap().len(), 1);
            workload.delete_collection(leader, &[0]).await.unwrap();
            let request = liveshard_fault_tests::create_collection_request(1, 3);
            leader
                .run_request(|node| async move { node.create_collection(NAME, request).await })
                .await
                .unwrap();
            network.heal_partitions();
            coordinator.machine.resume_process();
        };
        let (result, ()) = tokio::join!(
            workload.write_keys(coordinator, &[0], Write::Upsert(1)),
            recreate_collection
        );
        assert!(
            matches!(result, Err(Error::UnknownOutcome(_))),
            "{result:?}"
        );
        assert_eq!(workload.retrieve_keys(leader, &[0]).await.unwrap(), []);
    });
}

#[test]
fn trash_is_emptied_after_a_cancelled_move_and_a_long_disk_error() {
    run_simulation(1, async |simulation| {
        let machine = simulation.add_node("host");
        let (runtime, disk, path) = (machine.get_runtime(), machine.get_disk(), Path::new("file"));
        runtime
            .get_disk()
            .write_atomically(path, "content".into())
            .await
            .unwrap();
        disk.hold_operation(DiskOperation::Sync);
        timeout(
            Duration::from_secs(1),
            runtime.get_reclaimer().move_to_trash(path),
        )
        .await
        .unwrap_err();
        disk.set_failure_probability(DiskOperation::Metadata, 1.0);
        disk.release_operations();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(disk.list_files("trash").len(), 1);
        disk.set_failure_probability(DiskOperation::Metadata, 0.0);
        wait_until(RECOVERY_TIMEOUT, || disk.list_files("trash").is_empty()).await;
    });
}
