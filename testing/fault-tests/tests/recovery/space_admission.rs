//! Work that does not fit is refused before it takes the space that deletions need.

use std::{io::ErrorKind, time::Duration};

use liveshard_fault_tests::{RECOVERY_TIMEOUT, create_write_request};
use liveshard_history::Write;
use liveshard_model::{
    Error, Payload, PayloadUpdate, PointChange, PointId, PointSelector, Result, Service,
    WriteRequest,
};
use liveshard_simulator::{DiskOperation, wait_until};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::*;

/// Another program fills a disk of about 8 MiB, up to `free_bytes`.
async fn set_free_bytes(host: &Host, free_bytes: u64) {
    let (disk, runtime) = (host.machine.get_disk(), host.machine.get_runtime());
    let write = (runtime.get_disk()).write_atomically("filler".as_ref(), vec![0; 8 << 20].into());
    write.await.unwrap();
    // The node releases its log and its reserve file after the first round.
    for _ in 0..2 {
        disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
        sleep(Duration::from_secs(5)).await;
    }
}

/// Sets `key` to a string of `byte_count` bytes in all `STATIC_KEYS`.
async fn merge_payload(host: &Host, key: &str, byte_count: usize) -> Result<u64> {
    let payload = Payload::from_object(json!({key: "x".repeat(byte_count)}).as_object().unwrap());
    let change = PointChange::UpdatePayload(PayloadUpdate::Merge { payload, key: None });
    send_write(host, create_change(change)).await
}

fn create_change(change: PointChange) -> WriteRequest {
    let selector = PointSelector::Ids(STATIC_KEYS.map(PointId::Integer).collect());
    WriteRequest::Change { selector, change }
}

async fn send_write(host: &Host, request: WriteRequest) -> Result<u64> {
    let write = host.run_request(async |node| node.write_points(NAME, request).await);
    timeout(RECOVERY_TIMEOUT, write).await.unwrap()
}

#[test]
fn payload_update_is_admitted_by_its_stored_size() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        merge_payload(&host, "text", 15_000).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        set_free_bytes(&host, 2 << 20).await;
        // The second update is small, but rewrites the large payloads.
        for byte_count in [20_000, 1] {
            let result = merge_payload(&host, "other", byte_count).await;
            assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
        }
        let write = Write::Upsert(workload.allocate_write_id());
        workload.write_keys(&host, &[100], write).await.unwrap();
    });
}

#[test]
fn vector_update_is_admitted_by_the_points_that_it_rewrites() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (_workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        merge_payload(&host, "text", 15_000).await.unwrap();
        sleep(Duration::from_secs(20)).await;
        set_free_bytes(&host, 2 << 20).await;
        let upsert = create_write_request(&Vec::from_iter(STATIC_KEYS), Write::Upsert(1));
        let WriteRequest::Upsert(points) = upsert else {
            panic!("expected an upsert, received {upsert:?}");
        };
        let names = cluster
            .get_collection(NAME)
            .config
            .vectors
            .keys()
            .cloned()
            .collect();
        let filter = None;
        for request in [
            WriteRequest::UpdateVectors { points, filter },
            create_change(PointChange::DeleteVectors(names)),
        ] {
            let result = send_write(&host, request).await;
            assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
        }
    });
}

#[test]
fn payload_update_is_admitted_by_its_copies_in_arrays() {
    let create_merge = |value: Value, key: Option<&str>| {
        create_change(PointChange::UpdatePayload(PayloadUpdate::Merge {
            payload: Payload::from_object(value.as_object().unwrap()),
            key: key.map(|key| key.parse().unwrap()),
        }))
    };
    let add_array = create_merge(json!({"items": vec![json!({}); 100]}), None);
    let fill_array =
        |byte_count| create_merge(json!({"k": "x".repeat(byte_count)}), Some("items[]"));
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (_workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        set_free_bytes(&host, 2 << 20).await;
        let batch = WriteRequest::Batch(vec![add_array.clone(), fill_array(200)]);
        let result = send_write(&host, batch).await;
        assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
        send_write(&host, add_array.clone()).await.unwrap();
        let result = send_write(&host, fill_array(200)).await;
        assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
        send_write(&host, fill_array(1)).await.unwrap();
    });
}

