//! What holds once a restore reports success, and what must not end it before.

use std::time::Duration;

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, assert_error_contains};
use liveshard_model::*;
use liveshard_runtime::BulkClass;
use liveshard_simulator::{DiskOperation, Simulation, run_simulation, wait_until};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

#[test]
fn versions_keep_rising_after_a_restore() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 0).await;
        let (host, mut version) = (fixture.cluster.get_host(0), 0);
        while version < 50 {
            version = upsert_points(&host, SOURCE, [1]).await.unwrap();
        }
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        restore_target(host.clone(), snapshot.to_location())
            .await
            .unwrap();
        // The first restart replays the log, and the second one loads a checkpoint.
        for (host_index, is_orderly) in [(1, false), (2, true), (0, true)] {
            let operation_id = upsert_points(&host, TARGET, [1]).await.unwrap();
            assert!(operation_id > version, "{operation_id} follows {version}");
            version = fixture.read_points(TARGET).await[0].version;
            assert_eq!(version, operation_id);
            let restarted_host = fixture.cluster.get_host(host_index);
            if is_orderly {
                restarted_host.shut_down_node().await.unwrap();
            }
            restarted_host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || restarted_host.is_ready()).await;
            fixture.cluster.wait_for_convergence().await;
            fixture.cluster.wait_for_equal_replicas().await;
        }
    });
}

async fn read_outcome(host: &Host) -> Option<Result<()>> {
    let infos = host.run_request(async |node| node.list_restores().await);
    infos.await.unwrap().remove(0).outcome
}

#[test]
fn restore_is_listed_as_complete_only_once_its_replicas_serve() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let decisions = fixture.hold_failpoints("restore.decide");
        begin_restore(&host, snapshot.to_location()).await;
        wait_for_hit(&decisions).await;
        let publications = fixture.hold_failpoints("transfer.publish");
        drop(decisions);
        wait_for_hit(&publications).await;
        assert!(cluster.load_latest_map().restores.is_empty());
        assert_eq!(read_outcome(&host).await, None);
        drop(publications);
        cluster.wait_for_convergence().await;
        assert_eq!(read_outcome(&host).await, Some(Ok(())));

        let publications = fixture.hold_failpoints("transfer.publish");
        cluster.get_host(1).restart_process();
        wait_for_hit(&publications).await;
        assert_eq!(read_outcome(&host).await, Some(Ok(())));
    });
}

#[test]
fn shard_that_was_recreated_empty_takes_the_contents_of_its_backup() {
    for is_written in [false, true] {
        run_simulation(3, async move |simulation| {
            let fixture = Fixture::start(&simulation, 3, 50).await;
            let cluster = &fixture.cluster;
            cluster.set_replication_factor(SOURCE, 1).await;
            cluster.wait_for_convergence().await;
            let expected_points = fixture.read_points(SOURCE).await;
            let lost_host = cluster.list_first_shard_hosts(SOURCE).remove(0);
            let host = cluster.get_host((lost_host.index + 1) % 3);
            let name = create_backup(host.clone()).await.unwrap().name;
            lost_host.machine.kill_process();
            sleep(Duration::from_secs(20)).await;

            let mut lost_shards = cluster.get_collection(SOURCE).shards.clone();
            lost_shards.retain(|shard| shard.find_replica(lost_host.get_node_id()).is_some());
            let shard_ids = lost_shards.iter().map(|shard| shard.key.shard_id);
            for id in shard_ids.clone() {
                cluster
                    .retry_request(|node| async move {
                        node.recover_shard(SOURCE, id, None, true).await
                    })
                    .await;
            }
            if is_written {
                upsert_points(&host, SOURCE, 0..16).await.unwrap();
            }
            for id in shard_ids {
                let input = RestoreInput::Backup { name: name.clone() };
                let scope = create_scope(SOURCE, Some(id.0));
                let result = restore_scope(&host, scope, input, RestoreOptions::default()).await;
                match is_written {
                    true => assert_invalid_input(result, "never rolls back"),
                    false => assert!(result.is_ok(), "{result:?}"),
                }
            }
            if !is_written {
                assert_eq!(fixture.read_points(SOURCE).await, expected_points);
            }
        });
    }
}

