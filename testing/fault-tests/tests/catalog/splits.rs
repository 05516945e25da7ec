//! Online splits under load, with a fault at each step.

use std::time::Duration;

use itertools::Itertools;
use liveshard_fault_tests::{FIRST_STATIC_KEY, Host, create_point, create_write_request};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_shard_map::{Shard, SplitStage};
use serde_json::json;

use crate::scenario::*;

/// The steps of each replica of a child.
const CHILD_FAILPOINTS: [&str; 6] = [
    "split.fork_parent",
    "split.open_child",
    "split.delete_points",
    "split.start_group",
    "split.finish_child",
    "split.save_child",
];
/// The steps of the driver and of a parent's leader.
const LEADER_FAILPOINTS: [&str; 4] = [
    "split.decide",
    "split.switch",
    "split.cutover",
    "split.retire",
];

async fn request_split(
    scenario: &Scenario,
    shard_count: u32,
    is_dry_run: bool,
) -> Result<SplitPlan> {
    (scenario.choose_operator_host())
        .run_request(|node| async move {
            node.split_collection(COLLECTION, shard_count, is_dry_run)
                .await
        })
        .await
}

async fn start_split(scenario: &Scenario, shard_count: u32) {
    request_split(scenario, shard_count, false).await.unwrap();
}

/// Returns once some node has reached the failpoint `name`.
async fn start_and_hold(scenario: &Scenario, shard_count: u32, name: &'static str) -> Probe {
    let probe = scenario.hold_on_all_hosts(name);
    start_split(scenario, shard_count).await;
    probe.wait_for_hits(1).await;
    probe
}

async fn cancel_split(scenario: &Scenario) -> Result<()> {
    (scenario.choose_operator_host())
        .run_request(|node| async move { node.cancel_split(COLLECTION).await })
        .await
}

async fn describe_split(scenario: &Scenario) -> SplitOverview {
    let request = scenario.retry_request(|node| async move { node.find_split(COLLECTION).await });
    request.await.expect("the collection has a split")
}

fn is_switched(scenario: &Scenario) -> bool {
    (scenario.load_latest_map().splits.values())
        .all(|split| matches!(split.stage, SplitStage::Finishing { .. }))
}

/// Waits for the end of the split, and checks that no replica has a point of another shard.
async fn assert_shard_count(scenario: &Scenario, shard_count: u32) {
    scenario.wait_for_convergence().await;
    let collection = scenario.get_collection(COLLECTION);
    assert_eq!(collection.config.shard_count, shard_count);
    for host in scenario.list_running_hosts() {
        assert_eq!(
            host.machine.get_disk().list_files("orphaned"),
            Vec::<std::path::PathBuf>::new()
        );
        for replica in collection
            .shards
            .iter()
            .filter_map(|shard| host.find_replica(shard.key))
        {
            let hashes = Shard::compute_hash_range(replica.get_key().shard_id, shard_count);
            let view = replica.get_store().load_view();
            assert!(
                view.iterate_points(None)
                    .all(|(id, _)| hashes.contains(&id.compute_hash()))
            );
        }
    }
}

fn cut_power_and_restart(hosts: &[Host]) {
    hosts.iter().for_each(|host| host.machine.cut_power());
    hosts.iter().for_each(Host::restart_process);
}

#[test]
fn repeated_splits_fail_no_request() {
    for replication_factor in [1, 3] {
        let layout = Layout::new(4, 2).with_replication_factor(replication_factor);
        layout
            .with_point_count(2500)
            .run_scenario(async |scenario| {
                for shard_count in [4, 12] {
                    start_split(scenario, shard_count).await;
                    wait_for_condition(|| is_switched(scenario)).await;
                    scenario.assert_service().await;
                    assert_shard_count(scenario, shard_count).await;
                }
            });
    }
}

#[test]
fn one_replica_survives_power_loss_at_each_step_without_a_failed_request() {
    for name in CHILD_FAILPOINTS {
        Layout::new(3, 1).run_scenario(async |scenario| {
            let [_, follower] = scenario.get_replica_hosts();
            let probe = Probe::hold_on_hosts([&follower], name);
            start_split(scenario, 2).await;
            probe.wait_for_hits(1).await;
            follower.machine.cut_power();
            drop(probe);
            scenario.assert_service().await;
            follower.restart_process();
            assert_shard_count(scenario, 2).await;
        });
    }
}

