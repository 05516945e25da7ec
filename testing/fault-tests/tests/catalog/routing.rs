//! Splits, a lost metadata quorum, and coordinators with stale maps.

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Host, Workload, create_point, use_five_racks};
use liveshard_history::Write;
use liveshard_model::{Alias, AliasOperation, Error, Filter, Result, Service, WriteRequest};
use tokio::time::sleep;

use crate::scenario::*;

#[test]
fn minority_refuses_writes_to_a_shard_with_two_replicas_there() {
    Layout::new(5, 1).run_scenario(async |scenario| {
        let minority: [_; 2] = scenario.get_replica_hosts();
        scenario.isolate_hosts(&minority);
        sleep(GUARANTEE_TIMEOUT).await;
        let replica = scenario.get_replica(&minority[0]);
        let last_index = replica.get_group().get_progress().last_index;
        for host in &minority {
            assert_unavailable(scenario.upsert_scripted_keys(host).await);
        }
        sleep_seconds(2.0).await;
        assert!(replica.get_group().get_status().is_leader);
        assert_eq!(replica.get_group().get_progress().last_index, last_index);
        scenario.end_outage().await;
    });
}

#[test]
fn reads_writes_and_failover_continue_without_a_metadata_quorum() {
    let layout = Layout::new(9, 1).with_options(|options| {
        disable_rebuilds(options);
        use_five_racks(options);
    });
    layout.run_scenario(async |scenario| {
        let voters = scenario.load_latest_map().metadata_group.voters.clone();
        let is_voter = |host: &Host| {
            voters
                .iter()
                .any(|voter| voter.node_id == host.get_node_id())
        };
        for source in scenario.list_replica_hosts(0).into_iter().filter(is_voter) {
            let target = scenario
                .list_spare_hosts(0)
                .into_iter()
                .find(|host| !is_voter(host));
            scenario
                .plan_move_between(&source, &target.unwrap())
                .run_to_completion()
                .await;
        }
        scenario.assert_service().await;
        let stopped_hosts =
            Vec::from_iter(scenario.list_hosts().into_iter().filter(is_voter).take(3));
        stopped_hosts
            .iter()
            .for_each(|host| host.machine.kill_process());
        scenario.assert_service().await;

        let [leader] = scenario.get_replica_hosts();
        let info = leader
            .run_request(|node| async move { node.get_cluster_info().await })
            .await;
        assert_eq!(info.unwrap().metadata_leader, None);
        leader.machine.kill_process();
        scenario.assert_service().await;
        leader.restart_process();
        wait_for_condition(|| leader.is_ready()).await;
        scenario.assert_service().await;
        stopped_hosts.iter().for_each(Host::restart_process);
    });
}

async fn bind_alias(host: &Host, collection_name: &str) {
    let alias = Alias {
        alias_name: "current".into(),
        collection_name: collection_name.into(),
    };
    let operations = vec![AliasOperation::Create(alias)];
    host.run_request(|node| async move { node.update_aliases(operations, false).await })
        .await
        .unwrap();
}

async fn count_points(host: &Host, name: &'static str) -> Result<u64> {
    host.run_request(|node| async move { node.count_points(name, Filter::default()).await })
        .await
}

/// Sends a count and an upsert of one new point, and ends `delay` one second later.
async fn send_stale_requests(
    host: &Host,
    name: &'static str,
    delay: Probe,
) -> (Result<u64>, Result<u64>) {
    let request = WriteRequest::Upsert(vec![create_point(0, 1)]);
    let write = host.run_request(|node| async move { node.write_points(name, request).await });
    let end_delay = async {
        delay.wait_for_hits(1).await;
        sleep_seconds(1.0).await;
        drop(delay);
    };
    let (count, write, ()) = futures::join!(count_points(host, name), write, end_delay);
    (count, write)
}

async fn create_old_collection(scenario: &Scenario) {
    let workload = Workload::create_collection(scenario, "old", 2, 3).await;
    workload
        .write_keys(&scenario.get_host(0), &SCRIPTED_KEYS, Write::Upsert(1))
        .await
        .unwrap();
    scenario.wait_for_convergence().await;
}

#[test]
fn stale_coordinator_cannot_use_an_old_alias_binding() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let (host, stale_host) = (scenario.get_host(0), scenario.get_host(3));
        create_old_collection(scenario).await;
        Workload::create_collection(scenario, "new", 2, 3).await;
        bind_alias(&stale_host, "old").await;
        let delay = Probe::hold_on_hosts([&stale_host], "cluster.publish_map");
        bind_alias(&host, "new").await;
        let (count, write) = send_stale_requests(&stale_host, "current", delay).await;
        assert!(count.unwrap() <= 1);
        write.unwrap();
        assert_eq!(
            count_points(&host, "old").await,
            Ok(SCRIPTED_KEYS.len() as u64)
        );
        assert_eq!(count_points(&host, "new").await, Ok(1));
    });
}

#[test]
fn stale_coordinator_cannot_use_a_dropped_collection() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        create_old_collection(scenario).await;
        // A majority of each shard keeps running, because it does not learn of the drop either.
        let hosts = scenario.list_hosts();
        let delay = Probe::hold_on_hosts(&hosts[1..], "cluster.publish_map");
        let deletion =
            hosts[0].run_request(|node| async move { node.delete_collection("old", false).await });
        assert_eq!(deletion.await, Ok(true));
        let results = send_stale_requests(&hosts[3], "old", delay).await;
        assert!(
            matches!(results, (Err(Error::NotFound(_)), Err(Error::NotFound(_)))),
            "{results:?}"
        );
    });
}
