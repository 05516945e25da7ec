//! Random writes, index changes, checkpoints, full disks and crashes.

use std::time::Duration;

use liveshard_model::{ClusterVersion, PayloadUpdate, PointChange};
use liveshard_simulator::{Simulation, run_simulation};
use liveshard_storage::{StorageOptions, WriteOutcome};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    harness::{TestReplica, wait_for_background_work},
    workload::{Workload, create_change, create_payload, create_schema},
};

/// `STORAGE_SEED_COUNT` overrides `default_count` for longer runs.
fn get_seeds(default_count: u64) -> impl Iterator<Item = u64> {
    0..std::env::var("STORAGE_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

/// Lets background work advance by a random amount, and sometimes checkpoints or crashes.
async fn inject_random_event(simulation: &Simulation, replica: &mut TestReplica) {
    if replica.store.is_checkpoint_due() || simulation.generate_bool(0.05) {
        drop(replica.start_checkpoint());
    }
    let max_delay_ms = if simulation.generate_bool(0.03) {
        1000
    } else {
        8
    };
    sleep(Duration::from_millis(
        simulation.generate_in_range(0..max_delay_ms),
    ))
    .await;
    for _ in 0..simulation.generate_in_range(0..20) {
        tokio::task::yield_now().await;
    }
    let mut crash_probability = 0.02;
    while simulation.generate_bool(crash_probability) {
        if simulation.generate_bool(0.7) {
            replica.node.cut_power();
        }
        replica.restart_node().await;
        crash_probability = 0.3;
    }
}

#[test]
fn random_history_with_crashes_matches_reference() {
    run_random_histories(ClusterVersion::MINIMUM);
}

/// A restarted node saves manifests of the lowest version until the next write.
#[test]
fn random_history_with_implied_obsolete_rows_matches_reference() {
    run_random_histories(ClusterVersion::V4);
}

fn run_random_histories(version: ClusterVersion) {
    for seed in get_seeds(40) {
        run_simulation(seed, async |simulation| {
            let node = simulation.add_node("a");
            node.get_disk().set_latency_ms(0..=seed % 2);
            let options = StorageOptions {
                memtable_budget_bytes: 1 << simulation.generate_in_range(10..18),
                ..StorageOptions::with_tiny_thresholds()
            };
            let mut replica =
                TestReplica::create_with(node.clone(), options, &create_schema()).await;
            let mut workload = Workload::new(seed);
            let id_count = [6, 100, 1000][seed as usize % 3];
            for _ in 0..400 {
                node.get_runtime().raise_cluster_version(version);
                replica.apply_write(workload.generate_write(id_count)).await;
                if simulation.generate_bool(0.06) {
                    replica.store.set_index_targets(workload.generate_targets());
                }
                if simulation.generate_bool(0.02) {
                    let free_bytes = simulation.generate_in_range(0..20_000);
                    node.get_disk()
                        .set_capacity(Some(node.get_disk().get_used_bytes() + free_bytes));
                    drop(replica.start_checkpoint());
                    sleep(Duration::from_millis(150)).await;
                    node.get_disk().set_capacity(None);
                }
                inject_random_event(&simulation, &mut replica).await;
                if simulation.generate_bool(0.03) {
                    replica.check_content().await;
                }
            }
            replica.take_final_checkpoint().await;
            wait_for_background_work().await;
            assert!(!replica.store.load_view().get_statistics().is_indexing);
            replica.check_content().await;
            replica.check_directory();
            node.cut_power();
            replica.restart_node().await;
        });
    }
}

#[test]
fn replicas_with_different_checkpoints_and_crashes_converge_on_record_files() {
    for seed in get_seeds(6) {
        run_simulation(seed, async |simulation| {
            let mut stable_replica = TestReplica::create(simulation.add_node("a")).await;
            let mut crashing_replica = TestReplica::create(simulation.add_node("b")).await;
            let mut workload = Workload::new(seed);
            for _ in 0..600 {
                let write = workload.generate_write(400);
                stable_replica.apply_write(write.clone()).await;
                crashing_replica.apply_write(write).await;
                inject_random_event(&simulation, &mut crashing_replica).await;
            }
            crashing_replica.take_final_checkpoint().await;

            // Without a checkpoint, a replica writes only complete extents.
            let extent_files = stable_replica.find_files(b"LSRECORD");
            assert!(extent_files.len() > 30);
            assert!(extent_files.is_subset(&crashing_replica.find_files(b"LSRECORD")));
        });
    }
}

#[test]
fn power_loss_at_each_step_of_a_checkpoint_leaves_a_complete_state() {
    const SEEDS_PER_STEP: u64 = 24;
    for seed in 0.. {
        let was_complete = run_simulation(seed, async |simulation| {
            let mut replica = TestReplica::create(simulation.add_node("a")).await;
            let mut workload = Workload::new(0);
            replica.node.get_disk().set_sync_latency_ms(0..=0);
            replica
                .apply_write(workload.generate_upsert(0..8, Some(0)))
                .await;
            replica.start_checkpoint().await;
            replica
                .apply_write(workload.generate_upsert(4..14, Some(0)))
                .await;
            drop(replica.start_checkpoint());
            for _ in 0..seed / SEEDS_PER_STEP {
                tokio::task::yield_now().await;
            }
            let was_complete = replica
                .store
                .get_checkpoint()
                .get_manifest()
                .get_log_index()
                == 2;
            if seed % 4 == 0 {
                replica.restart_node().await;
            }
            replica.node.cut_power();
            replica.restart_node().await;
            was_complete
        });
        assert!(seed < 2500 * SEEDS_PER_STEP, "checkpoint did not complete");
        if was_complete {
            assert!(seed > 25 * SEEDS_PER_STEP);
            return;
        }
    }
}

#[test]
fn update_that_exceeds_the_payload_limit_changes_no_point() {
    run_simulation(0, async |simulation| {
        let mut replica = TestReplica::create(simulation.add_node("a")).await;
        replica
            .apply_write(Workload::new(0).generate_upsert(0..2, None))
            .await;
        let array = PayloadUpdate::Replace(create_payload(json!({"a": vec![json!({}); 10_000]})));
        replica
            .apply_write(create_change([1], PointChange::UpdatePayload(array)))
            .await;
        let update = PayloadUpdate::Merge {
            payload: create_payload(json!({"b": "x".repeat(100_000)})),
            key: Some("a[]".parse().unwrap()),
        };
        let outcome = replica
            .store
            .apply_write(3, create_change(0..2, PointChange::UpdatePayload(update)))
            .await;
        assert!(matches!(outcome, Ok(WriteOutcome::Rejected(_))));
        replica.store.publish_view();
        replica.check_content().await;
    });
}
