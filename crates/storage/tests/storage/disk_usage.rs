//! Record files stay proportional to the live bytes, for any mix of record sizes.

use std::{ops::Range, path::Path, time::Duration};

use liveshard_model::{FieldType, PayloadUpdate, PointChange, TextParams, Tokenizer};
use liveshard_simulator::{Simulation, run_simulation};
use liveshard_storage::StorageOptions;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    harness::{DIRECTORY, TestReplica, wait_for_background_work},
    workload::{
        Workload, create_change, create_deletion, create_payload, create_price_update,
        create_schema, create_targets,
    },
};

const MIN_FILE_BYTES: u64 = 64 << 10;

async fn create_replica(simulation: &Simulation) -> TestReplica {
    let options = StorageOptions {
        min_record_file_bytes: MIN_FILE_BYTES,
        ..StorageOptions::default()
    };
    TestReplica::create_with(simulation.add_node("a"), options, &create_schema()).await
}

/// Returns the sizes of the files that contain `bytes`, once the background work has ended.
async fn list_final_file_sizes(replica: &TestReplica, bytes: &[u8]) -> Vec<u64> {
    replica.take_final_checkpoint().await;
    wait_for_background_work().await;
    replica.check_content().await;
    let disk = replica.node.get_disk();
    (replica.find_files(bytes).iter())
        .map(|path| disk.get_file_content(path).unwrap().len() as u64)
        .collect()
}

async fn measure_payload_bytes(replica: &TestReplica) -> u64 {
    list_final_file_sizes(replica, b"<point").await.iter().sum()
}

#[test]
fn deletions_free_the_files_of_the_tail() {
    run_simulation(1, async |simulation| {
        let mut replica = create_replica(&simulation).await;
        (replica.apply_write(Workload::new(1).generate_padded_upsert(0..50, 1000))).await;
        assert!(measure_payload_bytes(&replica).await > 50_000);
        replica.apply_write(create_deletion(10..50)).await;
        assert!(measure_payload_bytes(&replica).await < 11_000);
        replica.restart_node().await;
        replica.apply_write(create_deletion(0..10)).await;
        assert!(
            list_final_file_sizes(&replica, b"LSRECORD")
                .await
                .is_empty()
        );
        replica.restart_node().await;
    });
}

#[test]
fn deletion_of_few_large_records_frees_their_bytes() {
    run_simulation(2, async |simulation| {
        let (mut replica, mut workload) = (create_replica(&simulation).await, Workload::new(2));
        for id in (0..400).step_by(20) {
            (replica.apply_write(workload.generate_padded_upsert(id + 1..id + 20, 0))).await;
            (replica.apply_write(workload.generate_padded_upsert([id], 70_000))).await;
        }
        replica.start_checkpoint().await;
        replica.restart_node().await;
        (replica.apply_write(create_deletion((0..400).step_by(20)))).await;
        assert!(measure_payload_bytes(&replica).await < 20_000);
    });
}

#[test]
fn dead_small_records_do_not_make_large_ones_fit_in_one_file() {
    run_simulation(3, async |simulation| {
        let (mut replica, mut workload) = (create_replica(&simulation).await, Workload::new(3));
        (replica.apply_write(workload.generate_padded_upsert(0..200, 0))).await;
        for id in 200..240 {
            (replica.apply_write(workload.generate_padded_upsert([id], 20_000))).await;
            replica.apply_write(create_price_update(0..200, id)).await;
        }
        let sizes = list_final_file_sizes(&replica, b"<point").await;
        assert!(
            sizes.iter().all(|&size| size < 2 * MIN_FILE_BYTES),
            "{sizes:?}"
        );
    });
}

#[test]
fn compaction_starts_only_if_its_output_fits() {
    run_simulation(4, async |simulation| {
        let mut replica = create_replica(&simulation).await;
        (replica.apply_write(Workload::new(4).generate_padded_upsert(0..14, 10_000))).await;
        let initial_bytes = measure_payload_bytes(&replica).await;
        let disk = replica.node.get_disk().clone();
        let retries = replica.node.get_failpoints().count_hits("storage.retry");
        disk.set_capacity(Some(disk.get_used_bytes() + 8_000));
        (replica.apply_write(create_deletion((0..14).step_by(2)))).await;
        assert_eq!(measure_payload_bytes(&replica).await, initial_bytes);
        assert_eq!(retries.get_hit_count(), 0);
        disk.set_capacity(None);
        assert!(measure_payload_bytes(&replica).await < initial_bytes * 3 / 4);
    });
}

#[test]
fn light_writes_do_not_keep_the_files_of_deleted_points() {
    run_simulation(5, async |simulation| {
        let (mut replica, mut workload) = (create_replica(&simulation).await, Workload::new(5));
        (replica.apply_write(workload.generate_padded_upsert(0..100, 10_000))).await;
        let initial_bytes = measure_payload_bytes(&replica).await;
        replica
            .apply_write(create_deletion((0..100).step_by(2)))
            .await;
        for id in 100..160 {
            (replica.apply_write(workload.generate_padded_upsert([id], 0))).await;
            if replica.store.is_checkpoint_due() {
                replica.start_checkpoint().await;
            }
            sleep(Duration::from_secs(1)).await;
        }
        let used_bytes = replica.node.get_disk().get_used_bytes();
        assert!(
            used_bytes < initial_bytes * 3 / 4,
            "{used_bytes} of {initial_bytes} bytes remain"
        );
    });
}

