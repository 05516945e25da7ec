//! Finishes what large writes have left in field indexes: removes stale postings, and merges patched leaves.

use std::{sync::Arc, time::Duration};

use liveshard_payload_index::ReplacedLeaves;
use liveshard_runtime::Pool;
use tokio::time::sleep;

use crate::{
    field_updates::{compute_max_copied_leaves, select_leaf_update},
    replica::Replica,
    state::State,
};

/// A write waits for at most one batch.
const BATCH_POSTING_COUNT: usize = 10_000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn is_due(state: &State) -> bool {
    (state.view.field_indexes.iter())
        .any(|(_, index)| index.has_stale_postings() || index.may_have_patches())
}

pub(super) async fn purge_postings(replica: &Arc<Replica>) {
    let runtime = replica.get_runtime();
    runtime.pass_failpoint("storage.purge_postings").await;
    runtime.spawn_task(run_batches(replica.clone())).await;
}

/// Reads and jobs keep the leaves that a batch replaces, so the next one waits while those are many. The
/// job lasts until they are freed, because a new one would not count them.
async fn run_batches(replica: Arc<Replica>) {
    let account = replica.get_runtime().get_memory_account();
    let mut replaced = ReplacedLeaves::default();
    loop {
        if !account.lacks_copy_memory() {
            replaced = ReplacedLeaves::default();
        }
        let retained_count = replaced.count_retained();
        let (is_due, max_retained_count) = {
            let state = replica.state.lock();
            let indexes = &state.view.field_indexes;
            (is_due(&state), compute_max_copied_leaves(indexes))
        };
        if is_due && retained_count <= max_retained_count {
            replaced = purge_batch(&replica, replaced).await;
        } else if retained_count > 0 {
            sleep(POLL_INTERVAL).await;
        } else {
            return;
        }
    }
}

/// Writes wait for the permit, so it uses no low-priority thread.
async fn purge_batch(replica: &Replica, mut replaced: ReplacedLeaves) -> ReplacedLeaves {
    let runtime = replica.get_runtime();
    let permit = replica.field_index_permit.acquire().await;
    let mut indexes = replica.state.lock().view.field_indexes.clone();
    let update = select_leaf_update(runtime.get_memory_account(), &indexes, BATCH_POSTING_COUNT);
    let has_patches = indexes.iter().any(|(_, index)| index.may_have_patches());
    let seed = has_patches.then(|| runtime.generate_random_u64());
    let job = move || {
        if let Some((_, index)) = indexes
            .iter_mut()
            .find(|(_, index)| index.has_stale_postings())
        {
            index.purge_postings(BATCH_POSTING_COUNT, update);
        }
        if let Some(seed) = seed {
            (indexes.iter_mut()).for_each(|(_, index)| index.merge_patches(seed, &mut replaced));
        }
        (indexes, replaced)
    };
    let (indexes, replaced) = runtime.run_blocking(Pool::Apply, job).await;
    let previous_indexes = replica.update_state(|state| state.replace_field_indexes(indexes));
    drop(permit);
    // The next batch must not wait for the reclaimer.
    (runtime.run_blocking(Pool::Apply, || drop(previous_indexes))).await;
    replaced
}
