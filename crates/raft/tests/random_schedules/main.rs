//! Runs the core under seeded random schedules: messages are lost, duplicated, reordered and stalled,
//! failure detectors are wrong, replicas crash or return with an old disk, and transfers run with
//! delayed steps and decisions. Safety, including that of reads, is checked after every step, and
//! liveness once the faults end.

mod checker;
mod group;
mod network;
mod replica;
mod shard_map;

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
};

use group::{FaultMix, Group};

const STEP_COUNT: usize = 8000;

/// Set `LIVESHARD_SEED_COUNT` for a longer run.
fn run_seeds(fault_mix: FaultMix, expected_events: &[&str]) {
    let seed_count =
        std::env::var("LIVESHARD_SEED_COUNT").map_or(1000, |count| count.parse().unwrap());
    let mut event_counts = BTreeMap::new();
    for seed in 0..seed_count {
        let mut group = Group::new(seed, fault_mix);
        let run_schedule = AssertUnwindSafe(|| {
            (0..STEP_COUNT).for_each(|_| group.run_random_step());
            group.check_convergence();
        });
        if catch_unwind(run_schedule).is_err() {
            group.print_state();
            panic!("seed {seed} failed");
        }
        for event in group.checker.events {
            *event_counts.entry(event).or_insert(0) += 1;
        }
    }
    println!("seeds per event: {event_counts:#?}");
    for event in expected_events {
        assert!(
            event_counts.contains_key(*event),
            "no seed reached: {event}"
        );
    }
}

#[test]
fn committed_entries_survive_crashes_and_voter_changes() {
    run_seeds(
        FaultMix::Crashes,
        &[
            "completed 1 -> 1",
            "completed 1 -> 2",
            "completed 2 -> 1",
            "completed 3 -> 3",
            "completed 3 -> 4",
            "completed 3 -> 5",
            "aborted 1 -> 2",
            "finished by an isolated majority",
            "read confirmed",
            "elected by the decided voters",
            "decision without the joint entry",
            "decision with an uncommitted joint entry",
            "superseded step",
            "checkpoint installed",
        ],
    );
}

#[test]
fn committed_entries_survive_one_old_disk_at_a_time() {
    run_seeds(FaultMix::CrashesAndOldDisks, &["old disk"]);
}

#[test]
fn committed_entries_survive_any_minority_of_old_and_removed_disks() {
    run_seeds(
        FaultMix::LostDisks,
        &[
            "2 old and 0 removed of 5",
            "1 old and 1 removed of 5",
            "3 old and 0 removed of 7",
            "4 old and 0 removed of 9",
            "2 old and 2 removed of 9",
        ],
    );
}

#[test]
fn responses_that_precede_a_decision_form_no_quorum() {
    run_seeds(FaultMix::Stalls, &["completed 3 -> 3", "read confirmed"]);
}
