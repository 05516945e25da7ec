//! Proves that the files of a former replica hold no write that the cluster lacks (G1). See
//! `journal/decisions/deletion-needs-proof.md`.

use std::{ops::Range, sync::Arc};

use imbl::{OrdMap, Vector};
use liveshard_model::{
    ClusterId, ClusterVersion, CollectionConfig, CollectionId, ContentHash, GlobalShardId,
    MapVersion, NodeId, ReplicaId,
};
use serde::{Deserialize, Serialize};

use crate::{Collection, Replica, Shard, ShardMap, spans_recovery};

const MAX_TOMBSTONE_COUNT: usize = 1024;

/// The events that decide whether a former replica is redundant. Since cluster version 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct ReplicaHistory {
    /// Oldest first.
    gaps: Vector<Gap>,
    /// The version of the latest `Command::RecoverShard` of each shard.
    recovery_versions: OrdMap<GlobalShardId, MapVersion>,
    /// `compute_tombstone` of the most recently deleted collections.
    tombstones: Vector<u64>,
}

/// A metadata recovery or a `Command::SkipVersions`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Gap {
    previous_version: MapVersion,
    /// Only lost versions can have allocated these ids.
    replica_ids: Range<u64>,
}

/// What a map that contains a replica says about it. It outlasts the replica's entry in the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaOrigin {
    pub cluster_id: ClusterId,
    pub map_version: MapVersion,
    pub replica_id: ReplicaId,
    pub global_shard_id: GlobalShardId,
    pub collection_name: String,
    pub config: CollectionConfig,
    created_version: MapVersion,
    restored_version: Option<MapVersion>,
    lineage: Lineage,
}

/// Shows whether a shard was recovered later, which may have discarded writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Lineage {
    RecoveryVersion(Option<MapVersion>),
    /// Cluster version 3 records no recovery, but each one keeps at most half of a voter set.
    VoterSets(Vec<Vec<Replica>>),
}

