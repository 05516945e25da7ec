//! The overview names the nodes for which restarted replicas wait, and a remedy (G8).

use itertools::Itertools;
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::{
    ClusterOperation, ClusterVersion, DiskWait, Error, OperatorService, Service,
};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

pub(super) async fn fetch_waits(host: &Host) -> Vec<DiskWait> {
    let overview = host.run_request(async |node| node.get_overview().await);
    overview.await.unwrap().disk_waits
}

/// Cuts the power of all hosts, and starts only `survivors`.
pub(super) async fn reboot_cluster(cluster: &TestCluster, survivors: &[Host]) {
    sleep(GUARANTEE_TIMEOUT).await;
    (cluster.list_hosts().iter()).for_each(|host| host.machine.cut_power());
    survivors.iter().for_each(Host::restart_process);
    sleep(10 * GUARANTEE_TIMEOUT).await;
}

fn restart_with_current_disk(host: &Host) {
    host.update_options(|options| options.replication.assumes_current_disk = true);
    host.restart_process();
}

#[test]
fn every_node_names_the_dead_peer_and_its_removal() {
    for host_count in [3, 6] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, host_count).await;
            let workload = load_collection(&cluster, 3).await;
            let mut replica_ids = cluster.get_collection(NAME).shards[0].list_node_ids();
            let (dead_id, mut survivors) = (replica_ids.remove(0), cluster.list_hosts());
            let dead = survivors.remove(cluster.find_host(dead_id).unwrap().index);
            reboot_cluster(&cluster, &survivors).await;
            for host in &survivors {
                let [wait] = fetch_waits(host).await.try_into().unwrap();
                assert_eq!(wait.awaited_peer_id, Some(dead_id));
                assert!(
                    replica_ids
                        .iter()
                        .all(|id| wait.waiting_peer_ids.contains(id))
                );
                let expected_command = format!("liveshard remove {dead_id} --force");
                assert_eq!(wait.remedy.unwrap().command, expected_command);
            }
            let host = survivors.last().unwrap();
            let removal = host.run_request(async move |node| node.remove_node(dead_id, true).await);
            removal.await.unwrap();
            sleep(GUARANTEE_TIMEOUT).await;
            assert_eq!(fetch_waits(host).await, []);
            workload.count_keys(host, None).await.unwrap();
            dead.restart_with_empty_disk();
            workload.finish_and_check().await;
        });
    }
}

#[test]
fn removal_of_a_peer_with_an_only_copy_is_not_proposed() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        Workload::create_collection(&cluster, "single", 3, 1).await;
        let survivors = &cluster.list_hosts()[1..];
        reboot_cluster(&cluster, survivors).await;
        let [wait] = fetch_waits(&survivors[0]).await.try_into().unwrap();
        assert!(
            wait.advice.contains("`single` has no intact majority"),
            "{wait:?}"
        );
        let node_id = wait.awaited_peer_id.unwrap();
        lost_nodes::assert_recovery_is_required(&survivors[0], node_id, wait.remedy, "`single`")
            .await;
        lost_nodes::recover_without_node(&survivors[0], node_id, true)
            .await
            .unwrap();
        sleep(2 * GUARANTEE_TIMEOUT).await;
        assert_eq!(fetch_waits(&survivors[0]).await, []);
        workload.count_keys(&survivors[0], None).await.unwrap();
    });
}

#[test]
fn assumed_current_disks_end_the_wait() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let survivors = &cluster.list_hosts()[1..];
        reboot_cluster(&cluster, survivors).await;
        survivors.iter().for_each(restart_with_current_disk);
        sleep(2 * GUARANTEE_TIMEOUT).await;
        assert_eq!(fetch_waits(&survivors[0]).await, []);
        workload.count_keys(&survivors[0], None).await.unwrap();
    });
}

#[test]
fn sole_metadata_voter_names_its_silent_join_address() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 2).await;
        let (workload, hosts) = (load_collection(&cluster, 1).await, cluster.list_hosts());
        hosts[0].update_options(|options| options.cluster.join_addresses.push("host9:7000".into()));
        reboot_cluster(&cluster, &hosts).await;
        for host in &hosts {
            let [wait] = fetch_waits(host).await.try_into().unwrap();
            assert_eq!(wait.waiting_peer_ids, [hosts[0].get_node_id()]);
            assert_eq!(wait.awaited_address.unwrap(), "host9:7000");
            assert_eq!(
                wait.remedy.unwrap().command,
                "liveshard serve --join host0:7000,host1:7000"
            );
        }
        hosts[0].update_options(|options| options.cluster.join_addresses.truncate(2));
        hosts[0].restart_process();
        workload.finish_and_check().await;
        assert_eq!(fetch_waits(&hosts[1]).await, []);
    });
}

