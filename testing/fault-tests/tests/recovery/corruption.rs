//! Each way in which corruption is found leads to its repair.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use itertools::Itertools;
use liveshard_fault_tests::RECOVERY_TIMEOUT;
use liveshard_history::Write;
use liveshard_model::{
    CollectionStatus, ContentHash, OperatorService, Service, ShardHealth, ShardId, ShardOperation,
};
use liveshard_simulator::wait_until;
use tokio::time::sleep;

use super::*;

const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// Returns once all points are in files.
pub async fn start_cluster(
    simulation: &Simulation,
    replication_factor: u32,
    scrub_interval: Duration,
) -> (TestCluster, Workload) {
    let cluster = TestCluster::start_with_options(simulation, 3, |options| {
        options.scrub_interval = scrub_interval
    })
    .await;
    let workload = load_collection(&cluster, replication_factor).await;
    sleep(Duration::from_secs(8)).await;
    (cluster, workload)
}

/// Returns the content-named files whose content matches their name, or those where it does not.
pub fn list_files(host: &Host, directory: &str, is_intact: bool) -> Vec<PathBuf> {
    let disk = host.machine.get_disk();
    let mut paths = disk.list_files(directory);
    paths.retain(|path| {
        let actual = ContentHash::from_content(&disk.get_file_content(path).unwrap());
        let expected = path.file_name().unwrap().to_str().unwrap().parse();
        expected.is_ok_and(|expected: ContentHash| (actual == expected) == is_intact)
    });
    paths
}

pub fn has_magic(host: &Host, path: &Path, magic: &[u8]) -> bool {
    let content = host.machine.get_disk().get_file_content(path).unwrap();
    content.windows(magic.len()).any(|window| window == magic)
}

pub fn corrupt_files_with_magic(host: &Host, magic: &[u8]) {
    let mut paths = host.machine.get_disk().list_files("replicas");
    paths.retain(|path| has_magic(host, path, magic));
    assert!(!paths.is_empty());
    for path in paths {
        host.machine.get_disk().flip_bit(path, 20);
    }
}

pub async fn get_shard_health(host: &Host) -> ShardHealth {
    let overview = host.run_request(|node| async move { node.get_overview().await });
    overview.await.unwrap().shards[0].health
}

pub async fn wait_for_indexes(cluster: &TestCluster) {
    cluster
        .retry_request(|node| async move {
            match node.get_collection_info(NAME).await?.status {
                CollectionStatus::Green => Ok(()),
                status => Err(liveshard_model::Error::Unavailable(format!("{status:?}"))),
            }
        })
        .await;
}

fn corrupt_all_files(host: &Host, directory: &str) {
    let paths = list_files(host, directory, true);
    assert!(!paths.is_empty());
    for path in paths {
        host.machine.get_disk().flip_bit(path, 0);
    }
}

pub async fn wait_for_repair(host: &Host, directory: &str) {
    wait_until(RECOVERY_TIMEOUT, || {
        list_files(host, directory, false).is_empty()
    })
    .await;
}

async fn transfer_first_replica(cluster: &TestCluster, is_move: bool) {
    let node_ids = cluster.get_collection(NAME).shards[0].list_node_ids();
    let hosts = cluster.list_hosts();
    let to_node_id = hosts
        .iter()
        .map(Host::get_node_id)
        .find(|id| !node_ids.contains(id))
        .unwrap();
    let from_node_id = node_ids[0];
    let operation = match is_move {
        true => ShardOperation::Move {
            from_node_id,
            to_node_id,
        },
        false => ShardOperation::Replicate {
            from_node_id,
            to_node_id,
        },
    };
    cluster
        .retry_request(|node| async move { node.change_shard(NAME, ShardId(0), operation).await })
        .await;
}

#[test]
fn scrub_repairs_all_files_of_an_idle_leader() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, SCRUB_INTERVAL).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        corrupt_all_files(host, "replicas");
        sleep(SCRUB_INTERVAL * 3 / 2).await;
        assert!(list_files(host, "replicas", false).is_empty());
        finish_without_errors(&workload).await;
    });
}

