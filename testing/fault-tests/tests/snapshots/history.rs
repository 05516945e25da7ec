//! A written shard accepts exactly the snapshots whose writes it can prove.

use std::{ops::Range, time::Duration};

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, create_point, create_write_request};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_shard_map::Shard;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::{fixture::*, restore_outcomes::restore_first_shard};

async fn restart_hosts(fixture: &Fixture) {
    let hosts = fixture.cluster.list_hosts();
    hosts.iter().for_each(Host::restart_process);
    wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
}

async fn write_points(host: &Host, request: WriteRequest) {
    let write = host.run_request(async move |node| node.write_points(SOURCE, request).await);
    write.await.unwrap();
}

fn create_request(keys: Range<u64>, write: Write) -> WriteRequest {
    create_write_request(&Vec::from_iter(keys), write)
}

/// Returns a backup of `requests`, which all replicas have then lost.
async fn lose_requests(
    fixture: &Fixture,
    requests: impl IntoIterator<Item = WriteRequest>,
) -> BackupInfo {
    let hosts = fixture.cluster.list_hosts();
    hosts.iter().for_each(|host| host.machine.cut_power());
    let images = Vec::from_iter(
        hosts
            .iter()
            .map(|host| host.machine.get_disk().save_image()),
    );
    restart_hosts(fixture).await;
    for request in requests {
        write_points(&hosts[0], request).await;
    }
    let backup = create_backup(hosts[0].clone()).await.unwrap();
    for (host, image) in hosts.iter().zip(&images) {
        host.machine.cut_power();
        host.machine.get_disk().restore_image(image);
    }
    restart_hosts(fixture).await;
    backup
}

/// Returns a backup whose writes all three replicas have lost. Their logs have passed its index.
async fn lose_backup_writes(
    simulation: &Simulation,
    version: ClusterVersion,
) -> (Fixture, BackupInfo) {
    let fixture = Fixture::start_with_version(simulation, 3, 20, version).await;
    let backup = lose_requests(&fixture, [create_request(0..100, Write::Upsert(0))]).await;
    for _ in 0..20 {
        upsert_points(&fixture.cluster.get_host(0), SOURCE, 100..116)
            .await
            .unwrap();
    }
    (fixture, backup)
}

#[test]
fn old_disks_that_have_passed_the_index_of_a_backup_refuse_it() {
    for version in [ClusterVersion::V3, ClusterVersion::V4] {
        run_simulation(1, async move |simulation| {
            let (fixture, backup) = lose_backup_writes(&simulation, version).await;
            let result = restore_first_shard(&fixture.cluster.get_host(0), &backup).await;
            assert_invalid_input(result, "into a new collection");
        });
    }
}

#[test]
fn unreadable_manifest_does_not_skip_the_proof() {
    run_simulation(2, async |simulation| {
        let (fixture, backup) = lose_backup_writes(&simulation, ClusterVersion::V4).await;
        for object in fixture.list_objects("files").await {
            let content = vec![0; object.size as usize];
            fixture
                .objects
                .put(&object.location, content.into())
                .await
                .unwrap();
        }
        let result = restore_first_shard(&fixture.cluster.get_host(0), &backup).await;
        assert!(result.is_err(), "{result:?}");
    });
}

/// Sends `request` through every node and forces a checkpoint of every replica, so that no log and no
/// table of requests has an earlier write.
async fn purge_earlier_requests(fixture: &Fixture, request: WriteRequest) {
    let hosts = fixture.cluster.list_hosts();
    for host in &hosts {
        write_points(host, request.clone()).await;
    }
    let key = fixture.cluster.get_collection(SOURCE).shards[0].key;
    for host in &hosts {
        if let Some(replica) = host.find_replica(key) {
            replica.get_group().create_checkpoint().await.unwrap();
        }
    }
    sleep(Duration::from_secs(10)).await;
}

/// Overwrites the points, so that a comparison of records cannot prove an earlier snapshot.
async fn replace_files_and_logs(fixture: &Fixture) {
    purge_earlier_requests(fixture, create_request(0..100, Write::Upsert(1))).await;
}

