//! Admits a joining node, unless it would replace a peer that runs or that a group needs (G8). See
//! `journal/join-evicts-needed-node.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{ClusterVersion, Error, MapVersion, NodeId, ReplicaCondition, Result};
use liveshard_shard_map::{Command, JoinNode, Replica, ShardMap, WorkingReplicas, apply_command};
use tokio::time::timeout;

use crate::{
    Cluster,
    discovery::{Probe, ProbeResponse, probe_address},
    duplicates::find_process,
    forgotten_voters::AwaitedPeer,
    join::JoinRequest,
    reports::collect_reports,
};

/// How long a refusal waits for the current map, by which the next request is judged.
const MAP_READ_TIMEOUT: Duration = Duration::from_secs(3);

/// For which nodes the restarted replicas of the reachable nodes wait.
struct PeerWaits {
    /// Omits the nodes that have not answered.
    awaited_ids: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The awaited nodes that are unreachable, and that no join replaces.
    absent_ids: BTreeSet<NodeId>,
}

impl PeerWaits {
    /// Whether `node_id` has answered, and waits for no absent node among `voters`.
    fn can_resume(&self, node_id: NodeId, voters: &[Replica]) -> bool {
        self.awaited_ids.get(&node_id).is_some_and(|awaited_ids| {
            !(voters.iter().map(|voter| &voter.node_id))
                .any(|id| awaited_ids.contains(id) && self.absent_ids.contains(id))
        })
    }
}

fn list_replaced_nodes(map: &ShardMap, join: &JoinNode) -> Result<BTreeSet<NodeId>> {
    let predecessor_ids = map.list_predecessors(join)?.into_iter();
    Ok(predecessor_ids.filter(|&id| map.is_staying(id)).collect())
}

impl Cluster {
    pub(crate) async fn admit_node(self, request: JoinRequest) -> Result<Arc<ShardMap>> {
        let (map, join) = (self.load_map(), &request.join);
        if request.cluster_id != map.cluster_id {
            return Err(Error::InvalidInput(format!(
                "The peer belongs to cluster {}, expected {}",
                map.cluster_id, request.cluster_id
            )));
        }
        // A committed join completes without a quorum, because restarted voters may wait for the
        // new member's stamp verdict before they form one (G8).
        if map.find_node_by_token(join.join_token).is_some() {
            return Ok(map);
        }
        let has_quorum = self.membership.refresh_map_from_voters().await;
        let map = self.predict_map(join.join_token).await;
        let (join, earlier_maps) = &match self.advance_observed_version(&map, join).await {
            Some(join) => {
                let earlier_maps = self.list_maps_before_logged_joins(&map, &join).await;
                (join, earlier_maps)
            }
            None => (join.clone(), Vec::new()),
        };
        let mut replaced_ids = Vec::new();
        for map in earlier_maps.iter().chain([&map]) {
            for node_id in list_replaced_nodes(map, join)? {
                self.require_stopped_node(map, node_id).await?;
            }
            // Voters also wait for a predecessor whose removal is logged, but not in their cached maps.
            replaced_ids.extend(map.list_predecessors(join)?);
        }
        replaced_ids.retain(|&node_id| node_id <= map.get_last_node_id());
        let check = async {
            // A leader may yet overwrite a logged join.
            for earlier_map in earlier_maps {
                self.check_join(earlier_map, has_quorum, join).await?;
            }
            self.check_join(&map, has_quorum, join).await
        };
        match check.await {
            Ok(guard) => {
                let submission = self.submit_join(join, guard);
                (self.announce_join(join, &replaced_ids, false, submission)).await?;
                Ok(self.load_map())
            }
            Err(error) => {
                // A stale map must not block the join for good, and a group of five voters tolerates
                // an old disk beside the lost one.
                if !has_quorum && map.metadata_group.voters.len() >= 5 {
                    let read = timeout(MAP_READ_TIMEOUT, self.read_linearizable_map());
                    drop(self.announce_join(join, &replaced_ids, true, read).await);
                }
                Err(error)
            }
        }
    }

    /// Returns `join` with the version in which its address was last registered, if only `predicted_map`
    /// has that version. The joining node cannot observe it while the voters wait for its predecessor.
    /// See `journal/join-behind-its-own-registration.md`.
    async fn advance_observed_version(
        &self,
        predicted_map: &ShardMap,
        join: &JoinNode,
    ) -> Option<JoinNode> {
        let (map, address) = (
            self.membership.store.load_received_map(),
            &join.location.peer_address,
        );
        let owner = predicted_map.find_address_owner(address)?;
        // If a leader overwrote the move, the join would not remove the announced node.
        let has_owner_moved =
            (map.nodes.get(&owner.id)).is_some_and(|node| node.location.peer_address != *address);
        if owner.location_version <= map.version.max(join.observed_version)
            || join.observed_version < predicted_map.additions.upgrade_version
            || has_owner_moved
        {
            return None;
        }
        // The request may be delayed, but this response is later than the registration.
        let response = probe_address(&self.membership.transport, address, &Probe(None)).await;
        matches!(response, Some(ProbeResponse::Joining)).then(|| JoinNode {
            observed_version: owner.location_version,
            ..join.clone()
        })
    }

