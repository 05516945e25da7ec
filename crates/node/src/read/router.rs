//! Chooses the replicas of a read, and when to hedge it. See `journal/read-routing.md`.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{NodeId, ShardId};
use liveshard_shard_map::Collection;
use liveshard_transport::Transport;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long a node is the last choice after it failed a read or lost to a hedge.
const PENALTY_DURATION: Duration = Duration::from_millis(20);
/// A response is an outlier above this multiple of the mean latency, and `MIN_HEDGE_DELAY`.
const OUTLIER_FACTOR: f64 = 1.5;
/// The penalty for an outlier, as a multiple of its latency.
const OUTLIER_PENALTY_FACTOR: f64 = 20.0;
const MAX_PENALTY_DURATION: Duration = Duration::from_secs(2);
/// A local read needs no round trip, so it is chosen unless it has this many more pending reads.
const REMOTE_COST: u32 = 8;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(3);
/// The hedge delay as a multiple of the mean latency.
const HEDGE_DELAY_FACTOR: u32 = 4;
const LATENCY_WINDOW_READ_COUNT: u32 = 256;
/// Each completed read earns one token, so hedges add at most 5% to the load.
const HEDGE_COST_TOKENS: u32 = 20;
const MAX_HEDGE_TOKENS: u32 = 64 * HEDGE_COST_TOKENS;
const MIN_STALL_DELAY: Duration = Duration::from_secs(1);
/// The stall delay as a multiple of the hedge delay, and its growth per slow node.
const STALL_DELAY_FACTOR: u32 = 8;

/// The shards that one node serves for a read.
pub(super) struct Assignment {
    pub node_id: NodeId,
    pub shard_ids: Vec<ShardId>,
}

pub(crate) struct ReadRouter {
    transport: Transport,
    state: Mutex<RouterState>,
}

#[derive(Default)]
struct RouterState {
    /// A node without pending reads or a penalty has no entry.
    loads: BTreeMap<NodeId, NodeLoad>,
    /// Breaks ties between equally loaded replicas.
    rotation: usize,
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

impl ReadRouter {
    pub(crate) fn new(transport: Transport) -> Self {
        Self {
            transport,
            state: Mutex::default(),
        }
    }

    /// Assigns each of `shard_ids` to exactly one node, or returns a shard with no usable replica.
    ///
    /// A read pays for each node that it contacts, so a shard goes to an already chosen node if it
    /// can, and otherwise to its least loaded replica.
    pub(super) fn assign_shards(
        &self,
        collection: &Collection,
        shard_ids: &[ShardId],
        is_excluded: impl Fn(NodeId, ShardId) -> bool,
    ) -> Result<Vec<Assignment>, ShardId> {
        let mut assignments: Vec<Assignment> = Vec::new();
        for &shard_id in shard_ids {
            let replicas = collection.shards[shard_id.0 as usize].replicas.iter();
            let node_ids = replicas
                .map(|replica| replica.node_id)
                .filter(|&node_id| !is_excluded(node_id, shard_id));
            let chosen = assignments.iter_mut().find(|assignment| {
                node_ids
                    .clone()
                    .any(|node_id| node_id == assignment.node_id)
            });
            match chosen {
                Some(assignment) => assignment.shard_ids.push(shard_id),
                None => {
                    let node_id = self.choose_node(node_ids).ok_or(shard_id)?;
                    assignments.push(Assignment {
                        node_id,
                        shard_ids: vec![shard_id],
                    });
                }
            }
        }
        Ok(assignments)
    }

    fn choose_node(&self, node_ids: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let mut node_ids: Vec<_> = node_ids
            .filter(|&node_id| !self.transport.get_peer_status(node_id).is_down)
            .collect();
        let mut state = self.state.lock();
        // A Weyl sequence: a plain counter would correlate with the number of choices per read.
        state.rotation = state.rotation.wrapping_add(0x9e37_79b9);
        let first_index = (state.rotation >> 16).checked_rem(node_ids.len())?;
        node_ids.rotate_left(first_index);
        node_ids.into_iter().min_by_key(|node_id| {
            let load = state.loads.get(node_id).copied().unwrap_or_default();
            let is_remote = *node_id != self.transport.get_node_id();
            (
                load.is_penalized(),
                load.pending_read_count + u32::from(is_remote) * REMOTE_COST,
            )
        })
    }

    /// Counts a read toward the load of `node_id` until the result is dropped.
    pub(super) fn track_read(&self, node_id: NodeId) -> PendingRead<'_> {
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

    pub(super) fn penalize_node(&self, node_id: NodeId) {
        self.state
            .lock()
            .loads
            .entry(node_id)
            .or_default()
            .penalty_end_time = Some(Instant::now() + PENALTY_DURATION);
    }

    /// Avoids `node_id` for a while if `latency` is far above the mean.
    pub(super) fn penalize_outlier(&self, node_id: NodeId, latency: Duration) {
        let mut state = self.state.lock();
        if latency > MIN_HEDGE_DELAY.max(state.mean_latency.mul_f64(OUTLIER_FACTOR)) {
            let duration = MAX_PENALTY_DURATION.min(latency.mul_f64(OUTLIER_PENALTY_FACTOR));
            state.loads.entry(node_id).or_default().penalty_end_time =
                Some(Instant::now() + duration);
        }
    }

    /// Records a successful attempt of a hedged operation.
    pub(super) fn record_latency(&self, latency: Duration) {
        let mut state = self.state.lock();
        state.mean_latency = (state.mean_latency * (LATENCY_WINDOW_READ_COUNT - 1) + latency)
            / LATENCY_WINDOW_READ_COUNT;
        state.hedge_tokens = MAX_HEDGE_TOKENS.min(state.hedge_tokens + 1);
    }

    pub(super) fn get_hedge_delay(&self) -> Duration {
        MIN_HEDGE_DELAY.max(self.state.lock().mean_latency * HEDGE_DELAY_FACTOR)
    }

    /// After this delay any read is hedged, regardless of the budget. It grows with the mean
    /// latency, so that overload adds no hedges, and with the `slow_node_count` of the read, so
    /// that a long scan rarely runs on a third replica.
    pub(super) fn get_stall_delay(&self, slow_node_count: usize) -> Duration {
        let delay = MIN_STALL_DELAY.max(self.get_hedge_delay() * STALL_DELAY_FACTOR);
        delay * (1 + STALL_DELAY_FACTOR * slow_node_count as u32)
    }

    /// Returns whether the budget allows one more hedge.
    pub(super) fn try_spend_hedge_tokens(&self) -> bool {
        let mut state = self.state.lock();
        let remaining_tokens = state.hedge_tokens.checked_sub(HEDGE_COST_TOKENS);
        remaining_tokens
            .map(|tokens| state.hedge_tokens = tokens)
            .is_some()
    }
}

pub(super) struct PendingRead<'a> {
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
