//! The calling side of one connection.

use std::{collections::BTreeMap, future::poll_fn, io, sync::Arc, task::Poll, time::Duration};

use bytes::Bytes;
use liveshard_model::NodeId;
use liveshard_runtime::{Connection, MemoryAccount};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    CallGroup, Message, Rpc, RpcError, TrafficClass,
    call_group::GroupMember,
    frame::{BatchedRequest, FrameReader, Header, decode_body, encode_frame, encode_message},
    handlers::Handlers,
    protocol::compute_method_id,
    send_queue::{FrameSender, FrameWriter, create_send_queue},
    streams::{Backlog, FRAGMENT_BYTES, StreamId, is_large_frame},
};

/// Bounds the work of the task that serves a batch.
const MAX_BATCH_CALL_COUNT: usize = 64;
/// A larger request gains nothing from a batch, and would delay the others.
const MAX_BATCHED_REQUEST_BYTES: usize = 64 << 10;

/// Accepts frames from its creation on; they are sent once the socket is connected.
pub(crate) struct OutboundConnection {
    node_id: NodeId,
    class: TrafficClass,
    sender: FrameSender,
    calls: Mutex<Calls>,
    /// Held while a flush writes its calls, so that no cancellation precedes its request.
    flush_lock: Mutex<()>,
    pub closed: CancellationToken,
}

struct Caller {
    /// `None` once the call has failed. Its `PendingCall` then cancels the handler.
    response_sender: Option<ResponseSender>,
    waits_for_suspect_peer: bool,
}

/// The body of a response, and the time of its arrival.
type Response = Result<(Bytes, Instant), RpcError>;

struct ResponseSender {
    channel: oneshot::Sender<Response>,
    /// Declared after `channel`, so that the call has failed when this wakes its caller.
    group_member: Option<GroupMember>,
    is_failure: fn(&[u8]) -> bool,
}

impl ResponseSender {
    fn send_response(mut self, body: Result<Bytes, RpcError>) {
        if let Some(member) = &mut self.group_member {
            member.has_succeeded = body.as_ref().is_ok_and(|body| !(self.is_failure)(body));
        }
        let _ = self.channel.send(body.map(|body| (body, Instant::now())));
    }
}

#[derive(Default)]
struct Calls {
    last_call_id: u64,
    pending: BTreeMap<u64, Caller>,
    /// The pending calls that wait for a flush.
    queued: BTreeMap<u64, BatchedRequest>,
    is_flush_scheduled: bool,
    is_closed: bool,
    /// The value of `last_call_id` at the previous `take_unconfirmed_traffic`.
    last_checked_call_id: u64,
    has_unconfirmed_traffic: bool,
}

impl OutboundConnection {
    pub(crate) fn new(
        account: &Arc<MemoryAccount>,
        node_id: NodeId,
        class: TrafficClass,
    ) -> (Arc<Self>, FrameWriter) {
        let (sender, writer) = create_send_queue(account, class);
        let connection = Self {
            node_id,
            class,
            sender,
            calls: Mutex::default(),
            flush_lock: Mutex::default(),
            closed: CancellationToken::new(),
        };
        (Arc::new(connection), writer)
    }

    pub(crate) fn get_backlog(&self) -> Backlog {
        self.sender.get_backlog()
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.sender.is_congested()
    }

    pub(crate) fn send_frame(&self, stream_id: Option<StreamId>, frame: Vec<u8>) {
        match stream_id {
            Some(_) => self.sender.queue_in_stream(stream_id, frame),
            None => self.sender.send_frame(frame),
        }
    }

    pub(crate) fn send_message<M: Message>(
        &self,
        stream_id: Option<u64>,
        message: &M,
    ) -> Result<(), RpcError> {
        if self.sender.is_full() {
            return Err(RpcError::Overloaded);
        }
        if M::CLASS != TrafficClass::Control {
            self.calls.lock().has_unconfirmed_traffic = true;
        }
        self.send_frame(stream_id.map(StreamId::Messages), encode_message(message)?);
        Ok(())
    }

