//! How long a peer has been down. In a cluster of three nodes, a new process learns from the live
//! peer how long the other one was down before its start.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use liveshard_model::{ClusterVersion, NodeId};
use liveshard_runtime::Runtime;
use liveshard_transport::{Message, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Requires cluster version 3.
#[derive(Serialize, Deserialize)]
struct DowntimeReport {
    node_id: NodeId,
    downtime: Duration,
}

impl Message for DowntimeReport {
    const NAME: &'static str = "replication.downtime";
    const CLASS: TrafficClass = TrafficClass::Control;
}

pub(crate) struct Downtimes {
    runtime: Runtime,
    transport: Transport,
    start_time: Instant,
    /// The latest reported downtime of each peer, and when the report arrived.
    reports: Mutex<BTreeMap<NodeId, (Duration, Instant)>>,
}

impl Downtimes {
    pub fn start(runtime: &Runtime, transport: &Transport) -> Arc<Self> {
        let downtimes = Arc::new(Self {
            runtime: runtime.clone(),
            transport: transport.clone(),
            start_time: Instant::now(),
            reports: Mutex::default(),
        });
        let receiver = downtimes.clone();
        transport.register_message_handler(move |_, DowntimeReport { node_id, downtime }| {
            (receiver.reports.lock()).insert(node_id, (downtime, Instant::now()));
        });
        downtimes
    }

    /// Returns `None` unless `node_id` is down.
    pub fn find_downtime(&self, node_id: NodeId) -> Option<Duration> {
        let status = self.transport.get_peer_status(node_id);
        status.is_down.then(|| match status.last_heard {
            Some(time) => time.elapsed(),
            None => (self.reports.lock().get(&node_id))
                .map_or(Duration::ZERO, |(downtime, time)| {
                    downtime.saturating_add(time.elapsed())
                })
                .max(self.start_time.elapsed()),
        })
    }

    pub fn send_report(&self, recipient_id: NodeId) {
        let mut peer_ids = self.transport.list_peers();
        peer_ids.retain(|&id| id != recipient_id);
        if let [node_id] = peer_ids[..]
            && let Some(downtime) = self.find_downtime(node_id)
            && self.runtime.get_cluster_version() >= ClusterVersion::V3
        {
            (self.transport).send_message(recipient_id, &DowntimeReport { node_id, downtime });
        }
    }
}
