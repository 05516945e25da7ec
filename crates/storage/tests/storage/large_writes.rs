//! Writes that take many steps.

use std::{pin::pin, time::Duration};

use liveshard_model::{Error, Payload, PayloadUpdate, PointChange, PointId, limits};
use liveshard_simulator::run_simulation;
use liveshard_storage::{ShardWrite, StorageOptions, WriteOutcome};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::{harness::*, workload::*};

const POINT_COUNT: u64 = 500;

fn create_merge(values: Value, key: Option<&str>) -> PointChange {
    PointChange::UpdatePayload(PayloadUpdate::Merge {
        payload: Payload::from_object(values.as_object().unwrap()),
        key: key.map(|key| key.parse().unwrap()),
    })
}

/// Its result is over 30 times the memtable budget.
fn create_large_write(ids: impl IntoIterator<Item = u64>) -> ShardWrite {
    create_change(ids, create_merge(json!({"text": "x".repeat(4000)}), None))
}

#[test]
fn large_write_stays_within_the_memtable_budget_and_is_invisible_until_it_ends() {
    run_simulation(1, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let upsert = Workload::new(1).generate_upsert(0..POINT_COUNT, Some(0));
        replica.apply_write(upsert).await;
        replica.take_final_checkpoint().await;

        let failpoint = replica
            .node
            .get_failpoints()
            .hold_failpoint("storage.flush");
        {
            let mut write = pin!(
                replica
                    .store
                    .apply_write(2, create_large_write(0..POINT_COUNT))
            );
            assert!(timeout(Duration::from_secs(60), &mut write).await.is_err());
            let budget_bytes = StorageOptions::with_tiny_thresholds().memtable_budget_bytes;
            let unflushed_bytes = replica.context.get_unflushed_bytes();
            assert!((budget_bytes..budget_bytes * 3 / 2).contains(&unflushed_bytes));
        }
        // Flushes and compactions now run on the partial write.
        drop(failpoint);
        sleep(Duration::from_secs(60)).await;
        replica.check_content().await;

        replica.restart_node().await;
        replica.check_content().await;
        replica
            .apply_write(create_large_write(0..POINT_COUNT))
            .await;
        replica.check_content().await;
    });
}

#[test]
fn failure_in_the_last_step_changes_nothing() {
    run_simulation(1, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        let upsert = Workload::new(1).generate_upsert(0..POINT_COUNT, Some(0));
        replica.apply_write(upsert).await;
        replica
            .apply_write(create_large_write((0..POINT_COUNT + 2).rev()))
            .await;
        replica.check_content().await;
    });
}

#[test]
fn change_of_versions_skips_modified_and_deleted_points() {
    run_simulation(1, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        replica
            .apply_write(Workload::new(1).generate_upsert(0..4, None))
            .await;
        replica.apply_write(create_price_update([1], 7)).await;
        replica.apply_write(create_deletion([2])).await;
        let write = ShardWrite::ChangeVersions {
            points: (0..4).map(|id| (PointId::Integer(id), 1)).collect(),
            read_index: 1,
            change: PointChange::Delete,
        };
        replica.apply_write(write).await;
        let view = replica.store.load_view();
        assert!(
            view.iterate_points(None)
                .map(|(id, _)| id)
                .eq([PointId::Integer(1)])
        );
    });
}

#[test]
fn value_limit_applies_only_to_entries_that_request_it() {
    run_simulation(1, async |simulation| {
        let (node, options) = (simulation.add_node("a"), StorageOptions::default());
        let mut replica = TestReplica::create_with(node, options, &create_schema()).await;
        replica
            .apply_write(Workload::new(1).generate_upsert([0], None))
            .await;
        let values = json!({"a": vec![0; limits::MERGED_PAYLOAD_VALUE_COUNT.max.isqrt()]});
        replica
            .apply_write(create_change([0], create_merge(values.clone(), None)))
            .await;
        let write = create_change([0], create_merge(values, Some("a[]")));
        let limited_write = ShardWrite::WithValueLimit(write.clone().into());
        let outcome = replica.store.apply_write(3, limited_write).await;
        assert!(matches!(
            outcome,
            Ok(WriteOutcome::Rejected(Error::OutOfRange(_)))
        ));
        assert_eq!(
            replica.store.apply_write(4, write).await,
            Ok(WriteOutcome::Applied)
        );
    });
}