    /// Returns the map before each unapplied join that `predicted_map` has at the address of `join`.
    async fn list_maps_before_logged_joins(
        &self,
        predicted_map: &Arc<ShardMap>,
        join: &JoinNode,
    ) -> Vec<Arc<ShardMap>> {
        let (mut maps, address) = (Vec::new(), &join.location.peer_address);
        while let Some(owner) = (maps.last().unwrap_or(predicted_map)).find_address_owner(address) {
            let map = self.predict_map(owner.join_token).await;
            if map.get_last_node_id() >= owner.id {
                break;
            }
            maps.push(map);
        }
        maps
    }

    async fn require_stopped_node(&self, map: &ShardMap, node_id: NodeId) -> Result<()> {
        let (transport, node) = (&self.membership.transport, &map.nodes[&node_id]);
        let address = &node.location.peer_address;
        if self.is_node_reachable(node_id)
            || (find_process(transport, address, map.cluster_id, node_id).await).is_some()
        {
            return Err(Error::InvalidInput(format!(
                "Cannot replace peer {node_id}: it is running at {address}. Give the joining node \
                 its own --advertise-addr and an empty data directory"
            )));
        }
        Ok(())
    }

    /// Makes one attempt to commit a join on whose announcement the metadata replica has relied.
    pub(crate) async fn repeat_join(&self, join: &JoinNode) -> Result<MapVersion> {
        let map = self.read_linearizable_map().await?;
        let guard = self.check_join(&map, true, join).await?;
        self.submit_join(join, guard).await
    }

    async fn submit_join(&self, join: &JoinNode, guard: WorkingReplicas) -> Result<MapVersion> {
        let runtime = &self.membership.runtime;
        runtime.pass_failpoint("cluster.submit_join").await;
        (self.submit_with_guard(Command::JoinNode(join.clone()), Some(guard))).await
    }

    /// Fails unless each group of the nodes that `join` replaces has a majority of other replicas
    /// that work, or that wait only for replaced nodes. Needs no metadata quorum.
    async fn check_join(
        &self,
        map: &ShardMap,
        has_quorum: bool,
        join: &JoinNode,
    ) -> Result<WorkingReplicas> {
        apply_command(map, &Command::JoinNode(join.clone()))?;
        let replaced_ids = list_replaced_nodes(map, join)?;
        if replaced_ids.is_empty() {
            return Ok(WorkingReplicas::default());
        }
        let (reports, mut waits) = tokio::join!(
            collect_reports(&self.membership, map.nodes.keys().copied().collect()),
            self.collect_peer_waits(map, &replaced_ids),
        );
        for &node_id in reports.free_byte_counts.keys() {
            // Release 0.1.0 reports no waits, and ends them after a timeout.
            let status = self.membership.transport.get_peer_status(node_id);
            if status.protocol_version == Some(ClusterVersion::V1) {
                waits.awaited_ids.insert(node_id, replaced_ids.clone());
            }
        }
        let working_replicas = WorkingReplicas::from_map(map, &replaced_ids, |node_id, shard| {
            let condition = reports.find_condition(node_id, shard.key);
            // Without a metadata quorum, a node may lack the map that starts its replica.
            !condition.is_some_and(ReplicaCondition::is_corrupt)
                && (condition.is_some_and(ReplicaCondition::is_operational)
                    || (waits.can_resume(node_id, &shard.replicas)
                        && !(has_quorum && waits.awaited_ids[&node_id].is_disjoint(&replaced_ids))))
        });
        let voters = &map.metadata_group.voters;
        let resuming_count = (voters.iter())
            .filter(|voter| !replaced_ids.contains(&voter.node_id))
            .filter(|voter| waits.can_resume(voter.node_id, voters))
            .count();
        for &node_id in &replaced_ids {
            let is_working = |id, key| working_replicas.has_replica(map, id, key);
            let group = match map.find_dependent_shard(node_id, is_working) {
                Some(shard) => shard,
                None if has_quorum || 2 * resuming_count > voters.len() => continue,
                None => "the metadata group".into(),
            };
            return Err(Error::Unavailable(format!(
                "Cannot replace peer {node_id}: {group} has no running majority without it. Start \
                 it with its current data directory, or start the other peers. If they are lost, \
                 follow `liveshard status`"
            )));
        }
        Ok(working_replicas)
    }

    async fn collect_peer_waits(
        &self,
        map: &ShardMap,
        replaced_ids: &BTreeSet<NodeId>,
    ) -> PeerWaits {
        let list_member_ids = |peers: Vec<AwaitedPeer>| {
            BTreeSet::from_iter(peers.into_iter().filter_map(|peer| match peer {
                AwaitedPeer::Member(node_id) => Some(node_id),
                _ => None,
            }))
        };
        let awaited_ids = BTreeMap::from_iter(
            (self.membership.fetch_awaited_peers().await.into_iter())
                .map(|(node_id, peers)| (node_id, list_member_ids(peers))),
        );
        let unreachable_ids = (awaited_ids.values().flatten().copied().unique())
            .filter(|&id| map.is_staying(id) && !self.is_node_reachable(id))
            .filter(|id| !replaced_ids.contains(id))
            .collect_vec();
        // Two nodes that have lost their disks must not block each other's joins.
        let probes = unreachable_ids.into_iter().map(|node_id| async move {
            let address = &map.nodes[&node_id].location.peer_address;
            let response = probe_address(&self.membership.transport, address, &Probe(None)).await;
            (!matches!(response, Some(ProbeResponse::Joining))).then_some(node_id)
        });
        PeerWaits {
            absent_ids: join_all(probes).await.into_iter().flatten().collect(),
            awaited_ids,
        }
    }
}
