//! Verifies each file of the node once per interval. See `journal/corruption-repair.md`.
//!
//! A file's hash determines its time within the interval. Hashes are uniform, so the reads are
//! spread evenly, and a restart continues the schedule without stored state.

use std::{ops::Range, sync::Arc, time::Duration};

use liveshard_model::{ContentHash, NodeId};
use liveshard_runtime::BulkClass;
use tokio::time::{Instant, sleep};

use crate::{context::Context, snapshot_scrub::scrub_snapshot};

const MIN_STEP_DURATION: Duration = Duration::from_millis(100);
const MAX_STEP_DURATION: Duration = Duration::from_secs(10);

/// Divides the time since the start of the node into consecutive windows.
struct Schedule {
    node_id: NodeId,
    interval: Duration,
    start_time: Instant,
    start_unix_time: Duration,
    window_end: Duration,
}

impl Schedule {
    fn new(context: &Context, interval: Duration) -> Self {
        let start_unix_time = context.runtime.get_unix_time();
        Self {
            node_id: context.cluster.get_node_id(),
            interval,
            start_time: Instant::now(),
            start_unix_time,
            window_end: start_unix_time,
        }
    }

    /// Returns a predicate for the hashes that have become due since the previous call.
    async fn wait_for_window(&mut self) -> impl Fn(ContentHash) -> bool {
        sleep((self.interval / 100).clamp(MIN_STEP_DURATION, MAX_STEP_DURATION)).await;
        let window = self.window_end..self.start_unix_time + self.start_time.elapsed();
        self.window_end = window.end;
        move |hash| is_file_due(hash, self.node_id, self.interval, &window)
    }
}

/// The loops are concurrent, so a large snapshot does not delay the files of the replicas.
pub(crate) async fn scrub_files(context: Arc<Context>, interval: Duration) {
    tokio::join!(
        scrub_replicas(&context, interval),
        scrub_snapshots(&context, interval)
    );
}

/// The id of a snapshot determines the time of all its files, so its manifests are read once.
async fn scrub_snapshots(context: &Context, interval: Duration) {
    let mut schedule = Schedule::new(context, interval);
    loop {
        let is_due = schedule.wait_for_window().await;
        let snapshots = context.cluster.load_map().snapshots.clone();
        for (id, snapshot) in snapshots {
            if let Some(publication) = &snapshot.publication
                && is_due(ContentHash::from_content(&id.0.to_le_bytes()))
            {
                scrub_snapshot(context, id, publication).await;
            }
        }
    }
}

async fn scrub_replicas(context: &Context, interval: Duration) {
    let mut schedule = Schedule::new(context, interval);
    loop {
        let is_due = schedule.wait_for_window().await;
        let (mut files, mut manifest_keys) = (Vec::new(), Vec::new());
        for (&key, replica) in context.table.load().iter() {
            let stored_files = replica.get_store().list_files();
            let due_files = (stored_files.iter()).filter(|file| is_due(file.get_descriptor().hash));
            files.extend(due_files.map(Arc::downgrade));
            // The manifest has no content name, so the replica id determines its time.
            let replica_id = replica.get_group().get_member().replica_id;
            if is_due(ContentHash::from_content(&replica_id.0.to_le_bytes())) {
                manifest_keys.push(key);
            }
        }
        for shard_key in manifest_keys {
            if let Some(replica) = context.find_replica(shard_key)
                && let Err(error) = replica.get_store().scrub_manifest().await
            {
                tracing::warn!(%shard_key, %error, "rewriting a corrupt manifest");
            }
        }
        for file in files {
            if let Some(file) = file.upgrade()
                && let Err(error) = file.verify_content(BulkClass::Scrub).await
            {
                tracing::warn!(%error, "the scrub found an unreadable file");
            }
        }

        let store = context.storage.get_codebook_store();
        for codebook in store.list_codebooks() {
            if (is_due(codebook.get_hash()) || codebook.get_file().is_suspect())
                && let Err(error) = store.scrub_codebook(codebook).await
            {
                tracing::warn!(%error, "cannot repair a codebook file");
            }
        }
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
