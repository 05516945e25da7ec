//! A corrupt record costs nothing but its own point.

use std::{path::PathBuf, time::Duration};

use liveshard_model::PointId;
use liveshard_runtime::BulkClass;
use liveshard_simulator::{Simulation, run_simulation};
use tokio::time::timeout;

use crate::{
    harness::{TestReplica, wait_for_background_work},
    workload::{Workload, create_deletion, format_marker},
};

const TIMEOUT: Duration = Duration::from_secs(300);
const CORRUPT_ID: u64 = 1;

/// Also returns the location of the payload of `CORRUPT_ID`, which is in a tail file.
async fn create_replica(simulation: &Simulation) -> (TestReplica, PathBuf, u64) {
    let mut replica = TestReplica::create(simulation.add_node("a")).await;
    (replica.apply_write(Workload::new(1).generate_padded_upsert(0..3, 100))).await;
    replica.take_final_checkpoint().await;
    let marker = format_marker(CORRUPT_ID).into_bytes();
    let path = replica.find_files(&marker).pop_first().unwrap();
    let content = replica.node.get_disk().get_file_content(&path).unwrap();
    let offset = content
        .windows(marker.len())
        .position(|window| window == marker);
    (replica, path, offset.unwrap() as u64)
}

#[test]
fn file_remains_a_suspect_across_restarts_until_it_is_verified() {
    run_simulation(1, async |simulation| {
        let (mut replica, path, offset) = create_replica(&simulation).await;
        let disk = replica.node.get_disk().clone();
        let content = disk.get_file_content(&path).unwrap();
        disk.set_capacity(Some(disk.get_used_bytes()));
        disk.flip_bit(&path, offset);
        let view = replica.store.load_view();
        let row = view.find_row(PointId::Integer(CORRUPT_ID)).unwrap();
        view.read_payloads(&[row]).await.unwrap_err();
        for _ in 0..2 {
            wait_for_background_work().await;
            replica.node.cut_power();
            replica.reopen_store().await;
            assert_eq!(replica.store.list_suspect_files().len(), 1);
        }
        let file = &replica.store.list_suspect_files()[0];
        file.restore_chunk(0, content.into()).await.unwrap();
        file.verify_content(BulkClass::Scrub).await.unwrap();
        wait_for_background_work().await;
        replica.check_directory();
    });
}

#[test]
fn read_of_a_corrupt_cached_page_uses_the_device() {
    run_simulation(2, async |simulation| {
        let (replica, path, offset) = create_replica(&simulation).await;
        replica.node.get_disk().corrupt_cached_byte(path, offset);
        replica.check_content().await;
    });
}

#[test]
fn corrupt_live_record_stops_no_checkpoint_and_no_other_compaction() {
    run_simulation(3, async |simulation| {
        let (mut replica, path, offset) = create_replica(&simulation).await;
        replica.node.get_disk().flip_bit(path, offset);
        (replica.apply_write(Workload::new(3).generate_padded_upsert(3..60, 100))).await;
        (timeout(TIMEOUT, replica.take_final_checkpoint()).await).unwrap();
        (replica.apply_write(create_deletion((30..60).step_by(2)))).await;
        replica.take_final_checkpoint().await;
        wait_for_background_work().await;
        let is_stored = |id: &u64| !replica.find_files(format_marker(*id).as_bytes()).is_empty();
        assert!((30..60).step_by(2).filter(is_stored).count() < 8);
        replica.apply_write(create_deletion([CORRUPT_ID])).await;
        replica.take_final_checkpoint().await;
        replica.reopen_store().await;
        replica.check_content().await;
    });
}

/// Each collection leaves so few records that their extent merges with that of the corrupt one.
#[test]
fn intact_files_in_the_extent_of_a_corrupt_record_are_compacted() {
    run_simulation(4, async |simulation| {
        let (mut replica, path, offset) = create_replica(&simulation).await;
        replica.node.get_disk().flip_bit(path, offset);
        let (mut workload, mut deleted_ids) = (Workload::new(4), Vec::new());
        for first_id in (100..400).step_by(30) {
            let ids = first_id..first_id + 30;
            (replica.apply_write(workload.generate_padded_upsert(ids.clone(), 100))).await;
            replica.take_final_checkpoint().await;
            let ids = ids.filter(|id| id % 15 != 0);
            replica.apply_write(create_deletion(ids.clone())).await;
            deleted_ids.extend(ids);
            wait_for_background_work().await;
        }
        replica.take_final_checkpoint().await;
        wait_for_background_work().await;
        let is_stored = |id: &u64| !replica.find_files(format_marker(*id).as_bytes()).is_empty();
        let stored_count = deleted_ids.into_iter().filter(is_stored).count();
        assert!(stored_count < 15, "{stored_count} dead records are stored");
        replica.apply_write(create_deletion([CORRUPT_ID])).await;
        replica.take_final_checkpoint().await;
        replica.reopen_store().await;
        replica.check_content().await;
    });
}
