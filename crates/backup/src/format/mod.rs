//! The stored layouts of snapshot indexes and backup plans; see `liveshard_model::format`.
//!
//! A file has format version 2 only if a tagged field within it is set. Equal values thus have equal
//! bytes at every cluster version, on which the recorded checksum of a snapshot archive depends.

use std::{collections::BTreeMap, io, time::Duration};

use bytes::Bytes;
use liveshard_model::{
    ClusterId, CollectionConfig, CollectionId, ContentHash, NodeId, ShardId, VectorName,
    format::{Tagged, define_format, has_positional_encoding},
};
use liveshard_runtime::FileFormat;
use liveshard_shard_map::CodebookInfo;
use liveshard_storage::FileDescriptor;
use serde::{Serialize, de::DeserializeOwned};

use crate::{BackupPlan, SnapshotIndex};

const POSITIONAL_VERSION: u32 = 1;
const TAGGED_VERSION: u32 = 2;

pub(crate) const INDEX_FORMAT: FileFormat = FileFormat {
    magic: *b"LSSNAPSH",
    version: TAGGED_VERSION,
};
pub(crate) const PLAN_FORMAT: FileFormat = FileFormat {
    magic: *b"LSBACKUP",
    version: TAGGED_VERSION,
};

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
    tagged {}
});

define_format!(BackupPlan {
    positional {
        name: String,
        index: SnapshotIndex,
        point_count: u64,
        holder_ids: BTreeMap<ShardId, NodeId>,
        files: BTreeMap<ContentHash, (u64, String)>,
    }
    tagged {}
});

pub(crate) fn encode_file(format: FileFormat, value: &impl Serialize) -> Bytes {
    match has_positional_encoding(value) {
        true => format.with_version(POSITIONAL_VERSION).encode_value(value),
        false => format.encode_value(&Tagged(value)),
    }
}

pub(crate) fn decode_file<T: DeserializeOwned>(
    format: FileFormat,
    content: &[u8],
) -> io::Result<T> {
    format.decode_by_version(content, |version, body| match version {
        POSITIONAL_VERSION => postcard::from_bytes(body),
        _ => postcard::from_bytes(body).map(|Tagged(value)| value),
    })
}
