//! The shard map and its lookups.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    sync::Arc,
};

use imbl::{OrdMap, Vector};
use liveshard_model::{
    Alias, AliasOperation, ClusterId, ClusterVersion, CollectionConfig, CollectionId,
    CollectionView, Error, GlobalShardId, MapVersion, MigrationLock, NameBinding, NodeId,
    RecoveryHistory, ReplicaId, RestoreId, Result, SnapshotId, SplitId, TransferId,
};
use serde::{Deserialize, Serialize};

use crate::{
    CancelledSplit, Collection, FinishedRestore, JoinToken, MetadataGroup, Node, NodeLocation,
    NodeState, Rebind, Replica, RequeuedTransfer, Restore, RestrictionRecord, Shard, Snapshot,
    Split, Transfer, TransferRequest, apply, node_majority::MajorityChange,
    redundancy::ReplicaHistory,
};

/// One version of the agreed cluster state. A clone shares all structure with its original, and
/// `apply_command` is the only way to produce the next version.
///
/// A field has its default value below the cluster version that introduced it. `format/map.rs` has
/// the stored layouts.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardMap {
    pub cluster_id: ClusterId,
    pub cluster_version: ClusterVersion,
    /// Increases by one with every successful command.
    pub version: MapVersion,
    pub nodes: OrdMap<NodeId, Arc<Node>>,
    /// The peer addresses of the most recently removed nodes, newest first.
    pub removed_addresses: Vector<String>,
    pub metadata_group: MetadataGroup,
    pub collections: OrdMap<CollectionId, Arc<Collection>>,
    /// The keys of `collection_names` and `aliases` are disjoint.
    pub collection_names: OrdMap<String, CollectionId>,
    pub aliases: OrdMap<String, CollectionId>,
    /// Keyed by the version of their `BeginRebind`.
    pub pending_rebinds: OrdMap<MapVersion, Rebind>,
    /// Operators' requests and balancing moves that have not started. Nodes do not act on them.
    pub queued_transfers: OrdMap<TransferId, TransferRequest>,
    pub snapshots: OrdMap<SnapshotId, Arc<Snapshot>>,
    /// A shard has at most one running restore.
    pub restores: OrdMap<RestoreId, Arc<Restore>>,
    pub finished_restores: OrdMap<RestoreId, FinishedRestore>,
    /// Replaces the transfer rate limit of every node.
    pub throttle_bytes_per_second: Option<NonZeroU64>,
    pub(crate) last_ids: LastIds,

    // Since cluster version 2.
    /// The map version that last raised `ShardMap::cluster_version`.
    pub upgrade_version: MapVersion,
    /// May include ended transfers, which `ShardMap::find_requeued_transfer` ignores.
    pub(crate) requeued_transfers: OrdMap<GlobalShardId, RequeuedTransfer>,
    pub(crate) restriction_records: OrdMap<NodeId, Arc<RestrictionRecord>>,

    // Since cluster version 3.
    /// See `ShardMap::get_minimum_map_version`.
    pub(crate) minimum_map_versions: OrdMap<CollectionId, MapVersion>,
    /// The first restore that began in cluster version 3 or later.
    pub(crate) first_restore_id: Option<RestoreId>,
    /// May include ended transfers, which `ShardMap::is_transfer_blocked` ignores.
    pub(crate) blocked_transfer_ids: BTreeSet<TransferId>,
    pub(crate) majority_change: Option<MajorityChange>,

    // Since cluster version 4.
    /// Not part of `CollectionConfig`, which snapshots copy.
    pub(crate) migration_locks: OrdMap<CollectionId, MigrationLock>,
    pub(crate) replica_history: ReplicaHistory,
    pub recovery_history: RecoveryHistory,
    /// A collection is part of at most one split.
    pub splits: OrdMap<SplitId, Arc<Split>>,
    pub(crate) cancelled_splits: OrdMap<CollectionId, CancelledSplit>,
}

/// The highest allocated id of each kind. Ids start at 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LastIds {
    pub node: u64,
    pub collection: u64,
    pub replica: u64,
    pub transfer: u64,
}

pub(crate) fn allocate_id(last_id: &mut u64) -> u64 {
    *last_id += 1;
    *last_id
}

impl CollectionView for Collection {
    fn get_id(&self) -> CollectionId {
        self.id
    }

    fn get_name(&self) -> &str {
        &self.name
    }

    fn get_config(&self) -> &CollectionConfig {
        &self.config
    }
}

