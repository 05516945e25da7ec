//! Backup schedules, log archives and restores to a time.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use liveshard_fault_tests::{faulty_store::Fault, *};
use liveshard_history::Write;
use liveshard_model::*;
use liveshard_replica::ShardCommand;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use liveshard_storage::ShardWrite;
use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::{
    backups::{delete_backup, list_backups},
    fixture::*,
};

pub const DAILY_POLICY: BackupPolicy = BackupPolicy {
    interval: Duration::from_hours(24),
    retention: Duration::from_hours(7 * 24),
};
/// Exceeds the interval between two segments.
pub const ARCHIVE_DELAY: Duration = Duration::from_secs(6);
const CLOCK_TICK: Duration = Duration::from_millis(1);

/// What `SOURCE` had at `time`.
pub struct State {
    pub time: Duration,
    pub records: Vec<Record>,
    config: CollectionConfig,
}

pub fn get_source() -> ArchiveSource {
    ArchiveSource {
        collection_name: SOURCE.into(),
        cluster_id: None,
        backup_name: None,
    }
}

pub async fn set_schedule(host: &Host, policy: Option<BackupPolicy>) -> Result<()> {
    host.run_request(async move |node| node.set_backup_schedule(SOURCE, policy).await)
        .await
}

pub async fn start_scheduled(simulation: &Simulation, host_count: usize) -> Fixture {
    let fixture = Fixture::start(simulation, host_count, 100).await;
    let host = fixture.cluster.get_host(host_count - 1);
    set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
    fixture
}

pub fn create_time_restore(time: Option<Duration>) -> TimeRestore {
    TimeRestore {
        source: get_source(),
        target_name: TARGET.into(),
        time,
        is_dry_run: false,
    }
}

pub async fn restore_to_time(host: &Host, time: Option<Duration>) -> Result<TimeRestoreInfo> {
    run_time_restore(host, create_time_restore(time)).await
}

pub async fn restore_from_backup(
    host: &Host,
    backup_name: String,
    time: Option<Duration>,
) -> Result<TimeRestoreInfo> {
    let mut request = create_time_restore(time);
    request.source.backup_name = Some(backup_name);
    run_time_restore(host, request).await
}

pub async fn run_time_restore(host: &Host, request: TimeRestore) -> Result<TimeRestoreInfo> {
    host.run_request(async |node| {
        node.restore_to_time(request, RestoreOptions::default())
            .await
    })
    .await
}

impl Fixture {
    pub async fn write_keys(&self, keys: Range<u64>, write: Write) {
        let request = &create_write_request(&Vec::from_iter(keys), write);
        let write = self.cluster.retry_request(|node| {
            let request = request.clone();
            async move { node.write_points(SOURCE, request).await }
        });
        write.await;
    }

    /// The time is at most one tick after the last acknowledgement, and one before the next request.
    pub async fn write_and_save(&self, keys: Range<u64>, write: Write) -> State {
        self.write_keys(keys, write).await;
        let time = self.cluster.get_unix_time();
        State {
            time,
            ..self.save_state().await
        }
    }

    pub async fn save_state(&self) -> State {
        let (records, config) = (
            self.read_points(SOURCE).await,
            self.read_config(SOURCE).await,
        );
        let time = self.cluster.get_unix_time();
        sleep(CLOCK_TICK).await;
        State {
            time,
            records,
            config,
        }
    }

    async fn read_config(&self, name: &'static str) -> CollectionConfig {
        (self.cluster)
            .retry_request(|node| async move { node.get_collection_config(name).await })
            .await
    }

    /// Compares ids, versions, vectors, payloads and parameters, and deletes `TARGET`.
    pub async fn check_restored_state(&self, state: &State) {
        self.check_target(&state.records).await;
        assert_eq!(self.read_config(TARGET).await, state.config);
        (self.cluster)
            .retry_request(|node| async move { node.delete_collection(TARGET, false).await })
            .await;
    }

    pub async fn check_restore(&self, state: &State) {
        let host = self.cluster.choose_host();
        restore_to_time(&host, Some(state.time)).await.unwrap();
        self.check_restored_state(state).await;
    }

    pub async fn list_windows(&self) -> Vec<RestoreWindow> {
        (self.cluster)
            .retry_request(|node| async move { node.list_restore_windows(get_source()).await })
            .await
    }

