//! Decides whether the shards of a lost node keep an intact majority without it. Joins, rejoins,
//! removals and the advice of `status` all use this rule. See `journal/decisions/guarded-removals.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{ClusterVersion, GlobalShardId, NodeId, ReplicaCondition};
use liveshard_shard_map::{Observations, Replica, Shard, ShardMap, WorkingReplicas};

use crate::{
    Membership,
    discovery::{Probe, ProbeResponse, probe_address},
    reports::collect_reports,
    unknown_voters::AwaitedPeer,
};

/// The state of the replicas on the reachable nodes.
pub(crate) struct Redundancy<'a> {
    map: &'a ShardMap,
    has_quorum: bool,
    /// The nodes whose disks are assumed never to return.
    lost_ids: BTreeSet<NodeId>,
    /// The other awaited nodes that are unreachable, and that no join replaces.
    absent_ids: BTreeSet<NodeId>,
    reports: Observations,
    /// Has the nodes that report a replica as `Recovering`, and have answered.
    restarts: BTreeMap<NodeId, Restart>,
    /// For whom the restarted replicas of each node wait. Omits the nodes that have not answered.
    pub awaited_peers: BTreeMap<NodeId, Vec<AwaitedPeer>>,
}

/// What a node adds to the condition `Recovering`.
struct Restart {
    /// A replica that has failed to open has that condition too. In release 0.3.0, so has one without files.
    open_shard_ids: BTreeSet<GlobalShardId>,
    /// The result of `Membership::fetch_last_peers`.
    last_peer_ids: BTreeSet<NodeId>,
    /// Before protocol version 5, a replica that cannot read its log is not reported as corrupt.
    reports_unreadable_logs: bool,
}

async fn collect_restarts(
    membership: &Membership,
    reports: &Observations,
) -> BTreeMap<NodeId, Restart> {
    let mut calls = Vec::new();
    for (&node_id, conditions) in &reports.replica_conditions {
        if conditions.values().contains(&ReplicaCondition::Recovering) {
            calls.push(async move {
                let (open_shard_ids, last_peer_ids) = tokio::join!(
                    membership.fetch_open_shards(node_id),
                    membership.fetch_last_peers(node_id)
                );
                let restart = Restart {
                    open_shard_ids: open_shard_ids?,
                    last_peer_ids: last_peer_ids?,
                    reports_unreadable_logs: membership
                        .supports_version(node_id, ClusterVersion::V5),
                };
                Some((node_id, restart))
            });
        }
    }
    join_all(calls).await.into_iter().flatten().collect()
}

impl<'a> Redundancy<'a> {
    /// Needs no metadata quorum. `has_quorum` says whether there is one.
    pub async fn collect_evidence(
        membership: &Membership,
        map: &'a ShardMap,
        has_quorum: bool,
        lost_ids: BTreeSet<NodeId>,
    ) -> Self {
        let mut reporting_ids = map.nodes.keys().copied().collect_vec();
        reporting_ids.retain(|id| !lost_ids.contains(id));
        let (reports, awaited_peers) = tokio::join!(
            collect_reports(membership, reporting_ids),
            membership.fetch_awaited_peers(),
        );
        let unreachable_ids = (awaited_peers.values())
            .flat_map(|peers| iter_member_ids(peers))
            .unique()
            .filter(|&id| map.is_staying(id) && !membership.is_reachable(id))
            .filter(|id| !lost_ids.contains(id))
            .collect_vec();
        // Two nodes that have lost their disks must not block each other's joins.
        let probes = unreachable_ids.into_iter().map(|node_id| async move {
            let address = &map.nodes[&node_id].location.peer_address;
            let response = probe_address(&membership.transport, address, &Probe(None)).await;
            (!matches!(response, Some(ProbeResponse::Joining))).then_some(node_id)
        });
        Self {
            absent_ids: join_all(probes).await.into_iter().flatten().collect(),
            restarts: collect_restarts(membership, &reports).await,
            map,
            has_quorum,
            lost_ids,
            reports,
            awaited_peers,
        }
    }

    /// Names a shard of `node_id` whose other intact replicas are no majority.
    pub fn find_dependent_shard(&self, node_id: NodeId) -> Option<String> {
        self.map.find_dependent_shard(node_id, |other_id, key| {
            (self.map.get_shard(key)).is_some_and(|shard| self.is_replica_intact(other_id, shard))
        })
    }

