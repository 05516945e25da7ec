//! TCP sockets.

use std::{io, net::SocketAddr, time::Duration};

use async_trait::async_trait;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};

use super::short_queue_writer::ShortQueueWriter;
use crate::{Connection, Listener, Network, ReadHalf, WriteHalf};

/// A connection fails if its data or its keepalive probes stay unacknowledged for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A receiver that reads nothing also counts as stalled, and that of bulk data has a low priority.
const BULK_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The idle time after which the connecting side, which waits for responses, sends a keepalive probe.
const CONNECTED_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The accepting side only releases the resources of a dead peer.
const ACCEPTED_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// An urgent frame cannot overtake the data that the kernel has accepted.
const MAX_UNSENT_BYTES: u32 = 256 << 10;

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
        configure_stream(TcpStream::connect(address).await?, CONNECTED_IDLE_TIMEOUT)
    }
}

struct HostListener {
    listener: TcpListener,
    address: SocketAddr,
}

#[async_trait]
impl Listener for HostListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Connection>> {
        configure_stream(self.listener.accept().await?.0, ACCEPTED_IDLE_TIMEOUT)
    }

    fn get_local_address(&self) -> String {
        self.address.to_string()
    }
}

fn configure_stream(stream: TcpStream, idle_timeout: Duration) -> io::Result<Box<dyn Connection>> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    let keepalive = TcpKeepalive::new().with_time(idle_timeout);
    socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    Ok(Box::new(stream))
}

impl Connection for TcpStream {
    fn into_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        let (reader, writer) = TcpStream::from_std(self.into_std()?)?.into_split();
        Ok((Box::new(reader), Box::new(writer)))
    }

    fn into_bulk_halves(self: Box<Self>) -> io::Result<(ReadHalf, WriteHalf)> {
        SockRef::from(&*self).set_tcp_user_timeout(Some(BULK_STALL_TIMEOUT))?;
        let (reader, writer) = TcpStream::from_std(self.into_std()?)?.into_split();
        Ok((Box::new(reader), Box::new(ShortQueueWriter::new(writer)?)))
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    #[ignore = "requires root"]
    async fn connection_fails_if_its_packets_are_dropped() {
        let check_connection = async |request: &[u8]| {
            let listener = bind_listener("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let mut connection = HostNetwork.connect(&address).await.unwrap();
            let (peer_socket, _) = listener.accept().await.unwrap();
            let drop_packets = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            SockRef::from(&peer_socket)
                .attach_filter(&[drop_packets])
                .unwrap();
            connection.write_all(request).await.unwrap();
            let result = tokio::time::timeout(Duration::from_secs(60), connection.read_u8()).await;
            assert_eq!(result.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
        };
        tokio::join!(check_connection(b"request"), check_connection(b""));
    }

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
