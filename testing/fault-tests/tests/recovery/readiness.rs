//! Load balancers and rolling restarts can rely on a node's readiness.

use std::time::Duration;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT, checkers::check_service_returns};
use liveshard_model::Service;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{corruption::corrupt_files_with_magic, old_disk::write_key, *};

/// Longer than the 30 s for which release 0.1.0 waited.
const FAULT_DURATION: Duration = Duration::from_secs(55);

async fn start_cluster(simulation: &Simulation, host_count: usize) -> TestCluster {
    TestCluster::start_with_options(simulation, host_count, |options| {
        options.cluster.policy.rebuild_delay = Duration::from_hours(1);
    })
    .await
}

#[track_caller]
fn assert_not_ready(host: &Host, expected_text: &str) {
    let reason = host.get_node().check_readiness().unwrap_err();
    assert!(reason.contains(expected_text), "{reason}");
}

async fn wait_until_ready(hosts: &[Host]) {
    wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
}

#[test]
fn isolated_node_is_not_ready() {
    run_seeds(async |simulation| {
        let hosts = start_cluster(&simulation, 3).await.list_hosts();
        simulation.get_network().isolate_nodes([&hosts[0].machine]);
        sleep(GUARANTEE_TIMEOUT).await;
        assert_not_ready(&hosts[0], "majority");
        assert!(hosts[1..].iter().all(Host::is_ready));
        simulation.get_network().heal_partitions();
        wait_until_ready(&hosts).await;
    });
}

#[test]
fn rolling_restart_waits_for_slow_loads() {
    for replication_factor in [1, 3] {
        run_seeds(async |simulation| {
            let cluster = start_cluster(&simulation, 3).await;
            let workload = load_collection(&cluster, replication_factor).await;
            for host in cluster.list_first_shard_hosts(NAME) {
                let load = host
                    .machine
                    .get_failpoints()
                    .hold_failpoint("transfer.open_replica");
                host.restart_process();
                sleep(FAULT_DURATION).await;
                assert_not_ready(&host, "loading its replicas");
                if replication_factor == 3 {
                    write_key(&workload, &host).await;
                }
                drop(load);
                wait_until_ready(&[host]).await;
            }
            finish_without_errors(&workload).await;
        });
    }
}

#[test]
fn node_is_not_ready_while_it_reinstalls_a_replica_of_an_available_shard() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        let host = cluster.get_host(0);
        let install = host
            .machine
            .get_failpoints()
            .hold_failpoint("transfer.fetch_manifest");
        restart_with_corrupt_replicas(&host).await;
        sleep(FAULT_DURATION).await;
        assert_not_ready(&host, "catching up");
        drop(install);
        wait_until_ready(&[host]).await;
    });
}

async fn restart_with_corrupt_replicas(host: &Host) {
    let node = host.get_node();
    let checkpoint = async move { node.prepare_shutdown().await };
    host.machine.run_task(checkpoint).await;
    host.machine.kill_process();
    let disk = host.machine.get_disk();
    for path in disk.list_files("replicas") {
        if path.ends_with("manifest") {
            disk.flip_bit(path, 20);
        }
    }
    host.restart_process();
}

#[test]
fn only_replica_that_cannot_be_opened_leaves_its_node_ready() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 1).await;
        load_collection(&cluster, 1).await;
        restart_with_corrupt_replicas(&cluster.get_host(0)).await;
        wait_until_ready(&cluster.list_hosts()).await;
        assert!(
            cluster
                .get_host(0)
                .find_replica(get_global_shard_id(&cluster))
                .is_none()
        );
    });
}

#[test]
fn shard_without_a_majority_leaves_the_remaining_nodes_ready() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 5).await;
        load_collection(&cluster, 3).await;
        let holders = cluster.list_first_shard_hosts(NAME);
        holders[1..]
            .iter()
            .for_each(|host| host.machine.cut_power());
        sleep(FAULT_DURATION).await;
        assert!(cluster.list_running_hosts().iter().all(Host::is_ready));
        holders[0].restart_process();
        wait_until_ready(&cluster.list_running_hosts()).await;
    });
}

/// Cuts the power of all hosts, and restarts all but `dead_host`.
async fn reboot_cluster_without(cluster: &TestCluster, dead_host: &Host) {
    let hosts = cluster.list_hosts();
    hosts.iter().for_each(|host| host.machine.cut_power());
    let survivors = hosts.iter().filter(|host| host.index != dead_host.index);
    survivors.for_each(Host::restart_process);
    sleep(FAULT_DURATION).await;
}

