//! Vector kinds and changes of vector names through restarts, moves, restores and recoveries.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use futures::TryStreamExt;
use liveshard_backup::ArchiveReader;
use liveshard_fault_tests::*;
use liveshard_model::*;
use liveshard_node::export_orphan;
use liveshard_replica::ShardCommand;
use liveshard_shard_map::{Command, VectorAction, VectorCommand};
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::sleep;

use crate::fixture::*;

const VECTOR_NAME: &str = "added";
const KEYS: Range<u64> = 0..60;

fn get_dense_params() -> VectorParams {
    list_vector_kinds()[0]
}

async fn start_fixture(simulation: &Simulation, host_count: usize) -> (Fixture, Host) {
    let fixture = Fixture::start(simulation, host_count, 1).await;
    let host = fixture.cluster.get_host(0);
    let points = KEYS.map(|key| create_point(key, 1)).collect();
    write_request(&host, SOURCE, WriteRequest::Upsert(points))
        .await
        .unwrap();
    (fixture, host)
}

async fn write_request(host: &Host, name: &'static str, request: WriteRequest) -> Result<u64> {
    host.run_request(async move |node| node.write_points(name, request).await)
        .await
}

async fn change_name(
    host: &Host,
    name: &'static str,
    vector_name: &str,
    params: Option<VectorParams>,
) -> Result<()> {
    let change = create_name_change(vector_name, params);
    host.run_request(async move |node| node.change_vector_name(name, change).await)
        .await
}

async fn replace_name(host: &Host, name: &'static str, params: VectorParams) {
    for params in [None, Some(params)] {
        change_name(host, name, VECTOR_NAME, params).await.unwrap();
    }
}

/// The effect of a request whose coordinator crashes after its first metadata command.
async fn submit_action(host: &Host, vector_name: &str, action: VectorAction) {
    let (id, vector_name) = (
        host.load_map().unwrap().collection_names[SOURCE],
        vector_name.into(),
    );
    let command = Command::Vector(
        id,
        Tagged(VectorCommand {
            vector_name,
            action,
        }),
    );
    let submission =
        host.run_request(async |node| node.get_cluster().unwrap().submit_command(command).await);
    submission.await.unwrap();
}

fn create_upsert(vector_name: &str, params: VectorParams, keys: Range<u64>) -> WriteRequest {
    WriteRequest::Upsert(Vec::from_iter(keys.map(|key| {
        let mut point = create_point(key, 1);
        (point.vectors).insert(vector_name.into(), create_stored_vector(params, key, 1));
        point
    })))
}

async fn write_vectors(host: &Host, name: &'static str, params: VectorParams, keys: Range<u64>) {
    write_request(host, name, create_upsert(VECTOR_NAME, params, keys))
        .await
        .unwrap();
}

/// Asserts that exactly `keys` have the vector, and that no point has a hidden one.
async fn check_vectors(
    cluster: &TestCluster,
    name: &'static str,
    params: VectorParams,
    keys: Range<u64>,
) {
    let queries = [(VECTOR_NAME, params), ("", get_dense_params())]
        .map(|(name, params)| create_complete_query(name, params));
    let search = cluster.retry_request(|node| {
        let queries = queries.to_vec();
        async move { node.query_points(name, queries).await }
    });
    let expected = BTreeMap::from_iter(
        keys.map(|key| (PointId::Integer(key), create_stored_vector(params, key, 1))),
    );
    for hits in search.await {
        let mut actual = BTreeMap::new();
        for ScoredRecord { record, .. } in hits {
            let mut vectors = record.vectors.unwrap();
            actual.extend(
                vectors
                    .remove(VECTOR_NAME)
                    .map(|vector| (record.id, vector)),
            );
            assert_eq!(Vec::from_iter(vectors.keys()), [""]);
        }
        assert_eq!(actual, expected);
    }
}

async fn restart_cluster(cluster: &TestCluster) {
    for host in cluster.list_hosts() {
        host.machine.cut_power();
        host.restart_process();
    }
    cluster.wait_for_convergence().await;
}

