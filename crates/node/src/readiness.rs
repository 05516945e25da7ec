//! Decides when a started node reports itself as ready.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::context::Context;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A replica that needs a transfer, or whose shard has no quorum, delays readiness only this long.
/// The node coordinates requests through other replicas in the meantime.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// Requests succeed without codebooks and peer statuses, but are slower and cost the peers more.
const WARMUP_TIMEOUT: Duration = Duration::from_secs(3);

/// A rolling restart waits for readiness, so readiness waits for the local replicas to catch up.
pub(crate) async fn wait_until_ready(context: &Context) {
    let catch_up_deadline = Instant::now() + CATCH_UP_TIMEOUT;
    let warmup_deadline = Instant::now() + WARMUP_TIMEOUT;
    while !(context.cluster.has_node_majority()
        && (is_warm(context) || Instant::now() >= warmup_deadline)
        && (have_replicas_caught_up(context) || Instant::now() >= catch_up_deadline))
    {
        sleep(POLL_INTERVAL).await;
    }
}

fn is_warm(context: &Context) -> bool {
    let map = context.cluster.load_map();
    let mut statuses =
        (map.nodes.keys()).map(|&node_id| context.transport.get_peer_status(node_id));
    statuses.all(|status| status.is_reachable || status.is_down)
        && map.collections.values().all(|collection| {
            (collection.codebooks.keys())
                .all(|name| context.get_codebook(collection, name).is_some())
        })
}

fn have_replicas_caught_up(context: &Context) -> bool {
    let (map, node_id) = (context.cluster.load_map(), context.cluster.get_node_id());
    map.iter_shards()
        .filter(|shard| shard.find_replica(node_id).is_some())
        .all(|shard| {
            context
                .get_local_replica(shard.key)
                .is_some_and(|replica| replica.has_caught_up())
        })
}
