//! Failure detection. A heartbeat is a round trip, so a one-way partition fails it on both sides.
//!
//! A late heartbeat starts the failover, but closes nothing, because its peer may only be slow. See
//! `journal/decisions/suspect-peers.md`.

use std::{
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

use liveshard_model::{ClusterVersion, MapVersion, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{
    Rpc, RpcError, TrafficClass, Transport,
    heartbeat_schedule::{report_late_peer, wait_until_heartbeat_due},
    outbound::OutboundConnection,
    peer::Peer,
    reconnection::{RECONNECTION_BACKOFF, compute_attempt_interval},
    transport::Shared,
};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A heartbeat's timeout elapses in steps. A pause of this process consumes only one step, so it
/// does not make the peers look silent.
const TIMEOUT_STEP: Duration = Duration::from_millis(50);
const SILENCE_STEP_COUNT: u32 = 6;
/// The timeout grows by this many of the peer's recent round trips, up to `CONNECT_STEP_COUNT`. A
/// starved node would otherwise abandon and repeat all its calls, which lengthens its packet queue.
const SILENCE_ROUND_TRIP_COUNT: u32 = 4;
/// After this many steps in total, the connections close, and groups stop waiting for the peer. That
/// precedes the end of the window in which a node must hear a majority (G7).
const DISCONNECT_STEP_COUNT: u32 = 34;
/// The first heartbeat on a connection also waits for two handshakes.
const CONNECT_STEP_COUNT: u32 = 20;

/// Values that a node reports in every heartbeat and every heartbeat response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauges {
    /// The version of the node's published shard map.
    pub map_version: MapVersion,
    /// The recent utilization of the foreground threads. Releases before 0.5.0 report that of all threads.
    pub cpu_permille: u16,
    pub disk_stall: DiskStall,
}

/// For how long a request to a node's disk has been waiting. See `journal/bugs/storage/hung-disks.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStall {
    pub total_duration: Duration,
    /// The part of `total_duration` since the disks of most other nodes have been responding.
    pub isolated_duration: Duration,
}

impl DiskStall {
    /// A disk that completes each request within this time is slow, and not hung.
    pub const HANG_TIMEOUT: Duration = Duration::from_secs(10);

    /// Whether requests should prefer other nodes.
    pub fn is_stalled(self) -> bool {
        self.total_duration >= Duration::from_secs(1)
    }

    pub fn is_hung(self) -> bool {
        self.total_duration >= Self::HANG_TIMEOUT
    }

    /// Whether the node counts as failed. In a stall of most nodes' disks, none does.
    pub fn is_node_failure(self) -> bool {
        self.isolated_duration >= Self::HANG_TIMEOUT
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Heartbeat(pub Gauges);

impl Rpc for Heartbeat {
    const NAME: &'static str = "transport.heartbeat_v2";
    const CLASS: TrafficClass = TrafficClass::Control;
    const WAITS_FOR_SUSPECT_PEER: bool = true;
    type Response = Gauges;
}

/// Replaces the monitor's `Heartbeat` from cluster version 5 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct TimedHeartbeat {
    gauges: Gauges,
    /// The sender's `RoundTripTimes::peak` to the receiver.
    round_trip_time: Duration,
}

impl Rpc for TimedHeartbeat {
    const NAME: &'static str = "transport.timed_heartbeat";
    const CLASS: TrafficClass = TrafficClass::Control;
    const WAITS_FOR_SUSPECT_PEER: bool = true;
    /// With the receiver's `PeerStatus::typical_round_trip_time`.
    type Response = (Gauges, Option<Duration>);
}

/// A `Heartbeat` whose response has the receiver's wall clock. Since cluster version 5.
#[derive(Serialize, Deserialize)]
pub(crate) struct ClockHeartbeat(pub Gauges);

impl Rpc for ClockHeartbeat {
    const NAME: &'static str = "transport.clock_heartbeat";
    const CLASS: TrafficClass = TrafficClass::Control;
    const WAITS_FOR_SUSPECT_PEER: bool = true;
    type Response = (Gauges, Duration);
}

impl Transport {
    /// Like `probe_peer`. From cluster version 5, it also returns the peer's Unix time.
    pub async fn probe_peer_clock(
        &self,
        node_id: NodeId,
    ) -> Result<(Gauges, Option<Duration>), RpcError> {
        if self.0.runtime.get_cluster_version() < ClusterVersion::V5 {
            return Ok((self.probe_peer(node_id).await?, None));
        }
        let connection = self.get_connection(node_id, TrafficClass::Control, true)?;
        let heartbeat = ClockHeartbeat(*self.0.gauges.lock());
        let (gauges, unix_time) = connection.call(&heartbeat, false).await?;
        Ok((gauges, Some(unix_time)))
    }
}

impl Shared {
    /// Records the `gauges` of the peer `from`, and returns those of this node.
    pub(crate) fn exchange_gauges(&self, from: NodeId, gauges: Gauges) -> Gauges {
        if let Some(peer) = self.get_peer(from) {
            peer.state.lock().status.gauges = gauges;
        }
        *self.gauges.lock()
    }

