//! A restore to a time uses the collection and the history that its caller means.

use std::{sync::Arc, time::Duration};

use liveshard_fault_tests::{faulty_store::Fault, *};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_node::Node;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use tokio::time::sleep;

use crate::{backups::list_backups, fixture::*, time_restores::*};

async fn read_records(host: &Host, name: &'static str) -> Vec<Record> {
    let request = ScrollRequest {
        filter: Filter::default(),
        start_id: None,
        limit: 1000,
        projection: Projection {
            payload: PayloadSelector::All,
            vectors: VectorSelector::All,
        },
    };
    let scroll = host.run_request(async move |node| node.scroll_points(name, request).await);
    scroll.await.unwrap().records
}

async fn delete_collection(host: &Host, name: &'static str) {
    let deletion = host.run_request(async move |node| node.delete_collection(name, false).await);
    deletion.await.unwrap();
}

async fn assert_target(host: &Host, expected_records: &[Record]) {
    assert_eq!(read_records(host, TARGET).await, expected_records);
    delete_collection(host, TARGET).await;
}

/// Takes an image of the only host, and starts an isolated copy from it after `delay`.
async fn start_copy(simulation: &Simulation, fixture: &Fixture, delay: Duration) -> Host {
    let (original, copy) = (fixture.cluster.get_host(0), fixture.cluster.add_host());
    simulation.get_network().isolate_nodes([&copy.machine]);
    (copy.machine.get_disk()).restore_image(&original.machine.get_disk().save_image());
    original.update_options(|original_options| {
        copy.update_options(|options| {
            options.backup = original_options.backup.clone();
            options.cluster = original_options.cluster.clone();
        })
    });
    sleep(delay).await;
    copy.restart_process();
    wait_until(RECOVERY_TIMEOUT, || copy.is_ready()).await;
    copy
}

/// After the longest delay, the original has expired the segment of the fork.
#[test]
fn cluster_and_its_copy_each_expire_their_own_history() {
    for (seed, delay_seconds, copy_retention) in [(1, 6, 40), (2, 50, 200), (3, 200, 200)] {
        run_simulation(seed, async |simulation| {
            let create_policy = |retention_seconds| BackupPolicy {
                interval: Duration::from_secs(20),
                retention: Duration::from_secs(retention_seconds),
            };
            let fixture = start_scheduled(&simulation, 1).await;
            let (original, retentions) = (fixture.cluster.get_host(0), [100, copy_retention]);
            set_schedule(&original, Some(create_policy(retentions[0])))
                .await
                .unwrap();
            let copy = start_copy(&simulation, &fixture, Duration::from_secs(delay_seconds)).await;
            set_schedule(&copy, Some(create_policy(retentions[1])))
                .await
                .unwrap();
            let (hosts, mut states) = ([original, copy], Vec::new());
            for key in 0..70 {
                for (index, host) in hosts.iter().enumerate() {
                    upsert_points(host, SOURCE, [2 * key + index as u64])
                        .await
                        .unwrap();
                    let records = read_records(host, SOURCE).await;
                    states.push((index, fixture.cluster.get_unix_time(), records));
                }
                sleep(Duration::from_secs(10)).await;
            }
            // 70 backups were taken, and the first of each history stay.
            let backup_count = list_backups(&hosts[0]).await.len() as u64;
            assert!(
                backup_count <= (100 + copy_retention) / 20 + 14,
                "{backup_count} backups"
            );

            // A dead cluster loses nothing, although the other one's retention passes.
            hosts[0].machine.kill_process();
            sleep(Duration::from_secs(2 * copy_retention)).await;
            let overview = hosts[1].run_request(async |node| node.get_overview().await);
            let fork_time = overview.await.unwrap().backup_schedules[0]
                .fork_time
                .clone();
            assert!(
                fork_time >= Some(format_unix_time(states[states.len() - 4].1)),
                "{fork_time:?}"
            );
            hosts[0].restart_process();
            wait_until(RECOVERY_TIMEOUT, || hosts[0].is_ready()).await;

            let end_time = states.last().unwrap().1;
            let mut refused_count = 0;
            for (index, time, records) in states.iter().rev().step_by(7) {
                match restore_to_time(&hosts[*index], Some(*time)).await {
                    Ok(_) => assert_target(&hosts[*index], records).await,
                    Err(error) => {
                        assert!(*index == 1 || (end_time - *time).as_secs() > 60, "{error}");
                        refused_count += 1;
                    }
                }
            }
            assert!(
                refused_count >= 10,
                "the logs of only {refused_count} states have expired"
            );
        });
    }
}

