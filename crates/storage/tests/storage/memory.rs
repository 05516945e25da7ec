//! The memory of a node does not grow with the number of its replicas or the terms of their rows.

use std::{path::Path, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use liveshard_model::{FieldType, PayloadUpdate, PointChange};
use liveshard_simulator::{SimulatedNode, run_simulation};
use liveshard_storage::{ReplicaStore, ShardWrite, StorageContext, StorageOptions, WriteOutcome};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{harness::*, workload::*};

const MEMORY_BYTES: u64 = 32 << 20;

fn create_merge(point_count: u64, values: Value) -> ShardWrite {
    let (payload, key) = (create_payload(values), None);
    let change = PointChange::UpdatePayload(PayloadUpdate::Merge { payload, key });
    create_change(0..point_count, change)
}

async fn create_stores(
    node: &SimulatedNode,
    store_count: u64,
    point_count: u64,
) -> Vec<ReplicaStore> {
    node.set_available_memory_bytes(MEMORY_BYTES);
    let context = StorageContext::open(node.get_runtime(), StorageOptions::default())
        .await
        .unwrap();
    let stores = (0..store_count).map(async |index| {
        let path = Path::new("replicas").join(index.to_string());
        let store = ReplicaStore::create(&context, &path, &create_schema(), Bytes::new())
            .await
            .unwrap();
        let upsert = Workload::new(index).generate_upsert(0..point_count, None);
        store.apply_write(1, upsert).await.unwrap();
        store
    });
    join_all(stores).await
}

/// Writes four times `MEMORY_BYTES`, to 128 replicas at once. Returns whether that completed.
async fn write_to_all_stores(node: &SimulatedNode) -> bool {
    let stores = create_stores(node, 128, 4).await;
    let write = create_merge(4, json!({"text": "x".repeat(256 << 10)}));
    let writes = stores.iter().map(async |store| {
        assert_eq!(
            store.apply_write(2, write.clone()).await,
            Ok(WriteOutcome::Applied)
        );
    });
    timeout(Duration::from_secs(60), join_all(writes))
        .await
        .is_ok()
}

/// The result includes the content of the simulated disk.
fn measure_peak_bytes(test: impl AsyncFnOnce(SimulatedNode)) -> u64 {
    let run_test = || run_simulation(1, async |simulation| test(simulation.add_node("a")).await);
    allocation_counter::measure(run_test).bytes_max
}

#[test]
fn concurrent_large_writes_wait_for_flushes_within_the_memory_of_the_node() {
    let peak_bytes = measure_peak_bytes(async |node| {
        let _failpoint = node.get_failpoints().hold_failpoint("storage.flush");
        assert!(!write_to_all_stores(&node).await);
    });
    assert!(
        (MEMORY_BYTES / 8..MEMORY_BYTES).contains(&peak_bytes),
        "{peak_bytes}"
    );
}

#[test]
fn concurrent_large_writes_complete() {
    run_simulation(1, async |simulation| {
        assert!(write_to_all_stores(&simulation.add_node("a")).await);
    });
}

#[test]
fn replicas_with_one_point_allocate_no_full_buffer_block() {
    let peak_bytes = measure_peak_bytes(async |node| drop(create_stores(&node, 500, 1).await));
    assert!(
        (1 << 20..MEMORY_BYTES).contains(&peak_bytes),
        "{peak_bytes}"
    );
}

async fn create_indexed_replica(
    node: SimulatedNode,
    options: StorageOptions,
    term_count: u64,
) -> TestReplica {
    let mut replica = TestReplica::create_with(node, options, &create_schema()).await;
    let targets = create_targets(None, &[("price", FieldType::Integer)]);
    replica.store.set_index_targets(targets);
    replica
        .apply_write(Workload::new(1).generate_upsert(0..120, None))
        .await;
    let prices = Vec::from_iter(0..term_count);
    replica
        .apply_write(create_merge(120, json!({"price": prices})))
        .await;
    replica.take_final_checkpoint().await;
    replica
}

#[test]
fn field_files_are_limited_by_their_terms_and_stay_unmerged_after_a_restart() {
    run_simulation(1, async |simulation| {
        let options = StorageOptions::with_tiny_thresholds();
        let mut replica = create_indexed_replica(simulation.add_node("a"), options, 100).await;
        let paths = replica.find_files(b"LSFIELDS");
        for path in &paths {
            assert!(
                replica
                    .node
                    .get_disk()
                    .get_file_content(path)
                    .unwrap()
                    .len()
                    < 8 << 10
            );
        }
        replica.restart_node().await;
        replica.apply_write(create_price_update([0], 7)).await;
        replica.take_final_checkpoint().await;
        assert!(paths.len() > 1 && paths.is_subset(&replica.find_files(b"LSFIELDS")));
    });
}

#[test]
fn field_file_without_a_limit_on_terms_is_loaded() {
    run_simulation(1, async |simulation| {
        let options = StorageOptions {
            max_row_file_rows: 1 << 30,
            ..StorageOptions::default()
        };
        let mut replica = create_indexed_replica(simulation.add_node("a"), options, 10_000).await;
        assert_eq!(replica.find_files(b"LSFIELDS").len(), 1);
        replica.restart_node().await;
        let view = replica.store.load_view();
        let index = view.get_field_index(&"price".parse().unwrap()).unwrap();
        assert!(
            view.get_live_rows()
                .iter()
                .all(|row| index.get_key_count(row) == 10_000)
        );
    });
}

#[test]
fn ordinary_write_does_not_wait_for_a_large_step_of_another_replica() {
    run_simulation(1, async |simulation| {
        let node = simulation.add_node("a");
        let stores = create_stores(&node, 2, 1).await;
        let write = create_merge(1, json!({"text": "x".repeat(1 << 20)}));
        stores[0].apply_write(2, write.clone()).await.unwrap();
        stores[0].start_checkpoint(2, Bytes::new()).await.unwrap();
        node.get_disk().set_latency_ms(60_000..=60_000);
        let small_write = create_merge(1, json!({"text": "x".repeat(50_000)}));
        tokio::select! {
            biased;
            _ = stores[0].apply_write(3, write) => panic!("the small write waited for the large one"),
            result = stores[1].apply_write(2, small_write) => assert!(result.is_ok()),
        }
    });
}
