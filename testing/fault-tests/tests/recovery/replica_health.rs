//! A corrupt, full or starting replica does not count as working.

use std::time::Duration;

use itertools::Itertools;
use liveshard_fault_tests::{REBUILD_DELAY, RECOVERY_TIMEOUT};
use liveshard_history::Write;
use liveshard_model::{OperatorService, ShardHealth};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{
    corrupt_wal::{assert_start_is_refused, corrupt_wal},
    corruption::{corrupt_files_with_magic, get_shard_health, list_files, start_cluster},
    *,
};

const SCRUB_INTERVAL: Duration = Duration::from_millis(100);

async fn wait_for_replica_count(cluster: &TestCluster, expected_count: usize) {
    wait_until(RECOVERY_TIMEOUT, || {
        cluster.list_first_shard_hosts(NAME).len() == expected_count
    })
    .await;
}

fn has_replica(cluster: &TestCluster, host: &Host) -> bool {
    (cluster.list_first_shard_hosts(NAME).iter()).any(|other| other.index == host.index)
}

#[test]
fn lower_replication_factor_drops_the_replica_under_repair() {
    for host_index in 0..3 {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 3, SCRUB_INTERVAL).await;
            let host = &cluster.get_host(host_index);
            let repairs = (host.machine.get_failpoints()).hold_failpoint("transfer.restore_chunk");
            corrupt_files_with_magic(host, b"LSRECORD");
            wait_until(RECOVERY_TIMEOUT, || repairs.get_hit_count() > 0).await;
            let health = get_shard_health(host).await;
            // The latest reports of the controller precede the corruption.
            cluster.set_replication_factor(NAME, 1).await;
            wait_for_replica_count(&cluster, 1).await;
            assert!(!has_replica(&cluster, host));
            assert_eq!(health, ShardHealth::Degraded);
            finish_without_errors(&workload).await;
        });
    }
}

#[test]
fn lower_replication_factor_keeps_no_replica_with_undetected_damage() {
    for host_index in 0..3 {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
            corrupt_files_with_magic(&cluster.get_host(host_index), b"LSRECORD");
            assert_eq!(
                get_shard_health(&cluster.get_host(0)).await,
                ShardHealth::Healthy
            );
            cluster.set_replication_factor(NAME, 1).await;
            wait_for_replica_count(&cluster, 1).await;
            let kept_host = &cluster.list_first_shard_hosts(NAME)[0];
            assert!(list_files(kept_host, "replicas", false).is_empty());
            finish_without_errors(&workload).await;
        });
    }
}

/// Fills the disk of `host`, and commits upserts that its replica does not receive.
async fn pause_replica(cluster: &TestCluster, workload: &Workload, host: &Host) {
    let disk = host.machine.get_disk();
    disk.set_capacity(Some(disk.get_used_bytes() + (8 << 20)));
    let runtime = host.machine.get_runtime();
    let content = vec![0; (8 << 20) - (48 << 10)];
    let write = (runtime.get_disk()).write_atomically("filler".as_ref(), content.into());
    write.await.unwrap();
    sleep(Duration::from_secs(3)).await;
    let coordinator = cluster.get_host((host.index + 1) % 3);
    let write = Write::Upsert(workload.allocate_write_id());
    let result = workload.write_keys(&coordinator, &[100], write).await;
    result.unwrap();
}

#[test]
fn lower_replication_factor_drops_the_replica_on_a_full_disk() {
    for host_index in 0..3 {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
            let host = &cluster.get_host(host_index);
            pause_replica(&cluster, &workload, host).await;
            assert_eq!(get_shard_health(host).await, ShardHealth::Degraded);
            cluster.set_replication_factor(NAME, 2).await;
            wait_for_replica_count(&cluster, 2).await;
            assert!(!has_replica(&cluster, host));
            finish_without_errors(&workload).await;
        });
    }
}

#[test]
fn node_with_a_full_disk_is_ready_before_and_after_a_restart() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
        let host = &cluster.list_first_shard_hosts(NAME)[1];
        pause_replica(&cluster, &workload, host).await;
        assert!(host.is_ready());
        host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
        assert_eq!(get_shard_health(host).await, ShardHealth::Degraded);
    });
}

#[test]
fn replica_of_a_node_that_has_not_opened_its_wal_is_not_operational() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let (survivor, dead_host, starting_host) = hosts.iter().collect_tuple().unwrap();
        let starting_id = starting_host.get_node_id();
        dead_host.machine.kill_process();
        starting_host.machine.kill_process();
        let disk = starting_host.machine.get_disk();
        for path in disk.list_files("wal") {
            disk.flip_bit(path, 0);
        }
        starting_host.restart_process();
        sleep(Duration::from_secs(3)).await;
        let node = survivor.get_node();
        assert!(node.get_cluster().unwrap().is_node_reachable(starting_id));
        assert_eq!(starting_host.find_node_id(), None);
        assert_eq!(get_shard_health(survivor).await, ShardHealth::Unavailable);
    });
}

#[test]
fn node_with_a_corrupt_wal_keeps_its_files_beside_a_corrupt_replica() {
    run_seeds(async |simulation| {
        let (cluster, _workload) = start_cluster(&simulation, 3, SCRUB_INTERVAL).await;
        let (host, peer) = (&cluster.get_host(0), &cluster.get_host(1));
        let repairs = (peer.machine.get_failpoints()).hold_failpoint("transfer.restore_chunk");
        corrupt_files_with_magic(peer, b"LSRECORD");
        wait_until(RECOVERY_TIMEOUT, || repairs.get_hit_count() > 0).await;
        corrupt_wal(host);
        assert_start_is_refused(host, "intact, running replicas of shard 0").await;
    });
}

#[test]
fn restarted_node_counts_the_downtime_of_a_peer_that_died_before_its_start() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        let hosts = cluster.list_hosts();
        let dead_id = hosts[2].get_node_id();
        hosts[2].machine.kill_process();
        sleep(REBUILD_DELAY).await;
        hosts[1].restart_process();
        sleep(2 * REBUILD_DELAY).await;
        for host in &hosts[..2] {
            let overview = host.run_request(async |node| node.get_overview().await);
            let nodes = overview.await.unwrap().nodes;
            let dead_node = nodes.iter().find(|node| node.peer_id == dead_id).unwrap();
            assert_eq!(dead_node.rebuild_delay_seconds, Some(0));
        }
    });
}