    pub async fn describe_schedule(&self) -> ScheduleOverview {
        let overview =
            (self.cluster).retry_request(|node| async move { node.get_overview().await });
        overview.await.backup_schedules.remove(0)
    }

    /// Returns once the last of `window_count` windows reaches the present.
    pub async fn wait_for_windows(&self, window_count: usize) {
        let now = format_unix_time(self.cluster.get_unix_time());
        let polling = async {
            loop {
                let schedule = self.describe_schedule().await;
                if schedule.windows.len() == window_count
                    && !schedule.needs_backup
                    && schedule.windows[window_count - 1].end_time >= now
                {
                    break;
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        let result = tokio::time::timeout(RECOVERY_TIMEOUT, polling).await;
        assert!(result.is_ok(), "{:?}", self.describe_schedule().await);
    }

    pub async fn assert_gap(&self, time: Duration) {
        let result = restore_to_time(&self.cluster.choose_host(), Some(time)).await;
        assert_invalid_input(result, "the store covers only");
        assert!(!self.cluster.has_collection(TARGET));
    }

    /// Destroys all disks, and founds another cluster on the same store.
    pub async fn replace_cluster(&self) {
        let hosts = self.cluster.list_hosts();
        hosts.iter().for_each(|host| host.machine.kill_process());
        hosts.iter().for_each(Host::restart_with_empty_disk);
        wait_until(RECOVERY_TIMEOUT, || hosts.iter().all(Host::is_ready)).await;
    }
}

#[test]
fn restore_has_exactly_the_writes_before_its_time() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 4).await;
        let mut states = vec![fixture.save_state().await];
        let writes = [
            (0..40, Write::Upsert(1)),
            (20..60, Write::Upsert(2)),
            (0..10, Write::Update(3)),
            (
                0..60,
                Write::UpdateIf {
                    upsert_id: 2,
                    update_id: 4,
                },
            ),
            (0..60, Write::DeleteIf { upsert_id: 1 }),
            (50..55, Write::Delete),
        ];
        for (index, (keys, write)) in writes.into_iter().enumerate() {
            states.push(fixture.write_and_save(keys, write).await);
            sleep(ARCHIVE_DELAY * (index as u32 % 2)).await;
        }
        states.push(fixture.write_and_save(70..80, Write::Upsert(5)).await);
        // The first restore needs entries that no segment has yet.
        for state in states.iter().rev() {
            fixture.check_restore(state).await;
        }
    });
}

#[test]
fn restored_collection_accepts_writes_and_survives_restarts() {
    run_simulation(2, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        let host = fixture.cluster.get_host(1);
        restore_to_time(&host, None).await.unwrap();
        upsert_points(&host, TARGET, 0..1).await.unwrap();
        for host in fixture.cluster.list_hosts() {
            host.machine.cut_power();
            host.restart_process();
        }
        let records = fixture.read_points(TARGET).await;
        assert_eq!(records[1..], state.records[1..]);
        assert!(records[0].version > state.records[0].version);
        fixture.check_target(&records).await;
        assert_invalid_input(restore_to_time(&host, None).await, "has been written");
    });
}

#[test]
fn store_alone_covers_all_but_the_last_10_seconds() {
    for (seed, idle_seconds) in [(1, 0), (2, 3), (3, 600)] {
        run_simulation(seed, async |simulation| {
            let fixture = start_scheduled(&simulation, 3).await;
            let mut state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
            sleep(Duration::from_secs(idle_seconds)).await;
            state.time = fixture.cluster.get_unix_time();
            sleep(Duration::from_secs(10)).await;
            let end_time = fixture.cluster.get_unix_time();
            // Each shard has one idle segment, and those of the backup and of the write.
            assert!(fixture.list_objects("logs").await.len() <= 4 * SHARD_COUNT as usize + 1);
            fixture.replace_cluster().await;

            let host = fixture.cluster.get_host(1);
            fixture.assert_gap(end_time + CLOCK_TICK).await;
            restore_to_time(&host, Some(state.time)).await.unwrap();
            assert_eq!(fixture.read_points(TARGET).await, state.records);
            let deletion =
                host.run_request(async |node| node.delete_collection(TARGET, false).await);
            deletion.await.unwrap();
            let info = restore_to_time(&host, None).await.unwrap();
            assert!((state.time..=end_time).contains(&info.time));
            assert_eq!(fixture.read_points(TARGET).await, state.records);
        });
    }
}

