//! Chooses between the direct link to a peer and a relay. See `journal/bugs/network/failed-links.md`.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use liveshard_model::NodeId;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    Transport,
    handshake::{Hello, open_connection},
    peer::Peer,
    reconnection::{RECONNECTION_BACKOFF, compute_attempt_interval},
    relay::CheckLink,
    transport::Shared,
};

/// The number of random peers that one search for a relay asks.
const CANDIDATE_COUNT: usize = 3;
const CHECK_TIMEOUT: Duration = Duration::from_millis(300);
/// Once a relay has reached a down peer, a direct attempt gets this long to succeed too.
const DIRECT_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(30);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive probes that a direct link must pass before it is used again. Each return that
/// lasts less than `STABLE_LINK_DURATION` doubles the number, so a flapping link stays unused.
const MIN_PROBE_COUNT: u32 = 3;
const MAX_PROBE_COUNT: u32 = 300;
const STABLE_LINK_DURATION: Duration = Duration::from_secs(600);

/// Maintains the route to `peer` until the peer is removed.
pub(crate) async fn maintain_route(transport: &Transport, peer: &Peer) {
    let (mut probe_count, mut return_time) = (MIN_PROBE_COUNT, Instant::now());
    loop {
        let repair = repair_route(transport, peer);
        if peer.get_status().relay_id.is_none() {
            repair.await;
            if return_time.elapsed() >= STABLE_LINK_DURATION {
                probe_count = MIN_PROBE_COUNT;
            }
            continue;
        }
        tokio::select! {
            biased;
            () = repair => {}
            () = wait_for_direct_link(&transport.0, peer, probe_count) => {
                peer.set_relay(None);
                (probe_count, return_time) = (MAX_PROBE_COUNT.min(2 * probe_count), Instant::now());
            }
        }
    }
}

/// Waits until the route fails. Returns once it has recovered or has been replaced by a relay.
async fn repair_route(transport: &Transport, peer: &Peer) {
    let shared = &*transport.0;
    while !peer.is_route_suspect() {
        peer.route_suspected.notified().await;
    }
    let mut backoff = RECONNECTION_BACKOFF;
    loop {
        let start_time = Instant::now();
        // A busy executor can also make a connection attempt time out.
        if !peer.get_status().is_down && probe_direct_link(shared, peer).await {
            return match peer.get_status().relay_id {
                // The probe has verified the direct link, not the route through the relay.
                Some(_) => peer.set_relay(None),
                None => peer.clear_route_suspicion(),
            };
        }
        if let Some(relay_id) = find_relay(transport, peer.node_id).await {
            peer.reconnect_requested.notify_one();
            sleep(DIRECT_ATTEMPT_TIMEOUT).await;
            if peer.is_route_suspect() {
                return peer.set_relay(Some(relay_id));
            }
        }
        // A failure that follows a recovery must not wait for this interval.
        let recovery = peer.route_recovered.notified();
        if !peer.is_route_suspect() {
            return;
        }
        tokio::select! {
            biased;
            () = recovery => return,
            () = sleep_until(start_time + compute_attempt_interval(shared, &mut backoff)) => {}
        }
    }
}

/// Returns the first candidate that reaches `node_id`.
async fn find_relay(transport: &Transport, node_id: NodeId) -> Option<NodeId> {
    let shared = &*transport.0;
    let mut candidates = shared.select_peers(|peer| peer.has_direct_link());
    candidates.sort_by_cached_key(|_| shared.runtime.generate_random_u64());
    let checks = (candidates.iter().take(CANDIDATE_COUNT)).map(|candidate| async move {
        let response = transport.call(candidate.node_id, &CheckLink(node_id)).await;
        (response == Ok(true)).then_some(candidate.node_id)
    });
    let mut relay_ids = FuturesUnordered::from_iter(checks).filter_map(std::future::ready);
    timeout(CHECK_TIMEOUT, relay_ids.next()).await.ok()?
}

async fn wait_for_direct_link(shared: &Shared, peer: &Peer, probe_count: u32) {
    let mut passed_count = 0;
    while passed_count < probe_count {
        sleep(PROBE_INTERVAL).await;
        match probe_direct_link(shared, peer).await {
            true => passed_count += 1,
            false => passed_count = 0,
        }
    }
}

async fn probe_direct_link(shared: &Shared, peer: &Peer) -> bool {
    let address = peer.state.lock().address.clone();
    let hello = Hello::Probe(shared.get_peer_identity(peer.node_id));
    let result = timeout(CHECK_TIMEOUT, open_connection(shared, &address, hello)).await;
    matches!(result, Ok(Ok(_)))
}
