//! A schedule loses no backup and no log that its retention covers, and works around damaged objects.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use liveshard_fault_tests::{faulty_store::Fault, *};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_node::BackupStore;
use liveshard_runtime::FileFormat;
use liveshard_simulator::run_simulation;
use object_store::{ObjectMeta, ObjectStoreExt, memory::InMemory};
use tokio::time::sleep;

use crate::{
    backups::{delete_backup, list_backups, verify_backup},
    fixture::*,
    store_faults::corrupt_object,
    time_restores::*,
};

const SHORT_POLICY: BackupPolicy = BackupPolicy {
    interval: Duration::from_secs(20),
    retention: Duration::from_secs(100),
};

impl Fixture {
    /// Replaces each command, and keeps the checksum valid.
    async fn forge_largest_segment(&self, replace_command: impl Fn(Vec<u8>) -> Vec<u8>) {
        let (object, content) = self.find_largest_object("logs").await;
        let format = FileFormat {
            magic: *b"LSLOGSEG",
            version: 1,
        };
        let (path, mut commands): (String, Vec<liveshard_replication::LoggedCommand>) =
            format.decode_value(&content).unwrap();
        for logged in &mut commands {
            logged.command = replace_command(logged.command.to_vec()).into();
        }
        self.write_object(&object, format.encode_value(&(path, commands)))
            .await;
    }

    async fn find_largest_object(&self, prefix: &str) -> (ObjectMeta, Vec<u8>) {
        let objects = self.list_objects(prefix).await.into_iter();
        let object = objects.max_by_key(|object| object.size).unwrap();
        let content = self
            .objects
            .get(&object.location)
            .await
            .unwrap()
            .bytes()
            .await;
        (object, content.unwrap().to_vec())
    }

    async fn write_object(&self, object: &ObjectMeta, content: impl Into<Bytes>) {
        let content: Bytes = content.into();
        (self.objects.put(&object.location, content.into()).await).unwrap();
    }
}

#[test]
fn retention_that_is_raised_during_a_backup_applies_to_its_expiry() {
    run_simulation(1, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let (host, stores) = (
            fixture.cluster.get_host(0),
            fixture.connect_all_hosts().await,
        );
        set_schedule(&host, Some(SHORT_POLICY)).await.unwrap();
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(Duration::from_secs(30)).await;
        (stores.iter()).for_each(|store| store.set_fault(Fault::HungWrite, "files"));
        sleep(SHORT_POLICY.interval).await;
        let release = async {
            sleep(2 * SHORT_POLICY.retention).await;
            stores.iter().for_each(|store| store.clear_fault());
        };
        tokio::join!(set_schedule(&host, Some(DAILY_POLICY)), release)
            .0
            .unwrap();
        fixture.check_restore(&state).await;
    });
}

#[test]
fn listing_that_misses_the_plans_deletes_no_segment() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let (host, stores) = (
            fixture.cluster.get_host(2),
            fixture.connect_all_hosts().await,
        );
        set_schedule(&host, Some(SHORT_POLICY)).await.unwrap();
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(Duration::from_secs(30)).await;
        let backup = list_backups(&host).await.pop().unwrap();
        stores[2].set_fault(Fault::IncompleteListing, "plans");
        delete_backup(&host, &backup).await;
        stores[2].clear_fault();
        fixture.check_restore(&state).await;
    });
}

#[test]
fn deletion_waits_while_the_archive_makes_progress() {
    run_simulation(3, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 10).await;
        let host = fixture.cluster.get_host(0);
        host.update_options(|options| options.storage = Default::default());
        let store = fixture.connect_all_hosts().await.remove(0);
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        store.set_fault(Fault::SlowWrite(Duration::from_secs(3)), "logs");
        let payload = serde_json::json!({"text": "a".repeat(3 << 20)});
        for id in 1..=5 {
            let request = WriteRequest::Upsert(vec![Point {
                payload: Payload::from_object(payload.as_object().unwrap()),
                ..create_point(1, id)
            }]);
            let write = host.run_request(async |node| node.write_points(SOURCE, request).await);
            write.await.unwrap();
        }
        let state = fixture.write_and_save(0..40, Write::Upsert(6)).await;
        let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
        deletion.await.unwrap();
        restore_to_time(&host, None).await.unwrap();
        assert!(fixture.read_points(TARGET).await == state.records);
    });
}

#[test]
fn many_idle_shards_keep_up_with_a_slow_store() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 10).await;
        let (host, store) = (
            fixture.cluster.get_host(0),
            fixture.connect_all_hosts().await.remove(0),
        );
        let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
        deletion.await.unwrap();
        Workload::create_collection(&fixture.cluster, SOURCE, 48, 1).await;
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        store.set_fault(Fault::SlowWrite(Duration::from_secs(1)), "logs");
        sleep(Duration::from_secs(30)).await;
        assert!(
            fixture
                .describe_schedule()
                .await
                .archive_lag_seconds
                .unwrap()
                <= 5
        );
    });
}

