//! The calling side of batches. See `journal/decisions/read-frames.md`.
//!
//! A node sends batchable calls at once while it is within a budget of frames. Beyond that, they
//! wait for the next flush, which sends one frame per peer. All peers are flushed together, because
//! a request that calls many peers waits for the last of them.

use std::{sync::Arc, time::Duration};

use liveshard_runtime::{Runtime, Stage};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::outbound::OutboundConnection;

/// After an idle period, this many calls to each peer are sent without a wait.
const BURST_INTERVAL_COUNT: u32 = 8;

/// A budget of `peer_count` frames per `flush_interval`.
#[derive(Clone, Copy)]
pub struct FrameBudget {
    pub flush_interval: Duration,
    pub peer_count: u32,
}

impl FrameBudget {
    fn get_frame_cost(self) -> Duration {
        self.flush_interval / self.peer_count.max(1)
    }
}

/// Decides when the queued calls of all connections are sent.
#[derive(Clone, Default)]
pub(crate) struct FlushScheduler(Arc<Mutex<FlushState>>);

#[derive(Default)]
struct FlushState {
    /// The state of a token bucket: when it is full again.
    refill_time: Option<Instant>,
    /// The connections with queued calls. A flush is scheduled unless this is empty.
    connections: Vec<(Arc<OutboundConnection>, FrameBudget)>,
}

impl FlushState {
    /// Returns the time until `budget` allows a frame.
    fn compute_delay(&self, budget: FrameBudget, now: Instant) -> Duration {
        (self.refill_time.unwrap_or(now) - now)
            .saturating_sub(budget.flush_interval * BURST_INTERVAL_COUNT)
    }

    fn charge_frame(&mut self, budget: FrameBudget, now: Instant) {
        self.refill_time = Some(self.refill_time.unwrap_or(now).max(now) + budget.get_frame_cost());
    }
}

impl FlushScheduler {
    /// Returns whether a call may be sent at once, in a frame of its own.
    pub(crate) fn try_charge_frame(&self, budget: FrameBudget) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let is_allowed = state.connections.is_empty() && state.compute_delay(budget, now).is_zero();
        if is_allowed {
            state.charge_frame(budget, now);
        }
        is_allowed
    }

    /// Adds `connection` to the next flush, which is at most one `flush_interval` away.
    pub(crate) fn schedule_flush(
        &self,
        runtime: &Runtime,
        connection: Arc<OutboundConnection>,
        budget: FrameBudget,
    ) {
        let mut state = self.0.lock();
        state.connections.push((connection, budget));
        if state.connections.len() == 1 {
            let (scheduler, now) = (self.clone(), Instant::now());
            let flush_time = now + state.compute_delay(budget, now).min(budget.flush_interval);
            drop(state);
            (runtime.get_stage_timings()).record_duration(Stage::FlushWait, flush_time - now);
            let flush = async move {
                sleep_until(flush_time).await;
                scheduler.flush_connections();
            };
            runtime.spawn_task(flush).detach();
        }
    }

    fn flush_connections(&self) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let connections = std::mem::take(&mut state.connections);
        for &(_, budget) in &connections {
            state.charge_frame(budget, now);
            // A flush can exceed the budget, but its debt must not outlast the load.
            let max_refill_time = now + budget.flush_interval * (BURST_INTERVAL_COUNT + 1);
            state.refill_time = state.refill_time.min(Some(max_refill_time));
        }
        drop(state);
        for (connection, budget) in connections {
            connection.send_queued_calls(budget.flush_interval);
        }
    }
}
