//! The file that names the state of a replica at one log index.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use liveshard_model::{
    ContentHash, Error, FieldType, JsonPath, MapVersion, Result, VectorName, VectorParams,
    VectorSchema,
    format::{TAGGED_FILE_VERSION, define_format},
};
use liveshard_runtime::FileFormat;
use roaring::{RoaringBitmap, RoaringTreemap};
use serde::{Deserialize, Serialize};

use super::{row_table::TableKey, validation::validate_manifest};
use crate::FileDescriptor;

/// The only file of a replica's directory that is not named by its content.
pub const MANIFEST_FILE_NAME: &str = "manifest";

const FORMAT: FileFormat = FileFormat {
    magic: *b"LSMANIFE",
    version: TAGGED_FILE_VERSION,
};

#[derive(Clone, Debug)]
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
    /// Each file with the rows of it that have since been changed or removed, except the implied ones.
    pub(super) row_tables: BTreeMap<TableKey, Vec<(ContentHash, RoaringBitmap)>>,
    /// Since cluster version 4. Rows of the files that are not live. See `obsolete_rows.rs`.
    pub(super) removed_rows: Option<RoaringBitmap>,
    /// Since cluster version 4. Empty if the columns are those of `schema`, in its order.
    pub(super) columns: Vec<ColumnEntry>,
    /// Since cluster version 4. See `View::get_schema_version`.
    pub(super) schema_version: MapVersion,
}

/// It is stored by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ColumnEntry {
    /// `None` for a removed column, whose rows in point files are ignored.
    pub name: Option<VectorName>,
    pub params: VectorParams,
}

#[derive(Clone, Debug, Default)]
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

define_format!(Manifest {
    positional {
        log_index: u64,
        replication_state: Bytes,
        point_count: u64,
        schema: VectorSchema,
        files: Vec<FileDescriptor>,
        codebooks: Vec<FileDescriptor>,
        indexed_fields: BTreeMap<JsonPath, FieldType>,
        logs: Vec<LogEntry>,
        row_tables: BTreeMap<TableKey, Vec<(ContentHash, RoaringBitmap)>>,
    }
    tagged {
        columns: Vec<ColumnEntry>,
        schema_version: MapVersion,
        removed_rows: Option<RoaringBitmap>,
    }
});

