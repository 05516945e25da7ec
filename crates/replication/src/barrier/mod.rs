//! Read indexes for many groups in one round trip, without clocks.
//!
//! [`liveshard_raft::ReadQuorum`] decides which answers confirm a read; this module collects them in
//! parallel. With three voters, the asking replica and one other suffice. Most reads need no leader,
//! so they wait for neither a failover nor a handover, and a read of many groups without writes in
//! flight asks one peer instead of every leader. See `journal/decisions/read-barrier.md`.

mod pacing;
mod peer_queue;
mod retry_delay;
mod slot;
mod table;

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_model::{NodeId, ReplicaId};
use liveshard_raft::{Answer, Member, Ticket};
use liveshard_transport::{Message, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep_until},
};

pub(crate) use self::slot::PublishedState;
use self::{
    peer_queue::OutgoingRequest,
    table::{Read, Table},
};
use crate::{
    BarrierError,
    watermarks::{WalWatermark, WatermarkTracker},
};

/// The delay between the attempts of a read doubles up to this limit.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(80);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Query {
    from: ReplicaId,
    to: ReplicaId,
}

#[derive(Serialize, Deserialize)]
struct BarrierRequest {
    /// Tickets restart with each process.
    process_id: u64,
    ticket: Ticket,
    queries: Vec<Query>,
}

impl Message for BarrierRequest {
    const NAME: &'static str = "replication.barrier_request";
    const CLASS: TrafficClass = TrafficClass::Query;
}

#[derive(Serialize, Deserialize)]
struct BarrierResponse {
    process_id: u64,
    ticket: Ticket,
    watermark: WalWatermark,
    answers: Vec<(Query, Answer)>,
}

impl Message for BarrierResponse {
    const NAME: &'static str = "replication.barrier_response";
    const CLASS: TrafficClass = TrafficClass::Query;
}

#[derive(Clone)]
pub(crate) struct ReadBarrier(Arc<SharedBarrier>);

struct SharedBarrier {
    transport: Transport,
    watermarks: Arc<WatermarkTracker>,
    process_id: u64,
    table: Mutex<Table>,
    /// Signals a change of any group's [`PublishedState`] other than an advancing commit index.
    leadership_changed: Notify,
}

impl ReadBarrier {
    pub fn start(transport: Transport, watermarks: Arc<WatermarkTracker>) -> Self {
        let barrier = Self(Arc::new(SharedBarrier {
            transport: transport.clone(),
            process_id: watermarks.get_own_watermark().process_id,
            watermarks,
            table: Mutex::default(),
            leadership_changed: Notify::new(),
        }));
        let receiver = barrier.clone();
        transport.register_replying_handler(move |request| receiver.answer_request(request));
        let receiver = barrier.clone();
        transport.register_message_handler(move |from, response| {
            receiver.handle_response(from, response)
        });
        barrier
    }

    /// With `None`, the local replica `member` neither asks nor answers.
    pub fn publish_state(&self, member: Member, state: Option<PublishedState>) {
        let mut table = self.0.table.lock();
        let has_leadership_changed = table.set_state(member, state);
        let new_peer_ids = std::mem::take(&mut table.new_peer_ids);
        drop(table);
        // The first read of a replica is often a hedge or a retry, which must wait for no handshake.
        for node_id in new_peer_ids {
            (self.0.transport).open_connection(node_id, BarrierRequest::CLASS);
        }
        if has_leadership_changed {
            self.0.leadership_changed.notify_waiters();
        }
    }

    /// Reports that a request to `node_id`, or its response, may have been lost.
    pub fn handle_reconnection(&self, node_id: NodeId) {
        let request = self.0.table.lock().abandon_requests(node_id);
        if let Some(request) = request {
            self.send_request(request);
        }
    }

    /// Returns the local replicas whose leader has stopped answering barrier requests.
    pub fn take_replicas_with_silent_leader(&self) -> Vec<ReplicaId> {
        let get_round_trip_time = |id| self.0.transport.get_peer_status(id).round_trip_time;
        (self.0.table.lock()).take_replicas_with_silent_leader(Instant::now(), get_round_trip_time)
    }

    /// Returns, for each local replica, an index that covers every write acknowledged so far.
    pub async fn fetch_read_indexes(
        &self,
        replica_ids: Vec<ReplicaId>,
        deadline: Instant,
    ) -> Vec<Result<u64, BarrierError>> {
        let mut read = Read::new(replica_ids);
        let mut retry_delay = self.0.table.lock().retry_delay.get_read_delay();
        // The queries of a retry wait behind the earlier ones, whose answers may suffice.
        let mut attempts = FuturesUnordered::new();
        loop {
            let mut leadership_changed = pin!(self.0.leadership_changed.notified());
            let is_retry = read.has_ticket();
            let now = Instant::now();
            let (latch, all_answered) = oneshot::channel();
            let latch = Arc::new(latch);
            let requests = self.0.table.lock().queue_queries(&mut read, &latch, now);
            drop(latch);
            requests
                .into_iter()
                .for_each(|request| self.send_request(request));
            if read.is_complete() || now >= deadline {
                break;
            }
            attempts.push(all_answered);
            let retry_time = deadline.min(now + retry_delay);
            let is_complete = loop {
                tokio::select! {
                    biased;
                    Some(_) = attempts.next() => {
                        let is_complete = self.0.table.lock().collect_outcomes(&mut read);
                        if is_complete || !is_retry {
                            break is_complete;
                        }
                    }
                    () = &mut leadership_changed, if is_retry => break false,
                    () = sleep_until(retry_time) => {
                        if is_retry {
                            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                        }
                        break false;
                    }
                }
            };
            if is_complete {
                break;
            }
        }
        read.outcomes
    }

    fn send_request(&self, request: OutgoingRequest) {
        let OutgoingRequest {
            node_id,
            ticket,
            queries,
        } = request;
        let request = BarrierRequest {
            process_id: self.0.process_id,
            ticket,
            queries,
        };
        self.0.transport.send_message(node_id, &request);
    }

    async fn send_paced_request(self, node_id: NodeId, send_time: Instant) {
        sleep_until(send_time).await;
        let request = self.0.table.lock().take_request(node_id);
        if let Some(request) = request {
            self.send_request(request);
        }
    }

    fn answer_request(&self, request: BarrierRequest) -> BarrierResponse {
        let mut answers = Vec::with_capacity(request.queries.len());
        let table = self.0.table.lock();
        answers.extend(
            request
                .queries
                .iter()
                .map(|query| (*query, table.get_answer(query.to))),
        );
        drop(table);
        BarrierResponse {
            process_id: request.process_id,
            ticket: request.ticket,
            watermark: self.0.watermarks.get_own_watermark(),
            answers,
        }
    }

    fn handle_response(&self, from: NodeId, response: BarrierResponse) {
        if response.process_id != self.0.process_id
            || !self.0.watermarks.accept_watermark(from, response.watermark)
        {
            return;
        }
        let round_trip_times = (self.0.transport.get_peer_status(from)).recent_round_trip_times;
        let mut table = self.0.table.lock();
        table.record_answers(response.ticket, &response.answers);
        let (latches, resume_time) =
            table.complete_request(from, response.ticket, round_trip_times.mean);
        let next_request = table.take_request(from);
        drop(table);
        if let Some(request) = next_request {
            self.send_request(request);
        }
        if let Some(time) = resume_time {
            let send = self.clone().send_paced_request(from, time);
            self.0.transport.get_runtime().spawn_task(send).detach();
        }
        // The woken readers lock the table, so it is released first.
        drop(latches);
    }
}
