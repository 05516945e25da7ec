//! Removes the postings that large writes have left in text indexes.

use std::sync::Arc;

use liveshard_runtime::Pool;

use crate::{replica::Replica, state::State};

/// A write waits for at most one batch.
const BATCH_POSTING_COUNT: usize = 10_000;

pub(super) fn is_due(state: &State) -> bool {
    (state.view.field_indexes.iter()).any(|(_, index)| index.has_stale_postings())
}

pub(super) async fn purge_postings(replica: &Arc<Replica>) {
    let runtime = replica.get_runtime();
    runtime.pass_failpoint("storage.purge_postings").await;
    while runtime.spawn_task(purge_batch(replica.clone())).await {}
}

/// Returns whether more is due. Writes wait for the permit, so it uses no low-priority thread.
async fn purge_batch(replica: Arc<Replica>) -> bool {
    let _permit = replica.field_index_permit.acquire().await;
    let mut indexes = replica.state.lock().view.field_indexes.clone();
    let job = move || {
        if let Some((_, index)) = indexes
            .iter_mut()
            .find(|(_, index)| index.has_stale_postings())
        {
            index.purge_postings(BATCH_POSTING_COUNT);
        }
        indexes
    };
    let indexes = replica.get_runtime().run_blocking(Pool::Apply, job).await;
    replica.update_state(|state| {
        state.replace_field_indexes(indexes);
        is_due(state)
    })
}
