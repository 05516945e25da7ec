//! A disk from before a node's first peer names no other node. After a reboot from such a disk, only
//! evidence outside it makes the node wait for its cluster instead of serving alone (G8): another join
//! address or, on loopback, a marker on the machine. See `journal/decisions/founding.md`.

use std::{fmt::Debug, io, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use liveshard_model::{ClusterId, Error, NodeId, Result};
use liveshard_runtime::Pool;
use liveshard_shard_map::ShardMap;

use crate::{Cluster, Membership, duplicates::find_process};

const FOUNDER_ID: NodeId = NodeId(1);

/// Records outside the data directory, and across reboots, that a cluster has allocated a node id.
/// Both methods may block.
pub trait PeerMarkers: Debug + Send + Sync {
    fn create_marker(&self, cluster_id: ClusterId, node_id: NodeId) -> io::Result<()>;

    fn has_marker(&self, cluster_id: ClusterId, node_id: NodeId) -> bool;
}

fn get_next_node_id(map: &ShardMap) -> NodeId {
    NodeId(map.get_last_node_id().0 + 1)
}

impl Membership {
    /// Fails if this node has founded a cluster that has grown, and could serve an old disk alone.
    pub(crate) async fn check_founder_settings(&self) -> Result<()> {
        let map = self.load_map();
        let addresses = list_peer_addresses(&map, self.node_id);
        if self.node_id != FOUNDER_ID || addresses.is_empty() || !map.is_staying(self.node_id) {
            return Ok(());
        }
        self.require_other_join_address("does not start", &addresses)
            .await
    }

    /// The error states the `refusal`, and proposes the first of `peer_addresses`.
    pub(crate) async fn require_other_join_address(
        &self,
        refusal: &str,
        peer_addresses: &[&String],
    ) -> Result<()> {
        const MAX_PROPOSED_PEER_COUNT: usize = 4;
        if self.options.is_loopback_only || self.has_other_join_address().await {
            return Ok(());
        }
        let (node_id, own_address) = (self.node_id, &self.options.location.peer_address);
        let peer_addresses = peer_addresses.iter().take(MAX_PROPOSED_PEER_COUNT);
        let addresses = Vec::from_iter([&own_address].into_iter().chain(peer_addresses));
        Err(Error::InvalidInput(format!(
            "Peer {node_id} at {own_address} {refusal}, because its --join names no other node: after \
             a reboot from an old disk, it would serve alone. Restart it with `--join {}`, or add the \
             line `join = {addresses:?}` to its configuration file",
            addresses.iter().join(",")
        )))
    }

    async fn has_other_join_address(&self) -> bool {
        let (map, own_address) = (self.load_map(), &self.options.location.peer_address);
        let (peer_addresses, probes) = (
            list_peer_addresses(&map, self.node_id),
            FuturesUnordered::new(),
        );
        for address in &self.options.join_addresses {
            if address == own_address {
                continue;
            }
            if peer_addresses.contains(&address) {
                return true;
            }
            // The address may be an alias of this node.
            probes.push(find_process(
                &self.transport,
                address,
                map.cluster_id,
                self.node_id,
            ));
        }
        (probes.any(|process| std::future::ready(process.is_none()))).await
    }

    /// Returns the id of a peer that has a marker, and has joined after `map`.
    pub(crate) async fn find_forgotten_peer(&self, map: &ShardMap) -> Option<NodeId> {
        let markers = self.options.peer_markers.clone()?;
        let (cluster_id, node_id) = (map.cluster_id, get_next_node_id(map));
        let find_marker = move || markers.has_marker(cluster_id, node_id).then_some(node_id);
        self.runtime.run_blocking(Pool::Query, find_marker).await
    }
}

fn list_peer_addresses(map: &ShardMap, own_id: NodeId) -> Vec<&String> {
    (map.nodes.values().filter(|node| node.id != own_id))
        .map(|node| &node.location.peer_address)
        .collect()
}

impl Cluster {
    /// Creates a marker for the first peer after each period in which this node was the only member.
    pub(crate) async fn mark_first_peers(self, markers: Arc<dyn PeerMarkers>) {
        let membership = &self.membership;
        let mut first_peer_id =
            (membership.node_id == FOUNDER_ID).then_some(NodeId(FOUNDER_ID.0 + 1));
        loop {
            let node_id = match first_peer_id.take() {
                Some(node_id) => node_id,
                None => get_next_node_id(&*self.wait_for_map(|map| map.nodes.len() == 1).await),
            };
            let map = self.wait_for_map(|map| map.get_last_node_id() >= node_id);
            let cluster_id = map.await.cluster_id;
            if membership.has_other_join_address().await {
                continue;
            }
            // A current disk would otherwise look old after a power loss.
            self.wait_until_map_is_cached().await;
            let markers = markers.clone();
            let job = move || markers.create_marker(cluster_id, node_id);
            if let Err(error) = membership.runtime.run_blocking(Pool::Background, job).await {
                tracing::error!(
                    %error,
                    "cannot record that peer {node_id} has joined, so this node would serve alone after \
                     a reboot from an old disk. Add the other nodes to its --join"
                );
            }
        }
    }
}
