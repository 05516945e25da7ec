//! Restores to a time and the expiry of backups beside wrong clocks.

use std::time::Duration;

use liveshard_fault_tests::{faulty_store::Fault, *};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::{backups::list_backups, fixture::*, time_restores::*};

const HOUR_MS: i64 = 3_600_000;
const PAUSE_MS: i64 = 4000;

impl Fixture {
    /// Writes `keys` through `host`.
    async fn upsert_and_save(&self, host: &Host, keys: std::ops::Range<u64>, id: u64) -> State {
        let request = create_write_request(&Vec::from_iter(keys), Write::Upsert(id));
        let write = host.run_request(async |node| node.write_points(SOURCE, request).await);
        write.await.unwrap();
        let state = self.save_state().await;
        // A wrong clock is replaced with an estimate, whose error is below a round trip.
        sleep(Duration::from_millis(10)).await;
        state
    }
}

#[test]
fn one_wrong_clock_changes_no_restore() {
    let cases = [
        (3, 0, HOUR_MS),
        (3, 0, -90_000),
        (3, 1, -HOUR_MS),
        (3, 2, 2000),
        (2, 0, HOUR_MS),
    ];
    for (seed, (host_count, index, offset_ms)) in (1..).zip(cases) {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, host_count).await;
            let host = fixture.cluster.get_host(index);
            let mut states = vec![fixture.upsert_and_save(&host, 0..40, 1).await];
            host.machine.set_clock_offset_ms(offset_ms);
            for id in 2..=5 {
                if id == 4 {
                    host.restart_process();
                    fixture.cluster.wait_for_convergence().await;
                }
                states.push(fixture.upsert_and_save(&host, id..id + 20, id).await);
                sleep(ARCHIVE_DELAY * (id as u32 % 2)).await;
            }
            restore_to_time(&host, None).await.unwrap();
            fixture.check_restored_state(&states[4]).await;
            host.machine.set_clock_offset_ms(0);
            states.push(fixture.upsert_and_save(&host, 0..40, 6).await);
            for state in &states {
                fixture.check_restore(state).await;
            }
            assert_eq!(fixture.list_windows().await.len(), 1);
            assert_eq!(list_backups(&host).await.len(), 1);
        });
    }
}

/// The simulator cannot stop one monotonic clock. Instead all other clocks advance by less than a jump,
/// and every node but the coordinator samples them.
#[test]
fn coordinator_whose_clocks_have_stopped_dates_no_write_too_early() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 5, 100).await;
        fixture.cluster.set_replication_factor(SOURCE, 1).await;
        fixture.cluster.wait_for_convergence().await;
        let mut hosts = fixture.cluster.list_hosts();
        set_schedule(&hosts[0], Some(DAILY_POLICY)).await.unwrap();
        let shards = fixture.cluster.get_collection(SOURCE).shards.clone();
        let has_no_replica =
            |host: &Host| (shards.iter()).all(|shard| host.find_replica(shard.key).is_none());
        let coordinator = hosts.remove(hosts.iter().rposition(has_no_replica).unwrap());
        let mut state = fixture.upsert_and_save(&coordinator, 0..40, 1).await;
        for host in &hosts {
            host.machine.set_clock_offset_ms(PAUSE_MS);
        }
        for host in &hosts {
            restore_to_time(host, Some(Duration::ZERO))
                .await
                .unwrap_err();
        }
        state.time += Duration::from_millis(PAUSE_MS as u64 / 2);
        fixture.upsert_and_save(&coordinator, 0..40, 2).await;
        coordinator.machine.set_clock_offset_ms(PAUSE_MS);
        sleep(ARCHIVE_DELAY).await;
        fixture.check_restore(&state).await;
    });
}

/// Returns the host that has the only replica of shard 0, and the others.
async fn schedule_single_replicas(fixture: &Fixture) -> (Host, Vec<Host>) {
    fixture.cluster.set_replication_factor(SOURCE, 1).await;
    fixture.cluster.wait_for_convergence().await;
    let mut hosts = fixture.cluster.list_hosts();
    set_schedule(&hosts[0], Some(DAILY_POLICY)).await.unwrap();
    let key = fixture.cluster.get_collection(SOURCE).shards[0].key;
    let index = (hosts.iter()).position(|host| host.find_replica(key).is_some());
    (hosts.remove(index.unwrap()), hosts)
}

