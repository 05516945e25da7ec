//! Entries that become unreadable while their node runs.

use std::time::Duration;

use liveshard_fault_tests::{RECOVERY_TIMEOUT, create_point};
use liveshard_model::{OperatorService, Payload, ReplicaCondition, Result, Service, WriteRequest};
use liveshard_simulator::wait_until;
use serde_json::json;
use tokio::time::sleep;

use super::*;

const MARKER: &str = "marker_of_the_damaged_entry";

pub(super) async fn upsert_marked_point(workload: &Workload, host: &Host) -> Result<u64> {
    let mut point = create_point(0, workload.allocate_write_id());
    point.payload = Payload::from_object(json!({"text": MARKER}).as_object().unwrap());
    let request = WriteRequest::Upsert(vec![point]);
    (host.run_request(async |node| node.write_points(NAME, request).await)).await
}

/// Logs an entry that contains `MARKER`, and deletes its point, which the history does not have.
async fn write_marked_entry(workload: &Workload, host: &Host) {
    upsert_marked_point(workload, host).await.unwrap();
    let deletion = workload.write_keys(host, &[0], liveshard_history::Write::Delete);
    deletion.await.unwrap();
    sleep(Duration::from_millis(100)).await;
}

/// Returns a predicate for whether the damaged file has left the log.
pub(super) fn damage_marked_entry(host: &Host) -> impl Fn() -> bool {
    let disk = host.machine.get_disk();
    let find_marker = |path| {
        let content = disk.get_file_content(&path)?;
        let mut windows = content.windows(MARKER.len());
        Some((
            path,
            windows.position(|window| window == MARKER.as_bytes())?,
        ))
    };
    let (path, offset) = disk
        .list_files("wal")
        .into_iter()
        .find_map(find_marker)
        .unwrap();
    disk.flip_bit(&path, offset as u64);
    move || {
        assert_eq!(host.machine.get_stop_reason(), None);
        disk.get_file_content(&path).is_none()
    }
}

/// A node whose WAL were still corrupt would fail to start, or would join with a new id.
async fn assert_restart_keeps_identity(workload: &Workload, host: &Host) {
    workload.finish_and_check().await;
    let node_id = host.get_node_id();
    host.restart_process();
    wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
    assert_eq!(host.get_node_id(), node_id);
    workload.finish_and_check().await;
}

#[test]
fn follower_catches_up_although_the_leader_cannot_read_an_entry() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        hosts[2].machine.kill_process();
        sleep(Duration::from_secs(1)).await;
        write_marked_entry(&workload, &hosts[0]).await;
        let is_file_released = damage_marked_entry(&hosts[0]);
        hosts[2].restart_process();
        wait_until(RECOVERY_TIMEOUT, is_file_released).await;
        assert_restart_keeps_identity(&workload, &hosts[0]).await;
    });
}

/// Restarts `host`, and damages the marked entry before the apply loop replays it.
async fn damage_replayed_entry(simulation: &Simulation, host: &Host) {
    // An isolated replica opens its log, but does not learn that the entry is committed.
    simulation.get_network().isolate_nodes([&host.machine]);
    host.restart_process();
    sleep(Duration::from_secs(1)).await;
    let is_file_released = damage_marked_entry(host);
    simulation.get_network().heal_partitions();
    wait_until(RECOVERY_TIMEOUT, is_file_released).await;
}

#[test]
fn checkpoint_replaces_an_entry_that_the_apply_loop_cannot_read() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, host) = (load_collection(&cluster, 3).await, cluster.choose_host());
        // An isolated node opens only the replicas of the map that it has cached.
        sleep(Duration::from_secs(3)).await;
        write_marked_entry(&workload, &host).await;
        damage_replayed_entry(&simulation, &host).await;
        assert_restart_keeps_identity(&workload, &host).await;
    });
}

/// Unlike a replica that only lags, it must not count as a copy when a peer is replaced.
#[test]
fn replica_that_cannot_read_an_entry_is_reported_as_corrupt() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, host) = (load_collection(&cluster, 3).await, cluster.choose_host());
        sleep(Duration::from_secs(3)).await;
        write_marked_entry(&workload, &host).await;
        let copy = (host.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        let check_condition = async {
            copy.wait_for_hits(1).await;
            let overview = host.run_request(async |node| node.get_overview().await);
            let replicas = overview.await.unwrap().shards.remove(0).impaired_replicas;
            let conditions = Vec::from_iter(replicas.iter().map(|replica| replica.condition));
            assert_eq!(conditions, [ReplicaCondition::RecoveringCorrupt]);
            drop(copy);
        };
        tokio::join!(damage_replayed_entry(&simulation, &host), check_condition);
    });
}

#[test]
fn checkpoint_replaces_a_metadata_entry_that_the_apply_loop_cannot_read() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = Workload::create_collection(&cluster, MARKER, 1, 3).await;
        sleep(Duration::from_millis(100)).await;
        let host = cluster.choose_host();
        damage_replayed_entry(&simulation, &host).await;
        assert_restart_keeps_identity(&workload, &host).await;
    });
}
