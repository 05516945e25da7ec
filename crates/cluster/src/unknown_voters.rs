//! Keeps a restarted replica passive while its group may have voters that it does not know (G8). An
//! old disk has forgotten those that were added since. See `journal/decisions/old-disks.md`.

use std::{
    fmt,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{NodeId, ReplicaId};
use liveshard_replication::{Configuration, MapEvidence, Member};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    Cluster, Membership,
    discovery::{PROBE_INTERVAL, Probe, ProbeResponse, probe_address},
    join::FORMER_MEMBER_TIMEOUT,
    lost_nodes::{RemovalRequests, is_removal_committed},
    metadata::to_member,
};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct CurrentMap {
    pub membership: Arc<Membership>,
    pub removal_requests: Arc<RemovalRequests>,
}

impl MapEvidence for CurrentMap {
    fn is_metadata_replica(&self, member: Member) -> bool {
        let map = self.membership.store.load_received_map();
        map.metadata_group
            .find_member(member.node_id)
            .map(to_member)
            == Some(member)
    }

    fn list_shard_peers(&self, member: Member) -> Vec<Member> {
        (self.membership.load_map().iter_node_members(member.node_id))
            .filter(|(_, _, replica)| to_member(*replica) == member)
            .flat_map(|(_, shard, _)| shard.iter_members().map(to_member))
            .filter(|peer| peer.node_id != member.node_id)
            .collect()
    }

    fn has_newest_map(&self) -> bool {
        let (store, transport) = (&self.membership.store, &self.membership.transport);
        transport.list_peers().into_iter().all(|node_id| {
            let status = transport.get_peer_status(node_id);
            status.is_down
                || store.is_peer_ignored(node_id)
                || (status.is_reachable
                    && status.gauges.map_version <= store.get_received_version())
        })
    }

    fn list_only_replicas(&self) -> Vec<ReplicaId> {
        let map = self.membership.store.load_received_map();
        let node_id = self.membership.node_id;
        // The only metadata voter may have forgotten the completion of a transfer.
        let is_sole_voter =
            (map.metadata_group.voters.iter()).all(|voter| voter.node_id == node_id);
        (map.iter_node_members(node_id))
            .filter(|(_, shard, replica)| {
                shard.replicas == [*replica] && (shard.transfer.is_none() || !is_sole_voter)
            })
            .map(|(_, _, replica)| replica.replica_id)
            .collect()
    }

    fn find_only_metadata_replica(&self) -> Option<ReplicaId> {
        (self.membership.find_only_metadata_replica()).map(|replica| replica.replica_id)
    }

    fn has_running_transfer(&self, member: Member) -> bool {
        (self.membership.load_map().iter_node_members(member.node_id))
            .filter(|(_, _, replica)| to_member(*replica) == member)
            .any(|(_, shard, _)| shard.transfer.iter().any(|transfer| transfer.is_running()))
    }

    fn is_replica_current(&self, replica_id: ReplicaId) -> bool {
        let map = self.membership.store.load_received_map();
        // A metadata replica is deleted only once the cached map has retired it.
        (map.metadata_group.iter_members()).any(|member| member.replica_id == replica_id)
            || (self.membership.has_read_current_map.load(Ordering::SeqCst)
                && !self.membership.load_map().is_replica_retired(replica_id))
    }

    fn is_node_removed(&self, member: Member, node_id: NodeId) -> bool {
        is_removal_committed(&self.membership.load_map(), node_id)
            || (self.is_metadata_replica(member) && self.removal_requests.has_request(node_id))
    }

    /// A shard relies on the current map. The metadata group, which would have to supply that map,
    /// relies on the maps of peers, and its sole voter on `search_for_unknown_members`.
    fn has_all_voters(&self, member: Member, configuration: &Configuration) -> bool {
        let membership = &self.membership;
        let has_read_current_map = membership.has_read_current_map.load(Ordering::SeqCst);
        let (map, is_sole_voter) = (
            membership.load_map(),
            configuration.list_voters().eq([member]),
        );
        let voters = if self.is_metadata_replica(member)
            && (!is_sole_voter
                || has_read_current_map
                || membership.knows_all_members.load(Ordering::SeqCst))
        {
            &map.metadata_group.voters
        } else if has_read_current_map
            && let Some((_, shard, _)) = (map.iter_node_members(member.node_id))
                .find(|(_, _, replica)| to_member(*replica) == member)
        {
            &shard.replicas
        } else {
            return false;
        };
        (configuration.origin).is_some_and(|origin| origin.map_version > map.version)
            || voters.iter().all(|&voter| {
                configuration.has_voter(to_member(voter))
                    || (!is_sole_voter && self.is_node_removed(member, voter.node_id))
            })
    }
}

