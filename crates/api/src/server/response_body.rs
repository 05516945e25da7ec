//! Keeps a response in the memory budget until it has been sent, or its client has stopped reading.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    http::header::{CONTENT_ENCODING, CONTENT_LENGTH},
    response::Response,
};
use futures::{FutureExt, future::Fuse};
use hyper::body::{Frame, SizeHint};
use liveshard_runtime::{RequestScope, Task};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

use super::Server;

const CHUNK_BYTES: usize = 128 << 10;
/// Bounds the chunks of one response that the channel and the HTTP library hold.
const MAX_BUFFERED_BYTES: usize = 6 * CHUNK_BYTES;
/// Compressing more takes several milliseconds.
const MAX_INLINE_COMPRESSED_BYTES: usize = 256 << 10;
/// Replaces `body_timeout` for a chunk while other requests wait for memory.
const CONTENDED_CHUNK_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) type FramePoll = Poll<Option<Result<Frame<Bytes>, axum::Error>>>;

pub(super) fn attach_scope(
    response: Response,
    scope: Arc<RequestScope>,
    server: &Arc<Server>,
) -> Response {
    let (mut parts, body) = response.into_parts();
    if parts.headers.contains_key(CONTENT_ENCODING)
        && scope.get_reserved_bytes() > MAX_INLINE_COMPRESSED_BYTES
    {
        scope.set_expensive();
    }
    // A gRPC error has no body, and is valid only if its HEADERS frame ends the stream.
    let body = if scope.is_expensive() && !body.is_end_stream() {
        if let Some(byte_count) = body.size_hint().exact() {
            parts
                .headers
                .entry(CONTENT_LENGTH)
                .or_insert(byte_count.into());
        }
        Body::new(ChunkedBody::new(body, scope.clone(), server.clone()))
    } else {
        body
    };
    attach_reservation(Response::from_parts(parts, body), scope)
}

/// Keeps `reservation` until all of `response` has been sent.
pub(super) fn attach_reservation(
    response: Response,
    reservation: Arc<impl Send + Sync + 'static>,
) -> Response {
    response.map(|body| Body::new(Scoped(body, reservation)))
}

pub(super) fn attach_to_chunk(chunk: Bytes, reservation: Arc<dyn Send + Sync>) -> Bytes {
    Bytes::from_owner(Scoped(chunk, reservation))
}

/// A body or a chunk that keeps its request's reservation.
struct Scoped<T>(T, Arc<dyn Send + Sync>);

impl AsRef<[u8]> for Scoped<Bytes> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl HttpBody for Scoped<Body> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> FramePoll {
        let frame = Pin::new(&mut self.0).poll_frame(context);
        frame.map_ok(|frame| frame.map_data(|data| attach_to_chunk(data, self.1.clone())))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

/// Polls a body on a low-priority thread, because that encodes and compresses it. The HTTP library
/// receives copies, so the body can be freed while the connection is blocked.
struct ChunkedBody {
    frames: mpsc::Receiver<Frame<Bytes>>,
    producer: Fuse<Task<Result<(), axum::Error>>>,
}

impl ChunkedBody {
    fn new(body: Body, scope: Arc<RequestScope>, server: Arc<Server>) -> Self {
        let (sender, frames) = mpsc::channel(2);
        let producer = server.runtime.clone().spawn_task(async move {
            let result = scope.run_request(send_frames(body, sender, server)).await;
            scope.finish_reservation(MAX_BUFFERED_BYTES);
            result
        });
        Self {
            frames,
            producer: producer.fuse(),
        }
    }
}

impl HttpBody for ChunkedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> FramePoll {
        Poll::Ready(match ready!(self.frames.poll_recv(context)) {
            Some(frame) => Some(Ok(frame)),
            None => ready!(self.producer.poll_unpin(context)).err().map(Err),
        })
    }
}

async fn send_frames(
    mut body: Body,
    sender: mpsc::Sender<Frame<Bytes>>,
    server: Arc<Server>,
) -> Result<(), axum::Error> {
    while let Some(frame) = poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await {
        match frame?.into_data() {
            Ok(data) => {
                for chunk in data.chunks(CHUNK_BYTES) {
                    send_frame(Frame::data(Bytes::copy_from_slice(chunk)), &sender, &server)
                        .await?;
                }
            }
            Err(trailers) => send_frame(trailers, &sender, &server).await?,
        }
    }
    Ok(())
}

async fn send_frame(
    frame: Frame<Bytes>,
    sender: &mpsc::Sender<Frame<Bytes>>,
    server: &Server,
) -> Result<(), axum::Error> {
    let (start_time, body_timeout) = (Instant::now(), server.options.body_timeout);
    loop {
        match timeout(CONTENDED_CHUNK_TIMEOUT.min(body_timeout), sender.reserve()).await {
            Ok(permit) => {
                return permit
                    .map(|permit| permit.send(frame))
                    .map_err(axum::Error::new);
            }
            Err(error)
                if server.runtime.has_memory_waiters() || start_time.elapsed() >= body_timeout =>
            {
                return Err(axum::Error::new(error));
            }
            Err(_) => {}
        }
    }
}
