//! Fixed seeds of the random fault test. The `liveshard-fault-tests` binary runs any others.

use std::collections::BTreeSet;

use liveshard_fault_tests::{CoveredPath, FIRST_COMBINED_SEED, run_random_faults};
use strum::VariantArray;

const SEEDS_PER_TEST: u64 = 25;
const MIN_COMBINED_SEED_COUNT: u64 = 16;
/// The rarest path is reached by about a tenth of the seeds.
const MAX_COMBINED_SEED_COUNT: u64 = 80;

fn run_seed_batch(batch_index: u64) {
    let seeds = batch_index * SEEDS_PER_TEST..(batch_index + 1) * SEEDS_PER_TEST;
    let summaries = seeds.map(run_random_faults);
    let request_count: u64 = summaries
        .map(|summary| summary.read_count.min(summary.write_count))
        .sum();
    assert!(
        request_count > 50 * SEEDS_PER_TEST,
        "only {request_count} reads or writes succeeded"
    );
}

#[test]
fn guarantees_hold_for_seed_batch_0() {
    run_seed_batch(0);
}

#[test]
fn guarantees_hold_for_seed_batch_1() {
    run_seed_batch(1);
}

#[test]
fn guarantees_hold_for_seed_batch_2() {
    run_seed_batch(2);
}

#[test]
fn same_seed_gives_same_trace() {
    let run_seeds = || (100..108).map(run_random_faults).collect::<Vec<_>>();
    let summaries = run_seeds();
    assert_eq!(summaries, run_seeds());
    assert_ne!(summaries[0].trace_hash, summaries[1].trace_hash);
}

#[test]
fn guarantees_hold_during_index_changes_and_restores() {
    run_seed_batch(40);
}

#[test]
fn guarantees_hold_during_changes_of_vector_names() {
    for seed in (2003..).step_by(5).take(SEEDS_PER_TEST as usize) {
        run_random_faults(seed);
    }
}

#[test]
fn guarantees_hold_during_splits() {
    for seed in 100_000..100_008 {
        run_random_faults(seed);
    }
}

#[test]
fn guarantees_hold_during_write_floods() {
    for seed in (3004..3054).step_by(5) {
        run_random_faults(seed);
    }
}

#[test]
fn training_load_completes_after_a_flood_has_filled_the_memory() {
    run_random_faults(3974);
}

#[test]
fn guarantees_hold_beside_a_starved_node() {
    for seed in 2_000_000..2_000_000 + SEEDS_PER_TEST {
        run_random_faults(seed);
    }
}

#[test]
fn restores_to_a_time_have_exactly_the_earlier_writes() {
    for seed in 1_000_000..1_000_007 {
        run_random_faults(seed);
    }
}

#[test]
fn guarantees_hold_for_combined_features_on_the_search_path_of_large_clusters() {
    let mut missing_paths = BTreeSet::from_iter(CoveredPath::VARIANTS.iter().copied());
    for seed_count in 1..=MAX_COMBINED_SEED_COUNT {
        let summary = run_random_faults(FIRST_COMBINED_SEED + seed_count - 1);
        missing_paths = &missing_paths - &summary.covered_paths;
        if seed_count >= MIN_COMBINED_SEED_COUNT && missing_paths.is_empty() {
            return;
        }
    }
    panic!("none of {MAX_COMBINED_SEED_COUNT} seeds reached {missing_paths:?}");
}

/// One voter lacks the memory to install a checkpoint, and the disk of a second one is rolled back.
#[test]
#[should_panic(expected = "Shard 0 of collection `flooded` did not commit an entry")]
fn shard_commits_after_a_disk_loss_beside_a_voter_without_memory_for_its_checkpoint() {
    run_random_faults(3374);
}
