//! A node restarts while another voter is unreachable (G8).

use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, REBUILD_DELAY, RECOVERY_TIMEOUT, checkers::LogMonitor,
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
async fn roll_back_beside_dead_witness(
    simulation: &Simulation,
    stop_host: fn(&SimulatedNode),
) -> (Workload, LogMonitor, [Host; 3]) {
    let (cluster, workload, [witness, old, lagging]) = start_cluster(simulation).await;
    let (monitor, network) = (LogMonitor::start(&cluster), simulation.get_network());
    network.isolate_nodes([&lagging.machine]);
    sleep(GUARANTEE_TIMEOUT).await;
    let image = old.machine.get_disk().save_image();
    write_key(&workload, &witness).await;

    witness.machine.cut_power();
    monitor.record_disk_loss(old.get_node_id());
    stop_host(&old.machine);
    old.machine.get_disk().restore_image(&image);
    network.reset_connections(&old.machine, &lagging.machine);
    network.heal_partitions();
    old.restart_process();
    assert_remains_unavailable(&workload, [&old, &lagging]).await;
    (workload, monitor, [witness, old, lagging])
}

#[test]
fn old_disk_loses_no_write_while_its_only_witness_is_unreachable() {
    for stop_host in [SimulatedNode::kill_process, SimulatedNode::cut_power] {
        run_seeds(async |simulation| {
            let (workload, _monitor, [witness, ..]) =
                roll_back_beside_dead_witness(&simulation, stop_host).await;
            witness.restart_process();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn old_disk_loses_no_write_while_its_only_witness_opens_the_replica() {
    run_seeds(async |simulation| {
        let (workload, _monitor, [witness, old, lagging]) =
            roll_back_beside_dead_witness(&simulation, SimulatedNode::cut_power).await;
        let failpoints = witness.machine.get_failpoints();
        let opening = failpoints.hold_failpoint("transfer.open_replica");
        witness.restart_process();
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

async fn power_off_in_order(host: &Host) {
    host.run_request(|node| async move {
        node.prepare_shutdown().await;
        node.finish_shutdown().await;
        Ok(())
    })
    .await
    .unwrap();
    host.machine.cut_power();
}

#[test]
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
    for is_witness_restarted in [false, true] {
        run_seeds(async |simulation| {
            let (_, workload, [dead, old, lagging]) = start_cluster(&simulation).await;
            dead.machine.cut_power();
            sleep(2 * REBUILD_DELAY).await;
            power_off_in_order(&old).await;
            let image = old.machine.get_disk().save_image();
            lagging.machine.get_disk().hold_all_operations();
            dead.restart_process();
            old.restart_process();
            sleep(REBUILD_DELAY).await;
            write_key(&workload, &old).await;

            dead.machine.cut_power();
            old.machine.cut_power();
            if is_witness_restarted {
                lagging.restart_process();
            }
            lagging.machine.get_disk().release_operations();
            old.machine.get_disk().restore_image(&image);
            old.restart_process();
            assert_remains_unavailable(&workload, [&old, &lagging]).await;
            dead.restart_process();
            workload.finish_and_check().await;
        });
    }
}
