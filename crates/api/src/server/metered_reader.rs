//! Limits the input of an anonymous connection that the HTTP library holds. `h2` otherwise parses
//! all available frames before it reports one request, and reads on while its responses queue.

use std::{
    io, mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::{anonymous::ClientConnection, corking::CorkedStream};

const MAX_ANONYMOUS_READ_BYTES: u64 = 4 << 10;

pub(super) struct MeteredReader<S> {
    stream: CorkedStream<S>,
    client: Arc<ClientConnection>,
    must_yield: bool,
}

impl<S> MeteredReader<S> {
    pub fn new(stream: CorkedStream<S>, client: Arc<ClientConnection>) -> Self {
        Self {
            stream,
            client,
            must_yield: false,
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for MeteredReader<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.client.is_anonymous() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        if mem::take(&mut self.must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(self.stream.poll_uncork(context))?;
        let mut reader = (&mut self.stream).take(MAX_ANONYMOUS_READ_BYTES);
        let result = ready!(Pin::new(&mut reader).poll_read(context, buffer));
        self.must_yield = true;
        Poll::Ready(result)
    }
}
