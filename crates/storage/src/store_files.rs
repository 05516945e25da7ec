//! The files of a running replica as a whole: their size, and the replacement of corrupt ones from
//! memory. See `journal/decisions/corruption-repair.md`.

use std::{collections::BTreeMap, sync::Arc};

use liveshard_model::Result;
use liveshard_runtime::BulkClass;

use crate::{MANIFEST_FILE_NAME, Manifest, ReplicaStore, StoredFile};

impl ReplicaStore {
    /// Returns the files of the last checkpoint, and the record files that were written since.
    pub fn list_files(&self) -> Vec<Arc<StoredFile>> {
        let checkpoint = self.get_checkpoint();
        let files: BTreeMap<_, _> = (checkpoint.iterate_files().cloned())
            .chain(self.list_record_files())
            .map(|file| (file.get_descriptor().hash, file))
            .collect();
        files.into_values().collect()
    }

    /// Makes a checkpoint replace the suspect `file`, which happens in the background. Returns false
    /// if it holds vectors or payloads, which are not in memory.
    pub fn request_rewrite(&self, file: &Arc<StoredFile>) -> bool {
        let has_records = (self.list_record_files().iter()).any(|other| Arc::ptr_eq(other, file));
        if !has_records {
            self.replica.make_checkpoint_due();
        }
        !has_records
    }

    /// Verifies the device's copy of the manifest. After an error, a checkpoint replaces it.
    pub async fn scrub_manifest(&self) -> Result<()> {
        let path = self.replica.directory.path.join(MANIFEST_FILE_NAME);
        let verification = async {
            let bulk_io = self.replica.get_runtime().get_bulk_io();
            let reader = bulk_io.open_reader(&path, BulkClass::Scrub).await?;
            Manifest::from_bytes(&reader.read_at(0, reader.get_len() as usize).await?).map(drop)
        };
        (verification.await).inspect_err(|_| self.replica.make_checkpoint_due())
    }

    /// Estimates the size of a checkpoint that is taken now.
    pub fn estimate_size_bytes(&self) -> u64 {
        let record_bytes: u64 = (self.list_record_files().iter())
            .map(|file| file.get_descriptor().size_bytes)
            .sum();
        (record_bytes + self.load_view().get_buffered_bytes())
            .max(self.get_checkpoint().get_manifest().get_size_bytes())
    }

    fn list_record_files(&self) -> Vec<Arc<StoredFile>> {
        let view = self.load_view();
        let files = view.iterate_logs().flat_map(|log| log.files.iter());
        files.map(|file| file.stored_file.clone()).collect()
    }
}
