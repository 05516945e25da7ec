//! A sparse index has each live vector once, or leaves its row unindexed.

use std::time::Duration;

use liveshard_model::{NamedVectors, Payload, Point, PointId, SparseParams, Vector, VectorParams};
use liveshard_simulator::{SimulatedNode, run_simulation};
use liveshard_storage::{ReplicaStore, ShardWrite, StorageContext, StorageOptions};
use tokio::time::sleep;

use crate::{harness::*, workload::create_deletion};

const MEMORY_BYTES: u64 = 64 << 20;
const POINT_COUNT: usize = 200;
const MAGIC: &[u8] = b"LSSPARSE";

fn create_upsert(keys: std::ops::Range<u64>, value: f32) -> ShardWrite {
    let points = keys.map(|key| {
        let elements =
            Vec::from_iter((0..key as u32 % 30).map(|index| (index * key as u32, value)));
        Point {
            id: PointId::Integer(key),
            vectors: NamedVectors::from([(
                "terms".into(),
                Vector::from_sorted_elements(&elements),
            )]),
            payload: Payload::default(),
        }
    });
    ShardWrite::Upsert(points.map(Into::into).collect())
}

async fn create_replica(node: SimulatedNode) -> TestReplica {
    node.set_available_memory_bytes(MEMORY_BYTES);
    let params = VectorParams::from_sparse(SparseParams { has_idf: false });
    let schema = [("terms".into(), params)].into();
    TestReplica::create_with(node, StorageOptions::with_tiny_thresholds(), &schema).await
}

async fn create_saved_replica(node: SimulatedNode) -> TestReplica {
    let mut replica = create_replica(node).await;
    replica
        .apply_write(create_upsert(0..POINT_COUNT as u64, 1.0))
        .await;
    replica.take_final_checkpoint().await;
    replica
}

fn count_unindexed_rows(replica: &TestReplica) -> usize {
    let view = replica.store.load_view();
    view.get_vector_column("terms")
        .unwrap()
        .get_unindexed_rows()
        .len()
}

async fn wait_for_complete_index(replica: &TestReplica) {
    sleep(Duration::from_secs(60)).await;
    assert_eq!(count_unindexed_rows(replica), 0);
    replica.check_content().await;
}

#[test]
fn row_that_is_reused_during_its_indexing_keeps_its_new_vector() {
    run_simulation(1, async |simulation| {
        let mut replica = create_replica(simulation.add_node("a")).await;
        let failpoint =
            (replica.node.get_failpoints()).hold_failpoint("storage.index_sparse_vectors");
        replica.apply_write(create_upsert(0..100, 1.0)).await;
        failpoint.wait_for_hits(1).await;
        replica.apply_write(create_upsert(0..60, 2.0)).await;
        wait_for_background_work().await;
        replica.apply_write(create_upsert(100..160, 3.0)).await;
        let last_row = replica.store.load_view().find_row(PointId::Integer(159));
        assert!(last_row < Some(100), "row {last_row:?} is not reused");
        drop(failpoint);
        wait_for_complete_index(&replica).await;
    });
}

#[test]
fn restarts_load_files_with_obsolete_rows_and_garbage_is_collected() {
    run_simulation(2, async |simulation| {
        let mut replica = create_saved_replica(simulation.add_node("a")).await;
        for round in 0..12 {
            replica
                .apply_write(create_upsert(15 * round..15 * round + 40, round as f32))
                .await;
            sleep(Duration::from_millis(5 * round)).await;
            replica.start_checkpoint().await;
            replica.restart_node().await;
        }
        replica.apply_write(create_deletion(0..1_000)).await;
        replica.take_final_checkpoint().await;
        let view = replica.store.load_view();
        assert!(
            view.get_vector_column("terms")
                .unwrap()
                .get_sparse_index()
                .get_parts()
                .is_empty()
        );
        assert!(replica.find_files(MAGIC).is_empty());
    });
}

#[test]
fn rows_of_a_corrupt_file_are_indexed_again() {
    run_simulation(3, async |simulation| {
        let mut replica = create_saved_replica(simulation.add_node("a")).await;
        let path = replica.find_files(MAGIC).pop_first().unwrap();
        replica.node.get_disk().flip_bit(path, 40);
        replica.reopen_store().await;
        assert!((1..POINT_COUNT).contains(&count_unindexed_rows(&replica)));
        replica.check_content().await;
        wait_for_complete_index(&replica).await;
        replica.take_final_checkpoint().await;
        replica.reopen_store().await;
        assert_eq!(count_unindexed_rows(&replica), 0);
    });
}

#[test]
fn rows_stay_unindexed_until_their_postings_fit() {
    run_simulation(4, async |simulation| {
        let mut replica = create_replica(simulation.add_node("a")).await;
        replica.node.set_available_memory_bytes(MEMORY_BYTES / 4);
        replica.apply_write(create_upsert(0..5_000, 1.0)).await;
        wait_for_background_work().await;
        // A segment of a few rows needs no reservation.
        assert!(count_unindexed_rows(&replica) > 4_900);
        assert!(!replica.store.load_view().get_statistics().is_indexing);
        replica.node.set_available_memory_bytes(MEMORY_BYTES);
        wait_for_complete_index(&replica).await;
    });
}

#[test]
fn start_skips_the_files_that_do_not_fit() {
    run_simulation(5, async |simulation| {
        let mut replica = create_saved_replica(simulation.add_node("a")).await;
        let (runtime, options) = (
            replica.node.restart_process(),
            StorageOptions::with_tiny_thresholds(),
        );
        replica.context = StorageContext::open(runtime, options).await.unwrap();
        replica.node.set_available_memory_bytes(MEMORY_BYTES / 8);
        replica.store = (ReplicaStore::open(&replica.context, DIRECTORY.as_ref()).await).unwrap();
        assert!(count_unindexed_rows(&replica) > POINT_COUNT / 2);
        replica.check_content().await;
        replica.node.set_available_memory_bytes(MEMORY_BYTES);
        wait_for_complete_index(&replica).await;
    });
}
