//! Confirms that a node has reached the node majority since a request arrived (G7). Concurrent
//! requests share one round of heartbeats. See `journal/bugs/membership/minority-acknowledged-writes.md`.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use liveshard_model::{MapVersion, NodeId};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{Membership, map_store::MapStore};

/// A round asks a bare majority first, and the other nodes after this delay.
const HEDGE_DELAY: Duration = Duration::from_millis(5);
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// Rounds start 1 ms apart per this many probed peers, which bounds the rate of heartbeats.
const PEER_COUNT_PER_MS: usize = 3;

/// Asks whether the nodes are the node majority in the receiver's map.
#[derive(Serialize, Deserialize)]
struct CheckMajority(BTreeSet<NodeId>);

impl Rpc for CheckMajority {
    const NAME: &'static str = "cluster.check_majority";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = bool;
}

pub(crate) fn register_majority_handler(transport: &Transport, store: Arc<MapStore>) {
    transport.register_handler(move |_, CheckMajority(node_ids)| {
        std::future::ready(
            store
                .load_map()
                .has_node_majority(|id| node_ids.contains(&id)),
        )
    });
}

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
    // The uncounted nodes may count in a newer map.
    let peer_ids = (map.nodes.keys().copied())
        .filter(|&node_id| node_id != membership.node_id)
        .sorted_by_cached_key(|&node_id| {
            let status = transport.get_peer_status(node_id);
            (
                !map.is_node_counted(node_id),
                !status.is_reachable,
                status.round_trip_time,
            )
        });
    let counted_ids = map
        .nodes
        .keys()
        .filter(|&&node_id| map.is_node_counted(node_id));
    let required_count =
        counted_ids.count() / 2 + usize::from(!map.is_node_counted(membership.node_id));
    let probes = peer_ids.enumerate().map(|(index, node_id)| async move {
        if index >= required_count {
            sleep(HEDGE_DELAY).await;
        }
        let gauges = transport.probe_peer(node_id).await.ok()?;
        Some((gauges.map_version, node_id))
    });
    let mut responses = FuturesUnordered::from_iter(probes).filter_map(std::future::ready);
    let mut heard_ids = BTreeSet::from([membership.node_id]);
    let mut newest_response = None;
    while !is_majority(membership, &heard_ids, newest_response).await {
        let (version, node_id) = responses.next().await?;
        newest_response = newest_response.max(Some((version, node_id)));
        heard_ids.insert(node_id);
    }
    Some(heard_ids.len() - 1)
}

/// Whether `node_ids` are the node majority, also in the newest map that one of them has reported.
async fn is_majority(
    membership: &Membership,
    node_ids: &BTreeSet<NodeId>,
    newest_response: Option<(MapVersion, NodeId)>,
) -> bool {
    let map = membership.load_map();
    if !map.has_node_majority(|node_id| node_ids.contains(&node_id)) {
        return false;
    }
    match newest_response {
        Some((version, node_id)) if version > map.version => {
            let request = CheckMajority(node_ids.clone());
            membership.transport.call(node_id, &request).await == Ok(true)
        }
        _ => true,
    }
}
