//! Lets the nodes of a large cluster share rounds of heartbeats (G7). With rounds of their own, the
//! messages grow with the square of the node count. See `journal/decisions/majority-delegation.md`.
//!
//! A delegate starts a round after a call has arrived, and returns the nodes that have answered. The
//! caller thus learns that a majority was on its side of any split after its request had arrived.

use std::{sync::Arc, time::Duration};

use liveshard_model::{ClusterVersion, NodeId};
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    Membership,
    majority_probes::{Responders, compute_round_interval, is_majority},
};

/// A smaller cluster saves too few messages for the additional round trip.
const MIN_NODE_COUNT: usize = 16;
/// Bounds the calls that one delegate receives.
const MAX_GROUP_SIZE: usize = 40;
/// A node with more requests in flight fills rounds of its own.
const MAX_CALL_COUNT: usize = 16;
/// A node starts its own round after this delay, two round intervals and these round trips.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
const HEDGE_ROUND_TRIP_COUNT: u32 = 4;
/// After its own round has finished first, a node calls no delegate for this long.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

/// Since cluster version 4.
#[derive(Serialize, Deserialize)]
struct ProbeMajority;

impl Rpc for ProbeMajority {
    const NAME: &'static str = "cluster.probe_majority";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = Option<Arc<Responders>>;
}

pub(crate) struct MajorityDelegation {
    membership: Arc<Membership>,
    call_permits: Semaphore,
    resume_time: Mutex<Instant>,
}

impl MajorityDelegation {
    /// Registers the peer handler.
    pub fn start(membership: &Arc<Membership>) -> Arc<Self> {
        let delegate = membership.clone();
        (membership.transport).register_handler(move |_, ProbeMajority| {
            let membership = delegate.clone();
            async move { membership.majority_probes.wait_for_round().await }
        });
        Arc::new(Self {
            membership: membership.clone(),
            call_permits: Semaphore::new(MAX_CALL_COUNT),
            resume_time: Mutex::new(Instant::now()),
        })
    }

    /// Returns whether a round that starts after this call reaches the node majority.
    pub async fn confirm_majority(&self) -> bool {
        let own_round =
            async { (self.membership.majority_probes.wait_for_round().await).is_some() };
        let Some(((node_id, hedge_delay), _permit)) =
            (self.choose_delegate()).zip(self.call_permits.try_acquire().ok())
        else {
            return own_round.await;
        };
        let mut call = Box::pin(self.call_delegate(node_id));
        let early_result = timeout(hedge_delay, &mut call).await;
        if early_result == Ok(Some(true)) {
            return true;
        }
        tokio::select! {
            biased;
            Some(true) = call, if early_result.is_err() => true,
            is_confirmed = own_round => {
                *self.resume_time.lock() = Instant::now() + SUSPENSION_DURATION;
                is_confirmed
            }
        }
    }

    /// Returns the last node of this node's group that is reachable and not slow, and how long to
    /// wait for it. The first nodes tend to be metadata voters.
    fn choose_delegate(&self) -> Option<(NodeId, Duration)> {
        let (map, own_id) = (self.membership.load_map(), self.membership.node_id);
        let (node_count, transport) = (map.nodes.len(), &self.membership.transport);
        if node_count < MIN_NODE_COUNT
            || map.cluster_version < ClusterVersion::V4
            || Instant::now() < *self.resume_time.lock()
        {
            return None;
        }
        let group_size = node_count.div_ceil(node_count.div_ceil(MAX_GROUP_SIZE));
        let iterate_ids = || map.nodes.keys().rev().copied();
        let own_index = iterate_ids().position(|node_id| node_id == own_id)?;
        let (node_id, status) = (iterate_ids().skip(own_index - own_index % group_size))
            .take_while(|&node_id| node_id != own_id)
            .filter(|&node_id| !transport.is_clearly_slower(node_id, own_id))
            .map(|node_id| (node_id, transport.get_peer_status(node_id)))
            .find(|(_, status)| status.is_reachable)?;
        let hedge_delay = MIN_HEDGE_DELAY
            + 2 * compute_round_interval(node_count / 2)
            + HEDGE_ROUND_TRIP_COUNT * status.round_trip_time;
        Some((node_id, hedge_delay))
    }

    /// The delegate's map may differ, so this node decides whether the responders are a majority.
    async fn call_delegate(&self, node_id: NodeId) -> Option<bool> {
        let membership = &self.membership;
        let response = membership.transport.call(node_id, &ProbeMajority).await;
        let mut responders = Arc::unwrap_or_clone(response.ok()??);
        responders.node_ids.insert(membership.node_id);
        Some(is_majority(membership, &responders).await)
    }
}
