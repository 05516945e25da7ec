//! An empty node founds no second cluster, or leaves or reports the one that it has founded (G8).

use std::time::Duration;

use futures::future::join_all;
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT};
use liveshard_model::{
    CreateCollection, Error, OperatorService, Payload, Result, Service, VectorSchema,
};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

const ISOLATION_DURATION: Duration = Duration::from_secs(5);
const CONFLICT_TEXT: &str = "belongs to another cluster";

async fn init_cluster(host: &Host) -> Result<()> {
    host.run_request(|node| async move { node.init_cluster().await })
        .await
}

async fn list_collections(host: &Host) -> Result<Vec<String>> {
    host.run_request(|node| async move { node.list_collections().await })
        .await
}

async fn describe_conflicts(host: &Host) -> String {
    let overview = host.run_request(|node| async move { node.get_overview().await });
    overview.await.unwrap().cluster_conflicts.join("\n")
}

async fn create_other_collection(host: &Host) -> Result<()> {
    let request = CreateCollection {
        vectors: VectorSchema::new(),
        shard_count: None,
        replication_factor: None,
        tuning: Payload::default(),
    };
    host.run_request(|node| async move { node.create_collection("other", request).await })
        .await
}

/// Returns host 0, which has `bootstrap`, no join address and an empty disk, and is still isolated.
async fn restart_empty_founder(
    simulation: &Simulation,
    cluster: &TestCluster,
    is_loopback_only: bool,
) -> Host {
    let founder = cluster.get_host(0);
    founder.update_options(|options| {
        options.cluster.join_addresses.clear();
        options.cluster.is_loopback_only = is_loopback_only;
    });
    simulation.get_network().isolate_nodes([&founder.machine]);
    founder.restart_with_empty_disk();
    sleep(ISOLATION_DURATION).await;
    assert_eq!(founder.is_ready(), is_loopback_only);
    founder
}

async fn check_founder_rejoins(founder: &Host, workload: &Workload) {
    wait_until(RECOVERY_TIMEOUT, || {
        founder.is_ready() && founder.load_map().unwrap().nodes.len() == 3
    })
    .await;
    assert_eq!(list_collections(founder).await.unwrap(), [NAME]);
    workload.finish_and_check().await;
}

/// Starts three nodes that list each other and have no `bootstrap`.
async fn start_uninitialized_nodes(simulation: &Simulation) -> TestCluster {
    let cluster = TestCluster::new(simulation, 3);
    for host in cluster.list_hosts() {
        host.update_options(|options| options.cluster.bootstrap = false);
        host.restart_process();
    }
    sleep(ISOLATION_DURATION).await;
    assert!(!cluster.list_hosts().iter().any(Host::is_ready));
    cluster
}

#[test]
fn isolated_node_with_a_network_address_founds_no_second_cluster() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let founder = restart_empty_founder(&simulation, &cluster, false).await;
        assert_error_contains(list_collections(&founder).await, "`liveshard init`");
        simulation.get_network().heal_partitions();
        check_founder_rejoins(&founder, &workload).await;
    });
}

#[test]
fn founder_with_a_network_address_admits_a_peer_only_with_another_join_address() {
    for join_address_count in [0, 1] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 1).await;
            let (founder, peer) = (cluster.get_host(0), cluster.add_host());
            founder.update_options(|options| {
                options.cluster.is_loopback_only = false;
                options.cluster.join_addresses.truncate(join_address_count);
            });
            cluster.list_hosts().iter().for_each(Host::restart_process);
            sleep(4 * ISOLATION_DURATION).await;
            assert!(founder.is_ready());
            assert_eq!(founder.load_map().unwrap().nodes.len(), 1);
            founder
                .update_options(|options| options.cluster.join_addresses.push("host1:7000".into()));
            founder.restart_process();
            wait_until(RECOVERY_TIMEOUT, || peer.is_ready()).await;
        });
    }
}

#[test]
fn founder_with_a_network_address_and_peers_starts_only_with_another_join_address() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (workload, founder) = (load_collection(&cluster, 3).await, cluster.get_host(0));
        founder.update_options(|options| options.cluster.join_addresses.truncate(1));
        founder.restart_process();
        sleep(ISOLATION_DURATION).await;
        assert_error_contains(
            founder.get_exit().expect("the founder runs"),
            r#"join = ["host0:7000", "host"#,
        );
        founder.update_options(|options| options.cluster.join_addresses.push("host1:7000".into()));
        founder.restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn unchanged_founder_joins_the_cluster_that_lists_its_address() {
    for has_rebooted in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let workload = load_collection(&cluster, 3).await;
            let founder = restart_empty_founder(&simulation, &cluster, true).await;
            if has_rebooted {
                founder.machine.cut_power();
                founder.restart_process();
            }
            simulation.get_network().heal_partitions();
            check_founder_rejoins(&founder, &workload).await;
        });
    }
}

#[test]
fn unchanged_founder_refuses_requests_until_the_other_cluster_has_a_quorum() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let founder = restart_empty_founder(&simulation, &cluster, true).await;
        cluster.get_host(2).machine.pause_process();
        simulation.get_network().heal_partitions();
        sleep(ISOLATION_DURATION).await;
        for _ in 0..200 {
            assert!(!founder.is_ready());
            assert_error_contains(list_collections(&founder).await, CONFLICT_TEXT);
            sleep(Duration::from_millis(100)).await;
        }
        cluster.get_host(2).machine.resume_process();
        check_founder_rejoins(&founder, &workload).await;
    });
}

