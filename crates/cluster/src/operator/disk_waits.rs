//! Tells operators for which nodes restarted replicas wait (G8), and how to end each wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{ClusterVersion, DiskWait, NodeId, Remedy};
use liveshard_shard_map::ShardMap;
use liveshard_transport::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::quorum_loss::METADATA_RECOVERY;
use crate::{
    Cluster, Membership,
    log_damage::{LogDamage, list_unusable_voters},
    lost_nodes::is_removal_committed,
    metadata::find_absent_majority,
    removals::RemovalRisks,
    unknown_voters::AwaitedPeer,
};

/// Exceeds the timeout of the probes that the handler may send.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct FetchAwaitedPeers;

impl Rpc for FetchAwaitedPeers {
    const NAME: &'static str = "cluster.fetch_awaited_peers";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = Vec<AwaitedPeer>;
}

/// Returns the nodes for which the metadata replica waits, unless it has accepted their removal. Since
/// protocol version 5.
#[derive(Serialize, Deserialize)]
struct FetchMetadataWaits;

impl Rpc for FetchMetadataWaits {
    const NAME: &'static str = "cluster.fetch_metadata_waits";
    const CLASS: TrafficClass = TrafficClass::Replication;
    type Response = BTreeSet<NodeId>;
}

impl Membership {
    /// Needs no metadata quorum. Omits the nodes that do not answer, such as those that
    /// have not opened their WAL.
    pub(crate) async fn fetch_awaited_peers(&self) -> BTreeMap<NodeId, Vec<AwaitedPeer>> {
        let map = self.load_map();
        let calls = (map.nodes.keys().copied())
            .filter(|&node_id| self.is_reachable(node_id))
            .map(|node_id| async move {
                let call = self.transport.call(node_id, &FetchAwaitedPeers);
                Some((node_id, timeout(FETCH_TIMEOUT, call).await.ok()?.ok()?))
            });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Returns the nodes for which the metadata replicas on `node_ids` wait.
    async fn fetch_metadata_waits(&self, node_ids: Vec<NodeId>) -> BTreeSet<NodeId> {
        let calls = (node_ids.into_iter())
            .filter(|&node_id| self.supports_version(node_id, ClusterVersion::V5))
            .map(|node_id| {
                timeout(
                    FETCH_TIMEOUT,
                    self.transport.call(node_id, &FetchMetadataWaits),
                )
            });
        let responses = join_all(calls).await.into_iter();
        responses.flatten().flatten().flatten().collect()
    }
}

impl Cluster {
    pub(crate) fn register_disk_wait_handler(&self) {
        let cluster = self.clone();
        (self.membership.transport)
            .register_handler(move |_, FetchAwaitedPeers| cluster.clone().list_awaited_peers());
        let cluster = self.clone();
        (self.membership.transport).register_handler(move |_, FetchMetadataWaits| {
            let mut node_ids = (cluster.find_metadata_group())
                .map(|group| cluster.client.replication.list_nodes_awaited_by(&group))
                .unwrap_or_default();
            node_ids.retain(|&node_id| !cluster.removal_requests.has_accepted_request(node_id));
            std::future::ready(node_ids)
        });
    }

    async fn list_awaited_peers(self) -> Vec<AwaitedPeer> {
        let mut node_ids = self.client.replication.list_awaited_nodes();
        if self.is_outdated_sole_voter() {
            let map = self.load_map();
            node_ids.extend(map.nodes.keys().filter(|&&id| !self.is_node_reachable(id)));
        }
        // The removal may need a quorum that only the admission of another node's join restores.
        node_ids.retain(|&node_id| !self.removal_requests.has_accepted_request(node_id));
        let mut peers = node_ids.into_iter().map(AwaitedPeer::Member).collect_vec();
        if self.is_sole_voter_waiting() {
            peers.extend(self.probe_awaited_peers().await);
        }
        peers.into_iter().sorted().dedup().collect()
    }