#[test]
fn node_with_an_unconfirmed_disk_is_not_ready() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        reboot_cluster_without(&cluster, &cluster.get_host(2)).await;
        for host in cluster.list_running_hosts() {
            assert_not_ready(&host, "disk is current");
        }
        cluster.get_host(2).restart_process();
        wait_until_ready(&cluster.list_hosts()).await;
    });
}

#[test]
fn one_shard_that_waits_on_all_nodes_leaves_them_ready() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let new_host = cluster.add_host();
        new_host.restart_process();
        wait_until_ready(&cluster.list_hosts()).await;
        sleep(GUARANTEE_TIMEOUT).await;
        let other_workload = Workload::create_collection(&cluster, "other", 1, 4).await;
        write_key(&other_workload, &new_host).await;
        sleep(GUARANTEE_TIMEOUT).await;
        reboot_cluster_without(&cluster, &new_host).await;
        for host in cluster.list_running_hosts() {
            assert_eq!(host.get_node().check_readiness(), Ok(()));
            write_key(&workload, &host).await;
            assert!(other_workload.retrieve_keys(&host, &[0]).await.is_err());
        }
    });
}

#[test]
fn node_that_lost_its_disk_is_ready_once_the_next_one_may_stop() {
    for (has_collection, failpoint) in [
        (false, "cluster.fetch_checkpoint"),
        (true, "transfer.fetch_manifest"),
    ] {
        run_seeds(async |simulation| {
            let cluster = start_cluster(&simulation, 3).await;
            let (emptied, next) = (cluster.get_host(0), cluster.get_host(1));
            if has_collection {
                load_collection(&cluster, 3).await;
            }
            let copy = emptied.machine.get_failpoints().hold_failpoint(failpoint);
            emptied.restart_with_empty_disk();
            for _ in 0..2 {
                sleep(FAULT_DURATION).await;
                assert_not_ready(&emptied, "removed node");
                emptied.restart_process();
            }
            drop(copy);
            wait_until_ready(std::slice::from_ref(&emptied)).await;
            next.machine.kill_process();
            sleep(GUARANTEE_TIMEOUT).await;
            let workload = match has_collection {
                false => Workload::create_collection(&cluster, NAME, 1, 1).await,
                true => Workload::new(&cluster, NAME),
            };
            write_key(&workload, &emptied).await;
        });
    }
}

#[test]
fn node_that_lost_its_disk_does_not_wait_for_a_rebuild_without_a_majority() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 5).await;
        load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let _copies =
            Vec::from_iter((cluster.list_hosts().iter()).map(|host| {
                (host.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest")
            }));
        hosts[0].restart_with_empty_disk();
        sleep(FAULT_DURATION).await;
        assert_not_ready(&hosts[0], "removed node");
        hosts[1].machine.kill_process();
        wait_until_ready(&hosts[..1]).await;
    });
}

#[test]
fn node_that_lost_its_disk_stops_waiting_for_a_repeatedly_aborted_rebuild() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        sleep(FAULT_DURATION).await;
        let hosts = cluster.list_hosts();
        for host in &hosts[1..] {
            corrupt_files_with_magic(host, b"LSRECORD");
        }
        let (emptied, lost_id) = (&hosts[0], hosts[0].get_node_id());
        let load_shard = || cluster.get_collection(NAME).shards[0].clone();
        let find_transfer_id = || load_shard().transfer.as_ref().map(|transfer| transfer.id);
        emptied.restart_with_empty_disk();
        wait_until(RECOVERY_TIMEOUT, || find_transfer_id().is_some()).await;
        let first_id = find_transfer_id();
        wait_until(RECOVERY_TIMEOUT, || find_transfer_id() > first_id).await;

        // One abort does not end the wait.
        let copy = (emptied.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        sleep(FAULT_DURATION).await;
        assert_not_ready(emptied, "removed node");
        drop(copy);
        wait_until_ready(&hosts).await;
        assert!(load_shard().find_replica(lost_id).is_some());
        write_key(&workload, emptied).await;
    });
}

#[test]
fn collection_that_is_created_during_a_restart_tolerates_the_next_one() {
    run_seeds(async |simulation| {
        let cluster = start_cluster(&simulation, 3).await;
        let (stopped, next) = (cluster.get_host(2), cluster.get_host(1));
        let failpoints = stopped.machine.get_failpoints();
        let _copy = failpoints.hold_failpoint("transfer.start_learner");
        stopped.machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let workload = Workload::create_collection(&cluster, NAME, 2, 3).await;
        write_key(&workload, &next).await;
        stopped.restart_process();
        wait_until_ready(std::slice::from_ref(&stopped)).await;
        next.machine.kill_process();
        check_service_returns(&workload, &stopped).await;
        next.restart_with_empty_disk();
        workload.finish_and_check().await;
    });
}
