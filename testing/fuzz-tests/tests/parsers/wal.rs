//! The write-ahead log.

use std::{ops::Range, path::PathBuf};

use liveshard_model::ReplicaId;
use liveshard_runtime::BLOCK_BYTES;
use liveshard_simulator::{Simulation, run_simulation};
use liveshard_wal::{Entry, LogPosition, Wal, WalOptions};
use rand::{Rng, seq::IteratorRandom};

use crate::mutation::{mutate_bytes, run_seeds};

const BATCH_HEADER_BYTES: usize = 32;
const OPTIONS: WalOptions = WalOptions {
    min_file_bytes: 32 << 10,
    max_file_bytes: 32 << 10,
    target_total_bytes: 1 << 20,
};

fn create_entries(indexes: Range<u64>) -> Vec<Entry> {
    indexes
        .map(|index| Entry {
            index,
            term: 1,
            data: "data".into(),
        })
        .collect()
}

async fn write_log(simulation: Simulation) -> (PathBuf, Vec<u8>) {
    let node = simulation.add_node("a");
    let wal = Wal::open(&node.get_runtime(), OPTIONS).await.unwrap();
    for id in [1, 2, 3].map(ReplicaId) {
        wal.set_hard_state(id, "state".into());
        wal.wait_until_durable(wal.append_entries(id, create_entries(1..5)))
            .await;
    }
    wal.append_entries(ReplicaId(1), create_entries(4..6));
    wal.purge_prefix(ReplicaId(1), 2);
    wal.reset_group(ReplicaId(2), LogPosition { index: 9, term: 1 });
    wal.wait_until_durable(wal.remove_group(ReplicaId(3))).await;
    let path = node.get_disk().list_files("wal").remove(0);
    let content = node.get_disk().get_file_content(&path).unwrap();
    (path, content)
}

#[test]
fn fuzz_log_file() {
    let (path, content) = run_simulation(0, write_log);
    run_seeds(3000, async |simulation, generator| {
        let mut content = content.clone();
        let used_blocks = content
            .chunks_mut(BLOCK_BYTES)
            .filter_map(|block| Some((block.iter().rposition(|&byte| byte != 0)?, block)));
        let (last_offset, block) = used_blocks.choose(generator).unwrap();
        let mut batch = block[..BATCH_HEADER_BYTES.max(last_offset + 1)].to_vec();
        mutate_bytes(&mut batch, generator);
        if let Some(payload_bytes) = batch.len().checked_sub(BATCH_HEADER_BYTES)
            && generator.random_bool(0.8)
        {
            batch[4..8].copy_from_slice(&(payload_bytes as u32).to_le_bytes());
            let (checksum, covered) = batch.split_first_chunk_mut().unwrap();
            *checksum = crc32fast::hash(covered).to_le_bytes();
        }
        batch.resize(BLOCK_BYTES, 0);
        block.copy_from_slice(&batch);

        let runtime = simulation.add_node("a").get_runtime();
        let disk = runtime.get_disk();
        disk.create_directory("wal".as_ref()).await.unwrap();
        disk.write_atomically(&path, content.into()).await.unwrap();
        let Ok(wal) = Wal::open(&runtime, OPTIONS).await else {
            return false;
        };
        for id in wal.list_groups() {
            let state = wal.get_group_state(id).unwrap();
            let first_index = state.purged.index + 1;
            let end_index = first_index + state.entry_terms.len() as u64 + 1;
            wal.wait_until_durable(
                wal.append_entries(id, create_entries(end_index - 1..end_index)),
            )
            .await;
            let entries = wal
                .read_entries(id, first_index..end_index, 1 << 20)
                .await
                .unwrap();
            assert!(
                entries
                    .iter()
                    .map(|entry| entry.index)
                    .eq(first_index..end_index)
            );
        }
        true
    });
}