async fn move_first_shard(cluster: &TestCluster) {
    let node_ids = cluster.get_collection(SOURCE).shards[0].list_node_ids();
    let mut other_ids = cluster
        .list_hosts()
        .into_iter()
        .map(|host| host.get_node_id());
    let operation = ShardOperation::Move {
        from_node_id: node_ids[0],
        to_node_id: other_ids.find(|id| !node_ids.contains(id)).unwrap(),
    };
    let host = cluster.get_host(0);
    let change =
        host.run_request(async move |node| node.change_shard(SOURCE, ShardId(0), operation).await);
    change.await.unwrap();
}

async fn delete_target(host: &Host) {
    let deletion = host.run_request(async |node| node.delete_collection(TARGET, false).await);
    deletion.await.unwrap();
}

#[test]
fn each_kind_survives_restarts_moves_and_restores_and_leaves_nothing_to_its_successor() {
    for seed in 1..=2 {
        run_simulation(seed, async |simulation| {
            let (fixture, host) = start_fixture(&simulation, 4).await;
            let cluster = &fixture.cluster;
            for params in list_vector_kinds() {
                move_first_shard(cluster).await;
                replace_name(&host, SOURCE, params).await;
                write_vectors(&host, SOURCE, params, KEYS).await;
                // Some rounds have a checkpoint of the vectors, and others only their log entries.
                cluster.sleep_random_duration(20_000).await;
                replace_name(&host, SOURCE, params).await;
                write_vectors(&host, SOURCE, params, 20..30).await;
                check_vectors(cluster, SOURCE, params, 20..30).await;
                restart_cluster(cluster).await;
                check_vectors(cluster, SOURCE, params, 20..30).await;

                let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
                let archive = snapshot.download_archive(host.clone()).await;
                let backup = create_backup(host.clone()).await.unwrap();
                let location = RestoreInput::Location(format!("{STORE_URL}/{}", backup.name));
                for input in [create_upload(&archive), location] {
                    restore_target(host.clone(), input).await.unwrap();
                    // Another change must keep the restored column.
                    for params in [Some(params), None] {
                        change_name(&host, TARGET, "other", params).await.unwrap();
                    }
                    check_vectors(cluster, TARGET, params, 20..30).await;
                    replace_name(&host, TARGET, params).await;
                    check_vectors(cluster, TARGET, params, 0..0).await;
                    delete_target(&host).await;
                }
                cluster.wait_for_convergence().await;
                cluster.wait_for_equal_replicas().await;
            }
        });
    }
}

#[test]
fn restore_into_a_collection_with_another_history_omits_hidden_columns() {
    run_simulation(1, async |simulation| {
        let (fixture, host) = start_fixture(&simulation, 3).await;
        let (cluster, params) = (&fixture.cluster, get_dense_params());
        for vector_name in ["removed", VECTOR_NAME] {
            change_name(&host, SOURCE, vector_name, Some(params))
                .await
                .unwrap();
        }
        write_request(&host, SOURCE, create_upsert("removed", params, KEYS))
            .await
            .unwrap();
        write_vectors(&host, SOURCE, params, 0..9).await;
        let failpoints = fixture.hold_failpoints("write.complete_fences");
        sleep(Duration::from_secs(1)).await;
        let tuning_patch = Payload::default();
        submit_action(&host, "removed", VectorAction::Remove { tuning_patch }).await;
        submit_action(&host, "pending", VectorAction::Prepare(params)).await;
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();

        Workload::create_collection(cluster, TARGET, SHARD_COUNT, 3).await;
        let result = restore_target(host.clone(), snapshot.to_location()).await;
        assert_invalid_input(result, "and vectors");
        replace_name(&host, TARGET, params).await;
        restore_target(host.clone(), snapshot.to_location())
            .await
            .unwrap();
        check_vectors(cluster, TARGET, params, 0..9).await;
        change_name(&host, TARGET, "removed", Some(params))
            .await
            .unwrap();
        restart_cluster(cluster).await;
        check_vectors(cluster, TARGET, params, 0..9).await;

        // The leaders complete the removal, and the pending name stays hidden.
        drop(failpoints);
        sleep(Duration::from_secs(1)).await;
        check_vectors(cluster, SOURCE, params, 0..9).await;
        let result = write_request(&host, SOURCE, create_upsert("pending", params, 0..1)).await;
        assert_invalid_input(result, "Not existing vector name");
    });
}

