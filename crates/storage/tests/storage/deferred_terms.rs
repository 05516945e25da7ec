//! A row whose terms do not fit in memory is stored without them, and indexed once they do.

use std::time::Duration;

use liveshard_model::{FieldType, PayloadUpdate, PointChange};
use liveshard_payload_index::FieldIndex;
use liveshard_simulator::{SimulatedNode, run_simulation};
use liveshard_storage::{ReplicaStore, ShardWrite, StorageContext, StorageOptions};
use serde_json::json;
use tokio::time::sleep;

use crate::{harness::*, workload::*};

const MEMORY_BYTES: u64 = 64 << 20;
const POINT_COUNT: u64 = 10;
const TERM_COUNT: u64 = 1_000;
/// Longer than the delay between two conversions.
const CONVERSION_TIMEOUT: Duration = Duration::from_secs(60);

fn create_update(first_price: u64, term_count: u64) -> ShardWrite {
    let prices = Vec::from_iter(first_price..first_price + term_count);
    let update = PayloadUpdate::Replace(create_payload(json!({"price": prices})));
    create_change(0..POINT_COUNT, PointChange::UpdatePayload(update))
}

async fn create_replica(node: SimulatedNode) -> TestReplica {
    node.set_available_memory_bytes(MEMORY_BYTES);
    let mut replica = TestReplica::create(node).await;
    (replica.apply_write(Workload::new(1).generate_upsert(0..POINT_COUNT, None))).await;
    replica
}

async fn create_index(replica: &TestReplica) {
    (replica.store).set_index_targets(create_targets(None, &[("price", FieldType::Integer)]));
    wait_for_background_work().await;
}

fn load_index(replica: &TestReplica) -> FieldIndex {
    let view = replica.store.load_view();
    (view.get_field_index(&"price".parse().unwrap()).unwrap()).clone()
}

fn check_deferral(replica: &TestReplica) {
    let index = load_index(replica);
    assert_eq!(index.get_outdated_rows().len() as u64, POINT_COUNT);
    assert_eq!(index.get_row_count() as u64, POINT_COUNT);
    assert!((index.get_outdated_rows().iter()).all(|row| index.get_key_count(row) == 0));
}

async fn check_conversion(replica: &TestReplica) {
    replica.node.set_available_memory_bytes(MEMORY_BYTES);
    sleep(CONVERSION_TIMEOUT).await;
    assert!(load_index(replica).get_outdated_rows().is_empty());
    replica.check_content().await;
}

#[test]
fn write_and_index_build_defer_terms_until_they_fit() {
    for is_index_first in [true, false] {
        run_simulation(1, async |simulation| {
            let mut replica = create_replica(simulation.add_node("a")).await;
            if is_index_first {
                create_index(&replica).await;
            }
            replica.node.set_available_memory_bytes(MEMORY_BYTES / 4);
            replica.apply_write(create_update(0, TERM_COUNT)).await;
            create_index(&replica).await;
            check_deferral(&replica);
            assert!(!replica.store.load_view().get_statistics().is_indexing);
            check_conversion(&replica).await;
        });
    }
}

#[test]
fn rows_with_few_terms_are_indexed_without_memory() {
    run_simulation(1, async |simulation| {
        let mut replica = create_replica(simulation.add_node("a")).await;
        create_index(&replica).await;
        replica.node.set_available_memory_bytes(0);
        replica.apply_write(create_update(0, 32)).await;
        assert!(load_index(&replica).get_outdated_rows().is_empty());
    });
}

/// `available_bytes` is the memory after the node's start, before it loads the replica.
async fn reopen_store(replica: &mut TestReplica, available_bytes: u64) {
    replica.node.set_available_memory_bytes(MEMORY_BYTES);
    let runtime = replica.node.restart_process();
    let options = StorageOptions::with_tiny_thresholds();
    replica.context = StorageContext::open(runtime, options).await.unwrap();
    replica.node.set_available_memory_bytes(available_bytes);
    replica.store = (ReplicaStore::open(&replica.context, DIRECTORY.as_ref()).await).unwrap();
}

#[test]
fn start_defers_the_stored_terms_that_do_not_fit() {
    run_simulation(1, async |simulation| {
        let mut replica = create_replica(simulation.add_node("a")).await;
        create_index(&replica).await;
        replica.apply_write(create_update(0, TERM_COUNT)).await;
        replica.take_final_checkpoint().await;
        reopen_store(&mut replica, MEMORY_BYTES / 4).await;
        assert!(load_index(&replica).get_outdated_rows().is_empty());
        reopen_store(&mut replica, MEMORY_BYTES / 8).await;
        check_deferral(&replica);
        check_conversion(&replica).await;
    });
}

async fn reopen_with_deferred_rows(node: SimulatedNode) -> TestReplica {
    let mut replica = create_replica(node).await;
    create_index(&replica).await;
    replica.node.set_available_memory_bytes(0);
    replica.apply_write(create_update(0, TERM_COUNT)).await;
    replica.take_final_checkpoint().await;
    reopen_store(&mut replica, MEMORY_BYTES).await;
    replica
}

#[test]
fn deferred_rows_are_indexed_after_a_restart() {
    run_simulation(1, async |simulation| {
        let replica = reopen_with_deferred_rows(simulation.add_node("a")).await;
        check_deferral(&replica);
        check_conversion(&replica).await;
    });
}

#[test]
fn conversion_keeps_concurrent_writes() {
    run_simulation(1, async |simulation| {
        let mut replica = reopen_with_deferred_rows(simulation.add_node("a")).await;
        let failpoint = (replica.node.get_failpoints()).hold_failpoint("storage.convert_fields");
        failpoint.wait_for_hits(1).await;
        check_deferral(&replica);
        assert!(replica.store.load_view().get_statistics().is_indexing);
        (replica.apply_write(create_price_update((0..POINT_COUNT).step_by(5), 500))).await;
        (replica.apply_write(create_deletion((0..POINT_COUNT).step_by(3)))).await;
        drop(failpoint);
        check_conversion(&replica).await;
        assert!(!replica.store.load_view().get_statistics().is_indexing);
    });
}

#[test]
fn conversion_skips_a_row_that_a_write_has_deferred_again() {
    run_simulation(1, async |simulation| {
        let mut replica = create_replica(simulation.add_node("a")).await;
        create_index(&replica).await;
        let failpoint = (replica.node.get_failpoints()).hold_failpoint("storage.convert_fields");
        replica.node.set_available_memory_bytes(0);
        replica.apply_write(create_update(0, TERM_COUNT)).await;
        failpoint.wait_for_hits(1).await;
        drop(failpoint);
        sleep(Duration::from_secs(1)).await;

        let failpoint = (replica.node.get_failpoints()).hold_failpoint("storage.convert_fields");
        replica.node.set_available_memory_bytes(MEMORY_BYTES);
        sleep(CONVERSION_TIMEOUT).await;
        failpoint.wait_for_hits(1).await;
        replica.node.set_available_memory_bytes(0);
        (replica.apply_write(create_update(TERM_COUNT, TERM_COUNT))).await;
        check_deferral(&replica);
        drop(failpoint);
        check_conversion(&replica).await;
    });
}
