//! The log archive through failures of nodes, clocks and the store.

use std::{sync::Arc, time::Duration};

use liveshard_fault_tests::{
    faulty_store::{Fault, FaultyStore},
    *,
};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::{fixture::*, time_restores::*};

impl Fixture {
    pub async fn connect_all_hosts(&self) -> Vec<Arc<FaultyStore>> {
        let mut stores = Vec::new();
        for host in self.cluster.list_hosts() {
            stores.push(self.connect_faulty_store(&host).await);
        }
        stores
    }

    fn find_first_leader(&self) -> Host {
        let key = self.cluster.get_collection(SOURCE).shards[0].key;
        let leader = self.cluster.list_running_hosts().into_iter().find(|host| {
            (host.find_replica(key))
                .is_some_and(|replica| replica.get_group().get_status().is_leader)
        });
        leader.unwrap()
    }

    /// Moves the first replica of shard 0 to a node without one.
    async fn move_first_replica(&self) {
        let shard = self.cluster.get_collection(SOURCE).shards[0].clone();
        let node_ids = self
            .cluster
            .list_hosts()
            .into_iter()
            .map(|host| host.get_node_id());
        let free_ids = node_ids.filter(|&id| shard.find_member(id).is_none());
        let operation = ShardOperation::Move {
            from_node_id: shard.replicas[0].node_id,
            to_node_id: self.cluster.choose_item(free_ids).unwrap(),
        };
        let host = self.cluster.get_host(0);
        (host
            .run_request(async move |node| node.change_shard(SOURCE, ShardId(0), operation).await))
        .await
        .unwrap();
        wait_until(RECOVERY_TIMEOUT, || {
            let current = &self.cluster.get_collection(SOURCE).shards[0];
            current.transfer.is_none() && current.replicas != shard.replicas
        })
        .await;
    }
}

#[test]
fn archive_survives_the_crash_of_a_leader_at_each_step() {
    for (seed, failpoint) in (1..).zip(["archive.write_segment", "archive.advance"]) {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let leader = fixture.find_first_leader();
            let mut states = vec![fixture.write_and_save(0..40, Write::Upsert(1)).await];
            let hold = [leader.machine.get_failpoints().hold_failpoint(failpoint)];
            wait_for_hit(&hold).await;
            states.push(fixture.write_and_save(10..30, Write::Upsert(2)).await);
            leader.machine.cut_power();
            drop(hold);
            states.push(fixture.write_and_save(20..50, Write::Upsert(3)).await);
            leader.restart_process();
            fixture.cluster.wait_for_convergence().await;
            for state in &states {
                fixture.check_restore(state).await;
            }
            fixture.wait_for_windows(1).await;
        });
    }
}

#[test]
fn replay_applies_a_repeated_request_once() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 4).await;
        fixture.workload.start_clients(4);
        // A reset loses responses, so coordinators repeat requests that leaders have appended.
        for _ in 0..300 {
            let [first, second] = [(); 2].map(|()| fixture.cluster.choose_host().machine);
            simulation.get_network().reset_connections(&first, &second);
            sleep(Duration::from_millis(10)).await;
        }
        // A late duplicate of one of these writes would decide the final state of its key.
        for key in 100..300 {
            let host = fixture.cluster.choose_host();
            let reset = async {
                fixture.cluster.sleep_random_duration(16).await;
                for other in fixture.cluster.list_hosts() {
                    (simulation.get_network()).reset_connections(&host.machine, &other.machine);
                }
            };
            let _ = tokio::join!(upsert_points(&host, SOURCE, [key]), reset);
        }
        fixture.workload.stop_clients().await;
        fixture.cluster.wait_for_convergence().await;
        fixture.check_restore(&fixture.save_state().await).await;
    });
}

