use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_fault_tests::{FIRST_STATIC_KEY, Host, RECOVERY_TIMEOUT, faulty_store::Fault};
use liveshard_model::*;
use liveshard_node::BackupStore;
use liveshard_simulator::{run_simulation, wait_until};
use object_store::{
    ObjectStoreExt,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::sleep;

use crate::fixture::*;

pub async fn list_backups(host: &Host) -> Vec<BackupInfo> {
    host.run_request(async |node| node.list_backups().await)
        .await
        .unwrap()
}

pub async fn verify_backup(host: &Host, backup: &BackupInfo) -> Result<Vec<String>> {
    let name = backup.name.clone();
    host.run_request(async move |node| node.verify_backup(&name).await)
        .await
}

pub async fn delete_backup(host: &Host, backup: &BackupInfo) {
    let name = backup.name.clone();
    host.run_request(async move |node| node.delete_backup(&name).await)
        .await
        .unwrap();
}

#[test]
fn backup_restores_into_a_new_cluster_of_another_size() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 300).await;
        let expected_points = fixture.read_points(SOURCE).await;
        let backup = create_backup(fixture.cluster.get_host(3)).await.unwrap();
        assert_eq!((backup.point_count, backup.is_complete), (300, true));

        let hosts = fixture.cluster.list_hosts();
        hosts.iter().for_each(|host| host.machine.kill_process());
        for host in &hosts[..2] {
            host.update_options(|options| options.cluster.join_addresses.truncate(2));
            host.restart_with_empty_disk();
        }
        wait_until(RECOVERY_TIMEOUT, || hosts[..2].iter().all(Host::is_ready)).await;
        let location = RestoreInput::Location(format!("{STORE_URL}/{}", backup.name));
        assert_eq!(list_backups(&hosts[0]).await, [backup]);
        restore_target(hosts[1].clone(), location).await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await, expected_points);
    });
}

#[test]
fn incremental_backup_outlives_its_parent() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 1900).await;
        let host = fixture.cluster.get_host(0);
        sleep(Duration::from_secs(10)).await;
        let first = create_backup(host.clone()).await.unwrap();
        assert_eq!(first.uploaded_bytes, first.size_bytes);
        upsert_points(&host, SOURCE, (FIRST_STATIC_KEY..).step_by(100).take(19))
            .await
            .unwrap();
        let second = create_backup(fixture.cluster.get_host(1)).await.unwrap();
        // Files have about 1 KiB here, so the manifests are a large part of each backup.
        assert!(second.uploaded_bytes < second.size_bytes / 4, "{second:?}");
        let stored_bytes: u64 = fixture
            .list_objects("files")
            .await
            .iter()
            .map(|object| object.size)
            .sum();
        assert_eq!(stored_bytes, first.uploaded_bytes + second.uploaded_bytes);

        delete_backup(&host, &first).await;
        assert!(matches!(
            verify_backup(&host, &first).await,
            Err(Error::NotFound(_))
        ));
        restore_target(
            host.clone(),
            RestoreInput::Backup {
                name: second.name.clone(),
            },
        )
        .await
        .unwrap();
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;
        delete_backup(&host, &second).await;
        assert_eq!(
            fixture.list_objects("").await,
            fixture.list_objects("deleted").await
        );
        fixture.wait_for_snapshot_removal().await;
    });
}

#[test]
fn deleting_the_parent_does_not_damage_a_running_backup() {
    for (seed, failpoint_name) in (0..).zip(["backup.write_plan", "backup.upload_file"]) {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let host = fixture.cluster.get_host(0);
            let parent = create_backup(host.clone()).await.unwrap();
            fixture.workload.load_static_points(10).await;
            let failpoints = fixture.hold_failpoints(failpoint_name);
            let backup = fixture
                .cluster
                .spawn_task(create_backup(fixture.cluster.get_host(1)));
            wait_for_hit(&failpoints).await;
            delete_backup(&host, &parent).await;
            drop(failpoints);
            assert_eq!(
                verify_backup(&host, &backup.await.unwrap()).await,
                Ok(Vec::new())
            );
        });
    }
}

