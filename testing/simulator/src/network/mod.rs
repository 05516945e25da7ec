//! A simulated TCP network and the faults that a test can inject into it.

mod pipe;
mod sockets;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use liveshard_runtime::{Connection, Network};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    time::Instant,
};

use self::{pipe::Pipe, sockets::NetworkHandle};
use crate::{SimulatedNode, environment::Environment, process::Process};

pub(crate) type HostIndex = usize;

/// A write of at most one packet passes the queue of a limited interface, as with fair queueing.
const PACKET_BYTES: usize = 1500;

/// The first data that was written to a connection.
type Greeting = Arc<OnceLock<Bytes>>;
type GreetingFilter = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;
type WriteDelay = Box<dyn FnMut([usize; 2], &[u8]) -> Duration + Send>;

/// One direction between two hosts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Link {
    source: HostIndex,
    target: HostIndex,
}

impl Link {
    fn from_nodes(source: &SimulatedNode, target: &SimulatedNode) -> Self {
        Self {
            source: source.get_host_index(),
            target: target.get_host_index(),
        }
    }

    fn to_reverse(self) -> Self {
        Self {
            source: self.target,
            target: self.source,
        }
    }
}

/// The network interface of a host with a bandwidth limit.
struct Interface {
    bytes_per_second: u64,
    /// When the queued data will have been sent, and received.
    idle_times: [Instant; 2],
}

/// The handle through which a test controls the network.
///
/// A blocked link is silent. As with TCP retransmission, its data and connection attempts arrive
/// once it is unblocked, even if the sender has closed the connection by then.
#[derive(Clone)]
pub struct SimulatedNetwork(Arc<Shared>);

struct Shared {
    environment: Arc<Environment>,
    /// Locked before any pipe.
    state: Mutex<State>,
    topology_changed: Notify,
}

struct State {
    host_indexes: BTreeMap<String, HostIndex>,
    unpowered_hosts: BTreeSet<HostIndex>,
    blocked_links: BTreeSet<Link>,
    refusing_links: BTreeSet<Link>,
    /// `None` while lookups fail.
    lookup_latency: Option<Duration>,
    aliases: BTreeMap<String, String>,
    connection_attempt_count: u64,
    stalls: Vec<(Link, GreetingFilter)>,
    default_latency_ms: RangeInclusive<u64>,
    link_latencies_ms: BTreeMap<Link, RangeInclusive<u64>>,
    interfaces: BTreeMap<HostIndex, Interface>,
    compute_write_delay: WriteDelay,
    listeners: BTreeMap<(HostIndex, u16), mpsc::Sender<Box<dyn Connection>>>,
    pipes: Vec<(Link, Weak<Mutex<Pipe>>)>,
    sent_bytes: u64,
    write_count: u64,
}

impl State {
    fn is_link_open(&self, link: Link) -> bool {
        !self.blocked_links.contains(&link)
            && !self.unpowered_hosts.contains(&link.source)
            && !self.unpowered_hosts.contains(&link.target)
    }

    fn is_stalled(&self, link: Link, greeting: &Greeting) -> bool {
        (self.stalls.iter()).any(|(stalled_link, filter)| {
            *stalled_link == link && greeting.get().is_some_and(|data| filter(data))
        })
    }

    /// Returns when `byte_count` bytes will have passed the interfaces of `link`.
    fn reserve_bandwidth(&mut self, link: Link, byte_count: usize) -> Instant {
        let mut end_time = Instant::now();
        for (direction_index, host_index) in [link.source, link.target].iter().enumerate() {
            if let Some(interface) = self.interfaces.get_mut(host_index) {
                let seconds = byte_count as f64 / interface.bytes_per_second as f64;
                let idle_time = &mut interface.idle_times[direction_index];
                *idle_time = end_time.max(*idle_time) + Duration::from_secs_f64(seconds);
                if byte_count > PACKET_BYTES {
                    end_time = *idle_time;
                }
            }
        }
        end_time
    }

    fn generate_latency(&self, link: Link, environment: &Environment) -> Duration {
        let latency_ms = self
            .link_latencies_ms
            .get(&link)
            .unwrap_or(&self.default_latency_ms);
        Duration::from_millis(environment.generate_in_range(latency_ms.clone()))
    }
}

