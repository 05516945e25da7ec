//! Batches the barrier queries of concurrent reads to one peer.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use liveshard_model::NodeId;
use tokio::{sync::oneshot, time::Instant};

use super::{MIN_RETRY_DELAY, Query, Ticket};

/// Queries wait for the previous response, which batches them under load. On a slow or lossy link,
/// a read that arrives this long after the previous request starts another.
const PIPELINE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_IN_FLIGHT_COUNT: usize = 64;
/// A peer is silent if it has a request, and sends no response for this long plus
/// `SILENCE_ROUND_TRIP_COUNT` round trips.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// The first request on a connection also waits for the handshakes of TCP, TLS and the transport.
const SILENCE_ROUND_TRIP_COUNT: u32 = 5;

/// Each request that a read needs holds a clone. Dropping the last one wakes the reader, once.
pub(super) type Latch = Arc<oneshot::Sender<Infallible>>;

#[derive(Default)]
pub(super) struct PeerQueue {
    node_id: NodeId,
    pub queries: Vec<Query>,
    /// The ticket of the last request. It identifies the batch that is being queued.
    pub last_ticket: Ticket,
    pub latches: Vec<Latch>,
    in_flight: VecDeque<InFlightRequest>,
    /// Set by the first request after a response or after `take_response_timeout`.
    silence_start_time: Option<Instant>,
}

pub(super) struct OutgoingRequest {
    pub node_id: NodeId,
    pub ticket: Ticket,
    pub queries: Vec<Query>,
}

struct InFlightRequest {
    ticket: Ticket,
    pipeline_time: Instant,
    overdue_time: Instant,
    latches: Vec<Latch>,
}

impl PeerQueue {
    pub fn new(node_id: NodeId) -> Self {
        Self {
            node_id,
            ..Self::default()
        }
    }

    pub fn has_latch(&self, latch: &Latch) -> bool {
        self.latches
            .last()
            .is_some_and(|last| Arc::ptr_eq(last, latch))
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.in_flight
            .front()
            .is_some_and(|request| now >= request.overdue_time)
    }

    pub fn take_response_timeout(
        &mut self,
        now: Instant,
        get_round_trip_time: impl Fn() -> Duration,
    ) -> bool {
        let get_timeout = || MIN_SILENCE_TIMEOUT + SILENCE_ROUND_TRIP_COUNT * get_round_trip_time();
        (self
            .silence_start_time
            .take_if(|time| now >= *time + get_timeout()))
        .is_some()
    }

    /// Returns the queued queries under the new `ticket`, if they should be sent now.
    pub fn take_request(&mut self, ticket: Ticket, now: Instant) -> Option<OutgoingRequest> {
        let is_busy = self
            .in_flight
            .back()
            .is_some_and(|request| now < request.pipeline_time);
        if is_busy || self.queries.is_empty() {
            return None;
        }
        if self.in_flight.len() == MAX_IN_FLIGHT_COUNT {
            self.in_flight.pop_front();
        }
        self.in_flight.push_back(InFlightRequest {
            ticket,
            pipeline_time: now + PIPELINE_INTERVAL,
            overdue_time: now + MIN_RETRY_DELAY,
            latches: std::mem::take(&mut self.latches),
        });
        self.last_ticket = ticket;
        self.silence_start_time.get_or_insert(now);
        let next_queries = Vec::with_capacity(self.queries.len());
        Some(OutgoingRequest {
            node_id: self.node_id,
            ticket,
            queries: std::mem::replace(&mut self.queries, next_queries),
        })
    }

    /// Returns the latches of the request with `ticket` and of earlier, lost requests.
    pub fn take_latches(&mut self, ticket: Ticket) -> Vec<Latch> {
        self.silence_start_time = None;
        let mut latches = Vec::new();
        while let Some(mut request) = self
            .in_flight
            .pop_front_if(|request| request.ticket <= ticket)
        {
            request.latches.append(&mut latches);
            latches = request.latches;
        }
        latches
    }
}
