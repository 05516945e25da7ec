//! Slow or suspended work blocks neither clients nor metadata.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Workload};
use liveshard_model::{Service, ShardOperation};
use tokio::time::{Instant, timeout};

use crate::scenario::*;

/// The trigger of a lock convoy.
#[test]
fn f01_configuration_changes_apply_at_every_step_of_a_held_install() {
    Layout::new(4, 2).run_scenario(async |scenario| {
        let mut names = [&INSTALL_FAILPOINTS[..], &CUTOVER_FAILPOINTS].concat();
        names.splice(1..1, ["transfer.create_checkpoint", "transfer.read_chunk"]);
        let probes = Vec::from_iter(names.iter().map(|name| scenario.hold_on_all_hosts(name)));
        let transfer = scenario.plan_move(0);
        transfer.start_transfer().await;
        for probe in probes {
            probe.wait_for_hits(1).await;
            scenario.assert_metadata_progress().await;
            scenario.assert_service().await;
            assert!(transfer.is_in_progress());
        }
        transfer.assert_completion().await;
    });
}

/// The trigger of a circular wait.
#[test]
fn f02_twenty_transfers_complete_with_delayed_metadata() {
    let layout = Layout::new(6, 20)
        .with_options(|options| options.cluster.policy.max_transfers_per_node = 20);
    layout.run_scenario(async |scenario| {
        let senders = scenario.list_hosts();
        let receivers = [scenario.add_host(), scenario.add_host()];
        receivers.iter().for_each(|host| host.restart_process());
        scenario.wait_for_convergence().await;

        let names = INSTALL_FAILPOINTS.iter().chain(&CUTOVER_FAILPOINTS[1..]);
        let probes = Vec::from_iter(names.map(|name| scenario.hold_on_all_hosts(name)));
        let learners = Probe::count_on_hosts(&senders, "transfer.enter_joint");
        let mut delay = Probe::hold_on_hosts(&receivers, "cluster.publish_map");
        let mut transfers = Vec::from_iter((0..20).map(|index| scenario.plan_move(index)));
        for (transfer, receiver) in transfers.iter_mut().zip(receivers.iter().cycle()) {
            transfer.target = receiver.clone();
            transfer.start_transfer().await;
        }
        // Each leader now sends its log to a node whose map does not have the transfer.
        learners.wait_for_hits(20).await;
        for probe in probes {
            scenario.assert_metadata_progress_on(&senders).await;
            delay.wait_for_hits(2).await;
            scenario.assert_service().await;
            drop(delay);
            probe.wait_for_hits(20).await;
            assert_eq!(scenario.load_latest_map().iter_transfers().count(), 20);
            scenario.assert_metadata_progress().await;
            delay = Probe::hold_on_hosts(&receivers, "cluster.publish_map");
        }
        drop(delay);
        for transfer in transfers {
            transfer.assert_completion().await;
        }
    });
}

#[test]
fn f03_replica_is_removed_during_held_background_work() {
    for name in [
        "storage.compaction",
        "storage.index_vectors",
        "storage.merge",
        "storage.flush",
        "storage.manifest",
    ] {
        Layout::new(3, 1)
            .with_point_count(1900)
            .run_scenario(async |scenario| {
                let [leader, host] = scenario.get_replica_hosts();
                let probe = Probe::hold_on_hosts([&host], name);
                scenario.workload.load_static_points(100).await;
                probe.wait_for_hits(1).await;
                host.machine.get_disk().set_latency_ms(5..=20);
                let removal = scenario.drop_replica(&host);
                timeout(GUARANTEE_TIMEOUT, removal).await.unwrap().unwrap();
                scenario.assert_metadata_progress().await;
                wait_for_condition(|| host.machine.get_disk().list_files("replicas").is_empty())
                    .await;
                let info = leader
                    .run_request(|node| async move { node.get_cluster_info().await })
                    .await;
                assert!(info.unwrap().nodes.iter().all(|node| node.is_reachable));
            });
    }
}

#[test]
fn f04_source_releases_the_files_of_a_silent_target() {
    Layout::new(5, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let probe = transfer.start_and_hold("transfer.write_chunk").await;
        let checkpoint = Arc::downgrade(
            &scenario
                .get_replica(&transfer.source)
                .get_store()
                .get_checkpoint(),
        );
        scenario.isolate_hosts([&transfer.target]);
        drop(probe);
        sleep_seconds(10.0).await;
        assert!(
            checkpoint.strong_count() > 0,
            "the checkpoint was not leased"
        );
        wait_for_condition(|| checkpoint.strong_count() == 0).await;
        scenario.end_outage().await;
        transfer.assert_completion().await;
    });
}

