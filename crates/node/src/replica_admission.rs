//! Refuses a collection whose empty replicas do not fit in the memory of their nodes. See
//! `journal/bugs/memory/collections-exhaust-memory.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_cluster::Cluster;
use liveshard_model::{ClusterVersion, Error, NodeId, Result};
use liveshard_routing::register_handler;
use liveshard_runtime::{MIN_REPLICA_BYTES, Runtime};
use liveshard_transfer::Reconciler;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

/// A node that is slower than this delays no creation further, and so refuses none.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// Ends the reservation for a collection that was not created.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Replaces an earlier reservation for the same name. Needs cluster version 5.
#[derive(Serialize, Deserialize)]
struct ReserveReplicas {
    collection_name: String,
    replica_count: u64,
}

impl Rpc for ReserveReplicas {
    const NAME: &'static str = "node.reserve_replicas";
    const CLASS: TrafficClass = TrafficClass::Replication;
    /// The error is the number of replicas that would fit.
    type Response = Result<(), u64>;
}

pub(crate) struct ReplicaAdmission {
    runtime: Runtime,
    transport: Transport,
    cluster: Cluster,
    reconciler: Reconciler,
    /// The replica count and the start time of each collection that is not in this node's map yet.
    reservations: Mutex<BTreeMap<String, (u64, Instant)>>,
}

impl ReplicaAdmission {
    /// Registers the peer handler.
    pub fn start(
        runtime: Runtime,
        transport: Transport,
        cluster: Cluster,
        reconciler: Reconciler,
    ) -> Arc<Self> {
        let admission = Arc::new(Self {
            runtime,
            transport,
            cluster,
            reconciler,
            reservations: Mutex::default(),
        });
        register_handler(
            &admission.transport,
            &admission,
            |admission, request| async move { admission.reserve_local_replicas(request) },
        );
        admission
    }

    /// `placement` has the nodes of each shard of the new collection `name`.
    pub async fn reserve_replicas(&self, name: &str, placement: Vec<Vec<NodeId>>) -> Result<()> {
        let mut replica_counts = BTreeMap::<NodeId, u64>::new();
        for node_id in placement.into_iter().flatten() {
            *replica_counts.entry(node_id).or_default() += 1;
        }
        if self.runtime.get_cluster_version() < ClusterVersion::V5 {
            replica_counts.retain(|&node_id, _| node_id == self.cluster.get_node_id());
        }
        let calls = (replica_counts.into_iter()).map(|(node_id, replica_count)| async move {
            let request = ReserveReplicas {
                collection_name: name.to_owned(),
                replica_count,
            };
            match timeout(RESPONSE_TIMEOUT, self.transport.call(node_id, &request)).await {
                Ok(Ok(Err(free_count))) => Err(Error::DiskFull(format!(
                    "Collection `{name}` needs {replica_count} replicas of {MIN_REPLICA_BYTES} bytes \
                     on peer {node_id}, whose memory has room for {free_count}. Lower `shard_number`, \
                     delete points or collections, or add memory or peers"
                ))),
                _ => Ok(()),
            }
        });
        join_all(calls).await.into_iter().collect()
    }

    /// A replica counts by its reservation, then by the map, and once it is open, by its charge.
    fn reserve_local_replicas(&self, request: ReserveReplicas) -> Result<(), u64> {
        let mut reservations = self.reservations.lock();
        let (map, table) = (self.cluster.load_map(), self.reconciler.load_table());
        reservations.retain(|name, (_, start_time)| {
            start_time.elapsed() < RESERVATION_TIMEOUT
                && map.resolve_name(name).is_none()
                && *name != request.collection_name
        });
        // The command fails for its name.
        if map.resolve_name(&request.collection_name).is_some() {
            return Ok(());
        }
        let unopened_count = (map.iter_node_members(self.cluster.get_node_id()))
            .filter(|(_, shard, _)| !table.contains_key(&shard.key))
            .count() as u64;
        let reserved_count: u64 = reservations.values().map(|(count, _)| count).sum();
        let free_count = (self.runtime.get_memory_account().count_free_replicas())
            .saturating_sub(unopened_count + reserved_count);
        if request.replica_count > free_count {
            return Err(free_count);
        }
        let reservation = (request.replica_count, Instant::now());
        reservations.insert(request.collection_name, reservation);
        Ok(())
    }
}
