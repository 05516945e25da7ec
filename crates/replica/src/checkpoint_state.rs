//! The replicated state other than points. The store keeps it in its manifest.

use std::io;

use bytes::Bytes;
use liveshard_model::MapVersion;
use liveshard_runtime::FileFormat;
use liveshard_storage::Manifest;
use serde::{Deserialize, Serialize};

use crate::restore_state::RestoreState;

/// Version 2 appends the version offset, and is written only if there is one.
const FORMAT: FileFormat = FileFormat {
    magic: *b"LSSHARDS",
    version: 2,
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
}

impl CheckpointState {
    pub fn from_manifest(manifest: &Manifest) -> io::Result<Self> {
        FORMAT.decode_by_version(manifest.get_replication_state(), |version, body| {
            let (mut state, suffix) = postcard::take_from_bytes::<Self>(body)?;
            if version >= 2 {
                state.version_offset = Some(postcard::from_bytes(suffix)?);
            }
            Ok(state)
        })
    }

    pub fn to_bytes(&self) -> Bytes {
        match self.version_offset {
            Some(offset) => FORMAT.encode_value(&(self, offset)),
            None => FORMAT.with_version(1).encode_value(self),
        }
    }
}
