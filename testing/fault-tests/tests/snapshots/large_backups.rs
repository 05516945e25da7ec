//! The requests, bytes and durations that would prevent backups and restores of many terabytes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::TryStreamExt;
use liveshard_fault_tests::faulty_store::{Fault, FaultyStore};
use liveshard_model::*;
use liveshard_node::BackupStore;
use liveshard_simulator::run_simulation;
use object_store::ObjectStoreExt;
use tokio::time::{Instant, sleep};

use crate::{
    backups::{delete_backup, list_backups, verify_backup},
    fixture::*,
    store_faults::corrupt_object,
};

const ARCHIVE_NAME: &str = "archive.snapshot";

async fn connect_all_hosts(fixture: &Fixture) -> Vec<Arc<FaultyStore>> {
    let mut stores = Vec::new();
    for host in fixture.cluster.list_hosts() {
        stores.push(fixture.connect_faulty_store(&host).await);
    }
    stores
}

async fn create_archive(fixture: &Fixture) -> Vec<u8> {
    let host = fixture.cluster.get_host(0);
    let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
    snapshot.download_archive(host).await
}

#[test]
fn listing_reads_only_the_plans_of_backups_without_a_valid_summary() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(0);
        let store = fixture.connect_faulty_store(&host).await;
        let mut backups = Vec::new();
        for index in 0..4 {
            backups.push(create_backup(host.clone()).await.unwrap());
            // Only the plan of the parent is read.
            assert_eq!(store.take_read_paths("plans").len(), index.min(1));
        }
        assert_eq!(list_backups(&host).await, backups);
        assert_eq!(store.take_read_paths("plans"), []);

        // Releases up to 0.3.0 write an empty object.
        let objects = fixture.list_objects("completed").await;
        let overwrite = fixture.objects.put(&objects[0].location, "".into());
        overwrite.await.unwrap();
        corrupt_object(&fixture, &objects[1]).await;
        assert_eq!(list_backups(&host).await, backups);
        assert_eq!(store.take_read_paths("plans").len(), 2);
    });
}

#[test]
fn repeated_backup_shares_the_objects_of_its_failed_attempt() {
    for is_full in [false, true] {
        run_simulation(2, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 600).await;
            let hosts = fixture.cluster.list_first_shard_hosts(SOURCE);
            let (host, holder) = (hosts[0].clone(), &hosts[2]);
            let expected_points = fixture.read_points(SOURCE).await;
            sleep(Duration::from_secs(10)).await;
            let failpoints =
                [(holder.machine.get_failpoints()).hold_failpoint("backup.upload_file")];
            let creation = host
                .run_request(async move |node| node.create_backup(SOURCE, is_full, false).await);
            let crash = async {
                wait_for_hit(&failpoints).await;
                sleep(Duration::from_secs(5)).await;
                holder.machine.kill_process();
                fixture.list_objects("files").await
            };
            let (backup, early_objects) = tokio::join!(creation, crash);
            let backup = backup.unwrap();

            let early_bytes: u64 = early_objects.iter().map(|object| object.size).sum();
            println!("{early_bytes} bytes were stored before the crash of {backup:?}");
            assert!(early_bytes > backup.size_bytes / 4);
            assert!(backup.size_bytes - backup.uploaded_bytes > early_bytes * 9 / 10);
            assert_eq!(list_backups(&host).await, std::slice::from_ref(&backup));
            assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
            holder.restart_process();
            fixture.cluster.wait_for_convergence().await;
            let name = backup.name.clone();
            (restore_target(host.clone(), RestoreInput::Backup { name }).await).unwrap();
            fixture.check_target(&expected_points).await;
            delete_backup(&host, &backup).await;
            assert_eq!(
                fixture.list_objects("").await,
                fixture.list_objects("deleted").await
            );
        });
    }
}

#[test]
fn deletion_of_a_failed_attempt_cancels_its_retry() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 600).await;
        let hosts = fixture.cluster.list_first_shard_hosts(SOURCE);
        let (host, holder) = (&hosts[0], &hosts[2]);
        sleep(Duration::from_secs(10)).await;
        let upload_failpoints =
            [(holder.machine.get_failpoints()).hold_failpoint("backup.upload_file")];
        let cancellation = async {
            wait_for_hit(&upload_failpoints).await;
            let plan_failpoints =
                [(host.machine.get_failpoints()).hold_failpoint("backup.write_plan")];
            holder.machine.kill_process();
            wait_for_hit(&plan_failpoints).await;
            let [failed_attempt] = list_backups(host).await.try_into().unwrap();
            delete_backup(host, &failed_attempt).await;
        };
        let (result, ()) = tokio::join!(create_backup(host.clone()), cancellation);
        assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
        assert_eq!(
            fixture.list_objects("").await,
            fixture.list_objects("deleted").await
        );
    });
}

#[test]
fn increment_reads_each_shared_object_with_one_request() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 600).await;
        let (host, stores) = (
            fixture.cluster.get_host(0),
            connect_all_hosts(&fixture).await,
        );
        sleep(Duration::from_secs(10)).await;
        create_backup(host.clone()).await.unwrap();
        create_backup(host).await.unwrap();
        let paths = Vec::from_iter(
            stores
                .iter()
                .flat_map(|store| store.take_read_paths("files")),
        );
        assert!(paths.len() > 10);
        assert_eq!(paths.len(), BTreeSet::from_iter(&paths).len());
    });
}