impl SimulatedNetwork {
    pub(crate) fn new(environment: Arc<Environment>) -> Self {
        let state = State {
            host_indexes: BTreeMap::new(),
            unpowered_hosts: BTreeSet::new(),
            blocked_links: BTreeSet::new(),
            refusing_links: BTreeSet::new(),
            lookup_latency: Some(Duration::ZERO),
            aliases: BTreeMap::new(),
            connection_attempt_count: 0,
            stalls: Vec::new(),
            default_latency_ms: 0..=2,
            link_latencies_ms: BTreeMap::new(),
            interfaces: BTreeMap::new(),
            compute_write_delay: Box::new(|_, _| Duration::ZERO),
            listeners: BTreeMap::new(),
            pipes: Vec::new(),
            sent_bytes: 0,
            write_count: 0,
        };
        Self(Arc::new(Shared {
            environment,
            state: Mutex::new(state),
            topology_changed: Notify::new(),
        }))
    }

    /// Sets the one-way latency of all links. The default is 0 to 2 ms.
    pub fn set_latency_ms(&self, latency_ms: RangeInclusive<u64>) {
        let mut state = self.0.state.lock();
        state.default_latency_ms = latency_ms;
        state.link_latencies_ms.clear();
    }

    pub fn set_link_latency_ms(
        &self,
        source: &SimulatedNode,
        target: &SimulatedNode,
        latency_ms: RangeInclusive<u64>,
    ) {
        self.0
            .state
            .lock()
            .link_latencies_ms
            .insert(Link::from_nodes(source, target), latency_ms);
    }

    /// Limits what `node` sends, and separately what it receives. `None` removes the limit.
    pub fn set_bandwidth(&self, node: &SimulatedNode, bytes_per_second: Option<u64>) {
        let (host_index, interfaces) = (node.get_host_index(), &mut self.0.state.lock().interfaces);
        interfaces.remove(&host_index);
        interfaces.extend(bytes_per_second.map(|bytes_per_second| {
            let interface = Interface {
                bytes_per_second,
                idle_times: [Instant::now(); 2],
            };
            (host_index, interface)
        }));
    }

    /// Delays each write by the result of `compute_delay`. It receives the indexes of the source and
    /// the target in the order of `add_node`, and the first data of the connection. It must not call
    /// the network.
    pub fn set_write_delay(
        &self,
        compute_delay: impl FnMut([usize; 2], &[u8]) -> Duration + Send + 'static,
    ) {
        self.0.state.lock().compute_write_delay = Box::new(compute_delay);
    }

    /// Blocks what `source` sends to `target`. Established connections still deliver the reverse
    /// direction; a new connection needs both.
    pub fn block_link(&self, source: &SimulatedNode, target: &SimulatedNode) {
        self.0
            .state
            .lock()
            .blocked_links
            .insert(Link::from_nodes(source, target));
    }

    pub fn unblock_link(&self, source: &SimulatedNode, target: &SimulatedNode) {
        self.0
            .state
            .lock()
            .blocked_links
            .remove(&Link::from_nodes(source, target));
        self.wake_sockets();
    }

    /// Sets whether new connections from `source` to `target` are refused. Established ones continue.
    pub fn set_link_refusing(
        &self,
        source: &SimulatedNode,
        target: &SimulatedNode,
        is_refusing: bool,
    ) {
        let (link, mut state) = (Link::from_nodes(source, target), self.0.state.lock());
        match is_refusing {
            true => state.refusing_links.insert(link),
            false => state.refusing_links.remove(&link),
        };
    }

    /// Sets the duration of every name lookup. With `None`, lookups fail. The default is zero.
    pub fn set_lookup_latency(&self, latency: Option<Duration>) {
        self.0.state.lock().lookup_latency = latency;
    }

    /// Makes the host name `alias` resolve to `node`.
    pub fn set_alias(&self, alias: &str, node: &SimulatedNode) {
        (self.0.state.lock().aliases).insert(alias.to_owned(), node.get_name().to_owned());
    }

