//! Random mutations and crashes, compared with an in-memory reference.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use liveshard_model::ReplicaId;
use liveshard_simulator::{SimulatedNode, Simulation, run_simulation};
use liveshard_wal::{Entry, GroupState, LogPosition, Wal, WalSequence};
use tokio::time::{sleep, timeout};

use crate::open_wal;

#[derive(Clone, Default)]
pub struct ReferenceGroup {
    hard_state: Option<Bytes>,
    purged: LogPosition,
    pub entries: Vec<Entry>,
}

pub type Reference = BTreeMap<ReplicaId, ReferenceGroup>;

fn generate_data(simulation: &Simulation) -> Bytes {
    let max_length = match simulation.generate_in_range(0..500) {
        0 => 1_500_000usize,
        1..100 => 20_000,
        _ => 100,
    };
    // Few distinct values, zero among them, make the sectors of different writes interchangeable.
    vec![simulation.generate_in_range(0..3); simulation.generate_in_range(0..max_length)].into()
}

pub fn submit_random_mutation(
    simulation: &Simulation,
    wal: &Wal,
    reference: &mut Reference,
) -> WalSequence {
    let id = ReplicaId(simulation.generate_in_range(0..3));
    let group = reference.entry(id).or_default();
    let prefix_length = simulation.generate_in_range(0..=group.entries.len());
    let term = simulation.generate_in_range(0..1000);
    match simulation.generate_in_range(0..100) {
        0..2 => {
            reference.remove(&id);
            wal.remove_group(id)
        }
        2..5 => {
            group.entries.clear();
            group.purged = LogPosition {
                index: simulation.generate_in_range(0..50),
                term,
            };
            wal.reset_group(id, group.purged)
        }
        5..10 => wal.set_hard_state(id, group.hard_state.insert(term.to_string().into()).clone()),
        10..25 => {
            if let Some(Entry { index, term, .. }) =
                group.entries.drain(..prefix_length).next_back()
            {
                group.purged = LogPosition { index, term };
            }
            wal.purge_prefix(id, group.purged.index)
        }
        choice => {
            if choice < 35 {
                group.entries.truncate(prefix_length);
            }
            let first_index = group.purged.index + 1 + group.entries.len() as u64;
            let entries: Vec<_> = (first_index..first_index + simulation.generate_in_range(1..4))
                .map(|index| Entry {
                    index,
                    term,
                    data: generate_data(simulation),
                })
                .collect();
            group.entries.extend_from_slice(&entries);
            wal.append_entries(id, entries)
        }
    }
}

pub async fn assert_log_equals(wal: &Wal, reference: &Reference) {
    assert_eq!(wal.list_groups(), Vec::from_iter(reference.keys().copied()));
    for (
        &id,
        ReferenceGroup {
            hard_state,
            purged,
            entries,
        },
    ) in reference
    {
        let entry_terms = entries.iter().map(|entry| entry.term).collect();
        assert_eq!(
            wal.get_group_state(id),
            Some(GroupState {
                hard_state: hard_state.clone(),
                purged: *purged,
                entry_terms
            })
        );
        let expected_bytes: usize = entries.iter().skip(1).map(|entry| entry.data.len()).sum();
        assert_eq!(
            wal.get_retained_bytes(id, purged.index + 1),
            expected_bytes as u64
        );
        let actual = wal
            .read_entries(id, purged.index + 1..u64::MAX, usize::MAX)
            .await;
        assert!(
            actual.unwrap_or_default() == *entries,
            "entries of replica {id} differ"
        );
    }
}

pub fn crash_node(simulation: &Simulation, node: &SimulatedNode) {
    if simulation.generate_bool(0.7) {
        node.cut_power()
    } else {
        node.kill_process()
    }
}

/// Returns how many crashes lost a submitted mutation, and whether the first file was released.
async fn run_crash_cycles(simulation: Simulation) -> (usize, bool) {
    let node = simulation.add_node("a");
    node.get_disk()
        .set_latency_ms(0..=simulation.generate_in_range(0..2));
    let generate_delay = |max_ms| Duration::from_millis(simulation.generate_in_range(0..max_ms));
    let mut wal = open_wal(&node).await.unwrap();
    let mut reference = Reference::new();
    let mut lossy_crash_count = 0;
    for _ in 0..12 {
        let mut history = BTreeMap::from([(wal.get_durable_sequence(), reference.clone())]);
        for _ in 0..simulation.generate_in_range(0..50) {
            history.insert(
                submit_random_mutation(&simulation, &wal, &mut reference),
                reference.clone(),
            );
            match simulation.generate_in_range(0..20) {
                0 => assert_log_equals(&wal, &reference).await,
                1..10 => sleep(generate_delay(4)).await,
                _ => {}
            }
        }
        let durable_sequence = wal.get_durable_sequence();
        crash_node(&simulation, &node);
        if simulation.generate_bool(0.3) {
            let _interrupted_recovery = timeout(generate_delay(20), open_wal(&node))
                .await
                .map(Result::unwrap);
            crash_node(&simulation, &node);
        }
        wal = open_wal(&node).await.unwrap();
        let recovered_sequence = wal.get_durable_sequence();
        assert!(recovered_sequence >= durable_sequence);
        lossy_crash_count += usize::from(!history.split_off(&(recovered_sequence + 1)).is_empty());
        reference = history.pop_last().unwrap().1;
        assert_log_equals(&wal, &reference).await;
    }
    (
        lossy_crash_count,
        node.get_disk()
            .get_file_content("wal/00000000000000000001.log")
            .is_none(),
    )
}

#[test]
fn recovery_restores_a_prefix_that_includes_all_durable_mutations() {
    let (lossy_crash_counts, releases): (Vec<_>, Vec<_>) = (0..500)
        .map(|seed| run_simulation(seed, run_crash_cycles))
        .unzip();
    assert!(lossy_crash_counts.iter().sum::<usize>() > 1000);
    assert!(releases.iter().filter(|is_released| **is_released).count() > 400);
}
