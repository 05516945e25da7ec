//! Indexing, merging, garbage collection, backpressure and cancellation.

use std::time::Duration;

use bytes::Bytes;
use liveshard_model::{Error, FieldType};
use liveshard_runtime::Failpoint;
use liveshard_simulator::{DiskOperation, run_simulation};
use tokio::time::{sleep, timeout};

use crate::{
    harness::{DIRECTORY, TestReplica, wait_for_background_work},
    workload::{
        CODEBOOKS, Workload, create_deletion, create_price_update, create_schema, create_targets,
    },
};

#[test]
fn idle_replica_is_indexed_merged_and_saved_once_its_codebook_arrives() {
    run_simulation(1, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let mut workload = Workload::new(1);
        replica
            .apply_write(workload.generate_upsert(0..200, Some(0)))
            .await;
        replica
            .context
            .get_codebook_store()
            .collect_garbage(&[].into());
        replica
            .apply_write(workload.generate_upsert(200..303, Some(1)))
            .await;
        replica.start_checkpoint().await;
        replica
            .store
            .set_index_targets(create_targets(Some(1), &[("category", FieldType::Keyword)]));
        wait_for_background_work().await;
        assert!(replica.store.load_view().get_statistics().is_indexing);

        replica
            .context
            .get_codebook_store()
            .save_codebook(CODEBOOKS[1].1.to_bytes())
            .await
            .unwrap();
        wait_for_background_work().await;
        let statistics = replica.store.load_view().get_statistics();
        assert!(!statistics.is_indexing);
        assert_eq!(
            (statistics.indexed_vector_count, statistics.segment_count),
            (606, 2)
        );

        replica.node.cut_power();
        replica.restart_node().await;
        wait_for_background_work().await;
        assert_eq!(replica.store.load_view().get_statistics(), statistics);
        let checkpoint = replica.store.get_checkpoint();
        assert!(
            checkpoint
                .get_manifest()
                .get_codebooks()
                .iter()
                .map(|file| file.hash)
                .eq([CODEBOOKS[1].0])
        );
    });
}

#[test]
fn payload_updates_keep_rows_vector_files_and_posting_files() {
    run_simulation(2, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        replica
            .store
            .set_index_targets(create_targets(Some(0), &[("price", FieldType::Integer)]));
        replica
            .apply_write(Workload::new(2).generate_upsert(0..100, Some(0)))
            .await;
        let find_vector_files = async |replica: &TestReplica| {
            replica.take_final_checkpoint().await;
            wait_for_background_work().await;
            let view = replica.store.load_view();
            let column = view.get_vector_column("").unwrap();
            let mut paths = replica.find_files(b"LSPS");
            assert!(!paths.is_empty());
            for vector in column
                .read_vectors_in_bulk(&column.sample_rows(usize::MAX, 0))
                .await
                .unwrap()
            {
                paths.extend(replica.find_files(bytemuck::cast_slice(&vector)));
            }
            (paths, Vec::from_iter(view.iterate_points(None)))
        };
        let expected = find_vector_files(&replica).await;
        let counters = ["storage.merge", "storage.index_vectors"]
            .map(|name| replica.node.get_failpoints().count_hits(name));
        for price in 0..1000 {
            replica
                .apply_write(create_price_update([price * 7 % 100], price))
                .await;
        }
        assert_eq!(find_vector_files(&replica).await, expected);
        assert_eq!(counters.each_ref().map(Failpoint::get_hit_count), [0, 0]);
        replica.check_content().await;
    });
}

