//! The file that names the state of a replica at one log index.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use liveshard_model::{ContentHash, Error, FieldType, JsonPath, Result, VectorSchema};
use liveshard_runtime::FileFormat;
use roaring::{RoaringBitmap, RoaringTreemap};
use serde::{Deserialize, Serialize};

use super::{row_table::TableKey, validation::validate_manifest};
use crate::FileDescriptor;

/// The only file of a replica's directory that is not named by its content.
pub const MANIFEST_FILE_NAME: &str = "manifest";

const FORMAT: FileFormat = FileFormat {
    magic: *b"LSMANIFE",
    version: 1,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) log_index: u64,
    pub(super) replication_state: Bytes,
    pub(super) point_count: u64,
    pub(super) schema: VectorSchema,
    pub(super) files: Vec<FileDescriptor>,
    pub(super) codebooks: Vec<FileDescriptor>,
    pub(super) indexed_fields: BTreeMap<JsonPath, FieldType>,
    /// Indexed by log number.
    pub(super) logs: Vec<LogEntry>,
    /// Each file with the rows of it that have since been changed or removed.
    pub(super) row_tables: BTreeMap<TableKey, Vec<(ContentHash, RoaringBitmap)>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LogEntry {
    /// Each file with the offset of its footer, in sequence order.
    pub files: Vec<(ContentHash, u64)>,
    /// Each extent with its mean record size in bytes.
    pub extents: Vec<(ExtentContent, u64)>,
    pub tail_sequence: u64,
    pub tail_bytes: u64,
    pub next_sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum ExtentContent {
    /// The sequences of the file at this position of `LogEntry::files`.
    File(usize),
    /// Compaction has yet to write these sequences to one file.
    Planned(Arc<RoaringTreemap>),
}

impl Manifest {
    /// The manifest of an empty replica.
    pub(crate) fn new(schema: &VectorSchema, replication_state: Bytes) -> Self {
        Self {
            log_index: 0,
            replication_state,
            point_count: 0,
            schema: schema.clone(),
            files: Vec::new(),
            codebooks: Vec::new(),
            indexed_fields: BTreeMap::new(),
            logs: vec![LogEntry::default(); schema.len() + 1],
            row_tables: BTreeMap::new(),
        }
    }

    /// Verifies the magic, the format version, the checksum and the references between fields.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        FORMAT
            .decode_value(bytes)
            .and_then(|manifest| validate_manifest(&manifest).map(|()| manifest))
            .map_err(|error| Error::Internal(format!("invalid manifest: {error}")))
    }

    pub fn to_bytes(&self) -> Bytes {
        FORMAT.encode_value(self)
    }

    /// Returns the same points as the initial state of a new log.
    pub fn into_initial_state(self, replication_state: Bytes) -> Self {
        Self {
            log_index: 0,
            replication_state,
            ..self
        }
    }

    /// Also removes the files that nothing else references. `keys` must not have `TableKey::Points`.
    pub(super) fn remove_index_tables(&mut self, keys: &BTreeSet<TableKey>) {
        self.row_tables.retain(|key, _| !keys.contains(key));
        (self.indexed_fields).retain(|path, _| !keys.contains(&TableKey::Field(path.clone())));
        let table_hashes = self.row_tables.values().flatten().map(|(hash, _)| hash);
        let log_files = self.logs.iter().flat_map(|log| &log.files);
        let hashes: BTreeSet<_> = table_hashes
            .chain(log_files.map(|(hash, _)| hash))
            .collect();
        self.files.retain(|file| hashes.contains(&file.hash));
    }

    /// Whether both manifests have points, and store them in identical files.
    pub fn has_same_points(&self, other: &Self) -> bool {
        self.point_count > 0
            && self.row_tables.get(&TableKey::Points) == other.row_tables.get(&TableKey::Points)
            && (self.logs.iter().map(|log| &log.files)).eq(other.logs.iter().map(|log| &log.files))
    }

    pub fn get_schema(&self) -> &VectorSchema {
        &self.schema
    }

    pub fn get_log_index(&self) -> u64 {
        self.log_index
    }

    pub fn get_replication_state(&self) -> &Bytes {
        &self.replication_state
    }

    pub fn get_point_count(&self) -> u64 {
        self.point_count
    }

    /// The distinct files of the replica's directory.
    pub fn get_files(&self) -> &[FileDescriptor] {
        &self.files
    }

    /// The codebooks under which vectors are indexed.
    pub fn get_codebooks(&self) -> &[FileDescriptor] {
        &self.codebooks
    }

    /// [`Self::get_files`], then [`Self::get_codebooks`].
    pub fn iter_all_files(&self) -> impl Iterator<Item = &FileDescriptor> {
        self.files.iter().chain(&self.codebooks)
    }

    /// The total size of [`Self::get_files`].
    pub fn get_size_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.size_bytes).sum()
    }
}