#[test]
fn f04_second_transfer_proceeds_after_a_target_falls_silent() {
    Layout::new(5, 1)
        .with_rebuilds()
        .run_scenario(async |scenario| {
            let first = scenario.plan_move(0);
            let probe = first.start_and_hold("transfer.write_chunk").await;
            first.target.machine.cut_power();
            drop(probe);
            let target = &scenario.list_spare_hosts(0)[0];
            let (from_node_id, to_node_id) = (first.source.get_node_id(), target.get_node_id());
            scenario
                .change_shard(
                    0,
                    ShardOperation::Replicate {
                        from_node_id,
                        to_node_id,
                    },
                )
                .await
                .unwrap();
            first.assert_abort().await;
            assert!(scenario.has_replica(target));
        });
}

#[test]
fn f04_slow_transfer_outlasts_every_timeout() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let transfer = scenario.plan_move(0);
        let manifests = Probe::count_on_hosts(&scenario.list_hosts(), "transfer.create_checkpoint");
        let mut probe = transfer.start_and_hold("transfer.read_chunk").await;
        for _ in 0..2 {
            sleep_seconds(35.0).await;
            drop(probe);
            probe = scenario.hold_on_all_hosts("transfer.read_chunk");
            probe.wait_for_hits(1).await;
        }
        drop(probe);
        transfer.assert_completion().await;
        assert_eq!(manifests.get_hit_count(), 1);
    });
}

#[test]
fn f04_transfer_to_a_reachable_target_with_a_stalled_disk_is_aborted() {
    Layout::new(3, 1)
        .with_replication_factor(2)
        .run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let probe = transfer.start_and_hold("transfer.write_chunk").await;
            transfer.target.machine.get_disk().hold_all_operations();
            drop(probe);
            scenario.assert_service().await;
            // Without writes, the log retention limit never ends the transfer.
            scenario.workload.stop_clients().await;
            sleep_seconds(900.0).await;
            scenario.workload.start_clients(1);
            transfer.assert_abort().await;
            transfer.target.machine.get_disk().release_operations();
        });
}

#[test]
fn shard_map_advances_on_each_node_whose_disk_and_bulk_reads_are_held() {
    for host_index in 0..4 {
        Layout::new(4, 4).run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let probe = transfer.start_and_hold("transfer.read_chunk").await;
            let host = scenario.get_host(host_index);
            host.machine.get_disk().hold_all_operations();
            for _ in 0..3 {
                scenario.assert_metadata_progress().await;
                scenario.assert_service().await;
            }
            host.machine.get_disk().release_operations();
            drop(probe);
            transfer.assert_completion().await;
        });
    }
}

#[test]
fn g3_and_g4_hold_while_every_shard_moves() {
    Layout::new(6, 24)
        .with_point_count(1500)
        .run_scenario(async |scenario| {
            let unaffected = &Workload::create_collection(scenario, "unaffected", 6, 3).await;
            unaffected.load_static_points(100).await;
            let baseline = measure_search_p99(scenario, unaffected, sleep_seconds(4.0)).await;
            let transfers = Vec::from_iter((0..24).map(|index| scenario.plan_move(index)));
            let move_shards = async {
                join_all(transfers.iter().map(Move::start_transfer)).await;
                while transfers.iter().any(Move::is_in_progress) {
                    scenario.assert_metadata_progress().await;
                }
            };
            let move_shards = move_shards.shared();
            let (latency, moving_latency) = futures::join!(
                measure_search_p99(scenario, unaffected, move_shards.clone()),
                measure_search_p99(scenario, &scenario.workload, move_shards),
            );
            // A search of the moving shards waits for leader handovers, but for no timeout.
            assert!(
                moving_latency < Duration::from_millis(100),
                "p99 is {moving_latency:?}"
            );
            assert!(
                latency < 2 * baseline,
                "G3: p99 is {latency:?}, baseline {baseline:?}"
            );
            join_all(transfers.iter().map(Move::assert_completion)).await;
        });
}

/// Sends searches of all shards, open loop, until `activity` ends.
async fn measure_search_p99(
    scenario: &Scenario,
    workload: &Workload,
    activity: impl Future<Output = ()>,
) -> Duration {
    let ticks = stream::repeat(()).then(|()| sleep_seconds(0.004));
    let searches = ticks.take_until(activity).map(async |()| {
        let start_time = Instant::now();
        workload
            .search_neighbors(&scenario.choose_host(), 1)
            .await
            .unwrap();
        start_time.elapsed()
    });
    let mut latencies: Vec<_> = searches.buffer_unordered(1000).collect().await;
    latencies.sort();
    latencies[latencies.len() * 99 / 100]
}