    pub(super) async fn collect_disk_waits(&self) -> Vec<DiskWait> {
        let map = self.load_map();
        let mut waiting_ids = BTreeMap::<_, Vec<_>>::new();
        let (awaited_peers, mut damaged_ids) = tokio::join!(
            self.membership.fetch_awaited_peers(),
            self.collect_log_damage()
        );
        let is_truncated = |node_id| {
            (damaged_ids.get(&LogDamage::TruncatedWal)).is_some_and(|ids| ids.contains(&node_id))
        };
        for (node_id, mut peers) in awaited_peers {
            // Peers drop the messages of a node with a truncated WAL, which has its own remedy.
            peers.retain(|peer| {
                !matches!(*peer, AwaitedPeer::Member(id)
                    if self.is_node_reachable(id) && (is_truncated(id) || is_truncated(node_id)))
            });
            for peer in peers {
                waiting_ids.entry(peer).or_default().push(node_id);
            }
        }
        let unusable_ids = list_unusable_voters(&damaged_ids);
        let is_usable = |id| self.is_node_reachable(id) && !unusable_ids.contains(&id);
        let risks = match waiting_ids.is_empty() {
            true => None,
            false => self.collect_removal_risks(&map, is_usable).await,
        };
        let voter_ids = map.metadata_group.voters.iter().map(|voter| voter.node_id);
        // A majority without such a voter replaces it, and `recover metadata` is refused.
        if find_absent_majority(&[voter_ids.collect()], is_usable).is_none() {
            damaged_ids.remove(&LogDamage::OverwrittenMetadataLog);
        }
        // No removal commits while the metadata replicas wait, so their waits come first. Of a voter of
        // an earlier release, only the waits of all its replicas together are known.
        let node_ids = waiting_ids.values().flatten().copied().unique().collect();
        let blocking_ids = self.membership.fetch_metadata_waits(node_ids).await;
        let is_blocking =
            |peer: &_| matches!(peer, AwaitedPeer::Member(id) if blocking_ids.contains(id));
        let is_voter = |&node_id: &NodeId| map.metadata_group.find_member(node_id).is_some();
        let peer_waits = (waiting_ids.into_iter())
            .sorted_by_key(|(peer, node_ids)| (!is_blocking(peer), !node_ids.iter().any(is_voter)))
            .map(|(peer, node_ids)| self.describe_wait(&map, risks.as_ref(), peer, node_ids));
        (damaged_ids.into_iter())
            .filter_map(|(damage, node_ids)| describe_damage(&map, damage, node_ids))
            .chain(peer_waits)
            .collect()
    }

