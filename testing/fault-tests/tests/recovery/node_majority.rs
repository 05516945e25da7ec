//! Nodes without data, and one rack with half of the nodes, do not take the node majority (G7).

use std::time::Duration;

use futures::future::join_all;
use itertools::iproduct;
use liveshard_fault_tests::{
    GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT, checkers::check_minority_refuses_writes,
    create_collection_request, use_five_racks,
};
use liveshard_history::Write;
use liveshard_model::{ClusterOperation, CreateCollection, OperatorService, Result, Service};
use liveshard_simulator::wait_until;
use tokio::time::{sleep, timeout};

use super::{transfer_progress::run_operation, *};

/// Writes once the heartbeats of stopped nodes have expired.
async fn write_after_timeout(workload: &Workload, host: &Host) -> Result<u64> {
    sleep(2 * GUARANTEE_TIMEOUT).await;
    let write = Write::Upsert(workload.allocate_write_id());
    workload.write_keys(host, &[100], write).await
}

async fn add_hosts(cluster: &TestCluster, rack_indexes: &[usize]) {
    for rack_index in rack_indexes {
        let host = cluster.add_host();
        host.update_options(|options| options.cluster.location.rack = format!("rack{rack_index}"));
        host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
    }
    cluster.wait_for_convergence().await;
}

#[test]
fn writes_continue_after_the_drained_nodes_stop() {
    for drained_count in [3, 6] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, drained_count).await;
            let workload = Workload::create_collection(&cluster, NAME, 2, 3).await;
            let old_hosts = cluster.list_hosts();
            add_hosts(&cluster, &[0, 1, 2]).await;
            let host = cluster.get_host(drained_count);
            let peer_ids = old_hosts.iter().map(Host::get_node_id).collect();
            run_operation(&host, ClusterOperation::Drain { peer_ids }).await;
            cluster.wait_for_convergence().await;
            for old_host in &old_hosts {
                old_host.machine.kill_process();
            }
            write_after_timeout(&workload, &host).await.unwrap();
            assert!(host.is_ready());
        });
    }
}

#[test]
fn writes_continue_after_a_rack_with_half_of_the_nodes_fails() {
    for (added_racks, failed_indexes) in [(&[0][..], &[0, 3][..]), (&[0, 1, 0], &[0, 3, 5])] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            add_hosts(&cluster, added_racks).await;
            let workload = Workload::create_collection(&cluster, NAME, 6, 3).await;
            cluster.wait_for_convergence().await;
            for &index in failed_indexes {
                cluster.get_host(index).machine.cut_power();
            }
            write_after_timeout(&workload, &cluster.get_host(2))
                .await
                .unwrap();
        });
    }
}

#[test]
fn writes_continue_after_unreachable_nodes_join() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let workload = load_collection(&cluster, 1).await;
        for _ in 0..2 {
            let host = cluster.add_host();
            let address = format!("host{}:1", host.index);
            host.update_options(|options| options.cluster.location.peer_address = address);
            host.restart_process();
        }
        for _ in 0..3 {
            write_after_timeout(&workload, &cluster.get_host(0))
                .await
                .unwrap();
        }
    });
}

#[test]
fn overview_names_a_critical_rack_and_the_remedy_for_its_failure() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        add_hosts(&cluster, &[1, 0, 0, 0]).await;
        let workload = Workload::create_collection(&cluster, NAME, 8, 3).await;
        cluster.wait_for_convergence().await;
        let host = cluster.get_host(2);
        let fetch_overview = async || {
            host.run_request(async |node| node.get_overview().await)
                .await
                .unwrap()
        };
        let overview = fetch_overview().await;
        assert_eq!(overview.critical_racks, ["rack0"]);
        assert_eq!(overview.majority_loss, None);

        for index in [0, 4, 5, 6] {
            cluster.get_host(index).machine.cut_power();
        }
        assert_error_contains(write_after_timeout(&workload, &host).await, "majority");
        let loss = fetch_overview().await.majority_loss.unwrap();
        assert_eq!(loss.unreachable_peer_ids.len(), 4);
        let node_id = loss.unreachable_peer_ids[0];
        assert_eq!(
            loss.remedy.unwrap().command,
            format!("liveshard recover without-peer {node_id}")
        );
        host.run_request(async move |node| node.recover_without_node(node_id, true).await)
            .await
            .unwrap();
        write_after_timeout(&workload, &host).await.unwrap();
    });
}

