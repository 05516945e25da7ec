//! A node whose own links have failed gives up no node that runs.

use std::time::Duration;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, LinkFailure};
use liveshard_model::Service;
use tokio::time::sleep;

use super::{
    majority_loss::{recover_metadata, recover_shard},
    removals::request_move,
    *,
};

#[test]
fn forced_removal_at_the_end_of_a_partition_keeps_the_last_copy() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 1).await;
        let node_id = cluster.list_first_shard_hosts(NAME)[0].get_node_id();
        let coordinator = removals::list_free_hosts(&cluster).remove(0);
        simulation
            .get_network()
            .isolate_nodes([&coordinator.machine]);
        sleep(GUARANTEE_TIMEOUT).await;
        let removal =
            coordinator.run_request(async move |node| node.remove_node(node_id, true).await);
        let heal = async {
            sleep(Duration::from_millis(100)).await;
            simulation.get_network().heal_partitions();
        };
        tokio::join!(removal, heal).0.unwrap_err();
        sleep(GUARANTEE_TIMEOUT).await;
        assert!(cluster.load_latest_map().is_staying(node_id));
        workload.finish_and_check().await;
    });
}

#[test]
fn shard_recovery_removes_no_node_that_a_metadata_voter_reaches() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let workload = load_collection(&cluster, 1).await;
        let (coordinator, holder) = (cluster.get_host(1), cluster.get_host(3));
        request_move(&cluster.list_first_shard_hosts(NAME)[0], &holder).await;
        cluster.wait_for_convergence().await;
        let _relay_checks =
            Vec::from_iter((cluster.list_hosts().iter()).map(|host| {
                (host.machine.get_failpoints()).hold_failpoint("transport.check_link")
            }));
        let recovery = async {
            sleep(2 * GUARANTEE_TIMEOUT).await;
            assert_error_contains(recover_shard(&coordinator, true).await, "is running");
        };
        (cluster.fail_link(
            &coordinator,
            &holder,
            LinkFailure::DroppedBothWays,
            recovery,
        ))
        .await;
        workload.finish_and_check().await;
    });
}

#[test]
fn metadata_recovery_removes_no_node_that_returns_during_the_inspection() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, coordinator) = (load_collection(&cluster, 3).await, cluster.get_host(1));
        simulation
            .get_network()
            .isolate_nodes([&coordinator.machine]);
        sleep(GUARANTEE_TIMEOUT).await;
        let disk = coordinator.machine.get_disk();
        disk.hold_all_operations();
        let heal = async {
            sleep(GUARANTEE_TIMEOUT).await;
            simulation.get_network().heal_partitions();
            disk.release_operations();
        };
        let (result, ()) = tokio::join!(recover_metadata(&coordinator, true), heal);
        assert_error_contains(result, "is running");
        workload.finish_and_check().await;
    });
}
