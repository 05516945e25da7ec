//! The list of the objects that one backup needs.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use liveshard_model::{BackupInfo, ConfigRecord, ContentHash, Error, NodeId, Result, ShardId};
use liveshard_shard_map::{FileLocation, SnapshotContents};

use crate::{ArchiveBase, BackupSummary, SnapshotIndex, format::PLAN_FORMAT};

#[derive(Clone, Debug)]
pub struct BackupPlan {
    pub name: String,
    pub index: SnapshotIndex,
    pub point_count: u64,
    /// The node that uploads each shard.
    pub holder_ids: BTreeMap<ShardId, NodeId>,
    /// For each file, its size in bytes and the name of the backup that uploads it.
    pub files: BTreeMap<ContentHash, (u64, String)>,
    /// Since cluster version 4. Only a scheduled backup has it.
    pub base: Option<ArchiveBase>,
    /// Present with `base`. Unlike `SnapshotIndex::config`, it was read after the capture.
    pub config_record: Option<ConfigRecord>,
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

    pub(crate) fn require_uploader(&self, hash: ContentHash) -> Result<&str> {
        let uploader = self.files.get(&hash).map(|(_, uploader)| uploader.as_str());
        uploader
            .ok_or_else(|| Error::NotFound(format!("Backup `{}` has no file {hash}", self.name)))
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
        BackupSummary::from_plan(self).into_info(is_complete)
    }
}