    /// Returns `None` if `is_usable` accepts too few metadata voters to commit a removal.
    async fn collect_removal_risks<'a>(
        &self,
        map: &'a Arc<ShardMap>,
        is_usable: impl Fn(NodeId) -> bool,
    ) -> Option<RemovalRisks<'a>> {
        let (voter_sets, info) =
            tokio::join!(self.collect_voter_sets(map), self.get_cluster_info());
        if find_absent_majority(&voter_sets, is_usable).is_some() {
            return None;
        }
        let has_quorum = info.metadata_leader.is_some();
        Some(RemovalRisks::collect_evidence(&self.membership, map, has_quorum).await)
    }

    fn describe_wait(
        &self,
        map: &ShardMap,
        risks: Option<&RemovalRisks>,
        peer: AwaitedPeer,
        node_ids: Vec<NodeId>,
    ) -> DiskWait {
        const OLD_DISK_ADVICE: &str = "The waiting disk is an old copy. Restart its peer with the \
                                       current data directory, or let it reach its cluster";
        let (awaited_peer_id, awaited_address, (advice, remedy)) = match peer {
            AwaitedPeer::Member(node_id) => (
                Some(node_id),
                (map.nodes.get(&node_id)).map(|node| node.location.peer_address.clone()),
                self.choose_remedy(map, risks, node_id),
            ),
            AwaitedPeer::SilentAddress(address) => {
                let advice = "That --join address does not answer. Start its node. If no member ever \
                              ran there, restart the waiting peer with a --join that omits it";
                let mut addresses = map.nodes.values().map(|node| &node.location.peer_address);
                let remedy = Remedy {
                    command: format!("liveshard serve --join {}", addresses.join(",")),
                    risk: OLD_DISK_RISK.into(),
                };
                (None, Some(address), (advice.into(), Some(remedy)))
            }
            AwaitedPeer::NewerMapAddress(address) => {
                (None, Some(address), (OLD_DISK_ADVICE.into(), None))
            }
            AwaitedPeer::UnknownMember(node_id) => {
                (Some(node_id), None, (OLD_DISK_ADVICE.into(), None))
            }
        };
        DiskWait {
            waiting_peer_ids: node_ids,
            awaited_peer_id,
            awaited_address,
            advice,
            remedy,
        }
    }

    fn choose_remedy(
        &self,
        map: &ShardMap,
        risks: Option<&RemovalRisks>,
        node_id: NodeId,
    ) -> (String, Option<Remedy>) {
        if self.is_node_reachable(node_id) {
            let advice = "is up. The wait ends when it has opened its replicas. If its log reports a \
                          corrupt WAL instead, stop it and run `liveshard status` again";
            return (format!("Peer {node_id} {advice}"), None);
        }
        if is_removal_committed(map, node_id) {
            let advice = "is removed. The wait ends when the metadata group has a quorum";
            return (format!("Peer {node_id} {advice}"), None);
        }
        let Some(risks) = risks else {
            let advice = format!(
                "Start peer {node_id} and all other unreachable peers: the metadata group has no \
                 majority without them. If they are lost, recover the metadata group"
            );
            return (advice, None);
        };
        let advice = match risks.describe_removal_risk(node_id) {
            None => format!("Start peer {node_id}, which loses nothing. If it is lost, remove it"),
            Some(reason) => format!(
                "Start peer {node_id} and all other unreachable peers: {reason}. If they are \
                 lost, make sure that they are stopped, and recover without them"
            ),
        };
        let mut remedy = risks.choose_remedy(node_id);
        remedy.risk = format!("{}. {OLD_DISK_RISK}", remedy.risk);
        (advice, Some(remedy))
    }
}

fn describe_damage(map: &ShardMap, damage: LogDamage, node_ids: Vec<NodeId>) -> Option<DiskWait> {
    let cancellation;
    let (advice, (command, risk)) = match damage {
        LogDamage::TruncatedWal => (
            "The WAL has lost its last records. Start the peer with its current data directory, or \
             restore a backup. To continue without those records, run this command in its data \
             directory, and cancel the transfers of its only replicas",
            (
                "rm wal-truncated",
                "The acknowledged writes that only those records had are lost",
            ),
        ),
        LogDamage::UncancelledTransfer(transfer_id) => {
            cancellation = format!("liveshard transfers cancel {transfer_id}");
            (
                "An only replica has lost its last records, which the target of its transfer may \
                 have. To continue without them, cancel the transfer",
                (
                    cancellation.as_str(),
                    "The acknowledged writes that only the target has are lost",
                ),
            )
        }
        LogDamage::UnreadableMetadataCheckpoint => (
            "The file metadata/checkpoint is unreadable. The metadata leader replaces it. If there \
             is none although all other voters run, found a new metadata group",
            METADATA_RECOVERY,
        ),
        LogDamage::OverwrittenMetadataLog => (
            "The metadata group has overwritten changes in this log, and has no majority without it. \
             Start the unreachable voters. If they are lost or wait to join, found a new metadata group",
            METADATA_RECOVERY,
        ),
        // A sole voter replaces its log itself.
        LogDamage::OutdatedMetadataLog if map.metadata_group.voters.len() == 1 => return None,
        LogDamage::OutdatedMetadataLog => (
            "The metadata log lacks committed changes. Found a new metadata group from the newest \
             shard map",
            METADATA_RECOVERY,
        ),
    };
    Some(DiskWait {
        waiting_peer_ids: node_ids,
        awaited_peer_id: None,
        awaited_address: None,
        advice: advice.into(),
        remedy: Some(Remedy {
            command: command.into(),
            risk: risk.into(),
        }),
    })
}

const OLD_DISK_RISK: &str =
    "If the disk of a waiting peer was restored from a copy, acknowledged writes can be lost";
