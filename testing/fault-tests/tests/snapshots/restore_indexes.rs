//! The payload indexes and the metadata of a restore's target.

use liveshard_fault_tests::{Host, Workload, create_point};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation};
use serde_json::json;

use crate::{fixture::*, store_faults::corrupt_object};

async fn set_index(host: &Host, name: &'static str, field_type: FieldType) {
    let (key, tuning) = ("tenant".parse().unwrap(), Payload::default());
    let schema = Some(FieldSchema { field_type, tuning });
    host.run_request(async move |node| node.set_payload_index(name, key, schema).await)
        .await
        .unwrap();
}

/// Creates an empty `TARGET`, and a snapshot with a uuid index.
async fn create_indexed_snapshot(simulation: &Simulation) -> (Fixture, Host, Snapshot) {
    let fixture = Fixture::start(simulation, 3, 20).await;
    let host = fixture.cluster.get_host(1);
    set_index(&host, SOURCE, FieldType::Uuid).await;
    Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 3).await;
    let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
    (fixture, host, snapshot)
}

async fn restore_shards(host: &Host, snapshot: &Snapshot, shard_id: Option<u32>) -> Result<()> {
    let (scope, options) = (create_scope(TARGET, shard_id), RestoreOptions::default());
    (restore_scope(host, scope, snapshot.to_location(), options).await).map(drop)
}

#[test]
fn shard_restores_add_the_indexes_of_their_snapshot() {
    run_simulation(1, async |simulation| {
        let (fixture, host, snapshot) = create_indexed_snapshot(&simulation).await;
        for shard_id in 0..SHARD_COUNT {
            restore_shards(&host, &snapshot, Some(shard_id))
                .await
                .unwrap();
            let [source, target] =
                [SOURCE, TARGET].map(|name| fixture.cluster.get_collection(name));
            assert_eq!(target.config.payload_schema, source.config.payload_schema);
        }
    });
}

#[test]
fn restore_refuses_a_target_with_a_conflicting_index() {
    run_simulation(2, async |simulation| {
        let (_fixture, host, snapshot) = create_indexed_snapshot(&simulation).await;
        set_index(&host, TARGET, FieldType::Keyword).await;
        for shard_id in [None, Some(0)] {
            let result = restore_shards(&host, &snapshot, shard_id).await;
            assert_invalid_input(result, "payload index of `tenant`");
        }
        set_index(&host, TARGET, FieldType::Uuid).await;
        restore_shards(&host, &snapshot, None).await.unwrap();
    });
}

#[test]
fn shard_restore_does_not_change_the_matches_of_other_shards() {
    for field_type in [FieldType::Uuid, FieldType::Datetime] {
        run_simulation(3, async move |simulation| {
            let (fixture, host, _) = create_indexed_snapshot(&simulation).await;
            set_index(&host, SOURCE, field_type.clone()).await;
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            let target = fixture.cluster.get_collection(TARGET);
            let key =
                (0..).find(|&key| target.route_point(PointId::Integer(key)).key.shard_id.0 == 1);
            upsert_points(&host, TARGET, key).await.unwrap();
            let result = restore_shards(&host, &snapshot, Some(0)).await;
            assert_invalid_input(result, "payload index of `tenant`");
            set_index(&host, TARGET, field_type).await;
            restore_shards(&host, &snapshot, Some(0)).await.unwrap();
        });
    }
}

#[test]
fn target_gains_the_metadata_keys_that_it_lacks() {
    run_simulation(4, async |simulation| {
        let (fixture, host, _) = create_indexed_snapshot(&simulation).await;
        for (name, tuning) in [
            (
                SOURCE,
                json!({"metadata": {"model": "v7", "owner": "source"}}),
            ),
            (TARGET, json!({"metadata": {"owner": "target"}})),
        ] {
            let update = UpdateCollection {
                replication_factor: None,
                tuning_patch: Payload::from_object(tuning.as_object().unwrap()),
            };
            let request =
                host.run_request(async move |node| node.update_collection(name, update).await);
            request.await.unwrap();
        }
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        restore_shards(&host, &snapshot, None).await.unwrap();
        let tuning = fixture
            .cluster
            .get_collection(TARGET)
            .config
            .tuning
            .to_object();
        assert_eq!(
            tuning["metadata"],
            json!({"model": "v7", "owner": "target"})
        );
    });
}