fn check_power_loss_of_all_nodes(replication_factor: u32) {
    for name in CHILD_FAILPOINTS.into_iter().chain(LEADER_FAILPOINTS) {
        let layout = Layout::new(3, 2).with_replication_factor(replication_factor);
        layout.run_scenario(async |scenario| {
            let probe = start_and_hold(scenario, 4, name).await;
            sleep_seconds(0.5).await;
            cut_power_and_restart(&scenario.list_hosts());
            probe.wait_for_hits(probe.get_hit_count() + 1).await;
            sleep_seconds(0.5).await;
            cut_power_and_restart(&scenario.list_hosts());
            drop(probe);
            scenario.end_outage().await;
            assert_shard_count(scenario, 4).await;
        });
    }
}

#[test]
fn three_replicas_survive_two_power_losses_of_all_nodes_at_each_step() {
    check_power_loss_of_all_nodes(3);
}

#[test]
fn only_replicas_survive_two_power_losses_of_all_nodes_at_each_step() {
    check_power_loss_of_all_nodes(1);
}

/// The first host drives the split, and leads the parent.
#[test]
fn split_and_rebuild_finish_when_a_node_dies_at_any_step() {
    for name in CHILD_FAILPOINTS.into_iter().chain(LEADER_FAILPOINTS) {
        Layout::new(4, 1)
            .with_rebuilds()
            .run_scenario(async |scenario| {
                let host = scenario.get_host(0);
                assert!(scenario.is_leader(&host));
                let probe = Probe::hold_on_hosts([&host], name);
                start_split(scenario, 2).await;
                probe.wait_for_hits(1).await;
                host.machine.kill_process();
                scenario.assert_service().await;
                assert_shard_count(scenario, 2).await;
                assert!(!scenario.has_replica(&host), "at {name}");
            });
    }
}

#[test]
#[should_panic(expected = "the split waits for")]
fn split_is_decided_beside_an_unreachable_replica() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, follower] = scenario.get_replica_hosts();
        follower.machine.kill_process();
        start_split(scenario, 2).await;
        sleep_seconds(60.0).await;
        if !is_switched(scenario) {
            let reason = describe_split(scenario).await.waits_for;
            panic!("the split waits for {reason:?}");
        }
        follower.restart_process();
    });
}

/// The hold of `split.fork_parent` stands for the duration of the derivation of a large child.
#[test]
#[should_panic(expected = "the children are unavailable")]
fn children_serve_after_a_restart_of_most_nodes_just_after_the_cutover() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [leader, first, second] = scenario.get_replica_hosts();
        let save = start_and_hold(scenario, 2, "split.finish_child").await;
        wait_for_condition(|| is_switched(scenario)).await;
        let fork = Probe::hold_on_hosts([&first, &second], "split.fork_parent");
        first.restart_process();
        second.restart_process();
        drop(save);
        sleep_seconds(10.0).await;
        let result = scenario.upsert_scripted_keys(&leader).await;
        assert!(result.is_ok(), "the children are unavailable: {result:?}");
        drop(fork);
        scenario.end_outage().await;
    });
}

#[test]
fn node_that_a_drain_reports_as_empty_during_a_split_can_be_removed() {
    for name in ["split.decide", "split.switch", "split.retire"] {
        Layout::new(4, 1).run_scenario(async |scenario| {
            let [leader, _, host] = scenario.get_replica_hosts();
            let (probe, node_id) = (start_and_hold(scenario, 2, name).await, host.get_node_id());
            let drain =
                leader.run_request(async move |node| node.set_node_draining(node_id, true).await);
            drain.await.unwrap();
            sleep_seconds(30.0).await;
            let overview = leader.run_request(async |node| node.get_overview().await);
            let nodes = overview.await.unwrap().nodes;
            let is_empty =
                (nodes.iter()).any(|node| node.peer_id == node_id && node.replica_count == 0);
            scenario.workload.stop_clients().await;
            let removal =
                leader.run_request(async move |node| node.remove_node(node_id, false).await);
            let result = removal.await;
            assert_eq!(result.is_ok(), is_empty, "at {name}: {result:?}");
            assert!(is_empty || name != "split.decide");
            drop(probe);
            scenario.end_outage().await;
        });
    }
}

#[test]
fn replica_that_misses_the_retirement_of_its_parent_copies_a_peer() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, follower] = scenario.get_replica_hosts();
        let probe = start_and_hold(scenario, 2, "split.switch").await;
        follower.machine.cut_power();
        drop(probe);
        wait_for_condition(|| scenario.load_latest_map().splits.is_empty()).await;
        let copy = Probe::hold_on_hosts([&follower], "transfer.fetch_manifest");
        follower.restart_process();
        copy.wait_for_hits(1).await;
        drop(copy);
        assert_shard_count(scenario, 2).await;
    });
}

