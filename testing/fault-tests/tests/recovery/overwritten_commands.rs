//! A survivor of a metadata majority has a command that a later leader has overwritten.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::OperatorService;
use liveshard_shard_map::{Command, OperationCommand};
use liveshard_simulator::wait_until;
use tokio::time::{sleep, timeout};

use super::{
    majority_loss::{count_points, recover_metadata, recover_shard, stop_hosts},
    *,
};

/// Returns the deposed leader, which is stopped, and the only running host.
async fn overwrite_command(cluster: &TestCluster, command: Command) -> [Host; 2] {
    let overview = cluster.retry_request(async |node| node.get_overview().await);
    let leader_id = overview.await.metadata_leader_id.unwrap();
    let (leader, mut hosts) = (cluster.find_host(leader_id).unwrap(), cluster.list_hosts());
    hosts.retain(|host| host.index != leader.index);
    let group = &cluster.load_latest_map().metadata_group;
    let replica_id = group.find_member(leader_id).unwrap().replica_id;
    let _stalls = Vec::from_iter(hosts.iter().map(|host| {
        let name = format!("replication.send.{replica_id}.{}", host.get_node_id());
        leader.machine.get_failpoints().hold_failpoint(&name)
    }));
    let submission =
        leader.run_request(async |node| node.get_cluster().unwrap().submit_command(command).await);
    timeout(GUARANTEE_TIMEOUT / 10, submission)
        .await
        .unwrap_err();
    stop_hosts(std::slice::from_ref(&leader)).await;
    sleep(GUARANTEE_TIMEOUT).await;
    let survivor = hosts.remove(0);
    stop_hosts(&hosts).await;
    [leader, survivor]
}

async fn start_five_voters(simulation: &Simulation) -> TestCluster {
    let cluster = TestCluster::start_with_options(simulation, 5, |options| {
        options.replication.rebuild_delay = 10 * RECOVERY_TIMEOUT;
    })
    .await;
    load_collection(&cluster, 5).await;
    wait_until(RECOVERY_TIMEOUT, || {
        cluster.load_latest_map().metadata_group.voters.len() == 5
    })
    .await;
    sleep(GUARANTEE_TIMEOUT).await;
    cluster
}

#[test]
fn commit_id_of_a_survivor_ends_the_replay() {
    run_seeds(async |simulation| {
        let cluster = start_five_voters(&simulation).await;
        let command = OperationCommand::SetTransferThrottle(Some(std::num::NonZeroU64::MAX));
        let [leader, survivor] = overwrite_command(&cluster, Command::Operation(command)).await;
        leader.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(&survivor, true).await.unwrap();
        assert_eq!(cluster.load_latest_map().throttle_bytes_per_second, None);
    });
}

#[test]
fn deletion_that_no_survivor_has_applied_is_not_replayed() {
    run_seeds(async |simulation| {
        let cluster = start_five_voters(&simulation).await;
        let rebind = cluster.retry_request(async |node| {
            let names = vec![NAME.into()];
            let cluster = node.get_cluster().unwrap();
            cluster.submit_command(Command::BeginRebind { names }).await
        });
        let command = Command::DeleteCollection {
            collection_id: cluster.get_collection(NAME).id,
            rebind_version: rebind.await,
        };
        let survivors = overwrite_command(&cluster, command).await;
        survivors.iter().for_each(Host::restart_process);
        sleep(GUARANTEE_TIMEOUT).await;
        recover_metadata(&survivors[1], true).await.unwrap();
        assert!(cluster.has_collection(NAME));
        recover_shard(&survivors[1], true).await.unwrap();
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
    });
}
