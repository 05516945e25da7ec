//! One damaged record, small file or disk request blocks no shard and no node.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use itertools::Itertools;
use liveshard_fault_tests::RECOVERY_TIMEOUT;
use liveshard_history::Write;
use liveshard_model::ShardHealth;
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::{
    corruption::{
        corrupt_files_with_magic, get_shard_health, has_magic, start_cluster, wait_for_indexes,
        wait_for_repair,
    },
    *,
};

pub(super) fn list_record_files(host: &Host) -> Vec<PathBuf> {
    let mut paths = host.machine.get_disk().list_files("replicas");
    paths.retain(|path| has_magic(host, path, b"LSRECORD"));
    paths
}

#[test]
fn only_replica_refuses_the_update_of_a_corrupt_point_and_heals_after_its_deletion() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 1, Duration::from_secs(10)).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        for path in list_record_files(host) {
            host.machine.get_disk().flip_bit(path, 0);
        }
        let update = Write::Update(workload.allocate_write_id());
        let result = workload.write_keys(host, &[FIRST_STATIC_KEY], update).await;
        assert_error_contains(result, "checksum");
        for key in STATIC_KEYS {
            if workload.retrieve_keys(host, &[key]).await.is_err() {
                (workload.write_keys(host, &[key], Write::Delete).await).unwrap();
            }
        }
        wait_for_repair(host, "replicas").await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(get_shard_health(host).await, ShardHealth::Healthy);
        host.restart_process();
        wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
        (workload
            .retrieve_keys(host, &STATIC_KEYS.collect_vec())
            .await)
            .unwrap();
    });
}

#[test]
fn replicas_with_different_files_repair_each_other_by_records() {
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 3, |options| {
            options.scrub_interval = Duration::from_secs(10);
            options.storage.min_record_file_bytes = 1 << 20;
            options.storage.max_record_file_bytes = 1 << 20;
        })
        .await;
        let workload = load_collection(&cluster, 2).await;
        sleep(Duration::from_secs(8)).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let old_paths: BTreeSet<_> = hosts.iter().flat_map(list_record_files).collect();
        let upsert_key = async |key| {
            let write = Write::Upsert(workload.allocate_write_id());
            workload.write_keys(&hosts[0], &[key], write).await.unwrap();
        };
        // The first replica stores the two points in separate files, and the second one together.
        upsert_key(100).await;
        sleep(Duration::from_millis(300)).await;
        let replica = hosts[0]
            .find_replica(get_global_shard_id(&cluster))
            .unwrap();
        replica.get_group().create_checkpoint().await.unwrap();
        let intact_paths = list_record_files(&hosts[0]);
        upsert_key(101).await;
        sleep(Duration::from_secs(8)).await;
        for host in &hosts {
            for path in list_record_files(host) {
                if !old_paths.contains(&path) && !intact_paths.contains(&path) {
                    host.machine.get_disk().flip_bit(path, 0);
                }
            }
        }
        for host in &hosts {
            wait_for_repair(host, "replicas").await;
        }
        // The open handles must refer to the repaired inodes.
        for replica in
            (hosts.iter()).filter_map(|host| host.find_replica(get_global_shard_id(&cluster)))
        {
            let view = replica.get_store().load_view();
            let rows = view.get_live_rows().iter().collect_vec();
            view.read_payloads(&rows).await.unwrap();
        }
        finish_without_errors(&workload).await;
    });
}

#[test]
fn node_starts_with_an_unreadable_codebook_or_watermark_file() {
    for is_codebook in [false, true] {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
            workload.load_static_points(2048).await;
            wait_for_indexes(&cluster).await;
            let host = &cluster.get_host(2);
            let disk = host.machine.get_disk();
            wait_until(RECOVERY_TIMEOUT, || {
                !disk.list_files("codebooks").is_empty()
            })
            .await;
            host.machine.kill_process();
            match is_codebook {
                true => disk.make_byte_unreadable(&disk.list_files("codebooks")[0], 0),
                false => disk.flip_bit("wal-stamps", 20),
            }
            host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || host.is_ready()).await;
            finish_without_errors(&workload).await;
        });
    }
}

#[test]
fn node_with_one_hung_bulk_write_is_not_ready() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
        let host = &cluster.get_host(2);
        host.machine.get_disk().hang_next_bulk_write();
        let write = Write::Upsert(workload.allocate_write_id());
        workload.write_keys(host, &[100], write).await.unwrap();
        wait_until(Duration::from_secs(20), || !host.is_ready()).await;
    });
}

#[test]
fn scrub_verifies_the_files_that_were_due_while_the_node_was_down() {
    const SCRUB_INTERVAL: Duration = Duration::from_secs(200);
    run_seeds(async |simulation| {
        let cluster = TestCluster::start_with_options(&simulation, 1, |options| {
            options.scrub_interval = SCRUB_INTERVAL
        })
        .await;
        load_collection(&cluster, 1).await;
        sleep(Duration::from_secs(20)).await;
        let host = &cluster.get_host(0);
        host.machine.kill_process();
        corrupt_files_with_magic(host, b"LSRECORD");
        let expected_count = list_record_files(host).len();
        sleep(SCRUB_INTERVAL).await;
        let _repairs = (host.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
        host.restart_process();
        sleep(SCRUB_INTERVAL / 4).await;
        let replica = host.find_replica(get_global_shard_id(&cluster)).unwrap();
        assert_eq!(
            replica.get_store().list_suspect_files().len(),
            expected_count
        );
    });
}