#[test]
fn parent_is_kept_until_a_majority_of_each_child_is_durable() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, first, second] = scenario.get_replica_hosts();
        let probe = Probe::hold_on_hosts([&first, &second], "split.finish_child");
        start_split(scenario, 2).await;
        probe.wait_for_hits(4).await;
        scenario.workload.stop_clients().await;
        sleep_seconds(120.0).await;
        assert_eq!(describe_split(scenario).await.state, SplitState::Finishing);
        drop(probe);
        scenario.end_outage().await;
        assert_shard_count(scenario, 2).await;
    });
}

#[test]
fn child_whose_parent_lags_gives_up_its_leadership() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [leader] = scenario.get_replica_hosts();
        let probe = start_and_hold(scenario, 2, "split.switch").await;
        let lag = Probe::hold_on_hosts([&leader], "replication.apply_batch");
        drop(probe);
        wait_for_condition(|| is_switched(scenario)).await;
        let other_host = scenario.get_host((leader.index + 1) % 3);
        scenario.upsert_scripted_keys(&other_host).await.unwrap();
        assert!(leader.find_replica(scenario.get_shard(0).key).is_none());
        drop(lag);
        scenario.end_outage().await;
    });
}

#[test]
fn cancellation_deletes_the_children_and_fails_after_the_decision() {
    for name in ["split.open_child", "split.delete_points", "split.decide"] {
        Layout::new(3, 2).run_scenario(async |scenario| {
            let probe = start_and_hold(scenario, 4, name).await;
            assert_eq!(describe_split(scenario).await.state, SplitState::Preparing);
            cancel_split(scenario).await.unwrap();
            drop(probe);
            assert_shard_count(scenario, 2).await;
            assert_eq!(describe_split(scenario).await.state, SplitState::Cancelled);

            let probe = start_and_hold(scenario, 6, "split.switch").await;
            assert_error_contains(cancel_split(scenario).await, "cannot be cancelled");
            drop(probe);
            assert_shard_count(scenario, 6).await;
        });
    }
}

#[test]
fn dry_run_and_invalid_requests_change_nothing() {
    Layout::new(3, 2).run_scenario(async |scenario| {
        for shard_count in [0, 1, 2, 3, 8192] {
            let result = request_split(scenario, shard_count, false).await;
            assert_error_contains(result, "must be a multiple of the 2 shards");
        }
        assert_error_contains(cancel_split(scenario).await, "is not being split");
        let plan = request_split(scenario, 6, true).await.unwrap();
        assert_eq!((plan.split_id, plan.peers.len()), (None, 3));
        assert!(
            (plan.peers.iter()).all(|peer| peer.new_replica_count == 6 && peer.required_bytes > 0)
        );
        assert!(scenario.load_latest_map().splits.is_empty());
        let _probe = start_and_hold(scenario, 4, "split.decide").await;
        assert_error_contains(
            request_split(scenario, 8, false).await,
            "is being split into 4",
        );
    });
}

#[test]
fn split_waits_for_a_move_and_follows_its_replica() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let decision = start_and_hold(scenario, 2, "split.decide").await;
        let transfer = scenario.plan_move(0);
        let copy = transfer.start_and_hold("transfer.sync").await;
        drop(decision);
        sleep_seconds(2.0).await;
        assert!(
            describe_split(scenario)
                .await
                .waits_for
                .unwrap()
                .starts_with("transfer")
        );
        drop(copy);
        assert_shard_count(scenario, 2).await;
        assert!(scenario.has_replica(&transfer.target) && !scenario.has_replica(&transfer.source));
    });
}

#[test]
fn child_inherits_the_changes_of_each_stage() {
    for name in [
        "split.delete_points",
        "split.decide",
        "split.switch",
        "split.retire",
    ] {
        Layout::new(3, 1).run_scenario(async |scenario| {
            const NAME: &str = "changed";
            let workload =
                liveshard_fault_tests::Workload::create_collection(scenario, NAME, 1, 3).await;
            workload.load_static_points(50).await;
            let probe = scenario.hold_on_all_hosts(name);
            let split = scenario
                .retry_request(|node| async move { node.split_collection(NAME, 2, false).await });
            split.await;
            probe.wait_for_hits(1).await;
            let (host, params) = (
                scenario.get_host(1),
                VectorParams::from_dense(2, Distance::Dot),
            );
            let change_collection = host.run_request(|node| async move {
                let schema = FieldSchema {
                    field_type: FieldType::Integer,
                    tuning: Payload::default(),
                };
                node.set_payload_index(NAME, "upsert_id".parse()?, Some(schema))
                    .await?;
                let change = liveshard_fault_tests::create_name_change("image", Some(params));
                node.change_vector_name(NAME, change).await?;
                let alias = Alias {
                    alias_name: "alias".into(),
                    collection_name: NAME.into(),
                };
                node.update_aliases(vec![AliasOperation::Create(alias)], false)
                    .await?;
                let mut point = create_point(FIRST_STATIC_KEY, 0);
                point.vectors = [("image".into(), [1.0, 2.0].into_iter().collect())].into();
                let (points, filter) = (vec![point], None);
                node.write_points("alias", WriteRequest::UpdateVectors { points, filter })
                    .await
            });
            change_collection.await.unwrap();
            drop(probe);
            scenario.wait_for_convergence().await;
            assert_eq!(scenario.get_collection("alias").config.shard_count, 2);
            let info =
                host.run_request(|node| async move { node.get_collection_info("alias").await });
            let statistics = info.await.unwrap().statistics.unwrap();
            assert_eq!(statistics.vector_counts["image"], 1, "at {name}");
            assert_eq!(statistics.indexed_point_counts.len(), 1, "at {name}");
        });
    }
}