#[test]
fn concurrent_deletions_damage_no_backup_and_leak_no_file() {
    for seed in 0..6 {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 60).await;
            let hosts = fixture.cluster.list_hosts();
            let mut stores = Vec::new();
            for host in &hosts {
                let objects = Arc::new(ThrottledStore::new(
                    fixture.objects.clone(),
                    ThrottleConfig::default(),
                ));
                host.update_options(|options| {
                    options.backup.store = Some(BackupStore::new(objects.clone(), STORE_URL))
                });
                host.restart_process();
                stores.push(objects);
            }
            fixture.cluster.wait_for_convergence().await;
            let generate_delay = || Duration::from_millis(1 << simulation.generate_in_range(0..10));
            for _ in 0..10 {
                for store in &stores {
                    store.config_mut(|config| {
                        config.wait_put_per_call = generate_delay();
                        config.wait_list_per_call = generate_delay() / 4;
                        config.wait_delete_per_call = generate_delay() / 16;
                    });
                }
                let old_backups = list_backups(&hosts[0]).await;
                let deletions = old_backups.iter().map(async |backup| {
                    fixture.cluster.sleep_random_duration(800).await;
                    delete_backup(&fixture.cluster.choose_host(), backup).await;
                });
                let creations = hosts[..2].iter().cloned().map(create_backup);
                for backup in tokio::join!(join_all(creations), join_all(deletions)).0 {
                    assert_eq!(
                        verify_backup(&hosts[2], &backup.unwrap()).await,
                        Ok(Vec::new())
                    );
                }
            }
            let backups = list_backups(&hosts[0]).await;
            join_all(
                hosts
                    .iter()
                    .zip(&backups)
                    .map(|(host, backup)| delete_backup(host, backup)),
            )
            .await;
            assert_eq!(
                fixture.list_objects("").await,
                fixture.list_objects("deleted").await
            );
        });
    }
}

#[test]
fn interrupted_backup_is_neither_restorable_nor_a_parent() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let (coordinator, host) = (fixture.cluster.get_host(1), fixture.cluster.get_host(0));
        let failpoints = fixture.hold_failpoints("backup.upload_file");
        let _backup = fixture
            .cluster
            .spawn_task(create_backup(coordinator.clone()));
        wait_for_hit(&failpoints).await;
        fixture.check_availability(SOURCE).await;
        coordinator.restart_process();
        fixture.wait_for_snapshot_removal().await;
        drop(failpoints);

        let interrupted = list_backups(&host).await.remove(0);
        assert!(!interrupted.is_complete);
        let input = RestoreInput::Backup {
            name: interrupted.name.clone(),
        };
        assert_invalid_input(restore_target(host.clone(), input).await, "is incomplete");
        let backup = create_backup(host.clone()).await.unwrap();
        assert_eq!(backup.uploaded_bytes, backup.size_bytes);
        delete_backup(&host, &interrupted).await;
        assert_eq!(list_backups(&host).await, [backup]);
    });
}

#[test]
#[should_panic(expected = "the backup has uploaded all files again")]
fn backup_reuses_the_files_of_one_whose_coordinator_crashed() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let coordinator = fixture.cluster.get_host(1);
        let store = fixture.connect_faulty_store(&coordinator).await;
        store.set_fault(Fault::HungWrite, "completed");
        let _backup = (fixture.cluster).spawn_task(create_backup(coordinator.clone()));
        sleep(Duration::from_secs(10)).await;
        assert!(!fixture.list_objects("files").await.is_empty());
        coordinator.restart_process();
        store.clear_fault();
        fixture.wait_for_snapshot_removal().await;
        fixture.cluster.wait_for_convergence().await;
        let backup = create_backup(coordinator).await.unwrap();
        assert!(
            backup.uploaded_bytes < backup.size_bytes,
            "the backup has uploaded all files again: {backup:?}"
        );
    });
}

#[test]
fn damaged_backup_fails_verification_and_aborts_its_restore() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 300).await;
        let host = fixture.cluster.get_host(0);
        let backup = create_backup(host.clone()).await.unwrap();
        let object = fixture.list_objects("files").await.remove(0);
        for (size_bytes, expected_text) in [
            (None, "has no object"),
            (Some(0), "has 0 bytes"),
            (Some(object.size as usize), "is corrupt"),
        ] {
            fixture.objects.delete(&object.location).await.unwrap();
            if let Some(size_bytes) = size_bytes {
                let content = vec![0; size_bytes].into();
                fixture
                    .objects
                    .put(&object.location, content)
                    .await
                    .unwrap();
            }
            let messages = verify_backup(&host, &backup).await.unwrap();
            assert!(
                messages.len() == 1 && messages[0].contains(expected_text),
                "{messages:?}"
            );
        }

        let error = restore_target(host, RestoreInput::Backup { name: backup.name })
            .await
            .unwrap_err();
        assert!(error.to_string().contains("is corrupt"), "{error}");
        fixture.check_target(&[]).await;
        fixture
            .cluster
            .retry_on_hosts(|host| async move { upsert_points(&host, TARGET, 0..8).await })
            .await;
    });
}
