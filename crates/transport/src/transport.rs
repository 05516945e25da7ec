//! The handle through which a node's components reach their peers.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, OnceLock},
};

use arc_swap::ArcSwap;
use bytes::Bytes;
use liveshard_model::{ClusterId, ClusterVersion, MapVersion, NodeId};
use liveshard_runtime::{Executor, MemoryConsumer, Runtime, Task};
use parking_lot::Mutex;
use tokio::{io::AsyncWriteExt, sync::watch, time::Instant};

use crate::{
    Backlog, CallGroup, DiskStall, FrameBudget, Gauges, Message, PeerStatus, Rpc, RpcError,
    TrafficClass,
    batch_queue::FlushScheduler,
    frame::{
        FrameReader, Header, decode_body, decode_response, encode_frame, encode_message,
        split_frame,
    },
    handlers::{Handlers, erase_request_handler},
    handshake::{Hello, Identity, OutdatedPeerError, open_connection},
    heartbeat::{ClockHeartbeat, Heartbeat, monitor_peer, send_heartbeat},
    heartbeat_schedule::LatePeerReport,
    inbound::Acceptor,
    lineage::Lineage,
    outbound::OutboundConnection,
    peer::Peer,
    process_token::{FetchProcessToken, ProcessToken},
    protocol::compute_method_id,
    relay::{CheckLink, check_link},
    replica_lags::LagTable,
    resolver::Resolver,
    route::maintain_route,
    slowness::OwnRoundTripTime,
    streams::CONGESTED_QUEUE_BYTES,
};

/// One per node. Clones are cheap and share all state.
#[derive(Clone)]
pub struct Transport(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub runtime: Runtime,
    /// The origin of the heartbeat ticks.
    pub start_time: Instant,
    pub identity: OnceLock<Identity>,
    pub process_token: ProcessToken,
    pub lineage: Mutex<Lineage>,
    pub handlers: Handlers,
    pub gauges: Mutex<Gauges>,
    pub own_round_trip_time: Mutex<OwnRoundTripTime>,
    pub lags: LagTable,
    pub peer_changes: watch::Sender<()>,
    pub resolver: Resolver,
    pub last_mismatch_warning_time: Mutex<Option<Instant>>,
    /// When a removed node without a common protocol version last tried to connect.
    pub outdated_contact_time: Mutex<Option<Instant>>,
    /// By caller, callee and class. The callee of a relayed connection is another node.
    inbound_connections: Mutex<BTreeMap<(NodeId, NodeId, TrafficClass), Task<()>>>,
    peers: ArcSwap<BTreeMap<NodeId, Arc<Peer>>>,
    /// Has the keys of `peers`. Its lock serializes `set_peers`.
    monitors: Mutex<BTreeMap<NodeId, Task<()>>>,
    flush_scheduler: FlushScheduler,
    last_node_id: Mutex<NodeId>,
    local_address: String,
}

impl Shared {
    pub(crate) fn get_peer(&self, node_id: NodeId) -> Option<Arc<Peer>> {
        self.peers.load().get(&node_id).cloned()
    }

    pub(crate) fn select_peers(&self, is_selected: impl Fn(&Peer) -> bool) -> Vec<Arc<Peer>> {
        let peers = self.peers.load();
        Vec::from_iter(peers.values().filter(|peer| is_selected(peer)).cloned())
    }

    pub(crate) fn list_down_peers(&self) -> Vec<Arc<Peer>> {
        self.select_peers(|peer| peer.get_status().is_down)
    }

    /// A caller has one connection per callee and class, so this closes a half-open predecessor.
    pub(crate) fn insert_inbound_connection(
        &self,
        from: NodeId,
        to: NodeId,
        class: TrafficClass,
        task: Task<()>,
    ) {
        let key = (from, to, class);
        let predecessor = self.inbound_connections.lock().insert(key, task);
        drop(predecessor);
        // A removal during the handshake did not find this connection.
        if self.is_node_removed(from) {
            let task = self.inbound_connections.lock().remove(&key);
            drop(task);
        }
    }

    pub(crate) fn get_peer_identity(&self, node_id: NodeId) -> Identity {
        Identity {
            node_id,
            ..self.get_identity()
        }
    }