define_format!(LogEntry {
    positional {
        files: Vec<(ContentHash, u64)>,
        extents: Vec<(ExtentContent, u64)>,
        tail_sequence: u64,
        tail_bytes: u64,
        next_sequence: u64,
    }
    tagged {}
});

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
            removed_rows: None,
            columns: Vec::new(),
            schema_version: MapVersion::default(),
        }
    }

    /// Verifies the magic, the format version, the checksum and the references between fields.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        FORMAT
            .decode_extensible_value(bytes)
            .and_then(|manifest| validate_manifest(&manifest).map(|()| manifest))
            .map_err(|error| Error::Internal(format!("invalid manifest: {error}")))
    }

    pub fn to_bytes(&self) -> Bytes {
        FORMAT.encode_extensible_value(self)
    }

    /// Returns the same points as the initial state of a new log.
    pub fn into_initial_state(self, replication_state: Bytes) -> Self {
        Self {
            log_index: 0,
            replication_state,
            ..self
        }
    }

    /// Returns the same points with only `vectors`, as those of a collection at its `schema_version`.
    pub fn into_schema(mut self, vectors: &VectorSchema, schema_version: MapVersion) -> Self {
        let (mut columns, mut keys) = (self.list_columns(), BTreeSet::new());
        for (index, column) in columns.iter_mut().enumerate() {
            if let Some(name) = column.name.take_if(|name| !vectors.contains_key(name)) {
                self.schema.remove(&name);
                self.logs[index + 1] = LogEntry::default();
                let tables = self.row_tables.keys();
                keys.extend(
                    tables
                        .filter(|key| key.get_column_index() == Some(index))
                        .cloned(),
                );
            }
        }
        if columns != self.list_columns() {
            self.columns = columns;
            self.remove_index_tables(&keys);
        }
        Self {
            schema_version,
            ..self
        }
    }

    /// Whether the columns include all of `vectors`. During a change of its vector names, a shard also
    /// has columns that clients do not see.
    pub fn has_vectors(&self, vectors: &VectorSchema) -> bool {
        vectors
            .iter()
            .all(|(name, params)| self.schema.get(name) == Some(params))
    }

    /// In the order of their indexes.
    pub(super) fn list_columns(&self) -> Vec<ColumnEntry> {
        if !self.columns.is_empty() {
            return self.columns.clone();
        }
        let create_entry = |(name, &params): (&VectorName, _)| ColumnEntry {
            name: Some(name.clone()),
            params,
        };
        self.schema.iter().map(create_entry).collect()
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

    pub(super) fn find_file(&self, hash: ContentHash) -> Result<&FileDescriptor> {
        (self.files.iter().find(|file| file.hash == hash))
            .ok_or_else(|| Error::Internal(format!("manifest has no descriptor of file {hash}")))
    }

    pub fn get_schema(&self) -> &VectorSchema {
        &self.schema
    }

    pub fn get_schema_version(&self) -> MapVersion {
        self.schema_version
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

    /// Returns the hashes of the files that hold vectors and payloads.
    pub fn iter_record_hashes(&self) -> impl Iterator<Item = ContentHash> {
        (self.logs.iter()).flat_map(|log| log.files.iter().map(|&(hash, _)| hash))
    }

    /// The total size of [`Self::get_files`].
    pub fn get_size_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.size_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use liveshard_model::{Distance, Tagged, VectorParams};

    use super::*;

    /// Release 0.3.0 wrote the first. Never regenerate them.
    const MANIFEST_V1: &[u8] = include_bytes!("golden/manifest_v1.bin");
    const MANIFEST_V2: &[u8] = include_bytes!("golden/manifest_v2.bin");

    fn create_manifest() -> Manifest {
        let file = FileDescriptor::from_content(b"content", 4);
        let codebook = FileDescriptor::from_content(b"codebook", 5);
        let path: JsonPath = "key".parse().unwrap();
        let params = VectorParams::from_dense(768, Distance::Dot);
        let log = LogEntry {
            files: vec![(file.hash, 3)],
            extents: vec![
                (ExtentContent::File(0), 4),
                (ExtentContent::Planned(Arc::new([5, 6].into())), 7),
            ],
            tail_sequence: 8,
            tail_bytes: 9,
            next_sequence: 10,
        };
        let postings_key = TableKey::Postings {
            column_index: 0,
            codebook_hash: codebook.hash,
        };
        let keys = [
            TableKey::Points,
            TableKey::Field(path.clone()),
            postings_key,
        ];
        Manifest {
            log_index: 1,
            replication_state: Bytes::from_static(b"state"),
            point_count: 2,
            schema: [("image".into(), params)].into(),
            row_tables: keys.map(|key| (key, vec![(file.hash, [11].into())])).into(),
            removed_rows: None,
            files: vec![file],
            codebooks: vec![codebook],
            indexed_fields: [(path, FieldType::Geo)].into(),
            logs: vec![log, LogEntry::default()],
            columns: Vec::new(),
            schema_version: MapVersion::default(),
        }
    }

    #[test]
    fn both_format_versions_have_their_golden_bytes() {
        assert_eq!(create_manifest().to_bytes(), MANIFEST_V1);
        assert_eq!(FORMAT.encode_value(&Tagged(create_manifest())), MANIFEST_V2);
        for content in [MANIFEST_V1, MANIFEST_V2] {
            let manifest: Manifest = FORMAT.decode_extensible_value(content).unwrap();
            assert_eq!(manifest.to_bytes(), MANIFEST_V1);
        }
    }
}
