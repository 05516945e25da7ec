//! Chooses the replicas of a read, and when to hedge it. See `journal/decisions/read-routing.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::{CollectionConfig, NodeId, ShardId};
use liveshard_shard_map::Collection;
use liveshard_transport::{PeerStatus, Transport};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Assignment,
    cover_plans::CoverPlans,
    part_costs::PartCosts,
    replica_choice::{Candidate, Policy, choose_replica},
    replica_lags::omit_lagging_replicas,
};

/// A node that failed a read or lost to a hedge is penalized for this many hedge delays.
const PENALTY_FACTOR: u32 = 4;
const MIN_PENALTY_DURATION: Duration = Duration::from_millis(20);
const MAX_PENALTY_DURATION: Duration = Duration::from_millis(250);
/// These raise the cost of a penalized node, so that only a far slower one remains a worse choice.
const PENALTY_COST_FACTOR: u32 = 3;
const PENALTY_COST: Duration = Duration::from_millis(5);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);
/// The hedge delay as a multiple of the mean latency.
const HEDGE_DELAY_FACTOR: u32 = 4;
/// A hedge needs its call, and a barrier that takes about as long on a slow node.
const HEDGE_COST_FACTOR: u32 = 2;
/// From this utilization, a node receives only the hedges of stalled reads. All hedges of a wide read
/// would otherwise go to its most overloaded replica set.
const SATURATED_CPU_PERMILLE: u16 = 850;
/// A clearly slower node receives a hedge only after this delay, which exceeds a failover.
const SLOW_NODE_HEDGE_DELAY: Duration = Duration::from_secs(2);
const LATENCY_WINDOW_READ_COUNT: u32 = 256;
/// Each completed read earns one token, so hedges add at most 5% to the load.
const HEDGE_COST_TOKENS: u32 = 20;
/// The token bucket's size in hedges. An unreachable rack needs more in a larger cluster.
const MIN_HEDGE_BURST: u32 = 64;
const HEDGE_BURST_PER_PEER: u32 = 12;
const MIN_STALL_DELAY: Duration = Duration::from_secs(1);
/// The stall delay as a multiple of the hedge delay, and its growth per slow node.
const STALL_DELAY_FACTOR: u32 = 8;

pub struct ReadRouter {
    transport: Transport,
    min_wide_node_count: usize,
    plans: CoverPlans,
    state: Mutex<RouterState>,
}

#[derive(Default)]
struct RouterState {
    /// A node without pending reads or a penalty has no entry.
    loads: BTreeMap<NodeId, NodeLoad>,
    costs: PartCosts,
    /// A Weyl sequence: a plain counter would correlate with the number of choices per read.
    rotation: u32,
    mean_latency: Duration,
    hedge_tokens: u32,
}

#[derive(Clone, Copy, Default)]
struct NodeLoad {
    pending_read_count: u32,
    penalty_end_time: Option<Instant>,
}

impl NodeLoad {
    fn is_penalized(self) -> bool {
        self.penalty_end_time
            .is_some_and(|end_time| Instant::now() < end_time)
    }
}

impl RouterState {
    fn create_candidate(
        &self,
        node_id: NodeId,
        status: &PeerStatus,
        share: f64,
        is_slow: bool,
    ) -> Candidate {
        let load = self.loads.get(&node_id).copied().unwrap_or_default();
        let cost =
            (self.costs).estimate_cost(node_id, status.recent_round_trip_times, Instant::now());
        Candidate {
            node_id,
            share,
            cost: match load.is_penalized() {
                true => cost * PENALTY_COST_FACTOR + PENALTY_COST,
                false => cost,
            },
            pending_read_count: load.pending_read_count,
            is_saturated: status.gauges.cpu_permille >= SATURATED_CPU_PERMILLE,
            is_slow,
        }
    }
}