#[test]
fn founder_with_a_collection_keeps_it_and_reports_the_conflict() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let (former_id, peer) = (cluster.get_host(0).get_node_id(), cluster.get_host(1));
        let founder = restart_empty_founder(&simulation, &cluster, true).await;
        create_other_collection(&founder).await.unwrap();
        // The next process starts from the founding map, and has the collection only in its log.
        founder.machine.cut_power();
        founder.machine.get_disk().flip_bit("shard-map", 20);
        founder.restart_process();
        simulation.get_network().heal_partitions();
        sleep(2 * ISOLATION_DURATION).await;
        assert!(!founder.is_ready() && peer.is_ready());
        assert_eq!(list_collections(&founder).await.unwrap(), ["other"]);
        for host in [&founder, &peer] {
            assert!(describe_conflicts(host).await.contains(CONFLICT_TEXT));
        }

        let removal =
            peer.run_request(|node| async move { node.remove_node(former_id, true).await });
        removal.await.unwrap();
        wait_until(RECOVERY_TIMEOUT, || founder.is_ready()).await;
    });
}

#[test]
fn change_that_races_with_the_join_is_kept_or_not_acknowledged() {
    let mut outcomes = std::collections::BTreeSet::new();
    for seed in 0..24 {
        run_simulation(seed, async |simulation| {
            let cluster = TestCluster::start(&simulation, 3).await;
            let founder = restart_empty_founder(&simulation, &cluster, true).await;
            let failpoints = founder.machine.get_failpoints();
            let publication = failpoints.hold_failpoint("cluster.publish_map");
            simulation.get_network().heal_partitions();
            sleep(Duration::from_millis(seed * 25)).await;
            let (result, ()) = tokio::join!(create_other_collection(&founder), async {
                sleep(GUARANTEE_TIMEOUT).await;
                drop(publication);
            });
            sleep(2 * ISOLATION_DURATION).await;
            let names = list_collections(&founder).await.unwrap();
            assert_eq!(names == ["other"], result.is_ok(), "{result:?}");
            outcomes.insert(result.is_ok());
        });
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn concurrent_inits_found_one_cluster() {
    for seed in 0..12 {
        run_simulation(seed, async |simulation| {
            let cluster = start_uninitialized_nodes(&simulation).await;
            let hosts = cluster.list_hosts();
            let results = join_all(hosts.iter().map(async |host| {
                // Lengthens the time between a founder's decision and its membership.
                host.machine.get_disk().set_sync_latency_ms(500..=500);
                sleep(Duration::from_millis(200 * seed * host.index as u64)).await;
                init_cluster(host).await
            }));
            match results.await.iter().flatten().count() {
                0 => init_cluster(&hosts[0]).await.unwrap(),
                founder_count => assert_eq!(founder_count, 1),
            }
            wait_until(RECOVERY_TIMEOUT, || {
                (hosts.iter()).all(|host| host.load_map().is_some_and(|map| map.nodes.len() == 3))
            })
            .await;
        });
    }
}

#[test]
fn init_requires_all_join_addresses_and_succeeds_once() {
    run_seeds(async |simulation| {
        let cluster = start_uninitialized_nodes(&simulation).await;
        let founder = cluster.get_host(0);
        cluster.get_host(2).machine.kill_process();
        assert_error_contains(init_cluster(&founder).await, "host2:7000 does not answer");
        cluster.get_host(2).restart_process();
        sleep(ISOLATION_DURATION).await;
        assert!(founder.load_map().is_none());

        init_cluster(&founder).await.unwrap();
        cluster.wait_for_convergence().await;
        for _ in 0..2 {
            let result = init_cluster(&founder).await;
            assert!(matches!(result, Err(Error::AlreadyExists(_))), "{result:?}");
            founder.restart_with_empty_disk();
        }
    });
}

#[test]
fn second_cluster_of_several_nodes_stops_serving_the_clients_of_the_first() {
    for has_collection in [false, true] {
        run_seeds(async |simulation| {
            let cluster = TestCluster::start(&simulation, 5).await;
            let workload = load_collection(&cluster, 5).await;
            let seeds = [cluster.get_host(0), cluster.get_host(1)];
            (simulation.get_network()).isolate_nodes(seeds.iter().map(|host| &host.machine));
            for host in &seeds {
                host.update_options(|options| options.cluster.join_addresses.truncate(2));
                host.restart_with_empty_disk();
            }
            sleep(ISOLATION_DURATION).await;
            if has_collection {
                create_other_collection(&seeds[0]).await.unwrap();
            }
            simulation.get_network().heal_partitions();
            sleep(ISOLATION_DURATION).await;
            for host in seeds.iter().cycle().take(400) {
                assert!(!host.is_ready());
                match list_collections(host).await {
                    result if has_collection => assert_eq!(result.unwrap(), ["other"]),
                    result => assert_error_contains(result, CONFLICT_TEXT),
                }
                sleep(Duration::from_millis(100)).await;
            }
            seeds.iter().for_each(|host| host.machine.kill_process());
            for host in &seeds {
                host.update_options(|options| {
                    options.cluster.join_addresses = vec!["host2:7000".into()]
                });
                host.restart_with_empty_disk();
            }
            workload.finish_and_check().await;
        });
    }
}