#[test]
fn capture_fails_if_the_names_change_and_a_restore_refuses_changes() {
    run_simulation(1, async |simulation| {
        let (fixture, host) = start_fixture(&simulation, 3).await;
        let params = get_dense_params();
        replace_name(&host, SOURCE, params).await;
        write_vectors(&host, SOURCE, params, KEYS).await;
        let failpoints = fixture.hold_failpoints("snapshot.link_checkpoint");
        let creation = (fixture.cluster).spawn_task(Snapshot::create(host.clone(), None));
        wait_for_hit(&failpoints).await;
        replace_name(&host, SOURCE, params).await;
        drop(failpoints);
        assert_error_contains(creation.await.map(drop), "changed during its capture");

        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let _failpoints = fixture.hold_failpoints("storage.validate_records");
        begin_restore(&host, snapshot.to_location()).await;
        let result = change_name(&host, TARGET, VECTOR_NAME, None).await;
        assert_error_contains(result, "cannot change during restore");
    });
}

#[test]
fn delayed_write_is_validated_against_the_successor_of_its_vector() {
    run_simulation(1, async |simulation| {
        let (fixture, host) = start_fixture(&simulation, 3).await;
        let (writer, [params, next_params, ..]) =
            (fixture.cluster.get_host(1), list_vector_kinds());
        replace_name(&host, SOURCE, params).await;
        let failpoints = [writer
            .machine
            .get_failpoints()
            .hold_failpoint("node.propose")];
        let request = create_upsert(VECTOR_NAME, params, KEYS);
        let write = (fixture.cluster)
            .spawn_task(async move { write_request(&writer, SOURCE, request).await });
        wait_for_hit(&failpoints).await;
        replace_name(&host, SOURCE, next_params).await;
        drop(failpoints);
        assert_invalid_input(write.await, "expected dim: 5, got 8");
        check_vectors(&fixture.cluster, SOURCE, next_params, 0..0).await;
    });
}

#[test]
fn removal_during_each_background_job_keeps_checkpoints_valid_and_frees_the_files() {
    let [dense, half, bytes, .., sparse] = list_vector_kinds();
    for (failpoint_name, params, next_params) in [
        ("storage.flush", dense, sparse),
        ("storage.index_sparse_vectors", sparse, dense),
        ("storage.index_vectors", half, bytes),
        ("storage.merge", bytes, half),
        ("node.publish_codebook", dense, bytes),
    ] {
        run_simulation(1, async |simulation| {
            let (fixture, host) = start_fixture(&simulation, 3).await;
            let cluster = &fixture.cluster;
            let count_record_bytes = || {
                let replica = host.find_replica(cluster.get_collection(SOURCE).shards[0].key);
                replica.unwrap().get_store().load_view().get_record_bytes()
            };
            replace_name(&host, SOURCE, params).await;
            let failpoints = fixture.hold_failpoints(failpoint_name);
            let create_request = |params, point_count: u64| {
                let WriteRequest::Upsert(mut points) =
                    create_upsert(VECTOR_NAME, params, 100..100 + point_count)
                else {
                    unreachable!()
                };
                // Only the added name reaches the size for a codebook.
                points
                    .iter_mut()
                    .for_each(|point| drop(point.vectors.remove("")));
                WriteRequest::Upsert(points)
            };
            // A larger write would wait for the flush.
            let point_count = if failpoint_name == "storage.flush" {
                20
            } else {
                2100
            };
            write_request(&host, SOURCE, create_request(params, point_count))
                .await
                .unwrap();
            wait_for_hit(&failpoints).await;
            let initial_bytes = count_record_bytes();
            replace_name(&host, SOURCE, next_params).await;
            drop(failpoints);
            sleep(Duration::from_secs(60)).await;
            assert!(count_record_bytes() < initial_bytes, "{failpoint_name}");
            assert!(
                cluster.get_collection(SOURCE).codebooks.is_empty(),
                "{failpoint_name}"
            );
            restart_cluster(cluster).await;
            check_vectors(cluster, SOURCE, next_params, 0..0).await;

            write_request(&host, SOURCE, create_request(next_params, 2100))
                .await
                .unwrap();
            sleep(Duration::from_secs(60)).await;
            let info = host.run_request(async |node| node.get_collection_info(SOURCE).await);
            assert_eq!(
                info.await.unwrap().statistics.unwrap().indexed_vector_count,
                2100
            );
            cluster.wait_for_equal_replicas().await;
        });
    }
}