impl ReadRouter {
    pub fn new(transport: Transport, min_wide_node_count: usize) -> Self {
        Self {
            transport,
            min_wide_node_count,
            plans: CoverPlans::default(),
            state: Mutex::default(),
        }
    }

    /// Returns about how many nodes a read of all shards contacts.
    pub fn estimate_node_count(&self, config: &CollectionConfig) -> usize {
        let node_count = 1 + self.transport.get_peer_count();
        (node_count / config.replication_factor as usize).min(config.shard_count as usize)
    }

    pub fn has_wide_reads(&self, config: &CollectionConfig) -> bool {
        self.estimate_node_count(config) >= self.min_wide_node_count
    }

    /// Assigns each of `shard_ids` to exactly one node, or returns a shard with no usable replica.
    ///
    /// A read pays for each node that it contacts, so a shard goes to an already chosen node if the
    /// collection's `CoverPlan` allows it, and otherwise to its least loaded replica. Wide reads that
    /// are `is_short` keep their nodes, so that their parts share frames.
    pub fn assign_shards(
        &self,
        collection: &Arc<Collection>,
        shard_ids: &[ShardId],
        is_short: bool,
        is_excluded: impl Fn(NodeId, ShardId) -> bool,
    ) -> Result<Vec<Assignment>, ShardId> {
        let is_wide = self.has_wide_reads(&collection.config);
        let policy = match (is_wide, is_short) {
            (false, _) => Policy::LeastPending,
            (true, false) => Policy::Random,
            (true, true) => Policy::Kept,
        };
        let seed = match policy {
            Policy::Kept => self.transport.get_node_id().0 as u32,
            _ => self.state.lock().rotation,
        };
        let is_excluded = &is_excluded;
        let list_usable_nodes = |shard_id: ShardId| {
            let replicas = (collection.shards[shard_id.0 as usize].replicas.iter())
                .filter(move |replica| !is_excluded(replica.node_id, shard_id));
            omit_lagging_replicas(&self.transport, replicas)
        };
        let plan = self.plans.get_plan(&self.transport, collection);
        plan.assign_shards(shard_ids, seed, list_usable_nodes, |candidates| {
            self.choose_node(candidates, policy)
        })
    }

    /// `candidates` are nodes with their shares.
    fn choose_node(
        &self,
        candidates: impl Iterator<Item = (NodeId, f64)>,
        policy: Policy,
    ) -> Option<NodeId> {
        let mut nodes: Vec<_> = candidates
            .map(|(node_id, share)| (node_id, self.transport.get_peer_status(node_id), share))
            .filter(|(_, status, _)| !status.is_down)
            .collect();
        // A node that has just started needs a second to find that an unreachable peer is down.
        if nodes.iter().any(|(_, status, _)| status.is_responsive()) {
            nodes.retain(|(_, status, _)| status.is_responsive());
        }
        let mut state = self.state.lock();
        state.rotation = state.rotation.wrapping_add(0x9e37_79b9);
        let candidates = (nodes.iter())
            .map(|(node_id, status, share)| {
                let is_slow = (nodes.iter()).any(|(_, other, _)| status.is_clearly_slower(other));
                state.create_candidate(*node_id, status, *share, is_slow)
            })
            .collect();
        let sample = f64::from(state.rotation) / 2_f64.powi(32);
        drop(state);
        choose_replica(candidates, policy, self.transport.get_node_id(), sample)
    }

