//! Nodes crash while their cached map is older than the one that they have received.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_history::Write;
use liveshard_model::{Service, ShardId, ShardOperation};
use liveshard_runtime::Failpoint;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{
    majority_loss::{recover_metadata, stop_hosts},
    *,
};

pub(super) fn hold_cache_writes(host: &Host) -> Failpoint {
    host.machine
        .get_failpoints()
        .hold_failpoint("cluster.cache_map")
}

/// Returns two hosts. The first is the only metadata voter, and has the only replica.
async fn start_two_hosts(simulation: &Simulation) -> (TestCluster, Workload, [Host; 2]) {
    let cluster = TestCluster::start(simulation, 2).await;
    let workload = load_collection(&cluster, 1).await;
    assert_eq!(cluster.list_first_shard_hosts(NAME)[0].index, 0);
    sleep(GUARANTEE_TIMEOUT).await;
    let hosts = [0, 1].map(|index| cluster.get_host(index));
    (cluster, workload, hosts)
}

async fn move_replica_and_write(workload: &Workload, [source, target]: &[Host; 2]) {
    let operation = ShardOperation::Move {
        from_node_id: source.get_node_id(),
        to_node_id: target.get_node_id(),
    };
    let request =
        source.run_request(async move |node| node.change_shard(NAME, ShardId(0), operation).await);
    request.await.unwrap();
    sleep(2 * GUARANTEE_TIMEOUT).await;
    let write = Write::Upsert(workload.allocate_write_id());
    workload.write_keys(target, &[100], write).await.unwrap();
}

#[test]
fn retired_metadata_voter_keeps_its_log_until_the_map_is_stored() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_two_hosts(&simulation).await;
        let [voter, peer] = &hosts;
        let (node_id, cache_writes) = (voter.get_node_id(), hold_cache_writes(voter));
        let copy = peer
            .machine
            .get_failpoints()
            .hold_failpoint("transfer.fetch_manifest");
        let drain =
            voter.run_request(async move |node| node.set_node_draining(node_id, true).await);
        drain.await.unwrap();
        wait_until(RECOVERY_TIMEOUT, || {
            cluster
                .load_latest_map()
                .metadata_group
                .find_member(node_id)
                .is_none()
        })
        .await;
        sleep(GUARANTEE_TIMEOUT).await;
        hosts.iter().for_each(|host| host.machine.kill_process());
        drop((cache_writes, copy));
        for host in &hosts {
            host.restart_process();
            sleep(2 * GUARANTEE_TIMEOUT).await;
        }
        workload.finish_and_check().await;
        assert_eq!(voter.get_node_id(), node_id);
    });
}

#[test]
fn metadata_recovery_replays_the_log_of_a_surviving_voter() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        let survivor = cluster.choose_host();
        sleep(GUARANTEE_TIMEOUT).await;
        let cache_writes = hold_cache_writes(&survivor);
        cluster.set_replication_factor(NAME, 4).await;
        sleep(GUARANTEE_TIMEOUT).await;
        stop_hosts(&cluster.list_hosts()).await;
        drop(cache_writes);
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let get_factor = || {
            let map = survivor.load_map().unwrap();
            map.resolve_name(NAME).unwrap().config.replication_factor
        };
        assert_eq!(get_factor(), 3);
        recover_metadata(&survivor, true).await.unwrap();
        assert_eq!(get_factor(), 4);
    });
}

#[test]
fn moved_replica_acknowledges_nothing_alone_before_its_map_is_stored() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_two_hosts(&simulation).await;
        let cache_writes = hold_cache_writes(&hosts[1]);
        move_replica_and_write(&workload, &hosts).await;
        let get_owner_index = || cluster.list_first_shard_hosts(NAME)[0].index;
        assert_eq!(get_owner_index(), 0);
        drop(cache_writes);
        wait_until(RECOVERY_TIMEOUT, || get_owner_index() == 1).await;
        workload.finish_and_check().await;
    });
}

/// Completes a move whose target has cached only the start of the transfer, and stops both hosts.
async fn crash_after_uncached_cutover(
    cluster: &TestCluster,
    workload: &Workload,
    hosts: &[Host; 2],
) {
    let completion = hosts[1]
        .machine
        .get_failpoints()
        .hold_failpoint("transfer.complete");
    let hold_at_completion = async move {
        completion.wait_for_hits(1).await;
        sleep(GUARANTEE_TIMEOUT / 4).await;
        hold_cache_writes(&hosts[1])
    };
    let (_cache_writes, ()) =
        tokio::join!(hold_at_completion, move_replica_and_write(workload, hosts));
    assert_eq!(cluster.list_first_shard_hosts(NAME)[0].index, 1);
    stop_hosts(hosts).await;
}

