//! Restores and uploads take none of the disk's reserve.

use std::time::Duration;

use liveshard_fault_tests::assert_error_contains;
use liveshard_model::*;
use liveshard_simulator::run_simulation;
use tokio::time::sleep;

use crate::fixture::*;

#[test]
fn import_whose_shards_fit_only_separately_is_refused() {
    for is_upload in [false, true] {
        run_simulation(1, async |simulation| {
            let fixture = Fixture::start(&simulation, 1, 10_000).await;
            let host = fixture.cluster.get_host(0);
            let backup = create_backup(host.clone()).await.unwrap();
            let snapshot = Snapshot::create(host.clone(), None).await.unwrap();
            let archive = snapshot.download_archive(host.clone()).await;
            let create_input = || match is_upload {
                true => create_upload(&archive),
                false => RestoreInput::Location(format!("{STORE_URL}/{}", backup.name)),
            };
            // The node first deletes the files that it no longer needs.
            sleep(Duration::from_secs(60)).await;
            // The reserve is 1/8 of the disk, and 3/4 of the archive fit above it.
            let disk = host.machine.get_disk();
            let usable_bytes = disk.get_used_bytes() + archive.len() as u64 * 3 / 4;
            disk.set_capacity(Some(usable_bytes * 8 / 7));
            let result = restore_target(host.clone(), create_input()).await;
            assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
            assert_error_contains(result, "above the disk's reserve");

            disk.set_capacity(None);
            restore_target(host.clone(), create_input()).await.unwrap();
            fixture
                .check_target(&fixture.read_points(SOURCE).await)
                .await;
        });
    }
}

#[test]
fn restore_completes_beside_one_full_disk_of_three() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10_000).await;
        let result = restore_beside_full_disks(&fixture, &[2]).await;
        result.expect("one full disk has aborted the restore");
        let expected_points = fixture.read_points(SOURCE).await;
        assert_eq!(fixture.read_points(TARGET).await, expected_points);
        (fixture.cluster.get_host(2).machine.get_disk()).set_capacity(None);
        fixture.check_target(&expected_points).await;
    });
}

#[test]
fn restore_is_refused_by_two_full_disks_of_three() {
    run_simulation(2, async |simulation| {
        let fixture = Fixture::start(&simulation, 3, 10_000).await;
        let result = restore_beside_full_disks(&fixture, &[1, 2]).await;
        assert!(matches!(result, Err(Error::DiskFull(_))), "{result:?}");
    });
}

/// Leaves each of `host_indexes` the space for 3/4 of the backup.
async fn restore_beside_full_disks(
    fixture: &Fixture,
    host_indexes: &[usize],
) -> Result<Option<RestoreId>> {
    let host = fixture.cluster.get_host(0);
    let backup = create_backup(host.clone()).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    for &index in host_indexes {
        let disk = fixture.cluster.get_host(index).machine.get_disk().clone();
        disk.set_capacity(Some(
            (disk.get_used_bytes() + backup.size_bytes * 3 / 4) * 8 / 7,
        ));
    }
    restore_target(host, RestoreInput::Backup { name: backup.name }).await
}
