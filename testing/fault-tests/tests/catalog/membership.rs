//! Membership changes under partitions, pauses and dead replicas.

use std::time::Duration;

use futures::future::{join, join_all};
use liveshard_fault_tests::{GUARANTEE_TIMEOUT, Host, TestCluster};
use liveshard_model::Service;
use liveshard_simulator::run_simulation;
use tokio::time::{sleep, timeout};

use crate::scenario::*;

#[test]
fn f18_removed_replica_is_not_recreated_by_an_outdated_voter() {
    Layout::new(5, 1).run_scenario(async |scenario| {
        let [outdated_host, survivor, removed_host] = scenario.get_replica_hosts();
        let spare_host = &scenario.list_spare_hosts(0)[0];
        scenario.isolate_hosts([&outdated_host]);
        sleep(GUARANTEE_TIMEOUT).await;
        scenario
            .plan_move_between(&removed_host, spare_host)
            .run_to_completion()
            .await;
        let learner = scenario.plan_move_between(&outdated_host, &removed_host);
        let probe = learner.start_and_hold("transfer.enter_joint").await;
        wait_for_condition(|| {
            removed_host
                .find_replica(scenario.get_shard(0).key)
                .is_some()
        })
        .await;
        learner.abort_transfer().await;
        learner.assert_abort().await;
        drop(probe);
        // A node may delete a replica only after it has received the map that retires it.
        let retiring_version = scenario.load_latest_map().version;
        wait_for_condition(|| removed_host.load_map().unwrap().version >= retiring_version).await;

        // The outdated voter first reaches only the node with which it had a majority.
        scenario.get_network().heal_partitions();
        scenario.isolate_hosts([&outdated_host, &removed_host]);
        scenario.upsert_scripted_keys(&survivor).await.unwrap();
        sleep_seconds(3.0).await;
        assert!(!scenario.is_leader(&outdated_host));
        assert!(
            removed_host
                .machine
                .get_disk()
                .list_files("replicas")
                .is_empty()
        );
        assert_unavailable(scenario.read_scripted_keys(&outdated_host).await);
        scenario.end_outage().await;
    });
}

#[test]
fn f19_moves_survive_partitions_and_the_death_of_the_metadata_leader() {
    Layout::new(7, 1).run_scenario(async |scenario| {
        let founders = scenario.list_replica_hosts(0);
        for (round, name) in CUTOVER_FAILPOINTS.into_iter().cycle().take(9).enumerate() {
            let mut transfer = scenario.plan_move(0);
            let mut targets = scenario.list_spare_hosts(0);
            if let Some(founder) = founders.get(round) {
                transfer.source = founder.clone();
                targets.retain(|host| founders.iter().all(|founder| founder.index != host.index));
            }
            transfer.target = scenario.choose_item(targets).unwrap();
            let metadata_leader = scenario.find_metadata_leader().await;
            let probe = transfer.start_and_hold(name).await;
            metadata_leader.machine.cut_power();
            let member = scenario
                .choose_item([&transfer.source, &transfer.target])
                .unwrap();
            scenario.isolate_hosts([member, &scenario.choose_host()]);
            drop(probe);
            sleep_seconds(scenario.simulation.generate_in_range(0.2..3.0)).await;
            metadata_leader.restart_process();
            scenario.get_network().heal_partitions();
            scenario.wait_for_convergence().await;
        }
        scenario.end_outage().await;
    });
}

#[test]
fn f20_lower_replication_factor_removes_the_unreachable_replicas() {
    Layout::new(5, 2)
        .with_replication_factor(5)
        .run_scenario(async |scenario| {
            let stopped_hosts: [_; 2] = scenario.get_replica_hosts();
            stopped_hosts
                .iter()
                .for_each(|host| host.machine.cut_power());
            scenario.update_collection(Some(3)).await;
            for shard_index in 0..2 {
                wait_for_condition(|| scenario.get_shard(shard_index).replicas.len() == 3).await;
                let hosts = scenario.list_replica_hosts(shard_index);
                assert!(hosts.iter().all(|host| host.machine.is_running()));
            }
            scenario.assert_service().await;
            stopped_hosts.iter().for_each(|host| host.restart_process());
        });
}

#[test]
fn f20_drop_of_a_live_replica_is_refused_while_another_is_down() {
    Layout::new(5, 1).run_scenario(async |scenario| {
        let [_, live_host, stopped_host] = scenario.get_replica_hosts();
        stopped_host.machine.cut_power();
        sleep(GUARANTEE_TIMEOUT).await;
        assert_error_contains(scenario.drop_replica(&live_host).await, "live majority");
        stopped_host.restart_process();
    });
}

#[test]
fn f20_drop_of_a_live_replica_is_deferred_after_an_undetected_failure() {
    let faults: [fn(&Host); 2] = [
        |host| host.machine.cut_power(),
        |host| host.machine.get_disk().hold_all_operations(),
    ];
    for inject_fault in faults {
        Layout::new(5, 1).run_scenario(async |scenario| {
            let [leader, live_host, failed_host] = scenario.get_replica_hosts();
            let attempts = Probe::count_on_hosts([&leader], "transfer.enter_joint");
            inject_fault(&failed_host);
            tokio::select! {
                biased;
                () = scenario.wait_for_joint_entry(&leader) => panic!("the new voters have no live majority"),
                _ = join(scenario.drop_replica(&live_host), sleep_seconds(5.0)) => {}
            }
            assert!(attempts.get_hit_count() > 0 && scenario.has_replica(&live_host));
            failed_host.machine.get_disk().release_operations();
            failed_host.restart_process();
        });
    }
}