/// Another client replaces the points that the batch has already updated, which shows a repeated step.
#[test]
fn batch_with_filters_continues_on_the_children() {
    let mut partial_update_count = 0;
    for proposal_count in 0..10 {
        Layout::new(3, 2).run_scenario(async |scenario| {
            const NAME: &str = "batch";
            let (host, keys) = (scenario.get_host(1), Vec::from_iter(0..400));
            let workload =
                liveshard_fault_tests::Workload::create_collection(scenario, NAME, 2, 3).await;
            workload
                .write_keys(&host, &keys, Write::Upsert(1))
                .await
                .unwrap();
            scenario.workload.stop_clients().await;
            let switch = scenario.hold_on_all_hosts("split.switch");
            let split =
                host.run_request(|node| async move { node.split_collection(NAME, 6, false).await });
            split.await.unwrap();
            switch.wait_for_hits(1).await;

            let steps = [
                (&keys[..2], Write::Upsert(2)),
                (
                    &keys[..],
                    Write::UpdateIf {
                        upsert_id: 1,
                        update_id: 3,
                    },
                ),
                (&keys[2..5], Write::Upsert(4)),
                (&keys[..], Write::DeleteIf { upsert_id: 2 }),
                (&keys[..1], Write::Upsert(5)),
            ];
            let request = WriteRequest::Batch(
                steps
                    .map(|(keys, write)| create_write_request(keys, write))
                    .into(),
            );
            let mut proposals = Probe::hold_on_hosts([&host], "node.propose");
            let writer = host.clone();
            let write = scenario.spawn_task(async move {
                writer
                    .run_request(|node| async move { node.write_points(NAME, request).await })
                    .await
            });
            for _ in 0..proposal_count {
                sleep_seconds(0.1).await;
                drop(proposals);
                tokio::time::sleep(Duration::from_millis(1)).await;
                proposals = Probe::hold_on_hosts([&host], "node.propose");
            }
            drop(switch);
            sleep_seconds(1.0).await;
            assert_eq!(scenario.get_collection(NAME).config.shard_count, 6);
            let other_host = scenario.get_host(2);
            let points = workload
                .retrieve_keys(&other_host, &keys[5..])
                .await
                .unwrap();
            let updated_points = points
                .iter()
                .filter(|(_, point)| point.value.update_id.is_some());
            let replaced_keys = Vec::from_iter(updated_points.map(|&(key, _)| key));
            if !replaced_keys.is_empty() {
                (workload
                    .write_keys(&other_host, &replaced_keys, Write::Upsert(1))
                    .await)
                    .unwrap();
                partial_update_count += usize::from(replaced_keys.len() < points.len());
            }
            drop(proposals);
            write.await.unwrap();

            let points = workload.retrieve_keys(&host, &keys).await.unwrap();
            let values = points
                .iter()
                .map(|(key, point)| (*key, point.value.upsert_id, point.value.update_id));
            let expected_values = [(0, 5, None), (2, 4, None), (3, 4, None), (4, 4, None)]
                .into_iter()
                .chain((5..400).map(|key| (key, 1, (!replaced_keys.contains(&key)).then_some(3))));
            assert!(
                values.eq(expected_values),
                "after {proposal_count} proposals: {points:?}"
            );
            scenario.end_outage().await;
        });
    }
    assert!(
        partial_update_count > 0,
        "no switch has interrupted the filter"
    );
}

#[test]
fn search_between_its_phases_starts_again_on_the_children() {
    Layout::new(6, 6)
        .with_replication_factor(1)
        .with_point_count(4200)
        .run_scenario(async |scenario| {
            scenario.wait_for_indexing().await;
            scenario.workload.stop_clients().await;
            let switch = start_and_hold(scenario, 12, "split.switch").await;
            let (host, workload) = (scenario.get_host(1), scenario.workload.clone());
            let phase = Probe::hold_on_hosts([&host], "node.rescore_candidates");
            let search =
                scenario.spawn_task(async move { workload.search_neighbors(&host, 10).await });
            phase.wait_for_hits(1).await;
            drop(switch);
            wait_for_condition(|| is_switched(scenario)).await;
            sleep_seconds(0.5).await;
            drop(phase);
            assert_eq!(search.await.unwrap().len(), 10);
            scenario.end_outage().await;
        });
}

