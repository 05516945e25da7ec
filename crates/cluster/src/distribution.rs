//! Delivery of map versions to all nodes. `journal/decisions/membership.md` has the reasons.
//!
//! The metadata leader sends each batch of commands to every node once. A node that has missed one
//! sees a higher version in a peer's heartbeat and fetches the difference from that peer. Neither
//! path touches the receiver's disk, and the second needs no metadata quorum.

use std::{sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_model::{MapVersion, NodeId};
use liveshard_runtime::Runtime;
use liveshard_transport::{HEARTBEAT_INTERVAL, Message, Rpc, TrafficClass, Transport};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::map_store::{MapStore, MapUpdate};

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

impl Message for MapUpdate {
    const NAME: &'static str = "cluster.map_update";
    const CLASS: TrafficClass = TrafficClass::Replication;
}

#[derive(Serialize, Deserialize)]
struct FetchMap {
    known_version: MapVersion,
}

impl Rpc for FetchMap {
    const NAME: &'static str = "cluster.fetch_map";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = Option<MapUpdate>;
}

pub(crate) fn register_handlers(transport: &Transport, store: &Arc<MapStore>) {
    let (receiver, source) = (store.clone(), store.clone());
    transport.register_message_handler(move |node_id, update| {
        if !matches!(update, MapUpdate::Commands { base_version, .. } if receiver.detect_fork(node_id, base_version))
        {
            receiver.receive_update(update);
        }
    });
    transport.register_handler(move |node_id, FetchMap { known_version }| {
        // Version 0 requests the whole map for a comparison, and is not that of the caller.
        let is_forked = known_version > MapVersion(0) && source.detect_fork(node_id, known_version);
        std::future::ready(source.create_update(known_version).filter(|_| !is_forked))
    });
}

pub(crate) async fn fetch_missed_versions(
    runtime: &Runtime,
    transport: &Transport,
    store: &MapStore,
) {
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let known_version = store.get_received_version();
        let source_ids = (store.load_map().nodes.keys().copied())
            .filter(|&node_id| {
                let status = transport.get_peer_status(node_id);
                status.is_reachable
                    && status.gauges.map_version > known_version
                    && !store.is_peer_ignored(node_id)
            })
            .collect_vec();
        if source_ids.is_empty() {
            continue;
        }
        let source_id = source_ids[runtime.generate_random_u64() as usize % source_ids.len()];
        if let Some(update) = fetch_update(transport, source_id, known_version).await {
            store.receive_update(update);
        }
    }
}

pub(crate) async fn fetch_update(
    transport: &Transport,
    source_id: NodeId,
    known_version: MapVersion,
) -> Option<MapUpdate> {
    let request = FetchMap { known_version };
    timeout(FETCH_TIMEOUT, transport.call(source_id, &request))
        .await
        .ok()?
        .ok()?
}
