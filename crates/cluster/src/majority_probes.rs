//! Confirms that a node has reached the node majority since a request arrived (G7). Concurrent
//! requests share one round of heartbeats. See `journal/minority-acknowledged-writes.md`.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::Membership;

/// A round asks a bare majority first, and the other nodes after this delay.
const HEDGE_DELAY: Duration = Duration::from_millis(5);
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// Rounds start 1 ms apart per this many probed peers, which bounds the rate of heartbeats.
const PEER_COUNT_PER_MS: usize = 3;

#[derive(Default)]
pub(crate) struct MajorityProbes {
    /// The requests that the next round confirms. A failed round drops them.
    waiters: Mutex<Vec<oneshot::Sender<()>>>,
    waiter_added: Notify,
}

impl MajorityProbes {
    /// Returns whether a round that starts after this call reaches the node majority.
    pub async fn confirm_majority(&self) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        self.waiter_added.notify_one();
        receiver.await.is_ok()
    }
}

pub(crate) async fn run_majority_probes(membership: Arc<Membership>) {
    let probes = &membership.majority_probes;
    loop {
        probes.waiter_added.notified().await;
        let (start_time, waiters) = (Instant::now(), std::mem::take(&mut *probes.waiters.lock()));
        if waiters.is_empty() {
            continue;
        }
        let round = timeout(ROUND_TIMEOUT, probe_majority(&membership)).await;
        let response_count = round.ok().flatten();
        for waiter in waiters.into_iter().filter(|_| response_count.is_some()) {
            let _ = waiter.send(());
        }
        let interval_ms = response_count.unwrap_or(0) / PEER_COUNT_PER_MS;
        if interval_ms > 0 {
            sleep_until(start_time + Duration::from_millis(interval_ms as u64)).await;
        }
    }
}

/// Returns the number of peers that have responded, or `None` if they and this node are no majority.
async fn probe_majority(membership: &Membership) -> Option<usize> {
    let (map, transport) = (membership.load_map(), &membership.transport);
    let node_ids = (map.nodes.keys().copied())
        .filter(|&node_id| map.is_node_counted(node_id))
        .sorted_by_cached_key(|&node_id| {
            let status = transport.get_peer_status(node_id);
            (
                !status.is_reachable,
                status.round_trip_time,
                node_id != membership.node_id,
            )
        });
    let majority_count = node_ids.len() / 2 + 1;
    let probes = node_ids.enumerate().map(|(index, node_id)| async move {
        if index >= majority_count {
            sleep(HEDGE_DELAY).await;
        }
        transport.probe_node(node_id).await.then_some(node_id)
    });
    let mut responses = FuturesUnordered::from_iter(probes);
    let mut heard_ids = BTreeSet::from([membership.node_id]);
    while !map.has_node_majority(|node_id| heard_ids.contains(&node_id)) {
        heard_ids.extend(responses.next().await?);
    }
    Some(heard_ids.len() - 1)
}