#[test]
fn verification_finds_a_corrupt_segment_and_the_schedule_ends_its_gap() {
    run_simulation(5, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(1);
        let state = fixture.write_and_save(0..200, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        let (object, content) = fixture.find_largest_object("logs").await;
        let mut corrupt_content = content.clone();
        corrupt_content[content.len() / 2] ^= 1;
        fixture.write_object(&object, corrupt_content).await;
        let backup = list_backups(&host).await.remove(0);
        let messages = verify_backup(&host, &backup).await.unwrap();
        assert!(
            messages.len() == 1 && messages[0].contains(object.location.as_ref()),
            "{messages:?}"
        );
        fixture.wait_for_windows(2).await;
        fixture.assert_gap(state.time).await;

        fixture.write_object(&object, content).await;
        assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
        fixture.check_restore(&state).await;
    });
}

/// Deletes or corrupts the largest segment of each chain, so that all shards end at about the same time.
async fn damage_each_chain(fixture: &Fixture, is_deleted: bool) {
    let objects = fixture.list_objects("logs").await.into_iter();
    let segments = objects.filter(|object| object.location.extension().is_some());
    for chain_path in BTreeSet::from_iter(segments.filter_map(|object| object.location.parent())) {
        let (object, _) = fixture.find_largest_object(chain_path.as_ref()).await;
        match is_deleted {
            true => fixture.objects.delete(&object.location).await.unwrap(),
            false => corrupt_object(fixture, &object).await,
        }
    }
}

#[test]
fn latest_is_refused_after_a_missing_or_corrupt_segment() {
    for is_deleted in [true, false] {
        run_simulation(23, async |simulation| {
            let fixture = start_scheduled(&simulation, 1).await;
            let host = fixture.cluster.get_host(0);
            fixture.write_keys(0..200, Write::Upsert(1)).await;
            sleep(ARCHIVE_DELAY).await;
            let deletion =
                host.run_request(async |node| node.delete_collection(SOURCE, false).await);
            deletion.await.unwrap();
            damage_each_chain(&fixture, is_deleted).await;
            let mut request = create_time_restore(None);
            if !is_deleted {
                assert_error_contains(run_time_restore(&host, request.clone()).await, "is corrupt");
                let backup = list_backups(&host).await.remove(0);
                verify_backup(&host, &backup).await.unwrap();
                request.target_name = "other".into();
            }
            assert_invalid_input(
                run_time_restore(&host, request).await,
                "is missing or corrupt",
            );
        });
    }
}

#[test]
fn verification_finds_a_missing_segment() {
    run_simulation(24, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let host = fixture.cluster.get_host(0);
        fixture.write_keys(0..200, Write::Upsert(1)).await;
        sleep(2 * ARCHIVE_DELAY).await;
        damage_each_chain(&fixture, true).await;
        let backup = list_backups(&host).await.remove(0);
        let messages = verify_backup(&host, &backup).await.unwrap();
        assert_eq!(messages.len(), SHARD_COUNT as usize, "{messages:?}");
        assert!(messages[0].contains("lacks a segment"), "{messages:?}");
        fixture.wait_for_windows(2).await;
        let backup = list_backups(&host).await.remove(1);
        assert_eq!(verify_backup(&host, &backup).await, Ok(Vec::new()));
    });
}

#[test]
fn damage_that_a_restore_finds_starts_a_backup() {
    for prefix in ["logs", "files"] {
        run_simulation(25, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let host = fixture.cluster.get_host(1);
            let state = fixture.write_and_save(0..200, Write::Upsert(1)).await;
            sleep(ARCHIVE_DELAY).await;
            corrupt_object(&fixture, &fixture.find_largest_object(prefix).await.0).await;
            restore_to_time(&host, Some(state.time)).await.unwrap_err();
            sleep(ARCHIVE_DELAY).await;
            assert_eq!(list_backups(&host).await.len(), 2);
        });
    }
}

#[test]
fn damaged_backup_neither_hides_nor_expires_an_intact_one() {
    for (seed, is_verified) in [(6, true), (7, false)] {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 100).await;
            let host = fixture.cluster.get_host(1);
            set_schedule(&host, Some(SHORT_POLICY)).await.unwrap();
            fixture.write_keys(0..40, Write::Upsert(1)).await;
            sleep(Duration::from_secs(25)).await;
            let state = fixture.write_and_save(20..60, Write::Upsert(2)).await;
            let [_, backup] = list_backups(&host).await.try_into().unwrap();
            let (object, _) = fixture
                .find_largest_object(&format!("files/{}", backup.name))
                .await;
            fixture.objects.delete(&object.location).await.unwrap();
            if is_verified {
                assert_ne!(verify_backup(&host, &backup).await, Ok(Vec::new()));
                sleep(ARCHIVE_DELAY).await;
                assert_eq!(list_backups(&host).await.len(), 3);
                sleep(SHORT_POLICY.retention - 2 * ARCHIVE_DELAY).await;
            }
            fixture.check_restore(&state).await;
        });
    }
}

