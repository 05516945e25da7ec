//! The part of a plan that listings and the choice of a parent need. Its size is independent of the
//! number of files.

use std::{io, time::Duration};

use bytes::Bytes;
use liveshard_model::{BackupInfo, ClusterId};

use crate::{ArchiveBase, BackupPlan, format::SUMMARY_FORMAT};

const TIMESTAMP_LENGTH: usize = "YYYY-MM-DD-hh-mm-ss".len();

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackupSummary {
    pub(crate) name: String,
    pub(crate) cluster_id: ClusterId,
    pub(crate) collection_name: String,
    pub(crate) creation_time: Duration,
    pub(crate) shard_count: u32,
    pub(crate) point_count: u64,
    pub(crate) size_bytes: u64,
    pub(crate) uploaded_bytes: u64,
    /// The timestamp in the name of the oldest backup that uploaded one of the files. It sorts by
    /// time, and never decreases from a parent to its increment.
    pub(crate) oldest_upload_time: Option<String>,
    pub(crate) base: Option<ArchiveBase>,
}

impl BackupSummary {
    pub fn from_plan(plan: &BackupPlan) -> Self {
        let files = plan.files.values();
        let uploaded_files = files.clone().filter(|(_, uploader)| *uploader == plan.name);
        let timestamps =
            (files.clone()).filter_map(|(_, uploader)| uploader.get(..TIMESTAMP_LENGTH));
        Self {
            name: plan.name.clone(),
            cluster_id: plan.index.cluster_id,
            collection_name: plan.index.collection_name.clone(),
            creation_time: plan.index.creation_time,
            shard_count: plan.index.config.shard_count,
            point_count: plan.point_count,
            size_bytes: files.map(|(size_bytes, _)| size_bytes).sum(),
            uploaded_bytes: uploaded_files.map(|(size_bytes, _)| size_bytes).sum(),
            oldest_upload_time: timestamps.min().map(str::to_owned),
            base: plan.base.clone(),
        }
    }

    pub fn from_bytes(bytes: &[u8]) -> io::Result<Self> {
        SUMMARY_FORMAT.decode_extensible_value(bytes)
    }

    pub fn to_bytes(&self) -> Bytes {
        SUMMARY_FORMAT.encode_extensible_value(self)
    }

    pub(crate) fn into_info(self, is_complete: bool) -> BackupInfo {
        BackupInfo {
            name: self.name,
            cluster_id: self.cluster_id,
            collection_name: self.collection_name,
            creation_time: self.creation_time,
            is_complete,
            is_scheduled: self.base.is_some(),
            shard_count: self.shard_count,
            point_count: self.point_count,
            size_bytes: self.size_bytes,
            uploaded_bytes: self.uploaded_bytes,
            remaining_bytes: if is_complete { 0 } else { self.uploaded_bytes },
        }
    }
}
