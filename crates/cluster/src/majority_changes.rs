//! Tells the controller which nodes have stored a pending change of the node majority (G7). A node that
//! has it only in memory would use the old set alone after a restart.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_model::{MapVersion, NodeId};
use liveshard_transport::{Rpc, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    Membership,
    map_store::{MapStore, wait_for_map},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Answered once the receiver's disk has this map version or a newer one.
#[derive(Serialize, Deserialize)]
pub(crate) struct WaitForDurableMap(pub MapVersion);

impl Rpc for WaitForDurableMap {
    const NAME: &'static str = "cluster.wait_for_durable_map";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

pub(crate) fn register_handler(transport: &Transport, store: Arc<MapStore>) {
    transport.register_handler(move |_, WaitForDurableMap(version)| {
        let store = store.clone();
        async move {
            wait_for_map(&mut store.subscribe_map(), |map| map.version >= version).await;
            store.wait_until_cached().await;
        }
    });
}

/// Sets a node's entry in `durable_versions` to the start of each pending change that it has stored.
pub(crate) async fn collect_durable_versions(
    membership: &Membership,
    durable_versions: &Mutex<BTreeMap<NodeId, MapVersion>>,
) {
    let mut maps = membership.store.subscribe_received_map();
    loop {
        let map = membership.store.load_received_map();
        let change_version = map.find_majority_change_version();
        let query_nodes = async {
            if let Some(version) = change_version {
                let request = &WaitForDurableMap(version);
                let calls = map.nodes.keys().map(|&node_id| async move {
                    while membership.transport.call(node_id, request).await.is_err() {
                        sleep(RETRY_INTERVAL).await;
                    }
                    durable_versions.lock().insert(node_id, version);
                });
                join_all(calls).await;
            }
            pending().await
        };
        let next_map = wait_for_map(&mut maps, |next_map| {
            next_map.find_majority_change_version() != change_version
                || !next_map.nodes.keys().eq(map.nodes.keys())
        });
        tokio::select! {
            biased;
            _ = next_map => {}
            () = query_nodes => {}
        }
    }
}