/// Runs the proposed removals one after another, until no wait remains.
pub(super) async fn run_proposed_removals(host: &Host, max_count: usize) {
    for _ in 0..max_count {
        let Some(wait) = fetch_waits(host).await.pop() else {
            break;
        };
        let node_id = wait.awaited_peer_id.unwrap();
        let expected_command = format!("liveshard remove {node_id} --force");
        assert_eq!(wait.remedy.unwrap().command, expected_command);
        let removal = host.run_request(async move |node| node.remove_node(node_id, true).await);
        let result = removal.await;
        assert!(
            matches!(result, Ok(()) | Err(Error::UnknownOutcome(_))),
            "{result:?}"
        );
        sleep(5 * GUARANTEE_TIMEOUT).await;
    }
    assert_eq!(fetch_waits(host).await, []);
}

#[test]
fn consecutive_removals_end_the_wait_for_two_voters() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let (workload, hosts) = (load_collection(&cluster, 5).await, cluster.list_hosts());
        reboot_cluster(&cluster, &hosts[..3]).await;
        run_proposed_removals(&hosts[0], 2).await;
        old_disk::write_key(&workload, &hosts[0]).await;
        assert_eq!(hosts[0].load_map().unwrap().nodes.len(), 3);
    });
}

#[test]
fn peer_that_returns_during_the_wait_is_not_removed() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let (workload, hosts) = (load_collection(&cluster, 5).await, cluster.list_hosts());
        let node_id = hosts[3].get_node_id();
        reboot_cluster(&cluster, &hosts[..3]).await;
        let removal = hosts[0].run_request(async move |node| node.remove_node(node_id, true).await);
        removal.await.unwrap_err();
        for host in &hosts[3..] {
            sleep(GUARANTEE_TIMEOUT).await;
            host.restart_process();
        }
        workload.finish_and_check().await;
        assert!(cluster.load_latest_map().is_staying(node_id));
    });
}

#[test]
fn removal_ends_the_wait_for_half_of_the_peers() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        sleep(GUARANTEE_TIMEOUT).await;
        majority_loss::stop_hosts(&hosts[2..]).await;
        hosts[1].restart_process();
        sleep(5 * GUARANTEE_TIMEOUT).await;
        assert_eq!(fetch_waits(&hosts[0]).await.len(), 2);
        run_proposed_removals(&hosts[0], 1).await;
        old_disk::write_key(&workload, &hosts[0]).await;
    });
}

#[test]
fn removal_of_a_needed_peer_is_proposed_if_half_of_the_peers_are_lost() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let (workload, hosts) = (load_collection(&cluster, 4).await, cluster.list_hosts());
        reboot_cluster(&cluster, &hosts[..2]).await;
        for _ in 0..3 {
            let Some(wait) = fetch_waits(&hosts[0]).await.pop() else {
                break;
            };
            let (node_id, remedy) = (wait.awaited_peer_id.unwrap(), wait.remedy.unwrap());
            assert_eq!(
                remedy.command,
                format!("liveshard recover without-peer {node_id}")
            );
            assert!(remedy.risk.contains("shard 0"), "{remedy:?}");
            drop(lost_nodes::recover_without_node(&hosts[0], node_id, true).await);
            sleep(5 * GUARANTEE_TIMEOUT).await;
        }
        assert_eq!(fetch_waits(&hosts[0]).await, []);
        majority_loss::recover_shard(&hosts[0], true).await.unwrap();
        workload.finish_and_check().await;
    });
}

#[test]
fn removal_through_a_node_with_a_current_disk_ends_the_wait() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
        reboot_cluster(&cluster, &hosts[..2]).await;
        restart_with_current_disk(&hosts[0]);
        sleep(GUARANTEE_TIMEOUT).await;
        run_proposed_removals(&hosts[0], 1).await;
        old_disk::write_key(&workload, &hosts[0]).await;
    });
}

/// All nodes lose power before they cache the map that raises the cluster version. Host 2 returns
/// with an empty disk.
async fn replace_disk_after_uncached_upgrade(simulation: &Simulation) -> (TestCluster, Workload) {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        if options.cluster.bootstrap {
            options.cluster.max_cluster_version = ClusterVersion::V3;
        }
    })
    .await;
    let (workload, hosts) = (load_collection(&cluster, 3).await, cluster.list_hosts());
    sleep(GUARANTEE_TIMEOUT).await;
    let hold_cache =
        |host: &Host| (host.machine.get_failpoints()).hold_failpoint("cluster.cache_map");
    let _cache_writes = Vec::from_iter(hosts.iter().map(hold_cache));
    hosts[0].update_options(|options| options.cluster.max_cluster_version = ClusterVersion::V4);
    hosts[0].restart_process();
    wait_until(RECOVERY_TIMEOUT, || {
        cluster.load_latest_map().cluster_version == ClusterVersion::V4
    })
    .await;
    hosts.iter().for_each(|host| host.machine.cut_power());
    hosts[2].machine.get_disk().wipe_content();
    hosts.iter().for_each(Host::restart_process);
    (cluster, workload)
}

