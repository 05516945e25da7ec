//! Collections, their shards and replica sets.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use liveshard_model::{
    ClusterVersion, CollectionConfig, CollectionId, ContentHash, Filter, GlobalShardId, MapVersion,
    NodeId, PointId, ReplicaId, ShardId, ShardSchema, VectorName, VectorSchema,
};
use serde::{Deserialize, Serialize};

use crate::{BackupSchedule, ProbeBudgets, SplitOrigin, Transfer, transfer::chain_members};

pub const MAX_REPLICATION_FACTOR: u32 = 128;
pub const MAX_SHARD_COUNT: u32 = 4096;
/// From about this size, the scan of a shard costs more than the visit of its node.
const LARGE_SHARD_VECTOR_COUNT: u64 = 4_000_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Collection {
    pub id: CollectionId,
    pub name: String,
    pub created_version: MapVersion,
    pub config: CollectionConfig,
    /// Indexed by `ShardId`, in ascending order of `first_hash`.
    pub shards: Vec<Arc<Shard>>,
    /// The current codebook of each vector name that has one.
    pub codebooks: BTreeMap<VectorName, CodebookInfo>,
    /// Since cluster version 4. Absent until the first addition or removal of a vector name.
    pub vector_changes: Option<VectorChanges>,
    /// Since cluster version 4. Only the vector names of large collections have one.
    pub probe_budgets: BTreeMap<VectorName, ProbeBudgets>,
    /// Since cluster version 4.
    pub backup_schedule: Option<BackupSchedule>,
    /// Since cluster version 4. Present if a split has derived the collection from another one.
    pub split_origin: Option<SplitOrigin>,
}

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VectorChanges {
    /// The columns with which the log of an empty replica starts.
    pub founding_vectors: VectorSchema,
    /// Has `CollectionConfig::vectors` and the pending names.
    pub shard_schema: ShardSchema,
    pub addition_count: usize,
}

impl Collection {
    /// Whether the cost of a search on a node depends mostly on how many of its shards it scans.
    pub fn has_large_shards(&self) -> bool {
        let min_vector_count = LARGE_SHARD_VECTOR_COUNT * self.shards.len() as u64;
        (self.codebooks.values()).any(|codebook| codebook.trained_vector_count >= min_vector_count)
    }

    /// Returns `None` if the vector names have never changed.
    pub fn get_shard_schema(&self) -> Option<&ShardSchema> {
        Some(&self.vector_changes.as_ref()?.shard_schema)
    }

    /// The version of the last change of the shard schema, or 0.
    pub fn get_schema_version(&self) -> MapVersion {
        (self.get_shard_schema()).map_or(MapVersion::default(), |schema| schema.version)
    }

    /// The vectors of `config`, and the pending ones.
    pub fn get_shard_vectors(&self) -> &VectorSchema {
        (self.get_shard_schema()).map_or(&self.config.vectors, |schema| &schema.vectors)
    }

    pub fn get_founding_vectors(&self) -> &VectorSchema {
        (self.vector_changes.as_ref())
            .map_or(&self.config.vectors, |changes| &changes.founding_vectors)
    }

    /// Distinguishes a vector of `config` from earlier ones of its name. It is 0 for a founding vector.
    pub fn find_added_version(&self, vector_name: &str) -> Option<MapVersion> {
        self.config.vectors.get(vector_name)?;
        let schema = self.get_shard_schema();
        Some(schema.map_or(MapVersion::default(), |schema| {
            schema.get_added_version(vector_name)
        }))
    }

    /// Returns the `ProbeBudget::list_count` of a search, or `None` if `vector_name` has no budget.
    pub fn find_probe_list_count(
        &self,
        vector_name: &str,
        filter: &Filter,
        cluster_version: ClusterVersion,
    ) -> Option<u32> {
        let budgets = self.probe_budgets.get(vector_name)?;
        let codebook = self.codebooks.get(vector_name)?;
        Some(budgets.compute_list_count(codebook.trained_vector_count, filter, cluster_version))
    }