async fn upgrade_hosts(fixture: &Fixture, version: ClusterVersion) {
    for host in fixture.cluster.list_hosts() {
        host.update_options(|options| options.cluster.max_cluster_version = version);
    }
    restart_hosts(fixture).await;
    let is_upgraded = || fixture.cluster.load_latest_map().cluster_version == version;
    wait_until(RECOVERY_TIMEOUT, is_upgraded).await;
}

/// Returns four hosts at cluster version 3, whose last write is that of the points 0 to 99.
async fn start_at_version_3(simulation: &Simulation) -> Fixture {
    let fixture = Fixture::start_with_version(simulation, 4, 50, ClusterVersion::V3).await;
    for host in fixture.cluster.list_hosts() {
        upsert_points(&host, SOURCE, 0..100).await.unwrap();
    }
    fixture
}

async fn assert_replica_is_seeded(fixture: &Fixture, input: RestoreInput) {
    let key = fixture.cluster.get_collection(SOURCE).shards[0].key;
    let mut hosts = fixture.cluster.list_hosts().into_iter();
    let host = hosts.find(|host| host.find_replica(key).is_none()).unwrap();
    let expected_points = fixture.read_points(SOURCE).await;
    let scope = create_scope(SOURCE, Some(0));
    assert_eq!(
        restore_scope(&host, scope, input, Default::default()).await,
        Ok(None)
    );
    assert!(host.find_replica(key).is_some());
    assert_eq!(fixture.read_points(SOURCE).await, expected_points);
}

async fn create_backup_input(fixture: &Fixture) -> RestoreInput {
    let name = create_backup(fixture.cluster.get_host(0))
        .await
        .unwrap()
        .name;
    RestoreInput::Backup { name }
}

fn create_vector_update(keys: Range<u64>) -> WriteRequest {
    WriteRequest::UpdateVectors {
        points: keys.map(|key| create_point(key, 9)).collect(),
        filter: None,
    }
}

#[test]
fn backup_seeds_a_replica_after_restarts_and_the_removal_of_most_replicas() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let cluster = &fixture.cluster;
        upsert_points(&cluster.get_host(0), SOURCE, 0..100)
            .await
            .unwrap();
        let backup = create_backup(cluster.get_host(0)).await.unwrap();
        cluster.set_replication_factor(SOURCE, 1).await;
        cluster.wait_for_convergence().await;
        restart_hosts(&fixture).await;
        replace_files_and_logs(&fixture).await;
        restart_hosts(&fixture).await;
        let host = cluster.get_host((cluster.list_first_shard_hosts(SOURCE)[0].index + 1) % 3);
        let expected_points = fixture.read_points(SOURCE).await;
        assert_eq!(restore_first_shard(&host, &backup).await, Ok(None));
        assert!(
            host.find_replica(cluster.get_collection(SOURCE).shards[0].key)
                .is_some()
        );
        assert_eq!(fixture.read_points(SOURCE).await, expected_points);
    });
}

#[test]
fn backup_of_cluster_version_3_seeds_a_replica_of_a_written_shard() {
    for version in [ClusterVersion::V3, ClusterVersion::V4] {
        run_simulation(4, async move |simulation| {
            let fixture = Fixture::start_with_version(&simulation, 4, 0, ClusterVersion::V3).await;
            let (cluster, hosts) = (&fixture.cluster, fixture.cluster.list_hosts());
            upsert_points(&hosts[0], SOURCE, 0..100).await.unwrap();
            let backup = create_backup(hosts[0].clone()).await.unwrap();
            upgrade_hosts(&fixture, version).await;
            upsert_points(&hosts[1], SOURCE, 50..150).await.unwrap();
            create_backup(hosts[0].clone()).await.unwrap();
            let key = cluster.get_collection(SOURCE).shards[0].key;
            let host = (hosts.iter().find(|host| host.find_replica(key).is_none())).unwrap();
            assert_eq!(restore_first_shard(host, &backup).await, Ok(None));
            assert!(host.find_replica(key).is_some());
        });
    }
}

