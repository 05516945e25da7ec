//! A shard map below `ClusterVersion::MINIMUM`, as after the upgrade of a stopped cluster.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::{ClusterVersion, MapVersion, Service};
use liveshard_runtime::Failpoint;
use liveshard_shard_map::Command;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

/// Founds a cluster at version 2, and holds the failpoint `name`.
async fn start_outdated_founder(simulation: &Simulation, name: &str) -> (Host, Failpoint) {
    let host = TestCluster::new(simulation, 1).get_host(0);
    let failpoint = host.machine.get_failpoints().hold_failpoint(name);
    host.update_options(|options| options.cluster.max_cluster_version = ClusterVersion::V2);
    host.restart_process();
    failpoint.wait_for_hits(1).await;
    sleep(GUARANTEE_TIMEOUT).await;
    assert_eq!(host.load_map().unwrap().cluster_version, ClusterVersion::V2);
    (host, failpoint)
}

#[test]
fn node_serves_no_request_until_its_map_has_the_minimum_version() {
    run_seeds(async |simulation| {
        let (host, failpoint) = start_outdated_founder(&simulation, "cluster.publish_map").await;
        let list_collections = || host.run_request(async |node| node.list_collections().await);
        assert!(!host.is_ready());
        assert_error_contains(list_collections().await, "to raise the cluster version");
        drop(failpoint);
        wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
        list_collections().await.unwrap();
    });
}

#[test]
fn pending_command_is_committed_only_after_the_minimum_version() {
    run_seeds(async |simulation| {
        let (host, failpoint) =
            start_outdated_founder(&simulation, "cluster.raise_to_minimum").await;
        let command = Command::SetNodeCounted {
            node_id: host.get_node_id(),
            is_counted: true,
        };
        let submission = host
            .run_request(async |node| node.get_cluster().unwrap().submit_command(command).await);
        let release_failpoint = async move {
            sleep(GUARANTEE_TIMEOUT / 2).await;
            drop(failpoint);
        };
        tokio::join!(submission, release_failpoint).0.unwrap();
        assert_eq!(host.load_map().unwrap().upgrade_version, MapVersion(2));
    });
}