    /// Until `period` completes, holds back what `source` sends to `target` on each connection whose
    /// first written data satisfies `filter`.
    pub async fn stall_connections(
        &self,
        source: &SimulatedNode,
        target: &SimulatedNode,
        filter: impl Fn(&[u8]) -> bool + Send + Sync + 'static,
        period: impl Future<Output = ()>,
    ) {
        let (link, filter): (_, GreetingFilter) =
            (Link::from_nodes(source, target), Arc::new(filter));
        self.0.state.lock().stalls.push((link, filter.clone()));
        period.await;
        (self.0.state.lock().stalls).retain(|(_, other)| !Arc::ptr_eq(other, &filter));
        self.wake_sockets();
    }

    /// Blocks both directions between `nodes` and all other existing nodes.
    pub fn isolate_nodes<'a>(&self, nodes: impl IntoIterator<Item = &'a SimulatedNode>) {
        let isolated: BTreeSet<_> = nodes
            .into_iter()
            .map(SimulatedNode::get_host_index)
            .collect();
        let mut state = self.0.state.lock();
        for target in (0..state.host_indexes.len()).filter(|host| !isolated.contains(host)) {
            for &source in &isolated {
                let link = Link { source, target };
                state.blocked_links.extend([link, link.to_reverse()]);
            }
        }
    }

    /// Unblocks all links.
    pub fn heal_partitions(&self) {
        self.0.state.lock().blocked_links.clear();
        self.wake_sockets();
    }

    /// Fails both ends of every connection between two nodes, and discards the data in flight.
    pub fn reset_connections(&self, first: &SimulatedNode, second: &SimulatedNode) {
        let forward = Link::from_nodes(first, second);
        self.update_pipes(|link, pipe| {
            if link == forward || link == forward.to_reverse() {
                pipe.reset_stream();
            }
        });
    }

    /// Returns the total size of the data that all nodes have sent.
    pub fn get_sent_bytes(&self) -> u64 {
        self.0.state.lock().sent_bytes
    }

    /// Returns the number of writes to all sockets. On a real network, each is at least one packet.
    pub fn get_write_count(&self) -> u64 {
        self.0.state.lock().write_count
    }

    /// Returns the number of connections that all nodes have tried to open.
    pub fn get_connection_attempt_count(&self) -> u64 {
        self.0.state.lock().connection_attempt_count
    }

    pub(crate) fn add_host(&self, name: &str) -> HostIndex {
        let host_indexes = &mut self.0.state.lock().host_indexes;
        let host_index = host_indexes.len();
        let previous = host_indexes.insert(name.to_owned(), host_index);
        assert!(previous.is_none(), "node name {name} is already in use");
        host_index
    }

    pub(crate) fn attach_process(
        &self,
        host_index: HostIndex,
        process: Arc<Process>,
    ) -> Arc<dyn Network> {
        Arc::new(NetworkHandle {
            network: self.0.clone(),
            host_index,
            process,
        })
    }

    pub(crate) fn set_host_power(&self, host_index: HostIndex, is_powered: bool) {
        if is_powered {
            self.0.state.lock().unpowered_hosts.remove(&host_index);
            self.wake_sockets();
        } else {
            self.0.state.lock().unpowered_hosts.insert(host_index);
            self.update_pipes(|link, pipe| {
                if link.source == host_index {
                    pipe.discard_data();
                }
            });
        }
    }

    pub(crate) fn close_sockets(&self, host_index: HostIndex) {
        self.0
            .state
            .lock()
            .listeners
            .retain(|(host, _), _| *host != host_index);
        self.update_pipes(|link, pipe| {
            if link.source == host_index {
                pipe.close_writer();
            }
            if link.target == host_index {
                pipe.close_reader();
            }
        });
    }

    fn wake_sockets(&self) {
        self.update_pipes(|_, pipe| pipe.wake_tasks());
        self.0.topology_changed.notify_waiters();
    }

    fn update_pipes(&self, mut update: impl FnMut(Link, &mut Pipe)) {
        let pipes = &mut self.0.state.lock().pipes;
        pipes.retain(|(link, pipe)| {
            pipe.upgrade()
                .map(|pipe| update(*link, &mut pipe.lock()))
                .is_some()
        });
    }
}
