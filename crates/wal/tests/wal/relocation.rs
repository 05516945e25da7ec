//! Relocations beside random mutations and crashes, compared with an in-memory reference.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use liveshard_model::ReplicaId;
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation};
use liveshard_wal::Wal;
use tokio::time::sleep;

use crate::{OPTIONS, crashes::*, open_wal, scenarios::create_entry};

/// No random mutation affects it.
const STOPPED_GROUP: ReplicaId = ReplicaId(3);

async fn open_relocating_wal(node: &SimulatedNode) -> Wal {
    let (wal, runtime) = (open_wal(node).await.unwrap(), node.get_runtime());
    let (task_wal, replica_ids) = (
        wal.clone(),
        BTreeSet::from_iter((0..=STOPPED_GROUP.0).map(ReplicaId)),
    );
    let relocate_entries = async move {
        loop {
            task_wal.relocate_entries(&replica_ids).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    runtime.spawn_task(relocate_entries).detach();
    wal
}

/// The first `old_format_cycle_count` cycles write the batches of release 0.2.0.
async fn run_crash_cycles(simulation: Simulation, old_format_cycle_count: usize) {
    let node = simulation.add_node("a");
    let mut old_format = (old_format_cycle_count > 0)
        .then(|| node.get_failpoints().hold_failpoint("wal.omit_trailers"));
    node.get_disk()
        .set_latency_ms(0..=simulation.generate_in_range(0..2));
    let (mut wal, mut reference) = (open_relocating_wal(&node).await, Reference::new());
    // The longest of these logs need two chunks.
    for index in 1..simulation.generate_in_range(2..40) {
        let entry = create_entry(index, 40_000);
        wal.wait_until_durable(wal.append_entries(STOPPED_GROUP, vec![entry.clone()]))
            .await;
        reference
            .entry(STOPPED_GROUP)
            .or_default()
            .entries
            .push(entry);
    }
    for cycle_index in 0..30 {
        old_format.take_if(|_| cycle_index == old_format_cycle_count);
        let mut history = BTreeMap::from([(0, reference.clone())]);
        for _ in 0..simulation.generate_in_range(0..50) {
            history.insert(
                submit_random_mutation(&simulation, &wal, &mut reference),
                reference.clone(),
            );
            sleep(Duration::from_millis(simulation.generate_in_range(0..8))).await;
        }
        let durable_sequence = wal.get_durable_sequence();
        crash_node(&simulation, &node);
        wal = open_relocating_wal(&node).await;
        let recovered_sequence = wal.get_durable_sequence();
        assert!(recovered_sequence >= durable_sequence);
        reference = history
            .range(..=recovered_sequence)
            .next_back()
            .unwrap()
            .1
            .clone();
        assert_log_equals(&wal, &reference).await;
    }
    sleep(Duration::from_secs(3)).await;
    assert_log_equals(&wal, &reference).await;
    let retained_bytes: u64 = reference
        .keys()
        .map(|&id| wal.get_retained_bytes(id, 0))
        .sum();
    // The active file can hold a batch of the maximum size.
    let max_bytes = 2 * retained_bytes + OPTIONS.target_total_bytes + (4 << 20);
    assert!(wal.get_total_bytes() <= max_bytes);
}

#[test]
fn relocation_bounds_the_log_and_changes_no_entry() {
    for seed in 0..60 {
        for old_format_cycle_count in [0, 15] {
            run_simulation(seed, async |simulation| {
                run_crash_cycles(simulation, old_format_cycle_count).await
            });
        }
    }
}