#[test]
fn restore_has_the_indexes_vectors_and_parameters_of_its_time() {
    run_simulation(3, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let (host, mut states) = (fixture.cluster.get_host(0), Vec::new());
        let index = FieldSchema {
            field_type: FieldType::Integer,
            tuning: Payload::default(),
        };
        for params in list_vector_kinds().into_iter().take(2) {
            for (schema, params) in [(Some(index.clone()), Some(params)), (None, None)] {
                let key = "upsert_id".parse().unwrap();
                let change = async |node: std::sync::Arc<liveshard_node::Node>| {
                    node.set_payload_index(SOURCE, key, schema).await
                };
                host.run_request(change).await.unwrap();
                states.push(fixture.save_state().await);
                let change = create_name_change("added", params);
                (host.run_request(async |node| node.change_vector_name(SOURCE, change).await))
                    .await
                    .unwrap();
                states.push(fixture.save_state().await);
                let mut point = create_point(states.len() as u64, 1);
                let vector = params.map(|params| create_stored_vector(params, 1, 1));
                point
                    .vectors
                    .extend(vector.map(|vector| ("added".into(), vector)));
                let request = WriteRequest::Upsert(vec![point]);
                (host.run_request(async |node| node.write_points(SOURCE, request).await))
                    .await
                    .unwrap();
                states.push(fixture.save_state().await);
            }
        }
        let update = UpdateCollection {
            replication_factor: None,
            tuning_patch: Payload::from_object(
                serde_json::json!({"metadata": {"feed": 2}})
                    .as_object()
                    .unwrap(),
            ),
        };
        (host.run_request(async |node| node.update_collection(SOURCE, update).await))
            .await
            .unwrap();
        states.push(fixture.save_state().await);
        for state in &states {
            fixture.check_restore(state).await;
        }
    });
}

#[test]
fn replay_applies_writes_that_a_later_codebook_has_encoded() {
    run_simulation(4, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        fixture.workload.load_static_points(2048).await;
        let has_codebook = || !fixture.cluster.get_collection(SOURCE).codebooks.is_empty();
        wait_until(RECOVERY_TIMEOUT, has_codebook).await;
        sleep(ARCHIVE_DELAY).await;
        let state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        fixture.check_restore(&state).await;
        sleep(ARCHIVE_DELAY).await;
        fixture.replace_cluster().await;
        restore_to_time(&fixture.cluster.get_host(0), None)
            .await
            .unwrap();
        assert_eq!(fixture.read_points(TARGET).await, state.records);
    });
}

#[test]
fn retention_keeps_the_backup_before_its_window_and_manual_backups() {
    run_simulation(5, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 100).await;
        let host = fixture.cluster.get_host(2);
        let manual_backup = create_backup(host.clone()).await.unwrap();
        let policy = BackupPolicy {
            interval: Duration::from_secs(20),
            retention: Duration::from_secs(50),
        };
        set_schedule(&host, Some(policy)).await.unwrap();
        let mut states = Vec::new();
        for id in 1..=30 {
            states.push(fixture.write_and_save(id..id + 5, Write::Upsert(id)).await);
            // Another node takes over the schedule.
            if id == 10 {
                fixture.cluster.get_host(0).machine.cut_power();
            }
            sleep(Duration::from_secs(5)).await;
            let start_time = fixture.cluster.get_unix_time() - policy.retention;
            let windows = fixture.list_windows().await;
            assert_eq!(windows.len(), 1);
            assert!(windows[0].start_time <= start_time.max(states[0].time));
        }
        let backups = list_backups(&host).await;
        assert_eq!(backups[0], manual_backup);
        assert!((4..=6).contains(&backups.len()), "{backups:?}");
        assert!(fixture.list_objects("logs").await.len() < 25 * SHARD_COUNT as usize);
        fixture.assert_gap(states[10].time).await;

        fixture.cluster.get_host(0).restart_process();
        set_schedule(&host, None).await.unwrap();
        fixture.check_restore(&states[21]).await;
        for backup in &list_backups(&host).await[1..] {
            assert!(backup.is_scheduled);
            delete_backup(&host, backup).await;
        }
        assert_eq!(
            fixture.list_objects("logs").await.len(),
            1,
            "only the probe remains"
        );
    });
}