#[test]
fn scrub_repairs_a_file_that_has_another_corrupt_chunk_on_each_replica() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 2, SCRUB_INTERVAL).await;
        let hosts = cluster.list_first_shard_hosts(NAME);
        let find_replica = |host: &Host| host.find_replica(get_global_shard_id(&cluster)).unwrap();
        let replicas = hosts.iter().map(find_replica).collect_vec();
        let [first, second] = [0, 1].map(|index| replicas[index].get_store().get_checkpoint());
        let mut files = first.get_manifest().get_files().iter();
        let file = files
            .find(|file| file.get_chunk_count() > 1 && second.get_file(file.hash).is_some())
            .unwrap();
        for (index, checkpoint) in [&first, &second].into_iter().enumerate() {
            let path = checkpoint.get_file(file.hash).unwrap().get_path();
            hosts[index]
                .machine
                .get_disk()
                .flip_bit(path, file.get_chunk_range(index).start);
        }
        for (host, replica) in hosts.iter().zip(&replicas) {
            wait_for_repair(host, "replicas").await;
            assert!(!replica.get_group().get_status().is_stopped);
        }
        finish_without_errors(&workload).await;
    });
}

#[test]
fn checkpoint_replaces_corrupt_files_that_no_other_replica_has() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::from_millis(100)).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        let installs = host.machine.get_failpoints().count_hits("transfer.commit");
        workload.start_clients(3);
        // Replicas take checkpoints at different indexes, so their newest files differ.
        for _ in 0..10 {
            sleep(Duration::from_secs(1)).await;
            for path in list_files(host, "replicas", true) {
                host.machine.get_disk().flip_bit(path, 0);
            }
        }
        wait_for_repair(host, "replicas").await;
        assert!(installs.get_hit_count() > 0);
        finish_without_errors(&workload).await;
    });
}

#[test]
fn failed_read_starts_a_repair_and_is_hidden_from_the_client() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
        let host = &cluster.get_host(0);
        let repairs = host
            .machine
            .get_failpoints()
            .count_hits("transfer.restore_chunk");
        corrupt_all_files(host, "replicas");
        for _ in 0..30 {
            workload
                .retrieve_keys(host, &STATIC_KEYS.collect_vec())
                .await
                .unwrap();
        }
        wait_until(RECOVERY_TIMEOUT, || repairs.get_hit_count() > 0).await;
        finish_without_errors(&workload).await;
    });
}

#[test]
fn apply_loop_waits_for_the_repair_while_another_leader_acknowledges() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        let repairs = host
            .machine
            .get_failpoints()
            .hold_failpoint("transfer.restore_chunk");
        corrupt_all_files(host, "replicas");
        let update = Write::Update(workload.allocate_write_id());
        workload
            .write_keys(host, &[FIRST_STATIC_KEY], update)
            .await
            .unwrap();
        assert_eq!(repairs.get_hit_count(), 1);
        drop(repairs);
        finish_without_errors(&workload).await;
        assert!(host.is_ready());
    });
}

#[test]
fn compaction_of_a_corrupt_file_ends_after_the_repair() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
        let host = &cluster.get_host(0);
        let retries = host.machine.get_failpoints().count_hits("storage.retry");
        corrupt_all_files(host, "replicas");
        let keys = STATIC_KEYS.skip(1).step_by(2).collect_vec();
        workload
            .write_keys(host, &keys, Write::Delete)
            .await
            .unwrap();
        sleep(Duration::from_secs(20)).await;
        let retry_count = retries.get_hit_count();
        assert!(retry_count > 0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(retries.get_hit_count(), retry_count);
        finish_without_errors(&workload).await;
    });
}

#[test]
fn transfer_source_repairs_the_chunks_that_it_cannot_serve() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 2, Duration::ZERO).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        let repairs = host
            .machine
            .get_failpoints()
            .count_hits("transfer.restore_chunk");
        corrupt_all_files(host, "replicas");
        transfer_first_replica(&cluster, false).await;
        wait_until(RECOVERY_TIMEOUT, || repairs.get_hit_count() > 0).await;
        finish_without_errors(&workload).await;
    });
}

#[test]
fn replica_that_cannot_be_opened_is_reinstalled() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, Duration::ZERO).await;
        let host = &cluster.get_host(0);
        corrupt_all_files(host, "replicas");
        host.restart_process();
        wait_for_repair(host, "replicas").await;
        finish_without_errors(&workload).await;
    });
}

