//! Tells the groups which nodes are live, and when messages may have been lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use liveshard_model::NodeId;
use liveshard_raft::Raft;
use liveshard_transport::Transport;

use crate::Replication;

/// The state of the failure detector that all running groups have been told.
#[derive(Default, PartialEq)]
pub(crate) struct PeerView {
    /// The peers that are not down.
    pub live_nodes: Arc<BTreeSet<NodeId>>,
    /// These and the suspect peers.
    connected_nodes: Arc<BTreeSet<NodeId>>,
    /// Has the keys of `connected_nodes`.
    connection_generations: BTreeMap<NodeId, u64>,
}

impl PeerView {
    fn from_transport(transport: &Transport) -> Self {
        let (mut live_nodes, mut connection_generations) = (BTreeSet::new(), BTreeMap::new());
        for node_id in transport.list_peers() {
            let status = transport.get_peer_status(node_id);
            if !status.is_down {
                live_nodes.insert(node_id);
            }
            if !status.is_down || status.is_suspect {
                connection_generations.insert(node_id, status.connection_generation);
            }
        }
        Self {
            live_nodes: Arc::new(live_nodes),
            connected_nodes: Arc::new(connection_generations.keys().copied().collect()),
            connection_generations,
        }
    }

    /// A group fails over from suspect nodes if it has a quorum without them. Otherwise no failover
    /// is possible, and it waits for them. See `journal/decisions/suspect-peers.md`.
    fn select_live_nodes(&self, raft: &Raft, own_id: NodeId) -> &Arc<BTreeSet<NodeId>> {
        let is_live = |node_id| node_id == own_id || self.live_nodes.contains(&node_id);
        match (raft.get_configuration()).is_quorum(|voter| is_live(voter.node_id)) {
            true => &self.live_nodes,
            false => &self.connected_nodes,
        }
    }
}

impl Replication {
    pub(crate) async fn watch_peers(self) {
        let mut peer_changes = self.0.context.transport.subscribe_peer_changes();
        peer_changes.mark_changed();
        while peer_changes.changed().await.is_ok() {
            self.refresh_peer_view();
        }
    }

    pub(crate) fn refresh_peer_view(&self) {
        let context = &self.0.context;
        let mut view = self.0.peer_view.lock();
        let previous = std::mem::replace(&mut *view, PeerView::from_transport(&context.transport));
        if *view == previous {
            return;
        }
        let is_reconnected = |node_id| {
            previous.connection_generations.get(node_id) != view.connection_generations.get(node_id)
        };
        if let Some(record) = &context.watermarks.boot_record
            && let Some(&peer_id) = view.live_nodes.last()
        {
            record.record_peer_id(peer_id);
        }
        for &node_id in view.connected_nodes.iter().filter(|id| is_reconnected(id)) {
            context.barrier.handle_reconnection(node_id);
        }
        for group in self.list_groups() {
            group.step_driver(|driver| {
                let live_nodes = view.select_live_nodes(&driver.raft, group.0.member.node_id);
                let previous_nodes = driver.raft.get_live_nodes().clone();
                driver.raft.set_live_nodes(live_nodes.clone());
                for node_id in live_nodes.iter() {
                    if is_reconnected(node_id) || !previous_nodes.contains(node_id) {
                        driver.raft.handle_reconnection(*node_id);
                    }
                }
            });
        }
    }
}