#[test]
fn unreadable_summary_blocks_no_listing() {
    run_simulation(8, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let stores = fixture.connect_all_hosts().await;
        (stores.iter()).for_each(|store| store.set_fault(Fault::UnreadableContent, "completed"));
        create_backup(fixture.cluster.get_host(0)).await.unwrap();
        fixture.check_restore(&fixture.save_state().await).await;
    });
}

#[test]
fn invalid_archived_write_fails_the_restore_and_no_node() {
    run_simulation(9, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(1);
        fixture.write_keys(0..200, Write::Upsert(1)).await;
        let state = fixture.write_and_save(0..200, Write::Update(2)).await;
        sleep(ARCHIVE_DELAY).await;
        // The payloads of the upserts become invalid JSON, which the updates would parse.
        let corrupt_payload = |mut bytes: Vec<u8>| {
            if let Some(offset) = bytes.windows(5).position(|text| text == b"{\"ups") {
                bytes[offset] = b'[';
            }
            bytes
        };
        fixture.forge_largest_segment(corrupt_payload).await;
        assert_error_contains(restore_to_time(&host, Some(state.time)).await, "is invalid");
        assert!(fixture.cluster.list_hosts().iter().all(Host::is_ready));
    });
}

/// Archives are not signed.
#[test]
#[should_panic(expected = "the restore has points that no client wrote")]
fn archived_write_that_was_replaced_in_the_store_fails_the_restore() {
    run_simulation(9, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let state = fixture.write_and_save(0..200, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        let rename_field = |mut bytes: Vec<u8>| {
            if let Some(offset) = bytes.windows(6).position(|text| text == b"upsert") {
                bytes[offset] = b'U';
            }
            bytes
        };
        fixture.forge_largest_segment(rename_field).await;
        let result = restore_to_time(&fixture.cluster.get_host(1), Some(state.time)).await;
        assert!(
            result.is_err() || fixture.read_points(TARGET).await == state.records,
            "the restore has points that no client wrote"
        );
    });
}

#[test]
fn deeply_nested_archived_write_fails_the_restore_and_no_node() {
    // The encodings of `Write { WithValueLimit { .. } }`, `Write { Batch [ .. ] }` and of a `Change`
    // whose filter has one `Condition::Filter`.
    let cases: [(&[u8], &[u8]); 3] = [
        (&[0, 0], &[6]),
        (&[0, 0], &[4, 1]),
        (&[0, 0, 1, 0, 1], &[1, 4]),
    ];
    for (prefix, level) in cases {
        run_simulation(9, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let state = fixture.write_and_save(0..200, Write::Upsert(1)).await;
            sleep(ARCHIVE_DELAY).await;
            let create_command = |_| [prefix, &level.repeat(1 << 20)].concat();
            fixture.forge_largest_segment(create_command).await;
            let result = restore_to_time(&fixture.cluster.get_host(1), Some(state.time)).await;
            assert_error_contains(result, "nested over 256 levels");
            assert!(fixture.cluster.list_hosts().iter().all(Host::is_ready));
        });
    }
}

#[test]
fn directory_that_is_unmounted_between_two_segments_causes_no_gap() {
    run_simulation(20, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 100).await;
        let host = fixture.cluster.get_host(0);
        let store = BackupStore::new(fixture.objects.clone(), "file:///backups");
        host.update_options(|options| options.backup.store = Some(store));
        host.restart_process();
        fixture.cluster.wait_for_convergence().await;
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        sleep(ARCHIVE_DELAY).await;
        let remove_objects = async || {
            let mut objects = Vec::new();
            for object in fixture.list_objects("").await {
                let content = fixture.objects.get(&object.location).await.unwrap();
                fixture.objects.delete(&object.location).await.unwrap();
                objects.push((object, content.bytes().await.unwrap()));
            }
            objects
        };
        let mounted_objects = remove_objects().await;
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        remove_objects().await;
        for (object, content) in mounted_objects {
            fixture.write_object(&object, content).await;
        }
        fixture.check_restore(&state).await;
    });
}