    fn register_call<'a, R: Rpc>(
        &'a self,
        group: Option<&'a CallGroup>,
    ) -> Result<PendingCall<'a>, RpcError> {
        if self.sender.is_full() {
            return Err(RpcError::Overloaded);
        }
        let (channel, response) = oneshot::channel();
        let mut calls = self.calls.lock();
        if calls.is_closed {
            return Err(RpcError::Unreachable);
        }
        calls.last_call_id += 1;
        let call_id = calls.last_call_id;
        let caller = Caller {
            response_sender: Some(ResponseSender {
                channel,
                group_member: group.map(CallGroup::add_call),
                is_failure: R::is_failure,
            }),
            waits_for_suspect_peer: R::WAITS_FOR_SUSPECT_PEER,
        };
        calls.pending.insert(call_id, caller);
        Ok(PendingCall {
            connection: self,
            call_id,
            response,
            group,
        })
    }

    pub(crate) async fn call<R: Rpc>(
        &self,
        request: &R,
        uses_streams: bool,
    ) -> Result<R::Response, RpcError> {
        let mut call = self.register_call::<R>(None)?;
        let frame = call.encode_request(request)?;
        // A queued frame outlasts the cancellation of its call, and so the memory of its request.
        if frame.len() > FRAGMENT_BYTES && self.is_congested() {
            tokio::select! {
                biased;
                _ = &mut call.response => return Err(RpcError::Disconnected),
                () = self.sender.wait_for_capacity() => {}
            }
        }
        self.send_request(frame, uses_streams);
        Ok(call.receive_response().await?.0)
    }

    pub(crate) fn start_call<'a, R: Rpc>(
        &'a self,
        request: &R,
        group: Option<&'a CallGroup>,
    ) -> Result<PendingCall<'a>, RpcError> {
        let call = self.register_call::<R>(group)?;
        self.send_request(call.encode_request(request)?, false);
        Ok(call)
    }

    fn send_request(&self, frame: Vec<u8>, uses_streams: bool) {
        let is_streamed =
            uses_streams && is_large_frame(frame.len(), self.sender.get_queued_bytes());
        let size_class = frame.len().ilog2();
        self.send_frame(
            is_streamed.then_some(StreamId::Requests { size_class }),
            frame,
        );
    }

    /// Like `start_call`, but the request waits for `send_queued_calls`, which `schedule_flush` arranges.
    pub(crate) fn queue_call<'a, R: Rpc>(
        &'a self,
        request: &R,
        group: Option<&'a CallGroup>,
        schedule_flush: impl FnOnce(),
    ) -> Result<PendingCall<'a>, RpcError> {
        let frame = encode_frame(request)?;
        if frame.len() > MAX_BATCHED_REQUEST_BYTES {
            drop(frame);
            return self.start_call(request, group);
        }
        let call = self.register_call::<R>(group)?;
        let request = BatchedRequest {
            method_id: compute_method_id(R::NAME),
            call_id: call.call_id,
            body: Bytes::from(frame).slice(size_of::<u32>()..),
        };
        let is_flush_scheduled = {
            let mut calls = self.calls.lock();
            calls.queued.insert(call.call_id, request);
            std::mem::replace(&mut calls.is_flush_scheduled, true)
        };
        if !is_flush_scheduled {
            schedule_flush();
        }
        Ok(call)
    }

    pub(crate) fn send_queued_calls(&self, max_response_delay: Duration) {
        let (_flush, mut calls) = (self.flush_lock.lock(), self.calls.lock());
        calls.is_flush_scheduled = false;
        let requests = Vec::from_iter(std::mem::take(&mut calls.queued).into_values());
        drop(calls);
        for requests in requests.chunks(MAX_BATCH_CALL_COUNT) {
            let frame = encode_frame(&(Header::Batch { max_response_delay }, requests));
            (self.sender).send_frame(frame.expect("a batch is smaller than MAX_FRAME_BYTES"));
        }
    }

    /// Returns whether, since the previous check, a message was sent, a call was abandoned, or a
    /// call has been pending throughout.
    pub(crate) fn take_unconfirmed_traffic(&self) -> bool {
        let calls = &mut *self.calls.lock();
        let checked_id = std::mem::replace(&mut calls.last_checked_call_id, calls.last_call_id);
        std::mem::take(&mut calls.has_unconfirmed_traffic)
            || calls.pending.range(..=checked_id).next().is_some()
    }

    /// Sends the queued frames and delivers responses until the socket fails.
    pub(crate) async fn drive_socket(
        &self,
        socket: Box<dyn Connection>,
        writer: FrameWriter,
        handlers: &Handlers,
    ) -> io::Result<()> {
        let (read_half, write_half) = socket.into_halves()?;
        tokio::select! {
            biased;
            result = writer.write_frames(write_half) => result,
            result = self.deliver_responses(FrameReader::new(read_half, self.class), handlers) => result,
        }
    }

    async fn deliver_responses(
        &self,
        mut reader: FrameReader,
        handlers: &Handlers,
    ) -> io::Result<()> {
        loop {
            match reader.read_frame().await? {
                (Header::Response { call_id, status }, body) => {
                    let caller = self.calls.lock().pending.remove(&call_id);
                    if let Some(sender) = caller.and_then(|caller| caller.response_sender) {
                        sender.send_response(status.map(|()| body));
                    }
                }
                (Header::Message { method_id }, body) => {
                    handlers.handle_message(self.node_id, method_id, &body, &self.sender)?
                }
                (header, _) => {
                    return Err(io::Error::other(format!(
                        "expected a response or a message, received {header:?}"
                    )));
                }
            }
        }
    }

    /// Fails the pending calls that do not wait for a suspect peer. The connection stays open.
    pub(crate) fn abandon_calls(&self) {
        for caller in self.calls.lock().pending.values_mut() {
            if !caller.waits_for_suspect_peer {
                caller.response_sender = None;
            }
        }
    }

    /// Fails all pending calls and ends the task that drives the socket.
    pub(crate) fn close_connection(&self) {
        let mut calls = self.calls.lock();
        calls.is_closed = true;
        calls.pending.clear();
        self.closed.cancel();
    }
}

