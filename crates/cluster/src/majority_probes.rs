//! Confirms that a node has reached the node majority since a request arrived (G7). Concurrent
//! requests share one round of heartbeats. See `journal/bugs/membership/minority-acknowledged-writes.md`.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use itertools::Itertools;
use liveshard_model::{MapVersion, NodeId};
use liveshard_transport::{Gauges, Rpc, RpcError, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{Membership, map_store::MapStore};

/// A round first asks a bare majority, and one spare peer per this many.
const PEER_COUNT_PER_SPARE: usize = 8;
/// It asks the other nodes once none has answered for this delay plus a round trip.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(5);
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

/// The nodes that have answered a round, and the node that has run it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Responders {
    pub node_ids: BTreeSet<NodeId>,
    /// The newest map version that one of them has reported, and that node.
    newest_map: (MapVersion, NodeId),
}

/// The result of a round that has reached the node majority.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MajorityRound {
    pub responders: Responders,
    /// The wall clocks of the responders during the round. Empty below cluster version 5.
    pub unix_times: Vec<(NodeId, Duration)>,
}

type ProbeResult = Result<(Gauges, Option<Duration>), RpcError>;
/// The unanswered heartbeats of one round.
type ProbeCalls<'a> = FuturesUnordered<BoxFuture<'a, (NodeId, ProbeResult)>>;

#[derive(Default)]
pub(crate) struct MajorityProbes {
    /// The requests that the next round confirms. A failed round drops them.
    waiters: Mutex<Vec<oneshot::Sender<Arc<MajorityRound>>>>,
    waiter_added: Notify,
}

impl MajorityProbes {
    /// Waits for a round that starts after this call. Returns `None` unless it reaches the node majority.
    pub async fn wait_for_round(&self) -> Option<Arc<MajorityRound>> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        self.waiter_added.notify_one();
        receiver.await.ok()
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
        (membership.runtime)
            .pass_failpoint("cluster.probe_majority")
            .await;
        let mut calls = ProbeCalls::new();
        let round = timeout(ROUND_TIMEOUT, probe_majority(&membership, &mut calls)).await;
        let Some(round) = round.ok().flatten().map(Arc::new) else {
            continue;
        };
        for waiter in waiters {
            let _ = waiter.send(round.clone());
        }
        let interval = compute_round_interval(round.responders.node_ids.len() - 1);
        if !interval.is_zero() {
            // A call that is dropped costs a cancellation and a heartbeat.
            let _ = timeout_at(start_time + interval, calls.count()).await;
            sleep_until(start_time + interval).await;
        }
    }
}

/// Returns the time between the starts of two rounds that each probe `peer_count` peers.
pub(crate) fn compute_round_interval(peer_count: usize) -> Duration {
    Duration::from_millis((peer_count / PEER_COUNT_PER_MS) as u64)
}

/// Returns `None` if the responders are no majority.
async fn probe_majority<'a>(
    membership: &'a Membership,
    calls: &mut ProbeCalls<'a>,
) -> Option<MajorityRound> {
    let (map, transport) = (membership.load_map(), &membership.transport);
    // The uncounted nodes may count in a newer map.
    let mut peer_ids = (map.nodes.keys().copied())
        .filter(|&node_id| node_id != membership.node_id)
        .sorted_by_cached_key(|&node_id| {
            let status = transport.get_peer_status(node_id);
            (
                !map.is_node_counted(node_id),
                !status.is_reachable,
                status
                    .round_trip_time
                    .max(status.recent_round_trip_times.peak),
            )
        });
    let counted_ids = map
        .nodes
        .keys()
        .filter(|&&node_id| map.is_node_counted(node_id));
    let required_count =
        counted_ids.count() / 2 + usize::from(!map.is_node_counted(membership.node_id));
    let probe_peer = |id| {
        (transport
            .probe_peer_clock(id)
            .map(move |result| (id, result)))
        .boxed()
    };
    let mut hedge_delay = MIN_HEDGE_DELAY;
    for node_id in (peer_ids.by_ref()).take(required_count + required_count / PEER_COUNT_PER_SPARE)
    {
        let status = transport.get_peer_status(node_id);
        hedge_delay = MIN_HEDGE_DELAY + status.recent_round_trip_times.mean;
        calls.push(probe_peer(node_id));
    }
    let mut responders = Responders {
        node_ids: BTreeSet::from([membership.node_id]),
        newest_map: (map.version, membership.node_id),
    };
    let mut unix_times = Vec::new();
    while !is_majority(membership, &responders).await {
        let ((gauges, unix_time), node_id) = loop {
            let response = match peer_ids.len() {
                0 => Some(calls.next().await?),
                _ => timeout(hedge_delay, calls.next()).await.unwrap_or_default(),
            };
            match response {
                Some((node_id, Ok(response))) => break (response, node_id),
                Some((_, Err(_))) => calls.extend(peer_ids.next().map(probe_peer)),
                None => calls.extend(peer_ids.by_ref().map(probe_peer)),
            }
        };
        responders.newest_map = responders.newest_map.max((gauges.map_version, node_id));
        responders.node_ids.insert(node_id);
        unix_times.extend(unix_time.map(|unix_time| (node_id, unix_time)));
    }
    // This node may have received a newer map during the round.
    let own_map = (membership.load_map().version, membership.node_id);
    responders.newest_map = responders.newest_map.max(own_map);
    Some(MajorityRound {
        responders,
        unix_times,
    })
}

/// Whether `responders` are the node majority, also in the newest map that one of them has reported.
pub(crate) async fn is_majority(membership: &Membership, responders: &Responders) -> bool {
    let (map, (version, node_id)) = (membership.load_map(), responders.newest_map);
    if !map.has_node_majority(|node_id| responders.node_ids.contains(&node_id)) {
        return false;
    }
    if version <= map.version {
        return true;
    }
    let request = CheckMajority(responders.node_ids.clone());
    membership.transport.call(node_id, &request).await == Ok(true)
}
