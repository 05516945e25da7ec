//! Faults in which every process keeps running: links, disks, name servers and rack names.

use std::time::Duration;

use itertools::Itertools;
use liveshard_fault_tests::{Host, LinkFailure, TestCluster, checkers::check_service};
use liveshard_model::{ClusterOverview, OperatorService, ShardHealth};
use liveshard_simulator::{DiskOperation, run_simulation, wait_until};
use strum::VariantArray;

use crate::scenario::{COLLECTION, Layout, Scenario, sleep_seconds, wait_for_condition};

async fn fetch_overview(host: &Host) -> ClusterOverview {
    let request = host.run_request(|node| async move { node.get_overview().await });
    request.await.unwrap()
}

/// Asserts that no request has failed, and that none is slow in the next 3 s of virtual time.
async fn assert_normal_latency(scenario: &Scenario) {
    assert_eq!(scenario.workload.take_statistics().errors, []);
    sleep_seconds(3.0).await;
    let statistics = scenario.workload.take_statistics();
    println!("{statistics:?}");
    assert_eq!(statistics.errors, []);
    assert!(statistics.read_count > 20 && statistics.write_count > 20);
    assert!(statistics.max_read_latency < Duration::from_millis(100));
    assert!(statistics.max_write_latency < Duration::from_millis(200));
}

#[test]
fn failed_link_fails_no_request_and_changes_no_placement() {
    for (host_count, &failure) in [3, 6].into_iter().cartesian_product(LinkFailure::VARIANTS) {
        Layout::new(host_count, 6)
            .with_rebuilds()
            .run_scenario(async |scenario| {
                let [leader, follower] = scenario.get_replica_hosts();
                let controller = scenario.find_metadata_leader().await;
                let neighbor = scenario.get_host((controller.index + 1) % host_count);
                let version = scenario.load_latest_map().version;
                for (source, target) in [(follower, leader), (controller, neighbor)] {
                    println!("{host_count} hosts, {failure:?}");
                    let period = async {
                        sleep_seconds(1.5).await;
                        assert_normal_latency(scenario).await;
                        assert_normal_latency(scenario).await;
                        check_service(&scenario.workload, &scenario.list_hosts()).await;
                    };
                    scenario.fail_link(&source, &target, failure, period).await;
                }
                assert_eq!(scenario.load_latest_map().version, version);
            });
    }
}

#[test]
fn transfer_and_metadata_change_cross_a_failed_link() {
    for &failure in LinkFailure::VARIANTS {
        Layout::new(3, 1)
            .with_replication_factor(1)
            .run_scenario(async |scenario| {
                let transfer = scenario.plan_move(0);
                let period = async {
                    sleep_seconds(1.0).await;
                    transfer.run_to_completion().await;
                    scenario.assert_metadata_progress().await;
                };
                scenario
                    .fail_link(&transfer.target, &transfer.source, failure, period)
                    .await;
            });
    }
}

#[test]
fn lagging_follower_catches_up_across_a_failed_link() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [leader, follower, relay] = scenario.get_replica_hosts();
        follower.machine.kill_process();
        scenario.wait_for_log_purge().await;
        let period = async {
            follower.restart_process();
            scenario.wait_for_convergence().await;
            scenario.assert_service().await;
            assert_normal_latency(scenario).await;
            let nodes = fetch_overview(&leader).await.nodes;
            let routes = nodes
                .iter()
                .filter_map(|node| Some((node.peer_id, node.relay_peer_id?)));
            assert_eq!(
                routes.collect_vec(),
                [(follower.get_node_id(), relay.get_node_id())]
            );
        };
        scenario
            .fail_link(&leader, &follower, LinkFailure::DroppedBothWays, period)
            .await;
    });
}

#[test]
fn node_with_a_hung_disk_is_reported_and_rebuilt() {
    for (operation, is_idle) in [
        (DiskOperation::Sync, false),
        (DiskOperation::Write, true),
        (DiskOperation::Read, false),
    ] {
        Layout::new(4, 4)
            .with_rebuilds()
            .run_scenario(async |scenario| {
                if is_idle {
                    scenario.workload.stop_clients().await;
                }
                let host = scenario.find_metadata_leader().await;
                let mut other_hosts = scenario.list_hosts();
                other_hosts.remove(host.index);
                let installs = scenario.hold_on_all_hosts("transfer.fetch_manifest");
                host.machine.get_disk().hold_operation(operation);
                wait_until(Duration::from_secs(13), || !host.is_ready()).await;
                sleep_seconds(0.5).await;
                let overview = fetch_overview(&other_hosts[0]).await;
                let hung_nodes = overview.nodes.iter().filter(|node| node.is_disk_hung);
                assert_eq!(
                    hung_nodes.map(|node| node.peer_id).collect_vec(),
                    [host.get_node_id()]
                );
                let health = overview.shards.iter().map(|shard| shard.health).max();
                assert_eq!(health, Some(ShardHealth::Degraded));
                check_service(&scenario.workload, &other_hosts).await;
                drop(installs);
                scenario.wait_until_empty(&host).await;
                wait_for_condition(|| {
                    let group = &scenario.load_latest_map().metadata_group;
                    group.find_member(host.get_node_id()).is_none()
                })
                .await;
                host.machine.get_disk().release_operations();
                wait_until(Duration::from_secs(1), || host.is_ready()).await;
                scenario.workload.start_clients(1);
            });
    }
}