#[test]
fn copy_of_a_cluster_neither_changes_nor_expires_the_history_of_the_original() {
    for (seed, is_original_idle) in [(1, false), (2, true)] {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 1).await;
            let original = fixture.cluster.get_host(0);
            let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            sleep(ARCHIVE_DELAY).await;
            let copy = start_copy(&simulation, &fixture, ARCHIVE_DELAY).await;
            upsert_points(&copy, SOURCE, 0..50).await.unwrap();
            let policy = BackupPolicy {
                interval: Duration::from_secs(10),
                retention: Duration::from_secs(10),
            };
            set_schedule(&copy, Some(policy)).await.unwrap();
            let mut states = vec![(first_state.time, first_state.records)];
            for key in 100..110 {
                if !is_original_idle {
                    upsert_points(&original, SOURCE, [key]).await.unwrap();
                }
                let records = read_records(&original, SOURCE).await;
                states.push((fixture.cluster.get_unix_time(), records));
                sleep(Duration::from_secs(11)).await;
            }
            for (time, records) in &states {
                restore_to_time(&original, Some(*time)).await.unwrap();
                assert_target(&original, records).await;
            }
            restore_to_time(&copy, None).await.unwrap();
            assert_target(&copy, &read_records(&copy, SOURCE).await).await;

            // The original finds the fork, and takes a backup that identifies its history.
            let backups = list_backups(&original).await;
            copy.machine.kill_process();
            set_schedule(&original, Some(DAILY_POLICY)).await.unwrap();
            let overview = original.run_request(async |node| node.get_overview().await);
            let problem = overview.await.unwrap().backup_schedules[0].find_problem();
            assert!(problem.unwrap().contains("expires no backup"));
            let name = list_backups(&original).await.pop().unwrap().name;
            assert!(backups.iter().all(|backup| backup.name != name));
            let records = read_records(&original, SOURCE).await;
            delete_collection(&original, SOURCE).await;
            assert_invalid_input(restore_to_time(&original, None).await, "two histories");
            restore_from_backup(&original, name, None).await.unwrap();
            assert_target(&original, &records).await;
        });
    }
}

#[test]
fn time_between_a_loss_and_the_return_to_old_disks_is_a_gap() {
    check_gap_after_return_to_old_disks(ClusterVersion::LATEST, true);
}

#[test]
fn return_to_old_disks_of_cluster_version_4_leaves_a_gap_without_a_write() {
    check_gap_after_return_to_old_disks(ClusterVersion::V4, false);
}

fn check_gap_after_return_to_old_disks(version: ClusterVersion, has_later_write: bool) {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start_with_version(&simulation, 3, 100, version).await;
        let hosts = fixture.cluster.list_hosts();
        set_schedule(&hosts[2], Some(DAILY_POLICY)).await.unwrap();
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        if !has_later_write {
            sleep(ARCHIVE_DELAY).await;
        }
        hosts.iter().for_each(|host| host.machine.cut_power());
        let images = Vec::from_iter(
            hosts
                .iter()
                .map(|host| host.machine.get_disk().save_image()),
        );
        hosts.iter().for_each(Host::restart_process);
        let lost_state = fixture.write_and_save(0..40, Write::Upsert(2)).await;
        sleep(3 * ARCHIVE_DELAY).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        let loss_time = fixture.cluster.get_unix_time();
        sleep(ARCHIVE_DELAY).await;
        for (host, image) in hosts.iter().zip(&images) {
            host.machine.get_disk().restore_image(image);
            host.restart_process();
        }
        let last_state = if has_later_write {
            fixture.write_and_save(10..30, Write::Upsert(3)).await
        } else {
            fixture.cluster.wait_for_convergence().await;
            fixture.save_state().await
        };
        sleep(ARCHIVE_DELAY).await;
        fixture.assert_gap(loss_time).await;
        assert_eq!(fixture.list_windows().await.len(), 2);
        fixture.check_restore(&lost_state).await;
        fixture.check_restore(&last_state).await;
    });
}