#[test]
fn continuous_overwrites_keep_rows_segments_files_and_disk_usage_bounded() {
    run_simulation(3, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let mut workload = Workload::new(3);
        replica
            .apply_write(workload.generate_upsert(0..500, Some(0)))
            .await;
        let initial = replica.take_final_checkpoint().await.get_manifest().clone();
        for _ in 0..5000 {
            replica
                .apply_write(
                    workload.generate_upsert([simulation.generate_in_range(0..500)], Some(0)),
                )
                .await;
            if replica.store.is_checkpoint_due() {
                drop(replica.start_checkpoint());
            }
            assert!(replica.store.load_view().get_statistics().segment_count <= 8);
            sleep(Duration::from_millis(2)).await;
        }
        assert!(
            replica
                .store
                .get_checkpoint()
                .get_manifest()
                .get_log_index()
                > 4500
        );
        assert!(
            replica
                .store
                .load_view()
                .get_live_rows()
                .iter()
                .all(|row| row < 700)
        );
        let manifest = replica.take_final_checkpoint().await.get_manifest().clone();
        assert!(manifest.get_size_bytes() < initial.get_size_bytes() * 3 / 2);
        assert!(manifest.get_files().len() < initial.get_files().len() * 3 / 2);

        replica.apply_write(create_deletion(0..500)).await;
        assert!(
            replica
                .take_final_checkpoint()
                .await
                .get_manifest()
                .get_size_bytes()
                < initial.get_size_bytes() / 10
        );
    });
}

#[test]
fn occasional_writes_cause_checkpoints_but_do_not_accumulate_files() {
    run_simulation(4, async |simulation| {
        let mut replica = TestReplica::create_with(
            simulation.add_node("a"),
            Default::default(),
            &create_schema(),
        )
        .await;
        let mut workload = Workload::new(4);
        for id in 0..100 {
            replica
                .apply_write(workload.generate_upsert([id], Some(0)))
                .await;
            assert!(!replica.store.is_checkpoint_due());
            wait_for_background_work().await;
            assert!(replica.store.is_checkpoint_due());
            // Three logs with 9 files each, and three tables with 7.
            assert!(
                replica
                    .start_checkpoint()
                    .await
                    .get_manifest()
                    .get_files()
                    .len()
                    <= 48
            );
        }
        replica.restart_node().await;
    });
}

#[test]
fn full_disk_stalls_writes_at_the_memory_budget_and_loses_nothing() {
    run_simulation(5, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let mut workload = Workload::new(5);
        let retries = replica.node.get_failpoints().count_hits("storage.retry");
        replica
            .node
            .get_disk()
            .set_capacity(Some(replica.node.get_disk().get_used_bytes()));
        let mut id = 0;
        while timeout(
            Duration::from_secs(10),
            replica.apply_write(workload.generate_upsert([id], Some(0))),
        )
        .await
        .is_ok()
        {
            assert!(replica.store.load_view().get_record_bytes() < 65 << 10);
            id += 1;
        }
        assert!(id > 50 && retries.get_hit_count() > 10);
        replica.check_content().await;

        let checkpoint = replica.start_checkpoint();
        let disk = replica.node.get_disk().clone();
        futures::join!(
            replica.apply_write(workload.generate_upsert([id], Some(0))),
            async {
                wait_for_background_work().await;
                disk.set_capacity(None);
            }
        );
        assert_eq!(checkpoint.await.get_manifest().get_point_count(), id);
        replica.node.cut_power();
        replica.restart_node().await;
    });
}

/// Starts every kind of background job and holds it on its failpoint.
async fn hold_all_jobs(replica: &mut TestReplica, workload: &mut Workload) -> Vec<Failpoint> {
    replica
        .apply_write(workload.generate_upsert(0..200, Some(0)))
        .await;
    replica.take_final_checkpoint().await;
    let hold_job = |job| {
        replica
            .node
            .get_failpoints()
            .hold_failpoint(&format!("storage.{job}"))
    };
    let mut failpoints = vec![hold_job("manifest")];
    drop(replica.start_checkpoint());
    failpoints.extend(
        [
            "flush",
            "compaction",
            "merge",
            "index_vectors",
            "index_fields",
        ]
        .map(hold_job),
    );
    replica
        .apply_write(workload.generate_upsert((0..80).step_by(2), Some(0)))
        .await;
    replica
        .store
        .set_index_targets(create_targets(Some(1), &[("price", FieldType::Integer)]));
    for failpoint in &failpoints {
        failpoint.wait_for_hits(1).await;
    }
    failpoints
}