#[test]
fn deletion_at_each_stage_removes_both_sides() {
    for name in ["split.delete_points", "split.switch", "split.retire"] {
        Layout::new(3, 1).run_scenario(async |scenario| {
            let workload =
                liveshard_fault_tests::Workload::create_collection(scenario, "deleted", 2, 1).await;
            workload.load_static_points(50).await;
            let (host, probe) = (scenario.get_host(0), scenario.hold_on_all_hosts(name));
            let split =
                host.run_request(
                    |node| async move { node.split_collection("deleted", 4, false).await },
                );
            split.await.unwrap();
            probe.wait_for_hits(1).await;
            let deletion = host
                .run_request(|node| async move { node.delete_collection("deleted", false).await });
            assert_eq!(deletion.await, Ok(true));
            assert_eq!(scenario.load_latest_map().collections.len(), 1);
            assert_shard_count(scenario, 1).await;
        });
    }
}

async fn recover_lost_shards(scenario: &Scenario, survivor: &Host) {
    let is_running = |id| (scenario.find_host(id)).is_some_and(|host| host.machine.is_running());
    while let Some(shard) = (scenario.get_collection(COLLECTION).shards.iter()).find(|shard| {
        scenario
            .load_latest_map()
            .lacks_majority(shard.key, is_running)
    }) {
        let shard_id = shard.key.shard_id;
        let recovery = scenario.retry_request(|node| async move {
            node.recover_shard(COLLECTION, shard_id, None, true).await
        });
        assert_eq!(recovery.await.source_node_id, Some(survivor.get_node_id()));
    }
}

/// Of nine hosts, the metadata group keeps its majority. Of three, it is recovered first.
#[test]
fn split_that_loses_its_majority_can_be_recovered() {
    for (host_count, restarts_survivor) in [(9, false), (3, false), (9, true), (3, true)] {
        for name in [
            "split.decide",
            "split.switch",
            "split.cutover",
            "split.save_child",
        ] {
            Layout::new(host_count, 1)
                .with_rebuilds()
                .run_scenario(async |scenario| {
                    let [survivor, first, second] = scenario.get_replica_hosts();
                    scenario.workload.stop_clients().await;
                    let probe = start_and_hold(scenario, 2, name).await;
                    [first, second]
                        .iter()
                        .for_each(|host| host.machine.kill_process());
                    if restarts_survivor {
                        survivor.machine.kill_process();
                        survivor.restart_process();
                    }
                    sleep_seconds(3.0).await;
                    if host_count == 3 {
                        scenario
                            .retry_request(|node| async move { node.recover_metadata(true).await })
                            .await;
                    }
                    drop(probe);
                    recover_lost_shards(scenario, &survivor).await;
                    sleep_seconds(3.0).await;
                    recover_lost_shards(scenario, &survivor).await;
                    scenario.end_outage().await;
                    let is_cancelled = host_count == 3 && name == "split.decide";
                    let shard_count = scenario.get_collection(COLLECTION).config.shard_count;
                    assert_eq!(shard_count, if is_cancelled { 1 } else { 2 }, "at {name}");
                });
        }
    }
}

/// At the last step, the survivor has the cutover, and only the logs of its children have the last writes.
#[test]
fn recovery_continues_from_the_parent_of_a_survivor_that_has_missed_the_end_of_the_split() {
    for name in [
        "split.start_group",
        "split.finish_child",
        "split.save_child",
    ] {
        Layout::new(9, 1).run_scenario(async |scenario| {
            let [first, second, survivor] = scenario.get_replica_hosts();
            scenario.workload.stop_clients().await;
            let probe = Probe::hold_on_hosts([&survivor], name);
            start_split(scenario, 2).await;
            probe.wait_for_hits(1).await;
            if name != "split.start_group" {
                wait_for_condition(|| is_switched(scenario)).await;
                scenario.upsert_scripted_keys(&first).await.unwrap();
                sleep_seconds(1.0).await;
            }
            survivor.machine.kill_process();
            drop(probe);
            wait_for_condition(|| scenario.load_latest_map().splits.is_empty()).await;
            first.machine.kill_process();
            second.machine.kill_process();
            survivor.restart_process();
            sleep_seconds(5.0).await;
            recover_lost_shards(scenario, &survivor).await;
            scenario.end_outage().await;
        });
    }
}

