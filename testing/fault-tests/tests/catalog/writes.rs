//! No write is lost, repeated or resurrected.

use std::sync::Arc;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Host, REBUILD_DELAY};
use liveshard_history::Write;
use tokio::time::sleep;

use crate::scenario::*;

/// The trigger of a cutover race.
#[test]
fn f05_writes_continue_at_every_step_of_a_leader_move() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        for name in CUTOVER_FAILPOINTS {
            let transfer = scenario.plan_move(0);
            let probe = transfer.start_and_hold(name).await;
            scenario.assert_service().await;
            scenario.workload.start_clients(8);
            drop(probe);
            transfer.assert_completion().await;
            scenario.read_scripted_keys(&transfer.target).await.unwrap();
        }
    });
}

#[test]
fn f05_leader_with_an_apply_backlog_moves_while_one_node_has_an_old_map() {
    for role_index in 0..3 {
        Layout::new(5, 1).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let cutover = transfer.start_and_hold("transfer.complete").await;
            let router = &scenario.list_spare_hosts(0)[0];
            let stale_host = [&transfer.source, &transfer.target, router][role_index];
            let delay = Probe::hold_on_hosts([stale_host], "cluster.publish_map");
            let backlog = Probe::hold_on_hosts([&transfer.source], "replication.apply_batch");
            let replica = scenario.get_replica(&transfer.source);
            wait_for_condition(move || {
                let progress = replica.get_group().get_progress();
                progress.last_index >= progress.applied_index + 3
            })
            .await;
            drop(cutover);
            wait_for_condition(|| scenario.has_replica(&transfer.target)).await;
            delay.wait_for_hits(1).await;
            sleep_seconds(0.5).await;
            drop(backlog);
            scenario.assert_service().await;
            drop(delay);
            transfer.assert_completion().await;
        });
    }
}

#[test]
fn f06_stalled_install_cannot_affect_its_retry() {
    for name in INSTALL_FAILPOINTS {
        Layout::new(4, 1).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let first_attempt = transfer.start_and_hold(name).await;
            // Without the map that aborts it, the first attempt resumes after its retry has started.
            let delay = Probe::hold_on_hosts([&transfer.target], "cluster.publish_map");
            transfer.abort_transfer().await;
            transfer.assert_abort().await;
            transfer.start_transfer().await;
            scenario
                .upsert_scripted_keys(&transfer.source)
                .await
                .unwrap();
            drop(first_attempt);
            scenario.assert_service().await;
            scenario.read_scripted_keys(&transfer.target).await.unwrap();
            assert!(!scenario.has_replica(&transfer.target));
            drop(delay);
            transfer.assert_completion().await;
        });
    }
}

#[test]
fn f07_points_deleted_while_a_replica_is_down_stay_deleted() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        let [leader, host] = scenario.get_replica_hosts();
        scenario.upsert_scripted_keys(&leader).await.unwrap();
        scenario.assert_service().await;
        let compactions = Probe::count_on_hosts([&leader], "storage.compaction");
        host.machine.kill_process();
        scenario
            .workload
            .write_keys(&leader, &SCRIPTED_KEYS, Write::Delete)
            .await
            .unwrap();
        compactions.wait_for_hits(1).await;
        scenario.wait_for_log_purge().await;
        let names = [
            "transfer.write_chunk",
            "transfer.sync",
            "transfer.commit",
            "transfer.rename",
        ];
        let probes = names.map(|name| Probe::hold_on_hosts([&host], name));
        host.restart_process();
        for probe in probes {
            probe.wait_for_hits(1).await;
            scenario.read_scripted_keys(&host).await.unwrap();
        }
    });
}

#[test]
fn f07_deletions_survive_a_transfer_whose_files_arrive_in_any_order() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        for host in scenario.list_hosts() {
            host.machine.get_disk().set_latency_ms(0..=20);
        }
        for _ in 0..3 {
            let transfer = scenario.plan_move(0);
            let delete_keys = async |keys| {
                scenario
                    .workload
                    .write_keys(&transfer.source, keys, Write::Delete)
                    .await
                    .unwrap()
            };
            scenario
                .upsert_scripted_keys(&transfer.source)
                .await
                .unwrap();
            scenario.wait_for_log_purge().await;
            delete_keys(&SCRIPTED_KEYS[..4]).await;
            let probe = transfer.start_and_hold("transfer.write_chunk").await;
            delete_keys(&SCRIPTED_KEYS[4..]).await;
            drop(probe);
            transfer.assert_completion().await;
            scenario.read_scripted_keys(&transfer.target).await.unwrap();
        }
    });
}

#[test]
fn f08_stale_survivor_is_neither_elected_nor_copied() {
    Layout::new(7, 1)
        .with_rebuilds()
        .run_scenario(async |scenario| {
            let [stale_host, second, third] = scenario.get_replica_hosts();
            scenario.isolate_hosts([&stale_host]);
            scenario.upsert_scripted_keys(&second).await.unwrap();
            second.machine.kill_process();
            third.machine.kill_process();
            // The blocked connections hold the entries that the stale replica must not receive.
            for host in [&second, &third] {
                scenario
                    .get_network()
                    .reset_connections(&host.machine, &stale_host.machine);
            }
            scenario.get_network().heal_partitions();
            sleep(2 * REBUILD_DELAY).await;

            let transfer =
                scenario.plan_move_between(&stale_host, &scenario.list_spare_hosts(0)[0]);
            assert_error_contains(transfer.request_transfer().await, "live majority");
            assert!(!transfer.is_in_progress());
            assert!(!scenario.is_leader(&stale_host));
            assert_unavailable(scenario.read_scripted_keys(&stale_host).await);
            assert_unavailable(scenario.upsert_scripted_keys(&stale_host).await);
            second.restart_process();
            third.restart_process();
            scenario.end_outage().await;
        });
}

#[test]
fn f09_messages_of_a_cancelled_transfer_do_not_affect_the_rebuilt_target() {
    let resumptions: [fn(&Host); 2] = [|host| host.machine.resume_process(), Host::restart_process];
    for resume_source in resumptions {
        Layout::new(5, 1).run_scenario(async |scenario| {
            let first = scenario.plan_move(0);
            let [_, other_source] = scenario.get_replica_hosts();
            let probe = first.start_and_hold("transfer.read_chunk").await;
            first.source.machine.pause_process();
            sleep(GUARANTEE_TIMEOUT).await;
            first.abort_transfer().await;
            first.assert_abort().await;
            drop(probe);
            let second = scenario.plan_move_between(&other_source, &first.target);
            second.run_to_completion().await;
            let replica = scenario.get_replica(&second.target);
            resume_source(&first.source);
            scenario.end_outage().await;
            assert!(Arc::ptr_eq(&replica, &scenario.get_replica(&second.target)));
        });
    }
}
