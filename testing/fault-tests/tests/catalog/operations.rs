//! Routine operations and single failures fail no request.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Host};
use liveshard_model::{Result, ShardOperation};
use tokio::time::sleep;

use crate::scenario::*;

#[test]
fn dead_node_is_rebuilt() {
    Layout::new(6, 8)
        .with_rebuilds()
        .run_scenario(async |scenario| {
            let host = scenario.find_metadata_leader().await;
            host.machine.cut_power();
            scenario.wait_until_empty(&host).await;
        });
}

#[test]
fn node_is_drained_and_removed() {
    for replication_factor in 1..=3 {
        Layout::new(5, 6)
            .with_replication_factor(replication_factor)
            .run_scenario(async |scenario| {
                let host = scenario.find_metadata_leader().await;
                scenario.drain_host(&host).await;
                scenario.remove_host(&host, false).await;
                wait_for_condition(|| host.get_exit().is_some()).await;
            });
    }
}

#[test]
fn dead_node_is_removed_by_force() {
    Layout::new(4, 4).run_scenario(async |scenario| {
        let host = scenario.find_metadata_leader().await;
        host.machine.kill_process();
        scenario.remove_host(&host, true).await;
        scenario.wait_until_empty(&host).await;
    });
}

#[test]
fn replication_factor_rises_and_falls() {
    Layout::new(5, 3).run_scenario(async |scenario| {
        for replication_factor in [5, 1, 2] {
            scenario.update_collection(Some(replication_factor)).await;
            scenario.wait_for_convergence().await;
            assert_eq!(
                scenario.get_shard(0).replicas.len() as u32,
                replication_factor
            );
        }
    });
}

#[test]
fn leader_replicas_are_dropped_until_one_remains() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let drop_leader = async || {
            scenario
                .drop_replica(&scenario.list_replica_hosts(0)[0])
                .await
        };
        drop_leader().await.unwrap();
        drop_leader().await.unwrap();
        assert_error_contains(drop_leader().await, "only replica");
    });
}

#[test]
fn one_of_two_concurrent_drops_of_the_last_replicas_fails() {
    Layout::new(3, 1)
        .with_replication_factor(2)
        .run_scenario(async |scenario| {
            let [first, second] = scenario.get_replica_hosts();
            let results = futures::join!(
                scenario.drop_replica(&first),
                scenario.drop_replica(&second)
            );
            assert_eq!(results.0.is_err(), scenario.has_replica(&first));
            assert_eq!(results.1.is_err(), scenario.has_replica(&second));
            assert_error_contains(results.0.and(results.1), "was aborted");
        });
}

async fn drop_surplus_replica(
    scenario: &Scenario,
    host: &Host,
    min_active_count: u32,
) -> Result<()> {
    let node_id = host.get_node_id();
    let operation = ShardOperation::DropSurplusReplica {
        node_id,
        min_active_count,
    };
    scenario.change_shard(0, operation).await
}

#[test]
fn concurrent_drops_leave_min_active_replicas() {
    Layout::new(5, 1)
        .with_replication_factor(5)
        .run_scenario(async |scenario| {
            let hosts = scenario.list_replica_hosts(0);
            let drops = hosts
                .iter()
                .map(|host| drop_surplus_replica(scenario, host, 3));
            let mut results = futures::future::join_all(drops).await;
            scenario.wait_for_convergence().await;
            assert_eq!(scenario.get_shard(0).replicas.len(), 3);
            results.retain(|result| result.is_err());
            assert_eq!(results.len(), 3);
            for result in results {
                assert_error_contains(result, "`min_active` is 3");
            }
        });
}

#[test]
fn version_3_refuses_a_drop_with_min_active() {
    Layout::new(3, 1)
        .with_replication_factor(3)
        .with_options(|options| {
            options.cluster.max_cluster_version = liveshard_model::ClusterVersion::V3
        })
        .run_scenario(async |scenario| {
            let [host, ..] = scenario.get_replica_hosts::<3>();
            let result = drop_surplus_replica(scenario, &host, 2).await;
            assert_error_contains(result, "needs cluster version 4");
            assert_eq!(scenario.get_shard(0).replicas.len(), 3);
        });
}

#[test]
fn replica_of_a_dead_node_does_not_count_toward_min_active() {
    Layout::new(5, 1)
        .with_replication_factor(4)
        .run_scenario(async |scenario| {
            let [_, _, live_host, stopped_host] = scenario.get_replica_hosts();
            stopped_host.machine.cut_power();
            sleep(GUARANTEE_TIMEOUT).await;
            let result = drop_surplus_replica(scenario, &live_host, 3).await;
            assert_error_contains(result, "has 2 other active replicas");
            drop_surplus_replica(scenario, &live_host, 2).await.unwrap();
            stopped_host.restart_process();
        });
}

#[test]
fn rolling_restart_hands_over_every_leadership() {
    Layout::new(3, 6).run_scenario(async |scenario| {
        for host in scenario.list_hosts() {
            let node = host.get_node();
            host.machine
                .run_task(async move { node.prepare_shutdown().await })
                .await;
            let table = host
                .get_node()
                .get_reconciler()
                .unwrap()
                .load_table()
                .clone();
            assert!(
                table
                    .values()
                    .all(|replica| !replica.get_group().get_status().is_leader)
            );
            host.restart_process();
            wait_for_condition(|| host.is_ready()).await;
        }
    });
}
