//! Saves a view to immutable files and loads it again.

mod ancestry;
mod field_file;
mod import;
mod import_memory;
mod import_writes;
mod index_check;
mod loader;
mod manifest;
mod obsolete_rows;
mod omitted_tables;
mod point_lookups;
mod queue;
mod row_table;
mod table_space;
mod validation;
mod writer;

use std::{collections::BTreeMap, sync::Arc};

pub use ancestry::CheckpointReader;
use bytes::Bytes;
pub use import::{check_import_memory, prepare_import, validate_import};
pub use import_memory::{DECODED_SIZE_FACTOR, ImportMemory};
use liveshard_model::ContentHash;
pub(crate) use loader::load_replica;
pub use manifest::{MANIFEST_FILE_NAME, Manifest};
use parking_lot::Mutex;
pub(crate) use queue::CheckpointQueue;
pub(crate) use writer::save_checkpoint;

use crate::{StoredCodebook, StoredFile};
use row_table::RowTables;

/// A durable state of a replica. Holding it keeps its files and codebooks on disk, until the
/// replica's directory is deleted. It blocks nothing.
///
/// To copy the replica, save each codebook in the target's codebook store, write each file under
/// `FileDescriptor::get_file_name`, and write the manifest bytes under [`MANIFEST_FILE_NAME`].
pub struct Checkpoint {
    manifest: Manifest,
    manifest_bytes: Bytes,
    files: BTreeMap<ContentHash, Arc<StoredFile>>,
    codebooks: BTreeMap<ContentHash, Arc<StoredCodebook>>,
    row_tables: RowTables,
    /// The reusable files of each field index that was saved earlier, and did not fit in this checkpoint.
    omitted_tables: Mutex<RowTables>,
}

impl Checkpoint {
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn get_manifest_bytes(&self) -> &Bytes {
        &self.manifest_bytes
    }

    pub(crate) fn iterate_files(&self) -> impl Iterator<Item = &Arc<StoredFile>> {
        self.files.values()
    }

    /// Finds a file or a codebook file that the manifest lists.
    pub fn get_file(&self, hash: ContentHash) -> Option<&Arc<StoredFile>> {
        self.files
            .get(&hash)
            .or_else(|| Some(self.codebooks.get(&hash)?.get_file()))
    }
}