#[test]
fn metadata_recovery_is_refused_while_a_survivor_loads_a_replica() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_two_hosts(&simulation).await;
        crash_after_uncached_cutover(&cluster, &workload, &hosts).await;
        let target = &hosts[1];
        let opening = target
            .machine
            .get_failpoints()
            .hold_failpoint("transfer.open_replica");
        target.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        assert_error_contains(recover_metadata(target, true).await, "still loading");
        drop(opening);
        recover_metadata(target, true).await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn metadata_recovery_keeps_a_moved_replica_after_the_rollback_of_the_founder() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_two_hosts(&simulation).await;
        let [founder, target] = &hosts;
        let image = founder.machine.get_disk().save_image();
        crash_after_uncached_cutover(&cluster, &workload, &hosts).await;
        founder.machine.get_disk().restore_image(&image);
        hosts.iter().for_each(Host::restart_process);
        sleep(10 * GUARANTEE_TIMEOUT).await;
        recover_metadata(target, true).await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn replica_that_the_recovered_map_lacks_is_quarantined_with_its_log() {
    run_seeds(async |simulation| {
        let (cluster, _, hosts) = start_two_hosts(&simulation).await;
        let (survivor, disk) = (&hosts[1], hosts[1].machine.get_disk());
        let workload = Workload::create_collection(&cluster, "other", 1, 2).await;
        old_disk::write_key(&workload, survivor).await;
        let shard = cluster.get_collection("other").shards[0].clone();
        let replica_id = shard
            .find_member(survivor.get_node_id())
            .unwrap()
            .replica_id;
        stop_hosts(&hosts).await;
        disk.flip_bit("shard-map", 20);
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(survivor, true).await.unwrap();
        cluster.wait_for_convergence().await;
        let paths = disk.list_files("orphaned");
        for prefix in ["manifest", "log-"] {
            let prefix = format!("orphaned/{replica_id}/{prefix}");
            assert!(
                paths
                    .iter()
                    .any(|path| path.to_str().unwrap().starts_with(&prefix)),
                "{paths:?}"
            );
        }

        // Later deletions free their space.
        load_collection(&cluster, 1).await;
        cluster
            .retry_request(async |node| node.delete_collection(NAME, false).await)
            .await;
        cluster.wait_for_convergence().await;
        assert_eq!(disk.list_files("orphaned"), paths);
    });
}

#[test]
fn metadata_recovery_replays_an_acknowledged_deletion_and_later_commands() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        load_collection(&cluster, 3).await;
        Workload::create_collection(&cluster, "deleted", 1, 3).await;
        let survivor = cluster.choose_host();
        sleep(GUARANTEE_TIMEOUT).await;
        let cache_writes = hold_cache_writes(&survivor);
        let deletion =
            survivor.run_request(async |node| node.delete_collection("deleted", false).await);
        deletion.await.unwrap();
        cluster.set_replication_factor(NAME, 4).await;
        sleep(GUARANTEE_TIMEOUT).await;
        stop_hosts(&cluster.list_hosts()).await;
        drop(cache_writes);
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(&survivor, true).await.unwrap();
        assert!(!cluster.has_collection("deleted"));
        assert_eq!(cluster.get_collection(NAME).config.replication_factor, 4);
    });
}

/// The survivor's disk is the same as if nobody had requested the changes; see
/// `journal/bugs/recovery/recovery-undid-deletion.md`.
#[test]
fn metadata_recovery_undoes_unstored_changes_only_with_consent_and_deletes_no_replica() {
    run_seeds(async |simulation| {
        let (cluster, workload, hosts) = start_two_hosts(&simulation).await;
        let survivor = &hosts[1];
        move_replica_and_write(&workload, &hosts).await;
        let cache_writes = hold_cache_writes(survivor);
        let deletion = survivor.run_request(async |node| node.delete_collection(NAME, false).await);
        deletion.await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        let lost_version = cluster.load_latest_map().version;
        stop_hosts(&hosts).await;
        drop(cache_writes);
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;

        let stored_version = survivor.load_map().unwrap().version;
        assert!(stored_version < lost_version);
        assert_error_contains(
            recover_metadata(survivor, false).await,
            &format!(
                "map version {stored_version} of peer {}, loses all later metadata changes",
                survivor.get_node_id()
            ),
        );
        assert_eq!(survivor.load_map().unwrap().version, stored_version);

        recover_metadata(survivor, true).await.unwrap();
        assert!(survivor.load_map().unwrap().version > lost_version);
        assert_eq!(
            majority_loss::count_points(&cluster).await,
            STATIC_POINT_COUNT + 1
        );
        (cluster.retry_request(async |node| node.delete_collection(NAME, false).await)).await;
        assert!(!cluster.has_collection(NAME));
    });
}