    /// Returns how long the other replicas would need for `assignment`. An earlier hedge would only
    /// load a slow node, on whose barrier answers the first attempt may depend.
    pub fn estimate_hedge_duration(
        &self,
        collection: &Collection,
        assignment: &Assignment,
    ) -> Duration {
        let shard_costs = assignment.shard_ids.iter().filter_map(|shard_id| {
            let costs = (collection.shards[shard_id.0 as usize].replicas.iter())
                .filter(|replica| replica.node_id != assignment.node_id)
                .filter_map(|replica| {
                    let status = self.transport.get_peer_status(replica.node_id);
                    if !status.is_down
                        && (self.transport).is_clearly_slower(replica.node_id, assignment.node_id)
                    {
                        return Some(SLOW_NODE_HEDGE_DELAY);
                    }
                    let (costs, times) = (&self.state.lock().costs, status.recent_round_trip_times);
                    (!status.is_down).then(|| match status.gauges.cpu_permille {
                        SATURATED_CPU_PERMILLE.. => MIN_STALL_DELAY,
                        _ => {
                            costs.estimate_cost(replica.node_id, times, Instant::now())
                                * HEDGE_COST_FACTOR
                        }
                    })
                });
            costs.min()
        });
        shard_costs.max().unwrap_or_default()
    }

    /// Counts a read toward the load of `node_id` until the result is dropped.
    pub fn track_read(&self, node_id: NodeId) -> PendingRead<'_> {
        self.state
            .lock()
            .loads
            .entry(node_id)
            .or_default()
            .pending_read_count += 1;
        PendingRead {
            router: self,
            node_id,
        }
    }

    pub fn penalize_node(&self, node_id: NodeId) {
        let duration = (self.get_hedge_delay() * PENALTY_FACTOR)
            .clamp(MIN_PENALTY_DURATION, MAX_PENALTY_DURATION);
        let mut state = self.state.lock();
        state.loads.entry(node_id).or_default().penalty_end_time = Some(Instant::now() + duration);
        state.costs.record_failure(node_id, Instant::now());
    }

    /// Records a successful attempt of a hedged operation. `latency` includes `barrier_duration`.
    pub fn record_latency(&self, node_id: NodeId, latency: Duration, barrier_duration: Duration) {
        self.add_hedge_token();
        let times = self
            .transport
            .get_peer_status(node_id)
            .recent_round_trip_times;
        let mut state = self.state.lock();
        state.mean_latency = (state.mean_latency * (LATENCY_WINDOW_READ_COUNT - 1) + latency)
            / LATENCY_WINDOW_READ_COUNT;
        let duration = latency.saturating_sub(barrier_duration);
        (state.costs).record_part(node_id, duration, times, Instant::now());
    }

    /// Records a completed call that could have been hedged.
    pub fn add_hedge_token(&self) {
        let max_hedge_count =
            MIN_HEDGE_BURST.max(HEDGE_BURST_PER_PEER * self.transport.get_peer_count() as u32);
        let state = &mut *self.state.lock();
        state.hedge_tokens = (max_hedge_count * HEDGE_COST_TOKENS).min(state.hedge_tokens + 1);
    }

    pub fn get_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(self.state.lock().mean_latency * HEDGE_DELAY_FACTOR)
    }

    /// After this delay any read is hedged, regardless of the budget. It grows with the mean
    /// latency, so that overload adds no hedges, and with the `slow_node_count` of the read, so
    /// that a long scan rarely runs on a third replica.
    pub fn get_stall_delay(&self, slow_node_count: usize) -> Duration {
        let delay = MIN_STALL_DELAY.max(self.get_hedge_delay() * STALL_DELAY_FACTOR);
        delay * (1 + STALL_DELAY_FACTOR * slow_node_count as u32)
    }

    /// Returns whether the budget allows one more hedge.
    pub fn try_spend_hedge_tokens(&self) -> bool {
        let tokens = &mut self.state.lock().hedge_tokens;
        let remaining_tokens = tokens.checked_sub(HEDGE_COST_TOKENS);
        remaining_tokens.map(|count| *tokens = count).is_some()
    }
}

pub struct PendingRead<'a> {
    router: &'a ReadRouter,
    node_id: NodeId,
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        let mut state = self.router.state.lock();
        let load = state
            .loads
            .get_mut(&self.node_id)
            .expect("a pending read has an entry");
        load.pending_read_count -= 1;
        if load.pending_read_count == 0 && !load.is_penalized() {
            state.loads.remove(&self.node_id);
        }
    }
}
