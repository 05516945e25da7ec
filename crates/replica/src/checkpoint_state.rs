//! The replicated state other than points. The store keeps it in its manifest.

use std::io;

use bytes::Bytes;
use liveshard_model::{ArchiveCursor, ContentHash, MapVersion, Tagged};
use liveshard_runtime::FileFormat;
use liveshard_storage::Manifest;
use serde::{Deserialize, Serialize};

use crate::{restore_state::RestoreState, snapshot_hashes::SnapshotHashes, split::AppliedCutover};

/// Version 2 appends the version offset. Version 3 appends it as an `Option`, and the tagged fields.
/// A state is written in the lowest version that can hold it.
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSSHARDS",
    version: 3,
};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CheckpointState {
    pub minimum_map_version: MapVersion,
    pub restore_state: RestoreState,
    /// `None` until the first checkpoint of a founding replica.
    pub replication_state: Option<Bytes>,
    /// What a restored group adds to a log index to get a point version. It is computed from the
    /// points while `replication_state` is `None`. Since cluster version 3.
    #[serde(skip)]
    pub version_offset: Option<u64>,
    #[serde(skip)]
    pub tagged_fields: TaggedShardFields,
}

/// The fields of cluster version 4 and later, which are encoded by name.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct TaggedShardFields {
    pub snapshot_hashes: SnapshotHashes,
    /// The hash of the manifest from which the group was restored.
    pub source_hash: Option<ContentHash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive_cursor: Option<ArchiveCursor>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cutover: Option<AppliedCutover>,
    /// See `ChildStore::is_provisional`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_provisional: bool,
}

impl CheckpointState {
    pub fn from_manifest(manifest: &Manifest) -> io::Result<Self> {
        FORMAT.decode_by_version(manifest.get_replication_state(), |version, body| {
            let (mut state, suffix) = postcard::take_from_bytes::<Self>(body)?;
            match version {
                1 => {}
                2 => state.version_offset = Some(postcard::from_bytes(suffix)?),
                _ => {
                    (state.version_offset, Tagged(state.tagged_fields)) =
                        postcard::from_bytes(suffix)?
                }
            }
            Ok(state)
        })
    }

    pub fn to_bytes(&self) -> Bytes {
        if self.tagged_fields != TaggedShardFields::default() {
            return FORMAT.encode_value(&(self, self.version_offset, Tagged(&self.tagged_fields)));
        }
        match self.version_offset {
            Some(offset) => FORMAT.with_version(2).encode_value(&(self, offset)),
            None => FORMAT.with_version(1).encode_value(self),
        }
    }
}
