//! A node restarts while another voter is unreachable (G8).

use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT,
    checkers::{LogMonitor, check_service_returns},
};
use liveshard_history::Write;
use liveshard_model::{Error, Service};
use liveshard_simulator::SimulatedNode;
use tokio::time::sleep;

use super::*;

async fn start_cluster(simulation: &Simulation) -> (TestCluster, Workload, [Host; 3]) {
    let cluster = TestCluster::start(simulation, 3).await;
    let workload = load_collection(&cluster, 3).await;
    sleep(GUARANTEE_TIMEOUT).await;
    let hosts = [0, 1, 2].map(|index| cluster.get_host(index));
    (cluster, workload, hosts)
}

pub(super) async fn assert_remains_unavailable<const N: usize>(
    workload: &Workload,
    hosts: [&Host; N],
) {
    sleep(RECOVERY_TIMEOUT).await;
    for host in hosts {
        let result = workload.count_keys(host, None).await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    }
}

pub(super) async fn write_key(workload: &Workload, host: &Host) {
    let write = Write::Upsert(workload.allocate_write_id());
    workload.write_keys(host, &[0], write).await.unwrap();
}

/// Returns a dead host, a rebooted host that waits for it, and a host without faults.
async fn reboot_beside_dead_host(simulation: &Simulation) -> (Workload, [Host; 3]) {
    let (_, workload, [dead, rebooted, intact]) = start_cluster(simulation).await;
    dead.machine.cut_power();
    rebooted.machine.cut_power();
    rebooted.restart_process();
    assert_remains_unavailable(&workload, [&rebooted, &intact]).await;
    (workload, [dead, rebooted, intact])
}

/// Returns a dead host with the only copy of a write, a host that forgot it, and one that missed it.
async fn roll_back_beside_dead_observer(
    simulation: &Simulation,
    stop_host: fn(&SimulatedNode),
) -> (Workload, LogMonitor, [Host; 3]) {
    let (cluster, workload, hosts) = start_cluster(simulation).await;
    let monitor = roll_back_write(&cluster, &workload, &hosts, stop_host).await;
    (workload, monitor, hosts)
}

async fn roll_back_write(
    cluster: &TestCluster,
    workload: &Workload,
    [observer, old, lagging]: &[Host; 3],
    stop_host: fn(&SimulatedNode),
) -> LogMonitor {
    let (monitor, network) = (LogMonitor::start(cluster), cluster.simulation.get_network());
    network.isolate_nodes([&lagging.machine]);
    sleep(GUARANTEE_TIMEOUT).await;
    let image = old.machine.get_disk().save_image();
    write_key(workload, observer).await;

    observer.machine.cut_power();
    monitor.record_disk_loss(old.get_node_id());
    stop_host(&old.machine);
    old.machine.get_disk().restore_image(&image);
    network.reset_connections(&old.machine, &lagging.machine);
    network.heal_partitions();
    old.restart_process();
    assert_remains_unavailable(workload, [old, lagging]).await;
    monitor
}