    pub(crate) fn get_peer_count(&self) -> usize {
        self.peers.load().len()
    }

    pub(crate) fn is_node_removed(&self, node_id: NodeId) -> bool {
        node_id <= *self.last_node_id.lock() && self.get_peer(node_id).is_none()
    }

    pub(crate) fn get_identity(&self) -> Identity {
        *self
            .identity
            .get()
            .expect("set_identity precedes all member traffic")
    }
}

impl Transport {
    /// Listens on `listen_address` until the node stops. Until `set_identity`, only
    /// `call_address` and the join handlers work.
    pub async fn start(runtime: Runtime, listen_address: &str) -> io::Result<Self> {
        let network = runtime.get_network().clone();
        let address = listen_address.to_owned();
        let listen = async move { network.listen(&address).await };
        let listener = runtime.spawn_task_on(Executor::Handshake, listen).await?;
        let shared = Arc::new(Shared {
            runtime: runtime.clone(),
            start_time: Instant::now(),
            identity: OnceLock::new(),
            process_token: ProcessToken(runtime.generate_random_u64()),
            lineage: Mutex::default(),
            handlers: Handlers::default(),
            gauges: Mutex::default(),
            own_round_trip_time: Mutex::default(),
            lags: LagTable::default(),
            peer_changes: watch::Sender::new(()),
            resolver: Resolver::default(),
            inbound_connections: Mutex::default(),
            last_mismatch_warning_time: Mutex::default(),
            outdated_contact_time: Mutex::default(),
            peers: ArcSwap::default(),
            monitors: Mutex::default(),
            flush_scheduler: FlushScheduler::default(),
            last_node_id: Mutex::default(),
            local_address: listener.get_local_address(),
        });
        let transport = Self(shared.clone());
        let acceptor = Acceptor { shared, listener };
        transport.register_internal_handlers();
        runtime
            .spawn_task_on(Executor::Handshake, acceptor.accept_connections())
            .detach();
        Ok(transport)
    }

    fn register_internal_handlers(&self) {
        let shared = self.0.clone();
        self.register_handler(move |from, Heartbeat(gauges)| {
            std::future::ready(shared.exchange_gauges(from, gauges))
        });
        let shared = self.0.clone();
        self.register_handler(move |from, ClockHeartbeat(gauges)| {
            let gauges = shared.exchange_gauges(from, gauges);
            std::future::ready((gauges, shared.runtime.get_unix_time()))
        });
        let shared = self.0.clone();
        self.register_handler(move |from, heartbeat| {
            std::future::ready(shared.answer_timed_heartbeat(from, heartbeat))
        });
        let shared = self.0.clone();
        self.register_handler(move |_, CheckLink(node_id)| check_link(shared.clone(), node_id));
        let shared = self.0.clone();
        self.register_message_handler(move |from, lags| {
            shared.lags.record_announcement(from, lags)
        });
        let shared = self.0.clone();
        self.register_message_handler(move |_, LatePeerReport(node_id)| {
            if let Some(peer) = shared.get_peer(node_id) {
                peer.state.lock().schedule.record_report();
            }
        });
        let token = self.0.process_token;
        self.register_handler(move |_, FetchProcessToken| std::future::ready(token));
    }

    pub fn get_local_address(&self) -> &str {
        &self.0.local_address
    }

    /// From now on, members of `cluster_id` can connect. The identity cannot change.
    pub fn set_identity(&self, cluster_id: ClusterId, node_id: NodeId) {
        let identity = Identity {
            cluster_id,
            node_id,
        };
        assert_eq!(*self.0.identity.get_or_init(|| identity), identity);
    }

    /// Panics before `set_identity`.
    pub fn get_node_id(&self) -> NodeId {
        self.0.get_identity().node_id
    }