/// A node that may know of a later state than a restarted node's disk has.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum AwaitedPeer {
    Member(NodeId),
    SilentAddress(String),
    NewerMapAddress(String),
    UnknownMember(NodeId),
}

impl fmt::Display for AwaitedPeer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(node_id) => write!(formatter, "Peer {node_id} is unreachable"),
            Self::SilentAddress(address) => write!(formatter, "Peer {address} does not answer"),
            Self::NewerMapAddress(address) => {
                write!(formatter, "Peer {address} has a newer shard map")
            }
            Self::UnknownMember(node_id) => {
                write!(formatter, "An earlier process knew peer {node_id}")
            }
        }
    }
}

impl Cluster {
    /// Whether this node is the only metadata voter, and waits for `search_for_unknown_members`.
    pub(crate) fn is_sole_voter_waiting(&self) -> bool {
        let (membership, map) = (&self.membership, self.load_map());
        (map.metadata_group.voters.iter().map(|voter| voter.node_id)).eq([membership.node_id])
            && !membership.knows_all_members.load(Ordering::SeqCst)
            && !membership.has_read_current_map.load(Ordering::SeqCst)
    }

    /// Returns once no evidence of a newer map remains, or the current map has been read.
    pub(crate) async fn search_for_unknown_members(self) {
        let membership = &self.membership;
        let mut warning_time = Instant::now();
        sleep(FORMER_MEMBER_TIMEOUT).await;
        while !membership.has_read_current_map.load(Ordering::SeqCst) {
            let awaited_peers = self.probe_awaited_peers().await;
            if awaited_peers.is_empty() {
                return membership.knows_all_members.store(true, Ordering::SeqCst);
            }
            if warning_time.elapsed() >= WARNING_INTERVAL
                && self.load_map().metadata_group.voters.len() == 1
            {
                warning_time = Instant::now();
                tracing::warn!(
                    reason = awaited_peers.iter().join(". "),
                    "waiting to confirm that the cluster has not grown since this disk was written. \
                     Start those peers, or remove them from the cluster or from --join"
                );
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    pub(crate) async fn probe_awaited_peers(&self) -> Vec<AwaitedPeer> {
        let (membership, map) = (&self.membership, self.load_map());
        let mut addresses = membership.options.join_addresses.clone();
        addresses.retain(|address| {
            (map.nodes.values()).all(|node| node.location.peer_address != *address)
        });
        let probes = addresses.iter().map(async |address| {
            match probe_address(&membership.transport, address, &Probe(None)).await {
                None if map.removed_addresses.contains(address) => None,
                None => Some(AwaitedPeer::SilentAddress(address.clone())),
                Some(ProbeResponse::Member { announcement, .. })
                    if announcement.cluster_id == map.cluster_id
                        && announcement.map_version > map.version
                        && !map.is_node_removed(announcement.node_id) =>
                {
                    Some(AwaitedPeer::NewerMapAddress(address.clone()))
                }
                Some(_) => None,
            }
        });
        let mut awaited_peers = join_all(probes).await.into_iter().flatten().collect_vec();
        for &node_id in map.nodes.keys() {
            if !self.is_node_reachable(node_id)
                && !is_removal_committed(&map, node_id)
                && !self.removal_requests.has_request(node_id)
            {
                awaited_peers.push(AwaitedPeer::Member(node_id));
            }
        }
        let recorded_id = self.client.replication.get_last_recorded_peer_id();
        if let Some(node_id) = recorded_id.max(membership.find_forgotten_peer(&map).await)
            && node_id > map.get_last_node_id()
        {
            awaited_peers.push(AwaitedPeer::UnknownMember(node_id));
        }
        awaited_peers
    }
}