fn create_prefix_index(replica: &TestReplica) {
    let params = TextParams {
        tokenizer: Tokenizer::Prefix,
        lowercase: true,
        min_token_length: None,
        max_token_length: None,
        analysis: None,
    };
    let targets = create_targets(None, &[("text", FieldType::Text(params))]);
    replica.store.set_index_targets(targets);
}

async fn write_texts(replica: &mut TestReplica, ids: Range<u64>) {
    for id in ids {
        let words = (0..100).map(|index| format!("{id}x{index}abcdefghijklmno"));
        let payload = create_payload(json!({"text": Vec::from_iter(words).join(" ")}));
        let change = PointChange::UpdatePayload(PayloadUpdate::Replace(payload));
        replica.apply_write(create_change([id], change)).await;
    }
}

fn count_indexed_texts(replica: &TestReplica) -> usize {
    let view = replica.store.load_view();
    let index = view.get_field_index(&"text".parse().unwrap()).unwrap();
    let rows = view.get_live_rows().iter();
    rows.filter(|&row| index.get_key_count(row) > 100).count()
}

#[test]
fn checkpoint_omits_a_saved_index_that_has_outgrown_the_disk() {
    run_simulation(6, async |simulation| {
        let mut replica = create_replica(&simulation).await;
        create_prefix_index(&replica);
        (replica.apply_write(Workload::new(6).generate_padded_upsert(0..100, 0))).await;
        replica.take_final_checkpoint().await;

        let disk = replica.node.get_disk().clone();
        disk.set_capacity(Some(disk.get_used_bytes() + 600_000));
        write_texts(&mut replica, 0..100).await;
        let checkpoint = timeout(Duration::from_secs(60), replica.start_checkpoint());
        checkpoint.await.unwrap();
        assert!(replica.context.has_space_claim());

        replica.apply_write(create_deletion(5..100)).await;
        replica.take_final_checkpoint().await;
        assert!(!replica.context.has_space_claim());
        replica.restart_node().await;
        let view = replica.store.load_view();
        assert!(view.get_field_index(&"text".parse().unwrap()).is_some());
    });
}

#[test]
fn checkpoint_keeps_its_saved_index_while_another_program_fills_the_disk() {
    run_simulation(7, async |simulation| {
        let mut replica = create_replica(&simulation).await;
        (replica.store).set_index_targets(create_targets(None, &[("price", FieldType::Integer)]));
        (replica.apply_write(Workload::new(7).generate_padded_upsert(0..100, 0))).await;
        replica.take_final_checkpoint().await;
        replica.apply_write(create_deletion([1])).await;
        let retries = replica.node.get_failpoints().count_hits("storage.retry");
        let disk = replica.node.get_disk().clone();
        disk.set_capacity(Some(disk.get_used_bytes()));
        let checkpoint = replica.start_checkpoint();
        retries.wait_for_hits(3).await;
        disk.set_capacity(None);
        checkpoint.await;
        replica.reopen_store().await;
        let view = replica.store.load_view();
        assert!(view.get_field_index(&"price".parse().unwrap()).is_some());
    });
}

/// A snapshot links the files of an index that exceeds the free space. Another program then leaves
/// too little space for the changes of that index, during two checkpoints.
async fn omit_index_beside_snapshot(simulation: &Simulation) -> TestReplica {
    let mut replica = create_replica(simulation).await;
    create_prefix_index(&replica);
    (replica.apply_write(Workload::new(8).generate_padded_upsert(0..120, 0))).await;
    write_texts(&mut replica, 0..100).await;
    replica.take_final_checkpoint().await;
    wait_for_background_work().await;
    let (disk, runtime) = (replica.node.get_disk().clone(), replica.node.get_runtime());
    let snapshot_directory = Path::new("snapshot");
    (runtime
        .get_disk()
        .create_directory(snapshot_directory)
        .await)
        .unwrap();
    for path in disk.list_files(DIRECTORY) {
        let link_path = snapshot_directory.join(path.file_name().unwrap());
        (runtime.get_disk().create_hard_link(&path, &link_path).await).unwrap();
    }

    let used_bytes = disk.get_used_bytes();
    disk.set_capacity(Some(used_bytes + used_bytes / 16));
    write_texts(&mut replica, 100..110).await;
    replica.start_checkpoint().await;
    replica.apply_write(create_deletion([1])).await;
    replica.start_checkpoint().await;
    assert!(replica.context.has_space_claim());
    disk.set_capacity(Some(used_bytes + used_bytes / 2));
    replica
}