#[test]
fn backlog_and_large_entries_span_several_segments() {
    run_simulation(9, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 10).await;
        let host = fixture.cluster.get_host(0);
        host.update_options(|options| options.storage = Default::default());
        let store = fixture.connect_faulty_store(&host).await;
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        store.set_fault(Fault::RefusedWrite, "logs");
        let mut states = Vec::new();
        for size_mib in [1, 2, 5, 3, 3] {
            let payload = serde_json::json!({"text": "a".repeat(size_mib << 20)});
            let request = WriteRequest::Upsert(vec![Point {
                payload: Payload::from_object(payload.as_object().unwrap()),
                ..create_point(1, 1)
            }]);
            let write = host.run_request(async |node| node.write_points(SOURCE, request).await);
            write.await.unwrap();
            states.push(fixture.save_state().await);
        }
        store.clear_fault();
        fixture.check_restore(&states[4]).await;
        fixture.check_restore(&states[1]).await;
        let objects = fixture.list_objects("logs").await.into_iter();
        let mut sizes_mib = Vec::from_iter(objects.map(|object| object.size >> 20));
        sizes_mib.retain(|&size_mib| size_mib > 0);
        sizes_mib.sort();
        assert_eq!(sizes_mib, [3, 3, 3, 5]);
    });
}

#[test]
fn moves_of_an_only_replica_leave_no_gap() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        fixture.cluster.set_replication_factor(SOURCE, 1).await;
        fixture.cluster.wait_for_convergence().await;
        set_schedule(&fixture.cluster.get_host(0), Some(DAILY_POLICY))
            .await
            .unwrap();
        let mut states = Vec::new();
        for id in 1..=3 {
            states.push(fixture.write_and_save(0..10 * id, Write::Upsert(id)).await);
            fixture.move_first_replica().await;
        }
        fixture.wait_for_windows(1).await;
        for state in &states {
            fixture.check_restore(state).await;
        }
    });
}

#[test]
fn store_outage_blocks_no_write_and_leaves_no_gap() {
    for (seed, fault) in (1..).zip([
        Fault::RefusedWrite,
        Fault::HungWrite,
        Fault::LostWriteResponse,
    ]) {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 4).await;
            let stores = fixture.connect_all_hosts().await;
            stores
                .iter()
                .for_each(|store| store.set_fault(fault, "logs"));
            let mut states = vec![fixture.write_and_save(100..140, Write::Upsert(1)).await];
            fixture.check_availability(SOURCE).await;
            // The new replica lacks the entries, and restarts checkpoint the others.
            fixture.move_first_replica().await;
            for host in fixture.cluster.list_hosts() {
                host.shut_down_node().await.unwrap();
                host.restart_process();
                fixture.cluster.wait_for_convergence().await;
            }
            states.push(fixture.write_and_save(120..160, Write::Upsert(2)).await);
            sleep(Duration::from_secs(300)).await;
            assert!(fixture.describe_schedule().await.archive_lag_seconds > Some(300));
            if fault != Fault::LostWriteResponse {
                for time in [Some(states[1].time), None] {
                    let result = restore_to_time(&fixture.cluster.get_host(0), time).await;
                    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
                }
            }

            stores.iter().for_each(|store| store.clear_fault());
            fixture.wait_for_windows(1).await;
            for state in &states {
                fixture.check_restore(state).await;
            }
        });
    }
}

#[test]
fn follower_archives_for_a_leader_without_the_store() {
    run_simulation(3, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        sleep(ARCHIVE_DELAY).await;
        stores[fixture.find_first_leader().index].set_fault(Fault::RefusedWrite, "logs");
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        assert!(fixture.list_windows().await[0].end_time > state.time);
        fixture.check_restore(&state).await;
    });
}

#[test]
fn outage_beyond_the_budget_of_the_wal_is_a_reported_gap() {
    run_simulation(4, async |simulation| {
        const BUDGET_BYTES: u64 = 256 << 10;
        let fixture = start_scheduled(&simulation, 3).await;
        for host in fixture.cluster.list_hosts() {
            host.update_options(|options| {
                options.wal.target_total_bytes = BUDGET_BYTES;
                options.replication.transfer_retention_bytes = BUDGET_BYTES;
            });
        }
        let stores = fixture.connect_all_hosts().await;
        let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        stores
            .iter()
            .for_each(|store| store.set_fault(Fault::RefusedWrite, ""));
        let lost_state = fixture.write_and_save(0..40, Write::Upsert(2)).await;
        let disk = fixture.cluster.get_host(0).machine.get_disk().clone();
        for id in 3..600 {
            fixture.write_keys(0..40, Write::Upsert(id)).await;
            sleep(Duration::from_millis(100)).await;
            let files = disk.list_files("wal").into_iter();
            let wal_bytes: usize = files
                .map(|path| disk.get_file_content(path).unwrap().len())
                .sum();
            assert!(
                wal_bytes < 4 * BUDGET_BYTES as usize,
                "the WAL has {wal_bytes} bytes"
            );
        }
        assert!(fixture.describe_schedule().await.needs_backup);

        stores.iter().for_each(|store| store.clear_fault());
        fixture.wait_for_windows(2).await;
        fixture.assert_gap(lost_state.time).await;
        fixture.check_restore(&first_state).await;
        fixture
            .check_restore(&fixture.write_and_save(0..9, Write::Delete).await)
            .await;
    });
}

