use std::time::Duration;

use liveshard_fault_tests::{RECOVERY_TIMEOUT, Workload, create_point};
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::sleep;

use crate::fixture::*;

const ROLLBACK_TEXT: &str = "never rolls back";

async fn wait_for_outcome(fixture: &Fixture, id: RestoreId) -> Result<()> {
    let find_restore = || {
        fixture
            .cluster
            .load_latest_map()
            .finished_restores
            .get(&id)
            .cloned()
    };
    wait_until(RECOVERY_TIMEOUT, || find_restore().is_some()).await;
    find_restore().unwrap().outcome
}

#[test]
fn every_replica_has_the_points_and_indexes_when_the_restore_returns() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 2100).await;
        let cluster = &fixture.cluster;
        fixture.check_availability(SOURCE).await;
        while cluster
            .retry_request(|node| async move { node.get_collection_info(SOURCE).await })
            .await
            .status
            != CollectionStatus::Green
        {
            sleep(Duration::from_secs(1)).await;
        }
        let expected_points = fixture.read_points(SOURCE).await;
        let snapshot = Snapshot::create(cluster.get_host(0), None).await.unwrap();
        restore_target(cluster.get_host(3), snapshot.to_location())
            .await
            .unwrap();

        let (source, target) = (
            cluster.get_collection(SOURCE),
            cluster.get_collection(TARGET),
        );
        assert_eq!(
            (&target.config, target.codebooks[""].hash),
            (&source.config, source.codebooks[""].hash)
        );
        let replicas = target.shards.iter().flat_map(|shard| {
            (cluster.list_hosts().into_iter()).filter_map(|host| host.find_replica(shard.key))
        });
        let statistics: Statistics = replicas
            .map(|replica| replica.get_store().load_view().get_statistics())
            .sum();
        assert_eq!(
            statistics.indexed_vector_count,
            3 * expected_points.len() as u64
        );
        fixture.check_target(&expected_points).await;
    });
}

#[test]
fn shard_snapshots_fill_a_collection_one_shard_at_a_time() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 200).await;
        let host = fixture.cluster.get_host(1);
        Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 2).await;
        for shard_id in 0..SHARD_COUNT {
            let snapshot = Snapshot::create(host.clone(), Some(shard_id))
                .await
                .unwrap();
            assert_invalid_input(
                restore_target(host.clone(), snapshot.to_location()).await,
                "does not contain shard",
            );
            let restore_shard = || {
                restore_scope(
                    &host,
                    create_scope(TARGET, Some(shard_id)),
                    snapshot.to_location(),
                    RestoreOptions::default(),
                )
            };
            restore_shard().await.unwrap();
            assert_invalid_input(restore_shard().await, ROLLBACK_TEXT);
        }
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;
    });
}

#[test]
fn written_collections_and_shards_are_refused() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(0);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let request = WriteRequest::Change {
            selector: PointSelector::Filter(Filter::default()),
            change: PointChange::Delete,
        };
        host.run_request(async |node| node.write_points(SOURCE, request).await)
            .await
            .unwrap();
        for shard_id in [None, Some(0)] {
            let options = RestoreOptions {
                requires_snapshot_contents: shard_id.is_some(),
                ..RestoreOptions::default()
            };
            let result = restore_scope(
                &host,
                create_scope(SOURCE, shard_id),
                snapshot.to_location(),
                options,
            );
            assert_invalid_input(result.await, ROLLBACK_TEXT);
        }
        assert_eq!(fixture.read_points(SOURCE).await, []);
        fixture.cluster.wait_for_convergence().await;
    });
}

#[test]
fn write_that_races_with_a_restore_is_never_lost() {
    // Few random delays let a write precede the seal, so the last runs have none.
    let delays_ms = [1000; 16].into_iter().chain([0; 4]);
    let outcomes = (0..).zip(delays_ms).map(|(seed, max_delay_ms)| {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 50).await;
            let cluster = &fixture.cluster;
            let snapshot = Snapshot::create(cluster.choose_host(), None).await.unwrap();
            Workload::create_collection(cluster, TARGET, SHARD_COUNT, 3).await;
            let restore = cluster.spawn_task(restore_target(
                cluster.choose_host(),
                snapshot.to_location(),
            ));
            cluster.sleep_random_duration(max_delay_ms).await;
            let (mut acknowledged_ids, mut key) = (Vec::new(), 0);
            while acknowledged_ids.len() < 30 {
                if upsert_points(&cluster.choose_host(), TARGET, [key])
                    .await
                    .is_ok()
                {
                    acknowledged_ids.push(PointId::Integer(key));
                }
                key += 1;
            }
            let is_restored = restore.await.is_ok();
            let ids: Vec<_> = fixture
                .read_points(TARGET)
                .await
                .iter()
                .map(|record| record.id)
                .collect();
            assert_eq!(ids[..30], acknowledged_ids);
            assert_eq!(ids.len(), if is_restored { 80 } else { 30 });
            is_restored
        })
    });
    let outcomes: Vec<_> = outcomes.collect();
    assert!(
        outcomes.contains(&true) && outcomes.contains(&false),
        "{outcomes:?}"
    );
}

