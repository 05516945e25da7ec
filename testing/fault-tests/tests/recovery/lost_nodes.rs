//! Only a recovery gives up a lost node that a shard or the node majority needs.

use std::time::Duration;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::{NodeId, OperatorService, Remedy, Result, Service};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{
    corrupt_wal::{assert_start_is_refused, corrupt_wal},
    corruption::{corrupt_files_with_magic, start_cluster},
    disk_waits::{fetch_waits, reboot_cluster},
    majority_loss::{recover_metadata, stop_hosts},
    *,
};

const SCRUB_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn recover_without_node(
    host: &Host,
    node_id: NodeId,
    accepts_data_loss: bool,
) -> Result<()> {
    host.run_request(async move |node| node.recover_without_node(node_id, accepts_data_loss).await)
        .await
}

/// Asserts that `remedy`, the forced removal and the unconfirmed recovery all state `expected_reason`.
pub(super) async fn assert_recovery_is_required(
    host: &Host,
    node_id: NodeId,
    remedy: Option<Remedy>,
    expected_reason: &str,
) {
    let Remedy { command, risk } = remedy.unwrap();
    assert_eq!(command, format!("liveshard recover without-peer {node_id}"));
    assert!(risk.contains(expected_reason), "{risk}");
    let result = host
        .run_request(async move |node| node.remove_node(node_id, true).await)
        .await;
    assert_error_contains(result.clone(), expected_reason);
    assert_error_contains(result, &command);
    assert_error_contains(
        recover_without_node(host, node_id, false).await,
        expected_reason,
    );
    sleep(GUARANTEE_TIMEOUT).await;
    assert!(host.load_map().unwrap().is_staying(node_id));
}

#[test]
fn corrupt_waiting_replica_does_not_permit_a_removal() {
    for can_open in [true, false] {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 3, SCRUB_INTERVAL).await;
            let hosts = cluster.list_hosts();
            let node_id = hosts[2].get_node_id();
            let repairs = ["transfer.restore_chunk", "transfer.fetch_manifest"]
                .map(|name| hosts[0].machine.get_failpoints().hold_failpoint(name));
            match can_open {
                true => corrupt_files_with_magic(&hosts[0], b"LSRECORD"),
                false => old_disk::corrupt_replica_files(&hosts[0]),
            }
            reboot_cluster(&cluster, &hosts[..2]).await;
            let mut waits = fetch_waits(&hosts[1]).await.into_iter();
            let wait = waits.find(|wait| wait.awaited_peer_id == Some(node_id));
            assert_recovery_is_required(
                &hosts[1],
                node_id,
                wait.unwrap().remedy,
                "has no intact majority",
            )
            .await;
            drop(repairs);
            hosts[2].restart_process();
            workload.finish_and_check().await;
            assert_eq!(hosts[2].get_node_id(), node_id);
        });
    }
}

/// `disable_replica` runs on a stopped host, whose replica must not open after the reboot.
fn check_refusal_beside_unopened_replica<T>(disable_replica: impl AsyncFn(&Host) -> T) {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let node_id = hosts[2].get_node_id();
        let copy = (hosts[0].machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        sleep(GUARANTEE_TIMEOUT).await;
        hosts[0].machine.cut_power();
        let guard = disable_replica(&hosts[0]).await;
        hosts[0].restart_process();
        reboot_cluster(&cluster, &hosts[..2]).await;
        let mut waits = fetch_waits(&hosts[1]).await.into_iter();
        let wait = waits.find(|wait| wait.awaited_peer_id == Some(node_id));
        let remedy = wait.unwrap().remedy;
        assert_recovery_is_required(&hosts[1], node_id, remedy, "has no intact majority").await;
        drop((copy, guard));
        hosts[2].restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn loading_replica_does_not_permit_a_removal() {
    check_refusal_beside_unopened_replica(async |host| {
        (host.machine.get_failpoints()).hold_failpoint("transfer.open_replica")
    });
}

#[test]
fn replica_without_files_does_not_permit_a_removal() {
    check_refusal_beside_unopened_replica(async |host| {
        let runtime = host.machine.restart_process();
        for path in host.machine.get_disk().list_files("replicas") {
            runtime.get_disk().remove_file(&path).await.unwrap();
            (runtime
                .get_disk()
                .sync_directory(path.parent().unwrap())
                .await)
                .unwrap();
        }
    });
}

#[test]
fn corrupt_waiting_replica_does_not_permit_a_rejoin() {
    run_seeds(async |simulation| {
        let (cluster, _workload) = start_cluster(&simulation, 3, SCRUB_INTERVAL).await;
        let hosts = cluster.list_hosts();
        let _repairs = (hosts[0].machine.get_failpoints()).hold_failpoint("transfer.restore_chunk");
        corrupt_files_with_magic(&hosts[0], b"LSRECORD");
        reboot_cluster(&cluster, &hosts[..2]).await;
        corrupt_wal(&hosts[2]);
        assert_start_is_refused(&hosts[2], "intact, running replicas of shard 0").await;
    });
}

#[test]
fn recovery_refuses_a_running_node_and_a_safe_removal() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (_workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let node_id = hosts[2].get_node_id();
        assert_error_contains(
            recover_without_node(&hosts[0], node_id, true).await,
            "is running",
        );
        stop_hosts(&hosts[2..]).await;
        let expected_command = format!("liveshard remove {node_id} --force");
        assert_error_contains(
            recover_without_node(&hosts[0], node_id, true).await,
            &expected_command,
        );
        assert!(cluster.load_latest_map().is_staying(node_id));
    });
}

#[test]
fn minority_with_a_metadata_quorum_removes_no_node() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 7).await;
        let workload = Workload::create_collection(&cluster, NAME, 7, 3).await;
        cluster.wait_for_convergence().await;
        let (map, mut hosts) = (cluster.load_latest_map(), cluster.list_hosts());
        hosts.sort_by_key(|host| map.metadata_group.find_member(host.get_node_id()).is_none());
        (simulation.get_network()).isolate_nodes(hosts[3..].iter().map(|host| &host.machine));
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let overview = hosts[0].run_request(async |node| node.get_overview().await);
        let remedy = overview.await.unwrap().majority_loss.unwrap().remedy;
        let argument = remedy.as_ref().unwrap().command.rsplit(' ').next();
        let node_id = NodeId(argument.unwrap().parse().unwrap());
        assert_recovery_is_required(&hosts[0], node_id, remedy, "no node majority").await;
        for (node_id, force) in [(node_id, false), (hosts[1].get_node_id(), true)] {
            let removal =
                hosts[0].run_request(async move |node| node.remove_node(node_id, force).await);
            assert_error_contains(removal.await, "no node majority");
        }
        simulation.get_network().heal_partitions();
        workload.finish_and_check().await;
    });
}

#[test]
fn removed_node_with_a_corrupt_wal_rejoins_beside_an_only_survivor() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (_workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        let old_id = hosts[1].get_node_id();
        sleep(4 * GUARANTEE_TIMEOUT).await;
        hosts[1..].iter().for_each(corrupt_wal);
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(&hosts[0], true).await.unwrap();
        assert_start_is_refused(&hosts[1], "--rejoin-if-wal-corrupt").await;
        hosts[1].update_options(|options| options.rejoins_if_wal_is_corrupt = true);
        hosts[1].restart_process();
        wait_until(RECOVERY_TIMEOUT, || hosts[1].find_node_id() > Some(old_id)).await;
    });
}