/// Leaves the shards as after a recovery that has lost a removal and an addition.
async fn replace_name_in_map(cluster: &TestCluster, params: VectorParams) {
    let (host, tuning_patch) = (cluster.get_host(0), Payload::default());
    let removal = VectorAction::Remove {
        tuning_patch: tuning_patch.clone(),
    };
    submit_action(&host, VECTOR_NAME, removal).await;
    submit_action(&host, VECTOR_NAME, VectorAction::Prepare(params)).await;
    let added_version = cluster.get_collection(SOURCE).get_schema_version();
    submit_action(
        &host,
        VECTOR_NAME,
        VectorAction::Publish {
            added_version,
            tuning_patch,
        },
    )
    .await;
    sleep(Duration::from_secs(1)).await;
}

#[test]
fn shard_that_has_lost_a_removal_serves_no_old_vector_and_keeps_new_ones() {
    run_simulation(1, async |simulation| {
        let (fixture, host) = start_fixture(&simulation, 3).await;
        let (cluster, params) = (&fixture.cluster, get_dense_params());
        replace_name(&host, SOURCE, params).await;
        write_vectors(&host, SOURCE, params, KEYS).await;
        let failpoints = fixture.hold_failpoints("write.complete_fences");
        sleep(Duration::from_secs(1)).await;
        replace_name_in_map(cluster, params).await;
        let queries = vec![create_complete_query(VECTOR_NAME, params)];
        let search = host.run_request(async |node| node.query_points(SOURCE, queries).await);
        assert!(matches!(search.await, Err(Error::Unavailable(_))));
        assert!(Snapshot::create(host.clone(), None).await.is_err());
        write_vectors(&host, SOURCE, params, 7..8).await;
        drop(failpoints);
        check_vectors(cluster, SOURCE, params, 7..8).await;
    });
}

#[test]
fn shard_follows_a_map_that_has_lost_a_change() {
    run_simulation(1, async |simulation| {
        let (fixture, host) = start_fixture(&simulation, 3).await;
        let (cluster, [params, lost_params, ..]) = (&fixture.cluster, list_vector_kinds());
        replace_name(&host, SOURCE, params).await;
        Workload::create_collection(cluster, "earlier", 1, 3).await;
        let collection = cluster.get_collection(SOURCE);
        let mut schema = collection.get_shard_schema().unwrap().clone();
        schema.version = cluster.load_latest_map().version;
        schema.vectors.insert(VECTOR_NAME.into(), lost_params);
        let replicas = cluster
            .list_hosts()
            .into_iter()
            .flat_map(|host| host.find_replica(collection.shards[0].key));
        let leader = { replicas }
            .find(|replica| replica.get_group().get_status().is_leader)
            .unwrap();
        let command = ShardCommand::SetSchema(Tagged(schema)).to_bytes();
        let proposal = host.run_request(async move |_| {
            Ok(leader
                .get_group()
                .propose_command(None, command)
                .await
                .is_ok())
        });
        assert_eq!(proposal.await, Ok(true));
        // A recovered map has a later version than all lost ones.
        Workload::create_collection(cluster, "later", 1, 3).await;
        sleep(Duration::from_secs(1)).await;
        write_vectors(&host, SOURCE, params, KEYS).await;
        check_vectors(cluster, SOURCE, params, KEYS).await;
    });
}