#[test]
fn verification_uses_all_nodes_from_cluster_version_4() {
    for version in [ClusterVersion::V3, ClusterVersion::LATEST] {
        run_simulation(4, async |simulation| {
            let fixture = Fixture::start_with_version(&simulation, 3, 2000, version).await;
            let (host, stores) = (
                fixture.cluster.get_host(0),
                connect_all_hosts(&fixture).await,
            );
            let backup = create_backup(host.clone()).await.unwrap();
            let objects = fixture.list_objects("files").await;
            for store in &stores {
                store.set_fault(Fault::SlowRead(Duration::from_secs(2)), "files");
            }
            let start_time = Instant::now();
            assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
            let read_counts: Vec<_> = (stores.iter())
                .map(|store| store.take_read_paths("files").len())
                .collect();
            println!(
                "{version:?}: {read_counts:?} reads of {} objects in {:?}",
                objects.len(),
                start_time.elapsed()
            );
            for &read_count in &read_counts[1..] {
                match version {
                    ClusterVersion::V3 => assert_eq!(read_count, 0),
                    _ => assert!(read_count > objects.len() / 5),
                }
            }
            // Only manifests are read by chunk.
            assert!(read_counts.iter().sum::<usize>() < objects.len() * 5 / 4);
        });
    }
}

#[test]
fn faults_of_peers_do_not_change_the_result_of_a_verification() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 4, 2000).await;
        let (host, stores) = (
            fixture.cluster.get_host(0),
            connect_all_hosts(&fixture).await,
        );
        let backup = create_backup(host.clone()).await.unwrap();
        stores[0].set_fault(Fault::SlowRead(Duration::from_secs(2)), "files");
        stores[1].set_fault(Fault::MissingObject, "files");
        stores[2].set_fault(Fault::HungRead, "files");
        stores[3].set_fault(Fault::SlowRead(Duration::from_secs(2)), "files");
        let crash = async {
            while stores[1].take_read_paths("files").len()
                + stores[3].take_read_paths("files").len()
                == 0
            {
                sleep(Duration::from_millis(100)).await;
            }
            fixture.cluster.get_host(2).machine.kill_process();
        };
        let (result, ()) = tokio::join!(verify_backup(&host, &backup), crash);
        assert_eq!(result, Ok(Vec::new()));
        assert_eq!(fixture.list_objects("damaged").await, []);

        let mut corrupt_count = 0;
        for object in fixture.list_objects("files").await {
            let response = fixture.objects.get(&object.location).await.unwrap();
            if liveshard_storage::Manifest::from_bytes(&response.bytes().await.unwrap()).is_err() {
                corrupt_object(&fixture, &object).await;
                corrupt_count += 1;
            }
        }
        let messages = verify_backup(&host, &backup).await.unwrap();
        assert_eq!(messages.len(), corrupt_count);
        assert!(messages.iter().all(|text| text.contains("is corrupt")));
    });
}

#[test]
fn archive_download_resumes_while_it_makes_progress() {
    run_simulation(6, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(0);
        let store = fixture.connect_faulty_store(&host).await;
        let (path, archive) = (ARCHIVE_NAME.into(), create_archive(&fixture).await);
        let upload_archive = || fixture.objects.put(&path, archive.clone().into());
        upload_archive().await.unwrap();
        let create_input = || RestoreInput::Location(format!("{STORE_URL}/{ARCHIVE_NAME}"));

        store.set_fault(Fault::InterruptedRead(0), ARCHIVE_NAME);
        let result = restore_target(host.clone(), create_input()).await;
        assert!(result.unwrap_err().to_string().contains("InterruptedRead"));
        assert_eq!(store.take_read_paths(ARCHIVE_NAME).len(), 1);

        store.set_fault(Fault::InterruptedRead(1000), ARCHIVE_NAME);
        restore_target(host, create_input()).await.unwrap();
        let read_count = store.take_read_paths(ARCHIVE_NAME).len();
        assert_eq!(read_count, archive.len().div_ceil(1000));
        fixture
            .check_target(&fixture.read_points(SOURCE).await)
            .await;

        // The parts of two objects must not be joined.
        let reader = BackupStore::new(store, STORE_URL);
        let content = reader.read_archive(ARCHIVE_NAME).await.unwrap();
        upload_archive().await.unwrap();
        let error = content.try_collect::<Vec<_>>().await.unwrap_err();
        assert!(error.to_string().contains("precondition"), "{error}");
    });
}

#[test]
fn validation_of_an_upload_times_out_only_without_progress() {
    run_simulation(7, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let input = create_upload(&create_archive(&fixture).await);
        let restore = restore_target(fixture.cluster.get_host(0), input);
        let start_time = Instant::now();
        let delay_batches = async {
            let failpoints = fixture.hold_failpoints("storage.validate_records");
            wait_for_hit(&failpoints).await;
            sleep(Duration::from_secs(100)).await;
            drop(failpoints);
            fixture.hold_failpoints("storage.validate_records")
        };
        let (_failpoints, result) = tokio::join!(delay_batches, restore);
        let error = result.unwrap_err().to_string();
        assert!(error.contains("has made no progress"), "{error}");
        // The second batch has restarted the timeout of 1,800 s.
        assert_eq!(start_time.elapsed().as_secs() / 10, 190);
    });
}
