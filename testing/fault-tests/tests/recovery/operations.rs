//! Maintenance mode and the fill of new nodes.

use liveshard_fault_tests::{REBUILD_DELAY, RECOVERY_TIMEOUT, TestCluster, Workload};
use liveshard_model::{ClusterOperation, OperatorService, Service, ShardId, ShardOperation};
use liveshard_simulator::{Simulation, wait_until};
use tokio::time::sleep;

use crate::{
    NAME, STATIC_POINT_COUNT, finish_without_errors, load_collection, run_seeds,
    transfer_progress::run_operation,
};

/// Returns whether a replica copies a checkpoint after a long downtime with many writes.
async fn reboot_node(simulation: Simulation, host_count: usize, uses_maintenance: bool) -> bool {
    let cluster = TestCluster::start(&simulation, host_count).await;
    let workload = load_collection(&cluster, 3).await;
    let host = cluster.list_first_shard_hosts(NAME).remove(0);
    let (node_id, replicas) = (
        host.get_node_id(),
        cluster.get_collection(NAME).shards[0].replicas.clone(),
    );
    if uses_maintenance {
        cluster
            .retry_request(|node| async move {
                let operation = ClusterOperation::StartMaintenance {
                    peer_ids: [node_id].into(),
                    max_downtime_seconds: 3600,
                };
                node.run_operation(operation, false).await
            })
            .await;
    }
    host.machine.cut_power();
    for _ in 0..5 {
        workload.load_static_points(STATIC_POINT_COUNT).await;
        sleep(REBUILD_DELAY).await;
    }
    host.restart_process();
    let installs = host
        .machine
        .get_failpoints()
        .count_hits("transfer.fetch_manifest");
    workload.finish_and_check().await;
    assert_eq!(cluster.get_collection(NAME).shards[0].replicas, replicas);
    installs.get_hit_count() > 0
}

#[test]
fn reboot_during_maintenance_copies_no_shard() {
    run_seeds(async |simulation| assert!(!reboot_node(simulation, 4, true).await));
}

#[test]
fn reboot_during_maintenance_copies_no_shard_after_a_move_of_the_leader() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let is_spare = |index: &usize| hosts.iter().all(|host| host.index != *index);
        let to_node_id = cluster
            .get_host((0..4).find(is_spare).unwrap())
            .get_node_id();
        let maintenance = ClusterOperation::StartMaintenance {
            peer_ids: [hosts[2].get_node_id()].into(),
            max_downtime_seconds: 3600,
        };
        run_operation(&hosts[1], maintenance).await;
        hosts[2].machine.kill_process();
        workload.load_static_points(STATIC_POINT_COUNT).await;
        let operation = ShardOperation::Move {
            from_node_id: hosts[0].get_node_id(),
            to_node_id,
        };
        let request = hosts[1]
            .run_request(async move |node| node.change_shard(NAME, ShardId(0), operation).await);
        request.await.unwrap();
        // Exceeds the delay after which leadership returns to the preferred replica.
        sleep(10 * REBUILD_DELAY).await;
        assert_eq!(
            cluster.list_first_shard_hosts(NAME)[0].get_node_id(),
            to_node_id
        );

        hosts[2].restart_process();
        let installs = (hosts[2].machine.get_failpoints()).count_hits("transfer.fetch_manifest");
        workload.finish_and_check().await;
        assert_eq!(installs.get_hit_count(), 0);
        let target = cluster.find_host(to_node_id).unwrap();
        let replica = target
            .find_replica(crate::get_global_shard_id(&cluster))
            .unwrap();
        wait_until(RECOVERY_TIMEOUT, || {
            replica.get_group().get_status().is_leader
        })
        .await;
    });
}

#[test]
fn same_reboot_without_maintenance_copies_the_shard() {
    run_seeds(async |simulation| assert!(reboot_node(simulation, 3, false).await));
}

#[test]
fn new_nodes_are_filled_under_load_without_a_failed_request() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, NAME, 4, 3).await;
        workload.load_static_points(STATIC_POINT_COUNT).await;
        let new_hosts = [(); 3].map(|()| cluster.add_host());
        new_hosts.iter().for_each(|host| host.restart_process());
        wait_until(RECOVERY_TIMEOUT, || {
            new_hosts.iter().all(|host| host.is_ready())
        })
        .await;
        workload.take_statistics();
        workload.start_clients(2);
        wait_until(RECOVERY_TIMEOUT, || {
            let map = cluster.load_latest_map();
            (map.nodes.values())
                .all(|node| !node.is_fill_pending && map.iter_node_members(node.id).count() == 2)
        })
        .await;
        finish_without_errors(&workload).await;
    });
}

#[test]
fn drain_plan_has_the_size_of_a_shard_without_a_checkpoint() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let _manifests: Vec<_> = (cluster.list_hosts().iter())
            .map(|host| {
                host.machine
                    .get_failpoints()
                    .hold_failpoint("storage.manifest")
            })
            .collect();
        load_collection(&cluster, 3).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        let operation = ClusterOperation::Drain {
            peer_ids: [host.get_node_id()].into(),
        };
        let plan =
            host.run_request(|node| async move { node.run_operation(operation, true).await });
        let vector_bytes = STATIC_POINT_COUNT * 8 * size_of::<f32>() as u64;
        assert!(plan.await.unwrap().transfers[0].total_bytes >= vector_bytes);
    });
}