impl ShardMap {
    /// Returns version 1, in which the founding node is the only member and metadata voter.
    pub fn new(cluster_id: ClusterId, join_token: JoinToken, location: NodeLocation) -> Self {
        let mut map = Self {
            cluster_id,
            cluster_version: ClusterVersion::LATEST,
            version: MapVersion(1),
            nodes: OrdMap::new(),
            metadata_group: MetadataGroup {
                voters: Vec::new(),
                change: None,
            },
            collections: OrdMap::new(),
            collection_names: OrdMap::new(),
            aliases: OrdMap::new(),
            pending_rebinds: OrdMap::new(),
            queued_transfers: OrdMap::new(),
            snapshots: OrdMap::new(),
            restores: OrdMap::new(),
            finished_restores: OrdMap::new(),
            removed_addresses: Vector::new(),
            throttle_bytes_per_second: None,
            last_ids: LastIds::default(),
            upgrade_version: MapVersion::default(),
            requeued_transfers: OrdMap::new(),
            restriction_records: OrdMap::new(),
            minimum_map_versions: OrdMap::new(),
            first_restore_id: None,
            blocked_transfer_ids: BTreeSet::new(),
            majority_change: None,
            migration_locks: OrdMap::new(),
            replica_history: ReplicaHistory::default(),
            recovery_history: RecoveryHistory::default(),
            splits: OrdMap::new(),
            cancelled_splits: OrdMap::new(),
        };
        let node_id = map.insert_node(join_token, location);
        map.metadata_group.voters = vec![map.allocate_replica(node_id)];
        map
    }

    /// Returns the collection that has `name` as its name or as an alias.
    pub fn resolve_name(&self, name: &str) -> Option<&Arc<Collection>> {
        let collection_id = self.collection_names.get(name);
        self.collections
            .get(collection_id.or_else(|| self.aliases.get(name))?)
    }

    /// Whether a name that resolves to `collection_id` may have been rebound in a newer version.
    /// If so, a coordinator needs a linearizable map read before it routes by that name.
    pub fn is_rebind_pending(&self, collection_id: CollectionId) -> bool {
        !self.pending_rebinds.is_empty()
            && (self.pending_rebinds.values())
                .any(|rebind| rebind.collection_ids.contains(&collection_id))
    }

    /// The shards of `collection_id` must refuse older maps, which have a former payload schema or
    /// alias of it. Changes from before cluster version 3 are not recorded.
    pub fn get_minimum_map_version(&self, collection_id: CollectionId) -> MapVersion {
        let versions = &self.minimum_map_versions;
        versions.get(&collection_id).copied().unwrap_or_default()
    }

    pub fn find_name_binding(&self, name: &str) -> Option<NameBinding> {
        let collection_id = self.resolve_name(name)?.id;
        // Only an alias can return to a collection.
        let is_alias = self.aliases.contains_key(name);
        let needs_map_version = is_alias && self.is_rebind_pending(collection_id);
        Some(NameBinding {
            collection_id,
            minimum_map_version: match is_alias {
                true => self.get_minimum_map_version(collection_id),
                false => MapVersion::default(),
            },
            map_version: needs_map_version.then_some(self.version),
        })
    }

    pub fn list_aliases(&self) -> Vec<Alias> {
        let aliases = self.aliases.iter().map(|(name, collection_id)| Alias {
            alias_name: name.clone(),
            collection_name: self.collections[collection_id].name.clone(),
        });
        aliases.collect()
    }

    /// Validates `operations` and returns the existing aliases that they delete or rebind. If
    /// there are none, `Command::UpdateAliases` needs no rebind.
    pub fn list_rebound_aliases(&self, operations: &[AliasOperation]) -> Result<Vec<String>> {
        let new_aliases = apply::compute_aliases(self, operations)?;
        let rebound_aliases = (self.aliases.iter())
            .filter(|(name, collection_id)| new_aliases.get(*name) != Some(collection_id));
        Ok(rebound_aliases.map(|(name, _)| name.clone()).collect())
    }

    pub fn get_shard(&self, key: GlobalShardId) -> Option<&Arc<Shard>> {
        self.collections
            .get(&key.collection_id)?
            .get_shard(key.shard_id)
    }

    pub fn iter_shards(&self) -> impl Iterator<Item = &Arc<Shard>> {
        (self.collections.values()).flat_map(|collection| &collection.shards)
    }

