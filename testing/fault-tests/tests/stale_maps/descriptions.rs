use std::time::Duration;

use futures::future::join_all;
use liveshard_fault_tests::{Host, TestCluster, Workload, use_five_racks};
use liveshard_model::*;
use liveshard_shard_map::Command;
use liveshard_simulator::run_simulation;
use tokio::time::sleep;

use crate::index_changes::hold_map;

async fn describe_collection(host: &Host, name: &'static str) -> Vec<Result<()>> {
    let requests = host.run_request(async move |node| {
        Ok(vec![
            node.get_collection_config(name).await.map(drop),
            node.get_collection_info(name).await.map(drop),
        ])
    });
    requests.await.unwrap()
}

#[test]
fn isolated_node_describes_no_collection() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        Workload::create_collection(&cluster, "local", 1, 1).await;
        Workload::create_collection(&cluster, "deleted", 1, 3).await;
        let host = cluster.list_first_shard_hosts("local").remove(0);
        cluster.wait_for_convergence().await;
        simulation.get_network().isolate_nodes([&host.machine]);
        sleep(Duration::from_secs(3)).await;
        cluster
            .retry_request(|node| async move { node.delete_collection("deleted", false).await })
            .await;

        let requests = host.run_request(async |node| {
            let scope = SnapshotScope::from_collection("local");
            let facets = FacetRequest {
                key: "unindexed".parse().unwrap(),
                filter: Filter::default(),
                limit: 1,
            };
            Ok(vec![
                node.list_collections().await.map(drop),
                node.list_aliases().await.map(drop),
                node.list_restores().await.map(drop),
                node.list_snapshots(scope.clone()).await.map(drop),
                node.download_snapshot(scope, "unknown").await.map(drop),
                node.get_collection_cluster_info("unknown").await.map(drop),
                node.count_facets("deleted", facets).await.map(drop),
            ])
        });
        let results = [
            requests.await.unwrap(),
            describe_collection(&host, "local").await,
            describe_collection(&host, "deleted").await,
            describe_collection(&host, "unknown").await,
        ];
        for (index, result) in results.concat().into_iter().enumerate() {
            assert!(
                matches!(result, Err(Error::Unavailable(_))),
                "{index}: {result:?}"
            );
        }
    });
}

#[test]
fn node_majority_describes_only_a_collection_that_a_shard_confirms() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 7).await;
        Workload::create_collection(&cluster, "everywhere", 1, 7).await;
        cluster.wait_for_convergence().await;
        let replicas = cluster.load_latest_map().metadata_group.voters.clone();
        let (voters, others): (Vec<_>, Vec<_>) =
            (cluster.list_hosts().into_iter()).partition(|host| {
                replicas
                    .iter()
                    .any(|voter| voter.node_id == host.get_node_id())
            });
        let host = &others[0];
        for voter in &voters[..=voters.len() / 2] {
            voter.machine.cut_power();
        }
        sleep(Duration::from_secs(5)).await;
        assert_eq!(
            describe_collection(host, "everywhere").await,
            [Ok(()), Ok(())]
        );
        for result in describe_collection(host, "unknown").await {
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        }
    });
}

#[test]
fn collection_that_is_deleted_during_its_description_is_not_red() {
    run_simulation(2, async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        Workload::create_collection(&cluster, "products", 1, 3).await;
        cluster.wait_for_convergence().await;
        // The description waits for the report of this node.
        cluster.get_host(2).machine.pause_process();
        let host = cluster.get_host(0);
        let delete_collection = async {
            sleep(Duration::from_millis(20)).await;
            host.run_request(async |node| node.delete_collection("products", false).await)
                .await
        };
        let description = host.run_request(async |node| node.get_collection_info("products").await);
        let results = tokio::join!(description, delete_collection);
        assert!(
            matches!(results, (Err(Error::NotFound(_)), Ok(true))),
            "{results:?}"
        );
    });
}

#[test]
fn stale_node_describes_no_outdated_parameter() {
    check_stale_description(ClusterVersion::LATEST);
}

#[test]
fn stale_node_describes_no_outdated_parameter_at_version_3() {
    check_stale_description(ClusterVersion::V3);
}