#[test]
fn shard_restore_keeps_an_index_that_was_created_during_its_upload() {
    run_simulation(5, async |simulation| {
        let (fixture, host, snapshot) = create_indexed_snapshot(&simulation).await;
        let failpoints = fixture.hold_failpoints("restore.begin");
        let create_index = async {
            wait_for_hit(&failpoints).await;
            set_index(&host, TARGET, FieldType::Keyword).await;
            drop(failpoints);
        };
        let (result, ()) = tokio::join!(restore_shards(&host, &snapshot, Some(0)), create_index);
        assert_invalid_input(result, "payload index of `tenant` is Keyword");
    });
}

#[test]
fn index_that_a_running_restore_would_add_again_cannot_be_deleted() {
    run_simulation(6, async |simulation| {
        let (fixture, host, snapshot) = create_indexed_snapshot(&simulation).await;
        let delete_index = |key: &'static str| {
            host.run_request(async move |node| {
                node.set_payload_index(TARGET, key.parse().unwrap(), None)
                    .await
            })
        };
        let failpoints = fixture.hold_failpoints("restore.decide");
        begin_restore(&host, snapshot.to_location()).await;
        let result = delete_index("tenant").await;
        assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        delete_index("other").await.unwrap();
        drop(failpoints);
        fixture.cluster.wait_for_convergence().await;
        delete_index("tenant").await.unwrap();
    });
}

#[test]
fn failed_restore_adds_no_index_and_no_metadata() {
    for is_written in [true, false] {
        run_simulation(7, async move |simulation| {
            let (fixture, host, _) = create_indexed_snapshot(&simulation).await;
            let tuning = json!({"metadata": {"model": "v7"}});
            let update = UpdateCollection {
                replication_factor: None,
                tuning_patch: Payload::from_object(tuning.as_object().unwrap()),
            };
            host.run_request(async move |node| node.update_collection(SOURCE, update).await)
                .await
                .unwrap();
            let name = create_backup(host.clone()).await.unwrap().name;
            if is_written {
                upsert_points(&host, TARGET, 0..16).await.unwrap();
                let request = WriteRequest::Change {
                    selector: PointSelector::Filter(Filter::default()),
                    change: PointChange::Delete,
                };
                host.run_request(async |node| node.write_points(TARGET, request).await)
                    .await
                    .unwrap();
            } else {
                for object in fixture.list_objects("files").await {
                    corrupt_object(&fixture, &object).await;
                }
            }
            let get_config = || fixture.cluster.get_collection(TARGET).config.clone();
            let expected_config = get_config();
            for shard_id in [Some(0), None] {
                let input = RestoreInput::Backup { name: name.clone() };
                let scope = create_scope(TARGET, shard_id);
                let result = restore_scope(&host, scope, input, RestoreOptions::default()).await;
                assert!(result.is_err(), "{result:?}");
            }
            assert_eq!(get_config(), expected_config);
        });
    }
}

#[test]
fn index_that_a_running_shard_restore_adds_cannot_be_deleted() {
    run_simulation(8, async |simulation| {
        let (fixture, host, snapshot) = create_indexed_snapshot(&simulation).await;
        let failpoints = fixture.hold_failpoints("restore.decide");
        let delete_index = async {
            wait_for_hit(&failpoints).await;
            let key = "tenant".parse().unwrap();
            let result = host
                .run_request(async move |node| node.set_payload_index(TARGET, key, None).await)
                .await;
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
            drop(failpoints);
        };
        let (result, ()) = tokio::join!(restore_shards(&host, &snapshot, Some(0)), delete_index);
        result.unwrap();
    });
}

async fn set_source_metadata(host: &Host) {
    let tuning = json!({"metadata": {"model": "v7"}});
    let update = UpdateCollection {
        replication_factor: None,
        tuning_patch: Payload::from_object(tuning.as_object().unwrap()),
    };
    host.run_request(async move |node| node.update_collection(SOURCE, update).await)
        .await
        .unwrap();
}

#[test]
fn abort_just_before_the_completion_leaves_no_index_and_no_metadata() {
    for shard_id in [Some(0), None] {
        run_simulation(9, async |simulation| {
            let (fixture, host, _) = create_indexed_snapshot(&simulation).await;
            set_source_metadata(&host).await;
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            let get_config = || fixture.cluster.get_collection(TARGET).config.clone();
            let expected_config = get_config();
            let failpoints = fixture.hold_failpoints("restore.decide");
            let abort = async {
                wait_for_hit(&failpoints).await;
                let map = fixture.cluster.load_latest_map();
                let id = *map.restores.keys().next().unwrap();
                let request = host.run_request(async move |node| node.abort_restore(id).await);
                request.await.unwrap();
            };
            let (result, ()) = tokio::join!(restore_shards(&host, &snapshot, shard_id), abort);
            assert_invalid_input(result, "was aborted");
            assert_eq!(get_config(), expected_config);
        });
    }
}

