//! A rebuild ends although its best targets lack the memory for the replica.

use std::{collections::BTreeSet, time::Duration};

use liveshard_fault_tests::{REBUILD_DELAY, RECOVERY_TIMEOUT};
use liveshard_model::{ClusterVersion, OperatorService};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

/// The estimate of a replica with `POINT_COUNT` points exceeds the memory for replicas in this total.
const SMALL_MEMORY_BYTES: u64 = 64 << 10;
const POINT_COUNT: u64 = 1000;

async fn start_host(cluster: &TestCluster, rack: &str, version: ClusterVersion, is_small: bool) {
    let host = cluster.add_host();
    if is_small {
        host.machine.set_available_memory_bytes(SMALL_MEMORY_BYTES);
    }
    host.update_options(|options| {
        options.cluster.location.rack = rack.to_owned();
        options.cluster.max_cluster_version = version;
    });
    host.restart_process();
    wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
}

/// Adds small hosts to the rack of host 2, which has a replica.
async fn start_cluster(
    simulation: &Simulation,
    version: ClusterVersion,
    small_host_count: usize,
) -> (TestCluster, Workload) {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.cluster.max_cluster_version = version;
    })
    .await;
    let workload = Workload::create_collection(&cluster, NAME, 1, 3).await;
    workload.load_static_points(POINT_COUNT).await;
    for _ in 0..small_host_count {
        start_host(&cluster, "rack2", version, true).await;
    }
    // An idle replica writes a checkpoint, which the estimate is from.
    sleep(Duration::from_secs(15)).await;
    (cluster, workload)
}

/// Returns the number of transfers until the last host has a replica.
async fn count_attempts(cluster: &TestCluster, timeout: Duration) -> usize {
    let target_id = cluster.list_hosts().pop().unwrap().get_node_id();
    let mut transfer_ids = BTreeSet::new();
    wait_until(timeout, || {
        let shard = cluster.get_collection(NAME).shards[0].clone();
        transfer_ids.extend(shard.transfer.as_ref().map(|transfer| transfer.id));
        shard.find_replica(target_id).is_some()
    })
    .await;
    transfer_ids.len()
}

#[test]
fn rebuild_waits_for_a_node_with_memory_and_the_status_says_so() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, ClusterVersion::V5, 2).await;
        cluster.get_host(2).machine.kill_process();
        sleep(2 * REBUILD_DELAY).await;
        let host = cluster.get_host(0);
        let overview = host.run_request(async |node| node.get_overview().await);
        let overview = overview.await.unwrap();
        assert_eq!(overview.transfers, []);
        assert_eq!(
            overview.placement_problems[0].reason,
            "peers [1, 2, 3] already have a replica; peers [4, 5] have too little free memory"
        );

        start_host(&cluster, "rack0", ClusterVersion::V5, false).await;
        assert!(count_attempts(&cluster, RECOVERY_TIMEOUT).await <= 1);
        workload.check_history();
    });
}

/// Nodes report no memory at cluster version 4. One attempt on each takes longer than the longest backoff.
#[test]
fn rebuild_leaves_a_rack_whose_nodes_all_refuse_it() {
    const SMALL_HOST_COUNT: usize = 14;
    run_simulation(0, async |simulation| {
        let (cluster, _) = start_cluster(&simulation, ClusterVersion::V4, SMALL_HOST_COUNT).await;
        start_host(&cluster, "rack0", ClusterVersion::V4, false).await;
        cluster.get_host(2).machine.kill_process();
        let attempt_count = count_attempts(&cluster, Duration::from_secs(600)).await;
        assert!(attempt_count > SMALL_HOST_COUNT, "{attempt_count} attempts");
    });
}
