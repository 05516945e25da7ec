//! The list of the objects that one backup needs.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use liveshard_model::{BackupInfo, ContentHash, NodeId, ShardId};
use liveshard_shard_map::{FileLocation, SnapshotContents};

use crate::{SnapshotIndex, format::PLAN_FORMAT};

#[derive(Clone, Debug)]
pub struct BackupPlan {
    pub name: String,
    pub index: SnapshotIndex,
    pub point_count: u64,
    /// The node that uploads each shard.
    pub holder_ids: BTreeMap<ShardId, NodeId>,
    /// For each file, its size in bytes and the name of the backup that uploads it.
    pub files: BTreeMap<ContentHash, (u64, String)>,
}

impl BackupPlan {
    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        PLAN_FORMAT.decode_extensible_value(bytes)
    }

    pub fn to_bytes(&self) -> Bytes {
        PLAN_FORMAT.encode_extensible_value(self)
    }

    pub fn is_uploader(&self, hash: ContentHash) -> bool {
        self.files[&hash].1 == self.name
    }

    /// Returns the timestamp in the name of the oldest backup that uploaded one of `files`. It sorts
    /// by time, and never decreases from a parent to its increment.
    pub(crate) fn get_oldest_upload_time(&self) -> Option<String> {
        const TIMESTAMP_LENGTH: usize = "YYYY-MM-DD-hh-mm-ss".len();
        let timestamps =
            (self.files.values()).filter_map(|(_, uploader)| uploader.get(..TIMESTAMP_LENGTH));
        timestamps.min().map(str::to_owned)
    }

    pub fn to_contents(&self) -> SnapshotContents {
        SnapshotContents {
            index: self.index.to_bytes(),
            location: FileLocation::Backup {
                name: self.name.clone(),
            },
        }
    }

    pub fn to_info(&self, is_complete: bool) -> BackupInfo {
        let uploaded_files = self
            .files
            .values()
            .filter(|(_, uploader)| *uploader == self.name);
        let uploaded_bytes = uploaded_files.map(|(size_bytes, _)| size_bytes).sum();
        BackupInfo {
            name: self.name.clone(),
            collection_name: self.index.collection_name.clone(),
            creation_time: self.index.creation_time,
            is_complete,
            shard_count: self.index.config.shard_count,
            point_count: self.point_count,
            size_bytes: self.files.values().map(|(size_bytes, _)| size_bytes).sum(),
            uploaded_bytes,
            remaining_bytes: if is_complete { 0 } else { uploaded_bytes },
        }
    }
}
