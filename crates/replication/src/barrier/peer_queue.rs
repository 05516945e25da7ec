//! Batches the barrier queries of concurrent reads to one peer.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use tokio::{sync::oneshot, time::Instant};

use super::{MIN_RETRY_DELAY, Query, Ticket};

/// Queries wait for the previous response, which batches them under load. On a slow or lossy link,
/// a read that arrives this long after the previous request starts another.
const PIPELINE_INTERVAL: Duration = Duration::from_millis(1);
const MAX_IN_FLIGHT_COUNT: usize = 64;

/// Each request that a read needs holds a clone. Dropping the last one wakes the reader, once.
pub(super) type Latch = Arc<oneshot::Sender<Infallible>>;

#[derive(Default)]
pub(super) struct PeerQueue {
    pub queries: Vec<Query>,
    /// The ticket of the last request. It identifies the batch that is being queued.
    pub last_ticket: Ticket,
    latches: Vec<Latch>,
    in_flight: VecDeque<InFlightRequest>,
}

struct InFlightRequest {
    ticket: Ticket,
    send_time: Instant,
    latches: Vec<Latch>,
}

impl PeerQueue {
    pub fn has_latch(&self, latch: &Latch) -> bool {
        self.latches
            .last()
            .is_some_and(|last| Arc::ptr_eq(last, latch))
    }

    pub fn add_latch(&mut self, latch: &Latch) {
        self.latches.push(latch.clone());
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.in_flight
            .front()
            .is_some_and(|request| now - request.send_time >= MIN_RETRY_DELAY)
    }

    /// Returns the queued queries under the new `ticket`, if they should be sent now.
    pub fn take_request(&mut self, ticket: Ticket, now: Instant) -> Option<(Ticket, Vec<Query>)> {
        let is_busy = self
            .in_flight
            .back()
            .is_some_and(|request| now - request.send_time < PIPELINE_INTERVAL);
        if is_busy || self.queries.is_empty() {
            return None;
        }
        if self.in_flight.len() == MAX_IN_FLIGHT_COUNT {
            self.in_flight.pop_front();
        }
        self.in_flight.push_back(InFlightRequest {
            ticket,
            send_time: now,
            latches: std::mem::take(&mut self.latches),
        });
        self.last_ticket = ticket;
        let next_queries = Vec::with_capacity(self.queries.len());
        Some((ticket, std::mem::replace(&mut self.queries, next_queries)))
    }

    /// Returns the latches of the request with `ticket` and of earlier, lost requests.
    pub fn take_latches(&mut self, ticket: Ticket) -> Vec<Latch> {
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