#[test]
fn corrupt_only_copy_survives_scrubs_moves_and_restarts() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 1, SCRUB_INTERVAL).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        corrupt_all_files(host, "replicas");
        // Only the files with vectors and payloads cannot be rewritten from memory.
        let mut corrupt_paths = list_files(host, "replicas", false);
        corrupt_paths.retain(|path| has_magic(host, path, b"LSRECORD"));
        transfer_first_replica(&cluster, true).await;
        sleep(2 * SCRUB_INTERVAL).await;
        cluster.wait_for_convergence().await;
        assert_error_contains(
            workload.retrieve_keys(host, &[FIRST_STATIC_KEY]).await,
            "checksum",
        );
        workload
            .retrieve_keys(host, &[FIRST_STATIC_KEY + 1])
            .await
            .unwrap();
        host.restart_process();
        sleep(2 * SCRUB_INTERVAL).await;
        assert_eq!(list_files(host, "replicas", false), corrupt_paths);
    });
}

#[test]
fn scrub_rewrites_the_manifest_and_the_point_files_of_an_only_copy() {
    for magic in [b"LSMANIFE", b"LSPOINTS"] {
        run_seeds(async |simulation| {
            let (cluster, workload) = start_cluster(&simulation, 1, SCRUB_INTERVAL).await;
            let host = &cluster.list_first_shard_hosts(NAME)[0];
            corrupt_files_with_magic(host, magic);
            sleep(SCRUB_INTERVAL * 3 / 2).await;
            host.restart_process();
            finish_without_errors(&workload).await;
        });
    }
}

#[test]
fn scrub_repairs_files_that_no_checkpoint_lists_yet() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 3, SCRUB_INTERVAL).await;
        let host = &cluster.list_first_shard_hosts(NAME)[1];
        let old_paths = list_files(host, "replicas", true);
        let failpoints = host.machine.get_failpoints();
        let manifests = failpoints.hold_failpoint("storage.manifest");
        let repairs = failpoints.count_hits("transfer.restore_chunk");
        workload.load_static_points(STATIC_POINT_COUNT).await;
        sleep(Duration::from_secs(5)).await;
        for path in list_files(host, "replicas", true) {
            if !old_paths.contains(&path) && has_magic(host, &path, b"LSRECORD") {
                host.machine.get_disk().flip_bit(path, 0);
            }
        }
        wait_until(SCRUB_INTERVAL * 3 / 2, || repairs.get_hit_count() > 0).await;
        drop(manifests);
        wait_for_repair(host, "replicas").await;
        finish_without_errors(&workload).await;
    });
}

#[test]
fn corrupt_vector_index_of_an_only_copy_is_recomputed() {
    run_seeds(async |simulation| {
        let (cluster, workload) = start_cluster(&simulation, 1, Duration::ZERO).await;
        let host = &cluster.list_first_shard_hosts(NAME)[0];
        workload.load_static_points(2048).await;
        wait_for_indexes(&cluster).await;
        sleep(Duration::from_secs(8)).await;
        corrupt_files_with_magic(host, b"LSPS");
        host.restart_process();
        wait_for_indexes(&cluster).await;
        wait_for_repair(host, "replicas").await;
        assert_eq!(workload.search_neighbors(host, 10).await.unwrap().len(), 10);
        finish_without_errors(&workload).await;
    });
}

#[test]
fn replica_that_cannot_be_opened_lowers_the_health_of_its_shard() {
    for (replication_factor, expected) in
        [(1, ShardHealth::Unavailable), (3, ShardHealth::Degraded)]
    {
        run_seeds(async |simulation| {
            let (cluster, _) = start_cluster(&simulation, replication_factor, Duration::ZERO).await;
            let host = &cluster.list_first_shard_hosts(NAME)[0];
            assert_eq!(get_shard_health(host).await, ShardHealth::Healthy);
            let _installs =
                (host.machine.get_failpoints()).hold_failpoint("transfer.fetch_manifest");
            corrupt_files_with_magic(host, b"LSPOINTS");
            host.restart_process();
            sleep(Duration::from_secs(3)).await;
            for host in cluster.list_hosts() {
                assert_eq!(get_shard_health(&host).await, expected);
            }
        });
    }
}
