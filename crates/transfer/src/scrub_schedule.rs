//! Determines when the scrub verifies each file.
//!
//! A file's hash gives its time within the interval. Hashes are uniform, so the reads are spread
//! evenly. A stored cursor per replica or snapshot lets the scrub catch up after a downtime.

use std::{collections::BTreeMap, ops::Range, path::Path, time::Duration};

use liveshard_model::{ContentHash, NodeId};
use liveshard_runtime::{FileFormat, Runtime};
use tokio::time::{Instant, sleep};

use crate::context::Context;

const FORMAT: FileFormat = FileFormat {
    magic: *b"LSSCRUBC",
    version: 1,
};
const MIN_STEP_DURATION: Duration = Duration::from_millis(100);
const MAX_STEP_DURATION: Duration = Duration::from_secs(10);
/// A cursor that lags advances this many times as fast as the clock.
const CATCH_UP_FACTOR: u32 = 16;
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Schedule {
    runtime: Runtime,
    path: &'static Path,
    node_id: NodeId,
    interval: Duration,
    start_time: Instant,
    start_unix_time: Duration,
    /// The Unix times of the two latest steps.
    step: Range<Duration>,
    /// By the id of a replica or a snapshot: the Unix time up to which its due files are verified.
    cursors: BTreeMap<u64, Duration>,
    next_save_time: Instant,
}

impl Schedule {
    pub async fn load_file(context: &Context, file_name: &'static str, interval: Duration) -> Self {
        let (runtime, path) = (context.runtime.clone(), Path::new(file_name));
        let cursors = FORMAT.read_optional_file(&runtime, path).await;
        let start_unix_time = runtime.get_unix_time();
        Self {
            runtime,
            path,
            node_id: context.cluster.get_node_id(),
            interval,
            start_time: Instant::now(),
            start_unix_time,
            step: start_unix_time..start_unix_time,
            cursors: cursors.unwrap_or_default(),
            next_save_time: Instant::now(),
        }
    }

    /// The caller must have verified all files that were due in the previous step.
    pub async fn wait_for_step(&mut self) {
        if !self.cursors.is_empty() && Instant::now() >= self.next_save_time {
            self.next_save_time = Instant::now() + SAVE_INTERVAL;
            if let Err(error) = FORMAT
                .write_file(&self.runtime, self.path, &self.cursors)
                .await
            {
                tracing::warn!(%error, "cannot store the progress of the scrub");
            }
        }
        sleep((self.interval / 100).clamp(MIN_STEP_DURATION, MAX_STEP_DURATION)).await;
        self.step = self.step.end..self.start_unix_time + self.start_time.elapsed();
    }

    /// Keeps cursors for exactly `ids`.
    pub fn set_cursor_ids(&mut self, ids: impl Iterator<Item = u64>) {
        let get_cursor = |id| (id, *self.cursors.get(&id).unwrap_or(&self.step.start));
        self.cursors = ids.map(get_cursor).collect();
    }

    /// Returns a predicate for the hashes of `id` that are due in this step.
    pub fn advance_cursor(&mut self, id: u64) -> impl Fn(ContentHash) -> bool + use<> {
        let Range { start, end } = self.step;
        let cursor = self.cursors.entry(id).or_insert(start);
        let window_start = (*cursor).clamp(start.saturating_sub(self.interval), start);
        let window_end = end.min(window_start + (end - start) * CATCH_UP_FACTOR);
        *cursor = window_end;
        self.create_predicate(window_start..window_end)
    }

    /// For a file that needs no cursor, because every start verifies it.
    pub fn is_due_in_step(&self, hash: ContentHash) -> bool {
        self.create_predicate(self.step.clone())(hash)
    }

    fn create_predicate(&self, window: Range<Duration>) -> impl Fn(ContentHash) -> bool + use<> {
        let (node_id, interval) = (self.node_id, self.interval);
        move |hash| is_file_due(hash, node_id, interval, &window)
    }
}

/// `window` is in Unix time. `node_id` makes replicas read their common files at different times.
fn is_file_due(
    hash: ContentHash,
    node_id: NodeId,
    interval: Duration,
    window: &Range<Duration>,
) -> bool {
    let prefix = u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    let phase_ns = u128::from(prefix.wrapping_mul(2 * node_id.0 + 1));
    let get_cycle = |time: Duration| (time.as_nanos() + phase_ns) / interval.as_nanos();
    get_cycle(window.start) != get_cycle(window.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_file_is_due_once_per_interval_and_the_load_is_even() {
        let (step, mut file_counts) = (Duration::from_secs(3600), [0; 24]);
        for content in 0..2400u32 {
            let hash = ContentHash::from_content(&content.to_le_bytes());
            let is_due = |&index: &u32| {
                is_file_due(
                    hash,
                    NodeId(3),
                    step * 24,
                    &(step * index..step * (index + 1)),
                )
            };
            let due_indexes: Vec<_> = (0..24).filter(is_due).collect();
            assert_eq!(due_indexes.len(), 1);
            file_counts[due_indexes[0] as usize] += 1;
        }
        assert!(
            file_counts.iter().all(|count| (60..140).contains(count)),
            "{file_counts:?}"
        );
    }
}
