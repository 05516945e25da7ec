//! TCP sockets.

use std::{io, net::SocketAddr};

use async_trait::async_trait;
use tokio::net::{TcpListener, TcpStream};

use super::short_queue_writer::ShortQueueWriter;
use crate::{Connection, Listener, Network, ReadHalf, WriteHalf};

/// Listens with the largest backlog that the kernel allows. Tokio's 128 would reset connections
/// that arrive in a burst.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address).await?;
    rustix::net::listen(&listener, i32::MAX)?;
    Ok(listener)
}

pub(super) struct HostNetwork;

#[async_trait]
impl Network for HostNetwork {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let listener = bind_listener(address).await?;
        Ok(Box::new(HostListener {
            address: listener.local_addr()?,
            listener,
        }))
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        let endpoints = tokio::net::lookup_host(address).await?;
        Ok(endpoints.map(|endpoint| endpoint.to_string()).collect())
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        configure_stream(TcpStream::connect(address).await?)
    }
}

struct HostListener {
    listener: TcpListener,
    address: SocketAddr,
}

#[async_trait]
impl Listener for HostListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Connection>> {
        configure_stream(self.listener.accept().await?.0)
    }

    fn get_local_address(&self) -> String {
        self.address.to_string()
    }
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn Connection>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

impl Connection for TcpStream {
    fn into_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        let (reader, writer) = TcpStream::from_std(self.into_std()?)?.into_split();
        Ok((Box::new(reader), Box::new(writer)))
    }

    fn into_bulk_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        let (reader, writer) = TcpStream::from_std(self.into_std()?)?.into_split();
        Ok((Box::new(reader), Box::new(ShortQueueWriter::new(writer)?)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn connections_beyond_the_default_backlog_wait_for_acceptance() {
        let listener = bind_listener("127.0.0.1:0").await.unwrap();
        for index in 0..300 {
            let connection = TcpStream::connect(listener.local_addr().unwrap());
            let result = tokio::time::timeout(Duration::from_secs(30), connection).await;
            assert!(
                matches!(result, Ok(Ok(_))),
                "connection {index}: {result:?}"
            );
        }
    }
}
