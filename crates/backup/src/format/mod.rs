//! The stored layouts of snapshot indexes, backup plans and summaries; see `liveshard_model::format`.

use std::{collections::BTreeMap, time::Duration};

use liveshard_model::{
    ClusterId, CollectionConfig, CollectionId, ConfigRecord, ContentHash, NodeId, ShardId,
    VectorName,
    format::{TAGGED_FILE_VERSION, define_format},
};
use liveshard_runtime::FileFormat;
use liveshard_shard_map::CodebookInfo;
use liveshard_storage::FileDescriptor;

use crate::{ArchiveBase, BackupPlan, BackupSummary, LogReplay, SnapshotIndex};

pub(crate) const INDEX_FORMAT: FileFormat = FileFormat {
    magic: *b"LSSNAPSH",
    version: TAGGED_FILE_VERSION,
};
pub(crate) const PLAN_FORMAT: FileFormat = FileFormat {
    magic: *b"LSBACKUP",
    version: TAGGED_FILE_VERSION,
};
pub(crate) const SUMMARY_FORMAT: FileFormat = FileFormat {
    magic: *b"LSBKSUMM",
    version: TAGGED_FILE_VERSION,
};

define_format!(BackupSummary {
    positional {
        name: String,
        cluster_id: ClusterId,
        collection_name: String,
        creation_time: Duration,
        shard_count: u32,
        point_count: u64,
        size_bytes: u64,
        uploaded_bytes: u64,
        oldest_upload_time: Option<String>,
    }
    tagged {
        base: Option<ArchiveBase>,
    }
});

define_format!(SnapshotIndex {
    positional {
        cluster_id: ClusterId,
        collection_id: CollectionId,
        collection_name: String,
        creation_time: Duration,
        config: CollectionConfig,
        codebooks: BTreeMap<VectorName, CodebookInfo>,
        manifests: BTreeMap<ShardId, FileDescriptor>,
    }
    tagged {
        replay: Option<LogReplay>,
    }
});

define_format!(BackupPlan {
    positional {
        name: String,
        index: SnapshotIndex,
        point_count: u64,
        holder_ids: BTreeMap<ShardId, NodeId>,
        files: BTreeMap<ContentHash, (u64, String)>,
    }
    tagged {
        base: Option<ArchiveBase>,
        config_record: Option<ConfigRecord>,
    }
});
