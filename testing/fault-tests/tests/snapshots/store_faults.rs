//! A complete backup stays restorable through the faults of its store.

use std::time::Duration;

use liveshard_fault_tests::faulty_store::Fault;
use liveshard_model::*;
use liveshard_simulator::run_simulation;
use object_store::{ObjectMeta, ObjectStoreExt};
use tokio::time::sleep;

use crate::{
    backups::{delete_backup, list_backups, verify_backup},
    fixture::*,
};

#[test]
fn backup_is_not_deleted_after_a_failed_write_of_its_completion() {
    for fault in [Fault::LostWriteResponse, Fault::RefusedWrite] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 100).await;
            let [coordinator, observer] = [0, 1].map(|index| fixture.cluster.get_host(index));
            let store = fixture.connect_faulty_store(&coordinator).await;
            store.set_fault(fault, "completed");
            let result = create_backup(coordinator).await;
            store.clear_fault();
            sleep(Duration::from_secs(20)).await;

            let backups = list_backups(&observer).await;
            assert!(backups.len() == 1 && backups[0].is_complete, "{backups:?}");
            assert_eq!(verify_backup(&observer, &backups[0]).await, Ok(Vec::new()));
            assert!(
                matches!(result, Err(Error::UnknownOutcome(_))),
                "{result:?}"
            );
        });
    }
}

#[test]
fn deletion_keeps_the_files_of_a_backup_whose_plan_it_cannot_see() {
    for fault in [Fault::IncompleteListing, Fault::MissingObject] {
        run_simulation(2, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let host = fixture.cluster.get_host(0);
            let store = fixture.connect_faulty_store(&host).await;
            let parent = create_backup(host.clone()).await.unwrap();
            let backup = create_backup(host.clone()).await.unwrap();
            assert!(backup.uploaded_bytes < backup.size_bytes);

            store.set_fault(fault, &format!("plans/{}", backup.name));
            let deletion =
                host.run_request(async move |node| node.delete_backup(&parent.name).await);
            let result = deletion.await;
            store.clear_fault();
            assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
            assert_eq!(result.is_err(), fault == Fault::MissingObject, "{result:?}");

            // A backup that has lost its plan must not block the removal of files permanently.
            let plan_path = format!("plans/{}", backup.name).into();
            fixture.objects.delete(&plan_path).await.unwrap();
            delete_backup(&host, &backup).await;
            assert_eq!(
                fixture.list_objects("").await,
                fixture.list_objects("deleted").await
            );
        });
    }
}

/// Returns a backup, and an object that it shares with its deleted parent.
async fn create_incremental_backup(fixture: &Fixture) -> (BackupInfo, ObjectMeta) {
    let host = fixture.cluster.get_host(0);
    sleep(Duration::from_secs(10)).await;
    let parent = create_backup(host.clone()).await.unwrap();
    let backup = create_backup(host.clone()).await.unwrap();
    delete_backup(&host, &parent).await;
    let mut objects = fixture
        .list_objects(&format!("files/{}", parent.name))
        .await;
    (backup, objects.remove(0))
}

pub async fn corrupt_object(fixture: &Fixture, object: &ObjectMeta) {
    let content = vec![0; object.size as usize].into();
    fixture
        .objects
        .put(&object.location, content)
        .await
        .unwrap();
}

#[test]
fn backup_does_not_reuse_an_object_whose_read_has_failed() {
    for (is_corrupt, is_restore) in [(true, false), (true, true), (false, false)] {
        run_simulation(3, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let [reader, host] = [1, 2].map(|index| fixture.cluster.get_host(index));
            let store = fixture.connect_faulty_store(&reader).await;
            let (parent, object) = create_incremental_backup(&fixture).await;
            match is_corrupt {
                true => corrupt_object(&fixture, &object).await,
                false => store.set_fault(Fault::UnreadableContent, object.location.as_ref()),
            }
            if is_restore {
                let input = RestoreInput::Backup {
                    name: parent.name.clone(),
                };
                restore_target(reader.clone(), input).await.unwrap_err();
            } else {
                assert_ne!(verify_backup(&reader, &parent).await, Ok(Vec::new()));
            }

            let backup = create_backup(host.clone()).await.unwrap();
            assert_eq!(verify_backup(&reader, &backup).await, Ok(Vec::new()));
            assert_eq!(backup.uploaded_bytes, backup.size_bytes);
            delete_backup(&host, &parent).await;
            delete_backup(&host, &backup).await;
            assert_eq!(
                fixture.list_objects("").await,
                fixture.list_objects("deleted").await
            );
        });
    }
}