#[test]
fn deleted_collection_restores_to_the_time_of_its_deletion() {
    run_simulation(6, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(0);
        let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
        deletion.await.unwrap();
        Workload::create_collection(&fixture.cluster, SOURCE, 1, 3).await;
        let unscheduled_state = fixture.write_and_save(0..5, Write::Upsert(2)).await;
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        let last_state = fixture.write_and_save(5..9, Write::Upsert(3)).await;
        fixture.check_restore(&first_state).await;
        fixture.assert_gap(unscheduled_state.time).await;
        fixture.check_restore(&last_state).await;
    });
}

#[test]
fn invalid_requests_name_their_cause() {
    run_simulation(7, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let (host, early_time) = (fixture.cluster.get_host(0), fixture.cluster.get_unix_time());
        create_backup(host.clone()).await.unwrap();
        assert_error_contains(
            restore_to_time(&host, None).await,
            "no complete scheduled backup",
        );
        assert_error_contains(set_schedule(&host, None).await, "has no backup schedule");
        for (interval, retention, text) in
            [(9, 60, "interval is 9 s"), (10, 50_000, "retention is")]
        {
            let [interval, retention] = [interval, retention].map(Duration::from_secs);
            let policy = BackupPolicy {
                interval,
                retention,
            };
            assert_invalid_input(set_schedule(&host, Some(policy)).await, text);
        }
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        fixture.assert_gap(early_time).await;
        let future_time = fixture.cluster.get_unix_time() + Duration::from_secs(60);
        assert_invalid_input(
            restore_to_time(&host, Some(future_time)).await,
            "the time is now",
        );
    });
}

#[test]
fn schedule_needs_cluster_version_4() {
    run_simulation(8, async |simulation| {
        let fixture = Fixture::start_with_version(&simulation, 3, 10, ClusterVersion::V3).await;
        let host = fixture.cluster.get_host(0);
        assert_invalid_input(
            set_schedule(&host, Some(DAILY_POLICY)).await,
            "cluster version 4",
        );
        assert_invalid_input(restore_to_time(&host, None).await, "cluster version 4");
    });
}

#[test]
fn failed_first_backup_leaves_no_schedule() {
    run_simulation(9, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10).await;
        let host = fixture.cluster.get_host(0);
        let store = fixture.connect_faulty_store(&host).await;
        store.set_fault(Fault::RefusedWrite, "plans");
        assert_error_contains(
            set_schedule(&host, Some(DAILY_POLICY)).await,
            "RefusedWrite",
        );
        sleep(ARCHIVE_DELAY).await;
        let collection = fixture.cluster.get_collection(SOURCE);
        assert_eq!(collection.backup_schedule, None);
        for shard in &collection.shards {
            assert_eq!(
                host.find_replica(shard.key).unwrap().get_archive_cursor(),
                None
            );
        }
    });
}

#[test]
fn restore_never_mixes_the_archives_of_two_clusters() {
    run_simulation(10, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(0);
        let cluster_id = Some(host.load_map().unwrap().cluster_id);
        let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        fixture.replace_cluster().await;
        let creation = host.run_request(async |node| {
            (node.create_collection(SOURCE, create_collection_request(1, 3))).await
        });
        creation.await.unwrap();
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        let result = restore_to_time(&host, Some(first_state.time)).await;
        assert_invalid_input(result, "the store covers only");

        fixture.replace_cluster().await;
        assert_invalid_input(restore_to_time(&host, None).await, "--source-cluster-id");
        let request = TimeRestore {
            source: ArchiveSource {
                cluster_id,
                ..get_source()
            },
            target_name: TARGET.into(),
            time: None,
            is_dry_run: false,
        };
        let options = RestoreOptions::default();
        let restore = host.run_request(async |node| node.restore_to_time(request, options).await);
        restore.await.unwrap();
        assert_eq!(fixture.read_points(TARGET).await, first_state.records);
    });
}