#[test]
fn only_the_oldest_deleted_snapshots_lose_their_hashes() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 20).await;
        let host = fixture.cluster.get_host(0);
        // A shard keeps the first two sessions of a node, which would prove every snapshot.
        for _ in 0..2 {
            restart_hosts(&fixture).await;
            upsert_points(&host, SOURCE, 0..100).await.unwrap();
        }
        let backup = create_backup(host.clone()).await.unwrap();
        let existing_snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
        let mut archives = Vec::new();
        for _ in 0..257 {
            sleep(Duration::from_secs(1)).await;
            let snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
            archives.push(snapshot.clone().download_archive(host.clone()).await);
            snapshot.delete_snapshot(&host).await.unwrap();
        }
        restart_hosts(&fixture).await;
        replace_files_and_logs(&fixture).await;
        sleep(Duration::from_secs(310)).await;

        let restore_input = |input| {
            restore_scope(
                &host,
                create_scope(SOURCE, Some(0)),
                input,
                Default::default(),
            )
        };
        assert_eq!(restore_first_shard(&host, &backup).await, Ok(None));
        assert_eq!(
            restore_input(existing_snapshot.to_location()).await,
            Ok(None)
        );
        let archive = existing_snapshot.download_archive(host.clone()).await;
        assert_eq!(restore_input(create_upload(&archive)).await, Ok(None));
        assert_eq!(restore_input(create_upload(&archives[1])).await, Ok(None));
        let result = restore_input(create_upload(&archives[0])).await;
        assert_invalid_input(result, "into a new collection");
    });
}

#[test]
fn ended_sessions_prove_a_backup_of_cluster_version_3_after_an_upgrade_and_any_writes() {
    for version in [ClusterVersion::V3, ClusterVersion::V4] {
        for write in [Write::Upsert(1), Write::Update(1), Write::Delete] {
            for has_write_before_upgrade in [false, true] {
                run_simulation(6, async |simulation| {
                    let fixture = start_at_version_3(&simulation).await;
                    let input = create_backup_input(&fixture).await;
                    if has_write_before_upgrade {
                        replace_files_and_logs(&fixture).await;
                    }
                    upgrade_hosts(&fixture, version).await;
                    purge_earlier_requests(&fixture, create_request(0..100, write)).await;
                    // Cluster version 3 keeps the ended sessions only in memory.
                    for _ in 0..if version == ClusterVersion::V4 { 3 } else { 0 } {
                        restart_hosts(&fixture).await;
                        replace_files_and_logs(&fixture).await;
                    }
                    assert_replica_is_seeded(&fixture, input).await;
                });
            }
        }
    }
}

/// Sends `request`, and leaves no session from before the call, as restarts of release 0.3.0 do.
async fn discard_sessions(fixture: &Fixture, request: WriteRequest) {
    restart_hosts(fixture).await;
    purge_earlier_requests(fixture, request).await;
    restart_hosts(fixture).await;
}

#[test]
fn records_prove_a_backup_after_insertions_or_vector_updates() {
    for (overwritten_keys, request) in [
        (0..0, create_request(100..200, Write::Upsert(1))),
        (0..0, create_request(50..200, Write::Upsert(0))),
        (0..100, create_vector_update(20..100)),
    ] {
        run_simulation(12, async |simulation| {
            let fixture = Fixture::start_with_version(&simulation, 4, 50, ClusterVersion::V3).await;
            let keys = (0..100)
                .map(|key| key..key + 1)
                .chain([overwritten_keys.clone()]);
            for keys in keys.filter(|keys| !keys.is_empty()) {
                upsert_points(&fixture.cluster.get_host(0), SOURCE, keys)
                    .await
                    .unwrap();
            }
            let input = create_backup_input(&fixture).await;
            discard_sessions(&fixture, request.clone()).await;
            assert_replica_is_seeded(&fixture, input).await;
            fixture.wait_for_snapshot_removal().await;
        });
    }
}

#[test]
fn running_member_proves_a_backup_of_cluster_version_3_whose_points_are_overwritten() {
    run_simulation(7, async |simulation| {
        let fixture = start_at_version_3(&simulation).await;
        let input = create_backup_input(&fixture).await;
        replace_files_and_logs(&fixture).await;
        assert_replica_is_seeded(&fixture, input).await;
    });
}