#[test]
fn slow_disk_and_common_stall_cause_no_rebuild() {
    Layout::new(4, 4)
        .with_rebuilds()
        .run_scenario(async |scenario| {
            let (hosts, version) = (scenario.list_hosts(), scenario.load_latest_map().version);
            let assert_ready_for = async |second_count| {
                for _ in 0..10 * second_count {
                    assert!(hosts.iter().all(Host::is_ready));
                    sleep_seconds(0.1).await;
                }
            };
            let disks = hosts
                .iter()
                .map(|host| host.machine.get_disk())
                .collect_vec();
            disks[1].set_sync_latency_ms(2000..=8000);
            assert_ready_for(30).await;
            disks[1].set_sync_latency_ms(0..=2);
            assert_ready_for(10).await;
            for disk in &disks {
                disk.hold_all_operations();
                assert_ready_for(1).await;
            }
            assert_ready_for(30).await;
            let shards = fetch_overview(&hosts[0]).await.shards;
            assert!(
                shards
                    .iter()
                    .all(|shard| shard.health == ShardHealth::Unavailable)
            );
            for disk in &disks {
                disk.release_operations();
                assert_ready_for(2).await;
            }
            scenario.end_outage().await;
            assert_eq!(scenario.load_latest_map().version, version);
        });
}

#[test]
fn cluster_forms_and_restarts_with_slow_name_resolution() {
    for latency_ms in [1200, 5000, 15_000] {
        run_simulation(1, async |simulation| {
            (simulation.get_network()).set_lookup_latency(Some(Duration::from_millis(latency_ms)));
            let cluster = TestCluster::start(&simulation, 3).await;
            cluster.get_host(0).restart_process();
            cluster.wait_for_convergence().await;
        });
    }
}

#[test]
fn connection_attempts_to_dead_nodes_back_off() {
    Layout::new(6, 1).run_scenario(async |scenario| {
        let hosts = [scenario.get_host(2), scenario.get_host(5)];
        hosts.iter().for_each(|host| host.machine.kill_process());
        sleep_seconds(5.0).await;
        let initial_count = scenario.get_network().get_connection_attempt_count();
        sleep_seconds(10.0).await;
        let attempt_count = scenario.get_network().get_connection_attempt_count() - initial_count;
        println!("{attempt_count} attempts");
        assert!(attempt_count < 300);
        hosts.iter().for_each(Host::restart_process);
        wait_until(Duration::from_millis(500), || {
            hosts.iter().all(Host::is_ready)
        })
        .await;
    });
}

/// Release 0.1.0 counted each stored name as another rack, as this release counts `second-rack0`.
#[test]
fn placement_is_repaired_for_stored_rack_names_with_invisible_characters() {
    let layout = Layout::new(6, 12).with_options(|options| {
        if ["host3:7000", "host4:7000"].contains(&options.peer_listen_address.as_str()) {
            options.cluster.location.rack.insert_str(0, "second-");
        }
    });
    for stored_names in [["rack0\r", "rack1\r"], ["\u{feff}rack0", "\"rack1\" "]] {
        layout.run_scenario(async |scenario| {
            let hosts = [scenario.get_host(0), scenario.get_host(3)];
            let node_ids = hosts.each_ref().map(Host::get_node_id);
            let has_shared_rack = || {
                (scenario.get_collection(COLLECTION).shards.iter())
                    .any(|shard| node_ids.iter().all(|&id| shard.find_replica(id).is_some()))
            };
            assert!(has_shared_rack());
            for (index, name) in (3..).zip(stored_names) {
                let host = scenario.get_host(index);
                host.update_options(|options| options.cluster.location.rack = name.into());
                host.restart_process();
                scenario.wait_for_convergence().await;
            }
            wait_for_condition(|| !has_shared_rack()).await;
            scenario.wait_for_convergence().await;
            hosts.iter().for_each(|host| host.machine.kill_process());
            scenario.assert_service().await;
            hosts.iter().for_each(Host::restart_process);
        });
    }
}
