//! The [`Network`] implementation through which one process uses the simulated network.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use async_trait::async_trait;
use liveshard_runtime::{Connection, Listener, Network};
use tokio::sync::mpsc;

use super::{Greeting, HostIndex, Link, Shared, pipe::create_pipe};
use crate::process::Process;

/// Marks an address that needs no lookup, like an IP address.
const RESOLVED_PREFIX: char = '@';
const LISTEN_BACKLOG: usize = 4096;
const FIRST_EPHEMERAL_PORT: u16 = 32768;

pub(super) struct NetworkHandle {
    pub network: Arc<Shared>,
    pub host_index: HostIndex,
    pub process: Arc<Process>,
}

impl NetworkHandle {
    fn parse_address<'a>(&self, address: &'a str) -> io::Result<(&'a str, HostIndex, u16)> {
        let address = address.trim_start_matches(RESOLVED_PREFIX);
        let resolved = address.rsplit_once(':').and_then(|(host_name, port)| {
            Some((
                host_name,
                *self.network.state.lock().host_indexes.get(host_name)?,
                port.parse().ok()?,
            ))
        });
        resolved.ok_or_else(|| {
            let message = format!("address is {address}, expected NODE_NAME:PORT");
            io::Error::new(ErrorKind::InvalidInput, message)
        })
    }

    /// Waits until one handshake packet has crossed `link`.
    async fn send_packet(&self, link: Link) {
        let latency = self
            .network
            .state
            .lock()
            .generate_latency(link, &self.network.environment);
        tokio::time::sleep(latency).await;
        while !self.network.state.lock().is_link_open(link) {
            self.network.topology_changed.notified().await;
        }
    }
}

#[async_trait]
impl Network for NetworkHandle {
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.process.check_running()?;
        let (host_name, host_index, port) = self.parse_address(address)?;
        if host_index != self.host_index {
            return Err(ErrorKind::AddrNotAvailable.into());
        }
        let listeners = &mut self.network.state.lock().listeners;
        let mut ports = if port == 0 {
            FIRST_EPHEMERAL_PORT..=u16::MAX
        } else {
            port..=port
        };
        let port = ports
            .find(|port| {
                listeners
                    .get(&(host_index, *port))
                    .is_none_or(mpsc::Sender::is_closed)
            })
            .ok_or(ErrorKind::AddrInUse)?;
        let (sender, connections) = mpsc::channel(LISTEN_BACKLOG);
        listeners.insert((host_index, port), sender);
        Ok(Box::new(SimulatedListener {
            address: format!("{host_name}:{port}"),
            connections,
        }))
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<String>> {
        let latency = self.network.state.lock().lookup_latency;
        let latency = latency.ok_or_else(|| io::Error::other("the name server has failed"))?;
        if !latency.is_zero() {
            tokio::time::sleep(latency).await;
        }
        let (name, port) = address.rsplit_once(':').ok_or(ErrorKind::InvalidInput)?;
        let state = self.network.state.lock();
        let host_name = state.aliases.get(name).map_or(name, String::as_str);
        Ok(vec![format!("{RESOLVED_PREFIX}{host_name}:{port}")])
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        if !address.starts_with(RESOLVED_PREFIX) {
            return self.connect(&self.resolve_address(address).await?[0]).await;
        }
        let (_, target, port) = self.parse_address(address)?;
        self.network.state.lock().connection_attempt_count += 1;
        let link = Link {
            source: self.host_index,
            target,
        };
        self.send_packet(link).await;
        self.send_packet(link.to_reverse()).await;
        self.process.check_running()?;
        if self.network.state.lock().refusing_links.contains(&link) {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let listener = self
            .network
            .state
            .lock()
            .listeners
            .get(&(target, port))
            .cloned();
        let listener = listener.ok_or(ErrorKind::ConnectionRefused)?;
        let backlog_slot = listener
            .try_reserve()
            .map_err(|_| ErrorKind::ConnectionRefused)?;
        let greeting = Greeting::default();
        let (client_writer, server_reader) = create_pipe(&self.network, link, &greeting);
        let (server_writer, client_reader) =
            create_pipe(&self.network, link.to_reverse(), &greeting);
        backlog_slot.send(Box::new(tokio::io::join(server_reader, server_writer)));
        Ok(Box::new(tokio::io::join(client_reader, client_writer)))
    }
}

struct SimulatedListener {
    address: String,
    connections: mpsc::Receiver<Box<dyn Connection>>,
}

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Connection>> {
        Ok(self
            .connections
            .recv()
            .await
            .ok_or(ErrorKind::NotConnected)?)
    }

    fn get_local_address(&self) -> String {
        self.address.clone()
    }
}
