//! Lets a refusal discard a compressed request body without inflating it.

use std::{mem, sync::Arc};

use axum::{
    body::{Body, BodyDataStream},
    extract::Request,
    http::header::CONTENT_ENCODING,
};
use futures::{
    StreamExt,
    stream::{self, Fuse},
};
use parking_lot::Mutex;

/// A request extension with the unread part of the body, as the client sends it.
#[derive(Clone)]
pub(crate) struct RawBody(Arc<Mutex<Fuse<BodyDataStream>>>);

impl RawBody {
    pub fn attach_extension(mut request: Request) -> Request {
        if request.headers().contains_key(CONTENT_ENCODING) {
            let chunks = mem::take(request.body_mut()).into_data_stream();
            let raw_body = Self(Arc::new(Mutex::new(chunks.fuse())));
            request.extensions_mut().insert(raw_body.clone());
            *request.body_mut() = raw_body.into_body();
        }
        request
    }

    pub fn into_body(self) -> Body {
        Body::from_stream(stream::poll_fn(move |context| {
            self.0.lock().poll_next_unpin(context)
        }))
    }
}