#[test]
fn lost_or_corrupt_segment_fails_only_the_times_that_need_it() {
    run_simulation(11, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(0);
        let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        sleep(ARCHIVE_DELAY).await;
        let earlier_objects = fixture.list_objects("logs").await;
        fixture.write_keys(0..40, Write::Upsert(2)).await;
        sleep(ARCHIVE_DELAY).await;
        let mut objects = fixture.list_objects("logs").await;
        objects.retain(|object| {
            object.location.extension() == Some("commands") && !earlier_objects.contains(object)
        });
        let (path, last_state) = (&objects[0].location, fixture.save_state().await);

        let content = fixture
            .objects
            .get(path)
            .await
            .unwrap()
            .bytes()
            .await
            .unwrap();
        let mut content = content.to_vec();
        *content.iter_mut().nth_back(20).unwrap() ^= 1;
        fixture
            .objects
            .put(path, Bytes::from(content).into())
            .await
            .unwrap();
        assert_error_contains(
            restore_to_time(&host, Some(last_state.time)).await,
            "is corrupt",
        );
        assert_eq!(fixture.read_points(TARGET).await, []);
        fixture.check_restore(&first_state).await;

        fixture.objects.delete(path).await.unwrap();
        fixture.assert_gap(last_state.time).await;
        fixture.check_restore(&first_state).await;
        // A pass of the scheduler finds the loss.
        set_schedule(&host, Some(DAILY_POLICY)).await.unwrap();
        fixture.wait_for_windows(2).await;
        fixture.check_restore(&fixture.save_state().await).await;
    });
}

#[test]
fn deletion_of_the_only_backup_starts_another() {
    run_simulation(12, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(1);
        let first_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        delete_backup(&host, &list_backups(&host).await[0]).await;
        sleep(ARCHIVE_DELAY).await;
        fixture.assert_gap(first_state.time).await;
        fixture
            .check_restore(&fixture.write_and_save(0..9, Write::Delete).await)
            .await;
    });
}

#[test]
fn alias_with_the_name_of_a_deleted_collection_restores_both_collections() {
    run_simulation(13, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let host = fixture.cluster.get_host(0);
        Workload::create_collection(&fixture.cluster, "successor", 1, 3).await;
        let schedule = host.run_request(async |node| {
            node.set_backup_schedule("successor", Some(DAILY_POLICY))
                .await
        });
        schedule.await.unwrap();
        let deleted_state = fixture.write_and_save(0..40, Write::Upsert(1)).await;
        let replacement = host.run_request(async |node| {
            node.delete_collection(SOURCE, false).await?;
            let operation = AliasOperation::Create(Alias {
                alias_name: SOURCE.into(),
                collection_name: "successor".into(),
            });
            node.update_aliases(vec![operation], false).await
        });
        replacement.await.unwrap();
        let current_state = fixture.write_and_save(0..5, Write::Upsert(2)).await;

        restore_to_time(&host, None).await.unwrap();
        fixture.check_restored_state(&current_state).await;
        fixture.check_restore(&current_state).await;
        fixture.check_restore(&deleted_state).await;
        let windows = fixture.list_windows().await;
        assert!(windows[0].start_time < deleted_state.time);
        assert!(windows[1].end_time > current_state.time);
    });
}

#[test]
fn write_that_its_shard_has_refused_as_stale_blocks_no_restore() {
    run_simulation(1, async |simulation| {
        let fixture = start_scheduled(&simulation, 3).await;
        let params = VectorParams::from_dense(1, Distance::Cosine);
        let change = create_name_change("added", Some(params));
        let addition = (fixture.cluster).retry_request(|node| {
            let change = change.clone();
            async move { node.change_vector_name(SOURCE, change).await }
        });
        addition.await;
        let (cluster, collection) = (&fixture.cluster, fixture.cluster.get_collection(SOURCE));
        let mut point = create_point(0, 1);
        // The vector of a removed name of that size, which was not normalized.
        point.vectors.insert("added".into(), vec![9.0].into());
        let command = ShardCommand::Write {
            map_version: MapVersion::default(),
            write: ShardWrite::Upsert(vec![point.into()]),
        };
        let time = Some(cluster.get_unix_time());
        let command = command.to_stamped_bytes(time, &cluster.load_latest_map(), collection.id);
        let leader = (cluster.list_hosts().into_iter())
            .flat_map(|host| host.find_replica(collection.shards[0].key))
            .find(|replica| replica.get_group().get_status().is_leader)
            .unwrap();
        let host = cluster.get_host(0);
        let proposal = host.run_request(async move |_| {
            Ok(leader
                .get_group()
                .propose_command(None, command)
                .await
                .is_ok())
        });
        assert_eq!(proposal.await, Ok(true));
        let state = fixture.write_and_save(0..10, Write::Upsert(2)).await;
        fixture.check_restore(&state).await;
    });
}