#[test]
fn writes_during_held_jobs_complete_and_survive_their_results() {
    run_simulation(6, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let mut workload = Workload::new(6);
        let failpoints = hold_all_jobs(&mut replica, &mut workload).await;
        replica
            .apply_write(create_price_update((0..200).step_by(5), 500))
            .await;
        replica
            .apply_write(create_deletion((0..200).step_by(3)))
            .await;
        wait_for_background_work().await;
        replica
            .apply_write(workload.generate_upsert((0..200).step_by(7), Some(1)))
            .await;
        replica.check_content().await;
        drop(failpoints);
        replica.take_final_checkpoint().await;
        assert!(!replica.store.load_view().get_statistics().is_indexing);
        replica.check_content().await;
        replica.restart_node().await;
    });
}

/// F03.
#[test]
fn closing_cancels_held_jobs_and_stops_all_disk_writes() {
    run_simulation(7, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let failpoints = hold_all_jobs(&mut replica, &mut Workload::new(7)).await;
        let checkpoint = replica.store.start_checkpoint(2, Bytes::new());
        replica.store.close_store().await;
        assert!(matches!(checkpoint.await, Err(Error::Unavailable(_))));

        let disk = replica.node.get_disk().clone();
        let get_disk_state = || {
            (
                disk.get_operation_count(DiskOperation::Write),
                disk.list_files(DIRECTORY),
            )
        };
        let expected = get_disk_state();
        drop(failpoints);
        wait_for_background_work().await;
        assert_eq!(get_disk_state(), expected);
        replica.restart_node().await;
    });
}

#[test]
fn field_index_includes_writes_made_during_its_last_batch() {
    run_simulation(8, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        replica
            .apply_write(Workload::new(8).generate_upsert(0..20, None))
            .await;
        let failpoint = replica
            .node
            .get_failpoints()
            .hold_failpoint("storage.index_fields");
        replica
            .store
            .set_index_targets(create_targets(None, &[("price", FieldType::Integer)]));
        failpoint.wait_for_hits(1).await;
        replica.apply_write(create_price_update([1], 500)).await;
        replica.apply_write(create_deletion([2])).await;
        drop(failpoint);
        wait_for_background_work().await;
        assert!(!replica.store.load_view().get_statistics().is_indexing);
        replica.check_content().await;
    });
}

#[test]
fn writes_do_not_wait_for_the_last_payload_read_of_a_field_index() {
    run_simulation(8, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        replica
            .apply_write(Workload::new(8).generate_upsert(0..20, None))
            .await;
        let failpoint = (replica.node.get_failpoints()).hold_failpoint("storage.index_fields");
        replica
            .store
            .set_index_targets(create_targets(None, &[("price", FieldType::Integer)]));
        failpoint.wait_for_hits(1).await;
        replica.apply_write(create_price_update([1], 500)).await;
        replica.start_checkpoint().await;
        replica.node.get_disk().set_latency_ms(5_000..=5_000);
        drop(failpoint);
        sleep(Duration::from_millis(100)).await;
        replica.apply_write(create_deletion([2])).await;
        assert!(replica.store.load_view().get_statistics().is_indexing);

        replica.node.get_disk().set_latency_ms(0..=1);
        wait_for_background_work().await;
        assert!(!replica.store.load_view().get_statistics().is_indexing);
        replica.check_content().await;
    });
}

#[test]
fn codebook_change_can_be_reverted_while_it_runs() {
    for delay_ms in (0..200).step_by(20) {
        run_simulation(delay_ms, async |simulation| {
            let mut replica = TestReplica::create(simulation.add_node("a")).await;
            replica
                .apply_write(Workload::new(9).generate_upsert(0..400, Some(0)))
                .await;
            replica.take_final_checkpoint().await;
            replica.node.get_disk().set_latency_ms(5..=10);
            let merge_failpoint = replica
                .node
                .get_failpoints()
                .hold_failpoint("storage.merge");
            replica
                .store
                .set_index_targets(create_targets(Some(1), &[]));
            sleep(Duration::from_millis(delay_ms)).await;
            replica
                .store
                .set_index_targets(create_targets(Some(0), &[]));
            replica.take_final_checkpoint().await;
            assert!(!replica.store.load_view().get_statistics().is_indexing);
            replica.check_content().await;
            drop(merge_failpoint);
            replica.restart_node().await;
        });
    }
}

