//! Handles a committed command that fails on this node's map. That map and the sender's then have one
//! version with two contents (G8). See `journal/decisions/recovery-history.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use itertools::Itertools;
use liveshard_model::{GlobalShardId, MapVersion, NodeId, ReplicaId};
use liveshard_runtime::Backoff;
use liveshard_shard_map::{Replica, ShardMap};
use tokio::time::sleep;

use crate::{
    Cluster, Membership, distribution::fetch_update, map_store::MapUpdate,
    metadata::METADATA_TIMEOUT,
};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

/// Whether a node that has acted on `map` can continue with `other_map`: both have the same metadata
/// group, and no id means two things.
pub(crate) fn are_forks_compatible(map: &ShardMap, other_map: &ShardMap) -> bool {
    let other_owners = collect_replica_owners(other_map);
    map.metadata_group == other_map.metadata_group
        && map.nodes.iter().all(|(id, node)| {
            (other_map.nodes.get(id)).is_none_or(|other| other.join_token == node.join_token)
        })
        && map.collections.iter().all(|(id, collection)| {
            other_map.collections.get(id).is_none_or(|other| {
                other.name == collection.name
                    && other.get_founding_vectors() == collection.get_founding_vectors()
                    && other.config.shard_count == collection.config.shard_count
            })
        })
        && (collect_replica_owners(map).iter())
            .all(|(id, owner)| other_owners.get(id).is_none_or(|other| other == owner))
}

/// Whether both maps have the same nodes and only metadata voter, and give one id to two objects.
pub(crate) fn has_reused_id(map: &ShardMap, other_map: &ShardMap) -> bool {
    map.metadata_group.iter_members().count() == 1
        && map.metadata_group == other_map.metadata_group
        && map.nodes.keys().eq(other_map.nodes.keys())
        && !are_forks_compatible(map, other_map)
}

fn collect_replica_owners(map: &ShardMap) -> BTreeMap<ReplicaId, (GlobalShardId, NodeId)> {
    BTreeMap::from_iter(map.iter_shards().flat_map(|shard| {
        (shard.iter_members()).map(|member| (member.replica_id, (shard.key, member.node_id)))
    }))
}

impl Membership {
    /// Returns this node's metadata replica, if its group has no other member.
    pub(crate) fn find_only_metadata_replica(&self) -> Option<Replica> {
        let map = self.store.load_received_map();
        let member = map.metadata_group.iter_members().exactly_one().ok();
        member.filter(|member| member.node_id == self.node_id)
    }
}

impl Cluster {
    /// Makes the node rejoin once its own map is known to be the forked one.
    pub(crate) async fn rejoin_after_fork(self) {
        let resolve_commands = async {
            let mut failed_versions = self.membership.store.failed_base_version.subscribe();
            while failed_versions.changed().await.is_ok() {
                let map = self.membership.store.load_received_map();
                let is_unresolved = *failed_versions.borrow() == map.version;
                if is_unresolved && !self.resolve_inapplicable_command(&map).await {
                    tracing::error!(
                        "the shard map of this node has forked from that of its cluster"
                    );
                    return self.client.replication.mark_as_rolled_back();
                }
            }
        };
        tokio::join!(
            resolve_commands,
            self.monitor_forked_log(),
            self.monitor_reused_ids(),
            self.monitor_unknown_members()
        );
    }

    /// Compares the map with that of the only metadata voter after each reconnection. An old disk that
    /// was assumed to be current can pass its former WAL position, and is then never rejected.
    async fn monitor_reused_ids(&self) {
        let Membership {
            store, transport, ..
        } = &*self.membership;
        let mut verified_connection = None;
        loop {
            sleep(COMPARISON_INTERVAL).await;
            let voter = (store
                .load_received_map()
                .metadata_group
                .iter_members()
                .exactly_one())
            .ok();
            let Some(voter_id) = voter.map(|voter| voter.node_id) else {
                continue;
            };
            let connection = Some((
                voter_id,
                transport.get_peer_status(voter_id).connection_generation,
            ));
            if voter_id == self.get_node_id() || connection == verified_connection {
                continue;
            }
            match self.confirm_reused_id(voter_id).await {
                Some(false) => verified_connection = connection,
                Some(true) => {
                    // Meanwhile, a voter whose old disk is detectable is rejected.
                    sleep(METADATA_TIMEOUT).await;
                    if self.confirm_reused_id(voter_id).await == Some(true) {
                        tracing::error!(
                            "the metadata voter has reused an id of this node's shard map"
                        );
                        return self.client.replication.mark_as_rolled_back();
                    }
                }
                None => {}
            }
        }
    }

    /// Returns `None` unless the voter confirms a version.
    async fn confirm_reused_id(&self, voter_id: NodeId) -> Option<bool> {
        self.client.read_version().await.ok()?;
        match fetch_update(&self.membership.transport, voter_id, MapVersion(0)).await? {
            MapUpdate::Snapshot(voter_map) => Some(has_reused_id(
                &self.membership.store.load_received_map(),
                &voter_map,
            )),
            MapUpdate::Commands { .. } => None,
        }
    }

    /// The only metadata voter has admitted every member, so its disk is old if it lacks one.
    async fn monitor_unknown_members(&self) {
        loop {
            self.membership.store.fork_detected.notified().await;
            if self.membership.find_only_metadata_replica().is_some() {
                tracing::error!("the shard map of this node lacks a member of its cluster");
                return self.client.replication.mark_as_rolled_back();
            }
        }
    }

    /// Returns whether this node can keep its id.
    async fn resolve_inapplicable_command(&self, map: &ShardMap) -> bool {
        let store = &self.membership.store;
        // Only an old disk lets the only voter lack a version. `replace_outdated_log` continues.
        if self.membership.find_only_metadata_replica().is_some() {
            let newer_map = self.fetch_newer_map(map).await;
            let newer_map = newer_map.filter(|newer_map| are_forks_compatible(map, newer_map));
            return newer_map.map(|map| store.receive_snapshot(map)).is_some();
        }
        // The sender may be the forked one, so only the metadata quorum can decide.
        let confirms_later_version = async || {
            (self.client.read_version().await).is_ok_and(|read| read.version > map.version)
        };
        if !confirms_later_version().await {
            return true;
        }
        // Meanwhile, that version arrives or fails too, and a voter with an old disk is rejected.
        sleep(METADATA_TIMEOUT).await;
        !confirms_later_version().await || store.get_received_version() > map.version
    }

    async fn fetch_newer_map(&self, map: &ShardMap) -> Option<Arc<ShardMap>> {
        let transport = &self.membership.transport;
        let mut backoff = Backoff::for_foreground().with_timeout(METADATA_TIMEOUT);
        for node_id in transport.list_peers().into_iter().cycle() {
            match fetch_update(transport, node_id, MapVersion(0)).await {
                Some(MapUpdate::Snapshot(peer_map)) if peer_map.version > map.version => {
                    return Some(peer_map);
                }
                _ if backoff.is_expired() => break,
                _ => backoff.wait_for_retry().await,
            }
        }
        None
    }
}