    /// The running and finishing transfers.
    pub fn iter_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.iter_shards().flat_map(|shard| &shard.transfer)
    }

    /// The running transfer of a shard, then its queued ones.
    pub fn iter_undecided_transfers(
        &self,
        global_shard_id: GlobalShardId,
    ) -> impl Iterator<Item = (TransferId, TransferRequest)> {
        let running = (self.get_shard(global_shard_id))
            .and_then(|shard| shard.transfer.as_ref())
            .filter(|transfer| transfer.is_running())
            .map(|transfer| (transfer.id, transfer.to_request()));
        let queued = (self.queued_transfers.iter())
            .filter(move |(_, request)| request.global_shard_id == global_shard_id)
            .map(|(id, request)| (*id, *request));
        running.into_iter().chain(queued)
    }

    /// The running and queued transfers of all shards.
    pub fn list_undecided_transfers(&self) -> Vec<(TransferId, TransferRequest)> {
        let running = (self
            .iter_transfers()
            .filter(|transfer| transfer.is_running()))
        .map(|transfer| (transfer.id, transfer.to_request()));
        running.chain(self.queued_transfers.clone()).collect()
    }

    /// The shard members on `node_id`, as `Shard::iter_members` defines them. A member is
    /// authoritative only if `Shard::replicas` contains it.
    pub fn iter_node_members(
        &self,
        node_id: NodeId,
    ) -> impl Iterator<Item = (&Arc<Collection>, &Arc<Shard>, Replica)> {
        self.collections.values().flat_map(move |collection| {
            (collection.shards.iter())
                .filter_map(move |shard| Some((collection, shard, shard.find_member(node_id)?)))
        })
    }

    /// Whether a collection exists or has existed.
    pub fn has_had_collection(&self) -> bool {
        self.last_ids.collection > 0
    }

    pub fn get_last_replica_id(&self) -> ReplicaId {
        ReplicaId(self.last_ids.replica)
    }

    /// Whether this map is newer than the one that created `replica_id` and no longer contains
    /// it. Only then may the replica's files be deleted.
    pub fn is_replica_retired(&self, replica_id: ReplicaId) -> bool {
        replica_id.0 <= self.last_ids.replica
            && (self.iter_replicas()).all(|member| member.replica_id != replica_id)
    }

    /// The members of all groups, and the founders of future ones.
    pub(crate) fn iter_replicas(&self) -> impl Iterator<Item = Replica> {
        (self.iter_shards().flat_map(|shard| shard.iter_members()))
            .chain(self.metadata_group.iter_members())
            .chain((self.restores.values()).flat_map(|restore| restore.iter_replicas()))
            .chain((self.iter_preparing_founders()).map(|(_, _, founder)| founder))
    }

    /// Whether `node_id` was a member and has been removed or replaced.
    pub fn is_node_removed(&self, node_id: NodeId) -> bool {
        node_id.0 <= self.last_ids.node && !self.nodes.contains_key(&node_id)
    }

    /// Each id up to this one belongs to a member or to a removed node.
    pub fn get_last_node_id(&self) -> NodeId {
        NodeId(self.last_ids.node)
    }

    pub fn find_node_by_token(&self, join_token: JoinToken) -> Option<&Arc<Node>> {
        self.nodes
            .values()
            .find(|node| node.join_token == join_token)
    }

    /// The number of shard members on each node, including the nodes that have none. The founders
    /// of a running restore count even if the empty replicas have been moved.
    pub fn count_node_members(&self) -> BTreeMap<NodeId, usize> {
        let mut counts: BTreeMap<_, _> = self.nodes.keys().map(|&id| (id, 0)).collect();
        for member in self.iter_shards().flat_map(|shard| shard.iter_members()) {
            *counts.entry(member.node_id).or_default() += 1;
        }
        for (&node_id, count) in &mut counts {
            let founders =
                self.iter_restoring_replicas(node_id)
                    .filter(|(restore, shard_id, _)| {
                        let shard =
                            &self.collections[&restore.collection_id].shards[shard_id.0 as usize];
                        shard.find_member(node_id).is_none()
                    });
            *count += founders.count();
        }
        counts
    }

    pub(crate) fn require_node(&self, node_id: NodeId) -> Result<&Arc<Node>> {
        (self.nodes.get(&node_id))
            .ok_or_else(|| Error::InvalidInput(format!("Peer {node_id} does not exist")))
    }

    pub fn require_shard(&self, key: GlobalShardId) -> Result<&Arc<Shard>> {
        let collection = self.require_collection(key.collection_id)?;
        collection.get_shard(key.shard_id).ok_or_else(|| {
            Error::InvalidInput(format!(
                "Shard {} does not exist: collection `{}` has {} shards",
                key.shard_id, collection.name, collection.config.shard_count
            ))
        })
    }

    pub fn require_collection(&self, id: CollectionId) -> Result<&Arc<Collection>> {
        (self.collections.get(&id))
            .ok_or_else(|| Error::NotFound(format!("Collection with id {id} has been deleted")))
    }

    pub(crate) fn insert_node(&mut self, join_token: JoinToken, location: NodeLocation) -> NodeId {
        let id = NodeId(allocate_id(&mut self.last_ids.node));
        let node = Node {
            id,
            join_token,
            location,
            location_version: self.version,
            state: NodeState::Active,
            is_counted_in_majority: self.cluster_version < ClusterVersion::V3
                || self.nodes.is_empty(),
            is_fill_pending: !self.collections.is_empty(),
            max_maintenance_downtime: None,
        };
        self.nodes.insert(id, Arc::new(node));
        id
    }

    /// Does nothing unless `node_id` is a member.
    pub(crate) fn end_fill(&mut self, node_id: Option<NodeId>) {
        if let Some(node) = node_id.and_then(|id| self.nodes.get_mut(&id)) {
            Arc::make_mut(node).is_fill_pending = false;
        }
    }

    pub(crate) fn allocate_replica(&mut self, node_id: NodeId) -> Replica {
        Replica {
            replica_id: ReplicaId(allocate_id(&mut self.last_ids.replica)),
            node_id,
        }
    }
}
