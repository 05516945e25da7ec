//! Limits the input of an anonymous connection that the HTTP library holds. `h2` otherwise parses
//! all available frames before it reports one request, and reads on while its responses queue.
//! The reads of other connections determine their charge.

use std::{
    io, mem,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::{
    anonymous::ClientConnection, connection_memory::ConnectionMemory, corking::CorkedStream,
};

const MAX_ANONYMOUS_READ_BYTES: u64 = 4 << 10;

pub(super) struct MeteredReader<S> {
    stream: CorkedStream<S>,
    client: Arc<ClientConnection>,
    memory: Arc<ConnectionMemory>,
    must_yield: bool,
}

impl<S> MeteredReader<S> {
    pub fn new(
        stream: CorkedStream<S>,
        client: Arc<ClientConnection>,
        memory: Arc<ConnectionMemory>,
    ) -> Self {
        Self {
            stream,
            client,
            memory,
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
        let (initial_len, is_anonymous) = (buffer.filled().len(), self.client.is_anonymous());
        ready!(match is_anonymous {
            true => self.poll_anonymous_read(context, buffer),
            false => Pin::new(&mut self.stream).poll_read(context, buffer),
        })?;
        (self.memory).record_read(buffer.filled().len() - initial_len, is_anonymous);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> MeteredReader<S> {
    fn poll_anonymous_read(
        &mut self,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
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