#[test]
fn nodes_of_a_new_collection_count_once_its_creation_is_acknowledged() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 9).await;
        let request = CreateCollection {
            shard_count: Some(3),
            replication_factor: Some(3),
            vectors: Default::default(),
            tuning: Default::default(),
        };
        let host = cluster.get_host(0);
        let creation = host.run_request(async |node| node.create_collection("new", request).await);
        creation.await.unwrap();
        assert!(
            host.load_map()
                .unwrap()
                .nodes
                .values()
                .all(|node| node.is_counted_in_majority)
        );
    });
}

#[test]
fn writes_continue_after_a_smaller_rack_fails_beside_returned_nodes() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 9).await;
        add_hosts(&cluster, &[0, 0]).await;
        let workload = Workload::create_collection(&cluster, NAME, 10, 3).await;
        for host in [7, 8].map(|index| cluster.get_host(index)) {
            let node_id = host.get_node_id();
            host.machine.kill_process();
            wait_until(RECOVERY_TIMEOUT, || {
                !cluster.load_latest_map().is_node_counted(node_id)
            })
            .await;
            host.restart_process();
            cluster.wait_for_convergence().await;
        }
        sleep(GUARANTEE_TIMEOUT).await;
        for index in [0, 3, 6, 9, 10] {
            cluster.get_host(index).machine.cut_power();
        }
        write_after_timeout(&workload, &cluster.get_host(1))
            .await
            .unwrap();
    });
}

#[test]
fn minority_with_a_shard_quorum_refuses_writes_from_the_start_of_a_split() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 3).await;
        let minority = &cluster.list_first_shard_hosts(NAME)[..2];
        let replica = minority[0]
            .find_replica(get_global_shard_id(&cluster))
            .unwrap();
        let last_index = replica.get_group().get_progress().last_index;
        (simulation.get_network()).isolate_nodes(minority.iter().map(|host| &host.machine));
        let writes = iproduct!(minority, [0, 1, 100, 1000]).map(async |(host, delay_ms)| {
            sleep(Duration::from_millis(delay_ms)).await;
            let write = Write::Upsert(workload.allocate_write_id());
            assert_error_contains(workload.write_keys(host, &[100], write).await, "majority");
        });
        join_all(writes).await;
        assert!(replica.get_group().get_status().is_leader);
        assert_eq!(replica.get_group().get_progress().last_index, last_index);
    });
}

/// Returns a cluster that is large enough for delegated rounds, and its hosts by ascending node id.
/// The last one is the delegate.
async fn start_large_cluster(simulation: &Simulation) -> (TestCluster, Workload, Vec<Host>) {
    let cluster = TestCluster::start(simulation, 17).await;
    let workload = Workload::create_collection(&cluster, NAME, 17, 3).await;
    cluster.wait_for_convergence().await;
    let mut hosts = cluster.list_hosts();
    hosts.sort_by_key(Host::get_node_id);
    (cluster, workload, hosts)
}

