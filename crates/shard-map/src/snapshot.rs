//! The catalog of snapshots, and the restores into never-written shards.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use liveshard_model::{
    CollectionConfig, CollectionId, Error, JsonObject, NodeId, Payload, PayloadSchema, ReplicaId,
    RestoreId, Result, ShardId, SnapshotId, SnapshotInfo, SnapshotScope, UpdateCollection,
    VectorName,
};
use serde::{Deserialize, Serialize};

use crate::{CodebookInfo, Command, Replica, ShardMap};

/// A node keeps its directory of a snapshot for as long as the map has this record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// Unique in the cluster.
    pub name: String,
    /// The node that began the snapshot. It deletes an unpublished one that it no longer uses.
    pub owner_node_id: NodeId,
    /// `None` during creation, and for the temporary files of an upload or a backup.
    pub publication: Option<SnapshotPublication>,
    /// Since cluster version 5. Until the publication, the collection in whose quota it counts.
    pub pending_collection_name: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPublication {
    /// Names the collection, because a snapshot outlives it.
    pub scope: SnapshotScope,
    pub info: SnapshotInfo,
    pub contents: SnapshotContents,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotContents {
    /// A serialized `liveshard_backup::SnapshotIndex`.
    pub index: Bytes,
    pub location: FileLocation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileLocation {
    Snapshot {
        id: SnapshotId,
        /// The node that has the files of each shard.
        holder_ids: BTreeMap<ShardId, NodeId>,
    },
    Backup {
        name: String,
    },
}

/// Replaces the Raft groups of never-written shards with new groups that start from a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restore {
    pub id: RestoreId,
    pub collection_id: CollectionId,
    pub scope: SnapshotScope,
    pub contents: SnapshotContents,
    /// The founders of each new group. They stage their files while the restore runs.
    pub replicas: BTreeMap<ShardId, Vec<Replica>>,
}

impl Restore {
    pub fn iter_replicas(&self) -> impl Iterator<Item = Replica> + '_ {
        self.replicas.values().flatten().copied()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinishedRestore {
    pub scope: SnapshotScope,
    pub outcome: Result<()>,
    /// Since cluster version 5. Whether this shard restore has added no index that changes what filters
    /// match, so that the other shards may still accept earlier maps.
    pub preserves_matches: bool,
}

/// The variant order is part of the stored format: append new variants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotCommand {
    BeginSnapshot {
        name: String,
        owner_node_id: NodeId,
    },
    PublishSnapshot {
        id: SnapshotId,
        publication: SnapshotPublication,
    },
    /// Fails while a restore reads the snapshot, or if it is not in the state `is_published`.
    DeleteSnapshot {
        id: SnapshotId,
        is_published: bool,
    },
    /// Aborts the running restores of the same shards (F06).
    BeginRestore {
        collection_id: CollectionId,
        /// `None` selects all shards.
        shard_id: Option<ShardId>,
        contents: SnapshotContents,
    },
    /// The only decision point. The proposer has seen that each old group is sealed by `id`, and
    /// that a majority of each new group has installed its files. The collection gains the payload
    /// indexes and codebooks that it lacks.
    CompleteRestore {
        id: RestoreId,
        payload_schema: PayloadSchema,
        codebooks: BTreeMap<VectorName, CodebookInfo>,
    },
    AbortRestore {
        id: RestoreId,
        error: Error,
    },
    /// `Command::CreateCollection` and `BeginRestore` in one version, so that no write can come
    /// between them. Requires cluster version 3.
    BeginRestoreIntoNewCollection {
        name: String,
        config: CollectionConfig,
        placement: Vec<Vec<NodeId>>,
        contents: SnapshotContents,
    },
    /// Like `CompleteRestore`, but all shards are fenced for a new index, and the collection also
    /// gains the keys of `metadata` that it lacks. Requires cluster version 3.
    CompleteRestoreWithConfig {
        id: RestoreId,
        payload_schema: PayloadSchema,
        metadata: Payload,
        codebooks: BTreeMap<VectorName, CodebookInfo>,
    },
    /// `BeginSnapshot` for one that will be published. It needs the quota of its collection. Requires
    /// cluster version 5.
    BeginCollectionSnapshot {
        name: String,
        owner_node_id: NodeId,
        collection_name: String,
    },
}

impl From<SnapshotCommand> for Command {
    fn from(command: SnapshotCommand) -> Self {
        Self::Snapshot(command)
    }
}

/// The key of `CollectionConfig::tuning` that has the client's own data.
const METADATA_KEY: &str = "metadata";

pub fn get_metadata(config: &CollectionConfig) -> JsonObject {
    let tuning = config.tuning.to_object();
    let metadata = tuning.get(METADATA_KEY).and_then(|value| value.as_object());
    metadata.cloned().unwrap_or_default()
}

/// Returns the update that adds the keys of `metadata` that `config` lacks, if there are any.
pub fn plan_metadata_addition(
    config: &CollectionConfig,
    mut metadata: JsonObject,
) -> Option<UpdateCollection> {
    let existing_metadata = get_metadata(config);
    metadata.retain(|key, _| !existing_metadata.contains_key(key));
    (!metadata.is_empty()).then(|| UpdateCollection {
        replication_factor: None,
        tuning_patch: Payload::from_object(&JsonObject::from_iter([(
            METADATA_KEY.into(),
            metadata.into(),
        )])),
    })
}

impl ShardMap {
    /// The founders on `node_id` of all running restores.
    pub fn iter_restoring_replicas(
        &self,
        node_id: NodeId,
    ) -> impl Iterator<Item = (&Arc<Restore>, ShardId, ReplicaId)> {
        self.restores.values().flat_map(move |restore| {
            (restore.replicas.iter()).filter_map(move |(&shard_id, replicas)| {
                let replica = replicas.iter().find(|replica| replica.node_id == node_id)?;
                Some((restore, shard_id, replica.replica_id))
            })
        })
    }

    /// Fails if `node_id` has a founder of a running restore, which a drain cannot move.
    pub fn check_founder_removal(&self, node_id: NodeId) -> Result<()> {
        match self.iter_restoring_replicas(node_id).next() {
            Some((restore, ..)) if self.nodes.contains_key(&node_id) => {
                Err(Error::InvalidInput(format!(
                    "Cannot remove peer {node_id}: restore {} is installing replicas on it. Wait for the restore, or abort it",
                    restore.id
                )))
            }
            _ => Ok(()),
        }
    }

    /// Whether the groups of restore `id` assign higher versions than the restored ones. All their
    /// founders get the same result, even if the cluster version rises during the restore.
    pub fn continues_point_versions(&self, id: RestoreId) -> bool {
        (self.first_restore_id).is_some_and(|first_id| first_id <= id)
    }

    /// Returns a running restore that reads the files of `snapshot_id`.
    pub fn find_snapshot_reader(&self, snapshot_id: SnapshotId) -> Option<RestoreId> {
        let mut restores = self.restores.values();
        let restore = restores.find(|restore| {
            matches!(restore.contents.location, FileLocation::Snapshot { id, .. } if id == snapshot_id)
        });
        restore.map(|restore| restore.id)
    }
}
