//! An operation reports the outcome that happens.

use std::collections::BTreeSet;

use liveshard_fault_tests::{Host, Workload};
use liveshard_model::*;

use crate::scenario::*;

async fn run_operation(
    host: &Host,
    operation: ClusterOperation,
    is_dry_run: bool,
) -> Result<TransferPlan> {
    host.run_request(async move |node| node.run_operation(operation, is_dry_run).await)
        .await
}

#[test]
fn drop_that_is_aborted_late_reports_no_success() {
    Layout::new(5, 1).run_scenario(async |scenario| {
        let [_, stalled, dropped] = scenario.get_replica_hosts();
        let coordinator = scenario.list_spare_hosts(0).remove(0);
        let node_id = dropped.get_node_id();
        scenario.isolate_hosts([&stalled]);
        let result = coordinator
            .run_request(async move |node| {
                let operation = ShardOperation::DropReplica { node_id };
                node.change_shard(COLLECTION, ShardId(0), operation).await
            })
            .await;
        sleep_seconds(10.0).await;
        assert!(scenario.has_replica(&dropped));
        assert_error_contains(result, "was aborted");
        scenario.end_outage().await;
    });
}

#[test]
fn cancellation_fails_if_the_transfer_completes_after_its_plan() {
    Layout::new(6, 1).run_scenario(async |scenario| {
        let replica_move = scenario.plan_move(0);
        let probe = replica_move.start_and_hold(CUTOVER_FAILPOINTS[1]).await;
        let transfer_ids = BTreeSet::from([scenario.get_shard(0).transfer.as_ref().unwrap().id]);
        let coordinator = scenario.choose_operator_host();
        let failpoint =
            (coordinator.machine.get_failpoints()).hold_failpoint("cluster.submit_operation");
        let cancellation = ClusterOperation::CancelTransfers { transfer_ids };
        let (result, ()) =
            futures::join!(run_operation(&coordinator, cancellation, false), async {
                failpoint.wait_for_hits(1).await;
                drop(probe);
                replica_move.assert_completion().await;
                drop(failpoint);
            });
        assert_error_contains(result, "neither queued nor running");
    });
}

#[test]
fn plan_of_a_drain_includes_the_replicas_that_wait_for_an_unreachable_target() {
    Layout::new(6, 4).run_scenario(async |scenario| {
        let drained = scenario.list_replica_hosts(0).remove(0);
        let (map, drained_id) = (scenario.load_latest_map(), drained.get_node_id());
        let get_rack = |node_id| map.nodes[&node_id].location.get_rack();
        let target = (scenario.list_hosts().into_iter()).find(|host| {
            host.get_node_id() != drained_id && get_rack(host.get_node_id()) == get_rack(drained_id)
        });
        let target = target.unwrap();
        target.machine.kill_process();
        sleep_seconds(3.0).await;
        let peer_ids = BTreeSet::from([drained_id]);
        let plan = run_operation(&drained, ClusterOperation::Drain { peer_ids }, true).await;
        assert_eq!(
            plan.unwrap().transfers.len(),
            map.iter_node_members(drained_id).count()
        );
        target.restart_process();
    });
}

#[test]
fn deletion_with_a_late_map_does_not_deny_its_effect() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let coordinator = scenario.list_spare_hosts(0).remove(0);
        let mut maps = coordinator
            .get_node()
            .get_cluster()
            .unwrap()
            .subscribe_map();
        let deletion =
            coordinator.run_request(async |node| node.delete_collection("old", false).await);
        let delay_map = async {
            let rebind = maps.wait_for(|map| !map.pending_rebinds.is_empty());
            rebind.await.unwrap();
            let _delay = Probe::hold_on_hosts([&coordinator], "cluster.publish_map");
            // Longer than the 10 s that a command waits for its map.
            sleep_seconds(12.0).await;
        };
        Workload::create_collection(scenario, "old", 1, 3).await;
        let (result, ()) = futures::join!(deletion, delay_map);
        assert!(
            !scenario
                .load_latest_map()
                .collection_names
                .contains_key("old")
        );
        assert!(
            matches!(result, Ok(true) | Err(Error::UnknownOutcome(_))),
            "{result:?}"
        );
    });
}