#[test]
fn merge_planning_counts_the_buffer_that_a_running_merge_holds() {
    run_simulation(10, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let failpoint = replica
            .node
            .get_failpoints()
            .hold_failpoint("storage.merge");
        replica
            .apply_write(Workload::new(10).generate_upsert(0..100, Some(0)))
            .await;
        failpoint.wait_for_hits(1).await;
        // The scheduler plans repeatedly while all rows of a group are in its frozen buffer.
        wait_for_background_work().await;
        drop(failpoint);
        wait_for_background_work().await;
        assert_eq!(replica.store.load_view().get_statistics().segment_count, 2);
        replica.check_content().await;
    });
}

#[test]
fn checkpoint_defers_the_indexes_that_do_not_fit() {
    for stays_full in [false, true] {
        run_simulation(11, async |simulation| {
            let mut replica = TestReplica::create(simulation.add_node("a")).await;
            replica
                .apply_write(Workload::new(11).generate_upsert(0..1000, None))
                .await;
            let manifest_bytes = replica
                .take_final_checkpoint()
                .await
                .get_manifest_bytes()
                .len() as u64;
            let disk = replica.node.get_disk().clone();
            disk.set_capacity(Some(disk.get_used_bytes() + 2 * manifest_bytes));
            replica
                .store
                .set_index_targets(create_targets(Some(1), &[("price", FieldType::Integer)]));
            wait_for_background_work().await;
            replica.apply_write(create_deletion([1])).await;
            timeout(Duration::from_secs(30), replica.start_checkpoint())
                .await
                .unwrap();
            if !stays_full {
                disk.set_capacity(None);
                wait_for_background_work().await;
            }
            replica.node.cut_power();
            disk.set_capacity(None);
            replica.restart_node().await;
            let statistics = replica.store.load_view().get_statistics();
            let expected = if stays_full { (0, 0) } else { (2 * 999, 1) };
            assert_eq!(
                (
                    statistics.indexed_vector_count,
                    statistics.indexed_point_counts.len()
                ),
                expected
            );
        });
    }
}

#[test]
fn deferred_indexes_make_a_checkpoint_due_while_deletions_continue() {
    run_simulation(12, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let upsert = Workload::new(12).generate_upsert(0..100, Some(0));
        replica.apply_write(upsert).await;
        let manifest_write = (replica.node.get_failpoints()).hold_failpoint("storage.manifest");
        let retries = replica.node.get_failpoints().count_hits("storage.retry");
        let (checkpoint, disk) = (replica.start_checkpoint(), replica.node.get_disk());
        manifest_write.wait_for_hits(1).await;
        disk.set_capacity(Some(disk.get_used_bytes()));
        drop(manifest_write);
        retries.wait_for_hits(1).await;
        disk.set_capacity(None);
        checkpoint.await;
        for id in 0..3 {
            replica.apply_write(create_deletion([30 * id])).await;
            sleep(Duration::from_millis(500)).await;
        }
        assert!(replica.store.is_checkpoint_due());
    });
}

#[test]
fn batches_of_a_stratified_sample_span_the_column_and_do_not_overlap() {
    run_simulation(2, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        replica
            .apply_write(Workload::new(2).generate_upsert(0..100, Some(0)))
            .await;
        let view = replica.store.load_view();
        let column = view.get_vector_column("").unwrap();
        let mut all_rows = column.sample_rows(usize::MAX, 0);
        assert_eq!(column.sample_strata(1000, 1, 0), all_rows);
        all_rows.sort_unstable();
        let mut sampled_rows = std::collections::BTreeSet::new();
        for batch_index in 0..5 {
            let rows = column.sample_strata(10, 1, batch_index);
            let median_row = all_rows[all_rows.len() / 2];
            assert_eq!(rows.iter().filter(|&&row| row < median_row).count(), 5);
            sampled_rows.extend(rows);
        }
        assert_eq!(sampled_rows.len(), 50);
    });
}