#[test]
fn write_to_another_shard_does_not_abort_an_accepted_restore() {
    run_simulation(10, async |simulation| {
        let (fixture, host, snapshot) = create_indexed_snapshot(&simulation).await;
        let target = fixture.cluster.get_collection(TARGET);
        let key = (0..).find(|&key| target.route_point(PointId::Integer(key)).key.shard_id.0 == 1);
        let failpoints = fixture.hold_failpoints("snapshot.read_range");
        let write = async {
            wait_for_hit(&failpoints).await;
            upsert_points(&host, TARGET, key).await.unwrap();
            drop(failpoints);
        };
        let (result, ()) = tokio::join!(restore_shards(&host, &snapshot, Some(0)), write);
        result.unwrap();
        let [source, target] = [SOURCE, TARGET].map(|name| fixture.cluster.get_collection(name));
        assert_eq!(target.config.payload_schema, source.config.payload_schema);
    });
}

#[test]
fn own_backup_conflicts_with_a_later_index_unless_one_shard_is_restored() {
    run_simulation(12, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 20).await;
        let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
        let workload = Workload::create_collection(cluster, TARGET, 1, 1).await;
        let lost_host = cluster.list_first_shard_hosts(TARGET).remove(0);
        let tenant = "550E8400-E29B-41D4-A716-446655440000";
        let point = Point {
            payload: Payload::from_object(json!({"tenant": tenant}).as_object().unwrap()),
            ..create_point(1, 0)
        };
        set_index(&host, TARGET, FieldType::Uuid).await;
        let request = WriteRequest::Upsert(vec![point]);
        let upsert = host.run_request(async |node| node.write_points(TARGET, request).await);
        upsert.await.unwrap();
        let backup = host.run_request(async |node| node.create_backup(TARGET, false, false).await);
        let name = backup.await.unwrap().name;
        set_index(&host, TARGET, FieldType::Keyword).await;

        let host = cluster.get_host((lost_host.index + 1) % 3);
        lost_host.machine.kill_process();
        tokio::time::sleep(std::time::Duration::from_secs(20)).await;
        cluster
            .retry_request(|node| async move {
                node.recover_shard(TARGET, ShardId(0), None, true).await
            })
            .await;
        let restore_backup = |shard_id| {
            let input = RestoreInput::Backup { name: name.clone() };
            let scope = create_scope(TARGET, shard_id);
            restore_scope(&host, scope, input, RestoreOptions::default())
        };
        assert_invalid_input(restore_backup(None).await, "payload index of `tenant`");
        restore_backup(Some(0)).await.unwrap();
        assert_eq!(workload.count_keys(&host, None).await, Ok(1));
        for (value, expected_count) in [(tenant.to_owned(), 1), (tenant.to_lowercase(), 0)] {
            assert_eq!(count_tenant(&host, value).await, expected_count);
        }
    });
}

#[test]
fn shard_restore_awaits_another_shard_only_for_an_index_that_changes_matches() {
    for (field_type, is_awaited) in [(FieldType::Integer, false), (FieldType::Uuid, true)] {
        run_simulation(13, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 20).await;
            Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT, 1).await;
            let shards = fixture.cluster.get_collection(TARGET).shards.clone();
            let [host, lost_host] = [0, 1].map(|index| {
                fixture
                    .cluster
                    .find_host(shards[index].replicas[0].node_id)
                    .unwrap()
            });
            set_index(&host, SOURCE, field_type.clone()).await;
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            let failpoints = fixture.hold_failpoints("restore.decide");
            let mut restore = std::pin::pin!(restore_shards(&host, &snapshot, Some(0)));
            tokio::select! {
                result = &mut restore => panic!("{result:?}"),
                () = wait_for_hit(&failpoints) => {}
            }
            lost_host.machine.kill_process();
            drop(failpoints);
            let result =
                tokio::time::timeout(std::time::Duration::from_secs(60), &mut restore).await;
            assert_eq!(result.is_err(), is_awaited, "{result:?}");
            lost_host.restart_process();
            match result {
                Ok(result) => result.unwrap(),
                Err(_) => restore.await.unwrap(),
            }
        });
    }
}