#[test]
fn shard_that_is_recreated_empty_gets_the_current_names() {
    run_simulation(1, async |simulation| {
        let cluster = &TestCluster::start(&simulation, 5).await;
        let params = get_dense_params();
        Workload::create_collection(cluster, SOURCE, 1, 1).await;
        replace_name(&cluster.get_host(0), SOURCE, params).await;
        cluster.wait_for_convergence().await;
        cluster.list_first_shard_hosts(SOURCE)[0]
            .machine
            .cut_power();
        sleep(GUARANTEE_TIMEOUT).await;
        let host = cluster.choose_host();
        let result = change_name(&host, SOURCE, "other", Some(params)).await;
        assert_error_contains(result, "was not added");
        let recovery =
            host.run_request(async |node| node.recover_shard(SOURCE, ShardId(0), None, true).await);
        recovery.await.unwrap();
        let collection = cluster.get_collection(SOURCE);
        assert_eq!(*collection.get_shard_vectors(), collection.config.vectors);
        write_vectors(&host, SOURCE, params, KEYS).await;
        check_vectors(cluster, SOURCE, params, KEYS).await;
    });
}

#[test]
fn restore_of_a_lost_shard_omits_the_vectors_of_a_replaced_name() {
    for (version, is_replaced) in [
        (ClusterVersion::V5, true),
        (ClusterVersion::V5, false),
        (ClusterVersion::V4, true),
    ] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start_with_version(&simulation, 5, 1, version).await;
            let (cluster, params) = (&fixture.cluster, get_dense_params());
            Workload::create_collection(cluster, TARGET, 1, 1).await;
            let lost_host = cluster.list_first_shard_hosts(TARGET).remove(0);
            let host = cluster.get_host((lost_host.index + 1) % 5);
            replace_name(&host, TARGET, params).await;
            write_vectors(&host, TARGET, params, KEYS).await;
            let snapshot = host.run_request(async |node| {
                let scope = create_scope(TARGET, Some(0));
                let info = node.create_snapshot(scope.clone(), false).await?.unwrap();
                let (_, stream) = node.download_snapshot(scope, &info.name).await?;
                stream.try_collect::<Vec<_>>().await
            });
            let archive = snapshot.await.unwrap().concat();
            if is_replaced {
                replace_name(&host, TARGET, params).await;
            }
            lost_host.machine.cut_power();
            sleep(GUARANTEE_TIMEOUT).await;
            let recovery = cluster.retry_request(|node| async move {
                node.recover_shard(TARGET, ShardId(0), None, true).await
            });
            recovery.await;
            check_vectors(cluster, TARGET, params, 0..0).await;
            let (scope, input) = (create_scope(TARGET, Some(0)), create_upload(&archive));
            let result = restore_scope(&host, scope, input, RestoreOptions::default()).await;
            match version {
                ClusterVersion::V4 => assert_error_contains(result, "was removed and added again"),
                _ => {
                    result.unwrap();
                    let points = fixture.read_points(TARGET).await;
                    assert_eq!(points.len(), KEYS.count());
                }
            }
            let keys = if is_replaced { 0..0 } else { KEYS };
            check_vectors(cluster, TARGET, params, keys).await;
        });
    }
}

#[test]
fn export_of_an_orphan_has_the_vector_names_of_its_log() {
    for is_removal in [false, true] {
        run_simulation(1, async |simulation| {
            let (fixture, host) = start_fixture(&simulation, 3).await;
            let (cluster, params) = (&fixture.cluster, get_dense_params());
            if is_removal {
                replace_name(&host, SOURCE, params).await;
            }
            let collection = cluster.get_collection(SOURCE);
            let _failpoints = fixture.hold_failpoints("write.complete_fences");
            sleep(Duration::from_secs(1)).await;
            if is_removal {
                let tuning_patch = Payload::default();
                submit_action(&host, VECTOR_NAME, VectorAction::Remove { tuning_patch }).await;
            } else {
                replace_name_in_map(cluster, params).await;
            }
            sleep(Duration::from_secs(1)).await;
            let replica = collection.shards[0].find_replica(host.get_node_id());
            let (id, runtime) = (replica.unwrap().replica_id, host.machine.restart_process());
            let directory = format!("replicas/{id}");
            let export = export_orphan(&runtime, directory.as_ref(), id, None).await;
            let mut archive = ArchiveReader::new(export.unwrap().archive);
            let index = archive.read_index().await.unwrap();
            assert_eq!(index.config.vectors, collection.config.vectors);
        });
    }
}