#[test]
fn shard_recovery_starts_another_window() {
    for (seed, replication_factor) in [(1, 1), (2, 2)] {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 5, 100).await;
            (fixture
                .cluster
                .set_replication_factor(SOURCE, replication_factor))
            .await;
            fixture.cluster.wait_for_convergence().await;
            set_schedule(&fixture.cluster.get_host(0), Some(DAILY_POLICY))
                .await
                .unwrap();
            let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            sleep(ARCHIVE_DELAY).await;
            fixture.find_first_leader().machine.cut_power();
            sleep(GUARANTEE_TIMEOUT).await;
            let outage_time = fixture.cluster.get_unix_time();
            let map = fixture.cluster.load_latest_map();
            for shard in &fixture.cluster.get_collection(SOURCE).shards {
                let is_running = |id| fixture.cluster.find_host(id).unwrap().machine.is_running();
                if map.lacks_majority(shard.key, is_running) {
                    let (host, shard_id) = (fixture.cluster.choose_host(), shard.key.shard_id);
                    let recovery = async move |node: Arc<liveshard_node::Node>| {
                        node.recover_shard(SOURCE, shard_id, None, true).await
                    };
                    host.run_request(recovery).await.unwrap();
                }
            }
            fixture.wait_for_windows(2).await;
            let last_state = fixture.write_and_save(30..50, Write::Upsert(2)).await;
            fixture.assert_gap(outage_time).await;
            fixture.check_restore(&first_state).await;
            fixture.check_restore(&last_state).await;
        });
    }
}

#[test]
fn restore_into_a_scheduled_collection_starts_another_window() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(1);
        let snapshot = Snapshot::create(host.clone(), Some(1)).await.unwrap();
        let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
        let archive = snapshot.clone().download_archive(host.clone()).await;
        deletion.await.unwrap();
        Workload::create_collection(&fixture.cluster, SOURCE, SHARD_COUNT, 3).await;
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        let empty_state = fixture.save_state().await;
        sleep(ARCHIVE_DELAY).await;
        let options = RestoreOptions::default();
        (restore_scope(
            &host,
            snapshot.scope.clone(),
            create_upload(&archive),
            options,
        )
        .await)
            .unwrap();
        snapshot.delete_snapshot(&host).await.unwrap();
        fixture.wait_for_windows(2).await;
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        let write = Write::UpdateIf {
            upsert_id: 1,
            update_id: 2,
        };
        let last_state = fixture.write_and_save(0..20, write).await;
        fixture.check_restore(&empty_state).await;
        fixture.check_restore(&last_state).await;
    });
}

#[test]
fn only_node_on_an_old_disk_forks_its_chain() {
    run_simulation(6, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let host = fixture.cluster.get_host(0);
        let common_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        host.machine.cut_power();
        let image = host.machine.get_disk().save_image();
        host.restart_process();
        let lost_state = fixture.write_and_save(0..20, Write::Upsert(2)).await;
        sleep(ARCHIVE_DELAY).await;
        host.machine.cut_power();
        host.machine.get_disk().restore_image(&image);
        host.restart_process();
        let last_state = fixture.write_and_save(10..30, Write::Upsert(3)).await;
        for state in [&last_state, &lost_state, &common_state] {
            fixture.check_restore(state).await;
        }
    });
}

