//! The list of the objects that one backup needs.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use liveshard_model::{
    BackupInfo, ClusterVersion, ConfigRecord, ContentHash, Error, NodeId, Result, ShardId, Tagged,
    format::{POSITIONAL_FILE_VERSION, TAGGED_FILE_VERSION, decode_file_body},
};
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
        PLAN_FORMAT.decode_by_version(bytes, |version, body| {
            if version == TAGGED_FILE_VERSION {
                return decode_file_body(version, body);
            }
            match postcard::take_from_bytes(body)? {
                (plan, []) => Ok(plan),
                (Self { files, .. }, suffix) => {
                    postcard::from_bytes(suffix).map(|Tagged(plan)| Self { files, ..plan })
                }
            }
        })
    }

    /// A deletion needs `files` of every plan in the store, also a deletion by an earlier release. So a
    /// positional plan with `files` precedes one that no earlier release decodes.
    pub fn to_bytes(&self) -> Bytes {
        let mut schemas = self.index.config.payload_schema.values();
        if schemas.all(|schema| schema.get_min_cluster_version() < ClusterVersion::V5) {
            return PLAN_FORMAT.encode_extensible_value(self);
        }
        let mut suffix = self.clone();
        let mut prefix = Self {
            files: std::mem::take(&mut suffix.files),
            base: None,
            config_record: None,
            ..suffix.clone()
        };
        // An earlier release refuses to restore an index without manifests.
        prefix.index.manifests.clear();
        prefix.index.codebooks.clear();
        prefix.index.config.vectors.clear();
        prefix.index.config.payload_schema.clear();
        (PLAN_FORMAT.with_version(POSITIONAL_FILE_VERSION)).encode_value(&(prefix, Tagged(suffix)))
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
