//! Refuses a collection or a split whose empty replicas do not fit in the memory of their nodes. See
//! `journal/bugs/memory/collections-exhaust-memory.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use liveshard_cluster::Cluster;
use liveshard_model::{ClusterVersion, CollectionId, Error, NodeId, Result, SplitPlan};
use liveshard_routing::register_handler;
use liveshard_runtime::{MIN_REPLICA_BYTES, Runtime};
use liveshard_shard_map::ShardMap;
use liveshard_transfer::Reconciler;
use liveshard_transport::{Rpc, TrafficClass, Transport};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

/// A node that is slower than this delays no request further, and so refuses none.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// Ends the reservation for a command that was not committed.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The command that adds the replicas.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Purpose {
    Creation { collection_name: String },
    Split { parent_id: CollectionId },
}

impl Purpose {
    /// Whether `map` has this command, or an earlier one for which it fails.
    fn is_resolved(&self, map: &ShardMap) -> bool {
        match self {
            Self::Creation { collection_name } => map.resolve_name(collection_name).is_some(),
            Self::Split { parent_id } => {
                map.find_split(*parent_id).is_some()
                    || (map.collections.values()).any(|collection| {
                        (collection.split_origin)
                            .is_some_and(|origin| origin.parent_id == *parent_id)
                    })
            }
        }
    }
}

/// Replaces an earlier reservation for the same purpose. Needs cluster version 5.
#[derive(Serialize, Deserialize)]
struct ReserveReplicas {
    purpose: Purpose,
    replica_count: u64,
    /// Whether the node only checks that the replicas fit.
    is_dry_run: bool,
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
    /// The replica count and the start time of each command that is not in this node's map yet.
    reservations: Mutex<BTreeMap<Purpose, (u64, Instant)>>,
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
        let purpose = Purpose::Creation {
            collection_name: name.to_owned(),
        };
        (self.reserve_on_nodes(name, purpose, replica_counts, false)).await
    }

    /// The children of the split of `parent_id` count beside their parents, which outlive its decision.
    pub async fn reserve_children(
        &self,
        parent_id: CollectionId,
        plan: &SplitPlan,
        is_dry_run: bool,
    ) -> Result<()> {
        let replica_counts =
            (plan.peers.iter()).map(|peer| (peer.peer_id, peer.new_replica_count as u64));
        let (name, purpose) = (&plan.collection_name, Purpose::Split { parent_id });
        (self.reserve_on_nodes(name, purpose, replica_counts.collect(), is_dry_run)).await
    }

    async fn reserve_on_nodes(
        &self,
        name: &str,
        purpose: Purpose,
        mut replica_counts: BTreeMap<NodeId, u64>,
        is_dry_run: bool,
    ) -> Result<()> {
        let (local_id, purpose) = (self.cluster.get_node_id(), &purpose);
        if self.runtime.get_cluster_version() < ClusterVersion::V5 {
            replica_counts.retain(|&node_id, _| node_id == local_id);
        }
        let calls = (replica_counts.into_iter()).map(|(node_id, replica_count)| async move {
            let request = ReserveReplicas {
                purpose: purpose.clone(),
                replica_count,
                is_dry_run,
            };
            match timeout(RESPONSE_TIMEOUT, self.transport.call(node_id, &request)).await {
                Ok(Ok(Err(free_count))) => Err(Error::DiskFull(format!(
                    "Collection `{name}` needs {replica_count} new replicas of {MIN_REPLICA_BYTES} bytes \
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
        reservations.retain(|purpose, (_, start_time)| {
            start_time.elapsed() < RESERVATION_TIMEOUT && !purpose.is_resolved(&map)
        });
        if request.purpose.is_resolved(&map) {
            return Ok(());
        }
        let node_id = self.cluster.get_node_id();
        let unopened_members = (map.iter_node_members(node_id))
            .filter(|(_, shard, _)| !table.contains_key(&shard.key));
        let children =
            (map.iter_preparing_founders()).filter(|(_, _, founder)| founder.node_id == node_id);
        let unopened_count = (unopened_members.count() + children.count()) as u64;
        let reserved_count: u64 = (reservations.iter())
            .filter(|&(purpose, _)| *purpose != request.purpose)
            .map(|(_, (count, _))| count)
            .sum();
        let free_count = (self.runtime.get_memory_account().count_free_replicas())
            .saturating_sub(unopened_count + reserved_count);
        if request.replica_count > free_count {
            return Err(free_count);
        }
        if !request.is_dry_run {
            reservations.insert(request.purpose, (request.replica_count, Instant::now()));
        }
        Ok(())
    }
}