#[test]
fn restore_completes_after_power_loss_at_each_step() {
    let failpoint_names = [
        "transfer.write_chunk",
        "transfer.commit",
        "transfer.rename",
        "restore.decide",
        "transfer.publish",
    ];
    for (seed, failpoint_name) in (0..).zip(failpoint_names) {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 200).await;
            let host = fixture.cluster.get_host(1);
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            let archive = snapshot.download_archive(host.clone()).await;
            let failpoints = fixture.hold_failpoints(failpoint_name);
            let id = begin_restore(&host, create_upload(&archive)).await;
            wait_for_hit(&failpoints).await;
            for host in fixture.cluster.list_hosts() {
                host.machine.cut_power();
                host.restart_process();
            }
            drop(failpoints);
            wait_for_outcome(&fixture, id).await.unwrap();
            fixture
                .check_target(&fixture.read_points(SOURCE).await)
                .await;
        });
    }
}

#[test]
fn founder_that_missed_the_restore_does_not_start_empty() {
    for host_index in 0..3 {
        run_simulation(host_index as u64, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 200).await;
            let host = fixture.cluster.get_host(host_index);
            let name = create_backup(host.clone()).await.unwrap().name;
            let failpoint = host
                .machine
                .get_failpoints()
                .hold_failpoint("transfer.write_chunk");
            let id = begin_restore(&host, RestoreInput::Backup { name }).await;
            failpoint.wait_for_hits(1).await;
            host.machine.cut_power();
            drop(failpoint);
            wait_for_outcome(&fixture, id).await.unwrap();
            upsert_points(&fixture.cluster.choose_host(), TARGET, 0..4)
                .await
                .unwrap();
            let expected_points = fixture.read_points(TARGET).await;
            assert_eq!(expected_points.len(), 204);
            host.restart_process();
            fixture.check_target(&expected_points).await;
        });
    }
}

#[test]
fn f01_stalled_restore_blocks_nothing_and_can_be_aborted() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 200).await;
        let host = fixture.cluster.get_host(2);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let failpoints = fixture.hold_failpoints("transfer.write_chunk");
        let id = begin_restore(&host, snapshot.to_location()).await;
        wait_for_hit(&failpoints).await;
        fixture.check_availability(TARGET).await;
        assert_eq!(fixture.read_points(TARGET).await, []);
        for key in 0..8 {
            let result = upsert_points(&host, TARGET, [key]).await;
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        }
        assert_invalid_input(
            snapshot.delete_snapshot(&host).await,
            "is reading the snapshot",
        );
        let infos = host
            .run_request(async |node| node.list_restores().await)
            .await
            .unwrap();
        assert_eq!(
            (infos.len(), infos[0].id, &infos[0].outcome),
            (1, id, &None)
        );
        assert!(infos[0].progress.staged_byte_count < infos[0].progress.total_byte_count);

        host.run_request(async move |node| node.abort_restore(id).await)
            .await
            .unwrap();
        upsert_points(&host, TARGET, 0..8).await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await.len(), 8);
        fixture.workload.finish_and_check().await;
    });
}

#[test]
fn f06_resumed_restore_cannot_replace_its_retry() {
    for (seed, failpoint_name) in (0..).zip(["restore.begin", "snapshot.read_range"]) {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 100).await;
            let cluster = &fixture.cluster;
            let snapshot = Snapshot::create(cluster.get_host(0), None).await.unwrap();
            fixture.workload.load_static_points(50).await;
            let name = create_backup(cluster.get_host(0)).await.unwrap().name;

            let node_ids = cluster.get_collection(SOURCE).shards[0].list_node_ids();
            let [other_host, holder] =
                [0, 2].map(|index| cluster.find_host(node_ids[index]).unwrap());
            let failpoint = holder
                .machine
                .get_failpoints()
                .hold_failpoint(failpoint_name);
            let first_attempt = cluster.spawn_task(restore_target(holder, snapshot.to_location()));
            failpoint.wait_for_hits(1).await;
            sleep(Duration::from_secs(5)).await;
            restore_target(other_host.clone(), RestoreInput::Backup { name })
                .await
                .unwrap();
            upsert_points(&other_host, TARGET, 0..8).await.unwrap();
            let expected_points = fixture.read_points(TARGET).await;
            assert_eq!(expected_points.len(), 158);

            drop(failpoint);
            assert!(matches!(first_attempt.await, Err(Error::AlreadyExists(_))));
            fixture.check_target(&expected_points).await;
        });
    }
}