#[test]
fn backlog_that_does_not_fit_blocks_only_its_shard() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
            options.wal.target_total_bytes = 64 << 20;
            options.replication.voter_retention_bytes = 64 << 20;
        })
        .await;
        let workload = load_collection(&cluster, 3).await;
        let other_workload = Workload::create_collection(&cluster, "other", 1, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        set_free_bytes(&hosts[2], 200 << 10).await;
        workload.load_static_points(8000).await;
        hosts[1].machine.kill_process();
        sleep(Duration::from_secs(10)).await;

        let keys = [FIRST_STATIC_KEY];
        let result = workload.write_keys(&hosts[0], &keys, Write::Delete).await;
        assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
        (other_workload
            .write_keys(&hosts[0], &keys, Write::Delete)
            .await)
            .unwrap();
        let deletion =
            hosts[0].run_request(async |node| node.delete_collection("other", false).await);
        assert_eq!(deletion.await, Ok(true));

        hosts[2].machine.get_disk().set_capacity(None);
        sleep(Duration::from_secs(5)).await;
        (workload.write_keys(&hosts[0], &keys, Write::Delete).await).unwrap();
        hosts[1].restart_process();
        workload.finish_and_check().await;
    });
}

#[test]
fn lower_replication_factor_drops_a_replica_if_all_disks_are_full() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        for host in cluster.list_hosts() {
            set_free_bytes(&host, 200 << 10).await;
        }
        cluster.set_replication_factor(NAME, 2).await;
        wait_until(RECOVERY_TIMEOUT, || {
            cluster.list_first_shard_hosts(NAME).len() == 2
        })
        .await;
        workload.finish_and_check().await;
    });
}

/// The staged files would take the last free byte, so that their manifest could never be written.
#[test]
fn outdated_replica_deletes_its_files_if_the_manifest_does_not_fit_beside_them() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        workload.load_static_points(3000).await;
        sleep(Duration::from_secs(20)).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let (machine, disk) = (&hosts[2].machine, hosts[2].machine.get_disk());
        simulation.get_network().isolate_nodes([machine]);
        set_free_bytes(&hosts[2], 100 << 10).await;
        for keys in workload.list_keys(..).chunks(100) {
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(&hosts[0], keys, write).await.unwrap();
        }
        sleep(Duration::from_secs(30)).await;
        let fetch = machine
            .get_failpoints()
            .hold_failpoint("transfer.fetch_manifest");
        simulation.get_network().heal_partitions();
        fetch.wait_for_hits(1).await;
        sleep(Duration::from_secs(5)).await;
        let [current, outdated] = [0, 2].map(|index| {
            let replica = hosts[index]
                .find_replica(get_global_shard_id(&cluster))
                .unwrap();
            replica
                .get_store()
                .get_checkpoint()
                .get_manifest()
                .get_files()
                .to_vec()
        });
        let missing_files = current
            .iter()
            .filter(|file| outdated.iter().all(|old| old.hash != file.hash));
        let missing_bytes: u64 = missing_files.map(|file| file.size_bytes).sum();
        // The only source is then the one whose files were measured.
        hosts[1].machine.kill_process();
        sleep(Duration::from_secs(5)).await;
        disk.set_capacity(Some(disk.get_used_bytes() + missing_bytes));
        drop(fetch);
        wait_until(RECOVERY_TIMEOUT, || {
            let [leader, follower] = [0, 2].map(|index| {
                let replica = hosts[index].find_replica(get_global_shard_id(&cluster));
                replica.map(|replica| replica.get_group().get_progress().applied_index)
            });
            leader == follower
        })
        .await;
        hosts[1].restart_process();
        workload.finish_and_check().await;
    });
}