#[test]
fn store_that_forbids_reads_of_missing_objects_takes_and_deletes_backups() {
    run_simulation(21, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 100).await;
        let host = fixture.cluster.get_host(0);
        (fixture.connect_faulty_store(&host).await).set_fault(Fault::HiddenAbsence, "");
        let backup = create_backup(host.clone()).await.unwrap();
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        delete_backup(&host, &backup).await;
        fixture
            .check_restore(&fixture.write_and_save(0..40, Write::Upsert(1)).await)
            .await;
    });
}

#[test]
fn replay_of_overwrites_needs_little_more_space_than_its_result() {
    run_simulation(22, async |simulation| {
        let fixture = start_scheduled(&simulation, 1).await;
        let host = fixture.cluster.get_host(0);
        for id in 0..200 {
            fixture.write_keys(0..200, Write::Upsert(id)).await;
            sleep(Duration::from_millis(400)).await;
        }
        let state = fixture.save_state().await;
        sleep(Duration::from_secs(60)).await;
        // Without a checkpoint, no replaced file is freed.
        host.update_options(|options| options.storage.checkpoint_interval_bytes = 1 << 30);
        host.restart_process();
        sleep(Duration::from_secs(60)).await;
        let log_bytes: u64 = (fixture.list_objects("logs").await.iter())
            .map(|object| object.size)
            .sum();
        // The reserve is 1/8 of the disk.
        let disk = host.machine.get_disk();
        disk.set_capacity(Some((disk.get_used_bytes() + log_bytes / 6) * 8 / 7));
        fixture.check_restore(&state).await;
    });
}

#[test]
fn one_node_without_the_store_stops_neither_backups_nor_the_archive() {
    for (seed, (index, is_unmounted)) in (10..).zip([(0, false), (1, false), (0, true), (2, true)])
    {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 100).await;
            let stores = fixture.connect_all_hosts().await;
            let [faulty_host, host] =
                [index, (index + 1) % 3].map(|index| fixture.cluster.get_host(index));
            set_schedule(&host, Some(SHORT_POLICY)).await.unwrap();
            if is_unmounted {
                let store = BackupStore::new(Arc::new(InMemory::new()), STORE_URL);
                faulty_host.update_options(|options| options.backup.store = Some(store));
                faulty_host.restart_process();
            } else {
                stores[index].set_fault(Fault::RefusedWrite, "");
            }
            let mut states = Vec::new();
            for id in 1..=6 {
                sleep(Duration::from_secs(12)).await;
                states.push(fixture.write_and_save(id..id + 20, Write::Upsert(id)).await);
            }
            assert!(list_backups(&host).await.len() >= 3);
            fixture.connect_faulty_store(&faulty_host).await;
            for state in &states {
                fixture.check_restore(state).await;
            }
        });
    }
}

#[test]
fn store_that_is_unmounted_on_all_nodes_receives_no_backup() {
    for (seed, node_count) in [(23, 3), (24, 5)] {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, node_count, 100).await;
            let (hosts, host) = (fixture.cluster.list_hosts(), fixture.cluster.get_host(0));
            set_schedule(&host, Some(SHORT_POLICY)).await.unwrap();
            for host in &hosts {
                let store = BackupStore::new(Arc::new(InMemory::new()), STORE_URL);
                host.update_options(|options| options.backup.store = Some(store));
                host.restart_process();
            }
            fixture.cluster.wait_for_convergence().await;
            let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            sleep(2 * SHORT_POLICY.interval).await;
            for host in &hosts {
                assert!(list_backups(host).await.is_empty());
            }
            fixture.connect_all_hosts().await;
            sleep(ARCHIVE_DELAY).await;
            fixture.check_restore(&state).await;
        });
    }
}

#[test]
#[should_panic(expected = "the local disk has a backup")]
fn store_that_is_unmounted_on_the_only_node_receives_no_backup() {
    run_simulation(26, async |simulation| {
        let fixture = Fixture::start(&simulation, 1, 100).await;
        let host = fixture.cluster.get_host(0);
        set_schedule(&host, Some(SHORT_POLICY)).await.unwrap();
        let store = BackupStore::new(Arc::new(InMemory::new()), STORE_URL);
        host.update_options(|options| options.backup.store = Some(store));
        host.restart_process();
        sleep(2 * SHORT_POLICY.interval).await;
        let backups = list_backups(&host).await;
        assert!(backups.is_empty(), "the local disk has a backup");
    });
}

#[test]
fn schedule_continues_in_a_new_shared_store() {
    run_simulation(25, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        set_schedule(&fixture.cluster.get_host(0), Some(SHORT_POLICY))
            .await
            .unwrap();
        for object in fixture.list_objects("").await {
            fixture.objects.delete(&object.location).await.unwrap();
        }
        sleep(2 * SHORT_POLICY.interval).await;
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        fixture.check_restore(&state).await;
    });
}
