//! Handles contact with a member of another cluster (G8): one with another id, or with a diverged
//! lineage. See `journal/decisions/founding.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use arc_swap::ArcSwap;
use futures::future::join_all;
use itertools::Itertools;
use liveshard_model::{ClusterId, NodeId, ReplicaId};
use liveshard_shard_map::{NodeState, ShardMap};
use liveshard_transport::{Rpc, TrafficClass};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    Cluster,
    discovery::{Announcement, PROBE_INTERVAL},
    identity::Predecessor,
};

/// A member repeats its probes, so a contact beyond this limit is checked in a later round.
const MAX_CONTACT_COUNT: usize = 16;
const QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(3);
/// A conflict ends after this long without a contact.
const CONFLICT_LIFETIME: Duration = Duration::from_secs(5);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Asks a member of another cluster for the members and the quorum of that cluster.
#[derive(Serialize, Deserialize)]
struct DescribeCluster;

#[derive(Serialize, Deserialize)]
struct ClusterDescription {
    cluster_id: ClusterId,
    peer_addresses: Vec<String>,
    /// Whether `peer_addresses` is from a linearizable read.
    has_quorum: bool,
}

impl Rpc for DescribeCluster {
    const NAME: &'static str = "cluster.describe";
    const CLASS: TrafficClass = TrafficClass::Control;
    type Response = ClusterDescription;
}

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ConflictEffect {
    /// The node serves as usual, so that a stray node cannot stop a cluster.
    ReportOnly,
    /// Clients of the other cluster must not be routed here. This node's data stays accessible.
    NotReady,
    /// The node has no data, and its answers would be wrong for the clients of the other cluster.
    RefusesRequests,
}

#[derive(Clone, Debug)]
pub struct Conflict {
    pub other_cluster_id: ClusterId,
    pub effect: ConflictEffect,
    /// Names both clusters and the operator's options.
    pub message: String,
}

#[derive(Default)]
pub(crate) struct Conflicts {
    /// The cluster id and peer address of each foreign member that awaits a check.
    contacts: Mutex<BTreeSet<(ClusterId, String)>>,
    contact_recorded: Notify,
    current: ArcSwap<Vec<Conflict>>,
}

impl Conflicts {
    /// `announcement` is from another cluster.
    pub fn record_contact(&self, announcement: &Announcement) {
        let mut contacts = self.contacts.lock();
        if contacts.len() < MAX_CONTACT_COUNT {
            contacts.insert((announcement.cluster_id, announcement.peer_address.clone()));
        }
        self.contact_recorded.notify_one();
    }

    /// Publishes the most severe conflict with each cluster.
    fn publish_conflicts<'a>(&self, conflicts: impl Iterator<Item = &'a Conflict>) {
        let conflicts = conflicts
            .sorted_by_key(|conflict| Reverse(conflict.effect))
            .unique_by(|conflict| conflict.other_cluster_id);
        self.current.store(Arc::new(conflicts.cloned().collect()));
    }
}

/// Whether the cluster has never had a second member or a collection, and has no operator's setting.
fn is_unchanged_since_founding(map: &ShardMap) -> bool {
    map.get_last_node_id() == NodeId(1)
        && map.get_last_replica_id() == ReplicaId(1)
        && map.throttle_bytes_per_second.is_none()
        && (map.nodes.values())
            .all(|node| node.state == NodeState::Active && node.max_maintenance_downtime.is_none())
}

impl Cluster {
    /// Returns one conflict for each other cluster that is in contact with this node.
    pub fn list_conflicts(&self) -> Vec<Conflict> {
        self.membership.conflicts.current.load().to_vec()
    }

    /// Returns the message of a conflict that has at least `effect`. Cheap enough for every request.
    pub fn find_conflict(&self, effect: ConflictEffect) -> Option<String> {
        let conflicts = self.membership.conflicts.current.load();
        (conflicts.iter().find(|conflict| conflict.effect >= effect))
            .map(|conflict| conflict.message.clone())
    }

    pub(crate) fn register_description_handler(&self) {
        let cluster = self.clone();
        (self.membership.transport)
            .register_join_handler(move |DescribeCluster| cluster.clone().describe_cluster());
        let cluster = self.clone();
        (self.membership.transport)
            .register_diverged_handler(move |DescribeCluster| cluster.clone().describe_cluster());
    }

    async fn describe_cluster(self) -> ClusterDescription {
        let has_quorum = self.confirm_quorum().await;
        let map = self.load_map();
        let nodes = map.nodes.values();
        ClusterDescription {
            cluster_id: map.cluster_id,
            peer_addresses: (nodes.map(|node| node.location.peer_address.clone())).collect(),
            has_quorum,
        }
    }

    async fn confirm_quorum(&self) -> bool {
        let map = timeout(QUORUM_TIMEOUT, self.read_linearizable_map()).await;
        matches!(map, Ok(Ok(_)))
    }

