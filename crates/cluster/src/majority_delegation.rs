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
    majority_probes::{MajorityRound, Responders, compute_round_interval, is_majority},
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
    type Response = Option<Responders>;
}

/// Replaces `ProbeMajority` from cluster version 5 on.
#[derive(Serialize, Deserialize)]
struct RunMajorityRound;

impl Rpc for RunMajorityRound {
    const NAME: &'static str = "cluster.run_majority_round";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = Option<MajorityRound>;
}

async fn run_delegated_round(membership: &Membership) -> Option<MajorityRound> {
    let mut round = Arc::unwrap_or_clone(membership.majority_probes.wait_for_round().await?);
    (round.unix_times).push((membership.node_id, membership.runtime.get_unix_time()));
    Some(round)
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
            async move { Some(run_delegated_round(&membership).await?.responders) }
        });
        let delegate = membership.clone();
        (membership.transport).register_handler(move |_, RunMajorityRound| {
            let membership = delegate.clone();
            async move { run_delegated_round(&membership).await }
        });
        Arc::new(Self {
            membership: membership.clone(),
            call_permits: Semaphore::new(MAX_CALL_COUNT),
            resume_time: Mutex::new(Instant::now()),
        })
    }

    /// Returns a round that starts after this call, unless it misses the node majority.
    pub async fn confirm_majority(&self) -> Option<Arc<MajorityRound>> {
        let own_round = self.membership.majority_probes.wait_for_round();
        let Some(((node_id, hedge_delay), _permit)) =
            (self.choose_delegate()).zip(self.call_permits.try_acquire().ok())
        else {
            return own_round.await;
        };
        let mut call = Box::pin(self.call_delegate(node_id));
        let early_result = timeout(hedge_delay, &mut call).await;
        if let Ok(Some(round)) = early_result {
            return Some(round);
        }
        tokio::select! {
            biased;
            Some(round) = call, if early_result.is_err() => Some(round),
            round = own_round => {
                *self.resume_time.lock() = Instant::now() + SUSPENSION_DURATION;
                round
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
    async fn call_delegate(&self, node_id: NodeId) -> Option<Arc<MajorityRound>> {
        let (membership, transport) = (&self.membership, &self.membership.transport);
        let mut round = match membership.runtime.get_cluster_version() >= ClusterVersion::V5 {
            true => transport.call(node_id, &RunMajorityRound).await.ok()??,
            false => MajorityRound {
                responders: transport.call(node_id, &ProbeMajority).await.ok()??,
                unix_times: Vec::new(),
            },
        };
        round.responders.node_ids.insert(membership.node_id);
        (is_majority(membership, &round.responders).await).then(|| Arc::new(round))
    }
}
