//! Reliable, ordered byte streams between nodes.

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

pub type ReadHalf = Box<dyn AsyncRead + Send + Unpin>;
pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

/// TCP with `TCP_NODELAY`, whose connections fail if they stall. Addresses have the form `HOST:PORT`.
#[async_trait]
pub trait Network: Send + Sync {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Returns the addresses to which `address` resolves. [`Self::connect`] needs no lookup for them.
    async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>>;

    /// Fails with [`io::ErrorKind::ConnectionRefused`] if the host is reachable and nothing listens
    /// on `address`. The caller sets the timeout for an unreachable host.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>>;
}

#[async_trait]
pub trait Listener: Send + Sync {
    async fn accept(&mut self) -> io::Result<Box<dyn Connection>>;

    /// Returns the bound address, with the assigned port if port 0 was requested.
    fn get_local_address(&self) -> String;
}

/// A stream that may hold written bytes until a flush. Run the handshake on it, send it to a task
/// on its final executor, and split it there.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {
    /// Splits the stream and registers it with the calling task's executor, so that its readiness
    /// events no longer depend on the executor that accepted or connected it.
    fn into_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)>;

    /// Like `into_halves`, but written data does not accumulate in the network's queues.
    fn into_bulk_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        self.into_halves()
    }
}

/// An in-memory connection, which belongs to no executor.
impl<R, W> Connection for tokio::io::Join<R, W>
where
    R: AsyncRead + Send + Unpin + 'static,
    W: AsyncWrite + Send + Unpin + 'static,
{
    fn into_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        let (reader, writer) = self.into_inner();
        Ok((Box::new(reader), Box::new(writer)))
    }
}