/// A forked map can allocate `id` to another collection.
fn compute_tombstone(id: CollectionId, created_version: MapVersion, name: &str) -> u64 {
    let hash = ContentHash::from_content(format!("{id}/{created_version}/{name}").as_bytes());
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

fn is_majority(voters: &[Replica], is_counted: impl Fn(&Replica) -> bool) -> bool {
    2 * voters.iter().filter(|voter| is_counted(voter)).count() > voters.len()
}

impl ShardMap {
    /// Returns `None` unless `member` is a member of the shard.
    pub fn describe_origin(
        &self,
        global_shard_id: GlobalShardId,
        member: Replica,
    ) -> Option<ReplicaOrigin> {
        let shard = (self.get_shard(global_shard_id))
            .filter(|shard| shard.find_member(member.node_id) == Some(member))?;
        let lineage = if self.cluster_version >= ClusterVersion::V4 {
            Lineage::RecoveryVersion(self.get_recovery_version(global_shard_id))
        } else {
            let new_voters = (shard.transfer.iter())
                .filter(|transfer| transfer.is_running())
                .map(|transfer| transfer.compute_new_replicas());
            Lineage::VoterSets(new_voters.chain([shard.replicas.clone()]).collect())
        };
        let collection = &self.collections[&global_shard_id.collection_id];
        Some(ReplicaOrigin {
            cluster_id: self.cluster_id,
            map_version: self.version,
            replica_id: member.replica_id,
            global_shard_id,
            collection_name: collection.name.clone(),
            config: collection.config.clone(),
            created_version: collection.created_version,
            restored_version: shard.restored_version,
            lineage,
        })
    }

    /// Whether a client has deleted the collection of `origin`, or a majority of its shard has every
    /// committed write of that replica. `is_only_voter` says that the replica's own log let it commit
    /// alone, which an old disk can do without the knowledge of the shard.
    pub fn proves_redundancy(&self, origin: &ReplicaOrigin, is_only_voter: bool) -> bool {
        let tombstone = compute_tombstone(
            origin.global_shard_id.collection_id,
            origin.created_version,
            &origin.collection_name,
        );
        let is_deleted = (self.replica_history.tombstones).contains(&tombstone);
        let is_continued = !is_only_voter
            && self.has_ancestor_with_replica(origin)
            && match self.get_shard(origin.global_shard_id) {
                Some(shard) => self.continues_lineage(shard, origin),
                None => !self.has_recovered_successor(origin),
            };
        origin.cluster_id == self.cluster_id && (is_deleted || is_continued)
    }

    /// Whether only transfers, restores and deletions of collections have retired replicas since `version`.
    /// In cluster version 3, that holds for the replicas of members: a recovery removes the other nodes.
    pub fn is_continuous_since(&self, version: MapVersion) -> bool {
        !self.has_recovery_after(version)
            && (self.replica_history.recovery_versions.values())
                .all(|&recovery_version| recovery_version <= version)
    }

    /// Whether the shard, or else one of its children, exists and has no majority on the members that
    /// `is_available` accepts.
    pub fn lacks_majority(
        &self,
        global_shard_id: GlobalShardId,
        is_available: impl Fn(NodeId) -> bool,
    ) -> bool {
        let lacks_majority = |shard: &Arc<Shard>| {
            !is_majority(&shard.replicas, |voter| {
                self.nodes.contains_key(&voter.node_id) && is_available(voter.node_id)
            })
        };
        match self.get_shard(global_shard_id) {
            Some(shard) => lacks_majority(shard),
            None => self.iter_child_shards(global_shard_id).any(lacks_majority),
        }
    }

    /// Returns the shard of `origin`, or else the shards that one or more splits have derived from it.
    pub fn list_successor_shards(&self, origin: &ReplicaOrigin) -> Vec<GlobalShardId> {
        let key = origin.global_shard_id;
        if self.get_shard(key).is_some() {
            return vec![key];
        }
        let descendants = self.collections.values().filter(|collection| {
            collection.id > key.collection_id
                && collection.created_version == origin.created_version
                && collection.name == origin.collection_name
        });
        let shards = descendants.filter_map(|collection| {
            let child_count = collection.config.shard_count / origin.config.shard_count;
            (collection.shards.chunks(child_count.max(1) as usize)).nth(key.shard_id.0 as usize)
        });
        shards.flatten().map(|shard| shard.key).collect()
    }

    /// Whether the replica of `origin` has an earlier state of the shard, from which no recovery has diverged.
    pub fn has_earlier_state(&self, origin: &ReplicaOrigin, shard: &Shard) -> bool {
        origin.cluster_id == self.cluster_id
            && self.has_ancestor_with_replica(origin)
            && self.list_successor_shards(origin).contains(&shard.key)
            && match origin.global_shard_id == shard.key {
                true => {
                    origin.restored_version == shard.restored_version
                        && self.continues_lineage(shard, origin)
                }
                false => {
                    self.get_recovery_version(origin.global_shard_id) <= Some(origin.map_version)
                        && self.get_recovery_version(shard.key).is_none()
                }
            }
    }

    /// Whether a recovery has given the shard of `origin` or one of its children a new, empty log. Cluster
    /// version 3 shows no other recovery.
    pub fn has_recreated_shard(&self, origin: &ReplicaOrigin) -> bool {
        let Some(shard) = self.get_shard(origin.global_shard_id) else {
            return self.iter_child_shards(origin.global_shard_id).any(|child| {
                self.get_recovery_version(child.key).is_some() && child.founding_replicas.len() == 1
            });
        };
        shard.restored_version.is_none()
            && (shard.founding_replicas.iter())
                .all(|founder| founder.replica_id > origin.replica_id)
    }

    /// Whether the shard of `origin`, which a split has replaced, or one of its successors was recovered later.
    fn has_recovered_successor(&self, origin: &ReplicaOrigin) -> bool {
        let successor_keys = self.list_successor_shards(origin);
        // The map does not record from which collection one that another split has replaced was derived.
        let may_be_intermediate = |id: CollectionId| {
            id > origin.global_shard_id.collection_id
                && !self.collections.contains_key(&id)
                && successor_keys.iter().any(|key| key.collection_id > id)
        };
        self.get_recovery_version(origin.global_shard_id) > Some(origin.map_version)
            || (self.replica_history.recovery_versions.keys())
                .any(|key| successor_keys.contains(key) || may_be_intermediate(key.collection_id))
    }

    fn has_ancestor_with_replica(&self, origin: &ReplicaOrigin) -> bool {
        let gaps = &self.replica_history.gaps;
        // The gaps before this version are from an earlier cluster version, so their ids are unknown.
        let recorded_version = gaps
            .front()
            .map_or(self.version, |gap| gap.previous_version);
        origin.map_version <= self.version
            && origin.replica_id <= self.get_last_replica_id()
            && !spans_recovery(origin.map_version, recorded_version)
            && !(gaps.iter()).any(|gap| gap.replica_ids.contains(&origin.replica_id.0))
    }

    fn continues_lineage(&self, shard: &Shard, origin: &ReplicaOrigin) -> bool {
        // A restore replaces only a group without writes, and never a restored one.
        (origin.restored_version.is_none() || origin.restored_version == shard.restored_version)
            && match &origin.lineage {
                Lineage::RecoveryVersion(version) => {
                    *version == self.get_recovery_version(shard.key)
                }
                Lineage::VoterSets(voter_sets) => (voter_sets.iter())
                    .all(|voters| is_majority(voters, |voter| shard.replicas.contains(voter))),
            }
    }

    pub(crate) fn get_recovery_version(
        &self,
        global_shard_id: GlobalShardId,
    ) -> Option<MapVersion> {
        let history = &self.replica_history;
        history.recovery_versions.get(&global_shard_id).copied()
    }

    fn edit_history(&mut self, edit: impl FnOnce(&mut ReplicaHistory)) {
        if self.cluster_version >= ClusterVersion::V4 {
            edit(&mut self.replica_history);
        }
    }

    /// Records the gap between `previous_map` and this next version, if there is one.
    pub(crate) fn record_gap(&mut self, previous_map: &Self) {
        if self.has_recovery_after(previous_map.version) {
            let gap = Gap {
                previous_version: previous_map.version,
                replica_ids: previous_map.last_ids.replica + 1..self.last_ids.replica + 1,
            };
            self.edit_history(|history| history.gaps.push_back(gap));
        }
    }

    pub(crate) fn record_shard_recovery(&mut self, global_shard_id: GlobalShardId) {
        let version = self.version;
        self.edit_history(|history| _ = history.recovery_versions.insert(global_shard_id, version));
    }

    pub(crate) fn record_deletion(&mut self, collection: &Collection) {
        let tombstone =
            compute_tombstone(collection.id, collection.created_version, &collection.name);
        self.edit_history(|history| {
            history.tombstones.push_back(tombstone);
            if history.tombstones.len() > MAX_TOMBSTONE_COUNT {
                history.tombstones.pop_front();
            }
            for shard in &collection.shards {
                history.recovery_versions.remove(&shard.key);
            }
        });
    }
}