/// A stopped replica cannot start while WAL commits are suspended, and only a running one learns
/// that it may delete its files.
#[test]
fn outdated_replica_deletes_its_files_after_an_election_during_a_failed_copy() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let (machine, disk) = (&hosts[2].machine, hosts[2].machine.get_disk());
        machine.kill_process();
        workload.load_static_points(3000).await;
        sleep(Duration::from_secs(20)).await;
        let fetch = (machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        hosts[2].restart_process();
        fetch.wait_for_hits(1).await;
        let replica = hosts[2]
            .find_replica(get_global_shard_id(&cluster))
            .unwrap();
        let group = replica.get_group().clone();
        drop(replica);
        let staging_term = group.get_status().term;

        // No write fits until the outdated files are deleted.
        disk.set_failure_kind(ErrorKind::StorageFull);
        disk.set_failure_probability(DiskOperation::Write, 1.0);
        hosts[0].restart_process();
        wait_until(RECOVERY_TIMEOUT, || group.get_status().term > staging_term).await;
        drop(fetch);
        let path = format!("replicas/{}/manifest", group.get_member().replica_id);
        wait_until(RECOVERY_TIMEOUT, || disk.get_file_content(&path).is_none()).await;
        disk.set_failure_probability(DiskOperation::Write, 0.0);
        workload.finish_and_check().await;
    });
}

#[test]
fn exhausted_replica_installs_a_slightly_larger_checkpoint() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
            options.replication.voter_retention_bytes = 0;
        })
        .await;
        let workload = load_collection(&cluster, 3).await;
        sleep(Duration::from_secs(20)).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        simulation.get_network().isolate_nodes([&hosts[2].machine]);
        set_free_bytes(&hosts[2], 150 << 10).await;
        workload.load_static_points(100).await;
        sleep(Duration::from_secs(20)).await;
        let commits = (hosts[2].machine.get_failpoints()).count_hits("transfer.commit");
        simulation.get_network().heal_partitions();
        workload.finish_and_check().await;
        assert!(commits.get_hit_count() > 0);
    });
}

#[test]
fn payload_update_does_not_fill_a_follower_with_less_space_than_its_leader() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 3).await;
        let workload = load_collection(&cluster, 3).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        for follower in &hosts[1..] {
            set_free_bytes(follower, 2 << 20).await;
        }
        // A refusal would be correct too.
        drop(merge_payload(&hosts[0], "text", 20_000).await);
        sleep(Duration::from_secs(20)).await;
        let keys = Vec::from_iter(STATIC_KEYS);
        drop(workload.write_keys(&hosts[0], &keys, Write::Delete).await);
        sleep(RECOVERY_TIMEOUT).await;
        let write = Write::Upsert(workload.allocate_write_id());
        let result = workload.write_keys(&hosts[0], &[100], write).await;
        result.expect("the update has filled the followers, and deletions free nothing");
    });
}

/// A known issue; see `journal/bugs/disk-space/nearly-full-disks.md`.
#[test]
#[should_panic(expected = "the WAL has stalled")]
fn deletions_continue_while_another_program_takes_all_freed_space() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start(&simulation, 1).await;
        let (workload, host) = (load_collection(&cluster, 1).await, cluster.get_host(0));
        let disk = host.machine.get_disk().clone();
        let _other_program = cluster.spawn_task(async move {
            loop {
                disk.set_capacity(Some(disk.get_used_bytes()));
                sleep(Duration::from_millis(1)).await;
            }
        });
        sleep(Duration::from_secs(5)).await;
        for key in STATIC_KEYS {
            let result = workload.write_keys(&host, &[key], Write::Delete).await;
            result.expect("the WAL has stalled");
        }
    });
}
