use liveshard_fault_tests::{RECOVERY_TIMEOUT, Workload};
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use sha2::{Digest, Sha256};

use crate::fixture::*;

#[test]
fn snapshot_outlives_moves_power_loss_and_its_collection() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 300).await;
        let (cluster, expected_points) = (&fixture.cluster, fixture.read_points(SOURCE).await);
        let snapshot = Snapshot::create(cluster.get_host(0), None).await.unwrap();

        fixture.workload.load_static_points(300).await;
        let holder_id = cluster.get_collection(SOURCE).shards[0].replicas[2].node_id;
        cluster
            .retry_request(|node| async move { node.set_node_draining(holder_id, true).await })
            .await;
        cluster.wait_for_convergence().await;
        assert_eq!(
            cluster
                .load_latest_map()
                .iter_node_members(holder_id)
                .count(),
            0
        );
        cluster
            .retry_request(|node| async move { node.delete_collection(SOURCE, false).await })
            .await;
        for host in cluster.list_hosts() {
            host.machine.cut_power();
            host.restart_process();
        }
        cluster.wait_for_convergence().await;

        let mut archive = Vec::new();
        for host in cluster.list_hosts() {
            let infos = host
                .run_request(async |node| node.list_snapshots(create_scope(SOURCE, None)).await);
            assert_eq!(infos.await, Ok(vec![snapshot.info.clone()]));
            archive = snapshot.clone().download_archive(host).await;
            assert_eq!(archive.len() as u64, snapshot.info.size_bytes);
            assert_eq!(
                hex::encode(Sha256::digest(&archive)),
                snapshot.info.checksum
            );
        }
        snapshot
            .delete_snapshot(&cluster.get_host(3))
            .await
            .unwrap();
        restore_target(
            cluster.find_host(holder_id).unwrap(),
            create_upload(&archive),
        )
        .await
        .unwrap();
        fixture.wait_for_snapshot_removal().await;
        fixture.check_target(&expected_points).await;
    });
}

#[test]
fn invalid_archives_change_nothing() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(1);
        let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
        let archive = snapshot.clone().download_archive(host.clone()).await;
        snapshot.delete_snapshot(&host).await.unwrap();

        let mut corrupt_archive = archive.clone();
        *corrupt_archive
            .iter_mut()
            .rfind(|byte| **byte != 0)
            .unwrap() ^= 1;
        for (input, expected_text) in [
            (&corrupt_archive[..], "is corrupt"),
            (&archive[..archive.len() / 2], "truncated"),
            (&[], "truncated"),
            (&archive.repeat(2), "expected the end"),
            (&archive[512..], "expected the regular file"),
        ] {
            assert_invalid_input(
                restore_target(host.clone(), create_upload(input)).await,
                expected_text,
            );
        }
        let options = RestoreOptions {
            checksum: Some("00".repeat(32)),
            ..RestoreOptions::default()
        };
        let result = restore_scope(
            &host,
            create_scope(TARGET, None),
            create_upload(&archive),
            options,
        );
        assert_invalid_input(result.await, "has checksum");
        assert!(!fixture.cluster.has_collection(TARGET));

        Workload::create_collection(&fixture.cluster, TARGET, SHARD_COUNT + 1, 3).await;
        assert_invalid_input(
            restore_target(host, create_upload(&archive)).await,
            "expected 3 shards",
        );
        fixture.wait_for_snapshot_removal().await;
    });
}

#[test]
fn crashed_creation_leaves_no_snapshot() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let (host, failpoints) = (
            fixture.cluster.get_host(1),
            fixture.hold_failpoints("snapshot.read_range"),
        );
        let creation = fixture
            .cluster
            .spawn_task(Snapshot::create(host.clone(), None));
        wait_for_hit(&failpoints).await;
        host.restart_process();
        assert!(creation.await.is_err());
        assert_eq!(fixture.cluster.load_latest_map().snapshots.len(), 1);
        fixture.wait_for_snapshot_removal().await;
    });
}

#[test]
fn f01_snapshot_creation_and_download_block_nothing() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 200).await;
        let cluster = &fixture.cluster;
        let failpoints = fixture.hold_failpoints("snapshot.link_checkpoint");
        let creation = cluster.spawn_task(Snapshot::create(cluster.get_host(0), None));
        wait_for_hit(&failpoints).await;
        fixture.check_availability(SOURCE).await;
        assert!(!creation.is_finished());
        drop(failpoints);
        let snapshot = creation.await.unwrap();

        let failpoints = fixture.hold_failpoints("snapshot.read_range");
        let download = cluster.spawn_task(snapshot.clone().download_archive(cluster.get_host(1)));
        wait_for_hit(&failpoints).await;
        fixture.check_availability(SOURCE).await;
        assert!(!download.is_finished());
        drop(failpoints);
        assert_eq!(
            hex::encode(Sha256::digest(download.await)),
            snapshot.info.checksum
        );
        fixture.workload.finish_and_check().await;
    });
}

#[test]
fn dead_coordinator_retains_no_snapshot() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let (cluster, failpoints) = (
            &fixture.cluster,
            fixture.hold_failpoints("snapshot.read_range"),
        );
        let _creation = cluster.spawn_task(Snapshot::create(cluster.get_host(0), None));
        wait_for_hit(&failpoints).await;
        cluster.get_host(0).machine.kill_process();
        assert_eq!(cluster.load_latest_map().snapshots.len(), 1);
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.load_latest_map().snapshots.is_empty()
        })
        .await;
    });
}
