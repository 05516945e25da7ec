//! The limits on the time and the memory that request bodies take.

use std::{mem, sync::Arc, task::Poll, time::Duration};

use axum::{
    body::{Body, BodyDataStream, Bytes},
    extract::Request,
    http::Version,
};
use futures::{StreamExt, poll, stream};
use liveshard_runtime::{RequestScope, request_scope::announce_cost};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Server, guard::Refusal};

/// Keeps clients without a key from using up the memory for bodies.
pub(crate) const MAX_PUBLIC_BODY_BYTES: usize = 1024;

/// The approximate cost of decoding one byte. A compressed gRPC message is inflated in one step, to
/// a size that is unknown before.
const BYTE_COST_NS: f64 = 5.0;
const COMPRESSED_BYTE_COST_NS: f64 = 500.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum BodyKind {
    /// The handler holds the content, in some form, until it responds.
    Buffered,
    /// The handler consumes each part before it reads the next.
    Streamed,
    /// The route needs no key.
    Public,
}

/// Accounts for one body. Its bytes count as in flight until the meter is dropped.
pub(super) struct BodyMeter {
    server: Arc<Server>,
    kind: BodyKind,
    is_http2: bool,
    byte_cost_ns: f64,
    start_time: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    byte_count: usize,
    /// It does not count toward `body_timeout`.
    memory_wait_duration: Duration,
    refusal: Option<(Refusal, Body)>,
}

impl BodyMeter {
    /// Replaces the body of `request` with one that fails at a limit.
    pub fn attach_meter(server: Arc<Server>, kind: BodyKind, request: &mut Request) -> Arc<Self> {
        let byte_cost_ns = match request.headers().get("grpc-encoding") {
            Some(encoding) if encoding != "identity" => COMPRESSED_BYTE_COST_NS,
            _ => BYTE_COST_NS,
        };
        let is_http2 = request.version() == Version::HTTP_2;
        let body = request.body_mut();
        let meter = Arc::new(Self {
            server,
            kind,
            is_http2,
            byte_cost_ns,
            start_time: Instant::now(),
            state: Mutex::default(),
        });
        let initial_state = (meter.clone(), mem::take(body).into_data_stream());
        let chunks = stream::unfold(initial_state, |(meter, mut chunks)| async move {
            let chunk = meter.read_chunk(&mut chunks).await?;
            Some((chunk, (meter, chunks)))
        });
        *body = Body::from_stream(chunks.fuse());
        meter
    }

    pub fn get_byte_count(&self) -> usize {
        self.state.lock().byte_count
    }

    /// Returns the limit at which the body failed, and the unread rest of the body.
    pub fn take_refusal(&self) -> Option<(Refusal, Body)> {
        self.state.lock().refusal.take()
    }

    async fn read_chunk(&self, chunks: &mut BodyDataStream) -> Option<Result<Bytes, axum::Error>> {
        let body_timeout = self.server.options.body_timeout;
        let remaining_time = match self.kind {
            BodyKind::Streamed => body_timeout,
            _ => (body_timeout + self.state.lock().memory_wait_duration)
                .saturating_sub(self.start_time.elapsed()),
        };
        let (refusal, rest) = match timeout(remaining_time, chunks.next()).await {
            Err(_) => (Refusal::BodyTimeout(body_timeout), Body::empty()),
            Ok(Some(Ok(chunk))) => match self.reserve_bytes(chunk.len()).await {
                Ok(()) => {
                    let byte_count = self.state.lock().byte_count;
                    announce_cost(byte_count as f64 * self.byte_cost_ns).await;
                    return Some(Ok(chunk));
                }
                Err(refusal) => {
                    let rest = mem::replace(chunks, Body::empty().into_data_stream());
                    (refusal, Body::from_stream(rest))
                }
            },
            Ok(end_or_error) => return end_or_error,
        };
        self.state.lock().refusal = Some((refusal.clone(), rest));
        Some(Err(axum::Error::new(refusal)))
    }

    /// A body that does not fit beside the small requests joins the large ones. While it waits for
    /// their memory, flow control holds its client back.
    async fn reserve_bytes(&self, byte_count: usize) -> Result<(), Refusal> {
        self.count_bytes(byte_count)?;
        let Some(scope) = RequestScope::find_current() else {
            return Ok(());
        };
        if !scope.is_large() && scope.charge_memory(byte_count).is_ok() {
            return Ok(());
        }
        let mut reservation = Box::pin(scope.reserve_large_memory(byte_count));
        if let Poll::Ready(result) = poll!(&mut reservation) {
            return Ok(result?);
        }
        let permit = (self.is_http2).then(|| self.server.waiting_stream_permits.try_acquire());
        let _permit = (permit.transpose()).map_err(|_| Refusal::WaitingStreams)?;
        let start_time = Instant::now();
        reservation.await?;
        self.state.lock().memory_wait_duration += start_time.elapsed();
        Ok(())
    }

    fn count_bytes(&self, byte_count: usize) -> Result<(), Refusal> {
        let mut state = self.state.lock();
        match self.kind {
            BodyKind::Buffered => u32::try_from(byte_count)
                .ok()
                .and_then(|count| self.server.body_byte_permits.try_acquire_many(count).ok())
                .ok_or(Refusal::InflightBytes(
                    self.server.options.max_inflight_body_bytes.get(),
                ))?
                .forget(),
            BodyKind::Public if state.byte_count + byte_count > MAX_PUBLIC_BODY_BYTES => {
                return Err(Refusal::PublicBodyBytes(MAX_PUBLIC_BODY_BYTES));
            }
            _ => {}
        }
        state.byte_count += byte_count;
        Ok(())
    }
}

impl Drop for BodyMeter {
    fn drop(&mut self) {
        if self.kind == BodyKind::Buffered {
            let byte_count = self.state.get_mut().byte_count;
            self.server.body_byte_permits.add_permits(byte_count);
        }
    }
}