#[test]
#[should_panic(expected = "got Ok(TimeRestoreInfo")]
fn loss_after_one_segment_leaves_a_gap() {
    run_simulation(11, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let hosts = fixture.cluster.list_hosts();
        sleep(ARCHIVE_DELAY).await;
        let images = (hosts.iter()).map(|host| host.machine.get_disk().save_image());
        let images = Vec::from_iter(images);
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        sleep(Duration::from_secs(4)).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        let loss_time = fixture.cluster.get_unix_time();
        sleep(ARCHIVE_DELAY).await;
        for (host, image) in hosts.iter().zip(&images) {
            host.machine.get_disk().restore_image(image);
            host.restart_process();
        }
        fixture.write_keys(10..30, Write::Upsert(2)).await;
        sleep(ARCHIVE_DELAY).await;
        fixture.assert_gap(loss_time).await;
    });
}

#[test]
fn return_to_old_disks_does_not_hide_a_later_schedule() {
    run_simulation(10, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let hosts = fixture.cluster.list_hosts();
        sleep(ARCHIVE_DELAY).await;
        let images = (hosts.iter()).map(|host| host.machine.get_disk().save_image());
        let images = Vec::from_iter(images);
        set_schedule(&hosts[0], None).await.unwrap();
        sleep(ARCHIVE_DELAY).await;
        let unarchived_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        set_schedule(&hosts[0], Some(DAILY_POLICY)).await.unwrap();
        let lost_state = fixture.write_and_save(0..40, Write::Upsert(2)).await;
        sleep(ARCHIVE_DELAY).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        for (host, image) in hosts.iter().zip(&images) {
            host.machine.get_disk().restore_image(image);
            host.restart_process();
        }
        let last_state = fixture.write_and_save(10..30, Write::Upsert(3)).await;
        sleep(ARCHIVE_DELAY).await;
        for (state, cause) in [
            (unarchived_state, "has returned to disks"),
            (lost_state, "--source-backup"),
        ] {
            let error = (restore_to_time(&hosts[0], Some(state.time)).await).unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
        }
        fixture.check_restore(&last_state).await;
    });
}

#[test]
fn latest_after_a_return_to_old_disks_ignores_a_backup_of_the_lost_history() {
    run_simulation(9, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let hosts = fixture.cluster.list_hosts();
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        hosts.iter().for_each(|host| host.machine.cut_power());
        let images = hosts
            .iter()
            .map(|host| host.machine.get_disk().save_image());
        let images = Vec::from_iter(images);
        hosts.iter().for_each(Host::restart_process);
        fixture.write_keys(0..40, Write::Upsert(2)).await;
        let split =
            hosts[0].run_request(async |node| node.split_collection(SOURCE, 4, false).await);
        split.await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(list_backups(&hosts[0]).await.len(), 2);
        hosts.iter().for_each(|host| host.machine.cut_power());
        sleep(ARCHIVE_DELAY).await;
        for (host, image) in hosts.iter().zip(&images) {
            host.machine.get_disk().restore_image(image);
            host.restart_process();
        }
        let state = fixture.write_and_save(10..30, Write::Upsert(3)).await;
        sleep(3 * ARCHIVE_DELAY).await;
        delete_collection(&hosts[0], SOURCE).await;
        restore_to_time(&hosts[0], None).await.unwrap();
        assert_target(&hosts[0], &state.records).await;
    });
}

/// Runs `request` on `host`, which receives the maps after `change` only a second later.
async fn run_with_stale_map<T>(
    host: &Host,
    change: impl Future<Output = ()>,
    request: impl Future<Output = T>,
) -> T {
    let hold = host
        .machine
        .get_failpoints()
        .hold_failpoint("cluster.publish_map");
    change.await;
    let release = async {
        sleep(Duration::from_secs(1)).await;
        drop(hold);
    };
    tokio::join!(request, release).0
}