/// The returning host has a former replica of the parent, or else is a member of only the parent. It
/// can also have former replicas of the children, with later writes.
#[test]
fn recovery_derives_a_child_from_a_parent_that_is_not_retired() {
    for (is_parent_member, has_children) in [(false, false), (true, false), (true, true)] {
        Layout::new(12, 1)
            .with_rebuilds()
            .run_scenario(async |scenario| {
                let [_, _, absent] = scenario.get_replica_hosts();
                let absent_id = absent.get_node_id();
                scenario.workload.stop_clients().await;
                sleep_seconds(1.0).await;
                let is_rebuilt = || {
                    (scenario.get_collection(COLLECTION).shards.iter()).all(|shard| {
                        shard.find_member(absent_id).is_none() && shard.transfer.is_none()
                    })
                };
                if !is_parent_member {
                    absent.machine.kill_process();
                    wait_for_condition(is_rebuilt).await;
                }
                let retirement = scenario.hold_on_all_hosts("split.retire");
                let switch = start_and_hold(scenario, 2, "split.switch").await;
                if !has_children {
                    absent.machine.kill_process();
                }
                drop(switch);
                if has_children {
                    retirement.wait_for_hits(1).await;
                    scenario.upsert_scripted_keys(&absent).await.unwrap();
                    sleep_seconds(1.0).await;
                    absent.machine.kill_process();
                }
                wait_for_condition(|| is_switched(scenario) && is_rebuilt()).await;
                for host in (0..2).flat_map(|index| scenario.list_replica_hosts(index)) {
                    host.machine.kill_process();
                }
                absent.restart_process();
                sleep_seconds(6.0).await;
                if (scenario.load_latest_map().metadata_group.voters.iter())
                    .filter(|voter| {
                        !scenario
                            .find_host(voter.node_id)
                            .unwrap()
                            .machine
                            .is_running()
                    })
                    .count()
                    > 2
                {
                    (scenario
                        .retry_request(|node| async move { node.recover_metadata(true).await }))
                    .await;
                }
                recover_lost_shards(scenario, &absent).await;
                drop(retirement);
                scenario.end_outage().await;
            });
    }
}

/// One of two survivors lacks the last writes of the parent, and the other has children with them.
/// With `loses_parent_files`, those children are the only copy of these writes.
/// `interrupt_recovery` gets that other survivor and the lagging one, before any shard is recovered.
fn check_recovery_with_lagging_survivor(
    loses_parent_files: bool,
    interrupt_recovery: impl AsyncFnOnce(&Scenario, &Host, &Host),
) {
    let layout = Layout::new(5, 1).with_replication_factor(5);
    layout.with_rebuilds().run_scenario(async |scenario| {
        let [first, second, third, current, lagging] = scenario.get_replica_hosts();
        let parent = scenario.get_replica(&current).get_group().get_member();
        scenario.workload.stop_clients().await;
        let retirement = scenario.hold_on_all_hosts("split.retire");
        let switch = start_and_hold(scenario, 2, "split.switch").await;
        lagging.machine.kill_process();
        scenario.upsert_scripted_keys(&first).await.unwrap();
        drop(switch);
        retirement.wait_for_hits(1).await;
        for host in [first, second, third] {
            host.machine.kill_process();
        }
        // The survivor must not rebuild its parent from its own log and the files of the other.
        let copy = Probe::hold_on_hosts([&current], "transfer.fetch_manifest");
        if loses_parent_files {
            let (runtime, path) = (
                current.machine.restart_process(),
                format!("replicas/{}", parent.replica_id),
            );
            (runtime.get_reclaimer().move_to_trash(path.as_ref()).await).unwrap();
            current.restart_process();
        }
        lagging.restart_process();
        sleep_seconds(6.0).await;
        scenario
            .retry_request(|node| async move { node.recover_metadata(true).await })
            .await;
        interrupt_recovery(scenario, &current, &lagging).await;
        for (shard_index, source_id) in [(0, Some(lagging.get_node_id())), (1, None)] {
            let recovery = scenario.retry_request(|node| async move {
                (node.recover_shard(COLLECTION, ShardId(shard_index), source_id, true)).await
            });
            recovery.await;
        }
        drop((retirement, copy));
        scenario.wait_for_convergence().await;
        scenario.wait_for_equal_replicas().await;
        if !current.machine.is_running() {
            // The only copy of the last writes is lost.
            scenario.upsert_scripted_keys(&lagging).await.unwrap();
        }
        scenario.read_scripted_keys(&lagging).await.unwrap();
        scenario.end_outage().await;
    });
}

#[test]
fn source_peer_of_one_child_takes_no_write_from_the_parent() {
    check_recovery_with_lagging_survivor(false, async |_, _, _| ());
}

#[test]
fn child_of_a_recovered_parent_copies_a_peer_that_has_an_earlier_cutover() {
    check_recovery_with_lagging_survivor(true, async |_, _, _| ());
}

