//! A written shard accepts exactly the snapshots whose writes it can prove.

use std::time::Duration;

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::{fixture::*, restore_outcomes::restore_first_shard};

async fn restart_hosts(fixture: &Fixture) {
    let hosts = fixture.cluster.list_hosts();
    hosts.iter().for_each(Host::restart_process);
    wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
}

/// Returns a backup whose writes all three replicas have lost. Their logs have passed its index.
async fn lose_backup_writes(
    simulation: &Simulation,
    version: ClusterVersion,
) -> (Fixture, BackupInfo) {
    let fixture = Fixture::start_with_version(simulation, 3, 20, version).await;
    let hosts = fixture.cluster.list_hosts();
    hosts.iter().for_each(|host| host.machine.cut_power());
    let images = Vec::from_iter(
        hosts
            .iter()
            .map(|host| host.machine.get_disk().save_image()),
    );
    restart_hosts(&fixture).await;
    upsert_points(&hosts[0], SOURCE, 0..100).await.unwrap();
    let backup = create_backup(hosts[0].clone()).await.unwrap();
    for (host, image) in hosts.iter().zip(&images) {
        host.machine.cut_power();
        host.machine.get_disk().restore_image(image);
    }
    restart_hosts(&fixture).await;
    for _ in 0..20 {
        upsert_points(&hosts[0], SOURCE, 100..116).await.unwrap();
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

/// Overwrites the points through every node and forces a checkpoint of every replica, so that only a
/// hash can prove an earlier snapshot.
async fn replace_files_and_logs(fixture: &Fixture) {
    let hosts = fixture.cluster.list_hosts();
    for host in &hosts {
        upsert_points(host, SOURCE, 0..100).await.unwrap();
    }
    let key = fixture.cluster.get_collection(SOURCE).shards[0].key;
    for host in &hosts {
        if let Some(replica) = host.find_replica(key) {
            replica.get_group().create_checkpoint().await.unwrap();
        }
    }
    sleep(Duration::from_secs(10)).await;
}

#[test]
fn backup_seeds_a_replica_after_restarts_and_the_removal_of_most_replicas() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 50).await;
        let cluster = &fixture.cluster;
        let backup = create_backup(cluster.get_host(0)).await.unwrap();
        cluster.set_replication_factor(SOURCE, 1).await;
        cluster.wait_for_convergence().await;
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
            for host in &hosts {
                host.update_options(|options| options.cluster.max_cluster_version = version);
            }
            restart_hosts(&fixture).await;
            wait_until(RECOVERY_TIMEOUT, || {
                cluster.load_latest_map().cluster_version == version
            })
            .await;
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
        let backup = create_backup(host.clone()).await.unwrap();
        let existing_snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
        let mut archives = Vec::new();
        for _ in 0..257 {
            sleep(Duration::from_secs(1)).await;
            let snapshot = Snapshot::create(host.clone(), Some(0)).await.unwrap();
            archives.push(snapshot.clone().download_archive(host.clone()).await);
            snapshot.delete_snapshot(&host).await.unwrap();
        }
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
        assert_eq!(restore_input(create_upload(&archives[1])).await, Ok(None));
        let result = restore_input(create_upload(&archives[0])).await;
        assert_invalid_input(result, "into a new collection");
    });
}