#[test]
fn empty_node_ends_the_wait_after_an_uncached_upgrade() {
    run_seeds(async |simulation| {
        let (cluster, workload) = replace_disk_after_uncached_upgrade(&simulation).await;
        sleep(RECOVERY_TIMEOUT).await;
        assert!(
            cluster.get_host(2).is_ready(),
            "the empty node has not joined"
        );
        workload.finish_and_check().await;
    });
}

#[test]
fn proposed_removal_ends_the_wait_after_an_uncached_upgrade() {
    run_seeds(async |simulation| {
        let (cluster, workload) = replace_disk_after_uncached_upgrade(&simulation).await;
        cluster.get_host(2).machine.cut_power();
        sleep(10 * GUARANTEE_TIMEOUT).await;
        assert_eq!(fetch_waits(&cluster.get_host(0)).await.len(), 1);
        run_proposed_removals(&cluster.get_host(0), 1).await;
        cluster.get_host(2).restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn first_command_is_not_the_removal_that_the_voters_have_accepted() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 6).await;
        // The node without a vote then waits for every other one.
        let workload = load_collection(&cluster, 6).await;
        let map = cluster.load_latest_map();
        let voter_ids = map.metadata_group.voters.iter().map(|voter| voter.node_id);
        let lost_ids = voter_ids.sorted().take(2).collect_vec();
        let mut survivors = cluster.list_hosts();
        survivors.retain(|host| !lost_ids.contains(&host.get_node_id()));
        reboot_cluster(&cluster, &survivors).await;
        for expected_id in lost_ids {
            let wait = fetch_waits(&survivors[0]).await.remove(0);
            assert_eq!(
                wait.remedy.unwrap().command,
                format!("liveshard remove {expected_id} --force")
            );
            drop(
                survivors[0]
                    .run_request(async move |node| node.remove_node(expected_id, true).await)
                    .await,
            );
            sleep(GUARANTEE_TIMEOUT).await;
        }
        sleep(5 * GUARANTEE_TIMEOUT).await;
        old_disk::write_key(&workload, &survivors[0]).await;
    });
}

/// The shard replica of a voter keeps waiting for a lost node whose removal is pending.
#[test]
fn first_command_removes_the_peer_for_which_the_metadata_group_waits() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let hosts = cluster.list_hosts();
        // The waits are otherwise sorted by peer id, so the founder gives up its vote.
        let [non_voter_id, voter_id] = [0, 1].map(|index| hosts[index].get_node_id());
        for operation in [
            ClusterOperation::Drain {
                peer_ids: [non_voter_id].into(),
            },
            ClusterOperation::CancelDrain {
                peer_ids: [non_voter_id].into(),
            },
        ] {
            let request =
                hosts[3].run_request(async |node| node.run_operation(operation, false).await);
            request.await.unwrap();
            sleep(GUARANTEE_TIMEOUT).await;
        }
        let _workload = load_collection(&cluster, 4).await;
        assert_eq!(
            cluster
                .load_latest_map()
                .metadata_group
                .find_member(non_voter_id),
            None
        );
        sleep(GUARANTEE_TIMEOUT).await;
        // Host 3 keeps its boot record, so its metadata replica needs no removal, and accepts none.
        hosts[..3].iter().for_each(|host| host.machine.cut_power());
        hosts[2..].iter().for_each(Host::restart_process);
        for expected_id in [non_voter_id, voter_id] {
            sleep(5 * GUARANTEE_TIMEOUT).await;
            let command = lasting_outages::fetch_first_command(&hosts[3]).await;
            assert_eq!(
                command,
                Some(format!("liveshard recover without-peer {expected_id}"))
            );
            let recovery = hosts[3]
                .run_request(async move |node| node.recover_without_node(expected_id, true).await);
            let result = recovery.await;
            assert!(
                matches!(result, Ok(()) | Err(Error::UnknownOutcome(_))),
                "{result:?}"
            );
        }
        sleep(5 * GUARANTEE_TIMEOUT).await;
        assert_eq!(hosts[3].load_map().unwrap().nodes.len(), 2);
    });
}
