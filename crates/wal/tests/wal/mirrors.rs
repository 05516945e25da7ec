//! Batches with the entries of an only replica are written twice.

use std::{ops::Range, path::PathBuf, time::Duration};

use liveshard_model::ClusterVersion;
use liveshard_runtime::BLOCK_BYTES;
use liveshard_simulator::{SimulatedNode, run_simulation};
use liveshard_wal::{Entry, Wal, WalOptions};
use tokio::time::{sleep, timeout};

use crate::{OPTIONS, open_wal, scenarios::*};

const ENTRY_BYTES: [usize; 5] = [100, 100, 9000, 100, 5000];

async fn open_mirrored_wal(node: &SimulatedNode, options: WalOptions) -> Wal {
    let runtime = node.restart_process();
    runtime.raise_cluster_version(ClusterVersion::V5);
    let wal = Wal::open(&runtime, options).await.unwrap();
    wal.set_only_copy(GROUP, true);
    wal
}

fn create_entries() -> Vec<Entry> {
    Vec::from_iter(
        (1..)
            .zip(ENTRY_BYTES)
            .map(|(index, bytes)| create_entry(index, bytes)),
    )
}

/// Commits each entry in its own batch, and cuts the power. Returns the only used file, and the
/// indexes of the blocks that these batches and their mirrors occupy.
async fn write_log(node: &SimulatedNode) -> (PathBuf, Range<usize>) {
    let wal = open_mirrored_wal(node, WalOptions::default()).await;
    for entry in create_entries() {
        wal.wait_until_durable(wal.append_entries(GROUP, vec![entry]))
            .await;
    }
    node.cut_power();
    let block_count: usize = ENTRY_BYTES
        .iter()
        .map(|bytes| 2 * bytes.div_ceil(BLOCK_BYTES))
        .sum();
    (list_log_files(node).remove(0), 2..2 + block_count)
}

async fn read_log(node: &SimulatedNode) -> Vec<Entry> {
    let wal = open_wal(node).await.unwrap();
    wal.read_entries(GROUP, 1..u64::MAX, usize::MAX)
        .await
        .unwrap()
}

#[test]
fn damage_to_any_one_block_loses_no_entry() {
    for block_index in 2..18 {
        for offsets in [0..1, 8..9, 0..200] {
            run_simulation(0, async |simulation| {
                let node = simulation.add_node("a");
                let (path, blocks) = write_log(&node).await;
                assert_eq!(blocks, 2..18);
                for offset in offsets.clone() {
                    (node.get_disk()).flip_bit(&path, (block_index * BLOCK_BYTES + offset) as u64);
                }
                for _ in 0..2 {
                    assert!(
                        read_log(&node).await == create_entries(),
                        "block {block_index}"
                    );
                    node.cut_power();
                }
            });
        }
    }
}

#[test]
fn salvage_reads_the_mirror_of_a_damaged_batch() {
    run_simulation(0, async |simulation| {
        let node = simulation.add_node("a");
        let (path, _) = write_log(&node).await;
        // Entries 1 and 3, and both copies of entry 4.
        for block_index in [2, 6, 12, 13] {
            (node.get_disk()).flip_bit(&path, (block_index * BLOCK_BYTES + 64) as u64);
        }
        assert!(open_wal(&node).await.is_err());
        Wal::request_salvage(&node.restart_process()).await.unwrap();
        assert!(read_log(&node).await == create_entries()[..3]);
    });
}

#[test]
fn power_losses_keep_each_durable_entry_of_mirrored_batches() {
    for seed in 0..20 {
        run_simulation(seed, async |simulation| {
            let (node, mut durable_count) = (simulation.add_node("a"), 0);
            let create_sized_entry = |index| create_entry(index, ENTRY_BYTES[index as usize % 5]);
            for round_index in 0..20 {
                let wal = open_mirrored_wal(&node, OPTIONS).await;
                let stored_count = wal.get_group_state(GROUP).unwrap().entry_terms.len() as u64;
                assert!(stored_count >= durable_count, "seed {seed}");
                for index in 1..=stored_count {
                    let entries = wal.read_entries(GROUP, index..index + 1, 0).await.unwrap();
                    assert!(entries == [create_sized_entry(index)]);
                }
                let append_entries = async {
                    for index in stored_count + 1.. {
                        wal.set_only_copy(GROUP, index % 3 != 0);
                        let sequence = wal.append_entries(GROUP, vec![create_sized_entry(index)]);
                        wal.wait_until_durable(sequence).await;
                        durable_count = index;
                    }
                };
                let duration = Duration::from_micros(311 * round_index + 37 * seed);
                timeout(duration, append_entries).await.unwrap_err();
                node.cut_power();
                sleep(duration).await;
            }
            assert!(durable_count > 0);
        });
    }
}

#[test]
fn cluster_version_4_gets_no_mirror() {
    run_scenario(async |node, wal| {
        node.get_runtime().raise_cluster_version(ClusterVersion::V4);
        wal.set_only_copy(GROUP, true);
        commit_entries(&wal, 1..=1).await;
        let content = (node.get_disk().get_file_content(&list_log_files(&node)[0])).unwrap();
        assert_eq!(
            content
                .windows(100)
                .filter(|&data| data == [1; 100])
                .count(),
            1
        );
    });
}