/// From 16 hosts on, a delegate runs the majority round.
#[test]
fn leader_whose_clocks_have_stopped_dates_no_write_too_early() {
    for (seed, host_count) in [(1, 3), (2, 17)] {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, host_count, 100).await;
            let (leader, other_hosts) = schedule_single_replicas(&fixture).await;
            let mut state = fixture.upsert_and_save(&leader, 0..40, 1).await;
            (other_hosts.iter()).for_each(|host| host.machine.set_clock_offset_ms(PAUSE_MS));
            state.time += Duration::from_millis(PAUSE_MS as u64 / 2);
            fixture.upsert_and_save(&leader, 0..40, 2).await;
            leader.machine.set_clock_offset_ms(PAUSE_MS);
            sleep(ARCHIVE_DELAY).await;
            fixture.check_restore(&state).await;
        });
    }
}

#[test]
#[should_panic(expected = "the restore lacks a write")]
fn two_equally_wrong_clocks_of_three_change_no_restore() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let hosts = fixture.cluster.list_hosts();
        (hosts[1..].iter()).for_each(|host| host.machine.set_clock_offset_ms(PAUSE_MS));
        sleep(ARCHIVE_DELAY).await;
        let state = fixture.upsert_and_save(&hosts[0], 0..40, 1).await;
        sleep(2 * ARCHIVE_DELAY).await;
        restore_to_time(&hosts[0], Some(state.time)).await.unwrap();
        assert!(
            fixture.read_points(TARGET).await == state.records,
            "the restore lacks a write that preceded its time"
        );
    });
}

#[test]
fn latest_has_every_write_through_a_node_whose_clocks_have_stopped() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let mut hosts = fixture.cluster.list_hosts();
        let paused_host = hosts.pop().unwrap();
        fixture.upsert_and_save(&paused_host, 0..40, 1).await;
        // The cursors then cover the time of `paused_host`.
        let request = TimeRestore {
            is_dry_run: true,
            ..create_time_restore(None)
        };
        (hosts.iter()).for_each(|host| host.machine.set_clock_offset_ms(PAUSE_MS));
        run_time_restore(&hosts[0], request).await.unwrap();
        let state = fixture.upsert_and_save(&hosts[0], 0..40, 2).await;
        restore_to_time(&paused_host, None).await.unwrap();
        fixture.check_restored_state(&state).await;
    });
}

/// Restarts only the hosts 0 and 1, in that order, and gives host 0 a wrong clock.
async fn restart_with_tied_clocks(fixture: &Fixture, offset_ms: i64) {
    let hosts = fixture.cluster.list_hosts();
    hosts.iter().for_each(|host| host.machine.kill_process());
    hosts[0].machine.set_clock_offset_ms(offset_ms);
    for host in &hosts[..2] {
        host.restart_process();
        sleep(Duration::from_secs(1)).await;
    }
    wait_until(RECOVERY_TIMEOUT, || hosts[..2].iter().all(Host::is_ready)).await;
}

#[test]
fn write_beside_tied_clocks_succeeds_and_leaves_a_gap() {
    for (seed, offset_ms, index) in [(1, -45_000, 1), (2, -2000, 0), (3, 45_000, 1)] {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let archived_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            sleep(ARCHIVE_DELAY).await;
            let shutdown_time = fixture.cluster.get_unix_time();
            restart_with_tied_clocks(&fixture, offset_ms).await;
            let host = fixture.cluster.get_host(index);
            let tied_state = fixture.upsert_and_save(&host, 0..40, 2).await;
            sleep(ARCHIVE_DELAY).await;
            assert_error_contains(restore_to_time(&host, None).await, "have no majority");
            assert!(fixture.describe_schedule().await.needs_backup);

            fixture.cluster.get_host(2).restart_process();
            fixture.cluster.wait_for_convergence().await;
            fixture.wait_for_windows(2).await;
            fixture.assert_gap(shutdown_time).await;
            fixture.assert_gap(tied_state.time).await;
            let later_state = fixture.upsert_and_save(&host, 0..40, 3).await;
            fixture.check_restore(&archived_state).await;
            fixture.check_restore(&later_state).await;
        });
    }
}