/// Recovers `SOURCE` from a survivor that has the keys below `survivor_count` and has missed an upsert
/// of those below `backup_count`. Restores each shard from a backup, and returns the results, of which
/// not all may be successes unless the points equal those of the backup.
async fn restore_after_recovery_from_survivor(
    simulation: &Simulation,
    survivor_count: u64,
    backup_count: u64,
) -> Vec<Result<()>> {
    let fixture = Fixture::start(simulation, 3, 0).await;
    let cluster = &fixture.cluster;
    let [first, second, survivor] = [0, 1, 2].map(|index| cluster.get_host(index));
    if survivor_count > 0 {
        (upsert_points(&first, SOURCE, 0..survivor_count).await).unwrap();
    }
    sleep(Duration::from_secs(2)).await;
    survivor.machine.kill_process();
    sleep(Duration::from_secs(2)).await;
    (upsert_points(&first, SOURCE, 0..backup_count).await).unwrap();
    let expected_points = fixture.read_points(SOURCE).await;
    let name = create_backup(first.clone()).await.unwrap().name;
    first.machine.cut_power();
    second.machine.cut_power();
    survivor.restart_process();
    sleep(Duration::from_secs(20)).await;
    let recovery = survivor.run_request(async |node| node.recover_metadata(true).await);
    recovery.await.unwrap();

    let mut results = Vec::new();
    for id in (0..SHARD_COUNT).map(ShardId) {
        cluster
            .retry_request(|node| async move { node.recover_shard(SOURCE, id, None, true).await })
            .await;
        let input = RestoreInput::Backup { name: name.clone() };
        let scope = create_scope(SOURCE, Some(id.0));
        let result = restore_scope(&survivor, scope, input, RestoreOptions::default()).await;
        results.push(result.map(drop));
    }
    assert!(
        results.iter().any(Result::is_err) || fixture.read_points(SOURCE).await == expected_points,
        "the restores succeeded without the points of the backup"
    );
    results
}

#[test]
fn shard_that_was_recovered_from_an_unwritten_survivor_takes_the_contents_of_its_backup() {
    run_simulation(3, async |simulation| {
        for result in restore_after_recovery_from_survivor(&simulation, 0, 100).await {
            result.unwrap();
        }
    });
}

#[test]
fn shard_that_was_recovered_with_fewer_points_than_its_backup_refuses_the_restore() {
    run_simulation(3, async |simulation| {
        for result in restore_after_recovery_from_survivor(&simulation, 16, 100).await {
            assert_invalid_input(result, "never rolls back");
        }
    });
}

#[test]
fn shard_that_was_recovered_without_the_overwrites_of_its_backup_refuses_the_restore() {
    run_simulation(3, async |simulation| {
        restore_after_recovery_from_survivor(&simulation, 100, 100).await;
    });
}

async fn start_single_node(simulation: &Simulation) -> (Fixture, Host) {
    let fixture = Fixture::start(simulation, 1, 0).await;
    let host = fixture.cluster.get_host(0);
    upsert_points(&host, SOURCE, 0..100).await.unwrap();
    (fixture, host)
}

pub async fn restore_first_shard(host: &Host, backup: &BackupInfo) -> Result<Option<RestoreId>> {
    let (scope, name) = (create_scope(SOURCE, Some(0)), backup.name.clone());
    let input = RestoreInput::Backup { name };
    restore_scope(host, scope, input, RestoreOptions::default()).await
}

#[test]
fn only_replica_on_an_old_disk_refuses_only_the_restore_of_a_later_backup() {
    for later_write_count in [0, 20] {
        run_simulation(3, async move |simulation| {
            let (_fixture, host) = start_single_node(&simulation).await;
            let earlier_backup = create_backup(host.clone()).await.unwrap();
            let image = host.machine.get_disk().save_image();
            upsert_points(&host, SOURCE, 0..100).await.unwrap();
            let later_backup = create_backup(host.clone()).await.unwrap();
            assert_eq!(restore_first_shard(&host, &later_backup).await, Ok(None));

            host.machine.cut_power();
            host.machine.get_disk().restore_image(&image);
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
            assert_eq!(restore_first_shard(&host, &earlier_backup).await, Ok(None));
            for _ in 0..later_write_count {
                upsert_points(&host, SOURCE, 100..116).await.unwrap();
            }
            let result = restore_first_shard(&host, &later_backup).await;
            assert_invalid_input(result, "into a new collection");
        });
    }
}