    /// Maintains the list of conflicts. Resolves once this node has abandoned its own cluster, with
    /// the identity by which its next start joins the other one.
    pub(crate) async fn resolve_conflicts(&self) -> Predecessor {
        let conflicts = &self.membership.conflicts;
        let mut recent_conflicts = BTreeMap::new();
        let mut next_log_time = Instant::now();
        loop {
            if recent_conflicts.is_empty() {
                conflicts.contact_recorded.notified().await;
            }
            let contacts = std::mem::take(&mut *conflicts.contacts.lock());
            let requests = (contacts.iter())
                .map(|(cluster_id, address)| self.fetch_description(*cluster_id, address));
            let descriptions = join_all(requests).await;
            for (contact, description) in contacts.into_iter().zip(&descriptions) {
                let conflict = self.assess_conflict(contact.0, &contact.1, description.as_ref());
                recent_conflicts.insert(contact, (conflict, Instant::now()));
            }
            recent_conflicts.retain(|_, (_, time)| time.elapsed() < CONFLICT_LIFETIME);
            conflicts.publish_conflicts(recent_conflicts.values().map(|(conflict, _)| conflict));
            for other in descriptions.into_iter().flatten() {
                if other.has_quorum && self.is_listed_by(&other) && self.abandon_cluster().await {
                    tracing::warn!(
                        cluster_id = %other.cluster_id,
                        "an existing cluster lists this node's address; joining it instead of the \
                         empty cluster that this node has founded"
                    );
                    return Predecessor {
                        cluster_id: other.cluster_id,
                        // No member has this id, so the join replaces only the owner of the address.
                        node_id: NodeId(0),
                        peer_addresses: other.peer_addresses,
                    };
                }
            }
            if Instant::now() >= next_log_time {
                next_log_time = Instant::now() + LOG_INTERVAL;
                for conflict in self.list_conflicts() {
                    tracing::error!(reason = conflict.message, "two clusters are in conflict");
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns `None` if the member is unreachable.
    async fn fetch_description(
        &self,
        cluster_id: ClusterId,
        address: &str,
    ) -> Option<ClusterDescription> {
        let call = (self.membership.transport).call_address(address, &DescribeCluster);
        let description = timeout(DESCRIPTION_TIMEOUT, call).await.ok()?.ok()?;
        (description.cluster_id == cluster_id).then_some(description)
    }

    fn is_listed_by(&self, other: &ClusterDescription) -> bool {
        (other.peer_addresses).contains(&self.membership.options.location.peer_address)
    }

    /// Returns true if no change has been acknowledged, and then none can be. The read covers the
    /// changes of earlier processes, and a change is acknowledged only after the store has it.
    async fn abandon_cluster(&self) -> bool {
        is_unchanged_since_founding(&self.load_map())
            && self.confirm_quorum().await
            && (self.membership.store).freeze_map_if(is_unchanged_since_founding)
    }

    fn assess_conflict(
        &self,
        other_cluster_id: ClusterId,
        other_address: &str,
        other: Option<&ClusterDescription>,
    ) -> Conflict {
        let map = self.load_map();
        let is_unchanged = is_unchanged_since_founding(&map);
        let (effect, details) = match other {
            Some(other) if !self.is_listed_by(other) => (
                ConflictEffect::ReportOnly,
                "If that node is not meant to be a member, remove it from this cluster and correct \
                 --join on both sides. Otherwise see its log",
            ),
            None if !is_unchanged => (
                ConflictEffect::ReportOnly,
                "One of them has the other's address in its shard map or in --join",
            ),
            Some(_) if !is_unchanged && !map.has_had_collection() => (
                ConflictEffect::RefusesRequests,
                "Both clusters list this peer's address, and this one has never had a collection. To \
                 move its peers there, stop them all, and start them with empty data directories and \
                 that node in --join. To keep this peer here, remove its address from the other cluster",
            ),
            Some(other) if !is_unchanged => (
                match other.has_quorum {
                    true => ConflictEffect::NotReady,
                    false => ConflictEffect::ReportOnly,
                },
                "Both clusters list this peer's address, and both have accepted changes. To move \
                 this peer there, save the collections that you need and restart it with an empty \
                 data directory. To keep it here, remove its address from the other cluster",
            ),
            _ => (
                ConflictEffect::RefusesRequests,
                "This peer is empty, and joins that cluster once its metadata quorum confirms that \
                 it lists this peer's address. If that cluster is obsolete, stop its nodes",
            ),
        };
        let other_cluster = match other_cluster_id == map.cluster_id {
            true => "which another metadata recovery or an old disk has created".into(),
            false => other_cluster_id.to_string(),
        };
        Conflict {
            other_cluster_id,
            effect,
            message: format!(
                "The peer at {} belongs to cluster {}, but the node at {other_address} belongs to \
                 another cluster, {other_cluster}. {details}",
                self.membership.options.location.peer_address, map.cluster_id
            ),
        }
    }
}