#[test]
fn new_kinds_and_changes_need_cluster_version_4() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start_with_version(&simulation, 3, 1, ClusterVersion::V3).await;
        let (host, [dense, half, bytes, multi, ..]) =
            (fixture.cluster.get_host(0), list_vector_kinds());
        for (vector_name, params) in [(VECTOR_NAME, Some(dense)), ("", None)] {
            let result = change_name(&host, SOURCE, vector_name, params).await;
            assert_invalid_input(result, "needs cluster version 4");
        }
        let create_target = |params| {
            let mut request = create_collection_request(1, 3);
            request.vectors.insert(VECTOR_NAME.into(), params);
            host.run_request(async |node| node.create_collection(TARGET, request).await)
        };
        for params in [bytes, multi] {
            assert_invalid_input(create_target(params).await, "needs cluster version 4");
        }
        create_target(half).await.unwrap();
        let params = fixture.cluster.get_collection(TARGET).config.vectors[VECTOR_NAME];
        assert_eq!(params.datatype, Datatype::Float32);
    });
}

#[test]
fn partly_applied_write_stores_nothing_under_an_equal_successor_of_its_vector() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 5).await;
        Workload::create_collection(&cluster, SOURCE, 2, 1).await;
        let (mut hosts, params) = (cluster.list_hosts(), get_dense_params());
        let [operator, delayed_host] = [0, 1].map(|index| {
            let node_id = cluster.get_collection(SOURCE).shards[index].replicas[0].node_id;
            hosts.retain(|host| host.get_node_id() != node_id);
            cluster.find_host(node_id).unwrap()
        });
        let writer = hosts.pop().unwrap();
        replace_name(&operator, SOURCE, params).await;
        cluster.wait_for_convergence().await;
        let network = simulation.get_network();
        network.set_link_latency_ms(&writer.machine, &delayed_host.machine, 200..=200);
        let replacement = async {
            sleep(Duration::from_millis(100)).await;
            writer.machine.pause_process();
            replace_name(&operator, SOURCE, params).await;
            writer.machine.resume_process();
        };
        let write = write_request(&writer, SOURCE, create_upsert(VECTOR_NAME, params, KEYS));
        let (result, ()) = tokio::join!(write, replacement);
        assert_error_contains(result, "was removed and added again during the write");
        check_vectors(&cluster, SOURCE, params, 0..0).await;
    });
}

#[test]
fn metadata_recovery_keeps_the_vectors_of_an_acknowledged_name() {
    run_simulation(1, async |simulation| {
        let cluster = TestCluster::start(&simulation, 4).await;
        Workload::create_collection(&cluster, SOURCE, 1, 4).await;
        let (map, params) = (cluster.load_latest_map(), get_dense_params());
        let is_voter = |host: &Host| map.metadata_group.find_member(host.get_node_id()).is_some();
        let (voters, others): (Vec<_>, Vec<_>) =
            cluster.list_hosts().into_iter().partition(is_voter);
        let survivor = &others[0];
        sleep(GUARANTEE_TIMEOUT).await;
        let cache_write = survivor
            .machine
            .get_failpoints()
            .hold_failpoint("cluster.cache_map");
        let slow_cache = cluster.spawn_task(async move {
            sleep(Duration::from_millis(300)).await;
            drop(cache_write);
        });
        (change_name(&voters[0], SOURCE, VECTOR_NAME, Some(params)).await).unwrap();
        write_vectors(survivor, SOURCE, params, KEYS).await;
        sleep(Duration::from_millis(50)).await;
        (cluster.list_hosts().iter()).for_each(|host| host.machine.kill_process());
        slow_cache.await;
        survivor.restart_process();
        sleep(GUARANTEE_TIMEOUT).await;
        let recovery = survivor.run_request(async |node| {
            node.recover_metadata(true).await?;
            node.recover_shard(SOURCE, ShardId(0), None, true).await
        });
        recovery.await.unwrap();
        check_vectors(&cluster, SOURCE, params, KEYS).await;
    });
}