#[test]
fn writes_of_a_large_cluster_share_rounds_and_wait_for_no_paused_delegate() {
    run_seeds(async |simulation| {
        let (_cluster, workload, hosts) = start_large_cluster(&simulation).await;
        let write_on_hosts = async |hosts: &[Host], key| {
            let writes = hosts.iter().map(async |host| {
                let write = Write::Upsert(workload.allocate_write_id());
                workload.write_keys(host, &[key], write).await.unwrap();
            });
            join_all(writes).await;
        };
        let failpoints = hosts.iter().map(|host| host.machine.get_failpoints());
        let rounds = Vec::from_iter(failpoints.map(|set| set.count_hits("cluster.probe_majority")));
        write_on_hosts(&hosts, 100).await;
        let round_count: u64 = rounds
            .into_iter()
            .map(|counter| counter.get_hit_count())
            .sum();
        assert!((1..=3).contains(&round_count), "{round_count}");

        let (delegate, other_hosts) = hosts.split_last().unwrap();
        let hold = (delegate.machine.get_failpoints()).hold_failpoint("cluster.probe_majority");
        let writes = write_on_hosts(other_hosts, 101);
        timeout(Duration::from_millis(200), writes).await.unwrap();
        assert!(hold.get_hit_count() > 0);
    });
}

#[test]
fn minority_of_a_large_cluster_refuses_writes_whichever_side_has_the_delegate() {
    for minority_indexes in [0..8, 9..17] {
        run_seeds(async |simulation| {
            let (_cluster, workload, hosts) = start_large_cluster(&simulation).await;
            let minority = &hosts[minority_indexes.clone()];
            (simulation.get_network()).isolate_nodes(minority.iter().map(|host| &host.machine));
            let writes = iproduct!(minority, [0, 1, 100, 1000]).map(async |(host, delay_ms)| {
                sleep(Duration::from_millis(delay_ms)).await;
                let write = Write::Upsert(workload.allocate_write_id());
                assert_error_contains(workload.write_keys(host, &[100], write).await, "majority");
            });
            let duration = Duration::from_millis(2600);
            timeout(duration, join_all(writes)).await.unwrap();
        });
    }
}

#[test]
fn minority_with_the_metadata_quorum_refuses_changes_from_the_start_of_a_split() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 11, use_five_racks).await;
        Workload::create_collection(&cluster, NAME, 11, 3).await;
        cluster.wait_for_convergence().await;
        let voters = cluster.load_latest_map().metadata_group.voters.clone();
        let minority = Vec::from_iter(
            voters
                .iter()
                .filter_map(|voter| cluster.find_host(voter.node_id)),
        );
        (simulation.get_network()).isolate_nodes(minority.iter().map(|host| &host.machine));
        let request = create_collection_request(1, 1);
        let creation =
            minority[0].run_request(async |node| node.create_collection("new", request).await);
        assert_error_contains(creation.await, "majority");
        assert!(!cluster.has_collection("new"));
    });
}

#[test]
fn write_outlasts_a_brief_split_and_waits_for_no_paused_node() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        let workload = load_collection(&cluster, 3).await;
        let (hosts, network) = (
            cluster.list_first_shard_hosts(NAME),
            simulation.get_network(),
        );
        let write_key = async || {
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(&hosts[0], &[100], write).await.unwrap();
        };
        network.isolate_nodes(hosts[..2].iter().map(|host| &host.machine));
        tokio::join!(write_key(), async {
            sleep(Duration::from_secs(1)).await;
            network.heal_partitions();
        });
        for host in cluster
            .list_hosts()
            .iter()
            .filter(|host| host.index != hosts[0].index)
        {
            cluster.wait_for_convergence().await;
            host.machine.pause_process();
            timeout(Duration::from_millis(100), write_key())
                .await
                .unwrap();
            host.machine.resume_process();
        }
    });
}

#[test]
fn node_with_a_stale_map_needs_the_majority_of_the_current_one() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 11, use_five_racks).await;
        cluster.wait_for_convergence().await;
        let map = cluster.load_latest_map();
        let mut counted_hosts = cluster.list_hosts();
        counted_hosts.retain(|host| map.is_node_counted(host.get_node_id()));
        assert_eq!(counted_hosts.len(), 5);
        let stale = &counted_hosts[4];
        let _maps = (stale.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        let request = create_collection_request(11, 3);
        let creation =
            counted_hosts[0].run_request(async |node| node.create_collection(NAME, request).await);
        creation.await.unwrap();
        sleep(GUARANTEE_TIMEOUT).await;
        let require_majority = || {
            stale
                .run_request(async |node| node.get_cluster().unwrap().require_node_majority().await)
        };
        require_majority().await.unwrap();
        (simulation.get_network()).isolate_nodes(counted_hosts.iter().map(|host| &host.machine));
        assert_error_contains(require_majority().await, "majority");
        assert_eq!(stale.load_map().unwrap().version, map.version);
    });
}