#[test]
fn only_replica_that_reuses_the_log_id_of_its_backup_refuses_the_restore() {
    run_simulation(3, async |simulation| {
        let (_fixture, host) = start_single_node(&simulation).await;
        let image = host.machine.get_disk().save_image();
        let mut backups = Vec::new();
        for keys in [0..100, 100..200] {
            host.machine.cut_power();
            host.machine.get_disk().restore_image(&image);
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
            upsert_points(&host, SOURCE, keys).await.unwrap();
            backups.push(create_backup(host.clone()).await.unwrap());
        }
        let result = restore_first_shard(&host, &backups[0]).await;
        assert_invalid_input(result, "into a new collection");
    });
}

#[test]
fn corrupt_only_replica_refuses_the_restore() {
    run_simulation(3, async |simulation| {
        let (fixture, host) = start_single_node(&simulation).await;
        let backup = create_backup(host.clone()).await.unwrap();
        let key = fixture.cluster.get_collection(SOURCE).shards[0].key;
        let disk = host.machine.get_disk();
        for path in disk.list_files("replicas") {
            disk.flip_bit(path, 16);
        }
        for file in host.find_replica(key).unwrap().get_store().list_files() {
            let _ = file.verify_content(BulkClass::Transfer).await;
        }
        let result = restore_first_shard(&host, &backup).await;
        assert_error_contains(result, "no intact replica");
    });
}

#[test]
fn drained_node_is_not_removed_while_a_restore_needs_it() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 50).await;
        let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
        let name = create_backup(host.clone()).await.unwrap().name;
        let decisions = fixture.hold_failpoints("restore.decide");
        begin_restore(&host, RestoreInput::Backup { name }).await;
        let node_ids = cluster.get_collection(TARGET).shards[0].list_node_ids();
        let node_id = node_ids.into_iter().max().unwrap();
        cluster
            .retry_request(|node| async move { node.set_node_draining(node_id, true).await })
            .await;
        let is_drained = || cluster.load_latest_map().iter_node_members(node_id).count() == 0;
        wait_until(RECOVERY_TIMEOUT, is_drained).await;

        let count_replicas = || cluster.load_latest_map().count_node_members()[&node_id];
        let remove_node =
            || host.run_request(async move |node| node.remove_node(node_id, false).await);
        assert_error_contains(remove_node().await, "restore");
        assert!(count_replicas() > 0);
        drop(decisions);
        wait_until(RECOVERY_TIMEOUT, || count_replicas() == 0).await;
        remove_node().await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await.len(), 50);
    });
}

#[test]
fn restore_of_a_shard_without_open_replicas_is_refused() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let host = fixture.cluster.get_host(0);
        let name = create_backup(host.clone()).await.unwrap().name;
        let _publications = fixture.hold_failpoints("transfer.publish");
        fixture
            .cluster
            .list_hosts()
            .iter()
            .for_each(Host::restart_process);
        sleep(Duration::from_secs(10)).await;
        for requires_snapshot_contents in [false, true] {
            let options = RestoreOptions {
                requires_snapshot_contents,
                ..RestoreOptions::default()
            };
            let input = RestoreInput::Backup { name: name.clone() };
            let restore = restore_scope(&host, create_scope(SOURCE, Some(0)), input, options);
            let result = timeout(Duration::from_secs(30), restore).await.unwrap();
            assert_error_contains(result, "into a new collection");
        }
    });
}

#[test]
fn first_write_to_a_restored_shard_does_not_log_its_large_filter() {
    const OPERAND_COUNT: i64 = 50_000;
    run_simulation(6, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 0).await;
        let host = fixture.cluster.get_host(0);
        upsert_points(&host, SOURCE, 0..10).await.unwrap();
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        restore_target(host.clone(), snapshot.to_location())
            .await
            .unwrap();
        let filter = Filter::from(Condition::Field {
            key: "upsert_id".parse().unwrap(),
            predicate: Predicate::MatchAny(
                (0..OPERAND_COUNT)
                    .map(|index| MatchValue::Integer(index << 40))
                    .collect(),
            ),
        });
        let request = WriteRequest::Change {
            selector: PointSelector::Filter(filter),
            change: PointChange::Delete,
        };
        let count_written_bytes = || host.machine.get_disk().get_byte_count(DiskOperation::Write);
        let initial_bytes = count_written_bytes();
        host.run_request(async |node| node.write_points(TARGET, request).await)
            .await
            .unwrap();
        fixture.check_target(&[]).await;
        let written_bytes = count_written_bytes() - initial_bytes;
        assert!(written_bytes < 8 * OPERAND_COUNT as u64, "{written_bytes}");
    });
}