#[test]
fn latest_is_refused_if_no_backup_follows_a_gap_in_all_shards() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let (stores, host) = (
            fixture.connect_all_hosts().await,
            fixture.cluster.get_host(0),
        );
        stores[0].set_fault(Fault::RefusedWrite, "plans");
        sleep(ARCHIVE_DELAY).await;
        // The jump ends all chains. It is shorter than the lag that `latest` accepts.
        host.machine.set_clock_offset_ms(6000);
        sleep(2 * ARCHIVE_DELAY).await;
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        sleep(2 * ARCHIVE_DELAY).await;
        fixture.replace_cluster().await;
        assert_invalid_input(
            restore_to_time(&host, None).await,
            "it existed until at least",
        );
    });
}

#[test]
fn tied_clocks_refuse_the_deletion_of_a_collection_or_of_its_schedule() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        restart_with_tied_clocks(&fixture, -300).await;
        let host = fixture.cluster.get_host(1);
        fixture.upsert_and_save(&host, 0..40, 1).await;
        let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
        assert_error_contains(deletion.await, "have no majority");
        assert_error_contains(set_schedule(&host, None).await, "have no majority");
    });
}

#[test]
fn tied_clocks_leave_a_gap_only_if_the_collection_changes() {
    for (seed, is_changed) in [(1, false), (2, true)] {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let host = fixture.cluster.get_host(1);
            restart_with_tied_clocks(&fixture, 45_000).await;
            if is_changed {
                let key = "upsert_id".parse().unwrap();
                let schema = Some(FieldSchema {
                    field_type: FieldType::Integer,
                    tuning: Payload::default(),
                });
                (host.run_request(async |node| node.set_payload_index(SOURCE, key, schema).await))
                    .await
                    .unwrap();
            }
            sleep(ARCHIVE_DELAY).await;
            let state = fixture.save_state().await;
            fixture.cluster.get_host(2).restart_process();
            fixture.cluster.wait_for_convergence().await;
            fixture.wait_for_windows(1 + is_changed as usize).await;
            match is_changed {
                true => fixture.assert_gap(state.time).await,
                false => fixture.check_restore(&state).await,
            }
        });
    }
}

#[test]
fn confirmed_time_outvotes_a_wrong_clock_beside_a_dead_node() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let hosts = fixture.cluster.list_hosts();
        hosts[0].machine.set_clock_offset_ms(-45_000);
        let mut states = vec![fixture.upsert_and_save(&hosts[0], 0..40, 1).await];
        hosts[2].machine.kill_process();
        // The last sample of the dead node's clock becomes 240 ms wide.
        sleep(Duration::from_mins(10)).await;
        for restarted_host in [&hosts[1], &hosts[0]] {
            for host in [&hosts[1], &hosts[0]] {
                let id = states.len() as u64 + 1;
                states.push(fixture.upsert_and_save(host, 0..40, id).await);
            }
            restarted_host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || restarted_host.is_ready()).await;
            sleep(ARCHIVE_DELAY).await;
        }
        states.push(fixture.upsert_and_save(&hosts[0], 0..40, 9).await);
        hosts[2].restart_process();
        fixture.cluster.wait_for_convergence().await;
        for state in &states {
            fixture.check_restore(state).await;
        }
        assert_eq!(fixture.list_windows().await.len(), 1);
    });
}

#[test]
fn clock_that_drifts_beside_a_dead_node_dates_no_write() {
    for (seed, index) in [(1, 0), (1, 1)] {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let hosts = fixture.cluster.list_hosts();
            hosts[2].machine.kill_process();
            sleep(Duration::from_mins(2)).await;
            for offset_ms in 1..=200 {
                hosts[index].machine.set_clock_offset_ms(-2 * offset_ms);
                sleep(Duration::from_secs(1)).await;
            }
            hosts[1 - index].restart_process();
            wait_until(RECOVERY_TIMEOUT, || hosts[1 - index].is_ready()).await;
            let state = fixture.upsert_and_save(&hosts[0], 0..40, 1).await;
            fixture.upsert_and_save(&hosts[0], 0..40, 2).await;
            hosts[2].restart_process();
            fixture.cluster.wait_for_convergence().await;
            fixture.wait_for_windows(2).await;
            fixture.assert_gap(state.time).await;
        });
    }
}

