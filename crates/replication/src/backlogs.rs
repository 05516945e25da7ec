//! Prevents a failover while the audit probes of a leader wait behind its entries on a slow link.

use liveshard_model::{NodeId, ReplicaId};
use liveshard_transport::{Message, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::{Replication, outbox::RaftBatch};

/// Overtakes the streams of the connection.
#[derive(Serialize, Deserialize)]
pub(crate) struct BacklogProbe {
    /// Replicas of the receiver.
    replica_ids: Vec<ReplicaId>,
    is_response: bool,
}

impl Message for BacklogProbe {
    const NAME: &'static str = "replication.backlog_probe";
    const CLASS: TrafficClass = RaftBatch::CLASS;
}

impl Replication {
    pub(crate) fn send_backlog_probes(&self) {
        let transport = &self.0.context.transport;
        for node_id in transport.list_peers() {
            if let Some(backlog) = transport.get_backlog(node_id, RaftBatch::CLASS) {
                let replica_ids = backlog.stream_ids.into_iter().map(ReplicaId).collect();
                self.send_backlog_probe(node_id, replica_ids, false);
            }
        }
    }

    pub(crate) fn handle_backlog_probe(&self, node_id: NodeId, probe: BacklogProbe) {
        let groups = (probe.replica_ids.into_iter()).filter_map(|id| self.find_group(id));
        let leader_ids = Vec::from_iter(groups.filter_map(|group| {
            let leader = group.step_driver(|driver| driver.raft.record_contact(node_id))??;
            Some(leader.replica_id)
        }));
        if !probe.is_response {
            self.send_backlog_probe(node_id, leader_ids, true);
        }
    }

    fn send_backlog_probe(&self, node_id: NodeId, replica_ids: Vec<ReplicaId>, is_response: bool) {
        if !replica_ids.is_empty() {
            let probe = BacklogProbe {
                replica_ids,
                is_response,
            };
            self.0.context.transport.send_message(node_id, &probe);
        }
    }
}