/// Starts 11 nodes, of which 9 count. Returns 5 of those without the metadata quorum, and the other 6 nodes.
async fn start_with_uncounted_nodes(
    simulation: &Simulation,
) -> (TestCluster, Workload, Vec<Host>, Vec<Host>) {
    let cluster = TestCluster::start_with_options(simulation, 9, use_five_racks).await;
    let workload = Workload::create_collection(&cluster, NAME, 3, 3).await;
    add_hosts(&cluster, &[0, 1]).await;
    let (map, mut hosts) = (cluster.load_latest_map(), cluster.list_hosts());
    hosts.sort_by_key(|host| {
        let (node_id, voters) = (host.get_node_id(), &map.metadata_group.voters);
        let is_voter = voters.iter().any(|voter| voter.node_id == node_id);
        (!map.is_node_counted(node_id), is_voter, host.index == 0)
    });
    assert!(!map.is_node_counted(hosts[9].get_node_id()));
    let other_hosts = hosts.split_off(5);
    (cluster, workload, hosts, other_hosts)
}

/// Gives every node a replica, which begins a change of the counted nodes.
fn begin_counting_all_nodes(cluster: &TestCluster) {
    let (host, request) = (cluster.get_host(0), create_collection_request(11, 1));
    let creation = async move {
        host.run_request(async |node| node.create_collection("new", request).await)
            .await
    };
    cluster.spawn_task(creation).detach();
}

fn counts_all_nodes(host: &Host) -> bool {
    (host.load_map()).is_some_and(|map| map.nodes.values().all(|node| node.is_counted_in_majority))
}

#[test]
fn only_one_side_writes_if_a_majority_change_completes_during_a_split() {
    run_seeds(async |simulation| {
        let (cluster, workload, old_majority, new_majority) =
            start_with_uncounted_nodes(&simulation).await;
        let hold_maps =
            |host: &Host| (host.machine.get_failpoints()).hold_failpoint("cluster.publish_map");
        let old_holds = Vec::from_iter(old_majority.iter().map(hold_maps));
        begin_counting_all_nodes(&cluster);
        sleep(GUARANTEE_TIMEOUT).await;
        let new_holds = Vec::from_iter(new_majority[1..].iter().map(hold_maps));
        drop(old_holds);
        wait_until(RECOVERY_TIMEOUT, || counts_all_nodes(&new_majority[0])).await;
        assert!(!counts_all_nodes(&new_majority[1]));
        (simulation.get_network()).isolate_nodes(old_majority.iter().map(|host| &host.machine));
        tokio::join!(
            check_minority_refuses_writes(&cluster, &workload, &new_majority),
            check_minority_refuses_writes(&cluster, &workload, &old_majority),
            async {
                sleep(Duration::from_millis(100)).await;
                drop(new_holds);
            }
        );
    });
}

#[test]
fn restarted_minority_does_not_return_to_its_former_majority() {
    run_seeds(async |simulation| {
        let (cluster, workload, old_majority, new_majority) =
            start_with_uncounted_nodes(&simulation).await;
        let holds = Vec::from_iter(
            (old_majority.iter())
                .map(|host| (host.machine.get_failpoints()).hold_failpoint("cluster.cache_map")),
        );
        begin_counting_all_nodes(&cluster);
        sleep(GUARANTEE_TIMEOUT).await;
        (simulation.get_network()).isolate_nodes(old_majority.iter().map(|host| &host.machine));
        for host in &old_majority {
            host.machine.kill_process();
        }
        drop(holds);
        for host in &old_majority {
            host.restart_process();
        }
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let accepts_writes = async |host: &Host| {
            let writes = (0..8).map(async |key| {
                let write = Write::Upsert(workload.allocate_write_id());
                workload.write_keys(host, &[key], write).await
            });
            join_all(writes).await.iter().any(Result::is_ok)
        };
        assert!(
            !(accepts_writes(&old_majority[0]).await && accepts_writes(&new_majority[0]).await),
            "both sides of the split acknowledged writes"
        );
    });
}