#[test]
fn only_clock_that_goes_back_during_a_restart_dates_no_write_too_early() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let host = fixture.cluster.get_host(0);
        let name = list_backups(&host).await.remove(0).name;
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        sleep(Duration::from_secs(50)).await;
        let state = fixture.save_state().await;
        sleep(ARCHIVE_DELAY).await;
        host.machine.kill_process();
        host.machine.set_clock_offset_ms(-45_000);
        host.restart_process();
        fixture.write_keys(0..40, Write::Upsert(2)).await;
        sleep(Duration::from_secs(60)).await;
        restore_from_backup(&host, name, Some(state.time))
            .await
            .unwrap();
        fixture.check_restored_state(&state).await;
    });
}

#[test]
fn jump_of_the_only_clock_expires_no_backup() {
    for (seed, is_restarted) in [(1, false), (2, true)] {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 1, 100).await;
            let host = fixture.cluster.get_host(0);
            let policy = BackupPolicy {
                interval: Duration::from_secs(30),
                retention: Duration::from_hours(1),
            };
            set_schedule(&host, Some(policy)).await.unwrap();
            let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            fixture.write_keys(0..40, Write::Upsert(2)).await;
            sleep(Duration::from_secs(100)).await;
            if is_restarted {
                host.machine.kill_process();
            }
            host.machine.set_clock_offset_ms(365 * 24 * HOUR_MS);
            if is_restarted {
                host.restart_process();
            }
            sleep(Duration::from_secs(100)).await;
            host.machine.set_clock_offset_ms(0);
            sleep(2 * ARCHIVE_DELAY).await;
            fixture.check_restore(&first_state).await;
            fixture
                .check_restore(&fixture.write_and_save(0..9, Write::Delete).await)
                .await;
        });
    }
}

#[test]
fn time_that_the_only_clock_has_repeated_is_refused() {
    run_simulation(3, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let host = fixture.cluster.get_host(0);
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        sleep(Duration::from_secs(20)).await;
        let state = fixture.save_state().await;
        fixture.write_keys(0..40, Write::Upsert(2)).await;
        sleep(Duration::from_secs(80)).await;
        host.machine.set_clock_offset_ms(-90_000);
        sleep(Duration::from_secs(20)).await;
        host.machine.set_clock_offset_ms(0);
        sleep(2 * ARCHIVE_DELAY).await;
        assert_invalid_input(
            restore_to_time(&host, Some(state.time)).await,
            "two histories",
        );
        let name = list_backups(&host).await.remove(0).name;
        restore_from_backup(&host, name, Some(state.time))
            .await
            .unwrap();
        fixture.check_restored_state(&state).await;
    });
}

#[test]
fn write_that_version_4_has_dated_in_the_future_fails_the_replay() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start_with_version(&simulation, 5, 100, ClusterVersion::V4).await;
        fixture.cluster.set_replication_factor(SOURCE, 1).await;
        fixture.cluster.wait_for_convergence().await;
        set_schedule(&fixture.cluster.get_host(0), Some(DAILY_POLICY))
            .await
            .unwrap();
        let shards = fixture.cluster.get_collection(SOURCE).shards.clone();
        let mut hosts = fixture.cluster.list_hosts().into_iter();
        let host = hosts.rfind(|host| {
            shards
                .iter()
                .all(|shard| host.find_replica(shard.key).is_none())
        });
        let host = host.unwrap();
        host.machine.set_clock_offset_ms(HOUR_MS);
        fixture.upsert_and_save(&host, 0..40, 1).await;
        host.machine.set_clock_offset_ms(0);
        let state = fixture.upsert_and_save(&host, 0..40, 2).await;
        assert_error_contains(
            restore_to_time(&host, Some(state.time)).await,
            "a wrong clock",
        );
    });
}