#[test]
fn node_with_a_stale_map_restores_the_current_collection_of_an_alias() {
    run_simulation(4, async |simulation| {
        let fixture = start_scheduled(&simulation, 5).await;
        let [host, stale_host] = [0, 4].map(|index| fixture.cluster.get_host(index));
        Workload::create_collection(&fixture.cluster, "previous", 1, 3).await;
        let bind_alias = async |name: &'static str| {
            let operation = AliasOperation::Create(Alias {
                alias_name: "alias".into(),
                collection_name: name.into(),
            });
            let update =
                host.run_request(async |node| node.update_aliases(vec![operation], false).await);
            update.await.unwrap();
        };
        let schedule = async |node: Arc<Node>| {
            node.set_backup_schedule("previous", Some(DAILY_POLICY))
                .await
        };
        host.run_request(schedule).await.unwrap();
        bind_alias("previous").await;
        fixture.cluster.wait_for_convergence().await;
        let mut request = create_time_restore(None);
        request.source.collection_name = "alias".into();
        let restore = run_time_restore(&stale_host, request);
        run_with_stale_map(&stale_host, bind_alias(SOURCE), restore)
            .await
            .unwrap();
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;
    });
}

#[test]
fn node_with_a_stale_map_archives_a_collection_before_its_deletion() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let stale_host = fixture.cluster.add_host();
        (fixture.cluster.get_host(0)).update_options(|first_options| {
            stale_host.update_options(|options| options.backup = first_options.backup.clone())
        });
        stale_host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || stale_host.is_ready()).await;
        let (host, mut records) = (fixture.cluster.get_host(0), Vec::new());
        let change = async {
            set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
            upsert_points(&host, SOURCE, 0..40).await.unwrap();
            records = read_records(&host, SOURCE).await;
        };
        run_with_stale_map(&stale_host, change, delete_collection(&stale_host, SOURCE)).await;
        restore_to_time(&host, None).await.unwrap();
        fixture.check_target(&records).await;
    });
}

#[test]
fn latest_is_refused_for_a_collection_that_does_not_write_the_archive() {
    run_simulation(6, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let (host, stores) = (
            fixture.cluster.get_host(0),
            fixture.connect_all_hosts().await,
        );
        delete_collection(&host, SOURCE).await;
        Workload::create_collection(&fixture.cluster, SOURCE, 1, 3).await;
        let state = fixture.write_and_save(0..5, Write::Upsert(2)).await;
        assert_invalid_input(restore_to_time(&host, None).await, "has no backup schedule");
        (stores.iter()).for_each(|store| store.set_fault(Fault::HungWrite, "files"));
        let restore = async {
            sleep(ARCHIVE_DELAY).await;
            assert_error_contains(restore_to_time(&host, None).await, "no complete backup yet");
            stores.iter().for_each(|store| store.clear_fault());
        };
        tokio::join!(set_schedule(&host, Some(DAILY_POLICY)), restore)
            .0
            .unwrap();
        restore_to_time(&host, None).await.unwrap();
        fixture.check_restored_state(&state).await;
    });
}

#[test]
fn latest_from_the_store_alone_is_refused_if_one_shard_ends_early() {
    run_simulation(7, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        let path = fixture.list_objects("logs").await.remove(0).location;
        let chain_path = path.as_ref().rsplit_once('/').unwrap().0;
        (stores.iter()).for_each(|store| store.set_fault(Fault::RefusedWrite, chain_path));
        fixture.write_keys(0..40, Write::Upsert(2)).await;
        sleep(Duration::from_secs(60)).await;
        fixture.replace_cluster().await;
        let host = fixture.cluster.get_host(0);
        assert_invalid_input(
            restore_to_time(&host, None).await,
            "The last window ends at",
        );
        restore_to_time(&host, Some(state.time)).await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await, state.records);
    });
}

#[test]
fn listing_that_misses_an_idle_segment_shortens_no_window() {
    run_simulation(8, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        fixture.write_keys(0..40, Write::Upsert(1)).await;
        sleep(Duration::from_secs(60)).await;
        let time = fixture.cluster.get_unix_time();
        sleep(ARCHIVE_DELAY).await;
        fixture.replace_cluster().await;
        stores[0].miss_next_idle_segment();
        let info = restore_to_time(&fixture.cluster.get_host(0), None).await;
        assert!(info.unwrap().time >= time);
    });
}