async fn recover_parent_and_hold_children(host: &Host) -> Probe {
    let finish = Probe::hold_on_hosts([host], "split.finish_child");
    let recovery =
        host.run_request(async |node| node.recover_shard(COLLECTION, ShardId(0), None, true).await);
    assert_unavailable(recovery.await);
    finish.wait_for_hits(2).await;
    finish
}

#[test]
fn removal_of_a_lost_peer_ends_the_wait_of_the_child_of_a_recovered_parent() {
    check_recovery_with_lagging_survivor(true, async |_, current, lagging| {
        let finish = recover_parent_and_hold_children(lagging).await;
        let lost_id = current.get_node_id();
        current.machine.kill_process();
        drop(finish);
        sleep_seconds(6.0).await;
        let removal =
            lagging.run_request(async move |node| node.recover_without_node(lost_id, true).await);
        removal.await.unwrap();
    });
}

#[test]
fn child_of_a_recovered_parent_waits_for_a_restarting_peer() {
    for is_loading in [false, true] {
        check_recovery_with_lagging_survivor(true, async |_, current, lagging| {
            let finish = recover_parent_and_hold_children(lagging).await;
            let opening = Probe::hold_on_hosts([current], "transfer.open_replica");
            current.machine.kill_process();
            if is_loading {
                current.restart_process();
            }
            sleep_seconds(5.0).await;
            drop(finish);
            sleep_seconds(5.0).await;
            drop(opening);
            current.restart_process();
            sleep_seconds(5.0).await;
        });
    }
}

#[test]
fn split_repairs_the_corrupt_point_table_of_a_parent() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, host] = scenario.get_replica_hosts();
        scenario.workload.stop_clients().await;
        let probe = Probe::hold_on_hosts([&host], "split.fork_parent");
        start_split(scenario, 2).await;
        sleep_seconds(20.0).await;
        let disk = host.machine.get_disk();
        let mut paths = disk.list_files("replicas");
        paths.retain(|path| {
            let content = disk.get_file_content(path).unwrap();
            content.windows(8).any(|window| window == b"LSPOINTS")
        });
        assert!(!paths.is_empty());
        paths.iter().for_each(|path| disk.flip_bit(path, 0));
        drop(probe);
        scenario.end_outage().await;
        assert_shard_count(scenario, 2).await;
    });
}

#[test]
fn children_of_different_checkpoints_repair_each_other_by_records() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let hosts: [Host; 3] = scenario.get_replica_hosts();
        let probes =
            (hosts.each_ref()).map(|host| Probe::hold_on_hosts([host], "split.fork_parent"));
        start_split(scenario, 2).await;
        for probe in probes {
            sleep_seconds(2.0).await;
            drop(probe);
        }
        assert_shard_count(scenario, 2).await;
        scenario.workload.stop_clients().await;
        let (keys, format_marker) = (Vec::from_iter(200..224), |key| format!("marker_{key}"));
        let points = Vec::from_iter(keys.iter().map(|&key| {
            let (mut point, payload) = (create_point(key, 1), json!({"text": format_marker(key)}));
            point.payload = Payload::from_object(payload.as_object().unwrap());
            point
        }));
        let request = WriteRequest::Upsert(points);
        let write = hosts[0].run_request(async |node| node.write_points(COLLECTION, request).await);
        write.await.unwrap();
        sleep_seconds(20.0).await;
        for &key in &keys {
            let (disk, marker) = (
                hosts[key as usize % 3].machine.get_disk(),
                format_marker(key),
            );
            let location = disk.list_files("replicas").into_iter().find_map(|path| {
                let content = disk.get_file_content(&path)?;
                let offset =
                    (content.windows(marker.len())).position(|text| text == marker.as_bytes());
                Some((path, offset? as u64))
            });
            let (path, offset) = location.unwrap();
            disk.flip_bit(path, offset);
        }
        let count_corrupt_records = async || {
            let mut corrupt_count = 0;
            for (host, shard_index) in hosts.iter().cartesian_product(0..2) {
                let replica = host.find_replica(scenario.get_shard(shard_index).key);
                let view = replica.unwrap().get_store().load_view();
                for row in view.get_live_rows().iter() {
                    corrupt_count += usize::from(view.read_payloads(&[row]).await.is_err());
                }
            }
            corrupt_count
        };
        assert_eq!(count_corrupt_records().await, keys.len());
        sleep_seconds(120.0).await;
        assert_eq!(count_corrupt_records().await, 0);
        let deletion = (scenario.workload).write_keys(&hosts[0], &keys, Write::Delete);
        deletion.await.unwrap();
        scenario.end_outage().await;
    });
}

