//! Delays the start of a learner, whose cutover follows at once, until that disturbs few reads. See
//! `journal/decisions/replica-warm-up.md`.

use std::time::Duration;

use liveshard_model::ReplicaId;
use liveshard_shard_map::{Shard, ShardMap};
use liveshard_storage::ReplicaStore;
use tokio::time::{sleep, timeout};

use crate::{context::Context, peer::Target, staging::Staging};

/// Each bounds a delay of the shard's redundancy.
const MERGE_TIMEOUT: Duration = Duration::from_secs(10);
const GROUP_TIMEOUT: Duration = Duration::from_secs(3);
/// A transfer that has staged less is not awaited.
const MIN_STAGED_SHARE: f64 = 0.75;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Waits until `store` has merged the postings that it has loaded, and until the other shards of its
/// group are as far. While only some have cut over, the other replicas search the group in two parts.
pub(crate) async fn prepare_cutover(
    context: &Context,
    target: Target,
    staging: &Staging,
    store: &ReplicaStore,
) {
    let _ = timeout(MERGE_TIMEOUT, poll_while(|| store.is_posting_merge_due())).await;
    staging.get_activity().record_preparation();
    let is_awaited = |replica_id| {
        (context.stagings.lock().get(&replica_id)).is_some_and(|staging| {
            let progress = staging.get_progress();
            !staging.get_activity().is_prepared()
                && progress.staged_byte_count as f64
                    > MIN_STAGED_SHARE * progress.total_byte_count as f64
        })
    };
    let has_late_replica = || {
        let replica_ids = list_group_replicas(&context.cluster.load_map(), target);
        replica_ids.into_iter().any(is_awaited)
    };
    let _ = timeout(GROUP_TIMEOUT, poll_while(has_late_replica)).await;
}

async fn poll_while(condition: impl Fn() -> bool) {
    while condition() {
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the replicas that running transfers add to the shards with the same nodes as that of `target`.
fn list_group_replicas(map: &ShardMap, target: Target) -> Vec<ReplicaId> {
    let key = target.global_shard_id;
    let (Some(collection), Some(own_shard)) =
        (map.collections.get(&key.collection_id), map.get_shard(key))
    else {
        return Vec::new();
    };
    let find_added_replica = |shard: &Shard| {
        let transfer = shard
            .transfer
            .as_ref()
            .filter(|transfer| transfer.is_running())?;
        Some(
            transfer
                .added
                .filter(|_| shard.has_same_nodes(own_shard))?
                .replica_id,
        )
    };
    (collection.shards.iter())
        .filter_map(|shard| find_added_replica(shard))
        .collect()
}
