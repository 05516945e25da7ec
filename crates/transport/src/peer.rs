//! The connections to one peer, and what the heartbeats have shown of it.

use std::{
    collections::BTreeMap,
    io::{
        self,
        ErrorKind::{BrokenPipe, ConnectionReset, TimedOut},
    },
    sync::Arc,
    time::Duration,
};

use liveshard_model::{ClusterVersion, NodeId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    Gauges, RoundTripTimes, RpcError, TrafficClass,
    handshake::{Hello, open_connection},
    heartbeat_schedule::HeartbeatSchedule,
    outbound::OutboundConnection,
    process_token::ProcessToken,
    transport::Shared,
};

/// Bounds the rate at which senders resend to a peer that keeps closing a connection.
const MESSAGE_LOSS_REPORT_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatus {
    /// Whether heartbeats currently complete their round trip. False before the first one.
    pub is_reachable: bool,
    /// Whether the last connection attempt or heartbeat failed or is late. False before the first one.
    pub is_down: bool,
    /// Whether the peer is down only because a heartbeat is late. Calls to it fail, but its
    /// connections stay open, and carry messages and heartbeats.
    pub is_suspect: bool,
    /// How many processes have connected under the peer's id.
    pub process_count: u64,
    /// When this node sent the latest heartbeat that the peer answered. A response that waited in
    /// a socket buffer while this node was paused therefore does not count as recent.
    pub last_heard: Option<Instant>,
    /// While the peer is down: one `HEARTBEAT_INTERVAL` before the first heartbeat that failed. Unlike
    /// `last_heard`, it does not depend on the time between heartbeats.
    pub outage_start_time: Option<Instant>,
    /// When this process began to send heartbeats to the peer.
    pub monitoring_start_time: Option<Instant>,
    /// The duration of the latest answered heartbeat. Zero before the first one.
    pub round_trip_time: Duration,
    pub recent_round_trip_times: RoundTripTimes,
    /// The median of the `RoundTripTimes::peak` that the node's peers measure to it, from cluster
    /// version 5 on.
    pub typical_round_trip_time: Option<Duration>,
    /// Increases whenever messages to the peer may have been lost and can be sent again.
    pub connection_generation: u64,
    /// The latest values that the peer reported.
    pub gauges: Gauges,
    /// The highest version that both nodes supported at the latest handshake.
    pub protocol_version: Option<ClusterVersion>,
    /// The node that forwards the connections to the peer, because the direct link has failed.
    pub relay_id: Option<NodeId>,
    /// When a heartbeat or an attempt to reconnect last failed.
    pub last_failure_time: Option<Instant>,
}

impl PeerStatus {
    pub(crate) fn is_connected(&self) -> bool {
        self.is_reachable || self.is_suspect
    }

    /// Whether the peer is reachable and its disk has not failed.
    pub fn is_healthy(&self) -> bool {
        self.is_reachable && !self.gauges.disk_stall.is_node_failure()
    }

    /// Whether the peer is expected to answer a request that uses its disk without delay.
    pub fn is_responsive(&self) -> bool {
        self.is_reachable && !self.gauges.disk_stall.is_stalled()
    }

    /// Returns the time since the peer or its disk last responded. A peer that has never responded
    /// counts as down since `monitoring_start_time`. Returns `None` for an unknown node.
    pub fn get_downtime(&self) -> Option<Duration> {
        Some(
            (self.last_heard.or(self.monitoring_start_time))?
                .elapsed()
                .saturating_add(self.gauges.disk_stall.isolated_duration),
        )
    }
}

pub(crate) struct Peer {
    pub node_id: NodeId,
    pub state: Mutex<PeerState>,
    /// Ends the heartbeat task's retry delay.
    pub reconnect_requested: Notify,
    pub route_suspected: Notify,
    pub route_recovered: Notify,
}

#[derive(Default)]
pub(crate) struct PeerState {
    pub address: String,
    pub status: PeerStatus,
    /// The token of the process that has most recently connected under this id.
    pub process_token: Option<ProcessToken>,
    /// The peer's `RoundTripTimes::peak` to this node.
    pub reported_round_trip_time: Option<Duration>,
    pub schedule: HeartbeatSchedule,
    /// The messages of `Transport::send_with_heartbeat`, by name.
    pub deferred_frames: BTreeMap<&'static str, Vec<u8>>,
    /// Whether a heartbeat or a connection attempt has failed on the current route.
    is_route_suspect: bool,
    connections: BTreeMap<TrafficClass, Arc<OutboundConnection>>,
}

