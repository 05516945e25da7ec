//! Finds the copies that take far longer than earlier ones. See `journal/decisions/slow-machines.md`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use itertools::Itertools;
use liveshard_model::{GlobalShardId, TransferId};
use liveshard_shard_map::{Replica, ShardMap};
use tokio::time::Instant;

/// A copy is overdue after this multiple of the usual time for its size. A restart then adds at most
/// a third to its duration, even if it had almost ended.
const OVERDUE_FACTOR: f64 = 3.0;
/// The duration of a shorter copy depends little on its size.
const MIN_OVERDUE_DURATION: Duration = Duration::from_secs(10);
const MAX_SAMPLE_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct SlowTransferDetector {
    /// The shard, the new replica and the start time of each running copy.
    copies: BTreeMap<TransferId, (GlobalShardId, Replica, Instant)>,
    /// Of the latest completed copies.
    seconds_per_byte: VecDeque<f64>,
}

impl SlowTransferDetector {
    pub fn list_overdue_transfers(
        &mut self,
        map: &ShardMap,
        shard_byte_counts: &BTreeMap<GlobalShardId, u64>,
    ) -> BTreeSet<TransferId> {
        let mut ended_copies = std::mem::take(&mut self.copies);
        for transfer in map.iter_transfers() {
            if let Some(added) = transfer.added.filter(|_| transfer.is_running()) {
                let new_copy = (transfer.global_shard_id, added, Instant::now());
                let copy = ended_copies.remove(&transfer.id).unwrap_or(new_copy);
                self.copies.insert(transfer.id, copy);
            }
        }
        let compute_seconds_per_byte = |key, start_time: Instant| {
            let byte_count = *shard_byte_counts.get(&key).filter(|&&count| count > 0)?;
            Some(start_time.elapsed().as_secs_f64() / byte_count as f64)
        };
        for (key, added, start_time) in ended_copies.into_values() {
            if (map.get_shard(key)).is_some_and(|shard| shard.replicas.contains(&added))
                && let Some(sample) = compute_seconds_per_byte(key, start_time)
            {
                self.seconds_per_byte.push_front(sample);
                self.seconds_per_byte.truncate(MAX_SAMPLE_COUNT);
            }
        }
        let mut samples = self
            .seconds_per_byte
            .iter()
            .sorted_by(|a, b| a.total_cmp(b));
        let Some(median) = samples.nth(self.seconds_per_byte.len() / 2) else {
            return BTreeSet::new();
        };
        let overdue_copies = self.copies.iter().filter(|&(_, &(key, _, start_time))| {
            start_time.elapsed() >= MIN_OVERDUE_DURATION
                && compute_seconds_per_byte(key, start_time) > Some(OVERDUE_FACTOR * median)
        });
        overdue_copies
            .map(|(&transfer_id, _)| transfer_id)
            .collect()
    }
}