/// Cancels the peer's handler if the caller stops waiting.
pub(crate) struct PendingCall<'a> {
    connection: &'a OutboundConnection,
    call_id: u64,
    response: oneshot::Receiver<Response>,
    group: Option<&'a CallGroup>,
}

impl PendingCall<'_> {
    fn encode_request<R: Rpc>(&self, request: &R) -> Result<Vec<u8>, RpcError> {
        let (method_id, call_id) = (compute_method_id(R::NAME), self.call_id);
        encode_frame(&(Header::Request { method_id, call_id }, request))
    }

    /// Also returns when the response arrived.
    pub(crate) async fn receive_response<T: DeserializeOwned>(
        mut self,
    ) -> Result<(T, Instant), RpcError> {
        let response = match self.group {
            None => (&mut self.response).await.ok(),
            Some(group) => {
                poll_fn(|context| {
                    group.register_waker(context.waker());
                    match self.response.try_recv() {
                        Err(TryRecvError::Empty) => Poll::Pending,
                        result => Poll::Ready(result.ok()),
                    }
                })
                .await
            }
        };
        let (body, arrival_time) = response.ok_or(RpcError::Disconnected)??;
        Ok((decode_body(&body)?, arrival_time))
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        let call_id = self.call_id;
        let mut calls = self.connection.calls.lock();
        let is_sent = calls.queued.remove(&call_id).is_none();
        if calls.pending.remove(&call_id).is_some() && is_sent {
            calls.has_unconfirmed_traffic = true;
            drop(calls);
            let _flush = self.connection.flush_lock.lock();
            let frame =
                encode_frame(&Header::Cancel { call_id }).expect("a header is serializable");
            self.connection.sender.queue_frame(frame);
        }
    }
}