#[test]
fn f21_leadership_skips_a_successor_that_waits_for_a_checkpoint() {
    Layout::new(4, 1).run_scenario(async |scenario| {
        let [preferred_host] = scenario.get_replica_hosts();
        preferred_host.machine.kill_process();
        scenario.wait_for_log_purge().await;
        let probe = Probe::hold_on_hosts([&preferred_host], "transfer.write_chunk");
        preferred_host.restart_process();
        probe.wait_for_hits(1).await;
        let [leader] = scenario.get_replica_hosts();
        // Exceeds the delay after which leadership returns to the preferred replica.
        sleep_seconds(25.0).await;
        assert!(scenario.is_leader(&leader));
        scenario.drain_host(&leader).await;
        scenario.assert_service().await;
        assert!(!scenario.is_leader(&preferred_host));
    });
}

#[test]
fn f22_reads_cover_each_shard_once_during_moves_and_cancellations() {
    Layout::new(5, 4).run_scenario(async |scenario| {
        scenario
            .upsert_scripted_keys(&scenario.get_host(0))
            .await
            .unwrap();
        let read_continuously = async {
            loop {
                scenario
                    .read_scripted_keys(&scenario.choose_host())
                    .await
                    .unwrap();
                sleep_seconds(0.01).await;
            }
        };
        let move_shards = async {
            for round in 0..4 {
                let probe = scenario.hold_on_all_hosts("transfer.complete");
                let transfers = [0, 1, 2, 3].map(|index| scenario.plan_move(index));
                join_all(transfers.iter().map(Move::start_transfer)).await;
                probe.wait_for_hits(4).await;
                transfers[round].abort_transfer().await;
                drop(probe);
                for (index, transfer) in transfers.iter().enumerate() {
                    assert_eq!(transfer.wait_for_outcome().await, index != round);
                }
            }
        };
        tokio::select! {
            biased;
            () = move_shards => {}
            () = read_continuously => {}
        }
    });
}

#[test]
fn f22_read_in_flight_outlives_the_deletion_of_its_replica() {
    Layout::new(3, 1)
        .with_replication_factor(1)
        .run_scenario(async |scenario| {
            let transfer = scenario.plan_move(0);
            let probe = Probe::hold_on_hosts([&transfer.source], "node.read_views");
            let read = scenario.workload.scroll_keys(&transfer.source, 0, 400);
            let (result, ()) = futures::join!(read, async {
                probe.wait_for_hits(1).await;
                transfer.run_to_completion().await;
                let disk = transfer.source.machine.get_disk();
                wait_for_condition(|| disk.list_files("replicas").is_empty()).await;
                sleep_seconds(2.0).await;
                drop(probe);
            });
            assert!(result.unwrap().len() >= 300);
        });
}

#[test]
fn f22_unreadable_shard_fails_the_whole_read() {
    Layout::new(3, 3)
        .with_replication_factor(1)
        .run_scenario(async |scenario| {
            let [stopped_host] = scenario.get_replica_hosts();
            stopped_host.machine.kill_process();
            let host = scenario.choose_host();
            assert_error_contains(
                scenario.workload.search_neighbors(&host, 5).await,
                "shard 0",
            );
            assert_error_contains(scenario.workload.count_keys(&host, None).await, "shard 0");
            stopped_host.restart_process();
            scenario.end_outage().await;
        });
}

#[test]
fn f23_resumed_leader_serves_no_old_value() {
    Layout::new(3, 1).run_scenario(async |scenario| {
        for pause_seconds in [0.0, 0.0, 0.0, 1.0, 3.0] {
            let [leader, follower] = scenario.get_replica_hosts();
            scenario.upsert_scripted_keys(&leader).await.unwrap();
            let probe = Probe::hold_on_hosts([&leader], "node.read_views");
            probe.wait_for_hits(1).await;
            leader.machine.pause_process();
            drop(probe);
            scenario.upsert_scripted_keys(&follower).await.unwrap();
            let (result, ()) = futures::join!(scenario.read_scripted_keys(&leader), async {
                sleep_seconds(pause_seconds).await;
                assert!(scenario.is_leader(&leader));
                leader.machine.resume_process();
            });
            result.unwrap();
            scenario.assert_service().await;
        }
    });
}

#[test]
fn stalled_disk_of_a_new_metadata_voter_blocks_no_command() {
    // The delays cover the learner, joint and finishing stages.
    for delay_ms in (0..150).step_by(3) {
        run_simulation(delay_ms, async |simulation| {
            let cluster = TestCluster::start(&simulation, 2).await;
            let (founder, new_voter) = (cluster.get_host(0), cluster.get_host(1));
            let mut maps = founder.get_node().get_cluster().unwrap().subscribe_map();
            cluster.add_host().restart_process();
            maps.wait_for(|map| map.metadata_group.change.is_some())
                .await
                .unwrap();
            sleep(Duration::from_millis(delay_ms)).await;
            new_voter.machine.get_disk().hold_all_operations();
            sleep(GUARANTEE_TIMEOUT).await;

            let node_id = founder.get_node_id();
            let command = founder.run_request(|node| async move {
                node.set_node_draining(node_id, true).await?;
                node.set_node_draining(node_id, false).await
            });
            timeout(GUARANTEE_TIMEOUT, command).await.unwrap().unwrap();
            new_voter.machine.get_disk().release_operations();
            cluster.wait_for_convergence().await;
            assert_eq!(cluster.load_latest_map().metadata_group.voters.len(), 3);
        });
    }
}