#[test]
fn clock_differences_bound_the_error_of_a_restore() {
    run_simulation(7, async |simulation| {
        const TOLERANCE: Duration = Duration::from_millis(300);
        let fixture = start_scheduled(&simulation, 3).await;
        for (host, offset_ms) in fixture.cluster.list_hosts().iter().zip([300, -300, 0]) {
            host.machine.set_clock_offset_ms(offset_ms);
        }
        let mut states = Vec::new();
        for id in 1..=8 {
            fixture.write_keys(id..id + 20, Write::Upsert(id)).await;
            sleep(TOLERANCE).await;
            states.push(fixture.save_state().await);
            sleep(TOLERANCE).await;
            fixture.find_first_leader().restart_process();
            fixture.cluster.wait_for_convergence().await;
        }
        for state in &states {
            fixture.check_restore(state).await;
        }
    });
}

#[test]
fn clock_that_was_far_ahead_hides_no_later_write() {
    run_simulation(8, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let set_offsets = |offset_ms| {
            for host in fixture.cluster.list_hosts() {
                host.machine.set_clock_offset_ms(offset_ms);
            }
        };
        set_offsets(48 * 3_600_000);
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        set_offsets(0);
        sleep(2 * ARCHIVE_DELAY).await;
        let state = fixture.write_and_save(20..60, Write::Upsert(2)).await;
        fixture.check_restore(&state).await;
        restore_to_time(&fixture.cluster.get_host(1), None)
            .await
            .unwrap();
        fixture.check_restored_state(&state).await;
    });
}

#[test]
fn writes_of_another_collection_cause_no_gap_during_an_outage() {
    for (seed, has_schedule, is_restarted) in [(4, false, false), (5, true, false), (6, true, true)]
    {
        run_simulation(seed, async |simulation| {
            const BUDGET_BYTES: u64 = 256 << 10;
            let fixture = start_scheduled(&simulation, 3).await;
            Workload::create_collection(&fixture.cluster, "busy", 1, 3).await;
            for host in fixture.cluster.list_hosts() {
                host.update_options(|options| {
                    options.wal.target_total_bytes = BUDGET_BYTES;
                    options.replication.transfer_retention_bytes = BUDGET_BYTES;
                });
            }
            let (stores, host) = (
                fixture.connect_all_hosts().await,
                fixture.cluster.get_host(0),
            );
            if has_schedule {
                let request = host.run_request(async |node| {
                    node.set_backup_schedule("busy", Some(DAILY_POLICY)).await
                });
                request.await.unwrap();
            }
            (stores.iter()).for_each(|store| store.set_fault(Fault::RefusedWrite, ""));
            let state = fixture.write_and_save(0..10, Write::Upsert(1)).await;
            sleep(Duration::from_secs(15)).await;
            if is_restarted {
                (fixture.cluster.list_hosts().iter()).for_each(Host::restart_process);
                fixture.cluster.wait_for_convergence().await;
            }
            let disk = host.machine.get_disk();
            // After the restart, 15 s of writes exceed the bound.
            let (write_count, point_count) = if is_restarted { (200, 160) } else { (600, 40) };
            for _ in 0..write_count {
                upsert_points(&host, "busy", 0..point_count).await.unwrap();
                sleep(Duration::from_millis(100)).await;
                let files = disk.list_files("wal").into_iter();
                let wal_bytes: usize =
                    (files.map(|path| disk.get_file_content(path).unwrap().len())).sum();
                assert!(
                    wal_bytes < 4 * BUDGET_BYTES as usize,
                    "the WAL has {wal_bytes} bytes"
                );
            }
            stores.iter().for_each(|store| store.clear_fault());
            fixture.check_restore(&state).await;
        });
    }
}

#[test]
fn replay_survives_the_crash_of_its_founders() {
    for (seed, failpoint) in (1..).zip(["restore.replay_segment", "transfer.commit"]) {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let state = fixture.write_and_save(0..200, Write::Upsert(1)).await;
            fixture.write_keys(0..200, Write::Delete).await;
            let holds = fixture.hold_failpoints(failpoint);
            let host = fixture.cluster.get_host(0);
            tokio::select! {
                result = restore_to_time(&host, Some(state.time)) => panic!("{result:?}"),
                () = wait_for_hit(&holds) => {}
            }
            fixture.check_availability(SOURCE).await;
            fixture.cluster.get_host(1).restart_process();
            fixture.cluster.get_host(2).machine.cut_power();
            drop(holds);
            fixture.cluster.get_host(2).restart_process();
            fixture.cluster.wait_for_convergence().await;
            fixture.check_restored_state(&state).await;
        });
    }
}