/// A second split starts a slow round of probes just before the heartbeats of the first expire.
#[test]
fn second_split_does_not_postpone_the_refusal_of_the_minority() {
    for delay_ms in (1700..1900).step_by(5) {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 5).await;
            let workload = load_collection(&cluster, 3).await;
            let (hosts, network) = (cluster.list_hosts(), simulation.get_network());
            let machines = Vec::from_iter(hosts.iter().map(|host| &host.machine));
            network.isolate_nodes(machines[..2].iter().copied());
            let split_minority = async {
                sleep(Duration::from_millis(delay_ms)).await;
                network.isolate_nodes([machines[0]]);
            };
            let check = check_minority_refuses_writes(&cluster, &workload, &hosts[..2]);
            tokio::join!(check, split_minority);
        });
    }
}

/// Returns the hosts of a cluster of seven: three metadata voters with the leader first, and the others
/// with those that have no vote last. All count toward the node majority.
async fn start_seven_counted_hosts(simulation: &Simulation) -> (TestCluster, Vec<Host>) {
    let cluster = TestCluster::start(simulation, 7).await;
    Workload::create_collection(&cluster, NAME, 7, 3).await;
    cluster.wait_for_convergence().await;
    let (map, mut hosts) = (cluster.load_latest_map(), cluster.list_hosts());
    let overview = hosts[0].run_request(async |node| node.get_overview().await);
    let leader_id = overview.await.unwrap().metadata_leader_id;
    hosts.sort_by_key(|host| {
        let node_id = host.get_node_id();
        (
            map.metadata_group.find_member(node_id).is_none(),
            Some(node_id) != leader_id,
        )
    });
    (cluster, hosts)
}

#[test]
fn partition_during_a_removal_leaves_one_node_majority() {
    for delay_ms in (50..2000).step_by(150) {
        run_simulation(1, async |simulation| {
            let (_cluster, hosts) = start_seven_counted_hosts(&simulation).await;
            for host in &hosts {
                host.machine.get_disk().set_sync_latency_ms(100..=100);
            }
            let node_id = hosts[6].get_node_id();
            let removal =
                hosts[0].run_request(async move |node| node.remove_node(node_id, true).await);
            let split_network = async {
                sleep(Duration::from_millis(delay_ms)).await;
                (simulation.get_network())
                    .isolate_nodes(hosts[..3].iter().map(|host| &host.machine));
            };
            let (result, ()) = tokio::join!(removal, split_network);
            sleep(5 * GUARANTEE_TIMEOUT).await;
            let mut majority_count = 0;
            for host in [&hosts[0], &hosts[3]] {
                let check = host.run_request(async |node| {
                    node.get_cluster().unwrap().require_node_majority().await
                });
                majority_count += usize::from(check.await.is_ok());
            }
            assert!(majority_count <= 1, "delay_ms {delay_ms}: {result:?}");
        });
    }
}

#[test]
fn minority_with_a_metadata_quorum_drains_no_node() {
    run_seeds(async |simulation| {
        let (cluster, hosts) = start_seven_counted_hosts(&simulation).await;
        (simulation.get_network()).isolate_nodes(hosts[..3].iter().map(|host| &host.machine));
        sleep(2 * GUARANTEE_TIMEOUT).await;
        let node_id = hosts[6].get_node_id();
        let drain =
            hosts[0].run_request(async move |node| node.set_node_draining(node_id, true).await);
        assert_error_contains(drain.await, "cannot reach a majority");
        assert_eq!(
            cluster.load_latest_map().nodes[&node_id].state,
            liveshard_shard_map::NodeState::Active
        );
    });
}