    pub fn get_shard(&self, shard_id: ShardId) -> Option<&Arc<Shard>> {
        self.shards.get(shard_id.0 as usize)
    }

    /// Returns the shard whose hash range contains `point_id`.
    pub fn route_point(&self, point_id: PointId) -> &Arc<Shard> {
        let hash = point_id.compute_hash();
        let next_index = self
            .shards
            .partition_point(|shard| shard.first_hash <= hash);
        &self.shards[next_index - 1]
    }
}

/// One member of a Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Replica {
    pub replica_id: ReplicaId,
    pub node_id: NodeId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    pub key: GlobalShardId,
    /// The shard owns the id hashes from `first_hash` up to the next shard's `first_hash`.
    pub first_hash: u64,
    /// The authoritative replicas, on distinct nodes. The first is the preferred leader.
    ///
    /// A replica of a replaced or forcibly removed node stays here until it is rebuilt, so its
    /// `node_id` may be absent from `ShardMap::nodes`.
    pub replicas: Vec<Replica>,
    /// The initial Raft configuration. Only these replicas start empty; all others are installed
    /// by a transfer.
    pub founding_replicas: Vec<Replica>,
    /// The version in which a restore replaced the shard's group, or in which its split began. The
    /// founding replicas then start from existing files, never empty.
    pub restored_version: Option<MapVersion>,
    /// Replaces `replication_factor` for this shard after an operator adds or drops a replica,
    /// until `replication_factor` is next set.
    pub replica_count_override: Option<u32>,
    /// The nodes on which an operator has added or removed a replica. Balancing moves no replica of
    /// this shard from or to them.
    pub pinned_node_ids: BTreeSet<NodeId>,
    /// The membership change in progress.
    pub transfer: Option<Transfer>,
}

impl Shard {
    /// Whether both shards belong to one group, which a search scans together.
    pub fn has_same_nodes(&self, other: &Self) -> bool {
        self.replicas.len() == other.replicas.len()
            && (self.replicas.iter()).all(|replica| other.find_replica(replica.node_id).is_some())
    }

    /// Returns the id hashes that `shard_id` owns in a collection of `shard_count` shards.
    pub fn compute_hash_range(shard_id: ShardId, shard_count: u32) -> RangeInclusive<u64> {
        let [start, end] = [shard_id.0, shard_id.0 + 1]
            .map(|index| (u128::from(index) << 64) / u128::from(shard_count));
        start as u64..=(end - 1) as u64
    }

    /// Returns the authoritative replica on `node_id`.
    pub fn find_replica(&self, node_id: NodeId) -> Option<Replica> {
        let mut replicas = self.replicas.iter().copied();
        replicas.find(|replica| replica.node_id == node_id)
    }

    /// The nodes of `replicas`.
    pub fn list_node_ids(&self) -> Vec<NodeId> {
        self.replicas
            .iter()
            .map(|replica| replica.node_id)
            .collect()
    }

    /// Every replica whose files must be kept: `replicas`, the target of a running transfer, and
    /// the losing replica of a finishing one. They are on distinct nodes.
    pub fn iter_members(&self) -> impl Iterator<Item = Replica> + '_ {
        let changed = self
            .transfer
            .iter()
            .flat_map(|transfer| [transfer.added, transfer.removed]);
        chain_members(&self.replicas, changed)
    }

    pub fn find_member(&self, node_id: NodeId) -> Option<Replica> {
        self.iter_members().find(|member| member.node_id == node_id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodebookInfo {
    pub hash: ContentHash,
    pub byte_count: u64,
    /// The number of vectors in the collection when the codebook was trained.
    pub trained_vector_count: u64,
    /// The node that trained the codebook and first held its file.
    pub source_node_id: NodeId,
}

/// An announced change of the names that resolve to `collection_ids`.
///
/// Its initiator makes every shard of these collections reject requests routed by an older map.
/// Newer maps show the rebind as pending, so no stale map can route by the old binding (G2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebind {
    pub collection_ids: BTreeSet<CollectionId>,
}