#[test]
fn backup_fails_if_a_shared_object_proves_damaged_while_it_runs() {
    for is_corrupt in [true, false] {
        run_simulation(4, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let host = fixture.cluster.get_host(0);
            let parent = create_backup(host.clone()).await.unwrap();
            fixture.workload.load_static_points(1).await;
            let failpoints = fixture.hold_failpoints("backup.upload_file");
            let creation = fixture.cluster.spawn_task(create_backup(host.clone()));
            wait_for_hit(&failpoints).await;
            for object in fixture.list_objects("files").await {
                let original = fixture.objects.get(&object.location).await.unwrap();
                let content = original.bytes().await.unwrap();
                match is_corrupt {
                    // A verification finds the other files through the manifests.
                    _ if liveshard_storage::Manifest::from_bytes(&content).is_ok() => {}
                    true => corrupt_object(&fixture, &object).await,
                    false => fixture.objects.delete(&object.location).await.unwrap(),
                }
            }
            assert_ne!(verify_backup(&host, &parent).await, Ok(Vec::new()));
            drop(failpoints);

            let error = creation.await.unwrap_err();
            assert!(
                error.to_string().contains("is missing or damaged"),
                "{error}"
            );
            assert_eq!(list_backups(&host).await, [parent]);
        });
    }
}

#[test]
fn full_backup_ends_a_chain_although_an_increment_overlaps_it() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 300).await;
        let [host, coordinator] = [0, 1].map(|index| fixture.cluster.get_host(index));
        let (_, object) = create_incremental_backup(&fixture).await;
        corrupt_object(&fixture, &object).await;
        sleep(Duration::from_secs(2)).await;

        let failpoints = [coordinator
            .machine
            .get_failpoints()
            .hold_failpoint("backup.write_plan")];
        let full_backup = fixture.cluster.spawn_task(async move {
            coordinator
                .run_request(async |node| node.create_backup(SOURCE, true, false).await)
                .await
        });
        wait_for_hit(&failpoints).await;
        create_backup(host.clone()).await.unwrap();
        drop(failpoints);
        full_backup.await.unwrap();

        for _ in 0..2 {
            let backup = create_backup(host.clone()).await.unwrap();
            assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
        }
    });
}

/// The verification ends at the manifests, which the latest backup does not share.
#[test]
fn backup_shares_no_object_that_a_failed_verification_has_skipped() {
    for fault in [
        None,
        Some(Fault::UnreadableContent),
        Some(Fault::MissingObject),
    ] {
        run_simulation(6, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let host = fixture.cluster.get_host(0);
            let store = fixture.connect_faulty_store(&host).await;
            sleep(Duration::from_secs(10)).await;
            let first_backup = create_backup(host.clone()).await.unwrap();
            for object in fixture.list_objects("files").await {
                corrupt_object(&fixture, &object).await;
            }
            fixture.workload.load_static_points(20).await;
            let parent = create_backup(host.clone()).await.unwrap();
            assert!(parent.uploaded_bytes < parent.size_bytes);
            if let Some(fault) = fault {
                store.set_fault(fault, "files");
            }
            assert_ne!(verify_backup(&host, &first_backup).await, Ok(Vec::new()));
            store.clear_fault();
            delete_backup(&host, &first_backup).await;

            let backup = create_backup(host.clone()).await.unwrap();
            assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
            let increment = create_backup(host.clone()).await.unwrap();
            assert!(increment.uploaded_bytes < increment.size_bytes);
        });
    }
}

#[test]
fn backup_repairs_shared_objects_whose_damage_is_unrecorded() {
    for version in [ClusterVersion::MINIMUM, ClusterVersion::LATEST] {
        run_simulation(7, async |simulation| {
            let fixture = Fixture::start_with_version(&simulation, 3, 300, version).await;
            let host = fixture.cluster.get_host(0);
            create_incremental_backup(&fixture).await;
            for object in fixture.list_objects("files").await {
                corrupt_object(&fixture, &object).await;
            }

            let backup = create_backup(host.clone()).await.unwrap();
            assert!(backup.uploaded_bytes < backup.size_bytes);
            assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
        });
    }
}

#[test]
fn backup_after_one_with_a_corrupt_plan_is_restorable() {
    run_simulation(8, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 300).await;
        let host = fixture.cluster.get_host(0);
        sleep(Duration::from_secs(10)).await;
        create_backup(host.clone()).await.unwrap();
        let increment = create_backup(host.clone()).await.unwrap();
        let mut objects = fixture.list_objects("plans").await;
        objects.retain(|object| object.location.filename() == Some(increment.name.as_str()));
        objects.extend(fixture.list_objects("files").await);
        for object in objects {
            corrupt_object(&fixture, &object).await;
        }
        assert_ne!(verify_backup(&host, &increment).await, Ok(Vec::new()));

        let backup = create_backup(host.clone()).await.unwrap();
        assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
    });
}

#[test]
fn backup_is_deleted_after_a_failed_write_of_its_plan() {
    run_simulation(9, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(0);
        let store = fixture.connect_faulty_store(&host).await;
        store.set_fault(Fault::LostWriteResponse, "plans");
        create_backup(host.clone()).await.unwrap_err();
        assert_eq!(list_backups(&host).await, []);
    });
}
