//! Backups, snapshots and restores beside one faulty node.

use std::time::Duration;

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT};
use liveshard_model::*;
use liveshard_simulator::{run_simulation, wait_until};
use tokio::time::{sleep, timeout};

use crate::{
    backups::{list_backups, verify_backup},
    fixture::*,
};

/// Returns a coordinator, and the host that a capture of shard 0 prefers.
fn select_hosts(fixture: &Fixture) -> (Host, Host) {
    let hosts = fixture.cluster.list_first_shard_hosts(SOURCE);
    (hosts[0].clone(), hosts[2].clone())
}

async fn check_creation(host: &Host, is_backup: bool) {
    let creation = async {
        if is_backup {
            let backup = create_backup(host.clone()).await.unwrap();
            assert_eq!(verify_backup(host, &backup).await, Ok(Vec::new()));
            assert_eq!(list_backups(host).await, [backup]);
        } else {
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            snapshot.download_archive(host.clone()).await;
        }
    };
    timeout(Duration::from_secs(100), creation).await.unwrap();
}

#[test]
fn corrupt_replica_is_avoided_and_repaired() {
    for is_backup in [true, false] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let (coordinator, holder) = select_hosts(&fixture);
            sleep(Duration::from_secs(10)).await;
            // This makes `holder` write a checkpoint.
            Snapshot::create(coordinator.clone(), None).await.unwrap();
            let key = fixture.cluster.get_collection(SOURCE).shards[0].key;
            let disk = holder.machine.get_disk();
            let path = {
                let checkpoint = holder
                    .find_replica(key)
                    .unwrap()
                    .get_store()
                    .get_checkpoint();
                let hash = checkpoint.get_manifest().get_files()[0].hash;
                checkpoint.get_file(hash).unwrap().get_path()
            };
            disk.flip_bit(&path, 0);
            let corrupt_content = disk.get_file_content(&path);

            check_creation(&coordinator, is_backup).await;
            wait_until(RECOVERY_TIMEOUT, || {
                disk.get_file_content(&path) != corrupt_content
            })
            .await;
        });
    }
}

#[test]
fn replica_with_a_hung_disk_is_avoided() {
    for is_backup in [true, false] {
        run_simulation(2, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let (coordinator, holder) = select_hosts(&fixture);
            holder.machine.get_disk().hold_all_operations();
            check_creation(&coordinator, is_backup).await;
        });
    }
}

#[test]
fn replica_with_a_full_disk_is_avoided() {
    for is_backup in [true, false] {
        run_simulation(3, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 300).await;
            let (coordinator, holder) = select_hosts(&fixture);
            upsert_points(&coordinator, SOURCE, 0..8).await.unwrap();
            sleep(Duration::from_millis(200)).await;
            let disk = holder.machine.get_disk();
            disk.set_capacity(Some(disk.get_used_bytes() / 100));
            check_creation(&coordinator, is_backup).await;
        });
    }
}

#[test]
fn backup_outlasts_the_crash_of_an_uploading_node() {
    run_simulation(4, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 300).await;
        let (coordinator, holder) = select_hosts(&fixture);
        let failpoints = [holder
            .machine
            .get_failpoints()
            .hold_failpoint("backup.upload_file")];
        let crash = async {
            wait_for_hit(&failpoints).await;
            holder.machine.kill_process();
        };
        tokio::join!(check_creation(&coordinator, true), crash);
    });
}

#[test]
fn returning_node_aborts_no_backup_and_no_restore() {
    for seed in 0..6 {
        run_simulation(seed, async |simulation| {
            let fixture = Fixture::start(&simulation, 3, 100).await;
            let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
            let name = create_backup(host.clone()).await.unwrap().name;
            fixture.workload.load_static_points(10).await;
            let failpoints = ["backup.upload_file", "transfer.write_chunk"]
                .map(|name| fixture.hold_failpoints(name));
            let backup = cluster.spawn_task(create_backup(host.clone()));
            let id = begin_restore(&host, RestoreInput::Backup { name }).await;
            let empty_host = cluster.add_host();
            empty_host.restart_process();
            wait_until(RECOVERY_TIMEOUT, || empty_host.is_ready()).await;

            let network = simulation.get_network();
            network.isolate_nodes([&empty_host.machine]);
            let decisions = empty_host
                .machine
                .get_failpoints()
                .count_hits("restore.decide");
            sleep(Duration::from_millis(310_000 + 150 * seed)).await;
            network.heal_partitions();
            sleep(Duration::from_secs(20)).await;
            assert!(cluster.load_latest_map().restores.contains_key(&id));
            let running_name = list_backups(&host).await.pop().unwrap().name;
            drop(failpoints);
            assert_eq!(backup.await.unwrap().name, running_name);
            assert_eq!(decisions.get_hit_count(), 0);
        });
    }
}