#[test]
fn holder_proves_a_snapshot_of_cluster_version_3_whose_points_are_overwritten() {
    run_simulation(8, async |simulation| {
        let fixture = start_at_version_3(&simulation).await;
        let snapshot = Snapshot::create(fixture.cluster.get_host(0), Some(0)).await;
        discard_sessions(&fixture, create_request(0..100, Write::Upsert(1))).await;
        assert_replica_is_seeded(&fixture, snapshot.unwrap().to_location()).await;
    });
}

#[test]
fn restored_shard_accepts_its_source_after_writes_and_checkpoints() {
    for (version, keys) in [(ClusterVersion::V3, 100..200), (ClusterVersion::V4, 0..200)] {
        run_simulation(9, async |simulation| {
            let fixture = Fixture::start_with_version(&simulation, 4, 0, version).await;
            let backup = lose_requests(&fixture, [create_request(0..100, Write::Upsert(0))]).await;
            let host = fixture.cluster.get_host(0);
            assert!(restore_first_shard(&host, &backup).await.unwrap().is_some());
            purge_earlier_requests(&fixture, create_request(keys.clone(), Write::Upsert(1))).await;
            restart_hosts(&fixture).await;
            assert_replica_is_seeded(&fixture, RestoreInput::Backup { name: backup.name }).await;
        });
    }
}

#[test]
fn later_writes_do_not_hide_a_lost_write() {
    let [new_points, other_upsert, other_update] = [
        create_request(200..300, Write::Upsert(2)),
        create_request(0..50, Write::Upsert(2)),
        create_request(0..100, Write::Update(2)),
    ];
    let [insertion, overwrite, update, deletion] = [
        create_request(100..150, Write::Upsert(1)),
        create_request(0..50, Write::Upsert(1)),
        create_request(0..50, Write::Update(1)),
        create_request(0..50, Write::Delete),
    ];
    let vector_update = create_vector_update(0..100);
    for (lost_request, later_request) in [
        (&insertion, &other_upsert),
        (&overwrite, &new_points),
        (&overwrite, &other_update),
        (&overwrite, &vector_update),
        (&update, &other_update),
        (&update, &vector_update),
        (&deletion, &new_points),
        (&deletion, &other_update),
        (&deletion, &vector_update),
        (&vector_update, &other_update),
    ] {
        run_simulation(10, async |simulation| {
            let fixture = start_at_version_3(&simulation).await;
            let backup = lose_requests(&fixture, [lost_request.clone()]).await;
            purge_earlier_requests(&fixture, later_request.clone()).await;
            let result = restore_first_shard(&fixture.cluster.get_host(0), &backup).await;
            assert_invalid_input(result, "into a new collection");
        });
    }
}

#[test]
fn other_contents_at_the_same_index_and_sequences_prove_nothing() {
    run_simulation(11, async |simulation| {
        let fixture = start_at_version_3(&simulation).await;
        let host = fixture.cluster.get_host(0);
        let backup = lose_requests(&fixture, [create_request(0..50, Write::Upsert(1))]).await;
        write_points(&host, create_request(0..50, Write::Upsert(2))).await;
        assert_invalid_input(
            restore_first_shard(&host, &backup).await,
            "into a new collection",
        );
    });
}

#[test]
fn repeated_write_at_the_same_index_does_not_hide_an_earlier_lost_write() {
    run_simulation(13, async |simulation| {
        let fixture = start_at_version_3(&simulation).await;
        let host = fixture.cluster.get_host(0);
        let list_keys = |first_key| {
            let collection = fixture.cluster.get_collection(SOURCE);
            let hashes = Shard::compute_hash_range(ShardId(0), collection.config.shard_count);
            let has_key = |key: &u64| hashes.contains(&PointId::Integer(*key).compute_hash());
            [(first_key..).find(has_key).unwrap()]
        };
        let [lost, repeated, other] =
            [100, 0, 50].map(|key| create_write_request(&list_keys(key), Write::Upsert(1)));
        let backup = lose_requests(&fixture, [lost, repeated.clone()]).await;
        for request in [other.clone(), repeated, other] {
            write_points(&host, request).await;
        }
        assert_invalid_input(
            restore_first_shard(&host, &backup).await,
            "into a new collection",
        );
    });
}
