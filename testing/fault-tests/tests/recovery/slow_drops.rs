//! A drop that waits for the verification of its kept replicas delays no more urgent change.

use std::time::Duration;

use liveshard_fault_tests::{REBUILD_DELAY, RECOVERY_TIMEOUT};
use liveshard_model::{NodeId, Service, ShardId, ShardOperation};
use liveshard_runtime::Failpoint;
use liveshard_shard_map::Transfer;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{transfer_progress::set_throttle, *};

const REBUILD_START_TIMEOUT: Duration = REBUILD_DELAY.saturating_mul(3);

/// The verification outlasts each test until `finish_with_replica_count` releases its failpoints.
async fn start_cluster_with_held_verification(
    simulation: &Simulation,
    replication_factor: u32,
) -> (TestCluster, Workload, Vec<Failpoint>) {
    let cluster = TestCluster::start(simulation, replication_factor as usize + 1).await;
    let workload = load_collection(&cluster, replication_factor).await;
    sleep(Duration::from_secs(8)).await;
    let failpoints = Vec::from_iter(cluster.list_hosts().iter().map(|host| {
        (host.machine.get_failpoints()).hold_failpoint("transfer.verify_kept_replica")
    }));
    (cluster, workload, failpoints)
}

fn find_transfer(cluster: &TestCluster) -> Option<Transfer> {
    cluster.get_collection(NAME).shards[0].transfer.clone()
}

/// Returns the id of the dropped replica's node.
async fn wait_for_slow_drop(cluster: &TestCluster) -> NodeId {
    wait_until(RECOVERY_TIMEOUT, || find_transfer(cluster).is_some()).await;
    sleep(Duration::from_secs(2)).await;
    let transfer = find_transfer(cluster).unwrap();
    assert!(transfer.is_running() && transfer.added.is_none());
    transfer.removed.unwrap().node_id
}

/// Kills a replica's node other than `dropped_id`, if possible no metadata voter, and returns its id.
fn kill_kept_replica(cluster: &TestCluster, dropped_id: Option<NodeId>) -> NodeId {
    let map = cluster.load_latest_map();
    let is_voter = |id| (map.metadata_group.voters.iter()).any(|voter| voter.node_id == id);
    let node_id = (cluster.get_collection(NAME).shards[0]
        .list_node_ids()
        .into_iter())
    .filter(|&id| Some(id) != dropped_id && cluster.find_host(id).is_some())
    .min_by_key(|&id| is_voter(id))
    .unwrap();
    cluster.find_host(node_id).unwrap().machine.kill_process();
    node_id
}

async fn wait_for_transfer(cluster: &TestCluster, is_expected: impl Fn(Transfer) -> bool) {
    wait_until(REBUILD_START_TIMEOUT, || {
        find_transfer(cluster).is_some_and(&is_expected)
    })
    .await;
}

async fn finish_with_replica_count(
    cluster: &TestCluster,
    workload: &Workload,
    failpoints: Vec<Failpoint>,
    expected_count: usize,
) {
    drop(failpoints);
    wait_until(RECOVERY_TIMEOUT, || {
        let shard = &cluster.get_collection(NAME).shards[0];
        shard.transfer.is_none()
            && shard.replicas.len() == expected_count
            && (shard.replicas.iter()).all(|replica| cluster.find_host(replica.node_id).is_some())
    })
    .await;
    workload.finish_and_check().await;
}

#[test]
fn transfer_throttle_does_not_slow_a_drop() {
    run_seeds(async |simulation| {
        let (cluster, workload, failpoints) =
            start_cluster_with_held_verification(&simulation, 3).await;
        set_throttle(&cluster.get_host(0), 10).await;
        cluster.set_replication_factor(NAME, 2).await;
        wait_for_slow_drop(&cluster).await;
        finish_with_replica_count(&cluster, &workload, failpoints, 2).await;
    });
}

#[test]
fn dead_replica_is_dropped_instead_of_a_live_one() {
    run_seeds(async |simulation| {
        let (cluster, workload, failpoints) =
            start_cluster_with_held_verification(&simulation, 4).await;
        cluster.set_replication_factor(NAME, 3).await;
        let dropped_id = wait_for_slow_drop(&cluster).await;
        let dead_id = kill_kept_replica(&cluster, Some(dropped_id));
        wait_for_transfer(&cluster, |transfer| {
            transfer.to_request().removed_node_id == Some(dead_id)
        })
        .await;
        finish_with_replica_count(&cluster, &workload, failpoints, 3).await;
        assert!((cluster.get_collection(NAME).shards[0].find_replica(dropped_id)).is_some());
    });
}

#[test]
fn rebuild_aborts_the_drop_of_an_operator() {
    run_seeds(async |simulation| {
        let (cluster, workload, failpoints) =
            start_cluster_with_held_verification(&simulation, 4).await;
        let host = &cluster.list_first_shard_hosts(NAME)[1];
        let node_id = host.get_node_id();
        let replica_drop = host.run_request(async move |node| {
            let operation = ShardOperation::DropReplica { node_id };
            node.change_shard(NAME, ShardId(0), operation).await
        });
        let rebuild = async {
            wait_for_slow_drop(&cluster).await;
            kill_kept_replica(&cluster, Some(node_id));
            wait_for_transfer(&cluster, |transfer| transfer.added.is_some()).await;
        };
        assert!(tokio::join!(replica_drop, rebuild).0.is_err());
        finish_with_replica_count(&cluster, &workload, failpoints, 4).await;
    });
}

#[test]
fn rebuild_aborts_the_drop_of_another_dead_replica() {
    run_seeds(async |simulation| {
        let (cluster, workload, failpoints) =
            start_cluster_with_held_verification(&simulation, 5).await;
        let dead_id = kill_kept_replica(&cluster, None);
        sleep(Duration::from_secs(2)).await;
        cluster.set_replication_factor(NAME, 4).await;
        assert_eq!(wait_for_slow_drop(&cluster).await, dead_id);
        sleep(REBUILD_DELAY * 2).await;
        kill_kept_replica(&cluster, Some(dead_id));
        wait_for_transfer(&cluster, |transfer| transfer.added.is_some()).await;
        finish_with_replica_count(&cluster, &workload, failpoints, 4).await;
    });
}

#[test]
fn higher_replication_factor_aborts_only_a_drop_that_it_makes_obsolete() {
    run_seeds(async |simulation| {
        let (cluster, workload, failpoints) =
            start_cluster_with_held_verification(&simulation, 3).await;
        let list_replicas = || cluster.get_collection(NAME).shards[0].replicas.clone();
        let replicas = list_replicas();
        cluster.set_replication_factor(NAME, 1).await;
        wait_for_slow_drop(&cluster).await;
        let transfer = find_transfer(&cluster);
        cluster.set_replication_factor(NAME, 2).await;
        assert_eq!(find_transfer(&cluster), transfer);
        cluster.set_replication_factor(NAME, 3).await;
        wait_until(REBUILD_START_TIMEOUT, || find_transfer(&cluster).is_none()).await;
        finish_with_replica_count(&cluster, &workload, failpoints, 3).await;
        assert_eq!(list_replicas(), replicas);
    });
}