#[test]
fn omitted_index_reuses_the_files_that_a_snapshot_keeps() {
    run_simulation(8, async |simulation| {
        let mut replica = omit_index_beside_snapshot(&simulation).await;
        wait_for_background_work().await;
        assert!(!replica.context.has_space_claim(), "the index does not fit");
        replica.restart_node().await;
        assert_eq!(count_indexed_texts(&replica), 109);
    });
}

#[test]
fn snapshot_deletion_frees_an_omitted_index_on_a_full_disk() {
    for has_unflushed_write in [false, true] {
        run_simulation(8, async move |simulation| {
            let mut replica = omit_index_beside_snapshot(&simulation).await;
            let (disk, runtime) = (replica.node.get_disk().clone(), replica.node.get_runtime());
            let initial_bytes = disk.get_used_bytes();
            disk.set_capacity(Some(initial_bytes / 2));
            for path in disk.list_files("snapshot") {
                runtime.get_disk().remove_file(&path).await.unwrap();
            }
            if has_unflushed_write {
                write_texts(&mut replica, 0..1).await;
            }
            replica.apply_write(create_deletion(5..120)).await;
            let checkpoint = timeout(Duration::from_secs(120), replica.take_final_checkpoint());
            checkpoint.await.expect("the checkpoint does not fit");
            assert!(!replica.context.has_space_claim());
            replica.restart_node().await;
            assert_eq!(count_indexed_texts(&replica), 4);
        });
    }
}

#[test]
fn checkpoint_frees_the_obsolete_rows_of_an_index_whose_rewrite_does_not_fit() {
    run_simulation(9, async |simulation| {
        let mut replica = create_replica(&simulation).await;
        create_prefix_index(&replica);
        (replica.apply_write(Workload::new(9).generate_padded_upsert(0..100, 0))).await;
        write_texts(&mut replica, 0..100).await;
        replica.take_final_checkpoint().await;
        wait_for_background_work().await;
        let disk = replica.node.get_disk().clone();
        let initial_bytes = disk.get_used_bytes();
        disk.set_capacity(Some(initial_bytes + initial_bytes / 50));
        (replica.apply_write(create_deletion((0..100).filter(|id| id % 4 != 0)))).await;
        let checkpoint = timeout(Duration::from_secs(120), replica.take_final_checkpoint());
        checkpoint.await.expect("the checkpoint does not fit");
        assert!(!replica.context.has_space_claim());
        assert!(disk.get_used_bytes() < initial_bytes / 2);
        replica.restart_node().await;
        assert_eq!(count_indexed_texts(&replica), 25);
    });
}

/// A known issue; see `journal/bugs/disk-space/omitted-index-did-not-fit-again.md`.
#[test]
#[should_panic(expected = "the index does not fit")]
fn omitted_index_reuses_the_files_of_a_snapshot_after_a_restart() {
    run_simulation(8, async |simulation| {
        let mut replica = omit_index_beside_snapshot(&simulation).await;
        replica.reopen_store().await;
        create_prefix_index(&replica);
        replica.take_final_checkpoint().await;
        assert!(!replica.context.has_space_claim(), "the index does not fit");
    });
}

#[test]
fn space_of_the_next_checkpoint_is_reserved_until_it_is_written() {
    run_simulation(9, async |simulation| {
        let mut replica = create_replica(&simulation).await;
        create_prefix_index(&replica);
        (replica.apply_write(Workload::new(9).generate_padded_upsert(0..100, 0))).await;
        replica.take_final_checkpoint().await;
        let disk = replica.node.get_disk().clone();
        let initial_bytes = disk.get_used_bytes();
        write_texts(&mut replica, 0..100).await;
        let reserved_bytes = replica.context.estimate_unsaved_bytes();
        replica.take_final_checkpoint().await;
        let written_bytes = disk.get_used_bytes() - initial_bytes;
        assert!(
            (written_bytes * 3 / 4..written_bytes * 4).contains(&reserved_bytes),
            "{reserved_bytes} bytes were reserved for {written_bytes}"
        );
        assert_eq!(replica.context.estimate_unsaved_bytes(), 0);
    });
}

#[test]
fn payload_compaction_does_not_starve_vector_compaction() {
    run_simulation(5, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let mut workload = Workload::new(5);
        replica.node.get_disk().set_sync_latency_ms(20..=20);
        for _ in 0..1000 {
            let ids = [(); 10].map(|()| simulation.generate_in_range(0..300));
            (replica.apply_write(workload.generate_padded_upsert(ids, 200))).await;
            sleep(Duration::from_millis(1)).await;
        }
        let disk = replica.node.get_disk();
        let vector_paths = &replica.find_files(b"LSRECORD") - &replica.find_files(b"<point");
        let stored_bytes: usize = (vector_paths.iter())
            .map(|path| disk.get_file_content(path).unwrap().len())
            .sum();
        let live_bytes = 300 * 2 * 16 * size_of::<f32>();
        assert!(stored_bytes < 6 * live_bytes, "{stored_bytes} bytes");
    });
}