    /// Replaces the set of monitored peers. `addresses` may include this node.
    pub fn set_peers(&self, mut addresses: BTreeMap<NodeId, String>) {
        let shared = &self.0;
        addresses.remove(&self.get_node_id());
        let mut monitors = shared.monitors.lock();
        let mut removed_peers = BTreeMap::clone(&shared.peers.load());
        let mut peers = BTreeMap::new();
        for (node_id, address) in addresses {
            let peer = match removed_peers.remove(&node_id) {
                Some(peer) => {
                    peer.state.lock().address = address;
                    peer
                }
                None => Arc::new(Peer::new(node_id, address)),
            };
            peers.insert(node_id, peer);
        }
        // The table is published first, so that a status is visible when its change is announced.
        let peers = Arc::new(peers);
        shared.peers.store(peers.clone());
        for (node_id, peer) in peers.iter() {
            monitors.entry(*node_id).or_insert_with(|| {
                let (transport, peer) = (self.clone(), peer.clone());
                shared.runtime.spawn_task_on(Executor::Control, async move {
                    tokio::join!(
                        monitor_peer(&transport, &peer),
                        maintain_route(&transport, &peer)
                    );
                })
            });
        }
        for (node_id, peer) in removed_peers {
            monitors.remove(&node_id);
            shared
                .inbound_connections
                .lock()
                .retain(|&(from, to, _), _| from != node_id && to != node_id);
            peer.mark_down(shared);
        }
    }

