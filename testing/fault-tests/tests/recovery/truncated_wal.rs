//! The node with the only replica of a shard starts with an incomplete WAL.

use std::path::PathBuf;

use liveshard_fault_tests::{GUARANTEE_TIMEOUT, RECOVERY_TIMEOUT, create_point};
use liveshard_model::{Filter, Payload, Service, WriteRequest};
use liveshard_runtime::{BLOCK_BYTES, OpenMode, OpenOptions};
use liveshard_simulator::wait_until;
use serde_json::json;
use tokio::time::sleep;

use super::{
    accepted_truncation::accept_truncation, corrupt_wal::assert_start_is_refused,
    majority_loss::count_points, *,
};

pub(super) const MARKER: &str = "marker_of_the_last_write";

/// Returns as soon as the host has acknowledged a write that contains `MARKER`.
async fn write_marked_point(
    simulation: &Simulation,
    host_count: usize,
    replication_factor: u32,
) -> (TestCluster, Host) {
    let cluster = TestCluster::start_with_options(simulation, host_count, |options| {
        options.wal = Default::default();
        options.storage = Default::default();
    })
    .await;
    load_collection(&cluster, replication_factor).await;
    sleep(2 * GUARANTEE_TIMEOUT).await;
    let host = cluster.list_first_shard_hosts(NAME).remove(0);
    upsert_marked_point(&host).await;
    (cluster, host)
}

pub(super) async fn upsert_marked_point(host: &Host) {
    let mut point = create_point(0, 1);
    point.payload = Payload::from_object(json!({"text": MARKER}).as_object().unwrap());
    let request = WriteRequest::Upsert(vec![point]);
    let write = host.run_request(async |node| node.write_points(NAME, request).await);
    write.await.unwrap();
}

/// Returns the first of `paths` that contains `MARKER`, and its offset there.
pub(super) fn find_marker(host: &Host, paths: Vec<PathBuf>) -> (PathBuf, u64) {
    let disk = host.machine.get_disk();
    let location = paths.into_iter().find_map(|path| {
        let content = disk.get_file_content(&path)?;
        let offset = content
            .windows(MARKER.len())
            .position(|window| window == MARKER.as_bytes())?;
        Some((path, offset as u64))
    });
    location.unwrap()
}

fn find_marked_batch(host: &Host) -> (PathBuf, u64) {
    let (path, offset) = find_marker(host, host.machine.get_disk().list_files("wal"));
    assert_eq!(path.extension().unwrap(), "log");
    (path, offset)
}

/// Damages the marked batch, and its mirror if it has one.
pub(super) fn damage_marked_batch(host: &Host) {
    let ((path, _), disk) = (find_marked_batch(host), host.machine.get_disk());
    let content = disk.get_file_content(&path).unwrap();
    for (offset, window) in (0..).zip(content.windows(MARKER.len())) {
        if window == MARKER.as_bytes() {
            disk.flip_bit(&path, offset);
        }
    }
}

/// Leaves the log as if the marked batch had never been written.
async fn truncate_marked_batch(host: &Host) {
    let ((path, offset), runtime) = (find_marked_batch(host), host.machine.restart_process());
    let options = OpenOptions {
        mode: OpenMode::Write,
        ..OpenOptions::default()
    };
    let file = runtime
        .get_disk()
        .open_file_with(&path, options)
        .await
        .unwrap();
    file.set_len(offset - offset % BLOCK_BYTES as u64)
        .await
        .unwrap();
    file.sync_data().await.unwrap();
}

#[test]
fn loss_of_the_last_write_before_a_power_loss_is_detected() {
    for (host_count, is_truncated) in [(1, false), (1, true), (3, false), (3, true)] {
        run_seeds(async |simulation| {
            let (cluster, host) = write_marked_point(&simulation, host_count, 1).await;
            for host in cluster.list_hosts() {
                host.machine.cut_power();
            }
            match is_truncated {
                true => truncate_marked_batch(&host).await,
                false => damage_marked_batch(&host),
            }
            cluster.list_hosts().iter().for_each(Host::restart_process);
            sleep(10 * GUARANTEE_TIMEOUT).await;
            let count =
                host.run_request(async |node| node.count_points(NAME, Filter::default()).await);
            count
                .await
                .expect_err("the shard serves without an acknowledged write");
            accept_truncation(&host).await;
            // The loss is accepted only once.
            for _ in 0..2 {
                assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
                host.machine.cut_power();
                host.restart_process();
            }
        });
    }
}

#[test]
fn only_replica_loses_no_write_with_one_destroyed_sector() {
    for (host_count, later_write_count) in [(1, 0), (1, 1), (3, 0), (3, 1)] {
        run_seeds(async |simulation| {
            let (cluster, host) = write_marked_point(&simulation, host_count, 1).await;
            for key in 1..=later_write_count {
                let request = WriteRequest::Upsert(vec![create_point(key, 1)]);
                let write = host.run_request(async |node| node.write_points(NAME, request).await);
                write.await.unwrap();
            }
            host.machine.cut_power();
            let (path, offset) = find_marked_batch(&host);
            host.machine.get_disk().make_byte_unreadable(path, offset);
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
            let expected_count = STATIC_POINT_COUNT + 1 + later_write_count;
            assert_eq!(count_points(&cluster).await, expected_count);
        });
    }
}