#[test]
#[should_panic(expected = "the replicas have replayed segments again")]
fn replay_resumes_after_a_crash() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let state = fixture.write_and_save(0..200, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        let replays = fixture.count_hits("restore.replay_segment");
        let commits = fixture.hold_failpoints("transfer.commit");
        let host = fixture.cluster.get_host(0);
        let has_replayed = || sum_hits(&commits) >= u64::from(SHARD_COUNT);
        tokio::select! {
            result = restore_to_time(&host, Some(state.time)) => panic!("{result:?}"),
            () = wait_until(RECOVERY_TIMEOUT, has_replayed) => {}
        }
        let segment_count = sum_hits(&replays);
        assert!(segment_count > 0);
        host.restart_process();
        drop(commits);
        fixture.cluster.wait_for_convergence().await;
        fixture.check_restored_state(&state).await;
        assert_eq!(
            sum_hits(&replays),
            segment_count,
            "the replicas have replayed segments again"
        );
    });
}

#[test]
fn low_disks_leave_no_gap_while_the_store_works() {
    run_simulation(10, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let hosts = fixture.cluster.list_hosts();
        for machine in hosts.iter().map(|host| &host.machine) {
            let (runtime, content) = (machine.get_runtime(), vec![1; 32 << 20].into());
            let write = (runtime.get_disk()).write_atomically("other-data".as_ref(), content);
            write.await.unwrap();
            // The reserve is 1/8 of the disk.
            let disk = machine.get_disk();
            disk.set_capacity(Some(disk.get_used_bytes() * 14 / 13));
        }
        sleep(ARCHIVE_DELAY).await;
        assert_error_contains(upsert_points(&hosts[0], SOURCE, 0..1).await, "disk");
        let mut states = Vec::new();
        for key in (FIRST_STATIC_KEY..).step_by(5).take(10) {
            states.push(fixture.write_and_save(key..key + 5, Write::Delete).await);
            sleep(Duration::from_secs(3)).await;
        }
        hosts
            .iter()
            .for_each(|host| host.machine.get_disk().set_capacity(None));
        sleep(ARCHIVE_DELAY).await;
        fixture.wait_for_windows(1).await;
        fixture.check_restore(&states[8]).await;
    });
}

#[test]
fn parameter_update_without_a_quorum_is_archived_later() {
    run_simulation(11, async |simulation| {
        let fixture = Fixture::start(&simulation, 5, 10).await;
        fixture.cluster.set_replication_factor(SOURCE, 1).await;
        fixture.cluster.wait_for_convergence().await;
        set_schedule(&fixture.cluster.get_host(0), Some(DAILY_POLICY))
            .await
            .unwrap();
        let collection = fixture.cluster.get_collection(SOURCE);
        let node_ids = collection
            .shards
            .iter()
            .map(|shard| shard.replicas[0].node_id);
        let hosts = Vec::from_iter(node_ids.map(|id| fixture.cluster.find_host(id).unwrap()));
        hosts.iter().for_each(|host| host.machine.kill_process());
        sleep(GUARANTEE_TIMEOUT).await;
        let patch = serde_json::json!({"metadata": {"feed": 2}});
        let update = UpdateCollection {
            replication_factor: None,
            tuning_patch: Payload::from_object(patch.as_object().unwrap()),
        };
        let host = fixture.cluster.choose_host();
        let result = host.run_request(async |node| node.update_collection(SOURCE, update).await);
        assert_error_contains(result.await, "The configuration changed");
        hosts.iter().for_each(Host::restart_process);
        fixture.cluster.wait_for_convergence().await;
        sleep(ARCHIVE_DELAY).await;
        fixture.check_restore(&fixture.save_state().await).await;
    });
}
