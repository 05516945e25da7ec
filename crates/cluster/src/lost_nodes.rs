//! The nodes whose logs and votes will never return, so that no restarted replica waits for them (G8).

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::NodeId;
use liveshard_shard_map::NodeState;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{map_store::MapStore, metadata::METADATA_TIMEOUT};

pub(crate) struct LostNodes {
    store: Arc<MapStore>,
    /// When the latest request to remove or replace each member times out.
    request_deadlines: Mutex<BTreeMap<NodeId, Instant>>,
}

impl LostNodes {
    pub fn new(store: Arc<MapStore>) -> Self {
        Self {
            store,
            request_deadlines: Mutex::default(),
        }
    }

    /// Counts `node_id` as lost while a request to remove or replace it runs. The metadata voters
    /// that must commit the request may themselves be waiting for that node.
    pub fn record_removal_request(&self, node_id: NodeId) {
        let (now, mut deadlines) = (Instant::now(), self.request_deadlines.lock());
        deadlines.retain(|_, deadline| now < *deadline);
        deadlines.insert(node_id, now + METADATA_TIMEOUT);
    }

    pub fn is_node_lost(&self, node_id: NodeId) -> bool {
        let map = self.store.load_map();
        let deadline = self.request_deadlines.lock().get(&node_id).copied();
        match map.nodes.get(&node_id) {
            Some(node) => node.state == NodeState::Leaving || Some(Instant::now()) < deadline,
            None => map.is_node_removed(node_id),
        }
    }
}
