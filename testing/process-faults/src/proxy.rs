//! Network partitions without root: each node advertises the address of a proxy to its peer port.
//!
//! A blocked link delivers neither bytes nor the end of the stream, as if its packets were dropped.
//! After the partition it delivers them late, as TCP's retransmission would.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::JoinSet,
};

use crate::socket_owner::{find_remote_inode, has_socket};

const BUFFER_BYTES: usize = 64 << 10;

/// The indexes of the sending and the receiving node.
pub type Link = (usize, usize);

/// Dropping the value closes all listeners and connections.
pub struct PeerProxies {
    /// The address that each node advertises.
    pub addresses: Vec<SocketAddr>,
    router: Arc<Router>,
    _listeners: JoinSet<()>,
}

#[derive(Default)]
struct Router {
    /// The process id and the peer address of each node.
    endpoints: Mutex<BTreeMap<usize, (u32, SocketAddr)>>,
    blocked_links: watch::Sender<BTreeSet<Link>>,
}

impl PeerProxies {
    pub async fn start_listeners(node_count: usize) -> Result<Self> {
        let router = Arc::new(Router::default());
        let (mut addresses, mut listeners) = (Vec::new(), JoinSet::new());
        for index in 0..node_count {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            addresses.push(listener.local_addr()?);
            listeners.spawn(router.clone().accept_connections(listener, index));
        }
        Ok(Self {
            addresses,
            router,
            _listeners: listeners,
        })
    }

    /// Connections from and to a process are closed until it is registered.
    pub fn register_process(&self, index: usize, pid: u32, peer_address: SocketAddr) {
        self.router
            .endpoints
            .lock()
            .insert(index, (pid, peer_address));
    }

    pub fn set_blocked_links(&self, links: impl IntoIterator<Item = Link>) {
        self.router
            .blocked_links
            .send_replace(links.into_iter().collect());
    }
}

impl Router {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, target: usize) {
        let mut connections = JoinSet::new();
        loop {
            let (stream, _) = listener
                .accept()
                .await
                .expect("cannot accept a peer connection");
            connections.spawn(self.clone().forward_connection(stream, target));
            while connections.try_join_next().is_some() {}
        }
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut inbound: TcpStream,
        target: usize,
    ) -> Result<()> {
        let (_, address) = *self
            .endpoints
            .lock()
            .get(&target)
            .context("unknown target")?;
        let mut outbound = TcpStream::connect(address).await?;
        let inode = find_remote_inode(&inbound)?;
        let mut endpoints = self.endpoints.lock().clone().into_iter();
        let (source, _) = endpoints
            .find(|&(_, (pid, _))| has_socket(pid, inode))
            .context("unknown source")?;
        inbound.set_nodelay(true)?;
        outbound.set_nodelay(true)?;
        let (source_reader, source_writer) = inbound.split();
        let (target_reader, target_writer) = outbound.split();
        tokio::try_join!(
            self.forward_bytes(source_reader, target_writer, (source, target)),
            self.forward_bytes(target_reader, source_writer, (target, source)),
        )?;
        Ok(())
    }

    async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        link: Link,
    ) -> Result<()> {
        let (mut buffer, mut blocked_links) =
            (vec![0; BUFFER_BYTES], self.blocked_links.subscribe());
        loop {
            let byte_count = reader.read(&mut buffer).await;
            blocked_links
                .wait_for(|links| !links.contains(&link))
                .await?;
            match byte_count? {
                0 => return Ok(writer.shutdown().await?),
                byte_count => writer.write_all(&buffer[..byte_count]).await?,
            }
        }
    }
}
