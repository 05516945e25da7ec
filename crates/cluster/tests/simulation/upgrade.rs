//! The rise of the cluster version.

use std::{path::Path, time::Duration};

use liveshard_model::ClusterVersion;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::harness::*;

/// Returns the cluster version and the version of the data directory of each running host.
async fn read_versions(harness: &Harness) -> Vec<(u32, u32)> {
    let mut versions = Vec::new();
    for host in harness.list_running_hosts() {
        let runtime = host.node.get_runtime();
        let content = runtime.get_disk().read_file(Path::new("node")).await;
        let file_version = u32::from_le_bytes(content.unwrap()[8..12].try_into().unwrap());
        versions.push((runtime.get_cluster_version().0, file_version));
    }
    versions
}

#[test]
fn version_rises_only_after_every_member_has_accepted_it() {
    run_simulation(1, async |simulation| {
        let mut harness = Harness::new(&simulation, 5);
        harness.hosts[0].options.max_cluster_version = ClusterVersion::V3;
        harness.restart_all().await;
        sleep(TIMEOUT).await;
        assert_eq!(read_versions(&harness).await, [(3, 3); 5]);

        harness.hosts[4].node.kill_process();
        harness.hosts[0].options.max_cluster_version = ClusterVersion::V4;
        harness.hosts[0].restart_process();
        sleep(TIMEOUT).await;
        assert_eq!(read_versions(&harness).await, [(3, 3); 4]);

        harness.hosts[4].restart_process();
        wait_until(TIMEOUT, || {
            (harness.hosts.iter()).all(|host| {
                host.is_member() && host.load_map().cluster_version == ClusterVersion::V4
            })
        })
        .await;
        harness.hosts[3].restart_with_empty_disk();
        harness.wait_for_convergence().await;
        harness.restart_all().await;
        assert_eq!(read_versions(&harness).await, [(4, 4); 5]);
    });
}

#[test]
fn version_below_the_minimum_rises_before_any_other_change() {
    for initial_version in [ClusterVersion::V1, ClusterVersion::V2] {
        run_simulation(1, async |simulation| {
            let mut harness = Harness::new(&simulation, 3);
            harness.hosts[0].options.max_cluster_version = initial_version;
            harness.restart_all().await;
            sleep(TIMEOUT).await;
            assert_eq!(read_versions(&harness).await, [(3, 3); 3]);
            assert_eq!(harness.hosts[0].load_map().upgrade_version.0, 2);

            harness.hosts[0].options.max_cluster_version = ClusterVersion::LATEST;
            harness.hosts[0].restart_process();
            sleep(TIMEOUT).await;
            harness.restart_all().await;
            let version = ClusterVersion::LATEST.0;
            assert_eq!(read_versions(&harness).await, [(version, version); 3]);
        });
    }
}

#[test]
fn data_directories_return_to_the_cluster_version_after_a_failed_rise() {
    for crashed_index in 0..3 {
        run_simulation(1, async |simulation| {
            let mut harness = Harness::new(&simulation, 3);
            harness.hosts[0].options.max_cluster_version = ClusterVersion::V3;
            harness.restart_all().await;
            let failpoints = harness.hosts[crashed_index].node.get_failpoints();
            let binding = failpoints.hold_failpoint("cluster.bind_version");
            harness.hosts[0].options.max_cluster_version = ClusterVersion::V4;
            harness.hosts[0].restart_process();
            binding.wait_for_hits(1).await;
            // The attempt can still succeed, so the bindings remain.
            sleep(Duration::from_secs(3)).await;
            harness.hosts[crashed_index].node.kill_process();
            assert_eq!(read_versions(&harness).await, [(3, 4); 2]);

            // A restarted node releases the binding of its earlier process.
            harness.hosts[(crashed_index + 1) % 3].restart_process();
            sleep(TIMEOUT).await;
            assert_eq!(read_versions(&harness).await, [(3, 3); 2]);

            drop(binding);
            harness.hosts[crashed_index].restart_process();
            sleep(TIMEOUT).await;
            assert_eq!(read_versions(&harness).await, [(4, 4); 3]);
        });
    }
}
