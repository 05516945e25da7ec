//! The entries of a shard's log.

use bytes::Bytes;
use liveshard_model::{Error, MapVersion, PointId, RestoreId, ShardSchema, Tagged};
use liveshard_storage::ShardWrite;
use serde::{Deserialize, Serialize};

use crate::{ArchiveChange, Cutover, SnapshotHashChange};

/// The variant order is part of the stored format: append new variants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardCommand {
    Write {
        /// The version of the map that resolved the collection name.
        map_version: MapVersion,
        write: ShardWrite,
    },
    /// Rejects all later requests whose collection name was resolved by an older map (G2).
    RaiseMinimumMapVersion(MapVersion),
    /// Rejects all later writes. It is rejected with `Error::AlreadyExists` after any write.
    Seal(RestoreId),
    /// Reverts `Seal`. Propose it only after the map has aborted the restore.
    Unseal(RestoreId),
    /// Since cluster version 3. Like `Write`, but a rejected `write` does not prevent a `Seal`.
    TryWrite {
        map_version: MapVersion,
        write: ShardWrite,
    },
    /// Since cluster version 4. It is no write, so it does not prevent a `Seal`.
    ChangeSnapshotHashes(Tagged<SnapshotHashChange>),
    /// Since cluster version 4. Also raises the minimum map version. It is no write either.
    SetSchema(Tagged<ShardSchema>),
    /// Since cluster version 4. It is no write either.
    Archive(Tagged<ArchiveChange>),
    /// Since cluster version 4. No write follows it, and the children start from the state at this entry.
    Split(Tagged<Cutover>),
}

impl ShardCommand {
    /// Whether the command stores new records, which every write but a deletion of points does.
    pub fn is_growth(&self) -> bool {
        matches!(self, Self::Write { write, .. } | Self::TryWrite { write, .. } if !write.is_deletion())
    }

    pub fn to_bytes(&self) -> Bytes {
        encode_value(self)
    }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    // A growing buffer would copy the vectors of a large write several times.
    postcard::experimental::serialized_size(value)
        .and_then(|size_bytes| postcard::to_io(value, Vec::with_capacity(size_bytes)))
        .expect("a command is serializable")
        .into()
}

/// Deduplication tables store responses, so the variant order is part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardResponse {
    Applied,
    /// Nothing changed.
    PointNotFound(PointId),
    /// Nothing changed.
    Rejected(Error),
    /// Nothing changed. The name must be resolved again, by `minimum_version` or a later map.
    StaleMap {
        minimum_version: MapVersion,
    },
    /// Applied, except to these points; see `WriteOutcome::Skipped`.
    Skipped(Vec<PointId>),
}