impl PeerState {
    fn record_failure(&mut self, is_suspect: bool) {
        self.status = PeerStatus {
            is_reachable: false,
            is_down: true,
            is_suspect,
            last_failure_time: Some(Instant::now()),
            ..self.status
        };
    }

    fn replace_route(&mut self, relay_id: Option<NodeId>) {
        self.status.relay_id = relay_id;
        for connection in std::mem::take(&mut self.connections).values() {
            connection.close_connection();
        }
    }
}

impl Peer {
    pub(crate) fn new(node_id: NodeId, address: String) -> Self {
        Self {
            node_id,
            state: Mutex::new(PeerState {
                address,
                status: PeerStatus {
                    monitoring_start_time: Some(Instant::now()),
                    ..PeerStatus::default()
                },
                ..PeerState::default()
            }),
            reconnect_requested: Notify::new(),
            route_suspected: Notify::new(),
            route_recovered: Notify::new(),
        }
    }

    pub(crate) fn get_status(&self) -> PeerStatus {
        self.state.lock().status
    }

    pub(crate) fn has_direct_link(&self) -> bool {
        let state = self.state.lock();
        state.status.is_reachable && state.status.relay_id.is_none() && !state.is_route_suspect
    }

    pub(crate) fn is_route_suspect(&self) -> bool {
        self.state.lock().is_route_suspect
    }

    /// Suspects the current route only if the failed attempt used it. `relay_id` is `None` for an
    /// attempt on the direct link.
    pub(crate) fn report_connection_failure(&self, relay_id: Option<NodeId>) {
        if self.get_status().relay_id == relay_id {
            self.suspect_route();
        }
    }

    /// The link may drop only large packets. A socket times out if those are its own, and is reset
    /// if they are the peer's.
    pub(crate) fn report_socket_error(&self, relay_id: Option<NodeId>, error: &io::Error) {
        if matches!(error.kind(), TimedOut | ConnectionReset | BrokenPipe) {
            self.report_connection_failure(relay_id);
        }
    }

    fn suspect_route(&self) {
        self.state.lock().is_route_suspect = true;
        self.route_suspected.notify_one();
    }

    pub(crate) fn clear_route_suspicion(&self) {
        self.state.lock().is_route_suspect = false;
        self.route_recovered.notify_waiters();
    }

    /// Closes all connections, so that they reopen on the new route.
    pub(crate) fn set_relay(&self, relay_id: Option<NodeId>) {
        match relay_id {
            Some(relay) => {
                tracing::warn!(peer = %self.node_id, %relay, "the direct link to the peer has failed; using a relay")
            }
            None => {
                tracing::info!(peer = %self.node_id, "the direct link to the peer has recovered")
            }
        }
        self.clear_route_suspicion();
        self.state.lock().replace_route(relay_id);
        self.reconnect_requested.notify_one();
    }

    /// Returns the connection of `class`, unless the peer is down. `accepts_suspect` exempts a suspect one.
    pub(crate) fn get_connection(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        class: TrafficClass,
        accepts_suspect: bool,
    ) -> Result<Arc<OutboundConnection>, RpcError> {
        let mut state = self.state.lock();
        if state.status.is_down && !(accepts_suspect && state.status.is_suspect) {
            return Err(RpcError::Unreachable);
        }
        Ok(self.get_or_open_connection(&mut state, shared, class))
    }

    pub(crate) fn find_connection(&self, class: TrafficClass) -> Option<Arc<OutboundConnection>> {
        self.state.lock().connections.get(&class).cloned()
    }

    /// Returns the control connection even if the peer is down.
    pub(crate) fn get_heartbeat_connection(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
    ) -> Arc<OutboundConnection> {
        self.get_or_open_connection(&mut self.state.lock(), shared, TrafficClass::Control)
    }