#[test]
fn coordinator_that_has_missed_the_switch_returns_no_stale_result() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let ([leader], stale_host) = (
            scenario.get_replica_hosts(),
            scenario.list_spare_hosts(0).remove(0),
        );
        let switch = start_and_hold(scenario, 2, "split.switch").await;
        scenario.workload.stop_clients().await;
        let publication = Probe::hold_on_hosts([&stale_host], "cluster.publish_map");
        drop(switch);
        wait_for_condition(|| is_switched(scenario)).await;
        scenario.upsert_scripted_keys(&leader).await.unwrap();
        assert_eq!(
            stale_host
                .load_map()
                .unwrap()
                .resolve_name(COLLECTION)
                .unwrap()
                .shards
                .len(),
            1
        );
        let release_map = async {
            sleep_seconds(1.0).await;
            drop(publication);
        };
        let (read, write, ()) = futures::join!(
            scenario.read_scripted_keys(&stale_host),
            scenario.upsert_scripted_keys(&stale_host),
            release_map
        );
        read.and(write).unwrap();
        scenario.read_scripted_keys(&leader).await.unwrap();
        scenario.end_outage().await;
    });
}

#[test]
fn split_is_cancelled_when_a_disk_fills() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [_, follower] = scenario.get_replica_hosts();
        let probe = start_and_hold(scenario, 2, "split.decide").await;
        let disk = follower.machine.get_disk();
        disk.set_capacity(Some(disk.get_used_bytes()));
        wait_for_condition(|| scenario.load_latest_map().splits.is_empty()).await;
        drop(probe);
        assert!(
            describe_split(scenario)
                .await
                .cancellation_reason
                .unwrap()
                .contains("disk")
        );
        // The cancellation has freed space.
        disk.set_capacity(Some(1));
        assert_error_contains(request_split(scenario, 2, true).await, "bytes available");
        disk.set_capacity(None);
        assert_shard_count(scenario, 1).await;
    });
}

#[test]
fn snapshot_from_each_stage_restores_with_its_own_shard_count() {
    for (name, shard_count) in [
        ("split.delete_points", 2),
        ("split.switch", 2),
        ("split.retire", 4),
    ] {
        Layout::new(3, 2).run_scenario(async |scenario| {
            let (host, probe) = (
                scenario.get_host(1),
                start_and_hold(scenario, 4, name).await,
            );
            let scope = SnapshotScope::from_collection;
            let creation = host.run_request(|node| async move {
                node.create_snapshot(scope(COLLECTION), false).await
            });
            let (interval, snapshot) = scenario.measure_interval(creation).await;
            let snapshot_name = snapshot.unwrap().unwrap().name;
            drop(probe);
            assert_shard_count(scenario, 4).await;
            let location =
                format!("http://host0/collections/{COLLECTION}/snapshots/{snapshot_name}");
            let ids = Vec::from_iter(
                scenario
                    .workload
                    .list_keys(..)
                    .into_iter()
                    .map(PointId::Integer),
            );
            let restore = host.run_request(|node| async move {
                let input = RestoreInput::Location(location);
                node.restore_snapshot(scope("restored"), input, RestoreOptions::default())
                    .await?;
                let (payload, vectors) = (PayloadSelector::All, VectorSelector::All);
                node.retrieve_points("restored", ids, Projection { payload, vectors })
                    .await
            });
            scenario
                .workload
                .record_snapshot(interval, &restore.await.unwrap());
            assert_eq!(
                scenario.get_collection("restored").config.shard_count,
                shard_count
            );
        });
    }
}

#[test]
fn replication_factor_of_a_starting_split_applies_to_its_children() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        scenario.drop_replica(&scenario.get_host(2)).await.unwrap();
        scenario.wait_for_convergence().await;
        let probe = start_and_hold(scenario, 2, "split.switch").await;
        scenario.update_collection(Some(3)).await;
        drop(probe);
        assert_shard_count(scenario, 2).await;
        for shard in &scenario.get_collection(COLLECTION).shards {
            assert_eq!(shard.replicas.len(), 3, "{shard:?}");
        }
    });
}

#[test]
fn isolated_node_does_not_report_a_running_split_as_ended() {
    Layout::new(3, 1)
        .with_options(disable_rebuilds)
        .run_scenario(async |scenario| {
            let [operator, isolated] = [0, 2].map(|index| scenario.get_host(index));
            scenario.isolate_hosts([&isolated]);
            sleep_seconds(3.0).await;
            let request = operator
                .run_request(async |node| node.split_collection(COLLECTION, 2, false).await);
            request.await.unwrap();
            assert_unavailable(
                isolated
                    .run_request(async |node| node.find_split(COLLECTION).await)
                    .await,
            );
            scenario.end_outage().await;
            assert_shard_count(scenario, 2).await;
        });
}
