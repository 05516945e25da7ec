//! The connections to one peer, and what the heartbeats have shown of it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::{ClusterVersion, NodeId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    Gauges, RpcError, TrafficClass,
    handshake::{Hello, Identity, open_connection},
    outbound::OutboundConnection,
    transport::Shared,
};

/// Bounds the rate at which senders resend to a peer that keeps closing a connection.
const MESSAGE_LOSS_REPORT_DELAY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerStatus {
    /// Whether heartbeats currently complete their round trip. False before the first one.
    pub is_reachable: bool,
    /// Whether the last connection attempt or heartbeat failed. False before the first one.
    pub is_down: bool,
    /// When this node sent the latest heartbeat that the peer answered. A response that waited in
    /// a socket buffer while this node was paused therefore does not count as recent.
    pub last_heard: Option<Instant>,
    /// Increases whenever messages to the peer may have been lost and can be sent again.
    pub connection_generation: u64,
    /// The latest values that the peer reported.
    pub gauges: Gauges,
    /// The highest version that both nodes supported at the latest handshake.
    pub protocol_version: Option<ClusterVersion>,
}

pub(crate) struct Peer {
    pub node_id: NodeId,
    pub state: Mutex<PeerState>,
    /// Ends the heartbeat task's retry delay.
    pub reconnect_requested: Notify,
}

#[derive(Default)]
pub(crate) struct PeerState {
    pub address: String,
    pub status: PeerStatus,
    connections: BTreeMap<TrafficClass, Arc<OutboundConnection>>,
}

impl Peer {
    pub(crate) fn new(node_id: NodeId, address: String) -> Self {
        Self {
            node_id,
            state: Mutex::new(PeerState {
                address,
                ..PeerState::default()
            }),
            reconnect_requested: Notify::new(),
        }
    }

    /// Returns the connection of `class`, unless the peer is down.
    pub(crate) fn get_connection(
        self: &Arc<Self>,
        shared: &Arc<Shared>,
        class: TrafficClass,
    ) -> Result<Arc<OutboundConnection>, RpcError> {
        let mut state = self.state.lock();
        if state.status.is_down {
            return Err(RpcError::Unreachable);
        }
        Ok(self.get_or_open_connection(&mut state, shared, class))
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
        let (connection, writer) = OutboundConnection::new(self.node_id, class);
        state.connections.insert(class, connection.clone());
        let identity = shared.get_identity();
        let hello = Hello::Member {
            from: identity.node_id,
            to: Identity {
                node_id: self.node_id,
                ..identity
            },
            class,
        };
        let run_connection = {
            let (peer, shared, connection, address) = (
                self.clone(),
                shared.clone(),
                connection.clone(),
                state.address.clone(),
            );
            async move {
                let drive = async {
                    let (socket, version) = open_connection(&shared, &address, hello).await?;
                    peer.state.lock().status.protocol_version = Some(version);
                    connection
                        .drive_socket(socket, writer, &shared.handlers)
                        .await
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
            .spawn_task_on(class.get_executor(), run_connection)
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

    /// A peer that is down gets its new generation when it becomes reachable.
    fn report_message_loss(&self, shared: &Shared) {
        let mut state = self.state.lock();
        if state.status.is_reachable {
            state.status.connection_generation += 1;
            drop(state);
            shared.peer_changes.send_replace(());
        }
    }

    pub(crate) fn record_heartbeat(&self, shared: &Shared, send_time: Instant, gauges: Gauges) {
        let mut state = self.state.lock();
        let was_reachable = state.status.is_reachable;
        state.status = PeerStatus {
            protocol_version: state.status.protocol_version,
            is_reachable: true,
            is_down: false,
            last_heard: Some(send_time),
            connection_generation: state.status.connection_generation + u64::from(!was_reachable),
            gauges,
        };
        drop(state);
        if !was_reachable {
            tracing::info!(peer = %self.node_id, "peer is reachable");
            shared.peer_changes.send_replace(());
        }
    }

    /// Closes all connections, which fails their pending calls.
    pub(crate) fn mark_down(&self, shared: &Shared) {
        let mut state = self.state.lock();
        let was_down = std::mem::replace(&mut state.status.is_down, true);
        state.status.is_reachable = false;
        let connections = std::mem::take(&mut state.connections);
        drop(state);
        for connection in connections.values() {
            connection.close_connection();
        }
        if !was_down {
            tracing::info!(peer = %self.node_id, "peer is unreachable");
            shared.peer_changes.send_replace(());
        }
    }
}