#[test]
fn f06_paused_driver_cannot_complete_a_superseded_restore() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let (driver, host) = (fixture.cluster.get_host(0), fixture.cluster.get_host(1));
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        fixture.workload.load_static_points(50).await;
        let name = create_backup(host.clone()).await.unwrap().name;
        let failpoint = driver
            .machine
            .get_failpoints()
            .hold_failpoint("restore.decide");
        let first_id = begin_restore(&host, snapshot.to_location()).await;
        failpoint.wait_for_hits(1).await;
        driver.machine.pause_process();
        drop(failpoint);

        restore_target(host.clone(), RestoreInput::Backup { name })
            .await
            .unwrap();
        upsert_points(&host, TARGET, 0..8).await.unwrap();
        driver.machine.resume_process();
        fixture.cluster.wait_for_convergence().await;
        fixture.cluster.wait_for_equal_replicas().await;
        assert!(wait_for_outcome(&fixture, first_id).await.is_err());
        assert_eq!(fixture.read_points(TARGET).await.len(), 158);
    });
}

#[test]
fn deleting_the_target_aborts_its_restore() {
    run_simulation(6, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let cluster = &fixture.cluster;
        let snapshot = Snapshot::create(cluster.get_host(0), None).await.unwrap();
        let failpoints = fixture.hold_failpoints("transfer.write_chunk");
        let restore =
            cluster.spawn_task(restore_target(cluster.get_host(1), snapshot.to_location()));
        wait_for_hit(&failpoints).await;
        cluster
            .retry_request(|node| async move { node.delete_collection(TARGET, false).await })
            .await;
        assert!(matches!(restore.await, Err(Error::NotFound(_))));
        cluster.wait_for_convergence().await;
    });
}

#[test]
fn replaced_group_with_a_stale_map_serves_no_read() {
    run_simulation(7, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let cluster = &fixture.cluster;
        let snapshot = Snapshot::create(cluster.get_host(0), None).await.unwrap();
        Workload::create_collection(cluster, TARGET, SHARD_COUNT, 1).await;
        let decision_failpoints = fixture.hold_failpoints("restore.decide");
        let id = begin_restore(&cluster.get_host(0), snapshot.to_location()).await;
        wait_for_hit(&decision_failpoints).await;

        let shards = &cluster.get_collection(TARGET).shards;
        let (stale_hosts, current_hosts): (Vec<_>, Vec<_>) = (cluster.list_hosts().into_iter())
            .partition(|host| {
                shards
                    .iter()
                    .any(|shard| host.find_replica(shard.key).is_some())
            });
        let map_failpoints: Vec<_> = (stale_hosts.iter())
            .map(|host| {
                host.machine
                    .get_failpoints()
                    .hold_failpoint("cluster.publish_map")
            })
            .collect();
        drop(decision_failpoints);
        wait_for_outcome(&fixture, id).await.unwrap();
        let result = current_hosts[0]
            .run_request(async |node| node.count_points(TARGET, Filter::default()).await)
            .await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        drop(map_failpoints);
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;
    });
}

#[test]
fn deletion_by_filter_keeps_a_point_that_changes_after_its_restore() {
    check_deletion_during_changes(true);
}

/// A collection that was restored below cluster version 3 repeats versions after every upgrade.
#[test]
fn deletion_by_filter_keeps_a_point_that_changes_to_its_restored_version() {
    check_deletion_during_changes(false);
}

fn check_deletion_during_changes(continues_versions: bool) {
    const KEY: u64 = 1;
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 0).await;
        let _old_restore =
            (!continues_versions).then(|| fixture.hold_failpoints("restore.repeat_versions"));
        let (host, mut restored_version) = (fixture.cluster.get_host(0), 0);
        while restored_version < 10 {
            restored_version = upsert_points(&host, SOURCE, [KEY]).await.unwrap();
        }
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        (restore_target(host.clone(), snapshot.to_location()).await).unwrap();

        let write_points = async |request| {
            let write = host.run_request(async |node| node.write_points(TARGET, request).await);
            write.await.unwrap()
        };
        // The filter is too large to be repeated in log entries.
        let filter = Filter::from(Condition::Field {
            key: "upsert_id".parse().unwrap(),
            predicate: Predicate::MatchAny((-10_000..=0).map(MatchValue::Integer).collect()),
        });
        let deletion = write_points(WriteRequest::Change {
            selector: PointSelector::Filter(filter),
            change: PointChange::Delete,
        });
        let reads = fixture.hold_failpoints("node.read_views");
        let change_point = async move {
            wait_for_hit(&reads).await;
            let mut version = 0;
            while version < restored_version {
                version = write_points(WriteRequest::Upsert(vec![create_point(KEY, 1)])).await;
            }
            assert_eq!(version > restored_version, continues_versions);
        };
        tokio::join!(deletion, change_point);
        assert_eq!(fixture.read_points(TARGET).await.len(), 1);
    });
}
