//! Asks other nodes to verify the checksums of their replicas before a copy is given up. A report shows
//! only the damage that a read has found. See `journal/decisions/verified-copies.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{ClusterVersion, GlobalShardId, NodeId, ReplicaId};
use liveshard_shard_map::{Replica, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{Cluster, Membership, reports::collect_reports};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Exceeds the time in which a node reads all its replicas.
const MAX_VERIFICATION_AGE: Duration = Duration::from_hours(24);

/// Returns those of `replica_ids` whose verification has succeeded within `max_age`, and starts it for
/// the others. Since protocol version 5.
#[derive(Serialize, Deserialize)]
pub struct VerifyReplicas {
    pub replica_ids: BTreeSet<ReplicaId>,
    pub max_age: Duration,
}

impl Rpc for VerifyReplicas {
    const NAME: &'static str = "cluster.verify_replicas";
    const CLASS: TrafficClass = TrafficClass::Query;
    type Response = BTreeSet<ReplicaId>;
}

impl Membership {
    /// Whether the release of `node_id` handles the messages of `version`, whatever the cluster version is.
    pub(crate) fn supports_version(&self, node_id: NodeId, version: ClusterVersion) -> bool {
        let peer_version = self.transport.get_peer_status(node_id).protocol_version;
        peer_version.unwrap_or(self.runtime.get_cluster_version()) >= version
    }

    /// Returns those of `replicas` that have been verified since `start_time`. A later call with the
    /// same `start_time` finds the verifications that this one has started.
    pub(crate) async fn poll_verifications(
        &self,
        replicas: impl IntoIterator<Item = Replica>,
        start_time: Instant,
    ) -> BTreeSet<ReplicaId> {
        let mut ids_by_node = BTreeMap::<_, BTreeSet<_>>::new();
        for replica in replicas {
            (ids_by_node.entry(replica.node_id).or_default()).insert(replica.replica_id);
        }
        let calls = ids_by_node.into_iter().map(async |(node_id, replica_ids)| {
            let request = VerifyReplicas {
                replica_ids,
                max_age: start_time.elapsed().min(MAX_VERIFICATION_AGE),
            };
            let response = timeout(CALL_TIMEOUT, self.transport.call(node_id, &request)).await;
            response.ok().and_then(Result::ok).unwrap_or_default()
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}

impl Cluster {
    /// Returns those of `global_shard_ids` that no former replica on this node could repair: a majority is
    /// reported as intact, and one replica has been verified since `start_time`. Call it until it does.
    pub async fn list_verified_shards(
        &self,
        map: &ShardMap,
        global_shard_ids: BTreeSet<GlobalShardId>,
        start_time: Instant,
    ) -> BTreeSet<GlobalShardId> {
        let membership = &self.membership;
        let shards = Vec::from_iter(
            (global_shard_ids.into_iter())
                .filter(|&key| !map.lacks_majority(key, |id| self.is_node_reachable(id)))
                .filter_map(|key| map.get_shard(key)),
        );
        let node_ids = (shards.iter().flat_map(|shard| shard.list_node_ids()))
            .filter(|&id| self.is_node_reachable(id))
            .unique()
            .collect();
        let reports = collect_reports(membership, node_ids).await;
        let (mut verified_keys, mut candidates) = (BTreeSet::new(), Vec::new());
        for shard in shards {
            let is_intact = |node_id| reports.is_reported_intact(node_id, shard.key);
            if map.lacks_majority(shard.key, is_intact) {
                continue;
            }
            // A local replica was copied with verification, or shares the files of its parent.
            if shard.find_replica(self.get_node_id()).is_some() && is_intact(self.get_node_id()) {
                verified_keys.insert(shard.key);
            } else if let Some(&replica) = shard.replicas.iter().find(|replica| {
                is_intact(replica.node_id)
                    && membership.supports_version(replica.node_id, ClusterVersion::V5)
            }) {
                candidates.push((shard.key, replica));
            }
        }
        let replicas = Vec::from_iter(candidates.iter().map(|(_, replica)| *replica));
        let verified_ids = membership.poll_verifications(replicas, start_time).await;
        candidates.retain(|(_, replica)| verified_ids.contains(&replica.replica_id));
        verified_keys.extend(candidates.into_iter().map(|(key, _)| key));
        verified_keys
    }
}