    /// Whether the replica is intact, and its disk cannot be an old copy that lacks the writes which it
    /// has acknowledged with an absent voter. A join does not ask this, because its node has lost that voter's disk.
    pub fn is_replica_confirmed(&self, node_id: NodeId, shard: &Shard) -> bool {
        let is_waiting =
            self.reports.find_condition(node_id, shard.key) == Some(ReplicaCondition::Recovering);
        let lacks_witness = self.restarts.get(&node_id).is_some_and(|restart| {
            (shard.replicas.iter()).any(|voter| restart.last_peer_ids.contains(&voter.node_id))
        });
        self.is_replica_intact(node_id, shard) && !(is_waiting && lacks_witness)
    }

    /// Returns the guard with which the metadata group repeats `find_dependent_shard` at the commit.
    pub fn create_guard(&self) -> WorkingReplicas {
        WorkingReplicas::from_map(self.map, &self.lost_ids, |node_id, shard| {
            self.is_replica_intact(node_id, shard)
        })
    }

    /// Returns a waiting node whose disk only `node_id` and other absent peers could show to be old.
    pub fn find_unconfirmed_node(&self, node_id: NodeId) -> Option<NodeId> {
        let mut restarts = self.restarts.iter();
        let (&waiting_id, _) =
            restarts.find(|(_, restart)| restart.last_peer_ids.contains(&node_id))?;
        Some(waiting_id)
    }

    /// Whether `node_id` has answered, and waits for no absent node among `voters`.
    pub fn can_resume(&self, node_id: NodeId, voters: &[Replica]) -> bool {
        let is_absent_voter =
            |id| self.absent_ids.contains(&id) && voters.iter().any(|voter| voter.node_id == id);
        (self.awaited_peers.get(&node_id))
            .is_some_and(|peers| !iter_member_ids(peers).any(is_absent_voter))
    }

    /// Whether the replica has no known damage, and votes now or once the lost nodes are removed.
    fn is_replica_intact(&self, node_id: NodeId, shard: &Shard) -> bool {
        let condition = self.reports.find_condition(node_id, shard.key);
        // Its files may prove damaged. A report omits a replica only if that has no log.
        let is_loading = !self.reports.free_byte_counts.contains_key(&node_id)
            || self.reports.replica_conditions[&node_id].get(&shard.key)
                == Some(&ReplicaCondition::Unreported);
        let has_files = condition != Some(ReplicaCondition::Recovering)
            || (self.restarts.get(&node_id))
                .is_some_and(|restart| restart.open_shard_ids.contains(&shard.key));
        // Without a metadata quorum, a node may lack the map that starts its replica.
        !condition.is_some_and(ReplicaCondition::is_corrupt)
            && (condition.is_some_and(ReplicaCondition::is_operational)
                || (!is_loading
                    && has_files
                    && self.can_resume(node_id, &shard.replicas)
                    && (!self.has_quorum
                        || self.awaits_lost_node(node_id)
                        || self.awaits_blocked_leader(node_id, shard))))
    }

    fn awaits_lost_node(&self, node_id: NodeId) -> bool {
        (self.awaited_peers.get(&node_id))
            .is_some_and(|peers| iter_member_ids(peers).any(|id| self.lost_ids.contains(&id)))
    }

    /// Whether the replica may only lack a checkpoint, which no leader supplies while another voter of
    /// `shard` waits for a lost node. It has its log and its vote, and takes part in the election.
    fn awaits_blocked_leader(&self, node_id: NodeId, shard: &Shard) -> bool {
        let is_blocked = |voter_id| {
            self.reports.find_condition(voter_id, shard.key) == Some(ReplicaCondition::Recovering)
                && self.awaits_lost_node(voter_id)
        };
        (self.restarts.get(&node_id)).is_some_and(|restart| {
            restart.reports_unreadable_logs && restart.open_shard_ids.contains(&shard.key)
        }) && shard.replicas.iter().any(|voter| is_blocked(voter.node_id))
    }
}

fn iter_member_ids(peers: &[AwaitedPeer]) -> impl Iterator<Item = NodeId> {
    peers.iter().filter_map(|peer| match peer {
        AwaitedPeer::Member(node_id) => Some(*node_id),
        _ => None,
    })
}