#[test]
fn old_disk_loses_no_write_while_its_only_observer_is_unreachable() {
    for stop_host in [SimulatedNode::kill_process, SimulatedNode::cut_power] {
        run_seeds(async |simulation| {
            let (workload, _monitor, [observer, ..]) =
                roll_back_beside_dead_observer(&simulation, stop_host).await;
            observer.restart_process();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn old_disk_loses_no_write_while_its_only_observer_opens_the_replica() {
    run_seeds(async |simulation| {
        let (workload, _monitor, [observer, old, lagging]) =
            roll_back_beside_dead_observer(&simulation, SimulatedNode::cut_power).await;
        let failpoints = observer.machine.get_failpoints();
        let opening = failpoints.hold_failpoint("transfer.open_replica");
        observer.restart_process();
        assert_remains_unavailable(&workload, [&old, &lagging]).await;
        drop(opening);
        workload.finish_and_check().await;
    });
}

#[test]
fn restarted_process_serves_at_once_beside_a_dead_host() {
    run_seeds(async |simulation| {
        let (_, workload, [dead, restarted, _]) = start_cluster(&simulation).await;
        dead.machine.cut_power();
        restarted.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let write = tokio::time::timeout(GUARANTEE_TIMEOUT, write_key(&workload, &restarted));
        write.await.unwrap();
        dead.restart_process();
        finish_without_errors(&workload).await;
    });
}

#[test]
fn rebooted_host_continues_once_an_empty_node_replaces_the_dead_one() {
    run_seeds(async |simulation| {
        let (workload, [dead, ..]) = reboot_beside_dead_host(&simulation).await;
        dead.restart_with_empty_disk();
        workload.finish_and_check().await;
    });
}

#[test]
fn rebooted_host_continues_once_the_operator_removes_the_dead_one() {
    for coordinator_index in [1, 2] {
        run_seeds(async |simulation| {
            let (workload, hosts) = reboot_beside_dead_host(&simulation).await;
            let node_id = hosts[0].get_node_id();
            hosts[coordinator_index]
                .run_request(|node| async move { node.remove_node(node_id, true).await })
                .await
                .unwrap();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn rebooted_host_continues_if_its_disk_is_assumed_to_be_current() {
    run_seeds(async |simulation| {
        let (workload, [dead, rebooted, _]) = reboot_beside_dead_host(&simulation).await;
        rebooted.update_options(|options| options.replication.assumes_current_disk = true);
        rebooted.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        write_key(&workload, &rebooted).await;
        dead.restart_process();
        workload.finish_and_check().await;
    });
}

pub(super) async fn power_off_in_order(host: &Host) {
    host.shut_down_node().await.unwrap();
    host.machine.cut_power();
}

/// A known issue; see `journal/bugs/rollback-detection/removed-witness-of-three.md`.
#[test]
#[should_panic(expected = "the replica is not the leader")]
fn hosts_reboot_in_order_beside_a_dead_one() {
    run_seeds(async |simulation| {
        let (_, workload, [dead, first, second]) = start_cluster(&simulation).await;
        dead.machine.cut_power();
        sleep(2 * REBUILD_DELAY).await;
        for host in [&first, &second] {
            power_off_in_order(host).await;
            host.restart_process();
            sleep(GUARANTEE_TIMEOUT).await;
            write_key(&workload, host).await;
        }
        dead.restart_process();
        finish_without_errors(&workload).await;
    });
}

#[test]
fn image_from_an_orderly_shutdown_is_not_accepted_twice() {
    for is_observer_restarted in [false, true] {
        run_seeds(async |simulation| {
            let (_, workload, [dead, old, lagging]) = start_cluster(&simulation).await;
            dead.machine.cut_power();
            sleep(2 * REBUILD_DELAY).await;
            power_off_in_order(&old).await;
            let image = old.machine.get_disk().save_image();
            let saves =
                (lagging.machine.get_failpoints()).hold_failpoint("replication.save_watermarks");
            dead.restart_process();
            old.restart_process();
            sleep(REBUILD_DELAY).await;
            lagging.machine.get_disk().hold_all_operations();
            sleep(REBUILD_DELAY).await;
            write_key(&workload, &old).await;

            dead.machine.cut_power();
            old.machine.cut_power();
            if is_observer_restarted {
                lagging.restart_process();
            }
            drop(saves);
            lagging.machine.get_disk().release_operations();
            old.machine.get_disk().restore_image(&image);
            old.restart_process();
            assert_remains_unavailable(&workload, [&old, &lagging]).await;
            dead.restart_process();
            workload.finish_and_check().await;
        });
    }
}

pub(super) fn corrupt_replica_files(host: &Host) {
    let disk = host.machine.get_disk();
    for path in disk.list_files("replicas") {
        disk.flip_bit(path, 20);
    }
}

#[test]
fn old_disk_loses_no_write_while_its_only_observer_cannot_open_the_replica() {
    run_seeds(async |simulation| {
        let (workload, _monitor, [observer, old, lagging]) =
            roll_back_beside_dead_observer(&simulation, SimulatedNode::cut_power).await;
        let installs =
            (observer.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        corrupt_replica_files(&observer);
        observer.restart_process();
        assert_remains_unavailable(&workload, [&old, &lagging]).await;
        drop(installs);
        workload.finish_and_check().await;
    });
}

#[test]
fn rebooted_host_continues_if_a_replica_that_cannot_open_has_no_newer_entry() {
    run_seeds(async |simulation| {
        let (workload, [corrupt, rebooted, _]) = reboot_beside_dead_host(&simulation).await;
        let installs = (corrupt.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        corrupt_replica_files(&corrupt);
        corrupt.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        write_key(&workload, &rebooted).await;
        drop(installs);
        workload.finish_and_check().await;
    });
}

#[test]
fn refused_join_does_not_end_the_wait_for_its_predecessor() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation).await;
        Workload::create_collection(&cluster, "unreplicated", 3, 1).await;
        let _monitor = roll_back_write(&cluster, &workload, &hosts, SimulatedNode::cut_power).await;
        let [observer, old, lagging] = &hosts;
        let image = observer.machine.get_disk().save_image();
        observer.restart_with_empty_disk();
        assert_remains_unavailable(&workload, [old, lagging]).await;
        observer.machine.cut_power();
        observer.machine.get_disk().restore_image(&image);
        observer.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn refused_removal_does_not_end_the_wait_for_the_node() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_cluster(&simulation).await;
        Workload::create_collection(&cluster, "unreplicated", 3, 1).await;
        let _monitor = roll_back_write(&cluster, &workload, &hosts, SimulatedNode::cut_power).await;
        let ([observer, old, lagging], network) = (&hosts, simulation.get_network());
        let node_id = observer.get_node_id();
        let opening = (observer.machine.get_failpoints()).hold_failpoint("transfer.open_replica");
        observer.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        network.block_link(&observer.machine, &old.machine);
        sleep(GUARANTEE_TIMEOUT).await;
        let removal =
            lagging.run_request(|node| async move { node.remove_node(node_id, true).await });
        assert_error_contains(removal.await, "would lose its majority");
        assert_remains_unavailable(&workload, [old, lagging]).await;
        drop(opening);
        network.heal_partitions();
        workload.finish_and_check().await;
    });
}

#[test]
fn recovery_ends_the_wait_for_a_node_whose_successor_is_refused() {
    run_seeds(async |simulation| {
        let (cluster, workload, [emptied, rebooted, intact]) = start_cluster(&simulation).await;
        Workload::create_collection(&cluster, "unreplicated", 3, 1).await;
        let node_id = emptied.get_node_id();
        emptied.restart_with_empty_disk();
        sleep(GUARANTEE_TIMEOUT).await;
        rebooted.machine.cut_power();
        rebooted.restart_process();
        assert_remains_unavailable(&workload, [&rebooted, &intact]).await;
        let removal = intact
            .run_request(|node| async move { node.recover_without_node(node_id, true).await });
        removal.await.unwrap();
        write_key(&workload, &rebooted).await;
    });
}

#[test]
fn metadata_voter_without_a_log_blocks_no_start_of_all_nodes() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 2).await;
        let (workload, old) = (load_collection(&cluster, 1).await, cluster.add_host());
        let hold_watermarks = |host: Host| {
            (host.machine.get_failpoints()).hold_failpoint("replication.save_watermarks")
        };
        let _saves = Vec::from_iter(cluster.list_hosts().into_iter().map(hold_watermarks));
        let install = (old.machine.get_failpoints()).hold_failpoint("cluster.fetch_checkpoint");
        old.restart_process();
        install.wait_for_hits(1).await;
        let image = old.machine.get_disk().save_image();
        drop(install);
        cluster.wait_for_convergence().await;

        let hosts = cluster.list_hosts();
        hosts.iter().for_each(|host| host.machine.cut_power());
        old.machine.get_disk().restore_image(&image);
        hosts.iter().for_each(Host::restart_process);
        workload.finish_and_check().await;
    });
}

#[test]
fn restarted_process_serves_replicas_that_it_never_started_beside_a_dead_host() {
    for restart_count in [1, 2] {
        run_seeds(async |simulation| {
            let (cluster, _, [_, dead, restarted]) = start_cluster(&simulation).await;
            let opening =
                (restarted.machine.get_failpoints()).hold_failpoint("transfer.open_replica");
            let workload = Workload::create_collection(&cluster, "created", 1, 3).await;
            opening.wait_for_hits(1).await;
            for _ in 1..restart_count {
                restarted.restart_process();
                sleep(GUARANTEE_TIMEOUT).await;
            }
            restarted.machine.kill_process();
            drop(opening);
            write_key(&workload, &dead).await;
            dead.machine.cut_power();
            restarted.restart_process();
            check_service_returns(&workload, &restarted).await;
            dead.restart_process();
            workload.finish_and_check().await;
        });
    }
}
