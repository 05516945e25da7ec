//! Snapshots, backups and restores do not wait for unrelated work.

use std::time::Duration;

use liveshard_fault_tests::{Host, RECOVERY_TIMEOUT, Workload, faulty_store::Fault};
use liveshard_model::*;
use liveshard_simulator::{Simulation, run_simulation, wait_until};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

/// Far above the duration of an undisturbed operation, and below the timeout of a store's read.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(20);

async fn wait_for_codebook(fixture: &Fixture) -> ContentHash {
    let find_hash = || {
        let collection = fixture.cluster.get_collection(SOURCE);
        collection
            .codebooks
            .values()
            .next()
            .map(|codebook| codebook.hash)
    };
    wait_until(RECOVERY_TIMEOUT, || find_hash().is_some()).await;
    sleep(Duration::from_secs(30)).await;
    find_hash().unwrap()
}

async fn delete_source(fixture: &Fixture) {
    let host = fixture.cluster.get_host(0);
    let deletion = host.run_request(async |node| node.delete_collection(SOURCE, false).await);
    deletion.await.unwrap();
}

/// Both restores need a download permit, and a codebook that the node no longer has.
#[test]
fn restore_from_a_hung_store_does_not_delay_that_of_a_snapshot() {
    for available_memory_bytes in [512 << 20, 8 << 30] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start(&simulation, 1, 3000).await;
            let (cluster, host) = (&fixture.cluster, fixture.cluster.get_host(0));
            let codebook_hash = wait_for_codebook(&fixture).await;
            let backup = create_backup(host.clone()).await.unwrap();
            delete_source(&fixture).await;
            let workload = Workload::create_collection(cluster, SOURCE, SHARD_COUNT, 1).await;
            workload.load_static_points(4000).await;
            assert_ne!(wait_for_codebook(&fixture).await, codebook_hash);
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            let expected_points = fixture.read_points(SOURCE).await;
            delete_source(&fixture).await;
            let disk = host.machine.get_disk();
            wait_until(RECOVERY_TIMEOUT, || disk.list_files("codebooks").is_empty()).await;

            host.machine
                .set_available_memory_bytes(available_memory_bytes);
            let store = fixture.connect_faulty_store(&host).await;
            store.set_fault(
                Fault::HungRead,
                &format!("files/{}/{codebook_hash}", backup.name),
            );
            let options = RestoreOptions {
                is_asynchronous: true,
                ..RestoreOptions::default()
            };
            let input = RestoreInput::Backup { name: backup.name };
            (restore_scope(&host, create_scope("hung", None), input, options).await).unwrap();
            sleep(Duration::from_secs(2)).await;

            let restore = restore_target(host.clone(), snapshot.to_location());
            let result = timeout(OPERATION_TIMEOUT, restore).await;
            result
                .expect("the restore waits for the hung store")
                .unwrap();
            assert_eq!(fixture.read_points(TARGET).await, expected_points);
            assert_eq!(cluster.load_latest_map().restores.len(), 1);
        });
    }
}

async fn check_beside_throttle(simulation: Simulation, run_operation: impl AsyncFn(Host)) {
    let fixture = Fixture::start(&simulation, 1, 300).await;
    let host = fixture.cluster.get_host(0);
    (timeout(OPERATION_TIMEOUT, run_operation(host.clone())).await).unwrap();
    let operation = ClusterOperation::ThrottleTransfers {
        bytes_per_second: 100.try_into().ok(),
    };
    let request = host.run_request(async |node| node.run_operation(operation, false).await);
    request.await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let result = timeout(OPERATION_TIMEOUT, run_operation(host)).await;
    result.expect("the operation waits for the transfer throttle");
}

#[test]
fn transfer_throttle_does_not_slow_a_snapshot() {
    run_simulation(2, async |simulation| {
        let create_snapshot = async |host| drop(Snapshot::create(host, None).await.unwrap());
        check_beside_throttle(simulation, create_snapshot).await;
    });
}

#[test]
fn transfer_throttle_does_not_slow_a_backup() {
    run_simulation(3, async |simulation| {
        let create_full_backup = async |host: Host| {
            let backup =
                host.run_request(async |node| node.create_backup(SOURCE, true, false).await);
            backup.await.unwrap();
        };
        check_beside_throttle(simulation, create_full_backup).await;
    });
}
