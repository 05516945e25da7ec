//! A group that cannot purge its log shares the WAL with one that receives writes.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_history::Write;
use liveshard_model::ClusterVersion;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{
    damaged_wal::{damage_marked_entry, upsert_marked_point},
    old_disk::write_key,
    *,
};

/// Logs several times the WAL's target size, and restarts `host`, so that it replays the rest.
async fn assert_wal_stays_bounded(workload: &Workload, host: &Host) {
    const MAX_WAL_BYTES: usize = 1 << 20;
    for _ in 0..600 {
        write_key(workload, host).await;
    }
    let disk = host.machine.get_disk();
    let get_file_bytes = |path| disk.get_file_content(path).unwrap().len();
    sleep(2 * GUARANTEE_TIMEOUT).await;
    let wal_bytes: usize = disk.list_files("wal").into_iter().map(get_file_bytes).sum();
    assert!(wal_bytes <= MAX_WAL_BYTES, "the WAL has {wal_bytes} bytes");
    host.restart_process();
}

#[test]
fn uncommitted_entry_does_not_pin_the_wal() {
    for version in [ClusterVersion::MINIMUM, ClusterVersion::LATEST] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
                options.cluster.max_cluster_version = version
            })
            .await;
            let blocked_workload = load_collection(&cluster, 2).await;
            let workload = Workload::create_collection(&cluster, "other", 1, 3).await;
            cluster.wait_for_convergence().await;
            let hosts = cluster.list_first_shard_hosts(NAME);
            hosts[1].machine.pause_process();
            let write = Write::Upsert(blocked_workload.allocate_write_id());
            blocked_workload
                .write_keys(&hosts[0], &[0], write)
                .await
                .unwrap_err();
            hosts[1].machine.kill_process();
            sleep(GUARANTEE_TIMEOUT).await;
            assert_wal_stays_bounded(&workload, &hosts[0]).await;
            hosts[1].restart_process();
            blocked_workload.finish_and_check().await;
            assert_eq!(
                blocked_workload.count_keys(&hosts[1], Some(&[0])).await,
                Ok(1)
            );
            workload.finish_and_check().await;
        });
    }
}

#[test]
#[should_panic(expected = "the WAL has")]
fn unreadable_entry_of_a_shard_without_a_quorum_does_not_pin_the_wal() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let blocked_workload = load_collection(&cluster, 2).await;
        let workload = Workload::create_collection(&cluster, "other", 1, 3).await;
        cluster.wait_for_convergence().await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        hosts[1].machine.pause_process();
        (upsert_marked_point(&blocked_workload, &hosts[0]).await).unwrap_err();
        hosts[1].machine.kill_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let _ = damage_marked_entry(&hosts[0]);
        assert_wal_stays_bounded(&workload, &hosts[0]).await;
    });
}

#[test]
fn replica_that_is_not_running_does_not_pin_the_wal() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let blocked_workload = load_collection(&cluster, 1).await;
        let workload = Workload::create_collection(&cluster, "other", 1, 3).await;
        cluster.wait_for_convergence().await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        let replica_id = cluster.get_collection(NAME).shards[0].replicas[0].replica_id;
        let (disk, path) = (
            host.machine.get_disk(),
            format!("replicas/{replica_id}/manifest"),
        );
        write_key(&blocked_workload, host).await;
        host.restart_process();
        let manifest = disk.get_file_content(&path).unwrap();
        disk.flip_bit(&path, 20);
        wait_until(RECOVERY_TIMEOUT, || host.find_node_id().is_some()).await;
        sleep(GUARANTEE_TIMEOUT).await;
        assert_wal_stays_bounded(&workload, host).await;
        let runtime = host.machine.get_runtime();
        runtime
            .get_disk()
            .write_atomically(path.as_ref(), manifest.into())
            .await
            .unwrap();
        blocked_workload.finish_and_check().await;
        workload.finish_and_check().await;
    });
}
