//! Batches the barrier queries of concurrent reads to one peer.
//!
//! Few requests are in flight, so their rate falls as the peer becomes slower.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use liveshard_model::NodeId;
use tokio::{sync::oneshot, time::Instant};

use super::{Query, Ticket, pacing::RequestPacer, retry_delay::RetryDelay};

/// Queries wait for the previous response. Beside a slow peer that would add up to a round trip to
/// each read, so they wait only for this fraction of its latency, and at least for the interval.
const MAX_IN_FLIGHT_COUNT: u32 = 4;
const MIN_PIPELINE_INTERVAL: Duration = Duration::from_millis(8);
/// A request without a response counts as lost after this time, or after a reconnection.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// A peer is silent if it has a request, and sends no response for this long plus
/// `SILENCE_ROUND_TRIP_COUNT` round trips.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// The first request on a connection also waits for the handshakes of TCP, TLS and the transport.
const SILENCE_ROUND_TRIP_COUNT: u32 = 5;
/// The number of responses over which a peer's latency is averaged.
const WINDOW_RESPONSE_COUNT: u32 = 8;
/// A peer that is not asked yields no latencies, so its mean decays until a read tries it again.
const LATENCY_HALF_LIFE: Duration = Duration::from_secs(4);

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
    /// When the oldest request that is not followed by an answered one becomes overdue.
    overdue_time: Option<Instant>,
    /// Set by the first query after a response or after `take_response_timeout`.
    silence_start_time: Option<Instant>,
    pacer: RequestPacer,
    /// The queries that were queued when the last response arrived wait until this time.
    pub resume_time: Option<Instant>,
    /// The mean latency of the responses, and the time of the last one.
    latency: Option<(Duration, Instant)>,
}

pub(super) struct OutgoingRequest {
    pub node_id: NodeId,
    pub ticket: Ticket,
    pub queries: Vec<Query>,
}

struct InFlightRequest {
    ticket: Ticket,
    send_time: Instant,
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
        self.find_overdue_duration(now).is_some()
    }

    pub fn find_overdue_duration(&self, now: Instant) -> Option<Duration> {
        now.checked_duration_since(self.overdue_time?)
    }

    /// Zero for a peer that has never answered.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        self.latency
            .map_or(Duration::ZERO, |(mean, response_time)| {
                let half_life_count = (now - response_time).as_secs() / LATENCY_HALF_LIFE.as_secs();
                mean / (1 << half_life_count.min(31))
            })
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
    pub fn take_request(
        &mut self,
        ticket: Ticket,
        now: Instant,
        retry_delay: &RetryDelay,
    ) -> Option<OutgoingRequest> {
        if self.queries.is_empty() || self.resume_time.is_some_and(|time| now < time) {
            return None;
        }
        self.silence_start_time.get_or_insert(now);
        (self.in_flight).pop_front_if(|request| now >= request.send_time + RESPONSE_TIMEOUT);
        let interval = MIN_PIPELINE_INTERVAL.max(self.estimate_latency(now) / MAX_IN_FLIGHT_COUNT);
        if self.in_flight.len() == MAX_IN_FLIGHT_COUNT as usize
            || (self.in_flight.back()).is_some_and(|last| now < last.send_time + interval)
        {
            return None;
        }
        let overdue_time = now + retry_delay.get_delay();
        self.in_flight.push_back(InFlightRequest {
            ticket,
            send_time: now,
            overdue_time,
            latches: std::mem::take(&mut self.latches),
        });
        self.last_ticket = ticket;
        self.overdue_time.get_or_insert(overdue_time);
        let next_queries = Vec::with_capacity(self.queries.len());
        Some(OutgoingRequest {
            node_id: self.node_id,
            ticket,
            queries: std::mem::replace(&mut self.queries, next_queries),
        })
    }

    /// Lets the next request be sent at once, because the earlier ones may be lost.
    pub fn abandon_requests(&mut self) {
        self.in_flight.clear();
    }

    /// Returns the latches of the request with `ticket` and of earlier, lost requests.
    pub fn take_latches(
        &mut self,
        ticket: Ticket,
        now: Instant,
        round_trip_time: Duration,
        retry_delay: &mut RetryDelay,
    ) -> Vec<Latch> {
        (self.silence_start_time, self.resume_time) = (None, None);
        let mut latches = Vec::new();
        while let Some(mut request) = self
            .in_flight
            .pop_front_if(|request| request.ticket <= ticket)
        {
            if request.ticket == ticket {
                let sum = self.estimate_latency(now) * (WINDOW_RESPONSE_COUNT - 1);
                let mean = (sum + (now - request.send_time)) / WINDOW_RESPONSE_COUNT;
                self.latency = Some((mean, now));
                let resume_time = self
                    .pacer
                    .charge_request(request.send_time, round_trip_time);
                self.resume_time =
                    (resume_time > now && !self.queries.is_empty()).then_some(resume_time);
                retry_delay.record_latency(now - request.send_time, resume_time - now);
            }
            request.latches.append(&mut latches);
            latches = request.latches;
        }
        self.overdue_time = self.in_flight.front().map(|request| request.overdue_time);
        latches
    }
}