/// The writes prevent the checkpoint of an idle replica.
#[test]
fn last_replica_takes_a_checkpoint_of_its_entries_without_a_mirror() {
    run_seeds(async |simulation| {
        let (cluster, host) = write_marked_point(&simulation, 3, 3).await;
        let key = cluster.get_collection(NAME).shards[0].key;
        let marked_index = host
            .find_replica(key)
            .unwrap()
            .get_store()
            .load_view()
            .get_log_index();
        let update = liveshard_model::UpdateCollection {
            replication_factor: Some(1),
            tuning_patch: Default::default(),
        };
        (host
            .run_request(async |node| node.update_collection(NAME, update).await)
            .await)
            .unwrap();
        for _ in 0..30 {
            upsert_marked_point(&host).await;
            sleep(GUARANTEE_TIMEOUT / 4).await;
        }
        let [holder] = &cluster.list_first_shard_hosts(NAME)[..] else {
            panic!("the shard has several replicas");
        };
        let checkpoint = holder
            .find_replica(key)
            .unwrap()
            .get_store()
            .get_checkpoint();
        assert!(checkpoint.get_manifest().get_log_index() >= marked_index);
    });
}

#[test]
fn replicated_shard_logs_each_write_once() {
    run_seeds(async |simulation| {
        let (_cluster, host) = write_marked_point(&simulation, 3, 3).await;
        sleep(GUARANTEE_TIMEOUT / 20).await;
        let (path, _) = find_marked_batch(&host);
        let content = host.machine.get_disk().get_file_content(path).unwrap();
        let windows = content.windows(MARKER.len());
        assert_eq!(windows.filter(|&text| text == MARKER.as_bytes()).count(), 1);
    });
}

#[test]
fn unwritable_commit_record_stops_only_a_node_with_a_sole_voter() {
    for replication_factor in [1, 3] {
        run_seeds(async |simulation| {
            let (_cluster, host) = write_marked_point(&simulation, 3, replication_factor).await;
            let (runtime, path) = (
                host.machine.restart_process(),
                PathBuf::from("wal/commit-record"),
            );
            runtime.get_disk().remove_file(&path).await.unwrap();
            runtime.get_disk().create_directory(&path).await.unwrap();
            host.restart_process();
            sleep(10 * GUARANTEE_TIMEOUT).await;
            if replication_factor == 1 {
                let reason = host.machine.get_stop_reason().expect("the writes hang");
                assert!(reason.contains("wal/commit-record"), "{reason}");
            } else {
                upsert_marked_point(&host).await;
            }
        });
    }
}

#[test]
fn damaged_last_batch_is_refused_until_the_operator_accepts_the_loss() {
    for (host_count, assumes_current_disk) in [(1, false), (1, true), (3, false)] {
        run_seeds(async |simulation| {
            let (cluster, host) = write_marked_point(&simulation, host_count, 1).await;
            host.update_options(|options| {
                options.replication.assumes_current_disk = assumes_current_disk
            });
            // No peer remembers the last watermark.
            cluster
                .list_hosts()
                .iter()
                .for_each(|host| host.machine.kill_process());
            damage_marked_batch(&host);
            cluster.list_hosts().iter().for_each(Host::restart_process);
            for _ in 0..2 {
                sleep(10 * GUARANTEE_TIMEOUT).await;
                let count =
                    host.run_request(async |node| node.count_points(NAME, Filter::default()).await);
                count.await.unwrap_err();
                host.machine.cut_power();
                host.restart_process();
            }
            sleep(GUARANTEE_TIMEOUT).await;
            let runtime = host.machine.get_runtime();
            runtime
                .get_disk()
                .remove_file("wal-truncated".as_ref())
                .await
                .unwrap();
            assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT);
        });
    }
}

#[test]
fn truncation_is_forgotten_once_all_replicas_have_caught_up() {
    run_seeds(async |simulation| {
        let (cluster, host) = write_marked_point(&simulation, 3, 3).await;
        let runtime = host.machine.restart_process();
        let write = runtime
            .get_disk()
            .write_atomically("wal-truncated".as_ref(), Default::default());
        write.await.unwrap();
        host.restart_process();
        let has_marker = || {
            host.machine
                .get_disk()
                .get_file_content("wal-truncated")
                .is_some()
        };
        wait_until(RECOVERY_TIMEOUT, || !has_marker()).await;
        cluster.wait_for_equal_replicas().await;
        assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 1);
    });
}

#[test]
fn missing_files_are_refused_after_a_reboot() {
    run_seeds(async |simulation| {
        let (_, host) = write_marked_point(&simulation, 1, 1).await;
        host.machine.cut_power();
        let runtime = host.machine.restart_process();
        for path in host.machine.get_disk().list_files("wal") {
            runtime.get_disk().remove_file(&path).await.unwrap();
        }
        assert_start_is_refused(&host, "it ends at record 0").await;
    });
}

#[test]
fn damage_to_a_checkpointed_batch_loses_nothing() {
    run_seeds(async |simulation| {
        let (cluster, host) = write_marked_point(&simulation, 1, 1).await;
        host.shut_down_node().await.unwrap();
        host.machine.cut_power();
        damage_marked_batch(&host);
        for _ in 0..2 {
            host.restart_process();
            assert_eq!(count_points(&cluster).await, STATIC_POINT_COUNT + 1);
        }
    });
}
