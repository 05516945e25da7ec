//! Handles a node whose log and votes cannot be trusted (G8).

use std::sync::atomic::Ordering;

use liveshard_model::{NodeId, ReplicaId};
use liveshard_runtime::Backoff;
use tokio::time::sleep;

use crate::{
    Cluster, Membership,
    discovery::{PROBE_INTERVAL, Probe, ProbeResponse, probe_address},
    identity::{Identity, Predecessor},
};

/// One probe can fail because of a connection reset or a pause.
const MAX_SUCCESSOR_PROBE_COUNT: usize = 20;

impl Cluster {
    /// Whether `node_id` was removed, and still had a replica or a metadata vote, when this node joined.
    pub fn is_predecessor(&self, node_id: NodeId) -> bool {
        self.membership.predecessor_ids.contains(&node_id)
    }

    /// Whether `load_map` may be older than a map by which an earlier process has answered.
    pub fn may_have_rolled_back_map(&self) -> bool {
        !self.membership.has_read_current_map.load(Ordering::SeqCst)
            && !self.client.replication.has_intact_replica()
    }

    /// An old disk has no trace of the replicas that were created after it was copied, although
    /// they have voted. A replica is certainly new only if it was created after this process
    /// started, which a linearizable map read establishes.
    pub(crate) fn identify_earlier_replicas(&self) {
        let (cluster, replication) = (self.clone(), self.client.replication.clone());
        replication.set_last_earlier_replica_id(ReplicaId(u64::MAX));
        let read_last_id = async move {
            let read = Backoff::for_foreground()
                .retry_operation(|| cluster.read_linearizable_map(), |_| true);
            let map = read.await.expect("every error is retried");
            (cluster.membership.has_read_current_map).store(true, Ordering::SeqCst);
            replication.set_last_earlier_replica_id(map.get_last_replica_id());
        };
        self.membership.runtime.spawn_task(read_last_id).detach();
    }
}

impl Membership {
    /// Whether the map has a member whose address leads to this removed node. That member's disk
    /// has then been rolled back to an earlier incarnation.
    pub(crate) async fn has_displaced_successor(&self) -> bool {
        let address = &self.options.location.peer_address;
        if !(self.load_map().nodes.values()).any(|node| node.location.peer_address == *address) {
            return false;
        }
        for _ in 0..MAX_SUCCESSOR_PROBE_COUNT {
            match probe_address(&self.transport, address, &Probe(None)).await {
                Some(ProbeResponse::Member { announcement, .. }) => {
                    return announcement.node_id == self.node_id;
                }
                Some(_) => return false,
                None => sleep(PROBE_INTERVAL).await,
            }
        }
        false
    }

    /// Describes this incarnation for a successor in the same cluster.
    pub(crate) fn create_predecessor(&self) -> Predecessor {
        let (map, node_id) = (self.load_map(), self.node_id);
        tracing::warn!(%node_id, "the data directory is outdated or corrupt; rejoining as a new node");
        let peers = map.nodes.values().filter(|node| node.id != node_id);
        Predecessor {
            cluster_id: map.cluster_id,
            node_id,
            peer_addresses: peers
                .map(|node| node.location.peer_address.clone())
                .collect(),
        }
    }

    /// Makes the next start join the cluster of `predecessor`.
    pub(crate) async fn replace_identity(&self, predecessor: Predecessor) {
        let write = liveshard_runtime::retry_on_full_disk("store the identity", || {
            Identity::begin_incarnation(&self.runtime, Some(predecessor.clone()))
        });
        if let Err(error) = write.await {
            self.runtime
                .stop_node(format!("cannot write the identity file: {error}"));
        }
    }
}
