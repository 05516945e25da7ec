//! Keeps a restarted replica passive while its group may have voters that it does not know (G8). An
//! old disk has forgotten those that were added since. See `journal/old-disks.md`.

use std::{sync::atomic::Ordering, time::Duration};

use futures::future::join_all;
use itertools::Itertools;
use liveshard_replication::{Configuration, Member};
use tokio::time::{Instant, sleep};

use crate::{
    Cluster, Membership,
    discovery::{PROBE_INTERVAL, Probe, ProbeResponse, probe_address},
    join::FORMER_MEMBER_TIMEOUT,
    lost_nodes::LostNodes,
    metadata::to_member,
};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl Membership {
    /// Whether `configuration` has every voter that can report to the local replica `member`.
    ///
    /// A shard relies on the current map. The metadata group, which would have to supply that map,
    /// relies on the maps of peers, and its sole voter on `search_for_forgotten_members`.
    pub(crate) fn has_all_voters(
        &self,
        member: Member,
        configuration: &Configuration,
        lost_nodes: &LostNodes,
    ) -> bool {
        let has_read_current_map = self.has_read_current_map.load(Ordering::SeqCst);
        let (map, is_sole_voter) = (self.load_map(), configuration.list_voters().eq([member]));
        let metadata_member = map.metadata_group.find_member(self.node_id);
        let voters = if metadata_member.map(to_member) == Some(member)
            && (!is_sole_voter
                || has_read_current_map
                || self.knows_all_members.load(Ordering::SeqCst))
        {
            &map.metadata_group.voters
        } else if has_read_current_map
            && let Some((_, shard, _)) = (map.iter_node_members(self.node_id))
                .find(|(_, _, replica)| to_member(*replica) == member)
        {
            &shard.replicas
        } else {
            return false;
        };
        (configuration.origin).is_some_and(|origin| origin.map_version > map.version)
            || voters.iter().all(|&voter| {
                configuration.has_voter(to_member(voter))
                    || (!is_sole_voter && lost_nodes.is_node_lost(voter.node_id))
            })
    }
}

impl Cluster {
    /// Returns once no evidence of a newer map remains, or the current map has been read.
    pub(crate) async fn search_for_forgotten_members(self) {
        let membership = &self.membership;
        let mut warning_time = Instant::now();
        sleep(FORMER_MEMBER_TIMEOUT).await;
        while !membership.has_read_current_map.load(Ordering::SeqCst) {
            let objections = self.list_objections().await;
            if objections.is_empty() {
                return membership.knows_all_members.store(true, Ordering::SeqCst);
            }
            if warning_time.elapsed() >= WARNING_INTERVAL
                && self.load_map().metadata_group.voters.len() == 1
            {
                warning_time = Instant::now();
                tracing::warn!(
                    reason = objections.join(". "),
                    "waiting to confirm that the cluster has not grown since this disk was written. \
                     Start those peers, or remove them from the cluster or from --join. If this disk \
                     was not restored from a copy, restart with --assume-current-disk instead"
                );
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    async fn list_objections(&self) -> Vec<String> {
        let (membership, map) = (&self.membership, self.load_map());
        let mut addresses = membership.options.join_addresses.clone();
        addresses.retain(|address| {
            (map.nodes.values()).all(|node| node.location.peer_address != *address)
        });
        let probes = addresses.iter().map(async |address| {
            match probe_address(&membership.transport, address, &Probe(None)).await {
                None if map.removed_addresses.contains(address) => None,
                None => Some(format!("Peer {address} does not answer")),
                Some(ProbeResponse::Member { announcement, .. })
                    if announcement.cluster_id == map.cluster_id
                        && announcement.map_version > map.version
                        && !map.is_node_removed(announcement.node_id) =>
                {
                    Some(format!("Peer {address} has a newer shard map"))
                }
                Some(_) => None,
            }
        });
        let mut objections = join_all(probes).await.into_iter().flatten().collect_vec();
        for &node_id in map.nodes.keys() {
            if !self.is_node_reachable(node_id) && !self.lost_nodes.is_node_lost(node_id) {
                objections.push(format!("Peer {node_id} is unreachable"));
            }
        }
        if let Some(node_id) = self.client.replication.get_last_recorded_peer_id()
            && node_id > map.get_last_node_id()
        {
            objections.push(format!("An earlier process knew peer {node_id}"));
        }
        objections
    }
}