fn check_stale_description(version: ClusterVersion) {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
            options.cluster.max_cluster_version = version;
        })
        .await;
        Workload::create_collection(&cluster, "products", 2, 3).await;
        cluster.wait_for_convergence().await;
        let (host, stale_host) = (cluster.get_host(0), cluster.get_host(2));
        let failpoint = hold_map(&stale_host);
        let update = UpdateCollection {
            replication_factor: Some(5),
            tuning_patch: Payload::default(),
        };
        let request =
            host.run_request(async |node| node.update_collection("products", update).await);
        request.await.unwrap();
        let descriptions = stale_host.run_request(async |node| {
            let (config, info) = tokio::try_join!(
                node.get_collection_config("products"),
                node.get_collection_info("products")
            )?;
            Ok([config, info.config].map(|config| config.replication_factor))
        });
        let release_map = async move {
            // By then, the node has asked the shards to confirm its own map.
            sleep(Duration::from_secs(3)).await;
            drop(failpoint);
        };
        assert_eq!(tokio::join!(descriptions, release_map).0, Ok([5, 5]));
    });
}

#[test]
fn concurrent_removals_leave_no_node_majority_with_outdated_parameters() {
    check_description_after_removals(12, true);
}

#[test]
fn concurrent_removals_create_no_tie() {
    check_description_after_removals(11, true);
}

#[test]
fn tie_after_a_removal_acknowledges_no_parameter_update() {
    check_description_after_removals(11, false);
}

/// Removes five nodes while a split separates the five voters from all other nodes. Unless `is_guarded`,
/// removes one and changes the count at once, as a recovery or a metadata leader of release 0.4.0 does.
fn check_description_after_removals(host_count: usize, is_guarded: bool) {
    run_simulation(1, async |simulation| {
        let cluster =
            TestCluster::start_with_options(&simulation, host_count, use_five_racks).await;
        // A node counts toward the node majority while it has a replica.
        Workload::create_collection(&cluster, "everywhere", 1, host_count as u32).await;
        cluster.wait_for_convergence().await;
        let group = cluster.load_latest_map().metadata_group.clone();
        let is_voter = |host: &Host| group.find_member(host.get_node_id()).is_some();
        let (voters, stale_hosts): (Vec<_>, Vec<_>) =
            cluster.list_hosts().into_iter().partition(is_voter);
        let mut collection_count = 0;
        let (name, holder) = loop {
            collection_count += 1;
            let name: &str = format!("products{collection_count}").leak();
            Workload::create_collection(&cluster, name, 1, 1).await;
            let holder = cluster.list_first_shard_hosts(name).remove(0);
            if !is_voter(&holder) {
                break (name, holder);
            }
        };
        cluster.wait_for_convergence().await;

        // Each removal passes its check before the split, and its first command commits after it.
        for voter in &voters {
            voter.machine.get_disk().set_sync_latency_ms(300..=300);
        }
        let removed_hosts = stale_hosts
            .iter()
            .filter(|host| host.index != holder.index)
            .take(if is_guarded { 5 } else { 1 });
        let removals = join_all(removed_hosts.map(|host| {
            let node_id = host.get_node_id();
            voters[0].run_request(async move |node| match is_guarded {
                true => node.remove_node(node_id, true).await,
                false => {
                    let command = Command::RemoveNode {
                        node_id,
                        force: true,
                    };
                    (node.get_cluster().unwrap().submit_command(command).await).map(drop)
                }
            })
        }));
        let split_network = async {
            sleep(Duration::from_millis(150)).await;
            (simulation.get_network()).isolate_nodes(stale_hosts.iter().map(|host| &host.machine));
        };
        let (results, ()) = tokio::join!(removals, split_network);
        let map = voters[0].load_map().unwrap();
        if is_guarded {
            // The removals have started, and none completes without the node majority.
            assert!(map.find_majority_change_version().is_some());
            assert!(results.iter().all(Result::is_err), "{results:?}");
        } else {
            assert_eq!(results, [Ok(())]);
        }
        sleep(Duration::from_secs(10)).await;

        let update = UpdateCollection {
            replication_factor: Some(2),
            tuning_patch: Payload::default(),
        };
        let update = voters[0].run_request(async |node| node.update_collection(name, update).await);
        let is_acknowledged = update.await.is_ok();
        let map = voters[0].load_map().unwrap();
        let expected_count = host_count - usize::from(!is_guarded);
        let counted_nodes = (map.nodes.keys()).filter(|&&node_id| map.is_node_counted(node_id));
        assert_eq!(
            [map.nodes.len(), counted_nodes.count()],
            [expected_count; 2]
        );
        let config = holder.run_request(async |node| node.get_collection_config(name).await);
        let replication_factor = config.await.unwrap().replication_factor;
        assert!(!is_acknowledged || replication_factor == 2);
    });
}
