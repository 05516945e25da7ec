//! Admits a joining node, unless it would replace a peer that runs or that a group needs (G8). See
//! `journal/bugs/membership/join-evicts-needed-node.md`.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_model::{Error, MapVersion, NodeId, Result};
use liveshard_shard_map::{Command, JoinNode, ShardMap, WorkingReplicas, apply_command};
use tokio::time::timeout;

use crate::{
    Cluster,
    discovery::{Probe, ProbeResponse, probe_address},
    duplicates::find_process,
    join::JoinRequest,
    redundancy::Redundancy,
};

/// How long a refusal waits for the current map, by which the next request is judged.
const MAP_READ_TIMEOUT: Duration = Duration::from_secs(3);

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
        // new member's watermark response before they form one (G8).
        if map.find_node_by_token(join.join_token).is_some() {
            return Ok(map);
        }
        if map.nodes.len() == 1 {
            let addresses = [&join.location.peer_address];
            (self
                .membership
                .require_other_join_address("admits no first peer", &addresses))
            .await?;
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

    /// Returns `join` with the version of the last upgrade or registration of its address, if only
    /// `predicted_map` has that version. The joining node cannot observe it while the voters wait for its
    /// predecessor. See `journal/bugs/membership/join-behind-its-own-registration.md`.
    async fn advance_observed_version(
        &self,
        predicted_map: &ShardMap,
        join: &JoinNode,
    ) -> Option<JoinNode> {
        let (map, transport, address) = (
            self.membership.store.load_received_map(),
            &self.membership.transport,
            &join.location.peer_address,
        );
        let owner = predicted_map.find_address_owner(address);
        let observed_version = (owner.iter().map(|owner| owner.location_version))
            .fold(predicted_map.upgrade_version, Ord::max);
        if observed_version <= map.version.max(join.observed_version)
            || map.list_predecessors(join).is_err()
        {
            return None;
        }
        // The join must remove the announced node even if a leader overwrites its move to `address`.
        let moved_id = owner.map(|owner| owner.id).filter(|id| {
            (map.nodes.get(id)).is_some_and(|node| node.location.peer_address != *address)
        });
        let predecessor_id = (moved_id.into_iter().chain(join.predecessor_id).dedup())
            .at_most_one()
            .ok()?;
        // The request may be delayed, but these responses are later than the logged commands.
        let (response, protocol_version) = tokio::join!(
            probe_address(transport, address, &Probe(None)),
            transport.fetch_protocol_version(address)
        );
        (matches!(response, Some(ProbeResponse::Joining))
            && protocol_version >= Some(predicted_map.cluster_version))
        .then(|| JoinNode {
            observed_version,
            predecessor_id,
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
        let redundancy =
            Redundancy::collect_evidence(&self.membership, map, has_quorum, replaced_ids.clone())
                .await;
        let voters = &map.metadata_group.voters;
        let resuming_count = (voters.iter())
            .filter(|voter| !replaced_ids.contains(&voter.node_id))
            .filter(|voter| redundancy.can_resume(voter.node_id, voters))
            .count();
        for &node_id in &replaced_ids {
            let group = match redundancy.find_dependent_shard(node_id) {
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
        Ok(redundancy.create_guard())
    }
}