    fn get_or_open_connection(
        self: &Arc<Self>,
        state: &mut PeerState,
        shared: &Arc<Shared>,
        class: TrafficClass,
    ) -> Arc<OutboundConnection> {
        if let Some(connection) = state.connections.get(&class)
            && !connection.closed.is_cancelled()
        {
            return connection.clone();
        }
        let (connection, writer) =
            OutboundConnection::new(shared.runtime.get_memory_account(), self.node_id, class);
        state.connections.insert(class, connection.clone());
        let (from, to) = (
            shared.get_identity().node_id,
            shared.get_peer_identity(self.node_id),
        );
        let relay_id = state.status.relay_id;
        let relay = relay_id.and_then(|id| shared.get_peer(id));
        let run_connection = {
            let (peer, shared, connection, address) = (
                self.clone(),
                shared.clone(),
                connection.clone(),
                state.address.clone(),
            );
            async move {
                let drive = async {
                    let (address, hello) = match relay {
                        Some(relay) => (
                            relay.state.lock().address.clone(),
                            Hello::Relay { from, to, class },
                        ),
                        None => (address, Hello::Member { from, to, class }),
                    };
                    let result = open_connection(&shared, &address, hello).await;
                    // A firewall may refuse new connections while the heartbeats continue.
                    let (socket, version) =
                        result.inspect_err(|_| peer.report_connection_failure(relay_id))?;
                    peer.state.lock().status.protocol_version = Some(version);
                    let result = connection
                        .drive_socket(socket, writer, &shared.handlers)
                        .await;
                    result.inspect_err(|error| peer.report_socket_error(relay_id, error))
                };
                let result = connection.closed.run_until_cancelled(drive).await;
                tracing::debug!(peer = %peer.node_id, ?class, ?result, "outbound peer connection closed");
                connection.close_connection();
                sleep(MESSAGE_LOSS_REPORT_DELAY).await;
                peer.report_message_loss(&shared);
            }
        };
        shared
            .runtime
            .spawn_task_on(class.get_connection_executor(), run_connection)
            .detach();
        connection
    }

    /// Returns whether anything was sent since the previous call whose arrival is in doubt.
    pub(crate) fn take_unconfirmed_traffic(&self) -> bool {
        let mut is_unconfirmed = false;
        for connection in self.state.lock().connections.values() {
            is_unconfirmed |= connection.take_unconfirmed_traffic();
        }
        is_unconfirmed
    }

    /// A peer without connections gets its new generation when it becomes reachable.
    fn report_message_loss(&self, shared: &Shared) {
        let mut state = self.state.lock();
        if state.status.is_connected() {
            state.status.connection_generation += 1;
            drop(state);
            shared.peer_changes.send_replace(());
        }
    }

    pub(crate) fn record_heartbeat(&self, shared: &Shared, send_time: Instant, gauges: Gauges) {
        let mut state = self.state.lock();
        let (was_reachable, round_trip_time) = (state.status.is_reachable, send_time.elapsed());
        // The first heartbeat on a connection includes its handshakes.
        if let Some(time) = (state.status.last_heard).filter(|_| state.status.is_connected()) {
            (state.status.recent_round_trip_times).add_sample(round_trip_time, send_time - time);
        }
        state.status = PeerStatus {
            is_reachable: true,
            is_down: false,
            is_suspect: false,
            last_heard: Some(send_time),
            round_trip_time,
            connection_generation: state.status.connection_generation + u64::from(!was_reachable),
            gauges,
            ..state.status
        };
        drop(state);
        if !was_reachable {
            tracing::info!(peer = %self.node_id, "peer is reachable");
            self.clear_route_suspicion();
            // The fault that has ended may have affected the other down peers too.
            for peer in shared.list_down_peers() {
                peer.reconnect_requested.notify_one();
            }
            shared.peer_changes.send_replace(());
        }
    }

    /// Fails the pending calls, so that their callers turn to other nodes, and looks for a relay.
    pub(crate) fn mark_suspect(&self, shared: &Shared) {
        let mut state = self.state.lock();
        state.record_failure(true);
        for connection in state.connections.values() {
            connection.abandon_calls();
        }
        drop(state);
        self.suspect_route();
        tracing::info!(peer = %self.node_id, "a heartbeat of the peer is late");
        shared.peer_changes.send_replace(());
    }

    /// Closes all connections, which fails their pending calls.
    pub(crate) fn mark_down(&self, shared: &Shared) {
        let mut state = self.state.lock();
        let was_down = state.status.is_down && !state.status.is_suspect;
        state.record_failure(false);
        state.replace_route(None);
        drop(state);
        self.suspect_route();
        if !was_down {
            tracing::info!(peer = %self.node_id, "peer is unreachable");
            shared.peer_changes.send_replace(());
        }
    }

    /// Records the process that has connected. The connections to a silent predecessor are useless.
    pub(crate) fn record_process(&self, token: ProcessToken) {
        let mut state = self.state.lock();
        if state.process_token.replace(token) != Some(token) {
            state.status.process_count += 1;
            if state.status.is_suspect {
                let relay_id = state.status.relay_id;
                state.replace_route(relay_id);
            }
        }
    }
}
