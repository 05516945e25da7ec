//! A removal takes no copy that a shard needs, whichever command commits first.

use futures::future::join_all;
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, LinkFailure, create_collection_request};
use liveshard_model::{NodeId, Result, Service, ShardId, ShardOperation};
use liveshard_shard_map::{Command, JoinNode, JoinToken, TransferEvent};
use tokio::time::sleep;

use super::*;

async fn remove_node(coordinator: &Host, node_id: NodeId, force: bool) -> Result<()> {
    (coordinator.run_request(async move |node| node.remove_node(node_id, force).await)).await
}

pub(super) async fn request_move(source: &Host, target: &Host) {
    let operation = ShardOperation::Move {
        from_node_id: source.get_node_id(),
        to_node_id: target.get_node_id(),
    };
    let request =
        source.run_request(async move |node| node.change_shard(NAME, ShardId(0), operation).await);
    request.await.unwrap();
}

/// Returns the hosts without a replica of `NAME`.
pub(super) fn list_free_hosts(cluster: &TestCluster) -> Vec<Host> {
    let mut hosts = cluster.list_hosts();
    hosts.retain(|host| host.find_replica(get_global_shard_id(cluster)).is_none());
    hosts
}

#[test]
fn one_of_three_concurrent_forced_removals_succeeds() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 6).await;
        let workload = load_collection(&cluster, 3).await;
        let coordinator = list_free_hosts(&cluster).remove(0);
        let node_ids = cluster.get_collection(NAME).shards[0].list_node_ids();
        let removals = (node_ids.iter()).map(|&id| remove_node(&coordinator, id, true));
        let mut results = join_all(removals).await;
        results.retain(Result::is_err);
        assert_eq!(results.len(), 2);
        for result in results {
            assert_error_contains(result, "would lose its majority");
        }
        sleep(GUARANTEE_TIMEOUT).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn forced_removal_of_the_last_live_replica_is_refused() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 3).await;
        let coordinator = list_free_hosts(&cluster).remove(0);
        let hosts = cluster.list_first_shard_hosts(NAME);
        hosts[1..]
            .iter()
            .for_each(|host| host.machine.kill_process());
        sleep(GUARANTEE_TIMEOUT).await;
        let removal = remove_node(&coordinator, hosts[0].get_node_id(), true);
        assert_error_contains(removal.await, "would lose its majority");
        hosts[1..].iter().for_each(Host::restart_process);
        workload.finish_and_check().await;
    });
}

#[test]
fn collection_avoids_a_node_whose_removal_commits_after_the_placement() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let node_id = cluster.get_host(4).get_node_id();
        let requests = cluster.get_host(1);
        let requests = requests.run_request(async move |node| {
            let cluster = node.get_cluster().unwrap();
            let request = create_collection_request(5, 1);
            let creation = cluster.plan_collection(NAME, request).await?;
            let force = false;
            (cluster.submit_command(Command::RemoveNode { node_id, force })).await?;
            cluster.submit_command(creation).await
        });
        assert_error_contains(requests.await, "removed while collection");
    });
}

#[test]
fn move_does_not_complete_to_a_removed_target() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 1).await;
        let source = cluster.list_first_shard_hosts(NAME).remove(0);
        let target = list_free_hosts(&cluster).remove(0);
        let completion = (target.machine.get_failpoints()).hold_failpoint("transfer.complete");
        request_move(&source, &target).await;
        completion.wait_for_hits(1).await;

        // The target's completion follows the removal in the log, before the controller's abort.
        let shard = cluster.get_collection(NAME).shards[0].clone();
        let commands = [
            Command::RemoveNode {
                node_id: target.get_node_id(),
                force: true,
            },
            Command::AdvanceTransfer {
                global_shard_id: shard.key,
                transfer_id: shard.transfer.as_ref().unwrap().id,
                event: TransferEvent::Complete,
            },
        ];
        let submissions = source.run_request(async |node| {
            let cluster = node.get_cluster().unwrap();
            Ok(join_all(commands.map(|command| cluster.submit_command(command))).await)
        });
        let results = submissions.await.unwrap();
        assert!(results[0].is_ok() && results[1].is_err(), "{results:?}");
        sleep(GUARANTEE_TIMEOUT).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn concurrent_joins_do_not_replace_a_majority_of_the_metadata_voters() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let map = cluster.load_latest_map();
        let voter_ids = Vec::from_iter(map.metadata_group.voters.iter().map(|voter| voter.node_id));
        // Each join was checked while the other's predecessor was running.
        let joins = [1, 2].map(|index| {
            Command::JoinNode(JoinNode {
                join_token: JoinToken(index as _),
                location: map.nodes[&voter_ids[index]].location.clone(),
                predecessor_id: None,
                observed_version: map.version,
            })
        });
        let coordinator = cluster.find_host(voter_ids[0]).unwrap();
        let submissions = coordinator.run_request(async |node| {
            let cluster = node.get_cluster().unwrap();
            Ok(join_all(joins.map(|join| cluster.submit_command(join))).await)
        });
        let mut results = submissions.await.unwrap();
        results.retain(Result::is_err);
        let [refusal] = results.try_into().unwrap();
        assert_error_contains(refusal, "the metadata group would lose its majority");
        load_collection(&cluster, 3).await.finish_and_check().await;
    });
}

#[test]
fn forced_removal_through_a_node_with_a_failed_link_keeps_the_last_copy() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let workload = load_collection(&cluster, 1).await;
        // The holder has no metadata vote, so the coordinator reaches the metadata leader.
        let (coordinator, holder) = (cluster.get_host(1), cluster.get_host(3));
        let source = cluster.list_first_shard_hosts(NAME).remove(0);
        request_move(&source, &holder).await;
        cluster.wait_for_convergence().await;
        let _relay_checks =
            Vec::from_iter((cluster.list_hosts().iter()).map(|host| {
                (host.machine.get_failpoints()).hold_failpoint("transport.check_link")
            }));
        let removal = async {
            sleep(2 * GUARANTEE_TIMEOUT).await;
            let result = remove_node(&coordinator, holder.get_node_id(), true).await;
            assert_error_contains(result, "would lose its majority");
        };
        (cluster.fail_link(&coordinator, &holder, LinkFailure::RefusedBothWays, removal)).await;
        workload.finish_and_check().await;
    });
}

#[test]
fn drop_ends_if_its_node_is_removed_during_the_verification() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        let workload = load_collection(&cluster, 3).await;
        let [leader, kept, dropped] = &cluster.list_first_shard_hosts(NAME)[..] else {
            panic!("the shard has three replicas");
        };
        // The kept follower never sees a drop that needs its verification.
        let publication = (kept.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        let node_id = dropped.get_node_id();
        let replica_drop = leader.run_request(async move |node| {
            let operation = ShardOperation::DropReplica { node_id };
            node.change_shard(NAME, ShardId(0), operation).await
        });
        let removal = async {
            sleep(GUARANTEE_TIMEOUT).await;
            assert!(cluster.get_collection(NAME).shards[0].transfer.is_some());
            remove_node(leader, node_id, true).await.unwrap();
            drop(publication);
        };
        tokio::join!(replica_drop, removal).0.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        workload.finish_and_check().await;
    });
}
