//! Detects an HTTP/2 client that reads its socket, but grants a response no flow control window.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    response::Response,
};
use hyper::body::SizeHint;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::response_body::{FramePoll, attach_to_chunk};

/// The HTTP/2 responses of one connection. Each chunk that waits for the client holds a reference to
/// the epoch in which its wait began.
#[derive(Clone, Default)]
pub(super) struct UnsentResponses(Arc<Mutex<Epoch>>);

type Epoch = Arc<()>;

impl UnsentResponses {
    pub fn track_response(self, response: Response) -> Response {
        let epoch = Some(self.0.lock().clone());
        response.map(|body| {
            Body::new(TrackedBody {
                body,
                responses: self,
                epoch,
            })
        })
    }

    /// Cancels `close` once a chunk has waited for `body_timeout`. Returns after the same time again,
    /// in which the connection's other requests can finish.
    pub async fn wait_for_timeout(&self, body_timeout: Duration, close: &CancellationToken) {
        loop {
            let epoch = std::mem::take(&mut *self.0.lock());
            sleep(body_timeout).await;
            if Arc::strong_count(&epoch) > 1 {
                close.cancel();
                sleep(body_timeout).await;
                if Arc::strong_count(&epoch) > 1 {
                    return;
                }
            }
        }
    }
}

struct TrackedBody {
    body: Body,
    responses: UnsentResponses,
    /// `None` while the client waits for `body`.
    epoch: Option<Epoch>,
}

impl HttpBody for TrackedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> FramePoll {
        self.epoch = None;
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let epoch = self.responses.0.lock().clone();
        self.epoch = Some(epoch.clone());
        Poll::Ready(frame).map_ok(|frame| frame.map_data(|data| attach_to_chunk(data, epoch)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
