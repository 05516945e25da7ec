//! Decides when a peer gets its next heartbeat. See `journal/decisions/control-packets.md`.
//!
//! Heartbeats between all pairs of nodes grow with the square of the node count. So in a large
//! cluster, the peers that exchange messages with a node detect its failure first, and tell the others.

use std::time::Duration;

use liveshard_model::{ClusterVersion, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::{
    HEARTBEAT_INTERVAL, Message, TrafficClass, Transport, outbound::OutboundConnection, peer::Peer,
    transport::Shared,
};

/// With more peers, heartbeats to those that nothing waits for are spaced by `IDLE_INTERVAL_PER_PEER`
/// per peer.
const MAX_SMALL_PEER_COUNT: usize = 20;
const IDLE_INTERVAL_PER_PEER: Duration = Duration::from_millis(15);
/// Under two thirds of the window in which a node must hear a majority (G7). Needs `LatePeerReport`.
const MAX_IDLE_INTERVAL: Duration = Duration::from_millis(1200);
/// The limit for a peer that is active: it has had unconfirmed traffic within `ACTIVITY_TIMEOUT`.
const MAX_ACTIVE_INTERVAL: Duration = Duration::from_millis(600);
/// Exceeds the interval of Raft's audits, so a leader and its followers are always active.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);
/// A node reports no peer that it or another node has reported within this time.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Asks the receiver to send a heartbeat to the given node. Cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct LatePeerReport(pub NodeId);

impl Message for LatePeerReport {
    const NAME: &'static str = "transport.late_peer";
    const CLASS: TrafficClass = TrafficClass::Control;
}

#[derive(Default)]
pub(crate) struct HeartbeatSchedule {
    traffic_time: Option<Instant>,
    /// When this node last sent or received a `LatePeerReport` for the peer.
    report_time: Option<Instant>,
    is_heartbeat_requested: bool,
}

impl HeartbeatSchedule {
    fn is_active(&self) -> bool {
        (self.traffic_time).is_some_and(|time| time.elapsed() < ACTIVITY_TIMEOUT)
    }

    pub fn record_report(&mut self) {
        (self.report_time, self.is_heartbeat_requested) = (Some(Instant::now()), true);
    }
}

fn compute_idle_interval(shared: &Shared) -> Duration {
    let max_interval = match shared.runtime.get_cluster_version() >= ClusterVersion::V5 {
        true => MAX_IDLE_INTERVAL,
        false => MAX_ACTIVE_INTERVAL,
    };
    match shared.get_peer_count() {
        ..=MAX_SMALL_PEER_COUNT => HEARTBEAT_INTERVAL,
        peer_count => max_interval.min(IDLE_INTERVAL_PER_PEER * peer_count as u32),
    }
}

/// All peers are checked at the same ticks, so the thread wakes once per `HEARTBEAT_INTERVAL`.
pub(crate) async fn wait_until_heartbeat_due(
    shared: &Shared,
    peer: &Peer,
    connection: &OutboundConnection,
) {
    let tick_ms = HEARTBEAT_INTERVAL.as_millis() as u64;
    let get_tick_number = || shared.start_time.elapsed().as_millis() as u64 / tick_ms;
    let interval = match peer.state.lock().schedule.is_active() {
        true => compute_idle_interval(shared).min(MAX_ACTIVE_INTERVAL),
        false => compute_idle_interval(shared),
    };
    // Spreads the peers over the ticks.
    let (tick_count, start_tick) = (
        (interval.as_millis() as u64).div_ceil(tick_ms),
        get_tick_number(),
    );
    let due_tick =
        start_tick + tick_count - (start_tick + peer.node_id.0 % tick_count) % tick_count;
    loop {
        let tick_time =
            shared.start_time + Duration::from_millis((get_tick_number() + 1) * tick_ms);
        if (timeout_at(tick_time, connection.closed.cancelled()).await).is_ok() {
            return;
        }
        let has_traffic = peer.take_unconfirmed_traffic();
        let schedule = &mut peer.state.lock().schedule;
        if has_traffic {
            schedule.traffic_time = Some(Instant::now());
        }
        if std::mem::take(&mut schedule.is_heartbeat_requested)
            || has_traffic
            || get_tick_number() >= due_tick
        {
            return;
        }
    }
}

/// Tells the other nodes that a heartbeat of `peer` is late, if their own may not be due for long.
pub(crate) fn report_late_peer(transport: &Transport, peer: &Peer) {
    let shared = &transport.0;
    if compute_idle_interval(shared) <= MAX_ACTIVE_INTERVAL {
        return;
    }
    {
        let schedule = &mut peer.state.lock().schedule;
        let is_reported =
            (schedule.report_time).is_some_and(|time| time.elapsed() < MIN_REPORT_INTERVAL);
        if is_reported || !schedule.is_active() {
            return;
        }
        schedule.report_time = Some(Instant::now());
    }
    let is_recipient =
        |other: &Peer| other.node_id != peer.node_id && other.get_status().is_reachable;
    for recipient in shared.select_peers(is_recipient) {
        transport.send_message(recipient.node_id, &LatePeerReport(peer.node_id));
    }
}