    pub(crate) fn answer_timed_heartbeat(
        &self,
        from: NodeId,
        heartbeat: TimedHeartbeat,
    ) -> (Gauges, Option<Duration>) {
        if let Some(peer) = self.get_peer(from) {
            peer.state.lock().reported_round_trip_time = Some(heartbeat.round_trip_time);
        }
        let gauges = self.exchange_gauges(from, heartbeat.gauges);
        (gauges, self.refresh_own_round_trip_time())
    }
}

/// Maintains the status of `peer` until the peer is removed.
pub(crate) async fn monitor_peer(transport: &Transport, peer: &Arc<Peer>) {
    let shared = &transport.0;
    // A connection that closes after it has worked is reopened once before the peer counts as down.
    // A reset is thus harmless, while the refused reconnect after a crash is detected at once.
    let (mut may_reconnect, mut backoff) = (false, RECONNECTION_BACKOFF);
    loop {
        let connection = peer.get_heartbeat_connection(shared);
        let status = peer.get_status();
        let send_time = Instant::now();
        if status.is_reachable {
            peer.state.lock().status.outage_start_time = Some(send_time - HEARTBEAT_INTERVAL);
        }
        if let Some(gauges) = exchange_heartbeat(transport, peer, &connection).await {
            peer.record_heartbeat(shared, send_time, gauges);
            may_reconnect = true;
            backoff.record_success();
            wait_until_heartbeat_due(shared, peer, &connection).await;
        } else if peer.get_status().relay_id == status.relay_id
            && !(std::mem::take(&mut may_reconnect) && connection.closed.is_cancelled())
        {
            peer.mark_down(shared);
            let retry_time = send_time + compute_attempt_interval(shared, &mut backoff);
            let _ = timeout_at(retry_time, peer.reconnect_requested.notified()).await;
        }
    }
}

async fn exchange_heartbeat(
    transport: &Transport,
    peer: &Peer,
    connection: &OutboundConnection,
) -> Option<Gauges> {
    let (shared, status) = (&transport.0, peer.get_status());
    let mut call = pin!(async {
        if shared.runtime.get_cluster_version() < ClusterVersion::V5 {
            return send_heartbeat(shared, connection).await;
        }
        // A starting peer closes the connection of a message for which it has no handler yet.
        if status.is_reachable {
            let frames = std::mem::take(&mut peer.state.lock().deferred_frames);
            (frames.into_values()).for_each(|frame| connection.send_frame(None, frame));
        }
        let heartbeat = TimedHeartbeat {
            gauges: *shared.gauges.lock(),
            round_trip_time: status.recent_round_trip_times.peak,
        };
        let (gauges, round_trip_time) = connection.call(&heartbeat, false).await?;
        peer.state.lock().status.typical_round_trip_time = round_trip_time;
        Ok(gauges)
    });
    if !status.is_reachable {
        return wait_in_steps(call, CONNECT_STEP_COUNT).await?.ok();
    }
    let allowance = status.recent_round_trip_times.peak * SILENCE_ROUND_TRIP_COUNT;
    let step_count = CONNECT_STEP_COUNT
        .min(SILENCE_STEP_COUNT + allowance.div_duration_f32(TIMEOUT_STEP) as u32);
    if let Some(response) = wait_in_steps(call.as_mut(), step_count / 2).await {
        return response.ok();
    }
    report_late_peer(transport, peer);
    match wait_in_steps(call.as_mut(), step_count.div_ceil(2)).await {
        Some(response) => response.ok(),
        // A silent relay is left at once, because the direct link may work.
        None if status.relay_id.is_some() => None,
        None => {
            peer.mark_suspect(shared);
            wait_in_steps(call, DISCONNECT_STEP_COUNT - step_count)
                .await?
                .ok()
        }
    }
}

async fn wait_in_steps<F: Future>(mut future: Pin<&mut F>, step_count: u32) -> Option<F::Output> {
    for _ in 0..step_count {
        if let Ok(output) = timeout(TIMEOUT_STEP, &mut future).await {
            return Some(output);
        }
    }
    None
}

pub(crate) async fn send_heartbeat(
    shared: &Shared,
    connection: &OutboundConnection,
) -> Result<Gauges, RpcError> {
    let gauges = *shared.gauges.lock();
    connection.call(&Heartbeat(gauges), false).await
}
