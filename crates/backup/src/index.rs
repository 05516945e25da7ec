//! The root of a snapshot, and the list of files that follows from it.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use liveshard_model::{
    ClusterId, CollectionConfig, CollectionId, ContentHash, CreateCollection, Error, Payload,
    Result, ShardId, VectorName,
};
use liveshard_shard_map::CodebookInfo;
use liveshard_storage::{FileDescriptor, Manifest};

use crate::{LogReplay, format::INDEX_FORMAT};

/// The index, a manifest and a chunk are each buffered whole.
pub(crate) const MAX_INDEX_BYTES: u64 = 16 << 20;
const MAX_MANIFEST_BYTES: u64 = 4 << 30;
const MAX_CHUNK_BYTES: u32 = 64 << 20;

#[derive(Clone, Debug)]
pub struct SnapshotIndex {
    pub cluster_id: ClusterId,
    pub collection_id: CollectionId,
    pub collection_name: String,
    /// Since the Unix epoch.
    pub creation_time: Duration,
    pub config: CollectionConfig,
    /// The collection's current codebooks that some manifest lists.
    pub codebooks: BTreeMap<VectorName, CodebookInfo>,
    /// The file that holds the manifest of each shard.
    pub manifests: BTreeMap<ShardId, FileDescriptor>,
    /// Since cluster version 4. Only the shard map holds such an index, for a restore to a time. `config`
    /// and `codebooks` are then those of the replayed manifests.
    pub replay: Option<LogReplay>,
}

/// A data file or a codebook, with the shards that need it.
#[derive(Clone, Debug)]
pub struct SnapshotFile {
    pub descriptor: FileDescriptor,
    pub shard_ids: Vec<ShardId>,
}

impl SnapshotIndex {
    /// Validates what a request to create the collection would have to satisfy, except the limits
    /// that a collection of an earlier release can exceed.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let index: Self = INDEX_FORMAT
            .decode_extensible_value(bytes)
            .map_err(|error| build_format_error(format!("cannot decode the index: {error}")))?;
        let config = &index.config;
        let field_tunings = config.payload_schema.values().map(|schema| &schema.tuning);
        if !field_tunings.chain([&config.tuning]).all(Payload::is_valid) {
            return Err(build_format_error(
                "tuning parameters are not a JSON object",
            ));
        }
        index.to_create_request().validate_for_restore()?;
        for (key, schema) in &config.payload_schema {
            schema.validate_for_key(key)?;
        }
        for name in index.codebooks.keys() {
            config.get_vector_params(name)?;
        }
        for (shard_id, file) in &index.manifests {
            validate_descriptor(file)?;
            if shard_id.0 >= config.shard_count || file.size_bytes > MAX_MANIFEST_BYTES {
                return Err(build_format_error(format!(
                    "shard {shard_id} has a manifest of {} bytes, expected a shard below {} and at most {MAX_MANIFEST_BYTES} bytes",
                    file.size_bytes, config.shard_count
                )));
            }
        }
        Ok(index)
    }

    pub fn to_bytes(&self) -> Bytes {
        INDEX_FORMAT.encode_extensible_value(self)
    }

    pub fn require_manifest_file(&self, shard_id: ShardId) -> Result<&FileDescriptor> {
        (self.manifests.get(&shard_id))
            .ok_or_else(|| Error::NotFound(format!("The snapshot has no shard {shard_id}")))
    }

    pub fn get_codebook_hashes(&self) -> BTreeMap<VectorName, ContentHash> {
        (self.codebooks.iter())
            .map(|(name, codebook)| (name.clone(), codebook.hash))
            .collect()
    }

    pub fn to_create_request(&self) -> CreateCollection {
        CreateCollection {
            vectors: self.config.vectors.clone(),
            shard_count: Some(self.config.shard_count),
            replication_factor: Some(self.config.replication_factor),
            tuning: self.config.tuning.clone(),
        }
    }

    pub(crate) fn decode_manifest(&self, content: &[u8]) -> Result<Manifest> {
        let manifest = Manifest::from_bytes(content).map_err(build_format_error)?;
        if self.replay.is_none() && !manifest.has_vectors(&self.config.vectors) {
            return Err(build_format_error(
                "a manifest and the index have different vector parameters",
            ));
        }
        manifest
            .iter_all_files()
            .try_for_each(validate_descriptor)?;
        Ok(manifest)
    }
}

/// Returns the distinct files that `manifests` list, in hash order.
pub fn list_files(manifests: &BTreeMap<ShardId, Manifest>) -> Vec<SnapshotFile> {
    let mut files = BTreeMap::new();
    for (&shard_id, manifest) in manifests {
        for descriptor in manifest.iter_all_files() {
            let file = files
                .entry(descriptor.hash)
                .or_insert_with(|| SnapshotFile {
                    descriptor: descriptor.clone(),
                    shard_ids: Vec::new(),
                });
            file.shard_ids.push(shard_id);
        }
    }
    files.into_values().collect()
}

fn validate_descriptor(file: &FileDescriptor) -> Result<()> {
    let FileDescriptor {
        hash,
        size_bytes,
        chunk_bytes,
        ..
    } = file;
    let chunk_count = file.get_chunk_count() as u64;
    if file.has_valid_chunks() && *chunk_bytes <= MAX_CHUNK_BYTES {
        return Ok(());
    }
    Err(build_format_error(format!(
        "file {hash} has {size_bytes} bytes in {chunk_count} chunks of {chunk_bytes} bytes"
    )))
}

/// `hasher` has consumed the whole content of `file`.
pub(crate) fn verify_hash(file: &FileDescriptor, hasher: &blake3::Hasher) -> Result<()> {
    let actual_hash = ContentHash(hasher.finalize().into());
    if actual_hash == file.hash {
        return Ok(());
    }
    Err(build_format_error(format!(
        "file {} has hash {actual_hash}",
        file.hash
    )))
}

pub(crate) fn build_format_error(cause: impl std::fmt::Display) -> Error {
    Error::InvalidInput(format!(
        "The data is not a valid liveshard snapshot: {cause}"
    ))
}