    /// Each request or batch runs in its own task on the executor of `R::CLASS`. The future of `handler`
    /// is dropped if the caller stops waiting or disconnects, so work that must complete spawns a task.
    pub fn register_handler<R: Rpc, F>(
        &self,
        handler: impl Fn(NodeId, R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.0
            .handlers
            .requests
            .insert_handler(R::NAME, erase_request_handler(handler));
    }

    /// Registers a join handler for callers whose [`Lineage`] diverges from that of this node.
    /// They reach no other handler.
    pub fn register_diverged_handler<R: Rpc, F>(
        &self,
        handler: impl Fn(R) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let handler = erase_request_handler(move |(), request| handler(request));
        (self.0.handlers.diverged_requests).insert_handler(R::NAME, handler);
    }

    /// Registers a handler for `call_address`, whose caller need not be a member.
    pub fn register_join_handler<R: Rpc, F>(&self, handler: impl Fn(R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let handler = erase_request_handler(move |(), request| handler(request));
        self.0
            .handlers
            .join_requests
            .insert_handler(R::NAME, handler);
    }

    /// Registers a join handler for releases that do not support the cluster version. Its response
    /// must have the encoding of version 1.
    pub fn register_outdated_handler<R: Rpc>(
        &self,
        handler: impl Fn(R) -> R::Response + Send + Sync + 'static,
    ) {
        let handler =
            erase_request_handler(move |(), request| std::future::ready(handler(request)));
        (self.0.handlers.outdated_requests).insert_handler(R::NAME, handler);
    }

    /// `handler` runs on the task that reads the connection, so it must not block.
    pub fn register_message_handler<M: Message>(
        &self,
        handler: impl Fn(NodeId, M) + Send + Sync + 'static,
    ) {
        let handler = move |from, body: &[u8]| {
            handler(from, decode_body(body)?);
            Ok(None)
        };
        (self.0.handlers.messages).insert_handler(M::NAME, Arc::new(handler));
    }

    /// Like `register_message_handler`, but sends the result of `handler` back as a message. It
    /// uses the connection of `M`, so that its packet also carries the TCP acknowledgement.
    pub fn register_replying_handler<M: Message, Reply: Message>(
        &self,
        handler: impl Fn(M) -> Reply + Send + Sync + 'static,
    ) {
        let handler = move |_, body: &[u8]| encode_message(&handler(decode_body(body)?)).map(Some);
        (self.0.handlers.messages).insert_handler(M::NAME, Arc::new(handler));
    }

    /// Calls the handler on `node_id`, which may be this node. The call has no deadline, but fails
    /// as soon as the peer is detected as down.
    pub async fn call<R: Rpc>(
        &self,
        node_id: NodeId,
        request: &R,
    ) -> Result<R::Response, RpcError> {
        if node_id != self.get_node_id() {
            return self
                .get_connection(node_id, R::CLASS, R::WAITS_FOR_SUSPECT_PEER)?
                .call(request, R::CLASS == TrafficClass::Replication)
                .await;
        }
        let handler = self
            .0
            .handlers
            .requests
            .get_handler(compute_method_id(R::NAME))?;
        let response = handler(node_id, 0, &encode_frame(request)?[size_of::<u32>()..])?;
        decode_response(split_frame(
            &Bytes::from(response.await).slice(size_of::<u32>()..),
        )?)
    }

    /// Like `call`. While this node exceeds `budget`, a call of `TrafficClass::Query` waits up to one
    /// flush interval, and then shares a frame and a task with the others for the peer `node_id`.
    /// Also returns when the response arrived, because its `group` can delay the return.
    pub async fn call_in_batch<R: Rpc>(
        &self,
        node_id: NodeId,
        request: &R,
        budget: FrameBudget,
        group: Option<&CallGroup>,
    ) -> Result<(R::Response, Instant), RpcError> {
        let (runtime, scheduler) = (&self.0.runtime, &self.0.flush_scheduler);
        let connection = self.get_connection(node_id, R::CLASS, R::WAITS_FOR_SUSPECT_PEER)?;
        let call = if R::CLASS != TrafficClass::Query
            || runtime.get_cluster_version() < ClusterVersion::V4
            || scheduler.try_charge_frame(budget)
        {
            connection.start_call(request, group)?
        } else {
            let schedule_flush = || scheduler.schedule_flush(runtime, connection.clone(), budget);
            connection.queue_call(request, group, schedule_flush)?
        };
        call.receive_response().await
    }

    /// Returns the response of the peer `node_id` to a heartbeat that is sent after this call.
    /// Unlike `call`, it waits for a suspect peer.
    pub async fn probe_peer(&self, node_id: NodeId) -> Result<Gauges, RpcError> {
        let connection = self.get_connection(node_id, TrafficClass::Control, true)?;
        send_heartbeat(&self.0, &connection).await
    }

    /// Calls a join handler on a new connection. The caller sets the deadline.
    pub async fn call_address<R: Rpc>(
        &self,
        address: &str,
        request: &R,
    ) -> Result<R::Response, RpcError> {
        let header = Header::Request {
            method_id: compute_method_id(R::NAME),
            call_id: 0,
        };
        let frame = encode_frame(&(header, request))?;
        let (connection, _) = open_connection(&self.0, address, Hello::Join)
            .await
            .map_err(|error| match error.kind() {
                io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidData => {
                    RpcError::Protocol(error.to_string())
                }
                _ => RpcError::Unreachable,
            })?;
        let exchange = async {
            let (read_half, mut write_half) = connection.into_halves()?;
            write_half.write_all(&frame).await?;
            write_half.flush().await?;
            FrameReader::new(read_half, TrafficClass::Control)
                .read_frame()
                .await
        };
        decode_response(exchange.await.map_err(|_| RpcError::Disconnected)?)
    }

    /// Returns the highest version that this node and the process at `address` support, unless the
    /// handshake fails.
    pub async fn fetch_protocol_version(&self, address: &str) -> Option<ClusterVersion> {
        Some(open_connection(&self.0, address, Hello::Join).await.ok()?.1)
    }

    /// Fails if a node below `ClusterVersion::MINIMUM` runs at `address`. Call it before `set_identity`.
    pub async fn check_peer_version(&self, address: &str) -> Result<(), OutdatedPeerError> {
        match open_connection(&self.0, address, Hello::Join).await {
            Err(error) => error.downcast().map_or(Ok(()), Err),
            Ok(_) => Ok(()),
        }
    }

    /// Queues `message` for another node. If it is lost, the peer's `connection_generation`
    /// increases afterwards, once the peer is reachable.
    pub fn send_message<M: Message>(&self, node_id: NodeId, message: &M) {
        self.send_in_stream(node_id, None, message);
    }

    /// Like `send_message`, but `message` shares the packet of the next heartbeat, unless another of
    /// its type replaces it first. It must be small. Requires cluster version 5.
    pub fn send_with_heartbeat<M: Message>(&self, node_id: NodeId, message: &M) {
        assert_eq!(M::CLASS, TrafficClass::Control);
        if let Some(peer) = self.0.get_peer(node_id) {
            let frame = encode_message(message).expect("message is below MAX_FRAME_BYTES");
            peer.state.lock().deferred_frames.insert(M::NAME, frame);
        }
    }

    /// Returns `None` if the peer is unknown, or if the connection of `class` has no streams.
    pub fn get_backlog(&self, node_id: NodeId, class: TrafficClass) -> Option<Backlog> {
        let peer = self
            .0
            .get_peer(node_id)
            .filter(|_| class == TrafficClass::Replication)?;
        Some(
            peer.find_connection(class)
                .map_or_else(Backlog::default, |connection| connection.get_backlog()),
        )
    }

    /// Whether the node's send queues exceed their memory, and that of `class` to `node_id` has a part in
    /// that. Messages cannot wait, so their senders must limit them.
    pub fn is_congested(&self, node_id: NodeId, class: TrafficClass) -> bool {
        let account = self.0.runtime.get_memory_account();
        // The first test takes no lock.
        account.get_consumer_bytes(MemoryConsumer::SendQueues) > CONGESTED_QUEUE_BYTES as u64
            && (self.0.get_peer(node_id))
                .and_then(|peer| peer.find_connection(class))
                .is_some_and(|connection| connection.is_congested())
    }

    /// Like `send_message`. `Backlog::add_message` decides whether there is a `stream_id`.
    pub fn send_in_stream<M: Message>(&self, node_id: NodeId, stream_id: Option<u64>, message: &M) {
        if let Ok(connection) = self.get_connection(node_id, M::CLASS, true)
            && let Err(error) = connection.send_message(stream_id, message)
        {
            tracing::warn!(peer = %node_id, name = M::NAME, %error, "cannot queue a message");
            connection.close_connection();
        }
    }

    /// Starts the handshakes of the connection of `class`, unless it exists or the peer is not reachable.
    pub fn open_connection(&self, node_id: NodeId, class: TrafficClass) {
        if self.get_peer_status(node_id).is_reachable {
            drop(self.get_connection(node_id, class, false));
        }
    }

    pub(crate) fn get_connection(
        &self,
        node_id: NodeId,
        class: TrafficClass,
        accepts_suspect: bool,
    ) -> Result<Arc<OutboundConnection>, RpcError> {
        self.0
            .get_peer(node_id)
            .ok_or(RpcError::Unreachable)?
            .get_connection(&self.0, class, accepts_suspect)
    }

    /// Returns the other nodes that `set_peers` named, in ascending order.
    pub fn list_peers(&self) -> Vec<NodeId> {
        self.0.peers.load().keys().copied().collect()
    }

    pub fn get_peer_count(&self) -> usize {
        self.0.get_peer_count()
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    /// This node is always reachable. A node that `set_peers` did not name is down.
    pub fn get_peer_status(&self, node_id: NodeId) -> PeerStatus {
        match self.0.peers.load().get(&node_id) {
            Some(peer) => peer.state.lock().status,
            None if node_id == self.get_node_id() => PeerStatus {
                is_reachable: true,
                last_heard: Some(tokio::time::Instant::now()),
                gauges: *self.0.gauges.lock(),
                typical_round_trip_time: self.0.own_round_trip_time.lock().value,
                protocol_version: Some(ClusterVersion::LATEST),
                ..PeerStatus::default()
            },
            None => PeerStatus {
                is_down: true,
                ..PeerStatus::default()
            },
        }
    }

    /// Signals each change of a peer's `is_reachable`, `is_down`, `is_suspect` or `connection_generation`.
    pub fn subscribe_peer_changes(&self) -> watch::Receiver<()> {
        self.0.peer_changes.subscribe()
    }

    /// From now on, refuses connections from ids up to `node_id` that are not peers, because they
    /// belong to removed nodes. Call it after `set_peers`.
    pub fn set_last_node_id(&self, node_id: NodeId) {
        *self.0.last_node_id.lock() = node_id;
    }

    /// Applies to later handshakes; see `register_diverged_handler`.
    pub fn set_lineage(&self, lineage: Lineage) {
        *self.0.lineage.lock() = lineage;
    }

    pub fn set_disk_stall(&self, disk_stall: DiskStall) {
        self.0.gauges.lock().disk_stall = disk_stall;
    }

    pub fn set_cpu_permille(&self, cpu_permille: u16) {
        self.0.gauges.lock().cpu_permille = cpu_permille;
    }

    pub fn set_map_version(&self, map_version: MapVersion) {
        self.0.gauges.lock().map_version = map_version;
    }
}
